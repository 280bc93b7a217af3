//! Outcomes are final, and versions follow real time.

use std::collections::BTreeSet;

use saltpan_proto::{Outcome, Version};

use crate::history::{History, Moment, Txn};
use crate::{Promise, Violation};

/// Whether its end call, a later question or its landing has shown this outcome.
fn is_said(txn: &Txn, outcome: Outcome) -> bool {
    txn.outcomes.iter().any(|it| it.1 == outcome)
        || txn.told() == Some(outcome)
        || (txn.landed.is_some() && outcome == Outcome::Committed)
}

pub fn check_outcomes(history: &History) -> Result<(), Violation> {
    let mut ids = BTreeSet::new();
    for txn in &history.transactions {
        if txn.writer_id().is_some_and(|id| !ids.insert(id)) {
            return Promise::Final.broken(format!("the id of {} was used before", txn.describe()));
        }
        // A part that has been staged is refused with its batch.
        let is_refused_with_batch = txn.told() != Some(Outcome::Refused)
            && txn.batch.is_some_and(|it| !is_said(&history.transactions[it], Outcome::Committed));
        if is_said(txn, Outcome::Committed)
            && is_said(txn, Outcome::Refused)
            && !is_refused_with_batch
        {
            let (name, end) = (txn.describe(), &txn.commit_returned);
            return Promise::Final.broken(format!(
                "{name} ended with {end:?}, and its outcomes were {:?}",
                txn.outcomes
            ));
        }
    }
    Ok(())
}

enum Event {
    /// Some program has been told of this version.
    Learnt(Version),
    /// A begin was called, and got this version.
    Began(Version),
    /// An end call was made, and got this version.
    Ended(Version),
}

/// Whatever any program knew when a call was made, that call's version includes.
pub fn check_real_time(history: &History) -> Result<(), Violation> {
    let commits: BTreeSet<_> =
        history.transactions.iter().filter_map(|txn| Some(txn.committed()?.version)).collect();
    let mut events: Vec<_> = history.transactions.iter().flat_map(events_of).collect();
    events.sort_by_key(|(moment, ..)| *moment);
    let mut known = Version(0);
    for (_, event, txn) in events {
        match event {
            Event::Learnt(version) => known = known.max(version),
            Event::Began(version) => {
                if let Some(missed) =
                    commits.range(..=known).next_back().filter(|&&newest| newest > version)
                {
                    return Promise::Visible
                        .broken(format!("{} misses the earlier commit {missed}", txn.describe()));
                }
            }
            Event::Ended(version) if version <= known => {
                return Promise::Saved.broken(format!(
                    "{} got version {version}, though {known} existed",
                    txn.describe()
                ));
            }
            Event::Ended(_) => {}
        }
    }
    Ok(())
}

fn events_of(txn: &Txn) -> Vec<(Moment, Event, &Txn)> {
    let Some((returned, Ok(begun))) = &txn.begun else { return Vec::new() };
    let mut events = vec![(*returned, Event::Learnt(begun.version), txn)];
    if (txn.at.is_none() || txn.batch.is_some()) && !begun.is_lock_deferred {
        events.push((txn.called, Event::Began(begun.write_version), txn));
    }
    if let (Some(called), Some(committed)) = (txn.commit_called, txn.committed()) {
        events.push((called, Event::Ended(committed.version), txn));
        let returned = txn
            .commit_returned
            .iter()
            .filter(|(_, result)| result.is_ok())
            .map(|(moment, _)| *moment);
        let told = returned.chain(txn.outcomes.iter().map(|(moment, _)| *moment));
        events.extend(told.map(|moment| (moment, Event::Learnt(committed.version), txn)));
    }
    events
}
