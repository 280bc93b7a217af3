//! A connection's part in a team, and what each of its calls does.

use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use saltpan_proto::team::{
    Break, MAX_RANKS, MAX_TEXT_BYTES, Op, Part, TeamCall, TeamReply, TeamSpec,
};
use saltpan_proto::{Error, Result, User};

use super::board;
use super::messages::{PostRequest, Request, TeamId};
use super::team::Team;
use super::{Caller, Held, OwnSteps, Teams};
use crate::admission::{Charge, UserShare};

/// An announcement may hold an error's message.
const MAX_ANNOUNCEMENT_BYTES: usize = 8 << 10;

/// Empty, until the connection joins or follows a team.
#[derive(Default)]
pub(crate) struct Seat(Mutex<Option<Taken>>);

/// Dropping it breaks the team.
struct Taken {
    held: Arc<Held>,
    /// A launcher has none.
    rank: Option<u32>,
    /// For what the team keeps of its last round, once that call is no longer charged.
    kept: Charge,
}

impl Drop for Taken {
    fn drop(&mut self) {
        self.held.0.fail(self.rank.map_or(Break::Superseded, Break::RankLeft));
    }
}

/// Charges a seat when its call ends, or is cancelled and leaves its part behind.
struct Kept<'a> {
    seat: &'a Seat,
    bytes: usize,
}

impl Drop for Kept<'_> {
    fn drop(&mut self) {
        self.seat.0.lock().iter_mut().for_each(|taken| taken.kept.set(self.bytes as u64));
    }
}

