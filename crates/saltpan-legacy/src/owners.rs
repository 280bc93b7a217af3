//! Whose group a prefix becomes.
//!
//! An owner trusted the operators, whoever could write one of their arrays, and the colleagues that
//! their arrays named. Trust passed on, but not from a user who was known to be in a Unix group only
//! by the pool's record. The system's user database is not asked, since machines may differ in it.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use saltpan_proto::{Access, STICKY};

use crate::carried::Carrier;

/// That of a group with owners who do not all trust each other.
pub(crate) const FOLDER: Access = Access { owner: 0, group: 0, mode: STICKY | 0o777 };
const GROUP_WRITE: u16 = 0o020;
const WORLD_WRITE: u16 = 0o002;

/// The permissions of the group above these arrays, unless it has strangers.
pub(crate) fn access_above(arrays: &[&Carrier], operators: &[u32]) -> Option<Access> {
    let first = arrays.iter().min_by_key(|it| it.order())?.old.access;
    let accesses = || arrays.iter().map(|it| it.old.access);
    let by_owner = arrays.iter().copied().into_group_map_by(|it| it.old.access.owner);
    let shared = accesses().filter(|it| it.mode & GROUP_WRITE != 0).map(|it| it.group).counts();
    let most_shared = shared.into_iter().max_by_key(|&(group, count)| (count, group));
    let group = most_shared.map_or(first.group, |(group, _)| group);
    let mode_for_group =
        |it: Access| if it.group == group { it.mode } else { it.mode & !GROUP_WRITE };
    let read = accesses().fold(0, |mode, it| mode | it.mode) & 0o044;
    // A write bit lets others delete any child too, so one array's gives it only where they have added.
    let by_all = accesses().fold(0o022, |mode, it| mode & mode_for_group(it));
    let write = if by_owner.len() == 1 {
        by_all
    } else {
        let trust = Trust::new(arrays, operators);
        if !by_owner.keys().all(|&owner| trust.takes_all(owner)) {
            return None;
        }
        by_all | most_shared.map_or(0, |_| GROUP_WRITE)
    };
    Some(Access {
        owner: first.owner,
        group,
        mode: 0o700 | read | read >> 2 | write | (write & WORLD_WRITE) << 3,
    })
}

struct Trust<'a> {
    by_owner: BTreeMap<u32, Vec<&'a Carrier<'a>>>,
    /// The owners of the arrays that each Unix group has.
    in_group: BTreeMap<u32, BTreeSet<u32>>,
    operators: &'a [u32],
}

impl<'a> Trust<'a> {
    fn new(arrays: &[&'a Carrier<'a>], operators: &'a [u32]) -> Self {
        let mut trust = Self { by_owner: BTreeMap::new(), in_group: BTreeMap::new(), operators };
        for &array in arrays {
            let Access { owner, group, .. } = array.old.access;
            trust.by_owner.entry(owner).or_default().push(array);
            trust.in_group.entry(group).or_default().insert(owner);
        }
        trust
    }

    /// Whether this owner took every array for part of their dataset.
    fn takes_all(&self, owner: u32) -> bool {
        let (mut trusted, mut shared) = (BTreeSet::new(), BTreeSet::new());
        let mut unasked = [&[owner, 0], self.operators].concat();
        while let Some(uid) = unasked.pop() {
            for array in
                self.by_owner.get(&uid).filter(|_| trusted.insert(uid)).into_iter().flatten()
            {
                let Access { group, mode, .. } = array.old.access;
                if mode & WORLD_WRITE != 0 {
                    return true;
                }
                unasked.extend(&array.layout.joins);
                if mode & GROUP_WRITE != 0 && shared.insert(group) {
                    unasked.extend(&self.in_group[&group]);
                }
            }
        }
        let others = self.by_owner.iter().filter(|(uid, _)| !trusted.contains(*uid));
        let mut others = others.flat_map(|(_, arrays)| arrays);
        others.all(|array| array.old.member_of.iter().any(|group| shared.contains(group)))
    }
}
