//! Series of many extents: what the map costs, and freeing, repairing and losing parts of one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use proptest::prelude::*;
use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::leader::Leader;
use crate::pool::*;

const MIB: u64 = 1 << 20;
const SHAPE: [u64; 3] = [6, 5, 7];
const EIGHT: [u32; 8] = [0, 1, 2, 3, 4, 5, 6, 7];

fn boxed(stretches: &[Range<u64>]) -> Index {
    Index(stretches.iter().map(|it| Axis::range(it.start as i64, it.end as i64)).collect())
}

fn commit(pool: &mut Pool, record: Commit) -> SeriesId {
    let id = record.series[0].id;
    assert!(matches!(pool.must(Command::Commit(record)), Applied::Committed(_)));
    id
}

/// One series of `count` extents of 6 MiB on the first eight of `nodes`.
fn swept(nodes: u32, count: u64) -> (Pool, ArrayId, SeriesId) {
    let mut pool = Pool::new(nodes);
    let array = pool.create(spec("a", &[count * 6 * MIB]));
    let record = pool.sweep(array, &Index::default(), 6 * MIB, &EIGHT);
    let id = commit(&mut pool, record);
    (pool, array, id)
}

fn any_box() -> impl Strategy<Value = [Range<u64>; 3]> {
    let stretch = |len: u64| {
        let part = (0..len, 0..len).prop_map(|(a, b)| a.min(b)..a.max(b) + 1);
        prop_oneof![Just(0..len), part]
    };
    SHAPE.map(stretch)
}

proptest! {
    /// The model has the extent of every byte, at every version that is pinned.
    #[test]
    fn exactly_the_extents_that_no_kept_version_maps_are_freed(
        steps in prop::collection::vec((any_box(), 1..40u64, any::<bool>(), 0..8usize), 1..24),
    ) {
        let mut pool = Pool::new(4);
        let array = pool.create(spec("a", &SHAPE));
        let (mut newest, mut pinned) = (BTreeMap::new(), Vec::new());
        let mut written = BTreeSet::new();
        for (stretches, extent_bytes, in_batch, then) in steps {
            let record = pool.sweep(array, &boxed(&stretches), extent_bytes, &[0, 1, 2, 3]);
            let (id, txn) = (record.series[0].id, record.txn);
            if in_batch {
                pool.must(stage_command(txn, record));
                pool.must(Command::Publish { txn });
            } else {
                commit(&mut pool, record);
            }
            let cells = itertools::iproduct!(stretches[0].clone(), stretches[1].clone(), stretches[2].clone());
            newest.extend(cells.zip(0..).map(|(cell, at)| (cell, id.extent((at / extent_bytes) as u32))));
            written.extend(newest.values().copied());
            match then {
                0 | 1 => pinned.push((Pin { array, version: pool.version(), uid: 1 }, newest.clone())),
                2 if !pinned.is_empty() => drop(pinned.remove(0)),
                3 => pool.restore(),
                _ => {}
            }

            pool.collect(&pinned.iter().map(|&(pin, _)| pin).collect::<Vec<_>>());
            let versions = pinned.iter().map(|(_, places)| places).chain([&newest]);
            let needed: BTreeSet<_> = versions.flat_map(BTreeMap::values).copied().collect();
            for node in (0..4).map(NodeId) {
                let is_ordered_away = |id: &&ExtentId| {
                    let mut orders = pool.garbage.iter().filter(|(to, _)| *to == node);
                    orders.any(|(_, it)| it.key.series == id.series() && it.numbers.contains(&id.number()))
                };
                prop_assert_eq!(&written.iter().filter(|id| !is_ordered_away(id)).copied().collect::<BTreeSet<_>>(), &needed);
            }
            prop_assert_eq!(pool.status().extents, needed.len() as u64);
        }
    }
}

#[test]
fn a_sweep_of_60_tb_is_an_entry_for_each_writer_and_an_order_for_each_holder() {
    let (mut pool, slab_bytes) = (Pool::new(8), 954 * 60 * MIB);
    let array = pool.create(spec("a", &[1000 * slab_bytes]));
    for _ in 0..2 {
        for rank in 0..1000 {
            let slab = index(rank * slab_bytes..(rank + 1) * slab_bytes);
            let record = pool.sweep(array, &slab, 60 * MIB, &EIGHT);
            // Only an operator may overfill these nodes.
            commit(&mut pool, Commit { user: user(0), ..record });
            assert_eq!(pool.allowances.len(), 1, "its first allowance is enough");
        }
    }
    (0..3).for_each(|_| pool.collect(&[]));
    let status = pool.status();
    assert_eq!((status.map_entries, status.extents, pool.garbage.len()), (1000, 954_000, 8000));
    assert!(pool.directory.footprint_bytes() < 32 * MIB);
    assert!((schema::encode(&pool.directory).len() as u64) < 5 * MIB);
}

