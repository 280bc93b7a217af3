//! The memory that the node shares with programs. The crate's raw pointers all live here.

mod arena;
mod huge_slots;
mod mailbox;
mod mapping;
mod passing_pages;
mod reclaimer;
mod workspace;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;

use rustix::fs::{FallocateFlags, MemfdFlags, Mode, SealFlags};

pub(crate) use arena::{Arena, CacheSlot, Shape};
pub(crate) use mailbox::MappedMailbox;
pub(crate) use workspace::{Slot, Workspace};

/// A sparse file in memory. Nobody can change its size, so no access of ours ever faults past its
/// end; and no other user can open it anew, so a read-only descriptor stays read-only.
pub(crate) fn create_sealed(name: &str, len: u64) -> io::Result<File> {
    let file = create_of_fixed_size(name, len)?;
    rustix::fs::fcntl_add_seals(&file, SealFlags::SEAL)?;
    Ok(file)
}

/// Likewise, but more seals can be added.
fn create_of_fixed_size(name: &str, len: u64) -> io::Result<File> {
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let file = File::from(rustix::fs::memfd_create(name, flags)?);
    file.set_len(len)?;
    rustix::fs::fchmod(&file, Mode::RUSR)?;
    rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW)?;
    Ok(file)
}

/// Frees the memory behind part of a sparse file, whoever else has it open or mapped.
fn free(file: &File, bytes: Range<u64>) {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    if let Err(error) = rustix::fs::fallocate(file, flags, bytes.start, bytes.end - bytes.start) {
        tracing::warn!(%error, "cannot free shared memory");
    }
}

/// The memory behind a sparse file.
fn resident_bytes(file: &File) -> u64 {
    file.metadata().map_or(0, |metadata| metadata.blocks() * 512)
}
