//! What is kept for the programs of a node that has fallen silent.

use saltpan_directory::Scheduler;
use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::leader::Leader;
use crate::pool::*;
use crate::tiles::write_tile;

const NODE: NodeId = NodeId(3);

/// Node 3 has lost its lease, with an open write and a reader that it never reported.
struct Paused {
    leader: Leader,
    pin: Pin,
    shard: (NodeId, ShardKey),
}

impl Paused {
    fn new() -> Self {
        Self::after(ProgramNeeds::default(), Scheduler::handle_frozen)
    }

    /// It last reported these `programs`, and a probe then had this result.
    fn after(
        programs: ProgramNeeds,
        probed: fn(&mut Scheduler, std::time::Duration, NodeId),
    ) -> Self {
        let mut pool = Pool::new(4);
        let array = pool.create(spec("a", &[100]));
        pool.write(array, 0..100);
        let pin = Pin { array, version: pool.version(), uid: 1 };
        let txn = pool.txn(3);
        let shard = pool.extent(txn, 100, 1, &[0, 1, 2]).shards().next().expect("it has a holder");
        let mut leader = Leader::new(pool);
        let last = Heartbeat { programs, ..leader.heartbeat(3) };
        leader.send(last);
        leader.silent.insert(3);
        leader.run_ms(1000);
        probed(&mut leader.scheduler, leader.now, NODE);
        leader.run_ms(100);
        assert_eq!(leader.pool.state(3), NodeState::Down);
        leader.pool.write(array, 0..100);
        Self { leader, pin, shard }
    }

    /// Whether the reader's version, and the writer's shard, are still there after so long.
    fn kept_after_ms(&mut self, duration_ms: u64) -> (bool, bool) {
        self.leader.run_ms(duration_ms);
        let (pool, (node, key)) = (&self.leader.pool, self.shard);
        let verdicts = pool.directory.query(&Query::Verdicts { node, shards: vec![key] });
        (
            pool.map(self.pin.array, self.pin.version, 0..100).is_ok(),
            verdicts == Ok(Answer::Verdicts(vec![Verdict::Undecided])),
        )
    }

    /// Once the collections have caught up.
    fn lack_flash(&mut self, total_bytes: u64) {
        self.leader.run_ms(500);
        let flash_need = Some(FlashNeed { shard_bytes: 100, total_bytes });
        let heartbeat = Heartbeat { flash_need, ..self.leader.heartbeat(0) };
        self.leader.send(heartbeat);
    }

    fn rejoin(&mut self) {
        let pool = &mut self.leader.pool;
        let instance = pool.directory.membership().members[&NODE].instance;
        pool.must(Command::Rejoin { node: NODE, after: pool.incarnation(3), instance });
        self.leader.silent.clear();
    }
}

#[test]
fn a_silent_nodes_bytes_are_kept_for_five_minutes_through_a_change_of_leader() {
    let mut paused = Paused::new();
    assert_eq!(paused.kept_after_ms(20_000), (true, true));
    let leader = &mut paused.leader;
    leader.pool.restore();
    leader.scheduler = Scheduler::new(leader.now, &leader.pool.directory);
    assert_eq!(paused.kept_after_ms(299_500), (true, true));
    assert_eq!(paused.kept_after_ms(1500), (false, false));
}

#[test]
fn a_write_that_lacks_flash_gets_the_largest_array_first_and_the_rest_only_if_it_still_does() {
    let mut pool = Pool::new(4);
    let arrays = [("small", 100), ("large", 10_000)].map(|(name, len)| {
        let array = pool.create(spec(name, &[len]));
        pool.write(array, 0..len);
        (array, len)
    });
    let (version, incarnation) = (pool.version(), pool.incarnation(3));
    pool.must(Command::Maintenance(Maintenance::Lapse { node: NODE, incarnation }));
    arrays.into_iter().for_each(|(array, len)| _ = pool.write(array, 0..len));
    let mut leader = Leader::new(pool);
    leader.silent.insert(3);
    leader.run_ms(1000);
    for expected in [[true, false], [false, false]] {
        let flash_need = Some(FlashNeed { shard_bytes: 100, total_bytes: 0 });
        let heartbeat = Heartbeat { flash_need, ..leader.heartbeat(0) };
        leader.send(heartbeat);
        leader.run_ms(3000);
        leader.pool.restore();
        assert_eq!(arrays.map(|(it, _)| leader.pool.map(it, version, 0..100).is_ok()), expected);
    }
}

