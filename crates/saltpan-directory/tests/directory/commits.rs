//! Fencing, outcomes, verdicts and loss.

use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::pool::*;

/// A pool of five, and a record that node 0 is about to send.
fn prepared() -> (Pool, Commit) {
    let mut pool = Pool::new(5);
    let array = pool.create(spec("a", &[100]));
    let txn = pool.lock(0, &[update(array, 10..20)]);
    let extent = pool.extent(txn, 10, 1, &[1, 2, 3]);
    let commit = pool.record(txn, array, 10, &extent);
    (pool, commit)
}

fn first_shard(extent: &Extent) -> (NodeId, ShardKey) {
    extent.shards().next().expect("it has a holder")
}

#[test]
fn a_record_that_breaks_a_rule_is_refused_for_good_and_changes_nothing() {
    let spoilers: [fn(&mut Pool, &mut Commit); 9] = [
        |pool, _| pool.expire(0),
        |pool, _| pool.start(0),
        |pool, _| _ = pool.catalog(1, CatalogChange::Delete { name: "a".into() }),
        |pool, _| _ = pool.catalog(0, CatalogChange::SetQuota { uid: 1, bytes: Some(9) }),
        |_, commit| commit.user = user(2),
        |_, commit| commit.writes[0].pieces[0].bytes = 11..21,
        |_, commit| commit.writes.push(commit.writes[0].clone()),
        |_, commit| change_extent(commit, |it| it.len = 9),
        |_, commit| change_extent(commit, |it| it.holders[1] = it.holders[0]),
    ];
    for (number, spoil) in spoilers.into_iter().enumerate() {
        let (mut pool, good) = prepared();
        let mut commit = good.clone();
        spoil(&mut pool, &mut commit);
        let refusal = pool.apply(Command::Commit(commit));
        assert!(refusal.is_err(), "spoiler {number}");
        assert_eq!(pool.apply(Command::Commit(good)), refusal);
        let status = pool.status();
        assert_eq!((status.extents, status.map_entries, status.locks.len()), (0, 0, 0));
    }
}

#[test]
fn hazard_4_a_holder_must_serve_in_the_incarnation_that_acknowledged() {
    let spoilers: [fn(&mut Pool); 3] = [
        |pool| pool.expire(3),
        |pool| pool.start(3),
        |pool| {
            pool.drain(3).expect("there is room");
            pool.must(Command::Maintenance(Maintenance::Drained {
                node: NodeId(3),
                incarnation: pool.incarnation(3),
            }));
        },
    ];
    for spoil in spoilers {
        let (mut pool, mut commit) = prepared();
        spoil(&mut pool);
        let stale = pool.must(Command::Commit(commit.clone()));
        assert_eq!(stale, Applied::StaleHolders(vec![NodeId(3)]));
        change_extent(&mut commit, |it| it.holders[2] = None);
        assert_eq!(pool.must(Command::Commit(commit.clone())), Applied::StaleHolders(vec![]));
        let other = Holder { node: NodeId(4), placed_by: commit.txn };
        change_extent(&mut commit, |it| it.holders[2] = Some(other));
        assert!(matches!(pool.must(Command::Commit(commit)), Applied::Committed(_)));
    }
}

