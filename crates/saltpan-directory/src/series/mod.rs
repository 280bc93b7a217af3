//! Every series: who holds it, how much of it is still mapped, and whether it needs attention.

mod bad_chunks;
mod health;
mod holdings;
mod narrow;
mod record;
mod refcounts;
mod sharing;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use imbl::OrdSet;
use itertools::Itertools;
use saltpan_proto::{
    ArrayId, Extent, ExtentId, Garbage, Holder, NodeId, Series, SeriesId, SeriesKey, ShardKey,
    ShardName, TxnId, Version,
};
use serde::{Deserialize, Deserializer, Serialize};

pub(crate) use self::bad_chunks::BadChunks;
use self::health::Health;
pub(crate) use self::health::Liveness;
use self::holdings::Holdings;
use self::narrow::NarrowBytes;
pub(crate) use self::record::{DeadBytes, Record, check_shape, malformed};
pub(crate) use self::refcounts::Reference;
pub(crate) use self::sharing::{Origin, Sharing};
use crate::budget::{SERIES_STEPS, SETTLING_STEPS, StepBudget, steps_to_scan};
use crate::footprint::{CLONE_BYTES, charge_for_clone, charge_for_series, weight_of_series};
use crate::index::leaves::{Keyed, Leaves};
use crate::index::sets::set_member;
use crate::index::spans::hull;

/// A series that lists this many arrays, besides clones, forgets those that are gone.
const MANY_USES: usize = 16;

/// The id is repeated beside the pointer, so that a search reads no record but the one it wants.
type Filed = (SeriesId, Arc<Record>);

impl Keyed for Filed {
    type Key = SeriesId;

    fn key(&self) -> SeriesId {
        self.0
    }
}

/// A snapshot holds the records and the liveness; the indexes are built anew from them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub(crate) struct SeriesTable {
    records: Leaves<Filed>,
    liveness: Liveness,
    /// Shards that their holders have lost, by the open transaction that placed them.
    missing: BTreeMap<TxnId, BTreeSet<(NodeId, ShardName)>>,
    /// Those whose clones may have to be charged anew.
    #[serde(default)]
    unsettled: OrdSet<SeriesId>,
    #[serde(skip)]
    indexes: Indexes,
    /// By clone, how the command being applied has changed its free bytes.
    #[serde(skip)]
    free_changes: BTreeMap<ArrayId, i64>,
    /// Shards that the command being applied has unlisted.
    #[serde(skip)]
    freed: Vec<(NodeId, Garbage)>,
    /// The archived series of which it has unmapped bytes that could not be read.
    #[serde(skip)]
    given_up_unreadable: BTreeMap<SeriesId, Arc<Series>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Indexes {
    holdings: Holdings,
    health: Health,
    narrow: NarrowBytes,
    wasteful: BTreeSet<SeriesId>,
    /// By owner, and only those that are not zero.
    dead: BTreeMap<u32, DeadBytes>,
    /// Likewise.
    slack: BTreeMap<u32, Slack>,
    extents: u64,
    memory_bytes: u64,
}

/// All the dead bytes of one owner that compaction could free, and the series that have them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Slack {
    pub bytes: u64,
    pub series: BTreeSet<SeriesId>,
}

impl Indexes {
    fn count(&mut self, record: &Record, liveness: &Liveness, add: bool) {
        let (series, sign) = (&record.series, if add { 1 } else { -1 });
        self.holdings.count(series, add);
        self.health.count(record, liveness, add);
        self.narrow.count(record, add);
        set_member(&mut self.wasteful, series.id, add && !record.wasteful.is_empty());
        self.extents = self.extents.wrapping_add_signed(sign * series.extents().count() as i64);
        let weight = weight_of_series(series) + record.clone_count() as u64 * CLONE_BYTES;
        self.memory_bytes = self.memory_bytes.wrapping_add_signed(sign * weight as i64);
        self.count_dead(record, add);
    }

