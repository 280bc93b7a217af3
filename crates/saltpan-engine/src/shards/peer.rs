//! What one engine asks of another, and the calling side of it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use saltpan_flash::StoreError;
use saltpan_proto::job::{JobQuery, JobRecord};
use saltpan_proto::share::Payer;
use saltpan_proto::status::NodeReport;
use saltpan_proto::{BLOCK_BYTES, Extent, Incarnation, Layout, NodeId, ShardKey, ShardName, TxnId};
use saltpan_runtime::{Caller, Destination, Lane, Message, Service};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::picking::Pick;
use super::referrals::Sharing;
pub(crate) use crate::calls::SMALL_BYTES;
use crate::membership::Issued;
use crate::membership::roll_call::Moment;
use crate::node::Node;

/// The network notices a silent peer sooner. This catches a live peer whose disk hangs.
pub(super) const DISK_WITHIN: Duration = Duration::from_secs(6);
/// How much is sent at a time of a shard that its sender or its holder cannot have in memory whole.
pub(super) const PART_BYTES: u64 = BLOCK_BYTES;

/// Whether a program is waiting for a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// It is.
    Demand,
    /// Not yet: prefetch, repair or compaction.
    Ahead,
}

/// Some bytes of a shard.
pub(super) type ShardPart = (ShardName, Range<u64>);

pub(super) enum ReadReply {
    /// One for each part.
    Parts(Vec<Result<Bytes, Failure>>),
    Referred(NodeId),
}

/// Each is sent after the id of the node that is meant, since another may have taken over its address.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// Asks for credit to send a shard. Answered by `Credit`, `Busy`, `InParts` or `Failed`.
    Offer { bytes: u64, payer: Payer },
    /// The body is the shard. Answered by `Stored` or `Failed`.
    Put { key: ShardKey, synced: bool, credit: Option<u64>, payer: Payer },
    /// Asks again for the acknowledgement of a shard. Answered as `Put` is.
    Confirm { key: ShardKey },
    /// Answered by `Parts` or `Failed`; with `sharing`, perhaps by `Referred`. It takes the `caller`'s share
    /// of the drives.
    Read { parts: Vec<ShardPart>, sharing: Option<Sharing>, caller: Caller },
    /// From the job that placed it, and that will never publish it. Answered by `Discarded`.
    Discard { key: ShardKey },
    /// Answered by `Report`.
    Report,
    /// Answered by `Jobs`.
    Jobs(JobQuery),
    /// Answered by `Issued`.
    Whose { txn: TxnId },
    /// Asks for credit to send one part of a shard. Answered by `Credit`, `Busy` or `Failed`.
    OfferPart,
    /// From a repair. The body is the part from `offset` on of a shard of `len` bytes; they come in order.
    /// Answered by `PartWritten` or `Failed`, and the last as `Put` is.
    PutPart { key: ShardKey, len: u64, offset: u64, credit: u64 },
    /// Answered by `Echo`, with the same bytes.
    Echo(Bytes),
    /// Asks for a new connection to be made to the caller, and closed again. Answered by `Dialled`.
    DialBack { caller: NodeId, address: String },
    /// From a repair. Answered with the new holder's answer to a `Put`.
    Forward(Forward),
    /// From a writer that has lost a holder. Answered by `Remade` or `Failed`.
    Remake(Remake),
    /// Answered by `Picked` or `Failed`. It takes the `caller`'s share of the drives.
    Pick { picks: Vec<Pick>, caller: Caller },
    /// From a node that cannot reach the `holder` itself. Answered with that one's answer to a `Confirm`.
    ConfirmAt { holder: NodeId, key: ShardKey },
}

impl Request {
    fn to(&self, peer: NodeId, body: Bytes) -> Message {
        Message::with_body(&(peer, self), body)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Reply {
    Credit(u64),
    /// There is a queue, and it is moving. Ask again.
    Busy,
    /// The shard is on flash, says the holder in this incarnation.
    Stored {
        incarnation: Incarnation,
        full_percent: u8,
        /// How long its flash took.
        flash_time: Duration,
    },
    /// How each read went. The bytes of those that went well are in the body, end to end.
    Parts(Vec<Result<(), Failure>>),
    /// Enough readers have been served that block here. Get it from this one.
    Referred(NodeId),
    Report(NodeReport),
    Jobs(Vec<JobRecord>),
    Failed(Failure),
    Issued(Issued),
    Discarded,
    /// The shard is too large to come whole.
    InParts,
    PartWritten,
    Echo(Bytes),
    Dialled(Dialled),
    /// How each target answered its put.
    Remade(Vec<Result<Incarnation, Failure>>),
    /// The body has the bytes of all picks, end to end.
    Picked,
}

/// Asks a node to put its shard of this name and length on another, under `key`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Forward {
    pub key: ShardKey,
    pub len: u64,
    pub to: NodeId,
    pub synced: bool,
}

/// Asks a node to read an `extent`, and to put some of its shards in a `layout` on other nodes, for a `job`.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Remake {
    pub extent: Extent,
    pub layout: Layout,
    /// Each with its position in that layout.
    pub targets: Vec<(usize, NodeId)>,
    pub job: TxnId,
    pub payer: Payer,
}

