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

/// The versions from the horizon on. Anyone may be reading them, with no pin yet reported.
#[derive(Default)]
struct Recent(Vec<(Version, Places)>);

impl Recent {
    /// Moves the horizon to at most `lag` versions before the last.
    fn pass(&mut self, lag: usize) -> Version {
        self.0.drain(..self.0.len().saturating_sub(1 + lag));
        self.0[0].0
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// Somebody holds a lock on the last row throughout, so that most commits are overlaid.
    #[test]
    fn every_version_matches_a_plain_vector_whenever_it_is_merged(
        steps in prop::collection::vec((0..27u8, 0..SIDE * SIDE, 1..100u64), 1..60),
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
        let mut recent = Recent::default();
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
                24.. => {
                    // Over 256 runs are too many for the overlay, so they cut both layers.
                    let bytes = len * 10..len * 10 + 300 * (u64::from(kind) - 23);
                    let rows = Axis::range(bytes.start as i64 / 100, bytes.end as i64 / 100 + 1);
                    let txn = lock(&mut pool, array, &Index(vec![rows]));
                    let extent = pool.extent(txn, 300, 1, &[0, 1, 2]);
                    let mut commit = pool.record(txn, array, 0, &extent);
                    let places = Vec::from_iter(bytes.step_by(usize::from(kind) - 23).zip((0..300).rev()));
                    commit.writes[0].pieces = places.iter().map(|&(at, to)| piece(at..at + 1, &extent, to)).collect();
                    prop_assert!(matches!(pool.log(Command::Commit(commit)), Ok(Applied::Committed(_))));
                    for (at, offset) in places {
                        now[at as usize] = Some((extent.id.series(), offset));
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
                    recent.0.clear();
                    pool.collect(&held);
                },
                _ => {
                    let horizon = recent.pass(if kind == 21 { 0 } else { rank as usize % 6 });
                    pool.must(Command::Maintenance(Maintenance::Collect { horizon, pins: held }));
                    pool.restore();
                    prop_assert!(recent.0.iter().all(|(at, then)| places(&pool, array, *at) == *then));
                }
            }
            recent.0.push((pool.version(), now.clone()));
            prop_assert_eq!(&places(&pool, array, pool.version()), &now);
            let stored = read(&pool, array, pool.version(), 0..BYTES).unwrap();
            prop_assert_eq!(pool.status().stored_bytes, stored.iter().flatten().count() as u64);
            for (&since, then) in &pins {
                prop_assert_eq!(&places(&pool, array, since), then);
                let query = Query::Changed { user: user(1), array, index: index.clone(), since };
                pool.check_change(&query, index.resolve(&shape, 1).unwrap().0.runs().flatten().any(|at| written[at as usize] > since));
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

/// 200 days of 64 KiB under 60 overlaid points, in a directory that has no memory to merge them.
fn stuck() -> (Pool, ArrayId) {
    stuck_with(256, |point| [4 * point, point])
}

/// Likewise with days of 256 bytes.
pub fn small_and_stuck() -> (Pool, ArrayId) {
    stuck_with(16, |point| [point / 8 * 2, point % 8 * 2])
}

/// Likewise before any merge. There is room to merge the first few points.
fn small_and_crowded() -> (Pool, ArrayId) {
    crowded(16, |point| [point / 8 * 2, point % 8 * 2])
}

fn crowded(side: u64, place: fn(i64) -> [i64; 2]) -> (Pool, ArrayId) {
    let mut pool = Pool::new(3);
    // Or its programs' versions would be kept until a leader released them.
    pool.expire(2);
    let mut join = pool.join_command(2);
    let Command::Join { directory_bytes, .. } = &mut join else { unreachable!() };
    *directory_bytes = 4 << 20;
    pool.must(join);
    pool.must(Command::Ready { node: NodeId(2), incarnation: pool.incarnation(2) });
    let array = pool.create(spec("a", &[200, side, side]));
    (0..200).for_each(|day| assert!(commits(&mut pool, array, &[Axis::At(day)], side * side)));
    let other = lock(&mut pool, array, &Index(vec![Axis::At(0); 3]));
    for point in 1..=60 {
        let [y, x] = place(point).map(Axis::At);
        assert!(commits(&mut pool, array, &[Axis::ALL, y, x], 200));
    }
    pool.close(other);
    (pool, array)
}

fn stuck_with(side: u64, place: fn(i64) -> [i64; 2]) -> (Pool, ArrayId) {
    let (mut pool, array) = crowded(side, place);
    let merge = |pool: &mut Pool| {
        (0..10).for_each(|_| {
            pool.must(Command::Maintenance(Maintenance::MergeOverlay { array }));
            pool.collect(&[]);
        });
        pool.status().map_entries
    };
    assert_eq!(merge(&mut pool), merge(&mut pool), "a merge without room must take none");
    assert!(has_overlay(&pool, array));
    (pool, array)
}

fn commits(pool: &mut Pool, array: ArrayId, axes: &[Axis], len: u64) -> bool {
    let index = Index(axes.into());
    let txn = lock(pool, array, &index);
    let commit = pool.tile_record(txn, array, &index, 0..len, false);
    matches!(pool.must(Command::Commit(commit)), Applied::Committed(_))
}

pub fn has_overlay(pool: &Pool, array: ArrayId) -> bool {
    let query = Query::Map { array, version: pool.version(), bytes: 0..1 << 16, tiles_from: None };
    let Ok(Answer::Map(page)) = pool.directory.query(&query) else { panic!() };
    !page.overlay.is_empty()
}

#[test]
fn an_overlay_that_cannot_be_merged_stops_no_overwrite_and_no_truncation() {
    for rows in [None, Some(0), Some(199)] {
        let (mut pool, array) = stuck();
        let pin = Pin { array, version: pool.version(), uid: 1 };
        let last_days = |pool: &Pool, version| read(pool, array, version, 198 << 16..199 << 16);
        let before = last_days(&pool, pin.version);
        match rows {
            None => assert!(commits(&mut pool, array, &[], 200 << 16)),
            Some(rows) => {
                let (txn, lengths) = (pool.txn(0), vec![("a".into(), rows)]);
                let change = CatalogChange::Truncate { lengths };
                let command = Command::Catalog { txn, user: user(1), change, fresh_id: ArrayId(0) };
                assert_eq!(pool.log(command), Ok(Applied::Done));
            }
        }
        pool.collect(&[pin]);
        assert_eq!(pool.status().stored_bytes, rows.unwrap_or(200) << 16);
        assert!(last_days(&pool, pin.version) == before);
        assert_eq!(last_days(&pool, pool.version()) == before, rows == Some(199));
    }
}

/// The first rewrite's entry merges the point, runs out of room, and replaces what it has merged.
#[test]
fn collection_spares_what_a_commit_wrote_over_its_own_merge() {
    let (mut pool, array) = small_and_crowded();
    let point = Index(vec![Axis::ALL, Axis::At(0), Axis::At(2)]);
    let [(horizon, written), _] = [(); 2].map(|()| {
        let txn = lock(&mut pool, array, &point);
        let commit = Command::Commit(pool.tile_record(txn, array, &point, 0..200, false));
        assert!(matches!(pool.log(commit), Ok(Applied::Committed(_))));
        pool.restore();
        (pool.version(), read(&pool, array, pool.version(), 0..SMALL_BYTES))
    });
    pool.log(Command::Maintenance(Maintenance::Collect { horizon, pins: vec![] })).unwrap();
    assert!(read(&pool, array, horizon, 0..SMALL_BYTES) == written);
    pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
    (0..10).for_each(|_| pool.collect(&[]));
    assert_eq!((pool.status().extents, pool.status().map_entries), (0, 0));
}

/// The part needs one entry, but had to wait for a merge, and that for compaction.
#[test]
fn an_overlay_that_cannot_be_merged_stops_no_batch() {
    let (mut pool, array) = stuck();
    let (batch, day) = (pool.open_batch(0), Index(vec![Axis::At(5)]));
    let part = pool.lock_part(batch, 1, &[Declared { array, intent: Intent::Write(day.clone()) }]);
    let stage = stage_command(batch, pool.tile_record(part, array, &day, 0..1 << 16, false));
    let is_staged = (0..50).any(|_| {
        pool.collect(&[]);
        matches!(pool.log(stage.clone()), Ok(Applied::Committed(_)))
    });
    assert!(is_staged, "the part found no room");
    assert!(matches!(pool.must(Command::Publish { txn: batch }), Applied::Committed(_)));
    let day = read(&pool, array, pool.version(), 5 << 16..6 << 16).unwrap();
    assert!(day.iter().zip(0..).all(|(it, at)| *it == day[0].map(|(id, _)| (id, at))));
    assert_eq!(pool.status().stored_bytes, 200 << 16);
}

/// Each cuts all 60 tiles of the overlay.
#[test]
fn an_overlay_that_cannot_be_merged_stops_no_crossing_write_and_no_partial_truncation() {
    let (mut pool, array) = stuck();
    assert!(commits(&mut pool, array, &[Axis::At(50)], 1 << 16));
    let lengths = vec![("a".into(), 100)];
    pool.catalog(1, CatalogChange::Truncate { lengths }).unwrap();
    assert_eq!(pool.status().stored_bytes, 100 << 16);
}

const SMALL_BYTES: u64 = 200 * 256;

/// Where a part finds the bytes of an `update` range.
fn seen_by_part(pool: &Pool, batch: TxnId, array: ArrayId, index: &Index) -> Result<Places> {
    let ranges = vec![(Declared { array, intent: Intent::Update(index.clone()) }, None)];
    let query = BeginQuery { user: user(1), ranges, at: None, batch: Some(batch), reader: None };
    let Answer::Begin(mut begun) = pool.directory.query(&Query::Begin(vec![query]))? else {
        panic!()
    };
    let Begun { version, ranges, part, .. } = begun.remove(0)?;
    let all = read(pool, part.expect("it is one").arrays[0], version, 0..SMALL_BYTES)?;
    Ok(ranges[0].selection.runs().flatten().map(|at| all[at as usize]).collect())
}

fn stage_days(pool: &mut Pool, batch: TxnId, array: ArrayId, days: Axis, len: u64) {
    let index = Index(vec![days]);
    let part =
        pool.lock_part(batch, 1, &[Declared { array, intent: Intent::Write(index.clone()) }]);
    let stage = stage_command(batch, pool.tile_record(part, array, &index, 0..len, false));
    assert!(matches!(pool.must(stage), Applied::Committed(_)));
    pool.close(part);
}

/// Logs a batch's end with so few steps that it takes several entries.
fn publish_a_little(pool: &mut Pool, txn: TxnId) -> Result<Applied> {
    let allowances = std::iter::successors(Some(64), |it| Some(it + it / 16));
    let mut answers = allowances.map(|allowance| {
        let version = Version(pool.version().0 + 1);
        pool.directory.apply_within(version, Command::Publish { txn }, allowance).0
    });
    answers.find(|it| *it != Ok(Applied::OverBudget)).expect("they do not end")
}

#[test]
fn no_merge_shows_a_batch_that_is_half_published() {
    let (mut pool, array) = small_and_stuck();
    let (batch, before) = (pool.open_batch(0), read(&pool, array, pool.version(), 0..SMALL_BYTES));
    [3, 5, 7].into_iter().for_each(|day| stage_days(&mut pool, batch, array, Axis::At(day), 256));
    let question = Query::Written { user: user(1), array, index: Index::default() };
    while pool.directory.query(&question) != Ok(Answer::Publishing) {
        assert_eq!(publish_a_little(&mut pool, batch), Ok(Applied::Busy));
    }
    pool.log(pool.join_command(2)).unwrap();
    pool.log(Command::Maintenance(Maintenance::MergeOverlay { array })).unwrap();
    assert!(read(&pool, array, pool.version(), 0..SMALL_BYTES) == before);
}

#[test]
fn a_part_can_update_both_staged_bytes_and_those_of_an_overlay_that_cannot_be_merged() {
    let (mut pool, array) = small_and_stuck();
    let batch = pool.open_batch(0);
    stage_days(&mut pool, batch, array, Axis::At(5), 256);
    for days in [Axis::At(5), Axis::At(6), Axis::range(5, 7)] {
        seen_by_part(&pool, batch, array, &Index(vec![days])).unwrap();
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    /// The directory may get the room to merge at any point, also in the middle of a publication.
    #[test]
    fn batches_under_an_overlay_that_cannot_be_merged_match_a_plain_vector(
        parts in prop::collection::vec((0..6i64, 1..4i64, 0..16i64, 0..4u8), 1..10),
        roomy_at in 1..24u32,
    ) {
        let (mut pool, array) = small_and_stuck();
        let all = |pool: &Pool, version| {
            let all = read(pool, array, version, 0..SMALL_BYTES).expect("it is kept");
            Places::from_iter(all.into_iter().map(|place| place.filter(|it| it.0 != SeriesId::ZEROS)))
        };
        let first = (Pin { array, version: pool.version(), uid: 1 }, all(&pool, pool.version()));
        let (mut now, mut entries) = (first.1.clone(), 0);
        let mut meanwhile = |pool: &mut Pool| {
            entries += 1;
            if entries == roomy_at {
                restart_with_room(pool);
                pool.log(Command::Ready { node: NodeId(2), incarnation: pool.incarnation(2) }).unwrap();
            }
            pool.log(Command::Maintenance(Maintenance::MergeOverlay { array })).unwrap();
            let horizon = pool.version();
            pool.log(Command::Maintenance(Maintenance::Collect { horizon, pins: vec![first.0] })).unwrap();
        };
        for parts in parts.chunks(5) {
            let (batch, before) = (pool.open_batch(0), now.clone());
            for &(day, days, y, kind) in parts {
                let rows = if kind < 2 { Axis::ALL } else { Axis::range(y, y + 3) };
                let index = Index(vec![Axis::range(day, day + days), rows]);
                let places = Vec::from_iter(index.resolve(&[200, 16, 16], 1).unwrap().0.runs().flatten());
                for (seen, &at) in seen_by_part(&pool, batch, array, &index).unwrap().iter().zip(&places) {
                    prop_assert_eq!(seen.filter(|it| it.0 != SeriesId::ZEROS), now[at as usize]);
                }
                let part = pool.lock_part(batch, 1, &[Declared { array, intent: Intent::Write(index.clone()) }]);
                let commit = pool.tile_record(part, array, &index, 0..places.len() as u64, kind == 3);
                let id = commit.series[0].id;
                prop_assert!(matches!(pool.must(stage_command(batch, commit)), Applied::Committed(_)));
                pool.close(part);
                (0..).zip(places).for_each(|(offset, at)| now[at as usize] = (kind != 3).then_some((id, offset)));
                meanwhile(&mut pool);
            }
            let is_published = (0..200).any(|_| {
                let applied = publish_a_little(&mut pool, batch);
                meanwhile(&mut pool);
                let seen = all(&pool, pool.version());
                assert!(seen == before || seen == now, "a reader saw half of the batch");
                matches!(applied, Ok(Applied::Committed(_)))
            });
            prop_assert!(is_published && all(&pool, pool.version()) == now);
            prop_assert_eq!(pool.status().stored_bytes, now.iter().flatten().count() as u64);
            prop_assert!(all(&pool, first.0.version) == first.1);
            pool.restore();
        }
        pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
        (0..10).for_each(|_| pool.collect(&[]));
        prop_assert_eq!((pool.status().extents, pool.status().map_entries), (0, 0));
    }
}

#[test]
fn compaction_makes_the_room_to_merge_an_overlay() {
    let (pool, array) = stuck();
    let mut leader = Leader::new(pool);
    leader.working = false;
    leader.run_ms(4000);
    let compacts = |(_, task): &(_, Task)| matches!(task, Task::Compact { array: id, bytes, rewrite: Rewrite::All, .. } if *id == array && bytes.start >= 4 << 20);
    assert!(leader.tasks.iter().any(compacts), "{:?}", leader.tasks);
}

/// A rewrite of a staging array is turned down, so it would be made again and again.
#[test]
fn what_a_batch_has_staged_is_not_compacted_in_a_directory_that_is_filling() {
    let mut pool = Pool::new(3);
    let (array, batch) = (pool.create(spec("a", &[100_000])), pool.open_batch(0));
    pool.stage(batch, array, 0, 100, 1000);
    let (mut join, footprint_bytes) = (pool.join_command(2), pool.directory.footprint_bytes());
    let Command::Join { directory_bytes, .. } = &mut join else { unreachable!() };
    *directory_bytes = 3 * footprint_bytes;
    pool.must(join);
    pool.must(Command::Ready { node: NodeId(2), incarnation: pool.incarnation(2) });
    let mut leader = Leader::new(pool);
    leader.working = false;
    leader.run_ms(10_000);
    assert!(leader.tasks.is_empty(), "{:?}", leader.tasks);
}

/// One log entry does not merge so many, and the others would add more between any two.
#[test]
fn nobody_adds_to_an_overlay_while_a_part_waits_for_its_merge() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[1001, 4000]));
    (0..1001).for_each(|day| assert!(commits(&mut pool, array, &[Axis::At(day)], 4000)));
    let (batch, last_row) = (pool.open_batch(0), Index(vec![Axis::At(1000)]));
    let range = Declared { array, intent: Intent::Write(last_row.clone()) };
    let part = pool.lock_part(batch, 1, &[range]);
    let stage = stage_command(batch, pool.tile_record(part, array, &last_row, 0..4000, false));
    let is_staged = (0..3).any(|round| {
        for column in (80 * round..80 * (round + 1)).step_by(2) {
            assert!(commits(&mut pool, array, &[Axis::range(0, 1000), Axis::At(column)], 1000));
        }
        matches!(pool.log(stage.clone()), Ok(Applied::Committed(_)))
    });
    assert!(is_staged);
}

/// An open batch, which writes five days of its own.
struct OpenBatch {
    txn: TxnId,
    staged: BTreeMap<u64, Option<(SeriesId, u64)>>,
    is_ending: bool,
}

/// Where each byte of a stuck array was first written, whatever compaction has done since.
struct Origins {
    pool: Pool,
    array: ArrayId,
    now: Places,
    moved: BTreeMap<SeriesId, Places>,
    batches: [Option<OpenBatch>; 2],
}

impl Origins {
    fn of(&self, places: Places) -> Places {
        let origin = |(id, offset): (SeriesId, u64)| match self.moved.get(&id) {
            Some(origins) => origins[offset as usize],
            None => (id != SeriesId::ZEROS).then_some((id, offset)),
        };
        places.into_iter().map(|place| place.and_then(origin)).collect()
    }

    fn at(&self, version: Version) -> Places {
        let places = read(&self.pool, self.array, version, 0..SMALL_BYTES).expect("it is kept");
        let ids = BTreeSet::from_iter(places.iter().flatten().map(|it| it.0));
        ids.into_iter()
            .filter(|&id| id != SeriesId::ZEROS)
            .for_each(|id| drop(self.pool.series(id)));
        self.of(places)
    }

    /// Writes a box as a part of one of the batches, or else by itself.
    fn write(&mut self, slot: usize, index: &Index, is_hole: bool) {
        let (selection, array) =
            (index.resolve(&[200, 16, 16], 1).expect("it is valid").0, self.array);
        let range = [Declared { array, intent: Intent::Write(index.clone()) }];
        let txn = match self.batches.get_mut(slot) {
            Some(Some(OpenBatch { is_ending: true, .. })) => return,
            Some(batch) => {
                let open = || OpenBatch {
                    txn: self.pool.open_batch(0),
                    staged: BTreeMap::new(),
                    is_ending: false,
                };
                let batch = batch.get_or_insert_with(open).txn;
                self.check_update(slot, index, &selection);
                let (txn, owner) =
                    (self.pool.txn(1), LockOwner { pid: 9, thread: self.pool.version().0 });
                let (user, ranges, batch) = (user(1), range.into(), Some(batch));
                self.pool
                    .log(Command::Lock(LockRequest {
                        txn,
                        user,
                        owner,
                        ranges,
                        batch,
                        may_wait: false,
                        despite_drain: false,
                    }))
                    .expect("it is valid");
                txn
            }
            None => self.pool.lock(0, &range),
        };
        let commit = self.pool.tile_record(txn, array, index, 0..selection.len(), is_hole);
        let (id, batch) =
            (commit.series[0].id, self.batches.get_mut(slot).and_then(Option::as_mut));
        let command = match &batch {
            Some(batch) => stage_command(batch.txn, commit),
            None => Command::Commit(commit),
        };
        let answer =
            (0..4).map(|_| self.pool.log(command.clone())).find(|it| *it != Ok(Applied::Busy));
        if matches!(answer, Some(Ok(Applied::Committed(_)))) {
            let places = selection.runs().flatten().zip(0..);
            let written = places.map(|(at, offset)| (at, (!is_hole).then_some((id, offset))));
            match batch {
                Some(batch) => batch.staged.extend(written),
                None => written.for_each(|(at, place)| self.now[at as usize] = place),
            }
        }
        self.pool.close(txn);
    }

    fn check_update(&self, slot: usize, index: &Index, selection: &Selection) {
        let batch = self.batches[slot].as_ref().expect("it is open");
        let places = Vec::from_iter(selection.runs().flatten());
        let expected = |at: &u64| *batch.staged.get(at).unwrap_or(&self.now[*at as usize]);
        let seen = seen_by_part(&self.pool, batch.txn, self.array, index).expect("it is readable");
        assert!(self.of(seen) == Vec::from_iter(places.iter().map(expected)));
    }

    /// Takes in the batches that have become visible, each of which must show whole or not at all.
    fn check(&mut self) {
        let seen = self.at(self.pool.version());
        for slot in &mut self.batches {
            let shows = |it: &mut OpenBatch| {
                it.is_ending && it.staged.iter().all(|(&at, place)| seen[at as usize] == *place)
            };
            let shown = slot.as_mut().map(|it| (shows(it), it)).filter(|it| it.0);
            shown
                .iter()
                .flat_map(|it| &it.1.staged)
                .for_each(|(&at, &place)| self.now[at as usize] = place);
        }
        assert!(seen == self.now);
    }

    /// The record of a compaction of some days, which reads them now.
    fn compaction(&mut self, days: std::ops::Range<u64>) -> Command {
        let (bytes, version) = (days.start * 256..days.end * 256, self.pool.version());
        let pieces = [Piece { bytes: bytes.clone(), source: Source::Hole }];
        let (command, extent) = self.pool.remap(self.array, version, &pieces);
        self.moved
            .insert(extent.id.series(), self.now[bytes.start as usize..bytes.end as usize].into());
        command
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4))]

