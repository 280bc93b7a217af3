//! Runs of free pages, merged with their neighbours and handed out by best fit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Default)]
pub struct FreeList {
    ends_by_start: BTreeMap<u32, u32>,
    /// Each run's length and start.
    by_length: BTreeSet<(u32, u32)>,
    pages: u64,
}

impl FreeList {
    pub fn pages(&self) -> u64 {
        self.pages
    }

    pub fn give(&mut self, mut run: Range<u32>) {
        if run.is_empty() {
            return;
        }
        if let Some((&start, &end)) = self.ends_by_start.range(..run.start).next_back()
            && end == run.start
        {
            self.remove(start..end);
            run.start = start;
        }
        if let Some(&end) = self.ends_by_start.get(&run.end) {
            self.remove(run.end..end);
            run.end = end;
        }
        self.ends_by_start.insert(run.start, run.end);
        self.by_length.insert((run.end - run.start, run.start));
        self.pages += u64::from(run.end - run.start);
    }

    /// Takes up to `most` pages from the start of the shortest run that has `least`.
    pub fn take(&mut self, least: u32, most: u32) -> Option<Range<u32>> {
        let &(length, start) = self.by_length.range((least, 0)..).next()?;
        let cut = start + length.min(most);
        self.remove(start..start + length);
        self.give(cut..start + length);
        Some(start..cut)
    }

    /// Takes up to `most` pages from the end of the last run.
    pub fn take_last(&mut self, most: u32) -> Option<Range<u32>> {
        let (&start, &end) = self.ends_by_start.last_key_value()?;
        let cut = end.saturating_sub(most).max(start);
        self.remove(start..end);
        self.give(start..cut);
        Some(cut..end)
    }

    fn remove(&mut self, run: Range<u32>) {
        self.ends_by_start.remove(&run.start);
        self.by_length.remove(&(run.end - run.start, run.start));
        self.pages -= u64::from(run.end - run.start);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn runs_never_overlap_and_merge_back_into_one(steps in prop::collection::vec((0..3, 1..60u32), 0..200)) {
            let (mut list, mut taken) = (FreeList::default(), Vec::<Range<u32>>::new());
            list.give(0..1000);
            for (step, size) in steps {
                let run = match step {
                    0 => list.take(size, size + 5).inspect(|run| assert!(run.len() >= size as usize)),
                    1 => list.take_last(size),
                    _ if taken.is_empty() => None,
                    _ => {
                        list.give(taken.swap_remove(size as usize % taken.len()));
                        None
                    }
                };
                if let Some(run) = run {
                    prop_assert!(taken.iter().all(|other| other.end <= run.start || run.end <= other.start));
                    taken.push(run);
                }
            }
            taken.into_iter().for_each(|run| list.give(run));
            prop_assert_eq!(list.take(1000, 1000), Some(0..1000));
            prop_assert_eq!(list.pages(), 0);
        }
    }
}
