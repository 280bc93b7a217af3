//! An open transaction, and the declarations that begin one.

use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use saltpan_client::Lattice;
use saltpan_proto::external::Sample;
use saltpan_proto::local::Hints;
use saltpan_proto::{ArrayId, Axis, Declared, Index, Intent};

use crate::call::{bad_value, finishing, waiting};
use crate::view::View;

/// An integer, or a slice as `(start, stop, step)`.
#[derive(FromPyObject)]
pub enum AxisArg {
    Slice(Option<i64>, Option<i64>, u64),
    At(i64),
}

/// The index that these axes make.
pub fn index(axes: Vec<AxisArg>) -> Index {
    let axis = |axis| match axis {
        AxisArg::At(at) => Axis::At(at),
        AxisArg::Slice(start, stop, step) => Axis::Slice { start, stop, step },
    };
    Index(axes.into_iter().map(axis).collect())
}

/// The attributes of a `saltpan.transaction.Range`.
#[derive(FromPyObject)]
pub struct RangeArg {
    array_id: u64,
    intent: String,
    axes: Vec<AxisArg>,
    rows: u64,
    sweeps: u32,
    random: bool,
}

impl RangeArg {
    /// Interns the attributes' names. PyO3 would at their first use, under a lock that stays held
    /// in a child that another thread forks meanwhile.
    pub fn prepare(py: Python<'_>) -> PyResult<()> {
        let sample = c"__import__('types').SimpleNamespace(\
            array_id=0, intent='', axes=[], rows=0, sweeps=0, random=False)";
        py.eval(sample, None, None)?.extract::<Self>().map(drop)
    }

    /// The declaration that it stands for.
    pub fn declare(self) -> PyResult<(Declared, Hints)> {
        let intent = match self.intent.as_str() {
            "read" => Intent::Read(index(self.axes)),
            "write" => Intent::Write(index(self.axes)),
            "update" => Intent::Update(index(self.axes)),
            "append" => Intent::Append(self.rows),
            other => return Err(PyValueError::new_err(format!("{other:?} is not an intent"))),
        };
        let hints = Hints { sweeps: self.sweeps, random: self.random };
        Ok((Declared { array: ArrayId(self.array_id), intent }, hints))
    }
}

/// A transaction that has begun. Dropping an open one aborts it.
#[pyclass(frozen, module = "saltpan._native")]
pub struct Transaction {
    pub(crate) inner: saltpan_client::Transaction,
}

impl Transaction {
    /// Hands a transaction to Python.
    pub fn new(inner: saltpan_client::Transaction) -> Self {
        Self { inner }
    }
}

#[pymethods]
impl Transaction {
    #[getter]
    fn id(&self) -> String {
        self.inner.id().to_string()
    }

    #[getter]
    fn version(&self) -> u64 {
        self.inner.version().0
    }

    /// The shape of each range's view.
    #[getter]
    fn shapes(&self) -> Vec<Vec<u64>> {
        self.inner.ranges().iter().map(|range| range.shape.clone()).collect()
    }

    fn view(&self, py: Python<'_>, range: usize) -> PyResult<View> {
        waiting(py, || self.inner.view(range)).map(View::new)
    }

    fn clear(&self, py: Python<'_>, range: usize) -> PyResult<()> {
        waiting(py, || self.inner.clear(range))
    }

    fn locate(&self, py: Python<'_>, range: usize) -> PyResult<Vec<(u32, u64)>> {
        let held = waiting(py, || self.inner.locate(range))?;
        Ok(held.into_iter().map(|(node, bytes)| (node.0, bytes)).collect())
    }

    fn read_into(
        &self,
        py: Python<'_>,
        range: usize,
        offset: u64,
        mut out: PyBuffer<u8>,
    ) -> PyResult<()> {
        let bytes = writable(&mut out)?;
        waiting(py, || self.inner.read_into(range, offset, bytes))
    }

