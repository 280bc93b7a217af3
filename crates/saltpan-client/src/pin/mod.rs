//! Keeping one version of many arrays. Pinning reads no byte, so lost bytes do not stop it.

mod passing;
mod tree;

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use saltpan_proto::local::{Call, MAX_PINNED_ARRAYS, Reply};

pub use self::passing::PassingSnapshot;
pub use self::tree::PinnedTree;
use crate::interrupt::{WaitLimit, running_time};
use crate::link::Renewable;
use crate::per_process::ProcessOwned;
use crate::remote::Remote;
use crate::restart_wait::is_final;
use crate::session::Session;
use crate::transaction::RENEW_WITHIN;
use crate::wire::unpack;
use crate::{
    ArrayId, BeginOptions, Declared, Error, Hints, Index, Intent, PinnedArray, Pool, Result,
    Transaction, TxnId, Version, lock,
};

/// Keeps a version of some arrays until it is dropped, across restarts of its node too.
pub struct Pin {
    version: Version,
    held: ProcessOwned<Arc<Held>>,
}

struct Held {
    version: Version,
    parts: Mutex<Vec<Part>>,
    pool: Pool,
    own: std::sync::Weak<Held>,
}

/// What one call has pinned. The node's transaction is dropped before the connection.
struct Part {
    id: TxnId,
    arrays: HashSet<ArrayId>,
    remote: Arc<Remote>,
    _session: Arc<Session>,
}

impl Pin {
    /// Also describes the arrays. `None` if one of them does not have that version.
    fn new(
        pool: &Pool,
        arrays: &[ArrayId],
        version: Version,
    ) -> Result<Option<(Self, Vec<PinnedArray>)>> {
        let asked = Vec::from_iter(arrays.chunks(MAX_PINNED_ARRAYS).map(|it| (it.to_vec(), None)));
        let (parts, described): (Vec<_>, Vec<_>) = pool
            .repeating(|session, wait_limit| pin_parts(session, &asked, version, wait_limit))?
            .into_iter()
            .unzip();
        let Some(described) = described.into_iter().flatten().collect() else { return Ok(None) };
        let link = parts.first().map(|part| Arc::clone(&part.remote.link));
        let (parts, pool) = (Mutex::new(parts), pool.clone());
        let held = Arc::new_cyclic(|own| Held { version, parts, pool, own: own.clone() });
        link.iter().for_each(|link| link.renew_after_restart(held.own.clone()));
        Ok(Some((Self { version, held: ProcessOwned::new(held) }, described)))
    }

    /// The version that it keeps.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Begins reading ranges of its arrays, at its version.
    pub fn read(&self, ranges: Vec<(ArrayId, Index)>) -> Result<Transaction> {
        let held = self.held.get()?;
        let declare =
            |(array, index)| (Declared { array, intent: Intent::Read(index) }, Hints::default());
        let ranges = Vec::from_iter(ranges.into_iter().map(declare));
        let options = BeginOptions { at: Some(self.version), ..BeginOptions::default() };
        // After a restart of the node, only the pin gives the right to an array that has been replaced.
        held.pool.repeating(|session, wait_limit| held.renew(session, wait_limit))?;
        let txn = held.pool.begin(&ranges, options)?;
        // In a directory that was rebuilt meanwhile, the version may stand for other bytes.
        held.pool.repeating(|session, wait_limit| held.renew(session, wait_limit))?;
        let parts = lock(&held.parts);
        let is_pinned = |array| parts.iter().any(|part| part.arrays.contains(array));
        if ranges.iter().all(|(range, _)| is_pinned(&range.array)) {
            return Ok(txn);
        }
        Err(Error::unavailable(format!(
            "version {} was not kept while this program's node was away; open it again",
            self.version
        )))
    }

    /// Whether an array is known to have lost this version for good, as it can while the node is away.
    /// It does not wait for a node that has yet to come back.
    pub fn has_lost(&self, array: ArrayId) -> bool {
        let Ok(held) = self.held.get() else { return false };
        let is_own = |part: &&Part| part.arrays.contains(&array);
        let is_away = lock(&held.parts).iter().find(is_own).map(|it| it.remote.link.is_broken());
        let is_gone = || matches!(Self::new(&held.pool, &[array], self.version), Ok(None));
        is_away.is_none_or(|is_away| !is_away && is_gone())
    }
}

impl Held {
    /// Pins again, through `session`, the parts whose node has gone.
    fn renew(&self, session: &Arc<Session>, wait_limit: WaitLimit) -> Result<()> {
        let ask = |part: &Part| (Vec::from_iter(part.arrays.iter().copied()), Some(part.id));
        let is_gone = |part: &&Part| part.remote.link.is_broken();
        let asked = Vec::from_iter(lock(&self.parts).iter().filter(is_gone).map(ask));
        if asked.is_empty() {
            return Ok(());
        }
        let renewed = pin_parts(session, &asked, self.version, wait_limit)?;
        for ((_, earlier), (new, _)) in asked.iter().zip(renewed) {
            // Another thread may have been quicker.
            if let Some(part) = lock(&self.parts).iter_mut().find(|it| Some(it.id) == *earlier) {
                *part = new;
            }
        }
        session.link.renew_after_restart(self.own.clone());
        Ok(())
    }
}

impl Renewable for Held {
    fn try_renew(&self) -> bool {
        let Ok(session) = self.pool.session() else { return false };
        let wait_limit = WaitLimit::until(running_time() + RENEW_WITHIN);
        self.renew(&session, wait_limit).err().is_none_or(|refusal| is_final(&refusal))
    }
}

/// Each part comes with the id that it had at an earlier process of the node, if any. All are sent before
/// any is awaited, because the version may be held only for a moment.
fn pin_parts(
    session: &Arc<Session>,
    parts: &[(Vec<ArrayId>, Option<TxnId>)],
    version: Version,
    wait_limit: WaitLimit,
) -> Result<Vec<(Part, Vec<Option<PinnedArray>>)>> {
    let link = &session.link;
    let asked = Vec::from_iter(parts.iter().map(|&(ref arrays, renews)| {
        let remote = Remote::new(link);
        let call = Call::PinArrays { txn: remote.handle, arrays: arrays.clone(), version, renews };
        (arrays, remote, link.ask(call).1)
    }));
    let mut pinned = Vec::new();
    for (ids, remote, answer) in asked {
        let (id, described) = unpack!(
            link.wait(&answer, wait_limit)??,
            Reply::PinnedArrays { id, arrays } if arrays.len() == ids.len() => (id, arrays)
        )?;
        let arrays = ids.iter().zip(&described).filter_map(|(&id, it)| it.map(|_| id)).collect();
        pinned.push((Part { id, arrays, remote, _session: Arc::clone(session) }, described));
    }
    Ok(pinned)
}
