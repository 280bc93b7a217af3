//! Which arrays and groups a store has, and under which names. No I/O.

use std::collections::{HashMap, HashSet};

use saltpan_client::{ArrayInfo, Error, GroupInfo, Listing, Result};

use super::Subject;
use super::documents::NAMES;
use crate::audience::Audience;
use crate::axes::last_part;
use crate::members::{Lengths, Members, Readers, check_is_dataset};
use crate::paths::{join, parent};

/// A group of the store.
pub(super) struct Folder<'a> {
    /// From the store's root, which is empty.
    pub(super) path: String,
    /// None for the root of a store that is one array.
    pub(super) group: Option<&'a GroupInfo>,
    /// Each with its path, in the dataset's order.
    pub(super) arrays: Vec<(String, &'a ArrayInfo)>,
    /// Those who may use it, or a group between it and the root.
    pub(super) audience: Audience,
    /// The arrays that a holder of the token may not have, each with the reason.
    pub(super) withheld: Vec<String>,
}

/// The groups at and under a name, each after its parent. The root has the coordinates that it inherits.
pub(super) fn folders<'a>(
    tree: &'a Listing,
    name: &str,
    lengths: Lengths,
) -> Result<Vec<Folder<'a>>> {
    let root = match (tree.array(name), tree.group(name)) {
        (Some(_), _) => Members::of_array(tree, name)?,
        (_, Some(_)) => Members::of_group(tree, name, lengths, Readers::Lent)?,
        _ => {
            let why = format!("there is no array or group {name:?}; `saltpan ls` shows the names");
            return Err(Error::not_found(why));
        }
    };
    let (mut arrays_in, mut groups_in) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
    tree.arrays.iter().for_each(|it| arrays_in.entry(parent(&it.spec.name)).or_default().push(it));
    tree.groups.iter().for_each(|it| groups_in.entry(parent(&it.name)).or_default().push(it));
    let (mut waiting, mut folders) = (vec![(String::new(), root, Audience::default())], Vec::new());
    let served = Subject::of(tree, name)?.placed;
    while let Some((path, Members { group, mut arrays, withheld }, above)) = waiting.pop() {
        let audience = group.iter().fold(above, |all, it| all.with_users_of(it.access));
        let mut withheld = Vec::from_iter(withheld.into_iter().map(|it| {
            let name = &it.spec.name;
            format!("{name} (it lies outside, and is closed to some who may use the served group, or change what names it)")
        }));
        let groups = group.and_then(|it| groups_in.remove(it.name.as_str())).unwrap_or_default();
        if let Some(group) = group.filter(|_| !path.is_empty()) {
            let owners = arrays.iter().map(|it| it.access.owner);
            check_is_dataset(group, owners.chain(groups.iter().map(|it| it.access.owner)))?;
        }
        arrays.retain(|array| {
            let why = match served.stranger_to(array.access) {
                _ if !audience.may_read(array.access) => "it is less open than its group; \
                    `saltpan chmod` one of them, or serve it by its own name".to_owned(),
                Some(uid) => format!(
                    "user {uid} moved it there, and may not read it; to serve it, `saltpan mv` {name} away and back"
                ),
                None => return true,
            };
            withheld.push(format!("{} ({why})", array.spec.name));
            false
        });
        if let (None, [why]) = (group, &withheld[..]) {
            return Err(Error::permission_denied(format!("cannot serve {why}")));
        }
        let names = groups.iter().map(|it| &it.name).chain(arrays.iter().map(|it| &it.spec.name));
        let parts = served_names(&Vec::from_iter(names.map(|it| last_part(it))));
        let mut paths = parts.iter().map(|part| join(&path, part));
        for (group, path) in groups.into_iter().zip(paths.by_ref()) {
            let mut arrays = arrays_in.remove(group.name.as_str()).unwrap_or_default();
            arrays.sort_by_key(|it| it.position);
            let members = Members { group: Some(group), arrays, withheld: Vec::new() };
            waiting.push((path, members, audience.clone()));
        }
        let arrays = paths.zip(arrays).collect();
        folders.push(Folder { path, group, arrays, audience, withheld });
    }
    Ok(folders)
}

/// The names of one group's children. One that a client would not send as it is gets underscores, since the
/// client would be given another key's bytes, or none.
fn served_names(parts: &[&str]) -> Vec<String> {
    let mut taken = HashSet::<String>::from_iter(parts.iter().chain(&NAMES).map(|&it| it.into()));
    let mut kept = HashSet::<&str>::from_iter(NAMES);
    let serve = |&part| {
        let mut name = sendable(part);
        if name == part && kept.insert(part) {
            return name;
        }
        while !taken.insert(name.clone()) {
            name.push('_');
        }
        name
    };
    parts.iter().map(serve).collect()
}

/// zarr-python takes a backslash for `/`, and leaves `?`, `#` and `%41` to mean what they do in a URL.
fn sendable(part: &str) -> String {
    let is_escape = |at: usize| {
        part.as_bytes().get(at + 1..at + 3).is_some_and(|it| it.iter().all(u8::is_ascii_hexdigit))
    };
    let replace = |(at, letter)| match letter {
        '\\' | '?' | '#' => '_',
        '%' if is_escape(at) => '_',
        _ => letter,
    };
    part.char_indices().map(replace).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_changes_only_if_it_must_and_takes_no_other() {
        let given = ["a?b", "a#b", "a_b", "%41", "50%", "é x", "zarr.json", "x", "x"];
        let served = ["a_b_", "a_b__", "a_b", "_41", "50%", "é x", "zarr.json_", "x", "x_"];
        assert_eq!(served_names(&given), served);
    }
}
