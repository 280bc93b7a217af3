//! One change to the catalog's tree: what it relies on, and what it does.

use serde::{Deserialize, Serialize};

use crate::array::{check_dims, check_text};
use crate::{Access, ArrayId, ArraySpec, Error, Result, TxnId, Version, check_name};

/// Conditions, and edits to the catalog. It is made alone or as part of a commit, in one log entry,
/// and fails with that commit unless every condition holds and every edit can be made.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Revision {
    /// The arrays and groups that it relies on.
    pub expected: Vec<Expected>,
    /// Names that must be free.
    pub absent: Vec<String>,
    /// Each `(name, version)`: nothing at or under the name has been made, deleted, changed or
    /// written since. A name that is free passes.
    pub unchanged: Vec<(String, Version)>,
    /// Made in order, after the conditions. Each goes by the names that the earlier ones have left.
    pub edits: Vec<Edit>,
    /// The caller's, for what gets no mode of its own. Without one, that is private.
    pub umask: Option<u16>,
    /// Only for a batch's commit, and only beside edits that create something.
    pub moved_bytes: Vec<MovedBytes>,
    /// Only for a batch's commit: none of its parts still holds or awaits locks of its own.
    pub has_no_open_part: bool,
}

/// Replaces the first rows of an array with all the bytes of a hidden one, written or not, and
/// deletes that. No data is copied. The batch must hold one lock on all those rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovedBytes {
    /// The caller's own. Apart from its length, it must be laid out like the target.
    pub source: ArrayId,
    /// It keeps its identity, its old versions and its further rows.
    pub target: ArrayId,
    /// Makes it an append, which needs no lock. The target must have exactly so many rows, and the
    /// source nothing in them. The target gets the source's further rows.
    #[serde(default)]
    pub appended_at: Option<u64>,
}

/// An array or a group as it was seen. Each version that is given is the latest at which that part
/// of it may have changed. What is said of an array's bytes holds for every array under a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expected {
    /// Its identity. It must not have been deleted.
    pub id: ArrayId,
    /// Its name, if that matters.
    pub name: Option<String>,
    /// Its permissions, if they matter.
    pub access: Option<Access>,
    /// Its name, attributes, dimensions, storage or layout, and permissions.
    pub entry: Option<Version>,
    /// Its entry, and which children it has: see [`GroupInfo::version`](crate::GroupInfo::version).
    pub version: Option<Version>,
    /// Which arrays and groups are under it, at any depth.
    pub names: Option<Version>,
    /// Those, its entry, and theirs.
    pub tree: Option<Version>,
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
    /// Only that an array or a group still has its name.
    pub fn named(id: ArrayId, name: &str) -> Self {
        Self { id, name: Some(name.into()), ..Self::default() }
    }
}

/// One step of a [`Revision`]. Those that give a name also make the groups above it that are missing.
/// What gets no `mode` has the permissions that its group and the umask give it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum Edit {
    /// Makes an array that holds only its fill value.
    CreateArray { spec: ArraySpec, mode: Option<u16> },
    /// Makes an empty group. With `exist_ok`, one that is there already stays as it is.
    CreateGroup {
        name: String,
        #[serde(default = "empty_object")]
        attrs: String,
        #[serde(default = "empty_object")]
        layout: String,
        mode: Option<u16>,
        #[serde(default)]
        exist_ok: bool,
    },
    /// Moves arrays or whole groups at once, each `(from, to)`.
    Rename {
        names: Vec<(String, String)>,
        /// Deletes whatever has a new name, with all that is under it.
        #[serde(default)]
        replace: bool,
        /// Gives all that is moved the permissions of what had its name, or else those of a new child.
        #[serde(default)]
        inherit: bool,
    },
    /// Puts each of these last among the children of its group, in turn.
    MoveLast { names: Vec<String> },
    /// Deletes an array or an empty group, or if `recursive` any group. Readers keep their version.
    Delete {
        name: String,
        #[serde(default)]
        recursive: bool,
    },
    /// Replaces the attributes of an array or a group, if they are still those in `replacing`.
    SetAttrs { name: String, attrs: String, replacing: Option<String> },
    /// Replaces a group's layout.
    SetLayout { name: String, layout: String },
    /// Names an array's axes, or takes their names away.
    SetDims { name: String, dims: Option<Vec<String>> },
    /// Replaces an array's storage.
    SetStorage { name: String, storage: String },
    /// Changes who may use an array or a group. Only an operator may give it away.
    SetAccess { name: String, owner: Option<u32>, group: Option<u32>, mode: Option<u16> },
    /// Changes nothing, and fails unless another transaction still holds its locks. So breaking them
    /// refuses the work that they guard. `name` is what it has locked, for the error.
    ExpectLocked { name: String, by: TxnId },
}

