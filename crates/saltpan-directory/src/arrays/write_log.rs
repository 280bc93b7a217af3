//! The exact shapes of the pool's last writes, in bounded memory.

use std::collections::VecDeque;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use saltpan_proto::{ArrayId, Source, Tile, Version};
use serde::{Deserialize, Serialize};

use crate::footprint::trim_capacity;

/// Each takes 48 bytes.
const MAX_SHAPES: usize = 16 << 10;
/// So one busy array does not push the others' writes out.
const MAX_SHAPES_PER_ARRAY: usize = MAX_SHAPES / 4;

/// The oldest writes go first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct WriteLog {
    by_array: OrdMap<ArrayId, Arc<Writes>>,
    /// Each of those arrays, after the version of its first write.
    by_age: OrdSet<(Version, ArrayId)>,
    shapes: usize,
    /// The other arrays have had no write since this version.
    forgotten: Version,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Writes {
    /// Oldest first.
    shapes: VecDeque<(Version, [u64; 5])>,
    /// The last version of which a write may be missing.
    forgotten: Version,
}

impl WriteLog {
    /// Adds writes that are no older than any before them.
    pub fn extend<'a>(&mut self, id: ArrayId, writes: impl Iterator<Item = &'a (Version, Tile)>) {
        let mut writes = writes.peekable();
        if writes.peek().is_none() {
            return;
        }
        self.update(id, |own| {
            for (version, tile) in writes {
                if own.shapes.len() >= MAX_SHAPES_PER_ARRAY {
                    own.forget_oldest();
                }
                own.shapes.push_back((*version, tile.shape()));
            }
        });
        while self.shapes > MAX_SHAPES
            && let Some(&(version, oldest)) = self.by_age.get_min()
        {
            self.forget_through(oldest, version);
        }
    }

    /// From now on it makes no claim to have an array's writes up to `version`.
    pub fn forget_through(&mut self, id: ArrayId, version: Version) {
        self.update(id, |own| {
            while own.shapes.front().is_some_and(|it| it.0 <= version) {
                own.forget_oldest();
            }
            own.forgotten = own.forgotten.max(version);
            trim_capacity(&mut own.shapes);
        });
    }

    /// Whether a write after `since` `matches`. `None` if none does, but some may be missing.
    pub fn has(
        &self,
        id: ArrayId,
        since: Version,
        matches: impl Fn(&Tile) -> bool,
    ) -> Option<bool> {
        let Some(own) = self.by_array.get(&id) else {
            return (self.forgotten <= since).then_some(false);
        };
        let mut later = own.shapes.iter().rev().take_while(|it| it.0 > since);
        let is_found = later.any(|it| matches(&Tile::of_shape(it.1, Source::Hole)));
        (is_found || own.forgotten <= since).then_some(is_found)
    }

    fn update(&mut self, id: ArrayId, change: impl FnOnce(&mut Writes)) {
        let empty = || Arc::new(Writes { shapes: VecDeque::new(), forgotten: self.forgotten });
        let own = Arc::make_mut(self.by_array.entry(id).or_insert_with(empty));
        self.shapes -= own.shapes.len();
        if let Some(&(first, _)) = own.shapes.front() {
            self.by_age.remove(&(first, id));
        }
        change(own);
        self.shapes += own.shapes.len();
        if let Some(&(first, _)) = own.shapes.front() {
            self.by_age.insert((first, id));
        } else {
            self.forgotten = self.forgotten.max(own.forgotten);
            self.by_array.remove(&id);
        }
    }
}

impl Writes {
    fn forget_oldest(&mut self) {
        if let Some((version, _)) = self.shapes.pop_front() {
            self.forgotten = self.forgotten.max(version);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stays_bounded_and_denies_no_write_that_it_has_dropped() {
        for arrays in [1, 5, 1000, 40_000] {
            let mut log = WriteLog::default();
            for at in 1..40_000 {
                let tile = Tile::of_shape([at, at + 1, 0, 0, 0], Source::Hole);
                log.extend(ArrayId(at % arrays), [(Version(at), tile)].iter());
            }
            assert!(log.by_array.values().map(|it| it.shapes.len()).sum::<usize>() <= MAX_SHAPES);
            let has = |at: u64, start| {
                log.has(ArrayId(at % arrays), Version(at - 1), |it| it.span.start == start)
            };
            assert!((1..40_000).step_by(97).all(|at| has(at, at) != Some(false)));
            assert_eq!(
                [has(1, 1), has(39_000, 39_000), has(39_000, 0)],
                [None, Some(true), Some(false)]
            );
        }
    }
}
