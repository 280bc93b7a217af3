//! One connection to a node.

use std::collections::BTreeSet;
use std::path::PathBuf;

use pyo3::prelude::*;
use saltpan_client::{BeginOptions, Pool, spill};
use saltpan_proto::status::Counters;
use saltpan_proto::{ArrayId, CatalogChange, Error, NodeId, Outcome, Reach, Version};

use crate::call::{self, bad_value, waiting};
use crate::catalog::{ArrayInfo, GroupInfo, Listing};
use crate::pin::{Pin, pin_arrays, pin_in_directory, pin_tree};
use crate::transaction::{AxisArg, RangeArg, Transaction, index};

type Accesses = Vec<(u32, u32, u16)>;
type Ids = Vec<u64>;

/// A connection to a node. It does not survive a fork.
#[pyclass(frozen, module = "saltpan._native")]
pub struct Connection {
    pub pool: Pool,
}

#[pymethods]
impl Connection {
    #[new]
    fn new(py: Python<'_>, dir: Option<PathBuf>, node: Option<u32>) -> PyResult<Self> {
        let pool = waiting(py, || match dir {
            Some(dir) => Pool::connect_to(&dir, node.map(NodeId)),
            None => Pool::connect(),
        })?;
        crate::allocator::install(py)?;
        waiting(py, || spill::start(&pool))?;
        Ok(Self { pool })
    }

    #[getter]
    fn pool_id(&self) -> String {
        self.pool.id().to_string()
    }

    #[getter]
    fn node(&self) -> u32 {
        self.pool.node().0
    }

    #[getter]
    fn socket(&self) -> PathBuf {
        self.pool.socket().into()
    }

    #[getter]
    fn memory_bytes(&self) -> u64 {
        self.pool.memory_bytes()
    }

    /// Waits for a node that may be restarting. It works in a forked child too.
    fn await_node(&self, py: Python<'_>) -> PyResult<()> {
        waiting(py, || self.pool.await_node())
    }

    /// `spec` is an `ArraySpec` in JSON.
    fn create(&self, py: Python<'_>, spec: &str, mode: Option<u16>) -> PyResult<ArrayInfo> {
        let spec = serde_json::from_str(spec).map_err(bad_value)?;
        waiting(py, || self.pool.create(spec, mode)).map(Into::into)
    }

    /// `change` is a `CatalogChange` in JSON. Returns its id.
    fn change(&self, py: Python<'_>, change: &str) -> PyResult<String> {
        let change: CatalogChange = serde_json::from_str(change).map_err(bad_value)?;
        waiting(py, || self.pool.change_with_id(change)).map(|id| id.to_string())
    }

    fn create_group(
        &self,
        py: Python<'_>,
        name: &str,
        attrs: String,
        layout: String,
        mode: Option<u16>,
        exist_ok: bool,
    ) -> PyResult<GroupInfo> {
        waiting(py, || self.pool.create_group(name, [attrs, layout], mode, exist_ok))
            .map(Into::into)
    }

    #[pyo3(name = "move", signature = (source, target, unchanged_since=None))]
    fn rename(
        &self,
        py: Python<'_>,
        source: &str,
        target: &str,
        unchanged_since: Option<u64>,
    ) -> PyResult<()> {
        waiting(py, || self.pool.rename(source, target, unchanged_since.map(Version)))
    }

    fn open(&self, py: Python<'_>, name: &str) -> PyResult<ArrayInfo> {
        waiting(py, || self.pool.open(name)).map(Into::into)
    }

    /// For each job, the batch of its save, and the arrays that it has written and appended to.
    fn missed(&self, py: Python<'_>) -> PyResult<Vec<(String, Ids, Ids)>> {
        let ids = |arrays: BTreeSet<ArrayId>| Vec::from_iter(arrays.into_iter().map(|it| it.0));
        let missed = waiting(py, || self.pool.missed())?.into_iter();
        Ok(missed.map(|it| (it.save.to_string(), ids(it.written), ids(it.appended))).collect())
    }

    fn would_miss(&self, py: Python<'_>, save: &str, batch: Option<&str>) -> PyResult<bool> {
        waiting(py, || self.pool.would_miss(save.parse()?, batch.map(str::parse).transpose()?))
    }

    fn lengthened(&self, py: Python<'_>) -> PyResult<Vec<u64>> {
        Ok(waiting(py, || self.pool.lengthened())?.iter().map(|it| it.0).collect())
    }

