//! Which of several copies of a group's attributes a reader got.

use std::collections::{BTreeMap, BTreeSet};

use crate::carried::{Carrier, GroupCopy};
use crate::groups_above;

/// One array's copy of some group.
#[derive(Clone, Copy)]
pub(crate) struct Candidate<'a> {
    pub carrier: &'a Carrier<'a>,
    pub copy: &'a GroupCopy<'a>,
}

impl Candidate<'_> {
    /// Whether a reader could not tell the two apart.
    pub fn is_like(&self, other: &Self) -> bool {
        self.copy.attrs.is_like(&other.copy.attrs) && self.copy.layout.is_like(&other.copy.layout)
    }
}

/// Where the datasets are, and where their arrays come from.
pub(crate) struct Datasets<'a> {
    /// The groups that hold a dataset's variable, or are its root.
    groups: BTreeSet<&'a str>,
    /// How many arrays under each prefix were written to each dataset.
    homes: BTreeMap<(&'a str, Option<&'a str>), usize>,
}

impl<'a> Datasets<'a> {
    pub fn new(arrays: &'a [Carrier<'a>]) -> Self {
        let variables = arrays.iter().filter(|it| it.layout.group.is_some());
        let groups = variables.flat_map(|it| it.root().into_iter().chain([it.folder()])).collect();
        let mut homes = BTreeMap::new();
        for array in arrays {
            for prefix in groups_above(&array.old.name) {
                *homes.entry((prefix, array.layout.home.as_deref())).or_default() += 1;
            }
        }
        Self { groups, homes }
    }

    /// The one of a group's [`contenders`] that a reader got who opened its whole dataset. One who
    /// opened another name could get another: see [`Self::read_from`].
    pub fn choose<'c>(&self, group: &str, contenders: &[Candidate<'c>]) -> Option<Candidate<'c>> {
        let root = groups_above(group).find(|it| self.groups.contains(it)).unwrap_or(group);
        self.highest(root, contenders.iter().copied())
    }

    /// The one of a group's `copies` that a reader got who opened `root`, which is the group or lies above it.
    pub fn read_from<'c>(
        &self,
        root: &str,
        group: &str,
        copies: &[Candidate<'c>],
    ) -> Option<Candidate<'c>> {
        let own = copies.iter().copied().filter(|it| it.carrier.folder() == group);
        let carried = copies.iter().copied().filter(|it| it.carrier.root() == Some(root));
        self.highest(root, own).or_else(|| self.highest(root, carried))
    }

    fn highest<'c>(
        &self,
        root: &str,
        copies: impl Iterator<Item = Candidate<'c>>,
    ) -> Option<Candidate<'c>> {
        copies.max_by_key(|it| (self.rank(it.carrier, root), it.carrier.order()))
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
        let fellows = self.homes.get(&(root, home)).copied().unwrap_or_default();
        (is_in_place, fellows, is_in_place || is_in_its_group)
    }
}

/// The copies that can speak for a group. Its own arrays' count if there are any. Another array's is
/// current only for a group that has none, and is taken from the innermost dataset that has one.
pub(crate) fn contenders<'a>(group: &str, mut copies: Vec<Candidate<'a>>) -> Vec<Candidate<'a>> {
    let is_own = |it: &Candidate| it.carrier.folder() == group;
    if copies.iter().any(is_own) {
        copies.retain(is_own);
    } else {
        let root = copies.iter().filter_map(|it| it.carrier.root()).max_by_key(|root| root.len());
        copies.retain(|it| it.carrier.root() == root);
    }
    copies
}
