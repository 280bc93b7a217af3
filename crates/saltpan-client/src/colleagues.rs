//! The note by which an owner knows a colleague. python/saltpan/_owners.py says who is trusted.
//!
//! A new array has its maker's own group, which does not show that they are in the one that shares
//! a dataset. So they first note their uid in a shared array, as only a user who may write it can.
//! Without a note, it takes the pool's record of their groups, or the system's database.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use std::sync::Mutex;

use nix::unistd;
use rustix::process::{getegid, geteuid, getgroups};
use saltpan_proto::local::{Call, MAX_MEMBER_ARRAYS, Reply};
use saltpan_proto::{AttrsEdit, Version};
use serde_json::value::RawValue;

use crate::wire::unpack;
use crate::{ArrayId, ArrayInfo, CatalogChange, Error, Expected, Pool, Result, Revision};

const LAYOUT_KEY: &str = "_SALTPAN";
const PLAIN_LAYOUT: &str = r#"{"format": 1, "group": "", "groups": {}}"#;
const ATTEMPTS: usize = 8;
/// For each owner, whose arrays could otherwise hold the caller up for minutes.
const MOST_NOTES: usize = 64;
const MOST_PREFIXES: usize = 4096;

/// The array last made under each prefix. It only saves a listing, so nobody waits for its lock.
#[derive(Default)]
pub(crate) struct LastMade(Mutex<BTreeMap<String, String>>);

impl LastMade {
    pub fn record(&self, name: &str) {
        if let (Some(prefix), Ok(mut names)) = (prefix_of(name), self.0.try_lock()) {
            if names.len() >= MOST_PREFIXES {
                names.clear();
            }
            names.insert(prefix.into(), name.into());
        }
    }

    fn under(&self, prefix: &str) -> Option<String> {
        self.0.try_lock().ok()?.get(prefix).cloned()
    }
}

impl Pool {
    /// Before the caller's first array under a prefix, leaves the note for each owner who shares one there.
    pub(crate) fn join_beside(&self, name: &str, last_made: &LastMade) -> Result<()> {
        let (uid, groups) = (geteuid().as_raw(), own_groups());
        let Some(prefix) = prefix_of(name).filter(|_| groups.len() > 1 && !self.is_operator(uid))
        else {
            return Ok(());
        };
        match last_made.under(prefix).map(|last| self.open(&last)) {
            Some(Ok(last)) if last.access.owner == uid => return Ok(()),
            Some(Ok(_) | Err(Error::NotFound(_))) | None => {}
            Some(Err(error)) => return Err(error),
        }
        let listed = self.list_first(prefix, uid)?;
        if listed.iter().any(|it| it.access.owner == uid || it.spec.name == name) {
            return Ok(());
        }
        let is_shared = |it: &&ArrayInfo| {
            let is_beside = prefix_of(&it.spec.name) == Some(prefix);
            is_beside && it.access.mode & 0o020 != 0 && groups.contains(&it.access.group)
        };
        let mut of_owners: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for array in listed.iter().filter(is_shared) {
            of_owners.entry(array.access.owner).or_default().push(array);
        }
        let noted = of_owners.values().flat_map(|arrays| arrays.iter().take(MOST_NOTES));
        noted.for_each(|array| self.join(array, uid));
        Ok(())
    }

    /// Those of some arrays, each given with its owner, whose owners the pool has seen in `group`
    /// since the array last got its name, attributes or permissions, or since a snapshot's version `at`.
    #[doc(hidden)]
    pub fn of_members(
        &self,
        group: u32,
        arrays: &[(ArrayId, u32)],
        at: Option<Version>,
    ) -> Result<Vec<ArrayId>> {
        let mut found = Vec::new();
        for some in arrays.chunks(MAX_MEMBER_ARRAYS) {
            let reply = self.call(Call::OfMembers { group, arrays: some.into(), at })?;
            found.extend(unpack!(reply, Reply::OfMembers(ids) => ids)?);
        }
        Ok(found)
    }

    /// Whether the caller may read one of `others` whose owner is in a group that may write one of `own`.
    pub(crate) fn has_members_array(
        &self,
        own: &[ArrayInfo],
        others: &[ArrayInfo],
    ) -> Result<bool> {
        let groups = own_groups();
        let is_readable = |it: &&ArrayInfo| {
            it.access.mode & if groups.contains(&it.access.group) { 0o040 } else { 0o004 } != 0
        };
        let readable = others.iter().filter(is_readable);
        let readable = Vec::from_iter(readable.map(|it| (it.id, it.access.owner)));
        let shared = own.iter().filter(|it| it.access.mode & 0o020 != 0);
        let shared = BTreeSet::from_iter(shared.map(|it| it.access.group));
        for &group in &shared {
            if !self.of_members(group, &readable, None)?.is_empty() {
                return Ok(true);
            }
        }
        let owners = BTreeSet::from_iter(readable.iter().map(|&(_, owner)| owner));
        let is_listed = |uid| listed_groups(uid).iter().any(|gid| shared.contains(gid));
        Ok(!shared.is_empty() && owners.into_iter().any(is_listed))
    }

