//! Which loops a rank has entered. A restart must enter the same, or it would skip the wrong steps.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

/// Later loops share the last digest, so a difference among them shows only where the job resumes.
const SEPARATE_LOOPS: usize = 32;

/// For each loop, a digest of its place in the program, its length, and all loops before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trail {
    loops: u64,
    digests: Vec<u64>,
}

impl Trail {
    pub fn enter(&mut self, place: u64, count: u64) {
        let words = [self.digests.last().copied().unwrap_or(0), place, count].map(u64::to_le_bytes);
        self.digests.truncate(SEPARATE_LOOPS);
        self.digests.push(XxHash3_128::oneshot(words.as_flattened()) as u64);
        self.loops += 1;
    }

    /// False if this is known not to be how `whole` began.
    pub fn may_lead_to(&self, whole: &Self) -> bool {
        match self.loops.cmp(&whole.loops) {
            std::cmp::Ordering::Less => {
                self.digests.iter().zip(&whole.digests).take(SEPARATE_LOOPS).all(|(a, b)| a == b)
            }
            std::cmp::Ordering::Equal => self == whole,
            std::cmp::Ordering::Greater => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At which loop a restart is refused, if its loop `odd` has another length.
    fn refused_at(odd: u64) -> Option<u64> {
        let (mut first, mut second) = (Trail::default(), Trail::default());
        (0..100).for_each(|_| first.enter(1, 12));
        assert_eq!(first.digests.len(), SEPARATE_LOOPS + 1);
        (0..200).find(|&at| {
            second.enter(1, 12 + u64::from(at == odd));
            !second.may_lead_to(&first)
        })
    }

    #[test]
    fn another_loop_is_found_before_the_job_resumes() {
        assert_eq!(
            [0, 31, 32, 99, 100].map(refused_at),
            [Some(0), Some(31), Some(99), Some(99), None]
        );
    }
}
