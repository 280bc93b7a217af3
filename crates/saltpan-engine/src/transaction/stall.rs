//! A writer that cannot reach the bytes that it reads must not keep others from its range.
//!
//! Its node may still reach the directory, and so keep its lease. The read goes on trying, since a
//! failure would kill a program with an open view; the transaction is refused meanwhile.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use saltpan_proto::Extent;
use tokio::time::{sleep, timeout};

use super::plan::{Origin, Plan};
use crate::membership::Job;
use crate::node::Node;
use crate::shards::{Location, peer, refresh};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Long enough for the reader to learn that repair has moved an extent, or a link is back.
const LOOKS_IN_A_ROW: u32 = 6;
const CALL_HOLDERS_AFTER: Duration = Duration::from_secs(1);
const REFRESH_WITHIN: Duration = Duration::from_secs(1);
const REFRESHED_AT_ONCE: usize = 16;

/// Watches over a wait for the bytes of `plan`. Never returns.
pub(super) async fn surrender_if_cut_off<T>(node: &Node, job: &Job, plan: &Plan) -> T {
    let watch = async {
        let mut looks = 0;
        while looks < LOOKS_IN_A_ROW {
            sleep(LOOK_EVERY).await;
            if looks + 1 == LOOKS_IN_A_ROW {
                let _ = timeout(REFRESH_WITHIN, refresh_locations(node, plan)).await;
            }
            looks = if is_out_of_reach(node, plan) { looks + 1 } else { 0 };
        }
        job.surrender();
    };
    futures::join!(watch, call_holders(node, plan));
    std::future::pending().await
}

/// The reader tries the copies in turn, and would take two seconds to find each one silent.
async fn call_holders(node: &Node, plan: &Plan) {
    sleep(CALL_HOLDERS_AFTER).await;
    let mut holders = BTreeSet::new();
    extents_of(plan).for_each(|extent| holders.extend(extent.shards().map(|(holder, _)| holder)));
    join_all(holders.into_iter().map(|holder| peer::report(node, holder))).await;
}

/// The bytes may have left holders that were then drained and switched off.
async fn refresh_locations(node: &Node, plan: &Plan) {
    let of_tiles = plan.tiles.iter().filter_map(|part| part.location.clone());
    let of_runs = plan.parts.iter().filter_map(|part| match &part.origin {
        Origin::Committed(location) => Some(location.clone()),
        Origin::Own(_) | Origin::Unsaved(_) => None,
    });
    let locations: Vec<_> = of_tiles.chain(of_runs).collect();
    let refresh_one = |location: Arc<Location>| async move {
        if is_unreadable(node, &location.extent()) {
            drop(refresh(node, &location).await);
        }
    };
    stream::iter(locations).for_each_concurrent(REFRESHED_AT_ONCE, refresh_one).await;
}

/// Two losses never make this true, except of a scratch array.
fn is_out_of_reach(node: &Node, plan: &Plan) -> bool {
    extents_of(plan).any(|extent| is_unreadable(node, &extent))
}

fn is_unreadable(node: &Node, extent: &Extent) -> bool {
    let (roster, now) = (&node.roster, node.host.now());
    let answers = |holder| roster.serves(holder) && !roster.is_unreachable(holder, now);
    !extent.unreadable(answers).is_empty()
}

fn extents_of(plan: &Plan) -> impl Iterator<Item = Arc<Extent>> {
    let of_tiles = plan.tiles.iter().filter_map(|part| Some(part.location.as_ref()?.extent()));
    of_tiles.chain(plan.parts.iter().filter_map(|part| match &part.origin {
        Origin::Committed(location) => Some(location.extent()),
        Origin::Own(extent) => extent.placed().map(|placed| placed.extent.into()),
        Origin::Unsaved(_) => None,
    }))
}
