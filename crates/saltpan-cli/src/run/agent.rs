//! The thread that follows a job's plan on one node.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::net::UnixListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::process::Signal;
use saltpan_client::Complaint;
use saltpan_client::{Pool, limit_restart_wait};
use saltpan_proto::codec;
use saltpan_proto::team::{Post, Report, TeamCall, TeamReply};
use saltpan_team::record::{Phase, Plan, Record, digest};
use saltpan_team::{Restarts, rank_variables};

pub use super::decision::LOST_AFTER;
use super::decision::{CRASHED_AFTER, Decider, Disruption, Heard, Limits, Status};
use super::descendants::Lineage;
use super::launch::{Launch, Site};
use super::output::Output;
use super::ranks::{Mpi, Ranks, Standing};
use super::sockets;

/// What the agents of one process share.
pub struct Job {
    pub launch: Launch,
    pub output: Arc<Output>,
    /// The newest plan that any has read, and when that read began.
    newest: Mutex<(Plan, Instant)>,
    /// The last line of each of this process's ranks that has failed, by the words for its failure.
    quotes: Mutex<BTreeMap<String, String>>,
}

impl Job {
    pub fn new(launch: Launch, plan: Plan) -> Result<Self> {
        let output = Output::start(launch.is_alone)?;
        let newest = Mutex::new((plan, Instant::now()));
        Ok(Self { launch, output, newest, quotes: Mutex::default() })
    }

    /// Why the job has stopped, with the last line of the rank that failed, if that ran here.
    pub fn quoting(&self, why: String) -> String {
        match self.quotes.lock().get(&why).filter(|quote| !quote.is_empty()) {
            Some(quote) => format!("{why}: {quote}"),
            None => why,
        }
    }

    /// With its age.
    pub fn newest(&self) -> (Plan, Duration) {
        let newest = self.newest.lock();
        (newest.0.clone(), newest.1.elapsed())
    }

    fn read(&self, pool: &Pool) -> Result<Record> {
        let asked = Instant::now();
        let record = Record::read(pool, &self.launch.name)?;
        let mut newest = self.newest.lock();
        let Some(record) = record else {
            newest.0.phase =
                Phase::Stopped { status: 1, why: "the job's record was deleted".into() };
            bail!("no record");
        };
        // Reads through different nodes may be answered out of order.
        let age = |plan: &Plan| {
            let has_ended = !matches!(plan.phase, Phase::Starting | Phase::Running);
            (has_ended || plan.launch != self.launch.id, plan.attempt)
        };
        if age(&record.plan) > age(&newest.0) && !age(&newest.0).0 {
            newest.0 = record.plan.clone();
        }
        newest.1 = newest.1.max(asked);
        Ok(record)
    }

    /// Follows the plan through other stand-ins while this process's own nodes are gone.
    fn observe(&self) {
        limit_restart_wait(Some(Duration::ZERO));
        loop {
            std::thread::sleep(self.launch.tick());
            if self.newest().1 > self.launch.fresh() {
                let _ = self.launch.connect().and_then(|pool| self.read(&pool));
            }
        }
    }
}

pub struct Agent {
    job: Arc<Job>,
    site: Site,
    ranks: Mutex<Option<Ranks>>,
    is_retired: AtomicBool,
    has_left: AtomicBool,
    /// Keeps a second launcher from starting the same ranks.
    _claim: Option<UnixListener>,
}

/// What an agent remembers from one tick to the next.
struct Memory {
    pool: Option<Pool>,
    /// The attempt that it follows, and the nonce that its team had at first.
    following: Option<(u32, u64)>,
    /// The attempt whose ranks on this node were those of an earlier launcher.
    orphaned: Option<u32>,
    /// When it last followed a plan that gave it ranks.
    had_ranks_at: Option<Instant>,
    /// See [`Status::is_back`].
    is_back: bool,
    total_steps: u64,
    decider: Decider,
}

impl Agent {
    pub fn start_all(job: &Arc<Job>) -> Result<Vec<Arc<Self>>> {
        let agent = |site: &Site| {
            let name = digest([job.launch.id.clone().into(), site.socket.clone().into()]);
            let claim = sockets::claim(&name);
            let problem =
                || format!("node {} has two launchers; use --ntasks-per-node=1", site.node);
            Ok(Arc::new(Self {
                job: job.clone(),
                site: site.clone(),
                ranks: Mutex::default(),
                is_retired: false.into(),
                has_left: false.into(),
                _claim: claim.with_context(problem)?,
            }))
        };
        let agents = Result::<Vec<_>>::from_iter(job.launch.sites.iter().map(agent))?;
        for agent in agents.clone() {
            std::thread::Builder::new().spawn(move || agent.run())?;
        }
        if job.launch.stand_ins.is_some() {
            let job = job.clone();
            std::thread::Builder::new().spawn(move || job.observe())?;
        }
        Ok(agents)
    }

