//! Where idle blocks wait, ordered so that the one to evict is found quickly.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use saltpan_proto::BLOCK_BYTES;

use crate::block::EntryId;
use crate::course::{Course, Direction, TrackId};
use crate::track::{Track, Worth};

/// How many closed ranges are remembered, so that a repeated transaction is recognised.
const MAX_CLOSED_TRACKS: usize = 128;
/// Choosing a victim looks at every track.
const MAX_TRACKS: usize = 1024;

/// Where a block waits while nobody holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shelf {
    Dead,
    Guest {
        until: Duration,
    },
    /// Small and random reads, which foretell nothing: least recently used.
    Loose {
        used_at: Duration,
    },
    Track {
        track: TrackId,
        tick: u64,
        copied: bool,
    },
}

#[derive(Default)]
pub(crate) struct Shelves {
    dead: BTreeSet<EntryId>,
    /// With their sizes.
    guests: BTreeMap<(Duration, EntryId), u64>,
    /// The size of those that are wanted until `guests_counted_at` or later.
    guest_bytes: u64,
    guests_counted_at: Duration,
    loose: BTreeSet<(Duration, EntryId)>,
    loose_bytes: u64,
    tracks: BTreeMap<TrackId, Track>,
    next_track: u64,
}

impl Shelves {
    pub fn put(&mut self, id: EntryId, shelf: Shelf, bytes: u64) {
        match shelf {
            Shelf::Dead => self.dead.insert(id),
            Shelf::Guest { until } => {
                self.guest_bytes += if until >= self.guests_counted_at { bytes } else { 0 };
                self.guests.insert((until, id), bytes).is_none()
            }
            Shelf::Loose { used_at } => {
                self.loose_bytes += bytes;
                self.loose.insert((used_at, id))
            }
            Shelf::Track { track, tick, copied } => match self.tracks.get_mut(&track) {
                Some(track) => track.idle_set(copied).insert((tick, id)),
                None => self.dead.insert(id),
            },
        };
    }

    /// Undoes a `put` with the same arguments.
    pub fn take(&mut self, id: EntryId, shelf: Shelf, bytes: u64) {
        match shelf {
            Shelf::Dead => self.dead.remove(&id),
            Shelf::Guest { until } => {
                self.guest_bytes -= if until >= self.guests_counted_at { bytes } else { 0 };
                self.guests.remove(&(until, id)).is_some()
            }
            Shelf::Loose { used_at } => {
                self.loose_bytes -= bytes;
                self.loose.remove(&(used_at, id))
            }
            Shelf::Track { track, tick, copied } => match self.tracks.get_mut(&track) {
                Some(track) => track.idle_set(copied).remove(&(tick, id)),
                None => self.dead.remove(&id),
            },
        };
    }

    /// The least valuable block. Loose blocks are safe from sweeps up to `loose_share_bytes`.
    pub fn victim(&self, now: Duration, loose_share_bytes: u64) -> Option<(Worth, EntryId)> {
        let dead = self.dead.first().map(|&id| (Worth::Dead, id));
        let guest = || self.guests.keys().next().map(|&(until, id)| (Worth::Guest(until), id));
        dead.or_else(guest).or_else(|| self.own_victim(now, loose_share_bytes))
    }

    /// The idle blocks that nobody expects to use, or that have a copy.
    pub fn cheap(&self, now: Duration) -> impl Iterator<Item = EntryId> {
        let guests = self.guests.keys().map(|&(_, id)| id);
        let on_tracks = self.tracks.values().flat_map(move |track| track.cheap(now));
        self.dead.iter().copied().chain(guests).chain(on_tracks)
    }

    /// A few of the idle blocks that nobody expects to use, from each place where they wait.
    pub fn spent_samples(&self, now: Duration) -> impl Iterator<Item = EntryId> {
        let on_tracks = self.tracks.values().flat_map(move |track| track.spent(now));
        both_ends(self.dead.iter().copied()).chain(on_tracks.flat_map(both_ends))
    }

    /// The block that a new guest would displace: never one that somebody expects to use.
    pub fn victim_for_guest(&self, now: Duration, loose_share_bytes: u64) -> Option<EntryId> {
        match self.victim(now, loose_share_bytes)? {
            (Worth::Dead, id) => Some(id),
            (Worth::Guest(until), id) if until <= now => Some(id),
            _ => match self.own_victim(now, loose_share_bytes)? {
                (Worth::Spent(_), id) => Some(id),
                _ => None,
            },
        }
    }

    fn own_victim(&self, now: Duration, loose_share_bytes: u64) -> Option<(Worth, EntryId)> {
        let loose = self.loose.first().map(|&(used_at, id)| {
            let over_share = self.loose_bytes > loose_share_bytes;
            (if over_share { Worth::Spent(used_at) } else { Worth::Imminent }, id)
        });
        self.tracks.values().filter_map(|track| track.victim(now)).chain(loose).min()
    }

    /// The memory of the guests that are still wanted.
    pub fn guest_bytes(&mut self, now: Duration) -> u64 {
        if now > self.guests_counted_at {
            let lapsed = (self.guests_counted_at, EntryId::FIRST)..(now, EntryId::FIRST);
            self.guest_bytes -= self.guests.range(lapsed).map(|(_, bytes)| bytes).sum::<u64>();
            self.guests_counted_at = now;
        }
        self.guest_bytes
    }

    /// The memory that would hold everything that is expected to be used again.
    pub fn working_set_bytes(&self, now: Duration) -> u64 {
        let blocks = self.tracks.values().map(|track| track.course.working_set_blocks(now));
        blocks.fold(0, u64::saturating_add).saturating_mul(BLOCK_BYTES)
    }

    pub fn track(&self, track: TrackId) -> Option<&Track> {
        self.tracks.get(&track)
    }

    pub fn track_mut(&mut self, track: TrackId) -> Option<&mut Track> {
        self.tracks.get_mut(&track)
    }

    /// Takes up the closed track of this identity, or makes a new one. The caller opens it.
    pub fn find_track(
        &mut self,
        identity: u64,
        direction: Direction,
        blocks: u64,
    ) -> Option<TrackId> {
        let resumed = self.tracks.iter().find(|(_, track)| {
            let course = &track.course;
            track.identity == identity && course.direction() == direction && !course.is_open()
        });
        if let Some((&id, _)) = resumed {
            return Some(id);
        } else if self.tracks.len() >= MAX_TRACKS {
            return None;
        }
        let id = TrackId(self.next_track);
        self.next_track += 1;
        self.tracks.insert(id, Track::new(identity, Course::new(direction, blocks)));
        Some(id)
    }

    /// The closed track that was idle longest, if too many are remembered.
    pub fn surplus_track(&self) -> Option<TrackId> {
        let closed = || self.tracks.iter().filter(|(_, track)| !track.course.is_open());
        let oldest = || closed().min_by_key(|(_, track)| track.course.visited_at());
        (closed().count() > MAX_CLOSED_TRACKS).then(oldest).flatten().map(|(&id, _)| id)
    }

    /// Forgets a track. Its blocks stay cached, first in line to go.
    pub fn dissolve(&mut self, track: TrackId) {
        self.dead.extend(self.tracks.remove(&track).into_iter().flat_map(Track::into_idle));
    }
}

/// The oldest few, and then the newest few.
fn both_ends(
    ids: impl DoubleEndedIterator<Item = EntryId> + Clone,
) -> impl Iterator<Item = EntryId> {
    const FEW: usize = 6;
    ids.clone().take(FEW).chain(ids.rev().take(FEW))
}
