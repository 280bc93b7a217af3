//! Ranks that commit tiles over slabs, or slabs over tiles, each by itself.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::leader::Leader;
use crate::pool::*;
use crate::tiles::read;

/// A field with a plane for each of `side` x `side` ranks, and as many tiles in each plane.
fn shape(side: i64) -> [u64; 3] {
    [side * side, 2 * side, 2 * side].map(|it| it as u64)
}

fn part(side: i64, rank: i64, is_tile: bool) -> Index {
    let [y, x] = [rank / side, rank % side].map(|at| Axis::range(2 * at, 2 * at + 2));
    Index(if is_tile { vec![Axis::ALL, y, x] } else { vec![Axis::At(rank)] })
}

fn lock(pool: &mut Pool, array: ArrayId, index: &Index) -> TxnId {
    pool.lock(0, &[Declared { array, intent: Intent::Write(index.clone()) }])
}

/// Every rank takes its lock, and then these ones commit.
fn sweep(pool: &mut Pool, array: ArrayId, side: i64, is_tile: bool, committing: i64) {
    let ranks =
        Vec::from_iter((0..side * side).map(|rank| part(side, rank * 37 % (side * side), is_tile)));
    let txns = Vec::from_iter(ranks.iter().map(|index| lock(pool, array, index)));
    for (index, txn) in ranks.iter().zip(txns).take(committing as usize) {
        let commit = pool.tile_record(txn, array, index, 0..4 * (side * side) as u64, false);
        assert!(matches!(pool.must(Command::Commit(commit)), Applied::Committed(_)));
    }
}

#[test]
fn a_thousand_ranks_change_the_shape_of_their_parts_without_a_cut_for_each_pair() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &shape(32)));
    for is_tile in [false, true, false] {
        sweep(&mut pool, array, 32, is_tile, 1024);
        assert!(pool.status().map_entries < 32 * 1024, "{}", pool.status().map_entries);
        (0..20).for_each(|_| pool.collect(&[]));
        let entries = if is_tile { 3 * 1024 } else { 1024 };
        assert_eq!((pool.status().extents, pool.status().map_entries), (1024, entries));
    }
}

#[test]
fn the_leader_merges_an_overlay_whose_last_writer_never_comes() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &shape(5)));
    sweep(&mut pool, array, 5, false, 25);
    sweep(&mut pool, array, 5, true, 24);
    let overlay = |pool: &Pool| {
        let query = Query::Map { array, version: pool.version(), bytes: 0..2500, tiles_from: None };
        let Ok(Answer::Map(page)) = pool.directory.query(&query) else { panic!() };
        (page.overlay.len(), read(pool, array, pool.version(), 0..2500))
    };
    let (before, mut leader) = (overlay(&pool), Leader::new(pool));
    leader.working = false;
    leader.run_ms(6000);
    assert_eq!((before.0, overlay(&leader.pool)), (24, (0, before.1)));
}

const SIDE: i64 = 5;
const BYTES: u64 = 2500;

type Places = Vec<Option<(SeriesId, u64)>>;