#[test]
fn versions_that_are_written_during_the_silence_are_collected() {
    let mut paused = Paused::new();
    let (array, later) = (paused.pin.array, paused.leader.pool.version());
    paused.leader.pool.write(array, 0..100);
    assert_eq!(paused.kept_after_ms(1000), (true, true));
    assert!(paused.leader.pool.map(array, later, 0..100).is_err());
}

#[test]
fn a_node_that_is_back_keeps_what_it_reports_for_as_long_as_it_does() {
    let mut paused = Paused::new();
    let horizon = paused.leader.pool.version();
    paused.rejoin();
    (paused.leader.pins, paused.leader.has_lapsed_writers) = (vec![(3, paused.pin)], true);
    for _ in 0..2 {
        assert_eq!(paused.kept_after_ms(310_000), (true, true));
    }
    paused.leader.has_lapsed_writers = false;
    assert_eq!(paused.kept_after_ms(1000), (true, false));
    paused.leader.pool.must(Command::Maintenance(Maintenance::Collect { horizon, pins: vec![] }));
    assert_eq!(paused.kept_after_ms(0), (true, false), "a delayed collection lacks its pins");
    paused.leader.pins.clear();
    assert_eq!(paused.kept_after_ms(1000), (false, false));
}

#[test]
fn nothing_is_kept_for_a_node_that_has_restarted_once_it_awaits_no_program() {
    let mut paused = Paused::new();
    paused.leader.pool.start(3);
    paused.leader.silent.clear();
    paused.leader.programs.are_awaited = true;
    assert_eq!(paused.kept_after_ms(5000), (true, false));
    paused.leader.programs.are_awaited = false;
    assert_eq!(paused.kept_after_ms(500), (false, false));
}

#[test]
fn nothing_is_kept_for_a_silent_node_once_another_is_short_of_flash() {
    let mut paused = Paused::new();
    paused.lack_flash(100);
    assert_eq!(paused.kept_after_ms(500), (false, false));
}

#[test]
fn all_is_kept_for_a_silent_node_if_the_write_that_is_short_of_flash_cannot_fit() {
    let mut paused = Paused::new();
    paused.lack_flash(1 << 50);
    assert_eq!(paused.kept_after_ms(500), (true, true));
}

/// Even root's reader, who pays from the same account.
#[test]
fn only_the_shards_go_for_flash_if_a_reader_keeps_the_versions_too() {
    let mut paused = Paused::new();
    paused.leader.pins = vec![(1, Pin { uid: 0, ..paused.pin })];
    paused.lack_flash(100);
    paused.leader.run_ms(500);
    paused.leader.pins.clear();
    assert_eq!(paused.kept_after_ms(1000), (true, false));
    paused.lack_flash(100);
    assert_eq!(paused.kept_after_ms(500), (false, false));
}

