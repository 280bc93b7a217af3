//! What a node that stops cleanly leaves its next process: where the bytes of its programs' views are.
//!
//! No bytes are copied. A temporary's extents are on this node's flash already, or are sent there, and a
//! writer's are on their holders. Each range comes back as a fork does: a transaction of its own, which is never committed.
//! Those that only read share their maps and their write state, as the ranges of one transaction do.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use saltpan_proto::directory::Pin;
use saltpan_proto::share::Payer;
use saltpan_proto::{
    ArrayId, Error, Extent, ExtentId, Intent, Opened, ShardKey, TxnId, User, Version,
};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::forks::Family;
use super::open_extent::OpenExtent;
use super::outgoing::Outgoing;
use super::returning::ReturnedReaders;
use super::unsaved::SavedSteps;
use super::write_set::{WriteSet, Written};
use super::write_state::WriteState;
use super::{ArrayMap, OpenRange, Role, Transaction};
use crate::node::Node;

/// How long the extents that are still in memory have to reach this node's flash.
const LAND_WITHIN: Duration = Duration::from_secs(8);
/// A leader that does not answer will be replaced by one that keeps everything.
const TELL_LEADER_WITHIN: Duration = Duration::from_secs(1);
const LOOK_FOR_VIEWS_EVERY: Duration = Duration::from_millis(200);

/// The ranges that a node's programs had when it stopped.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Handover {
    transactions: Vec<SavedTxn>,
    extents: BTreeMap<ExtentId, Extent>,
    /// False if programs of a process that crashed before may have ranges that it does not list.
    pub(crate) is_complete: bool,
    /// The transactions that see unsaved steps. They are apart, so that a release which knows no layers
    /// drops them, and does not show other bytes.
    #[serde(default)]
    views: Vec<SavedTxn>,
    /// A temporary for each layer of the `steps`.
    #[serde(default)]
    layers: Vec<SavedTxn>,
    #[serde(default)]
    steps: SavedSteps,
}

#[derive(Debug, Serialize, Deserialize)]
struct SavedTxn {
    /// The name by which its program knows its first range.
    name: (TxnId, u32),
    pid: u32,
    user: User,
    version: Version,
    pins: Vec<Pin>,
    /// The transaction that placed its shards on other nodes, unless that has committed.
    writer: Option<TxnId>,
    ranges: Vec<SavedRange>,
}

#[derive(Debug, Serialize, Deserialize)]
struct SavedRange {
    opened: Opened,
    intent: Intent,
    /// The array whose map shows through.
    map: Option<ArrayId>,
    version: Version,
    written: Vec<(Range<u64>, SavedRun)>,
    has_forgotten: bool,
}

/// A [`Written`]. An extent that the handover does not list had reached no flash.
#[derive(Debug, Serialize, Deserialize)]
enum SavedRun {
    Fill,
    Zeros,
    In { extent: ExtentId, shift: i64 },
}

/// A range of the last process, which waits for its program.
pub struct Unclaimed {
    /// The transaction and the position by which the program knows it.
    pub name: (TxnId, u32),
    /// The only user who may have it.
    pub uid: u32,
    /// The process that was connected.
    pub pid: u32,
    /// A transaction over that one range, or over none if it had only pins.
    pub txn: Box<Transaction>,
}

impl Unclaimed {
    /// Whether it shows only its own writes, and so needs no map from the directory.
    pub fn is_self_contained(&self) -> bool {
        self.txn.ranges.iter().all(|range| range.map.is_none())
    }

    /// Its transaction, under an id of the node's present incarnation.
    pub fn claim(mut self) -> Transaction {
        self.txn.id = self.txn.node.read_only_id();
        *self.txn
    }
}

