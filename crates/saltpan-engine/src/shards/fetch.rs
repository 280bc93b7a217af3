//! Reading an extent's bytes: from the holder of that part, from another copy, or by decoding.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use saltpan_proto::directory::{Answer, NodeState, Query};
use saltpan_proto::{BLOCK_BYTES, Extent, NodeId};
use saltpan_runtime::Buffer;
use tokio::time::{Instant, sleep};

use super::peer::{self, Failure, SMALL_BYTES};
use super::{Fetched, Location, Urgency, coding};
use crate::budget::Reservation;
use crate::node::{Node, RETRY_PAUSE};

/// A read that fails kills a program with an open view. So while the holders may yet answer, it
/// outlasts a partition or a restart of the pool.
pub(crate) const KEEP_TRYING_FOR: Duration = Duration::from_secs(60);

/// How much of each shard a read of a whole extent takes at a time.
const STRIPE_BYTES: u64 = BLOCK_BYTES / 2;

#[derive(Debug)]
pub(crate) enum FetchError {
    /// The directory agrees that these offsets of the extent are on no live node.
    Lost(Range<u64>),
    Unavailable(String),
}

impl FetchError {
    /// The checksums passed, so only a fault in memory or in the code leads here.
    pub fn undecodable() -> Self {
        Self::Unavailable("its compressed bytes do not decode; please report this".into())
    }
}

/// The `bytes` of an extent.
pub(crate) async fn fetch(
    node: &Arc<Node>,
    location: &Arc<Location>,
    bytes: Range<u64>,
    urgency: Urgency,
) -> Result<Fetched, FetchError> {
    let parts = fetch_stored(node, location, bytes.clone(), urgency).await?;
    let extent = location.extent();
    Ok(Fetched::new(parts, extent.slot_bytes, extent.len, bytes))
}

/// The stored bytes behind the `bytes` of an extent, in parts.
async fn fetch_stored(
    node: &Arc<Node>,
    location: &Arc<Location>,
    bytes: Range<u64>,
    urgency: Urgency,
) -> Result<Vec<Bytes>, FetchError> {
    let stored = location.extent().stored(bytes.clone());
    let give_up = Instant::now() + KEEP_TRYING_FOR;
    let mut refreshed = false;
    loop {
        let extent = location.extent();
        let reader = Reader { node, location, extent: &extent, urgency };
        let reads: Vec<_> = parts_of(&extent, stored.clone())
            .map(|(position, part)| reader.read(position, part))
            .collect();
        if let Ok(parts) = try_join_all(reads).await {
            return Ok(parts);
        }
        if refreshed {
            sleep(RETRY_PAUSE).await;
        }
        refreshed = true;
        let why = match refresh(node, location).await {
            Ok(listed) if location.extent() == extent => {
                if let Some(lost) = first_unreadable(&extent, &bytes, |id| is_alive(node, id)) {
                    return Err(FetchError::Lost(lost));
                }
                if !listed && reader.finds_deleted(&bytes).await {
                    let why = "its version is gone, because this node was out of touch with the pool for too long";
                    return Err(FetchError::Unavailable(why.into()));
                }
                "the nodes that hold it do not answer".into()
            }
            Ok(_) => "it keeps moving".into(),
            Err(error) => error.to_string(),
        };
        if Instant::now() >= give_up {
            return Err(FetchError::Unavailable(why));
        }
    }
}

/// All of an extent as it is stored, in one buffer.
pub(crate) async fn fetch_whole(
    node: &Arc<Node>,
    location: &Arc<Location>,
) -> Result<Bytes, FetchError> {
    let extent = location.extent();
    let mut whole = Buffer::new(extent.stored_len() as usize);
    let reader = Reader { node, location, extent: &extent, urgency: Urgency::Ahead };
    if extent.layout.data > 1 && reader.read_stripes(&mut whole).await.is_ok() {
        return Ok(whole.freeze());
    }
    let mut rest = &mut whole[..];
    for start in (0..extent.len).step_by(2 * BLOCK_BYTES as usize) {
        let bytes = start..extent.len.min(start + 2 * BLOCK_BYTES);
        for part in fetch_stored(node, location, bytes, Urgency::Ahead).await? {
            rest.split_off_mut(..part.len()).expect("it was made to fit").copy_from_slice(&part);
        }
    }
    Ok(whole.freeze())
}

