//! A named snapshot that lasts only while one call needs it.
//!
//! It is for names that change faster than they can be listed. A named snapshot is that of its first log
//! entry, so no later change can tear it. It also makes its user a holder whom the directory knows.

use std::hash::{BuildHasher, RandomState};
use std::time::{SystemTime, UNIX_EPOCH};

use saltpan_proto::PASSING_PREFIX;

use crate::guard;
use crate::{CatalogChange, Error, ErrorKind, Listing, Pool, Result};

/// One that is older was left by a program that died with its node.
const MOST_AGE_S: u64 = 600;

/// A named snapshot that is deleted when this is dropped.
pub struct PassingSnapshot {
    pool: Pool,
    name: String,
}

impl PassingSnapshot {
    pub(super) fn create(pool: &Pool, prefix: &str) -> Result<Self> {
        let start = format!("{PASSING_PREFIX}{}/", rustix::process::geteuid().as_raw());
        let now_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let made_s = |name: &str| name.strip_prefix(&start)?.split('/').next()?.parse::<u64>().ok();
        for old in pool.snapshots()? {
            if made_s(&old.name).is_some_and(|it| it < now_s.saturating_sub(MOST_AGE_S)) {
                delete(pool, old.name);
            }
        }
        let snapshot = Self {
            pool: pool.clone(),
            name: format!(
                "{start}{now_s}/{:016x}",
                RandomState::new().hash_one(std::process::id())
            ),
        };
        let (name, prefix) = (snapshot.name.clone(), prefix.to_owned());
        let lost = format!("contact was lost while {prefix:?} was opened; try again");
        match guard::exempt(|| pool.change(CatalogChange::CreateSnapshot { name, prefix })) {
            Err(Error { kind: ErrorKind::OutcomeUnknown(_), .. }) => Err(Error::unavailable(lost)),
            made => made.map(|()| snapshot),
        }
    }

    pub(super) fn open(&self) -> Result<Listing> {
        self.pool.open_snapshot(&self.name).map_err(|error| match error {
            // It went with the connection that made it.
            Error { kind: ErrorKind::NotFound, .. } => {
                Error::unavailable("contact with the node was lost; try again")
            }
            _ => error,
        })
    }
}

impl Drop for PassingSnapshot {
    fn drop(&mut self) {
        delete(&self.pool, std::mem::take(&mut self.name));
    }
}

/// If this fails, the user's next passing snapshot clears up.
fn delete(pool: &Pool, name: String) {
    let change = CatalogChange::DeleteSnapshot { name, unchanged_since: None };
    let _ = guard::exempt(|| pool.change(change));
}
