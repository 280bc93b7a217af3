//! Who came first under a name. Anyone can make an array under any name, and can copy all that
//! another's arrays show, so only this tells a reader whose the dataset is.

use std::collections::BTreeMap;

use ring::digest::{SHA256, digest};
use saltpan_proto::{STAGING_PREFIX, Version};
use serde::{Deserialize, Serialize};

/// A longer prefix has no record.
const MAX_PARTS: usize = 8;
/// Owners who come after these are not recorded.
const MAX_OWNERS: usize = 8;

/// Of a prefix. Whoever could make two collide could come first under a name without being seen.
type Digest = u128;

/// A record for each prefix that has arrays under it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seniority(BTreeMap<Digest, Record>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Record {
    /// How many each owner has there. None is zero.
    arrays: Vec<(u32, u64)>,
    /// When each owner first had an array there, in order. It outlasts that owner's arrays, so
    /// replacing them all loses nothing.
    arrivals: Vec<(Version, u32)>,
}

impl Seniority {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// An array gets a name. `owner_of` gives the owner of an array whose name is a prefix of it.
    pub fn add(
        &mut self,
        name: &str,
        owner: u32,
        now: Version,
        owner_of: impl Fn(&str) -> Option<u32>,
    ) {
        for prefix in prefixes(name) {
            let record = self.0.entry(digest_of(prefix)).or_default();
            if record.arrays.is_empty() {
                let earlier = Version(now.0.saturating_sub(1));
                record.arrivals.extend(owner_of(prefix).map(|uid| (earlier, uid)));
            }
            record.count(owner, 1);
            if record.arrivals.len() < MAX_OWNERS && record.arrival_of(owner).is_none() {
                record.arrivals.push((now, owner));
            }
        }
    }

    /// An array loses a name. An operator who takes away its owner's last one may be clearing out a
    /// stranger, or about to restore the dataset. So that owner is then only as senior as the next.
    pub fn remove(&mut self, name: &str, owner: u32, is_by_operator: bool) {
        for key in prefixes(name).map(digest_of) {
            let Some(record) = self.0.get_mut(&key) else { continue };
            let left = record.count(owner, -1);
            if record.arrays.is_empty() {
                self.0.remove(&key);
            } else if left == 0 && is_by_operator {
                record.demote(owner);
            }
        }
    }

    /// An array's new owner is as senior as its old one.
    pub fn hand_over(&mut self, name: &str, from: u32, to: u32) {
        for key in prefixes(name).map(digest_of) {
            let Some(record) = self.0.get_mut(&key) else { continue };
            record.count(from, -1);
            record.count(to, 1);
            if let Some(since) = record.arrival_of(from)
                && record.arrival_of(to).is_none_or(|own| own > since)
            {
                record.arrivals.retain(|&(_, uid)| uid != to);
                record.arrivals.push((since, to));
                record.arrivals.sort();
            }
        }
    }

    /// An owner who is not among them came no earlier than the last.
    pub fn arrivals(&self, prefix: &str) -> Vec<(Version, u32)> {
        self.0.get(&digest_of(prefix)).map(|record| record.arrivals.clone()).unwrap_or_default()
    }
}

impl Record {
    /// Returns how many arrays the owner has now.
    fn count(&mut self, owner: u32, change: i64) -> u64 {
        let at = self.arrays.iter().position(|&(uid, _)| uid == owner);
        let count = at.map_or(0, |at| self.arrays.swap_remove(at).1).saturating_add_signed(change);
        self.arrays.extend((count > 0).then_some((owner, count)));
        count
    }

    /// Leaves an owner no earlier than the first of those who have arrays there.
    fn demote(&mut self, owner: u32) {
        let is_present = |uid| self.arrays.iter().any(|it| it.0 == uid);
        let first = self.arrivals.iter().find(|it| is_present(it.1)).or(self.arrivals.last());
        let first = first.map_or(Version(0), |it| it.0);
        for (since, _) in self.arrivals.iter_mut().filter(|it| it.1 == owner) {
            *since = first.max(*since);
        }
        self.arrivals.sort();
    }

    fn arrival_of(&self, owner: u32) -> Option<Version> {
        self.arrivals.iter().find(|&&(_, uid)| uid == owner).map(|&(since, _)| since)
    }
}

fn prefixes(name: &str) -> impl Iterator<Item = &str> {
    let parts = if name.starts_with(STAGING_PREFIX) { 0 } else { MAX_PARTS };
    name.match_indices('/').take(parts).map(|(end, _)| &name[..end])
}

fn digest_of(prefix: &str) -> Digest {
    let whole = digest(&SHA256, prefix.as_bytes());
    whole.as_ref().iter().take(16).fold(0, |sum, &byte| sum << 8 | Digest::from(byte))
}
