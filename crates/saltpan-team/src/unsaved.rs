//! A rank's account of the steps since its job's last save.
//!
//! They are one batch. Each but the last ends with one round, in which the nodes tell each other what it
//! has written. After the last, each node stages what it has, and the batch commits like any step's.

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use saltpan_client::{Error, Result, TxnId};
use saltpan_proto::team::{Pass, Verdict};

use crate::channel::Channel;
use crate::step::Step;

/// Rank 0 gathers all lines at the save, in memory that cannot spill. So a rank asks for one once it has logged
/// its share of the first of these, or else the second.
const LOG_BYTES_OF_TEAM: usize = 4 << 20;
const LOG_BYTES_OF_RANK: usize = 1 << 10;

/// Which of a loop's steps are saved, besides the last and one that a drain asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum SaveEvery {
    /// Those whose number, counted from 1, is a multiple of this.
    Steps(NonZeroU64),
    /// The first that begins this long after the last save, by rank 0's clock.
    Time(Duration),
}

impl Default for SaveEvery {
    fn default() -> Self {
        Self::Steps(NonZeroU64::MIN)
    }
}

impl std::str::FromStr for SaveEvery {
    type Err = Error;

    /// Takes a number of steps, or a time with its unit.
    fn from_str(text: &str) -> Result<Self> {
        let time = || Duration::try_from(text.parse::<jiff::SignedDuration>().ok()?).ok();
        text.parse().ok().map(Self::Steps).or_else(|| time().map(Self::Time)).ok_or_else(|| {
            Error::bad_value(format!(
                "save_every is a number of steps from 1 on, or a time such as \"60s\", not {text:?}"
            ))
        })
    }
}

impl SaveEvery {
    /// Whether this step of a loop of `count` saves, whatever the time.
    pub(crate) fn saves(self, number: u64, count: u64) -> bool {
        number.saturating_add(1) >= count
            || match self {
                Self::Steps(every) => (number + 1) % every == 0,
                Self::Time(period) => period.is_zero(),
            }
    }
}

/// The steps since the last save, if the first of them was not to be saved.
pub(crate) struct Interval {
    batch: TxnId,
    began: Instant,
    /// How many have ended, without the open one.
    pub passed: u64,
    /// Once the open step has ended as the last: whether it ends the loop too.
    pub finishes: Option<bool>,
}

impl Interval {
    pub fn of(verdict: Verdict) -> Option<Self> {
        let batch = verdict.unsaved_from.and(verdict.batch)?;
        Some(Self { batch, began: Instant::now(), passed: 0, finishes: None })
    }

    pub fn step(&self, number: u64, saves: bool) -> Step {
        Step { number, batch: self.batch.unsaved_step(self.passed), saves }
    }

    /// Ends the `open` step together with the other ranks. Gives the next, unless this one must be saved.
    pub fn pass(
        &mut self,
        channel: &mut Channel,
        (open, finishes, log_bytes): (Step, bool, usize),
        (every, count): (SaveEvery, u64),
        may_move: bool,
    ) -> Result<Option<Step>> {
        let pass =
            Pass { step: self.passed, next_saves: every.saves(open.number + 1, count), may_move };
        let is_due = matches!(every, SaveEvery::Time(period) if self.began.elapsed() >= period);
        let most_log_bytes = (LOG_BYTES_OF_TEAM / channel.size as usize).max(LOG_BYTES_OF_RANK);
        let wants_save = (is_due && channel.rank == 0) || log_bytes > most_log_bytes;
        let words = [finishes.then_some(Pass::FINISH), wants_save.then_some(Pass::SAVE)];
        let result = channel.pass(pass, &Vec::from_iter(words.into_iter().flatten()))?;
        if let Some(failure) = result.news.failure {
            return Err(*failure);
        } else if open.saves || Pass::finishes(&result) {
            self.finishes = Some(Pass::finishes(&result));
            return Ok(None);
        }
        self.passed += 1;
        Ok(Some(self.step(open.number + 1, pass.next_saves(&result))))
    }
}