/// How it went to dial a node that asked for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Dialled {
    Reached,
    /// It could not be dialled, though another node could.
    Failed,
    CannotTell,
}

/// Why a holder is of no use just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Failure {
    /// It does not answer, is not in service, or its disk fails.
    Unresponsive,
    Full,
    /// The payer has too much there that is not committed.
    OverShare,
    /// It does not have a good copy of that shard.
    Absent,
    /// `OverShare` by the payer's quota, so that no more room would help.
    OverQuota,
    /// All its drives have failed, so for new shards it is as good as down.
    NoDrive,
}

impl Failure {
    pub fn lacks_room(self) -> bool {
        matches!(self, Self::Full | Self::OverShare | Self::OverQuota)
    }
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Absent | StoreError::Damaged => Self::Absent,
            StoreError::Full => Self::Full,
            StoreError::Io(error) => {
                tracing::warn!(%error, "the flash failed");
                Self::Unresponsive
            }
        }
    }
}

/// Puts a shard on a node's flash, and gives the incarnation in which it was acknowledged.
pub(super) async fn put(
    node: &Node,
    holder: NodeId,
    key: ShardKey,
    shard: Bytes,
    synced: bool,
    payer: Payer,
) -> Result<Incarnation, Failure> {
    let bytes = shard.len() as u64;
    let _sending = (bytes > SMALL_BYTES).then(|| node.roster.note_sending(holder));
    let (lane, credit) = if bytes <= SMALL_BYTES {
        (Lane::Urgent, None)
    } else {
        let offer = Request::Offer { bytes, payer };
        match node.timed("shard_credit_wait_us", wait_for_credit(node, holder, &offer)).await? {
            Some(credit) => (Lane::Write, Some(credit)),
            None => return Box::pin(put_in_parts(node, holder, key, shard)).await,
        }
    };
    let put = Request::Put { key, synced, credit, payer }.to(holder, shard);
    node.count("shards_sent", 1);
    let (started, sent_at) = (node.host.now(), node.roster.roll_call.now());
    let (reply, _) = call_into(node, holder, lane, put, None).await?;
    let took = node.host.now() - started;
    node.count("shard_put_us", took.as_micros() as u64);
    if let Reply::Stored { flash_time, .. } = reply
        && lane == Lane::Write
        && holder != node.config.node
    {
        node.cache_policy.lock().handle_transfer(took.saturating_sub(flash_time));
    }
    acknowledgement(node, (holder, sent_at), bytes, reply)
}

async fn put_in_parts(
    node: &Node,
    holder: NodeId,
    key: ShardKey,
    mut rest: Bytes,
) -> Result<Incarnation, Failure> {
    let len = rest.len() as u64;
    loop {
        let offset = len - rest.len() as u64;
        let part = rest.split_to(rest.len().min(PART_BYTES as usize));
        if let Some(incarnation) = put_part(node, holder, (key, len), offset, part).await? {
            return Ok(incarnation);
        }
    }
}

/// Sends the next part of a repair's shard of `len` bytes. The last is acknowledged as a [`put`] is.
pub(super) async fn put_part(
    node: &Node,
    holder: NodeId,
    (key, len): (ShardKey, u64),
    offset: u64,
    part: Bytes,
) -> Result<Option<Incarnation>, Failure> {
    let is_last = offset + part.len() as u64 == len;
    let credit = wait_for_credit(node, holder, &Request::OfferPart).await?;
    let credit = credit.ok_or(Failure::Unresponsive)?;
    node.count("shards_sent", u64::from(offset == 0));
    let put = Request::PutPart { key, len, offset, credit }.to(holder, part);
    let sent_at = node.roster.roll_call.now();
    match call_into(node, holder, Lane::Write, put, None).await?.0 {
        reply if is_last => acknowledgement(node, (holder, sent_at), len, reply).map(Some),
        Reply::PartWritten => Ok(None),
        _ => Err(Failure::Unresponsive),
    }
}

