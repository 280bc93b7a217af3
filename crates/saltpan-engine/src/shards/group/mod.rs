//! Parity groups: several writers' extents stay whole where they were written, and two other nodes
//! keep Reed–Solomon parity over them all.
//!
//! A writer offers a full extent to its copyset's [`matchmaker`], who picks the other members and the
//! parity nodes. The first of those, the [`encoder`], reads every member from its writer's memory,
//! has all the shards synced, and seals the group in the directory. If any step fails or takes too
//! long, each [`member`] is protected by itself, as if it had never been offered.

mod encoder;
mod matcher;
mod matchmaker;
pub(crate) mod member;
pub(crate) mod state;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use saltpan_proto::share::Payer;
use saltpan_proto::{ExtentId, NodeId, ShardKey, TxnId};
use saltpan_runtime::{Lane, Message};
use serde::{Deserialize, Serialize};

use self::state::{Alone, Offer, PARITIES};
use super::peer::{self, Failure};
use super::placement::Candidates;
use super::{Load, Placed, holder};
use crate::node::Node;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// To the matchmaker: this node is writing, and may have an extent for a group. Answered by
    /// `Matched`.
    Match { node: NodeId, payer: Payer, load: Load, member_bytes: u64, offer: Option<Offer> },
    /// To the matchmaker: an end call is waiting for this transaction's extents. Not answered.
    Hurry { txn: TxnId, payer: Payer },
    /// To the encoder, which keeps the first parity. Answered by `Encoded`.
    Encode { payer: Payer, offers: Vec<Offer>, second_parity: NodeId },
    /// To a member's node: sync the extent on its own flash. Answered as a put is.
    Keep { extent: ExtentId, key: ShardKey, payer: Payer },
    /// To a member's node: these stored bytes of the extent. Answered by `Fetched`.
    Fetch { extent: ExtentId, bytes: Range<u64> },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Matched {
        outcome: Result<Placed, Alone>,
        has_company: bool,
    },
    Encoded(Result<Sealed, Alone>),
    /// The bytes are in the body.
    Fetched,
}

/// A group that the directory has listed.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Sealed {
    members: Vec<Placed>,
    /// How busy and how full each holder said it was.
    loads: Vec<(NodeId, Load)>,
}

impl Alone {
    fn after(node: NodeId, failure: Failure) -> Self {
        if failure == Failure::Unresponsive { Self::Silent(node) } else { Self::NoGroup }
    }
}

pub(super) async fn answer(node: &Arc<Node>, request: Request) -> Result<Message, Failure> {
    let reply = match request {
        Request::Match { node: writer, payer, load, member_bytes, offer } => {
            node.roster.note_load(writer, load);
            peer::Reply::Group(
                matchmaker::find_group(node, writer, payer, member_bytes, offer).await,
            )
        }
        Request::Hurry { txn, payer } => {
            matchmaker::hurry(node, txn, payer);
            return Ok(Message::default());
        }
        Request::Encode { payer, offers, second_parity } => {
            let encoded = encoder::encode(node, payer, offers, second_parity).await;
            peer::Reply::Group(Reply::Encoded(encoded))
        }
        Request::Keep { extent, key, payer } => {
            holder::put(
                node,
                key,
                node.grouping.offers.bytes(extent).ok_or(Failure::Absent)?,
                true,
                payer,
            )
            .await?
        }
        Request::Fetch { extent, bytes } => {
            let whole = node.grouping.offers.bytes(extent).ok_or(Failure::Absent)?;
            let part =
                whole.get(bytes.start as usize..bytes.end as usize).ok_or(Failure::Absent)?;
            return Ok(Message::with_body(
                &peer::Reply::Group(Reply::Fetched),
                whole.slice_ref(part),
            ));
        }
    };
    Ok(Message::new(&reply))
}

/// An extent that is filled to `member_bytes` ends with a whole frame and its index.
fn longest_member_bytes(member_bytes: u64) -> u64 {
    (member_bytes + member_bytes / 4).next_multiple_of(saltpan_proto::PAGE_BYTES)
}

async fn call(
    node: &Node,
    to: NodeId,
    lane: Lane,
    request: Request,
) -> Result<(peer::Reply, Bytes), Alone> {
    let answer = peer::call(node, to, lane, Message::new(&peer::Request::Group(request))).await;
    answer.map_err(|failure| Alone::after(to, failure))
}

/// The nodes among which this one's groups for `payer` are made, less those that cannot take a shard
/// now, and whether `writer` is too full to be a member. The first of them is the matchmaker.
fn copyset(node: &Node, payer: Payer, writer: NodeId) -> (Vec<NodeId>, bool) {
    let membership = node.roster.membership();
    let candidates = Candidates {
        membership: &membership,
        rings: &node.roster.rings(&membership),
        avoid: &node.roster.suspects(node.host.now()),
        load: &|id| node.roster.load(id),
        turn: 0,
    };
    // Writers can meet only if they agree on the ring.
    let ring = if let Payer::User(uid) = payer { uid.into() } else { 0 };
    let width = usize::from(node.config.data_shards) + PARITIES;
    let copyset = candidates.copyset(node.config.node, ring, width);
    let is_overfull = candidates.is_overfull(writer, &copyset);
    (copyset, is_overfull)
}
