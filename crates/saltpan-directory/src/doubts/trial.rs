//! Trying an undo before it is logged.
//!
//! An array that replaces another becomes a form of it, and an undo does not part them again. With both
//! back, a `purge` or `chmod` of one would act on the other's snapshots. The leader refuses such an undo.

use std::collections::BTreeSet;

use saltpan_proto::directory::Command;
use saltpan_proto::{ArrayId, CatalogChange, Doubt, Error, Outcome, Result};

use super::settling::{Copies, may_settle};
use crate::Directory;
use crate::arrays::Arrays;

impl Directory {
    /// Whether any change waits to be kept or undone.
    pub fn has_doubts(&self) -> bool {
        self.arrays.doubts.count() > 0
    }

    /// Fails for an undo that would leave two arrays as forms of one. Any other command passes, and
    /// so does an undo that will be refused when it is applied.
    pub fn check_may_undo(&self, command: &Command) -> Result<()> {
        let (Command::Catalog { user, change, fresh_id, .. }
        | Command::CatalogIf { user, change, fresh_id, .. }) = command
        else {
            return Ok(());
        };
        let &CatalogChange::Settle { doubt: id, outcome: Outcome::Refused } = change else {
            return Ok(());
        };
        let doubts = &self.arrays.doubts;
        let record = doubts.open.get(&id).filter(|it| {
            may_settle(user, &it.doubt) && doubts.check_turn(it, Outcome::Refused).is_ok()
        });
        match record.and_then(|it| self.joined_by_undo(&it.doubt, *fresh_id)) {
            None => Ok(()),
            Some([one, other]) => Err(Error::bad_value(format!(
                "change {id} cannot be undone: {one:?} and {other:?} would stay one array to `purge` \
                 and `chmod`; keep it, and put the old arrays back as \"Undoing a rename\" in the \
                 runbook says. Read that first"
            ))),
        }
    }

    /// The names of two such arrays, if there are any.
    fn joined_by_undo(&self, doubt: &Doubt, fresh_id: ArrayId) -> Option<[String; 2]> {
        let mut trial = Self {
            version: self.version,
            catalog: self.catalog.clone(),
            arrays: self.arrays.clone(),
            ..Self::default()
        };
        trial.restore_names(doubt, fresh_id, Copies::Blank).ok()?;
        let back = doubt.names.iter().flat_map(|name| trial.names().under(name, ""));
        let (before, after) = (&self.arrays, &trial.arrays);
        keys_of(after, back.map(|it| it.record.id)).into_iter().find_map(|key| {
            let forms = visible_forms(after, key);
            let [one, other, ..] = forms[..] else { return None };
            // Some may be joined already, as by an undo under an earlier release.
            let mut earlier = keys_of(before, after.successions.forms(key)).into_iter();
            let is_new = earlier.all(|it| visible_forms(before, it).len() < forms.len());
            let mut names = [one, other].map(|id| after.name(id));
            names.sort();
            is_new.then_some(names)
        })
    }
}

fn keys_of(arrays: &Arrays, ids: impl Iterator<Item = ArrayId>) -> BTreeSet<u64> {
    ids.filter_map(|id| arrays.successions.key_of(id)).collect()
}

fn visible_forms(arrays: &Arrays, key: u64) -> Vec<ArrayId> {
    arrays.successions.forms(key).filter(|&id| arrays.tree.is_visible(id)).collect()
}
