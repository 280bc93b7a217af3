//! Which large writes may start, when the free flash would not take them all.
//!
//! Holders give room shard by shard. If every writer started, each would get a part of what it needs, and
//! none could commit and free its old version. So writers claim what they expect to write, and nodes whose
//! claims do not fit wait in a queue. A turn only orders writers: the holders still decide what fits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use itertools::Itertools;
use saltpan_proto::NodeId;
use saltpan_proto::directory::{FlashClaims, FlashGrant};

use crate::Directory;
use crate::usage::{Account, LAPSES};

/// A stripe needs room on this many nodes, if the pool has them.
const STRIPE_WIDTH: usize = 8;
/// No writer gets beyond this, even with all of the holders' reserve.
const WRITERS_FLASH_PERCENT: u64 = 92;
/// Room may come unseen while others keep filling it, so a refusal is not relied on for longer.
const HOPELESS_FOR: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct FlashTurns {
    /// Each node's last report, with what it has been granted since.
    reports: BTreeMap<NodeId, FlashClaims>,
    /// The nodes that have writers waiting. One that has been served goes to the back.
    queue: VecDeque<NodeId>,
    /// So many at the front of the queue need not wait any longer.
    released: usize,
    claimed_bytes: u64,
    /// Since a turn has stalled: the nodes that had turns then, and have yet to say that those have too.
    unstalled: BTreeSet<NodeId>,
    /// These are as of the last poll.
    room_bytes: u64,
    viewed_bytes: u64,
    most_bytes: Option<u64>,
    is_repair_due: bool,
    /// The flash that nothing committed takes.
    unheld_bytes: u64,
    /// Something has been deleted, and still takes flash.
    is_freeing: bool,
    now: Duration,
    refusal: Option<Refusal>,
}

/// A write did not fit although it had the flash to itself. Turns would not help others as large, which
/// would only wait for their refusals one after another.
#[derive(Debug)]
struct Refusal {
    claimed_bytes: u64,
    unheld_bytes: u64,
    at: Duration,
}

impl FlashTurns {
    pub fn poll(&mut self, now: Duration, directory: &Directory) {
        let members = &directory.membership().members;
        let serves = |id: &NodeId| members.get(id).is_some_and(|it| it.state.serves());
        self.reports.retain(|id, _| serves(id));
        self.unstalled.retain(serves);
        while let Some(place) = self.queue.iter().position(|id| !serves(id)) {
            self.leave_queue(place);
        }
        self.claimed_bytes = sum(self.reports.values().map(|it| it.claimed_bytes));
        let holders = || members.iter().filter(|(_, it)| it.takes_shards());
        let rooms = holders().filter_map(|(id, _)| Some(self.reports.get(id)?.room_bytes));
        // Claims are estimates, and stripes do not fall evenly.
        self.room_bytes = room_for_stripes(rooms.collect()) / 8 * 7;
        self.viewed_bytes = viewed_bytes(directory);
        self.most_bytes = Some(most_bytes(directory));
        self.is_repair_due = !directory.series.health().needing_repair.is_empty();
        self.unheld_bytes =
            directory.nodes.flash_bytes.saturating_sub(directory.series.all_held_bytes());
        self.now = now;
        let was_freeing = std::mem::replace(&mut self.is_freeing, directory.has_anything_to_free());
        self.refusal.take_if(|it| {
            (self.is_freeing && !was_freeing)
                || self.room_bytes >= it.claimed_bytes
                || self.unheld_bytes > it.unheld_bytes.saturating_add(it.claimed_bytes / 64)
                || self.now > it.at + HOPELESS_FOR
        });
    }

    pub fn handle_report(&mut self, node: NodeId, mut report: FlashClaims) -> FlashGrant {
        let before = self.reports.get(&node).map_or(0, |it| it.claimed_bytes);
        let of_others = self.claimed_bytes.saturating_sub(before);
        self.claimed_bytes = of_others.saturating_add(report.claimed_bytes);
        // Those whose turn it is may be waiting for the rest: at a barrier, or for room that their views keep.
        if self.have_all_stalled(node, &report) {
            self.released = self.queue.len();
        }
        if let Some(claimed_bytes) = report.refused_bytes {
            let (unheld_bytes, at) = (self.unheld_bytes, self.now);
            self.refusal = Some(Refusal { claimed_bytes, unheld_bytes, at });
        }
        let free_bytes = (self.room_bytes + self.viewed_bytes).saturating_sub(self.claimed_bytes);
        let place = self.queue.iter().position(|&id| id == node);
        let credit_bytes = if report.waiting_bytes == 0 {
            place.into_iter().for_each(|place| self.leave_queue(place));
            if self.queue.is_empty() { free_bytes / (self.reports.len() as u64).max(1) } else { 0 }
        } else {
            let place = place.unwrap_or_else(|| {
                self.queue.push_back(node);
                self.queue.len() - 1
            });
            let granted_bytes = self.grant(place, &report, free_bytes);
            if granted_bytes > 0 {
                self.leave_queue(place);
            }
            report.claimed_bytes = report.claimed_bytes.saturating_add(granted_bytes);
            self.claimed_bytes = self.claimed_bytes.saturating_add(granted_bytes);
            granted_bytes
        };
        self.reports.insert(node, report);
        let most_bytes = self.most_bytes.unwrap_or(u64::MAX);
        let passing_bytes = self.room_bytes / 8 / self.reports.len() as u64;
        FlashGrant {
            credit_bytes,
            passing_bytes,
            most_bytes,
            is_repair_due: self.is_repair_due,
            do_views_keep_flash: self.viewed_bytes > 0,
            do_others_write: of_others > 0,
            hopeless_bytes: self.refusal.as_ref().map(|it| it.claimed_bytes),
        }
    }

