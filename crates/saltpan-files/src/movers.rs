//! Who has had a hand in what has the name that is served. No I/O.
//!
//! Moving an array or a group, or a group above it, needs no right to it. So the name stands for what its
//! server's user meant only if all who moved it could have done as much with no move: have copied what is
//! there now, or overwritten what was there before.

use std::collections::HashMap;

use saltpan_client::{Access, Listing};
use saltpan_proto::{ArrayId, Mover, Placement, Usurper};

use crate::audience::own_uid;
use crate::paths::parent;

/// An array or a group, with the other users whose moves gave it its name.
#[derive(Clone)]
pub(crate) struct Placed {
    pub(crate) access: Access,
    movers: Vec<Mover>,
}

impl Placed {
    /// `lineage` is as for [`Placement::movers`].
    fn new(access: Access, lineage: impl IntoIterator<Item = Placement>) -> Self {
        Self {
            access,
            movers: Placement::movers(lineage).filter(|it| it.uid != own_uid()).collect(),
        }
    }

    /// One of them who may not read an array.
    pub(crate) fn stranger_to(&self, array: Access) -> Option<u32> {
        self.movers.iter().find(|it| !it.may_read(array)).map(|it| it.uid)
    }

    /// Who has taken the name from the `earlier` array or group, if this one has the id `own_id`.
    pub(crate) fn usurper(&self, own_id: ArrayId, earlier: (ArrayId, Access)) -> Option<Usurper> {
        Usurper::of(own_uid(), earlier, (own_id, self.access), self.movers.iter().copied())
    }
}

/// The placements of a listing's groups, by name.
pub(crate) struct Movers<'a>(HashMap<&'a str, Placement>);

impl<'a> Movers<'a> {
    pub(crate) fn of(tree: &'a Listing) -> Self {
        let groups = tree.groups.iter().chain(&tree.ancestors);
        Self(groups.map(|it| (it.name.as_str(), it.placement)).collect())
    }

    pub(crate) fn placed(&self, name: &str, access: Access, own: Placement) -> Placed {
        let above = std::iter::successors(Some(parent(name)), |&it| Some(parent(it)));
        let above = above.take_while(|it| !it.is_empty()).filter_map(|it| self.0.get(it));
        Placed::new(access, [own].into_iter().chain(above.copied()))
    }
}
