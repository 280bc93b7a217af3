//! The pool keeps its promises, seed after seed; and when it does not, the checker says so.

use std::num::NonZeroUsize;
use std::sync::{Condvar, Mutex, OnceLock};

use saltpan_proto::planted::Bug;
use saltpan_sim::{
    FIRST_ARCHIVE_SEED, FIRST_BATCH_SEED, FIRST_CLONE_SEED, FIRST_DEAD_DRIVE_SEED,
    FIRST_DIRECTORY_ONLY_SEED, FIRST_DOMAIN_SEED, FIRST_FILE_FAULT_SEED, FIRST_HALO_SEED,
    FIRST_HISTORY_SEED, FIRST_HUNG_FLASH_SEED, FIRST_LOCAL_LAYOUT_SEED, FIRST_LOST_COMMIT_SEED,
    FIRST_PROGRAMS_ONLY_SEED, FIRST_RANK_SEED, FIRST_REBOOT_SEED, FIRST_RESUME_SEED,
    FIRST_REVISION_SEED, FIRST_REVOCATION_SEED, FIRST_ROLE_SEED, FIRST_SHARING_SEED,
    FIRST_SLOW_NODE_SEED, FIRST_STEP_SEED, FIRST_SURVIVOR_SEED, FIRST_UNSAVED_SEED,
    FIRST_WIDE_SEED, Promise, Report, Summary, run, run_with,
};

/// Every seed that has ever failed. `journal/simulation-bugs.md` says what each one found.
const ONCE_FAILED: &[u64] = &[
    145, 189, 268, 356, 363, 441, 446, 528, 531, 634, 711, 771, 831, 841, 891, 1001, 1021, 1024,
    1229, 1506, 1995, 2117, 4405, 4492, 4635, 6069, 6653, 21181, 610_460, 1_000_206, 2_000_037,
    2_000_175, 2_000_279, 2_000_296, 2_000_385, 2_000_408, 2_000_410, 2_000_411, 2_000_465,
    2_000_523, 2_700_009, 3_000_014, 3_000_058, 3_000_514, 7_420_167, 18_041_871, 50_001_070,
    50_001_171, 50_001_213, 50_102_153, 50_104_817, 61_000_047,
];

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(12)
}

/// The threads of all tests together would take 37 GB, so only this many run their seeds at once.
const TESTS_AT_ONCE: usize = 6;
static RUNNING: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

struct Turn;

impl Turn {
    fn take() -> Self {
        let running = RUNNING.0.lock().expect("nothing panics under it");
        *RUNNING
            .1
            .wait_while(running, |running| *running == TESTS_AT_ONCE)
            .expect("nothing panics under it") += 1;
        Self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.0.lock().expect("nothing panics under it") -= 1;
        RUNNING.1.notify_one();
    }
}

fn run_all(
    seeds: impl Iterator<Item = u64> + Send,
    threads: usize,
    run: impl Fn(u64) -> Report + Sync,
) -> Summary {
    let _turn = Turn::take();
    saltpan_sim::run_all(seeds, threads, run)
}

/// These still run, and are expected to break this promise. See SIM1 and SIM2 in the README.
const OPEN_BUGS: [(u64, Promise); 4] = [
    (2_000_043, Promise::Visible),
    (2_700_009, Promise::Visible),
    (6_000_008, Promise::Visible),
    (6_000_005, Promise::Progress),
];

fn assert_all_pass(summary: &Summary) {
    let failures = summary.failures();
    let failures: Vec<_> =
        failures.filter(|it| !OPEN_BUGS.contains(&(it.0, it.1.promise))).collect();
    assert!(failures.is_empty(), "replay with `saltpan-sim SEED --log info`: {failures:#?}");
}

#[test]
fn every_promise_holds_under_every_fault() {
    let summary = run_all(0..200, threads(), run);
    assert_all_pass(&summary);
    // A run that never comes near the edge proves nothing.
    let counts = summary.counts();
    for path in [
        "begins: RangeLost",
        "drains finished",
        "ends: Refused",
        "ends: committed unheard",
        "extents at the end: coded, compressed",
        "extents at the end: coded, plain",
        "extents at the end: copied, plain",
        "nodes: commits_topped_up",
        "nodes: compacted_bytes",
        "nodes: damaged_shards",
        "nodes: degraded_read_bytes",
        "nodes: forwarded_bytes",
        "nodes: leases_lost",
        "nodes: remade_bytes",
        "nodes: repaired_bytes",
        "reads: RangeLost",
        "victims: the leader",
    ] {
        assert!(counts.get(path).is_some_and(|&count| count > 0), "no seed got to {path:?}");
    }
}

