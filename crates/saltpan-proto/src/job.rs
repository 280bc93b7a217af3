//! What a user's job has cost: each node keeps a [`JobRecord`] of its part, and they merge.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::{ArrayId, NodeId, Version};

/// Named metrics of one node, from its start: `flash_read_bytes`, `data_sent_bytes` and so on.
pub type Counters = BTreeMap<String, u64>;

/// A job's name and a program's command are cut to this many characters.
pub const MAX_LABEL_CHARS: usize = 48;
const MAX_COMMANDS: usize = 8;
/// Further arrays are counted together, under [`OTHER_ARRAYS`].
const MAX_ARRAYS: usize = 24;
const OTHER_ARRAYS: &str = "(others)";
const MAX_STEPS: u64 = 96;

/// One attempt of a job under `saltpan run`. It has ended once the attributes of the job's record have changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobAttempt {
    /// The job's record.
    pub record: ArrayId,
    /// A version at which its attributes were this attempt's.
    pub version: Version,
}

/// Which jobs are asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobQuery {
    /// Only this user's. An operator may ask for everyone's.
    pub uid: Option<u32>,
    /// The job of this name, in full; or else the latest ones, with their totals alone.
    pub name: Option<String>,
}

/// Processes on one node that run the same command for the same job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobProcesses {
    /// See [`JobRecord::name`].
    pub job: String,
    /// The program, and its script if it has one.
    pub command: String,
    /// Their ids.
    pub pids: BTreeSet<u32>,
}

/// What some programs did in some time. Programs give their own waits, so sums saturate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// Bytes read from each of [`Activity::TIERS`].
    pub read_bytes: [u64; 5],
    /// Bytes written.
    pub written_bytes: u64,
    /// The time spent waiting for bytes, in begin calls and in end calls.
    pub waited_us: [u64; 3],
    /// The time for which they were connected, summed over the programs.
    pub connected_us: u64,
}

impl Activity {
    /// Each tier's name and counter, the nearest first.
    pub const TIERS: [(&str, &str); 5] = [
        ("memory", "hit_memory_bytes"),
        ("peer memory", "hit_peer_memory_bytes"),
        ("flash cache", "hit_flash_cache_bytes"),
        ("flash", "hit_local_flash_bytes"),
        ("peer flash", "hit_peer_flash_bytes"),
    ];

    /// Picks it out of a record's counters.
    pub fn of(counters: &Counters) -> Self {
        let get = |name: &str| counters.get(name).copied().unwrap_or(0);
        Self {
            read_bytes: Self::TIERS.map(|(_, name)| get(name)),
            written_bytes: get("program_written_bytes"),
            waited_us: ["stalled_us", "begin_us", "end_us"].map(get),
            connected_us: get("connected_us"),
        }
    }

    /// Each kind of waiting, as a share of the time. Threads that wait together can make it seem more
    /// than all of it, and are then scaled down.
    pub fn waiting_shares(&self) -> [f64; 3] {
        let waited = self.waited_us.map(|us| us as f64);
        let whole = (self.connected_us.max(1) as f64).max(waited.iter().sum());
        waited.map(|us| us / whole)
    }
}

impl AddAssign for Activity {
    fn add_assign(&mut self, more: Self) {
        add(&mut self.read_bytes, more.read_bytes);
        add(&mut self.waited_us, more.waited_us);
        self.written_bytes = self.written_bytes.saturating_add(more.written_bytes);
        self.connected_us = self.connected_us.saturating_add(more.connected_us);
    }
}

fn add<const N: usize>(sums: &mut [u64; N], more: [u64; N]) {
    sums.iter_mut().zip(more).for_each(|(sum, more)| *sum = sum.saturating_add(more));
}

/// The bytes that transactions declared for reading and for writing, by array.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrayUse(pub BTreeMap<String, [u64; 2]>);

impl ArrayUse {
    /// Counts one more range.
    pub fn add(&mut self, array: &str, bytes: [u64; 2]) {
        if let Some(sums) = self.0.get_mut(array) {
            return add(sums, bytes);
        }
        let name = if self.0.len() < MAX_ARRAYS { array } else { OTHER_ARRAYS };
        add(self.0.entry(name.into()).or_default(), bytes);
    }
}

/// One job of one user.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRecord {
    /// The scheduler's id for it, or `NODE:PID` for a program that has none.
    pub name: String,
    /// Its user.
    pub uid: u32,
    /// What it ran.
    pub commands: BTreeSet<String>,
    /// When its first program connected and its last was seen, in seconds since 1970.
    pub seen_s: (u64, u64),
    /// Whether any of its programs is still connected.
    pub is_running: bool,
    /// The sum of its programs' accounts.
    pub totals: Counters,
    /// What it declared.
    pub arrays: ArrayUse,
    /// What it did on each node.
    pub nodes: BTreeMap<NodeId, Activity>,
    /// What it did in each [step](Self::step_s), by the time at which that starts.
    pub timeline: BTreeMap<u64, Activity>,
}

impl JobRecord {
    /// The length of the timeline's steps. It doubles as the job goes on, so the record is bounded.
    pub fn step_s(&self) -> u64 {
        (self.seen_s.1.saturating_sub(self.seen_s.0) / MAX_STEPS + 1).next_power_of_two()
    }

    /// Takes in another node's part of the job, or a later time's.
    pub fn merge(&mut self, other: Self) {
        self.seen_s = (self.seen_s.0.min(other.seen_s.0), self.seen_s.1.max(other.seen_s.1));
        self.is_running |= other.is_running;
        let room = MAX_COMMANDS.saturating_sub(self.commands.len());
        self.commands.extend(other.commands.into_iter().take(room));
        for (name, count) in other.totals {
            let total = self.totals.entry(name).or_default();
            *total = total.saturating_add(count);
        }
        other.arrays.0.iter().for_each(|(array, &bytes)| self.arrays.add(array, bytes));
        other.nodes.into_iter().for_each(|(id, it)| *self.nodes.entry(id).or_default() += it);
        let step_s = self.step_s();
        for (at_s, activity) in std::mem::take(&mut self.timeline).into_iter().chain(other.timeline)
        {
            *self.timeline.entry(at_s - at_s % step_s).or_default() += activity;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_job_over_many_arrays_has_a_bounded_record_that_misses_nothing() {
        let second = |at_s: u64| JobRecord {
            seen_s: (at_s, at_s),
            arrays: ArrayUse([(at_s.to_string(), [1, 0])].into()),
            timeline: [(at_s, Activity { written_bytes: 1, ..Activity::default() })].into(),
            ..JobRecord::default()
        };
        let mut record = second(1001);
        (1002..11_001).for_each(|at_s| record.merge(second(at_s)));
        assert!(record.timeline.len() as u64 <= MAX_STEPS + 1);
        assert_eq!(record.timeline.values().map(|it| it.written_bytes).sum::<u64>(), 10_000);
        assert_eq!(record.arrays.0.len(), MAX_ARRAYS + 1);
        assert_eq!(record.arrays.0.values().map(|[read, _]| read).sum::<u64>(), 10_000);
    }
}
