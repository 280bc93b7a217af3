//! Which commands must wait until a deleted group has been freed.
//!
//! A large one is freed over many entries, and each of its arrays is taken to have been replaced by
//! whatever has its name at that moment. So until then the leader keeps those names as the deletion left them.

use std::borrow::Cow;
use std::collections::BTreeSet;

use saltpan_proto::directory::{Applied, Command};
use saltpan_proto::{CatalogChange, Edit, STAGING_PREFIX, TxnId};

use crate::Directory;
use crate::doubts::records::outermost_first;
use crate::outcomes::TxnState;

impl Directory {
    /// Whether a deleted group has yet to be freed.
    pub fn has_unfreed_groups(&self) -> bool {
        self.arrays.tree.deleted_tops().next().is_some()
    }

    /// If a command must wait for that, the answer that has it sent again. It is not to be logged.
    pub fn wait_for_freeing(&self, command: &Command) -> Option<Applied> {
        let (txn, edits) = edits_of(command)?;
        // A repeat only asks for its outcome, and may be of the deletion itself.
        if self.outcomes.state(txn) != TxnState::Undecided || self.batches.is_publishing(txn) {
            return None;
        }
        let tree = &self.arrays.tree;
        let tops = tree.deleted_tops().filter_map(|top| tree.name(top));
        let tops = BTreeSet::from_iter(tops.filter(|it| !it.starts_with(STAGING_PREFIX)));
        let overlaps = |name: &String| {
            let start = format!("{name}/");
            outermost_first(name).any(|it| tops.contains(it))
                || tops.range(start.clone()..).next().is_some_and(|it| it.starts_with(&start))
        };
        // A change to the catalog waits in a queue for as long as it takes. A commit has its deadline.
        let answer =
            if command.catalog_change().is_some() { Applied::Queued } else { Applied::Busy };
        edits.iter().flat_map(names_at_stake).any(overlaps).then_some(answer)
    }

    /// Whether a command may have to [wait](Self::wait_for_freeing) in any state.
    pub fn may_wait_for_freeing(command: &Command) -> bool {
        edits_of(command).is_some_and(|(_, it)| it.iter().flat_map(names_at_stake).next().is_some())
    }
}

fn edits_of(command: &Command) -> Option<(TxnId, Cow<'_, [Edit]>)> {
    match command {
        Command::Catalog { txn, change, .. } | Command::CatalogIf { txn, change, .. } => {
            match change.clone().spelled_out() {
                CatalogChange::Revise { revision, .. } => Some((*txn, revision.edits.into())),
                _ => None,
            }
        }
        Command::CommitRevised { commit, revised } => {
            Some((commit.txn, revised.revision.edits[..].into()))
        }
        Command::PublishRevised { txn, revised } => Some((*txn, revised.revision.edits[..].into())),
        _ => None,
    }
}

/// The names at or under which an edit may change which array is there, or who may use it.
fn names_at_stake(edit: &Edit) -> Vec<&String> {
    match edit {
        Edit::CreateArray { spec, .. } => vec![&spec.name],
        Edit::Rename { names, .. } => names.iter().flat_map(|(from, to)| [from, to]).collect(),
        Edit::Delete { name, .. } | Edit::SetAccess { name, .. } => vec![name],
        _ => Vec::new(),
    }
}
