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
