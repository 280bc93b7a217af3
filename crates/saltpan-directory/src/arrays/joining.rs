//! Joining the tiles of a map that lie side by side into [mosaics](super::mosaic), after their commits.
//!
//! It moves no bytes, and changes nothing that a reader can see.

use std::ops::Range;

use itertools::Itertools;
use saltpan_proto::Version;

use super::live::LiveMap;
use super::mosaic::{MAX_MEMBERS, Member, adjoining};
use super::tiles::{self, TileSegment};
use super::unjoined::Unjoined;

/// A map with fewer tiles takes too little memory for this to matter.
const MANY_TILES: usize = 1024;
/// A pass starts once so many entries are new.
const LEAST_NEW_ENTRIES: usize = 64;
/// One log entry looks at about so many entries, and so many of their members.
const ENTRIES_AT_ONCE: usize = 2048;
const MEMBERS_AT_ONCE: usize = 64 * MAX_MEMBERS;

impl LiveMap {
    pub fn is_joining(&self) -> bool {
        !self.unjoined.pass.is_empty()
    }

    pub fn has_tiles_to_join(&self) -> bool {
        self.is_joining()
            || (self.unjoined.count >= LEAST_NEW_ENTRIES && self.tile_count() >= MANY_TILES)
    }

    /// Takes a pass one log entry further. An entry has one birth, so tiles are joined only if no
    /// version `is_kept` between their births. Those that must wait for that are left to the next pass.
    pub(super) fn join_tiles(&mut self, is_kept: impl Fn(Range<Version>) -> bool) {
        if !self.is_joining() {
            self.unjoined = Unjoined { pass: self.unjoined.starts.clone(), ..Unjoined::default() };
        }
        let (mut entries, mut members) = (Vec::<TileSegment>::new(), 0);
        for entry in tiles::starting_in(self.tiles(), self.unjoined.pass.clone()) {
            if entries.len() == ENTRIES_AT_ONCE || members >= MEMBERS_AT_ONCE {
                break;
            }
            members += entry.count();
            entries.push(entry.clone());
        }
        let has_more = entries.len() == ENTRIES_AT_ONCE || members >= MEMBERS_AT_ONCE;
        let next = entries.last().filter(|_| has_more).map(|it| it.tile.span.start + 1);
        self.unjoined.pass.start = next.unwrap_or(self.unjoined.pass.end);

        let (grid, unjoined) = (self.grid().clone(), &mut self.unjoined);
        let may_join = |places: Range<usize>| {
            let some = &entries[places];
            if some.iter().any(|it| it.external_len() > 0) {
                return false;
            }
            let births = some.iter().map(|it| it.born).minmax().into_option();
            let must_wait = births.is_some_and(|(first, last)| is_kept(first..last));
            let ends = some.first().into_iter().chain(some.last()).filter(|_| must_wait);
            ends.for_each(|it| unjoined.note(it.tile.span.start));
            !must_wait
        };
        let all = adjoining(&grid, entries.iter().map(|it| (&it.tile, it.count())), may_join);
        for joined in all.into_iter().filter(|it| it.places.len() > 1) {
            let some = &entries[joined.places];
            let members = Vec::from_iter(some.iter().flat_map(|entry| {
                entry
                    .members()
                    .map(|it| Member { written: it.written.or(Some(entry.written)), ..it })
            }));
            let last =
                |of: fn(&TileSegment) -> Version| some.iter().map(of).max().unwrap_or_default();
            let (born, written) = (last(|it| it.born), last(|it| it.written));
            self.replace(
                some,
                TileSegment::of_members(&grid, joined.shape, &members, born, written),
            );
        }
    }
}