    /// Whether this report tells of the last to stall, of the turns that were under way together. They are
    /// reported one by one, and the room of the first may have gone to a waiter by then, whose turn must not count.
    fn have_all_stalled(&mut self, node: NodeId, report: &FlashClaims) -> bool {
        if report.has_stalled && self.unstalled.is_empty() {
            let others = self.reports.iter().filter(|(_, it)| it.claimed_bytes > 0);
            self.unstalled = others.map(|(&id, _)| id).chain([node]).collect();
        }
        let was_awaited = report.claimed_bytes == 0 && self.unstalled.remove(&node);
        let is_last = was_awaited && self.unstalled.is_empty();
        let have_all = report.has_stalled && (is_last || self.claimed_bytes == 0);
        // A turn that has ended in the ordinary way shows that the writers are getting on.
        if have_all || (was_awaited && !report.has_stalled) || self.queue.is_empty() {
            self.unstalled.clear();
        }
        have_all
    }

    /// While there is one, every node's room and claims must be fresh.
    pub fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    /// For the node at a `place` in the queue. A writer that would be alone starts whatever it claims.
    fn grant(&self, place: usize, report: &FlashClaims, free_bytes: u64) -> u64 {
        let ahead = self.queue.iter().take(place).filter_map(|id| self.reports.get(id));
        let left_bytes = free_bytes.saturating_sub(sum(ahead.map(|it| it.first_waiting_bytes)));
        if place < self.released {
            report.waiting_bytes
        } else if report.first_waiting_bytes <= left_bytes {
            let even_bytes = left_bytes / (self.queue.len() - place) as u64;
            even_bytes.min(report.waiting_bytes).max(report.first_waiting_bytes)
        } else if place == 0 && self.claimed_bytes == 0 {
            report.first_waiting_bytes
        } else {
            0
        }
    }

    fn leave_queue(&mut self, place: usize) {
        self.queue.remove(place);
        self.released -= usize::from(place < self.released);
    }
}

fn sum(bytes: impl Iterator<Item = u64>) -> u64 {
    bytes.fold(0, u64::saturating_add)
}

/// How much of the nodes' `rooms` stripes can fill. A few empty nodes among full ones are of little use.
fn room_for_stripes(mut rooms: Vec<u64>) -> u64 {
    rooms.sort_unstable();
    let (width, mut rest_bytes) =
        (rooms.len().min(STRIPE_WIDTH) as u64, sum(rooms.iter().copied()));
    // However large the largest few are, each takes only one shard of a stripe.
    let bounds = (0..width).map(|largest| {
        let bound = (rest_bytes / (width - largest)).saturating_mul(width);
        rest_bytes = rest_bytes.saturating_sub(rooms.pop().unwrap_or(0));
        bound
    });
    bounds.min().unwrap_or(0)
}

/// The flash of the old versions that views keep. It counts as room, because a rank drops its last view only
/// once its next begin has returned.
fn viewed_bytes(directory: &Directory) -> u64 {
    let (usage, has_lapses) = (&directory.arrays.usage, directory.nodes.lapses().next().is_some());
    let payers = usage.users().dedup().map(|uid| (uid, Account::Pins));
    let payers = payers.filter(|&payer| !has_lapses || payer != LAPSES);
    sum(payers.map(|(uid, account)| usage.of(uid, account).flash_bytes))
}

/// An upper bound. Nodes that are away count, since they may be back in time.
fn most_bytes(directory: &Directory) -> u64 {
    let all_bytes = directory.nodes.flash_bytes / 100 * WRITERS_FLASH_PERCENT;
    if directory.arrays.count_with_old_versions() > 0 || directory.has_anything_to_free() {
        return all_bytes;
    }
    // Dead bytes may be kept as three copies.
    let dead_bytes = directory.series.all_dead_bytes().saturating_mul(3);
    all_bytes.saturating_sub(directory.series.all_held_bytes().saturating_sub(dead_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waiting(bytes: u64) -> FlashClaims {
        FlashClaims { first_waiting_bytes: bytes, waiting_bytes: bytes, ..FlashClaims::default() }
    }

    fn credit(turns: &mut FlashTurns, node: u32, report: FlashClaims) -> u64 {
        turns.handle_report(NodeId(node), report).credit_bytes
    }

    #[test]
    fn claims_start_in_order_as_far_as_they_fit_and_one_always_does() {
        let turns = &mut FlashTurns { room_bytes: 100, ..FlashTurns::default() };
        let asked = [(0, 60), (1, 200), (2, 10)];
        assert_eq!(asked.map(|(node, bytes)| credit(turns, node, waiting(bytes))), [60, 0, 0]);
        assert_eq!(credit(turns, 0, FlashClaims::default()), 0);
        assert_eq!([credit(turns, 2, waiting(10)), credit(turns, 1, waiting(200))], [0, 200]);
        credit(turns, 1, FlashClaims::default());
        assert_eq!(credit(turns, 2, waiting(10)), 10);
    }

    #[test]
    fn everyone_starts_once_the_last_writer_has_stalled() {
        let turns = &mut FlashTurns::default();
        assert_eq!([0, 1, 2].map(|node| credit(turns, node, waiting(60))), [60, 0, 0]);
        credit(turns, 0, FlashClaims { has_stalled: true, ..FlashClaims::default() });
        assert_eq!([3, 2, 1].map(|node| credit(turns, node, waiting(60))), [0, 60, 60]);
    }

    #[test]
    fn one_empty_node_adds_little_room_for_stripes() {
        assert_eq!(room_for_stripes(vec![70; 8]), 560);
        assert_eq!(room_for_stripes([vec![70; 7], vec![9000]].concat()), 560);
        assert_eq!(room_for_stripes([vec![70; 8], vec![0; 3]].concat()), 560);
    }
}
