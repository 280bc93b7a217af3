//! What every part of a replica is lent: the node's shared state, the clock, and background tasks.

use std::sync::Arc;
use std::time::Duration;

use raft::prelude::Message;
use saltpan_directory::Directory;
use saltpan_proto::NodeId;
use tokio::sync::mpsc;

use crate::inbox::Responder;
use crate::shared::Shared;
use crate::store::RaftSnapshot;
use crate::wire::Admission;

/// Timeouts are counted in ticks, so that a pause or a clock jump makes no other node look lost.
pub(super) const TICK: Duration = Duration::from_millis(50);
const MAX_QUEUED_EVENTS: usize = 1024;

/// The result of a background task.
pub(super) enum Event {
    SnapshotMade(RaftSnapshot),
    SnapshotDecoded(Option<Box<DecodedSnapshot>>),
    SnapshotSent { to: NodeId, delivered: bool },
    LeaderProbed { leader: NodeId, is_gone: bool },
    AdmissionChecked(Option<Admission>),
    NodeProbed { node: NodeId, is_gone: bool, has_exited: bool },
    WatermarkFlushed { node: NodeId, saved: u64 },
}

/// The leader's snapshot, and the Raft message that came with it.
pub(super) struct DecodedSnapshot {
    pub message: Message,
    pub snapshot: RaftSnapshot,
    pub directory: Directory,
    pub responder: Responder,
}

pub(super) struct Context {
    pub shared: Arc<Shared>,
    /// Since the replica started.
    pub ticks: u64,
    events: mpsc::Sender<Event>,
}

impl Context {
    pub fn new(shared: Arc<Shared>) -> (Self, mpsc::Receiver<Event>) {
        let (events, results) = mpsc::channel(MAX_QUEUED_EVENTS);
        (Self { shared, ticks: 0, events }, results)
    }

    pub fn node(&self) -> NodeId {
        self.shared.config.node
    }

    pub fn now(&self) -> Duration {
        self.shared.host.now()
    }

    /// Runs what would hold up a turn as a task of its own. Its result comes back as an event.
    pub fn spawn<F>(&self, task: impl FnOnce(Arc<Shared>) -> F)
    where
        F: Future<Output = Event> + Send + 'static,
    {
        let (task, events) = (task(self.shared.clone()), self.events.clone());
        self.shared.host.spawn(async move { drop(events.send(task.await).await) });
    }
}
