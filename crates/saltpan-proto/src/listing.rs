//! Listings of the catalog, which come a page at a time.

use serde::{Deserialize, Serialize};

use crate::{ArrayId, ArrayInfo, GroupInfo, Version};

/// Asks for a page of arrays and groups, in the order of their names. A group's counts with a slash
/// at its end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrayListing {
    /// What has this name, and all under it. If it is empty, all that is not hidden.
    pub prefix: String,
    /// What else it has, or lacks.
    pub reach: Reach,
    /// What this snapshot has, in place of the newest.
    pub snapshot: Option<String>,
    /// Without this, attributes, storage and layouts are left empty. They can be far larger than the rest.
    pub with_attrs: bool,
    /// The [`TreePage::last`] of the page before.
    pub after: Option<String>,
    /// The stamp of an earlier listing. What that had as it is now comes as an id alone.
    pub changed_after: Option<Version>,
}

/// What a listing of a name covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// The name, and all under it.
    #[default]
    Under,
    /// Also the groups above it that belong to its dataset, and their own arrays. That is where it finds
    /// the coordinates that it inherits.
    Around,
    /// Likewise, but of what is under it only its own arrays and groups.
    Near,
}

impl Reach {
    /// The outermost name in a listing of `name`, given the groups above that, outermost first.
    pub fn top<'a>(self, name: &'a str, ancestors: &'a [GroupInfo]) -> &'a str {
        let within = ancestors.iter().rev().take_while(|it| self != Self::Under && !it.is_folder());
        within.last().map_or(name, |it| &it.name)
    }
}

/// What a pin adds to an array's listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedArray {
    /// The length of axis 0 at the pinned version.
    pub rows: u64,
    /// No version after this one, up to the pinned one, has changed its bytes or length.
    pub last_change: Version,
    /// Likewise for its name, attributes and permissions.
    pub last_entry_change: Version,
    /// See [`Begun::for_holders`](crate::directory::Begun::for_holders).
    pub is_for_holders: bool,
}

/// A part of an [`ArrayListing`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreePage {
    /// The arrays.
    pub items: Vec<ArrayInfo>,
    /// The groups.
    pub groups: Vec<GroupInfo>,
    /// In a first page, the groups above the prefix, outermost first and without their attributes.
    pub ancestors: Vec<GroupInfo>,
    /// The arrays and groups that are no newer than `changed_after`.
    pub unchanged: Vec<ArrayId>,
    /// The groups under which nothing is newer. What is under them is left out.
    pub unchanged_under: Vec<ArrayId>,
    /// Where the next page goes on.
    pub last: String,
    /// Whether the listing ends here.
    pub is_last: bool,
    /// For a snapshot, its version. Otherwise it changes whenever a name, attributes or permissions
    /// under the prefix do. If it differs between two pages, they may not belong together.
    pub stamp: Version,
    /// The version that the page shows.
    pub version: Version,
}

/// A part of a listing of other things.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    /// Empty only in a last page.
    pub items: Vec<T>,
    /// Whether the listing ends here.
    pub is_last: bool,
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