fn places(pool: &Pool, array: ArrayId, version: Version) -> Places {
    let all = read(pool, array, version, 0..BYTES).expect("it is kept");
    all.into_iter().map(|place| place.filter(|it| it.0 != SeriesId::ZEROS)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// Somebody holds a lock on the last row throughout, so that most commits are overlaid.
    #[test]
    fn every_version_matches_a_plain_vector_whenever_it_is_merged(
        steps in prop::collection::vec((0..24u8, 0..SIDE * SIDE, 1..100u64), 1..60),
        starts_tiled: bool,
    ) {
        let (mut pool, mut shape) = (Pool::new(3), shape(SIDE));
        shape[0] += 1;
        let array = pool.create(spec("a", &shape));
        let within = |index: Index| match &index.0[..] {
            [_, y, x] => Index(vec![Axis::range(0, SIDE * SIDE), *y, *x]),
            _ => index,
        };
        lock(&mut pool, array, &Index(vec![Axis::At(SIDE * SIDE)]));
        let first = (0..SIDE * SIDE).map(|rank| (if starts_tiled { 0 } else { 12 }, rank, 1));
        let (mut now, mut written) = (vec![None; BYTES as usize], vec![Version(0); BYTES as usize]);
        let (mut pins, mut is_tile) = (BTreeMap::new(), !starts_tiled);
        for (number, (kind, rank, len)) in first.chain(steps).enumerate() {
            let is_first = number < (SIDE * SIDE) as usize;
            let shaped = if is_first { starts_tiled } else { is_tile != (kind == 0) };
            let index = within(part(SIDE, rank, shaped));
            let held = Vec::from_iter(pins.keys().map(|&version| Pin { array, version, uid: 1 }));
            match kind {
                0..15 => {
                    let (is_hole, batch) = (kind == 1, (kind == 2).then(|| pool.open_batch(0)));
                    let packed = 0..if kind == 3 { len } else { 100 };
                    let range = [Declared { array, intent: Intent::Write(index.clone()) }];
                    let txn = match batch {
                        Some(batch) => pool.lock_part(batch, 1, &range),
                        None => pool.lock(0, &range),
                    };
                    let commit = pool.tile_record(txn, array, &index, packed.clone(), is_hole);
                    let id = commit.series[0].id;
                    if let Some(batch) = batch {
                        pool.must(stage_command(batch, commit));
                        pool.must(Command::Publish { txn: batch });
                    } else {
                        pool.must(Command::Commit(commit));
                    }
                    let selection = index.resolve(&shape, 1).unwrap().0;
                    for (offset, at) in (0..).zip(selection.runs_of(packed).flatten()) {
                        now[at as usize] = (!is_hole).then_some((id, offset));
                        written[at as usize] = pool.version();
                    }
                }
                15 => is_tile = !is_tile,
                16 => drop(pool.must(Command::Maintenance(Maintenance::MergeOverlay { array }))),
                17 | 18 => drop(pins.insert(pool.version(), now.clone())),
                19 => drop(pins.pop_first()),
                20 => for (&version, then) in &pins {
                    let copy = pool.create(spec("copy", &shape));
                    for bytes in [0..len * 20, len * 20..BYTES] {
                        let name = "copy".into();
                        pool.catalog(1, CatalogChange::Reflink { source: array, version, name, bytes }).unwrap();
                    }
                    prop_assert_eq!(&places(&pool, copy, pool.version()), then);
                    pool.catalog(1, CatalogChange::Delete { name: "copy".into() }).unwrap();
                    pool.collect(&held);
                },
                _ => {
                    pool.collect(&held);
                    pool.restore();
                }
            }
            prop_assert_eq!(&places(&pool, array, pool.version()), &now);
            let stored = read(&pool, array, pool.version(), 0..BYTES).unwrap();
            prop_assert_eq!(pool.status().stored_bytes, stored.iter().flatten().count() as u64);
            for (&since, then) in &pins {
                prop_assert_eq!(&places(&pool, array, since), then);
                let query = Query::Changed { user: user(1), array, index: index.clone(), since };
                if index.resolve(&shape, 1).unwrap().0.runs().flatten().any(|at| written[at as usize] > since) {
                    prop_assert_ne!(pool.directory.query(&query), Ok(Answer::Pending));
                }
            }
        }
        pool.must(Command::Maintenance(Maintenance::MergeOverlay { array }));
        (0..3).for_each(|_| pool.collect(&[]));
        let needed: BTreeSet<_> = now.iter().flatten().map(|it| it.0).collect();
        prop_assert_eq!(pool.status().extents, needed.len() as u64);
        pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
        pool.collect(&[]);
        prop_assert_eq!((pool.status().extents, pool.status().map_entries), (0, 0));
    }
}
