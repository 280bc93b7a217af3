//! The exact shapes of the pool's last writes, in bounded memory.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::proto::{ArrayId, Tile, Version};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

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
    /// One that lacks the writes up to `forgotten`.
    pub fn after(forgotten: Version) -> Self {
        Self { forgotten, ..Self::default() }
    }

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
            if own.shapes.capacity() > 2 * own.shapes.len() {
                own.shapes.shrink_to(own.shapes.len() / 2 * 3);
            }
        });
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