#[test]
fn every_promise_holds_when_nodes_are_started_twice() {
    let summary = run_all((FIRST_CLONE_SEED..).step_by(10).take(20), threads(), run);
    assert_all_pass(&summary);
    let counts = summary.counts();
    for path in ["clones: the clone went on", "clones: the original went on"] {
        assert!(counts.get(path).is_some_and(|&count| count > 0), "no seed got to {path:?}");
    }
}

#[test]
fn every_promise_holds_when_files_vanish_and_reads_fail() {
    let summary = run_all((FIRST_FILE_FAULT_SEED..).step_by(2).take(60), threads(), run);
    assert_all_pass(&summary);
    let counts = summary.counts();
    for path in ["nodes: flash_files_lost", "nodes: flash_read_errors", "faults: SlowDisk"] {
        assert!(counts.get(path).is_some_and(|&count| count > 0), "no seed got to {path:?}");
    }
}

#[test]
fn a_job_sees_its_unsaved_steps_and_nobody_else_does() {
    let summary = run_all((FIRST_UNSAVED_SEED..).take(24), threads(), run);
    assert_all_pass(&summary);
    let counts = summary.counts();
    for path in [
        "nodes: unsaved_evicted_bytes",
        "nodes: unsaved_fetched_bytes",
        "unsaved steps: calls failed",
        "unsaved steps: reads outside",
        "unsaved steps: saves",
    ] {
        assert!(counts.get(path).is_some_and(|&count| count > 0), "no seed got to {path:?}");
    }
}

#[test]
fn clones_keep_their_bytes_and_outlive_their_sources() {
    let summary = run_all((FIRST_SHARING_SEED..).take(18), threads(), run);
    assert_all_pass(&summary);
    let counts = summary.counts();
    for path in ["of clones", "written", "read", "calls failed", "outlived their sources"] {
        let count = counts.get(format!("clones: {path}").as_str());
        assert!(count.is_some_and(|&count| count > 0), "no seed got to {path:?}");
    }
}

#[test]
fn every_promise_holds_for_arrays_that_rest_on_archives() {
    let summary = run_all((FIRST_ARCHIVE_SEED..).take(24), threads(), run);
    assert_all_pass(&summary);
    let counts = summary.counts();
    for path in [
        "archivings: failed",
        "archivings: finished",
        "archivings: killed while swapping",
        "archivings: killed while writing",
        "nodes: archived_bytes",
        "nodes: staged_read_bytes",
        "nodes: stores_deleted",
        "reads of files: changed",
        "reads of files: gone",
        "reads of files: values",
    ] {
        assert!(counts.get(path).is_some_and(|&count| count > 0), "no seed got to {path:?}");
    }
}

#[test]
fn every_promise_holds_when_flash_hangs() {
    let summary = run_all((FIRST_HUNG_FLASH_SEED + 3..).step_by(4).take(24), threads(), run);
    assert_all_pass(&summary);
    let counts = summary.counts();
    for path in ["faults: HangDisk", "faults: HangAndRestart"] {
        assert!(counts.get(path).is_some_and(|&count| count > 0), "no seed got to {path:?}");
    }
}

#[test]
fn every_promise_holds_when_drives_die_under_running_nodes() {
    let summary = run_all((FIRST_DEAD_DRIVE_SEED..).take(16), threads(), run);
    assert_all_pass(&summary);
    let paths = ["faults: DeadDrive", "faults: Relabel"];
    assert_eq!(paths.map(|path| summary.counts().get(path) > Some(&0)), [true; 2]);
}

#[test]
fn every_promise_holds_for_batches_and_staged_transactions() {
    let summary = run_all((FIRST_BATCH_SEED..).take(100), threads(), run);
    assert_all_pass(&summary);
    let counts = summary.counts();
    for path in [
        "begins: Deadlock",
        "begins: NotFound",
        "ends: batch published",
        "ends: batch published unheard",
        "ends: part staged",
    ] {
        assert!(counts.get(path).is_some_and(|&count| count > 0), "no seed got to {path:?}");
    }
}