/// Gives `None` if the holder takes a shard of that size only in parts.
async fn wait_for_credit(
    node: &Node,
    holder: NodeId,
    offer: &Request,
) -> Result<Option<u64>, Failure> {
    loop {
        match call(node, holder, Lane::Urgent, offer).await?.0 {
            Reply::Credit(credit) => return Ok(Some(credit)),
            Reply::InParts => return Ok(None),
            Reply::Busy => {}
            _ => return Err(Failure::Unresponsive),
        }
    }
}

/// Gives `holder` a shard of `len` bytes that is on this node's flash, unless it has it already.
pub(crate) async fn hand_over(
    node: &Node,
    holder: NodeId,
    key: ShardKey,
    len: u64,
) -> Result<(), Failure> {
    match confirm(node, holder, key).await {
        Err(Failure::Absent) => {}
        answer => return answer.map(drop),
    }
    for offset in (0..len).step_by(PART_BYTES as usize) {
        let _room = node.outbox.reserve(Payer::Repair, PART_BYTES).await;
        let bytes = offset..len.min(offset + PART_BYTES);
        let part = read(node, node.config.node, key.name, bytes, Urgency::Ahead).await?;
        if len <= PART_BYTES {
            put(node, holder, key, part, true, Payer::Repair).await?;
        } else {
            put_part(node, holder, (key, len), offset, part).await?;
        }
    }
    Ok(())
}

/// The incarnation in which a node now vouches for a shard.
pub(crate) async fn confirm(
    node: &Node,
    holder: NodeId,
    key: ShardKey,
) -> Result<Incarnation, Failure> {
    let sent_at = node.roster.roll_call.now();
    let (reply, _) = call(node, holder, Lane::Urgent, &Request::Confirm { key }).await?;
    acknowledgement(node, (holder, sent_at), 0, reply)
}

/// As [`confirm`], but `via` another node.
pub(crate) async fn confirm_via(
    node: &Node,
    via: NodeId,
    holder: NodeId,
    key: ShardKey,
) -> Option<Incarnation> {
    let sent_at = node.roster.roll_call.now();
    let reply = probe(node, via, &Request::ConfirmAt { holder, key }).await?;
    acknowledgement(node, (holder, sent_at), 0, reply).ok()
}

/// `bytes` is how much the holder has newly taken.
fn acknowledgement(
    node: &Node,
    (holder, sent_at): (NodeId, Moment),
    bytes: u64,
    reply: Reply,
) -> Result<Incarnation, Failure> {
    let Reply::Stored { incarnation, full_percent, .. } = reply else {
        return Err(Failure::Unresponsive);
    };
    node.roster.roll_call.note_answer(holder, sent_at, incarnation);
    node.roster.note_stored(holder, bytes, full_percent, node.host.now());
    Ok(incarnation)
}

/// Part of a shard, checked by its holder.
pub(crate) async fn read(
    node: &Node,
    holder: NodeId,
    name: ShardName,
    bytes: Range<u64>,
    urgency: Urgency,
) -> Result<Bytes, Failure> {
    match read_many(node, holder, (vec![(name, bytes)], None), urgency, None).await {
        ReadReply::Parts(mut reads) => reads.pop().unwrap_or(Err(Failure::Unresponsive)),
        ReadReply::Referred(_) => Err(Failure::Unresponsive),
    }
}

