//! One change to a dataset: what it relies on, and what it does to the catalog.

use serde::{Deserialize, Serialize};

use crate::{Access, ArrayId, ArrayInfo, ArraySpec, Error, Result, Version, check_name};

/// Conditions, and edits to the catalog. It is made alone or as part of a commit, in one log entry,
/// and is `Refused` with that commit unless every condition holds.
///
/// Edits go by the names that arrays have before it. `expected` ties those names to ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Revision {
    /// The arrays that it relies on.
    pub expected: Vec<Expected>,
    /// Each `(prefix, version)`: no array under the prefix but the expected ones has been made, or has
    /// got its name, attributes or permissions, since. A stranger's does not count: one whose owner is not the caller or an operator,
    /// and can write none of the expected arrays.
    pub complete: Vec<(String, Version)>,
    /// Names that must be free.
    pub absent: Vec<String>,
    /// Arrays to rename, each `(from, to)`.
    pub names: Vec<(String, String)>,
    /// Arrays to delete. The commit may not write them.
    pub deleted: Vec<String>,
    /// At most one for each array.
    pub attrs: Vec<AttrsEdit>,
    /// At most one for each array.
    pub access: Vec<AccessEdit>,
    /// A private array to make, by which a repeat can tell that it has happened.
    pub receipt: Option<ArraySpec>,
    /// Only for a batch's commit, and not together with edits to the catalog.
    pub moved_bytes: Vec<MovedBytes>,
}

/// Replaces the first rows of an array with all the bytes of a hidden one, written or not, and
/// deletes that. No data is copied. The batch must hold one lock on all those rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovedBytes {
    /// The caller's own. Apart from its length, it must be laid out like the target.
    pub source: ArrayId,
    /// It keeps its identity, its old versions and its further rows.
    pub target: ArrayId,
}

/// An array as it was seen. Each version that is given is the latest at which that part of it may
/// have changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Expected {
    /// Its identity. It must not have been deleted.
    pub id: ArrayId,
    /// Its name, if that matters.
    pub name: Option<String>,
    /// Its permissions, if they matter.
    pub access: Option<Access>,
    /// Its name, attributes and permissions.
    pub entry: Option<Version>,
    /// Its bytes, appended ones included.
    pub bytes: Option<Version>,
    /// Its bytes, if appends do not matter.
    pub overwrite: Option<Version>,
    /// Its length.
    pub length: Option<Version>,
    /// Its length, if only a truncation matters.
    pub truncation: Option<Version>,
}

impl Expected {
    /// Only that an array still has its name.
    pub fn named(array: &ArrayInfo) -> Self {
        Self { id: array.id, name: Some(array.spec.name.clone()), ..Self::default() }
    }
}

/// Replaces the text `old` in attributes, at each `(name, byte)`. `Refused` if it is not there.
/// Every variable has a copy of its group's attributes, so a text for each would not fit in a message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the struct explains its fields")]
pub struct AttrsEdit {
    pub places: Vec<(String, usize)>,
    pub old: String,
    pub new: String,
}

/// As [`CatalogChange::SetAccess`](crate::CatalogChange::SetAccess).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the struct explains its fields")]
pub struct AccessEdit {
    pub name: String,
    pub owner: Option<u32>,
    pub group: Option<u32>,
    pub mode: Option<u16>,
}

impl Revision {
    /// Every name that it mentions, but for the receipt's.
    pub fn all_names(&self) -> impl Iterator<Item = &String> {
        (self.expected.iter().flat_map(|it| &it.name))
            .chain(self.complete.iter().map(|(prefix, _)| prefix))
            .chain(&self.absent)
            .chain(self.names.iter().flat_map(|(from, to)| [from, to]))
            .chain(&self.deleted)
            .chain(self.attrs.iter().flat_map(|it| &it.places).map(|(name, _)| name))
            .chain(self.access.iter().map(|it| &it.name))
    }

    /// Whether it changes any array that is there already.
    pub fn has_edits(&self) -> bool {
        self.names.len() + self.deleted.len() + self.attrs.len() + self.access.len() > 0
    }

    /// Turns down one that cannot be valid, before it reaches the log.
    pub fn check(&self) -> Result<()> {
        self.all_names().try_for_each(|name| check_name(name))?;
        self.receipt.as_ref().map_or(Ok(()), ArraySpec::check)?;
        if self.has_edits() && !self.moved_bytes.is_empty() {
            let problem = "one revision cannot both move bytes and edit the catalog";
            return Err(Error::BadValue(problem.into()));
        }
        let is_long =
            |it: &AttrsEdit| it.old.len().max(it.new.len()) > crate::array::MAX_ATTRS_BYTES;
        if self.attrs.iter().any(is_long) {
            let problem = "the attributes are over 1 MiB; store large values as arrays";
            return Err(Error::BadValue(problem.into()));
        }
        Ok(())
    }
}