    /// Two batches, commits, truncations and compactions take turns. A compaction pins nothing.
    #[test]
    fn all_that_may_happen_under_an_overlay_that_cannot_be_merged_matches_a_plain_vector(
        steps in prop::collection::vec((0..24u8, 0..3usize, 0..4i64, 0..14i64, 0..14i64, 0..8u8), 20..90),
        roomy_at in 10..120usize,
        is_stuck: bool,
    ) {
        let (pool, array) = if is_stuck { small_and_stuck() } else { small_and_crowded() };
        let mut it = Origins { pool, array, now: Vec::new(), moved: BTreeMap::new(), batches: [None, None] };
        it.now = it.at(it.pool.version());
        let (mut pins, mut compactions, mut rows) = (BTreeMap::new(), Vec::new(), 200);
        let mut recent = Recent(vec![(it.pool.version(), it.now.clone())]);
        // The first of these replaces what its own log entry has merged.
        for _ in 0..if is_stuck { 0 } else { 2 } {
            it.write(2, &Index(vec![Axis::ALL, Axis::At(0), Axis::At(2)]), false);
            recent.0.push((it.pool.version(), it.now.clone()));
        }
        for (number, (kind, slot, day, y, x, form)) in steps.into_iter().enumerate() {
            if number == roomy_at {
                restart_with_room(&mut it.pool);
                it.pool.log(Command::Ready { node: NodeId(2), incarnation: it.pool.incarnation(2) }).unwrap();
            }
            let day = 5 * slot as i64 + day;
            match kind {
                0..8 => {
                    let along = |at, bit| if form & bit == 0 { Axis::ALL } else { Axis::range(at, at + 3) };
                    let days = Axis::range(day, day + 1 + i64::from(form / 4));
                    it.write(slot, &Index(vec![days, along(y, 1), along(x, 2)]), kind == 0);
                }
                8..14 => if let Some(batch) = &mut it.batches[slot % 2] {
                    batch.is_ending = true;
                    let answer = publish_a_little(&mut it.pool, batch.txn);
                    it.check();
                    if let Ok(Applied::Committed(_)) = answer {
                        let staged = it.batches[slot % 2].take().unwrap().staged;
                        prop_assert!(staged.iter().all(|(&at, place)| it.now[at as usize] == *place));
                    } else {
                        prop_assert!(answer.is_ok(), "{answer:?}");
                    }
                },
                14 | 15 => compactions.push(it.compaction(day as u64..(day + 1 + y) as u64)),
                16 | 17 => compactions.pop().into_iter().for_each(|remap| drop(it.pool.log(remap))),
                18 => drop(it.pool.log(Command::Maintenance(Maintenance::MergeOverlay { array }))),
                19 => drop(pins.insert(it.pool.version(), it.now.clone())),
                20 => drop(pins.pop_first()),
                21 => {
                    let lengths = vec![("a".into(), rows - 7)];
                    if it.pool.catalog(1, CatalogChange::Truncate { lengths }).is_ok() {
                        rows -= 7;
                        it.now[rows as usize * 256..].fill(None);
                    }
                }
                _ => {
                    let held = pins.keys().map(|&version| Pin { array, version, uid: 1 }).collect();
                    let horizon = recent.pass(if form < 4 { y as usize } else { recent.0.len().saturating_sub(2) });
                    it.pool.log(Command::Maintenance(Maintenance::Collect { horizon, pins: held })).unwrap();
                    it.pool.restore();
                    prop_assert!(pins.iter().all(|(&version, then)| it.at(version) == *then));
                    prop_assert!(recent.0.iter().all(|(version, then)| it.at(*version) == *then));
                }
            }
            it.check();
            recent.0.push((it.pool.version(), it.now.clone()));
        }
        it.batches.iter().flatten().for_each(|batch| it.pool.close(batch.txn));
        it.pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
        (0..10).for_each(|_| it.pool.collect(&[]));
        prop_assert_eq!((it.pool.status().extents, it.pool.status().map_entries), (0, 0));
    }
}

/// Node 2 joins with ample memory, and what is kept for its programs is released, as a leader would.
fn restart_with_room(pool: &mut Pool) {
    pool.log(pool.join_command(2)).expect("it is valid");
    let release =
        Maintenance::Release { node: NodeId(2), lapsed_at: pool.version(), keeps_shards: false };
    pool.log(Command::Maintenance(release)).expect("it is valid");
}
