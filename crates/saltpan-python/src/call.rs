//! Calling into the pool: without the GIL, open to Ctrl-C, and with errors as exceptions.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use pyo3::exceptions::{PyIndexError, PyValueError};
use pyo3::prelude::*;
use saltpan_proto::{Error, Reason, Result};

thread_local! {
    /// Whether this thread is inside [`waiting`]. Signal handlers must not run anywhere else.
    static INTERRUPTIBLE: Cell<bool> = const { Cell::new(false) };
    /// What a signal handler raised during the present call.
    static INTERRUPTION: RefCell<Option<PyErr>> = const { RefCell::new(None) };
}

/// Runs a call that a signal handler may cancel by raising.
pub fn waiting<T: Send>(py: Python<'_>, call: impl FnOnce() -> Result<T> + Send) -> PyResult<T> {
    INTERRUPTIBLE.set(true);
    let result = py.detach(call);
    INTERRUPTIBLE.set(false);
    match INTERRUPTION.take() {
        Some(interruption) => Err(interruption),
        None => result.map_err(|error| exception(py, error)),
    }
}

/// Runs a call that ends within a bound, and whose answer must not be lost to a signal.
pub fn finishing<T: Send>(py: Python<'_>, call: impl FnOnce() -> Result<T> + Send) -> PyResult<T> {
    py.detach(call).map_err(|error| exception(py, error))
}

/// Polled by the client while a call waits: runs Python's signal handlers.
pub fn interrupted() -> bool {
    // Cleared meanwhile, because a handler may itself call the pool.
    if !INTERRUPTIBLE.replace(false) {
        return false;
    }
    let raised = Python::try_attach(|py| py.check_signals().err()).flatten();
    let cancel = raised.is_some();
    INTERRUPTIBLE.set(!cancel);
    INTERRUPTION.set(raised);
    cancel
}

/// Has this thread's calls wait at most so long for a node that has gone. Gives the limit that it had.
#[pyfunction]
pub fn limit_restart_wait(seconds: Option<f64>) -> PyResult<Option<f64>> {
    Ok(saltpan_client::limit_restart_wait(timeout(seconds)?).map(|it| it.as_secs_f64()))
}

/// A timeout in seconds. `None` and infinity mean for ever.
pub fn timeout(seconds: Option<f64>) -> PyResult<Option<Duration>> {
    match seconds {
        None => Ok(None),
        Some(seconds) if seconds >= 0.0 => Ok(Duration::try_from_secs_f64(seconds).ok()),
        Some(seconds) => {
            Err(PyValueError::new_err(format!("a timeout is 0 or more seconds, not {seconds}")))
        }
    }
}

/// The exception, from `saltpan.errors`, that stands for an error.
pub fn exception(py: Python<'_>, error: Error) -> PyErr {
    made(py, &error.to_string(), error).map_or_else(|failure| failure, PyErr::from_value)
}

fn made<'py>(py: Python<'py>, message: &str, error: Error) -> PyResult<Bound<'py, PyAny>> {
    let class = |name: &str| py.import("saltpan.errors")?.getattr(name);
    let plain = |name: &str| class(name)?.call1((message,));
    match error {
        Error::BadIndex(_) => py.get_type::<PyIndexError>().call1((message,)),
        Error::BadValue(_) => py.get_type::<PyValueError>().call1((message,)),
        Error::RangeLost { array, bytes } => {
            class("RangeLost")?.call1((message, array, bytes.start, bytes.end))
        }
        Error::OutcomeUnknown(id) => class("OutcomeUnknown")?.call1((message, id.to_string())),
        Error::Unavailable(_) => plain("Unavailable"),
        Error::Refused(_) => plain("Refused"),
        Error::NoSpace(_) => plain("NoSpace"),
        Error::NotFound(_) => plain("NotFound"),
        Error::AlreadyExists(_) => plain("AlreadyExists"),
        Error::PermissionDenied(_) => plain("PermissionDenied"),
        Error::Deadlock(_) => plain("Deadlock"),
        Error::Because { reason, ref name, .. } => {
            let exception = match reason {
                Reason::Conflict(_) => plain("Conflict")?,
                Reason::TeamBroken => plain("TeamBroken")?,
                Reason::NotRepeatable => plain("NotRepeatable")?,
                Reason::InDoubt => plain("InDoubt")?,
                _ => made(py, message, error.clone().without_reason())?,
            };
            exception.setattr("reason", reason.word())?;
            exception.setattr("name", name).map(|()| exception)
        }
    }
}

/// For an argument that is not the JSON that it should be.
pub fn bad_value(error: serde_json::Error) -> PyErr {
    PyValueError::new_err(format!("bad argument: {error}"))
}
