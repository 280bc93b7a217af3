//! Whether a user may do something with an array's bytes. A refusal gives the array's present name.

use crate::proto::{Access, Error, Intent, Result, STAGING_PREFIX, User, Version};

use super::{Array, Arrays, Epoch};
use crate::directory::budget::{StepBudget, VISIT_STEPS};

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

    /// Its permissions, or if it has been replaced, those of its newest form.
    pub fn access_now(&self, array: &Array) -> Access {
        match self.successions.newest(array.id).filter(|_| array.is_deleted()) {
            Some((newest, last)) => {
                let has_name =
                    |it: &&Array| !it.is_deleted() && !self.name(it.id).starts_with(STAGING_PREFIX);
                self.get(newest).filter(has_name).map_or(last, |it| it.access)
            }
            None => array.access,
        }
    }

    /// A successor closes an array, but never opens it: any colleague can rename one over another.
    pub fn check_may_read(&self, array: &Array, user: &User) -> Result<()> {
        let may_read = array.may_read(user) && self.access_now(array).may_read(user);
        if may_read { Ok(()) } else { Err(self.denied(array, user, "read")) }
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
        let why = if version < array.purged_at && !self.access_now(array).may_manage(user) {
            "its owner has purged the old versions"
        } else if !epoch.last_access.is_none_or(may_read) {
            "that version was replaced while it was closed to this user"
        } else {
            return Ok(());
        };
        Err(Error::PermissionDenied(format!(
            "user {} may not read array {:?} at version {version}: {why}; read the newest version",
            user.uid,
            self.name(array.id)
        )))
    }

    /// Turns down an append that the array cannot take.
    pub fn check_append(&self, array: &Array, rows: u64) -> Result<()> {
        let mut grown = array.spec.clone();
        let Some(length) = grown.shape.first_mut() else {
            let name = self.name(array.id);
            return Err(Error::BadValue(format!("array {name:?} has no axis to append along")));
        };
        *length = length.saturating_add(rows);
        grown.check().or_else(|_| {
            grown.name = self.name(array.id);
            grown.check()
        })
    }

    fn denied(&self, array: &Array, user: &User, verb: &str) -> Error {
        Error::PermissionDenied(format!(
            "user {} may not {verb} {} {:?}; ask its owner, user {}, to change its mode",
            user.uid,
            array.kind(),
            self.name(array.id),
            self.access_now(array).owner
        ))
    }

    fn no_array(&self, group: &Array) -> Error {
        Error::BadValue(format!("{:?} is a group, and has no bytes", self.name(group.id)))
    }
}
