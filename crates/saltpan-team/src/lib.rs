//! The ranks of one job: their collective calls, and their steps.
//!
//! A step is a batch. Rank 0 commits it together with a `checkpoint`: the job's progress and every
//! rank's state. That commit is conditional on the job's `record`, which a launcher changes before it
//! starts the ranks again. So the ranks of an earlier attempt can commit nothing.
//!
//! Only a job that the user has called restartable is started again (`environment`). In all its
//! processes, the `guard` refuses changes to the pool that a restart would make twice, and `outputs` does
//! so for files. A restart must also read the same (`overtaking`, `pins`, `inputs`, `lookups`, `input_files`, `looks`), enter the same loops
//! (`trail`), find the same arrays (`targets`), and have the same [`Variables`].

mod aside;
mod attempts;
mod channel;
mod checkpoint;
mod early_undo;
mod environment;
mod exit;
mod fence;
mod file_log;
mod guard;
mod input_files;
mod inputs;
mod ledger;
mod looks;
mod lookups;
mod open_files;
mod outputs;
mod overtaking;
mod own_appends;
mod pins;
pub mod record;
mod requeue;
mod rights;
mod rules;
mod shared_outputs;
mod slurm;
mod step;
mod step_log;
mod steps;
mod targets;
mod trail;
mod undo;
mod undo_notes;
mod unlogged;
mod unsaved;

use std::sync::{Mutex, MutexGuard, TryLockError};

use saltpan_proto::team::Op;
pub use saltpan_proto::team::{Element, Number, Reduction};

use self::channel::Channel;
pub use self::checkpoint::{MAX_STATE_BYTES, State};
pub use self::early_undo::undo_before_start;
use self::environment::Origin;
pub use self::environment::{
    Restarts, asks_for_restarts, check_requeue, may_restart, passed_on, rank_variables, slurm_step,
};
pub use self::file_log::{FileEvent, NEEDS_PRELOAD, follow_files};
pub use self::guard::{
    admit_attribute_read, admit_key_read, admit_launch, admit_length_read, admit_pinned_read,
    admit_read, begin_repeatable, end_repeatable, guard_process, is_between_saves,
    note_attribute_change, note_input, note_own_input, note_pin, watches_inputs,
};
pub use self::input_files::{forget_input_files, note_input_files};
pub use self::inputs::{Pinned, set_pinned};
pub use self::lookups::note_lookup;
pub use self::outputs::take_file_events;
pub use self::overtaking::note_key_change;
pub use self::step::Step;
use self::steps::Steps;
pub use self::steps::Variables;
pub use self::unsaved::SaveEvery;
use saltpan_client::process::PerProcess;
use saltpan_client::{Error, Pool, Result, lock};

/// This process, as one of the ranks of a job.
///
/// All ranks must make the same collective calls in the same order, each from one thread at a time.
/// Once a rank or its node is gone, they fail with [`Reason::TeamBroken`](saltpan_client::Reason::TeamBroken).
pub struct Team {
    rank: u32,
    size: u32,
    pid: u32,
    calls: Mutex<(Channel, Steps)>,
}

