//! Every series: who holds it, how much of it is still mapped, and whether it needs attention.

mod health;
mod holdings;
mod narrow;
mod record;
mod refcounts;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use crate::proto::{
    ArrayId, Extent, ExtentId, Garbage, Holder, NodeId, Series, SeriesId, SeriesKey, ShardKey,
    ShardName, TxnId, Version,
};
use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize};

use self::health::Health;
pub(crate) use self::health::Liveness;
use self::holdings::Holdings;
use self::narrow::NarrowBytes;
pub(crate) use self::record::{DeadBytes, Record, check_shape, malformed};
pub(crate) use self::refcounts::Reference;
use crate::directory::budget::{SERIES_STEPS, steps_to_scan};
use crate::directory::footprint::{charge_for_series, weight_of_series};
use crate::directory::index::leaves::{Keyed, Leaves};
use crate::directory::index::sets::set_member;
use crate::directory::index::spans::hull;

/// The most arrays that share one series.
const MAX_USES: usize = 16;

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
    #[serde(skip)]
    indexes: Indexes,
    /// Shards that the command being applied has unlisted.
    #[serde(skip)]
    freed: Vec<(NodeId, Garbage)>,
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
        self.memory_bytes =
            self.memory_bytes.wrapping_add_signed(sign * weight_of_series(series) as i64);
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
        }
        let Stored { records, liveness, missing } = Stored::deserialize(deserializer)?;
        let mut indexes = Indexes::default();
        for (_, record) in records.iter() {
            check_shape(&record.series).map_err(serde::de::Error::custom)?;
            indexes.count(record, &liveness, true);
        }
        Ok(Self { records, liveness, missing, indexes, freed: Vec::new() })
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

    pub fn memory_bytes(&self) -> u64 {
        self.indexes.memory_bytes
    }

    pub fn liveness(&self) -> &Liveness {
        &self.liveness
    }

    pub fn health(&self) -> &Health {
        &self.indexes.health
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

    /// The shard bytes on all nodes together.
    pub fn all_held_bytes(&self) -> u64 {
        self.indexes.holdings.all_bytes()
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
    /// are, gives the memory to charge for it.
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
        let charge = if record.live_bytes == 0 { charge_for_series(&record.series) } else { 0 };
        // A batch refers to a series long after it was listed, and may have lost some of it meanwhile.
        let is_damaged = health.damaged.contains(&id);
        if is_damaged {
            health.count_uses(id, &record.uses, false);
        }
        match record.uses.iter_mut().find(|(user, _)| *user == array) {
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

    /// Whether one more array may refer to a series. Forgets those that no longer `exist`, if need be.
    pub fn make_shareable(&mut self, id: SeriesId, exists: impl Fn(ArrayId) -> bool) -> bool {
        let has_room = |table: &Self| table.get(id).is_none_or(|it| it.uses.len() < MAX_USES);
        if !has_room(self) && self.get(id).is_some_and(|it| !it.uses.iter().all(|it| exists(it.0)))
        {
            self.change(id, |record| record.uses.retain(|&(array, _)| exists(array)));
        }
        has_room(self)
    }

    /// Notes that only older versions map some bytes. If they were the last of their series, gives
    /// the memory that was charged for it.
    pub fn retire(&mut self, id: SeriesId, len: u64, now: Version) -> u64 {
        let Some((_, record)) = self.records.get_mut(id) else { return 0 };
        let record = Arc::make_mut(record);
        self.indexes.count_dead(record, false);
        (record.live_bytes, record.touched) = (record.live_bytes - len, now);
        self.indexes.count_dead(record, true);
        if record.live_bytes == 0 { charge_for_series(&record.series) } else { 0 }
    }

    /// Notes that no version maps some retired bytes any more, and frees the extents of which they
    /// were the last. Says how many steps that took.
    pub fn release(&mut self, reference: &Reference, now: Version) -> u64 {
        let id = reference.series;
        let Some((_, record)) = self.records.get_mut(id) else { return 0 };
        let record = Arc::make_mut(record);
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
