//! Loops of steps. Between two steps every rank sends rank 0 its vote; rank 0 commits the one batch,
//! opens the next, and announces that.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use saltpan_proto::codec;
use saltpan_proto::team::{ABSENCE_LIMIT, Announcement, Break, Note, Op, Progress, Verdict};
use serde::{Deserialize, Serialize};

use crate::channel::Channel;
use crate::checkpoint::{self, Checkpoint, MAX_STATE_BYTES, State};
use crate::environment::{self, Keeping};
use crate::inputs::{self, Inputs, Opening};
use crate::ledger::{self, Ledger};
use crate::looks::{self, Looks};
use crate::overtaking::{self, Report, Watch};
use crate::record::{Fence, Phase, Plan, Record};
use crate::requeue::Run;
use crate::shared_outputs::{self, FileReport};
use crate::step::Step;
use crate::trail::Trail;
use crate::undo::UndoLogs;
use crate::unlogged::unlogged;
use crate::unsaved::{Interval, SaveEvery};
use crate::{exit, file_log, guard, lookups, outputs, step_log};
use saltpan_client::process::WaitLimit;
use saltpan_client::{
    Error, ErrorKind, Expected, Outcome, Pool, Reason, Result, Revision, Transaction, Version,
};

/// How long ranks wait for their launcher to move them off a draining node.
const MOVED_WITHIN: Duration = Duration::from_secs(60);
const MAX_WARNINGS: usize = 8;

/// What is known of a program's own variables, which a restart gives their first values again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Variables {
    /// Nothing, so the job cannot be restartable.
    #[default]
    Unseen,
    /// The binding compares them after a restart, and expects them to match.
    Checked,
    /// The binding expects to refuse a restart, so none is made.
    Changed,
    /// The program has said that its steps keep all that they pass on in the pool or the state.
    Declared,
}

const OPEN_PART: &str = "a transaction of this step is still open; end it before the step";
const UNSEEN: &str = "the job cannot be restarted, because its program has not called \
    `saltpan_declare_restartable`; keep all that one step passes to later code in arrays or in \
    `saltpan_set_state`, and call that before the first loop";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Position {
    Outside,
    /// In a loop, before its first step.
    Entered,
    Open(Step),
    /// In a loop that has no more steps.
    Ended,
    /// This step was not committed, so no later one may be.
    Abandoned(u64),
}

#[derive(Serialize, Deserialize)]
struct Vote {
    /// The loop's number and length, and the job's progress. All ranks must agree on these.
    place: (u64, u64, Progress),
    save_every: SaveEvery,
    finishes: bool,
    may_restart: bool,
    warning: Option<String>,
    /// The lines of each step that has some.
    log: BTreeMap<u64, String>,
    /// With the rank's trail and inputs.
    state: Vec<u8>,
    report: Report,
    opening: Opening,
    looks: Looks,
    files: FileReport,
}

pub(crate) struct Steps {
    pub state: State,
    pub variables: Variables,
    committed_state: State,
    /// As it was when the loop was entered, until its first step commits.
    entered_state: State,
    trail: Trail,
    /// That of the checkpoint from which this process started.
    first_trail: Trail,
    /// Why this process may not carry the job on.
    refusal: Option<Error>,
    /// What this rank has yet to have rank 0 say, and what rank 0 has said.
    warning: Option<String>,
    warned: BTreeSet<String>,
    /// This rank's lines since the last save, by step, and the length of all that are committed.
    log: BTreeMap<u64, String>,
    log_bytes: u64,
    /// About the memory that this rank's lines take.
    unsaved_log_bytes: usize,
    is_restartable: bool,
    /// With `--restart-every`: how many more steps this attempt may commit.
    steps_left: Option<u64>,
    progress: Progress,
    keeping: Keeping,
    /// With the version of the checkpoint that this rank last read or, as rank 0, wrote.
    fence: Option<(Fence, Version)>,
    position: Position,
    /// How many loops with steps this process has entered, and the length of the last.
    loops: u64,
    count: u64,
    save_every: SaveEvery,
    interval: Option<Interval>,
    /// The last.
    verdict: Verdict,
    /// Rank 0 has the open step's.
    batch: Option<Transaction>,
    watch: Watch,
    opening: Opening,
    undo: Option<UndoLogs>,
    /// Rank 0 of a restartable job has one.
    ledger: Option<Ledger>,
    /// Rank 0 has all ranks'.
    looks: Looks,
}

