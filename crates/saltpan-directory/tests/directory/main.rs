//! The directory and the scheduler, driven through their public interface.

mod anything;
mod batches;
mod catalog;
mod commits;
mod costs;
mod doubts;
mod groups;
mod lapses;
mod large_snapshots;
mod leader;
mod leases;
mod lengths;
mod locks;
mod model;
mod model_check;
mod moved_bytes;
mod overlays;
mod packs;
mod pool;
mod regressions;
mod revisions;
mod series;
mod shares;
mod tasks;
mod tiles;
mod tree_model;
