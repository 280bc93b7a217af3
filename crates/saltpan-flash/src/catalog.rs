//! Which shard is in which slot, and when a slot may be used again. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use saltpan_proto::{ExtentId, PAGE_BYTES, PoolId, SeriesId, ShardKey, ShardName};
use saltpan_runtime::{Counter, Metrics};

use crate::checksum_cache::SumCache;
use crate::config::StoreConfig;
use crate::drives::{DriveId, Drives, Health, IO_ERROR_GRACE};
use crate::quarantine::{Backoff, Quarantine};
use crate::record::{EMPTY, PackedKey, Record};
use crate::slab::{Class, Slab, SlabId, SlabSet, SlotId};

/// Bounds the lists of changes. The node's next audit finds any that were left out.
const MAX_UNREPORTED: usize = 1 << 20;
/// A slab with room for so many more shards can have a full flush of its own.
const SHARDS_OF_FLUSH: u64 = 8;

/// A slot and the pages that go with it.
#[derive(Clone)]
pub struct Room {
    pub id: SlotId,
    pub pages: Range<u32>,
}

pub struct Catalog {
    pool: PoolId,
    capacity_bytes: u64,
    pub drives: Drives,
    pub slabs: BTreeMap<SlabId, Slab>,
    /// Slabs whose tables have yet to be read. Nothing is written to them.
    pub unread: BTreeMap<SlabId, Backoff>,
    /// Second copies of listed shards, which have yet to be compared with the first.
    pub twins: BTreeMap<SlotId, Backoff>,
    /// The series of which an earlier process left shards here.
    pub inherited: BTreeSet<SeriesId>,
    /// Only listed shards are in it.
    pub quarantine: Quarantine,
    pub sums: SumCache,
    index: BTreeMap<PackedKey, SlotId>,
    /// Reads in flight, plus one for a deletion that is not yet durable.
    holds: BTreeMap<SlotId, u32>,
    /// Pages that are free once their slot's holds are gone.
    retired: BTreeMap<SlotId, Range<u32>>,
    damaged: Vec<ShardKey>,
    recovered: Vec<ShardKey>,
    used_bytes: u64,
    used_counter: Counter,
}

impl Catalog {
    pub fn new(config: &StoreConfig, drives: Drives, metrics: &Metrics) -> Self {
        let used_counter = metrics.counter("flash_used_bytes");
        used_counter.set(0);
        Self {
            pool: config.pool,
            capacity_bytes: config.capacity_bytes,
            drives,
            slabs: BTreeMap::new(),
            unread: BTreeMap::new(),
            twins: BTreeMap::new(),
            inherited: BTreeSet::new(),
            quarantine: Quarantine::new(metrics.counter("quarantined_shards")),
            sums: SumCache::new(config.checksum_cache_bytes),
            index: BTreeMap::new(),
            holds: BTreeMap::new(),
            retired: BTreeMap::new(),
            damaged: Vec::new(),
            recovered: Vec::new(),
            used_bytes: 0,
            used_counter,
        }
    }

    pub fn slab(&mut self, id: SlabId) -> &mut Slab {
        self.slabs.get_mut(&id).expect("a slab stays while it has a slot in use or a flush to do")
    }

    /// The writable slabs of one set, lowest first. Filling the lowest lets the highest empty out.
    pub fn slabs_of(
        &mut self,
        set: SlabSet,
    ) -> impl DoubleEndedIterator<Item = (SlabId, &mut Slab)> {
        let all = SlabId { set, number: 0 }..=SlabId { set, number: u16::MAX };
        self.slabs.range_mut(all).filter(|(_, slab)| !slab.is_lost).map(|(&id, slab)| (id, slab))
    }

    pub fn warm_pages(&mut self, set: SlabSet) -> u64 {
        self.slabs_of(set).map(|(_, slab)| slab.warm.pages()).sum()
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.drives.usable_share(self.capacity_bytes)
    }

    pub fn lower_capacity(&mut self, bytes: u64) {
        self.capacity_bytes = self.capacity_bytes.min(bytes);
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes - self.drives.abandoned_bytes()
    }

    /// A quarantined shard must not keep out its own replacement.
    pub fn free_bytes(&self) -> u64 {
        (self.capacity_bytes().saturating_add(self.quarantine.bytes()))
            .saturating_sub(self.used_bytes)
    }

    /// Counts `pages` as used, from before a put looks for room until its shard is retired.
    pub fn charge(&mut self, pages: u32) {
        self.used_bytes += u64::from(pages) * PAGE_BYTES;
        self.used_counter.set(self.used_bytes);
    }

