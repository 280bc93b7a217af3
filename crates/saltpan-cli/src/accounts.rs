//! Users and groups, by name or by number.

use anyhow::{Context, Result};
use nix::unistd::{Group, User};

pub fn user_name(uid: u32) -> String {
    User::from_uid(uid.into()).ok().flatten().map_or(uid.to_string(), |user| user.name)
}

pub fn group_name(gid: u32) -> String {
    Group::from_gid(gid.into()).ok().flatten().map_or(gid.to_string(), |group| group.name)
}

pub fn user_id(name: &str) -> Result<u32> {
    let known = || Some(User::from_name(name).ok()??.uid.as_raw());
    name.parse()
        .ok()
        .or_else(known)
        .with_context(|| format!("there is no user {name:?}; give a name or a number"))
}

pub fn group_id(name: &str) -> Result<u32> {
    let known = || Some(Group::from_name(name).ok()??.gid.as_raw());
    name.parse()
        .ok()
        .or_else(known)
        .with_context(|| format!("there is no group {name:?}; give a name or a number"))
}
