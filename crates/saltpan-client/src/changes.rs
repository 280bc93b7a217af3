//! Finds the pages that a program changed, with no help from the page tables.
//!
//! Shared memory cannot be write-protected through userfaultfd on older kernels, and a fault for
//! each page would cost far more than hashing it. So pages are hashed before the program gets them
//! and again once it has lost them.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::LazyLock;

use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};
use twox_hash::XxHash3_128;

use crate::blank::Blank;

const PAGE: usize = PAGE_BYTES as usize;

/// Each run costs an entry in the directory, so more than this many in a block are stored as one.
const MAX_RUNS: usize = 32;

/// If the first so many pages have changed, and every so-manyth after them, the rest are not hashed.
const SAMPLE_PAGES: usize = 15;

/// Random, so that no data can be prepared to collide.
static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(0));

/// What the node has for some bytes.
pub(crate) enum Baseline {
    /// Nothing, so they hold this.
    Blank(Blank),
    Hashes(Box<[u128]>),
}

impl Baseline {
    pub(crate) fn of(bytes: &[u8]) -> Self {
        Self::Hashes(bytes.chunks(PAGE).map(hash).collect())
    }

    /// Tells whether a page has changed, given its number. The first page must come first.
    fn comparer(&self) -> impl FnMut(usize, &[u8]) -> bool {
        let mut blank_page = [0; PAGE];
        move |nth, page| match self {
            Self::Blank(blank) => {
                if nth == 0 || !blank.repeats_after(PAGE_BYTES) {
                    blank.shifted((nth * PAGE) as i64).paint(&mut blank_page);
                }
                *page != blank_page[..page.len()]
            }
            Self::Hashes(before) => hash(page) != before[nth],
        }
    }

    /// Whether nothing has changed.
    pub(crate) fn matches(&self, bytes: &[u8]) -> bool {
        let mut has_changed = self.comparer();
        !bytes.chunks(PAGE).enumerate().any(|(nth, page)| has_changed(nth, page))
    }

    /// The [changes](Self::changes), which the node is taken to have from now on.
    pub(crate) fn advance(&mut self, bytes: &[u8], start: u64) -> Vec<Range<u64>> {
        let changes = self.changes(bytes, start);
        if !changes.is_empty() {
            *self = Self::of(bytes);
        }
        changes
    }

    /// The runs of `bytes` to store, as offsets that count from `start`.
    pub(crate) fn changes(&self, bytes: &[u8], start: u64) -> Vec<Range<u64>> {
        let (mut runs, mut has_changed) = (Vec::<Range<u64>>::new(), self.comparer());
        let whole = || std::iter::once(start..start + bytes.len() as u64).collect();
        let is_sampled = |&(nth, _): &(usize, _)| nth < SAMPLE_PAGES || nth % SAMPLE_PAGES == 0;
        let mut sample = bytes.chunks(PAGE).enumerate().filter(is_sampled);
        if bytes.len() == BLOCK_BYTES as usize
            && matches!(self, Self::Hashes(_))
            && sample.all(|(nth, page)| has_changed(nth, page))
        {
            return whole();
        }
        let changed = bytes.chunks(PAGE).enumerate().filter(|&(nth, page)| has_changed(nth, page));
        let mut changed_bytes = 0;
        for (nth, page) in changed {
            let at = start + (nth * PAGE) as u64;
            let from = runs.pop_if(|run| run.end == at).map_or(at, |run| run.start);
            runs.push(from..at + page.len() as u64);
            changed_bytes += page.len();
            // Data with some pages that stay as they were, such as land, is best kept in one run, which
            // then continues its neighbours' entry in the map. Over blank bytes, only a page here and
            // there is not: it is probably one column of many, and the bytes between would have to be
            // fetched again.
            let is_dense = match self {
                Self::Blank(_) => at - from >= 2 * PAGE_BYTES,
                Self::Hashes(_) => 2 * changed_bytes > bytes.len(),
            };
            if is_dense {
                return whole();
            }
        }
        if runs.len() > MAX_RUNS {
            runs[0].end = runs[runs.len() - 1].end;
            runs.truncate(1);
        }
        runs
    }
}

fn hash(page: &[u8]) -> u128 {
    XxHash3_128::oneshot_with_seed(*SEED, page)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_changed_pages_are_stored() {
        let mut bytes = vec![7; 5 * PAGE + 10];
        let baseline = Baseline::of(&bytes);
        assert!(baseline.changes(&bytes, 100).is_empty());
        for at in [0, 2 * PAGE - 1, 5 * PAGE + 9] {
            bytes[at] = 8;
        }
        assert_eq!(baseline.changes(&bytes, 100), [100..8292, 20580..20590]);
        bytes[3 * PAGE] = 8;
        assert_eq!(baseline.changes(&bytes, 100).pop(), Some(100..20590));
    }

    #[test]
    fn a_block_is_stored_whole_on_a_sample_but_not_for_a_column_or_a_row_of_it() {
        let stored_pages = |is_changed: fn(&usize) -> bool| {
            let mut bytes = vec![7; 256 * PAGE];
            let baseline = Baseline::of(&bytes);
            (0..256).filter(is_changed).for_each(|page| bytes[page * PAGE] = 8);
            baseline
                .changes(&bytes, 0)
                .iter()
                .map(|it| (it.end - it.start) / PAGE_BYTES)
                .sum::<u64>()
        };
        assert_eq!(stored_pages(|_| true), 256);
        assert_eq!(stored_pages(|page| page % SAMPLE_PAGES == 0), 18);
        assert_eq!(stored_pages(|&page| page < 100), 100);
    }

    #[test]
    fn zeros_over_zeros_are_not_stored() {
        let mut bytes = vec![0; 3 * PAGE + 1];
        let zeros = Baseline::Blank(Blank::default());
        assert!(zeros.changes(&bytes, 0).is_empty());
        bytes[3 * PAGE] = 1;
        assert_eq!(zeros.changes(&bytes, 0).pop(), Some(3 * PAGE_BYTES..bytes.len() as u64));
        bytes[PAGE..].fill(1);
        assert_eq!(zeros.changes(&bytes, 0).pop(), Some(0..bytes.len() as u64));
    }

    #[test]
    fn zeros_over_a_fill_value_are_stored_and_the_fill_value_is_not() {
        let blank = Blank::new(&vec![1, 2].into(), 3).shifted(-1);
        let mut bytes = vec![0; 4 * PAGE + 1];
        blank.paint(&mut bytes);
        assert_eq!(bytes[..5], [0, 1, 2, 0, 1]);
        let baseline = Baseline::Blank(blank);
        assert!(baseline.changes(&bytes, 0).is_empty());
        bytes[PAGE..2 * PAGE].fill(0);
        assert_eq!(baseline.changes(&bytes, 0).pop(), Some(PAGE_BYTES..2 * PAGE_BYTES));
    }

    #[test]
    fn scattered_changes_become_one_run() {
        let mut bytes = vec![0; 256 * PAGE];
        let baseline = Baseline::of(&bytes);
        (1..200).step_by(2).for_each(|page| bytes[page * PAGE] = 1);
        let runs = baseline.changes(&bytes, 0);
        assert_eq!((runs.len(), &runs[0]), (1, &(PAGE_BYTES..200 * PAGE_BYTES)));
    }
}
