//! What every connection of a node uses.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use saltpan_runtime::{Counter, Handler, Lane, Metrics, Service};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

use crate::frame::{Frame, SERVICES};
use crate::key::{PoolKey, Secret};
use crate::sealed::Writer;

/// The calls that one caller may have under way on one connection. So a user whose calls are slow to
/// be answered holds up neither another user nor the node's heartbeats.
pub const CALLS_PER_CALLER: usize = 1024;
/// Likewise for all users together.
pub const CALLS_OF_USERS: usize = 7 * CALLS_PER_CALLER;
/// When those are all taken, each user may still have so many of the [`RESERVED_CALLS`].
pub const RESERVED_PER_CALLER: usize = 8;
pub const RESERVED_CALLS: usize = 128 * RESERVED_PER_CALLER;
/// The most calls that one connection has under way, with the pool's own.
pub const MAX_CALLS: usize = CALLS_OF_USERS + RESERVED_CALLS + CALLS_PER_CALLER;
/// The most frames that wait for one connection. Beyond it, notices and pings are dropped.
pub const MAX_QUEUED_FRAMES: usize = 2 * CALLS_PER_CALLER;
/// Notices are also dropped while this many bytes of them wait for one connection.
pub const MAX_QUEUED_NOTICE_BYTES: usize = 16 << 20;
/// A bulk lane may have a connection to a peer for each data thread, within these bounds. Only a
/// backlog opens more, so a lossy path gets several congestion windows and a good one few.
const BULK_LINKS: RangeInclusive<usize> = 4..=16;

pub struct Shared {
    pub key: watch::Sender<PoolKey>,
    /// Ends every task when the network is dropped.
    pub stopped: CancellationToken,
    pub data_received_bytes: Counter,
    pub rejected_connections: Counter,
    pub silent_peer_events: Counter,
    data_sent_bytes: Counter,
    control_messages_sent: Counter,
    connections: Mutex<Counter>,
    handlers: RwLock<[Option<Arc<dyn Handler>>; SERVICES.len()]>,
    control: Handle,
    data: Handle,
}

impl Shared {
    pub fn new(key: PoolKey, control: Handle, data: Handle, metrics: &Metrics) -> Self {
        Self {
            key: watch::Sender::new(key),
            stopped: CancellationToken::new(),
            data_received_bytes: metrics.counter("data_received_bytes"),
            rejected_connections: metrics.counter("rejected_connections"),
            silent_peer_events: metrics.counter("silent_peer_events"),
            data_sent_bytes: metrics.counter("data_sent_bytes"),
            control_messages_sent: metrics.counter("control_messages_sent"),
            connections: Mutex::new(metrics.counter("connections")),
            handlers: RwLock::default(),
            control,
            data,
        }
    }

    pub fn current_key(&self) -> PoolKey {
        self.key.borrow().clone()
    }

    /// Returns once the key no longer has `secret`. Whoever has only that must not stay connected.
    pub async fn until_retired(&self, secret: Secret) -> io::Result<()> {
        let _ = self.key.subscribe().wait_for(|key| key.secrets().all(|it| it != secret)).await;
        Ok(())
    }

    pub fn runtime(&self, lane: Lane) -> &Handle {
        if lane == Lane::Control { &self.control } else { &self.data }
    }

    /// How many connections a lane may have to one peer.
    pub fn max_links(&self, lane: Lane) -> usize {
        match lane {
            Lane::Control | Lane::Urgent | Lane::Program => 1,
            Lane::Read | Lane::Write => {
                self.data.metrics().num_workers().clamp(*BULK_LINKS.start(), *BULK_LINKS.end())
            }
        }
    }

    /// Runs a task on a lane's threads until it ends or the network is dropped.
    pub fn spawn(
        &self,
        lane: Lane,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> tokio::task::AbortHandle {
        self.runtime(lane)
            .spawn(self.stopped.clone().run_until_cancelled_owned(task))
            .abort_handle()
    }

    pub fn handler(&self, service: Service) -> Option<Arc<dyn Handler>> {
        self.handlers.read()[service as usize].clone()
    }

    pub fn set_handler(&self, service: Service, handler: Arc<dyn Handler>) {
        self.handlers.write()[service as usize] = Some(handler);
    }

    /// Counts a connection for as long as the result lives.
    pub fn count_connection(&self) -> CountedConnection<'_> {
        self.connections.lock().add(1);
        CountedConnection(&self.connections)
    }

    /// Writes frames as they are queued. Those that are ready together share a system call.
    pub async fn write_frames(
        &self,
        mut writer: Writer,
        queue: &mut mpsc::Receiver<Frame>,
    ) -> io::Result<()> {
        while let Some(frame) = queue.recv().await {
            match frame.message.body.len() {
                0 => self.control_messages_sent.add(1),
                bytes => self.data_sent_bytes.add(bytes as u64),
            }
            writer.write(&frame).await?;
            drop(frame);
            if queue.is_empty() {
                writer.flush().await?;
            }
        }
        Ok(())
    }
}

pub struct CountedConnection<'a>(&'a Mutex<Counter>);

impl Drop for CountedConnection<'_> {
    fn drop(&mut self) {
        let connections = self.0.lock();
        connections.set(connections.get() - 1);
    }
}
