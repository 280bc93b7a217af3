//! The files and folders that this attempt of a job has *cleared* outside its steps: emptied, moved
//! or removed. Each is known by a digest of its path, so that all ranks can hear of it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::inputs::digest;

const MAX_NOTED: usize = 100_000;
/// For all ranks together.
const MAX_SHARED: usize = 100_000;

/// What a rank tells the others about one path.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Notice {
    /// After so many loops.
    Cleared(u64, u64),
    Excused(u64),
}

#[derive(Default)]
pub(super) struct Clearings {
    /// With the number of loops before each was first cleared.
    own: BTreeMap<u64, u64>,
    /// Likewise, by any rank.
    heard: BTreeMap<u64, u64>,
    /// Those that a rank has written or cleared in a repeatable block, so that they may start afresh.
    excused: BTreeSet<u64>,
    notices: Vec<Notice>,
}

/// Of the path and of the folders above it.
fn keys(path: &Path) -> impl Iterator<Item = u64> {
    path.ancestors().map(|it| digest(&it.as_os_str()))
}

fn is_before(cleared: &BTreeMap<u64, u64>, path: &Path, of_loop: u64) -> bool {
    !cleared.is_empty() && keys(path).filter_map(|it| cleared.get(&it)).any(|&it| it < of_loop)
}

impl Clearings {
    /// `is_wanted` gets it past the limit. Other ranks hear only of one that `was_there`.
    pub fn add(&mut self, path: &Path, loops: u64, (was_there, is_wanted): (bool, bool)) {
        let key = digest(&path.as_os_str());
        if (self.own.len() < MAX_NOTED || is_wanted) && !self.own.contains_key(&key) {
            self.own.insert(key, loops);
            self.notices.extend(was_there.then_some(Notice::Cleared(key, loops)));
        }
    }

    pub fn excuse(&mut self, path: &Path) {
        let key = digest(&path.as_os_str());
        if self.excused.len() < MAX_NOTED && self.excused.insert(key) {
            self.notices.push(Notice::Excused(key));
        }
    }

    /// This rank's share of the latest, since a folder is removed after its files.
    pub fn notices(&self, ranks: u32) -> &[Notice] {
        &self.notices[self.notices.len().saturating_sub(MAX_SHARED / ranks as usize)..]
    }

    pub fn hear(&mut self, notice: Notice) {
        match notice {
            Notice::Cleared(key, loops) => {
                let first = self.heard.entry(key).or_insert(loops);
                *first = loops.min(*first);
            }
            Notice::Excused(key) => _ = self.excused.insert(key),
        }
    }

    pub fn is_excused(&self, path: &Path) -> bool {
        !self.excused.is_empty() && keys(path).any(|it| self.excused.contains(&it))
    }

    /// Whether this rank has cleared the file before the loop of this number, from 1.
    pub fn by_this_rank(&self, path: &Path, of_loop: u64) -> bool {
        is_before(&self.own, path, of_loop)
    }

    /// Likewise, for all that have been heard from.
    pub fn by_any_rank(&self, path: &Path, of_loop: u64) -> bool {
        self.by_this_rank(path, of_loop)
            || (is_before(&self.heard, path, of_loop) && !self.is_excused(path))
    }
}
