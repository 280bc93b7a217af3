//! What a granted lock answers with.

pub(crate) mod begin;
mod boxed_pages;
mod shown;

use crate::directory::Directory;
use crate::directory::arrays::Array;
use crate::proto::Version;

impl Directory {
    /// Whether readers of this version may have seen other bytes of an array before a rebuild.
    fn is_uncertain(&self, array: &Array, version: Version) -> bool {
        self.uncertain_versions.iter().any(|it| it.contains(&version))
            && !array.snapshots.contains_key(&version)
    }
}