impl Seat {
    pub fn is_rank(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|taken| taken.rank.is_some())
    }

    pub async fn call(
        &self,
        teams: &Teams,
        (user, caller, share): (&User, &Caller, &Arc<UserShare>),
        call: TeamCall,
    ) -> Result<TeamReply> {
        let uid = user.uid;
        match call {
            TeamCall::Join { team, rank } => {
                if !self.join(teams, checked(uid, team)?, rank, share)? {
                    // The rank asks the next process.
                    std::future::pending::<()>().await;
                }
                self.rank(teams)?.0.unsaved.note_rank(caller, user);
                Ok(TeamReply::Done)
            }
            TeamCall::Return { team, rank } => {
                let mut seat = self.0.lock();
                let held = teams.find(&checked(uid, team)?);
                let held = held.filter(|held| seat.is_none() && held.0.welcome_back(rank));
                let held = held.ok_or(Break::NodeLost(teams.peers.0.node()))?;
                held.0.unsaved.note_rank(caller, user);
                *seat = Some(Taken { held, rank: Some(rank), kept: share.open() });
                Ok(TeamReply::Done)
            }
            TeamCall::Form => {
                let (team, rank) = self.rank(teams)?;
                Ok(TeamReply::Formed(team.formed(rank).await?))
            }
            TeamCall::Round { number, part } => {
                let (team, rank) = self.rank(teams)?;
                let limits = team.form().await?.limits;
                let (op, partial) = match part {
                    Part::OfNode(partial) => (partial.op, Some(partial)),
                    Part::Waiting(op) => (op, None),
                };
                let most_bytes = |rank| match op {
                    _ if !team.has_rank(rank) => None,
                    Op::Announce if rank == 0 => Some(MAX_ANNOUNCEMENT_BYTES),
                    Op::Announce | Op::Barrier => None,
                    Op::Broadcast { root } if root != rank => None,
                    Op::Pass(_) => Some(2),
                    _ => Some(limits.of(op)),
                };
                if partial.as_ref().is_some_and(|it| !it.is_within(most_bytes)) {
                    return Err(Error::bad_value(format!("too many bytes for one round of {op}")));
                }
                let mut kept =
                    Kept { seat: self, bytes: partial.as_ref().map_or(0, |it| it.bytes()) };
                let result =
                    team.take_from_ranks(number, partial, op != Op::Gather || rank == 0).await?;
                let sharers = if op == Op::Gather { 1 } else { team.local_ranks() };
                kept.bytes = result.parts.iter().map(|(_, it)| it.len()).sum::<usize>() / sharers;
                Ok(TeamReply::Round(result))
            }
            TeamCall::Save => {
                self.rank(teams)?.0.save(user, caller.pid).await.map(|()| TeamReply::Done)
            }
            TeamCall::Lengthened(standing) => {
                let steps = OwnSteps::find(teams, (uid, caller), standing, None);
                Ok(TeamReply::Lengthened(steps.lengthened(None)))
            }
            TeamCall::Missed(standing) => {
                Ok(TeamReply::Missed(OwnSteps::find(teams, (uid, caller), standing, None).missed()))
            }
            TeamCall::WouldMiss { save, batch, standing } => {
                let is_checked =
                    OwnSteps::find(teams, (uid, caller), standing, batch).are_saved_by(save);
                Ok(TeamReply::WouldMiss(!is_checked && teams.peers.0.is_undecided(save).await?))
            }
            TeamCall::Note(note) => Ok(self.rank(teams)?.0.note(note).map(|()| TeamReply::Done)?),
            TeamCall::Follow { team, exited } => {
                let (held, mut seat) = (teams.hold(checked(uid, team)?), self.0.lock());
                if !seat.as_ref().is_some_and(|it| Arc::ptr_eq(&it.held, &held)) {
                    *seat = Some(Taken { held: held.clone(), rank: None, kept: share.open() });
                }
                if let Some(rank) = exited {
                    held.0.fail(Break::RankLeft(rank));
                }
                // Once its teams are handed over the node takes no connection, so no rank can start.
                let (mut report, is_stopping) = (held.0.report(), *teams.is_handing_over.lock());
                report.is_interrupted |= is_stopping;
                report.is_up &= !is_stopping;
                Ok(TeamReply::Report(report))
            }
            TeamCall::Dismiss { team, nodes } => {
                let (request, members) =
                    (Request::Dismiss(checked(uid, team)?), teams.peers.0.membership());
                let nodes = members.members.keys().filter(|node| nodes.contains(node));
                join_all(nodes.map(|&node| teams.peers.call(uid, node, &request))).await;
                Ok(TeamReply::Done)
            }
            TeamCall::Invite { team, node } => {
                teams.peers.call(uid, node, &Request::Invite(checked(uid, team)?)).await;
                Ok(TeamReply::Done)
            }
            TeamCall::Post { board, post, fresh_ms } => {
                check_length(board.len().max(post.as_ref().map_or(0, |post| post.len())))?;
                let request =
                    PostRequest { uid, board, from: teams.peers.0.node(), post, fresh_ms };
                board::post(&teams.peers, request).await.map(TeamReply::Board)
            }
        }
    }

    /// False if the node is handing its teams over.
    fn join(&self, teams: &Teams, id: TeamId, rank: u32, share: &Arc<UserShare>) -> Result<bool> {
        let (mut seat, is_handing_over) = (self.0.lock(), teams.is_handing_over.lock());
        if seat.is_some() || rank >= id.spec.size {
            return Err(Error::bad_value(format!("this connection cannot be rank {rank}")));
        }
        if !*is_handing_over {
            let held = teams.hold(id);
            held.0.join(rank)?;
            *seat = Some(Taken { held, rank: Some(rank), kept: share.open() });
        }
        Ok(!*is_handing_over)
    }

    /// A connection that has not joined belongs to a rank whose node has restarted.
    fn rank(&self, teams: &Teams) -> Result<(Arc<Team>, u32), Break> {
        let seat = self.0.lock();
        let found = seat.as_ref().and_then(|it| Some((it.held.0.clone(), it.rank?)));
        found.ok_or(Break::NodeLost(teams.peers.0.node()))
    }
}

fn checked(uid: u32, spec: TeamSpec) -> Result<TeamId> {
    if !(1..=MAX_RANKS).contains(&spec.size) {
        return Err(Error::bad_value(format!("a team has 1 to {MAX_RANKS} ranks")));
    }
    check_length(spec.key.len()).map(|()| TeamId { uid, spec })
}

fn check_length(bytes: usize) -> Result<()> {
    let problem =
        || Error::bad_value(format!("a key or a post has at most {MAX_TEXT_BYTES} bytes"));
    (bytes <= MAX_TEXT_BYTES).then_some(()).ok_or_else(problem)
}
