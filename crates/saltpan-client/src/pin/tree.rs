//! Pinning a tree: its names, attributes, shapes and bytes, all of one version.
//!
//! A listing is of one version, and that is the version which is pinned. So whatever changes between the
//! two does not matter, and nothing has to be checked afterwards.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use saltpan_proto::ArrayListing;
use saltpan_proto::local::Call;

use super::Pin;
use super::passing::PassingSnapshot;
use crate::guard::guard;
use crate::remote::Remote;
use crate::{
    ArrayId, ArrayInfo, Error, ErrorKind, Listing, PinnedArray, Pool, Reach, Reason, Result,
    Version,
};

/// A program that was suspended between its listing and its pin may find the version collected.
const MOST_ATTEMPTS: usize = 8;

/// Arrays and groups at one version, which is kept while this lives.
pub struct PinnedTree {
    /// All the groups, and the arrays that were chosen, in that order.
    pub listing: Listing,
    /// When each of those arrays last changed.
    pub changes: Vec<PinnedArray>,
    /// What keeps the version.
    pub pin: Pin,
}

/// The arrays that were chosen from a listing.
struct Choice {
    stamp: Version,
    ids: Vec<ArrayId>,
}

impl Choice {
    fn of(listing: &Listing, arrays: &[ArrayInfo]) -> Self {
        Self { stamp: listing.stamp, ids: arrays.iter().map(|it| it.id).collect() }
    }

    /// The same arrays in a later listing, unless a name, an attribute or a permission has changed.
    fn within(&self, listing: &Listing) -> Option<Vec<ArrayInfo>> {
        if listing.stamp != self.stamp {
            return None;
        }
        let by_id = HashMap::<_, _>::from_iter(listing.arrays.iter().map(|it| (it.id, it)));
        self.ids.iter().map(|id| by_id.get(id).copied().cloned()).collect()
    }
}

impl Pool {
    /// Pins the newest version of those arrays near `name` that `choose` takes from their listing. The
    /// others need not be readable.
    ///
    /// `choose` may be called more than once. It must not go by lengths, which are exact only in the result.
    pub fn pin_tree(
        &self,
        name: &str,
        reach: Reach,
        mut choose: impl FnMut(&Listing) -> Result<Vec<ArrayInfo>>,
    ) -> Result<PinnedTree> {
        let asked =
            ArrayListing { prefix: name.into(), reach, with_attrs: true, ..Default::default() };
        // Choosing may take longer than a version is held, so the next attempt must not do it again.
        let mut last = None;
        for _ in 0..MOST_ATTEMPTS {
            match self.pin_newest(&asked, &mut choose, &mut last) {
                Ok(Some(tree)) => return Ok(tree),
                Ok(None) => {}
                // An array was replaced after the listing, and the hold had run out.
                Err(late) if late.reason == Some(Reason::NotHeld) => {}
                Err(error) => return Err(guard().explain(error)),
            }
        }
        Err(Error::unavailable(format!(
            "{name:?} keeps changing faster than this program can pin it; try later"
        )))
    }

    /// Pins some `arrays` of a listing whose version is held, as a named snapshot's is. `None` if one of
    /// them does not have that version any more.
    pub fn pin_listed(
        &self,
        listing: Listing,
        mut arrays: Vec<ArrayInfo>,
    ) -> Result<Option<PinnedTree>> {
        let ids = Vec::from_iter(arrays.iter().map(|it| it.id));
        let Some((pin, changes)) = Pin::new(self, &ids, listing.version)? else { return Ok(None) };
        for (array, pinned) in arrays.iter_mut().zip(&changes) {
            array.spec.shape.first_mut().into_iter().for_each(|rows| *rows = pinned.rows);
        }
        Ok(Some(PinnedTree { listing: Listing { arrays, ..listing }, changes, pin }))
    }

    /// Pins some arrays at a version that is held. `None` if one of them does not have it any more.
    pub fn pin_arrays(&self, arrays: &[ArrayId], version: Version) -> Result<Option<Pin>> {
        Ok(Pin::new(self, arrays, version)?.map(|(pin, _)| pin))
    }

    /// Pins all that is under `name`, and holds it by a snapshot too. The directory knows of no pin, so only
    /// then can a user clone another's array that has been replaced since.
    pub fn pin_in_directory(&self, name: &str) -> Result<(PinnedTree, PassingSnapshot)> {
        let snapshot = PassingSnapshot::create(self, name)?;
        let listing = snapshot.open()?;
        // A named snapshot lacks what its maker may not read, where a pin fails.
        self.pin_tree(name, Reach::Under, |it| Ok(it.arrays.clone()))?;
        let arrays = listing.arrays.clone();
        let purged = || Error::permission_denied(format!("{name:?} has been purged; try again"));
        Ok((self.pin_listed(listing, arrays)?.ok_or_else(purged)?, snapshot))
    }

    /// A version after which an array's bytes and length have not changed, up to one that is held.
    pub fn last_change(&self, array: ArrayId, at: Version) -> Result<Version> {
        let gone = || Error::unavailable(format!("array {array} has no version {at} any more"));
        Ok(Pin::new(self, &[array], at)?.ok_or_else(gone)?.1[0].last_change)
    }

    fn pin_newest(
        &self,
        asked: &ArrayListing,
        choose: &mut impl FnMut(&Listing) -> Result<Vec<ArrayInfo>>,
        last: &mut Option<Choice>,
    ) -> Result<Option<PinnedTree>> {
        let mut _hold = None;
        let before_page = || self.hold_versions().map(|hold| _hold = Some(hold));
        let (listing, _snapshot) = match self.whole_with(asked.clone(), before_page) {
            Err(torn) if torn.reason == Some(Reason::TornListing) => {
                let names = ArrayListing { with_attrs: false, ..asked.clone() };
                let seen = self.one_pass(names.clone())?;
                // A caller who will be refused should not pay for a snapshot first.
                self.check_none_closed(&Listing::default(), choose(&seen)?)?;
                let top = asked.reach.top(&asked.prefix, &seen.ancestors);
                let snapshot = match PassingSnapshot::create(self, top) {
                    // The names may yet rest, or room be freed.
                    Err(full) if matches!(full.kind, ErrorKind::NoSpace) => {
                        return Ok(None);
                    }
                    snapshot => snapshot?,
                };
                let listing = snapshot.open()?;
                self.check_none_closed(&listing, choose(&self.one_pass(names)?)?)?;
                (listing, Some(snapshot))
            }
            listing => (listing?, None),
        };
        let known = last.as_ref().and_then(|it| it.within(&listing));
        let arrays = known.map_or_else(|| choose(&listing), Ok)?;
        *last = Some(Choice::of(&listing, &arrays));
        self.pin_listed(listing, arrays)
    }

    /// A named snapshot lacks what its maker may not read, where a pin must fail.
    fn check_none_closed(&self, kept: &Listing, wanted: Vec<ArrayInfo>) -> Result<()> {
        let kept = HashSet::<_>::from_iter(kept.arrays.iter().map(|it| it.id));
        let lacking = wanted.iter().map(|it| it.id).filter(|id| !kept.contains(id));
        Pin::new(self, &Vec::from_iter(lacking), self.version()?).map(drop)
    }

    /// Keeps every version from now on, until the result is dropped or for a moment at most.
    fn hold_versions(&self) -> Result<Arc<Remote>> {
        self.repeating(|session, wait_limit| {
            let remote = Remote::new(&session.link);
            session.link.call(Call::HoldVersions { txn: remote.handle }, wait_limit).map(|_| remote)
        })
    }
}
