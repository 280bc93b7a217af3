//! Turns a list of arrays of release 0.2 or earlier into groups. Pure.
//!
//! Those releases had no groups. A dataset was a prefix of names, and each array carried a copy of
//! its group's attributes under a reserved key. [`convert`] gives each group what a reader got from
//! those copies. It serves a pool's catalog, its snapshots, and old backups as they are read.

mod carried;
mod copies;
mod json;
mod owners;
mod scope;
mod tree;

use std::collections::BTreeMap;

use saltpan_proto::Access;
use serde::{Deserialize, Serialize};

pub use scope::Scope;
pub use tree::{convert, names_in_both_roles};

/// An array, as an old release described it.
#[derive(Clone, Debug, Deserialize)]
pub struct OldArray {
    /// Parts separated by `/`.
    pub name: String,
    /// The length of each axis.
    pub shape: Vec<u64>,
    /// JSON, with the reserved keys. Any program could write it, so it may be anything.
    pub attrs: String,
    /// Who could use it.
    #[serde(flatten)]
    pub access: Access,
    /// The Unix groups that the pool knew its owner to be in.
    #[serde(default)]
    pub member_of: Vec<u32>,
}

/// What changes in an array.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NewArray {
    /// Without the reserved keys.
    pub attrs: String,
    /// The names of its axes.
    pub dims: Option<Vec<String>>,
    /// How its file kept it. Under `set_aside` is whatever else the reserved keys held that has no
    /// place now, such as a copy of a group's attributes that differs from the chosen one.
    pub storage: String,
    /// Its place among the children of its group.
    pub position: u64,
}

/// A group, without what only a directory can give it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NewGroup {
    /// Parts separated by `/`.
    pub name: String,
    /// Who may change it.
    #[serde(flatten)]
    pub access: Access,
    /// A JSON object.
    pub attrs: String,
    /// Likewise: its dimensions, and how its file kept it.
    pub layout: String,
    /// Its place among the children of its parent.
    pub position: u64,
    /// Its arrays' owners do not all trust each other, so an operator must say whose it is.
    pub unsettled: bool,
    /// The snapshot or the backup may have been taken of only a part of it.
    pub uncertain: bool,
}

/// What [`convert`] makes of a list of arrays.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Converted {
    /// In the order given. None for a marker, an empty array that only stood for its group.
    pub arrays: Vec<Option<NewArray>>,
    /// Those in the [`Scope`]. Each comes just before all that is under it.
    pub groups: Vec<NewGroup>,
    /// Those above the scope, outermost first and without their attributes.
    pub ancestors: Vec<NewGroup>,
    /// What an operator should know, a sentence or two each.
    pub notes: Vec<String>,
    /// The groups that read differently by which name was opened, each with a sentence on how. A group
    /// now has one description, so some reader's answer changes: go on only with a user's consent.
    pub disputed: BTreeMap<String, String>,
}

/// The name of the group that a name is in, which is empty for the root.
fn parent_of(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(parent, _)| parent)
}

/// The names of the groups above a name, outermost first and without the root.
fn groups_above(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('/').map(|(end, _)| &name[..end])
}

/// Whether a name is `prefix` or lies under it.
fn is_within(name: &str, prefix: &str) -> bool {
    let rest = name.strip_prefix(prefix);
    prefix.is_empty() || rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}
