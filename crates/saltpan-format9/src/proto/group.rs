//! Groups: the inner nodes of the catalog's tree.

use serde::{Deserialize, Serialize};

use crate::proto::{Access, ArrayId, Version};

/// The bit of a group's mode that lets only a child's owner remove or rename it, as in `/tmp`.
pub const STICKY: u16 = 0o1000;

/// A group at one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupInfo {
    /// Its identity. No array has the same. A write range of this id is the group's lock.
    pub id: ArrayId,
    /// Parts separated by `/`.
    pub name: String,
    /// Who may add, remove and rename its children, and change its attributes.
    pub access: Access,
    /// A JSON object. The pool does not interpret it.
    pub attrs: String,
    /// Likewise: its dimensions, and how a file kept it.
    pub layout: String,
    /// Orders it among the children of its parent.
    pub position: u64,
    /// When its name, attributes, layout, permissions or set of children last changed.
    pub version: Version,
    /// When it was made, in seconds since 1970.
    pub modified_s: u64,
    /// An upgrade found arrays of several owners under this name, and no operator has yet said whose
    /// it is, by changing its owner or mode.
    pub unsettled: bool,
    /// An upgrade could not tell whether the snapshot was taken of this whole group.
    pub uncertain: bool,
}

impl GroupInfo {
    /// Whether it may hold several users' things, and so is no part of a dataset that lies in it.
    pub fn is_folder(&self) -> bool {
        self.access.is_sticky() || self.unsettled
    }

    /// How long its texts are together.
    pub fn text_bytes(&self) -> usize {
        self.name.len() + self.attrs.len() + self.layout.len()
    }

    /// What it is sorted by among arrays, so that it comes just before all that is under it.
    pub fn sort_key(&self) -> String {
        format!("{}/", self.name)
    }
}
