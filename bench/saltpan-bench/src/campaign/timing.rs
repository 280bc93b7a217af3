//! Times of jobs and sweeps, worked out from what their ranks said.

use std::collections::BTreeMap;

use serde::Serialize;

use super::event::{Event, What};
use super::workload::Job;

/// A sweep that every rank finished.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Sweep {
    pub sweep: u32,
    pub ranks: u32,
    /// From the first rank's begin call to the last end call returning.
    pub seconds: f64,
    /// From the last rank finishing its arithmetic to the last end call returning.
    pub barrier_wait_s: f64,
    /// From then until every rank has started on the next sweep, if they did.
    pub meeting_s: Option<f64>,
}

/// The barrier waits of a stencil.
#[derive(Debug, Serialize)]
pub struct BarrierWait {
    pub median_s: f64,
    pub worst_s: f64,
    /// The largest share of its own sweep that any wait took.
    pub worst_ratio: f64,
    pub median_meeting_s: Option<f64>,
}

#[derive(Clone, Copy)]
struct RankSweep {
    begun: f64,
    computed: f64,
    ended: f64,
}

fn latest(times: impl Iterator<Item = f64>) -> f64 {
    times.fold(f64::NEG_INFINITY, f64::max)
}

fn earliest(times: impl Iterator<Item = f64>) -> f64 {
    times.fold(f64::INFINITY, f64::min)
}

pub fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

/// From the first thing that any rank of these jobs said to the last.
pub fn span_s(events: &[Event], jobs: &[Job]) -> Option<f64> {
    let times = || events.iter().filter(|event| jobs.contains(&event.job)).map(|event| event.at);
    times().next().map(|_| latest(times()) - earliest(times()))
}

/// A job's whole sweeps, in order.
pub fn sweeps(events: &[Event], job: Job) -> Vec<Sweep> {
    let mut in_time_order: Vec<_> = events.iter().filter(|event| event.job == job).collect();
    in_time_order.sort_by(|a, b| a.at.total_cmp(&b.at));
    let mut by_sweep = BTreeMap::<(u32, u32), BTreeMap<u32, RankSweep>>::new();
    for event in in_time_order {
        if let What::Sweep { sweep, begun, computed } = event.what {
            let times = RankSweep { begun, computed, ended: event.at };
            by_sweep.entry((sweep, event.size)).or_default().insert(event.rank, times);
        }
    }
    by_sweep.retain(|&(_, size), ranks| ranks.len() == size as usize);
    let summarize = |(&(sweep, ranks), times): (&(u32, u32), &BTreeMap<u32, RankSweep>)| {
        let ended = latest(times.values().map(|rank| rank.ended));
        let next = by_sweep.get(&(sweep + 1, ranks));
        Sweep {
            sweep,
            ranks,
            seconds: ended - earliest(times.values().map(|rank| rank.begun)),
            barrier_wait_s: ended - latest(times.values().map(|rank| rank.computed)),
            meeting_s: next.map(|next| latest(next.values().map(|rank| rank.begun)) - ended),
        }
    };
    by_sweep.iter().map(summarize).collect()
}

impl BarrierWait {
    pub fn of(sweeps: &[Sweep]) -> Option<Self> {
        let waits = || sweeps.iter().map(|sweep| sweep.barrier_wait_s);
        Some(Self {
            median_s: median(waits())?,
            worst_s: latest(waits()),
            worst_ratio: latest(sweeps.iter().map(|sweep| sweep.barrier_wait_s / sweep.seconds)),
            median_meeting_s: median(sweeps.iter().filter_map(|sweep| sweep.meeting_s)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn swept(rank: u32, size: u32, sweep: u32, [begun, computed, at]: [f64; 3]) -> Event {
        Event { job: Job::Stencil, rank, size, at, what: What::Sweep { sweep, begun, computed } }
    }

    #[test]
    fn the_wait_runs_from_the_last_arithmetic_to_the_last_end_whichever_ranks_those_are() {
        let events = [
            swept(0, 2, 1, [0.0, 5.0, 8.0]),
            swept(1, 2, 1, [1.0, 6.0, 7.0]),
            swept(0, 2, 2, [8.5, 9.0, 10.0]),
            swept(1, 2, 2, [9.0, 9.5, 10.0]),
        ];
        let sweeps = sweeps(&events, Job::Stencil);
        let first =
            Sweep { sweep: 1, ranks: 2, seconds: 8.0, barrier_wait_s: 2.0, meeting_s: Some(1.0) };
        assert_eq!(sweeps[0], first);
        let wait = BarrierWait::of(&sweeps).unwrap();
        assert_eq!((wait.worst_s, wait.worst_ratio), (2.0, 0.5 / 1.5));
    }

    #[test]
    fn a_sweep_cut_short_by_a_kill_counts_once_as_the_restart_did_it() {
        let events = [swept(0, 2, 1, [0.0, 1.0, 2.0]), swept(0, 1, 1, [5.0, 8.0, 9.0])];
        let sweeps = sweeps(&events, Job::Stencil);
        assert_eq!(sweeps.iter().map(|s| (s.ranks, s.seconds)).collect::<Vec<_>>(), [(1, 4.0)]);
    }
}
