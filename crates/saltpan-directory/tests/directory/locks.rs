//! Range locks.

use std::collections::BTreeSet;

use proptest::prelude::*;
use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::leader::Leader;
use crate::pool::*;

fn bytes_pool() -> (Pool, ArrayId) {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[100]));
    (pool, array)
}

fn tile() -> impl Strategy<Value = Index> {
    let slice = (0..12i64, 0..13i64, 1..5u64).prop_map(|(start, len, step)| Axis::Slice {
        start: Some(start),
        stop: Some(start + len),
        step,
    });
    prop::collection::vec(prop_oneof![4 => slice, 1 => (-12..12i64).prop_map(Axis::At)], 1..3)
        .prop_map(Index)
}

proptest! {
    /// The whole rule: a request holds exactly when no earlier one that is left shares a byte with it.
    #[test]
    fn locks_are_fair_and_exact_to_the_byte(
        steps in prop::collection::vec((tile(), prop::option::of(0..6usize)), 1..40),
    ) {
        let mut pool = Pool::new(3);
        let array = pool.create(spec("a", &[12, 12]));
        let mut open: Vec<(TxnId, BTreeSet<u64>)> = Vec::new();
        for (index, ending) in steps {
            let bytes = index.resolve(&[12, 12], 1).unwrap().0.runs().flatten().collect();
            open.push((pool.lock(0, &[Declared { array, intent: Intent::Write(index) }]), bytes));
            if let Some(place) = ending.filter(|&place| place < open.len()) {
                pool.close(open.remove(place).0);
            }
            for (place, (txn, bytes)) in open.iter().enumerate() {
                let free = open[..place].iter().all(|(_, earlier)| earlier.is_disjoint(bytes));
                prop_assert_eq!(pool.holds(*txn), free);
            }
        }
        pool.restore();
    }
}

#[test]
fn ranges_are_taken_all_at_once_and_freed_when_a_lease_ends() {
    let (mut pool, array) = bytes_pool();
    let first = pool.lock(1, &[update(array, 0..10)]);
    let both = pool.lock(0, &[update(array, 5..6), update(array, 50..60)]);
    assert!(!pool.holds(both));
    assert_eq!(pool.status().locks.iter().filter(|lock| lock.held).count(), 1);
    pool.expire(1);
    let granted = Applied::Granted(pool.version());
    assert_eq!(pool.lock_as(both, 1, &[]), Ok(granted), "a repeat gives the same grant");
    assert!(matches!(
        pool.lock_as(first, 1, &[]),
        Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })
    ));
}

#[test]
fn a_transaction_that_reads_nothing_gets_its_ranges_with_its_locks() {
    let (mut pool, array) = bytes_pool();
    let write = [Declared { array, intent: Intent::Write(index(3..10)) }];
    let txn = pool.txn(0);
    let Ok(Applied::Begun(begun)) = pool.lock_as(txn, 1, &write) else { panic!("no ranges") };
    assert_eq!((begun.version, begun.ranges[0].selection.span()), (pool.version(), 3..10));
    assert_eq!(pool.lock_as(txn, 1, &write), Ok(Applied::Granted(begun.version)));
    let second = pool.txn(1);
    assert_eq!(pool.lock_as(second, 2, &write), Ok(Applied::Queued));
}

#[test]
fn an_index_means_what_it_does_at_the_grant() {
    let (mut pool, array) = bytes_pool();
    let last = [Declared { array, intent: Intent::Update(Index(vec![Axis::At(-1)])) }];
    let (holder, waiter) = (pool.lock(0, &last), pool.lock(1, &last));
    let append = pool.append_record(array, 5);
    pool.must(Command::Commit(append));
    let granted = pool.directory.query(&Query::Granted { txn: waiter });
    assert_eq!(granted, Ok(Answer::Granted(pool.version())));
    let locked: Vec<_> =
        pool.status().locks.into_iter().map(|lock| (lock.txn, lock.bytes)).collect();
    assert_eq!(locked, [(holder, 99..100), (waiter, 104..105)]);
}

#[test]
fn a_waiter_learns_that_its_array_is_gone() {
    let (mut pool, array) = bytes_pool();
    let [_, waiter] = [0, 1].map(|node| pool.lock(node, &[update(array, 0..10)]));
    pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
    let granted = pool.directory.query(&Query::Granted { txn: waiter });
    assert!(
        matches!(granted, Err(Error { kind: ErrorKind::NotFound, reason: None, .. })),
        "{granted:?}"
    );
}