    fn count_slack(&mut self, record: &Record, add: bool) {
        let bytes = record.slack_bytes();
        if bytes > 0 {
            let slack = self.slack.entry(record.owner).or_default();
            slack.bytes = if add { slack.bytes + bytes } else { slack.bytes - bytes };
            set_member(&mut slack.series, record.series.id, add);
            if slack.bytes == 0 {
                self.slack.remove(&record.owner);
            }
        }
    }

    fn count_dead(&mut self, record: &Record, add: bool) {
        self.count_slack(record, add);
        let dead = record.dead_bytes();
        if dead.total() > 0 {
            let sum = self.dead.entry(record.owner).or_default();
            let count = |sum: u64, bytes| if add { sum + bytes } else { sum - bytes };
            sum.immovable = count(sum.immovable, dead.immovable);
            sum.movable = count(sum.movable, dead.movable);
            if sum.total() == 0 {
                self.dead.remove(&record.owner);
            }
        }
    }
}

impl<'de> Deserialize<'de> for SeriesTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Stored {
            records: Leaves<Filed>,
            liveness: Liveness,
            missing: BTreeMap<TxnId, BTreeSet<(NodeId, ShardName)>>,
            #[serde(default)]
            unsettled: OrdSet<SeriesId>,
        }
        let Stored { records, liveness, missing, unsettled } = Stored::deserialize(deserializer)?;
        let mut indexes = Indexes::default();
        for (_, record) in records.iter() {
            check_shape(&record.series).map_err(serde::de::Error::custom)?;
            indexes.count(record, &liveness, true);
        }
        Ok(Self { records, liveness, missing, unsettled, indexes, ..Self::default() })
    }
}

impl SeriesTable {
    pub fn get(&self, id: SeriesId) -> Option<&Record> {
        self.records.get(id).map(|(_, record)| &**record)
    }

    /// An extent's descriptor, and the record of its series.
    pub fn extent(&self, id: ExtentId) -> Option<(&Record, Extent)> {
        let record = self.get(id.series())?;
        Some((record, record.series.descriptor(id.number())?))
    }

    /// A copy that shares the records and has no indexes: good only for a snapshot.
    pub fn frozen(&self) -> Self {
        let (records, liveness) = (self.records.clone(), self.liveness.clone());
        let (missing, unsettled) = (self.missing.clone(), self.unsettled.clone());
        Self { records, liveness, missing, unsettled, ..Self::default() }
    }

    pub fn extent_count(&self) -> u64 {
        self.indexes.extents
    }

    pub fn memory_bytes(&self) -> u64 {
        self.indexes.memory_bytes
    }

    pub fn liveness(&self) -> &Liveness {
        &self.liveness
    }

    pub fn health(&self) -> &Health {
        &self.indexes.health
    }

    pub fn narrow(&self) -> &NarrowBytes {
        &self.indexes.narrow
    }

    /// The series that have extents which are mostly dead.
    pub fn wasteful(&self) -> &BTreeSet<SeriesId> {
        &self.indexes.wasteful
    }

    /// By owner.
    pub fn slack(&self) -> &BTreeMap<u32, Slack> {
        &self.indexes.slack
    }

    pub fn dead_bytes_of(&self, owner: u32) -> DeadBytes {
        self.indexes.dead.get(&owner).copied().unwrap_or_default()
    }

    pub fn all_dead_bytes(&self) -> u64 {
        self.indexes.dead.values().map(|it| it.total()).sum()
    }

    pub fn held_bytes(&self, node: NodeId) -> u64 {
        self.indexes.holdings.bytes(node)
    }

    /// What a node's shards take of its flash, with their padding and checksums.
    pub fn held_bytes_on_flash(&self, node: NodeId) -> u64 {
        self.indexes.holdings.bytes_on_flash(node)
    }

    /// The shard bytes on all nodes together.
    pub fn all_held_bytes(&self) -> u64 {
        self.indexes.holdings.all_bytes()
    }