/// The node does not know yet that its lease has ended, and its heartbeats count only once it has
/// joined again. Whichever of its begins is answered must keep its version.
#[test]
fn a_read_that_begins_between_the_end_of_a_lease_and_the_next_join_keeps_its_version() {
    let mut paused = Paused::new();
    let array = paused.pin.array;
    let begin = |pool: &Pool| {
        let ranges = vec![(Declared { array, intent: Intent::Read(Index::default()) }, None)];
        let reader = Some((NODE, pool.incarnation(3)));
        let query = BeginQuery { user: user(1), ranges, at: None, batch: None, reader };
        match pool.directory.query(&Query::Begin(vec![query])) {
            Ok(Answer::Begin(mut begun)) => begun.remove(0),
            other => panic!("{other:?}"),
        }
    };
    let early = begin(&paused.leader.pool);
    paused.leader.pool.write(array, 0..100);
    paused.leader.run_ms(1000);
    paused.rejoin();
    let begun = match early {
        Err(Error { kind: ErrorKind::Unavailable, reason: None, .. }) => begin(&paused.leader.pool),
        answered => answered,
    };
    let version = begun.expect("a node that has joined again can read").version;
    paused.leader.pool.write(array, 0..100);
    paused.leader.poll();
    let page = paused.leader.pool.map(array, version, 0..100);
    assert!(page.is_ok(), "an open reader's version was collected");
}

/// No flash is short, and no commit has been refused.
#[test]
fn a_short_pause_keeps_a_readers_version_in_a_directory_that_is_over_half_full() {
    let mut paused = Paused::new();
    for tenths in [100, 18] {
        let pool = &mut paused.leader.pool;
        let (mut join, footprint_bytes) = (pool.join_command(2), pool.directory.footprint_bytes());
        let Command::Join { directory_bytes, .. } = &mut join else { unreachable!() };
        *directory_bytes = footprint_bytes * tenths / 10;
        pool.must(join);
        pool.must(Command::Ready { node: NodeId(2), incarnation: pool.incarnation(2) });
        let (is_kept, _) = paused.kept_after_ms(3000);
        assert!(is_kept || tenths < 20, "a directory with ample room lost it");
        assert!(is_kept, "a paused reader's version was collected");
    }
}

/// A directory with room for `room_percent` of what it holds. Nearly all of that is an array in 4,000
/// pieces, which has been overwritten since node 3 fell silent if it `is_replaced`.
fn crowded(room_percent: u64, is_replaced: bool) -> (Leader, Pin, Command) {
    let mut pool = Pool::new(4);
    let array = pool.create(spec("a", &[4000]));
    (0..4000).for_each(|at| drop(pool.write(array, at..at + 1)));
    let (pin, other) = (Pin { array, version: pool.version(), uid: 1 }, spec("b", &[0]));
    let other = pool.create(other);
    let mut leader = Leader::new(pool);
    leader.working = false;
    leader.silent.insert(3);
    leader.run_ms(5000);
    leader.pool.write(array, 0..if is_replaced { 4000 } else { 1 });
    leader.run_ms(1000);
    let pool = &mut leader.pool;
    let (mut join, footprint_bytes) = (pool.join_command(2), pool.directory.footprint_bytes());
    let Command::Join { directory_bytes, .. } = &mut join else { unreachable!() };
    *directory_bytes = footprint_bytes * room_percent / 100;
    pool.must(join);
    pool.must(Command::Ready { node: NodeId(2), incarnation: pool.incarnation(2) });
    let append = Command::Commit(pool.append_record(other, 1));
    (leader, pin, append)
}

/// Sends a command for as long as its node would, and says whether it got through.
fn gets_through(leader: &mut Leader, command: &Command) -> bool {
    (0..50).any(|_| {
        leader.run_ms(100);
        let applied = leader.pool.log(command.clone()).expect("it is never refused for good");
        !matches!(applied, Applied::Crowded | Applied::Busy)
    })
}

#[test]
fn a_full_directory_gives_up_kept_versions_only_for_a_commit_that_needs_their_memory() {
    for is_replaced in [false, true] {
        let (mut leader, pin, append) = crowded(60, is_replaced);
        let is_kept = |leader: &Leader| leader.pool.map(pin.array, pin.version, 0..1).is_ok();
        leader.run_ms(10_000);
        assert!(is_kept(&leader), "nobody is waiting");
        assert_eq!(gets_through(&mut leader, &append), is_replaced);
        assert_eq!(is_kept(&leader), !is_replaced);
    }
}

