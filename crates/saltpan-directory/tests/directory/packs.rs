//! Extents that several transactions of a node share.

use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::pool::*;

/// A pack on node 0, and the records of three transactions that each have a third of it.
fn packed(pool: &mut Pool, array: ArrayId) -> (TxnId, Extent, [Command; 3]) {
    let job = TxnId { sequence: TxnId::FIRST_PACK, ..pool.txn(0) };
    let pack = pool.extent(job, 300, 1, &[0, 1, 2]);
    let records = [0, 100, 200].map(|start| {
        let txn = pool.lock(0, &[update(array, start..start + 100)]);
        let mut commit = pool.record(txn, array, start, &pack);
        commit.writes[0].pieces = vec![piece(start..start + 100, &pack, start)];
        Command::Commit(commit)
    });
    (job, pack, records)
}

fn pool_with_array() -> (Pool, ArrayId) {
    let mut pool = Pool::new(5);
    let array = pool.create(spec("a", &[300]));
    (pool, array)
}

#[test]
fn the_first_record_lists_a_pack_and_the_others_use_it() {
    let (mut pool, array) = pool_with_array();
    let (job, pack, records) = packed(&mut pool, array);
    for record in records {
        assert!(matches!(pool.must(record), Applied::Committed(_)));
        pool.must(Command::Close { txn: job });
        pool.restore();
        pool.collect(&[]);
    }
    assert_eq!(pool.status().extents, 1);
    assert!(pack.shards().all(|shard| pool.verdict(shard) == Verdict::Listed));
}

#[test]
fn a_pack_that_has_been_freed_is_never_listed_again() {
    let (mut pool, array) = pool_with_array();
    let (_, pack, [first, second, _]) = packed(&mut pool, array);
    pool.must(first);
    pool.write(array, 0..100);
    pool.collect(&[]);
    assert!(pack.shards().all(|shard| pool.verdict(shard) == Verdict::Garbage));
    assert_eq!(pool.must(second), Applied::StaleHolders(Vec::new()));
}

#[test]
fn a_pack_whose_job_is_closed_is_not_listed() {
    let (mut pool, array) = pool_with_array();
    let (job, _, [first, ..]) = packed(&mut pool, array);
    pool.must(Command::Close { txn: job });
    assert_eq!(pool.must(first), Applied::StaleHolders(Vec::new()));
}

#[test]
fn no_record_commits_into_a_pack_that_has_lost_a_shard() {
    for is_listed in [false, true] {
        let (mut pool, array) = pool_with_array();
        let (_, pack, [first, second, _]) = packed(&mut pool, array);
        if is_listed {
            pool.must(first);
        }
        let (node, key) = pack.shards().last().unwrap();
        pool.must(Command::Missing { node, shards: vec![key] });
        assert_eq!(pool.must(second), Applied::StaleHolders(Vec::new()));
    }
}
