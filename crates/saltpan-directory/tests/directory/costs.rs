//! No entry and no query takes more than its budget, and ordinary large requests fit theirs.

use std::collections::BTreeSet;

use proptest::prelude::*;
use saltpan_directory::Directory;
use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::leader::Leader;
use crate::pool::*;

fn column(array: ArrayId, column: u64) -> Declared {
    Declared { array, intent: Intent::Write(Index(vec![Axis::ALL, Axis::At(column as i64)])) }
}

/// Commits `count` single bytes, two apart, from `start` on.
fn scatter(pool: &mut Pool, array: ArrayId, start: u64, count: u64) -> Result<Applied> {
    let txn = pool.lock(0, &[update(array, start..start + 2 * count)]);
    let extent = pool.extent(txn, count, 1, &[0, 1, 2]);
    let mut commit = pool.record(txn, array, 0, &extent);
    let byte = |at| piece(start + 2 * at..start + 2 * at + 1, &extent, at);
    commit.writes[0].pieces = (0..count).map(byte).collect();
    pool.apply(Command::Commit(commit))
}

#[test]
fn eight_ranks_lock_4096_scattered_columns_each_within_their_first_allowance() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[1000, 32_768]));
    for rank in 0..8 {
        let columns = (0..4096).map(|n| column(array, (rank * 4096 + n) * 12_347 % 32_768));
        let txn = pool.lock(0, &columns.collect::<Vec<_>>());
        assert!(pool.holds(txn));
        assert_eq!(pool.allowances.len(), 1);
    }
    let late = pool.lock(1, &[column(array, 77)]);
    assert!(!pool.holds(late));
    pool.restore();
}

#[test]
fn crafted_strides_are_refused_and_change_nothing() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[1 << 50]));
    let comb = |n: i64| {
        let step = (1 << 33) + (n as u64) * 8192;
        let teeth = Axis::Slice { start: Some(n), stop: Some(65_000 * step as i64), step };
        Declared { array, intent: Intent::Write(Index(vec![teeth])) }
    };
    let txn = pool.txn(0);
    let refusal = pool.lock_as(txn, 1, &(0..4096).map(comb).collect::<Vec<_>>());
    assert!(
        matches!(refusal, Err(Error { kind: ErrorKind::BadValue, reason: None, message: why, .. }) if why.contains("fewer and larger"))
    );
    assert_eq!(pool.status().locks, []);
    // One such range for each rank is how a cyclic distribution is written.
    for rank in 0..1000 {
        let txn = pool.lock(0, &[comb(rank)]);
        assert!(pool.holds(txn));
    }
}

#[test]
fn a_lock_passes_down_a_long_queue_in_order_and_wakes_one_waiter_at_a_time() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[100]));
    let queue: Vec<_> = (0..3000).map(|_| pool.lock(0, &[update(array, 0..10)])).collect();
    for pair in queue.windows(2).take(50) {
        assert!(pool.holds(pair[0]) && !pool.holds(pair[1]));
        pool.close(pair[0]);
        assert!(pool.allowances.len() <= 2, "{:?}", pool.allowances);
    }
    pool.restore();
}

#[test]
fn waiters_that_one_entry_has_no_steps_for_are_granted_by_later_ones() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[8000]));
    let holder = pool.lock(0, &[update(array, 0..8000)]);
    let waiters: Vec<_> = (0..8000).map(|n| pool.lock(1, &[update(array, n..n + 1)])).collect();
    pool.log(Command::Close { txn: holder }).unwrap();
    assert!(pool.holds(waiters[0]) && !pool.holds(waiters[7999]));
    pool.restore();
    pool.must(Command::Maintenance(Maintenance::Tick { elapsed_s: 1 }));
    assert!(waiters.iter().all(|&txn| pool.holds(txn)));
}

#[test]
fn one_users_locks_take_a_bounded_memory_and_leave_room_for_others() {
    let mut pool = Pool::default();
    for node in 0..3 {
        let mut join = pool.join_command(node);
        if let Command::Join { directory_bytes, .. } = &mut join {
            *directory_bytes = 64 << 20;
        }
        pool.must(join);
        pool.must(Command::Ready { node: NodeId(node), incarnation: pool.incarnation(node) });
    }
    let create = CatalogChange::Create { spec: spec("a", &[2, 1 << 30]), mode: 0o666 };
    let array = pool.catalog(1, create).unwrap();
    let mut next = 0;
    let mut lock = |uid, count| {
        let (txn, owner) = (pool.txn(0), LockOwner { pid: 1, thread: next });
        let ranges = (next..next + count).map(|n| column(array, n)).collect();
        next += count;
        pool.apply(Command::Lock(LockRequest {
            txn,
            user: user(uid),
            owner,
            ranges,
            batch: None,
            may_wait: false,
            despite_drain: false,
        }))
    };
    let taken = [1, 2, 3].map(|uid| (0..).take_while(|_| lock(uid, 4096).is_ok()).count());
    assert!((8..20).contains(&taken[0]) && taken[1] < taken[0] && taken[2] == 0, "{taken:?}");
    assert!(matches!(lock(1, 4096), Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })));
    assert!(matches!(lock(4, 10), Ok(Applied::Begun(_))));
}