    pub fn refund(&mut self, pages: u32) {
        self.used_bytes -= u64::from(pages) * PAGE_BYTES;
        self.used_counter.set(self.used_bytes);
    }

    /// Takes a slot and warm pages, if any slab has both. Puts that come together share a sync only
    /// within a slab, so one that has a flush to come is preferred to the gaps of a lower one.
    pub fn reserve(&mut self, set: SlabSet, pages: u32) -> Option<Room> {
        let take = |(id, slab): (SlabId, &mut Slab)| {
            let pages = slab.table.has_room().then(|| slab.warm.take(pages, pages))??;
            Some(Room { id: SlotId { slab: id, slot: slab.table.reserve() }, pages })
        };
        let is_for_sharing = |(_, slab): &(_, &mut Slab)| {
            let is_roomy = slab.warm.pages() >= SHARDS_OF_FLUSH * u64::from(pages);
            slab.has_flush_to_come() || set.class == Class::Bulk && is_roomy
        };
        let shared = self.slabs_of(set).filter(is_for_sharing).find_map(take);
        let room = shared.or_else(|| self.slabs_of(set).find_map(take))?;
        self.place(set.drive, pages);
        Some(room)
    }

    /// Notes which drive has some pages that were charged.
    pub fn place(&mut self, drive: DriveId, pages: u32) {
        *self.drives.used_bytes_mut(drive) += u64::from(pages) * PAGE_BYTES;
    }

    pub fn shard_count(&self) -> usize {
        self.index.len()
    }

    pub fn keys(&self) -> Vec<ShardKey> {
        self.index.keys().map(|key| key.unpack()).collect()
    }

    pub fn keys_of(&self, extents: RangeInclusive<ExtentId>) -> Vec<ShardKey> {
        let (first, _) =
            PackedKey::bounds(ShardName { extent: *extents.start(), data: 0, index: 0 });
        let keys = self.index.range(first..).map(|(key, _)| key.unpack());
        keys.take_while(|key| key.name.extent <= *extents.end()).collect()
    }

    pub fn find(&self, key: ShardKey) -> Option<SlotId> {
        self.index.get(&key.into()).copied()
    }

    /// Whether the shard is listed, and counts as a copy.
    pub fn is_sound(&self, key: ShardKey) -> bool {
        self.find(key).is_some_and(|id| !self.quarantine.contains(id))
    }

    /// A placement of `name` that is not among `tried`. Suspects come last.
    pub fn find_any(&self, name: ShardName, tried: &[SlotId]) -> Option<SlotId> {
        let (lowest, highest) = PackedKey::bounds(name);
        let placements = self.index.range(lowest..=highest).map(|(_, &id)| id);
        placements.filter(|id| !tried.contains(id)).min_by_key(|&id| self.quarantine.is_suspect(id))
    }

    /// The record in slot `id`, if that is where its shard is listed.
    fn listed(&self, id: SlotId) -> Option<Record> {
        Record::decode(self.slabs[&id.slab].table.get(id.slot), self.pool)
            .filter(|record| self.find(record.key) == Some(id))
    }

    pub fn record(&self, id: SlotId) -> Record {
        Record::decode(self.slabs[&id.slab].table.get(id.slot), self.pool)
            .expect("a listed shard's slot holds its record")
    }

    /// Lists the shard in slot `id`, and returns the slot of the copy that it displaces.
    #[must_use]
    pub fn list(&mut self, key: ShardKey, id: SlotId) -> Option<SlotId> {
        let displaced = self.index.insert(key.into(), id)?;
        if self.quarantine.remove(displaced) {
            self.report_recovery(key);
        }
        Some(displaced)
    }

    pub fn unlist(&mut self, key: ShardKey) {
        if let Some(id) = self.index.remove(&key.into()) {
            self.quarantine.remove(id);
            self.retire_shard(id);
        }
    }

    pub fn retire_shard(&mut self, id: SlotId) {
        self.retire(Room { id, pages: self.record(id).pages() });
    }

    /// Notes that the shard in slot `id` could not be read.
    pub fn note_io_error(&mut self, id: SlotId, now: Duration) {
        self.drives.handle_error(id.slab.set.drive, now);
        if self.listed(id).is_some() && self.quarantine.suspect(id, now) >= IO_ERROR_GRACE {
            self.note_damage(id, now);
        }
    }

    /// Quarantines the shard in slot `id`, unless it has been deleted or put anew meanwhile.
    pub fn note_damage(&mut self, id: SlotId, now: Duration) {
        if let Some(record) = self.listed(id)
            && self.quarantine.insert(id, record.pages().len() as u64 * PAGE_BYTES, now)
        {
            self.report_damage(record.key);
        }
    }