    fn open_group(&self, py: Python<'_>, name: &str) -> PyResult<GroupInfo> {
        waiting(py, || self.pool.open_group(name)).map(Into::into)
    }

    /// The program's own code looks up a name, which makes that an input of a restartable job.
    fn note_lookup(&self, name: &str) {
        saltpan_team::note_lookup(&self.pool, name);
    }

    fn list(&self, py: Python<'_>, prefix: &str, with_attrs: bool) -> PyResult<Vec<ArrayInfo>> {
        let listing = waiting(py, || self.pool.list_tree(prefix, with_attrs))?;
        Ok(listing.arrays.into_iter().map(Into::into).collect())
    }

    fn list_tree(&self, py: Python<'_>, prefix: &str, with_attrs: bool) -> PyResult<Listing> {
        Listing::new(py, waiting(py, || self.pool.list_tree(prefix, with_attrs))?)
    }

    fn list_staged(&self, py: Python<'_>, start: &str) -> PyResult<Listing> {
        Listing::new(py, waiting(py, || self.pool.list_staged(start))?)
    }

    fn version(&self, py: Python<'_>) -> PyResult<u64> {
        Ok(waiting(py, || self.pool.version())?.0)
    }

    fn pin_tree(
        &self,
        py: Python<'_>,
        name: &str,
        around: bool,
        choose: Option<Py<PyAny>>,
    ) -> PyResult<(Listing, Pin)> {
        let reach = if around { Reach::Around } else { Reach::Under };
        pin_tree(py, &self.pool, (name, reach), choose.as_ref())
    }

    fn pin_in_directory(&self, py: Python<'_>, name: &str) -> PyResult<(Listing, Pin)> {
        pin_in_directory(py, &self.pool, name)
    }

    fn pin_arrays(&self, py: Python<'_>, arrays: Vec<u64>, version: u64) -> PyResult<Option<Pin>> {
        pin_arrays(py, &self.pool, arrays, version)
    }

    /// As JSON.
    fn held_forms(&self, py: Python<'_>) -> PyResult<String> {
        Ok(serde_json::json!(waiting(py, || self.pool.held_forms())?).to_string())
    }

    fn last_change(&self, py: Python<'_>, array: u64, at: u64) -> PyResult<u64> {
        Ok(waiting(py, || self.pool.last_change(ArrayId(array), Version(at)))?.0)
    }

    /// For each array, every owner, group and mode that guards this version of it.
    fn accesses(
        &self,
        py: Python<'_>,
        arrays: Vec<u64>,
        version: u64,
        is_kept: bool,
    ) -> PyResult<Vec<Accesses>> {
        let arrays = Vec::from_iter(arrays.into_iter().map(ArrayId));
        let found =
            waiting(py, || self.pool.accesses(&arrays, Version(version), is_kept))?.into_iter();
        Ok(found.map(|all| all.iter().map(|it| (it.owner, it.group, it.mode)).collect()).collect())
    }

    /// Whether two arrays, each with a version, are known to share these bytes.
    fn is_shared(
        &self,
        py: Python<'_>,
        arrays: [(u64, u64); 2],
        start: u64,
        end: u64,
    ) -> PyResult<bool> {
        let arrays = arrays.map(|(id, version)| (ArrayId(id), Version(version)));
        waiting(py, || self.pool.is_shared(arrays, start..end))
    }

    /// All who own anything in the pool.
    fn users(&self, py: Python<'_>) -> PyResult<Vec<u32>> {
        let status = waiting(py, || self.pool.status()?.directory.map_err(Error::unavailable))?;
        Ok(status.users.into_keys().collect())
    }

    /// As JSON, with the transactions' ids as text.
    fn doubts(&self, py: Python<'_>) -> PyResult<String> {
        let doubts = waiting(py, || self.pool.doubts())?.into_iter().map(|doubt| {
            let mut json = serde_json::json!(doubt);
            json["transactions"] = doubt.transactions.iter().map(ToString::to_string).collect();
            json
        });
        Ok(serde_json::Value::from_iter(doubts).to_string())
    }

    /// As JSON.
    fn history(&self, py: Python<'_>, array: u64) -> PyResult<String> {
        Ok(serde_json::json!(waiting(py, || self.pool.history(ArrayId(array)))?).to_string())
    }