#[test]
fn a_begin_of_5000_columns_gets_one_page_of_the_map() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[2000, 5000]));
    for row in 0..2000 {
        let txn = pool.lock(0, &[update(array, row..row + 1)]);
        let extent = pool.extent(txn, 5000, 1, &[0, 1, 2]);
        pool.must(Command::Commit(pool.record(txn, array, row * 5000, &extent)));
    }
    let read = |n| Intent::Read(Index(vec![Axis::ALL, Axis::At(n)]));
    let ranges = (0..5000).map(|n| (Declared { array, intent: read(n) }, None)).collect();
    let query = BeginQuery { user: user(1), ranges, at: None, batch: None, reader: None };
    let answer = pool.directory.query(&Query::Begin(vec![query; 64])).unwrap();
    assert!(schema::encode(&answer).len() < 4 << 20);
    let Answer::Begin(begins) = answer else { panic!("{answer:?}") };
    assert_eq!(begins[0].as_ref().unwrap().first_pages.iter().flatten().count(), 1);
    assert!(
        matches!(begins[63], Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })),
        "it is told to try again"
    );
}

#[test]
fn a_record_of_too_many_pieces_is_sent_back() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[1 << 30]));
    assert_eq!(scatter(&mut pool, array, 0, 900_000), Ok(Applied::TooCostly));
    assert_eq!(pool.status().map_entries, 0);
}

#[test]
fn a_huge_map_is_overwritten_or_deleted_at_once_and_freed_bit_by_bit() {
    for delete in [false, true] {
        let mut pool = Pool::new(3);
        let array = pool.create(spec("a", &[200_000]));
        scatter(&mut pool, array, 0, 50_000).unwrap();
        let early = pool.version();
        scatter(&mut pool, array, 100_000, 50_000).unwrap();
        let full = pool.version();
        let maps = [early, full].map(|version| pool.map(array, version, 0..200_000));
        if delete {
            pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
        } else {
            pool.write(array, 0..200_000);
        }
        assert!(pool.allowances.iter().all(|&steps| steps < 200_000), "{:?}", pool.allowances);
        assert_eq!([early, full].map(|version| pool.map(array, version, 0..200_000)), maps);

        let (mut leader, left) = (Leader::new(pool), u64::from(!delete));
        leader.pins.push((0, Pin { array, version: early, uid: 1 }));
        leader.run_ms(200);
        assert!(leader.pool.status().map_entries > 60_000, "it was all done in one entry");
        assert_eq!(leader.pool.map(array, early, 0..200_000), maps[0]);
        leader.pool.restore();
        leader.run_ms(20_000);
        assert_eq!(leader.pool.status().map_entries, 50_000 + left);
        assert_eq!(leader.pool.map(array, early, 0..200_000), maps[0]);
        leader.pins.clear();
        leader.run_ms(20_000);
        assert_eq!((leader.pool.status().map_entries, leader.pool.status().extents), (left, left));
    }
}

fn tile() -> impl Strategy<Value = Index> {
    let slice = (-6..6i64, 0..7i64, 1..4u64).prop_map(|(start, len, step)| Axis::Slice {
        start: Some(start),
        stop: Some(start + len),
        step,
    });
    prop::collection::vec(slice, 1..4).prop_map(Index)
}

proptest! {
    /// With allowances so small that work stops at any point: no byte is ever held twice, a voter
    /// that restarts from a snapshot stops at the same points, and nobody is left waiting for nobody.
    #[test]
    fn locks_stay_exclusive_and_voters_agree_wherever_the_steps_run_out(
        steps in prop::collection::vec((0..8u8, tile(), 0..400u64, 0..4u64), 1..60),
    ) {
        let mut pool = Pool::new(3);
        let array = pool.create(spec("a", &[6, 6, 6]));
        let (mut asked, mut held) = (Vec::new(), Vec::<(TxnId, BTreeSet<u64>)>::new());
        for (kind, index, allowance, thread) in steps {
            let command = match kind {
                0 if !held.is_empty() => Command::Close { txn: held.remove(0).0 },
                1 => Command::Maintenance(Maintenance::ReviewWaiters { uid: 1 }),
                2 => {
                    let mut append = pool.append_record(array, 36);
                    append.writes[0].appended_rows = Some(1);
                    Command::Commit(append)
                }
                _ => {
                    let (txn, owner) = (pool.txn(0), LockOwner { pid: 1, thread });
                    asked.push((txn, index.clone()));
                    let ranges = vec![Declared { array, intent: Intent::Write(index) }];
                    Command::Lock(LockRequest { txn, user: user(1), owner, ranges, batch: None, may_wait: false, despite_drain: false })
                }
            };
            let mut restarted: Directory = schema::decode(&schema::encode(&pool.directory)).unwrap();
            let version = Version(pool.version().0 + 1);
            let applied = pool.directory.apply_within(version, command.clone(), allowance);
            prop_assert_eq!(restarted.apply_within(version, command, allowance), applied);
            prop_assert!(restarted == pool.directory);

            let shape = pool.begin(array, Index::default(), None).unwrap().ranges.remove(0).shape;
            for (txn, index) in asked.extract_if(.., |(txn, _)| pool.holds(*txn)) {
                let bytes: BTreeSet<_> = index.resolve(&shape, 1).unwrap().0.runs().flatten().collect();
                prop_assert!(held.iter().all(|(_, other)| other.is_disjoint(&bytes)));
                held.push((txn, bytes));
            }
        }
        pool.must(Command::Maintenance(Maintenance::Tick { elapsed_s: 1 }));
        while let Some(holder) = pool.status().locks.iter().find(|lock| lock.held) {
            pool.close(holder.txn);
        }
        prop_assert_eq!(pool.status().locks, []);
    }
}
