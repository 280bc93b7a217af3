//! The index of cached blocks, and the rules for admitting and evicting them.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::time::Duration;

use saltpan_proto::BLOCK_BYTES;

use crate::block::{Access, BlockAddress, EntryId, Key, Owner, Priority};
use crate::budget::margin_bytes;
use crate::predictor::{Direction, ReusePredictor, ScanId};
use crate::queues::{EvictionQueues, Queue, RANDOM_SHARE};
use crate::scan::{EvictionCost, Scan};

/// The fraction of the cache that compressed copies must leave: see [`Cache::has_room_for_copy`].
/// Larger nodes have larger windows.
const RESERVE_SHARE: u64 = 64;
const RESERVE_BLOCKS: RangeInclusive<u64> = 4..=256;
/// How many blocks [`Cache::evict_similar`] looks at.
const MAX_SIMILAR_CANDIDATES: usize = 64;

struct Entry<T> {
    key: Key,
    address: Option<BlockAddress>,
    bytes: u64,
    holders: u32,
    queue: Queue,
    value: T,
}

/// The blocks that are cached for one user.
#[derive(Default)]
struct UserBlocks {
    bytes: u64,
    unpinned: BTreeSet<EntryId>,
}

/// Blocks by key, each with a value that stands for its memory. A block that is held, or *pinned*, is
/// never evicted.
pub struct Cache<T> {
    capacity_bytes: u64,
    bytes: u64,
    entries: HashMap<EntryId, Entry<T>>,
    by_key: HashMap<Key, EntryId>,
    by_address: HashMap<BlockAddress, EntryId>,
    by_user: HashMap<u32, UserBlocks>,
    queues: EvictionQueues,
    next_entry: u64,
}

