//! A job's steps between two saves. See journal/unsaved-steps.md.
//!
//! Those steps are an *interval*, and one batch. So outsiders see all of them or none, the batch holds their
//! locks, and a loss of anything fails it. Until the save, what a `part` writes stays on its node as a `layer`.
//! Between two steps the nodes tell each other which layers they have made. A range then reads through an
//! `underlay`: the layers that meet it, over the batch's version.
//!
//! A node takes a range's lock from the directory once, and then has a *claim* to it, by which its later parts
//! begin and end with no log entry. A node that wants some of those bytes finds the claim at the batch's node,
//! and has it given up (`interval`, `peers`). `saving` stages the layers that are left.

mod in_memory;
mod interval;
mod layer;
mod part;
mod peers;
mod region;
mod saving;
mod underlay;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use saltpan_proto::{
    ArrayId, Declared, Error, Intent, Reason, Result, TxnId, User, Version, codec,
};

pub use self::in_memory::MemoryWrite;
pub(super) use self::in_memory::joined;
use self::interval::{Interval, no_step};
use self::layer::{Known, LayerInfo};
pub(crate) use self::part::begin;
pub(super) use self::part::{Turn, commit};
pub(crate) use self::peers::{Catalog, Server};
use self::peers::{HoldTerms, Peers};
pub(super) use self::underlay::Underlay;
use super::BeginRequest;
use crate::node::Node;

/// One node's part in the steps of a batch. Dropping it discards their writes.
///
/// Every node with a part of those steps has one. The parts of step `n` name
/// [`batch.unsaved_step(n)`](TxnId::unsaved_step) as their batch. After each step every node calls
/// [`Self::end_step`], and then [`Self::begin_step`] with what all have given. After the last, every node
/// calls [`Self::save`], and then the batch may be committed.
pub struct UnsavedSteps(Arc<Interval>);

impl Drop for UnsavedSteps {
    fn drop(&mut self) {
        self.close();
    }
}

impl UnsavedSteps {
    pub(crate) fn open(node: &Arc<Node>, uid: u32, batch: TxnId, version: Version) -> Self {
        let (peers, (state, turns, saved)) = (Peers::new(node.clone(), uid), Default::default());
        let interval = Arc::new(Interval { peers, batch, version, state, turns, saved });
        node.unsaved.add_interval(&interval);
        Self(interval)
    }

    /// Discards the writes, and fails all calls from now on.
    pub fn close(&self) {
        self.0.peers.close();
        let _dropped = std::mem::take(&mut *self.0.state.lock());
        self.0.turns.notify_waiters();
    }

    /// Whether so many ranges have been written that the next step should save.
    pub fn is_crowded(&self) -> bool {
        self.0.is_crowded(&self.0.state.lock())
    }

    /// Takes no more parts of this step, and describes what they have written here.
    pub fn end_step(&self, step: u64) -> Result<Bytes> {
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
        let is_silent = layers.is_empty() && terms.is_empty() && state.lengthening.is_empty();
        Ok(if is_silent {
            Bytes::new()
        } else {
            codec::encode(&(layers, terms, &state.lengthening))
        })
    }

    /// Goes on to the next step, given what every node has said of the last. If the new one `saves`, its
    /// parts are staged as they are written.
    pub fn begin_step<'a>(&self, said: impl Iterator<Item = &'a Bytes>, saves: bool) -> Result<()> {
        let (Peers { node, uid, .. }, mut layers) = (&self.0.peers, Vec::new());
        let mut lengthened = Vec::new();
        for said in said.filter(|it| !it.is_empty()) {
            let (written, holds, appended): (Vec<LayerInfo>, Vec<HoldTerms>, Vec<ArrayId>) =
                codec::decode(said)?;
            lengthened.extend(appended);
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
        state.lengthening.clear();
        state.lengthened.extend(lengthened);
        state.block_bytes = [state.block_bytes[1], 0];
        (state.step, state.is_sealed, state.is_saving) = (state.step + 1, false, saves);
        Ok(())
    }

    /// Fails if a request, which is no part of the open step, would miss what earlier ones have written.
    pub async fn check_saved(&self, request: BeginRequest) -> Result<()> {
        check_saved(&self.0, request).await
    }

    /// Whether the open step has this id.
    pub fn has_open(&self, step: TxnId) -> bool {
        self.0.step_named(step).is_some()
    }

    /// The arrays whose lengths, the newest or those `at` a version, miss rows that earlier steps have appended.
    pub fn lengthened(&self, at: Option<Version>) -> BTreeSet<ArrayId> {
        if self.0.is_after(at) { BTreeSet::new() } else { self.0.state.lock().lengthened.clone() }
    }

    /// Likewise the arrays that they have written to.
    pub fn written(&self, at: Option<Version>) -> BTreeSet<ArrayId> {
        if self.0.is_after(at) {
            BTreeSet::new()
        } else {
            self.0.state.lock().past.arrays().collect()
        }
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

async fn check_saved(interval: &Interval, request: BeginRequest) -> Result<()> {
    if interval.is_after(request.at) {
        return Ok(());
    }
    let as_read = |Declared { array, intent }| match intent {
        Intent::Read(index) | Intent::Write(index) | Intent::Update(index) => {
            let has_layers = interval.state.lock().past.has_array(array);
            has_layers.then_some(Declared { array, intent: Intent::Read(index) })
        }
        Intent::Append(_) => None,
    };
    let ranges = Vec::from_iter(request.ranges.into_iter().filter_map(as_read));
    if ranges.is_empty() {
        return Ok(());
    }
    let reader = super::begin(
        &interval.peers.node,
        BeginRequest { ranges, batch: None, ..request },
        None,
        false,
    )
    .await?;
    for range in &reader.ranges {
        let region = part::region_of_range(&range.intent, &range.opened)?;
        if region.is_some_and(|it| interval.state.lock().past.meeting(&it).next().is_some()) {
            return Err(unsaved(&range.opened.array.spec.name));
        }
    }
    Ok(())
}

fn unsaved(name: &str) -> Error {
    Reason::NotRepeatable.error(format!(
        "steps that are not saved yet have written this range of {name:?}, and only a step's own \
         transactions see that; use `step.transaction` or `step.batch`, or wait until the loop has ended"
    ))
}
