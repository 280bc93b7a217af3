//! A writer's part in a parity group: offering an extent, and letting go of one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use saltpan_proto::directory::Command;
use saltpan_proto::share::Payer;
use saltpan_proto::{Extent, ExtentId, TxnId};
use saltpan_runtime::{Lane, Message, Service};
use tokio::time::sleep;

use super::{Alone, Offer, Reply, Request, call, copyset, longest_member_bytes};
use crate::config::LayoutPolicy;
use crate::node::Node;
use crate::shards::peer;
use crate::shards::{Placed, holder};

/// Extents that are overwritten within this time are released by one command,
const RELEASE_AFTER: Duration = Duration::from_millis(100);
/// up to this many.
const MAX_RELEASED_AT_ONCE: usize = 256;

/// Whether extents of this size are worth offering. A short member would make its group's parity no
/// shorter.
pub(crate) fn is_worth_offering(node: &Node, stored_bytes: u64) -> bool {
    let config = &node.config;
    config.layout == LayoutPolicy::Auto
        && config.data_shards > 1
        && 2 * stored_bytes >= config.member_bytes()
}

/// Tries to protect a new extent in a group. The future must be run to its end.
pub(crate) async fn offer(
    node: &Node,
    txn: TxnId,
    payer: Payer,
    extent: &Extent,
    bytes: &Bytes,
) -> Option<Placed> {
    let (offers, own) = (&node.grouping.offers, node.config.node);
    let matchmaker = *copyset(node, payer, own).0.first()?;
    // An extent that was planned for a stripe is too long, and only tells that this node is writing.
    let member_bytes = node.config.member_bytes();
    let fits = extent.stored_len() <= longest_member_bytes(member_bytes);
    let offer = fits.then(|| Offer { txn, extent: extent.clone() });
    offers.bytes.lock().insert(extent.id, (txn, bytes.clone()));
    let request =
        Request::Match { node: own, payer, load: holder::own_load(node), member_bytes, offer };
    let answer = call(node, matchmaker, Lane::Urgent, request).await;
    offers.bytes.lock().remove(&extent.id);
    let Ok((peer::Reply::Group(Reply::Matched { outcome, has_company }), _)) = answer else {
        return None;
    };
    offers.set_company(payer, has_company);
    match outcome {
        Ok(placed) => {
            node.count("grouped_bytes", extent.stored_len());
            Some(placed)
        }
        Err(Alone::Silent(silent)) if silent != own => {
            node.roster.suspect(silent, node.host.now());
            None
        }
        Err(_) => None,
    }
}

/// Ends the wait of a transaction's extents for partners. If this is lost, they wait a little longer.
pub(crate) fn hurry(node: &Node, txn: TxnId, payer: Payer) {
    let has_offers = node.grouping.offers.bytes.lock().values().any(|&(writer, _)| writer == txn);
    if has_offers
        && let Some(&matchmaker) = copyset(node, payer, node.config.node).0.first()
        && let Some(address) = node.roster.address(matchmaker)
    {
        let hurry = peer::Request::Group(Request::Hurry { txn, payer });
        node.network.send(&address, Service::Engine, Message::new(&hurry));
    }
}

/// Tells the directory, soon, that an extent which it may hold for `txn` is no longer needed. If that
/// is lost, the extent is kept until the transaction is over.
pub(crate) fn release(node: &Arc<Node>, txn: TxnId, extent: ExtentId) {
    let mut overwritten = node.grouping.offers.overwritten.lock();
    let extents = overwritten.entry(txn).or_default();
    extents.push(extent);
    if extents.len() == 1 {
        node.host.spawn(release_later(node.clone(), txn));
    }
}

async fn release_later(node: Arc<Node>, txn: TxnId) {
    sleep(RELEASE_AFTER).await;
    let extents = node.grouping.offers.overwritten.lock().remove(&txn).unwrap_or_default();
    for extents in extents.chunks(MAX_RELEASED_AT_ONCE) {
        let _ = node.submit(Command::Release { txn, extents: extents.to_vec() }).await;
    }
}
