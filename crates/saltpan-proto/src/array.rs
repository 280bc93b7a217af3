//! Arrays, who may use them, and changes to the catalog of their names.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ArrayId, Edit, Error, GroupInfo, Result, Revision, STICKY, Version};

/// The longest name of an array, a group or a snapshot.
pub const MAX_NAME_BYTES: usize = 512;
/// A hidden name may be this much longer, so that a stage can mirror any name.
const STAGE_NAME_BYTES: usize = 128;
pub(crate) const MAX_AXES: usize = 32;
const MAX_ATTRS_BYTES: usize = 1 << 20;
/// An upgrade may set all of an array's attributes aside in its storage, and quoting can double them.
const MAX_STORAGE_BYTES: usize = 2 * MAX_ATTRS_BYTES + 4096;
const MAX_DIM_BYTES: usize = 1024;
const MAX_DTYPE_BYTES: usize = 4096;
const MAX_FILL_BYTES: u64 = 4096;
/// The most that NumPy can describe. A larger element would keep Python programs from opening the
/// array, and so any snapshot that holds it.
const MAX_ITEM_BYTES: u64 = i32::MAX as u64;
/// Leaves room to add offsets and lengths without overflow.
const MAX_ARRAY_BYTES: u64 = 1 << 60;

/// Who is calling, as the kernel reported it on the program's socket.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct User {
    /// The user id.
    pub uid: u32,
    /// The primary group first, then the others.
    pub gids: Vec<u32>,
    /// Root, or the user that runs the node: may do anything.
    pub operator: bool,
    /// The name of the program's job, by its own word. Only what may change an array has it, for the log.
    #[serde(default)]
    pub job: Option<Arc<str>>,
}

/// The owner, Unix group and mode of an array or a group, with their Unix meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// The owner's user id.
    pub owner: u32,
    /// The group id.
    pub group: u32,
    /// Read and write bits, such as `0o640`. A group's may have [`STICKY`] too.
    pub mode: u16,
}

impl Access {
    /// Whether `user` may read the array.
    pub fn may_read(self, user: &User) -> bool {
        self.bits_for(user) & 0o4 != 0
    }

    /// Whether `user` may write the array.
    pub fn may_write(self, user: &User) -> bool {
        self.bits_for(user) & 0o2 != 0
    }

    /// Whether only a child's owner, or the group's, may remove or rename that child.
    pub fn is_sticky(self) -> bool {
        self.mode & STICKY != 0
    }

    /// Whether `user` is its owner or an operator, and so may change who may use it.
    pub fn may_manage(self, user: &User) -> bool {
        user.operator || user.uid == self.owner
    }

    fn bits_for(self, user: &User) -> u16 {
        if user.operator {
            0o7
        } else if user.uid == self.owner {
            self.mode >> 6
        } else if user.gids.contains(&self.group) {
            self.mode >> 3
        } else {
            self.mode
        }
    }
}

/// What an array is. Bytes are laid out in C order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArraySpec {
    /// Parts separated by `/`.
    pub name: String,
    /// Appends grow axis 0.
    pub shape: Vec<u64>,
    /// NumPy's description of an element, such as `<f4`. The pool does not interpret it.
    pub dtype: String,
    /// The size of an element.
    pub item_bytes: u64,
    /// Keep one copy only: for data that can be recomputed.
    pub scratch: bool,
    /// A JSON object. The pool does not interpret it.
    pub attrs: String,
    /// What an element holds until it is written.
    pub fill: Fill,
    /// A name for each axis, if they have names.
    #[serde(default)]
    pub dims: Option<Vec<String>>,
    /// How a file kept it, as a JSON object, or else empty. The pool does not interpret it.
    #[serde(default)]
    pub storage: String,
}

/// An element's bytes, without the zeros at their end. So the default stands for all zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<u8>")]
pub struct Fill(Vec<u8>);

impl From<Vec<u8>> for Fill {
    fn from(mut element: Vec<u8>) -> Self {
        element.truncate(element.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        Self(element)
    }
}

impl Fill {
    /// Whether every byte of the element is zero.
    pub fn is_zeros(&self) -> bool {
        self.0.is_empty()
    }

    /// The virtual series that reads as this value.
    pub fn series(&self) -> crate::SeriesId {
        if self.is_zeros() { crate::SeriesId::ZEROS } else { crate::SeriesId::FILL }
    }

