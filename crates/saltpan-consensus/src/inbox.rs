//! The way in to a running replica: two queues, each with its share of a turn, so that neither
//! starves the other.

use tokio::sync::{mpsc, oneshot};

use crate::wire::{Call, Reply};

const MAX_QUEUED_URGENT: usize = 1024;
/// Far more than one caller's share, so that it is the share that runs out.
const MAX_QUEUED_CALLS: usize = 256 << 10;
/// Taking a call only moves it to its caller's own queue.
const MAX_CALLS_PER_TURN: usize = 8192;

pub(crate) type Responder = oneshot::Sender<Reply>;

pub(crate) struct Inbox {
    /// Raft's messages and the nodes' heartbeats, which go ahead of callers.
    urgent: mpsc::Sender<(Call, Responder)>,
    calls: mpsc::Sender<(Call, Responder)>,
}

/// The replica's end of its [`Inbox`].
pub(crate) struct Queues {
    pub urgent: mpsc::Receiver<(Call, Responder)>,
    pub calls: mpsc::Receiver<(Call, Responder)>,
}

impl Queues {
    /// What is waiting now, as far as one turn may take it.
    pub fn take_turn(&mut self) -> impl Iterator<Item = (Call, Responder)> {
        let shares = [(&mut self.urgent, MAX_QUEUED_URGENT), (&mut self.calls, MAX_CALLS_PER_TURN)];
        shares
            .into_iter()
            .flat_map(|(queue, most)| std::iter::from_fn(|| queue.try_recv().ok()).take(most))
    }
}

impl Inbox {
    pub fn new() -> (Self, Queues) {
        let (urgent, urgent_queue) = mpsc::channel(MAX_QUEUED_URGENT);
        let (calls, call_queue) = mpsc::channel(MAX_QUEUED_CALLS);
        (Self { urgent, calls }, Queues { urgent: urgent_queue, calls: call_queue })
    }

    /// Queues a call, or declines it if the queue is full.
    pub fn deliver(&self, call: Call, responder: Responder) {
        let queue = match call {
            Call::Raft(_) | Call::Heartbeat { .. } => &self.urgent,
            _ => &self.calls,
        };
        match queue.try_reserve() {
            Ok(place) => place.send((call, responder)),
            Err(_) => decline(responder),
        }
    }
}

pub(crate) fn decline(responder: Responder) {
    let _ = responder.send(Reply::Declined { maybe_logged: false });
}