impl Team {
    /// Joins the team that the environment names, or else makes a team of one. Later calls give the
    /// same. `pool` is the program's connection, if it has one; `saltpan run` chooses the node itself.
    pub fn join(pool: Option<&Pool>) -> Result<&'static Self> {
        guard_process();
        static JOINED: PerProcess<Mutex<Option<&'static Team>>> = PerProcess::new();
        let mut joined = lock(JOINED.get(|_| true, Mutex::default));
        if let Some(team) = *joined {
            return Ok(team);
        }
        let Origin { rank, team, keeping } = Origin::of_this_process()?;
        let size = team.size;
        let mut channel = Channel::join(pool.filter(|_| !keeping.has_launcher()), team, rank)?;
        guard::note_team(channel.seat());
        let steps = Steps::new(&mut channel, keeping).map_err(guard::report)?;
        let team = Self { rank, size, pid: std::process::id(), calls: (channel, steps).into() };
        Ok(joined.insert(Box::leak(Box::new(team))))
    }

    /// This process's number, from 0.
    pub fn rank(&self) -> u32 {
        self.rank
    }

    /// The number of ranks.
    pub fn size(&self) -> u32 {
        self.size
    }

    /// Returns once every rank has called it.
    pub fn barrier(&self) -> Result<()> {
        self.calls()?.0.exchange(Op::Barrier, &[]).map(drop)
    }

    /// Gives every rank the bytes of rank `root`.
    pub fn broadcast(&self, bytes: &[u8], root: u32) -> Result<Vec<u8>> {
        if root >= self.size {
            let size = self.size;
            return Err(Error::bad_value(format!("there is no rank {root} in a team of {size}")));
        }
        let own = if root == self.rank { bytes } else { &[] };
        Ok(self.calls()?.0.exchange(Op::Broadcast { root }, own)?.remove(&root).unwrap_or_default())
    }

    /// Combines all ranks' values, element by element and in place. The result's bits do not depend
    /// on where the ranks run.
    pub fn allreduce(&self, values: &mut [u8], element: Element, how: Reduction) -> Result<()> {
        let count = (values.len() / element.bytes()) as u64;
        let op = Op::Reduce { reduction: how, element, count };
        self.calls()?.0.reduce(op, values)
    }

    /// Gives every rank the bytes of all, in the order of their ranks.
    pub fn allgather(&self, bytes: &[u8]) -> Result<Vec<Vec<u8>>> {
        let mut parts = self.calls()?.0.exchange(Op::Allgather, bytes)?;
        Ok((0..self.size).map(|rank| parts.remove(&rank).unwrap_or_default()).collect())
    }

    /// Enters the program's next loop, of `count` steps. True if the job has been in it before: the
    /// state is then the committed one again. `pool` is for a team of one that had none when it joined.
    /// `place` stands for where in the program the loop is, and must be the same after a restart.
    pub fn begin_loop(
        &self,
        pool: Option<&Pool>,
        count: u64,
        place: u64,
        every: SaveEvery,
    ) -> Result<bool> {
        let (channel, steps) = &mut *self.calls()?;
        channel.offer(pool);
        steps.begin_loop(channel, (count, every), place)
    }

    /// Adds a line to the job's log, which is committed with the open step.
    pub fn log(&self, text: &str) -> Result<()> {
        self.calls()?.1.log(text)
    }

    /// Whether a launcher or Slurm may start the job again.
    pub fn may_be_restarted(&self) -> Result<bool> {
        Ok(self.calls()?.1.may_be_restarted())
    }

    /// Says what is known of the program's variables.
    pub fn set_variables(&self, variables: Variables) -> Result<()> {
        self.calls().map(|mut calls| calls.1.variables = variables)
    }

    /// The binding expects to refuse a restart. Rank 0 prints each reason once for the whole team.
    pub fn warn_of_restart(&self, problem: &str) -> Result<()> {
        self.calls().map(|mut calls| calls.1.warn(self.rank, problem))
    }

    /// The binding has found that this restart would give another answer. Gives the error to raise.
    pub fn refuse_restart(&self, problem: &str) -> Error {
        self.calls().map_or_else(|error| error, |mut calls| calls.1.refuse(problem))
    }

    /// For a binding that has work to do before a save: ends the open step and gives the next, unless the
    /// open one must be saved, as after another rank's [`Self::finish`]. Then call [`Self::next_step`].
    pub fn pass_step(&self) -> Result<Option<Step>> {
        let (channel, steps) = &mut *self.calls()?;
        steps.pass(channel, false)
    }

    /// Commits the open step, if any, and begins the next. `None` ends the loop.
    pub fn next_step(&self) -> Result<Option<Step>> {
        let (channel, steps) = &mut *self.calls()?;
        steps.next(channel)
    }

    /// Commits the open step, and ends its loop for good, on every rank.
    pub fn finish(&self) -> Result<()> {
        let (channel, steps) = &mut *self.calls()?;
        steps.finish(channel)
    }

    /// The program has left its loop. If a step is open, that is aborted, and the process will fail.
    pub fn leave_loop(&self) -> Result<()> {
        let (channel, steps) = &mut *self.calls()?;
        steps.leave_loop(channel);
        Ok(())
    }

    /// For an interactive program, after [`Self::leave_loop`]: lets a team of one go on with other loops.
    /// True if it had aborted a step, and may now go on.
    pub fn drop_loop(&self) -> Result<bool> {
        let (channel, steps) = &mut *self.calls()?;
        Ok(steps.drop_loop(channel))
    }

    /// The value that a key of this rank's state has, if any.
    pub fn state_value(&self, key: &str) -> Result<Option<Vec<u8>>> {
        self.calls()?.1.value(key)
    }

    /// Reads or changes what this rank commits with each step.
    pub fn with_state<T>(&self, access: impl FnOnce(&mut State) -> T) -> Result<T> {
        Ok(access(&mut self.calls()?.1.state))
    }

    fn calls(&self) -> Result<MutexGuard<'_, (Channel, Steps)>> {
        let refuse = |problem: &str| Err(Error::bad_value(problem));
        match self.calls.try_lock() {
            _ if self.pid != std::process::id() => refuse("a forked child is no rank of the team"),
            Ok(calls) => Ok(calls),
            Err(TryLockError::Poisoned(calls)) => Ok(calls.into_inner()),
            Err(TryLockError::WouldBlock) => refuse("another thread is in a call of the team"),
        }
    }
}