/// A snapshot keeps the same version, so the release frees nothing, and the commit is refused after all.
#[test]
fn kept_versions_are_not_given_up_for_room_that_a_snapshot_holds_too() {
    let mut pool = Pool::new(4);
    let (array, other) = (pool.create(spec("a", &[600 << 20])), pool.create(spec("b", &[1])));
    pool.write(array, 0..600 << 20);
    pool.write(other, 0..1);
    let snapshot = CatalogChange::CreateSnapshot { name: "s".into(), prefix: "a".into() };
    pool.catalog(1, snapshot).unwrap();
    let (version, mut leader) = (pool.version(), Leader::new(pool));
    leader.working = false;
    leader.silent.insert(3);
    leader.run_ms(5000);
    leader.pool.write(other, 0..1);
    leader.pool.write(array, 0..600 << 20);
    leader.run_ms(10_000);
    assert!(leader.pool.map(other, version, 0..1).is_ok(), "nobody is waiting");
    let append = Command::Commit(leader.pool.append_record(other, 1));
    let is_committed = (0..50).any(|_| {
        leader.run_ms(100);
        matches!(leader.pool.log(append.clone()), Ok(Applied::Committed(_)))
    });
    let is_kept = leader.pool.map(other, version, 0..1).is_ok();
    assert!(is_committed || is_kept, "a paused reader's version was given up for nothing");
}

#[test]
fn a_commit_over_its_share_of_flash_waits_for_the_kept_versions_to_go() {
    let mut pool = Pool::new(4);
    let (array, other) = (pool.create(spec("a", &[600 << 20])), pool.create(spec("b", &[0])));
    pool.write(array, 0..600 << 20);
    let (version, mut leader) = (pool.version(), Leader::new(pool));
    leader.working = false;
    leader.silent.insert(3);
    leader.run_ms(5000);
    leader.pool.write(array, 0..600 << 20);
    leader.run_ms(10_000);
    assert!(leader.pool.map(array, version, 0..1).is_ok(), "nobody is waiting");
    let append = Command::Commit(leader.pool.append_record(other, 1));
    assert!(gets_through(&mut leader, &append));
    assert!(leader.pool.map(array, version, 0..1).is_err());
}

#[test]
fn nothing_is_given_up_for_a_commit_that_is_over_its_quota_too() {
    let mut pool = Pool::new(4);
    let (array, other) = (pool.create(spec("a", &[600 << 20])), pool.create(spec("b", &[0])));
    pool.write(array, 0..600 << 20);
    pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes: Some(600 << 20) }).unwrap();
    let (version, mut leader) = (pool.version(), Leader::new(pool));
    leader.working = false;
    leader.silent.insert(3);
    leader.run_ms(5000);
    leader.pool.write(array, 0..600 << 20);
    leader.run_ms(10_000);
    let append = Command::Commit(leader.pool.append_record(other, 1));

    let refusal = (0..50).find_map(|_| {
        leader.run_ms(100);
        leader.pool.log(append.clone()).err()
    });
    assert!(
        matches!(refusal, Some(Error { kind: ErrorKind::NoSpace, reason: None, message: why, .. }) if why.contains("their quota"))
    );
    leader.run_ms(10_000);
    assert!(leader.pool.map(array, version, 0..1).is_ok(), "it was given up for nothing");
}

/// Node 3 is silent, and keeps the old version of an array that was in so many pieces.
fn keeping(mut pool: Pool, pieces: u64) -> (Leader, Pin) {
    let array = pool.create(spec("kept", &[pieces]));
    (0..pieces).for_each(|at| drop(pool.write(array, at..at + 1)));
    let pin = Pin { array, version: pool.version(), uid: 1 };
    let mut leader = Leader::new(pool);
    leader.working = false;
    leader.silent.insert(3);
    leader.run_ms(5000);
    leader.pool.write(array, 0..pieces);
    leader.run_ms(1000);
    (leader, pin)
}

