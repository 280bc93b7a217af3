//! One campaign from start to finish, on a pool of its own.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use saltpan_proto::Size;

use super::event::{Event, What};
use super::launcher::{Launch, Launcher, Running};
use super::progress::Progress;
use super::report::{Losses, PoolReport, Report};
use super::settings::Settings;
use super::timing;
use super::workload::Job;
use crate::standins::{Counters, NodeStatus, Standins};

/// The fewest nodes that can lose two and still commit with full protection.
const NODES_FOR_LOSSES: u32 = 5;
/// Each thread also computes a halo, so more would only take more memory.
const REFERENCE_THREADS: usize = 16;
const REPAIR_LIMIT: Duration = Duration::from_secs(600);

/// Runs the campaign, and cleans up whatever happens.
pub fn run(settings: &Settings) -> Result<Report> {
    let rows = settings.rows()?;
    let fewest = NODES_FOR_LOSSES + u32::from(settings.kill_two && settings.drain_one);
    ensure!(
        !(settings.kill_two || settings.drain_one)
            || (settings.nodes >= fewest && settings.workload.sweeps >= 2),
        "losing a node needs at least {fewest} nodes and 2 sweeps"
    );
    let field = Size(settings.workload.bytes(rows));
    let workload = settings.workload.arguments(field);
    let launcher = Launcher::new(workload, settings.ranks_per_node, settings.mpiexec.as_deref())?;
    let progress = Progress::new();
    progress.step(&format!("starting {} nodes of {}", settings.nodes, settings.memory), 0);
    let pool = Standins::start(&settings.dir, settings.nodes, settings.memory, &settings.set)?;
    let mut campaign = Campaign {
        settings,
        launcher,
        nodes: (0..settings.nodes).collect(),
        events: Vec::new(),
        counters: BTreeMap::new(),
        counted: Counters::new(),
        pool,
        progress,
    };
    campaign.prepare(rows, field)?;
    campaign.run(field)
}

#[derive(Clone, Copy)]
enum Fault {
    KillTwo,
    DrainOne,
}

impl Fault {
    fn victims(self) -> usize {
        match self {
            Self::KillTwo => 2,
            Self::DrainOne => 1,
        }
    }
}

struct Campaign<'a> {
    settings: &'a Settings,
    launcher: Launcher,
    /// Those that have not been killed.
    nodes: Vec<u32>,
    events: Vec<Event>,
    counters: BTreeMap<&'static str, Counters>,
    /// The totals at the end of the last phase.
    counted: Counters,
    pool: Standins,
    progress: Progress,
}

