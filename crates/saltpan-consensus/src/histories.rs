//! The gate through which all news of the directory passes. It carries out what [`crate::rivals`] rules.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::{Incarnation, NodeId};
use tokio::time::Instant;

use crate::Config;
use crate::pool_view::PoolView;
use crate::rivals::{Ruling, Standing, explain, is_up, judge};

/// How long a renewed lease shows that the directory is live, and a message that a rival is there.
const RECENT: Duration = Duration::from_secs(3);
const LOG_EVERY: Duration = Duration::from_secs(60);

/// What a node knows of the life of its own history, and of others.
#[derive(Default)]
pub(crate) struct Histories {
    /// When the last heartbeat was sent that renewed this node's lease.
    pub renewed_at: Option<Instant>,
    members_up: usize,
    /// The last that was heard, and what to tell the operator.
    rival: Option<(Instant, String)>,
    /// The members that spoke for one, each with the incarnation that was on record then.
    rival_members: BTreeMap<NodeId, Incarnation>,
    live_rival_at: Option<Instant>,
    successor_at: Option<Instant>,
    logged_at: Option<Instant>,
    /// Why this node takes no part in any directory.
    pub halted: Option<String>,
    /// See [`Standing::missed_after_term`]. Whoever learns of it passes it on, so it reaches the leader.
    pub missed_after_term: Option<u64>,
}

impl Histories {
    pub fn count_members(&mut self, view: &PoolView) {
        self.members_up = view.membership.members.values().filter(|it| is_up(it)).count();
    }

    /// Those that have not joined since.
    pub fn rival_members(&self, view: &PoolView) -> Vec<NodeId> {
        let on_record = |node| view.membership.members.get(node).map(|it| it.incarnation);
        let unchanged =
            self.rival_members.iter().filter(|&(node, &then)| on_record(node) == Some(then));
        unchanged.map(|(&node, _)| node).collect()
    }

    pub fn hears_live_rival(&self) -> bool {
        is_recent(self.live_rival_at)
    }

    /// Why the directory must not restart from this node's history, whatever its logs hold. See
    /// [`Ruling::AwaitLeader`].
    pub fn objection_to_restart(&self) -> Option<String> {
        self.problem().filter(|_| self.halted.is_some() || is_recent(self.successor_at))
    }

    /// What the operator should know, if the directory does not answer.
    pub fn problem(&self) -> Option<String> {
        let rival = self.rival.as_ref().filter(|(at, _)| is_recent(Some(*at)));
        self.halted.clone().or(rival.map(|(_, why)| why.clone()))
    }

    /// What this node says of itself, but for its process and whether it leads.
    pub fn standing(&self, own: &Config, view: &PoolView) -> Standing {
        Standing {
            node: own.node,
            address: own.address.clone(),
            committed: view.committed,
            lineage: view.voter_set.lineage.clone(),
            voters: view.voter_set.voters.len(),
            members_up: self.members_up,
            is_live: is_recent(self.renewed_at) && self.halted.is_none(),
            missed_after_term: self.missed_after_term,
            ..Standing::default()
        }
    }

    /// Judges the sender of a message, and brings the view in line with the ruling. What an accepted
    /// sender knows is taken in if it `is_news`.
    pub fn pass_gate(
        &mut self,
        own: &Config,
        view: &mut PoolView,
        other: &Standing,
        is_news: impl FnOnce(&mut PoolView) -> bool,
    ) -> Ruling {
        let standing = self.standing(own, view);
        let ruling = judge(view, &standing, other);
        // A copy of a member calls from another address, and says nothing about the original.
        if let Some(member) = view.membership.members.get(&other.node)
            && member.address == other.address
        {
            match ruling == Ruling::Ignore && standing.is_forked_from(other) {
                true => self.rival_members.insert(other.node, member.incarnation),
                false => self.rival_members.remove(&other.node),
            };
            if ruling == Ruling::Ignore {
                self.learn_of_missing(view, standing.misses_commits_of(other));
            }
        }
        match ruling {
            Ruling::Accept => {
                if is_news(view) {
                    view.voter_set.lineage.learn(&other.lineage);
                    view.learn_commit(other.committed);
                    self.learn_of_missing(view, other.missed_after_term);
                }
                return ruling;
            }
            Ruling::Follow(shared_to) => {
                view.change_history(shared_to, other.lineage.clone(), other.committed);
                self.missed_after_term = other.misses_commits_of(&standing);
            }
            Ruling::Ignore | Ruling::AwaitLeader | Ruling::Halt => {}
        }
        self.note(ruling, other);
        ruling
    }

    /// A rebuild has stopped the users for all that earlier epochs may lack.
    fn learn_of_missing(&mut self, view: &PoolView, after_term: Option<u64>) {
        let known = self.missed_after_term.max(after_term);
        self.missed_after_term = known.filter(|&term| term >= view.committed.epoch_start());
    }

    fn note(&mut self, ruling: Ruling, other: &Standing) {
        let (now, why) = (Instant::now(), explain(ruling, other));
        let is_routine = matches!(ruling, Ruling::Ignore | Ruling::AwaitLeader);
        if !is_routine || self.logged_at.is_none_or(|at| now - at > LOG_EVERY) {
            tracing::error!("{why}");
            self.logged_at = Some(now);
        }
        self.live_rival_at = other.is_live.then_some(now).or(self.live_rival_at);
        match ruling {
            Ruling::Halt => self.halted = Some(why),
            Ruling::Follow(_) => (self.rival, self.successor_at) = (None, None),
            Ruling::AwaitLeader => (self.rival, self.successor_at) = (Some((now, why)), Some(now)),
            Ruling::Accept | Ruling::Ignore => self.rival = Some((now, why)),
        }
    }
}

pub(crate) fn is_recent(at: Option<Instant>) -> bool {
    at.is_some_and(|at| at.elapsed() < RECENT)
}