    /// The series of which `node` holds a shard, in order, from `first` on.
    pub fn held_by(&self, node: NodeId, first: SeriesId) -> impl Iterator<Item = &Record> {
        self.indexes.holdings.of(node, first).filter_map(|id| self.get(id))
    }

    /// At least the series that could not be read from the nodes that `stay`, and can now: those that lack
    /// a holder already, and those on a set that would lose more than it is to survive.
    pub fn at_risk_without(&self, stays: impl Fn(NodeId) -> bool) -> impl Iterator<Item = &Record> {
        let Indexes { health, holdings, .. } = &self.indexes;
        let loses_many = move |nodes: &[NodeId]| {
            nodes.iter().filter(|&&node| !stays(node)).count() as i16 > self.liveness.spares
        };
        let lacking = health.needing_repair.iter().map(|(_, extent)| extent.series());
        holdings.on_sets(loses_many).chain(lacking).filter_map(|id| self.get(id))
    }

    /// Every series, in order, from `first` on.
    pub fn all_from(&self, first: SeriesId) -> impl Iterator<Item = &Record> {
        self.records.from(first).map(|(_, record)| &**record)
    }

    /// The flash that `bytes` of a series take, compressed and with their spare shards.
    pub fn flash_bytes(&self, id: SeriesId, bytes: u64) -> u64 {
        let part = |it: &Record| {
            u128::from(it.flash_bytes) * u128::from(bytes) / u128::from(it.plain_bytes.max(1))
        };
        self.get(id).map_or(0, part) as u64
    }

    /// About what it costs to count or uncount a reference.
    pub fn steps_to_count(&self, reference: &Reference) -> u64 {
        let numbers = self.get(reference.series).map(|it| it.series.numbers_of(&reference.offsets));
        steps_to_scan(numbers.map_or(0, |numbers| numbers.len() as u64))
    }

    pub fn take_freed(&mut self) -> Vec<(NodeId, Garbage)> {
        std::mem::take(&mut self.freed)
    }

    pub fn take_given_up_unreadable(&mut self) -> BTreeMap<SeriesId, Arc<Series>> {
        std::mem::take(&mut self.given_up_unreadable)
    }

    fn note_given_up(&mut self, id: SeriesId) {
        if id.is_archived() && self.indexes.health.damaged.contains(&id) {
            let series = self.get(id).map(|it| (id, it.series.clone()));
            self.given_up_unreadable.extend(series);
        }
    }

    /// Adds a series that [`refer`](Self::refer) will be told about.
    /// [`remove_if_unused`](Self::remove_if_unused) must follow in the same command.
    pub fn insert(&mut self, series: Series, scratch: bool, owner: u32, version: Version) {
        let record = Record::new(series, scratch, owner, version);
        self.indexes.count(&record, &self.liveness, true);
        self.records.insert((record.series.id, Arc::new(record)));
    }

    /// Frees a series if no version maps any of it.
    pub fn remove_if_unused(&mut self, id: SeriesId) {
        if self.get(id).is_some_and(|record| record.kept.total() == 0)
            && let Some((_, record)) = self.records.remove(id)
        {
            self.indexes.count(&record, &self.liveness, false);
            let holders = record.series.sets().iter().flat_map(|set| &set.holders);
            self.freed.extend(garbage(id, holders, 0..Series::MAX_EXTENTS));
        }
    }

    /// Notes the loss of a shard that is not listed yet, so that it never will be.
    pub fn note_missing(&mut self, node: NodeId, key: ShardKey) {
        self.missing.entry(key.placed_by).or_default().insert((node, key.name));
    }

    /// The shards that a transaction has placed, and that were lost while it was open.
    pub fn missing_of(&self, placed_by: TxnId) -> impl Iterator<Item = (NodeId, ShardKey)> {
        let shards = self.missing.get(&placed_by).into_iter().flatten();
        shards.map(move |&(node, name)| (node, ShardKey { name, placed_by }))
    }

