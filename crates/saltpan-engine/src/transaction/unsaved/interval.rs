//! One node's state for the steps between two saves: the layers that it knows, and what it may write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Weak;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use saltpan_proto::directory::LockOwner;
use saltpan_proto::team::StepVersion;
use saltpan_proto::{Error, NodeId, Reason, Result, TxnId, Version};
use tokio::sync::{Notify, OnceCell};
use tokio::time::{Instant, timeout_at};

use super::footprint::{Additions, Footprint};
use super::layer::{Known, LayerInfo, Stack};
use super::peers::{Hold, Peers};
use super::region::{Region, RegionMap};
use super::underlay::Base;
use super::versions::Holders;
use super::waits::Waits;

/// So many read ranges are remembered.
const MOST_READS: usize = 4096;

pub(super) const TIMED_OUT: &str =
    "timed out waiting for a range that another part of the step has open";

pub(super) struct Interval {
    pub peers: Peers,
    pub batch: TxnId,
    /// The batch's, which is that of the first step.
    pub version: Version,
    /// On the batch's node, they hold the versions of the later steps.
    pub holders: Holders,
    pub state: Mutex<State>,
    /// Wakes those who wait for a part to end.
    pub turns: Notify,
    pub saved: OnceCell<Result<()>>,
}

#[derive(Default)]
pub(super) struct State {
    /// Counts from 0 in each interval.
    pub step: u64,
    /// Where this step reads what no layer has, if that is later than the batch's version.
    pub version: Option<StepVersion>,
    /// This step is the last, so its parts may as well be staged at once.
    pub is_saving: bool,
    /// The step has ended here, and the next has not begun.
    pub is_sealed: bool,
    /// Why the layers may not be all that the batch has, so that it must not be saved.
    pub failure: Option<Error>,
    /// What the last step has written here in whole blocks, and what this one has.
    pub block_bytes: [u64; 2],
    /// No layer that this node has heard of has a greater order.
    pub clock: u64,
    /// The layers of earlier steps, which are the same on every node.
    pub past: Stack,
    /// This node's layers of this step, and those of other nodes that meet its claims.
    pub present: Stack,
    /// What earlier steps hold beside their layers, and what this one has added to that here.
    pub footprint: Footprint,
    pub additions: Additions,
    /// The `read` ranges that have been resolved at the step's version, by their declarations.
    pub reads: BTreeMap<Bytes, Base>,
    /// This node's claims: the batch has their locks, and no other node writes them without asking first.
    pub writes: BTreeMap<Bytes, Base>,
    claims: RegionMap<BTreeSet<Bytes>>,
    /// The regions that each open part writes, with its thread.
    pub open: BTreeMap<u64, (LockOwner, Vec<Region>)>,
    /// Those of them whose end calls have come.
    pub ending: BTreeSet<u64>,
    /// Those of this step's parts, which are placed at its end.
    pub holds: Vec<Weak<[Hold]>>,
    /// On the batch's node: who has ever claimed what, and how many claims that is.
    registry: (RegionMap<BTreeSet<NodeId>>, usize),
    /// Likewise, the begins that have been waiting.
    pub waits: Waits,
}

impl State {
    pub fn claim(&mut self, declaration: Bytes, region: Option<&Region>, base: Base) {
        region.into_iter().for_each(|it| _ = self.claims.entry(it).insert(declaration.clone()));
        self.writes.insert(declaration, base);
    }

    /// On the batch's node: who has ever claimed each region.
    pub fn claimants(&self) -> impl Iterator<Item = (&Region, &BTreeSet<NodeId>)> {
        self.registry.0.iter()
    }

    pub fn has_claimed(&self, region: &Region) -> bool {
        self.claims.has(region)
    }

    pub fn remember_read(&mut self, declaration: Bytes, base: Base) {
        if self.reads.len() >= MOST_READS {
            self.reads.clear();
        }
        self.reads.insert(declaration, base);
    }

    /// The threads whose open parts write any of these.
    pub fn writers_of<'a>(&'a self, regions: &'a [Region]) -> impl Iterator<Item = LockOwner> + 'a {
        let meets = |open: &[Region]| open.iter().any(|a| regions.iter().any(|b| a.meets(b)));
        self.open.values().filter(move |(_, open)| meets(open)).map(|&(owner, _)| owner)
    }

