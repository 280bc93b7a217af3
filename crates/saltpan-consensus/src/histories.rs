//! The gate through which all news of the directory passes. It carries out what [`crate::rivals`] rules.

use std::time::Duration;

use tokio::time::Instant;

use crate::pool_view::PoolView;
use crate::rivals::{Ruling, Standing, explain, is_up, judge};
use crate::shared::Shared;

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
    live_rival_at: Option<Instant>,
    successor_at: Option<Instant>,
    logged_at: Option<Instant>,
    /// Why this node takes no part in any directory.
    pub halted: Option<String>,
}

impl Histories {
    pub fn count_members(&mut self, view: &PoolView) {
        self.members_up = view.membership.members.values().filter(|it| is_up(it)).count();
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

impl Shared {
    pub fn is_halted(&self) -> bool {
        self.histories.lock().halted.is_some()
    }

    pub fn standing(&self) -> Standing {
        let leads = self.replica.lock().role.leader;
        Standing { leads, ..self.standing_in(&self.view.lock()) }
    }

    fn standing_in(&self, view: &PoolView) -> Standing {
        let histories = self.histories.lock();
        Standing {
            node: self.config.node,
            address: self.config.address.clone(),
            committed: view.committed,
            lineage: view.voter_set.lineage.clone(),
            voters: view.voter_set.voters.len(),
            members_up: histories.members_up,
            is_live: is_recent(histories.renewed_at) && histories.halted.is_none(),
            leads: false,
        }
    }

    /// Takes in the commit that comes with a message. False if the message must be dropped.
    pub fn accept(&self, other: &Standing) -> bool {
        self.pass_gate(other, |_| true)
    }

    /// Takes in a leader's announcement. It
    /// is news only to a node whose directory is from before the pool grew.
    pub fn handle_announcement(&self, other: &Standing) {
        self.pass_gate(other, |view| {
            let has_grown = (1..other.voters).contains(&view.voter_set.voters.len());
            if has_grown && other.node != self.config.node {
                view.learn_address(other.node, &other.address);
            }
            has_grown
        });
    }

    fn pass_gate(&self, other: &Standing, is_news: impl FnOnce(&mut PoolView) -> bool) -> bool {
        if self.is_halted() {
            return false;
        }
        let mut view = self.view.lock();
        let ruling = judge(&view, &self.standing_in(&view), other);
        match ruling {
            Ruling::Accept => {
                if is_news(&mut view) {
                    view.voter_set.lineage.learn(&other.lineage);
                    view.learn_commit(other.committed);
                }
                return true;
            }
            Ruling::Follow(shared_to) => {
                view.change_history(shared_to, other.lineage.clone(), other.committed);
            }
            Ruling::Ignore | Ruling::AwaitLeader | Ruling::Halt => {}
        }
        drop(view);
        self.histories.lock().note(ruling, other);
        if matches!(ruling, Ruling::Follow(_) | Ruling::Halt) {
            *self.leader.lock() = None;
            self.news.notify_one();
            self.history_changed.notify_one();
        }
        matches!(ruling, Ruling::Follow(_))
    }
}
