//! Exactly where the last commits wrote.
//!
//! A map overstates that: it notes a tile of holes by its span, and compaction gives merged entries
//! their newest version. This record can show that a range was left alone all the same.
//!
//! It is in no snapshot and decides no command, so voters need not agree on it. Each write names the
//! array's one before. One that is missing here breaks that chain, and then the record shows nothing.

use std::collections::BTreeMap;

use saltpan_proto::directory::ArrayWrite;
use saltpan_proto::{ArrayId, Selection, Tile, Version};

use crate::arrays::Array;
use crate::budget::{StepBudget, TILE_STEPS};

/// About a megabyte.
pub(crate) const MAX_SHAPES: usize = 8192;
const MAX_SHAPES_PER_WRITE: usize = MAX_SHAPES / 8;

#[derive(Clone, Debug, Default)]
pub(crate) struct RecentWrites {
    writes: BTreeMap<(Version, ArrayId), Write>,
    shapes: usize,
}

#[derive(Clone, Debug)]
struct Write {
    previous: Version,
    shapes: Box<[Tile]>,
}

impl PartialEq for RecentWrites {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for RecentWrites {}

impl RecentWrites {
    /// Notes all of a commit's writes to an array, before they are made.
    pub fn note_commit(&mut self, version: Version, array: &Array, writes: &[&ArrayWrite]) {
        let grid = array.map.live.grid();
        let runs = writes.iter().flat_map(|it| &it.pieces).map(|it| grid.tile_of_run(it));
        if writes.iter().all(|it| it.appended_rows.is_none()) {
            let shapes = runs.chain(writes.iter().flat_map(|it| &it.tiles).cloned());
            self.insert((version, array.id), array.last_write, shapes);
        }
    }

    /// Notes a staging array that is about to be emptied into its `target`. It has no version yet.
    pub fn note_staged(&mut self, version: Version, staged: &Array, target: &Array) {
        let live = &staged.map.live;
        let runs = live.within(0..u64::MAX).map(|it| live.grid().tile_of_run(&it.piece()));
        let shapes = runs.chain(live.tiles().iter().map(|it| it.tile.clone()));
        self.insert((version, staged.id), target.last_write, shapes);
    }

    /// Makes what was [noted](Self::note_staged) of a staging array a write to its target.
    pub fn note_published(&mut self, staged: (Version, ArrayId), target: (Version, ArrayId)) {
        if let Some(write) = self.writes.remove(&staged) {
            self.shapes -= write.shapes.len();
            self.insert(target, write.previous, write.shapes.into_iter());
        }
    }

    /// Whether it is certain that no commit after `since` has written a selected byte.
    pub fn have_spared(
        &self,
        array: &Array,
        selection: &Selection,
        since: Version,
        budget: &StepBudget,
    ) -> bool {
        let (grid, mut version) = (array.map.live.grid(), array.last_write);
        let spares = |it| budget.try_spend(TILE_STEPS) && grid.selected(it, selection).is_empty();
        while version > since.max(array.last_append) {
            match self.writes.get(&(version, array.id)) {
                Some(it) if it.previous < version && it.shapes.iter().all(spares) => {
                    version = it.previous
                }
                _ => return false,
            }
        }
        version <= since
    }

    fn insert(
        &mut self,
        key: (Version, ArrayId),
        previous: Version,
        shapes: impl Iterator<Item = Tile>,
    ) {
        let shapes = Box::<[_]>::from_iter(shapes.take(MAX_SHAPES_PER_WRITE + 1));
        if !(1..=MAX_SHAPES_PER_WRITE).contains(&shapes.len()) {
            return;
        }
        self.shapes += shapes.len();
        let replaced = self.writes.insert(key, Write { previous, shapes });
        self.shapes -= replaced.map_or(0, |it| it.shapes.len());
        while self.shapes > MAX_SHAPES
            && let Some((_, oldest)) = self.writes.pop_first()
        {
            self.shapes -= oldest.shapes.len();
        }
    }
}