#[test]
fn hazard_5_a_late_delete_or_report_cannot_touch_a_shard_that_was_put_back() {
    let (mut pool, commit) = prepared();
    let mut extent = extent_in(&commit);
    let old @ (node, key) = first_shard(&extent);
    assert_eq!(pool.verdict(old), Verdict::Undecided);
    pool.must(Command::Commit(commit));
    assert_eq!(pool.verdict(old), Verdict::Listed);
    pool.must(Command::Missing { node, shards: vec![key] });

    let [outdated, relister, repair] = [4; 3].map(|node| pool.txn(node));
    let mut relocate = |txn, extent: &Extent| {
        pool.apply(Command::Relocate {
            txn,
            extents: vec![extent.clone()],
            incarnations: pool.incarnations(),
        })
    };
    assert!(relocate(outdated, &extent).is_err());
    extent.generation += 1;
    assert!(relocate(relister, &extent).is_err(), "garbage is never listed again");
    extent.holders[0] = Some(Holder { node, placed_by: repair });
    assert!(matches!(relocate(repair, &extent), Ok(Applied::Committed(_))));

    pool.must(Command::Missing { node, shards: vec![key] });
    let new = first_shard(&extent);
    assert_eq!([old, new].map(|shard| pool.verdict(shard)), [Verdict::Garbage, Verdict::Listed]);
    let holdings = |after| pool.directory.query(&Query::Holdings { node, after });
    assert_eq!(holdings(None), Ok(Answer::Holdings(vec![SeriesKey::of(new.1)])));
    assert_eq!(holdings(Some(SeriesKey::of(new.1))), Ok(Answer::Holdings(vec![])));
}

#[test]
fn a_shard_that_could_bring_lost_bytes_back_is_kept_and_taken_back() {
    let mut pool = Pool::new(5);
    let array = pool.create(spec("a", &[100]));
    let shards: Vec<_> = pool.write(array, 0..100).shards().collect();
    let missing = |(node, key)| Command::Missing { node, shards: vec![key] };
    let found = |(node, key)| Command::Found { node, shards: vec![key] };

    pool.must(missing(shards[0]));
    pool.must(found(shards[0]));
    assert_eq!(pool.verdict(shards[0]), Verdict::Undecided, "it is kept until repair replaces it");

    // The others have yet to say what they hold, and turn out to hold nothing.
    for node in [1, 2] {
        pool.must(pool.join_command(node));
    }
    assert_eq!(pool.verdict(shards[0]), Verdict::Wanted);
    shards[1..].iter().for_each(|&shard| _ = pool.must(missing(shard)));
    assert_eq!(pool.garbage, []);
    assert!(matches!(
        pool.begin(array, index(0..100), None),
        Err(Error { kind: ErrorKind::RangeLost(_), .. })
    ));

    let mut other_cut = shards[0];
    other_cut.1.name.data = 2;
    pool.must(found(other_cut));
    assert_eq!(pool.verdict(other_cut), Verdict::Undecided);

    pool.must(found(shards[0]));
    assert_eq!(pool.verdict(shards[0]), Verdict::Listed);
    assert!(pool.begin(array, index(0..100), None).is_ok());
    pool.restore();
}

#[test]
fn hazard_6_a_refusal_is_final_and_keeps_the_shards_until_the_close() {
    let (mut pool, commit) = prepared();
    let (txn, shard) = (commit.txn, first_shard(&extent_in(&commit)));
    assert_eq!(pool.must(Command::Refuse { txn }), Applied::Outcome(Outcome::Refused));
    assert!(matches!(
        pool.apply(Command::Commit(commit)),
        Err(Error { kind: ErrorKind::Refused, reason: None, .. })
    ));
    assert_eq!(pool.verdict(shard), Verdict::Undecided);
    pool.close(txn);
    assert_eq!(pool.verdict(shard), Verdict::Garbage);
    let unheard_of =
        ShardKey { placed_by: TxnId { incarnation: Incarnation(999), ..txn }, ..shard.1 };
    assert_eq!(pool.verdict((shard.0, unheard_of)), Verdict::Undecided);
}

#[test]
fn hazard_6_an_outcome_lasts_two_days_and_then_is_an_error() {
    for incarnation_ends in [false, true] {
        let (mut pool, commit) = prepared();
        let txn = commit.txn;
        pool.must(Command::Commit(commit));
        if incarnation_ends {
            pool.start(0);
        }
        for hour in 1..=100 {
            pool.must(Command::Maintenance(Maintenance::Tick { elapsed_s: 3600 }));
            match pool.apply(Command::Refuse { txn }) {
                Ok(Applied::Outcome(Outcome::Committed)) => assert!(hour < 100),
                Err(Error { kind: ErrorKind::NotFound, reason: None, .. }) => assert!(hour > 48),
                other => panic!("after {hour} h: {other:?}"),
            }
        }
        let never = Command::Refuse { txn: TxnId { incarnation: Incarnation(2), ..txn } };
        assert!(matches!(
            pool.apply(never),
            Err(Error { kind: ErrorKind::NotFound, reason: None, .. })
        ));
    }
}

