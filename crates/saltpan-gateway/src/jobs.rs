//! Adds up the accounts of connections by job, and keeps the sums after the job and the node
//! have ended.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use saltpan_engine::Engine;
use saltpan_proto::NodeId;
use saltpan_proto::job::{Activity, JobProcesses, JobQuery, JobRecord, MAX_LABEL_CHARS};
use saltpan_proto::status::{Counters, Dependant, ProgramStatus};

use crate::account::Account;
use crate::config::GatewayConfig;
use crate::dependants::Sessions;
use crate::job_file::JobFile;
use crate::programs::Programs;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// A crash forgets no more than this of a job that is running. One that ends is saved with the next sample.
const SAVE_EVERY: Duration = Duration::from_secs(10);
/// A record takes up to about 16 KiB.
const MEMORY_PER_RECORD: u64 = 4 << 20;
const MAX_LISTED: usize = 32;
const MAX_PIDS: usize = 256;

/// A job's user and name.
type JobKey = (u32, String);

pub(crate) struct Jobs {
    node: NodeId,
    max_records: usize,
    state: Mutex<State>,
    file: Mutex<JobFile>,
}

#[derive(Default)]
struct State {
    connections: BTreeMap<u64, Connection>,
    records: BTreeMap<JobKey, JobRecord>,
    /// Those that have changed since they were saved.
    unsaved: BTreeSet<JobKey>,
    /// Whether a program of one of those has ended.
    is_save_due: bool,
}

struct Connection {
    job: JobKey,
    pid: u32,
    command: String,
    account: Arc<Account>,
    /// What has been added to the job's record, and when.
    counted: (Counters, Instant),
}

impl Connection {
    /// What it has done since the last time. Nothing until its first transaction, so that commands
    /// such as `status` are no jobs.
    fn sample(&mut self, node: NodeId) -> Option<JobRecord> {
        let now = self.account.has_begun().then(|| self.account.read_for_job())?;
        let (before, since) = std::mem::replace(&mut self.counted, (now.clone(), Instant::now()));
        let gain = |(name, count): (String, u64)| {
            let gained = count.wrapping_sub(before.get(&name).copied().unwrap_or(0));
            (name, gained)
        };
        let mut totals = Counters::from_iter(now.into_iter().map(gain));
        totals.insert("connected_us".into(), since.elapsed().as_micros() as u64);
        totals.insert("connections".into(), before.is_empty().into());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        // The sample is put at its middle, since it is rarely aligned with the clock's seconds.
        let middle_s = now.saturating_sub(since.elapsed().min(SAMPLE_EVERY) / 2).as_secs();
        let activity = Activity::of(&totals);
        Some(JobRecord {
            name: self.job.1.clone(),
            uid: self.job.0,
            commands: [self.command.clone()].into(),
            seen_s: (now.saturating_sub(since.elapsed()).as_secs(), now.as_secs()),
            is_running: false,
            totals,
            arrays: std::mem::take(&mut self.account.arrays.lock()),
            nodes: [(node, activity)].into(),
            timeline: [(middle_s, activity)].into(),
        })
    }
}

impl Jobs {
    /// Samples for as long as the result lives, and answers the engine's questions about programs.
    pub fn start(
        engine: &Engine,
        programs: &Arc<Programs>,
        sessions: &Arc<Sessions>,
        config: &GatewayConfig,
    ) -> Arc<Self> {
        let max_records = (config.memory_bytes / MEMORY_PER_RECORD).clamp(32, 4096) as usize;
        let mut state = State::default();
        let file = JobFile::open(&config.jobs_file, |record| {
            state.records.remove(&(record.uid, record.name.clone()));
            state.record(record, max_records);
        });
        state.unsaved.clear();
        let (state, file) = (state.into(), file.into());
        let jobs = Arc::new(Self { node: engine.node(), max_records, state, file });
        let weak = Arc::downgrade(&jobs);
        engine.host().spawn(save_now_and_then(weak.clone()));
        engine.report_programs_of(Source(Arc::downgrade(programs), weak.clone(), sessions.clone()));
        engine.host().spawn(async move {
            while weak.upgrade().map(|jobs| jobs.sample_all()).is_some() {
                tokio::time::sleep(SAMPLE_EVERY).await;
            }
        });
        jobs
    }

    /// Counts a connection for a job until the result is dropped. The labels are the program's own
    /// word, and are shown on other people's terminals.
    pub fn enrol(
        self: &Arc<Self>,
        (number, account): (u64, Arc<Account>),
        (uid, pid): (u32, u32),
        (job, command): (Option<String>, String),
    ) -> Enrolment {
        let clean = |label: String| {
            String::from_iter(label.chars().filter(|it| !it.is_control()).take(MAX_LABEL_CHARS))
        };
        let name = job.map(clean);
        let job = (uid, name.clone().unwrap_or_else(|| format!("{}:{pid}", self.node)));
        let (command, counted) = (clean(command), (Counters::new(), Instant::now()));
        let connection = Connection { job, pid, command, account, counted };
        self.state.lock().connections.insert(number, connection);
        Enrolment { jobs: self.clone(), number, job: name.map(Arc::from) }
    }