    /// Forgets what was noted for these transactions.
    pub fn close(&mut self, txns: RangeInclusive<TxnId>) {
        self.missing.extract_if(txns, |_, _| true).for_each(drop);
    }

    /// Notes that bytes within this `span` of `array` are now mapped to a series. If no others of it
    /// are, gives the memory to charge for it. Each clone is charged by itself, and all other arrays once.
    pub fn refer(
        &mut self,
        reference: &Reference,
        array: ArrayId,
        span: &Range<u64>,
        now: Version,
    ) -> u64 {
        let id = reference.series;
        let Some((_, record)) = self.records.get_mut(id) else { return 0 };
        let (record, health) = (Arc::make_mut(record), &mut self.indexes.health);
        let is_first_original = record.original_bytes() == 0;
        let charge = match record.sharing.as_mut().and_then(|it| it.refer(array, reference.len)) {
            Some(0) => charge_for_clone(&record.series),
            None if is_first_original => charge_for_series(&record.series),
            _ => 0,
        };
        self.unsettled.extend(record.sharing.as_ref().map(|_| id));
        // A batch refers to a series long after it was listed, and may have lost some of it meanwhile.
        let is_damaged = health.damaged.contains(&id);
        if is_damaged {
            health.count_uses(id, &record.uses, false);
        }
        match record.uses.iter_mut().rfind(|(user, _)| *user == array) {
            Some((_, used)) => *used = hull(used, span),
            None => record.uses.push((array, span.clone())),
        }
        if is_damaged {
            health.count_uses(id, &record.uses, true);
        }
        self.indexes.count_dead(record, false);
        record.live_bytes += reference.len;
        record.kept.add(&record.series, reference, 1);
        self.indexes.count_dead(record, true);
        record.review_waste(&reference.offsets, now);
        set_member(&mut self.indexes.wasteful, id, !record.wasteful.is_empty());
        charge
    }

    /// Forgets the arrays that no longer `exist`, if a series lists many.
    pub fn forget_gone_uses(&mut self, id: SeriesId, exists: impl Fn(ArrayId) -> bool) {
        let lists_many = |it: &&Record| it.uses.len() >= MANY_USES + it.clone_count();
        if self.get(id).filter(lists_many).is_some_and(|it| !it.uses.iter().all(|it| exists(it.0)))
        {
            self.change(id, |record| record.uses.retain(|&(array, _)| exists(array)));
        }
    }

    /// Makes `array` a clone as far as a series goes, unless the series was written for it. It must
    /// [refer](Self::refer) to the series in the same command.
    pub fn share(&mut self, id: SeriesId, array: ArrayId, origin: Origin, now: Version) {
        let Some((_, record)) = self.records.get_mut(id) else { return };
        if !record.is_original(array) {
            let record = Arc::make_mut(record);
            let sharing = record.sharing.get_or_insert_with(|| Sharing::new(record.owner).into());
            self.indexes.memory_bytes += u64::from(sharing.add(array, origin, now)) * CLONE_BYTES;
            self.unsettled.insert(id);
        }
    }

    pub fn has_unsettled(&self) -> bool {
        !self.unsettled.is_empty()
    }

    /// Works out what the clones of these series pay. Goes on with others for a bounded time, so that a
    /// write does not take longer for the number of its array's clones.
    pub fn settle(
        &mut self,
        first: impl IntoIterator<Item = SeriesId>,
        owner_of: impl Fn(ArrayId) -> u32,
    ) {
        first.into_iter().for_each(|id| _ = self.settle_one(id, &owner_of));
        let budget = StepBudget::of_steps(SETTLING_STEPS);
        while let Some(&id) = self.unsettled.get_min().filter(|_| !budget.is_spent()) {
            budget.try_spend(self.settle_one(id, &owner_of));
        }
    }

