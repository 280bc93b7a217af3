//! A rank's collective calls, cut into rounds that its node can hold.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::team::{
    Break, Limits, Note, Op, Part, Partial, Pass, RoundResult, TeamCall, TeamSpec,
};

use saltpan_client::rank::Seat;
use saltpan_client::rank::Table;
use saltpan_client::{Error, Pool, Reason, Result};

/// A rank waits at the table for so long, and then asks its node, which also knows if the team breaks.
const TABLE_WAIT: Duration = Duration::from_millis(100);

enum Standing {
    /// A team of one with no launcher has nobody to talk to.
    Alone,
    Seated(Arc<Seat>),
    Left(Error),
}

pub(crate) struct Channel {
    pub rank: u32,
    pub size: u32,
    /// Whether some rank's node was being drained in the last round.
    pub is_draining: bool,
    pool: Option<Pool>,
    standing: Standing,
    limits: Option<Limits>,
    table: Option<Table>,
    next_round: u64,
    /// A team of one needs its node for unsaved steps. This is its seat for one loop of those.
    for_unsaved: Option<Box<Self>>,
}

impl Channel {
    pub fn join(pool: Option<&Pool>, team: TeamSpec, rank: u32) -> Result<Self> {
        let (size, pool) = (team.size, pool.cloned());
        let mut channel = Self {
            rank,
            size,
            is_draining: false,
            pool,
            standing: Standing::Alone,
            limits: None,
            table: None,
            next_round: 0,
            for_unsaved: None,
        };
        if size > 1 || team.join_timeout_ms.is_none() {
            let given = channel.pool.take();
            let own = given.map_or_else(Pool::connect, |it| Pool::connect_socket(it.socket()))?;
            let seat = Seat::take(channel.pool.insert(own).clone(), team, rank)?;
            channel.standing = Standing::Seated(seat);
        }
        Ok(channel)
    }

    pub fn offer(&mut self, pool: Option<&Pool>) {
        if let (Standing::Alone, Some(pool)) = (&self.standing, pool) {
            self.pool.get_or_insert_with(|| pool.clone());
        }
    }

    pub fn pool(&mut self) -> Result<Pool> {
        let pool = self.pool.take().map_or_else(Pool::connect, Ok)?;
        Ok(self.pool.insert(pool).clone())
    }

    /// One collective call. Gives the parts of its result that are not empty, by rank.
    pub fn exchange(&mut self, op: Op, bytes: &[u8]) -> Result<BTreeMap<u32, Vec<u8>>> {
        if let (Op::Announce, Some(seated)) = (op, &mut self.for_unsaved) {
            return seated.exchange(op, bytes);
        } else if self.is_alone() {
            return Ok([(0, bytes.to_vec())].into());
        }
        // After a call that was cut short, this rank's rounds would be paired with the wrong ones.
        self.rounds(op, bytes).inspect_err(|error| self.leave(Some(error)))
    }

    /// A reduction, whose result replaces the values. It takes the memory of one round.
    pub fn reduce(&mut self, op: Op, values: &mut [u8]) -> Result<()> {
        if self.is_alone() {
            return Ok(());
        }
        self.rounds_in_place(op, values).inspect_err(|error| self.leave(Some(error)))
    }

    /// Says whether the loop that follows has unsaved steps.
    pub fn expect_unsaved(&mut self, is_expected: bool) -> Result<()> {
        self.for_unsaved = None;
        if is_expected && self.is_alone() {
            let key = format!("alone-{:x}", RandomState::new().hash_one(std::process::id()));
            let team = TeamSpec { key, size: 1, join_timeout_ms: None };
            self.for_unsaved = Some(Self::join(Some(&self.pool()?), team, 0)?.into());
        }
        Ok(())
    }

    /// The one round that ends a step between two saves.
    pub fn pass(&mut self, pass: Pass, own: &[u8]) -> Result<RoundResult> {
        match &mut self.for_unsaved {
            Some(seated) => seated.pass(pass, own),
            None => self.counted_round(Op::Pass(pass), own, false),
        }
    }

    /// Waits until this rank's node has staged its unsaved steps.
    pub fn save(&self) -> Result<()> {
        self.for_unsaved.as_deref().unwrap_or(self).standing.seat()?.call(&TeamCall::Save).map(drop)
    }

    pub fn is_alone(&self) -> bool {
        matches!(self.standing, Standing::Alone)
    }

    pub fn note(&self, note: Note) -> Result<()> {
        match &self.standing {
            Standing::Alone => Ok(()),
            standing => standing.seat()?.call(&TeamCall::Note(note)).map(drop),
        }
    }

    pub fn seat(&self) -> Option<Arc<Seat>> {
        if let Standing::Seated(seat) = &self.standing { Some(seat.clone()) } else { None }
    }