/// Several parts of one holder's shards, in one request. A lone part that has gone `into` a
/// destination comes back empty.
pub(super) async fn read_many(
    node: &Node,
    holder: NodeId,
    (parts, into): (Vec<ShardPart>, Option<Arc<dyn Destination>>),
    urgency: Urgency,
    sharing: Option<Sharing>,
) -> ReadReply {
    let lens: Vec<_> = parts.iter().map(|(_, bytes)| (bytes.end - bytes.start) as usize).collect();
    let bytes = lens.iter().sum::<usize>() as u64;
    node.count("read_requested_bytes", bytes);
    let failed = |failure| ReadReply::Parts(vec![Err(failure); lens.len()]);
    if holder == node.config.node {
        // Not through the holder's side, whose budget must never wait on this node's own readers.
        let reads = timeout(DISK_WITHIN, read_own(node, parts));
        let reads = node.roster.slow_nodes.unless_found(holder, reads).await.and_then(Result::ok);
        return reads.map_or_else(|| failed(Failure::Unresponsive), ReadReply::Parts);
    }
    let is_small = bytes <= SMALL_BYTES;
    let lane = if is_small && urgency == Urgency::Demand { Lane::Urgent } else { Lane::Read };
    node.count("read_requests_sent", 1);
    let started = node.host.now();
    let request = Request::Read { parts, sharing, caller: Caller::of_this_task() };
    let (request, has_destination) = (request.to(holder, Bytes::new()), into.is_some());
    match call_into(node, holder, lane, request, into).await {
        Ok((Reply::Parts(results), mut body)) if results.len() == lens.len() => {
            if !is_small {
                node.cache_policy.lock().handle_remote_read(node.host.now() - started, bytes);
            }
            if results.contains(&Err(Failure::Unresponsive)) {
                node.roster.suspect(holder, node.host.now());
            }
            if has_destination && body.is_empty() {
                return ReadReply::Parts(vec![results[0].map(|()| body)]);
            }
            let mut take =
                |len| (len <= body.len()).then(|| body.split_to(len)).ok_or(Failure::Unresponsive);
            let reads =
                results.into_iter().zip(&lens).map(|(result, &len)| take(result.map(|()| len)?));
            ReadReply::Parts(reads.collect())
        }
        Ok((Reply::Referred(source), _)) if sharing.is_some() => ReadReply::Referred(source),
        Ok(_) => failed(Failure::Unresponsive),
        Err(failure) => failed(failure),
    }
}

/// Has another node pick runs out of its frames.
pub(super) async fn pick(node: &Node, holder: NodeId, picks: Vec<Pick>) -> Result<Bytes, Failure> {
    node.count("read_requests_sent", 1);
    let request = Request::Pick { picks, caller: Caller::of_this_task() };
    match call(node, holder, Lane::Read, &request).await? {
        (Reply::Picked, bytes) => Ok(bytes),
        _ => Err(Failure::Unresponsive),
    }
}

/// Parts of the shards on this node's own flash.
pub(super) async fn read_own(node: &Node, parts: Vec<ShardPart>) -> Vec<Result<Bytes, Failure>> {
    let (bytes, started) = (parts.iter().map(|(_, it)| it.end - it.start).sum(), node.host.now());
    let reads = join_all(parts.into_iter().map(|(name, it)| node.store.read(name, it))).await;
    if bytes > SMALL_BYTES {
        node.cache_policy.lock().handle_local_read(node.host.now() - started, bytes);
    }
    reads.into_iter().map(|read| read.map_err(Failure::from)).collect()
}

/// Frees a shard early. If this is lost, the directory has it collected later.
pub(crate) fn discard(node: &Node, holder: NodeId, key: ShardKey) {
    if holder == node.config.node {
        node.delete_shard(key);
    } else if let Some(address) = node.roster.address(holder) {
        node.network.send(
            &address,
            Service::Engine,
            Request::Discard { key }.to(holder, Bytes::new()),
        );
    }
}

/// As [`discard`]. Once it has succeeded, the shard may be put there again.
pub(super) async fn discard_and_wait(
    node: &Node,
    holder: NodeId,
    key: ShardKey,
) -> Result<(), Failure> {
    call(node, holder, Lane::Urgent, &Request::Discard { key }).await.map(drop)
}

/// What a node says of itself.
/// It waits for a slow peer too, and a late report is not held against that.
pub(crate) async fn report(node: &Node, peer: NodeId) -> Option<NodeReport> {
    match probe(node, peer, &Request::Report).await {
        Some(Reply::Report(report)) => Some(report),
        _ => None,
    }
}

pub(crate) async fn jobs(node: &Node, peer: NodeId, query: JobQuery) -> Vec<JobRecord> {
    match call(node, peer, Lane::Read, &Request::Jobs(query)).await {
        Ok((Reply::Jobs(jobs), _)) => jobs,
        _ => Vec::new(),
    }
}

/// What a transaction's own node says of its id.
pub(crate) async fn whose(node: &Node, txn: TxnId) -> Option<Issued> {
    match call(node, txn.node, Lane::Urgent, &Request::Whose { txn }).await {
        Ok((Reply::Issued(issued), _)) => Some(issued),
        _ => None,
    }
}