    /// The element's first bytes. The others are zeros.
    pub fn leading_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Fills `out` with elements of `item_bytes`, from byte `offset` of an endless row of them.
    pub fn paint(&self, item_bytes: u64, offset: u64, out: &mut [u8]) {
        let mut done = item_bytes.min(out.len() as u64) as usize;
        for (byte, at) in out[..done].iter_mut().zip(offset..) {
            *byte = self.0.get((at % item_bytes) as usize).copied().unwrap_or(0);
        }
        while done < out.len() {
            let more = done.min(out.len() - done);
            out.copy_within(..more, done);
            done += more;
        }
    }
}

impl ArraySpec {
    /// An array of bytes that starts as zeros, and has no attributes.
    pub fn of_bytes(name: &str, shape: &[u64]) -> Self {
        let (name, shape, dtype, attrs) = (name.into(), shape.into(), "|u1".into(), "{}".into());
        let (fill, storage) = Default::default();
        Self { name, shape, dtype, item_bytes: 1, scratch: false, attrs, fill, dims: None, storage }
    }

    /// Turns down a description that no array may have. The other methods assume that it passed.
    pub fn check(&self) -> Result<()> {
        check_name(&self.name)?;
        let row_bytes = self.shape.iter().skip(1).try_fold(self.item_bytes, |bytes, &length| {
            bytes.checked_mul(length.max(1)).filter(|&bytes| bytes <= MAX_ARRAY_BYTES)
        });
        let bytes = row_bytes.and_then(|row| row.checked_mul(self.rows().max(1)));
        let problem = if self.shape.len() > MAX_AXES {
            format!("an array has at most {MAX_AXES} axes")
        } else if self.item_bytes == 0
            || self.dtype.is_empty()
            || self.dtype.len() > MAX_DTYPE_BYTES
            || self.dtype.chars().any(char::is_control)
        {
            "its dtype must have a name and a size".into()
        } else if self.item_bytes > MAX_ITEM_BYTES {
            "its elements must each be under 2 GiB".into()
        } else if bytes.is_none_or(|bytes| bytes > MAX_ARRAY_BYTES) {
            format!("shape {:?} is too large: an array has at most 1 EiB", self.shape)
        } else if self.fill.0.len() as u64 > self.item_bytes.min(MAX_FILL_BYTES) {
            "its fill value must be one element, of at most 4 KiB".into()
        } else if self.attrs.len() > MAX_ATTRS_BYTES || self.storage.len() > MAX_STORAGE_BYTES {
            "its attributes are over 1 MiB; store large values as arrays".into()
        } else {
            return self.dims.iter().try_for_each(|dims| check_dims(dims, self.shape.len()));
        };
        Err(Error::bad_value(format!("bad array {:?}: {problem}", self.name)))
    }

    /// How long its texts and its fill value are together.
    pub fn text_bytes(&self) -> usize {
        let texts = [&self.name, &self.dtype, &self.attrs, &self.storage].map(String::len);
        texts.iter().sum::<usize>() + self.fill.0.len() + self.dims.as_deref().map_or(0, dims_bytes)
    }

    /// The length of axis 0, or 1 for an array with no axes.
    pub fn rows(&self) -> u64 {
        self.shape.first().copied().unwrap_or(1)
    }

    /// The size of one step along axis 0.
    pub fn row_bytes(&self) -> u64 {
        self.shape.iter().skip(1).product::<u64>() * self.item_bytes
    }

