//! A job's steps between two saves. See journal/unsaved-steps.md.
//!
//! Those steps are an *interval*, and one batch. So outsiders see all of them or none, the batch holds their
//! locks, and a loss of anything fails it. Until the save, what a `part` writes stays on its node as a `layer`.
//! Between two steps the nodes tell each other which layers they have made. A range then reads through an
//! `underlay`: the layers that meet it, over the pool as it was when the step began (`versions`). That cannot
//! tear an outsider's commit: it came before the job's lock, and so before any later step, or it waits for the save.
//!
//! A node takes a range's lock from the directory once, and then has a *claim* to it, by which its later parts
//! begin and end with no log entry. A node that wants some of those bytes finds the claim at the batch's node,
//! and has it given up (`interval`, `peers`). The directory does not see such `waits`.
//!
//! Outside a step, the job may not touch the interval's `footprint`. A step saves early once the `budget` is
//! spent, and `saving` stages the layers that are left.

mod budget;
mod footprint;
mod handover;
mod in_memory;
mod interval;
mod layer;
mod part;
mod peers;
mod region;
mod saving;
mod underlay;
mod versions;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use saltpan_consensus::on_behalf_of;
use saltpan_proto::release::Gate;
use saltpan_proto::team::{StepNews, StepVersion};
use saltpan_proto::{ArrayId, Error, Result, TxnId, User, Version, codec, schema};

use self::footprint::Additions;
pub use self::footprint::depends_on_length;
pub(super) use self::handover::SavedSteps;
pub use self::in_memory::MemoryWrite;
pub(super) use self::in_memory::joined;
use self::interval::{Interval, State, no_step};
use self::layer::{Known, LayerInfo};
pub(crate) use self::part::begin;
pub(super) use self::part::{Turn, commit};
pub(crate) use self::peers::{Catalog, Server};
use self::peers::{HoldTerms, Peers};
pub(super) use self::underlay::Underlay;
use self::versions::Holders;
use super::BeginRequest;
use crate::node::Node;

/// One node's part in the steps of a batch. Dropping it discards their writes.
///
/// Every node with a part of those steps has one. The parts of step `n` name
/// [`batch.unsaved_step(n)`](TxnId::unsaved_step) as their batch. After each step every node calls
/// [`Self::end_step`], then the batch's node [`Self::fix_next_version`], and then every node
/// [`Self::begin_step`] with what all have given. After the last, every node calls [`Self::save`], and then the batch may be committed.
pub struct UnsavedSteps(Arc<Interval>);

impl Drop for UnsavedSteps {
    fn drop(&mut self) {
        self.close();
    }
}

impl UnsavedSteps {
    pub(crate) fn open(node: &Arc<Node>, uid: u32, batch: TxnId, version: Version) -> Self {
        let (peers, (state, turns, saved)) = (Peers::new(node.clone(), uid), Default::default());
        let holders = Holders::new(node.clone(), uid);
        let interval = Arc::new(Interval { peers, batch, version, holders, state, turns, saved });
        node.unsaved.add_interval(&interval);
        Self(interval)
    }

    /// Those of the node's last process, if it has handed them over.
    pub(crate) fn resume(node: &Node, uid: u32, batch: TxnId) -> Option<Self> {
        let is_it = |it: &mut Self| (it.0.peers.uid, it.0.batch) == (uid, batch);
        node.unsaved.handed_over.lock().extract_if(.., is_it).next()
    }

    /// Discards the writes, and fails all calls from now on.
    pub fn close(&self) {
        self.0.peers.close();
        self.0.holders.close();
        let _dropped = std::mem::take(&mut *self.0.state.lock());
        self.0.turns.notify_waiters();
    }

    /// Takes no more parts of this step, and describes what they have done here.
    pub fn end_step(&self, step: u64) -> Result<StepNews> {
        let mut state = self.0.state.lock();
        // It may be repeated.
        state.is_sealed = false;
        let checked = self.0.check_open(&state, step);
        state.is_sealed = true;
        checked?;
        if !state.open.is_empty() {
            return Err(Error::refused(
                "a part of the step is still open; wait for it before the step ends",
            ));
        }
        let layers = Vec::from_iter(state.present.own().map(|it| &*it.info));
        let holds = Vec::from_iter(state.holds.iter().filter_map(Weak::upgrade));
        let terms =
            Vec::from_iter(holds.iter().flat_map(|it| it.iter()).map(|it| it.start(&self.0.peers)));
        let appended = state.additions.rows.keys();
        let lengthened =
            Vec::from_iter(appended.filter(|it| !state.footprint.rows.contains_key(it)));
        let has_writes = !(layers.is_empty() && terms.is_empty() && lengthened.is_empty());
        let has_additions = state.additions != Additions::default();
        Ok(StepNews {
            writes: Vec::from_iter(has_writes.then(|| codec::encode(&(layers, terms, lengthened)))),
            additions: Vec::from_iter(has_additions.then(|| schema::encode(&state.additions))),
            wants_save: budget::is_spent(&self.0.peers.node, &state),
            ..StepNews::default()
        })
    }