    /// Takes a `ReceiptQuery` and gives its answer, both as JSON.
    fn receipts(&self, py: Python<'_>, query: &str) -> PyResult<String> {
        let query = serde_json::from_str(query).map_err(|it| Error::bad_value(it.to_string()));
        Ok(serde_json::json!(waiting(py, || self.pool.receipts(query.clone()?))?).to_string())
    }

    fn day_old_version(&self, py: Python<'_>) -> PyResult<u64> {
        Ok(waiting(py, || self.pool.day_old_version())?.0)
    }

    fn givers(&self, py: Python<'_>) -> PyResult<Vec<(u32, u64)>> {
        Ok(waiting(py, || self.pool.givers())?.into_iter().map(|(uid, at)| (uid, at.0)).collect())
    }

    /// An array that rests on some of these files, and whether a newest version does.
    fn find_dependent(
        &self,
        py: Python<'_>,
        paths: Vec<String>,
    ) -> PyResult<Option<(String, bool)>> {
        Ok(waiting(py, || self.pool.find_dependent(&paths))?.map(|it| (it.array, it.is_live)))
    }

    /// What else needs the files of a name: each an array, and its snapshot if it is in one.
    fn other_keepers(&self, py: Python<'_>, name: &str) -> PyResult<Vec<(String, Option<String>)>> {
        let found = waiting(py, || self.pool.other_keepers(name))?;
        Ok(found.into_iter().map(|it| (it.array, it.snapshot)).collect())
    }

    fn purged_from(&self, py: Python<'_>, snapshot: &str) -> PyResult<Vec<String>> {
        waiting(py, || self.pool.purged_from(snapshot))
    }

    fn snapshot_owners(&self, py: Python<'_>) -> PyResult<Vec<(String, u32)>> {
        let snapshots = waiting(py, || self.pool.snapshots())?;
        Ok(snapshots.into_iter().map(|it| (it.name, it.owner)).collect())
    }

    fn open_snapshot(&self, py: Python<'_>, name: &str) -> PyResult<Listing> {
        Listing::new(py, waiting(py, || self.pool.open_snapshot(name))?)
    }

    fn outcome(&self, py: Python<'_>, id: &str) -> PyResult<&'static str> {
        Ok(match waiting(py, || self.pool.outcome(id.parse()?))? {
            Outcome::Committed => "committed",
            Outcome::Refused => "refused",
        })
    }

    fn account(&self, py: Python<'_>) -> PyResult<Counters> {
        waiting(py, || self.pool.account())
    }

    fn wait_for_change(
        &self,
        py: Python<'_>,
        array: u64,
        axes: Vec<AxisArg>,
        since: Option<u64>,
        timeout: Option<f64>,
    ) -> PyResult<u64> {
        let timeout = call::timeout(timeout)?;
        let wait =
            || self.pool.wait_for_change(ArrayId(array), index(axes), since.map(Version), timeout);
        Ok(waiting(py, wait)?.0)
    }

    fn is_written(&self, py: Python<'_>, array: u64, axes: Vec<AxisArg>) -> PyResult<bool> {
        waiting(py, || self.pool.is_written(ArrayId(array), index(axes)))
    }

    /// Opens a batch, which ends as a transaction does.
    fn batch(&self, py: Python<'_>) -> PyResult<Transaction> {
        waiting(py, || self.pool.batch()).map(|batch| Transaction::new(batch.into()))
    }

    #[pyo3(signature = (ranges, at, timeout, batch=None, may_defer_lock=false, place=None))]
    #[expect(clippy::too_many_arguments, reason = "Python names them")]
    fn begin(
        &self,
        py: Python<'_>,
        ranges: Vec<RangeArg>,
        at: Option<u64>,
        timeout: Option<f64>,
        batch: Option<&str>,
        may_defer_lock: bool,
        place: Option<u64>,
    ) -> PyResult<Transaction> {
        let ranges = ranges.into_iter().map(RangeArg::declare).collect::<PyResult<Vec<_>>>()?;
        let (at, timeout) = (at.map(Version), call::timeout(timeout)?);
        let begin = || {
            let batch = batch.map(str::parse).transpose()?;
            let options = BeginOptions { at, timeout, batch, may_defer_lock };
            let txn = self.pool.begin(&ranges, options)?;
            saltpan_team::admit_pinned_read(&self.pool, place, &ranges, &txn).map(|()| txn)
        };
        waiting(py, begin).map(Transaction::new)
    }
}
