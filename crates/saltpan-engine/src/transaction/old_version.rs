//! Making a pin on an old version safe. Whatever kept that version may let go at any moment, and the
//! leader collects by the reports that it has. Also checks the versions that only their holders may read.

use std::sync::atomic::Ordering;
use std::time::Duration;

use saltpan_proto::directory::{Command, Pin, Query};
use saltpan_proto::{Error, Result};
use tokio::time::sleep;

use crate::membership::Pinned;
use crate::node::{IN_ITS_TURN, Node};

/// A secured pin stays this long, so that a run of short reads of one version waits only once.
const LINGER_FOR: Duration = Duration::from_millis(500);

/// Afterwards, a version that the directory still has is kept for as long as the caller's own pins
/// on it, which it must have taken already. Gives `pins` back, unless others had secured the same.
pub(super) async fn secure(node: &Node, mut pins: Pinned) -> Result<Option<Pinned>> {
    if pins.is_covered() {
        return Ok(None);
    }
    let reported = async {
        let answer = node.pins.next_answer();
        node.lease.new_pins.notify_one();
        answer.await;
        // A collection that the leader had proposed by then may not have been applied yet.
        node.submit(Command::Barrier).await
    };
    let why = "the pool's leader does not answer; see `saltpan status`";
    node.control.wait_for(reported, IN_ITS_TURN).await.ok_or_else(|| Error::unavailable(why))??;
    pins.mark_secured();
    Ok(Some(pins))
}

/// Fails unless the user has this pin already, here or on another node. `Unavailable` while the leader cannot
/// tell. It learns that from the nodes' horizons, so the caller must hold no low watermark.
///
/// A crash loses this node's pins. So until its programs have returned, their claims are believed.
pub(super) async fn check_holds(node: &Node, pin: Pin, is_claim: bool) -> Result<()> {
    if node.pins.has_granted(pin) || (is_claim && node.lease.awaits_programs.load(Ordering::SeqCst))
    {
        return Ok(());
    }
    node.ask(Query::Holds(pin)).await.map(drop)
}

pub(super) fn linger(node: &Node, secured: Pinned) {
    node.host.spawn(async move {
        sleep(LINGER_FOR).await;
        drop(secured);
    });
}
