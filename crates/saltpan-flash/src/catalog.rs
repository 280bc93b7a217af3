//! Which shard is in which slot, and when a slot may be used again. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use saltpan_proto::{PAGE_BYTES, PoolId, ShardKey, ShardName};
use saltpan_runtime::Counter;

use crate::checksum::SumCache;
use crate::record::{EMPTY, PackedKey, Record};
use crate::slab::{Class, Slab, SlabId, SlotId};

/// More would be reported at the node's next join anyway, as missing from its inventory.
const MAX_UNREPORTED_DAMAGE: usize = 1 << 16;

/// A slot and the pages that go with it.
#[derive(Clone)]
pub struct Room {
    pub id: SlotId,
    pub pages: Range<u32>,
}

pub struct Catalog {
    pool: PoolId,
    pub slabs: BTreeMap<SlabId, Slab>,
    /// Slabs that could not be opened. They are left alone.
    pub unusable: BTreeSet<SlabId>,
    pub sums: SumCache,
    index: BTreeMap<PackedKey, SlotId>,
    /// Reads in flight, plus one for an erasure that is not yet durable.
    holds: BTreeMap<SlotId, u32>,
    /// Pages that are free once their slot's holds are gone.
    retired: BTreeMap<SlotId, Range<u32>>,
    damaged: Vec<ShardKey>,
    used_bytes: u64,
    used_counter: Counter,
}

impl Catalog {
    pub fn new(pool: PoolId, used_counter: Counter) -> Self {
        used_counter.set(0);
        Self {
            pool,
            slabs: BTreeMap::new(),
            unusable: BTreeSet::new(),
            sums: SumCache::default(),
            index: BTreeMap::new(),
            holds: BTreeMap::new(),
            retired: BTreeMap::new(),
            damaged: Vec::new(),
            used_bytes: 0,
            used_counter,
        }
    }

    pub fn slab(&mut self, id: SlabId) -> &mut Slab {
        self.slabs.get_mut(&id).expect("a slab stays while it has a slot in use or a flush to do")
    }

    /// The slabs of one class, lowest first. Filling the lowest lets the highest empty out.
    pub fn slabs_of(
        &mut self,
        class: Class,
    ) -> impl DoubleEndedIterator<Item = (SlabId, &mut Slab)> {
        let all = SlabId { class, number: 0 }..=SlabId { class, number: u16::MAX };
        self.slabs.range_mut(all).map(|(&id, slab)| (id, slab))
    }

    pub fn warm_pages(&mut self, class: Class) -> u64 {
        self.slabs_of(class).map(|(_, slab)| slab.warm.pages()).sum()
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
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

    /// Takes a slot and warm pages, if any slab has both.
    pub fn reserve(&mut self, class: Class, pages: u32) -> Option<Room> {
        self.slabs_of(class).filter(|(_, slab)| slab.table.has_room()).find_map(|(id, slab)| {
            let pages = slab.warm.take(pages, pages)?;
            Some(Room { id: SlotId { slab: id, slot: slab.table.reserve() }, pages })
        })
    }

    pub fn shard_count(&self) -> usize {
        self.index.len()
    }

    pub fn keys(&self) -> Vec<ShardKey> {
        self.index.keys().map(|key| key.unpack()).collect()
    }

    pub fn find(&self, key: ShardKey) -> Option<SlotId> {
        self.index.get(&key.into()).copied()
    }

    pub fn find_any(&self, name: ShardName) -> Option<SlotId> {
        let (lowest, highest) = PackedKey::bounds(name);
        self.index.range(lowest..=highest).next().map(|(_, &id)| id)
    }

    pub fn record(&self, id: SlotId) -> Record {
        Record::decode(self.slabs[&id.slab].table.get(id.slot), self.pool)
            .expect("a listed shard's slot holds its record")
    }

    /// Lists the shard in slot `id`, and returns the slot of the copy that it displaces.
    #[must_use]
    pub fn list(&mut self, key: ShardKey, id: SlotId) -> Option<SlotId> {
        self.index.insert(key.into(), id)
    }

    pub fn unlist(&mut self, key: ShardKey) {
        if let Some(id) = self.index.remove(&key.into()) {
            self.retire_shard(id);
        }
    }

    pub fn retire_shard(&mut self, id: SlotId) {
        self.retire(Room { id, pages: self.record(id).pages() });
    }

    /// Drops a shard that failed its check in slot `id`, unless it has been put anew meanwhile.
    pub fn condemn(&mut self, key: ShardKey, id: SlotId) {
        if self.find(key) == Some(id) {
            self.unlist(key);
            self.report_damage(key);
        }
    }

    pub fn report_damage(&mut self, key: ShardKey) {
        tracing::warn!(extent = %key.name.extent, index = key.name.index, "dropped a damaged shard");
        if self.damaged.len() < MAX_UNREPORTED_DAMAGE {
            self.damaged.push(key);
        }
    }

    pub fn take_damaged(&mut self) -> Vec<ShardKey> {
        // One that has been put back since is no longer news.
        let mut damaged = std::mem::take(&mut self.damaged);
        damaged.retain(|&key| self.find(key).is_none());
        damaged
    }

    /// Erases a slot, which is held until a flush has made that durable.
    pub fn retire(&mut self, Room { id, pages }: Room) {
        let slab = self.slab(id.slab);
        slab.table.set(id.slot, EMPTY);
        slab.batch.erased.push(id.slot);
        self.refund(pages.end - pages.start);
        self.retired.insert(id, pages);
        self.hold(id);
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