    /// Notes that all of the shard in slot `id` has just passed its checksums.
    pub fn note_whole(&mut self, id: SlotId) {
        if !self.slab(id.slab).is_lost && self.quarantine.remove(id) {
            self.report_recovery(self.record(id).key);
        }
    }

    /// Has the slab's table written again, and all of its shards read.
    pub fn suspect_slab(&mut self, slab: SlabId, now: Duration) {
        self.slab(slab).table.mark_all_dirty();
        for id in self.listed_in(slab) {
            self.quarantine.suspect(id, now);
        }
    }

    /// Stops writing to a slab whose file is lost, and quarantines all of its shards.
    pub fn lose_slab(&mut self, slab: SlabId, now: Duration) {
        self.slab(slab).is_lost = true;
        self.listed_in(slab).into_iter().for_each(|id| self.note_damage(id, now));
        for slot in std::mem::take(&mut self.slab(slab).work.cleared) {
            self.release(SlotId { slab, slot });
        }
    }

    /// Likewise for every slab of a drive.
    pub fn lose_drive(&mut self, drive: DriveId, now: Duration) {
        for slab in self.slabs_left_on(drive) {
            self.lose_slab(slab, now);
            self.slab(slab).may_return = true;
        }
    }

    /// Whether a slab was lost with a drive that works again, and has yet to be taken back.
    pub fn is_returning(&self, id: SlabId) -> bool {
        self.drives.health(id.set.drive) == Health::Working
            && self.slabs.get(&id).is_some_and(|slab| slab.may_return)
    }

    /// Quarantines every shard of a drive. Each counts again once it has been read whole.
    pub fn quarantine_drive(&mut self, drive: DriveId, now: Duration) {
        Vec::from_iter(self.counted_on(drive)).into_iter().for_each(|id| self.note_damage(id, now));
    }

    /// The shards on a drive that count as copies.
    pub fn counted_on(&self, drive: DriveId) -> impl Iterator<Item = SlotId> {
        let slots = |slab| self.slabs[&slab].table.in_use().map(move |slot| SlotId { slab, slot });
        let ids = self.slabs_left_on(drive).into_iter().flat_map(slots);
        ids.filter(|&id| !self.quarantine.contains(id) && self.listed(id).is_some())
    }

    fn slabs_left_on(&self, drive: DriveId) -> Vec<SlabId> {
        let left = self.slabs.iter().filter(|(id, slab)| id.set.drive == drive && !slab.is_lost);
        left.map(|(&id, _)| id).collect()
    }

    fn listed_in(&self, slab: SlabId) -> Vec<SlotId> {
        let ids = self.slabs[&slab].table.in_use().map(|slot| SlotId { slab, slot });
        ids.filter(|&id| self.listed(id).is_some()).collect()
    }

    pub fn report_damage(&mut self, key: ShardKey) {
        if self.damaged.len() < MAX_UNREPORTED {
            self.damaged.push(key);
        }
    }

    pub fn report_recovery(&mut self, key: ShardKey) {
        if self.recovered.len() < MAX_UNREPORTED {
            self.recovered.push(key);
        }
    }

    pub fn take_damaged(&mut self) -> Vec<ShardKey> {
        // One that has been put back since is no longer news.
        let mut damaged = std::mem::take(&mut self.damaged);
        damaged.retain(|&key| !self.is_sound(key));
        damaged
    }

    pub fn take_recovered(&mut self) -> Vec<ShardKey> {
        std::mem::take(&mut self.recovered)
    }

    /// Clears a slot, which is held until a flush has made that durable.
    pub fn retire(&mut self, Room { id, pages }: Room) {
        self.refund(pages.end - pages.start);
        *self.drives.used_bytes_mut(id.slab.set.drive) -= pages.len() as u64 * PAGE_BYTES;
        self.retired.insert(id, pages);
        self.hold(id);
        let slab = self.slab(id.slab);
        slab.table.set(id.slot, EMPTY);
        if slab.is_lost { self.release(id) } else { slab.work.cleared.push(id.slot) }
    }

    pub fn hold(&mut self, id: SlotId) {
        *self.holds.entry(id).or_default() += 1;
    }

    pub fn release(&mut self, id: SlotId) {
        match self.holds.remove(&id) {
            Some(holds @ 2..) => drop(self.holds.insert(id, holds - 1)),
            _ => {
                let Some(pages) = self.retired.remove(&id) else { return };
                self.sums.remove(id);
                let slab = self.slab(id.slab);
                slab.table.vacate(id.slot);
                slab.warm.give(pages);
            }
        }
    }
}