#[test]
fn a_lost_node_is_repaired_in_steps_on_many_nodes() {
    let (pool, _, id) = swept(9, 500);
    let mut leader = Leader::new(pool);
    leader.kill(3);
    assert_eq!(leader.pool.status().under_protected_bytes, 500 * 6 * MIB);
    leader.run_ms(11_000);
    assert_eq!((leader.pool.status().under_protected_bytes, leader.tasks.len()), (0, 8));
    assert!(leader.tasks.iter().map(|(node, _)| node).collect::<BTreeSet<_>>().len() >= 4);
    assert_eq!(leader.pool.series(id).sets().len(), 8);
    let held_bytes = leader.pool.status().held_bytes;
    assert_eq!([3, 7, 8].map(|node| held_bytes[&NodeId(node)]), [0, 500 * MIB, 500 * MIB]);
    leader.pool.restore();
}

#[test]
fn a_node_that_joins_takes_its_share_of_one_long_series() {
    let (mut pool, ..) = swept(8, 900);
    pool.start(8);
    let mut leader = Leader::new(pool);
    leader.run_ms(60_000);
    let held_mib: Vec<_> = leader.pool.status().held_bytes.values().map(|b| b / MIB).collect();
    assert!(held_mib.iter().all(|mib| (670..=900).contains(mib)), "{held_mib:?}, of a fair 800");
}

#[test]
fn the_digest_tells_a_holder_whether_it_has_just_what_is_listed() {
    let (mut pool, _, id) = swept(8, 20);
    let (node, series) = (NodeId(2), pool.series(id));
    let key = SeriesKey::of(series.descriptor(0).unwrap().shards().next().unwrap().1);
    let mut held: Vec<_> = series.shards_on(node, key.placed_by).collect();
    let agrees = |pool: &Pool, held: &[ShardKey]| {
        let digest = SeriesKey::digest(held.iter().copied());
        let verdicts = pool.directory.query(&Query::SeriesVerdicts { node, keys: vec![key] });
        verdicts == Ok(Answer::SeriesVerdicts(vec![SeriesVerdict::Listed(digest)]))
    };
    assert!(agrees(&pool, &held));
    let lost = held.remove(11);
    assert!(!agrees(&pool, &held));
    pool.must(Command::Missing { node, shards: vec![lost] });
    assert!(agrees(&pool, &held));
    assert_eq!(pool.status().under_protected_bytes, 6 * MIB);
    held[0].name.index ^= 1;
    assert!(!agrees(&pool, &held), "another shard of the same extent");
}

#[test]
fn a_loss_in_one_extent_leaves_the_rest_of_its_series_readable() {
    let (mut pool, array, id) = swept(8, 20);
    for (node, key) in pool.series(id).descriptor(13).unwrap().shards().skip(1).take(3) {
        pool.must(Command::Missing { node, shards: vec![key] });
    }
    let lost = 79 * MIB..82 * MIB;
    assert_eq!(pool.status().lost, [("a".into(), lost.clone())]);
    assert!(pool.begin(array, index(0..lost.start), None).is_ok());
    assert!(pool.begin(array, index(lost.end..120 * MIB), None).is_ok());
    let everything = pool.begin(array, Index::default(), None).map(drop);
    assert_eq!(everything, Err(Error::range_lost("a", lost)));
}

#[test]
fn only_the_mostly_dead_extent_of_a_series_is_rewritten() {
    let (mut pool, array, _) = swept(8, 20);
    pool.write(array, 61 * MIB..65 * MIB);
    let mut leader = Leader::new(pool);
    leader.run_ms(30_000);
    let rewritten = leader.tasks.iter().map(|(_, task)| match task {
        Task::Compact { bytes, .. } => bytes.start / MIB..bytes.end / MIB,
        other => panic!("{other:?}"),
    });
    assert_eq!(rewritten.collect::<Vec<_>>(), [60..61, 65..66]);
    assert_eq!(leader.pool.status().held_bytes[&NodeId(7)], 19 * MIB);
}
