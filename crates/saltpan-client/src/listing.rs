//! Whole listings, put together from the pages in which a node gives them.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use saltpan_proto::local::{Call, MAX_MEMBER_ARRAYS, Reply};
use saltpan_proto::{Access, ArrayListing, Page, STAGING_PREFIX, SnapshotSummary};

use crate::wire::unpack;
use crate::{ArrayId, ArrayInfo, Error, Pool, Result, Version};

/// A listing that is still torn after this long, and after as many passes, is given up.
const TIMEOUT: Duration = Duration::from_secs(10);
const MIN_PASSES: usize = 4;
/// A page has about 900 arrays with short names.
const FIRST_PAGES: usize = 32;

/// One walk through the pages of a listing.
#[derive(Default)]
struct Pass {
    arrays: Vec<ArrayInfo>,
    /// That of its first page.
    stamp: Option<Version>,
    is_torn: bool,
    /// The name and the owner of an array that had changed since the pass before.
    changed: Option<(String, u32)>,
}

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

    /// The start of [`Self::list`], up to the first page that has an array of `owner`. It is not of one
    /// version and has a bounded length, so nobody can hold this up.
    pub(crate) fn list_first(&self, prefix: &str, owner: u32) -> Result<Vec<ArrayInfo>> {
        let mut listing = ArrayListing { prefix: prefix.into(), ..ArrayListing::default() };
        let mut arrays = Vec::<ArrayInfo>::new();
        for _ in 0..FIRST_PAGES {
            let page = self.page(&listing)?;
            let is_last = page.is_last || page.items.iter().any(|it| it.access.owner == owner);
            arrays.extend(page.items);
            if is_last {
                break;
            }
            listing.after = arrays.last().map(|last| last.spec.name.clone());
        }
        Ok(arrays)
    }

    /// The staged arrays whose names are longer than `start`, and begin with it. They are not of one
    /// version, so nobody can hold this up. An array that keeps its name throughout is among them.
    pub fn list_staged(&self, start: &str) -> Result<Vec<ArrayInfo>> {
        let mut listing = ArrayListing { prefix: STAGING_PREFIX.into(), ..ArrayListing::default() };
        let mut arrays = Vec::<ArrayInfo>::new();
        loop {
            listing.after = Some(arrays.last().map_or(start, |last| &last.spec.name).into());
            let page = self.page(&listing)?;
            let expected = arrays.len() + page.items.len();
            arrays.extend(page.items.into_iter().take_while(|it| it.spec.name.starts_with(start)));
            if page.is_last || arrays.len() < expected {
                return Ok(arrays);
            }
        }
    }

    /// A number that changes whenever an array under `prefix` is made, deleted or renamed, or gets new
    /// attributes or permissions. If it is the same before a listing and after a begin, the listing is
    /// of that version.
    pub fn stamp(&self, prefix: &str) -> Result<Version> {
        let (prefix, after) = (prefix.into(), Some(char::MAX.into()));
        Ok(self.page(&ArrayListing { prefix, after, ..ArrayListing::default() })?.stamp)
    }

    /// The version at which to begin to read a named snapshot, and its arrays as they were then.
    pub fn open_snapshot(&self, name: &str) -> Result<(Version, Vec<ArrayInfo>)> {
        let snapshot = Some(name.into());
        self.arrays(ArrayListing { snapshot, with_attrs: true, ..ArrayListing::default() })
    }

    /// The names of the arrays that their owners have purged from a snapshot, scratch arrays apart.
    #[doc(hidden)]
    pub fn purged_from(&self, snapshot: &str) -> Result<Vec<String>> {
        let mut names = Vec::<String>::new();
        loop {
            let after = names.last().cloned().unwrap_or_default();
            let reply = self.call(Call::Purged { snapshot: snapshot.into(), after })?;
            let page = unpack!(reply, Reply::Purged(page) => page)?;
            if page.is_empty() {
                return Ok(names);
            }
            names.extend(page);
        }
    }

    /// How many parts the prefix had that the named snapshot of this version was taken of, if that is known.
    #[doc(hidden)]
    pub fn snapshot_depth(&self, version: Version) -> Result<Option<u32>> {
        unpack!(self.call(Call::SnapshotDepth { version })?, Reply::SnapshotDepth(it) => it)
    }

    /// The permissions that these arrays have now, or had when they were deleted, if any version is kept.
    #[doc(hidden)]
    pub fn accesses(&self, arrays: &[ArrayId]) -> Result<Vec<Option<Access>>> {
        let mut found = Vec::new();
        for some in arrays.chunks(MAX_MEMBER_ARRAYS) {
            let reply = self.call(Call::Accesses { arrays: some.into() })?;
            found.extend(unpack!(reply, Reply::Accesses(it) => it)?);
        }
        Ok(found)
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

    /// The names, attributes and permissions of one version. After a torn pass, the next asks only
    /// for what has changed. That usually fits one page, which no change can tear.
    fn arrays(&self, listing: ArrayListing) -> Result<(Version, Vec<ArrayInfo>)> {
        let (started, mut pass) = (Instant::now(), Pass::default());
        for passes in 1.. {
            pass = self.pass_after(pass, listing.clone())?;
            if let Some(stamp) = pass.stamp.filter(|_| !pass.is_torn) {
                return Ok((stamp, pass.arrays));
            } else if passes >= MIN_PASSES && started.elapsed() > TIMEOUT {
                break;
            }
        }
        if let Some(name) = listing.snapshot {
            let why = format!("snapshot {name:?} keeps being replaced; open it later");
            return Err(Error::Unavailable(why));
        }
        let example = pass.changed.map(|(name, uid)| format!(", such as {name:.80} of user {uid}"));
        Err(Error::Unavailable(format!(
            "too many arrays keep changing to be listed{}; list a longer prefix",
            example.unwrap_or_default()
        )))
    }

    fn pass_after(&self, earlier: Pass, mut listing: ArrayListing) -> Result<Pass> {
        listing.changed_after = earlier.stamp;
        let mut known: HashMap<ArrayId, _> =
            earlier.arrays.into_iter().map(|array| (array.id, array)).collect();
        let mut pass = Pass::default();
        loop {
            let mut page = self.page(&listing)?;
            pass.is_torn |= *pass.stamp.get_or_insert(page.stamp) != page.stamp;
            let first = page.items.first().map(|it| (it.spec.name.clone(), it.access.owner));
            pass.changed = pass.changed.or(first);
            for id in &page.unchanged {
                let Some(array) = known.remove(id) else { return Ok(Pass::default()) };
                page.items.push(array);
            }
            page.items.sort_by(|a, b| a.spec.name.cmp(&b.spec.name));
            listing.after = page.items.last().map(|last| last.spec.name.clone());
            pass.arrays.extend(page.items);
            if page.is_last {
                return Ok(pass);
            }
        }
    }

    fn page(&self, listing: &ArrayListing) -> Result<Page<ArrayInfo>> {
        unpack!(self.call(Call::Arrays(listing.clone()))?, Reply::Arrays(page) => page)
    }
}