impl Steps {
    pub fn new(channel: &mut Channel, keeping: Keeping) -> Result<Self> {
        let mut steps = Self {
            state: State::new(),
            variables: Variables::default(),
            committed_state: State::new(),
            entered_state: State::new(),
            trail: Trail::default(),
            first_trail: Trail::default(),
            refusal: None,
            warning: None,
            warned: BTreeSet::new(),
            log: BTreeMap::new(),
            log_bytes: 0,
            unsaved_log_bytes: 0,
            is_restartable: environment::may_restart(),
            steps_left: environment::restart_every(),
            progress: Progress::default(),
            keeping,
            fence: None,
            position: Position::Outside,
            loops: 0,
            count: 0,
            save_every: SaveEvery::default(),
            interval: None,
            verdict: Verdict::default(),
            batch: None,
            watch: Watch::default(),
            opening: Opening::default(),
            undo: None,
            ledger: None,
            looks: Looks::default(),
        };
        if steps.is_restartable {
            // If the team is broken, the next round says so.
            let _ = channel.note(Note::Restartable);
        }
        let fence = match &steps.keeping {
            Keeping::Launcher { fence, .. } => Some(*fence),
            Keeping::Slurm { job, may_be_requeued: true } => {
                for_run(channel, job, |run| run.resume())?
            }
            _ => None,
        };
        if let Some(fence) = fence {
            steps.open_record(channel, fence)?;
            steps.state = steps.committed_state.clone();
        }
        if !steps.is_behind() {
            file_log::end_replay();
        }
        Ok(steps)
    }

    /// A run under Slurm gets its record at its first loop, since it may have none.
    fn claim_record(&mut self, channel: &mut Channel) -> Result<()> {
        if let (Keeping::Slurm { job, .. }, None) = (&self.keeping, self.fence) {
            let fence = for_run(channel, job, |run| run.claim())?;
            self.open_record(channel, fence)?;
        }
        Ok(())
    }

    /// The checkpoint alone says where the job starts, and only while the fence holds.
    fn open_record(&mut self, channel: &mut Channel, mut fence: Fence) -> Result<()> {
        let pool = channel.pool()?;
        let checkpoint = saltpan_client::guard::exempt(|| Checkpoint::open(&pool, fence.record))?;
        let progress = checkpoint.progress()?;
        fence.is_restart |= progress.total_steps > 0;
        guard::set_fence(fence);
        let (mut seen, mut notes) = (Inputs::default(), checkpoint::Notes::default());
        let mut head = ledger::Head::default();
        if progress.total_steps > 0 {
            if let Keeping::Launcher { team, .. } = &self.keeping {
                let plan = Record::parse_own(pool.open(checkpoint.path())?)?.plan;
                if plan.team().key != *team || plan.phase != Phase::Running {
                    return Err(Break::Superseded.into());
                }
            }
            exit::set_behind(true);
            (self.committed_state, self.first_trail, seen, notes) =
                checkpoint.state(channel.rank)?;
            self.log_bytes = step_log::length(&checkpoint, channel.size)?;
            let (reads, changes);
            (reads, changes, head) = checkpoint.reads()?;
            let moment = (progress, checkpoint.last_change());
            self.watch = overtaking::restore(reads, changes, moment)?;
        }
        self.opening = checkpoint.opening()?;
        inputs::restore(seen, notes.0, self.opening.clone());
        outputs::restore(notes.1);
        (self.progress, self.fence) = (progress, Some((fence, checkpoint.version())));
        let attempt = match &self.keeping {
            Keeping::Launcher { team, .. } => Plan::attempt_of(team),
            _ if !self.is_restartable => 0,
            _ => Record::parse_own(pool.open(checkpoint.path())?)?.plan.attempt,
        };
        drop(checkpoint);
        self.undo = file_log::undo_logs(fence.pool, fence.record, attempt);
        let keeps_ledger = self.is_restartable && channel.rank == 0;
        self.ledger = self.undo.clone().filter(|_| keeps_ledger).map(|it| Ledger::open(it, head));
        if self.is_restartable && fence.is_restart {
            let roll_back = || saltpan_client::guard::exempt(|| self.roll_back(&pool));
            let undone = from_rank_0(channel, Op::Broadcast { root: 0 }, || unlogged(roll_back))?;
            let undone = Vec::from_iter(undone.into_iter().map(PathBuf::from));
            if !undone.is_empty()
                && let Some(path) = outputs::looks().find(&undone)
            {
                return Err(self.refuse(&looks::changed_by_rollback(path)));
            }
        }
        Ok(())
    }

