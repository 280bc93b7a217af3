//! Whether a user may do something with an array's bytes. A refusal gives the array's present name.

use saltpan_proto::{Access, ArrayId, Error, Intent, Result, User, Version};

use super::{Array, Arrays, Epoch};
use crate::budget::{StepBudget, VISIT_STEPS};

impl Arrays {
    pub fn check_access(
        &self,
        array: &Array,
        user: &User,
        intent: &Intent,
        budget: &StepBudget,
    ) -> Result<()> {
        if array.is_group {
            return self.check_may_lock(array, user, intent, budget);
        }
        if intent.reads() {
            self.check_may_read(array, user)?;
        }
        if intent.writes() {
            self.check_may_write(array, user)?;
        }
        Ok(())
    }

    /// Appends to a dataset take turns on its group's lock, so whoever may write one of its arrays needs it.
    fn check_may_lock(
        &self,
        group: &Array,
        user: &User,
        intent: &Intent,
        budget: &StepBudget,
    ) -> Result<()> {
        let children = self.tree.children(group.id, "");
        let steps = VISIT_STEPS + user.gids.len() as u64 / 64;
        let mut arrays = children.take_while(|_| budget.try_spend(steps));
        if !matches!(intent, Intent::Write(_)) {
            Err(self.no_array(group))
        } else if group.access.may_write(user)
            || group.access.may_manage(user)
            || arrays.any(|(_, id)| self.get(id).is_some_and(|it| it.may_write(user)))
        {
            Ok(())
        } else {
            budget.check().and(Err(self.denied(group, user, "lock")))
        }
    }

    pub fn check_may_read(&self, array: &Array, user: &User) -> Result<()> {
        if array.may_read(user) { Ok(()) } else { Err(self.denied(array, user, "read")) }
    }

    /// See [`Query::Accesses`](saltpan_proto::directory::Query::Accesses). These are what
    /// [`Self::check_may_read`] and [`Self::check_may_read_past`] ask of a user who is not the owner.
    pub fn accesses_to(&self, id: ArrayId, version: Version, is_kept: bool) -> Vec<Access> {
        // What nothing keeps lasts only until the next collection, and the answer must not depend on that.
        let counts = |it: &&Array| {
            ((is_kept || !it.snapshots.is_empty()) && !it.is_group) || self.existing(id).is_ok()
        };
        let Some(array) = self.get(id).filter(counts) else { return Vec::new() };
        let last = array.access;
        let is_deleted = self.existing(id).is_err();
        let now = if is_deleted { Access { mode: last.mode & 0o700, ..last } } else { last };
        let replaced = array.epoch(version).and_then(|it| it.last_access).filter(|_| is_kept);
        let purged = (version < array.purged_at).then_some(Access { mode: 0, ..now });
        [now, last].into_iter().chain(replaced).chain(purged).collect()
    }

    pub fn check_may_write(&self, array: &Array, user: &User) -> Result<()> {
        self.check_not_in_doubt(array.id, None)?;
        match array.may_write(user) {
            true => Ok(()),
            false if array.is_group => Err(self.no_array(array)),
            false => Err(self.denied(array, user, "write")),
        }
    }

    /// Opening an array to others shows them its newest bytes, and none that it had replaced by then.
    /// This is in addition to [`Self::check_may_read`].
    pub fn check_may_read_past(
        &self,
        array: &Array,
        user: &User,
        version: Version,
        epoch: Epoch,
    ) -> Result<()> {
        let may_read = |access: Access| access.may_read(user) || access.may_manage(user);
        let why = if version < array.purged_at && !array.access.may_manage(user) {
            "its owner has purged the old versions"
        } else if !epoch.last_access.is_none_or(may_read) {
            "that version was replaced while it was closed to this user"
        } else {
            return Ok(());
        };
        Err(Error::permission_denied(format!(
            "user {} may not read array {:?} at version {version}: {why}; read the newest version",
            user.uid,
            self.name(array.id)
        )))
    }

    /// Whether a user who passes the other checks must also have a view of this version already.
    ///
    /// No `chmod` can reach a deleted array, so it is closed to all but its last owner and those who hold it.
    /// A purged version is only its holders'. The directory knows of snapshots and batches, but not of views.
    pub fn is_for_holders(
        &self,
        array: &Array,
        user: &User,
        version: Version,
        epoch: Epoch,
    ) -> bool {
        let is_withdrawn = version < array.purged_at
            || (user.uid != array.access.owner && self.existing(array.id).is_err());
        let versions = epoch.from..epoch.until;
        let is_held = || {
            array.snapshots.range(versions.clone()).any(|(_, &uid)| uid == user.uid)
                || self.holds.has_any(user.uid, versions.clone())
        };
        is_withdrawn && !user.operator && !is_held()
    }

    /// Turns down an append that the array cannot take.
    pub fn check_append(&self, array: &Array, rows: u64) -> Result<()> {
        let mut grown = array.spec.clone();
        let Some(length) = grown.shape.first_mut() else {
            let name = self.name(array.id);
            return Err(Error::bad_value(format!("array {name:?} has no axis to append along")));
        };
        *length = length.saturating_add(rows);
        grown.check().or_else(|_| {
            grown.name = self.name(array.id);
            grown.check()
        })
    }

    fn denied(&self, array: &Array, user: &User, verb: &str) -> Error {
        Error::permission_denied(format!(
            "user {} may not {verb} {} {:?}; ask its owner, user {}, to change its mode",
            user.uid,
            array.kind(),
            self.name(array.id),
            array.access.owner
        ))
    }

    fn no_array(&self, group: &Array) -> Error {
        Error::bad_value(format!("{:?} is a group, and has no bytes", self.name(group.id)))
    }
}
