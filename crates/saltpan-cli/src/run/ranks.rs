//! The processes of one attempt on one node.

use std::collections::VecDeque;
use std::io;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use rustix::process::{self, Pid, Resource, Rlimit, Signal};
use saltpan_client::{Complaint, Complaints};
use saltpan_proto::team::{Break, Progress};
use serde::{Deserialize, Serialize};

use super::descendants::Lineage;
use super::guest::Guest;
use super::output::{Output, Relay};
use super::watchdog::start_watchdog;
use super::world::{Request, START_WITHIN, World};

const START_SLICE: Duration = Duration::from_millis(250);
/// How long the last output of ranks that have ended is waited for.
const OUTPUT_GRACE: Duration = Duration::from_secs(1);

/// The launcher has two pipes for each rank, so it raises its limit. Ranks get the one that it had.
pub static FILES_LIMIT: LazyLock<u64> = LazyLock::new(|| {
    let limit = process::getrlimit(Resource::Nofile);
    let _ = process::setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    limit.current.unwrap_or(u64::MAX)
});

/// What a rank does before it runs its program. If the launcher did it between `fork` and `exec`, each
/// start would copy the mappings of two threads for every earlier rank.
pub fn become_rank(files_limit: u64, lineage: Option<Lineage>) -> io::Result<()> {
    lineage.map(Lineage::join).transpose()?;
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    let limit = Rlimit { current: Some(files_limit), ..process::getrlimit(Resource::Nofile) };
    Ok(process::setrlimit(Resource::Nofile, limit)?)
}

/// How a node's ranks stand.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    pub running: usize,
    /// The rank that broke the team is here, and has yet to exit.
    pub is_culprit_running: bool,
    pub failure: Option<Failure>,
}

impl Standing {
    /// A rank that has broken the team may be slower to exit than those which fail because of it.
    pub fn has_failed(&self) -> bool {
        self.failure.is_some() || self.is_culprit_running
    }

