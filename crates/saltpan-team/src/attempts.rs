//! What keeps an earlier attempt from changing the job's files, as the `fence` does for the pool.
//! [`ATTEMPTS_SUFFIX`] describes the mark, which the preloaded library reads for the program's own calls.

use std::io::{Error, Result};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{self, OFlags};
use saltpan_proto::preload::{ASIDE_PREFIX, ATTEMPTS_SUFFIX};

use crate::record::own_uid;
use crate::undo_notes::open;

const FLAGS: OFlags = OFlags::NOFOLLOW.union(OFlags::NONBLOCK);

/// One attempt of a job, as its files know it.
#[derive(Clone)]
pub(crate) struct Attempt {
    mark: PathBuf,
    number: u32,
}

impl Attempt {
    pub fn new(base: &Path, job: &str, number: u32) -> Self {
        Self { mark: base.join(format!("{ASIDE_PREFIX}{job}{ATTEMPTS_SUFFIX}")), number }
    }

    /// Shuts the earlier ones out. A write can only lengthen the mark, so a late one does no harm.
    pub fn begin(&self) -> Result<()> {
        let mark = open(&self.mark, FLAGS | OFlags::WRONLY | OFlags::CREATE, 0o600)?;
        if mark.metadata()?.uid() != own_uid() {
            return Err(Error::other(format!("another user has made {:?}", self.mark)));
        }
        if let Err(error) = rustix::io::pwrite(&mark, b"\0", u64::from(self.number.max(1)) - 1) {
            // A hole needs no room on a full disk.
            match crate::aside::lacks_room(&error.into()) {
                true if mark.metadata()?.len() >= self.number.into() => {}
                true => fs::ftruncate(&mark, self.number.into())?,
                false => return Err(error.into()),
            }
        }
        mark.sync_data()
    }

    /// Call it just before each change that a rollback makes. Fails once a later attempt has begun.
    pub fn check(&self) -> Result<()> {
        // Unlike `stat`, these opens make NFS ask its server.
        let _ = self.mark.parent().map(|it| open(it, OFlags::DIRECTORY, 0));
        let mark = open(&self.mark, FLAGS, 0).and_then(|it| it.metadata());
        match mark.is_ok_and(|it| it.uid() == own_uid() && it.len() > self.number.into()) {
            true => Err(Error::other("a later attempt of the job has begun")),
            false => Ok(()),
        }
    }
}
