//! Which snapshot a path under `.snapshots` belongs to.
//!
//! `a/b` may be the snapshot `a/b`, or the group `b` of the snapshot `a`, and anyone may make either. So
//! between different users' snapshots, the mount's own user's comes first, and then root's. If neither
//! comes first, the path is refused.

use std::collections::BTreeSet;

use saltpan_client::{Error, Result, SnapshotSummary};

use crate::paths::join;

/// The snapshots, as one user's mount shows them.
pub(super) struct SnapshotNames {
    /// In the order of their names.
    pub(super) all: Vec<SnapshotSummary>,
    pub(super) uid: u32,
}

impl SnapshotNames {
    /// The entries of a folder that lead to snapshots. A name such as `daily/7` takes two levels.
    pub(super) fn entries(&self, folder: &str) -> BTreeSet<&str> {
        let shown = self.all.iter().filter(|inner| {
            self.strangers_around(inner).all(|outer| self.trust(inner) > self.trust(outer))
        });
        let start = join(folder, "");
        shown.filter_map(|it| it.name.strip_prefix(&start)?.split('/').next()).collect()
    }

    /// Fails if something that the snapshot `outer` has at its top could as well be another's snapshot.
    pub(super) fn check_uncontested(&self, outer: &str, entry: &str) -> Result<()> {
        let path = join(outer, entry) + "/";
        let mut inside = self.all.iter().filter(|it| format!("{}/", it.name).starts_with(&path));
        let rival = inside.find(|inner| {
            let mut around = self.strangers_around(inner);
            around.any(|it| it.name == outer && self.trust(it) <= self.trust(inner))
        });
        rival.map_or(Ok(()), |SnapshotSummary { name, .. }| {
            Err(Error::permission_denied(format!(
                "snapshots {outer:?} and {name:?} have different owners, and both have {path:?}"
            )))
        })
    }

    /// Other users' snapshots in whose folders this one would lie.
    fn strangers_around(&self, inner: &SnapshotSummary) -> impl Iterator<Item = &SnapshotSummary> {
        let above = inner.name.match_indices('/').map(|(end, _)| &inner.name[..end]);
        let found =
            above.filter_map(|name| self.all.binary_search_by_key(&name, |it| &it.name).ok());
        found.map(|at| &self.all[at]).filter(|outer| outer.owner != inner.owner)
    }

    fn trust(&self, snapshot: &SnapshotSummary) -> (bool, bool) {
        (snapshot.owner == self.uid, snapshot.owner == 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seen_by(uid: u32, snapshots: [(&str, u32); 2]) -> SnapshotNames {
        let (version, created_s, arrays) = Default::default();
        let summary = |(name, owner): (&str, u32)| SnapshotSummary {
            name: name.into(),
            owner,
            version,
            created_s,
            arrays,
        };
        SnapshotNames { all: snapshots.map(summary).into(), uid }
    }

    #[test]
    fn a_contested_path_is_the_users_own_or_roots_or_nobodys() {
        // The owners of `a` and of `a/b/c`, and whether user 1 finds each at `a/b`.
        for (outer, inner, expected) in [
            (1, 2, (true, false)),
            (2, 1, (false, true)),
            (0, 2, (true, false)),
            (2, 0, (false, true)),
            (0, 1, (false, true)),
            (2, 3, (false, false)),
        ] {
            let names = seen_by(1, [("a", outer), ("a/b/c", inner)]);
            let found =
                (names.check_uncontested("a", "b").is_ok(), names.entries("a").contains("b"));
            assert_eq!(found, expected, "{outer} and {inner}");
            assert_eq!(names.check_uncontested("a", "bb"), Ok(()));
        }
        assert!(seen_by(1, [("a", 2), ("a/b/c", 2)]).entries("a").contains("b"));
    }
}
