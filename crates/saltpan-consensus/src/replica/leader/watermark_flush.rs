//! While two voters lag, a commit is on three disks alone, and two of those going back in time could
//! hide it. A panel of non-voters is then told to flush their [commit watermarks](crate::watermark),
//! and the answers that users rely on are held until most of them have, or a fourth voter has the entry.
//! If neither comes about, no answer is given, and the caller's outcome stays unknown.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use futures::future::select_ok;
use saltpan_proto::directory::{Member, NodeState};
use saltpan_proto::{NodeId, VOTERS, Version};
use saltpan_runtime::Lane;
use tokio::time::{sleep, timeout};

use crate::inbox::Responder;
use crate::recovery_poll;
use crate::replica::context::{Context, Event, TICK};
use crate::replica::raft_node::RaftNode;
use crate::replica::state_machine::StateMachine;
use crate::shared::Shared;
use crate::watermark::LONGEST_WAIT;
use crate::wire::{Call, Reply};

const RELAY_AFTER: Duration = Duration::from_millis(100);
/// No end call waits longer. Any other caller sends its command again.
const MAX_HOLD: Duration = Duration::from_secs(10);
const MAX_HOLD_TICKS: u64 = (MAX_HOLD.as_millis() / TICK.as_millis()) as u64;

/// What one leadership has asked of the panel, and the answers that wait for it.
#[derive(Default)]
pub(in crate::replica) struct WatermarkFlush {
    /// The newest commit that each node of the panel has saved.
    panel: BTreeMap<NodeId, u64>,
    /// The membership and the voter set from which the panel was drawn.
    drawn_from: (Version, u64),
    /// Up to which version four voters had that membership then.
    settled: Version,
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
        self.draw_panel(raft, state);
        let committed = cx.shared.view.lock().committed.index;
        for (&node, &saved) in &self.panel {
            let Some(member) = state.member(node) else { continue };
            if saved >= committed || !self.asked.insert(node) {
                continue;
            }
            self.asked_at_tick = Some(cx.ticks);
            let (address, relays) = (member.address.clone(), relays(cx, raft, state));
            cx.spawn(|shared| async move {
                let flushed = timeout(LONGEST_WAIT, flush(&shared, node, &address, &relays)).await;
                let saved = if flushed == Ok(true) { committed } else { 0 };
                Event::WatermarkFlushed { node, saved }
            });
        }
    }

    pub fn handle_flushed(&mut self, node: NodeId, saved: u64) {
        self.asked.remove(&node);
        self.panel.entry(node).and_modify(|known| *known = saved.max(*known));
    }

    /// Sends the answers that have their fourth record, and drops those that have waited too long.
    pub fn release(&mut self, cx: &Context, raft: &mut RaftNode, state: &StateMachine) {
        if self.held.is_empty() && raft.recorded >= state.applied.index {
            return;
        }
        self.draw_panel(raft, state);
        let elsewhere = self.on_most_of_panel().unwrap_or_else(|| without_panel(raft, state));
        let safe = on_four_voters(raft, state).max(elsewhere);
        let recorded = safe.max(ever_on_four_voters(raft, state)).min(state.applied.index);
        raft.recorded = raft.recorded.max(recorded);
        let is_due = |it: &Held| it.index <= safe || cx.ticks - it.since_tick > MAX_HOLD_TICKS;
        while self.held.front().is_some_and(is_due)
            && let Some(Held { index, responder, reply, .. }) = self.held.pop_front()
        {
            if index <= safe {
                let _ = responder.send(reply);
            } else {
                tracing::warn!(
                    index,
                    "not confirming a change that three nodes alone have recorded"
                );
                let _ = responder.send(Reply::Declined { maybe_logged: true });
            }
        }
    }

    fn on_most_of_panel(&self) -> Option<u64> {
        let mut saved: Vec<_> = self.panel.values().copied().collect();
        saved.sort_unstable();
        saved.iter().rev().nth(saved.len() / 2).copied()
    }

    /// A node that is down stays on the panel until four voters have had the news. A recovery poll
    /// that has not heard it would take that node's word that nothing more was committed.
    fn draw_panel(&mut self, raft: &RaftNode, state: &StateMachine) {
        let (membership, voter_set) = (state.directory.membership(), &state.voter_set);
        let ever_on_four = all_but_one(&voter_set.voters, |node| raft.match_indexes.of(node));
        let settled =
            membership.changed.min(state.directory.version_of(ever_on_four.unwrap_or(u64::MAX)));
        let source = (membership.changed, voter_set.since);
        if (source, settled) == (self.drawn_from, self.settled) {
            return;
        }
        if source != self.drawn_from {
            // All start afresh, since one that has restarted may have lost its record.
            self.panel.clear();
        }
        (self.drawn_from, self.settled) = (source, settled);
        let counts = |&(&node, member): &(&NodeId, &Member)| match member.state {
            _ if voter_set.votes(node) || member.keeps_nothing() => false,
            NodeState::Down => state.directory.member_changed(node) > settled,
            _ => true,
        };
        let non_voters = membership.members.iter().filter(counts).map(|(&node, _)| node);
        let saved = |node| (node, self.panel.get(&node).copied().unwrap_or(0));
        self.panel = recovery_poll::panel_among(non_voters).into_iter().map(saved).collect();
    }
}

