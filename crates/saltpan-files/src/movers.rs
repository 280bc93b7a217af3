//! Who has had a hand in where an array is. No I/O.
//!
//! Moving an array, or a group above it, needs no right to read it. So where a user's rights are lent to
//! others, a place says nothing of that user's will unless all who chose it could have copied the array there.

use std::collections::HashMap;

use saltpan_client::{Access, ArrayInfo, Listing};
use saltpan_proto::Placement;

use crate::paths::parent;

/// The placements of a listing's groups, by name.
pub(crate) struct Movers<'a>(HashMap<&'a str, Placement>);

impl<'a> Movers<'a> {
    pub(crate) fn of(tree: &'a Listing) -> Self {
        let groups = tree.groups.iter().chain(&tree.ancestors);
        Self(groups.map(|it| (it.name.as_str(), it.placement)).collect())
    }

    /// Another user whose move gave `array` its name, and who may not read what has this `access`.
    /// A group's move counts only for what was under it by then.
    pub(crate) fn stranger(&self, array: &ArrayInfo, access: Access) -> Option<u32> {
        let above = std::iter::successors(Some(parent(&array.spec.name)), |&it| Some(parent(it)));
        let above = above.take_while(|it| !it.is_empty()).filter_map(|it| self.0.get(it));
        let (own_uid, mut under_since) = (rustix::process::geteuid().as_raw(), array.placement.at);
        let moves =
            [&array.placement].into_iter().chain(above).filter_map(|&Placement { at, mover }| {
                under_since = under_since.max(at);
                mover.filter(|_| at == under_since)
            });
        moves.filter(|it| !it.may_read(access)).map(|it| it.uid).find(|&uid| uid != own_uid)
    }
}