fn empty_object() -> String {
    "{}".into()
}

impl Edit {
    /// Makes a group that has no attributes, and must not exist.
    pub fn create_group(name: &str, mode: Option<u16>) -> Self {
        let (name, attrs, layout) = (name.into(), empty_object(), empty_object());
        Self::CreateGroup { name, attrs, layout, mode, exist_ok: false }
    }

    /// Moves one array or group to a free name.
    pub fn rename(from: &str, to: &str) -> Self {
        Self::Rename { names: vec![(from.into(), to.into())], replace: false, inherit: false }
    }

    fn names(&self) -> impl Iterator<Item = &String> {
        let (names, pairs) = match self {
            Self::Rename { names, .. } => (&[][..], &names[..]),
            Self::MoveLast { names } => (&names[..], &[][..]),
            Self::CreateArray { spec: ArraySpec { name, .. }, .. }
            | Self::CreateGroup { name, .. }
            | Self::Delete { name, .. }
            | Self::SetAttrs { name, .. }
            | Self::SetLayout { name, .. }
            | Self::SetDims { name, .. }
            | Self::SetStorage { name, .. }
            | Self::ExpectLocked { name, .. }
            | Self::SetAccess { name, .. } => (std::slice::from_ref(name), &[][..]),
        };
        names.iter().chain(pairs.iter().flat_map(|(from, to)| [from, to]))
    }

    fn check(&self) -> Result<()> {
        match self {
            Self::CreateArray { spec, .. } => spec.check(),
            Self::CreateGroup { attrs, layout, .. } => check_text(attrs).and(check_text(layout)),
            Self::SetAttrs { attrs, replacing, .. } => {
                replacing.iter().chain([attrs]).try_for_each(|text| check_text(text))
            }
            Self::SetLayout { layout: text, .. } | Self::SetStorage { storage: text, .. } => {
                check_text(text)
            }
            Self::SetDims { dims: Some(dims), .. } => check_dims(dims, dims.len()),
            _ => Ok(()),
        }
    }
}

impl Revision {
    /// One that has no conditions.
    pub fn of(edits: impl IntoIterator<Item = Edit>) -> Self {
        Self { edits: edits.into_iter().collect(), ..Self::default() }
    }

    /// Every name that it mentions.
    pub fn all_names(&self) -> impl Iterator<Item = &String> {
        (self.expected.iter().flat_map(|it| &it.name))
            .chain(&self.absent)
            .chain(self.unchanged.iter().map(|(name, _)| name))
            .chain(self.edits.iter().flat_map(Edit::names))
    }

    /// Whether it changes any array or group that is there already.
    pub fn has_edits(&self) -> bool {
        let creates = |it: &Edit| matches!(it, Edit::CreateArray { .. } | Edit::CreateGroup { .. });
        !self.edits.iter().all(|it| creates(it) || matches!(it, Edit::ExpectLocked { .. }))
    }

    /// Turns down one that cannot be valid, before it reaches the log.
    pub fn check(&self) -> Result<()> {
        self.all_names().try_for_each(|name| check_name(name))?;
        if self.has_edits() && !self.moved_bytes.is_empty() {
            let problem = "one revision cannot both move bytes and change existing entries";
            return Err(Error::bad_value(problem));
        }
        self.edits.iter().try_for_each(Edit::check)
    }
}