/// The first run of an extent's `bytes` that the holders which are `reachable` cannot give.
fn first_unreadable(
    extent: &Extent,
    bytes: &Range<u64>,
    reachable: impl Fn(NodeId) -> bool,
) -> Option<Range<u64>> {
    let clip = |run: Range<u64>| run.start.max(bytes.start)..run.end.min(bytes.end);
    extent.unreadable(reachable).into_iter().map(clip).find(|run| !run.is_empty())
}

/// A node that is joining has a lease, and will soon say what it holds.
fn is_alive(node: &Node, holder: NodeId) -> bool {
    let membership = node.roster.membership();
    membership.members.get(&holder).is_some_and(|member| member.state != NodeState::Down)
}

/// Asks where the extent is now and who is up. False if the directory does not list it: it is
/// either not yet committed, or collected.
async fn refresh(node: &Node, location: &Location) -> saltpan_proto::Result<bool> {
    let (extents, membership) =
        futures::join!(node.ask(Query::Extents(vec![location.id()])), node.ask(Query::Membership));
    if let Answer::Membership(membership) = membership? {
        node.roster.update(membership);
    }
    let Answer::Extents(mut extents) = extents? else { return Ok(false) };
    Ok(extents.pop().map(|extent| location.update(extent)).is_some())
}

/// Cuts a range of stored bytes into ranges of its data shards, none longer than a block.
fn parts_of(extent: &Extent, bytes: Range<u64>) -> impl Iterator<Item = (usize, Range<u64>)> {
    let shard_bytes = extent.shard_bytes();
    let mut next = bytes.start;
    std::iter::from_fn(move || {
        (next < bytes.end).then(|| {
            let (position, start) = (next / shard_bytes, next % shard_bytes);
            let len = (shard_bytes - start).min(bytes.end - next).min(BLOCK_BYTES);
            next += len;
            (position as usize, start..start + len)
        })
    })
}

/// One attempt, with one idea of where the extent is.
struct Reader<'a> {
    node: &'a Arc<Node>,
    location: &'a Arc<Location>,
    extent: &'a Extent,
    urgency: Urgency,
}

