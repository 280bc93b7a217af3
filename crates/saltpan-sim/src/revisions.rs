//! Commits that carry a revision. Its receipt must be there if and only if the commit happened.

use std::collections::BTreeSet;

use saltpan_proto::{ArrayListing, ArraySpec, Edit, Revision};
use saltpan_runtime::fake::SeededRng;

use crate::arrays::Array;
use crate::cluster::{Cluster, Node};
use crate::history::Txn;

const RECEIPTS: &str = "receipts";

/// The revision of the transaction at this place in the history. Those at even places may defer
/// their locks, and so have none. Edits make a batch be published in one entry.
pub fn of(place: usize, txn: &Txn) -> Option<Revision> {
    txn.writer_id().filter(|_| place % 2 == 1 && txn.batch.is_none() && !txn.is_pulse())?;
    let edit = Edit::SetAttrs { name: Array::Log.name(), attrs: "{}".into(), replacing: None };
    let receipt =
        Edit::CreateArray { spec: ArraySpec::of_bytes(&receipt(place), &[0]), mode: None };
    Some(Revision {
        absent: Vec::from_iter((place % 7 == 1).then(|| Array::Pulse.name())),
        ..Revision::of((place % 4 == 1).then_some(edit).into_iter().chain([receipt]))
    })
}

fn receipt(place: usize) -> String {
    format!("{RECEIPTS}/{place}")
}

pub async fn check(cluster: &Cluster, rng: &SeededRng) -> Result<(), String> {
    let list = async |node: Node| {
        let (mut names, mut after) = (BTreeSet::new(), None);
        loop {
            let listing = ArrayListing { prefix: RECEIPTS.into(), after, ..Default::default() };
            let page = node.engine.arrays(listing).await.ok()?;
            names.extend(page.items.into_iter().map(|it| it.spec.name));
            if page.is_last {
                return Some(names);
            }
            after = Some(page.last);
        }
    };
    let receipts = cluster.on_any(rng, list).await.flatten().ok_or("receipts cannot be listed")?;
    let mut history = cluster.history();
    for (place, txn) in history.transactions.iter().enumerate() {
        let Some(revision) = of(place, txn) else { continue };
        let has_receipt = receipts.contains(&receipt(place));
        if has_receipt != txn.committed().is_some() {
            return Err(format!("{} and its revision did not end alike", txn.describe()));
        } else if has_receipt && !revision.absent.is_empty() {
            return Err(format!("{} committed against its condition", txn.describe()));
        }
    }
    history.count("revisions made", receipts.len() as u64);
    Ok(())
}
