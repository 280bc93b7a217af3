//! Who may change the tree, and which permissions a new array or group gets.

use crate::proto::{Access, Error, Result, STICKY, User};

/// Whether a user may take a child out of a group.
pub(crate) fn may_remove(user: &User, parent: Access, child: Access) -> bool {
    may_remove_any(user, parent) || (parent.may_write(user) && child.may_manage(user))
}

/// Likewise, whoever owns the child.
pub(crate) fn may_remove_any(user: &User, parent: Access) -> bool {
    parent.may_write(user) && (!parent.is_sticky() || parent.may_manage(user))
}

/// Whether a user may change attributes. Those of a sticky group are its owner's alone.
pub(crate) fn may_describe(user: &User, access: Access) -> bool {
    access.may_manage(user) || (access.may_write(user) && !access.is_sticky())
}

/// What is in a stage is for the stage's owner alone to change. That holds for operators too: a stage
/// that has been abandoned is deleted, anyone can then make one of its name, and a builder that goes
/// on must not fill that.
pub(crate) fn check_builder(user: &User, stage: Access, name: impl Fn() -> String) -> Result<()> {
    if stage.owner == user.uid {
        return Ok(());
    }
    Err(Error::PermissionDenied(format!(
        "{:?} is an unfinished write of user {}; an operator can only delete it whole",
        name(),
        stage.owner
    )))
}

pub(crate) fn check_mode(mode: u16, is_group: bool) -> Result<()> {
    if mode > 0o777 | if is_group { STICKY } else { 0 } {
        let example = if is_group { "0o775, or 0o1777 for a sticky group" } else { "0o640" };
        return Err(Error::BadValue(format!("bad mode {mode:#o}; use one like {example}")));
    }
    Ok(())
}

pub(crate) fn check_handover(user: &User, old: Access, new: Access) -> Result<()> {
    let own_group = new.group == old.group || user.gids.contains(&new.group);
    if user.operator || (new.owner == old.owner && own_group) {
        return Ok(());
    }
    let advice = "only an operator may give an array or a group to another user, or to a Unix group of others";
    Err(Error::PermissionDenied(advice.into()))
}

/// A user who adds to the tree.
#[derive(Clone, Copy)]
pub(crate) struct Creator<'a> {
    pub user: &'a User,
    pub umask: u16,
}

impl Creator<'_> {
    /// What a new child of a group gets.
    ///
    /// Anyone can take a free name, and make it a group that all may write. So another user's group
    /// opens a child only to a Unix group that its creator is in, unless it is an operator's.
    ///
    /// A umask of 002 makes every group a shared one, although nobody chose that. So no group opens a
    /// child to the world against a umask that keeps others from reading.
    pub fn new_child(self, parent: Access, is_operators: bool, is_group: bool) -> Access {
        let Self { user, umask } = self;
        let all = if is_group { 0o777 } else { 0o666 };
        let (usual, primary) = (all & !umask, user.gids.first().copied().unwrap_or(user.uid));
        if parent.is_sticky() {
            return Access { owner: user.uid, group: primary, mode: usual };
        }
        let is_own = parent.owner == user.uid;
        let joins = is_own || user.gids.contains(&parent.group) || self.acts_for_others();
        let mut granted = if joins { parent.mode } else { as_others(parent.mode) };
        if parent.mode & 0o022 == 0 {
            granted &= usual;
        } else if self.is_private() || !(is_own || is_operators) {
            granted &= usual | if joins && parent.mode & 0o020 != 0 { 0o070 } else { 0 };
        }
        let group = if joins { parent.group } else { primary };
        Access { owner: user.uid, group, mode: usual & 0o700 | granted & all & 0o077 }
    }

    /// What a node gets that is published in a group, given what a new child would get there, and
    /// what had its name.
    pub fn heir(self, child: Access, parent: Access, replaced: Option<Access>) -> Access {
        match replaced {
            Some(old) if old.owner == self.user.uid || self.user.operator => old,
            Some(old) => {
                let open = if old.group == child.group { old.mode } else { as_others(old.mode) };
                Access { mode: child.mode & (open | 0o700) | old.mode & STICKY, ..child }
            }
            None if self.acts_for_others() && !parent.is_sticky() => {
                Access { owner: parent.owner, ..child }
            }
            None => child,
        }
    }

    /// An operator whose umask keeps others from reading gives nothing away.
    fn acts_for_others(self) -> bool {
        self.user.operator && !self.is_private()
    }

    fn is_private(self) -> bool {
        self.umask & 0o004 != 0
    }
}

/// A mode for another Unix group, whose members may be in the first or not.
fn as_others(mode: u16) -> u16 {
    let anyone = mode & mode >> 3 & 0o007;
    mode & 0o700 | anyone << 3 | anyone
}
