//! The index of cached blocks, and the rules for admitting and evicting them.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use saltpan_proto::BLOCK_BYTES;

use crate::block::{Claim, EntryId, Key, Place, Purpose};
use crate::course::{Course, Direction, TrackId};
use crate::shelves::{Shelf, Shelves};
use crate::track::Worth;

/// Small and random reads may keep this fraction of the cache from sweeps.
const LOOSE_SHARE: u64 = 32;
/// See [`Cache::has_room_for_copy`]. Larger nodes have larger windows.
const FLOAT_SHARE: u64 = 64;
const FLOAT_BLOCKS: RangeInclusive<u64> = 8..=256;
/// How many blocks [`Cache::evict_lookalike`] looks at.
const MAX_LOOKALIKES: usize = 64;

struct Entry<T> {
    key: Key,
    place: Option<Place>,
    bytes: u64,
    holders: u32,
    shelf: Shelf,
    value: T,
}

/// Blocks by key, each with a value that stands for its memory. A held block is never evicted.
pub struct Cache<T> {
    capacity_bytes: u64,
    bytes: u64,
    entries: HashMap<EntryId, Entry<T>>,
    by_key: HashMap<Key, EntryId>,
    by_place: HashMap<Place, EntryId>,
    shelves: Shelves,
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
            by_place: HashMap::new(),
            shelves: Shelves::default(),
            next_entry: 0,
        }
    }

    /// The memory of all its blocks.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Changes its size. Call [`poll_surplus`](Self::poll_surplus) until it is within it.
    pub fn set_capacity(&mut self, capacity_bytes: u64) {
        self.capacity_bytes = capacity_bytes;
    }

    /// Evicts one block if the cache is over its size.
    pub fn poll_surplus(&mut self, now: Duration) -> Option<T> {
        let (worth, id) = (self.bytes > self.capacity_bytes).then(|| self.victim(now))??;
        Some(self.evict(worth, id))
    }

    /// Starts following a range of `blocks` blocks. What was learnt from earlier ranges of the same
    /// `identity` carries over. None if too many are open: its blocks are then loose.
    pub fn open_track(
        &mut self,
        now: Duration,
        identity: u64,
        direction: Direction,
        blocks: u64,
        sweeps: u32,
    ) -> Option<TrackId> {
        let id = self.shelves.find_track(identity, direction, blocks)?;
        self.shelves.track_mut(id)?.open(now, sweeps);
        Some(id)
    }

    /// The range's transaction is over.
    pub fn close_track(&mut self, now: Duration, track: TrackId) {
        if let Some(track) = self.shelves.track_mut(track) {
            track.course.close(now);
        }
        if let Some(surplus) = self.shelves.surplus_track() {
            self.shelves.dissolve(surplus);
        }
    }

    /// The range's bytes can never be read again: a temporary, or writes that were aborted.
    pub fn discard_track(&mut self, track: TrackId) {
        self.shelves.dissolve(track);
    }

    /// What is known of a range's walk.
    pub fn course(&self, track: TrackId) -> Option<&Course> {
        self.shelves.track(track).map(|track| &track.course)
    }

    /// Whether the range has just lost a block that it was expected to use, so that copying its next
    /// one into the cache would most likely be wasted.
    pub fn is_full_for(&self, track: TrackId) -> bool {
        self.shelves.track(track).is_none_or(|track| track.is_full())
    }

    /// Notes that a program reached a block of a range, cached or not.
    pub fn visit(&mut self, now: Duration, track: TrackId, block: u64, content: u128) -> Purpose {
        match self.shelves.track_mut(track) {
            Some(found) => Purpose::Pass { track, tick: found.course.visit(now, block, content) },
            None => Purpose::Loose,
        }
    }

    /// Holds a block until [`release`](Self::release), if it is cached.
    pub fn hold(&mut self, now: Duration, key: &Key, purpose: Purpose) -> Option<(EntryId, &T)> {
        let id = *self.by_key.get(key)?;
        let shelf = self.next_shelf(now, self.entries.get(&id)?.shelf, purpose);
        let entry = self.entries.get_mut(&id)?;
        if entry.holders == 0 {
            self.shelves.take(id, entry.shelf, entry.bytes);
        }
        entry.holders += 1;
        entry.shelf = shelf;
        Some((id, &entry.value))
    }

    /// Adds a hold on a block that is held already.
    pub fn hold_again(&mut self, id: EntryId) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.holders += 1;
        }
    }

    /// The newest block that was cached at a place.
    pub fn at_place(&self, place: &Place) -> Option<(&Key, &T)> {
        let entry = self.entries.get(self.by_place.get(place)?)?;
        Some((&entry.key, &entry.value))
    }

    /// Whether a compressed copy would fit, and leave some whole blocks that cost little to lose.
    /// Windows swell and shrink, and without those they would push the copies out again.
    pub fn has_room_for_copy(&self, now: Duration) -> bool {
        let free_blocks = self.capacity_bytes.saturating_sub(self.bytes) / BLOCK_BYTES;
        let share = self.capacity_bytes / FLOAT_SHARE / BLOCK_BYTES;
        let float_blocks = share.clamp(*FLOAT_BLOCKS.start(), *FLOAT_BLOCKS.end());
        let wanted = float_blocks.saturating_sub(free_blocks) as usize;
        self.shelves.cheap(now).take(wanted).count() == wanted
    }

    /// If a new block of `bytes` needs room, and the next to go is not just like it: evicts the most
    /// similar of the blocks that have no foreseen use, so that its memory can be reused.
    pub fn evict_lookalike(
        &mut self,
        now: Duration,
        bytes: u64,
        misfit: impl Fn(&T) -> Option<u64>,
    ) -> Option<T> {
        let misfit = |id| misfit(&self.entries.get(&id)?.value);
        if self.bytes + bytes <= self.capacity_bytes || misfit(self.victim(now)?.1) == Some(0) {
            return None;
        }
        let candidates = self.shelves.spent_samples(now).take(MAX_LOOKALIKES);
        let (_, id) =
            candidates.filter_map(|id| Some((misfit(id)?, id))).min_by_key(|&(by, _)| by)?;
        Some(self.evict(Worth::Dead, id))
    }

    /// Evicts what a new block of `bytes` is entitled to displace, into `evicted`. Returns whether
    /// the block may now be inserted.
    pub fn make_room(
        &mut self,
        now: Duration,
        bytes: u64,
        (purpose, claim): (Purpose, Claim),
        evicted: &mut Vec<T>,
    ) -> bool {
        while self.bytes + bytes > self.capacity_bytes {
            let victim = match purpose {
                Purpose::Guest(_) => {
                    let id = self.shelves.victim_for_guest(now, self.loose_share_bytes());
                    id.map(|id| (Worth::Dead, id))
                }
                _ => self.victim(now).filter(|&(worth, _)| self.outranks(purpose, claim, worth)),
            };
            let Some((worth, id)) = victim else { return claim == Claim::Owed };
            evicted.push(self.evict(worth, id));
        }
        true
    }

    /// Adds a block whose key is not cached, held once.
    pub fn insert(
        &mut self,
        now: Duration,
        (key, place): (Key, Option<Place>),
        bytes: u64,
        purpose: Purpose,
        value: T,
    ) -> EntryId {
        let id = EntryId(self.next_entry);
        self.next_entry += 1;
        if let Some(place) = place {
            self.supersede(&place, None);
            self.by_place.insert(place, id);
        }
        let shelf = self.next_shelf(now, Shelf::Dead, purpose);
        self.entries.insert(id, Entry { key, place, bytes, holders: 1, shelf, value });
        self.by_key.insert(key, id);
        self.bytes += bytes;
        id
    }

    /// Undoes one hold. If that was the last and `keep` is false, the block is removed.
    pub fn release(&mut self, id: EntryId, keep: bool) -> Option<T> {
        let entry = self.entries.get_mut(&id)?;
        entry.holders -= 1;
        match entry.holders {
            0 if keep => self.shelves.put(id, entry.shelf, entry.bytes),
            0 => return Some(self.remove(id).value),
            _ => {}
        }
        None
    }

    /// The block at this place was overwritten, so it goes first, unless a range other than
    /// `writer` is still reading that version.
    pub fn supersede(&mut self, place: &Place, writer: Option<TrackId>) {
        let Some(&id) = self.by_place.get(place) else { return };
        let still_read = match self.entries.get(&id).map(|entry| entry.shelf) {
            Some(Shelf::Track { track, .. }) if Some(track) != writer => self.is_reading(track),
            _ => false,
        };
        if !still_read {
            self.mark_dead(id);
        }
    }

    /// Nobody will ask for this block again.
    pub fn mark_dead(&mut self, id: EntryId) {
        self.reshelve(id, |_| Shelf::Dead);
    }

    /// A nearer tier now has this block, or it would fit in less room. Either makes it cheaper to
    /// lose than its neighbours.
    pub fn mark_copied(&mut self, id: EntryId) {
        self.reshelve(id, |shelf| match shelf {
            Shelf::Track { track, tick, .. } => Shelf::Track { track, tick, copied: true },
            other => other,
        });
    }

    /// Whether what is expected to be used again comes near to filling the cache, or beyond.
    pub fn is_oversubscribed(&self, now: Duration) -> bool {
        self.shelves.working_set_bytes(now) > self.capacity_bytes - self.capacity_bytes / 8
    }

    /// How much more it could keep for peers.
    pub fn spare_bytes(&mut self, now: Duration) -> u64 {
        let wanted =
            self.shelves.working_set_bytes(now).saturating_add(self.shelves.guest_bytes(now));
        (self.capacity_bytes - self.loose_share_bytes()).saturating_sub(wanted)
    }

    fn loose_share_bytes(&self) -> u64 {
        self.capacity_bytes / LOOSE_SHARE
    }

    fn victim(&self, now: Duration) -> Option<(Worth, EntryId)> {
        self.shelves.victim(now, self.loose_share_bytes())
    }

    fn outranks(&self, purpose: Purpose, claim: Claim, worth: Worth) -> bool {
        match (claim, worth) {
            (Claim::Owed | Claim::Demand, _) => true,
            (_, Worth::Dead | Worth::Guest(_) | Worth::Spent(_)) => true,
            (Claim::Copy, Worth::Copied(_)) => true,
            (
                Claim::Ahead(ticks),
                Worth::Copied(Reverse(wait)) | Worth::Expected(Reverse(wait)),
            ) => match purpose {
                Purpose::Pass { track, .. } => {
                    self.course(track).is_none_or(|course| course.duration_of(ticks) <= wait)
                }
                _ => false,
            },
            _ => false,
        }
    }

    fn is_reading(&self, track: TrackId) -> bool {
        self.course(track)
            .is_some_and(|course| course.is_open() && course.direction() == Direction::Reading)
    }

    /// Where a block belongs after a use. A passer-by does not take it from a range that sweeps it.
    fn next_shelf(&self, now: Duration, old: Shelf, purpose: Purpose) -> Shelf {
        let (copied, swept) = match old {
            Shelf::Track { track, tick, copied } => {
                let expected = |course: &Course| course.expected(now).contains(&tick);
                (copied, self.is_reading(track) && self.course(track).is_some_and(expected))
            }
            _ => (false, false),
        };
        match purpose {
            Purpose::Guest(stay) => Shelf::Guest { until: now.saturating_add(stay) },
            Purpose::Loose if swept => old,
            Purpose::Loose => Shelf::Loose { used_at: now },
            Purpose::Pass { track, tick } => {
                let own = matches!(old, Shelf::Track { track: owner, .. } if owner == track);
                let takes_over = own || !swept || self.course(track).is_some_and(Course::repeats);
                if takes_over { Shelf::Track { track, tick, copied } } else { old }
            }
        }
    }

    fn reshelve(&mut self, id: EntryId, change: impl FnOnce(Shelf) -> Shelf) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let shelf = change(entry.shelf);
        if entry.holders == 0 {
            self.shelves.take(id, entry.shelf, entry.bytes);
            self.shelves.put(id, shelf, entry.bytes);
        }
        entry.shelf = shelf;
    }

    fn evict(&mut self, worth: Worth, id: EntryId) -> T {
        let entry = self.remove(id);
        self.shelves.take(id, entry.shelf, entry.bytes);
        if let Shelf::Track { track, .. } = entry.shelf
            && !matches!(worth, Worth::Dead | Worth::Spent(_) | Worth::Copied(_))
            && let Some(track) = self.shelves.track_mut(track)
        {
            track.handle_overflow();
        }
        entry.value
    }

    fn remove(&mut self, id: EntryId) -> Entry<T> {
        let entry = self.entries.remove(&id).expect("shelves and holders name only live entries");
        self.by_key.remove(&entry.key);
        if let Some(place) = entry.place.filter(|place| self.by_place.get(place) == Some(&id)) {
            self.by_place.remove(&place);
        }
        self.bytes -= entry.bytes;
        entry
    }
}