#[test]
fn every_promise_holds_for_programs_that_outlive_their_nodes() {
    let seeds = (FIRST_SURVIVOR_SEED..).take(30).chain((20 * FIRST_SURVIVOR_SEED..).take(10));
    let summary = run_all(seeds, threads(), run);
    assert_all_pass(&summary);
    let counts = summary.counts();
    for path in ["reader succeeded", "batch succeeded", "batch failed", "commit succeeded"] {
        let count = counts.get(format!("after a restart: {path}").as_str());
        assert!(count.is_some_and(|&count| count > 0), "no seed got to {path:?}");
    }
}

#[test]
fn every_promise_holds_when_bytes_stay_where_they_were_written() {
    let summary = run_all((FIRST_LOCAL_LAYOUT_SEED..).take(100), threads(), run);
    assert_all_pass(&summary);
    let counts = summary.counts();
    assert!(counts.get("nodes: shard_cache_read_bytes").is_some_and(|&count| count > 0));
}

#[test]
fn every_promise_holds_when_failure_domains_change() {
    let seeds = (FIRST_DOMAIN_SEED..).filter(|seed| seed.is_multiple_of(3));
    let summary = run_all(seeds.take(20), threads(), run);
    assert_all_pass(&summary);
    assert!(summary.counts().get("faults: LoseDomains").is_some_and(|&count| count > 0));
}

#[test]
fn a_pool_of_two_is_not_made_to_lose_two_domains() {
    assert_all_pass(&run_all([34_000_020].into_iter(), 1, |seed| run_with(seed, Some(2))));
}

#[test]
fn a_revision_happens_with_its_commit_or_not_at_all() {
    let summary = run_all((FIRST_REVISION_SEED..).take(24), threads(), run);
    assert_all_pass(&summary);
    assert!(summary.counts().get("revisions made").is_some_and(|&count| count > 0));
}

#[test]
fn every_promise_holds_with_disks_from_before_the_pool_grew_and_with_rebuilds() {
    let summary = run_all((FIRST_HISTORY_SEED..).take(30), threads(), run);
    assert_all_pass(&summary);
    let counts = summary.counts();
    for path in [
        "changes in doubt that were kept",
        "faults: RebuildAfterThreeLosses",
        "faults: RebuildBesideThePool",
        "faults: RebuildNeedlessly",
        "faults: RestoreFromBeforeGrowth",
    ] {
        assert!(counts.get(path).is_some_and(|&count| count > 0), "no seed got to {path:?}");
    }
}

#[test]
fn every_promise_holds_when_voters_are_declared_lost_and_return() {
    let summary = run_all((FIRST_RESUME_SEED..).take(30), threads(), run);
    assert_all_pass(&summary);
    assert!(summary.counts().get("faults: ResumeWithoutSome").is_some_and(|&count| count > 0));
}

#[test]
fn no_read_is_answered_after_a_forced_recovery_that_lacks_a_commit() {
    let summary = run_all((FIRST_LOST_COMMIT_SEED..).take(12), threads(), run);
    assert_all_pass(&summary);
    for how in ["rebuild", "resume"] {
        assert!(summary.counts().contains_key(&*format!("reads that were stopped after a {how}")));
    }
}

#[test]
fn every_promise_holds_when_a_nodes_ranks_commit_together() {
    let summary = run_all((FIRST_RANK_SEED..).take(12), threads(), run);
    assert_all_pass(&summary);
    let paths = ["nodes: command_groups", "nodes: commits_unpacked", "nodes: packs_placed"];
    assert_eq!(paths.map(|path| summary.counts().get(path) > Some(&0)), [true; 3]);
}

#[test]
fn every_promise_holds_when_ranks_take_steps_of_every_kind() {
    let summary = run_all((FIRST_STEP_SEED..).take(10), threads(), run);
    assert_all_pass(&summary);
    let paths = ["nodes: locks_joint", "nodes: commits_joint", "nodes: commits_unpacked"];
    assert_eq!(paths.map(|path| summary.counts().get(path) > Some(&0)), [true; 3]);
}

#[test]
fn every_promise_holds_when_ranks_share_their_begins() {
    let summary = run_all((FIRST_HALO_SEED..).take(10), threads(), run);
    assert_all_pass(&summary);
    let paths =
        ["nodes: begins_shared", "nodes: begin_batches_for_followers", "nodes: hulls_given_up"];
    assert_eq!(paths.map(|path| summary.counts().get(path) > Some(&0)), [true; 3]);
}

