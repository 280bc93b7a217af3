//! Makes a node's new address outlast a power cut.
//!
//! A stopped pool knows addresses only from the views that [`crate::watermark`] saves in the background.
//! The log has the move, but cannot be applied before the voters have admitted each other.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use saltpan_proto::{Error, Result};
use saltpan_runtime::Lane;
use tokio::time::{Instant, sleep, timeout};

use crate::shared::Shared;
use crate::watermark::LONGEST_WAIT;
use crate::wire::{Call, Reply};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Has every voter that answers sync the membership that this node knows. They must be a quorum.
pub(crate) async fn save_on_voters(shared: &Shared, within: Duration) -> Result<()> {
    let (deadline, changed) = (Instant::now() + within, shared.view.lock().membership.changed);
    let mut saved = BTreeSet::new();
    while Instant::now() < deadline {
        let voters = shared.view.lock().voter_addresses();
        let calls = voters.iter().map(|to| {
            let request = shared.request(Call::SaveMembership(changed));
            timeout(2 * LONGEST_WAIT, shared.call(to, Lane::Control, request))
        });
        for reply in join_all(calls).await {
            if let Ok(Ok(Reply::Saved { by })) = reply {
                saved.insert(by);
            }
        }
        if shared.view.lock().voter_set.is_quorum(|node| saved.contains(&node)) {
            return Ok(());
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
    let why = "the address has changed, but too few voters have saved it to outlast a power cut; \
               see `saltpan status`, and run this again";
    Err(Error::unavailable(why))
}
