//! While two voters lag, a commit is on three disks alone, and two of those going back in time could
//! hide it. The witnesses are then told to save the news at once, and the answers that users rely on
//! are held until most of them have, or a fourth voter has the entry.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use saltpan_proto::directory::Command;
use saltpan_proto::{NodeId, VOTERS, Version};
use saltpan_runtime::Lane;
use tokio::time::timeout;

use super::election::TICK;
use super::{Event, Replica, Responder};
use crate::census;
use crate::seats::raft_id;
use crate::wire::{Call, Reply};
use crate::witness::LONGEST_WAIT;

const MAX_HOLD_TICKS: u64 = (LONGEST_WAIT.as_millis() / TICK.as_millis()) as u64;

/// What one leadership has asked of the witnesses, and the answers that wait for them.
#[derive(Default)]
pub(super) struct Alerts {
    /// The newest commit that each node of the panel has saved.
    panel: BTreeMap<NodeId, u64>,
    /// The membership and the seats from which the panel was drawn.
    drawn_from: (Version, u64),
    /// Those that have yet to answer.
    asked: BTreeSet<NodeId>,
    asked_at_tick: Option<u64>,
    /// In the order of the log.
    held: VecDeque<Held>,
}

struct Held {
    index: u64,
    since_tick: u64,
    responder: Responder,
    reply: Reply,
}

impl Alerts {
    pub fn hold(&mut self, index: u64, since_tick: u64, responder: Responder, reply: Reply) {
        self.held.push_back(Held { index, since_tick, responder, reply });
    }

    /// With no panel there is nobody to wait for, and a census waits for all five voters instead.
    fn is_witnessed(&self, index: u64) -> bool {
        let have_saved = self.panel.values().filter(|&&saved| saved >= index).count();
        self.panel.is_empty() || 2 * have_saved > self.panel.len()
    }
}

/// Whether the answer may tell a user that something has happened for good.
pub(super) fn is_relied_on(command: &Command) -> bool {
    use Command::{Catalog, Close, Commit, Drain, Publish, Refuse, Stage, Undrain};
    matches!(
        command,
        Commit(_)
            | Stage(_)
            | Publish { .. }
            | Catalog { .. }
            | Refuse { .. }
            | Close { .. }
            | Drain { .. }
            | Undrain { .. }
    )
}

impl Replica {
    /// Asks the panel to save the newest commit, if two voters lack the entry `index`. At most once
    /// a tick.
    pub(super) fn alert_witnesses(&mut self, index: u64) {
        if self.leadership.is_none() || !self.do_two_voters_lack(index) {
            return;
        }
        self.draw_panel();
        let Some(alerts) = self.leadership.as_mut().map(|l| &mut l.alerts) else { return };
        if alerts.asked_at_tick == Some(self.ticks) {
            return;
        }
        let committed = self.shared.knowledge.lock().committed.index;
        for (&node, &saved) in &alerts.panel {
            let Some(member) = self.directory.membership().members.get(&node) else { continue };
            if saved >= committed || !alerts.asked.insert(node) {
                continue;
            }
            alerts.asked_at_tick = Some(self.ticks);
            let (shared, events) = (self.shared.clone(), self.events.clone());
            let address = member.address.clone();
            self.shared.host.spawn(async move {
                let call = shared.call(&address, Lane::Control, shared.request(Call::Witness));
                let saved = match timeout(LONGEST_WAIT, call).await {
                    Ok(Ok(Reply::Saved { by })) if by == node => committed,
                    _ => 0,
                };
                let _ = events.send(Event::Witnessed { node, saved }).await;
            });
        }
    }

    pub(super) fn handle_witnessed(&mut self, node: NodeId, saved: u64) {
        let Some(alerts) = self.leadership.as_mut().map(|l| &mut l.alerts) else { return };
        alerts.asked.remove(&node);
        alerts.panel.entry(node).and_modify(|known| *known = saved.max(*known));
    }

    /// Sends the answers that have their fourth record, or have waited as long as they may.
    pub(super) fn release_answers(&mut self) {
        while let Some(first) = self.leadership.as_ref().and_then(|l| l.alerts.held.front()) {
            let (index, is_overdue) = (first.index, self.ticks - first.since_tick > MAX_HOLD_TICKS);
            let is_on_four = !self.do_two_voters_lack(index);
            self.draw_panel();
            let Some(alerts) = self.leadership.as_mut().map(|l| &mut l.alerts) else { return };
            if !is_on_four && !alerts.is_witnessed(index) {
                if !is_overdue {
                    return;
                }
                tracing::warn!(index, "answering for an entry that three voters alone have synced");
            }
            if let Some(Held { responder, reply, .. }) = alerts.held.pop_front() {
                let _ = responder.send(reply);
            }
        }
    }

    fn do_two_voters_lack(&self, index: u64) -> bool {
        let progress = self.raft.raft.prs();
        let lags = |node| progress.get(raft_id(node)).is_none_or(|peer| peer.matched < index);
        let lagging = |group: &BTreeSet<NodeId>| group.iter().filter(|&&node| lags(node)).count();
        self.seats.groups().any(|group| lagging(group) >= VOTERS / 2)
    }

    fn draw_panel(&mut self) {
        let Some(alerts) = self.leadership.as_mut().map(|l| &mut l.alerts) else { return };
        let membership = self.directory.membership();
        let source = (membership.changed, self.seats.since);
        if std::mem::replace(&mut alerts.drawn_from, source) != source {
            // All start afresh, since one that has restarted may have lost its record.
            let panel = census::panel(membership, &self.seats);
            alerts.panel = panel.into_iter().map(|node| (node, 0)).collect();
        }
    }
}