    /// The size of the whole array.
    pub fn bytes(&self) -> u64 {
        self.rows() * self.row_bytes()
    }
}

/// The memory that the names of axes take.
pub fn dims_bytes(dims: &[String]) -> usize {
    dims.iter().map(|dim| size_of::<String>() + dim.len()).sum()
}

/// Turns down names that an array with so many axes may not give them.
pub fn check_dims(dims: &[String], axes: usize) -> Result<()> {
    let problem = if dims.len() != axes.min(MAX_AXES) {
        format!("dims must be a name for each of the {axes} axes, of which {MAX_AXES} is the most")
    } else if dims.iter().any(|dim| dim.len() > MAX_DIM_BYTES) {
        format!("the name of an axis has at most {MAX_DIM_BYTES} bytes")
    } else {
        return Ok(());
    };
    Err(Error::bad_value(problem))
}

/// Turns down attributes, a storage or a layout that is too long.
pub(crate) fn check_text(text: &str) -> Result<()> {
    if text.len() > MAX_ATTRS_BYTES {
        let problem = "the attributes are over 1 MiB; store large values as arrays";
        return Err(Error::bad_value(problem));
    }
    Ok(())
}

/// Turns down a name that an array, a group or a snapshot may not have.
pub fn check_name(name: &str) -> Result<()> {
    let spare_bytes = if name.starts_with(STAGING_PREFIX) { STAGE_NAME_BYTES } else { 0 };
    let problem = if name.len() > MAX_NAME_BYTES + spare_bytes {
        "it is longer than 512 bytes"
    } else if name.chars().any(char::is_control) {
        "it has a control character"
    } else if name.split('/').any(|part| matches!(part, "" | "." | "..")) {
        "no part of it may be empty, \".\" or \"..\""
    } else {
        return Ok(());
    };
    let shown: String = name.chars().take(80).collect();
    Err(Error::bad_value(format!("bad name {shown:?}: {problem}; use one like \"ocean/temp\"")))
}

/// Turns down a hidden name as the place for a user's data, since the pool deletes what is left there.
pub fn check_not_staged(name: &str) -> Result<()> {
    if name.starts_with(STAGING_PREFIX) {
        return Err(Error::bad_value(format!(
            "{name:?} is a name for unfinished writes, which the pool deletes; choose another"
        )));
    }
    Ok(())
}

/// An array at one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrayInfo {
    /// Its identity.
    pub id: ArrayId,
    /// What it is, with the length of axis 0 at that version.
    pub spec: ArraySpec,
    /// Who may use it.
    pub access: Access,
    /// How many of its bytes have been written, before compression. Not given for a range.
    pub written_bytes: u64,
    /// When it was last written, or else made, in seconds since 1970. Not given for a range.
    pub modified_s: u64,
    /// Orders it among the children of its group. Not given for a range.
    pub position: u64,
    /// How many of its written bytes are in an archive's files. Not given for a range.
    #[serde(default)]
    pub external_bytes: u64,
    /// How many of them it shares with an array that pays for them. Not given for a range.
    #[serde(default)]
    pub shared_bytes: u64,
    /// How many of its external bytes the pool has archived. Not given for a range.
    #[serde(default)]
    pub archived_bytes: u64,
    /// How it came to be in its group. Not given for a range.
    #[serde(default)]
    pub placement: crate::Placement,
}

/// A named version of every array and group under a prefix, kept until it is deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotInfo {
    /// Its name.
    pub name: String,
    /// Who made it.
    pub owner: u32,
    /// Begin at this version to read it.
    pub version: Version,
    /// When it was made, in seconds since 1970.
    pub created_s: u64,
    /// The arrays as they were then. They stay readable even if they are deleted later.
    pub arrays: Vec<ArrayInfo>,
    /// The groups that it was taken of whole, in the order of [`GroupInfo::sort_key`].
    pub groups: Vec<GroupInfo>,
    /// The groups above those, outermost first and without their attributes.
    pub ancestors: Vec<GroupInfo>,
}

/// Turns down text that is too long to be a name or a prefix, before it is sent anywhere.
pub fn check_name_length(text: &str) -> Result<()> {
    // A prefix may end in a slash.
    let name = text.strip_suffix('/').unwrap_or(text);
    if name.len() > MAX_NAME_BYTES { check_name(name) } else { Ok(()) }
}

/// Datasets are built under `.staging/ID/`, while their builder holds the lock on that
/// group. Nothing there is listed by default, or kept for long without that lock.
pub const STAGING_PREFIX: &str = ".staging/";

/// A snapshot with such a name is made only to pin a version. Its node deletes it if its maker ends first.
pub const PASSING_PREFIX: &str = ".passing/";

/// A change to the catalog. Each happens whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum CatalogChange {
    /// Short for an [`Edit::CreateArray`].
    Create { spec: ArraySpec, mode: u16 },
    /// Short for an [`Edit::Delete`] that is not recursive.
    Delete { name: String },
    /// Short for deleting the arrays in `replacing`, and then an [`Edit::Rename`]. With
    /// `unchanged_since`, those arrays must be [unchanged](Revision::unchanged).
    Rename {
        names: Vec<(String, String)>,
        replacing: Vec<String>,
        unchanged_since: Option<Version>,
    },
    /// Shortens axis 0 of arrays together, each `(name, rows)`. Readers keep their version.
    Truncate { lengths: Vec<(String, u64)> },
    /// Makes the array `name` share what is written of these `bytes` of another, as it was at
    /// `version`, for whoever may read that. `TooLarge` if it is more than one change can map.
    Reflink { source: ArrayId, version: Version, name: String, bytes: std::ops::Range<u64> },
    /// Short for an [`Edit::SetAttrs`].
    SetAttrs { name: String, attrs: String, replacing: Option<String> },
    /// Short for an [`Edit::SetAccess`].
    SetAccess { name: String, owner: Option<u32>, group: Option<u32>, mode: Option<u16> },
    /// Keeps the newest version of the groups and the readable arrays at or under `prefix`.
    CreateSnapshot { name: String, prefix: String },
    /// Lets a snapshot's version go, unless it was made after `unchanged_since`, or one of its arrays
    /// has been overwritten or deleted after that.
    DeleteSnapshot { name: String, unchanged_since: Option<Version> },
    /// Removes an array, or deleted ones of that name, from other users' snapshots, and closes its
    /// old versions to them. For its owner. It fails if one of them has been made, changed, written
    /// or put in a snapshot after `unchanged_since`.
    Purge { name: String, unchanged_since: Option<Version> },
    /// Limits the written bytes of the arrays that a user owns. For operators.
    SetQuota { uid: u32, bytes: Option<u64> },
    /// Makes a revision, and with it a `Truncate` to these `lengths`, by the names before its edits.
    Revise { revision: Box<Revision>, lengths: Vec<(String, u64)> },
    /// Keeps or undoes a [`Doubt`](crate::Doubt), which gives its transactions this outcome.
    Settle { doubt: u64, outcome: crate::Outcome },
    /// Accepts the [`ForcedRecoveries`](crate::ForcedRecoveries) so far, for the user or for everyone.
    AcceptRecovery { is_for_everyone: bool },
    /// Changes the schedule of snapshots of this prefix, or does what it has due.
    Schedule { prefix: String, change: crate::schedule::ScheduleChange },
    /// Limits the written bytes of the arrays that have a Unix group. For operators.
    SetGroupQuota { gid: u32, bytes: Option<u64> },
}