#[test]
fn every_promise_holds_when_a_guest_loses_the_right_to_read() {
    let summary = run_all((FIRST_REVOCATION_SEED..).take(4), threads(), run);
    assert_all_pass(&summary);
    let paths = ["guests admitted", "guests turned away"];
    assert_eq!(paths.map(|path| summary.counts().get(path) > Some(&0)), [true; 2]);
}

#[test]
fn every_promise_holds_when_nodes_are_slow_or_cannot_be_dialled() {
    let summary = run_all((FIRST_SLOW_NODE_SEED..).take(30), threads(), run);
    assert_all_pass(&summary);
    let counts = summary.counts();
    for path in
        ["faults: BlockDialling", "faults: SlowLink", "faults: Stutter", "nodes: slow_peers_found"]
    {
        assert!(counts.get(path).is_some_and(|&count| count > 0), "no seed got to {path:?}");
    }
}

#[test]
fn every_promise_holds_through_holds_and_staggered_boots() {
    let summary = run_all((FIRST_REBOOT_SEED..).take(16), threads(), run);
    assert_all_pass(&summary);
    let counts = summary.counts();
    for path in ["faults: Hold", "faults: StaggeredBoot"] {
        assert!(counts.get(path).is_some_and(|&count| count > 0), "no seed got to {path:?}");
    }
}

#[test]
fn every_promise_holds_when_some_nodes_only_keep_the_directory() {
    let summary = run_all((FIRST_DIRECTORY_ONLY_SEED..).take(16), threads(), run);
    assert_all_pass(&summary);
    let paths = ["snapshots read", "victims: the leader"];
    assert_eq!(paths.map(|path| summary.counts().get(path) > Some(&0)), [true; 2]);
}

#[test]
fn two_more_losses_leave_a_quorum_and_every_byte_whatever_the_roles_and_racks() {
    let summary = run_all((FIRST_ROLE_SEED..).take(24), threads(), run);
    assert_all_pass(&summary);
    let paths = [
        "batches confirmed beside a dead node",
        "faults: LoseForGood",
        "reads that were stopped after a power cut",
    ];
    assert_eq!(paths.map(|path| summary.counts().get(path) > Some(&0)), [true; 3]);
}

#[test]
fn every_promise_holds_when_some_nodes_only_run_programs() {
    let summary = run_all((FIRST_PROGRAMS_ONLY_SEED..).take(16), threads(), run);
    assert_all_pass(&summary);
    let paths = ["victims: only runs programs", "looks at a node that was converted"];
    assert_eq!(paths.map(|path| summary.counts().get(path) > Some(&0)), [true; 2]);
}

#[test]
fn every_promise_holds_with_wide_stripes() {
    let summary = run_all((FIRST_WIDE_SEED..).take(8), threads(), run);
    assert_all_pass(&summary);
    let paths = ["extents at the end: wide, plain", "nodes: repaired_bytes"];
    assert_eq!(paths.map(|path| summary.counts().get(path) > Some(&0)), [true; 2]);
}

#[test]
fn every_promise_holds_in_a_larger_pool_too() {
    assert_all_pass(&run_all(0..4, threads(), |seed| run_with(seed, Some(24))));
}

#[test]
fn seeds_that_once_failed_pass() {
    assert_all_pass(&run_all(ONCE_FAILED.iter().copied(), threads(), run));
    assert_all_pass(&run_all([1_001_170].into_iter(), 1, |seed| run_with(seed, Some(1))));
}

fn assert_passes(seed: u64) {
    if let Some(violation) = run(seed).violation {
        panic!("{violation}");
    }
}

#[test]
fn a_stuttering_leader_beside_a_slow_voter_calls_nothing_lost() {
    assert_passes(8_370_768);
}

#[test]
fn voters_that_all_seem_slow_keep_a_leader() {
    assert_passes(20_371_118);
}

#[test]
fn the_spill_of_a_refused_write_is_collected() {
    assert_passes(6_870_125);
}

#[test]
fn a_seed_replays_exactly() {
    let (first, again) = (run_all(0..8, threads(), run).0, run_all((0..8).rev(), 2, run).0);
    assert_eq!(first, again);
    assert!(first.windows(2).all(|pair| pair[0].trace != pair[1].trace));
}

