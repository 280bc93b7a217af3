//! Checks an array that the Fortran module is given, since gfortran does not always pack one.

/// gfortran's `CFI_cdesc_t`, from ISO_Fortran_binding.h. Its dimensions follow it.
#[repr(C)]
struct Descriptor {
    base_address: *mut u8,
    element_bytes: isize,
    version: i32,
    rank: u8,
    attribute: i8,
    element_type: i16,
}

#[repr(C)]
struct Dimension {
    lower_bound: isize,
    extent: isize,
    stride_bytes: isize,
}

/// Whether its elements lie end to end. Fortran's `is_contiguous` also says no to `a(:2, 3:3)`.
#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_gfortran_is_packed(array: *const Descriptor) -> bool {
    // SAFETY: the module passes a descriptor that gfortran has made.
    let (mut bytes, dimensions) = unsafe {
        let first = array.add(1).cast::<Dimension>();
        ((*array).element_bytes, std::slice::from_raw_parts(first, (*array).rank.into()))
    };
    dimensions.iter().any(|it| it.extent == 0)
        || dimensions.iter().filter(|it| it.extent > 1).all(|it| {
            let follows = it.stride_bytes == bytes;
            bytes = bytes.saturating_mul(it.extent);
            follows
        })
}
