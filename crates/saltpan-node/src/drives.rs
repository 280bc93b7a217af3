//! All the directories of a node, one on each of its drives.

use std::collections::BTreeMap;
use std::io;

use anyhow::{Result, ensure};
use rustix::io::Errno;
use saltpan_flash::DriveConfig;
use saltpan_proto::PoolId;
use saltpan_runtime::{Counter, Metrics};

use crate::config::Config;
use crate::flash_dir::{FlashDir, SHARDS};
use crate::mount_points::MountPoints;

/// The errors that a wrong path, missing rights or a limit cause. They are for the operator to fix, and
/// may be on every node at once. Any other that a file system gives means that its drive has failed.
const MISTAKES: [Errno; 13] = [
    Errno::ACCESS,
    Errno::PERM,
    Errno::NOENT,
    Errno::NOTDIR,
    Errno::ISDIR,
    Errno::EXIST,
    Errno::LOOP,
    Errno::NAMETOOLONG,
    Errno::NOSPC,
    Errno::DQUOT,
    Errno::MFILE,
    Errno::NFILE,
    Errno::NOMEM,
];

/// A node's directories, which no other process can claim while this lives.
pub struct Drives {
    /// The first of `dir`, and those of the others that work.
    dirs: Vec<FlashDir>,
    failed: usize,
}

impl Drives {
    /// Turns down directories that are in use, someone else's, or in the wrong order. Changes nothing.
    pub fn check(config: &Config, pool: PoolId) -> Result<()> {
        config.dir.check_apart()?;
        let first = FlashDir::open_unchanged(config.dir.first(), pool, config.id)?;
        // A first drive that was away for a while has a replica too, which is out of date.
        let first_written_at = first.and_then(|dir| dir.replica_written_at());
        for path in &config.dir.all()[1..] {
            match FlashDir::open_with(path, pool, config.id, &[SHARDS]) {
                Err(error) if is_drive_failure(&error) => {}
                opened => ensure!(
                    opened?.and_then(|dir| dir.replica_written_at()) <= first_written_at,
                    "{} has this node's range directory; make it the first of `dir`",
                    path.display()
                ),
            }
        }
        Ok(())
    }

    /// Claims them all. A node cannot run without the first, but leaves out any other that has failed
    /// or is not mounted.
    pub(crate) fn claim(config: &Config, pool: PoolId) -> Result<Self> {
        let mut dirs = vec![FlashDir::claim(config.dir.first(), pool, config.id)?];
        let (others, mut in_use) = (&config.dir.all()[1..], Vec::new());
        let mount_points = MountPoints::load(config.dir.first());
        for path in others {
            if let Some(expected) = mount_points.missing_for(path) {
                tracing::error!(
                    "the drive of {} is not mounted at {}; going on without it. Mount it and restart \
                     the node, or give `dir` another path",
                    path.display(),
                    expected.display()
                );
                continue;
            }
            match FlashDir::claim_with(path, pool, config.id, &[SHARDS]) {
                Err(error) if is_drive_failure(&error) => {
                    tracing::error!(
                        "{error:#}; going on without it, and its shards will be replaced"
                    );
                }
                claimed => {
                    dirs.push(claimed?);
                    in_use.push(path);
                }
            }
        }
        if let Err(error) = mount_points.update(config.dir.first(), others, &in_use) {
            tracing::warn!(%error, "cannot record where the drives are mounted");
        }
        Ok(Self { failed: config.dir.all().len() - dirs.len(), dirs })
    }

    pub(crate) fn first(&self) -> &FlashDir {
        &self.dirs[0]
    }

    /// Their folders of shards. Directories on one file system share its size, and what is reserved on it.
    pub(crate) fn for_store(&self, metrics: &Metrics) -> Result<Vec<DriveConfig>> {
        metrics.counter("flash_drives_failed").set(self.failed as u64);
        let devices = self.dirs.iter().map(FlashDir::device).collect::<Result<Vec<_>>>()?;
        let reserved = BTreeMap::from_iter(devices.iter().map(|it| (*it, Counter::default())));
        let open = |(dir, device): (&FlashDir, &u64)| {
            let sharers = devices.iter().filter(|&other| other == device).count() as u64;
            Ok(DriveConfig {
                name: dir.path().display().to_string(),
                disk: dir.disk(SHARDS, metrics)?,
                size_bytes: dir.file_system_bytes()? / sharers,
                reserved_bytes: reserved[device].clone(),
            })
        };
        self.dirs.iter().zip(&devices).map(open).collect()
    }

    /// The free space of all their file systems.
    pub(crate) fn free_bytes(&self) -> Result<u64> {
        let free = self.dirs.iter().map(|dir| Ok((dir.device()?, dir.free_bytes()?)));
        Ok(free.collect::<Result<BTreeMap<_, _>>>()?.values().sum())
    }

    /// What is left of `bytes` without the drives that were left out, whose sizes are not known.
    pub(crate) fn usable_share(&self, bytes: u64) -> u64 {
        bytes - bytes / (self.dirs.len() + self.failed) as u64 * self.failed as u64
    }
}

fn is_drive_failure(error: &anyhow::Error) -> bool {
    let errno = error.downcast_ref::<io::Error>().and_then(Errno::from_io_error);
    errno.is_some_and(|errno| !MISTAKES.contains(&errno))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_error_of_the_block_layer_is_a_drive_failure() {
        let is_failure =
            |errno| is_drive_failure(&anyhow::Error::from(io::Error::from(errno)).context("b"));
        let failures = [
            Errno::IO,
            Errno::NODATA,
            Errno::TIMEDOUT,
            Errno::NOLINK,
            Errno::REMOTEIO,
            Errno::ILSEQ,
            Errno::BADE,
        ];
        assert!(failures.into_iter().all(is_failure));
        assert!(
            !is_failure(Errno::ACCESS) && !is_drive_failure(&anyhow::anyhow!("another node's"))
        );
    }
}
