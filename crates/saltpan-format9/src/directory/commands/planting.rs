//! Giving the arrays of a converted directory their tree, and whether that fits the voters.

use crate::proto::{ArrayId, Error, GroupInfo, Result};

use crate::directory::Directory;
use crate::directory::arrays::Array;
use crate::directory::footprint::weight_with_purged;

impl Directory {
    /// Builds the tree of a directory that has none. `groups` come parents first. Each of `arrays` is
    /// the id and the position of one that is not deleted, and has its whole name in its spec.
    pub fn plant_tree(&mut self, groups: &[GroupInfo], arrays: &[(ArrayId, u64)]) -> Result<()> {
        self.recount();
        for group in groups {
            let GroupInfo { id, access, position, unsettled, modified_s, .. } = *group;
            if self.arrays.get(id).is_some() {
                return Err(Error::BadValue(format!("the id of group {:?} is in use", group.name)));
            }
            let texts = [&*group.attrs, &*group.layout];
            self.arrays.insert(Array::of_group(id, &group.name, texts, access, self.version));
            self.arrays.update(id, |record| record.modified_s = modified_s);
            self.plant(id, position)?;
            self.arrays.tree.group_mut(id).into_iter().for_each(|it| it.is_unsettled = unsettled);
        }
        arrays.iter().try_for_each(|&(id, position)| self.plant(id, position))
    }

    /// Works out anew what each user pays, which depends on how names and attributes are stored.
    pub fn recount(&mut self) {
        self.arrays.recount();
        self.catalog.snapshot_bytes = 0;
        let named = self.catalog.snapshots.values().map(|it| (&**it, self.purged.get(&it.name)));
        let unfinished = self.catalog.unfinished.iter().map(|it| (&it.snapshot, Some(&it.purged)));
        let discarded = self.catalog.discarded.iter().map(|it| (&it.snapshot, None));
        let charges =
            Vec::from_iter(named.chain(unfinished).chain(discarded).map(|(snapshot, purged)| {
                (snapshot.owner, weight_with_purged(snapshot, purged.into_iter().flatten()))
            }));
        charges.into_iter().for_each(|(owner, bytes)| self.recharge_snapshot(owner, 0, bytes));
    }

    fn plant(&mut self, id: ArrayId, position: u64) -> Result<()> {
        let record = self.arrays.existing(id)?;
        let (name, is_group) = (record.spec.name.clone(), record.is_group);
        let published_at = record.published_at;
        let tree = &mut self.arrays.tree;
        let (parent, leaf) = tree.nearest(&name);
        if leaf.is_empty() || leaf.contains('/') || tree.group(parent).is_none() {
            return Err(Error::BadValue(format!("{name:?} is taken, or has no group above it")));
        }
        tree.insert(id, &name, is_group);
        tree.attach(id, (parent, leaf), Some(position), self.version);
        tree.set_published_at(id, published_at);
        Ok(())
    }
}