impl Reader<'_> {
    async fn read(&self, position: usize, part: Range<u64>) -> Result<Bytes, Failure> {
        if self.extent.layout.data == 1 {
            return self.read_any_copy(part).await;
        }
        let doubted = self.doubt(position) > 0;
        if !doubted && let Ok(bytes) = self.read_alone(position, part.clone()).await {
            return Ok(bytes);
        }
        self.note_detour();
        match self.rebuild(position, part.clone()).await {
            Err(_) if doubted => self.read_alone(position, part).await,
            result => result,
        }
    }

    async fn read_any_copy(&self, part: Range<u64>) -> Result<Bytes, Failure> {
        for position in self.by_preference() {
            if let Ok(bytes) = self.read_alone(position, part.clone()).await {
                return Ok(bytes);
            }
            self.note_detour();
        }
        Err(Failure::Absent)
    }

    async fn read_alone(&self, position: usize, part: Range<u64>) -> Result<Bytes, Failure> {
        let len = part.end - part.start;
        let _room =
            if len > SMALL_BYTES { Some(self.node.fetching.reserve(len).await) } else { None };
        self.read_shard(position, part).await
    }

    async fn rebuild(&self, wanted: usize, part: Range<u64>) -> Result<Bytes, Failure> {
        let layout = self.extent.layout;
        let aligned = part.start - part.start % coding::SYMBOL_BYTES
            ..part.end.next_multiple_of(coding::SYMBOL_BYTES);
        let _room = self.room_to_decode(&aligned).await;
        let others = self.by_preference().into_iter().filter(|&position| position != wanted);
        let others = self.read_enough(others, &aligned).await?;
        self.node.count("degraded_read_bytes", part.end - part.start);
        let skip = (part.start - aligned.start) as usize;
        Ok(coding::rebuild(layout, &[wanted], &others)[0]
            .slice(skip..skip + (part.end - part.start) as usize))
    }

    /// All of a coded extent. Reading shard by shard would fetch the others again for each one
    /// that is missing.
    async fn read_stripes(&self, whole: &mut [u8]) -> Result<(), Failure> {
        let (data, shard_bytes) = (usize::from(self.extent.layout.data), self.extent.shard_bytes());
        let mut order = self.by_preference();
        order.sort_by_cached_key(|&position| (self.doubt(position), position >= data));
        for start in (0..shard_bytes).step_by(STRIPE_BYTES as usize) {
            let part = start..shard_bytes.min(start + STRIPE_BYTES);
            let _room = self.room_to_decode(&part).await;
            let mut parts = self.read_enough(order.iter().copied(), &part).await?;
            let missing: Vec<_> =
                (0..data).filter(|&wanted| parts.iter().all(|&(got, _)| got != wanted)).collect();
            if !missing.is_empty() {
                let rebuilt = coding::rebuild(self.extent.layout, &missing, &parts);
                parts.extend(missing.into_iter().zip(rebuilt));
            }
            // Parity and padding lie past the end.
            for (position, bytes) in parts {
                let at = whole.len().min(position * shard_bytes as usize + start as usize);
                let len = bytes.len().min(whole.len() - at);
                whole[at..at + len].copy_from_slice(&bytes[..len]);
            }
        }
        Ok(())
    }

    async fn room_to_decode(&self, part: &Range<u64>) -> Reservation {
        let shards = u64::from(self.extent.layout.data) + 1;
        self.node.fetching.reserve((part.end - part.start) * shards).await
    }

    /// The same part of as many shards as decoding takes: the first of `untried` that answer.
    async fn read_enough(
        &self,
        mut untried: impl Iterator<Item = usize>,
        part: &Range<u64>,
    ) -> Result<Vec<(usize, Bytes)>, Failure> {
        let needed = usize::from(self.extent.layout.data);
        let read = |position| async move {
            self.read_shard(position, part.clone()).await.map(|bytes| (position, bytes))
        };
        let mut reads: FuturesUnordered<_> = untried.by_ref().take(needed).map(read).collect();
        let mut parts = Vec::new();
        while let Some(result) = reads.next().await {
            match result {
                Ok(part) => parts.push(part),
                Err(failure) => reads.push(read(untried.next().ok_or(failure)?)),
            }
        }
        if parts.len() < needed { Err(Failure::Absent) } else { Ok(parts) }
    }

    async fn read_shard(&self, position: usize, part: Range<u64>) -> Result<Bytes, Failure> {
        let holder = self.holder(position).ok_or(Failure::Absent)?;
        let name = self.extent.layout.shard_name(self.extent.id, position);
        peer::read(self.node, holder, name, part, self.urgency).await
    }

    /// Whether every live holder answers, and too few of them still have their shards to give these
    /// `bytes` of the extent. A read that failed does not show that: they may just have come back.
    async fn finds_deleted(&self, bytes: &Range<u64>) -> bool {
        let start = self.extent.stored(bytes.clone()).start % self.extent.shard_bytes();
        let probes = (0..self.extent.holders.len()).filter_map(|position| {
            let holder = self.holder(position).filter(|&holder| is_alive(self.node, holder))?;
            Some(async move { (holder, self.read_shard(position, start..start + 1).await) })
        });
        let answers = BTreeMap::from_iter(join_all(Vec::from_iter(probes)).await);
        let has_shard = |holder| answers.get(&holder).is_some_and(Result::is_ok);
        answers.values().all(|answer| *answer != Err(Failure::Unresponsive))
            && first_unreadable(self.extent, bytes, has_shard).is_some()
    }

    /// The positions that have holders: the trusted first, this node before others, and the rest
    /// in an order that differs from reader to reader.
    fn by_preference(&self) -> Vec<usize> {
        let mut positions: Vec<_> = (0..self.extent.holders.len())
            .filter(|&position| self.holder(position).is_some())
            .collect();
        let turn = self.node.config.node.0 as usize % positions.len().max(1);
        positions.rotate_left(turn);
        positions.sort_by_cached_key(|&position| (self.doubt(position), !self.is_local(position)));
        positions
    }

    fn doubt(&self, position: usize) -> u8 {
        match self.holder(position) {
            Some(_) if self.is_local(position) => 0,
            Some(holder) if self.node.roster.serves(holder) => {
                self.node.roster.is_suspect(holder, self.node.host.now()).into()
            }
            _ => 2,
        }
    }

    fn holder(&self, position: usize) -> Option<NodeId> {
        self.extent.holders[position].map(|holder| holder.node)
    }

    fn is_local(&self, position: usize) -> bool {
        self.holder(position) == Some(self.node.config.node)
    }

    fn note_detour(&self) {
        if self.location.claim_refresh(self.node.host.now()) {
            let (node, location) = (self.node.clone(), self.location.clone());
            self.node.host.spawn(async move { drop(refresh(&node, &location).await) });
        }
    }
}