/// Sends a peer some bytes, and says whether they came back. It waits for a slow peer too.
pub(crate) async fn echo(node: &Node, peer: NodeId, padding: Bytes) -> bool {
    node.count("echo_sent_bytes", padding.len() as u64);
    matches!(probe(node, peer, &Request::Echo(padding)).await, Some(Reply::Echo(_)))
}

/// Has a peer dial this node.
pub(crate) async fn dial_back(node: &Node, peer: NodeId) -> Dialled {
    let (caller, address) = (node.config.node, node.config.address.clone());
    match probe(node, peer, &Request::DialBack { caller, address }).await {
        Some(Reply::Dialled(dialled)) => dialled,
        _ => Dialled::CannotTell,
    }
}

/// Has `source` send a shard on. The caller cannot tell which of the two nodes a failure is due to.
pub(super) async fn forward(node: &Node, source: NodeId, order: Forward) -> Option<Incarnation> {
    let sent_at = node.roster.roll_call.now();
    let reply = probe(node, source, &Request::Forward(order)).await?;
    acknowledgement(node, (order.to, sent_at), order.len, reply).ok()
}

/// Has `maker` carry out an order, and gives each target's answer. With none, any of them may be to blame.
pub(super) async fn remake(
    node: &Node,
    maker: NodeId,
    order: Remake,
) -> Vec<Result<Incarnation, Failure>> {
    let (targets, sent_at) = (order.targets.clone(), node.roster.roll_call.now());
    let Some(Reply::Remade(answers)) = probe(node, maker, &Request::Remake(order)).await else {
        return Vec::new();
    };
    for ((_, holder), answer) in targets.into_iter().zip(&answers) {
        answer.iter().for_each(|&it| node.roster.roll_call.note_answer(holder, sent_at, it));
    }
    answers
}

/// A call whose time and outcome are not held against the peer.
async fn probe(node: &Node, peer: NodeId, request: &Request) -> Option<Reply> {
    let address = address_of(node, peer)?;
    let call =
        node.network.call(&address, Lane::Urgent, Service::Engine, request.to(peer, Bytes::new()));
    timeout(DISK_WITHIN, call).await.ok()?.ok()?.decode().ok()
}

/// Counts as a wait for a peer, for as long as it lives.
struct Waiting<'a>(&'a Node, NodeId);

impl<'a> Waiting<'a> {
    fn begin(node: &'a Node, peer: NodeId) -> Self {
        node.roster.waits.lock().handle_call(node.host.now(), peer);
        Self(node, peer)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.roster.waits.lock().handle_end(self.0.host.now(), self.1);
    }
}

fn address_of(node: &Node, peer: NodeId) -> Option<String> {
    if peer == node.config.node {
        Some(node.config.address.clone())
    } else {
        node.roster.address(peer)
    }
}

fn call(
    node: &Node,
    peer: NodeId,
    lane: Lane,
    request: &Request,
) -> impl Future<Output = Result<(Reply, Bytes), Failure>> {
    call_into(node, peer, lane, request.to(peer, Bytes::new()), None)
}

async fn call_into(
    node: &Node,
    peer: NodeId,
    lane: Lane,
    request: Message,
    into: Option<Arc<dyn Destination>>,
) -> Result<(Reply, Bytes), Failure> {
    let address = address_of(node, peer).ok_or(Failure::Unresponsive)?;
    let _waiting = (peer != node.config.node).then(|| Waiting::begin(node, peer));
    let answer = match into {
        Some(into) => node.network.call_into(&address, lane, Service::Engine, request, into),
        None => node.network.call(&address, lane, Service::Engine, request),
    };
    let answer = timeout(DISK_WITHIN, answer);
    let answer = node.roster.slow_nodes.unless_found(peer, answer).await;
    let answer = answer.ok_or(Failure::Unresponsive)?;
    if matches!(answer, Ok(Err(_))) {
        node.roster.note_unreachable(peer, node.host.now());
    }
    let decoded =
        answer.ok().and_then(Result::ok).and_then(|reply| Some((reply.decode().ok()?, reply.body)));
    match decoded {
        None | Some((Reply::Failed(Failure::Unresponsive), _)) => {
            node.roster.suspect(peer, node.host.now());
            Err(Failure::Unresponsive)
        }
        Some((Reply::Failed(Failure::NoDrive), _)) => {
            node.roster.note_no_drive(peer, node.host.now());
            Err(Failure::NoDrive)
        }
        Some((Reply::Failed(failure), _)) => Err(failure),
        Some(answer) => Ok(answer),
    }
}