    /// Rank 0 undoes what the last attempt did to files after its last commit. Gives the names that come or go.
    fn roll_back(&mut self, pool: &Pool) -> Result<Vec<OsString>> {
        let (Some(undo), steps) = (self.undo.clone(), self.progress.total_steps) else {
            return Ok(Vec::new());
        };
        undo.shut_earlier_out();
        let undone = undo.come_or_gone(steps).into_iter().map(OsString::from).collect();
        if undo.has(steps) {
            // This fails if that step has committed after all, or a later attempt has begun.
            self.commit(pool, &pool.batch()?.into())?;
        }
        if let Some(aside) = undo.roll_back(steps).map_err(|it| Reason::NotRepeatable.error(it))? {
            self.warn(0, &crate::undo::put_back(&aside));
        }
        undo.discard_before(steps);
        Ok(undone)
    }

    /// From now on, what is done to files is undone unless another step commits.
    fn keep_undo_log(&self) {
        if self.undo.is_some() {
            file_log::keep_undo_log(
                Some(self.progress.total_steps).filter(|_| self.is_restartable),
            );
        }
    }

    /// The value of a key of the state, for the program.
    pub fn value(&self, key: &str) -> Result<Option<Vec<u8>>> {
        let (value, committed) = (self.state.get(key), self.committed_state.get(key));
        let is_outside = self.position == Position::Outside;
        // The program copies the value, so even one that it has just assigned may be out of date.
        let is_watched = (value == committed || is_outside)
            && guard::admit_key_read(&format!("{key:?}"), value.is_some())?;
        let wants_newest = !is_watched && is_outside && self.is_behind();
        Ok(committed.filter(|_| wants_newest).or(value).cloned())
    }

    /// Whether the job has committed a step of a loop that this process has yet to enter.
    fn is_behind(&self) -> bool {
        self.loops < self.progress.loops + u64::from(self.progress.steps > 0)
    }

    /// Whether a launcher or Slurm may start the job again.
    pub fn may_be_restarted(&self) -> bool {
        self.is_restartable
    }

    pub fn log(&mut self, text: &str) -> Result<()> {
        let Position::Open(step) = self.position else { return Err(no_step()) };
        let log = self.log.entry(step.number).or_default();
        if log.len() + text.len() >= step_log::MAX_STEP_BYTES {
            let problem = "a rank may log 1 MiB in a step; keep larger things in an array";
            return Err(Error::bad_value(problem));
        }
        self.unsaved_log_bytes +=
            text.len() + if log.is_empty() { step_log::ENTRY_BYTES } else { 1 };
        log.extend([text, "\n"]);
        Ok(())
    }

    pub fn warn(&mut self, rank: u32, problem: &str) {
        if rank > 0 {
            self.warning = Some(problem.into());
        } else if self.warned.len() < MAX_WARNINGS && self.warned.insert(problem.into()) {
            saltpan_client::process::warn(problem);
        }
    }

    /// From now on the process enters no loop, and fails even if the program ignores the error.
    pub fn refuse(&mut self, problem: &str) -> Error {
        exit::set_behind(true);
        self.refusal.insert(Reason::NotRepeatable.error(problem)).clone()
    }

    /// Fails with why a restartable job may not make the loop that it has just entered, or skip it.
    fn check_loop(&mut self, rank: u32, has_run: bool) -> Result<(), String> {
        if self.variables == Variables::Unseen {
            return Err(UNSEEN.into());
        }
        if !file_log::is_followed() {
            return Err(file_log::NEEDS_PRELOAD.into());
        }
        if has_run && !self.trail.may_lead_to(&self.first_trail) {
            return Err(format!(
                "the job cannot be restarted, because up to its loop {} the program has entered other \
                 loops than before, or loops of other lengths; enter every loop each time, with the \
                 same length, and leave it to the team to skip what is committed",
                self.loops
            ));
        }
        outputs::check_outside()?;
        if has_run && !self.is_behind() {
            exit::set_behind(false);
            file_log::end_replay();
            let warning = outputs::resume()?;
            if let Some(ledger) = &mut self.ledger {
                ledger.check(self.progress.total_steps, outputs::excuses())?;
            }
            warning.inspect(|warning| self.warn(rank, warning));
            self.keep_undo_log();
        }
        Ok(())
    }