    /// A node drops a layer of this step only for a later one of the same node. So a reader that knows
    /// of a layer finds it, unless it knows of that later one too.
    pub fn add_present(&mut self, layer: Known) {
        self.clock = self.clock.max(layer.info.order);
        let node = layer.info.node;
        self.present.push(layer, |other| other.node == node);
    }

    /// The regions of a thread's open parts.
    pub fn open_regions_of(&self, thread: LockOwner) -> Vec<Region> {
        let own = self.open.values().filter(|(owner, _)| *owner == thread);
        own.flat_map(|(_, regions)| regions.clone()).collect()
    }

    /// How many things this node and the directory keep track of for the steps.
    pub fn entries(&self) -> u64 {
        let here = self.past.len + self.present.len + self.writes.len() + self.registry.1;
        here as u64 + self.footprint.entries + self.additions.appends
    }
}

pub(super) fn no_step() -> Error {
    Reason::NoBatch.error(
        "that step is not open on this node: it has ended, or the job has no rank here, which a \
         part needs in a loop with `save_every`",
    )
}

impl Interval {
    /// The open step's number and whether it saves, if it has this id.
    pub fn step_named(&self, id: TxnId) -> Option<(u64, bool)> {
        let state = self.state.lock();
        (self.batch.unsaved_step(state.step) == id).then_some((state.step, state.is_saving))
    }

    /// Where the open step reads what no layer has.
    pub fn step_version(&self, state: &State) -> StepVersion {
        state.version.unwrap_or(StepVersion { holder: self.batch, version: self.version })
    }

    /// Whether a snapshot is from before the last save, and so is meant to show older bytes.
    pub fn is_after(&self, snapshot: Option<Version>) -> bool {
        snapshot.is_some_and(|at| at < self.version)
    }

    /// Fails unless this step takes parts.
    pub fn check_open(&self, state: &State, step: u64) -> Result<()> {
        if !self.peers.is_open() || state.is_sealed || state.step != step {
            return Err(no_step());
        }
        state.failure.clone().map_or(Ok(()), Err)
    }

    /// On the batch's node: notes a node's claims, and gives the others that have had any of those bytes.
    /// `None` once it is closed, since the node's next process would not know of them.
    pub fn register(&self, caller: NodeId, regions: &[Region]) -> Option<BTreeSet<NodeId>> {
        let (mut rivals, (claimants, count)) = (BTreeSet::new(), &mut self.state.lock().registry);
        for region in regions {
            rivals.extend(claimants.meeting(region).into_iter().flat_map(|(_, nodes)| nodes));
            *count += usize::from(claimants.entry(region).insert(caller));
        }
        rivals.remove(&caller);
        self.peers.is_open().then_some(rivals)
    }

    /// Gives up the claims that meet some regions, for a node that holds their locks. Gives what this node
    /// has written there in that step.
    pub async fn give_way(
        &self,
        step: u64,
        regions: &[Region],
        wait: Option<Duration>,
    ) -> Result<Vec<LayerInfo>> {
        let attempt = |state: &mut State| {
            for region in regions {
                for claimed in
                    Vec::from_iter(state.claims.meeting(region).iter().map(|it| it.0.clone()))
                {
                    for declaration in state.claims.remove(&claimed).unwrap_or_default() {
                        state.writes.remove(&declaration);
                    }
                }
            }
            let layers = regions.iter().flat_map(|region| state.present.meeting(region));
            let own = layers.filter(|it| it.own.is_some() && state.step == step);
            let is_free = state.writers_of(regions).next().is_none();
            Ok(is_free.then(|| own.map(|it| LayerInfo::clone(&it.info)).collect()))
        };
        self.in_turn(wait.and_then(|wait| Instant::now().checked_add(wait)), attempt).await
    }

    /// Makes an attempt now, and again whenever a part has ended, until one gives something.
    pub async fn in_turn<T>(
        &self,
        until: Option<Instant>,
        mut attempt: impl FnMut(&mut State) -> Result<Option<T>>,
    ) -> Result<T> {
        loop {
            let ended = self.turns.notified();
            if !self.peers.is_open() {
                return Err(no_step());
            } else if let Some(done) = attempt(&mut self.state.lock())? {
                return Ok(done);
            }
            match until {
                Some(until) => {
                    timeout_at(until, ended).await.map_err(|_| Error::unavailable(TIMED_OUT))?
                }
                None => ended.await,
            }
        }
    }
}
