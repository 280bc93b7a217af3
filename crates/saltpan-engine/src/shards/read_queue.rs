//! Sends the shard reads of one fetch together: one request for each holder.
//!
//! Reads are queued as the fetch asks for them, and sent whenever it has nothing more to ask. So
//! the code that finds bytes, works round failures and decodes knows nothing of the queue.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use saltpan_proto::{BLOCK_BYTES, NodeId, ShardName};
use saltpan_runtime::Destination;
use tokio::sync::oneshot;

use super::peer::{self, Failure, ReadReply, SMALL_BYTES, Urgency};
use super::referrals::Sharing;
use crate::node::Node;

/// The most that one request for small parts asks for. A large part has a request to itself, so
/// that its holder need not copy it.
const MAX_REQUEST_BYTES: u64 = BLOCK_BYTES;

/// How one reader's shard reads travel.
pub(crate) struct Route<'a> {
    urgency: Urgency,
    reads: Option<&'a ReadQueue>,
    /// Whether they are of the wanted bytes themselves, as opposed to an index.
    is_data: bool,
    sources: Mutex<Sources>,
}

/// Where a fetch found its bytes, other than in the shards that this node holds.
#[derive(Default)]
pub struct Sources {
    pub(super) remote: Vec<RemoteRead>,
    pub(super) has_cached: bool,
    /// Other nodes have picked some out of their frames.
    pub(super) has_picked: bool,
    /// The part of them that was taken out of blocks in memory.
    memory_share: f64,
}

/// Some `bytes` of another node's shard.
pub(super) struct RemoteRead {
    pub holder: NodeId,
    pub name: ShardName,
    pub shard_bytes: u64,
    pub bytes: u64,
}

impl Sources {
    /// Whether any came from another node.
    pub fn has_remote(&self) -> bool {
        !self.remote.is_empty() || self.has_picked
    }

    /// Whether most were taken out of blocks in memory.
    pub fn is_mostly_memory(&self) -> bool {
        self.memory_share > 0.5
    }

    /// Whether any came from this node's shard cache.
    pub fn has_cached(&self) -> bool {
        self.has_cached
    }
}

impl Route<'_> {
    /// Each read is sent at once, on its own.
    pub fn direct(urgency: Urgency) -> Self {
        Self { urgency, reads: None, is_data: true, sources: Mutex::default() }
    }

    pub(super) fn for_index(&self) -> Self {
        Self { is_data: false, sources: Mutex::default(), ..*self }
    }

    pub(super) fn note_source(&self, note: impl FnOnce(&mut Sources)) {
        note(&mut self.sources.lock());
    }

    pub fn note_from_memory(&self, bytes: u64, of_bytes: u64) {
        self.note_source(|sources| sources.memory_share += bytes as f64 / of_bytes as f64);
    }

    pub fn into_sources(self) -> Sources {
        self.sources.into_inner()
    }

    /// Part of a shard, checked by its holder. A reader that `has_room` has reserved it already, and
    /// must not wait for more. A large part may go `into` a destination, and is then not returned.
    pub(super) async fn read(
        &self,
        node: &Node,
        holder: NodeId,
        name: ShardName,
        bytes: Range<u64>,
        has_room: bool,
        into: Option<Arc<dyn Destination>>,
    ) -> Result<Bytes, Failure> {
        let Some(reads) = self.reads else {
            return peer::read(node, holder, name, bytes, self.urgency).await;
        };
        let (reply, replied) = oneshot::channel();
        reads.queue.lock().push(Queued {
            holder,
            name,
            bytes,
            is_data: self.is_data,
            has_room,
            into,
            reply,
        });
        replied.await.unwrap_or(Err(Failure::Unresponsive))
    }
}

struct Queued {
    holder: NodeId,
    name: ShardName,
    bytes: Range<u64>,
    is_data: bool,
    has_room: bool,
    into: Option<Arc<dyn Destination>>,
    reply: oneshot::Sender<Result<Bytes, Failure>>,
}

/// One read of a shard, which serves queued reads that touch or overlap.
struct Part {
    name: ShardName,
    bytes: Range<u64>,
    readers: Vec<Queued>,
}

struct Request {
    holder: NodeId,
    parts: Vec<Part>,
    /// The bytes in small parts.
    small_bytes: u64,
    sharing: Option<Sharing>,
}

pub(crate) struct ReadQueue {
    urgency: Urgency,
    queue: Mutex<Vec<Queued>>,
}

impl ReadQueue {
    pub fn new(urgency: Urgency) -> Self {
        Self { urgency, queue: Mutex::default() }
    }

