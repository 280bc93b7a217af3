//! Which arrays a file shows.

use saltpan_client::{ArrayInfo, Error, GroupInfo, Listing, Result};
use serde_json::Value;

use crate::audience::Audience;
use crate::axes::last_part;
use crate::classic::Declared;
use crate::paths::{join, parent};

/// Whether a listing's lengths are of one version. They are once it has been pinned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lengths {
    /// A coordinate is taken whatever its length.
    Unknown,
    Exact,
}

/// Who reads a file with this user's rights.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Readers {
    /// Only this user, who is shown every coordinate.
    Own,
    /// Others too.
    Lent,
}

/// A file's arrays, in its order.
pub(crate) struct Members<'a> {
    /// None for the file of one array.
    pub(crate) group: Option<&'a GroupInfo>,
    pub(crate) arrays: Vec<&'a ArrayInfo>,
    /// Those of the groups above that it would have, but which are closed to some of its [`Audience`].
    pub(crate) withheld: Vec<&'a ArrayInfo>,
}

impl<'a> Members<'a> {
    pub(crate) fn of_array(tree: &'a Listing, name: &str) -> Result<Self> {
        let arrays = vec![tree.array(name).ok_or_else(|| gone(name))?];
        Ok(Self { group: None, arrays, withheld: Vec::new() })
    }

    pub(crate) fn of_group(
        tree: &'a Listing,
        name: &str,
        lengths: Lengths,
        readers: Readers,
    ) -> Result<Self> {
        let group = tree.group(name).ok_or_else(|| gone(name))?;
        let mut arrays =
            Vec::from_iter(tree.arrays.iter().filter(|it| parent(&it.spec.name) == name));
        let groups = tree.groups.iter().filter(|it| parent(&it.name) == name);
        let owners =
            arrays.iter().map(|it| it.access.owner).chain(groups.map(|it| it.access.owner));
        check_is_dataset(group, owners)?;
        arrays.sort_by_key(|it| it.position);
        let mut members = Self { group: Some(group), arrays, withheld: Vec::new() };
        members.inherit(tree, group, lengths, readers);
        Ok(members)
    }

    /// The arrays, in the order of their names.
    pub(crate) fn sorted(mut self) -> Vec<ArrayInfo> {
        self.arrays.sort_by_key(|it| &it.spec.name);
        self.arrays.into_iter().cloned().collect()
    }

    /// Adds the coordinates, and their bounds, that a subgroup has from the dataset around it.
    fn inherit(
        &mut self,
        tree: &'a Listing,
        mut home: &'a GroupInfo,
        lengths: Lengths,
        readers: Readers,
    ) {
        let (mut axes, variables) = (Vec::new(), self.arrays.clone());
        let mut audience = match readers {
            Readers::Own => Audience::default(),
            Readers::Lent => Audience::default().with_users_of(home.access),
        };
        for ArrayInfo { spec, .. } in &self.arrays {
            for (dim, &length) in spec.dims.iter().flatten().zip(&spec.shape) {
                if axes.iter().all(|(other, _)| other != dim) && !self.has(dim) {
                    axes.push((dim.clone(), length));
                }
            }
        }
        loop {
            let own = Declared::parse(&home.layout).dims;
            axes.retain(|(dim, _)| !own.contains_key(dim));
            match tree.group(parent(&home.name)) {
                Some(above) if !axes.is_empty() && !above.is_folder() => home = above,
                _ => return,
            }
            // They can put an array under a coordinate's name, or take away the one that hid it.
            audience = audience.with_writers_of(home.access);
            for (dim, length) in std::mem::take(&mut axes) {
                let Some(found) = tree.array(&join(&home.name, &dim)) else {
                    axes.push((dim, length));
                    continue;
                };
                let fits = lengths == Lengths::Unknown || found.spec.shape == [length];
                if !fits || found.spec.dims.as_deref() != Some(std::slice::from_ref(&dim)) {
                    continue;
                }
                let along = variables
                    .iter()
                    .filter(|it| it.spec.dims.iter().flatten().any(|it| *it == dim));
                let mut audiences = along.map(|it| audience.clone().with_writers_of(it.access));
                if readers == Readers::Own || audiences.any(|it| it.may_read(found.access)) {
                    self.add_coordinate(tree, home, found, audience.clone());
                } else {
                    self.withheld.push(found);
                }
            }
        }
    }

    fn add_coordinate(
        &mut self,
        tree: &'a Listing,
        home: &GroupInfo,
        coordinate: &'a ArrayInfo,
        audience: Audience,
    ) {
        let audience = audience.with_writers_of(coordinate.access);
        let attrs: Value = serde_json::from_str(&coordinate.spec.attrs).unwrap_or_default();
        self.arrays.push(coordinate);
        for name in ["bounds", "climatology"].into_iter().filter_map(|key| attrs[key].as_str()) {
            let is_new = !name.contains('/') && !self.has(name);
            match tree.array(&join(&home.name, name)).filter(|_| is_new) {
                Some(it) if audience.may_read(it.access) => self.arrays.push(it),
                found => self.withheld.extend(found),
            }
        }
    }

    fn has(&self, part: &str) -> bool {
        self.arrays.iter().any(|it| last_part(&it.spec.name) == part)
    }
}

/// Fails if the `owners` of a group's children share only a folder.
pub(crate) fn check_is_dataset(
    group: &GroupInfo,
    mut owners: impl Iterator<Item = u32>,
) -> Result<()> {
    let mut has_several = || owners.next().is_some_and(|first| owners.any(|it| it != first));
    if group.unsettled || (group.access.is_sticky() && has_several()) {
        let why = format!("{:?} is a folder of several users, and so not one dataset", group.name);
        return Err(Error::permission_denied(why));
    }
    Ok(())
}

fn gone(name: &str) -> Error {
    Error::not_found(format!("{name:?} has been deleted"))
}
