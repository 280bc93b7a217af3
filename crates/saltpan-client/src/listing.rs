//! Whole listings, put together from the pages in which a node gives them.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use saltpan_proto::local::{Call, MAX_ACCESSES, Reply};
use saltpan_proto::{Access, ArrayListing, Doubt, STAGING_PREFIX, SnapshotSummary, TreePage};

use crate::wire::unpack;
use crate::{ArrayId, ArrayInfo, Error, GroupInfo, Pool, Reason, Result, Version};

/// A listing that is still torn after this long, and after as many passes, is given up.
const TIMEOUT: Duration = Duration::from_secs(10);
const MIN_PASSES: usize = 4;

/// The arrays and groups at or under a name.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// In the order of their names.
    pub arrays: Vec<ArrayInfo>,
    /// Likewise.
    pub groups: Vec<GroupInfo>,
    /// The groups above that name, outermost first and without their attributes.
    pub ancestors: Vec<GroupInfo>,
    /// No name, attribute or permission in it has changed between this version and the next.
    pub stamp: Version,
    /// A version at which their names, attributes and permissions were as listed.
    pub version: Version,
}

/// One walk through the pages of a listing.
#[derive(Default)]
struct Pass {
    listing: Listing,
    /// That of its first page.
    stamp: Option<Version>,
    is_torn: bool,
    /// The name and the owner of an array that had changed since the pass before.
    changed: Option<(String, u32)>,
}

impl Pool {
    /// The arrays at or under a name, with their attributes left empty. For `""`, all that are not hidden.
    pub fn list(&self, prefix: &str) -> Result<Vec<ArrayInfo>> {
        Ok(self.list_tree(prefix, false)?.arrays)
    }

    /// Those and the groups, as they were at one version.
    pub fn list_tree(&self, prefix: &str, with_attrs: bool) -> Result<Listing> {
        self.whole(ArrayListing { prefix: prefix.into(), with_attrs, ..ArrayListing::default() })
    }

    /// A group's own arrays and groups. They need not be of one version.
    pub fn children(&self, group: &str) -> Result<Listing> {
        let mut asked = ArrayListing { prefix: group.into(), ..ArrayListing::default() };
        let start = if group.is_empty() { 0 } else { group.len() + 1 };
        let is_child = |name: &str| name.get(start..).is_some_and(|part| !part.contains('/'));
        let mut listing = Listing::default();
        loop {
            let page = self.page(&asked)?;
            listing.arrays.extend(page.items.into_iter().filter(|it| is_child(&it.spec.name)));
            listing.groups.extend(page.groups.into_iter().filter(|it| is_child(&it.name)));
            if page.is_last {
                return Ok(listing.sorted());
            }
            // Skip the rest of the subgroup in which the page ends.
            asked.after = Some(match page.last.get(start..).and_then(|rest| rest.find('/')) {
                Some(slash) => {
                    format!("{}{}", &page.last[..=start + slash], char::MAX).max(page.last)
                }
                None => page.last,
            });
        }
    }

    /// What is hidden, and has a name that is longer than `start` and begins with it. That is not of
    /// one version, so nobody can hold this up. What keeps its name throughout is in it.
    pub fn list_staged(&self, start: &str) -> Result<Listing> {
        let (prefix, after) = (STAGING_PREFIX.into(), Some(start.into()));
        let mut asked = ArrayListing { prefix, after, ..ArrayListing::default() };
        let mut listing = Listing::default();
        loop {
            let page = self.page(&asked)?;
            listing
                .arrays
                .extend(page.items.into_iter().filter(|it| it.spec.name.starts_with(start)));
            listing.groups.extend(page.groups.into_iter().filter(|it| it.name.starts_with(start)));
            if page.is_last || !page.last.starts_with(start) {
                return Ok(listing.sorted());
            }
            asked.after = Some(page.last);
        }
    }

    /// A named snapshot's arrays and groups as they were. Begin at its version to read them.
    pub fn open_snapshot(&self, name: &str) -> Result<Listing> {
        let snapshot = Some(name.into());
        self.whole(ArrayListing { snapshot, with_attrs: true, ..ArrayListing::default() })
    }

    /// The changes that a rebuild of the directory has left in doubt.
    pub fn doubts(&self) -> Result<Vec<Doubt>> {
        let mut doubts = Vec::<Doubt>::new();
        loop {
            let after = doubts.last().map_or(0, |doubt| doubt.id);
            let page = unpack!(self.call(Call::Doubts { after })?, Reply::Doubts(page) => page)?;
            if page.is_empty() {
                return Ok(doubts);
            }
            doubts.extend(page);
        }
    }

    /// See [`Query::Givers`](saltpan_proto::directory::Query::Givers).
    #[doc(hidden)]
    pub fn givers(&self) -> Result<Vec<(u32, Version)>> {
        unpack!(self.call(Call::Givers)?, Reply::Givers(it) => it)
    }

