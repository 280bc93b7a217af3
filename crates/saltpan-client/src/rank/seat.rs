//! A rank's place in its team: a connection of its own, whose end tells the node that the rank is gone.
//!
//! A node that stops cleanly hands its teams to its next process. The rank then takes its seat again,
//! and repeats the call that had no answer.

use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::Duration;

use saltpan_proto::local::{Call, Reply};
use saltpan_proto::team::{
    ABSENCE_LIMIT, Break, Limits, Note, Part, RoundResult, TeamCall, TeamReply, TeamSpec,
};

use super::table::Table;
use crate::complaints::Complaint;
use crate::interrupt::{WaitLimit, running_time};
use crate::link::Renewable;
use crate::session::Session;
use crate::wire::unpack;
use crate::{Pool, Result, lock, restart_wait};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const PING_AFTER: Duration = Duration::from_secs(2);
/// A node that has said nothing for this long is frozen.
const SILENCE_LIMIT: Duration = Duration::from_secs(10);

/// A rank's connection to its team.
pub struct Seat {
    pool: Pool,
    team: TeamSpec,
    rank: u32,
    /// The connection that has the seat, or why none will have it again.
    holder: Mutex<Result<Arc<Session>>>,
    this: Weak<Self>,
}

impl Seat {
    /// `pool` must be a connection that the program does not use.
    pub fn take(pool: Pool, team: TeamSpec, rank: u32) -> Result<Arc<Self>> {
        let mut session = pool.session()?;
        while ask(&session, TeamCall::Join { team: team.clone(), rank })?.is_none() {
            // The node has stopped, and has either handed this seat over or never given it.
            let next = restart_wait::at_most(ABSENCE_LIMIT, || pool.await_session());
            session = next.map_err(|_| Break::NodeLost(pool.node()))?;
            if matches!(ask(&session, TeamCall::Return { team: team.clone(), rank }), Ok(Some(_))) {
                break;
            }
        }
        let holder = Mutex::new(Ok(session.clone()));
        let seat = Arc::new_cyclic(|this| Self { pool, team, rank, holder, this: this.clone() });
        session.link.renew_after_restart(seat.this.clone());
        Ok(seat)
    }

    /// Waits for as long as the other ranks take, unless the node stops answering.
    pub fn call(&self, call: &TeamCall) -> Result<TeamReply> {
        loop {
            let session = lock(&self.holder).clone()?;
            if let Some(answer) = ask(&session, call.clone())? {
                return Ok(answer);
            }
            let next = restart_wait::at_most(ABSENCE_LIMIT, || self.pool.await_session());
            self.pass_on(&session, next.ok());
        }
    }

    /// Waits until every rank has joined. A rank that is alone on its node needs no table.
    pub fn form(&self) -> Result<(Limits, Option<Table>)> {
        let formed = unpack!(self.call(&TeamCall::Form)?, TeamReply::Formed(formed) => formed)?;
        let open = || Table::open(self.pool.socket(), &self.team, formed);
        Ok((formed.limits, (formed.local_ranks > 1).then(open).transpose()?))
    }

    /// Gives the node this rank's part of a round, and waits for the result.
    pub fn round(&self, number: u64, part: Part) -> Result<RoundResult> {
        unpack!(self.call(&TeamCall::Round { number, part })?, TeamReply::Round(result) => result)
    }

    /// Breaks the team.
    pub fn give_up(&self) {
        let lost = Err(Break::RankLeft(self.rank).into());
        if let Ok(session) = std::mem::replace(&mut *lock(&self.holder), lost) {
            session.link.close();
        }
    }

    /// Moves the seat from a connection that has ended, unless another thread has.
    fn pass_on(&self, old: &Arc<Session>, next: Option<Arc<Session>>) {
        let mut holder = lock(&self.holder);
        if holder.as_ref().is_ok_and(|it| Arc::ptr_eq(it, old)) {
            let call = Call::Team(TeamCall::Return { team: self.team.clone(), rank: self.rank });
            let limit = WaitLimit::until(running_time() + ABSENCE_LIMIT);
            let seated = next.filter(|next| next.link.call(call, limit).is_ok());
            seated.iter().for_each(|it| it.link.renew_after_restart(self.this.clone()));
            *holder = seated.ok_or_else(|| Break::NodeLost(old.link.node).into());
        }
    }
}

/// A rank that is computing makes no call, and its seat is kept for only a few seconds.
impl Renewable for Seat {
    fn try_renew(&self) -> bool {
        let Some(old) = lock(&self.holder).clone().ok().filter(|it| it.link.is_broken()) else {
            return true;
        };
        self.pool.session().map(|next| self.pass_on(&old, Some(next))).is_ok()
    }
}

/// `None` if the connection ends before the answer.
fn ask(session: &Session, call: TeamCall) -> Result<Option<TeamReply>> {
    let (link, (sender, answers)) = (&session.link, mpsc::channel());
    let answer = sender.clone();
    link.queue(Call::Team(call), move |reply| drop(answer.send(Some(reply))));
    let mut interruption = WaitLimit::interruptible(None);
    let (mut heard, mut has_pinged) = (running_time(), false);
    loop {
        match link.wait(&answers, WaitLimit::until(running_time() + LOOK_EVERY)) {
            Ok(Some(Err(error))) if link.is_silence(&error) => return Ok(None),
            Ok(Some(reply)) => return unpack!(reply?, Reply::Team(reply) => Some(reply)),
            Ok(None) => (heard, has_pinged) = (running_time(), false),
            Err(_) if running_time() > heard + SILENCE_LIMIT => {
                // If the whole pool is frozen no lease ends, and only this rank knows why it fails.
                Complaint::Call.make();
                return Err(Break::NodeLost(link.node).into());
            }
            Err(_) => drop(interruption.next_sleep()?),
        }
        if running_time() > heard + PING_AFTER && !std::mem::replace(&mut has_pinged, true) {
            let pong = sender.clone();
            link.queue(Call::Team(TeamCall::Note(Note::Ping)), move |_| drop(pong.send(None)));
        }
    }
}
