//! Calls between nodes.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use saltpan_proto::schema;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Which part of a node a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Service {
    /// Raft, and the directory that it replicates.
    Directory,
    /// Shards on flash, and the node's report on itself.
    Engine,
    /// Blocks in a peer's memory.
    Cache,
    /// The collective calls of jobs.
    Team,
    /// What jobs have written since their last saves.
    Unsaved,
    /// Decoded chunks of an archive's files.
    Staging,
}

/// Each lane has its own connection, so that nothing urgent queues behind bulk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// The directory's traffic, and small requests about shards.
    Control,
    /// Small transfers that a program is waiting for.
    Urgent,
    /// Large reads.
    Read,
    /// Large writes.
    Write,
    /// Calls to the directory that a program is waiting for. They are served like `Control`, but sent
    /// by the threads that serve programs, which saves two hand-offs.
    Program,
}

/// A request or a reply.
#[derive(Clone, Debug, Default)]
pub struct Message {
    /// An encoded value.
    pub head: Bytes,
    /// Array data, if any. It counts as `data_sent_bytes`, and a large one arrives page-aligned.
    pub body: Bytes,
}

impl Message {
    /// The most that a head or a body may hold.
    pub const MAX_PART_BYTES: usize = 64 << 20;

    /// A message with no body.
    pub fn new(head: &impl Serialize) -> Self {
        Self::with_body(head, Bytes::new())
    }

    /// A message with a body.
    pub fn with_body(head: &impl Serialize, body: Bytes) -> Self {
        Self { head: schema::encode(head), body }
    }

    /// Whether the network carries a message of this size.
    pub fn fits(&self) -> bool {
        self.head.len().max(self.body.len()) <= Self::MAX_PART_BYTES
    }

    /// Moves its body to a destination, if that is just as long.
    pub fn move_body_to(self, into: &dyn Destination) -> Self {
        if self.body.len() != into.len() {
            return self;
        }
        into.fill(0..into.len(), &mut |out| out.copy_from_slice(&self.body));
        Self { body: Bytes::new(), ..self }
    }

    /// Decodes the head.
    pub fn decode<T: DeserializeOwned>(&self) -> saltpan_proto::Result<T> {
        schema::decode(&self.head)
    }
}

/// A caller's memory for the body of a reply. The caller can withdraw it at any time.
#[expect(clippy::len_without_is_empty, reason = "an empty one has no use")]
pub trait Destination: Send + Sync + 'static {
    /// How long a body it takes. This never changes.
    fn len(&self) -> usize;

    /// Has `write` fill the bytes `at` these offsets, unless it has been withdrawn, and says which.
    /// They mean nothing until the call has succeeded.
    fn fill(&self, at: Range<usize>, write: &mut dyn FnMut(&mut [u8])) -> bool;
}

/// Why a call got no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreachable {
    /// No connection could be made, so the request was certainly not delivered.
    #[error("the node cannot be reached")]
    NotSent,
    /// The connection broke or fell silent. The request may have been carried out, or may yet be.
    #[error("contact with the node was lost")]
    Lost,
}

/// Answers one service's requests.
pub trait Handler: Send + Sync + 'static {
    /// Called in the order in which messages were sent, on the control and urgent lanes only. The
    /// futures then run side by side, each to its end even if the caller has gone. A garbled request gets an empty reply.
    fn handle(self: Arc<Self>, request: Message) -> BoxFuture<'static, Message>;
}

/// Counts of the packets with data that have gone to a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Packets {
    /// All of them.
    pub sent: u64,
    /// Those that did not arrive, and were sent again.
    pub lost: u64,
}

impl Packets {
    /// What has been added to an `earlier` count.
    pub fn since(self, earlier: Self) -> Self {
        Self {
            sent: self.sent.saturating_sub(earlier.sent),
            lost: self.lost.saturating_sub(earlier.lost),
        }
    }
}

impl std::iter::Sum for Packets {
    fn sum<I: Iterator<Item = Self>>(each: I) -> Self {
        each.fold(Self::default(), |a, b| Self { sent: a.sent + b.sent, lost: a.lost + b.lost })
    }
}

/// One node's connections to the others. Only holders of the pool's key are on it.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Starts answering a service. Until then its callers get [`Unreachable::Lost`].
    fn serve(&self, service: Service, handler: Arc<dyn Handler>);

    /// Sends a request and waits for the reply, for as long as the peer shows signs of life: a busy
    /// peer is waited for, a dead, frozen or cut-off one fails the call within about two seconds.
    /// The node's own address works, without a socket. Dropping the future abandons the reply.
    async fn call(
        &self,
        to: &str,
        lane: Lane,
        service: Service,
        request: Message,
    ) -> Result<Message, Unreachable>;

    /// As [`Self::call`], but a reply's body that is exactly as long as `into` is put there, and the
    /// reply then has none. A real network decrypts it straight there.
    async fn call_into(
        &self,
        to: &str,
        lane: Lane,
        service: Service,
        request: Message,
        into: Arc<dyn Destination>,
    ) -> Result<Message, Unreachable> {
        Ok(self.call(to, lane, service, request).await?.move_body_to(&*into))
    }

    /// Sends a message on the control lane and wants no reply. Messages to one peer arrive in
    /// order, but any may be dropped.
    fn send(&self, to: &str, service: Service, message: Message);

    /// Whether a node of the pool takes a new connection at an address. Calls may still get through on
    /// older ones. It may take any time.
    async fn can_dial(&self, to: &str) -> bool;

    /// Whether something takes a new connection at an address, and fails the handshake. A node with
    /// another key or another protocol does that. It may take any time.
    async fn is_refused_by(&self, _to: &str) -> bool {
        false
    }

    /// What the connections that this node now has open to an address have sent.
    fn packets_to(&self, _to: &str) -> Packets {
        Packets::default()
    }

    /// Whether it is certain that nothing listens at an address. A refused connection does not show
    /// that, since a firewall may answer for a running node. It may take any time.
    async fn has_exited(&self, _to: &str) -> bool {
        false
    }
}