fn limit_room_to_percent(pool: &mut Pool, percent: u64) {
    let (mut join, footprint_bytes) = (pool.join_command(2), pool.directory.footprint_bytes());
    let Command::Join { directory_bytes, .. } = &mut join else { unreachable!() };
    *directory_bytes = footprint_bytes * percent / 100;
    pool.must(join);
    pool.must(Command::Ready { node: NodeId(2), incarnation: pool.incarnation(2) });
}

/// Whether a command gets through, and whether the silent node's version was given up meanwhile.
fn passes_and_releases(leader: &mut Leader, pin: Pin, command: &Command) -> (bool, bool) {
    let answer = (0..50).find_map(|_| {
        leader.run_ms(100);
        let applied = leader.pool.log(command.clone());
        let waits =
            matches!(applied, Ok(Applied::Crowded | Applied::Busy | Applied::AwaitsCollection(_)));
        (!waits).then_some(applied)
    });
    let passes =
        matches!(answer, Some(Ok(Applied::Done | Applied::Committed(_) | Applied::Staged(_))));
    (passes, leader.pool.map(pin.array, pin.version, 0..1).is_err())
}

fn with_attrs(name: &str, attrs_bytes: usize) -> ArraySpec {
    ArraySpec { attrs: "x".repeat(attrs_bytes), ..spec(name, &[1]) }
}

#[test]
fn kept_versions_go_for_a_change_to_the_catalog_only_if_it_then_fits() {
    for (kind, fits) in (0..5).flat_map(|kind| [(kind, true), (kind, false)]) {
        let (mut pool, bytes) = (Pool::new(4), if fits { 50_000 } else { 500_000 });
        pool.create(with_attrs("a", if kind == 3 { bytes } else { 2 }));
        pool.create(with_attrs("too much to be assured of more", 50_000));
        let (mut leader, pin) = keeping(pool, 2000);
        limit_room_to_percent(&mut leader.pool, 110);
        let attrs = "x".repeat(bytes);
        let change = match kind {
            0 => CatalogChange::Create { spec: with_attrs("b", bytes), mode: 0o600 },
            1 => CatalogChange::SetAttrs { name: "a".into(), attrs, replacing: None },
            2 | 4 => {
                let edit = Edit::SetAttrs { name: "a".into(), attrs, replacing: Some("xx".into()) };
                let revision = Box::new(Revision::of([edit]));
                let lengths = Vec::from_iter((kind == 4).then(|| ("a".into(), 0)));
                CatalogChange::Revise { revision, lengths }
            }
            _ => CatalogChange::CreateSnapshot { name: "s".into(), prefix: "a".into() },
        };
        let txn = leader.pool.txn(0);
        let command = Command::Catalog { txn, user: user(1), change, fresh_id: ArrayId(1 << 40) };
        let (mut now, next) = (leader.pool.directory.clone(), Version(leader.pool.version().0 + 1));
        let old = now.clone();
        let first = now.apply(next, command.clone()).0;
        let refusal = Error::no_space(share::Limit::DirectoryMemory.reached_by(1));
        assert!(
            if fits { first == Ok(Applied::AwaitsCollection(refusal)) } else { first.is_err() },
            "{kind}: {first:?}"
        );
        assert_eq!(now.footprint_bytes(), old.footprint_bytes(), "{kind}: it was made too soon");
        assert_eq!(passes_and_releases(&mut leader, pin, &command), (fits, fits), "{kind}");
    }
}

#[test]
fn kept_versions_go_for_a_split_only_if_it_then_fits() {
    for (rows, fits) in [(600, true), (3000, false)] {
        let mut pool = Pool::new(4);
        let array = pool.create(spec("a", &[2 * rows, 8]));
        for row in (0..2 * rows as i64).step_by(2) {
            let block = Index(vec![Axis::range(row, row + 2), Axis::range(0, 7)]);
            write_tile(&mut pool, array, &block, 0..14, false);
        }
        let (mut leader, pin) = keeping(pool, 6000);
        let pool = &mut leader.pool;
        limit_room_to_percent(pool, 105);
        let column = Index(vec![Axis::range(0, 2 * rows as i64), Axis::range(3, 5)]);
        let txn = pool.lock(0, &[Declared { array, intent: Intent::Write(column.clone()) }]);
        let commit = Command::Commit(pool.tile_record(txn, array, &column, 0..4 * rows, false));
        assert_eq!(passes_and_releases(&mut leader, pin, &commit), (fits, fits));
    }
}