#[test]
fn a_repeated_append_happens_once_and_is_never_told_a_wrong_place() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[7]));
    let append = Command::Commit(pool.append_record(array, 3));
    let first = pool.apply(append.clone());
    pool.write(array, 0..1);
    assert_eq!(pool.apply(append.clone()), first);
    (0..3000).for_each(|_| _ = pool.write(array, 0..1));
    assert!(matches!(pool.apply(append), Err(Error { kind: ErrorKind::OutcomeUnknown(_), .. })));
    assert_eq!(pool.begin(array, Index::default(), None).unwrap().ranges[0].shape, [10]);
}

#[test]
fn a_repeated_commit_is_never_told_a_later_version_than_its_own() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[7]));
    let txn = pool.lock(0, &[update(array, 0..7)]);
    let extent = pool.extent(txn, 7, 1, &[0, 1, 2]);
    let commit = Command::Commit(pool.record(txn, array, 0, &extent));
    let first = pool.apply(commit.clone());
    assert_eq!(pool.apply(commit.clone()), first);
    (0..3000).for_each(|_| _ = pool.write(array, 0..1));
    assert_eq!(pool.apply(commit), Err(Error::outcome_unknown(txn)));
    assert_eq!(pool.must(Command::Refuse { txn }), Applied::Outcome(Outcome::Committed));
}

#[test]
fn a_node_is_told_what_to_pin_for_a_commit_even_if_its_answer_is_forgotten() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[7]));
    let txn = pool.lock(0, &[update(array, 0..7)]);
    let (extent, since) = (pool.extent(txn, 7, 1, &[0, 1, 2]), pool.directory.version());
    pool.must(Command::Commit(pool.record(txn, array, 0, &extent)));
    let own = (array, pool.directory.version());
    let query = Query::Landed { txn, arrays: vec![array], since };
    pool.write(array, 0..7);
    assert_eq!(pool.directory.query(&query), Ok(Answer::Landed(vec![own])));
    (0..3000).for_each(|_| _ = pool.write(array, 0..1));
    let Ok(Answer::Landed(versions)) = pool.directory.query(&query) else { panic!() };
    assert_eq!((versions[0], versions.len()), (own, 3002));
}

#[test]
fn loss_is_exact_to_the_byte_and_heals() {
    let mut pool = Pool::new(6);
    let array = pool.create(spec("a", &[20_000]));
    pool.write_on(array, 100..12_388, 3, &[0, 3, 1, 4, 5]);
    (3..6).for_each(|node| pool.expire(node));
    let lost = |bytes| Err(Error::range_lost("a", bytes));
    let read = |pool: &Pool, index| pool.begin(array, index, None).map(drop);
    assert_eq!(read(&pool, Index::default()), lost(4196..8292));
    assert_eq!((read(&pool, index(0..4196)), read(&pool, index(8292..9000))), (Ok(()), Ok(())));
    let every = |step| Index(vec![Axis::Slice { start: None, stop: None, step }]);
    assert_eq!((read(&pool, every(8292)), read(&pool, every(8291))), (Ok(()), lost(8291..8292)));

    pool.write(array, 5000..9000);
    let status = pool.status();
    assert_eq!((status.lost_bytes, status.lost), (804, vec![("a".into(), 4196..5000)]));
    pool.restore();
    pool.must(pool.join_command(4));
    assert!(matches!(
        read(&pool, Index::default()),
        Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })
    ));
    pool.start(4);
    assert_eq!((read(&pool, Index::default()), pool.status().lost_bytes), (Ok(()), 0));
}
