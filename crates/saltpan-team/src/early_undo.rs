//! Under `saltpan run`, files are put back before a restart's ranks run anything, since a rank's script
//! may need one before the team forms.
//!
//! Rank 0 does it, and the others wait. The log stays, and is rolled back once more when the team has
//! formed: a rank of the last attempt may have written on another machine until then.

use std::time::{Duration, Instant};

use saltpan_client::guard::exempt;
use saltpan_client::{Expected, Pool, Reason, Result, Revision, Transaction};

use crate::checkpoint::Checkpoint;
use crate::environment::{self, Keeping, Origin};
use crate::fence::Fence;
use crate::record::Plan;
use crate::undo::{self, UndoLogs};

/// After this a rank starts all the same, and waits where the team forms.
const WAIT_LIMIT: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// For a rank that is about to run its command. `connect` reaches its node.
pub fn undo_before_start(connect: impl FnOnce() -> Result<Pool>) -> Result<()> {
    let Ok(Origin { rank, keeping: Keeping::Launcher { fence, team }, .. }) =
        Origin::of_this_process()
    else {
        return Ok(());
    };
    let logs = UndoLogs::new(undo::base(), fence.pool, fence.record, Plan::attempt_of(&team));
    let attempt = fence.version.0;
    if !fence.is_restart || !environment::may_restart() || logs.unseen_by(attempt).is_empty() {
        return Ok(());
    }
    if rank > 0 {
        let started = Instant::now();
        while !logs.unseen_by(attempt).is_empty() && started.elapsed() < WAIT_LIMIT {
            std::thread::sleep(LOOK_EVERY);
        }
        return Ok(());
    }
    // If the pool fails a call, the team's own rollback meets that too, and the launcher hears of it.
    if let Ok(steps) = exempt(|| committed_steps(&connect()?, fence))
        && let Some(aside) = logs.put_back(steps).map_err(|it| Reason::NotRepeatable.error(it))?
    {
        saltpan_client::process::warn(&undo::put_back(&aside));
    }
    logs.mark_seen(attempt);
    Ok(())
}

/// Fails if the last attempt's last step has committed after all, or a later attempt has begun.
fn committed_steps(pool: &Pool, fence: Fence) -> Result<u64> {
    let checkpoint = Checkpoint::open(pool, fence.record)?;
    let (steps, seen) = (checkpoint.progress()?.total_steps, checkpoint.version());
    drop(checkpoint);
    let expected = vec![Expected { bytes: Some(seen), ..fence.condition() }];
    Transaction::from(pool.batch()?)
        .commit_revised(Some(Revision { expected, ..Revision::default() }))?;
    Ok(steps)
}
