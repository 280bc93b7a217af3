//! A writer that cannot reach the bytes that it reads must not keep others from its range.
//!
//! Its node may still reach the directory, and so keep its lease. The read goes on trying, since a
//! failure would kill a program with an open view; the transaction is refused meanwhile.

use std::time::Duration;

use tokio::time::sleep;

use super::plan::{Origin, Plan};
use crate::membership::Job;
use crate::node::Node;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Long enough for the reader to learn that repair has moved an extent, or a link is back.
const LOOKS_IN_A_ROW: u32 = 6;

/// Watches over a wait for the bytes of `plan`. Never returns.
pub(super) async fn surrender_if_cut_off<T>(node: &Node, job: &Job, plan: &Plan) -> T {
    let mut looks = 0;
    while looks < LOOKS_IN_A_ROW {
        sleep(LOOK_EVERY).await;
        looks = if is_out_of_reach(node, plan) { looks + 1 } else { 0 };
    }
    job.surrender();
    std::future::pending().await
}

/// Two losses never make this true, except of a scratch array.
fn is_out_of_reach(node: &Node, plan: &Plan) -> bool {
    let (roster, now) = (&node.roster, node.host.now());
    let answers = |holder| roster.serves(holder) && !roster.is_unreachable(holder, now);
    plan.parts.iter().any(|part| {
        let extent = match &part.origin {
            Origin::Committed(location) => Some(location.extent()),
            Origin::Own(fresh) => fresh.placed().map(|placed| placed.extent.into()),
        };
        extent.is_some_and(|extent| !extent.unreadable(answers).is_empty())
    })
}