    fn is_operator(&self, uid: u32) -> bool {
        uid == 0 || rustix::fs::stat(self.socket()).is_ok_and(|socket| socket.st_uid == uid)
    }

    /// No other user's array may stop the caller's, so a note that cannot be left is no error.
    fn join(&self, array: &ArrayInfo, uid: u32) {
        for _ in 0..ATTEMPTS {
            if !matches!(self.try_to_join(array, uid), Err(Error::Refused(_))) {
                break;
            }
        }
    }

    fn try_to_join(&self, listed: &ArrayInfo, uid: u32) -> Result<()> {
        let name = listed.spec.name.clone();
        let mut old = self.open(&name)?.spec.attrs;
        if old.is_empty() {
            // An edit names the text that it replaces, and any starts with this. "{}" means the same.
            let replacing = Some(std::mem::replace(&mut old, "{}".into()));
            self.change(CatalogChange::SetAttrs {
                name: name.clone(),
                attrs: old.clone(),
                replacing,
            })?;
        }
        let Some(new) = with_note(&old, uid) else { return Ok(()) };
        let attrs = vec![AttrsEdit { places: vec![(name, 0)], old, new }];
        let expected = vec![Expected::named(listed)];
        self.change(Revision { expected, attrs, ..Revision::default() }.into())
    }
}

fn own_groups() -> BTreeSet<u32> {
    let groups = getgroups().unwrap_or_default().into_iter().chain([getegid()]);
    groups.map(|gid| gid.as_raw()).collect()
}

/// The groups that the system's database gives a user. None, if it does not know them.
fn listed_groups(uid: u32) -> Vec<u32> {
    let Ok(Some(user)) = unistd::User::from_uid(uid.into()) else { return Vec::new() };
    let name = CString::new(user.name).unwrap_or_default();
    unistd::getgrouplist(&name, user.gid).into_iter().flatten().map(u32::from).collect()
}

fn prefix_of(name: &str) -> Option<&str> {
    name.rsplit_once('/').map(|(prefix, _)| prefix)
}

/// `None` if the attributes have the note already, or are not in a form that could take it.
fn with_note(attrs: &str, uid: u32) -> Option<String> {
    with_member(attrs, LAYOUT_KEY, PLAIN_LAYOUT, |layout| {
        with_member(layout, "joins", "[]", |joins| {
            let mut uids: BTreeSet<u32> = serde_json::from_str(joins).ok()?;
            uids.insert(uid).then(|| format!("{:?}", Vec::from_iter(uids)))
        })
    })
}

/// A JSON object with one member edited, or added as an edit of `default`. All other text stays as it is.
fn with_member(
    object: &str,
    key: &str,
    default: &str,
    edit: impl Fn(&str) -> Option<String>,
) -> Option<String> {
    let members: BTreeMap<String, &RawValue> = serde_json::from_str(object).ok()?;
    let (place, text) = if let Some(old) = members.get(key).map(|it| it.get()) {
        let start = old.as_ptr().addr() - object.as_ptr().addr();
        (start..start + old.len(), edit(old)?)
    } else {
        let (end, comma) = (object.rfind('}')?, if members.is_empty() { "" } else { ", " });
        (end..end, format!("{comma}\"{key}\": {}", edit(default)?))
    };
    Some([&object[..place.start], &text, &object[place.end..]].concat())
}

#[cfg(test)]
mod tests {
    use super::with_note;

    #[test]
    fn a_note_leaves_all_other_text_as_it_is() {
        let rest = r#"{"z": 1.10, "é": 123456789012345678901234567890, "a": "\"joins\": [1]}""#;
        for (old, new) in [
            ("}", r#", "_SALTPAN": {"format": 1, "group": "", "groups": {}, "joins": [7]}}"#),
            (r#", "_SALTPAN": {}, "b": 2} "#, r#", "_SALTPAN": {"joins": [7]}, "b": 2} "#),
            (r#", "_SALTPAN": {"joins": [9, 3]}}"#, r#", "_SALTPAN": {"joins": [3, 7, 9]}}"#),
        ] {
            let noted = with_note(&format!("{rest}{old}"), 7).unwrap();
            assert_eq!(noted, format!("{rest}{new}"));
            assert_eq!(with_note(&noted, 7), None);
        }
    }

    #[test]
    fn attributes_of_another_form_take_no_note() {
        for attrs in ["[]", "{", r#"{"_SALTPAN": 5}"#, r#"{"_SALTPAN": {"joins": ["a"]}}"#] {
            assert_eq!(with_note(attrs, 7), None);
        }
    }
}
