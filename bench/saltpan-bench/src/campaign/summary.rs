//! A report, for a person to read.

use std::fmt::{Display, Formatter, Result};

use saltpan_proto::Size;

use super::report::{PoolReport, Report};
use super::timing::Sweep;
use super::workload::Job;

const TIMED_PHASES: [&str; 2] = ["stencil", "analyses"];

/// Rows of the table of bytes, and the counter behind each.
const TIERS: [(&str, &str); 9] = [
    ("used from own memory", "hit_memory_bytes"),
    ("  from a peer's memory", "hit_peer_memory_bytes"),
    ("  from own flash cache", "hit_flash_cache_bytes"),
    ("  from own flash", "hit_local_flash_bytes"),
    ("  from peers' flash", "hit_peer_flash_bytes"),
    ("written by the ranks", "program_written_bytes"),
    ("read from flash", "flash_read_bytes"),
    ("written to flash", "flash_written_bytes"),
    ("sent between nodes", "data_sent_bytes"),
];

pub struct Summary<'a>(pub &'a Report);

impl Display for Summary<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let report = self.0;
        self.times(f)?;
        if let Some(wait) = &report.barrier_wait {
            let (median, worst, ratio) = (wait.median_s, wait.worst_s, wait.worst_ratio);
            write!(f, "barrier wait   median {median:.3} s, worst {worst:.3} s")?;
            writeln!(f, "; at worst {ratio:.2} of its sweep")?;
        }
        if let Some(pool) = &report.pool {
            pool_figures(f, pool)?;
        }
        let count = |name: &str| report.answers.get(name).and_then(|n| n.as_u64()).unwrap_or(0);
        let (clusters, cells) = (count("clusters"), count("anomalous_cells"));
        writeln!(f, "found          {clusters} clusters among {cells} anomalous cells")?;
        let verdict = if report.correct { "all right, to the bit" } else { "WRONG" };
        writeln!(f, "answers        {verdict}")
    }
}

impl Summary<'_> {
    fn times(&self, f: &mut Formatter<'_>) -> Result {
        let report = self.0;
        let mut line = |label: &str, phase: &str, sweeps: &[Sweep]| {
            let Some(seconds) = report.phases_s.get(phase) else { return Ok(()) };
            write!(f, "{label:<15}{seconds:7.2} s")?;
            if let [_, second, .., last] = sweeps {
                write!(f, "   sweep {}: {:.2} s", second.sweep, second.seconds)?;
                write!(f, ", sweep {}: {:.2} s", last.sweep, last.seconds)?;
            }
            writeln!(f)
        };
        line("stencil", "stencil", &report.stencil_sweeps)?;
        line("analyses", "analyses", &[])?;
        for job in Job::ANALYSES {
            let sweeps = if job == Job::Clustering { &report.clustering_sweeps[..] } else { &[] };
            line(&format!("  {job}"), &job.to_string(), sweeps)?;
        }
        writeln!(f, "{:<15}{:7.2} s\n", "campaign", report.wall_s)
    }
}

fn pool_figures(f: &mut Formatter<'_>, pool: &PoolReport) -> Result {
    let gain = |phase: &str, name: &str| {
        pool.counters.get(phase).and_then(|gains| gains.get(name)).copied().unwrap_or(0)
    };
    let timed = |name: &str| TIMED_PHASES.iter().map(|phase| gain(phase, name)).sum::<u64>();
    if let Some(losses) = &pool.losses {
        write!(f, "losses         nodes {:?}, first at {:.1} s", losses.nodes, losses.killed_at_s)?;
        writeln!(f, "; resumed at sweep {}", losses.resumed_at_sweep)?;
        // Repair may go on after the timed phases.
        let repaired = Size(pool.counters.keys().map(|phase| gain(phase, "repaired_bytes")).sum());
        write!(f, "repair         {repaired}")?;
        writeln!(f, "; finished and fully protected at {:.1} s", losses.wall_with_repair_s)?;
    }
    let (wasted, prefetched) = (timed("prefetch_wasted_blocks"), timed("prefetched_blocks"));
    let percent = 100.0 * wasted as f64 / prefetched.max(1) as f64;
    writeln!(f, "prefetch       {wasted} of {prefetched} blocks unused ({percent:.2}%)")?;
    let (peak, cap) = (Size(pool.memory_peak_bytes), pool.settings.memory);
    writeln!(f, "peak memory    {peak} of {cap} a node; {} killed for memory", pool.oom_kills)?;
    writeln!(f, "\n{:<28}{:>12}{:>12}", "", TIMED_PHASES[0], TIMED_PHASES[1])?;
    for (label, counter) in TIERS {
        let [stencil, analyses] = TIMED_PHASES.map(|phase| Size(gain(phase, counter)));
        writeln!(f, "{label:<28}{stencil:>12}{analyses:>12}")?;
    }
    writeln!(f)
}
