//! A `with` block whose end Ctrl-C cannot skip.

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

/// The base of a context manager that has the methods `_end(commit)` and `_abandon()`.
///
/// Ctrl-C during a block's last statement, such as `y += 1`, is raised on entering the next Python
/// function. Were that `__exit__`, none of it would run, and the locks would stay held.
#[pyclass(frozen, subclass, module = "saltpan._native")]
pub struct Scope;

#[pymethods]
impl Scope {
    #[new]
    #[pyo3(signature = (*_args, **_options))]
    fn new(_args: &Bound<'_, PyTuple>, _options: Option<&Bound<'_, PyDict>>) -> Self {
        Self
    }

    fn __exit__(
        slf: &Bound<'_, Self>,
        kind: &Bound<'_, PyAny>,
        error: &Bound<'_, PyAny>,
        _traceback: &Bound<'_, PyAny>,
    ) -> PyResult<()> {
        if let Err(error) = slf.call_method1("_end", (kind.is_none(),)) {
            slf.call_method0("_abandon")?;
            return Err(error);
        }
        if !kind.is_none() {
            slf.py().import("saltpan.views")?.call_method1("explain", (error,))?;
            slf.call_method1("_replace_error", (error,))?;
        }
        Ok(())
    }

    /// Called once `error` has aborted the block. A subclass may raise another in its place.
    fn _replace_error(&self, _error: &Bound<'_, PyAny>) {}
}