    /// For the batch's node, once every node has ended the step: fixes the version that the next one reads.
    /// `None` if there is no next, and while nodes of the last release may take part, which keep to the batch's.
    pub async fn fix_next_version(&self, user: &User) -> Result<Option<StepVersion>> {
        let (is_last, last) = {
            let state = self.0.state.lock();
            (state.is_saving, self.0.step_version(&state))
        };
        if is_last || !self.0.peers.node.roster.membership().format.allows(Gate::UnsavedSteps) {
            return Ok(None);
        }
        on_behalf_of(user.uid, self.0.holders.next(user, last)).await.map(Some)
    }

    /// Goes on to the next step, given what all nodes have said of the last. If the new one `saves`, its
    /// parts are staged as they are written.
    pub fn begin_step(&self, news: &StepNews, saves: bool) -> Result<()> {
        let (Peers { node, uid, .. }, mut layers) = (&self.0.peers, Vec::new());
        let mut additions = Result::<Vec<Additions>>::from_iter(
            news.additions.iter().map(|it| schema::decode(it)),
        )?;
        for said in &news.writes {
            let (written, holds, lengthened): (Vec<LayerInfo>, Vec<HoldTerms>, Vec<ArrayId>) =
                codec::decode(said)?;
            // A node of the last release says only this of its appends.
            let rows = lengthened.into_iter().map(|array| (array, 0)).collect();
            additions.push(Additions { rows, ..Additions::default() });
            layers.extend(written);
            // A view whose layers are gone fails when it is read.
            holds
                .into_iter()
                .filter(|it| it.at == node.config.node)
                .for_each(|it| drop(peers::keep(node, *uid, it)));
        }
        layers.sort_by_key(|it| it.order);
        let mut state = self.0.state.lock();
        if !state.is_sealed {
            return Err(no_step());
        }
        let present = std::mem::take(&mut state.present);
        let mut own = BTreeMap::from_iter(present.own().map(|it| (it.info.id, it.clone())));
        for info in layers {
            state.clock = state.clock.max(info.order);
            let layer =
                own.remove(&info.id).unwrap_or_else(|| Known { info: info.into(), own: None });
            state.past.push(layer, |_| true);
        }
        state.holds.clear();
        state.additions = Additions::default();
        additions.into_iter().for_each(|it| state.footprint.add(it));
        if news.version.is_some_and(|it| it != self.0.step_version(&state)) {
            state.version = news.version;
            state.reads.clear();
        }
        state.block_bytes = [state.block_bytes[1], 0];
        (state.step, state.is_sealed, state.is_saving) = (state.step + 1, false, saves);
        Ok(())
    }

    /// Fails if a request, which is no part of the open step, would miss what earlier ones have written, wait
    /// for their locks, or change a length that they rely on.
    pub async fn check_outside(&self, request: BeginRequest) -> Result<()> {
        footprint::check_outside(&self.0, request).await
    }

    /// The batch whose commit is the save.
    pub fn batch(&self) -> TxnId {
        self.0.batch
    }

    /// Whether the open step has this id.
    pub fn has_open(&self, step: TxnId) -> bool {
        self.0.step_named(step).is_some()
    }

    /// The arrays whose lengths, the newest or those `at` a version, miss rows that earlier steps have appended.
    pub fn lengthened(&self, at: Option<Version>) -> BTreeSet<ArrayId> {
        self.arrays(at, |state| state.footprint.rows.keys().copied().collect())
    }

    /// Likewise the arrays that they have written to.
    pub fn written(&self, at: Option<Version>) -> BTreeSet<ArrayId> {
        self.arrays(at, |state| state.past.arrays().collect())
    }

    /// All the arrays that the save depends on: those two kinds, and the ones that are only locked.
    pub fn held(&self) -> BTreeSet<ArrayId> {
        self.arrays(None, |state| state.past.arrays().chain(state.footprint.arrays()).collect())
    }

    fn arrays(
        &self,
        at: Option<Version>,
        of: fn(&State) -> BTreeSet<ArrayId>,
    ) -> BTreeSet<ArrayId> {
        if self.0.is_after(at) { BTreeSet::new() } else { of(&self.0.state.lock()) }
    }

    /// Stages all that this node has of the steps that have ended, once. `pid` is the calling rank's.
    pub async fn save(&self, user: &User, pid: u32) -> Result<()> {
        let save = async || {
            let step = self.0.state.lock().step;
            self.end_step(step)?;
            saving::save(&self.0, user, pid).await?;
            // Closing it meanwhile may have taken layers away.
            self.0.peers.is_open().then_some(()).ok_or_else(no_step)
        };
        self.0.saved.get_or_init(save).await.clone()
    }
}