    /// Brings the file up to date. The disk may be slow, so a thread that may block writes it.
    pub async fn save_all(self: Arc<Self>) {
        self.sample_all();
        if self.state.lock().unsaved.is_empty() {
            return;
        }
        let save = move || {
            let (mut file, mut state) = (self.file.lock(), self.state.lock());
            let unsaved = std::mem::take(&mut state.unsaved);
            state.is_save_due = false;
            let changed = Vec::from_iter(unsaved.iter().map(|job| state.records[job].clone()));
            drop(state);
            file.save(&changed, || self.state.lock().records.values().cloned().collect());
        };
        let _ = tokio::task::spawn_blocking(save).await;
    }

    fn sample_all(&self) {
        let mut state = self.state.lock();
        let samples = state.connections.values_mut().filter_map(|it| it.sample(self.node));
        Vec::from_iter(samples).into_iter().for_each(|it| state.record(it, self.max_records));
    }
}

async fn save_now_and_then(jobs: Weak<Jobs>) {
    let mut last = Instant::now();
    loop {
        tokio::time::sleep(SAMPLE_EVERY).await;
        let Some(jobs) = jobs.upgrade() else { return };
        if last.elapsed() >= SAVE_EVERY || jobs.state.lock().is_save_due {
            jobs.save_all().await;
            last = Instant::now();
        }
    }
}

impl State {
    fn record(&mut self, sample: JobRecord, max_records: usize) {
        let job = (sample.uid, sample.name.clone());
        self.unsaved.insert(job.clone());
        if let Some(record) = self.records.get_mut(&job) {
            return record.merge(sample);
        }
        if self.records.len() >= max_records {
            self.forget_one();
        }
        self.records.insert(job, sample);
    }

    /// The oldest of the user who has most, and rather a lone program's than a scheduler's job.
    fn forget_one(&mut self) {
        let mut counts = BTreeMap::<u32, usize>::new();
        self.records.keys().for_each(|&(uid, _)| *counts.entry(uid).or_default() += 1);
        let rank = |job: &&JobRecord| (counts[&job.uid], job.name.contains(':'), !job.seen_s.1);
        if let Some(job) = self.records.values().max_by_key(rank) {
            let job = (job.uid, job.name.clone());
            self.records.remove(&job);
            self.unsaved.remove(&job);
        }
    }
}

pub(crate) struct Enrolment {
    jobs: Arc<Jobs>,
    number: u64,
    /// Its job's name, unless it is a lone program.
    pub job: Option<Arc<str>>,
}

impl Drop for Enrolment {
    fn drop(&mut self) {
        let mut state = self.jobs.state.lock();
        let connection = state.connections.remove(&self.number);
        if let Some(last) = connection.and_then(|mut it| it.sample(self.jobs.node)) {
            state.record(last, self.jobs.max_records);
            state.is_save_due = true;
        }
    }
}

/// Weak, because the gateway holds the engine.
struct Source(Weak<Programs>, Weak<Jobs>, Arc<Sessions>);

impl saltpan_engine::Programs for Source {
    fn busiest(&self) -> Vec<ProgramStatus> {
        self.0.upgrade().map_or(Vec::new(), |programs| programs.busiest())
    }

    fn dependants(&self) -> Vec<Dependant> {
        self.2.dependants()
    }

    fn has_dependants(&self) -> bool {
        self.2.needs().next().is_some()
    }

    fn processes(&self) -> Vec<JobProcesses> {
        let Some(jobs) = self.1.upgrade() else { return Vec::new() };
        let (state, mut by_user) = (jobs.state.lock(), BTreeMap::<_, BTreeMap<_, Vec<_>>>::new());
        for it in state.connections.values().filter(|it| it.account.has_begun()) {
            let pids = by_user.entry(it.job.0).or_default().entry((&it.job.1, &it.command));
            pids.or_default().push(it.pid);
        }
        let listed = by_user.into_values().flat_map(|jobs| jobs.into_iter().take(MAX_LISTED));
        let processes = |((job, command), pids): ((&String, &String), Vec<u32>)| JobProcesses {
            job: job.clone(),
            command: command.clone(),
            pids: pids.into_iter().take(MAX_PIDS).collect(),
        };
        listed.map(processes).collect()
    }

    fn jobs(&self, query: &JobQuery) -> Vec<JobRecord> {
        let Some(jobs) = self.1.upgrade() else { return Vec::new() };
        let state = jobs.state.lock();
        let is_asked = |job: &&JobRecord| {
            query.uid.is_none_or(|uid| uid == job.uid)
                && query.name.as_ref().is_none_or(|name| *name == job.name)
        };
        let mut found = Vec::from_iter(state.records.values().filter(is_asked));
        found.sort_by_key(|job| !job.seen_s.1);
        let copy = |job: &JobRecord| {
            let is_own = |it: &Connection| it.job.0 == job.uid && it.job.1 == job.name;
            let is_running =
                state.connections.values().any(|it| is_own(it) && it.account.has_begun());
            let mut copy = JobRecord { is_running, ..job.clone() };
            if query.name.is_none() {
                (copy.arrays, copy.nodes, copy.timeline) = Default::default();
            }
            copy
        };
        found.into_iter().take(MAX_LISTED).map(copy).collect()
    }
}
