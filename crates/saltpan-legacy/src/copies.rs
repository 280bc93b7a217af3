//! Which of several copies of a group's attributes a reader got.

use std::collections::BTreeMap;

use crate::carried::{Carrier, GroupCopy};

/// One array's copy of some group.
#[derive(Clone, Copy)]
pub(crate) struct Candidate<'a> {
    pub carrier: &'a Carrier<'a>,
    pub copy: &'a GroupCopy<'a>,
}

/// How many arrays at or under each prefix were written to each dataset.
pub(crate) struct Homes<'a>(BTreeMap<(&'a str, Option<&'a str>), usize>);

impl<'a> Homes<'a> {
    pub fn count(arrays: &'a [Carrier<'a>]) -> Self {
        let mut counts = BTreeMap::new();
        for array in arrays {
            for prefix in crate::groups_above(&array.old.name) {
                *counts.entry((prefix, array.layout.home.as_deref())).or_default() += 1;
            }
        }
        Self(counts)
    }

    /// A reader of the dataset `root` took the copy of the array that ranks highest. An array that
    /// was moved in still carries the groups of its old dataset. So one that lies where it was
    /// written comes first, or, in a dataset that was moved, one that comes from where most do.
    fn rank(&self, array: &Carrier, root: &str) -> (bool, usize, bool) {
        let (home, group) = (array.layout.home.as_deref(), array.layout.group.as_deref());
        let place = home.zip(group).map(|(home, group)| format!("{home}/{group}"));
        let is_in_place = place.is_some_and(|it| it.trim_end_matches('/') == array.folder());
        let is_in_its_group = match group {
            Some("") => array.folder() == root,
            _ => array.root().is_some(),
        };
        let fellows = self.0.get(&(root, home)).copied().unwrap_or_default();
        (is_in_place, fellows, is_in_place || is_in_its_group)
    }
}

/// The copies that can speak for a group, and the dataset in which they are compared.
///
/// Its own arrays' copies count if there are any. Another array's is current only for a group that
/// has none, and is taken from the innermost dataset that has one.
pub(crate) fn contenders<'a>(
    group: &'a str,
    candidates: &[Candidate<'a>],
) -> (Vec<Candidate<'a>>, &'a str) {
    let own = Vec::from_iter(candidates.iter().copied().filter(|it| it.carrier.folder() == group));
    let roots = |of: &[Candidate<'a>]| Vec::from_iter(of.iter().filter_map(|it| it.carrier.root()));
    if own.is_empty() {
        let root = roots(candidates).into_iter().max_by_key(|root| root.len());
        let of_root = candidates.iter().copied().filter(|it| it.carrier.root() == root);
        return (of_root.collect(), root.unwrap_or(group));
    }
    let root = roots(&own).into_iter().min_by_key(|root| root.len());
    (own, root.unwrap_or(group))
}

/// The one of a group's [`contenders`] that a reader got.
pub(crate) fn choose<'a>(
    contenders: &[Candidate<'a>],
    root: &str,
    homes: &Homes,
) -> Option<Candidate<'a>> {
    contenders.iter().copied().max_by_key(|it| (homes.rank(it.carrier, root), it.carrier.order()))
}