impl Campaign<'_> {
    fn prepare(&mut self, rows: i64, field: Size) -> Result<()> {
        self.progress.step("working out the right answers on plain memory", 0);
        let cores = std::thread::available_parallelism()?.get();
        self.finish(vec![
            self.launcher.reference(cores.min(REFERENCE_THREADS).min(rows as usize)),
        ])?;
        let dir = self.pool.dir().display();
        self.progress.step(&format!("loading a field of {field} into {dir}"), 0);
        self.finish(self.launches(&[Job::Load], 1))?;
        self.count("load")
    }

    fn run(&mut self, field: Size) -> Result<Report> {
        let started = Instant::now();
        let mut losses = self.stencil(started)?;
        let stencil_s = started.elapsed().as_secs_f64();
        self.count("stencil")?;
        self.progress.step("clustering, density scan and sections", self.settings.workload.sweeps);
        self.finish(self.launches(&Job::ANALYSES, 1))?;
        let wall_s = started.elapsed().as_secs_f64();
        self.count("analyses")?;
        if let Some(losses) = &mut losses {
            let waited = self.wait_for_repair()?;
            losses.wall_with_repair_s =
                if waited { started.elapsed().as_secs_f64() } else { wall_s };
        }
        self.progress.step("checking the answers", 0);
        self.finish(self.launches(&[Job::Check], 1))?;
        self.count("check")?;
        self.progress.step("cleaning up", 0);

        let mut report = Report::from_events(&self.events)?;
        // Unlike the ranks' own times, these include starting them.
        report.wall_s = wall_s;
        report.phases_s.insert("stencil".into(), stencil_s);
        report.phases_s.insert("analyses".into(), wall_s - stencil_s);
        report.pool = Some(PoolReport {
            settings: self.settings.clone(),
            field_bytes: field.0,
            memory_peak_bytes: self.pool.highest("memory_peak_bytes"),
            oom_kills: self.counted.get("oom_kills").copied().unwrap_or(0),
            losses,
            counters: std::mem::take(&mut self.counters),
        });
        Ok(report)
    }

    fn stencil(&mut self, started: Instant) -> Result<Option<Losses>> {
        let sweeps = self.settings.workload.stencil_sweeps();
        if sweeps == 0 {
            return Ok(None);
        }
        self.progress.step(&format!("stencil on {} ranks", self.ranks()), sweeps);
        if self.settings.uses_team() {
            return self.stencil_in_steps(started, sweeps as usize);
        }
        if !self.settings.kill_two {
            return self.finish(self.launches(&[Job::Stencil], 1)).map(|()| None);
        }
        let lost = self.run_until_losses(sweeps as usize / 2)?;
        let killed_at_s = started.elapsed().as_secs_f64();
        self.nodes.retain(|node| !lost.contains(node));
        let news = format!("killed nodes {lost:?} and the job; resuming on {} ranks", self.ranks());
        self.progress.step(&news, sweeps);
        let before = self.events.len();
        self.finish(self.launches(&[Job::Stencil], 2))?;
        let resumed = timing::sweeps(&self.events[before..], Job::Stencil);
        let first =
            resumed.first().context("the stencil ended before the kill; give it more work")?;
        let resumed_at_sweep = first.sweep;
        Ok(Some(Losses { nodes: lost, killed_at_s, resumed_at_sweep, wall_with_repair_s: 0.0 }))
    }

    /// Runs the stencil until halfway through the sweep after `whole_sweeps`, and kills two nodes
    /// that vote. Like any scheduler, it then ends the rest of the job.
    fn run_until_losses(&mut self, whole_sweeps: usize) -> Result<Vec<u32>> {
        let mut running = Running::start(self.launches(&[Job::Stencil], 1))?;
        let victims = self.nodes_mid_sweep(&mut running, whole_sweeps, 2)?;
        victims.iter().try_for_each(NodeStatus::kill)?;
        self.events.extend(running.kill());
        Ok(victims.iter().map(|node| node.id).collect())
    }

    /// Waits until halfway through the sweep after `whole_sweeps`. Gives so many nodes: first the
    /// leader, and then other voters.
    fn nodes_mid_sweep(
        &mut self,
        running: &mut Running,
        whole_sweeps: usize,
        count: usize,
    ) -> Result<Vec<NodeStatus>> {
        let sweep_s = loop {
            let event = running.next_event()?.context("the stencil ended too early")?;
            self.note(event);
            if let Some(sweep) = timing::sweeps(&self.events, Job::Stencil).get(whole_sweeps - 1) {
                break sweep.seconds;
            }
        };
        std::thread::sleep(Duration::from_secs_f64(sweep_s.max(0.0) / 2.0));
        let mut nodes = self.pool.status()?.nodes;
        nodes.retain(|node| self.nodes.contains(&node.id));
        nodes.sort_by_key(|node| (!node.leader, !node.voter, node.id));
        nodes.truncate(count);
        Ok(nodes)
    }

    /// One `saltpan run` sees the stencil through whatever is done to the nodes.
    fn stencil_in_steps(&mut self, started: Instant, sweeps: usize) -> Result<Option<Losses>> {
        let &Settings { kill_two, drain_one, restart_all, .. } = self.settings;
        let mut running = Running::start(self.launches(&[Job::Stencil], 1))?;
        if restart_all {
            let nodes = self.nodes_mid_sweep(&mut running, 1, usize::MAX)?;
            nodes.iter().try_for_each(|node| self.pool.restart(node))?;
        }
        let faults = [kill_two.then_some(Fault::KillTwo), drain_one.then_some(Fault::DrainOne)];
        let faults = Vec::from_iter(faults.into_iter().flatten());
        let (mut nodes, mut first_fault) = (Vec::new(), None);
        for (turn, &fault) in (1..).zip(&faults) {
            let whole_sweeps = (sweeps * turn / (faults.len() + 1)).max(1);
            let victims = self.nodes_mid_sweep(&mut running, whole_sweeps, fault.victims())?;
            first_fault.get_or_insert((started.elapsed().as_secs_f64(), self.events.len()));
            self.inflict(fault, &victims, whole_sweeps)?;
            nodes.extend(victims.iter().map(|node| node.id));
        }
        self.nodes.retain(|node| !nodes.contains(node));
        self.listen(running)?;
        let Some((killed_at_s, before)) = first_fault else { return Ok(None) };
        let mut restarted =
            self.events[before..].iter().skip_while(|it| !matches!(it.what, What::Start));
        let first = restarted.find_map(|event| match event.what {
            What::Sweep { sweep, .. } => Some(sweep),
            _ => None,
        });
        let resumed_at_sweep =
            first.context("the stencil ended before the fault; give it more work")?;
        Ok(Some(Losses { nodes, killed_at_s, resumed_at_sweep, wall_with_repair_s: 0.0 }))
    }

    fn inflict(&mut self, fault: Fault, victims: &[NodeStatus], after_sweep: usize) -> Result<()> {
        let say = |news: String| self.progress.say(&format!("  after sweep {after_sweep}, {news}"));
        let first = victims[0].id;
        match fault {
            Fault::KillTwo => say(format!("killing nodes {first} and {}", victims[1].id)),
            Fault::DrainOne => {
                say(format!("draining node {first}"));
                self.pool.drain(first)?;
                self.progress.say(&format!("  node {first} is drained; switching it off"));
            }
        }
        victims.iter().try_for_each(NodeStatus::kill)
    }

    /// Says whether there was anything to wait for.
    fn wait_for_repair(&mut self) -> Result<bool> {
        let asked = Instant::now();
        let mut waited = false;
        while !self.pool.status()?.is_repaired(&self.nodes) {
            ensure!(
                asked.elapsed() < REPAIR_LIMIT,
                "the pool did not repair itself; report this bug"
            );
            if !std::mem::replace(&mut waited, true) {
                self.progress.step("waiting for repair", 0);
            }
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok(waited)
    }

    fn ranks(&self) -> u32 {
        self.nodes.len() as u32 * self.settings.ranks_per_node
    }

    fn launches(&self, jobs: &[Job], attempt: u32) -> Vec<Launch> {
        if self.settings.uses_team() {
            return jobs
                .iter()
                .map(|&job| self.launcher.team(job, &self.pool, self.ranks()))
                .collect();
        }
        jobs.iter()
            .flat_map(|&job| self.launcher.job(job, attempt, &self.pool, &self.nodes))
            .collect()
    }

    fn finish(&mut self, launches: Vec<Launch>) -> Result<()> {
        self.listen(Running::start(launches)?)
    }

    fn listen(&mut self, mut running: Running) -> Result<()> {
        while let Some(event) = running.next_event()? {
            self.note(event);
        }
        Ok(())
    }

    fn note(&mut self, event: Event) {
        if let (What::Sweep { sweep, .. }, 0) = (&event.what, event.rank) {
            self.progress.swept(*sweep);
        }
        self.events.push(event);
    }

    /// Attributes the counters' growth since the last phase to this one.
    fn count(&mut self, phase: &'static str) -> Result<()> {
        self.pool.status()?;
        let before = std::mem::replace(&mut self.counted, self.pool.totals());
        let gains = self.counted.iter().filter_map(|(name, total)| {
            // A node that has restarted counts from zero.
            let gain = total.saturating_sub(before.get(name).copied().unwrap_or(0));
            (gain > 0).then(|| (name.clone(), gain))
        });
        self.counters.insert(phase, gains.collect());
        Ok(())
    }
}
