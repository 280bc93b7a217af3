//! `saltpan rebuild-directory --accept`, on the node that was asked. It takes the operator's word to
//! the node that waits for that [acceptance](crate::acceptance).

use std::collections::BTreeSet;
use std::time::Duration;

use saltpan_proto::recovery::Accepted;
use saltpan_proto::{Error, NodeId, Result};
use saltpan_runtime::Lane;
use tokio::time::{Instant, sleep, timeout};

use crate::calls::{GRACE_PERIOD, POLL_TIMEOUT, poll_all};
use crate::client::await_directory;
use crate::shared::Shared;
use crate::wire::{Call, Reply};

const REBUILT_WITHIN: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(200);

/// Returns once the directory answers, or the word is refused.
pub(crate) async fn accept(shared: &Shared, destroyed: BTreeSet<NodeId>) -> Result<Accepted> {
    let epoch = || shared.view.lock().committed.epoch();
    let (old_epoch, mut is_taken) = (epoch(), false);
    let answer = tokio::select! {
        biased;
        answer = await_directory(shared, REBUILT_WITHIN) => answer,
        refusal = keep_offering(shared, destroyed, &mut is_taken) => return Err(refusal),
    };
    answer?;
    Ok(if is_taken && epoch() > old_epoch { Accepted::Rebuilt } else { Accepted::NotNeeded })
}

/// Repeats the word, since the node that is to be rebuilt may still be starting. Returns only to refuse.
async fn keep_offering(shared: &Shared, destroyed: BTreeSet<NodeId>, is_taken: &mut bool) -> Error {
    let (offer, started) = (Call::AcceptRebuild(destroyed), Instant::now());
    let offer = shared.request(offer);
    loop {
        let reports = poll_all(shared, &shared.all_addresses()).await;
        let rebuilding = Vec::from_iter(reports.into_values().filter(|it| it.is_rebuilding));
        if rebuilding.is_empty() && !*is_taken && started.elapsed() >= GRACE_PERIOD {
            return Error::unavailable(
                "no node that answers waits to rebuild the directory; see `saltpan status` on the \
                 machine where the rebuild was ordered",
            );
        }
        for report in rebuilding {
            let call = shared.call(&report.sender.address, Lane::Control, offer.clone());
            match timeout(POLL_TIMEOUT, call).await {
                Ok(Ok(Reply::Received)) => *is_taken = true,
                Ok(Ok(Reply::Applied(Err(refusal)))) => return refusal,
                _ => {}
            }
        }
        sleep(PAUSE).await;
    }
}
