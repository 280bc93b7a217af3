//! The pool as a read-only filesystem, through FUSE.

mod dates;
mod file;
mod filesystem;
mod inodes;
mod lingering;
mod names;
mod read_ahead;
mod snapshot_names;
mod standby;
mod whole_reads;
mod windows;

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use fuser::{Config, MountOption, Session};
use saltpan_client::{Error, Pool};

use self::filesystem::Filesystem;
pub use self::standby::fail_requests;

/// What the system's table of mounts gives as the source of each.
pub const FILESYSTEM_NAME: &str = "saltpan";
/// A thread waits for each request that the node is serving.
const THREADS: usize = 16;

/// What a mount shares with whoever looks after it.
#[derive(Default)]
pub struct Watch {
    /// Whether the death of this process would be noticed, by a standby or as a command's failure.
    /// netCDF files open only while this is set.
    pub is_guarded: AtomicBool,
    /// The cause of the first I/O error that a program has been given.
    pub failure: OnceLock<Error>,
}

/// A mounted filesystem. Only its own user can enter it.
pub struct Mount(Session<Filesystem>);

impl Mount {
    /// Mounts the pool on a folder. Programs wait there until it is [served](Self::serve).
    pub fn new(pool: Pool, folder: &Path, watch: Arc<Watch>) -> io::Result<Self> {
        let mut config = Config::default();
        config.mount_options = vec![MountOption::RO, MountOption::FSName(FILESYSTEM_NAME.into())];
        config.n_threads = Some(THREADS);
        Session::new(Filesystem::new(pool, watch), folder, &config).map(Self)
    }

    /// Its FUSE device, for a process that is to [`fail_requests`] after this one. None if the kernel
    /// cannot hand requests over.
    pub fn device_for_standby(&self) -> io::Result<Option<OwnedFd>> {
        let device = self.0.as_fd();
        standby::resend(device).ok().map(|()| device.try_clone_to_owned()).transpose()
    }

    /// Serves it until it is unmounted.
    pub fn serve(self) -> io::Result<()> {
        self.0.run()
    }
}