/// The addresses of the other voters that keep up.
fn relays(cx: &Context, raft: &RaftNode, state: &StateMachine) -> Vec<String> {
    let keeps_up = |&node: &NodeId| node != cx.node() && raft.match_index(node) >= raft.committed();
    let voters = state.voter_set.all_voters().filter(keeps_up);
    voters.filter_map(|node| cx.shared.address_of(node)).collect()
}

/// Whether `node` has saved the newest commit. If it is slow to say so, it is asked through the
/// `relays` too, so that the leader's bad links hold up no commit for long.
async fn flush(shared: &Shared, node: NodeId, address: &str, relays: &[String]) -> bool {
    let request = &shared.request(Call::FlushWatermark);
    let ask = |via: Option<String>| async move {
        let reply = match via {
            None => shared.call(address, Lane::Control, request.clone()).await,
            Some(via) => {
                sleep(RELAY_AFTER).await;
                shared.call_through(&via, address, request).await
            }
        };
        matches!(reply, Ok(Reply::Saved { by }) if by == node).then_some(()).ok_or(())
    };
    let routes = [None].into_iter().chain(relays.iter().cloned().map(Some));
    select_ok(routes.map(|via| Box::pin(ask(via)))).await.is_ok()
}

/// The last index that no two voters of one group lack.
fn on_four_voters(raft: &RaftNode, state: &StateMachine) -> u64 {
    let of_group = |group| all_but_one(group, |node| raft.match_index(node));
    state.voter_set.groups().filter_map(of_group).min().unwrap_or(u64::MAX)
}

/// Likewise, but counting what voters had under earlier leaders, or before they went down.
fn ever_on_four_voters(raft: &RaftNode, state: &StateMachine) -> u64 {
    let of_group = |group| all_but_one(group, |node| raft.match_indexes.of(node));
    state.voter_set.groups().filter_map(of_group).min().unwrap_or(0)
}

/// The last index that all but one of a group have. Nothing for a lone voter.
fn all_but_one(group: &BTreeSet<NodeId>, index_of: impl Fn(NodeId) -> u64) -> Option<u64> {
    let mut indexes: Vec<_> = group.iter().copied().map(index_of).collect();
    indexes.sort_unstable();
    indexes.get(VOTERS / 2 - 1).copied()
}

/// With no panel there is nobody to wait for, and a recovery poll waits for all five voters instead.
/// But while voters are replaced there are more than five, and any four of them are needed.
fn without_panel(raft: &RaftNode, state: &StateMachine) -> u64 {
    let mut matched: Vec<_> = state.voter_set.all_voters().map(|n| raft.match_index(n)).collect();
    matched.sort_unstable();
    if matched.len() > VOTERS { matched[matched.len() - (VOTERS - 1)] } else { u64::MAX }
}