#[test]
fn bad_requests_lock_nothing() {
    let mut pool = Pool::new(4);
    let array = pool.create(spec("a", &[MAX_WRITE_RUNS + 1, 4]));
    let odd = Axis::Slice { start: Some(1), stop: None, step: 2 };
    let column = Declared { array, intent: Intent::Write(Index(vec![Axis::ALL, odd])) };
    for ranges in [vec![column], vec![update(array, 0..10), update(array, 9..20)]] {
        let txn = pool.txn(0);
        assert!(matches!(
            pool.lock_as(txn, 1, &ranges),
            Err(Error { kind: ErrorKind::BadValue, reason: None, .. })
        ));
    }
    pool.drain(3).unwrap();
    let txn = pool.txn(3);
    assert!(matches!(
        pool.lock_as(txn, 1, &[update(array, 0..1)]),
        Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })
    ));
    assert_eq!(pool.status().locks, []);
}

#[test]
fn hazard_12_cycles_are_deadlocks() {
    let (mut pool, array) = bytes_pool();
    let mut lock = |node, byte| {
        let txn = pool.txn(node);
        pool.lock_as(txn, 1, &[update(array, byte..byte + 1)])
    };
    for node in 0..3 {
        assert!(matches!(lock(node, node.into()), Ok(Applied::Begun(_))));
    }
    assert!(
        matches!(lock(0, 0), Err(Error { kind: ErrorKind::Deadlock, .. })),
        "a thread waits for itself"
    );
    assert_eq!((lock(0, 1), lock(1, 2)), (Ok(Applied::Queued), Ok(Applied::Queued)));
    assert!(matches!(lock(2, 0), Err(Error { kind: ErrorKind::Deadlock, .. })));
}

#[test]
fn hazard_12_a_holder_passes_only_the_waiters_that_wait_for_it() {
    let (mut pool, array) = bytes_pool();
    let [outer, inner, unrelated] = [0; 3].map(|node| pool.txn(node));
    pool.lock_as(outer, 1, &[update(array, 0..10)]).unwrap();
    pool.lock(1, &[update(array, 0..20)]);
    pool.lock(1, &[update(array, 50..60)]);
    pool.lock(1, &[update(array, 50..70)]);
    assert!(matches!(pool.lock_as(inner, 1, &[update(array, 10..20)]), Ok(Applied::Begun(_))));
    assert_eq!(pool.lock_as(unrelated, 1, &[update(array, 60..70)]), Ok(Applied::Queued));
}

#[test]
fn hazard_12_every_rank_passes_a_stranger_after_the_same_delay() {
    let (mut pool, array) = bytes_pool();
    let mut ranks = vec![pool.lock(0, &[update(array, 0..1)])];
    let stranger = pool.lock(1, &[update(array, 0..100)]);
    let mut leader = Leader::new(pool);
    for rank in 1..10 {
        let txn = leader.pool.lock(2, &[update(array, rank..rank + 1)]);
        leader.run_ms(800);
        assert!(!leader.pool.holds(txn));
        leader.run_ms(700);
        assert!(leader.pool.holds(txn));
        ranks.push(txn);
    }
    ranks.into_iter().for_each(|txn| leader.pool.close(txn));
    assert!(leader.pool.holds(stranger));
}

#[test]
fn hazard_12_overtaking_does_not_starve_the_waiter() {
    let (mut pool, array) = bytes_pool();
    // Two loops that each hold for 6 s, out of step, so that one of them always holds.
    let mut loops =
        [(pool.lock(0, &[update(array, 0..1)]), 30), (pool.lock(0, &[update(array, 1..2)]), 0)];
    let stranger = pool.lock(1, &[update(array, 0..100)]);
    let mut leader = Leader::new(pool);
    for _ in 0..600 {
        leader.run_ms(100);
        for (byte, (txn, held_for)) in (0..).zip(&mut loops) {
            *held_for += u32::from(leader.pool.holds(*txn));
            if *held_for == 60 {
                leader.pool.close(*txn);
                (*txn, *held_for) = (leader.pool.lock(0, &[update(array, byte..byte + 1)]), 0);
            }
        }
    }
    assert!(
        leader.log.iter().any(|maintenance| matches!(maintenance, Maintenance::Overtake { .. }))
    );
    assert!(leader.pool.holds(stranger));
}

/// DIR40: each part was a round of its own, so the twentieth would have waited for days.
#[test]
fn the_parts_of_a_batch_pass_one_who_waits_for_it_in_one_round() {
    let (mut pool, array) = bytes_pool();
    let batch = pool.open_batch(0);
    pool.stage(batch, array, 0, 1, 1);
    let stranger = pool.lock(1, &[update(array, 0..100)]);
    let mut leader = Leader::new(pool);
    for byte in 1..=20 {
        let part = leader.pool.lock_part(batch, 0, &[update(array, byte..byte + 1)]);
        leader.run_ms(1500);
        assert!(leader.pool.holds(part) && !leader.pool.holds(stranger), "part {byte}");
        leader.pool.close(part);
    }
    leader.pool.must(Command::Publish { txn: batch });
    assert!(leader.pool.holds(stranger));
}
