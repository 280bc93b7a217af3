//! A replica's two queues. Each has its share of a turn, so that neither starves the other.

use saltpan_proto::NodeId;
use tokio::sync::{mpsc, oneshot};

use super::transfer::Arrival;
use crate::store::Image;
use crate::wire::{Admission, Call, Reply};

const MAX_QUEUED_EVENTS: usize = 1024;
/// Far more than one caller's share, so that it is the share that runs out.
const MAX_QUEUED_CALLS: usize = 256 << 10;
/// Taking a call only moves it to its caller's own queue.
const MAX_CALLS_PER_TURN: usize = 8192;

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
}

/// The replica's end of its [`Inbox`].
pub(super) struct Queues {
    pub events: mpsc::Receiver<Event>,
    pub calls: mpsc::Receiver<Event>,
}

impl Queues {
    /// What is waiting now, as far as one turn may take it.
    pub fn take_turn(&mut self) -> impl Iterator<Item = Event> {
        let shares = [(&mut self.events, MAX_QUEUED_EVENTS), (&mut self.calls, MAX_CALLS_PER_TURN)];
        shares
            .into_iter()
            .flat_map(|(queue, most)| std::iter::from_fn(|| queue.try_recv().ok()).take(most))
    }
}

impl Inbox {
    pub(super) fn new() -> (Self, Queues) {
        let (events, event_queue) = mpsc::channel(MAX_QUEUED_EVENTS);
        let (calls, call_queue) = mpsc::channel(MAX_QUEUED_CALLS);
        let queues = Queues { events: event_queue, calls: call_queue };
        (Self { events, calls }, queues)
    }

    /// Queues a call, or declines it if the queue is full.
    pub fn deliver(&self, call: Call, responder: Responder) {
        let queue = match call {
            Call::Raft(_) | Call::Heartbeat(_) => &self.events,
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
