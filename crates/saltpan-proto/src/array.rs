//! Arrays, who may use them, and changes to the catalog of their names.

use serde::{Deserialize, Serialize};

use crate::{ArrayId, Error, Result, Revision, Version};

const MAX_NAME_BYTES: usize = 512;
pub(crate) const MAX_AXES: usize = 32;
pub(crate) const MAX_ATTRS_BYTES: usize = 1 << 20;
const MAX_DTYPE_BYTES: usize = 4096;
const MAX_FILL_BYTES: u64 = 4096;
/// The most that NumPy can describe. A larger element would keep Python programs from opening the
/// array, and so any snapshot that holds it.
const MAX_ITEM_BYTES: u64 = i32::MAX as u64;
/// Leaves room to add offsets and lengths without overflow.
const MAX_ARRAY_BYTES: u64 = 1 << 60;

/// Who is calling, as the kernel reported it on the program's socket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    /// The user id.
    pub uid: u32,
    /// The primary group first, then the others.
    pub gids: Vec<u32>,
    /// Root, or the user that runs the node: may do anything.
    pub operator: bool,
}

/// An array's owner, group and mode, with their Unix meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// The owner's user id.
    pub owner: u32,
    /// The group id.
    pub group: u32,
    /// Read and write bits, such as `0o640`.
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

    /// Whether `user` may delete or rename the array, or change who may use it.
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
        Self { name, shape, dtype, item_bytes: 1, scratch: false, attrs, fill: Fill::default() }
    }

    /// Turns down a description that no array may have. The other methods assume that it passed.
    pub fn check(&self) -> Result<()> {
        self.check_with_attrs(self.attrs.len())
    }

    /// Likewise, if it had attributes of this length.
    pub fn check_with_attrs(&self, attrs_bytes: usize) -> Result<()> {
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
        } else if attrs_bytes > MAX_ATTRS_BYTES {
            "its attributes are over 1 MiB; store large values as arrays".into()
        } else {
            return Ok(());
        };
        Err(Error::BadValue(format!("bad array {:?}: {problem}", self.name)))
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

/// Turns down a name that an array or a snapshot may not have.
pub fn check_name(name: &str) -> Result<()> {
    let problem = if name.len() > MAX_NAME_BYTES {
        "it is longer than 512 bytes"
    } else if name.chars().any(char::is_control) {
        "it has a control character"
    } else if name.split('/').any(|part| matches!(part, "" | "." | "..")) {
        "no part of it may be empty, \".\" or \"..\""
    } else {
        return Ok(());
    };
    let shown: String = name.chars().take(80).collect();
    Err(Error::BadValue(format!("bad name {shown:?}: {problem}; use one like \"ocean/temp\"")))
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
}

/// A named version of every array under a prefix, kept until it is deleted.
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
}

/// Turns down text that is too long to be a name or a prefix, before it is sent anywhere.
pub fn check_name_length(text: &str) -> Result<()> {
    // A prefix may end in a slash.
    if text.len() > MAX_NAME_BYTES + 1 { check_name(text) } else { Ok(()) }
}

/// Datasets are built under `.staging/ID/`, while their builder holds a lock on the array
/// `.staging/ID`. Nothing there is listed by default, or kept for long without that lock.
pub const STAGING_PREFIX: &str = ".staging/";

/// A change to the catalog. Each happens whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum CatalogChange {
    /// Makes an array that holds only its fill value, owned by the caller.
    Create { spec: ArraySpec, mode: u16 },
    /// Deletes an array. Readers that have it open keep their version.
    Delete { name: String },
    /// Renames arrays together, each `(from, to)`: how an import becomes visible at once.
    ///
    /// The arrays in `replacing` are deleted in the same change, so they take no later commit. With
    /// `unchanged_since`, it is `Refused` if the bytes, name, attributes or permissions of one of them
    /// have changed after that version, since that change would be lost.
    Rename {
        names: Vec<(String, String)>,
        replacing: Vec<String>,
        unchanged_since: Option<Version>,
    },
    /// Shortens axis 0 of arrays together, each `(name, rows)`. Readers keep their version.
    Truncate { lengths: Vec<(String, u64)> },
    /// Makes the array `name` share what is written of these `bytes` of another, as it was at
    /// `version`. `BadValue` if that is more than one change can map.
    Reflink { source: ArrayId, version: Version, name: String, bytes: std::ops::Range<u64> },
    /// Replaces an array's attributes. `Refused` if they are no longer those in `replacing`.
    SetAttrs { name: String, attrs: String, replacing: Option<String> },
    /// Changes who may use an array. Only an operator may give it away.
    SetAccess { name: String, owner: Option<u32>, group: Option<u32>, mode: Option<u16> },
    /// Keeps the newest version of the array `prefix` and of the readable arrays under it.
    CreateSnapshot { name: String, prefix: String },
    /// Lets a snapshot's version go.
    DeleteSnapshot { name: String },
    /// Removes an array, or deleted ones of that name, from other users' snapshots, and closes its
    /// old versions to them. For its owner.
    Purge { name: String },
    /// Limits the written bytes of the arrays that a user owns. For operators.
    SetQuota { uid: u32, bytes: Option<u64> },
    /// Makes a revision, and with it a `Truncate` to these `lengths`.
    Revise { revision: Box<Revision>, lengths: Vec<(String, u64)> },
}

impl From<Revision> for CatalogChange {
    fn from(revision: Revision) -> Self {
        Self::Revise { revision: revision.into(), lengths: Vec::new() }
    }
}

impl CatalogChange {
    /// Whether its cost depends on how many arrays it names or finds.
    pub fn touches_many_arrays(&self) -> bool {
        matches!(
            self,
            Self::Rename { .. } | Self::CreateSnapshot { .. } | Self::DeleteSnapshot { .. }
        )
    }

    /// Turns down a change that is too large to be valid, before it reaches the log.
    pub fn check_size(&self) -> Result<()> {
        let too_large = |problem: &str| Err(Error::BadValue(problem.into()));
        match self {
            Self::Create { spec, .. } => spec.check(),
            Self::SetAttrs { attrs, replacing, .. }
                if attrs.len().max(replacing.as_ref().map_or(0, String::len)) > MAX_ATTRS_BYTES =>
            {
                too_large("the attributes are over 1 MiB; store large values as arrays")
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
            | Self::SetAttrs { name, .. }
            | Self::SetAccess { name, .. }
            | Self::Purge { name }
            | Self::DeleteSnapshot { name } => check_name(name),
            Self::SetQuota { .. } => Ok(()),
        }
    }
}
