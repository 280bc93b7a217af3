//! Whether another user can have prepared a directory, as anyone can in `/var/tmp`.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, ensure};
use nix::unistd::{Group, User};
use rustix::process::geteuid;

/// Refuses a link or a directory on the way to `path` that another user has put where anyone can.
/// What has been set up elsewhere, such as a project's directory, is trusted.
pub fn check_way_to(path: &Path) -> Result<()> {
    for step in std::path::absolute(path)?.ancestors() {
        let parent = step.parent().and_then(|parent| parent.metadata().ok());
        if parent.is_some_and(|it| it.mode() & 0o002 != 0) && step.symlink_metadata().is_ok() {
            check_owner(step)?;
        }
    }
    Ok(())
}

/// Refuses a directory that another user can write.
pub fn check_closed(dir: &Path) -> Result<()> {
    check_owner(dir)?;
    let found = dir.metadata()?;
    // Where each user has a group of their own, the usual umask lets that group write.
    let user = User::from_uid(found.uid().into()).ok().flatten();
    let group = Group::from_gid(found.gid().into()).ok().flatten();
    let is_private = match (user, group) {
        (Some(user), Some(group)) => is_private_group(&user.name, &group.name, &group.mem),
        (None, None) => found.gid() == found.uid(),
        _ => false,
    };
    let others = if is_private { 0o002 } else { 0o022 };
    ensure!(found.mode() & others == 0, "other users can write in it; see `chmod go-w`");
    Ok(())
}

/// Its number says nothing: users and groups are numbered apart.
fn is_private_group(user: &str, group: &str, members: &[String]) -> bool {
    user == group && members.iter().all(|member| member == user)
}

/// Refuses what belongs neither to the caller nor to root. A link is not followed.
pub fn check_owner(path: &Path) -> Result<()> {
    let owner = path.symlink_metadata()?.uid();
    let is_trusted = owner == geteuid().as_raw() || owner == 0 || Some(owner) == sudo_user();
    ensure!(is_trusted, "{} belongs to user {owner}", path.display());
    Ok(())
}

/// The user who has become root to run this command.
fn sudo_user() -> Option<u32> {
    std::env::var("SUDO_UID").ok().filter(|_| geteuid().is_root())?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_private_group_has_its_users_name_and_no_other_member() {
        assert!(is_private_group("ada", "ada", &[]));
        assert!(is_private_group("ada", "ada", &["ada".into()]));
        assert!(!is_private_group("ada", "ada", &["bob".into()]));
        assert!(!is_private_group("ada", "staff", &[]));
    }
}
