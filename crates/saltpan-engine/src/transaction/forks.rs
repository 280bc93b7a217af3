//! Copy-on-write for the forks of a range.
//!
//! A fork shares the extents that its parent had written by then, but the parent's commit frees all
//! that it does not name. So when the parent overwrites bytes that a fork still has, the old bytes are
//! copied to this node's flash. That is part of the write, and so adds no more to an end call than
//! the writes that it has left to do.

use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use saltpan_proto::{Error, ExtentId, Result};
use saltpan_runtime::Buffer;

use super::outgoing::Outgoing;
use super::write_set::{WriteSet, Written};
use super::write_state::{Heirs, WriteState};
use super::{OpenRange, Plan, Transaction};
use crate::shards::Urgency;

/// The write sets of a range's forks, and of theirs.
#[derive(Default)]
pub(super) struct Forks {
    write_sets: Mutex<Vec<Weak<WriteSet>>>,
    /// Each with the state by which its program is told to take bytes back.
    states: Mutex<Vec<(Weak<WriteSet>, Weak<WriteState>)>>,
    /// What writes the copies, one at a time. It holds none of them: the forks do.
    copier: tokio::sync::Mutex<Option<(WriteSet, Arc<Outgoing>)>>,
}

impl Forks {
    /// Forks a write set. The lock keeps a write or a copy from passing the new one by.
    pub fn add(&self, state: &Arc<WriteState>, fork: impl FnOnce() -> WriteSet) -> Arc<WriteSet> {
        let mut write_sets = self.write_sets.lock();
        let write_set = Arc::new(fork());
        write_sets.retain(|write_set| write_set.strong_count() > 0);
        write_sets.push(Arc::downgrade(&write_set));
        let mut states = self.states.lock();
        states.retain(|(write_set, _)| write_set.strong_count() > 0);
        states.push((Arc::downgrade(&write_set), Arc::downgrade(state)));
        write_set
    }

    /// A run within `packed` that some fork has in a shared extent, and `parent` no longer does.
    fn overwritten(&self, parent: &WriteSet, packed: &Range<u64>) -> Option<(Range<u64>, Written)> {
        let write_sets = self.write_sets.lock();
        let runs =
            write_sets.iter().filter_map(Weak::upgrade).flat_map(|it| it.look_up(packed.clone()));
        let shared = runs.filter_map(|(run, written)| match &written {
            Some(Written::In { extent, .. }) if !extent.is_spilled() => Some((run, written?)),
            _ => None,
        });
        shared.into_iter().find(|(run, old)| {
            parent.look_up(run.clone()).iter().any(|(_, now)| now.as_ref() != Some(old))
        })
    }
}

/// A range and its forks.
pub(super) struct Family {
    writer: Weak<WriteSet>,
    forks: Weak<Forks>,
}

impl Family {
    pub fn of(range: &OpenRange) -> Arc<Self> {
        Arc::new(Self {
            writer: Arc::downgrade(&range.write_set),
            forks: Arc::downgrade(&range.forks),
        })
    }

    /// The forks, unless the extent's writer still has it.
    fn sole_holders(&self, extent: ExtentId) -> Option<Arc<Forks>> {
        self.forks.upgrade().filter(|_| !self.writer.upgrade().is_some_and(|it| it.names(extent)))
    }
}

impl Heirs for Family {
    fn recall(&self, extent: ExtentId, error: &Error) -> bool {
        let Some(forks) = self.sole_holders(extent) else { return false };
        let states = forks.states.lock().clone();
        for (write_set, state) in states {
            if let Some((write_set, state)) = write_set.upgrade().zip(state.upgrade())
                && write_set.names(extent)
            {
                state.note_stranded(state.fail(error.clone()));
            }
        }
        true
    }

    fn disinherit(&self, extent: ExtentId) {
        let Some(forks) = self.sole_holders(extent) else { return };
        let write_sets = forks.write_sets.lock();
        let heirs = write_sets.iter().filter_map(Weak::upgrade);
        // The writer may have been about to name it.
        for heir in heirs.filter(|it| !std::ptr::eq(Arc::as_ptr(it), self.writer.as_ptr())) {
            heir.lose(extent);
        }
    }
}

/// Gives forks their own copy of what a write to `packed` has just replaced.
pub(super) async fn preserve(
    txn: &Transaction,
    range: &OpenRange,
    packed: Range<u64>,
) -> Result<()> {
    let forks = &range.forks;
    if forks.overwritten(&range.write_set, &packed).is_none() {
        return Ok(());
    }
    let mut copier = forks.copier.lock().await;
    let (copies, outgoing) = copier.get_or_insert_with(|| {
        let id = txn.node.read_only_id();
        let outgoing = Outgoing::new(txn.node.clone(), id, txn.outgoing.payer);
        outgoing.mark_unattended();
        (WriteSet::for_spill(&range.opened), outgoing)
    });
    while let Some((run, old)) = forks.overwritten(&range.write_set, &packed) {
        let mut plan = Plan::new(range.opened.clone(), run.clone());
        plan.push_written(run.clone(), old.clone());
        let mut bytes = Buffer::new(plan.len() as usize);
        txn.read(&plan, &mut bytes, Urgency::Demand).await?;
        copies.take_all(); // What a copy that failed has left.
        copies.write(outgoing, &[(run.start, &bytes)], async {}).await?;
        let copied = copies.take_all();
        for write_set in forks.write_sets.lock().iter().filter_map(Weak::upgrade) {
            copied.iter().for_each(|(run, copy)| write_set.replace(run.clone(), &old, copy));
        }
    }
    Ok(())
}
