//! Whole listings, put together from the pages in which a node gives them.

use saltpan_proto::local::{Call, Reply};
use saltpan_proto::{ArrayListing, SnapshotSummary};

use crate::wire::unpack;
use crate::{ArrayInfo, Error, Pool, Result, Version};

/// How often a listing starts again because of a change between two of its pages.
const ATTEMPTS: usize = 3;

impl Pool {
    /// The arrays under a prefix, all of them for `""`, with their attributes left empty.
    pub fn list(&self, prefix: &str) -> Result<Vec<ArrayInfo>> {
        Ok(self.arrays(ArrayListing { prefix: prefix.into(), ..ArrayListing::default() })?.1)
    }

    /// [`Self::list`], with the attributes.
    pub fn list_with_attrs(&self, prefix: &str) -> Result<Vec<ArrayInfo>> {
        let listing =
            ArrayListing { prefix: prefix.into(), with_attrs: true, ..ArrayListing::default() };
        Ok(self.arrays(listing)?.1)
    }

    /// A number that changes whenever an array under `prefix` is made, deleted or renamed, or gets new
    /// attributes. If it is the same before a listing and after a begin, the listing is of that version.
    pub fn stamp(&self, prefix: &str) -> Result<Version> {
        let (prefix, after) = (prefix.into(), Some(char::MAX.into()));
        let listing = ArrayListing { prefix, after, ..ArrayListing::default() };
        unpack!(self.call(Call::Arrays(listing))?, Reply::Arrays(page) => page.stamp)
    }

    /// The version at which to begin to read a named snapshot, and its arrays as they were then.
    pub fn open_snapshot(&self, name: &str) -> Result<(Version, Vec<ArrayInfo>)> {
        let snapshot = Some(name.into());
        self.arrays(ArrayListing { snapshot, with_attrs: true, ..ArrayListing::default() })
    }

    /// The named snapshots.
    pub fn snapshots(&self) -> Result<Vec<SnapshotSummary>> {
        let mut snapshots = Vec::<SnapshotSummary>::new();
        loop {
            let after = snapshots.last().map(|last| last.name.clone());
            let page =
                unpack!(self.call(Call::Snapshots { after })?, Reply::Snapshots(page) => page)?;
            snapshots.extend(page.items);
            if page.is_last {
                return Ok(snapshots);
            }
        }
    }

    /// Arrays that are renamed together should appear together. But a user who renames without
    /// pause must not keep everybody from listing, so the last attempt stands.
    fn arrays(&self, mut listing: ArrayListing) -> Result<(Version, Vec<ArrayInfo>)> {
        let (mut arrays, mut first_stamp, mut attempt) = (Vec::<ArrayInfo>::new(), None, 1);
        loop {
            listing.after = arrays.last().map(|last| last.spec.name.clone());
            let page =
                unpack!(self.call(Call::Arrays(listing.clone()))?, Reply::Arrays(page) => page)?;
            if *first_stamp.get_or_insert(page.stamp) != page.stamp {
                if attempt < ATTEMPTS {
                    (arrays, first_stamp, attempt) = (Vec::new(), None, attempt + 1);
                    continue;
                } else if let Some(name) = &listing.snapshot {
                    let why = format!("snapshot {name:?} keeps being replaced; open it later");
                    return Err(Error::Unavailable(why));
                }
            }
            arrays.extend(page.items);
            if page.is_last {
                return Ok((page.stamp, arrays));
            }
        }
    }
}