impl From<Revision> for CatalogChange {
    fn from(revision: Revision) -> Self {
        Self::Revise { revision: revision.into(), lengths: Vec::new() }
    }
}

impl From<Edit> for CatalogChange {
    fn from(edit: Edit) -> Self {
        Revision::of([edit]).into()
    }
}

impl CatalogChange {
    /// Whether its only edit is to make an array.
    pub fn only_creates_an_array(&self) -> bool {
        match self {
            Self::Revise { revision, .. } => {
                matches!(revision.edits[..], [Edit::CreateArray { .. }])
            }
            other => matches!(other, Self::Create { .. }),
        }
    }

    /// The `Revise` that it is short for, or else itself.
    pub fn spelled_out(self) -> Self {
        let delete = |name| Edit::Delete { name, recursive: false };
        match self {
            Self::Create { spec, mode } => Edit::CreateArray { spec, mode: Some(mode) }.into(),
            Self::Delete { name } => delete(name).into(),
            Self::Rename { names, replacing, unchanged_since } => {
                let seen = replacing.iter().filter_map(|it| Some((it.clone(), unchanged_since?)));
                let unchanged = seen.collect();
                let rename = Edit::Rename { names, replace: false, inherit: false };
                let edits = BTreeSet::from_iter(replacing).into_iter().map(delete).chain([rename]);
                Revision { unchanged, ..Revision::of(edits) }.into()
            }
            Self::SetAttrs { name, attrs, replacing } => {
                Edit::SetAttrs { name, attrs, replacing }.into()
            }
            Self::SetAccess { name, owner, group, mode } => {
                Edit::SetAccess { name, owner, group, mode }.into()
            }
            other => other,
        }
    }

    /// Whether its cost depends on how many arrays it names or finds.
    pub fn touches_many_arrays(&self) -> bool {
        matches!(self, Self::Rename { .. } | Self::Settle { .. })
    }

    /// Turns down a change that is too large to be valid, before it reaches the log.
    pub fn check_size(&self) -> Result<()> {
        match self {
            Self::Create { spec, .. } => spec.check(),
            Self::SetAttrs { name, attrs, replacing } => {
                replacing.iter().chain([attrs]).try_for_each(|text| check_text(text))?;
                check_name(name)
            }
            Self::Rename { names, replacing, .. } => {
                replacing.iter().try_for_each(|name| check_name(name))?;
                names.iter().try_for_each(|(from, to)| check_name(from).and(check_name(to)))
            }
            Self::CreateSnapshot { name, prefix } => {
                check_name(name).and(check_name_length(prefix))
            }
            Self::Truncate { lengths } => lengths.iter().try_for_each(|(name, _)| check_name(name)),
            Self::Revise { revision, lengths } => {
                revision.check().and(lengths.iter().try_for_each(|(name, _)| check_name(name)))
            }
            Self::Delete { name }
            | Self::Reflink { name, .. }
            | Self::SetAccess { name, .. }
            | Self::Purge { name, .. }
            | Self::DeleteSnapshot { name, .. } => check_name(name),
            Self::Schedule { prefix, change } => change.check(prefix),
            Self::SetQuota { .. }
            | Self::SetGroupQuota { .. }
            | Self::Settle { .. }
            | Self::AcceptRecovery { .. } => Ok(()),
        }
    }
}
