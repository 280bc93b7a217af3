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
    id("user", name, || Some(User::from_name(name).ok()??.uid.as_raw()))
}

pub fn group_id(name: &str) -> Result<u32> {
    id("group", name, || Some(Group::from_name(name).ok()??.gid.as_raw()))
}

fn id(kind: &str, name: &str, look_up: impl FnOnce() -> Option<u32>) -> Result<u32> {
    let id = name.parse().ok().or_else(look_up);
    id.with_context(|| format!("there is no {kind} {name:?}; give a name or a number"))
}
