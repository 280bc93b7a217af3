//! Whether a range has been written since a version: yes, no, or no longer known.
//!
//! A map never understates when its bytes were written, but may overstate it. It notes a tile of holes
//! by its span, and compaction gives merged entries their newest version. So recent writes are kept
//! exactly, and for older ones the map is believed only where it is known not to overstate.
//!
//! None of this decides a command.

use imbl::OrdMap;
use saltpan_proto::{ArrayId, Selection, Source, Tile, Version};
use serde::{Deserialize, Serialize};

use super::array::Array;
use super::segment::Segment;
use super::stamps::{Notes, Overstated, Stamp};
use super::write_log::WriteLog;
use crate::budget::StepBudget;
use crate::index::spans::intersection;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WriteHistory {
    writes: WriteLog,
    /// Those that made holes, again. They are fewer, so this goes further back.
    holes: WriteLog,
    overstated: OrdMap<ArrayId, Overstated>,
    /// Up to this version nothing was noted, so any stamp may be too late.
    unnoted: Version,
}

impl WriteHistory {
    /// Takes the notes out of an array's maps.
    pub(super) fn take_from(&mut self, array: &mut Array) {
        let all = [array.map.notes.take(), array.overlay.notes.take()].into_iter().flatten();
        // Nobody can wait for a staging array.
        for notes in all.filter(|_| array.target.is_none()) {
            let Notes { writes, overstated, emptied } = *notes;
            self.writes.extend(array.id, writes.iter());
            self.holes.extend(array.id, writes.iter().filter(|it| it.1.source == Source::Hole));
            emptied.into_iter().for_each(|version| self.holes.forget_through(array.id, version));
            if overstated != Overstated::default() {
                let known = self.overstated.entry(array.id).or_default();
                known.add_holes(overstated.holes);
                known.add_merged(overstated.merged);
            }
        }
    }

    pub(super) fn remove(&mut self, id: ArrayId) {
        self.overstated.remove(&id);
    }

    /// Whether a selected byte was mapped by a write after `since`. `None` if that cannot be told.
    pub fn is_written_since(
        &self,
        array: &Array,
        selection: &Selection,
        since: Version,
        budget: &StepBudget,
    ) -> Option<bool> {
        let (grid, span) = (array.map.live.grid(), selection.span());
        let meets = |it: &Tile| {
            !intersection(&it.span, &span).is_empty() && !grid.selected(it, selection).is_empty()
        };
        if let Some(answer) = self.writes.has(array.id, since, meets) {
            return Some(answer);
        }
        let has_new_holes = self.holes.has(array.id, since, meets);
        if has_new_holes == Some(true) {
            return has_new_holes;
        }
        let overstated = self.overstated(array.id);
        let (is_whole, mut is_unsure) = (selection.len() == array.spec.bytes(), false);
        for stamp in array.stamps_after(since, selection, budget) {
            if (is_whole && array.last_write > since) || overstated.confirms(stamp, since) {
                return Some(true);
            }
            is_unsure |= !matches!(stamp, Stamp::Hole(_)) || has_new_holes.is_none();
        }
        (!is_unsure && !budget.is_spent()).then_some(false)
    }

    /// Whether all of one run of an array's map was written after `since`, or none. `None` if that cannot be told.
    pub fn is_run_after(&self, id: ArrayId, run: &Segment, since: Version) -> Option<bool> {
        if run.written <= since {
            return Some(false);
        }
        self.overstated(id).confirms(Stamp::of_entry(run.born, run.written), since).then_some(true)
    }

    fn overstated(&self, id: ArrayId) -> Overstated {
        let mut overstated = self.overstated.get(&id).cloned().unwrap_or_default();
        overstated.add_holes(self.unnoted);
        overstated.add_merged(Version(1)..self.unnoted);
        overstated
    }
}