    /// Says how many steps it took.
    fn settle_one(&mut self, id: SeriesId, owner_of: impl Fn(ArrayId) -> u32) -> u64 {
        self.unsettled.remove(&id);
        let Some((_, record)) = self.records.get_mut(id) else { return 1 };
        let (record, indexes) = (Arc::make_mut(record), &mut self.indexes);
        let (steps, unclaimed_bytes) = (record.steps_to_settle(), record.unclaimed_bytes());
        let is_claimed = record.original_bytes() > 0;
        let Some(sharing) = &mut record.sharing else { return 1 };
        let unused = sharing.take_unused();
        indexes.memory_bytes -= unused.len() as u64 * CLONE_BYTES;
        let gone = record.uses.extract_if(.., |it| unused.binary_search(&it.0).is_ok());
        let gone = Vec::from_iter(gone);
        if !gone.is_empty() && indexes.health.damaged.contains(&id) {
            indexes.health.count_uses(id, &gone, false);
        }
        if !id.is_external() {
            let report = |array, change| *self.free_changes.entry(array).or_default() += change;
            sharing.settle(unclaimed_bytes, &owner_of, report);
        }
        // A clone may be what keeps dead bytes from compaction, so its owner pays for them. The index
        // of files is no more costly for it.
        let keeper = sharing.clones().iter().min_by_key(|it| it.born);
        let keeper = keeper.filter(|_| !(id.is_external() && is_claimed));
        let owner = keeper.map_or(sharing.writer, |it| owner_of(it.array));
        if sharing.clones().is_empty() {
            record.sharing = None;
        }
        if owner != record.owner {
            indexes.count_dead(record, false);
            record.owner = owner;
            indexes.count_dead(record, true);
        }
        steps
    }

    pub fn take_free_changes(&mut self) -> BTreeMap<ArrayId, i64> {
        std::mem::take(&mut self.free_changes)
    }

    /// Notes that only older versions of `array` map some bytes. If they were the last for which the
    /// memory of their series was charged, gives that.
    pub fn retire(&mut self, id: SeriesId, array: ArrayId, len: u64, now: Version) -> u64 {
        self.note_given_up(id);
        let Some((_, record)) = self.records.get_mut(id) else { return 0 };
        let record = Arc::make_mut(record);
        self.indexes.count_dead(record, false);
        (record.live_bytes, record.touched) = (record.live_bytes - len, now);
        self.indexes.count_dead(record, true);
        self.unsettled.extend(record.sharing.as_ref().map(|_| id));
        match record.sharing.as_mut().and_then(|it| it.retire(array, len)) {
            Some((left_bytes, free_bytes)) => {
                *self.free_changes.entry(array).or_default() -= free_bytes as i64;
                if left_bytes == 0 { charge_for_clone(&record.series) } else { 0 }
            }
            None if record.original_bytes() == 0 => charge_for_series(&record.series),
            None => 0,
        }
    }

    /// Notes that no version maps some retired bytes any more, and frees the extents of which they
    /// were the last. Says how many steps that took.
    pub fn release(&mut self, reference: &Reference, array: ArrayId, now: Version) -> u64 {
        let id = reference.series;
        self.note_given_up(id);
        let Some((_, record)) = self.records.get_mut(id) else { return 0 };
        let record = Arc::make_mut(record);
        if let Some(sharing) = &mut record.sharing {
            sharing.release(array, reference.len);
            self.unsettled.insert(id);
        }
        self.indexes.count_dead(record, false);
        let steps = steps_to_scan(record.kept.add(&record.series, reference, -1));
        self.indexes.count_dead(record, true);
        let steps_to_free = steps + SERIES_STEPS + steps_to_scan(record.series.count().into());
        if record.kept.total() == 0 {
            self.remove_if_unused(id);
            return steps_to_free;
        }
        record.review_waste(&reference.offsets, now);
        set_member(&mut self.indexes.wasteful, id, !record.wasteful.is_empty());
        let Record { series, kept, .. } = record;
        if kept.is_uniform(series) {
            return steps;
        }
        // One that the reference only steps over may be kept for a view that outlives its commit.
        let numbers = reference.by_extent(series).filter(|&(_, len)| len > 0).map(|(it, _)| it);
        let dead: Vec<_> = numbers.filter(|&number| kept.of(series, number) == 0).collect();
        if dead.is_empty() {
            return steps;
        }
        for run in dead.chunk_by(|a, b| a + 1 == *b) {
            let sets = run.iter().filter_map(|&number| Some(series.get(number)?.set_number));
            let holders = sets.sorted().dedup().flat_map(|set| &series.sets()[set].holders);
            self.freed.extend(garbage(id, holders, run[0]..run[0] + run.len() as u32));
        }
        self.change(id, |record| Arc::make_mut(&mut record.series).free(&dead));
        steps_to_free
    }