/// Tries seeds until one shows the bug as a breach of this promise. These seeds pass without it.
fn assert_caught(bug: Bug, promise: Promise) {
    let first = match bug {
        Bug::TrustedRecovery => FIRST_LOST_COMMIT_SEED,
        Bug::NoReadIndex | Bug::LateBegin | Bug::SharedLoss | Bug::SharedOutcome => FIRST_HALO_SEED,
        Bug::SwapOverWrites | Bug::TrustedArchive | Bug::EarlyStoreDeletion => FIRST_ARCHIVE_SEED,
        Bug::StaleRights | Bug::NoLeaseCheck | Bug::EarlyWatermark => FIRST_REVOCATION_SEED,
        Bug::TrustedLeases | Bug::TrustedStaging | Bug::UnfilledVotes | Bug::TrustedThirdLog => {
            FIRST_ROLE_SEED
        }
        _ => 0,
    };
    let caught = OnceLock::new();
    run_all((first..first + 200).take_while(|_| caught.get().is_none()), threads(), |seed| {
        bug.plant();
        let report = run(seed);
        if let Some(violation) = report.violation.as_ref().filter(|found| found.promise == promise)
        {
            caught.get_or_init(|| println!("{bug:?} is caught by seed {seed}: {violation}"));
        }
        report
    });
    assert!(caught.get().is_some(), "{bug:?} went unnoticed");
}

#[test]
fn acknowledging_before_the_sync_is_caught() {
    assert_caught(Bug::AckBeforeSync, Promise::Saved);
}

#[test]
fn committing_without_a_shard_that_cannot_be_spared_is_caught() {
    assert_caught(Bug::CommitTooThin, Promise::Saved);
}

#[test]
fn committing_without_fencing_is_caught() {
    assert_caught(Bug::NoFencing, Promise::Serialized);
}

#[test]
fn a_stale_begin_is_caught() {
    assert_caught(Bug::StaleBegin, Promise::Visible);
}

#[test]
fn a_stale_read_after_a_forced_recovery_is_caught() {
    assert_caught(Bug::TrustedRecovery, Promise::Visible);
}

#[test]
fn zeros_for_lost_bytes_are_caught() {
    assert_caught(Bug::ZerosForLost, Promise::Visible);
}

#[test]
fn hazard_3_collecting_under_a_reader_is_caught() {
    assert_caught(Bug::EarlyCollection, Promise::Progress);
}

#[test]
fn a_followers_answer_without_a_read_index_is_caught() {
    assert_caught(Bug::NoReadIndex, Promise::Visible);
}

#[test]
fn permissions_that_are_older_than_the_read_index_are_caught() {
    assert_caught(Bug::StaleRights, Promise::Private);
}

#[test]
fn a_begin_without_a_lease_is_caught() {
    assert_caught(Bug::NoLeaseCheck, Promise::Leased);
}

#[test]
fn a_low_watermark_that_goes_before_the_pin_is_caught() {
    assert_caught(Bug::EarlyWatermark, Promise::Pinned);
}

#[test]
fn a_begin_that_joins_a_question_under_way_is_caught() {
    assert_caught(Bug::LateBegin, Promise::Visible);
}

#[test]
fn a_loss_that_fails_a_neighbour_is_caught() {
    assert_caught(Bug::SharedLoss, Promise::Progress);
}

#[test]
fn a_commit_that_decides_a_neighbour_is_caught() {
    assert_caught(Bug::SharedOutcome, Promise::Visible);
}

#[test]
fn a_swap_that_undoes_a_write_is_caught() {
    assert_caught(Bug::SwapOverWrites, Promise::Visible);
}

#[test]
fn an_archived_chunk_that_is_believed_without_its_checksum_is_caught() {
    assert_caught(Bug::TrustedArchive, Promise::Visible);
}

#[test]
fn deleting_a_store_that_is_mapped_is_caught() {
    assert_caught(Bug::EarlyStoreDeletion, Promise::Saved);
}

#[test]
fn counting_a_holder_that_died_before_the_end_call_is_caught() {
    assert_caught(Bug::TrustedLeases, Promise::Saved);
}

#[test]
fn publishing_a_batch_that_has_lost_a_holder_is_caught() {
    assert_caught(Bug::TrustedStaging, Promise::Saved);
}

#[test]
fn a_vote_that_is_never_replaced_is_caught() {
    assert_caught(Bug::UnfilledVotes, Promise::Protected);
}

#[test]
fn a_commit_that_one_old_disk_hides_is_caught() {
    assert_caught(Bug::TrustedThirdLog, Promise::Visible);
}