impl Handover {
    /// Describes transactions that take no more calls, each with the name of its first range and its
    /// process. They must not be dropped afterwards, which would free their shards.
    pub(crate) async fn of(node: &Arc<Node>, all: &[((TxnId, u32), u32, &Transaction)]) -> Self {
        let (views, plain): (Vec<_>, Vec<_>) =
            all.iter().copied().partition(|it| it.2.sees_unsaved_steps());
        let (steps, layers) =
            SavedSteps::of(node, &Vec::from_iter(views.iter().map(|it| (it.0, it.2))));
        let is_complete = !node.lease.awaits_programs.load(Ordering::SeqCst);
        let writers = all.iter().map(|&(.., txn)| txn).chain(&layers).filter(|txn| {
            txn.job.is_some() || txn.ranges.iter().any(|range| range.intent.writes())
        });
        let _ = timeout(LAND_WITHIN, join_all(writers.map(land))).await;
        let mut handover = Self { is_complete, steps, ..Self::default() };
        let mut describe = |(name, pid, txn)| handover.describe(name, pid, txn);
        let transactions = Vec::from_iter(plain.into_iter().map(&mut describe));
        let views = Vec::from_iter(views.into_iter().map(&mut describe));
        let temporaries = layers.iter().map(|txn| describe(((txn.id, 0), txn.pid, txn))).collect();
        (handover.transactions, handover.views, handover.layers) =
            (transactions, views, temporaries);
        // They must not be dropped either.
        std::mem::forget(layers);
        let described =
            || handover.transactions.iter().chain(&handover.views).chain(&handover.layers);
        let has_writes = described().any(|it| it.writer.is_some());
        node.lease.has_handed_over_writes.store(has_writes, Ordering::SeqCst);
        let has_pins = described().any(|it| !it.pins.is_empty());
        if has_writes || (has_pins && node.pins.expect_reader(node.host.now()).is_some()) {
            let answer = node.pins.next_answer();
            node.lease.new_pins.notify_one();
            let _ = timeout(TELL_LEADER_WITHIN, answer).await;
        }
        handover
    }

    fn describe(&mut self, name: (TxnId, u32), pid: u32, txn: &Transaction) -> SavedTxn {
        let mut writer = None;
        let mut save_run = |written| match written {
            Written::Fill => SavedRun::Fill,
            Written::Zeros => SavedRun::Zeros,
            Written::In { extent, shift } => {
                let (written_by, (extent, offset)) = (extent.writer(), extent.home());
                let shift = shift + offset as i64;
                if !self.extents.contains_key(&extent.id()) {
                    self.extents.extend(extent.placed().map(|it| (extent.id(), it.extent)));
                }
                if self.extents.get(&extent.id()).is_some_and(|it| !is_spilled(it)) {
                    writer = Some(if written_by.is_read_only() { txn.id } else { written_by });
                }
                SavedRun::In { extent: extent.id(), shift }
            }
        };
        let save_range = |range: &OpenRange| {
            let runs = range.write_set.look_up(0..range.opened.selection.len()).into_iter();
            SavedRange {
                opened: Opened::clone(&range.opened),
                intent: range.intent.clone(),
                map: range.map.as_ref().map(|map| map.array()),
                version: range.version,
                written: runs
                    .filter_map(|(run, written)| Some((run, save_run(written?))))
                    .collect(),
                has_forgotten: range.write_set.has_forgotten(),
            }
        };
        let ranges = txn.ranges.iter().map(save_range).collect();
        let outgoing = txn.inherited_job.as_ref().map_or(&txn.outgoing, |(_, outgoing)| outgoing);
        let under_layers = txn.ranges.iter().flat_map(|it| &it.underlay).flat_map(|it| it.pins());
        SavedTxn {
            name,
            pid,
            user: txn.user.clone(),
            version: txn.version,
            pins: needed_pins(txn).into_iter().chain(under_layers).collect(),
            writer: writer.filter(|_| !outgoing.has_committed()),
            ranges,
        }
    }

    /// The temporaries on this node's flash that it needs.
    pub(crate) fn spilled_shards(&self) -> BTreeSet<ShardKey> {
        let spilled = self.extents.values().filter(|extent| is_spilled(extent));
        spilled.flat_map(Extent::shards).map(|(_, key)| key).collect()
    }

    /// Must come before the node's first heartbeat, which says what is still needed.
    pub(crate) fn restore(self, node: &Arc<Node>, readers: &ReturnedReaders) -> Vec<Unclaimed> {
        let mut extents =
            Extents { saved: self.extents, restored: BTreeMap::new(), writers: BTreeMap::new() };
        let mut maps = Maps::new();
        let mut restore = |txn: SavedTxn| txn.restore(node, readers, &mut extents, &mut maps);
        let [mut unclaimed, mut views, layers] = [self.transactions, self.views, self.layers]
            .map(|all| Vec::from_iter(all.into_iter().flat_map(&mut restore)));
        self.steps.restore(node, layers, &mut views);
        unclaimed.append(&mut views);
        extents.writers.into_values().for_each(|writer| keep_shards(node, writer));
        unclaimed
    }
}

