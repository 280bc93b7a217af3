//! One connection that this node dialled, and the calls that share it.

use std::collections::HashMap;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use saltpan_runtime::{Caller, Destination, Lane, Message, Permit, Service, Shares, Unreachable};
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use crate::frame::{Frame, Kind, violation};
use crate::handshake;
use crate::packets::PacketCounter;
use crate::sealed::Reader;
use crate::shared::{
    CALLS_OF_USERS, CALLS_PER_CALLER, MAX_QUEUED_FRAMES, MAX_QUEUED_NOTICE_BYTES, RESERVED_CALLS,
    RESERVED_PER_CALLER, Shared,
};

type Responder = oneshot::Sender<Result<Message, Unreachable>>;

/// A part of what all callers share, and of the caller's part of the reserve if it came from there.
type Turn = (Permit, Option<Permit>);

pub struct Link {
    queue: mpsc::Sender<Frame>,
    notice_bytes: Arc<AtomicUsize>,
    by_caller: Shares<Caller>,
    /// Keyed by whether the caller is a user.
    by_kind: Shares<bool>,
    reserve: Shares<()>,
    reserve_by_caller: Shares<Caller>,
    calls: Mutex<Calls>,
    /// Each call holds a clone. Every call looks at this and `is_closed` on all the peer's links, so they take no lock.
    load: Arc<()>,
    is_closed: AtomicBool,
    heard: AtomicBool,
    pub packets: PacketCounter,
    closed: CancellationToken,
}

#[derive(Default)]
struct Calls {
    /// Until it is, nothing has been sent.
    connected: bool,
    next_id: u64,
    waiting: HashMap<u64, Call>,
}

struct Call {
    answer: Responder,
    into: Option<Arc<dyn Destination>>,
    /// Kept until it is answered, also if its caller has gone.
    _permits: (Permit, Turn),
    _load: Arc<()>,
}

/// The head of a notice, which counts the whole notice as queued until it is dropped.
struct CountedHead {
    head: Bytes,
    bytes: usize,
    total: Arc<AtomicUsize>,
}

impl AsRef<[u8]> for CountedHead {
    fn as_ref(&self) -> &[u8] {
        &self.head
    }
}

impl Drop for CountedHead {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

impl Link {
    /// Starts dialling. The link takes frames at once.
    pub fn open(shared: &Arc<Shared>, address: &str, lane: Lane) -> Arc<Self> {
        let (queue, mut queued) = mpsc::channel(MAX_QUEUED_FRAMES);
        let link = Arc::new(Self {
            queue,
            notice_bytes: Arc::default(),
            by_caller: Shares::new(CALLS_PER_CALLER as u64),
            by_kind: Shares::new(CALLS_OF_USERS as u64),
            reserve: Shares::new(RESERVED_CALLS as u64),
            reserve_by_caller: Shares::new(RESERVED_PER_CALLER as u64),
            load: Arc::default(),
            is_closed: AtomicBool::new(false),
            calls: Mutex::default(),
            heard: AtomicBool::new(false),
            packets: PacketCounter::default(),
            closed: shared.stopped.child_token(),
        });
        let (this, task_shared, address) = (link.clone(), shared.clone(), address.to_owned());
        shared.runtime(lane).spawn(async move {
            let carry = this.carry(&task_shared, &address, lane, &mut queued);
            if let Some(Err(error)) = this.closed.run_until_cancelled(carry).await {
                tracing::debug!(peer = address, ?lane, %error, "connection ended");
            }
            this.close();
        });
        link
    }

    pub async fn call(
        &self,
        service: Service,
        message: Message,
        into: Option<Arc<dyn Destination>>,
    ) -> Result<Message, Unreachable> {
        let (caller, load) = (Caller::of_this_task(), self.load.clone());
        let permits = (
            self.by_caller.take(caller, 1).await.ok_or(Unreachable::NotSent)?,
            self.turn_for(caller).await.ok_or(Unreachable::NotSent)?,
        );
        let place = self.queue.reserve().await.map_err(|_| Unreachable::NotSent)?;
        let (answer, answered) = oneshot::channel();
        {
            let mut calls = self.calls.lock();
            if self.is_closed() {
                return Err(Unreachable::NotSent);
            }
            calls.next_id += 1;
            let id = calls.next_id;
            calls.waiting.insert(id, Call { answer, into, _permits: permits, _load: load });
            place.send(Frame { kind: Kind::Request(service), id, message });
        }
        answered.await.unwrap_or(Err(Unreachable::Lost))
    }