impl<T> Cache<T> {
    /// An empty cache.
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            bytes: 0,
            entries: HashMap::new(),
            by_key: HashMap::new(),
            by_address: HashMap::new(),
            by_user: HashMap::new(),
            queues: EvictionQueues::default(),
            next_entry: 0,
        }
    }

    /// The memory of all its blocks.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Changes its size. Call [`poll_eviction`](Self::poll_eviction) until it is within it.
    pub fn set_capacity(&mut self, capacity_bytes: u64) {
        self.capacity_bytes = capacity_bytes;
    }

    /// Its size.
    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    /// Evicts one block if the cache is over its size.
    pub fn poll_eviction(&mut self, now: Duration) -> Option<T> {
        let (cost, id) = (self.bytes > self.capacity_bytes).then(|| self.victim(now))??;
        Some(self.evict(cost, id))
    }

    /// Starts tracking the scans of a range of `blocks` blocks. What was learnt from earlier ranges of the same
    /// `identity` carries over. None if too many are open: its accesses then count as random.
    pub fn open_scan(
        &mut self,
        now: Duration,
        identity: u64,
        direction: Direction,
        blocks: u64,
        sweeps: u32,
    ) -> Option<ScanId> {
        let id = self.queues.find_scan(identity, direction, blocks)?;
        self.queues.scan_mut(id)?.open(now, sweeps);
        Some(id)
    }

    /// A scan that was just opened writes an array that is being read. What it wrote in its last
    /// transaction is then still wanted, up to where it has come in this one.
    pub fn write_in_place(&mut self, scan: ScanId) {
        if let Some(scan) = self.queues.scan_mut(scan) {
            scan.predictor.write_in_place();
        }
    }

    /// The range's transaction is over.
    pub fn close_scan(&mut self, now: Duration, scan: ScanId) {
        if let Some(scan) = self.queues.scan_mut(scan) {
            scan.predictor.close(now);
        }
        if let Some(surplus) = self.queues.stalest_closed_scan() {
            self.queues.remove_scan(surplus);
        }
    }

    /// The range's bytes can never be read again: a temporary, or writes that were aborted.
    pub fn discard_scan(&mut self, scan: ScanId) {
        self.queues.remove_scan(scan);
    }

    /// What has been learnt about a scan.
    pub fn predictor(&self, scan: ScanId) -> Option<&ReusePredictor> {
        self.queues.scan(scan).map(|scan| &scan.predictor)
    }

    /// Whether a block that this scan expected to use has just been evicted. Caching its next one
    /// would then most likely be wasted.
    pub fn is_full_for(&self, scan: ScanId) -> bool {
        self.queues.scan(scan).is_none_or(|scan| scan.is_full())
    }

    /// Notes that a program reached a block of a range, cached or not.
    pub fn visit(&mut self, now: Duration, scan: ScanId, block: u64, content: u128) -> Access {
        let Some(Scan { predictor, .. }) = self.queues.scan_mut(scan) else {
            return Access::Random;
        };
        let tick = predictor.visit(now, block, content);
        if predictor.is_irregular() {
            return Access::Random;
        }
        self.queues.frequent.advance(BLOCK_BYTES, self.capacity_bytes);
        Access::Pass { scan, tick }
    }

    /// Holds a block until [`release`](Self::release), if it is cached.
    pub fn hold(&mut self, now: Duration, key: &Key, access: Access) -> Option<(EntryId, &T)> {
        let id = *self.by_key.get(key)?;
        let &Entry { queue, bytes, .. } = self.entries.get(&id)?;
        let queue = self.next_queue(now, (key.content, bytes), queue, access);
        if let Some(user) = self.user_mut(key) {
            user.unpinned.remove(&id);
        }
        let entry = self.entries.get_mut(&id)?;
        if entry.holders == 0 {
            self.queues.take(id, entry.queue, entry.bytes);
        }
        entry.holders += 1;
        entry.queue = queue;
        Some((id, &entry.value))
    }

    /// A block's value, if it is cached. Its place in the queues stays the same.
    pub fn peek(&self, key: &Key) -> Option<&T> {
        Some(&self.entries.get(self.by_key.get(key)?)?.value)
    }

    /// Adds a hold on a block that is held already.
    pub fn hold_again(&mut self, id: EntryId) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.holders += 1;
        }
    }

    /// The newest block that was cached at an address.
    pub fn at_address(&self, address: &BlockAddress) -> Option<(&Key, &T)> {
        let entry = self.entries.get(self.by_address.get(address)?)?;
        Some((&entry.key, &entry.value))
    }

    /// Whether a compressed copy would fit and still leave a reserve of blocks that are cheap to evict.
    /// Programs' read-ahead grows and shrinks, and without the reserve it would evict the copies.
    pub fn has_room_for_copy(&self, now: Duration) -> bool {
        let free_blocks = self.capacity_bytes.saturating_sub(self.bytes) / BLOCK_BYTES;
        let share = self.capacity_bytes / RESERVE_SHARE / BLOCK_BYTES;
        let reserve_blocks = share.clamp(*RESERVE_BLOCKS.start(), *RESERVE_BLOCKS.end());
        let wanted = reserve_blocks.saturating_sub(free_blocks) as usize;
        self.queues.cheap(now).take(wanted).count() == wanted
    }

    /// If a new block of `bytes` needs room, and the next to go is not just like it: evicts the most
    /// similar of the blocks that have no foreseen use, so that its memory can be reused.
    pub fn evict_similar(
        &mut self,
        now: Duration,
        bytes: u64,
        misfit: impl Fn(&T) -> Option<u64>,
    ) -> Option<T> {
        let misfit = |id| misfit(&self.entries.get(&id)?.value);
        if self.bytes + bytes <= self.capacity_bytes || misfit(self.victim(now)?.1) == Some(0) {
            return None;
        }
        let candidates = self.queues.cold_samples(now).take(MAX_SIMILAR_CANDIDATES);
        let (_, id) =
            candidates.filter_map(|id| Some((misfit(id)?, id))).min_by_key(|&(by, _)| by)?;
        Some(self.evict(EvictionCost::Dead, id))
    }

    /// Evicts what a new block of `bytes` is entitled to displace, into `evicted`. Returns whether
    /// the block may now be inserted.
    pub fn make_room(
        &mut self,
        now: Duration,
        bytes: u64,
        (access, priority): (Access, Priority),
        evicted: &mut Vec<T>,
    ) -> bool {
        while self.bytes + bytes > self.capacity_bytes {
            let victim = match access {
                Access::Remote(_) => {
                    let id = self.queues.victim_for_remote(now, self.capacity_bytes);
                    id.map(|id| (EvictionCost::Dead, id))
                }
                _ => self.victim(now).filter(|&(cost, _)| self.may_evict(access, priority, cost)),
            };
            let Some((cost, id)) = victim else { return priority == Priority::Required };
            evicted.push(self.evict(cost, id));
        }
        true
    }

    /// Evicts a user's oldest blocks, into `evicted`, until theirs take at most `most_bytes`. Returns
    /// whether they now do.
    pub fn trim_user(&mut self, uid: u32, most_bytes: u64, evicted: &mut Vec<T>) -> bool {
        while let Some(user) = self.by_user.get(&uid).filter(|user| user.bytes > most_bytes) {
            let Some(&id) = user.unpinned.first() else { return false };
            evicted.push(self.evict(EvictionCost::Dead, id));
        }
        true
    }

    /// Adds a block whose key is not cached, held once.
    pub fn insert(
        &mut self,
        now: Duration,
        (key, address): (Key, Option<BlockAddress>),
        bytes: u64,
        access: Access,
        value: T,
    ) -> EntryId {
        let id = EntryId(self.next_entry);
        self.next_entry += 1;
        if let Some(address) = address {
            self.supersede(&address, None);
            self.by_address.insert(address, id);
        }
        if access == Access::Random {
            self.queues.frequent.advance(bytes, self.capacity_bytes);
        }
        let queue = self.next_queue(now, (key.content, bytes), Queue::Dead, access);
        self.entries.insert(id, Entry { key, address, bytes, holders: 1, queue, value });
        self.by_key.insert(key, id);
        self.bytes += bytes;
        if let Some(user) = self.user_mut(&key) {
            user.bytes += bytes;
        }
        id
    }

    /// Undoes one hold. If that was the last and `keep` is false, the block is removed.
    pub fn release(&mut self, id: EntryId, keep: bool) -> Option<T> {
        let entry = self.entries.get_mut(&id)?;
        entry.holders -= 1;
        match entry.holders {
            0 if keep => {
                self.queues.put(id, entry.queue, entry.bytes);
                let key = entry.key;
                self.user_mut(&key)?.unpinned.insert(id);
            }
            0 => return Some(self.remove(id).value),
            _ => {}
        }
        None
    }

    /// The block at this address was overwritten, so it goes first, unless a range other than
    /// `writer` is still reading that version.
    pub fn supersede(&mut self, address: &BlockAddress, writer: Option<ScanId>) {
        let Some(&id) = self.by_address.get(address) else { return };
        let still_read = match self.entries.get(&id).map(|entry| entry.queue) {
            Some(Queue::Scan { scan, .. }) if Some(scan) != writer => self.is_reading(scan),
            _ => false,
        };
        if !still_read {
            self.mark_dead(id);
        }
    }

    /// Whether the block at this address was last read by small or random reads.
    pub fn is_read_at_random(&self, address: &BlockAddress) -> bool {
        let entry = self.by_address.get(address).and_then(|id| self.entries.get(id));
        entry.is_some_and(|entry| matches!(entry.queue, Queue::Random { .. } | Queue::Frequent(_)))
    }

    /// Evicts the block at this address, if it is dead and not held.
    pub fn evict_dead_at(&mut self, address: &BlockAddress) -> Option<T> {
        self.evict_if_dead(*self.by_address.get(address)?)
    }

    /// Evicts this block, if it is still there, dead and not held.
    pub fn evict_if_dead(&mut self, id: EntryId) -> Option<T> {
        self.entries.get(&id).filter(|entry| entry.holders == 0 && entry.queue == Queue::Dead)?;
        Some(self.evict(EvictionCost::Dead, id))
    }

    /// Nobody will ask for this block again.
    pub fn mark_dead(&mut self, id: EntryId) {
        self.requeue(id, |_| Queue::Dead);
    }

    /// A nearer tier now has this block, or it would fit in less room. Either makes it cheaper to
    /// lose than its neighbours.
    pub fn mark_copied(&mut self, id: EntryId) {
        self.requeue(id, |queue| match queue {
            Queue::Scan { scan, tick, .. } => Queue::Scan { scan, tick, copied: true },
            other => other,
        });
    }

    /// Whether a block is one of those that are read at random, while such blocks are being read
    /// again and do not all fit.
    pub fn is_random_and_crowded(&self, id: EntryId) -> bool {
        let queue = self.entries.get(&id).map(|entry| entry.queue);
        matches!(queue, Some(Queue::Random { .. } | Queue::Frequent(_)))
            && self.queues.frequent.has_seen_reuse()
            && self.bytes + 2 * BLOCK_BYTES * RESERVE_BLOCKS.start() > self.capacity_bytes
    }

    /// Whether the working set, which is all that scans expect to use again, does not fit.
    pub fn is_oversubscribed(&self, now: Duration) -> bool {
        self.queues.working_set_bytes(now) > self.capacity_bytes - margin_bytes(self.capacity_bytes)
    }

    /// Whether a block that comes by this access will probably stay, and not just pass through.
    pub fn is_likely_to_keep(&self, now: Duration, access: Access) -> bool {
        let scan = if let Access::Pass { scan, .. } = access { self.predictor(scan) } else { None };
        scan.is_none_or(|it| it.blocks() <= self.capacity_bytes / BLOCK_BYTES)
            && !self.is_oversubscribed(now)
    }

    /// How much more it could keep for peers.
    pub fn spare_bytes(&mut self, now: Duration) -> u64 {
        let wanted =
            self.queues.working_set_bytes(now).saturating_add(self.queues.remote_bytes(now));
        (self.capacity_bytes - self.capacity_bytes / RANDOM_SHARE).saturating_sub(wanted)
    }

    fn user_mut(&mut self, key: &Key) -> Option<&mut UserBlocks> {
        let Owner::User(uid) = key.owner else { return None };
        Some(self.by_user.entry(uid).or_default())
    }

    fn victim(&self, now: Duration) -> Option<(EvictionCost, EntryId)> {
        self.queues.victim(now, self.capacity_bytes)
    }

    fn may_evict(&self, access: Access, priority: Priority, cost: EvictionCost) -> bool {
        match (priority, cost) {
            (Priority::Required | Priority::Demand, _) => true,
            (_, EvictionCost::Dead | EvictionCost::Remote(_) | EvictionCost::Cold(_)) => true,
            (Priority::Copy, EvictionCost::Copied(_)) => true,
            (Priority::Prefetch(_), EvictionCost::Frequent) => true,
            (
                Priority::Prefetch(ticks),
                EvictionCost::Copied(Reverse(wait)) | EvictionCost::Expected(Reverse(wait)),
            ) => match access {
                Access::Pass { scan, .. } => self
                    .predictor(scan)
                    .is_none_or(|predictor| predictor.duration_of(ticks) <= wait),
                // The rest of a short range is wanted at once.
                _ => true,
            },
            _ => false,
        }
    }

    fn is_reading(&self, scan: ScanId) -> bool {
        self.predictor(scan).is_some_and(|predictor| {
            predictor.is_open() && predictor.direction() == Direction::Reading
        })
    }

    /// The queue for a block after an access. A block that a repeating scan expects to use again stays
    /// in that scan's queue when someone else reads it once.
    fn next_queue(
        &mut self,
        now: Duration,
        block: (u128, u64),
        old: Queue,
        access: Access,
    ) -> Queue {
        let (copied, swept) = match old {
            Queue::Scan { scan, tick, copied } => {
                let expected = |predictor: &ReusePredictor| predictor.expected(now).contains(&tick);
                (copied, self.is_reading(scan) && self.predictor(scan).is_some_and(expected))
            }
            _ => (false, false),
        };
        match access {
            Access::Remote(ttl) => Queue::Remote { until: now.saturating_add(ttl) },
            Access::Peek => old,
            Access::Random if swept => old,
            Access::Random => {
                let is_member = matches!(old, Queue::Frequent(_));
                let frequent = &mut self.queues.frequent;
                let rank = frequent.handle_read(now, block, is_member, self.capacity_bytes);
                rank.map_or(Queue::Random { used_at: now }, Queue::Frequent)
            }
            Access::Pass { scan, tick } => {
                let own = matches!(old, Queue::Scan { scan: owner, .. } if owner == scan);
                let swept = swept || matches!(old, Queue::Frequent(_));
                let takes_over =
                    own || !swept || self.predictor(scan).is_some_and(ReusePredictor::repeats);
                if takes_over { Queue::Scan { scan, tick, copied } } else { old }
            }
        }
    }

    fn requeue(&mut self, id: EntryId, change: impl FnOnce(Queue) -> Queue) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let queue = change(entry.queue);
        if entry.holders == 0 {
            self.queues.take(id, entry.queue, entry.bytes);
            self.queues.put(id, queue, entry.bytes);
        }
        entry.queue = queue;
    }

    fn evict(&mut self, cost: EvictionCost, id: EntryId) -> T {
        let entry = self.remove(id);
        self.queues.take(id, entry.queue, entry.bytes);
        if let Queue::Scan { scan, .. } = entry.queue
            && !matches!(cost, EvictionCost::Dead | EvictionCost::Cold(_) | EvictionCost::Copied(_))
            && let Some(scan) = self.queues.scan_mut(scan)
        {
            scan.handle_overflow();
        } else if let Queue::Frequent(_) = entry.queue {
            self.queues.frequent.handle_eviction();
        }
        entry.value
    }

    fn remove(&mut self, id: EntryId) -> Entry<T> {
        let entry = self.entries.remove(&id).expect("queues and holders name only live entries");
        self.by_key.remove(&entry.key);
        if let Some(address) =
            entry.address.filter(|address| self.by_address.get(address) == Some(&id))
        {
            self.by_address.remove(&address);
        }
        self.bytes -= entry.bytes;
        if let Some(user) = self.user_mut(&entry.key) {
            user.bytes -= entry.bytes;
            user.unpinned.remove(&id);
        }
        entry
    }
}