    pub fn kill_ranks_before(&self, attempt: u32) {
        let old = self.ranks.lock().take_if(|it| it.attempt < attempt);
        if let Some(old) = old {
            // Large processes take seconds to exit, during which the agent must go on posting.
            old.signal(Signal::KILL);
            drop(std::thread::Builder::new().spawn(|| drop(old)));
        }
    }

    pub fn spare_descendants(&self) {
        self.ranks.lock().iter_mut().for_each(Ranks::spare_descendants);
    }

    /// It starts and reports nothing more. Gives the ranks that it has.
    pub fn retire(&self) -> Option<Ranks> {
        self.is_retired.store(true, SeqCst);
        self.ranks.lock().take()
    }

    /// Whether its node was last seen drained of the job, and so may have been switched off.
    pub fn has_left(&self) -> bool {
        self.has_left.load(SeqCst)
    }

    /// The thread never ends, because its ranks are killed when it does.
    fn run(&self) {
        limit_restart_wait(Some(Duration::ZERO));
        let launch = &self.job.launch;
        let limits = Limits {
            expected_nodes: launch.expected_nodes,
            max_restarts: launch.args.max_restarts,
            is_test: launch.args.restart_every.is_some(),
            needs_blocks: launch.args.mpi,
            fresh: launch.fresh(),
        };
        let decider = Decider::new(limits, Instant::now());
        let mut memory = Memory {
            pool: None,
            following: None,
            orphaned: None,
            had_ranks_at: None,
            is_back: false,
            total_steps: 0,
            decider,
        };
        loop {
            // A tick that fails posts nothing, which is how the others learn of it.
            let is_starting = || self.ranks.lock().as_ref().is_some_and(Ranks::is_starting);
            if !self.tick(&mut memory).is_ok_and(|has_changed| has_changed || is_starting()) {
                std::thread::sleep(launch.tick());
            }
        }
    }

    /// True if it has changed the plan.
    fn tick(&self, memory: &mut Memory) -> Result<bool> {
        let launch = &self.job.launch;
        let pool =
            memory.pool.take().map_or_else(|| Pool::connect_socket(&self.site.socket), Ok)?;
        let pool = memory.pool.insert(pool).clone();
        let record = self.job.read(&pool)?;
        let is_open = matches!(record.plan.phase, Phase::Starting | Phase::Running);
        if !is_open || record.plan.launch != launch.id {
            return Ok(false);
        }
        let post = Some(codec::encode(&self.follow(&pool, &record, memory)?));
        let (board, fresh_ms) = (launch.id.clone(), launch.fresh().as_millis() as u64);
        let reply = pool.team_call(TeamCall::Post { board, post, fresh_ms })?;
        memory.decider.note_contact(record.plan.attempt, Instant::now());
        let TeamReply::Board(Some(posts)) = reply else { return Ok(false) };
        let hear = |Post { node, age_ms, is_down, bytes }| {
            let age = Duration::from_millis(age_ms);
            codec::decode(&bytes).map(|status| (node, Heard { age, is_down, status }))
        };
        let heard = posts.into_iter().map(hear).collect::<Result<_, _>>()?;
        let now = (Instant::now(), crate::words::now_s());
        let Some(mut plan) = memory.decider.decide(&record.plan, &heard, now) else {
            return Ok(false);
        };
        // A node that dies takes along what its agent had not yet heard of the job's first steps.
        let restart = plan.restarts.last_mut().filter(|_| plan.attempt > record.plan.attempt);
        if let Some(restart) = restart.filter(|it| it.after_steps == 0) {
            restart.after_steps = record.progress(&pool).map_or(0, |it| it.total_steps);
        }
        if plan.phase == Phase::Finished && record.progress(&pool)?.steps > 0 {
            let why = "the program exited although a loop of its job has steps left".into();
            plan.phase = Phase::Stopped { status: 1, why };
        }
        record.replace(&pool, &plan)?;
        self.job.output.announce(&plan);
        Ok(true)
    }

