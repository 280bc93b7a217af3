//! A rank's collective calls, cut into rounds that its node can hold.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use saltpan_proto::local::{Call, Reply};
use saltpan_proto::team::{Break, Limits, Note, Op, TeamCall, TeamReply, TeamSpec};

use crate::interrupt::{WaitLimit, running_time};
use crate::session::Session;
use crate::wire::unpack;
use crate::{Error, Pool, Reason, Result};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const PING_AFTER: Duration = Duration::from_secs(2);
/// A node that has said nothing for this long is frozen.
const SILENCE_LIMIT: Duration = Duration::from_secs(10);

enum Seat {
    /// A team of one with no launcher has nobody to talk to.
    Alone,
    /// A connection of its own, whose end tells the node that the rank is gone.
    Taken(Arc<Session>),
    Left(Error),
}

pub(super) struct Channel {
    pub rank: u32,
    pub size: u32,
    /// Whether some rank's node was being drained in the last round.
    pub is_draining: bool,
    pool: Option<Pool>,
    seat: Seat,
    limits: Option<Limits>,
}

impl Channel {
    pub fn join(pool: Option<&Pool>, team: TeamSpec, rank: u32) -> Result<Self> {
        let (size, pool) = (team.size, pool.cloned());
        let mut channel =
            Self { rank, size, is_draining: false, pool, seat: Seat::Alone, limits: None };
        if size > 1 || team.join_timeout_ms.is_none() {
            let given = channel.pool.take();
            let own = given.map_or_else(Pool::connect, |it| Pool::connect_socket(it.socket()))?;
            channel.seat = Seat::Taken(channel.pool.insert(own).session()?);
            channel.call(TeamCall::Join { team, rank })?;
        }
        Ok(channel)
    }

    pub fn offer(&mut self, pool: Option<&Pool>) {
        if let (Seat::Alone, Some(pool)) = (&self.seat, pool) {
            self.pool.get_or_insert_with(|| pool.clone());
        }
    }

    pub fn pool(&mut self) -> Result<Pool> {
        let pool = self.pool.take().map_or_else(Pool::connect, Ok)?;
        Ok(self.pool.insert(pool).clone())
    }

    /// One collective call. Gives the parts of its result that are not empty, by rank.
    pub fn exchange(&mut self, op: Op, bytes: &[u8]) -> Result<BTreeMap<u32, Vec<u8>>> {
        if matches!(self.seat, Seat::Alone) {
            return Ok([(0, bytes.to_vec())].into());
        }
        // After a call that was cut short, this rank's rounds would be paired with the wrong ones.
        self.rounds(op, bytes).inspect_err(|error| self.leave(Some(error)))
    }

    pub fn note(&self, note: Note) -> Result<()> {
        self.call(TeamCall::Note(note)).map(drop)
    }

    pub fn session(&self) -> Option<Arc<Session>> {
        if let Seat::Taken(session) = &self.seat { Some(session.clone()) } else { None }
    }

    /// Breaks the team.
    pub fn leave(&mut self, cause: Option<&Error>) {
        if let Seat::Taken(session) = &self.seat {
            session.link.close();
            let cause = cause.filter(|it| it.reason() == Some(Reason::TeamBroken)).cloned();
            self.seat = Seat::Left(cause.unwrap_or_else(|| {
                Reason::TeamBroken.error("the team is broken: this rank gave up a call or a step")
            }));
        }
    }

    fn rounds(&mut self, op: Op, mut rest: &[u8]) -> Result<BTreeMap<u32, Vec<u8>>> {
        let limits = match self.limits {
            Some(limits) => limits,
            None => unpack!(self.call(TeamCall::Form)?, TeamReply::Limits(limits) => limits)?,
        };
        self.limits = Some(limits);
        let mut parts = BTreeMap::<u32, Vec<u8>>::new();
        loop {
            let most_bytes = if op == Op::Announce { rest.len() } else { limits.of(op) };
            let (now, later) = rest.split_at(rest.len().min(most_bytes));
            let call =
                TeamCall::Round { op, bytes: now.to_vec().into(), has_more: !later.is_empty() };
            let result = unpack!(self.call(call)?, TeamReply::Round(result) => result)?;
            for (rank, bytes) in result.parts {
                match parts.entry(rank).or_default() {
                    part if part.is_empty() => *part = bytes.into(),
                    part => part.extend_from_slice(&bytes),
                }
            }
            (rest, self.is_draining) = (later, result.is_draining);
            if !result.has_more {
                return Ok(parts);
            }
        }
    }

    fn call(&self, call: TeamCall) -> Result<TeamReply> {
        match &self.seat {
            Seat::Alone => Ok(TeamReply::Done),
            Seat::Taken(session) => call_while_alive(session, call),
            Seat::Left(error) => Err(error.clone()),
        }
    }
}

/// Waits for as long as the other ranks take, unless the node stops answering.
pub(super) fn call_while_alive(session: &Session, call: TeamCall) -> Result<TeamReply> {
    let (link, (sender, answers)) = (&session.link, mpsc::channel());
    let answer = sender.clone();
    link.queue(Call::Team(call), move |reply| drop(answer.send(Some(reply))));
    let mut interruption = WaitLimit::interruptible(None);
    let (mut heard, mut has_pinged) = (running_time(), false);
    loop {
        match link.wait(&answers, WaitLimit::until(running_time() + LOOK_EVERY)) {
            Ok(Some(Err(_))) if link.check().is_err() => break,
            Ok(Some(reply)) => return unpack!(reply?, Reply::Team(reply) => reply),
            Ok(None) => (heard, has_pinged) = (running_time(), false),
            Err(_) if running_time() > heard + SILENCE_LIMIT => break,
            Err(_) => drop(interruption.next_sleep()?),
        }
        if running_time() > heard + PING_AFTER && !std::mem::replace(&mut has_pinged, true) {
            let pong = sender.clone();
            link.queue(Call::Team(TeamCall::Note(Note::Ping)), move |_| drop(pong.send(None)));
        }
    }
    Err(Break::NodeLost(link.node).into())
}