    pub fn begin_loop(
        &mut self,
        channel: &mut Channel,
        (count, save_every): (u64, SaveEvery),
        place: u64,
    ) -> Result<bool> {
        self.refusal.clone().map_or(Ok(()), Err)?;
        match self.position {
            Position::Outside => {}
            Position::Ended => self.end_loop()?,
            Position::Abandoned(step) => return Err(Error::bad_value(exit::abandoned(step))),
            _ => return Err(Error::bad_value("loops of steps cannot be nested")),
        }
        guard::start_steps()?;
        self.save_every = save_every;
        if self.loops == 0 && count > 0 {
            self.claim_record(channel)?;
        }
        let is_over = count == 0 || self.loops < self.progress.loops;
        let has_run = count > 0 && (is_over || self.progress.steps > 0);
        if has_run {
            self.state = self.committed_state.clone();
        }
        (self.loops, self.count) = (self.loops + u64::from(count > 0), count);
        overtaking::set_loops(self.loops);
        self.entered_state = self.state.clone();
        if count > 0 {
            self.trail.enter(place, count);
        }
        if count > 0 && self.is_restartable {
            self.check_loop(channel.rank, has_run).map_err(|problem| self.refuse(&problem))?;
            let standing = (has_run, self.is_behind());
            let pool = channel.pool()?;
            let compared = lookups::end_stretch()
                .and_then(|()| inputs::end_stretch(&pool, self.loops - 1, standing));
            // The loop has been counted, so it cannot be entered again.
            let compared = compared.map_err(|it| self.refusal.insert(guard::report(it)).clone());
            if let Some(problem) = compared? {
                return Err(self.refuse(&problem));
            }
            // The code that follows may change files, which a slower rank has yet to check.
            if is_over && !self.is_behind() {
                channel.exchange(Op::Barrier, &[])?;
            }
        }
        channel.expect_unsaved(!is_over && !save_every.saves(0, count))?;
        self.position = if is_over { Position::Ended } else { Position::Entered };
        Ok(has_run)
    }

    pub fn next(&mut self, channel: &mut Channel) -> Result<Option<Step>> {
        if self.position != Position::Ended {
            self.advance(channel, false)?;
        }
        match self.position {
            Position::Open(step) => Ok(Some(step)),
            _ => self.end_loop().map(|()| None),
        }
    }

    pub fn finish(&mut self, channel: &mut Channel) -> Result<()> {
        match self.position {
            Position::Ended => Ok(()),
            Position::Entered => Err(no_step()),
            _ => self.advance(channel, true),
        }
    }

    fn end_loop(&mut self) -> Result<()> {
        self.position = Position::Outside;
        if self.count > 0 && self.state != self.committed_state {
            return Err(Reason::NotRepeatable.error(
                "the state was changed after `finish`, which a restart would lose; change it before",
            ));
        }
        Ok(())
    }

    pub fn leave_loop(&mut self, channel: &mut Channel) {
        match self.position {
            Position::Open(step) => {
                self.position = Position::Abandoned(step.number);
                guard::set_step(None);
                outputs::set_in_step(false);
                channel.leave(None);
                (self.batch, self.interval) = (None, None);
            }
            Position::Abandoned(_) => {}
            // The next loop reports that.
            Position::Ended if self.state != self.committed_state => {}
            _ => self.position = Position::Outside,
        }
    }

    /// Ends a loop whose step was aborted, so that others may follow. Only a team of one with no
    /// launcher can. It keeps no progress from then on, since no program would make the same loops again.
    pub fn drop_loop(&mut self, channel: &Channel) -> bool {
        let may_go_on = channel.is_alone() && matches!(self.position, Position::Abandoned(_));
        if may_go_on {
            (self.keeping, self.fence, self.position) = (Keeping::Nowhere, None, Position::Outside);
            (self.progress.loops, self.progress.steps) = (self.loops, 0);
            self.is_restartable = false;
            self.keep_undo_log();
            self.log.clear();
            exit::set_uncommitted(None);
        }
        may_go_on
    }

