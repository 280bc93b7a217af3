//! While two voters lag, a commit is on three disks alone, and two of those going back in time could
//! hide it. A panel of non-voters is then told to flush their [commit watermarks](crate::watermark),
//! and the answers that users rely on are held until most of them have, or a fourth voter has the entry.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use saltpan_proto::{NodeId, VOTERS, Version};
use saltpan_runtime::Lane;
use tokio::time::timeout;

use crate::inbox::Responder;
use crate::recovery_poll;
use crate::replica::context::{Context, Event, TICK};
use crate::replica::raft_node::RaftNode;
use crate::replica::state_machine::StateMachine;
use crate::watermark::LONGEST_WAIT;
use crate::wire::{Call, Reply};

const MAX_HOLD_TICKS: u64 = (LONGEST_WAIT.as_millis() / TICK.as_millis()) as u64;

/// What one leadership has asked of the panel, and the answers that wait for it.
#[derive(Default)]
pub(in crate::replica) struct WatermarkFlush {
    /// The newest commit that each node of the panel has saved.
    panel: BTreeMap<NodeId, u64>,
    /// The membership and the voter set from which the panel was drawn.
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

impl WatermarkFlush {
    pub fn hold(&mut self, index: u64, since_tick: u64, responder: Responder, reply: Reply) {
        self.held.push_back(Held { index, since_tick, responder, reply });
    }

    pub fn holds_nothing(&self) -> bool {
        self.held.is_empty()
    }

    /// Asks the panel to save the newest commit, if two voters lack the entry `index`. At most once
    /// a tick.
    pub fn request(&mut self, cx: &Context, raft: &RaftNode, state: &StateMachine, index: u64) {
        if self.asked_at_tick == Some(cx.ticks) || index <= on_four_voters(raft, state) {
            return;
        }
        self.draw_panel(state);
        let committed = cx.shared.view.lock().committed.index;
        for (&node, &saved) in &self.panel {
            let Some(member) = state.member(node) else { continue };
            if saved >= committed || !self.asked.insert(node) {
                continue;
            }
            self.asked_at_tick = Some(cx.ticks);
            let address = member.address.clone();
            cx.spawn(|shared| async move {
                let call =
                    shared.call(&address, Lane::Control, shared.request(Call::FlushWatermark));
                let saved = match timeout(LONGEST_WAIT, call).await {
                    Ok(Ok(Reply::Saved { by })) if by == node => committed,
                    _ => 0,
                };
                Event::WatermarkFlushed { node, saved }
            });
        }
    }

    pub fn handle_flushed(&mut self, node: NodeId, saved: u64) {
        self.asked.remove(&node);
        self.panel.entry(node).and_modify(|known| *known = saved.max(*known));
    }

    /// Sends the answers that have their fourth record, or have waited as long as they may.
    pub fn release(&mut self, cx: &Context, raft: &RaftNode, state: &StateMachine) {
        if self.held.is_empty() {
            return;
        }
        self.draw_panel(state);
        let safe = on_four_voters(raft, state).max(self.on_most_of_panel());
        let is_due = |it: &Held| it.index <= safe || cx.ticks - it.since_tick > MAX_HOLD_TICKS;
        while self.held.front().is_some_and(is_due)
            && let Some(Held { index, responder, reply, .. }) = self.held.pop_front()
        {
            if index > safe {
                tracing::warn!(index, "answering for an entry that three voters alone have synced");
            }
            let _ = responder.send(reply);
        }
    }

    /// With no panel there is nobody to wait for, and a recovery poll waits for all five voters instead.
    fn on_most_of_panel(&self) -> u64 {
        let mut saved: Vec<_> = self.panel.values().copied().collect();
        saved.sort_unstable();
        saved.iter().rev().nth(saved.len() / 2).copied().unwrap_or(u64::MAX)
    }

    fn draw_panel(&mut self, state: &StateMachine) {
        let membership = state.directory.membership();
        let source = (membership.changed, state.voter_set.since);
        if std::mem::replace(&mut self.drawn_from, source) != source {
            // All start afresh, since one that has restarted may have lost its record.
            let panel = recovery_poll::panel(membership, &state.voter_set);
            self.panel = panel.into_iter().map(|node| (node, 0)).collect();
        }
    }
}

/// The last index that no two voters of one group lack.
fn on_four_voters(raft: &RaftNode, state: &StateMachine) -> u64 {
    let of_group = |group: &BTreeSet<NodeId>| {
        let mut matched: Vec<_> = group.iter().map(|&node| raft.match_index(node)).collect();
        matched.sort_unstable();
        matched.get(VOTERS / 2 - 1).copied()
    };
    state.voter_set.groups().filter_map(of_group).min().unwrap_or(u64::MAX)
}
