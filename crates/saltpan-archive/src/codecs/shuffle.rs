//! Putting the bytes and bits of elements back in order.

/// Undoes a byte shuffle. What is left over after the last whole element was not shuffled.
pub(super) fn join_bytes(planes: &[u8], size: usize, out: &mut [u8]) {
    let whole = planes.len() / size * size;
    let ((planes, rest), (out, out_rest)) = (planes.split_at(whole), out.split_at_mut(whole));
    out_rest.copy_from_slice(rest);
    match size {
        2 => interleave::<2>(planes, out),
        4 => interleave::<4>(planes, out),
        8 => interleave::<8>(planes, out),
        _ => {
            for (byte, plane) in planes.chunks((whole / size).max(1)).enumerate() {
                out[byte..].iter_mut().step_by(size).zip(plane).for_each(|(to, &it)| *to = it);
            }
        }
    }
}

/// The byte shuffle itself.
pub(super) fn split_bytes(elements: &[u8], size: usize, out: &mut [u8]) {
    let count = elements.len() / size;
    out[count * size..].copy_from_slice(&elements[count * size..]);
    for (byte, plane) in out[..count * size].chunks_mut(count.max(1)).enumerate() {
        plane.iter_mut().zip(elements.chunks_exact(size)).for_each(|(to, it)| *to = it[byte]);
    }
}

/// With a size that the compiler knows, this is done in vectors.
fn interleave<const SIZE: usize>(planes: &[u8], out: &mut [u8]) {
    let elements = out.as_chunks_mut::<SIZE>().0;
    let count = elements.len();
    let planes: [&[u8]; SIZE] = std::array::from_fn(|byte| &planes[byte * count..][..count]);
    for (at, element) in elements.iter_mut().enumerate() {
        *element = std::array::from_fn(|byte| planes[byte][at]);
    }
}

/// Undoes Blosc's bit shuffle, which leaves a block alone unless its elements come in eights.
pub(super) fn join_bits(planes: &[u8], size: usize, out: &mut [u8]) {
    out.copy_from_slice(planes);
    let count = planes.len() / size;
    if !count.is_multiple_of(8) {
        return;
    }
    let plane_bytes = count / 8;
    for byte in 0..size {
        for eight in 0..plane_bytes {
            let bits = std::array::from_fn(|bit| planes[(byte * 8 + bit) * plane_bytes + eight]);
            for (at, value) in
                transpose(u64::from_le_bytes(bits)).to_le_bytes().into_iter().enumerate()
            {
                out[(eight * 8 + at) * size + byte] = value;
            }
        }
    }
}

/// Of eight by eight bits.
fn transpose(mut bits: u64) -> u64 {
    for (shift, mask) in
        [(7, 0x00AA_00AA_00AA_00AA), (14, 0x0000_CCCC_0000_CCCC), (28, 0xF0F0_F0F0)]
    {
        let differing = (bits ^ bits >> shift) & mask;
        bits ^= differing ^ differing << shift;
    }
    bits
}

/// Reverses each word of `size` bytes.
pub(super) fn swap(bytes: &mut [u8], size: usize) {
    match size {
        2 => bytes.as_chunks_mut::<2>().0.iter_mut().for_each(|word| word.reverse()),
        4 => bytes.as_chunks_mut::<4>().0.iter_mut().for_each(|word| word.reverse()),
        8 => bytes.as_chunks_mut::<8>().0.iter_mut().for_each(|word| word.reverse()),
        _ => bytes.chunks_exact_mut(size).for_each(<[u8]>::reverse),
    }
}
