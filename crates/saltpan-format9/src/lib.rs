//! Reads the files of formats 8 and 9. Frozen: do not change what it decides.
//!
//! A node of those formats stops without a checkpoint. It leaves a Raft snapshot and the commands
//! after it, and only the rules that first decided them give the outcomes that were confirmed. So
//! `directory` and `proto` are those of commit `668aae01`, less all that applying a command does not
//! need. `files` reads what the consensus layer of that commit wrote, and `checkpoint` replays it.
#![allow(missing_docs, reason = "the copied types are public only for the converter")]

mod checkpoint;
mod directory;
mod files;
mod proto;
#[cfg(test)]
mod tests;

pub use checkpoint::{checkpoint, empty_format_8, from_format_8};
pub use files::{LOG_FILES, WATERMARK_FILES, format_of};
pub use proto::{
    Access, ArrayId, ArrayInfo, ArraySpec, Fill, GroupInfo, STAGING_PREFIX, SnapshotInfo, Version,
};