    /// Its reads are sent only while the fetch that uses it is in [`Self::run`].
    pub fn route(&self) -> Route<'_> {
        Route { reads: Some(self), ..Route::direct(self.urgency) }
    }

    /// Runs `fetch` to its end. The caller pins it, since each call that takes a future by value holds
    /// another copy of its several KiB.
    pub async fn run<T>(&self, node: &Node, fetch: impl Future<Output = T> + Unpin) -> T {
        self.run_shared(node, None, fetch).await.expect("only a shared read is referred")
    }

    /// Likewise. But if it is for a `block` that other nodes can pass on, a holder that has served
    /// that enough may instead name an earlier reader, which is then the error.
    pub async fn run_shared<T>(
        &self,
        node: &Node,
        block: Option<u128>,
        mut fetch: impl Future<Output = T> + Unpin,
    ) -> Result<T, NodeId> {
        let mut sent = FuturesUnordered::new();
        // Only the first holder's referral is followed: two holders' could lead in a circle.
        let (mut has_first, mut is_first_served, mut turned_away) = (false, false, Vec::new());
        poll_fn(|context| {
            loop {
                if let Poll::Ready(fetched) = fetch.poll_unpin(context) {
                    return Poll::Ready(Ok(fetched));
                }
                for mut request in
                    requests(std::mem::take(&mut self.queue.lock()), node.config.node)
                {
                    if request.holder != node.config.node && request.has_data() && !is_first_served
                    {
                        request.sharing = block.map(|block| {
                            let is_first = !std::mem::replace(&mut has_first, true);
                            Sharing { block, reader: node.config.node, is_first }
                        });
                    }
                    sent.push(request.send(node, self.urgency));
                }
                let mut has_news = false;
                while let Poll::Ready(Some((request, source))) = sent.poll_next_unpin(context) {
                    has_news = true;
                    match (request.sharing.is_some_and(|sharing| sharing.is_first), source) {
                        (true, Some(source)) => return Poll::Ready(Err(source)),
                        (true, None) => is_first_served = true,
                        (false, Some(_)) => turned_away.push(Request { sharing: None, ..request }),
                        (false, None) => {}
                    }
                }
                if is_first_served {
                    sent.extend(
                        turned_away.drain(..).map(|request| request.send(node, self.urgency)),
                    );
                }
                if !has_news {
                    return Poll::Pending;
                }
            }
        })
        .await
    }
}

/// Joins reads that touch, and gathers the small ones by holder. Those of this node's own flash go
/// one by one.
fn requests(mut queued: Vec<Queued>, this_node: NodeId) -> Vec<Request> {
    queued.sort_by_key(|read| (read.holder, read.name, read.bytes.start));
    let is_small = |bytes: &Range<u64>| bytes.end - bytes.start <= SMALL_BYTES;
    let (mut requests, mut small) = (Vec::new(), BTreeMap::<_, Request>::new());
    for read in queued {
        let holder = read.holder;
        let empty = || Request { holder, parts: Vec::new(), small_bytes: 0, sharing: None };
        if !is_small(&read.bytes) {
            requests.push(Request { parts: vec![Part::of(read)], ..empty() });
            continue;
        }
        let request = small.entry((holder, read.has_room)).or_insert_with(empty);
        let joins = request.parts.last().is_some_and(|last| last.touches(&read));
        if request.small_bytes + SMALL_BYTES > MAX_REQUEST_BYTES
            || (holder == this_node && !joins && !request.parts.is_empty())
        {
            requests.push(std::mem::replace(request, empty()));
        }
        match request.parts.last_mut().filter(|last| last.touches(&read)) {
            Some(last) => {
                request.small_bytes += read.bytes.end.saturating_sub(last.bytes.end);
                last.bytes.end = last.bytes.end.max(read.bytes.end);
                last.readers.push(read);
            }
            None => {
                request.small_bytes += read.bytes.end - read.bytes.start;
                request.parts.push(Part::of(read));
            }
        }
    }
    requests.extend(small.into_values());
    requests
}

impl Part {
    fn of(read: Queued) -> Self {
        Self { name: read.name, bytes: read.bytes.clone(), readers: vec![read] }
    }

    /// `read` starts no earlier.
    fn touches(&self, read: &Queued) -> bool {
        self.name == read.name && read.bytes.start <= self.bytes.end
    }

    fn deliver(self, read: &Result<Bytes, Failure>) {
        let offset = |at: u64| (at - self.bytes.start) as usize;
        for Queued { bytes, reply, .. } in self.readers {
            let slice = |read: Bytes| match read.is_empty() {
                true => read,
                false => read.slice(offset(bytes.start)..offset(bytes.end)),
            };
            drop(reply.send(read.clone().map(slice)));
        }
    }
}

impl Request {
    fn has_data(&self) -> bool {
        self.parts.iter().flat_map(|part| &part.readers).any(|read| read.is_data)
    }

    /// Answers its readers, unless the holder names another source.
    async fn send(mut self, node: &Node, urgency: Urgency) -> (Self, Option<NodeId>) {
        let has_room = self.parts.iter().flat_map(|part| &part.readers).any(|read| read.has_room);
        let _room = match self.small_bytes > SMALL_BYTES && !has_room {
            true => Some(node.fetching.reserve(self.small_bytes).await),
            false => None,
        };
        let parts: Vec<_> = self.parts.iter().map(|part| (part.name, part.bytes.clone())).collect();
        // A large part has the request to itself.
        let into = self.parts[0].readers[0].into.clone().filter(|_| self.small_bytes == 0);
        match peer::read_many(node, self.holder, (parts, into), urgency, self.sharing).await {
            ReadReply::Referred(source) => return (self, Some(source)),
            ReadReply::Parts(reads) => {
                self.parts.drain(..).zip(&reads).for_each(|(part, read)| part.deliver(read));
            }
        }
        (self, None)
    }
}