    /// Ends the open step and gives the next, unless the open one must be saved.
    pub fn pass(&mut self, channel: &mut Channel, finishes: bool) -> Result<Option<Step>> {
        let is_unended = self.interval.as_ref().is_some_and(|it| it.finishes.is_none());
        let (Position::Open(open), true) = (self.position, is_unended) else { return Ok(None) };
        if guard::has_open_part() {
            return Err(Error::bad_value(OPEN_PART));
        }
        if self.is_restartable {
            outputs::check_closed()
                .and_then(|()| guard::note_workers_parts())
                .map_err(|problem| self.refuse_step(channel, &problem))?;
        }
        let may_move = self.may_move() && !self.verdict.forbids_restart;
        let of_loop = (self.save_every, self.count);
        let ended = (open, finishes, self.unsaved_log_bytes);
        let passed = self.interval.as_mut().map(|it| it.pass(channel, ended, of_loop, may_move));
        let next = passed.transpose().map_err(|error| self.fail_step(channel, error))?.flatten();
        if let Some(step) = next {
            self.position = Position::Open(step);
            guard::set_step(Some(step.batch));
            exit::set_uncommitted(Some(step.number));
        }
        Ok(next)
    }

    fn fail_step(&mut self, channel: &mut Channel, error: Error) -> Error {
        let error = guard::explain(error);
        self.leave_loop(channel);
        error
    }

    fn may_move(&self) -> bool {
        self.is_restartable && self.keeping.has_launcher()
    }

    fn advance(&mut self, channel: &mut Channel, mut finishes: bool) -> Result<()> {
        if self.pass(channel, finishes)?.is_some() {
            return Ok(());
        }
        self.check_files(channel)?;
        if let Some(is_last) = self.interval.as_ref().and_then(|it| it.finishes) {
            channel.save().map_err(|error| self.fail_step(channel, error))?;
            finishes |= is_last;
        }
        let vote = codec::encode(&self.vote(finishes)?);
        exit::flush_output();
        let votes = channel.exchange(Op::Gather, &vote)?;
        let (pool, must_leave) = (channel.pool()?, channel.is_draining && self.may_move());
        // A seat is lost with a node that stays away for longer.
        let wait = channel.seat().map(|_| ABSENCE_LIMIT);
        let decide = || {
            let mut votes =
                Result::<Vec<Vote>>::from_iter(votes.values().map(|it| codec::decode(it)))?;
            let reports = Vec::from_iter(votes.iter().map(|vote| &vote.files));
            for (corrections, vote) in shared_outputs::corrections(&reports).iter().zip(&mut votes)
            {
                checkpoint::correct_outputs(&mut vote.state, corrections)?;
            }
            let usual = saltpan_client::limit_restart_wait(wait);
            let verdict = saltpan_client::guard::exempt(|| self.decide(&pool, &votes, must_leave));
            saltpan_client::limit_restart_wait(usual);
            verdict.map_err(guard::explain)
        };
        let verdict = from_rank_0(channel, Op::Announce, decide).inspect_err(|_| {
            self.leave_loop(channel);
        })?;
        if verdict.progress != self.progress {
            (self.progress, self.committed_state) = (verdict.progress, self.state.clone());
            self.entered_state.clear();
        }
        (self.verdict, self.interval) = (verdict, Interval::of(verdict));
        self.unsaved_log_bytes = 0;
        let number = self.progress.steps;
        let unsaved = self.interval.as_ref().map(|it| it.step(number, false));
        let step = unsaved.or(verdict.batch.map(|batch| Step { number, batch, saves: true }));
        if step.is_none() {
            channel.expect_unsaved(false)?;
        }
        self.position = step.map_or(Position::Ended, Position::Open);
        guard::set_step(step.map(|it| it.batch));
        self.keep_undo_log();
        outputs::set_in_step(step.is_some());
        exit::set_uncommitted(step.map(|step| step.number));
        if verdict.is_leaving {
            self.position = Position::Abandoned(self.progress.steps);
            let (started, mut interruption) = (Instant::now(), WaitLimit::interruptible(None));
            while started.elapsed() < MOVED_WITHIN {
                std::thread::sleep(interruption.next_sleep()?);
            }
            return Err(Break::Superseded.into());
        }
        Ok(())
    }

