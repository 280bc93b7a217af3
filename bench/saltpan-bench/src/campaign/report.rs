//! The result of a campaign, as it is saved. Fields may be added, but none changes its meaning.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;

use super::event::{Answers, Event, What};
use super::settings::Settings;
use super::timing::{self, BarrierWait, Sweep};
use super::workload::Job;
use crate::standins::Counters;

const FORMAT: u32 = 1;

#[derive(Debug, Serialize)]
pub struct Report {
    pub format: u32,
    /// Whether the answers are the reference's, to the bit.
    pub correct: bool,
    /// The number that matters: from starting the stencil until the three analyses have ended.
    pub wall_s: f64,
    /// Each job, and `analyses` for the three together.
    pub phases_s: BTreeMap<String, f64>,
    pub barrier_wait: Option<BarrierWait>,
    /// Only for a campaign that ran on its own pool.
    pub pool: Option<PoolReport>,
    pub answers: Answers,
    pub reference_answers: Answers,
    pub stencil_sweeps: Vec<Sweep>,
    pub clustering_sweeps: Vec<Sweep>,
}

#[derive(Debug, Serialize)]
pub struct PoolReport {
    pub settings: Settings,
    pub field_bytes: u64,
    /// The highest of any node with its programs.
    pub memory_peak_bytes: u64,
    pub oom_kills: u64,
    pub losses: Option<Losses>,
    /// How much each of the nodes' counters grew in each phase, summed over the nodes.
    pub counters: BTreeMap<&'static str, Counters>,
}

#[derive(Debug, Serialize)]
pub struct Losses {
    pub nodes: Vec<u32>,
    /// Of the first fault. Times are from the start of the stencil.
    pub killed_at_s: f64,
    /// The first sweep that the restarted job did.
    pub resumed_at_sweep: u32,
    /// The wall time, or if repair went on for longer, until nothing was under-protected.
    pub wall_with_repair_s: f64,
}

fn answers_of(events: &[Event], job: Job) -> Result<Answers> {
    let found = events.iter().rev().find_map(|event| match &event.what {
        What::Answers { answers } if event.job == job => Some(answers.clone()),
        _ => None,
    });
    found
        .with_context(|| format!("no answers from the {job} job; run it, and keep rank 0's output"))
}

impl Report {
    /// All that the ranks alone can tell. Their times leave out starting up.
    pub fn from_events(events: &[Event]) -> Result<Self> {
        let answers = answers_of(events, Job::Check)?;
        let reference_answers = answers_of(events, Job::Reference)?;
        let jobs = <Job as clap::ValueEnum>::value_variants().iter();
        let mut phases_s: BTreeMap<_, _> = jobs
            .filter_map(|&job| Some((job.to_string(), timing::span_s(events, &[job])?)))
            .collect();
        let analyses_s = timing::span_s(events, &Job::ANALYSES).unwrap_or(0.0);
        phases_s.insert("analyses".into(), analyses_s);
        let stencil_sweeps = timing::sweeps(events, Job::Stencil);
        Ok(Self {
            format: FORMAT,
            correct: answers == reference_answers,
            wall_s: phases_s.get("stencil").unwrap_or(&0.0) + analyses_s,
            phases_s,
            barrier_wait: BarrierWait::of(&stencil_sweeps),
            pool: None,
            answers,
            reference_answers,
            stencil_sweeps,
            clustering_sweeps: timing::sweeps(events, Job::Clustering),
        })
    }

    /// Fails if the campaign does not count.
    pub fn verdict(&self) -> Result<()> {
        if !self.correct {
            let differs =
                |name: &&String| self.answers.get(*name) != self.reference_answers.get(*name);
            let wrong: Vec<_> = self.reference_answers.keys().filter(differs).collect();
            bail!(
                "wrong answers for {wrong:?}; if every job had the same options, report this bug"
            );
        }
        let oom_kills = self.pool.as_ref().map_or(0, |pool| pool.oom_kills);
        ensure!(oom_kills == 0, "{oom_kills} processes were killed for memory; raise --memory");
        Ok(())
    }
}