    /// Runs the plan's ranks, and gives how they stand.
    fn follow(&self, pool: &Pool, record: &Record, memory: &mut Memory) -> Result<Status> {
        let Plan { attempt, ref placement, .. } = record.plan;
        self.kill_ranks_before(attempt);
        // The ranks are looked at first, so that the report covers all that those who exited did.
        let exited = self.ranks.lock().as_mut().filter(|it| it.attempt == attempt).and_then(|it| {
            it.poll();
            it.first_exited()
        });
        let call = TeamCall::Follow { team: record.plan.team(), exited };
        let TeamReply::Report(mut report) = pool.team_call(call)? else { bail!("no report") };
        let has_ranks = placement.contains(&self.site.node);
        let had_ranks_at =
            std::mem::replace(&mut memory.had_ranks_at, has_ranks.then(Instant::now));
        if memory.following.is_none_or(|(followed, _)| followed != attempt) {
            // Ranks go only to nodes that have posted, which this agent has not done before its first plan.
            if memory.following.is_none() && has_ranks && record.plan.phase == Phase::Running {
                memory.orphaned = Some(attempt);
            } else if record.plan.phase == Phase::Running {
                self.prepare_ranks(pool, record)?;
            }
            memory.following = Some((attempt, report.nonce));
            let is_crowded = BTreeSet::from_iter(placement).len() < placement.len();
            let was_brief = |at: Instant| (CRASHED_AFTER..LOST_AFTER).contains(&at.elapsed());
            memory.is_back = !has_ranks && is_crowded && had_ranks_at.is_some_and(was_brief);
        }
        let is_back = memory.is_back && report.is_up;
        if is_back {
            pool.team_call(TeamCall::Invite { team: record.plan.team(), node: placement[0] })?;
        }
        self.ranks.lock().iter_mut().for_each(|ranks| ranks.start_some(&self.job.output));
        let Report { is_draining, is_drained, verdict, .. } = report;
        self.has_left.store((is_draining || is_drained) && !has_ranks && attempt > 0, SeqCst);
        memory.total_steps = memory.total_steps.max(verdict.progress.total_steps);
        if placement.first() == Some(&self.site.node) {
            self.job.output.show(verdict);
        }
        let mut ranks = self.ranks.lock();
        if self.is_retired.load(SeqCst) || self.job.newest().0.attempt != attempt {
            bail!("the ranks have been taken away");
        }
        // A job that cannot be restarted ends with its rank's status, whatever the cause.
        let complaint = ranks.as_mut().and_then(|it| it.complaint(verdict.progress));
        let complaint = complaint.filter(|_| record.plan.is_restartable);
        report.is_disturbed |= complaint.is_some();
        let is_orphaned = memory.orphaned == Some(attempt);
        let ranks = match ranks.as_ref() {
            Some(ranks) => ranks.standing(report.broken.as_ref()),
            None if is_orphaned => Standing::orphaned(),
            None => Standing::default(),
        };
        let quotes = ranks.failure.iter().map(|it| (it.words.clone(), it.quote.clone()));
        self.job.quotes.lock().extend(quotes);
        let disruption = match ranks.failure {
            _ if is_orphaned || memory.following != Some((attempt, report.nonce)) => {
                Disruption::Restart
            }
            Some(_) if report.is_interrupted => Disruption::Restart,
            _ if complaint == Some(Complaint::Read) && ranks.has_failed() => Disruption::FailedRead,
            _ => Disruption::None,
        };
        let (launch, total_steps) = (&self.job.launch, memory.total_steps);
        let host = if launch.args.mpi { launch.host() } else { String::new() };
        Ok(Status { attempt, disruption, is_back, total_steps, ranks, report, host })
    }

    fn mpi(&self, pool: &Pool, plan: &Plan) -> Result<Mpi> {
        let (launch, name) = (&self.job.launch, digest([plan.team().key.into()]));
        if plan.placement[0] != self.site.node {
            return Ok(Mpi { name, request: None, since: Instant::now() });
        }
        let call = TeamCall::Post { board: launch.id.clone(), post: None, fresh_ms: 0 };
        let TeamReply::Board(Some(posts)) = pool.team_call(call)? else { bail!("no board") };
        let host_of = |it: Post| Ok((it.node, codec::decode::<Status>(&it.bytes)?.host));
        let mut hosts = Result::<BTreeMap<_, _>>::from_iter(posts.into_iter().map(host_of))?;
        hosts.insert(self.site.node, launch.host());
        let hosts = Option::from_iter(plan.placement.iter().map(|node| hosts.get(node).cloned()));
        let request = launch.world_request(&name, hosts.context("a node has yet to post again")?);
        Ok(Mpi { name, request: Some(request), since: Instant::now() })
    }

    fn prepare_ranks(&self, pool: &Pool, record: &Record) -> Result<()> {
        let placed = (0..).zip(&record.plan.placement);
        let own = Vec::from_iter(placed.filter(|it| *it.1 == self.site.node).map(|it| it.0));
        if own.is_empty() {
            return Ok(());
        }
        let fence = record.fence(pool)?.context("the plan has changed")?;
        let mpi = self.job.launch.args.mpi.then(|| self.mpi(pool, &record.plan)).transpose()?;
        let (launch, mut ranks) = (&self.job.launch, self.ranks.lock());
        if !self.is_retired.load(SeqCst) {
            let (team, lineage) = (record.plan.team(), Lineage::choose());
            let restarts = Restarts {
                are_allowed: record.plan.is_restartable,
                every: launch.args.restart_every,
            };
            let command = |rank| {
                let mut command = launch.rank_command(&self.site, lineage);
                command.envs(rank_variables(&team, rank, fence, restarts));
                (rank, command)
            };
            let commands = own.into_iter().map(command).collect();
            *ranks = Some(Ranks::new(record.plan.attempt, commands, lineage, mpi)?);
        }
        Ok(())
    }
}
