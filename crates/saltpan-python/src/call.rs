//! Calling into the pool: without the GIL, open to Ctrl-C, and with errors as exceptions.

use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use pyo3::exceptions::{PyIndexError, PyValueError};
use pyo3::prelude::*;
use saltpan_proto::{Error, ErrorKind, NodeId, Reason, Result};

/// A call that waits is polled ten times a second, so this many polls are 2 s.
const POLLS_IN_A_STALL: u32 = 20;

/// See [`watch_trouble`].
static WATCHER: OnceLock<Py<PyAny>> = OnceLock::new();

thread_local! {
    /// How often the present call has been polled.
    static POLLS: Cell<u32> = const { Cell::new(0) };
    /// Whether this thread is inside [`waiting`]. Signal handlers must not run anywhere else.
    static INTERRUPTIBLE: Cell<bool> = const { Cell::new(false) };
    /// What a signal handler raised during the present call.
    static INTERRUPTION: RefCell<Option<PyErr>> = const { RefCell::new(None) };
}

/// Runs a call that a signal handler may cancel by raising.
pub fn waiting<T: Send>(py: Python<'_>, call: impl FnOnce() -> Result<T> + Send) -> PyResult<T> {
    POLLS.set(0);
    INTERRUPTIBLE.set(true);
    let result = py.detach(call);
    INTERRUPTIBLE.set(false);
    match INTERRUPTION.take() {
        Some(interruption) => Err(interruption),
        None => result.map_err(|error| failed(py, error)),
    }
}

/// Runs a call that ends within a bound, and whose answer must not be lost to a signal.
pub fn finishing<T: Send>(py: Python<'_>, call: impl FnOnce() -> Result<T> + Send) -> PyResult<T> {
    py.detach(call).map_err(|error| failed(py, error))
}

/// From now on, a call that fails calls `watcher(error)` first, and one that waits calls `watcher(None)`
/// every 2 s. Whatever that raises ends the call.
#[pyfunction]
pub fn watch_trouble(watcher: Py<PyAny>) {
    WATCHER.get_or_init(|| watcher);
}

fn report(py: Python<'_>, error: Option<&PyErr>) -> PyResult<()> {
    let call = |watcher: &Py<PyAny>| watcher.call1(py, (error.map(|it| it.value(py)),)).map(drop);
    WATCHER.get().map_or(Ok(()), call)
}

fn failed(py: Python<'_>, error: Error) -> PyErr {
    let error = exception(py, error);
    report(py, Some(&error)).err().unwrap_or(error)
}

fn poll(py: Python<'_>) -> PyResult<()> {
    let polls = POLLS.get() % POLLS_IN_A_STALL + 1;
    py.check_signals()?;
    POLLS.set(polls);
    if polls == POLLS_IN_A_STALL { report(py, None) } else { Ok(()) }
}

/// The pool of the node that a new connection would reach, and the seconds for which it has served.
#[pyfunction]
pub fn check_service(
    py: Python<'_>,
    dir: Option<PathBuf>,
    node: Option<u32>,
    seconds: u64,
) -> PyResult<(String, f64)> {
    let within = Duration::from_secs(seconds);
    py.detach(|| saltpan_client::check_service(dir.as_deref(), node.map(NodeId), within))
        .map(|(pool, served)| (pool.to_string(), served.as_secs_f64()))
        .map_err(|error| exception(py, error))
}

/// The members that are in service, and yet do not answer that node.
#[pyfunction]
pub fn silent_peers(
    py: Python<'_>,
    dir: Option<PathBuf>,
    node: Option<u32>,
    seconds: u64,
) -> PyResult<Vec<u32>> {
    let within = Duration::from_secs(seconds);
    py.detach(|| saltpan_client::silent_peers(dir.as_deref(), node.map(NodeId), within))
        .map(|peers| peers.iter().map(|it| it.0).collect())
        .map_err(|error| exception(py, error))
}

/// Polled by the client while a call waits: runs Python's signal handlers, and reports a stall.
pub fn interrupted() -> bool {
    // Cleared meanwhile, because a handler may itself call the pool.
    if !INTERRUPTIBLE.replace(false) {
        return false;
    }
    let raised = Python::try_attach(|py| poll(py).err()).flatten();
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
    made(py, error).map_or_else(|failure| failure, PyErr::from_value)
}

fn made(py: Python<'_>, error: Error) -> PyResult<Bound<'_, PyAny>> {
    let message = &error.to_string();
    let class = |name: &str| py.import("saltpan.errors")?.getattr(name);
    let plain = |name: &str| class(name)?.call1((message,));
    let exception = match (error.reason, error.kind) {
        (Some(Reason::Conflict(_)), _) => plain("Conflict"),
        (Some(Reason::TeamBroken), _) => plain("TeamBroken"),
        (Some(Reason::NotRepeatable), _) => plain("NotRepeatable"),
        (Some(Reason::InDoubt), _) => plain("InDoubt"),
        (_, ErrorKind::BadIndex) => py.get_type::<PyIndexError>().call1((message,)),
        (_, ErrorKind::BadValue) => py.get_type::<PyValueError>().call1((message,)),
        (reason, ErrorKind::RangeLost(bytes)) => {
            let is_changed = reason == Some(Reason::SourceChanged);
            class(if is_changed { "SourceChanged" } else { "RangeLost" })?.call1((
                message,
                &error.name,
                bytes.start,
                bytes.end,
            ))
        }
        (_, ErrorKind::OutcomeUnknown(id)) => {
            class("OutcomeUnknown")?.call1((message, id.to_string()))
        }
        (_, ErrorKind::Unavailable) => plain("Unavailable"),
        (_, ErrorKind::Refused) => plain("Refused"),
        (_, ErrorKind::NoSpace) => plain("NoSpace"),
        (_, ErrorKind::NotFound) => plain("NotFound"),
        (_, ErrorKind::AlreadyExists) => plain("AlreadyExists"),
        (_, ErrorKind::PermissionDenied) => plain("PermissionDenied"),
        (_, ErrorKind::Deadlock) => plain("Deadlock"),
    }?;
    if let Some(reason) = error.reason {
        exception.setattr("reason", reason.word())?;
        exception.setattr("name", error.name)?;
    }
    Ok(exception)
}

/// For an argument that is not the JSON that it should be.
pub fn bad_value(error: serde_json::Error) -> PyErr {
    PyValueError::new_err(format!("bad argument: {error}"))
}