/// It cuts more entries than one log entry has the steps to try.
#[test]
fn kept_versions_go_for_a_very_long_split_only_if_it_then_fits() {
    const ROWS: u64 = 60_000;
    for (kept, fits) in [(58_000, false), (60_000, true)] {
        let mut pool = Pool::new(4);
        let array = pool.create(spec("a", &[2 * ROWS, 8]));
        for row in (0..2 * ROWS as i64).step_by(2) {
            write_tile(&mut pool, array, &Index(vec![Axis::range(row, row + 1)]), 0..8, false);
        }
        let (mut leader, pin) = keeping(pool, kept);
        let pool = &mut leader.pool;
        limit_room_to_percent(pool, 125);
        let column = Index(vec![Axis::range(0, 2 * ROWS as i64), Axis::range(3, 4)]);
        let txn = pool.lock(0, &[Declared { array, intent: Intent::Write(column.clone()) }]);
        let commit = Command::Commit(pool.tile_record(txn, array, &column, 0..2 * ROWS, false));
        assert_eq!(passes_and_releases(&mut leader, pin, &commit), (fits, fits));
    }
}

/// The release would bring it within its share of flash, but not of the directory.
#[test]
fn nothing_is_given_up_for_one_of_two_limits() {
    let mut pool = Pool::new(4);
    let (array, other) = (pool.create(spec("a", &[600 << 20])), pool.create(spec("b", &[0])));
    pool.create(with_attrs("large", 500_000));
    pool.write(array, 0..600 << 20);
    let (pin, mut leader) = (Pin { array, version: pool.version(), uid: 1 }, Leader::new(pool));
    leader.working = false;
    leader.silent.insert(3);
    leader.run_ms(5000);
    leader.pool.write(array, 0..600 << 20);
    leader.run_ms(10_000);
    limit_room_to_percent(&mut leader.pool, 100);
    let append = Command::Commit(leader.pool.append_record(other, 1));
    assert_eq!(passes_and_releases(&mut leader, pin, &append), (false, false));
}

/// Only its rename will show whether the quota lets the restore through.
#[test]
fn nothing_is_given_up_for_a_restore_while_it_is_over_its_quota() {
    for (kind, is_overdrawn) in (0..3).flat_map(|kind| [(kind, true), (kind, false)]) {
        let mut pool = Pool::new(4);
        let source = pool.create(spec("a", &[8000]));
        pool.write(source, 0..8000);
        let snapshot = CatalogChange::CreateSnapshot { name: "s".into(), prefix: "a".into() };
        pool.catalog(1, snapshot).unwrap();
        let (version, name) = (pool.version(), String::from(".staging/r/0"));
        pool.write(source, 0..8000);
        let stage = pool.create_group(".staging/r");
        pool.lock(0, &[lock_of(stage)]);
        pool.create(spec(&name, &[8000]));
        pool.create(spec(".staging/r/1", &[1]));
        pool.create(with_attrs("too much to be assured of more", 50_000));
        let (mut leader, pin) = keeping(pool, 2000);
        let pool = &mut leader.pool;
        let bytes = Some(if is_overdrawn { 15_000 } else { 30_000 });
        pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes }).unwrap();
        let mut change = CatalogChange::Reflink { source, version, name, bytes: 0..8000 };
        if kind > 0 {
            pool.catalog(1, change).unwrap();
            let (name, attrs) = (format!(".staging/r/{}", kind - 1), "x".repeat(1000));
            change = CatalogChange::SetAttrs { name, attrs, replacing: None };
        }
        limit_room_to_percent(pool, 110);
        let txn = pool.txn(0);
        let command = Command::Catalog { txn, user: user(1), change, fresh_id: ArrayId(0) };
        let expected = (!is_overdrawn, !is_overdrawn);
        assert_eq!(passes_and_releases(&mut leader, pin, &command), expected, "{kind}");
    }
}