/// A fork, or a range that has come back, shares the pins of its whole transaction. If each saved them all,
/// the handover would grow with the square of the ranges.
fn needed_pins(txn: &Transaction) -> Vec<Pin> {
    let all = txn.pins.lock();
    // A writer's bytes may have been staged in an array that none of its ranges names.
    if txn.ranges.is_empty() || txn.ranges.iter().any(|range| range.intent.writes()) {
        return all.iter().flat_map(|pinned| pinned.held()).collect();
    }
    let arrays_of =
        |range: &OpenRange| [Some(range.opened.array.id), range.map.as_ref().map(|it| it.array())];
    let arrays = BTreeSet::from_iter(txn.ranges.iter().flat_map(arrays_of).flatten());
    arrays.into_iter().flat_map(|array| all.iter().flat_map(move |it| it.held_of(array))).collect()
}

/// Gets all that a transaction has written onto some flash.
async fn land(txn: &Transaction) {
    txn.doom_for_restart();
    for range in &txn.ranges {
        range.write_set.finish().await;
        // A fork's extents may be another transaction's.
        let extents = range.write_set.extents();
        extents.iter().for_each(OpenExtent::seal);
        if !txn.outgoing.is_committing() {
            extents.iter().for_each(OpenExtent::send_unpacked);
        }
        for extent in extents {
            extent.landed().await;
            extent.spill_for_restart().await;
            if extent.is_spilled() {
                extent.leave_memory().await;
            }
        }
    }
}

fn is_spilled(extent: &Extent) -> bool {
    extent.shards().any(|(_, key)| key.placed_by.is_read_only())
}

impl Transaction {
    /// Whether a range takes writes.
    pub fn is_writable(&self, range: usize) -> bool {
        self.writable(range, &(0..0)).is_ok()
    }

    /// Keeps a writer from committing, unless it is doing so. Its writes then go to this node's flash,
    /// and wait for no other node.
    pub fn doom_for_restart(&self) {
        if self.job.is_some() && !self.outgoing.is_committing() && !self.outgoing.has_committed() {
            let node = self.node.config.node;
            self.outgoing
                .doom(Error::unavailable(format!("this program's node, {node}, is stopping")));
        }
    }
}

/// The extents of a handover.
struct Extents {
    saved: BTreeMap<ExtentId, Extent>,
    /// Forks share these, and the last to let go of a spilled one deletes it. The others are by writer,
    /// since those that share a pack need not all commit.
    restored: BTreeMap<(Option<TxnId>, ExtentId), Arc<OpenExtent>>,
    /// What looks after the extents of each transaction that had not committed.
    writers: BTreeMap<TxnId, Arc<Outgoing>>,
}

/// The maps of a handover, by user, array and version.
type Maps = BTreeMap<(u32, ArrayId, Version), Arc<ArrayMap>>;

