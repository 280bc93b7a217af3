//! A whole pool in one thread, replayable from a seed: the production consensus, directory, engine
//! and shard store, on a simulated clock, network and disks.
//!
//! A seed gives a `scenario`. The `cluster` runs its nodes, each with a few `program`s, while the
//! `nemesis` strikes. All that the programs send and get back goes into the `history`, where the
//! `arbiter` adds the outcomes that they never learnt. After the `finale`, which looks for
//! missing and leaked shards, the `checker` holds the history against the promises.

mod arbiter;
mod archives;
mod arrays;
mod batch;
mod checker;
mod cluster;
mod finale;
mod health;
mod history;
mod lost_commit;
mod nemesis;
mod operator;
mod pins;
mod program;
mod protection;
mod report;
mod revisions;
mod revocations;
mod run;
mod scenario;
mod script;
mod tally;
mod unsaved;

pub use batch::run_all;
pub use report::{Promise, Report, Summary, Violation};
pub use run::{run, run_with};
pub use scenario::{
    FIRST_ARCHIVE_SEED, FIRST_BATCH_SEED, FIRST_CLONE_SEED, FIRST_DEAD_DRIVE_SEED,
    FIRST_DIRECTORY_ONLY_SEED, FIRST_DOMAIN_SEED, FIRST_FILE_FAULT_SEED, FIRST_HALO_SEED,
    FIRST_HISTORY_SEED, FIRST_HUNG_FLASH_SEED, FIRST_LOCAL_LAYOUT_SEED, FIRST_LOST_COMMIT_SEED,
    FIRST_PROGRAMS_ONLY_SEED, FIRST_RANK_SEED, FIRST_REBOOT_SEED, FIRST_RESUME_SEED,
    FIRST_REVISION_SEED, FIRST_REVOCATION_SEED, FIRST_ROLE_SEED, FIRST_SHARING_SEED,
    FIRST_SLOW_NODE_SEED, FIRST_STEP_SEED, FIRST_SURVIVOR_SEED, FIRST_UNSAVED_SEED,
    FIRST_WIDE_SEED,
};
