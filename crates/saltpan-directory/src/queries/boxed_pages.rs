//! Maps by box. Every tile of a job's step has about the same span, so a page of any bytes of that step
//! lists them all. A range among many tiles gets a page of its own instead, with those that it meets.

use saltpan_proto::directory::MapPage;
use saltpan_proto::{Selection, Source, Version};

use crate::arrays::MapAt;
use crate::budget::StepBudget;

/// Up to this many tiles in a range's span are cheap to fetch, and its node keeps them for other ranges.
const FEW_TILES: usize = 256;
/// A range whose search takes longer meets so many tiles that it may as well fetch them all.
const MAX_SEARCH_STEPS: u64 = 32 << 10;
/// The entries and extents in the boxed pages of one answer.
const MAX_ITEMS: usize = 16 << 10;

/// What one answer has given so far.
#[derive(Default)]
pub(super) struct BoxedPages {
    items: usize,
    /// A range among many tiles has got none, since this was last taken.
    pub has_left_out: bool,
}

impl BoxedPages {
    /// `None` if the range needs an ordinary page. They take at most half of the budget.
    pub fn page(
        &mut self,
        (map, as_of): (&MapAt, Version),
        selection: &Selection,
        budget: &StepBudget,
        add_series: impl FnOnce(MapPage) -> MapPage,
    ) -> Option<MapPage> {
        let mut layers = map.layers();
        let is_crowded =
            layers.any(|((_, it), from)| it.has_more_tiles(from, &selection.span(), FEW_TILES));
        is_crowded.then_some(())?;
        let page = self.search((map, as_of), selection, budget).map(add_series);
        match &page {
            Some(page) => {
                let extents: usize = page.series.iter().map(|it| it.count() as usize).sum();
                self.items += page.entries() + extents;
            }
            None => self.has_left_out = true,
        }
        page
    }

    fn search(
        &self,
        (map, as_of): (&MapAt, Version),
        selection: &Selection,
        budget: &StepBudget,
    ) -> Option<MapPage> {
        (self.items < MAX_ITEMS && budget.used() + 2 * MAX_SEARCH_STEPS < budget.left())
            .then_some(())?;
        let range = map.array.0.map.live.grid().tile_of(selection, Source::Hole)?;
        let trial = StepBudget::of_steps(MAX_SEARCH_STEPS);
        let page = map.boxed_page(&range, selection, as_of, &trial);
        budget.try_spend(MAX_SEARCH_STEPS - trial.left());
        page
    }
}