    fn gather(
        &self,
        py: Python<'_>,
        range: usize,
        lattice: (PyBuffer<u64>, PyBuffer<u64>, usize),
        mut out: PyBuffer<u8>,
    ) -> PyResult<()> {
        let (rows, columns) = (&lattice.0.to_vec(py)?, &lattice.1.to_vec(py)?);
        let (lattice, bytes) =
            (Lattice { rows, columns, run_bytes: lattice.2 }, writable(&mut out)?);
        waiting(py, || self.inner.gather(range, lattice, bytes))
    }

    fn write_from(
        &self,
        py: Python<'_>,
        range: usize,
        offset: u64,
        data: PyBuffer<u8>,
    ) -> PyResult<()> {
        if !data.is_c_contiguous() {
            return Err(PyValueError::new_err("write_from needs a contiguous array"));
        }
        // SAFETY: as in `writable`.
        let bytes = unsafe { std::slice::from_raw_parts(start(&data), data.len_bytes()) };
        waiting(py, || self.inner.write_from(range, offset, bytes))
    }

    /// `table` is a `ChunkTable` in JSON. `sample` is some of its bytes, and their offset.
    fn write_external(
        &self,
        py: Python<'_>,
        range: usize,
        start: u64,
        table: &str,
        sample: Option<(u64, Vec<u8>)>,
    ) -> PyResult<()> {
        let table = serde_json::from_str(table).map_err(bad_value)?;
        let sample = sample.map(|(offset, bytes)| Sample { offset, bytes });
        waiting(py, || self.inner.write_external(range, start, table, sample))
    }

    /// How many of these bytes lie in files, and how many of those are staged now. With paths `under`,
    /// only the files there count.
    #[pyo3(signature = (range, packed, fetches, under = Vec::new()))]
    fn stage(
        &self,
        py: Python<'_>,
        range: usize,
        packed: (u64, u64),
        fetches: bool,
        under: Vec<String>,
    ) -> PyResult<(u64, u64)> {
        let staged = waiting(py, || self.inner.stage(range, packed.0..packed.1, fetches, &under))?;
        Ok((staged.external_bytes, staged.staged_bytes))
    }

    /// A bit for each of these bytes, the lowest first: whether it lies in a file.
    fn external_mask(&self, py: Python<'_>, range: usize, packed: (u64, u64)) -> PyResult<Vec<u8>> {
        waiting(py, || self.inner.external_mask(range, packed.0..packed.1))
    }

    /// `step` is an `archiving::Step` in JSON, and so is the `Progress` that it gives.
    fn archive(&self, py: Python<'_>, step: &str) -> PyResult<String> {
        let step = serde_json::from_str(step).map_err(bad_value)?;
        serde_json::to_string(&waiting(py, || self.inner.archive(step))?).map_err(bad_value)
    }

    fn foresee(&self, py: Python<'_>, range: usize, len: u64, sample: &[u8]) -> PyResult<bool> {
        waiting(py, || self.inner.foresee(range, len, sample))
    }

    /// `revision` is a `Revision` in JSON. Returns the commit's version, and the first row of each append.
    #[pyo3(signature = (revision=None))]
    fn commit(&self, py: Python<'_>, revision: Option<&str>) -> PyResult<(u64, Vec<u64>)> {
        let revision = revision.map(serde_json::from_str).transpose().map_err(bad_value)?;
        let committed = finishing(py, || self.inner.commit_revised(revision))?;
        Ok((committed.version.0, committed.appended_at))
    }

    fn abort(&self, py: Python<'_>) -> PyResult<()> {
        finishing(py, || self.inner.abort())
    }
}

fn writable(out: &mut PyBuffer<u8>) -> PyResult<&mut [u8]> {
    if out.readonly() || !out.is_c_contiguous() {
        return Err(PyValueError::new_err("read_into needs a writable, contiguous array"));
    }
    // SAFETY: the buffer is one writable run, kept alive by `out`. As with any call that
    // releases the GIL, the caller must keep other threads away from it.
    Ok(unsafe { std::slice::from_raw_parts_mut(start(out), out.len_bytes()) })
}

/// Where a buffer starts. An empty one may say null, which a slice may not.
fn start(buffer: &PyBuffer<u8>) -> *mut u8 {
    if buffer.len_bytes() == 0 { std::ptr::dangling_mut() } else { buffer.buf_ptr().cast() }
}