    /// Breaks the team.
    pub fn leave(&mut self, cause: Option<&Error>) {
        self.for_unsaved.take().into_iter().for_each(|mut seated| seated.leave(cause));
        if let Standing::Seated(seat) = &self.standing {
            seat.give_up();
            let cause = cause.filter(|it| it.reason == Some(Reason::TeamBroken)).cloned();
            self.standing = Standing::Left(cause.unwrap_or_else(|| {
                Reason::TeamBroken.error("the team is broken: this rank gave up a call or a step")
            }));
        }
    }

    fn rounds(&mut self, op: Op, mut rest: &[u8]) -> Result<BTreeMap<u32, Vec<u8>>> {
        let limits = self.form()?;
        let mut parts = BTreeMap::<u32, Vec<u8>>::new();
        loop {
            let most_bytes = if op == Op::Announce { rest.len() } else { limits.of(op) };
            let (now, later) = rest.split_at(rest.len().min(most_bytes));
            let result = self.counted_round(op, now, !later.is_empty())?;
            for (rank, bytes) in result.parts {
                match parts.entry(rank).or_default() {
                    part if part.is_empty() => *part = bytes.into(),
                    part => part.extend_from_slice(&bytes),
                }
            }
            rest = later;
            if !result.has_more {
                return Ok(parts);
            }
        }
    }

    fn rounds_in_place(&mut self, op: Op, mut rest: &mut [u8]) -> Result<()> {
        let most_bytes = self.form()?.of(op);
        loop {
            let (now, later) = rest.split_at_mut(rest.len().min(most_bytes));
            let result = self.counted_round(op, now, !later.is_empty())?;
            let combined = result.parts.first().map_or(&[][..], |(_, bytes)| bytes);
            if combined.len() != now.len() {
                return Err(Error::bad_value(format!("the result of {op} has another length")));
            }
            now.copy_from_slice(combined);
            rest = later;
            if !result.has_more {
                return Ok(());
            }
        }
    }

    fn counted_round(&mut self, op: Op, bytes: &[u8], has_more: bool) -> Result<RoundResult> {
        let result = self.round(op, bytes, has_more)?;
        (self.next_round, self.is_draining) = (self.next_round + 1, result.is_draining);
        Ok(result)
    }

    fn form(&mut self) -> Result<Limits> {
        if let Some(limits) = self.limits {
            return Ok(limits);
        }
        let (limits, table) = self.standing.seat()?.form()?;
        (self.limits, self.table) = (Some(limits), table);
        Ok(limits)
    }

    fn round(&mut self, op: Op, bytes: &[u8], has_more: bool) -> Result<RoundResult> {
        let (seat, number) = (self.standing.seat()?, self.next_round);
        let ask = |part| seat.round(number, part);
        let Some(table) = &mut self.table else {
            let own = Partial::of_rank(self.rank, op, bytes.to_vec().into(), has_more);
            return ask(Part::OfNode(own));
        };
        // What is gathered is for rank 0 alone, and does not pass through the table.
        let gathers = op == Op::Gather && self.rank == 0;
        if !table.arrive(number, (self.rank, op), bytes, has_more) {
            let found = if gathers { None } else { table.await_result(number, TABLE_WAIT)? };
            return found.map_or_else(|| ask(Part::Waiting(op)), Ok);
        }
        let sum = with_default_arithmetic(&|| table.merge(self.size))?;
        if let Err(Break::Mismatch(one, other)) = sum {
            seat.call(&TeamCall::Note(Note::Mismatch(one, other)))?;
        }
        let result = ask(Part::OfNode(sum?))?;
        let parts = if gathers { Vec::new() } else { result.parts.clone() };
        table.publish(number, &RoundResult { parts, news: result.news.clone(), ..result });
        Ok(result)
    }
}

/// Runs with the rounding and the subnormal numbers that a node has, even in a program that was built
/// with `-Ofast`. Otherwise a sum would depend on which of its ranks share a node.
fn with_default_arithmetic<T>(work: &dyn Fn() -> T) -> T {
    /// Room for any platform's `fenv_t`.
    type Environment = [u64; 16];
    unsafe extern "C" {
        fn fegetenv(environment: *mut Environment) -> std::ffi::c_int;
        fn fesetenv(environment: *const Environment) -> std::ffi::c_int;
    }
    let (mut own, default) = (Environment::default(), std::ptr::without_provenance(usize::MAX));
    // SAFETY: `own` has room, and that address is `FE_DFL_ENV`.
    let _ = unsafe { (fegetenv(&raw mut own), fesetenv(default)) };
    // The compiler must not move the arithmetic across those calls.
    let result = std::hint::black_box(work)();
    // SAFETY: `fegetenv` has filled it.
    unsafe { fesetenv(&raw const own) };
    result
}

impl Standing {
    fn seat(&self) -> Result<&Seat> {
        match self {
            Self::Seated(seat) => Ok(seat),
            Self::Left(error) => Err(error.clone()),
            Self::Alone => Err(Error::bad_value("a team of one has no seat")),
        }
    }
}