    /// Fails if the step that ends, or the code before a loop's first, has broken the rules for files.
    fn check_files(&mut self, channel: &mut Channel) -> Result<()> {
        let checked = match self.position {
            Position::Open(_) if self.is_restartable => {
                outputs::end_step().and_then(|()| guard::note_workers_parts())
            }
            Position::Entered if self.is_restartable => outputs::check_outside(),
            _ => Ok(()),
        };
        checked.map_err(|problem| self.refuse_step(channel, &problem))
    }

    fn refuse_step(&mut self, channel: &mut Channel, problem: &str) -> Error {
        self.leave_loop(channel);
        exit::set_uncommitted(None);
        self.refuse(problem)
    }

    fn vote(&mut self, finishes: bool) -> Result<Vote> {
        let (seen, details) = inputs::recorded();
        let notes = (details, outputs::recorded());
        let state = checkpoint::encode_state(&self.state, &self.trail, &seen, &notes);
        let problem = match self.position {
            Position::Outside => return Err(no_step()),
            Position::Abandoned(step) => exit::abandoned(step),
            _ if guard::has_open_part() => OPEN_PART.into(),
            _ if state.len() > MAX_STATE_BYTES => {
                "a rank's state may take 1 MiB; keep larger things in an array".into()
            }
            _ => {
                for (key, value) in self.committed_state.iter().chain(&self.entered_state) {
                    if self.state.get(key) != Some(value) {
                        overtaking::note_key_change(&format!("{key:?}"));
                    }
                }
                let place = (self.loops, self.count, self.progress);
                let may_restart =
                    matches!(self.variables, Variables::Checked | Variables::Declared);
                let (warning, report) = (self.warning.take(), Report::take());
                let (opening, log) = (Opening::take(), std::mem::take(&mut self.log));
                return Ok(Vote {
                    place,
                    save_every: self.save_every,
                    finishes,
                    may_restart,
                    warning,
                    log,
                    state,
                    report,
                    opening,
                    looks: outputs::take_looks(),
                    files: outputs::take_report(),
                });
            }
        };
        Err(Error::bad_value(problem))
    }

    /// Rank 0's work between two steps.
    fn decide(&mut self, pool: &Pool, votes: &[Vote], must_leave: bool) -> Announcement {
        if let Some(rank) = votes.iter().position(|vote| vote.place != votes[0].place) {
            return Err(Reason::TeamBroken.error(format!(
                "the team is broken: ranks 0 and {rank} are in different loops, of {} and {} steps",
                votes[0].place.1, votes[rank].place.1
            )));
        }
        if let Some(rank) = votes.iter().position(|vote| vote.save_every != votes[0].save_every) {
            let problem =
                format!("the team is broken: ranks 0 and {rank} give another `save_every`");
            return Err(Reason::TeamBroken.error(problem));
        }
        // The open step is thrown away, as by a crash.
        if self.steps_left == Some(0) && self.batch.take().is_some() {
            return Ok(Verdict { batch: None, is_leaving: true, ..self.verdict });
        }
        votes.iter().flat_map(|vote| &vote.warning).for_each(|problem| self.warn(0, problem));
        let reports = Vec::from_iter(votes.iter().map(|vote| &vote.report));
        self.watch.hear(self.loops - 1, &reports)?;
        self.check_looks(votes)?;
        let (mut progress, mut is_over) = (self.progress, false);
        if let Some(batch) = self.batch.take() {
            let steps = 1 + self.interval.as_ref().map_or(0, |it| it.passed);
            (progress.steps, progress.total_steps) =
                (progress.steps + steps, progress.total_steps + steps);
            is_over = progress.steps >= self.count || votes.iter().any(|vote| vote.finishes);
            if is_over {
                (progress.loops, progress.steps) = (progress.loops + 1, 0);
            }
            let mut lines = Vec::from_iter(votes.iter().flat_map(|vote| &vote.log));
            lines.sort_by_key(|&(step, _)| step);
            let log = String::from_iter(lines.into_iter().map(|(_, text)| text.as_str()));
            if let Some((fence, _)) = self.fence {
                let target = (fence.record, batch.id());
                let states = Vec::from_iter(votes.iter().map(|vote| &vote.state[..]));
                let files = Vec::from_iter(votes.iter().map(|vote| &vote.files));
                let head = self
                    .ledger
                    .as_mut()
                    .map(|it| it.update(&files, self.progress.total_steps, progress.total_steps));
                let Watch { past, changes, targets, .. } = &self.watch;
                let reads = (past, changes, targets, head.unwrap_or_default());
                checkpoint::stage(pool, target, progress, reads, &states)?;
                step_log::stage(pool, target, (votes.len() as u32, self.log_bytes), &log)?;
            }
            self.commit(pool, &batch)?;
            self.undo.as_ref().inspect(|it| it.discard(self.progress.total_steps));
            self.ledger.iter_mut().for_each(Ledger::settle);
            self.log_bytes += log.len() as u64;
            self.steps_left = self.steps_left.map(|it| it - 1);
            // A job with no record has no other place for them.
            if self.fence.is_none() {
                let _ = std::io::stdout().write_all(log.as_bytes());
            }
        } else if progress.steps >= self.count {
            return Err(Reason::NotRepeatable.error(format!(
                "this loop has {} steps, but had more before the restart; keep its length the same",
                self.count
            )));
        } else if let Some((fence, _)) = self.fence
            && let Some(opening) = self.opening.followed_by(votes.iter().map(|it| &it.opening))
        {
            let batch = Transaction::from(pool.batch()?);
            checkpoint::stage_opening(pool, (fence.record, batch.id()), &opening)?;
            self.commit(pool, &batch)?;
            self.opening = opening;
        }
        // A job that a restart would end gets none, so a drain waits for it.
        let forbids_restart = progress.total_steps > 0
            && (votes.iter().any(|it| !it.may_restart) || self.watch.forbids_restart());
        let must_leave = must_leave && !forbids_restart;
        if !is_over && !must_leave {
            self.batch = Some(pool.batch()?.into());
        }
        let batch = self.batch.as_ref().map(Transaction::id);
        let is_leaving = !is_over && must_leave;
        let is_unsaved = !self.save_every.saves(progress.steps, self.count);
        let unsaved_from = self.batch.as_ref().filter(|_| is_unsaved).map(Transaction::version);
        self.verdict = Verdict {
            progress,
            count: self.count,
            batch,
            is_leaving,
            forbids_restart,
            unsaved_from,
        };
        Ok(self.verdict)
    }

