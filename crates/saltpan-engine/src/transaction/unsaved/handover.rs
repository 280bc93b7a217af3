//! What a node that stops cleanly leaves its next process of unsaved steps.
//!
//! A view keeps its step after the save, so the layers under views are handed over: this node's, and those
//! that other nodes hold. So is an interval whose job could not save in time. Its claims are not, since the
//! batch still has the locks, and the next parts take them again. A layer travels as a temporary does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::team::StepVersion;
use saltpan_proto::{NodeId, Outcome, TxnId, User, Version};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::UnsavedSteps;
use super::footprint::Additions;
use super::interval::Interval;
use super::layer::{Known, Layer, LayerInfo, Stack};
use super::peers::{self, HoldTerms, Peers};
use super::region::Region;
use super::underlay::{Base, Underlay};
use super::versions::keep_inherited;
use crate::node::Node;
use crate::transaction::write_set::WriteSet;
use crate::transaction::{Transaction, Unclaimed, begin_spill};

/// The teams take their intervals as the process starts. One that is left over has lost its team.
const RESUMED_WITHIN: Duration = Duration::from_secs(30);

/// A range, as its program knows it.
type Name = (TxnId, u32);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::transaction) struct SavedSteps {
    /// In the order of their temporaries.
    layers: Vec<SavedLayer>,
    /// The layers under each view.
    views: BTreeMap<Name, Vec<LayerInfo>>,
    /// Those of other nodes' views, each with its user.
    holds: Vec<(u32, HoldTerms)>,
    intervals: Vec<SavedInterval>,
}

#[derive(Debug, Serialize, Deserialize)]
struct SavedLayer {
    id: u64,
    is_staged: bool,
    part: u64,
}

/// The fields are those of [`Interval`] and its state.
#[derive(Debug, Serialize, Deserialize)]
struct SavedInterval {
    uid: u32,
    batch: TxnId,
    version: Version,
    step: u64,
    step_version: Option<StepVersion>,
    is_saving: bool,
    is_sealed: bool,
    clock: u64,
    past: Vec<LayerInfo>,
    present: Vec<LayerInfo>,
    footprint: Additions,
    additions: Additions,
    registry: Vec<(Region, BTreeSet<NodeId>)>,
}

impl SavedSteps {
    /// Closes the node's intervals, and describes them and some `views`, each with the name of its first
    /// range. Also gives a temporary for each layer that any of that needs.
    pub fn of(node: &Arc<Node>, views: &[(Name, &Transaction)]) -> (Self, Vec<Transaction>) {
        let intervals =
            node.unsaved.intervals().iter().filter_map(|it| SavedInterval::of(it)).collect();
        let mut saved = Self { intervals, holds: node.unsaved.holds(), ..Self::default() };
        let mut needed = BTreeSet::new();
        for &((id, first), txn) in views {
            for (position, range) in (first..).zip(&txn.ranges) {
                let layers =
                    Vec::from_iter(range.underlay.iter().flat_map(|it| it.layers()).cloned());
                needed.extend(layers.iter().map(|it| (txn.user.uid, it.id)));
                saved.views.insert((id, position), layers);
            }
        }
        for SavedInterval { uid, past, present, .. } in &saved.intervals {
            needed.extend(past.iter().chain(present).map(|it| (*uid, it.id)));
        }
        for (uid, terms) in &saved.holds {
            needed.extend(terms.layers.iter().map(|&id| (*uid, id)));
        }
        let mut temporaries = Vec::new();
        for (uid, id) in needed {
            if let Some(layer) = node.unsaved.layer(uid, id)
                && let Some(temporary) = as_temporary(node, uid, &layer)
            {
                saved.layers.push(SavedLayer { id, is_staged: layer.is_staged, part: layer.part });
                temporaries.push(temporary);
            }
        }
        (saved, temporaries)
    }

