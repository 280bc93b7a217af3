//! Links from one array to another, which can be followed both ways.

use crate::proto::ArrayId;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

/// Each source has one target.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Links {
    targets: OrdMap<ArrayId, ArrayId>,
    /// Each target, with each of its sources.
    sources: OrdSet<(ArrayId, ArrayId)>,
}

impl Links {
    pub fn target(&self, source: ArrayId) -> Option<ArrayId> {
        self.targets.get(&source).copied()
    }

    pub fn sources(&self, target: ArrayId) -> impl Iterator<Item = ArrayId> {
        self.sources.range((target, ArrayId(0))..=(target, ArrayId(u64::MAX))).map(|&(_, it)| it)
    }

    pub fn set(&mut self, source: ArrayId, target: ArrayId) {
        self.unset(source);
        self.targets.insert(source, target);
        self.sources.insert((target, source));
    }

    /// Returns the target that it had.
    pub fn unset(&mut self, source: ArrayId) -> Option<ArrayId> {
        self.targets.remove(&source).inspect(|&target| _ = self.sources.remove(&(target, source)))
    }

    /// Gives all the sources of a target another, or none.
    pub fn redirect(&mut self, old: ArrayId, new: Option<ArrayId>) {
        for source in Vec::from_iter(self.sources(old)) {
            self.unset(source);
            new.into_iter().for_each(|target| self.set(source, target));
        }
    }
}
