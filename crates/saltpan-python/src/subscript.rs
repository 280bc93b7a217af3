//! Shows `saltpan._forecast` each fancy index into a view, just before NumPy carries it out.
//!
//! A view is a plain `ndarray`, which has no hook for that. So the type's own two functions are wrapped.
//! They still do all the work, and no answer depends on this.

use std::ffi::c_int;
use std::sync::OnceLock;

use pyo3::ffi::{self, PyObject};
use pyo3::prelude::*;
use pyo3::types::PyTuple;

use crate::view::View;

/// The place of `tp_as_mapping` in a type, in words.
const MAPPING_PLACE: usize = 14;

/// Python's `PyMappingMethods`.
#[repr(C)]
#[derive(Clone, Copy)]
struct Mapping {
    length: usize,
    get: unsafe extern "C" fn(*mut PyObject, *mut PyObject) -> *mut PyObject,
    set: unsafe extern "C" fn(*mut PyObject, *mut PyObject, *mut PyObject) -> c_int,
}

/// The start of NumPy's `PyArrayObject`.
#[repr(C)]
struct Array {
    object: PyObject,
    first_byte: usize,
}

struct Hook {
    ndarray: Py<PyAny>,
    numpys_own: Mapping,
    announce: Py<PyAny>,
}

static HOOK: OnceLock<Hook> = OnceLock::new();

/// From now on, calls `announce(array, index)` for an array in a view and an index that has arrays.
#[pyfunction]
pub fn watch_subscripts(py: Python<'_>, announce: Py<PyAny>) -> PyResult<()> {
    let ndarray = py.import("numpy")?.getattr("ndarray")?.unbind();
    // SAFETY: every type has that word. NumPy's table is writable, and is read only under the GIL.
    unsafe {
        let table = *ndarray.as_ptr().cast::<*mut Mapping>().add(MAPPING_PLACE);
        let own_get = ffi::PyType_GetSlot(ndarray.as_ptr().cast(), ffi::Py_mp_subscript);
        if table.as_ref().is_some_and(|it| it.get as usize == own_get.addr())
            && HOOK.set(Hook { ndarray, numpys_own: *table, announce }).is_ok()
        {
            *table = Mapping { get, set, ..*table };
        }
    }
    Ok(())
}

/// The view or spill that holds the byte at `address`, if there is one.
#[pyfunction]
pub fn view_at(address: usize) -> Option<View> {
    saltpan_client::View::at(address).map(View::new)
}

/// Returns false if `announce` has raised, as it does when the program is interrupted.
unsafe fn announce(array: *mut PyObject, index: *mut PyObject) -> bool {
    let hook = HOOK.wait();
    // SAFETY: Python calls a type's functions with the GIL, and with live objects.
    let (py, first_byte) =
        unsafe { (Python::assume_attached(), (*array.cast::<Array>()).first_byte) };
    // SAFETY: likewise.
    let [array, index] = [array, index].map(|it| unsafe { Borrowed::from_ptr(py, it) });
    let is_array = |it: Borrowed<'_, '_, PyAny>| it.get_type_ptr().cast() == hook.ndarray.as_ptr();
    let is_fancy = is_array(index)
        || index.cast_exact::<PyTuple>().is_ok_and(|all| all.iter_borrowed().any(is_array));
    !(is_fancy && view_at(first_byte).is_some())
        || hook.announce.call1(py, (array, index)).map_err(|error| error.restore(py)).is_ok()
}

unsafe extern "C" fn get(array: *mut PyObject, index: *mut PyObject) -> *mut PyObject {
    // SAFETY: Python's call, passed on.
    unsafe {
        match announce(array, index) {
            true => (HOOK.wait().numpys_own.get)(array, index),
            false => std::ptr::null_mut(),
        }
    }
}

unsafe extern "C" fn set(array: *mut PyObject, index: *mut PyObject, to: *mut PyObject) -> c_int {
    // SAFETY: Python's call, passed on.
    unsafe {
        if announce(array, index) { (HOOK.wait().numpys_own.set)(array, index, to) } else { -1 }
    }
}