    /// See [`Query::HeldForms`](saltpan_proto::directory::Query::HeldForms).
    #[doc(hidden)]
    pub fn held_forms(&self) -> Result<Vec<saltpan_proto::directory::HeldForm>> {
        let (since, mut forms, mut after) = (self.version()?, Vec::new(), None);
        loop {
            let reply = self.call(Call::HeldForms { since, after })?;
            let page = unpack!(reply, Reply::HeldForms(page) => page)?;
            let Some(last) = page.last() else { return Ok(forms) };
            after = Some((last.array, last.holder));
            forms.extend(page);
        }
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

    /// See [`Query::Accesses`](saltpan_proto::directory::Query::Accesses).
    #[doc(hidden)]
    pub fn accesses(
        &self,
        arrays: &[ArrayId],
        version: Version,
        is_kept: bool,
    ) -> Result<Vec<Vec<Access>>> {
        let mut found = Vec::new();
        for some in arrays.chunks(MAX_ACCESSES) {
            let reply = self.call(Call::Accesses { arrays: some.into(), version, is_kept })?;
            found.extend(unpack!(reply, Reply::Accesses(it) => it)?);
        }
        Ok(found)
    }

    /// See [`Query::Shared`](saltpan_proto::directory::Query::Shared).
    #[doc(hidden)]
    pub fn is_shared(
        &self,
        arrays: [(ArrayId, Version); 2],
        bytes: std::ops::Range<u64>,
    ) -> Result<bool> {
        unpack!(self.call(Call::Shared { arrays, bytes })?, Reply::Shared(it) => it)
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
    fn whole(&self, asked: ArrayListing) -> Result<Listing> {
        self.whole_with(asked, || Ok(()))
    }

    /// Likewise. Its version is that of the page which followed the last call of `before_page`.
    pub(crate) fn whole_with(
        &self,
        asked: ArrayListing,
        mut before_page: impl FnMut() -> Result<()>,
    ) -> Result<Listing> {
        let (started, mut pass) = (Instant::now(), Pass::default());
        for passes in 1.. {
            pass = self.pass_after(pass, asked.clone(), &mut before_page)?;
            if pass.stamp.is_some() && !pass.is_torn {
                return Ok(pass.listing.sorted());
            } else if passes >= MIN_PASSES && started.elapsed() > TIMEOUT {
                break;
            }
        }
        if let Some(name) = asked.snapshot {
            let why = format!("snapshot {name:?} keeps being replaced; open it later");
            return Err(Error::unavailable(why));
        }
        let example = pass.changed.map(|(name, uid)| format!(", such as {name:.80} of user {uid}"));
        Err(Reason::TornListing.error(format!(
            "too many arrays keep changing to be listed{}; list a longer prefix",
            example.unwrap_or_default()
        )))
    }

    /// It need not be of one version. What keeps its name throughout is in it.
    pub(crate) fn one_pass(&self, asked: ArrayListing) -> Result<Listing> {
        Ok(self.pass_after(Pass::default(), asked, || Ok(()))?.listing.sorted())
    }

    fn pass_after(
        &self,
        earlier: Pass,
        mut asked: ArrayListing,
        mut before_page: impl FnMut() -> Result<()>,
    ) -> Result<Pass> {
        asked.changed_after = earlier.stamp;
        let Listing { arrays, groups, .. } = earlier.listing;
        let mut arrays: HashMap<_, _> = arrays.into_iter().map(|it| (it.id, it)).collect();
        let mut groups: HashMap<_, _> = groups.into_iter().map(|it| (it.id, it)).collect();
        let (mut pass, mut skipped) = (Pass::default(), HashSet::new());
        loop {
            before_page()?;
            let page = self.page(&asked)?;
            pass.is_torn |= *pass.stamp.get_or_insert(page.stamp) != page.stamp;
            let first = page.items.first().map(|it| (it.spec.name.clone(), it.access.owner));
            pass.changed = pass.changed.or(first);
            let listing = &mut pass.listing;
            for id in &page.unchanged {
                match (arrays.remove(id), groups.remove(id)) {
                    (Some(array), _) => listing.arrays.push(array),
                    (_, Some(group)) => listing.groups.push(group),
                    _ => return Ok(Pass::default()),
                }
            }
            listing.arrays.extend(page.items);
            listing.groups.extend(page.groups);
            (listing.stamp, listing.version) = (page.stamp, page.version);
            if asked.after.replace(page.last).is_none() {
                listing.ancestors = page.ancestors;
            }
            skipped.extend(page.unchanged_under);
            if page.is_last {
                listing.add_under(&skipped, arrays.into_values(), groups.into_values());
                return Ok(pass);
            }
        }
    }

    fn page(&self, asked: &ArrayListing) -> Result<TreePage> {
        unpack!(self.call(Call::Arrays(asked.clone()))?, Reply::Arrays(page) => page)
    }
}

impl Listing {
    /// Its array of this name.
    pub fn array(&self, name: &str) -> Option<&ArrayInfo> {
        self.arrays.get(self.arrays.binary_search_by_key(&name, |it| &it.spec.name).ok()?)
    }

    /// Its group of this name, or the one above it.
    pub fn group(&self, name: &str) -> Option<&GroupInfo> {
        self.groups.iter().chain(&self.ancestors).find(|it| it.name == name)
    }

    /// Takes those of an earlier pass's arrays and groups that are under these of its own groups.
    fn add_under(
        &mut self,
        skipped: &HashSet<ArrayId>,
        arrays: impl Iterator<Item = ArrayInfo>,
        groups: impl Iterator<Item = GroupInfo>,
    ) {
        let skipped = self.groups.iter().filter(|it| skipped.contains(&it.id));
        let names: HashSet<_> = skipped.map(|it| it.name.clone()).collect();
        let is_under =
            |name: &str| name.match_indices('/').any(|(end, _)| names.contains(&name[..end]));
        self.arrays.extend(arrays.filter(|it| is_under(&it.spec.name)));
        self.groups.extend(groups.filter(|it| is_under(&it.name)));
    }

    fn sorted(mut self) -> Self {
        self.arrays.sort_by(|a, b| a.spec.name.cmp(&b.spec.name));
        self.groups.sort_by(|a, b| a.name.cmp(&b.name));
        self
    }
}