    /// That of ranks which died with their launcher.
    pub fn orphaned() -> Self {
        let (words, quote) = ("a launcher died, and its ranks with it".into(), String::new());
        let failure = Failure { status: 1, words, quote, is_culprit: true, age_ms: u64::MAX };
        Self { failure: Some(failure), ..Self::default() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// As a shell gives it.
    pub status: u8,
    pub words: String,
    /// The rank's last line of errors. It may hold secrets, so it stays with this launcher.
    #[serde(skip)]
    pub quote: String,
    /// Its rank broke the team, which then made others fail.
    pub is_culprit: bool,
    pub age_ms: u64,
}

/// The oldest failure is blamed. An MPI launcher's follows from any rank's own, and the deaths that it
/// causes follow from that, so they count as younger, whenever they are seen.
const OWN_AGE_MS: u64 = 2;
const WORLD_AGE_MS: u64 = 1;
const ENDED_AGE_MS: u64 = 0;

impl Failure {
    fn plain(status: u8, words: String, age_ms: u64) -> Self {
        Self { status, words, quote: String::new(), is_culprit: false, age_ms }
    }
}

enum Process {
    Child(Child),
    Guest(Guest),
}

/// With `--mpi`.
pub struct Mpi {
    /// The name under which the ranks' tasks find their agents.
    pub name: String,
    /// Only on the node of rank 0, until it is started.
    pub request: Option<Request>,
    pub since: Instant,
}

struct Rank {
    number: u32,
    process: Process,
    relay: Relay,
    exit: Option<(Instant, ExitStatus)>,
}

/// Dropping it kills the ranks and all that they have started.
pub struct Ranks {
    pub attempt: u32,
    waiting: VecDeque<(u32, Command)>,
    watchdog: Option<Child>,
    /// `None` once those outside the watchdog's group may stay.
    lineage: Option<Lineage>,
    ranks: Vec<Rank>,
    mpi: Option<Mpi>,
    world: Option<World>,
    cannot_start: Option<io::Error>,
    complaints: Complaints,
    /// The most telling that [`Self::poll`] has taken since the last [`Self::complaint`].
    new_complaint: Option<Complaint>,
    /// Likewise since the job reached this progress.
    step_complaint: (Progress, Option<Complaint>),
}

impl Ranks {
    /// None runs before [`Self::start_some`].
    pub fn new(
        attempt: u32,
        waiting: VecDeque<(u32, Command)>,
        lineage: Option<Lineage>,
        mpi: Option<Mpi>,
    ) -> io::Result<Self> {
        Ok(Self {
            attempt,
            waiting,
            watchdog: None,
            lineage,
            ranks: Vec::new(),
            mpi,
            world: None,
            cannot_start: None,
            complaints: Complaints::listen(rand::random())?,
            new_complaint: None,
            step_complaint: Default::default(),
        })
    }

    /// Starts ranks for a short while, so that an agent with many is not silent for long.
    pub fn start_some(&mut self, output: &Arc<Output>) {
        if let Err(error) = self.spawn(output) {
            self.waiting.clear();
            self.cannot_start = Some(error);
        }
    }

    pub fn is_starting(&self) -> bool {
        !self.waiting.is_empty()
    }

    fn group(&mut self) -> io::Result<i32> {
        let watchdog = self.watchdog.take().map_or_else(|| start_watchdog(self.lineage), Ok)?;
        Ok(self.watchdog.insert(watchdog).id().cast_signed())
    }

    fn spawn(&mut self, output: &Arc<Output>) -> io::Result<()> {
        let (group, started) = (self.group()?, Instant::now());
        while started.elapsed() < START_SLICE
            && let Some((number, mut command)) = self.waiting.pop_front()
        {
            command.envs([self.complaints.variable()]);
            let (relay, pipes) = output.relay()?;
            let process = if let Some(mpi) = &self.mpi {
                Process::Guest(Guest::expect(&mpi.name, number, &command, pipes)?)
            } else {
                let [out, errors] = pipes;
                command.process_group(group).stdin(Stdio::null()).stdout(out).stderr(errors);
                Process::Child(command.spawn()?)
            };
            self.ranks.push(Rank { number, process, relay, exit: None });
        }
        if let Some(request) = self.mpi.as_mut().and_then(|it| it.request.take()) {
            self.world = Some(World::start(&request, output)?);
        }
        Ok(())
    }

    /// Notes which have exited, and gives how many have not.
    pub fn poll(&mut self) -> usize {
        for rank in self.ranks.iter_mut().filter(|rank| rank.exit.is_none()) {
            let exit = match &mut rank.process {
                Process::Child(child) => child.try_wait().ok().flatten(),
                Process::Guest(guest) => guest.poll(),
            };
            rank.exit = exit.map(|it| (Instant::now(), it));
        }
        let has_world = self.world.as_mut().is_some_and(World::poll);
        // A rank complains before it exits.
        self.new_complaint = self.new_complaint.max(self.complaints.take());
        self.running().count() + usize::from(has_world)
    }

    /// How the pool has failed these ranks in the present step. `progress` must be newer than the last
    /// [`Self::poll`], so that no complaint is taken for one of an earlier step.
    pub fn complaint(&mut self, progress: Progress) -> Option<Complaint> {
        let (since, earlier) = self.step_complaint;
        let complaint = earlier.filter(|_| since == progress).max(self.new_complaint.take());
        self.step_complaint = (progress, complaint);
        complaint
    }

    fn running(&self) -> impl Iterator<Item = &Rank> {
        self.ranks.iter().filter(|rank| rank.exit.is_none())
    }

    pub fn first_exited(&self) -> Option<u32> {
        self.ranks.iter().filter_map(|it| Some((it.exit?.0, it.number))).min().map(|it| it.1)
    }

    /// As of the last [`Self::poll`].
    pub fn standing(&self, broken: Option<&Break>) -> Standing {
        let is_culprit = |rank: &Rank| broken == Some(&Break::RankLeft(rank.number));
        let failure = |rank: &Rank| {
            let (at, exit) = rank.exit.filter(|(_, exit)| !exit.success())?;
            if matches!(rank.process, Process::Guest(Guest::Ended)) {
                let words = format!("rank {} was ended by the MPI launcher", rank.number);
                return Some(Failure::plain(1, words, ENDED_AGE_MS));
            }
            let (status, words) = describe(&format!("rank {}", rank.number), exit);
            let was_killed = exit.signal() == Some(libc::SIGKILL);
            let quote = if was_killed { String::new() } else { rank.relay.last_error_line() };
            let age_ms = OWN_AGE_MS + at.elapsed().as_millis() as u64;
            Some(Failure { status, words, quote, is_culprit: is_culprit(rank), age_ms })
        };
        let unstarted = self.cannot_start.iter().map(|error| {
            let words = format!("cannot start a rank: {error}");
            Failure { status: 1, words, quote: String::new(), is_culprit: true, age_ms: u64::MAX }
        });
        let failures = self.ranks.iter().filter_map(failure).chain(unstarted);
        let failure =
            failures.chain(self.world_failure()).max_by_key(|it| (it.is_culprit, it.age_ms));
        let has_world = self.world.as_ref().is_some_and(|it| it.exit.is_none());
        // After `MPI_Abort`, only the MPI launcher's exit has the status.
        let awaits_world =
            has_world && failure.as_ref().is_some_and(|it| it.age_ms == ENDED_AGE_MS);
        Standing {
            running: self.running().count() + self.waiting.len() + usize::from(has_world),
            is_culprit_running: self.running().any(is_culprit) || awaits_world,
            failure,
        }
    }

    fn world_failure(&self) -> Option<Failure> {
        let Mpi { since, .. } = self.mpi.as_ref()?;
        let is_awaited = |it: &Rank| matches!(it.process, Process::Guest(Guest::Awaited { .. }));
        let exit = self.world.as_ref().and_then(|it| Some((&it.name, it.exit?)));
        let (status, words) = match exit {
            Some((name, exit)) if !exit.success() => describe(name, exit),
            _ if exit.is_some() || since.elapsed() > START_WITHIN => {
                let number = self.ranks.iter().find(|it| is_awaited(it))?.number;
                (1, format!("the MPI launcher did not start rank {number}"))
            }
            _ => return None,
        };
        Some(Failure::plain(status, words, WORLD_AGE_MS))
    }

    pub fn spare_descendants(&mut self) {
        self.lineage = None;
    }

    pub fn signal(&self, signal: Signal) {
        self.world.iter().for_each(World::silence);
        for rank in &self.ranks {
            if let Process::Guest(guest) = &rank.process {
                guest.signal(signal);
            }
        }
        // The watchdog has not been waited for, so the group's number is still its own.
        if let Some(watchdog) = &self.watchdog {
            let _ = process::kill_process_group(Pid::from_child(watchdog), signal);
        }
        if signal == Signal::KILL {
            self.lineage.into_iter().for_each(Lineage::kill);
        }
    }
}

fn describe(who: &str, exit: ExitStatus) -> (u8, String) {
    match (exit.signal(), exit.code().unwrap_or(1)) {
        (Some(libc::SIGKILL), _) => {
            (137, format!("{who} was killed (SIGKILL), as happens when memory runs out"))
        }
        (Some(signal), _) => {
            let name = signal_hook::low_level::signal_name(signal).unwrap_or("a signal");
            (128 + signal as u8, format!("{who} died of {name}"))
        }
        (None, code) => (code as u8, format!("{who} exited with status {code}")),
    }
}

impl Drop for Ranks {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        // A rank may have left the group.
        let (end, killed_at) =
            (|it: &mut Child| _ = it.kill().and_then(|()| it.wait()), Instant::now());
        for rank in &mut self.ranks {
            match &mut rank.process {
                Process::Child(child) => end(child),
                Process::Guest(guest) => guest.finish(killed_at),
            }
        }
        self.watchdog.iter_mut().for_each(end);
        self.world = None;
        let deadline = Instant::now() + OUTPUT_GRACE;
        self.ranks.iter().for_each(|rank| rank.relay.finish(deadline));
    }
}
