//! Listings of the catalog, which come a page at a time.

use serde::{Deserialize, Serialize};

use crate::{ArrayId, Version};

/// Asks for a page of arrays, in the order of their names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrayListing {
    /// The array of this name and those under it; all of them if it is empty.
    pub prefix: String,
    /// The arrays of this snapshot, in place of the newest.
    pub snapshot: Option<String>,
    /// Without this, attributes are left empty. They can be far larger than all the rest.
    pub with_attrs: bool,
    /// The last name of the page before.
    pub after: Option<String>,
    /// The stamp of an earlier listing. Arrays that it had as they are now come as ids alone.
    pub changed_after: Option<Version>,
}

/// A part of a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    /// Empty only in a last page, or beside `unchanged`.
    pub items: Vec<T>,
    /// The arrays whose name, attributes and permissions are no newer than `changed_after`.
    pub unchanged: Vec<ArrayId>,
    /// Whether the listing ends here.
    pub is_last: bool,
    /// For a snapshot's arrays, its version. For the newest arrays, it changes whenever a name or
    /// attributes under the prefix do. If it differs between two pages, they may not belong together.
    pub stamp: Version,
}

/// A named snapshot, without its arrays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotSummary {
    /// Its name.
    pub name: String,
    /// Who made it.
    pub owner: u32,
    /// The version that it keeps.
    pub version: Version,
    /// When it was made, in seconds since 1970.
    pub created_s: u64,
    /// How many arrays it has.
    pub arrays: u64,
}
