//! Making, opening and describing arrays.

use std::ffi::{CString, c_char, c_int, c_uint};
use std::ptr::null;

use saltpan_client::Pool;
use saltpan_proto::team::unsaved_length;
use saltpan_proto::{ArrayInfo, ArraySpec, Error, ErrorKind, Result, check_not_staged};

use crate::argument::{Out, give_shape, items, required, text, unsigned};
use crate::status::{c_string, status};

const SCRATCH: c_uint = 1;
pub const EXIST_OK: c_uint = 2;

/// A `saltpan_array`.
pub struct Array {
    pub info: ArrayInfo,
    dtype: CString,
    /// Its shape lacks rows that the job's unsaved steps had appended when it was opened.
    is_lengthened: bool,
}

impl Array {
    fn handle(pool: &Pool, info: ArrayInfo) -> Result<Box<Self>> {
        let is_lengthened = pool.lengthened()?.contains(&info.id);
        Ok(Box::new(Self { dtype: c_string(&checked_dtype(&info.spec)), is_lengthened, info }))
    }
}

/// An array's maker chooses its dtype and its elements' size apart, and programs size their loops by
/// the dtype. One that names another size is given as raw bytes, as in Python.
fn checked_dtype(spec: &ArraySpec) -> String {
    let code = spec.dtype.trim_start_matches(['<', '>', '|', '=']);
    let is_sound = match code.split_at_checked(1) {
        Some(("b" | "i" | "u" | "f" | "c" | "S" | "V", size)) => {
            size == spec.item_bytes.to_string()
        }
        Some(("U", letters)) => {
            letters.parse::<u32>().is_ok_and(|it| u64::from(it) * 4 == spec.item_bytes)
        }
        Some(("M" | "m", _)) => spec.item_bytes == 8,
        _ => true,
    };
    if is_sound { spec.dtype.clone() } else { format!("|V{}", spec.item_bytes) }
}

/// NumPy's full name for a number's code, and its size.
fn parse_dtype(code: &str) -> Result<(String, u64)> {
    let native = if cfg!(target_endian = "little") { '<' } else { '>' };
    let bare = code.trim_start_matches([native, '|', '=']);
    let (order, item_bytes) = match bare {
        "i1" | "u1" => ('|', 1),
        "i2" | "u2" => (native, 2),
        "i4" | "u4" | "f4" => (native, 4),
        "i8" | "u8" | "f8" | "c8" => (native, 8),
        "c16" => (native, 16),
        _ => {
            return Err(Error::bad_value(format!(
                "bad dtype {code:?}: use f4, f8, i1 to i8, u1 to u8, c8 or c16"
            )));
        }
    };
    Ok((format!("{order}{bare}"), item_bytes))
}

/// Opens the array that `spec` describes. Axis 0 may differ, since appends grow it.
fn open_alike(pool: &Pool, spec: &ArraySpec) -> Result<ArrayInfo> {
    let info = pool.open(&spec.name)?;
    let found = &info.spec;
    if (&found.dtype, found.scratch, found.shape.get(1..))
        == (&spec.dtype, spec.scratch, spec.shape.get(1..))
        && found.item_bytes == spec.item_bytes
        && (spec.fill.is_zeros() || found.fill == spec.fill)
        && found.rows() >= spec.rows()
    {
        return Ok(info);
    }
    Err(Error::already_exists(format!(
        "array {:?} exists with shape {:?}, dtype {} and scratch {}, or another fill value; delete it or use another name",
        found.name, found.shape, found.dtype, found.scratch
    )))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_create(
    pool: Option<&Pool>,
    name: *const c_char,
    dtype: *const c_char,
    axes: c_int,
    shape: *const i64,
    flags: c_uint,
    array: Out<Box<Array>>,
) -> c_int {
    // SAFETY: the header's contract, which is the same for both.
    unsafe { saltpan_create_filled(pool, name, dtype, axes, shape, null(), flags, array) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_create_filled(
    pool: Option<&Pool>,
    name: *const c_char,
    dtype: *const c_char,
    axes: c_int,
    shape: *const i64,
    fill_value: *const u8,
    flags: c_uint,
    array: Out<Box<Array>>,
) -> c_int {
    status(|| {
        let (pool, array) = (required(pool, "pool")?, required(array, "array")?);
        let axes = unsigned(axes, "the number of axes")?;
        // SAFETY: the header's contract.
        let (name, dtype, shape) =
            unsafe { (text(name, "name")?, text(dtype, "dtype")?, items(shape, axes, "shape")?) };
        if flags & !(SCRATCH | EXIST_OK) != 0 {
            return Err(Error::bad_value(format!("unknown flags {flags:#x}")));
        }
        let (dtype, item_bytes) = parse_dtype(dtype)?;
        let fill_bytes = if fill_value.is_null() { 0 } else { item_bytes as usize };
        // SAFETY: the header's contract.
        let fill = unsafe { items(fill_value, fill_bytes, "fill_value") }?.to_vec().into();
        let shape = shape.iter().map(|&length| unsigned(length, "an axis's length"));
        let spec = ArraySpec {
            shape: shape.collect::<Result<_>>()?,
            dtype,
            item_bytes,
            scratch: flags & SCRATCH != 0,
            fill,
            ..ArraySpec::of_bytes(name, &[])
        };
        check_not_staged(name)?;
        let info = match pool.create(spec.clone(), None) {
            Err(Error { kind: ErrorKind::AlreadyExists, .. }) if flags & EXIST_OK != 0 => {
                open_alike(pool, &spec)
            }
            created => created,
        };
        array.write(Array::handle(pool, info?)?);
        Ok(())
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_open(
    pool: Option<&Pool>,
    name: *const c_char,
    array: Out<Box<Array>>,
) -> c_int {
    status(|| {
        // SAFETY: the header's contract.
        let (name, pool) = (unsafe { text(name, "name") }?, required(pool, "pool")?);
        saltpan_team::note_lookup(pool, name);
        required(array, "array")?.write(Array::handle(pool, pool.open(name)?)?);
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_close(array: Option<Box<Array>>) {
    crate::status::end(array);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_shape(
    array: Option<&Array>,
    axes: Out<c_int>,
    shape: *mut i64,
) -> c_int {
    status(|| {
        let Array { info, is_lengthened, .. } = required(array, "array")?;
        if !shape.is_null() {
            if *is_lengthened {
                return Err(unsaved_length(&info.spec.name));
            }
            let (array, rows) = ((info.id, &*info.spec.name), info.spec.shape.first());
            saltpan_team::admit_length_read(array, rows.map_or(0, |it| *it), (None, None))?;
        }
        // SAFETY: the header's contract.
        unsafe { give_shape(axes, shape, &info.spec.shape) };
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_dtype(array: Option<&Array>) -> *const c_char {
    array.map_or(c"", |array| &array.dtype).as_ptr()
}
