//! Which arrays a file shows.

use saltpan_client::{ArrayInfo, Error, GroupInfo, Result, Version};
use serde_json::Value;

use super::names::{Form, Place, Tree, join, parent};
use crate::classic::{Declared, last_part};

/// A file's arrays, as they were listed.
pub(super) struct Members<'a> {
    tree: &'a Tree<'a>,
    /// None for the file of one array.
    pub(super) group: Option<GroupInfo>,
    pub(super) arrays: Vec<ArrayInfo>,
    /// Each name that was looked at, with the stamp that it had before.
    stamps: Vec<(String, Version)>,
}

impl<'a> Members<'a> {
    pub(super) fn of(tree: &'a Tree<'a>, Place { name, form, .. }: &Place) -> Result<Self> {
        let mut members = Self { tree, group: None, arrays: Vec::new(), stamps: Vec::new() };
        let gone = || Error::NotFound(format!("{name:?} has been deleted"));
        members.stamp(name)?;
        if *form == Form::Array {
            members.arrays.push(tree.array(name)?.ok_or_else(gone)?);
            return Ok(members);
        }
        let (group, children) = (tree.group(name)?.ok_or_else(gone)?, tree.children(name, true)?);
        let accesses = children.arrays.iter().map(|it| it.access);
        let mut owners =
            accesses.chain(children.groups.iter().map(|it| it.access)).map(|it| it.owner);
        let has_several = owners.next().is_some_and(|first| owners.any(|it| it != first));
        if group.unsettled || (group.access.is_sticky() && has_several) {
            let why = format!("{name:?} is a folder of several users, and so not one dataset");
            return Err(Error::PermissionDenied(why));
        }
        members.arrays = children.arrays;
        members.arrays.sort_by_key(|it| it.position);
        members.inherit(&group)?;
        Ok(Self { group: Some(group), ..members })
    }

    /// Whether no name, attribute or permission has changed since they were listed.
    pub(super) fn are_current(&self) -> Result<bool> {
        let Tree::Newest(pool) = self.tree else { return Ok(true) };
        for (name, stamp) in &self.stamps {
            if pool.stamp(name)? != *stamp {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn stamp(&mut self, name: &str) -> Result<()> {
        if let Tree::Newest(pool) = self.tree {
            self.stamps.push((name.into(), pool.stamp(name)?));
        }
        Ok(())
    }

    /// Adds the coordinates, and their bounds, that a subgroup has from the dataset around it.
    fn inherit(&mut self, group: &GroupInfo) -> Result<()> {
        let mut axes = Vec::new();
        for ArrayInfo { spec, .. } in &self.arrays {
            for (dim, &length) in spec.dims.iter().flatten().zip(&spec.shape) {
                if !self.has(dim) && axes.iter().all(|(other, _)| other != dim) {
                    axes.push((dim.clone(), length));
                }
            }
        }
        let mut home = group.clone();
        loop {
            let own = Declared::parse(&home.layout).dims;
            axes.retain(|(dim, _)| !own.contains_key(dim));
            if axes.is_empty() || parent(&home.name).is_empty() {
                return Ok(());
            }
            match self.tree.group(parent(&home.name))? {
                Some(above) if !above.access.is_sticky() && !above.unsettled => home = above,
                _ => return Ok(()),
            }
            for (dim, length) in std::mem::take(&mut axes) {
                match self.array_in(&home, &dim)? {
                    None => axes.push((dim, length)),
                    Some(it) if it.spec.shape == [length] && it.spec.dims == Some(vec![dim]) => {
                        self.add_coordinate(&home, it)?;
                    }
                    Some(_) => {}
                }
            }
        }
    }

    fn add_coordinate(&mut self, home: &GroupInfo, coordinate: ArrayInfo) -> Result<()> {
        let attrs: Value = serde_json::from_str(&coordinate.spec.attrs).unwrap_or_default();
        self.arrays.push(coordinate);
        for name in ["bounds", "climatology"].into_iter().filter_map(|key| attrs[key].as_str()) {
            if !name.contains('/') && !self.has(name) {
                let bounds = self.array_in(home, name)?;
                self.arrays.extend(bounds);
            }
        }
        Ok(())
    }

    fn array_in(&mut self, group: &GroupInfo, part: &str) -> Result<Option<ArrayInfo>> {
        let name = join(&group.name, part);
        if saltpan_proto::check_name(&name).is_err() {
            return Ok(None);
        }
        self.stamp(&name)?;
        self.tree.array(&name)
    }

    fn has(&self, part: &str) -> bool {
        self.arrays.iter().any(|it| last_part(&it.spec.name) == part)
    }
}