    async fn turn_for(&self, caller: Caller) -> Option<Turn> {
        let reserved = async {
            let own = self.reserve_by_caller.take(caller, 1).await?;
            Some((self.reserve.take((), 1).await?, Some(own)))
        };
        let is_user = caller != Caller::Pool;
        tokio::select! {
            biased;
            usual = self.by_kind.take(is_user, 1) => Some((usual?, None)),
            reserved = reserved => reserved,
        }
    }

    /// Sends a frame that has no reply, unless the queue is full.
    pub fn offer(&self, frame: Frame) {
        let _ = self.queue.try_send(frame);
    }

    /// Sends a notice, unless too many frames or too many bytes of notices are waiting.
    pub fn notify(&self, service: Service, Message { head, body }: Message) {
        let (bytes, total) = (head.len() + body.len(), self.notice_bytes.clone());
        let has_room = total.fetch_add(bytes, Ordering::Relaxed) < MAX_QUEUED_NOTICE_BYTES;
        let message = Message { head: Bytes::from_owner(CountedHead { head, bytes, total }), body };
        if has_room {
            self.offer(Frame { kind: Kind::Notice(service), id: 0, message });
        }
    }

    /// Hangs up, and fails every call.
    pub fn close(&self) {
        let mut calls = self.calls.lock();
        self.is_closed.store(true, Ordering::Relaxed);
        self.closed.cancel();
        self.by_caller.close();
        self.by_kind.close();
        self.reserve.close();
        self.reserve_by_caller.close();
        let why = if calls.connected { Unreachable::Lost } else { Unreachable::NotSent };
        for (_, Call { answer, .. }) in calls.waiting.drain() {
            let _ = answer.send(Err(why));
        }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }

    /// How many are under way, or waiting for their turn.
    pub fn calls(&self) -> usize {
        Arc::strong_count(&self.load) - 1
    }

    /// Whether the peer has shown life on this link since the last time that this was asked.
    pub fn take_heard(&self) -> bool {
        self.heard.swap(false, Ordering::Relaxed)
    }

    async fn carry(
        &self,
        shared: &Shared,
        address: &str,
        lane: Lane,
        queued: &mut mpsc::Receiver<Frame>,
    ) -> io::Result<()> {
        let session = handshake::dial(address, &shared.current_key(), lane).await?;
        {
            // Under the lock, so that no call is told `NotSent` and then sent.
            let mut calls = self.calls.lock();
            if self.is_closed() {
                return Ok(());
            }
            calls.connected = true;
        }
        self.note_heard();
        let _counted = shared.count_connection();
        let retired = shared.until_retired(session.secret);
        let socket = session.stream.as_raw_fd();
        // A peer that reads nothing is left to the pings.
        let (mut reader, writer) = session.split(lane, Duration::MAX);
        let _counting = self.packets.follow(socket);
        tokio::select! {
            ended = self.read_replies(shared, &mut reader) => ended,
            ended = shared.write_frames(writer, queued) => ended,
            ended = retired => ended,
        }
    }

    async fn read_replies(&self, shared: &Shared, reader: &mut Reader) -> io::Result<()> {
        loop {
            let header = reader.read_header().await?;
            let into = self.calls.lock().waiting.get(&header.id).and_then(|call| call.into.clone());
            let Frame { kind, id, message } =
                reader.read_rest(header, into.as_deref(), || self.note_heard()).await?;
            self.note_heard();
            shared.data_received_bytes.add(header.body_bytes as u64);
            let reply = match kind {
                Kind::Pong => continue,
                Kind::Reply => Ok(message),
                Kind::Unserved => Err(Unreachable::Lost),
                _ => return Err(violation("a frame that only a dialler may send")),
            };
            if let Some(Call { answer, .. }) = self.calls.lock().waiting.remove(&id) {
                let _ = answer.send(reply);
            }
        }
    }

    fn note_heard(&self) {
        self.heard.store(true, Ordering::Relaxed);
    }
}