    /// Gives extents of one series the layouts and holders of these descriptors. The shards that they
    /// drop are not freed.
    pub fn set_holders(&mut self, extents: Vec<Extent>, moved: Option<Version>) {
        let Some(id) = extents.first().map(|extent| extent.id.series()) else { return };
        self.change(id, |record| {
            let series = Arc::make_mut(&mut record.series);
            series.set_holders(&extents);
            series.generation = series.generation.wrapping_add(1);
            record.moved = moved.unwrap_or(record.moved);
        });
    }

    /// Frees a shard that has just been unlisted.
    pub fn free_shard(&mut self, node: NodeId, key: ShardKey) {
        let number = key.name.extent.number();
        self.freed.push((node, Garbage { key: SeriesKey::of(key), numbers: number..number + 1 }));
    }

    /// Judges anew the series of the nodes whose liveness has changed. All are judged only when the
    /// number of copies wanted changes, which takes a pool of under three nodes.
    pub fn set_liveness(&mut self, new: Liveness) {
        let (old, Indexes { holdings, health, .. }) =
            (std::mem::replace(&mut self.liveness, new), &mut self.indexes);
        let affected: BTreeSet<_> = if old.spares == self.liveness.spares {
            let changed = holdings.nodes().filter(|&node| old.differs(&self.liveness, node));
            changed.flat_map(|node| holdings.of(node, SeriesId::default())).collect()
        } else {
            self.records.iter().map(Filed::key).collect()
        };
        for (_, record) in affected.into_iter().filter_map(|id| self.records.get(id)) {
            health.count(record, &old, false);
            health.count(record, &self.liveness, true);
        }
    }

    /// [`Self::set_liveness`], where only this has changed.
    pub fn set_serving(&mut self, node: NodeId, serves: bool) {
        if self.liveness.serves(node) == serves {
            return;
        }
        let Indexes { holdings, health, .. } = &mut self.indexes;
        let held = || holdings.of(node, SeriesId::default()).filter_map(|id| self.records.get(id));
        held().for_each(|(_, record)| health.count(record, &self.liveness, false));
        set_member(&mut self.liveness.serving, node, serves);
        held().for_each(|(_, record)| health.count(record, &self.liveness, true));
    }

    /// The one way to change where a series lies, so that the indexes stay true.
    fn change(&mut self, id: SeriesId, change: impl FnOnce(&mut Record)) {
        let Some((_, record)) = self.records.get_mut(id) else { return };
        let record = Arc::make_mut(record);
        self.indexes.count(record, &self.liveness, false);
        change(record);
        record.measure();
        self.indexes.count(record, &self.liveness, true);
    }
}

/// An order to each of `holders` to delete its shards of these extents.
fn garbage<'a>(
    series: SeriesId,
    holders: impl Iterator<Item = &'a Option<Holder>>,
    numbers: Range<u32>,
) -> impl Iterator<Item = (NodeId, Garbage)> {
    holders.flatten().sorted().dedup().map(move |&Holder { node, placed_by }| {
        (node, Garbage { key: SeriesKey { series, placed_by }, numbers: numbers.clone() })
    })
}