/// Their checks pass for the time being, and that must not let them through.
#[test]
fn a_change_that_a_release_makes_room_for_waits_for_it() {
    for kind in 0..4 {
        let mut pool = Pool::new(4);
        let (source, log) = (pool.create(spec("a", &[10])), pool.create(spec("log", &[0])));
        pool.write(source, 0..10);
        pool.create(spec("b", &[10]));
        pool.create(with_attrs("too much to be assured of more", 50_000));
        let (mut leader, pin) = keeping(pool, 2000);
        let pool = &mut leader.pool;
        let staged = pool.append_record(log, 1);
        let batch = staged.txn;
        if kind == 3 {
            pool.must(stage_command(batch, staged));
        }
        limit_room_to_percent(pool, 110);
        let (txn, version, fresh_id) = (pool.txn(0), pool.version(), ArrayId(1 << 40));
        let catalog = |change| Command::Catalog { txn, user: user(1), change, fresh_id };
        let command = match kind {
            0 => {
                catalog(CatalogChange::Reflink { source, version, name: "b".into(), bytes: 0..10 })
            }
            1 => catalog(CatalogChange::Rename {
                names: vec![("b".into(), "longer".into())],
                replacing: Vec::new(),
                unchanged_since: None,
            }),
            2 => {
                let record = pool.append_record(log, 1);
                stage_command(record.txn, record)
            }
            _ => {
                let revision =
                    Revision::of([Edit::CreateArray { spec: spec("receipt", &[0]), mode: None }]);
                Command::PublishRevised {
                    txn: batch,
                    revised: Revised { revision, fresh_id }.into(),
                }
            }
        };
        assert_eq!(passes_and_releases(&mut leader, pin, &command), (true, true), "{kind}");
    }
}

#[test]
fn a_process_that_has_exited_keeps_what_it_last_said_that_its_programs_need() {
    for needs @ (are_reading, have_uncommitted_writes) in
        [(false, false), (true, false), (true, true)]
    {
        let programs = ProgramNeeds { are_reading, have_uncommitted_writes, ..Default::default() };
        let mut exited = Paused::after(programs, Scheduler::handle_unreachable);
        assert_eq!(exited.kept_after_ms(2000), needs);
        assert_eq!(exited.kept_after_ms(70_000), needs);
        assert_eq!(exited.kept_after_ms(5000), (false, false));
    }
}

/// Writes an array anew, lets the nodes report, and gives the version that has those bytes.
fn sweep(leader: &mut Leader, array: ArrayId) -> Version {
    leader.pool.write(array, 0..100);
    let version = leader.pool.version();
    leader.run_ms(300);
    version
}

fn lapse(leader: &mut Leader, node: u32) {
    leader.silent.insert(node);
    let incarnation = leader.pool.incarnation(node);
    leader.pool.must(Command::Maintenance(Maintenance::Lapse { node: NodeId(node), incarnation }));
}

#[test]
fn each_absent_node_keeps_only_its_last_pins_and_the_versions_since_its_last_report() {
    let mut pool = Pool::new(6);
    let array = pool.create(spec("a", &[100]));
    let mut leader = Leader::new(pool);
    let pinned = sweep(&mut leader, array);
    leader.pins = vec![(4, Pin { array, version: pinned, uid: 1 })];
    let of_3 = sweep(&mut leader, array);
    lapse(&mut leader, 3);
    let [between, reported] = [(); 2].map(|()| sweep(&mut leader, array));
    leader.silent.insert(4);
    let unreported = sweep(&mut leader, array);
    lapse(&mut leader, 4);
    let later = sweep(&mut leader, array);
    sweep(&mut leader, array);
    let kept = |leader: &mut Leader| {
        leader.pool.restore();
        leader.run_ms(1000);
        [pinned, of_3, between, reported, unreported, later]
            .map(|version| leader.pool.map(array, version, 0..100).is_ok())
    };
    assert_eq!(kept(&mut leader), [true, true, false, true, true, false]);
    leader.pool.start(3);
    leader.silent.remove(&3);
    assert_eq!(kept(&mut leader), [true, false, false, true, true, false]);
    leader.pool.start(4);
    (leader.silent, leader.pins) = Default::default();
    assert_eq!(kept(&mut leader), [false; 6]);
}