impl SavedTxn {
    fn restore(
        self,
        node: &Arc<Node>,
        readers: &ReturnedReaders,
        extents: &mut Extents,
        maps: &mut Maps,
    ) -> Vec<Unclaimed> {
        let Self { name, pid, user, version, pins, writer, ranges } = self;
        let payer = Payer::of(&user);
        let [spills, sent] =
            [(); 2].map(|()| WriteState::new(node.clone(), node.read_only_id(), payer));
        // Only the directory may free shards on other nodes: they may have been committed.
        sent.mark_proposed();
        let uncommitted = writer.map(|id| {
            let outgoing =
                extents.writers.entry(id).or_insert_with(|| Outgoing::new(node.clone(), id, payer));
            outgoing.mark_proposed();
            outgoing.end();
            outgoing.clone()
        });
        let mut extent_of = |id| {
            let saved = extents.saved.get(&id);
            let restore = || match (saved, &uncommitted) {
                (Some(extent), _) if is_spilled(extent) => restore_spilled(&spills, extent),
                (Some(extent), Some(it)) if !it.id.is_read_only() => {
                    it.look_after(OpenExtent::adopted(it, extent.clone()))
                }
                // Older handovers name a fork in the writer's place, and no shard can be placed under that.
                (Some(extent), Some(it)) => {
                    it.look_after(OpenExtent::finished(it, Ok(extent.clone())))
                }
                _ => {
                    let problem = "they had reached no flash when this program's node stopped";
                    let saved = saved.cloned().ok_or_else(|| Error::unavailable(problem));
                    OpenExtent::finished(&sent, saved)
                }
            };
            let writer = writer.filter(|_| !saved.is_some_and(is_spilled));
            extents.restored.entry((writer, id)).or_insert_with(restore).clone()
        };
        let only_pins = (ranges.is_empty() && !pins.is_empty()).then_some(None);
        let pins = Arc::new(parking_lot::Mutex::new(vec![node.pins.pin(pins, pid)]));
        let restore = |(position, saved): (u32, Option<SavedRange>)| {
            let has_forgotten = saved.as_ref().is_some_and(|it| it.has_forgotten);
            let id = node.read_only_id();
            let ranges = Vec::from_iter(saved.map(|saved| {
                let map = saved.map.map(|array| {
                    let map = maps.entry((user.uid, array, saved.version));
                    map.or_insert_with(|| node.maps.lock().private(array)).clone()
                });
                saved.restore(map, &mut extent_of)
            }));
            let outgoing = match ranges.iter().find(|range| range.intent.writes()) {
                Some(range) => {
                    let outgoing = Outgoing::new(node.clone(), id, payer);
                    outgoing.note_family(Family::of(range));
                    if has_forgotten {
                        let problem = "this node's flash had no room for its writes";
                        outgoing.fail(Error::no_space(problem));
                    }
                    outgoing
                }
                None => readers.outgoing(node, payer),
            };
            let txn = Transaction {
                node: node.clone(),
                id,
                version,
                role: Role::Alone,
                user: user.clone(),
                pid,
                opened: ranges.iter().map(|range| Opened::clone(&range.opened)).collect(),
                ranges,
                pins: pins.clone(),
                outgoing,
                job: None,
                inherited_job: None,
                deferred_lock: None,
                turn: None.into(),
                peer: None.into(),
            };
            Unclaimed { name: (name.0, position), uid: user.uid, pid, txn: txn.into() }
        };
        (name.1..).zip(ranges.into_iter().map(Some).chain(only_pins)).map(restore).collect()
    }
}

impl SavedRange {
    fn restore(
        self,
        map: Option<Arc<ArrayMap>>,
        mut extent_of: impl FnMut(ExtentId) -> Arc<OpenExtent>,
    ) -> OpenRange {
        let Self { opened, intent, version, written, has_forgotten, .. } = self;
        let written = written.into_iter().map(|(run, saved)| match saved {
            SavedRun::Fill => (run, Written::Fill),
            SavedRun::Zeros => (run, Written::Zeros),
            SavedRun::In { extent, shift } => {
                (run, Written::In { extent: extent_of(extent), shift })
            }
        });
        OpenRange {
            underlay: None,
            write_set: WriteSet::restored(&opened, written.collect(), has_forgotten).into(),
            opened: opened.into(),
            intent,
            map,
            version,
            forks: Arc::default(),
        }
    }
}

fn restore_spilled(txn: &Arc<WriteState>, extent: &Extent) -> Arc<OpenExtent> {
    if let Payer::User(uid) = txn.payer {
        let bytes = extent.stored_len();
        extent.shards().for_each(|(_, key)| txn.node.flash_shares.charge_again(uid, key, bytes));
    }
    OpenExtent::finished(txn, Ok(extent.clone()))
}

/// Has the directory keep this node's uncommitted shards for as long as any extent of `sent` is left.
fn keep_shards(node: &Arc<Node>, sent: Arc<Outgoing>) {
    let (writer, node_for_task) = (sent.id, node.clone());
    node.lease.writers.lock().insert(writer);
    node.host.spawn(async move {
        while sent.has_extents() {
            sleep(LOOK_FOR_VIEWS_EVERY).await;
        }
        node_for_task.lease.writers.lock().remove(&writer);
    });
}
