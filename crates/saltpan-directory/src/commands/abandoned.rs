//! Deleting the staged arrays of imports and other dataset writes whose process has died.
//!
//! A builder keeps a lock on its lockfile (see [`STAGING_PREFIX`]), and locks die with their process.
//! A builder whose lockfile is deleted before it has locked it makes it again.

use std::ops::Bound;

use saltpan_proto::{Result, STAGING_PREFIX, User};

use crate::Directory;

/// An import of many files can be resumed, so its arrays are kept for a day after its last write.
const RESUMABLE_PREFIX: &str = ".staging/import-";
const RESUMABLE_S: u64 = 24 * 3600;
/// One scan looks at this many names, and each lockfile is judged by as many.
const MAX_SCANNED: usize = 4096;
const MAX_FOUND: usize = 16;
const MAX_DELETED: usize = 256;

impl Directory {
    /// Some abandoned lockfiles. Each call goes on from `cursor`, where the last one stopped.
    pub(crate) fn find_abandoned(&self, cursor: &mut String) -> Vec<String> {
        let after = Bound::Excluded(STAGING_PREFIX.max(cursor));
        let names = self.catalog.names.range::<str, _>((after, Bound::Unbounded));
        let staged = names.map_while(|(name, _)| Some((name, lockfile_of(name)?)));
        let (mut found, mut previous) = (Vec::new(), "");
        for (count, (name, lockfile)) in staged.enumerate() {
            if std::mem::replace(&mut previous, lockfile) != lockfile && self.is_abandoned(lockfile)
            {
                found.push(lockfile.to_owned());
            }
            if count == MAX_SCANNED || found.len() == MAX_FOUND {
                cursor.clone_from(name);
                return found;
            }
        }
        cursor.clear();
        found
    }

    /// In the order of their names, which a resumed import relies on, and the lockfile last.
    pub(crate) fn delete_abandoned(&mut self, lockfile: &str) {
        if lockfile_of(lockfile) != Some(lockfile) || !self.is_abandoned(lockfile) {
            return;
        }
        let arrays =
            self.names().under_after(lockfile, lockfile).chain(self.names().named(lockfile));
        let idle = arrays.take_while(|array| !array.is_being_published()).take(MAX_DELETED);
        let names: Vec<_> = idle.map(|array| array.spec.name.clone()).collect();
        names.iter().for_each(|name| self.remove(name));
    }

    /// The names under a lockfile are its owner's, or a stranger could take one that a builder needs.
    pub(crate) fn check_may_stage(&self, user: &User, name: &str) -> Result<()> {
        match lockfile_of(name) {
            Some(lockfile) if lockfile != name && self.catalog.names.contains_key(lockfile) => {
                self.names().owned(user, lockfile).map(drop)
            }
            _ => Ok(()),
        }
    }

    fn is_abandoned(&self, lockfile: &str) -> bool {
        let kept_s = if lockfile.starts_with(RESUMABLE_PREFIX) { RESUMABLE_S } else { 0 };
        let age_s = |modified_s| self.arrays.unix_s.saturating_sub(modified_s);
        !self.names().named(lockfile).is_ok_and(|array| self.is_locked_from(array, 0))
            && self
                .names()
                .under(lockfile)
                .take(MAX_SCANNED)
                .all(|it| age_s(it.modified_s) >= kept_s)
    }
}

/// `.staging/ID`, of that name and of those under it.
fn lockfile_of(name: &str) -> Option<&str> {
    let rest = name.strip_prefix(STAGING_PREFIX)?;
    Some(&name[..STAGING_PREFIX.len() + rest.find('/').unwrap_or(rest.len())])
}