#[test]
fn a_node_that_crashes_again_and_again_before_its_programs_return_keeps_what_they_first_had() {
    let mut pool = Pool::new(4);
    let array = pool.create(spec("a", &[100]));
    let mut leader = Leader::new(pool);
    let pinned = sweep(&mut leader, array);
    leader.pins = vec![(3, Pin { array, version: pinned, uid: 1 })];
    leader.programs.are_reading = true;
    let unread = sweep(&mut leader, array);
    let current = sweep(&mut leader, array);
    leader.pins.clear();
    leader.programs.are_awaited = true;
    for _ in 0..12 {
        leader.pool.start(3);
        leader.run_ms(300);
        sweep(&mut leader, array);
    }
    let kept = [pinned, unread, current].map(|it| leader.pool.map(array, it, 0..100).is_ok());
    assert_eq!(kept, [true, false, true]);
}

#[test]
fn an_absent_node_keeps_the_version_of_a_batch_of_which_it_may_have_begun_a_part() {
    let mut pool = Pool::new(4);
    let array = pool.create(spec("a", &[100]));
    let mut leader = Leader::new(pool);
    let version = sweep(&mut leader, array);
    let txn = leader.pool.open_batch(0);
    (0..2).for_each(|_| _ = sweep(&mut leader, array));
    lapse(&mut leader, 3);
    leader.pool.must(Command::Refuse { txn });
    leader.run_ms(2000);
    assert!(leader.pool.map(array, version, 0..100).is_ok());
}

/// Node 0 holds a shard of an old version, which only it may be reading, and has been given up.
fn with_unrepaired_version() -> (Leader, Pin) {
    let mut pool = Pool::new(5);
    let array = pool.create(spec("a", &[100]));
    pool.write(array, 0..100);
    let pin = Pin { array, version: pool.version(), uid: 0 };
    let mut leader = Leader::new(pool);
    leader.run_ms(300);
    lapse(&mut leader, 0);
    assert!(leader.pool.status().under_protected_bytes > 0);
    let txn = leader.pool.lock(1, &[update(array, 0..100)]);
    let extent = leader.pool.extent(txn, 100, 1, &[1, 2, 3]);
    leader.pool.must(Command::Commit(leader.pool.record(txn, array, 0, &extent)));
    leader.run_ms(20_000);
    assert!(leader.pool.map(array, pin.version, 0..100).is_ok());
    assert_eq!((leader.tasks.len(), leader.pool.status().under_protected_bytes), (0, 0));
    (leader, pin)
}

#[test]
fn what_only_an_absent_node_can_read_is_repaired_once_somebody_else_does() {
    let (mut leader, pin) = with_unrepaired_version();
    (leader.pins, leader.working) = (vec![(1, pin)], false);
    leader.run_ms(500);
    assert_eq!(leader.pool.status().under_protected_bytes, 100);
    leader.working = true;
    leader.run_ms(2000);
    assert_eq!(leader.pool.status().under_protected_bytes, 0);
}

#[test]
fn a_drain_moves_what_only_an_absent_node_can_read() {
    let (mut leader, pin) = with_unrepaired_version();
    leader.pool.drain(1).unwrap();
    leader.run_ms(2000);
    assert_eq!(leader.pool.status().held_bytes[&NodeId(1)], 0);
    assert!(leader.pool.map(pin.array, pin.version, 0..100).is_ok());
}
