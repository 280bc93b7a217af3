//! This process's team.

use pyo3::buffer::PyBuffer;
use pyo3::exceptions::{PyOverflowError, PyValueError};
use pyo3::prelude::*;
use saltpan_client::{ArrayId, Version};
use saltpan_team::{self as team, Element, Number, Reduction};
use serde::de::{DeserializeOwned, IntoDeserializer, value};

use crate::call::{finishing, waiting};
use crate::connection::Connection;

/// The calls of `saltpan.Team`, on bytes.
#[pyclass(frozen, module = "saltpan._native")]
pub struct Team(&'static team::Team);

#[derive(FromPyObject, IntoPyObject)]
enum NumberArg {
    Float(Py<pyo3::types::PyFloat>),
    Integer(i128),
}

fn named<T: DeserializeOwned>(name: &str) -> PyResult<T> {
    T::deserialize(name.into_deserializer())
        .map_err(|error: value::Error| PyValueError::new_err(format!("bad argument: {error}")))
}

/// The step's number, the id of its batch, and whether it saves.
fn describe(step: team::Step) -> (u64, String, bool) {
    (step.number, step.batch.to_string(), step.saves)
}

/// Fails unless a loop can be given this `save_every`.
#[pyfunction]
pub fn check_save_every(py: Python<'_>, text: &str) -> PyResult<()> {
    finishing(py, || text.parse::<team::SaveEvery>().map(drop))
}

#[pymethods]
impl Team {
    #[new]
    fn new(py: Python<'_>, connection: Option<&Connection>) -> PyResult<Self> {
        waiting(py, || team::Team::join(connection.map(|it| &it.pool))).map(Self)
    }

    #[getter]
    fn rank(&self) -> u32 {
        self.0.rank()
    }

    #[getter]
    fn size(&self) -> u32 {
        self.0.size()
    }

    fn barrier(&self, py: Python<'_>) -> PyResult<()> {
        waiting(py, || self.0.barrier())
    }

    fn broadcast(&self, py: Python<'_>, data: &[u8], root: u32) -> PyResult<Vec<u8>> {
        waiting(py, || self.0.broadcast(data, root))
    }

    fn allgather(&self, py: Python<'_>, data: &[u8]) -> PyResult<Vec<Vec<u8>>> {
        waiting(py, || self.0.allgather(data))
    }

    fn allreduce(&self, py: Python<'_>, data: PyBuffer<u8>, dtype: &str, op: &str) -> PyResult<()> {
        let (element, reduction) = (named(dtype)?, named(op)?);
        let data: &mut [u8] = match data.len_bytes() {
            0 => &mut [],
            // SAFETY: the buffer has this many bytes, is kept until the function returns, and is the
            // caller's own copy.
            len if data.is_c_contiguous() && !data.readonly() => unsafe {
                std::slice::from_raw_parts_mut(data.buf_ptr().cast(), len)
            },
            _ => return Err(PyValueError::new_err("the bytes are not contiguous and writable")),
        };
        waiting(py, || self.0.allreduce(data, element, reduction))
    }

    fn allreduce_number(&self, py: Python<'_>, value: NumberArg, op: &str) -> PyResult<NumberArg> {
        let reduction: Reduction = named(op)?;
        let mut own = Number::to_le_bytes(match value {
            NumberArg::Float(value) => Number::Float(value.bind(py).value()),
            NumberArg::Integer(value) => Number::Integer(value),
        });
        waiting(py, || self.0.allreduce(&mut own, Element::Number, reduction))?;
        match Number::from_le_bytes(own) {
            Number::Float(value) => Ok(NumberArg::Float(value.into_pyobject(py)?.unbind())),
            Number::Integer(value) => Ok(NumberArg::Integer(value)),
            _ => Err(PyOverflowError::new_err("the result does not fit in 128 bits; use floats")),
        }
    }

    fn begin_loop(
        &self,
        py: Python<'_>,
        connection: Option<&Connection>,
        count: u64,
        place: u64,
        save_every: &str,
    ) -> PyResult<bool> {
        waiting(py, || {
            self.0.begin_loop(connection.map(|it| &it.pool), count, place, save_every.parse()?)
        })
    }

    fn log(&self, py: Python<'_>, text: &str) -> PyResult<()> {
        finishing(py, || self.0.log(text))
    }

    fn may_be_restarted(&self, py: Python<'_>) -> PyResult<bool> {
        finishing(py, || self.0.may_be_restarted())
    }

    fn set_variables(&self, py: Python<'_>, known: &str) -> PyResult<()> {
        let known = named(known)?;
        finishing(py, || self.0.set_variables(known))
    }

    fn warn_of_restart(&self, py: Python<'_>, problem: &str) -> PyResult<()> {
        finishing(py, || self.0.warn_of_restart(problem))
    }

    fn refuse_restart(&self, py: Python<'_>, problem: &str) -> PyResult<()> {
        finishing(py, || Err(self.0.refuse_restart(problem)))
    }

    fn next_step(&self, py: Python<'_>) -> PyResult<Option<(u64, String, bool)>> {
        Ok(waiting(py, || self.0.next_step())?.map(describe))
    }

    fn pass_step(&self, py: Python<'_>) -> PyResult<Option<(u64, String, bool)>> {
        Ok(waiting(py, || self.0.pass_step())?.map(describe))
    }

    fn finish(&self, py: Python<'_>) -> PyResult<()> {
        waiting(py, || self.0.finish())
    }

    fn leave_loop(&self, py: Python<'_>) {
        // It fails only in a forked child or beside another call, neither of which is in the loop.
        let _ = py.detach(|| self.0.leave_loop());
    }

    fn drop_loop(&self) -> bool {
        self.0.drop_loop().unwrap_or(false)
    }

    fn state(&self, py: Python<'_>, key: &str) -> PyResult<Option<Vec<u8>>> {
        finishing(py, || self.0.with_state(|state| state.get(key).cloned()))
    }

    fn set_state(&self, py: Python<'_>, key: &str, data: &[u8]) -> PyResult<()> {
        finishing(py, || self.0.with_state(|state| drop(state.insert(key.into(), data.into()))))
    }
}

/// Enters or leaves a block whose changes a job may repeat.
#[pyfunction]
pub fn set_repeatable(is_entering: bool) {
    if is_entering { team::begin_repeatable() } else { team::end_repeatable() }
}

/// The program is given an array's length. `pin` has the version and the place of its snapshot.
#[pyfunction]
pub fn admit_length_read(
    py: Python<'_>,
    array: u64,
    name: &str,
    rows: u64,
    pin: Option<(u64, Option<u64>)>,
) -> PyResult<()> {
    let pin = (pin.map(|it| Version(it.0)), pin.and_then(|it| it.1));
    finishing(py, || team::admit_length_read((ArrayId(array), name), rows, pin))
}

/// Whether this process knows that its job has a step open between two saves.
#[pyfunction]
pub fn is_between_saves() -> bool {
    team::is_between_saves()
}

/// Raises, for an array that `Connection.lengthened` has named.
#[pyfunction]
pub fn refuse_unsaved_length(py: Python<'_>, name: &str) -> PyResult<()> {
    finishing(py, || Err(saltpan_proto::team::unsaved_length(name)))
}

/// The program looks up a key of its state that a step has set, or that has no value.
#[pyfunction]
pub fn admit_key_read(py: Python<'_>, key: &str, is_set: bool) -> PyResult<bool> {
    finishing(py, || team::admit_key_read(key, is_set))
}

/// The program looks up an attribute.
#[pyfunction]
pub fn admit_attribute_read(
    py: Python<'_>,
    owner: u64,
    name: &str,
    key: &str,
    value: Option<&str>,
    place: Option<u64>,
) -> PyResult<()> {
    finishing(py, || team::admit_attribute_read((ArrayId(owner), name), key, value, place))
}

/// The program has changed an attribute.
#[pyfunction]
pub fn note_attribute_change(owner: u64, name: &str, key: &str, value: Option<&str>) {
    team::note_attribute_change((ArrayId(owner), name), key, value);
}

/// The program has taken a nameless snapshot. Gives its place, if its reads are watched.
#[pyfunction]
pub fn note_pin(version: u64) -> Option<u64> {
    team::note_pin(Version(version))
}

/// Sets whether this thread's looks for files go unlogged, and gives what that was.
#[pyfunction]
pub fn mute_looks(is_muted: bool) -> bool {
    saltpan_client::process::mute_looks(is_muted)
}

/// Whether a restart must give the same answer to a read that is made now.
#[pyfunction]
pub fn watches_inputs() -> bool {
    team::watches_inputs()
}

/// Whether a launcher or Slurm may start this process's job again.
#[pyfunction]
pub fn may_restart() -> bool {
    team::may_restart()
}

/// Since its last loop, the program has read something outside the pool.
#[pyfunction]
pub fn note_input(what: &str, digest: u64) {
    team::note_input(what, digest);
}

/// The program has itself made such an input.
#[pyfunction]
pub fn note_own_input(what: &str) {
    team::note_own_input(what);
}

/// The program is about to enter a loop. Its snapshots have these arrays and groups.
#[pyfunction]
pub fn set_pinned(all: Vec<(u64, String, [u64; 4])>) {
    let pinned = |(place, name, aspects)| team::Pinned { place, name, aspects };
    team::set_pinned(all.into_iter().map(pinned).collect());
}

/// Its kind and path, the file's size and time before, and whether it was repeatable.
type FileEvent = (String, std::ffi::OsString, (u64, i64), bool);

/// The files that the process and its children have used since the last call.
#[pyfunction]
pub fn file_events() -> Vec<FileEvent> {
    let fields = |it: team::FileEvent| {
        (format!("{:?}", it.kind), it.path.into(), it.before, it.is_repeatable)
    };
    team::take_file_events().into_iter().map(fields).collect()
}

/// Starts the log of those. Gives the variables that child processes need.
#[pyfunction]
pub fn follow_files() -> Vec<(&'static str, String)> {
    team::follow_files();
    team::passed_on()
}

/// The program reads the newest of something that it may not in a worker, outside the steps.
#[pyfunction]
pub fn admit_read(py: Python<'_>, what: &str) -> PyResult<()> {
    finishing(py, || team::admit_read(what))
}

/// A hash of contiguous bytes, which is the same in every process.
#[pyfunction]
pub fn hash_bytes(bytes: PyBuffer<u8>, seed: u64) -> PyResult<u64> {
    let bytes: &[u8] = match bytes.len_bytes() {
        0 => &[],
        // SAFETY: the buffer has this many bytes, and is kept until the function returns.
        len if bytes.is_c_contiguous() => unsafe {
            std::slice::from_raw_parts(bytes.buf_ptr().cast(), len)
        },
        _ => return Err(PyValueError::new_err("the bytes are not contiguous")),
    };
    Ok(twox_hash::XxHash3_128::oneshot_with_seed(seed, bytes) as u64)
}

/// The open step changes a key of the state.
#[pyfunction]
pub fn note_key_change(key: &str) {
    team::note_key_change(key);
}
