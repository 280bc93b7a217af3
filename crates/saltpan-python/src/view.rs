//! The base object of a flat view's `ndarray`: it holds the mapping and the pin.

use std::ffi::c_int;
use std::sync::Mutex;

use pyo3::ffi;
use pyo3::prelude::*;

use crate::call::waiting;

/// A range's memory, through the buffer protocol.
#[pyclass(frozen, module = "saltpan._native")]
pub struct View {
    inner: saltpan_client::View,
}

impl View {
    /// Hands a view to Python.
    pub fn new(inner: saltpan_client::View) -> Self {
        Self { inner }
    }
}

#[pymethods]
impl View {
    /// NumPy asks again before it sets `writeable`, so that cannot be undone after the end.
    unsafe fn __getbuffer__(
        this: Bound<'_, Self>,
        buffer: *mut ffi::Py_buffer,
        flags: c_int,
    ) -> PyResult<()> {
        let view = &this.get().inner;
        let (start, len) = (view.as_ptr().cast(), view.len() as ffi::Py_ssize_t);
        let read_only = c_int::from(!view.is_writable());
        // SAFETY: Python passes a buffer to fill, which then keeps `this`, and so the mapping, alive.
        match unsafe { ffi::PyBuffer_FillInfo(buffer, this.as_ptr(), start, len, read_only, flags) }
        {
            0 => Ok(()),
            _ => Err(PyErr::fetch(this.py())),
        }
    }

    #[getter]
    fn address(&self) -> usize {
        self.inner.as_ptr().addr()
    }

    #[getter]
    fn is_writable(&self) -> bool {
        self.inner.is_writable()
    }

    /// `starts` is an array of 64-bit offsets.
    fn forecast(&self, starts: &[u8], run_bytes: u64) {
        self.inner
            .forecast(starts.as_chunks().0.iter().map(|&it| u64::from_ne_bytes(it)), run_bytes);
    }

    fn pin(&self, py: Python<'_>, start: u64, stop: u64) -> PyResult<PinnedSpan> {
        let span = waiting(py, || self.inner.pin(start..stop))?;
        Ok(PinnedSpan { inner: Mutex::new(Some(span)) })
    }
}

/// Replaces a method of `numpy.ndarray`, which takes no assignment. See `saltpan._pickling`.
#[pyfunction]
pub fn set_array_method(py: Python<'_>, name: &str, method: Py<PyAny>) -> PyResult<()> {
    let ndarray = py.import("numpy")?.getattr("ndarray")?;
    // SAFETY: this gives a new reference to the dict of a live object, or null and an error.
    let methods = unsafe {
        let dict = ffi::PyObject_GenericGetDict(ndarray.as_ptr(), std::ptr::null_mut());
        Bound::from_owned_ptr_or_err(py, dict)
    }?;
    methods.set_item(name, method)?;
    // SAFETY: it is a type, whose cache of methods must now be dropped.
    unsafe { ffi::PyType_Modified(ndarray.as_ptr().cast()) };
    Ok(())
}

/// Bytes of a view that stay in memory until this is released or dropped.
#[pyclass(frozen, module = "saltpan._native")]
pub struct PinnedSpan {
    inner: Mutex<Option<saltpan_client::PinnedSpan>>,
}

#[pymethods]
impl PinnedSpan {
    fn release(&self) {
        drop(self.inner.lock().map(|mut span| span.take()));
    }
}
