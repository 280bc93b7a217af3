//! `saltpan resume`, on the node that was asked. It checks the operator's word against a recovery
//! poll, and hands it to the voters as a [`Consent`]. Each of them then holds its own poll.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use saltpan_proto::recovery::{Resume, Resumed};
use saltpan_proto::{Error, NodeId, Result};
use saltpan_runtime::Lane;
use tokio::time::{Instant, sleep, timeout};

use crate::calls::{GRACE_PERIOD, POLL_TIMEOUT, poll_all};
use crate::client::await_directory;
use crate::consent::Consent;
use crate::recovery_poll::{RecoveryPoll, Verdict, drop_failed_logs};
use crate::shared::Shared;
use crate::wire::{Call, Report};

const RESUMES_WITHIN: Duration = Duration::from_secs(30);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const MAX_PAUSE: Duration = Duration::from_millis(500);

/// Returns once the directory answers, or the word is refused.
pub(crate) async fn resume(shared: &Shared, word: &Resume) -> Result<Resumed> {
    let mut resumed = Resumed::ByItself;
    let answer = tokio::select! {
        biased;
        answer = await_directory(shared, RESUMES_WITHIN) => answer,
        refusal = keep_consenting(shared, word, &mut resumed) => return Err(refusal),
    };
    answer.map(|()| resumed)
}

/// Repeats the consent, since voters may still be starting. Returns only to refuse.
async fn keep_consenting(shared: &Shared, word: &Resume, resumed: &mut Resumed) -> Error {
    let (mut refused_since, mut pause) = (None, FIRST_PAUSE);
    loop {
        sleep(pause).await;
        pause = MAX_PAUSE.min(2 * pause);
        let mut reports = poll_all(shared, &shared.all_addresses()).await;
        match judge(shared, word, &mut reports) {
            Err(why) => {
                if refused_since.get_or_insert_with(Instant::now).elapsed() >= GRACE_PERIOD {
                    return Error::unavailable(why);
                }
            }
            Ok(None) => refused_since = None,
            Ok(Some((consent, summary))) => {
                refused_since = None;
                if *resumed == Resumed::ByItself {
                    tracing::warn!(?summary, "an operator lets the directory resume");
                    *resumed = summary;
                }
                hand_out(shared, consent, &reports).await;
            }
        }
    }
}

/// The consent to give, and what it resumes. Nothing if the voters need none.
fn judge(
    shared: &Shared,
    word: &Resume,
    reports: &mut BTreeMap<NodeId, Report>,
) -> Result<Option<(Consent, Resumed)>, String> {
    let rival = shared.histories.lock().objection_to_restart();
    let view = &*shared.view.lock();
    drop_failed_logs(view, reports);
    let poll = RecoveryPoll { view, reports };
    if poll.has_live_quorum() {
        return Ok(None);
    }
    if let Some(why) = rival {
        return Err(why);
    }
    let newest = match poll.verdict() {
        Verdict::Resume { conditions, .. } => conditions.min_last,
        Verdict::Wait(why) => return Err(why),
    };
    let is_known = |node| view.membership.members.contains_key(&node) || view.voter_set.votes(node);
    if let Some(node) = word.lost.iter().find(|&&node| !is_known(node)) {
        return Err(format!("this pool has no node {node}"));
    }
    let Some(awaited) = poll.lacks_consent(None) else { return Ok(None) };
    if let Some(node) = word.lost.iter().find(|node| reports.contains_key(node)) {
        return Err(format!("node {node} answers, so it is not lost; {awaited}"));
    }
    if let Some(nodes) = &word.whole_pool
        && !poll.hears_exactly(nodes)
    {
        return Err(awaited);
    }
    if let Some(why) = poll.lacks_consent(Some(&word.lost)) {
        return Err(why);
    }
    let lost = poll.silent_voters();
    let is_harmless = word.whole_pool.is_some() && lost.is_empty();
    let consent =
        Consent { lost: lost.iter().copied().collect(), after: newest.index, is_harmless };
    let members = view.known_members();
    let (version, unix_s) =
        (poll.view.membership.numbering.version_of(newest.index), poll.last_change_unix_s());
    Ok(Some((consent, Resumed::From { members, lost, version, unix_s })))
}

async fn hand_out(shared: &Shared, consent: Consent, reports: &BTreeMap<NodeId, Report>) {
    let request = shared.request(Call::Consent(consent));
    let voters = Vec::from_iter(shared.view.lock().voter_set.all_voters());
    let calls = (voters.iter().filter_map(|voter| reports.get(voter)))
        .map(|report| shared.call(&report.sender.address, Lane::Control, request.clone()));
    let _ = timeout(POLL_TIMEOUT, join_all(calls)).await;
}
