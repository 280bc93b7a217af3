//! A replica's three queues. Each has its share of a turn, so that none starves another.

use saltpan_proto::NodeId;
use saltpan_proto::directory::Query;
use tokio::sync::{mpsc, oneshot};

use super::transfer::Arrival;
use crate::store::Image;
use crate::wire::{Admission, Call, Reply};

const MAX_QUEUED_EVENTS: usize = 1024;
const MAX_QUEUED_CALLS: usize = 8192;
const MAX_CALLS_PER_TURN: usize = 512;
/// A page of a map costs as much as a hundred commits, and a commit takes several turns.
const MAX_PAGES_PER_TURN: usize = 4;

pub(super) type Responder = oneshot::Sender<Reply>;

/// A call, or word from one of the replica's own errands.
pub(super) enum Event {
    Call(Call, Responder),
    ImageMade(Image),
    ImageArrived(Option<Box<Arrival>>),
    ImageSent {
        to: NodeId,
        delivered: bool,
    },
    LeaderGone(NodeId),
    SeatChecked(Option<Admission>),
    /// A probe found a node dead or frozen.
    NodeGone(NodeId),
    /// A probe has ended, and another may start.
    Probed(NodeId),
    Witnessed {
        node: NodeId,
        saved: u64,
    },
}

/// The way in to a running replica.
pub(crate) struct Inbox {
    /// What goes ahead of callers: Raft's messages, heartbeats and errands.
    pub(super) events: mpsc::Sender<Event>,
    calls: mpsc::Sender<Event>,
    pages: mpsc::Sender<Event>,
}

/// The replica's end of its [`Inbox`].
pub(super) struct Queues {
    pub events: mpsc::Receiver<Event>,
    pub calls: mpsc::Receiver<Event>,
    pub pages: mpsc::Receiver<Event>,
}

impl Queues {
    /// What is waiting now, as far as one turn may take it.
    pub fn take_turn(&mut self) -> impl Iterator<Item = Event> {
        let shares = [
            (&mut self.events, MAX_QUEUED_EVENTS),
            (&mut self.calls, MAX_CALLS_PER_TURN),
            (&mut self.pages, MAX_PAGES_PER_TURN),
        ];
        shares
            .into_iter()
            .flat_map(|(queue, most)| std::iter::from_fn(|| queue.try_recv().ok()).take(most))
    }
}

impl Inbox {
    pub(super) fn new() -> (Self, Queues) {
        let (events, event_queue) = mpsc::channel(MAX_QUEUED_EVENTS);
        let (calls, call_queue) = mpsc::channel(MAX_QUEUED_CALLS);
        let (pages, page_queue) = mpsc::channel(MAX_QUEUED_CALLS);
        let queues = Queues { events: event_queue, calls: call_queue, pages: page_queue };
        (Self { events, calls, pages }, queues)
    }

    /// Queues a call, or declines it if the queue is full.
    pub fn deliver(&self, call: Call, responder: Responder) {
        let queue = match call {
            Call::Raft(_) | Call::Heartbeat(_) => &self.events,
            Call::Ask { query: Query::Map { .. }, .. } => &self.pages,
            _ => &self.calls,
        };
        match queue.try_reserve() {
            Ok(place) => place.send(Event::Call(call, responder)),
            Err(_) => decline(responder),
        }
    }
}

pub(super) fn decline(responder: Responder) {
    let _ = responder.send(Reply::Declined { maybe_logged: false });
}

#[cfg(test)]
mod tests {
    use saltpan_proto::directory::Command;
    use saltpan_proto::{ArrayId, Life, Version};

    use super::*;
    use crate::wire::Freshness;

    #[test]
    fn hazard_14_pages_of_maps_take_no_place_from_commits() {
        let (inbox, mut queues) = Inbox::new();
        for _ in 0..MAX_QUEUED_CALLS {
            let query = Query::Map { array: ArrayId(1), version: Version(1), bytes: 0..1 };
            let page = Call::Ask { query, freshness: Freshness::AtLeast(Version(1)), hold_ms: 0 };
            inbox.deliver(page, oneshot::channel().0);
        }
        let command = Command::Ready { node: NodeId(0), life: Life(1) };
        inbox.deliver(Call::Submit { command, instance: 0 }, oneshot::channel().0);

        let turn: Vec<_> = queues.take_turn().collect();
        assert!(
            matches!(turn[0], Event::Call(Call::Submit { .. }, _)),
            "it waits, or was declined"
        );
        assert!((1..=8).contains(&turn[1..].len()), "a turn takes some pages, and only a few");
    }
}
