//! Sums a history up: a hash by which a replay is known, and counts of what happened. Pure.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use saltpan_proto::Error;
use xxhash_rust::xxh3::Xxh3Default;

use crate::history::{History, Step};

pub fn trace(history: &History) -> u64 {
    let mut hasher = Xxh3Default::new();
    (&history.disturbances, &history.counts).hash(&mut hasher);
    for txn in &history.transactions {
        (txn.node, &txn.tiles, txn.called, txn.commit_called).hash(&mut hasher);
        format!("{:?}", (&txn.begun, &txn.commit_returned, &txn.outcomes)).hash(&mut hasher);
        for step in &txn.steps {
            if let Step::Read { returned, result, .. } = step {
                (returned, result.as_ref().ok().map(|seen| seen.cache_key)).hash(&mut hasher);
            }
        }
    }
    hasher.finish()
}

pub fn counts(mut history: History) -> BTreeMap<String, u64> {
    for txn in std::mem::take(&mut history.transactions) {
        match (&txn.begun, &txn.commit_returned) {
            (Some((_, Err(error))), _) => history.count(format!("begins: {}", kind(error)), 1),
            (_, Some((_, Err(error)))) => history.count(format!("ends: {}", kind(error)), 1),
            (_, Some(_)) if txn.tiles.is_empty() => history.count("ends: batch published", 1),
            (_, Some(_)) if txn.writer_id().is_some() && txn.batch.is_some() => {
                history.count("ends: part staged", 1)
            }
            (_, Some(_)) if txn.writer_id().is_some() => history.count("ends: committed", 1),
            _ => {}
        }
        history.count("ends: committed unheard", txn.landed.is_some().into());
        if txn.landed.is_some() && txn.tiles.is_empty() {
            history.count("ends: batch published unheard", 1);
        }
        history.count("outcomes asked", txn.outcomes.len() as u64);
        for step in &txn.steps {
            match step {
                Step::Read { result: Ok(_), .. } => history.count("reads: checked", 1),
                Step::Read { result: Err(error), .. } => {
                    history.count(format!("reads: {}", kind(error)), 1)
                }
                _ => {}
            }
        }
    }
    history.counts
}

/// The name of the error's kind.
fn kind(error: &Error) -> String {
    format!("{:?}", error.kind).chars().take_while(|c| c.is_alphabetic()).collect()
}