    /// Takes the layers' `temporaries` back, and lays them under the `views` again.
    pub fn restore(
        mut self,
        node: &Arc<Node>,
        temporaries: Vec<Unclaimed>,
        views: &mut Vec<Unclaimed>,
    ) {
        let mut own = BTreeMap::new();
        for (saved, Unclaimed { uid, txn, .. }) in self.layers.into_iter().zip(temporaries) {
            let SavedLayer { id, is_staged, part } = saved;
            let (range, pins) =
                (&txn.ranges[0], Vec::from_iter(is_staged.then(|| txn.pins.clone())));
            let (opened, runs) = (range.opened.clone(), range.write_set.take_all());
            let layer = Arc::new(Layer { opened, runs, is_staged, part, pins });
            node.unsaved.add_layer(id, uid, &layer);
            own.insert(id, layer);
        }
        let known = |info: LayerInfo| Known { own: own.get(&info.id).cloned(), info: info.into() };
        // A view whose layers are gone fails when it is read.
        self.holds.into_iter().for_each(|(uid, terms)| drop(peers::keep(node, uid, terms)));
        let intervals =
            Vec::from_iter(self.intervals.into_iter().map(|it| it.restore(node, known)));
        views.retain_mut(|Unclaimed { name, uid, txn, .. }| {
            let Some(layers) = self.views.remove(name) else { return false };
            let (layers, peers) =
                (Vec::from_iter(layers.into_iter().map(known)), Peers::new(node.clone(), *uid));
            peers.close();
            let holds = peers.holds_for(layers.iter());
            holds.iter().for_each(|it| _ = it.start(&peers));
            // The holds of the open step's views are first placed by the round that ends it.
            for UnsavedSteps(interval) in intervals.iter().filter(|it| it.0.peers.uid == *uid) {
                interval.state.lock().holds.push(Arc::downgrade(&holds));
            }
            let (pins, range) = (txn.pins.clone(), &mut txn.ranges[0]);
            let (opened, map) = (range.opened.clone(), range.map.clone());
            let base = Base { opened, map, version: range.version, pins };
            range.underlay = Underlay::new(&peers, base, layers, holds).ok();
            range.underlay.is_some()
        });
        if !intervals.is_empty() {
            *node.unsaved.handed_over.lock() = intervals;
            let node_for_task = node.clone();
            node.host.spawn(async move {
                sleep(RESUMED_WITHIN).await;
                drop(std::mem::take(&mut *node_for_task.unsaved.handed_over.lock()));
            });
        }
    }
}

impl SavedInterval {
    /// It takes no more calls afterwards. `None` if a part is ending, since the batch may then get bytes
    /// that no layer has.
    fn of(interval: &Interval) -> Option<Self> {
        let state = interval.state.lock();
        let is_whole =
            interval.peers.is_open() && state.failure.is_none() && state.ending.is_empty();
        interval.peers.close();
        interval.turns.notify_waiters();
        let infos = |stack: &Stack| stack.all().map(|it| LayerInfo::clone(&it.info)).collect();
        is_whole.then(|| Self {
            uid: interval.peers.uid,
            batch: interval.batch,
            version: interval.version,
            step: state.step,
            step_version: state.version,
            is_saving: state.is_saving,
            is_sealed: state.is_sealed,
            clock: state.clock,
            past: infos(&state.past),
            present: infos(&state.present),
            footprint: state.footprint.as_additions(),
            additions: state.additions.clone(),
            registry: state
                .claimants()
                .map(|(region, nodes)| (region.clone(), nodes.clone()))
                .collect(),
        })
    }

    fn restore(self, node: &Arc<Node>, known: impl Fn(LayerInfo) -> Known) -> UnsavedSteps {
        let steps = UnsavedSteps::open(node, self.uid, self.batch, self.version);
        for (region, nodes) in self.registry {
            nodes
                .into_iter()
                .for_each(|it| _ = steps.0.register(it, std::slice::from_ref(&region)));
        }
        let mut state = steps.0.state.lock();
        self.past.into_iter().for_each(|it| state.past.push(known(it), |_| false));
        self.present.into_iter().for_each(|it| state.present.push(known(it), |_| false));
        state.footprint.add(self.footprint);
        (state.step, state.version, state.clock) = (self.step, self.step_version, self.clock);
        (state.is_saving, state.is_sealed, state.additions) =
            (self.is_saving, self.is_sealed, self.additions);
        drop(state);
        if let Some(version) = self.step_version.filter(|it| it.holder.node == node.config.node) {
            node.host.spawn(keep_inherited(
                node.clone(),
                user_of(self.uid),
                version,
                Arc::downgrade(&steps.0),
            ));
        }
        steps
    }
}

/// Enough for what checks no permission.
fn user_of(uid: u32) -> User {
    User { uid, gids: Default::default(), operator: false, job: None }
}

fn as_temporary(node: &Arc<Node>, uid: u32, layer: &Layer) -> Option<Transaction> {
    let mut txn = begin_spill(node, &user_of(uid), 1).ok()?;
    txn.ranges[0].opened = layer.opened.clone();
    txn.ranges[0].write_set = WriteSet::restored(&layer.opened, layer.runs.clone(), false).into();
    // What is on other nodes has been staged, so the directory lists it, and pins keep it.
    txn.outgoing.note_outcome(Outcome::Committed);
    for pins in &layer.pins {
        let held = Vec::from_iter(pins.lock().iter().flat_map(|it| it.held()));
        txn.pins.lock().push(node.pins.pin(held, txn.pid));
    }
    Some(txn)
}
