//! Reading external extents, whose bytes are in the files of an archive.
//!
//! - `read`: from some bytes of an extent to the parts of chunks that have them.
//! - `staging`: each chunk is decoded by one node, which keeps it on its flash for the whole pool.
//! - `dependents`: whether anything in the pool rests on some files.
//! - `seen`: checksums of what has been read from users' files.
//! - `streams`: how far to stage ahead of a reader.
//! - `store`: the names and the chunks of the Zarr stores that the pool writes.

mod damage;
mod dependents;
mod memo;
mod read;
mod seen;
mod staging;
pub(crate) mod state;
pub(crate) mod store;
mod streams;
mod tables;

pub(crate) use damage::recheck_for_ever;
pub(crate) use dependents::{find_dependent, other_keepers};
pub(crate) use read::{bytes_under, check_sample, read, read_runs, stage};
pub(crate) use staging::{Purpose, StagingHandler, is_home, read_back, read_uncached};
