//! Each module carries out one kind of log entry, across the parts of the state.

pub(crate) mod abandoned;
pub(crate) mod catalog_changes;
pub(crate) mod commit;
mod conditions;
pub(crate) mod cuts;
pub(crate) mod decide;
mod draft;
pub(crate) mod drain;
pub(crate) mod holds;
mod incarnations;
pub(crate) mod joint;
mod lapses;
pub(crate) mod locking;
pub(crate) mod map_changes;
mod moved_bytes;
pub(crate) mod outliner;
pub(crate) mod overlays;
pub(crate) mod publishing;
pub(crate) mod purge;
pub(crate) mod relocate;
mod restores;
pub(crate) mod revisions;
pub(crate) mod shard_reports;
mod snapshot_deletion;
mod snapshots;
pub(crate) mod staging;
mod validation;