    /// Fails if the open step has made or removed a file that a rank has looked for outside the steps.
    fn check_looks(&mut self, votes: &[Vote]) -> Result<()> {
        votes.iter().for_each(|vote| self.looks.extend(&vote.looks));
        let undo = self.undo.as_ref().filter(|_| self.batch.is_some() && !self.looks.is_empty());
        let names = undo.map(|it| it.come_or_gone(self.progress.total_steps)).unwrap_or_default();
        let refusal = |path: &PathBuf| Reason::NotRepeatable.error(looks::changed_by_step(path));
        self.looks.find(&names).map(refusal).map_or(Ok(()), Err)
    }

    fn commit(&mut self, pool: &Pool, batch: &Transaction) -> Result<()> {
        // A worker's part that is still open would be left out.
        let mut revision = Revision { has_no_open_part: true, ..Revision::default() };
        if let Some((fence, seen)) = self.fence {
            // The last attempt's last commit may have been decided before the restart, and have
            // become visible only after this attempt read the checkpoint.
            revision.expected.push(Expected { bytes: Some(seen), ..fence.condition() });
        }
        let version = match batch.commit_revised(Some(revision)) {
            Err(Error { kind: ErrorKind::OutcomeUnknown(id), .. }) => match pool.outcome(id)? {
                Outcome::Committed => pool.version()?,
                Outcome::Refused => return Err(Error::refused("contact was lost")),
            },
            committed => committed?.version,
        };
        self.fence = self.fence.map(|(fence, _)| (fence, version));
        Ok(())
    }
}

/// Does some work on rank 0, and gives every rank its result.
fn from_rank_0<T: Serialize + serde::de::DeserializeOwned>(
    channel: &mut Channel,
    op: Op,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let own = if channel.rank == 0 { codec::encode(&work()) } else { Default::default() };
    codec::decode(&channel.exchange(op, &own)?.remove(&0).unwrap_or_default())?
}

fn for_run<T: Serialize + serde::de::DeserializeOwned>(
    channel: &mut Channel,
    job: &str,
    work: impl FnOnce(Run<'_>) -> Result<T>,
) -> Result<T> {
    let (pool, size) = (channel.pool()?, channel.size);
    from_rank_0(channel, Op::Broadcast { root: 0 }, || {
        work(Run::of_this_process(&pool, job, size)?)
    })
}

fn no_step() -> Error {
    Error::bad_value("no step is open")
}
