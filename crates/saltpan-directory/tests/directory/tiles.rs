//! Tiles in the map, against a plain vector for every version.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use proptest::prelude::*;
use saltpan_proto::directory::*;
use saltpan_proto::{Result, *};

use crate::leader::Leader;
use crate::pool::*;

const SHAPE: [u64; 3] = [4, 5, 6];
const BYTES: u64 = 120;

pub type Places = Vec<Option<(SeriesId, u64)>>;

pub fn write_tile(
    pool: &mut Pool,
    array: ArrayId,
    index: &Index,
    packed: Range<u64>,
    is_hole: bool,
) -> SeriesId {
    let txn = pool.lock(0, &[Declared { array, intent: Intent::Write(index.clone()) }]);
    let commit = pool.tile_record(txn, array, index, packed, is_hole);
    let id = commit.series[0].id;
    assert!(matches!(pool.must(Command::Commit(commit)), Applied::Committed(_)));
    id
}

/// One page, with all its tiles, and how many answers that took.
fn page(
    pool: &Pool,
    array: ArrayId,
    version: Version,
    bytes: Range<u64>,
) -> Result<(MapPage, u32)> {
    let ask = |bytes, tiles_from| match pool.directory.query(&Query::Map {
        array,
        version,
        bytes,
        tiles_from,
    })? {
        Answer::Map(page) => Ok::<_, Error>(page),
        other => panic!("{other:?}"),
    };
    let (mut page, mut answers) = (ask(bytes, None)?, 1);
    while let Some(from) = page.more_tiles {
        let more = ask(page.covers.clone(), Some(from))?;
        assert!(more.tiles.len() <= 2048);
        page.extend(more)?;
        answers += 1;
    }
    Ok((page, answers))
}

pub fn read(pool: &Pool, array: ArrayId, version: Version, bytes: Range<u64>) -> Result<Places> {
    let (mut places, mut next) = (vec![None; bytes.clone().count()], bytes.start);
    while next < bytes.end {
        let (page, _) = page(pool, array, version, next..bytes.end)?;
        next = page.covers.end;
        paint(page, bytes.start, &mut places);
    }
    Ok(places)
}

/// Notes where each byte of a page lies, in `places` that start at `first`.
pub fn paint(page: MapPage, first: u64, places: &mut Places) {
    let page = page.decoded();
    let runs = page.tiles.iter().flat_map(|tile| page.grid.runs(tile)).chain(page.pieces);
    for Piece { bytes: run, source } in runs.filter_map(|run| run.clip(&page.covers)) {
        let Source::Series { id, offset } = source else { continue };
        for (offset, at) in (offset..).zip(run) {
            assert_eq!(places[(at - first) as usize].replace((id, offset)), None);
        }
    }
    let on_top = page.overlay.iter().chain(&page.staged).flat_map(|tile| page.grid.runs(tile));
    for Piece { bytes: run, source } in on_top.filter_map(|run| run.clip(&page.covers)) {
        let Source::Series { id, offset } = source else { continue };
        for (offset, at) in (offset..).zip(run) {
            places[(at - first) as usize] = Some((id, offset));
        }
    }
}

fn tile() -> impl Strategy<Value = Index> {
    let stretch = |length: u64| {
        let part =
            (0..length as i64, 1..6i64).prop_map(|(start, len)| Axis::range(start, start + len));
        prop_oneof![2 => part, 1 => Just(Axis::ALL)]
    };
    SHAPE.map(stretch).prop_map(|axes| Index(axes.into()))
}

/// The record of a compaction that read `version`: of its first tile, or of `bytes` as one run.
fn remap(
    pool: &mut Pool,
    array: ArrayId,
    version: Version,
    bytes: Option<Range<u64>>,
) -> Option<(Remap, Vec<u64>)> {
    let (page, txn) = (page(pool, array, version, 0..BYTES).expect("it is pinned").0, pool.txn(0));
    let run = |bytes| page.grid.tile_of_run(&Piece { bytes, source: Source::Hole });
    let tile = bytes.map(run).or(page.tiles.first().cloned())?;
    let places: Vec<_> = page.grid.runs(&tile).flat_map(|run| run.bytes).collect();
    let old = read(pool, array, version, 0..BYTES).expect("it is pinned");
    places.iter().try_for_each(|&at| old[at as usize].map(drop))?;
    let extent = pool.extent(txn, places.len() as u64, 1, &[0, 1, 2]);
    let tile = page.grid.repacked(&tile, Source::Series { id: extent.id.series(), offset: 0 });
    let pieces = Vec::from_iter(page.grid.as_run(&tile));
    let tiles = Vec::from_iter(pieces.is_empty().then_some(tile));
    let (series, incarnations) = (vec![series_of(&extent)], pool.incarnations());
    Some((
        Remap { txn, array, read_at: version, pieces, tiles, series, incarnations, archival: None },
        places,
    ))
}

proptest! {
    #[test]
    fn every_version_of_a_tiled_array_matches_a_plain_vector(
        steps in prop::collection::vec((0..12u8, tile(), 0..BYTES, 1..BYTES, tile()), 1..40),
    ) {
        let mut pool = Pool::new(3);
        let array = pool.create(spec("a", &SHAPE));
        let mut history = BTreeMap::from([(pool.version(), vec![None; BYTES as usize])]);
        let (mut pins, mut written) = (vec![pool.version()], vec![Version(0); BYTES as usize]);
        for (kind, index, start, len, watched) in steps {
            let mut places: Places = history.values().next_back().unwrap().clone();
            let selection = index.resolve(&SHAPE, 1).unwrap().0;
            match kind {
                0..7 => {
                    let start = if kind < 3 { 0 } else { start % selection.len() };
                    let packed = start..selection.len().min(start + len);
                    let id = write_tile(&mut pool, array, &index, packed.clone(), kind == 6);
                    for (offset, at) in (0..).zip(selection.runs_of(packed).flatten()) {
                        places[at as usize] = (kind != 6).then_some((id, offset));
                        written[at as usize] = pool.version();
                    }
                }
                7 | 8 => {
                    let read_at = *pins.last().unwrap();
                    let run = (kind == 7).then(|| start..BYTES.min(start + len % 40 + 1));
                    let Some((remap, moved)) = remap(&mut pool, array, read_at, run) else { continue };
                    let id = remap.series[0].id;
                    pool.must(Command::Remap(remap));
                    // Whatever it has moved must not have been written since it was read.
                    let now = read(&pool, array, pool.version(), 0..BYTES).unwrap();
                    let is_quiet = history.range(Version(read_at.0 + 1)..).next().is_none();
                    for (offset, at) in (0..).zip(moved) {
                        if now[at as usize] == Some((id, offset)) {
                            prop_assert!(written[at as usize] <= read_at);
                            places[at as usize] = Some((id, offset));
                        } else {
                            prop_assert!(!is_quiet);
                        }
                    }
                }
                9 => pins.push(pool.version()),
                10 if pins.len() > 1 => drop(pins.remove(start as usize % pins.len())),
                _ => {
                    let held = pins.iter().map(|&version| Pin { array, version, uid: 1 });
                    pool.collect(&held.collect::<Vec<_>>());
                    pool.restore();
                    let kept = pins.iter().map(|&pin| history.range(..=pin).next_back().unwrap().1);
                    let needed: BTreeSet<_> = kept.chain([&places]).flatten().flatten().map(|it| it.0).collect();
                    prop_assert_eq!(pool.status().extents, needed.len() as u64);
                }
            }
            prop_assert_eq!(pool.status().stored_bytes, places.iter().flatten().count() as u64);
            if kind < 9 {
                history.insert(pool.version(), places);
            }
            for version in pins.iter().copied().chain([pool.version()]) {
                let expected = history.range(..=version).next_back().unwrap().1;
                let part = start..BYTES.min(start + len);
                prop_assert_eq!(&read(&pool, array, version, 0..BYTES).unwrap(), expected);
                prop_assert_eq!(&read(&pool, array, version, part.clone()).unwrap()[..], &expected[part.start as usize..part.end as usize]);
                let bytes = watched.resolve(&SHAPE, 1).unwrap().0;
                let query = Query::Changed { user: user(1), array, index: watched.clone(), since: version };
                pool.check_change(&query, bytes.runs().flatten().any(|at| written[at as usize] > version));
            }
        }
        let (before, places) = (pool.version(), history.into_values().next_back().unwrap());
        pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
        prop_assert_eq!(read(&pool, array, before, 0..BYTES), Ok(places));
        pool.collect(&[]);
        prop_assert_eq!((pool.status().extents, pool.status().map_entries), (0, 0));
    }
}

proptest! {
    /// Parts that are neighbours are unmapped together, and those that overlap are retries.
    #[test]
    fn a_batch_replaces_exactly_the_bytes_of_its_parts(
        batches in prop::collection::vec(prop::collection::vec((tile(), 0..4u8, 1..BYTES), 1..12), 1..4),
    ) {
        let mut pool = Pool::new(3);
        let (array, mut places) = (pool.create(spec("a", &SHAPE)), vec![None; BYTES as usize]);
        for parts in batches {
            let (batch, before) = (pool.open_batch(0), (pool.version(), places.clone()));
            for (index, kind, len) in parts {
                let selection = index.resolve(&SHAPE, 1).unwrap().0;
                let packed = 0..if kind == 0 { len.min(selection.len()) } else { selection.len() };
                let range = Declared { array, intent: Intent::Write(index.clone()) };
                let txn = pool.lock_part(batch, 1, &[range]);
                let record = pool.tile_record(txn, array, &index, packed.clone(), kind == 1);
                for (offset, at) in (0..).zip(selection.runs_of(packed).flatten()) {
                    places[at as usize] = (kind != 1).then_some((record.series[0].id, offset));
                }
                pool.must(stage_command(batch, record));
            }
            pool.must(Command::Publish { txn: batch });
            prop_assert_eq!(&read(&pool, array, pool.version(), 0..BYTES).unwrap(), &places);
            prop_assert_eq!(read(&pool, array, before.0, 0..BYTES).unwrap(), before.1);
            (0..2).for_each(|_| pool.collect(&[]));
            let needed: BTreeSet<_> = places.iter().flatten().map(|it| it.0).collect();
            prop_assert_eq!(pool.status().extents, needed.len() as u64);
            prop_assert_eq!(pool.status().stored_bytes, places.iter().flatten().count() as u64);
        }
    }
}

fn quarter(y: i64, x: i64) -> Index {
    Index(vec![Axis::ALL, Axis::range(y * 500, y * 500 + 500), Axis::range(x * 500, x * 500 + 500)])
}

#[test]
fn a_tile_of_half_a_million_rows_is_one_entry_and_replaces_what_was_under_it() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[1000, 1000, 1000]));
    write_tile(&mut pool, array, &Index::default(), 0..1_000_000_000, false);
    for _sweep in 0..2 {
        for (y, x) in [(0, 0), (1, 1), (0, 1), (1, 0)] {
            write_tile(&mut pool, array, &quarter(y, x), 0..250_000_000, false);
        }
        pool.collect(&[]);
        assert_eq!((pool.status().extents, pool.status().stored_bytes), (4, 1_000_000_000));
        assert_eq!(page(&pool, array, pool.version(), 0..1 << 30).unwrap().0.tiles.len(), 4);
    }
    let since = pool.version();
    write_tile(&mut pool, array, &quarter(0, 0), 0..250_000_000, false);
    let changed =
        |index| pool.directory.query(&Query::Changed { user: user(1), array, index, since });
    assert_eq!(changed(quarter(0, 1)), Ok(Answer::Pending));
    assert_ne!(changed(quarter(0, 0)), Ok(Answer::Pending));
}

#[test]
fn a_tile_that_reaches_beyond_its_lock_is_refused() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[2, 1000, 1000]));
    let txn = pool.lock(0, &[Declared { array, intent: Intent::Write(quarter(0, 0)) }]);
    let wider = Index(vec![Axis::ALL, Axis::range(0, 500), Axis::range(0, 501)]);
    let commit = pool.tile_record(txn, array, &wider, 0..2000, false);
    assert!(matches!(
        pool.apply(Command::Commit(commit)),
        Err(Error { kind: ErrorKind::Refused, reason: None, .. })
    ));
}

#[test]
fn a_lost_tile_is_loud_until_it_is_overwritten_and_its_neighbours_stay_readable() {
    let mut pool = Pool::new(6);
    let array = pool.create(spec("a", &[2, 1000, 1000]));
    let write_on = |pool: &mut Pool, index: Index, first: u32| {
        let txn = pool.lock(3, &[Declared { array, intent: Intent::Write(index.clone()) }]);
        let at = pool.create(spec(&format!("like-{}", pool.version()), &[2, 1000, 1000]));
        let mut commit = pool.tile_record(txn, at, &index, 0..500_000, false);
        commit.writes[0].array = array;
        change_extent(&mut commit, |it| {
            it.holders.iter_mut().flatten().for_each(|it| it.node.0 += first)
        });
        pool.must(Command::Commit(commit));
    };
    write_on(&mut pool, quarter(0, 0), 3);
    write_on(&mut pool, quarter(0, 1), 0);
    (0..3).for_each(|node| pool.expire(node));
    let lost = Error::range_lost("a", 500..1000);
    assert_eq!(pool.begin(array, Index::default(), None).err(), Some(lost));
    assert!(pool.begin(array, quarter(0, 0), None).is_ok());
    assert_eq!(pool.status().lost_bytes, 500_000);
    pool.start(0);
    write_on(&mut pool, quarter(0, 1), 3);
    pool.expire(0);
    assert!(pool.begin(array, Index::default(), None).is_ok());
}

#[test]
fn thousands_of_columns_come_in_several_answers_and_are_merged_once_they_leave_no_hole() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[10, 5000]));
    let write_column = |pool: &mut Pool, column| {
        write_tile(pool, array, &Index(vec![Axis::ALL, Axis::At(column)]), 0..10, false);
    };
    (1..5000).for_each(|column| write_column(&mut pool, column));
    assert_eq!(page(&pool, array, pool.version(), 20_000..50_000).unwrap().1, 3);
    let places = read(&pool, array, pool.version(), 20_000..50_000).unwrap();
    assert_eq!(places.iter().flatten().count(), 6 * 4999);

    let mut leader = Leader::new(pool);
    leader.working = false;
    leader.run_ms(5000);
    assert_eq!(leader.tasks, []);
    write_column(&mut leader.pool, 0);
    leader.run_ms(60_000);
    let all = Task::Compact { array, scratch: false, bytes: 0..50_000, rewrite: Rewrite::All };
    assert_eq!(leader.tasks[0].1, all);
}

#[test]
fn a_few_thin_tiles_do_not_have_a_long_array_rewritten() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[1024, 1 << 20]));
    for columns in (0..500).map(|at| at..at + 1).chain(std::iter::once(500..1 << 20)) {
        let index = Index(vec![Axis::ALL, Axis::range(columns.start, columns.end)]);
        write_tile(&mut pool, array, &index, 0..1024 * columns.count() as u64, false);
    }
    let mut leader = Leader::new(pool);
    leader.working = false;
    leader.run_ms(60_000);
    assert_eq!(leader.tasks, []);
}

#[test]
fn a_page_that_comes_in_several_answers_misses_no_tile_that_is_cut_into_runs_meanwhile() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[2, 3000]));
    for column in 0..3000 {
        write_tile(&mut pool, array, &Index(vec![Axis::ALL, Axis::At(column)]), 0..2, false);
    }
    let (version, before) = (pool.version(), read(&pool, array, pool.version(), 0..6000));
    let ask = |pool: &Pool, tiles_from| match pool.directory.query(&Query::Map {
        array,
        version,
        bytes: 0..6000,
        tiles_from,
    }) {
        Ok(Answer::Map(page)) => page,
        other => panic!("{other:?}"),
    };
    let mut page = ask(&pool, None);
    write_tile(&mut pool, array, &Index(vec![Axis::At(0), Axis::range(2900, 2910)]), 0..10, false);
    page.extend(ask(&pool, page.more_tiles)).unwrap();
    let mut places = vec![None; 6000];
    paint(page, 0, &mut places);
    assert!(Ok(places) == before);
}

/// Stages a part for each of `side` x `side` tiles, which together leave a margin, but for `skipped`.
fn stage_tiles(pool: &mut Pool, array: ArrayId, side: i64, skipped: impl Fn(i64) -> bool) -> TxnId {
    let batch = pool.open_batch(0);
    for number in (0..side * side).filter(|&number| !skipped(number)) {
        let [y, x] = [number / side, number % side].map(|at| Axis::range(2 * at + 1, 2 * at + 3));
        let index = Index(vec![Axis::ALL, y, x]);
        let txn =
            pool.lock_part(batch, 1, &[Declared { array, intent: Intent::Write(index.clone()) }]);
        let record = pool.tile_record(txn, array, &index, 0..4 * DAYS, false);
        pool.must(stage_command(batch, record));
        pool.close(txn);
    }
    batch
}

const DAYS: u64 = 730;

fn appended_daily(pool: &mut Pool) -> ArrayId {
    let array = pool.create(spec("a", &[DAYS, 66, 66]));
    for day in 0..DAYS {
        write_tile(pool, array, &Index(vec![Axis::At(day as i64)]), 0..66 * 66, false);
    }
    array
}

#[test]
fn a_batch_of_tiles_cuts_each_earlier_write_once() {
    let mut pool = Pool::new(3);
    let array = appended_daily(&mut pool);
    let batch = stage_tiles(&mut pool, array, 32, |_| false);
    assert!(matches!(pool.must(Command::Publish { txn: batch }), Applied::Committed(_)));
    // Each day is a middle and four margins, and the staging array is not collected yet.
    assert!(pool.status().map_entries <= 3 * (5 * DAYS + 2 * 1024));
}

#[test]
fn a_batch_with_too_many_cuts_for_one_entry_is_paced_and_may_still_be_refused() {
    for is_refused in [false, true] {
        let mut pool = Pool::new(3);
        let array = appended_daily(&mut pool);
        let all = 0..DAYS * 66 * 66;
        let before = read(&pool, array, pool.version(), all.clone()).unwrap();
        let batch = stage_tiles(&mut pool, array, 12, |number| number % 5 == 0);
        assert_eq!(pool.log(Command::Publish { txn: batch }), Ok(Applied::Busy));
        pool.log(Command::Maintenance(Maintenance::FinishBatches { uid: 1 })).unwrap();
        pool.restore();
        assert!(read(&pool, array, pool.version(), all.clone()).unwrap() == before);
        let end = if is_refused {
            Command::Refuse { txn: batch }
        } else {
            Command::Publish { txn: batch }
        };
        pool.must(end);
        assert!(pool.allowances.iter().all(|&steps| steps < 1 << 20));
        let after = read(&pool, array, pool.version(), all).unwrap();
        let changed =
            before.iter().zip(after).filter(|(before, after)| *before != after).count() as u64;
        assert_eq!(changed, if is_refused { 0 } else { 115 * 4 * DAYS });
    }
}

/// Each point cuts the one old tile into more rows, and each column then crosses all of those.
#[test]
fn a_batch_whose_cuts_multiply_is_turned_down_before_it_can_overfill_the_directory() {
    const ROOM_BYTES: u64 = 8 << 20;
    for (count, fits) in [(10, true), (150, false), (1000, false)] {
        let mut pool = Pool::new(3);
        let array = pool.create(spec("a", &[4000, 4001, 4]));
        let half = |y, x| Index(vec![y, x, Axis::range(0, 2)]);
        write_tile(&mut pool, array, &half(Axis::ALL, Axis::ALL), 0..4000 * 4001 * 2, false);
        let batch = pool.open_batch(0);
        // Narrower, so that the cuts are made in the worst order.
        let point = |y| Index(vec![Axis::At(y), Axis::range(0, 2), Axis::At(0)]);
        let points = (0..count).map(|at| (point(2 * at + 1), 2));
        let columns = (0..count).map(|at| (half(Axis::ALL, Axis::At(2 * at + 3)), 8000));
        for (index, len) in points.chain(columns) {
            let range = Declared { array, intent: Intent::Write(index.clone()) };
            let txn = pool.lock_part(batch, 1, &[range]);
            let record = pool.tile_record(txn, array, &index, 0..len, false);
            pool.must(stage_command(batch, record));
            pool.close(txn);
        }
        crate::catalog::limit_room(&mut pool, ROOM_BYTES);
        let published = pool.apply(Command::Publish { txn: batch });
        assert_eq!(matches!(published, Ok(Applied::Committed(_))), fits, "{count}: {published:?}");
        assert!(pool.directory.footprint_bytes() < ROOM_BYTES);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn a_node_is_told_every_place_where_its_cached_map_has_changed(
        steps in prop::collection::vec((0..6u8, 0..60i64, 0..60i64, 1..9i64), 1..30),
    ) {
        const BYTES: u64 = 64 * 64;
        let mut pool = Pool::new(3);
        let array = pool.create(spec("a", &[64, 64]));
        let at = |row: i64, column: i64, side: i64| {
            Index(vec![Axis::range(row, row + side), Axis::range(column, column + side)])
        };
        (0..2048).for_each(|n| _ = write_tile(&mut pool, array, &at(n / 32, n % 32 * 2, 1), 0..1, false));
        let mut seen = vec![(pool.version(), read(&pool, array, pool.version(), 0..BYTES))];
        for (kind, row, column, side) in steps {
            let index = at(row, column, side);
            let len = index.resolve(&[64, 64], 1).unwrap().0.len();
            if kind == 0 {
                let batch = pool.open_batch(1);
                let part = pool.lock_part(batch, 1, &[Declared { array, intent: Intent::Write(index.clone()) }]);
                let record = pool.tile_record(part, array, &index, 0..len, false);
                pool.must(stage_command(batch, record));
                pool.must(Command::Publish { txn: batch });
            } else {
                write_tile(&mut pool, array, &index, 0..len, kind == 1);
            }
            let now = read(&pool, array, pool.version(), 0..BYTES).unwrap();
            let mut map_version = Version(0);
            for (place, (cached, then)) in seen.iter().enumerate() {
                let ranges = vec![(Declared { array, intent: Intent::Read(Index::default()) }, Some(*cached))];
                let query = BeginQuery { user: user(1), ranges, at: None, batch: None, reader: None };
                let Ok(Answer::Begin(begun)) = pool.directory.query(&Query::Begin(vec![query])) else { panic!() };
                let begun = begun[0].as_ref().unwrap();
                map_version = begun.map_versions[0];
                prop_assert!(place > 0 || begun.map_changes.len() == 1);
                for MapChanges { spans, .. } in &begun.map_changes {
                    let is_told = |at: u64| spans.iter().any(|span| span.contains(&at));
                    let then = then.as_ref().unwrap();
                    prop_assert!((0..BYTES).all(|at| then[at as usize] == now[at as usize] || is_told(at)));
                }
            }
            seen.push((map_version, Ok(now)));
        }
    }
}

#[test]
fn a_page_does_not_go_on_with_the_answer_of_a_voter_that_is_behind() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[3, 3000]));
    for column in 0..3000 {
        write_tile(&mut pool, array, &Index(vec![Axis::ALL, Axis::At(column)]), 0..3, false);
    }
    let (version, behind) = (pool.version(), pool.directory.clone());
    let before = read(&pool, array, version, 0..9000).unwrap();
    let ask = |directory: &saltpan_directory::Directory, tiles_from| match directory
        .query(&Query::Map { array, version, bytes: 0..9000, tiles_from })
    {
        Ok(Answer::Map(page)) => page,
        other => panic!("{other:?}"),
    };
    // Its lower part now starts after the first answer's end, and the whole tile started before it.
    write_tile(&mut pool, array, &Index(vec![Axis::range(1, 3), Axis::At(100)]), 0..2, false);
    let mut page = ask(&pool.directory, None);
    assert!(page.extend(ask(&behind, page.more_tiles)).is_err());
    while page.more_tiles.is_some() {
        page.extend(ask(&pool.directory, page.more_tiles)).unwrap();
    }
    let mut places = vec![None; 9000];
    paint(page, 0, &mut places);
    assert!(places == before);
}

#[test]
fn losses_that_are_too_many_to_look_through_are_not_blamed_on_the_ranges() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[3, 120_000]));
    for column in (0..120_000).step_by(2) {
        write_tile(&mut pool, array, &Index(vec![Axis::ALL, Axis::At(column)]), 0..3, false);
    }
    (0..3).for_each(|node| pool.expire(node));
    let unwritten = Index(vec![Axis::ALL, Axis::At(30_001)]);
    let begun = pool.begin(array, unwritten, None);
    assert!(
        matches!(begun, Ok(_) | Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })),
        "{:?}",
        begun.err()
    );
}

#[test]
fn bytes_among_very_many_lost_tiles_stay_readable() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[3, 120_000]));
    for column in (0..120_000).step_by(2) {
        write_tile(&mut pool, array, &Index(vec![Axis::ALL, Axis::At(column)]), 0..3, false);
    }
    (0..3).for_each(|node| pool.expire(node));
    let begun = pool.begin(array, Index(vec![Axis::ALL, Axis::At(30_001)]), None);
    assert!(begun.is_ok(), "bug DIR11: {:?}", begun.err());
    let lost = pool.begin(array, Index(vec![Axis::range(1, 3), Axis::range(29_999, 30_002)]), None);
    let is_named = matches!(&lost, Err(Error { kind: ErrorKind::RangeLost(bytes), .. }) if *bytes == (150_000..150_001));
    assert!(is_named, "{:?}", lost.err());
}

#[test]
fn a_range_that_steps_over_very_many_lost_tiles_stays_readable() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[3, 120_000]));
    for column in (0..120_000).step_by(2) {
        write_tile(&mut pool, array, &Index(vec![Axis::ALL, Axis::At(column)]), 0..3, false);
    }
    (0..3).for_each(|node| pool.expire(node));
    let intact = Axis::Slice { start: Some(1), stop: None, step: 2 };
    let begun = pool.begin(array, Index(vec![Axis::ALL, intact]), None);
    assert!(begun.is_ok(), "bug DIR12: {:?}", begun.err());
    let last_is_lost = Axis::Slice { start: Some(1), stop: None, step: 119_997 };
    let lost = pool.begin(array, Index(vec![Axis::ALL, last_is_lost]), None).err();
    assert_eq!(lost, Some(Error::range_lost("a", 119_998..119_999)));
}

const CROWDED_SHAPE: [u64; 3] = [2, 36, 36];

fn box_among_many() -> impl Strategy<Value = Index> {
    let stretch = |length: u64| {
        let part = (0..length as i64, 1..7i64).prop_map(|(at, len)| Axis::range(at, at + len));
        prop_oneof![5 => part, 1 => Just(Axis::ALL)]
    };
    CROWDED_SHAPE.map(stretch).prop_map(|axes| Index(axes.into()))
}

/// An array of 324 tiles, each with bytes in both rows.
fn crowded_array(pool: &mut Pool) -> ArrayId {
    let array = pool.create(spec("a", &CROWDED_SHAPE));
    for nth in 0..18 * 18 {
        let [y, x] = [nth / 18, nth % 18].map(|it| Axis::range(2 * it, 2 * it + 2));
        write_tile(pool, array, &Index(vec![Axis::ALL, y, x]), 0..8, false);
    }
    array
}

#[test]
fn a_range_among_many_tiles_is_given_only_those_that_it_meets() {
    let mut pool = Pool::new(3);
    let array = crowded_array(&mut pool);
    for (stretch, tiles) in [(Axis::range(9, 10), 1), (Axis::range(7, 11), 9)] {
        let index = Index(vec![Axis::ALL, stretch, stretch]);
        let page = pool.begin(array, index, None).unwrap().first_pages.remove(0).unwrap();
        assert_eq!((page.is_boxed, page.entries(), page.series.len()), (true, tiles, tiles));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn a_boxed_page_maps_its_range_as_the_whole_map_does_at_every_version(
        writes in prop::collection::vec((box_among_many(), 0..5u8), 0..12),
        ranges in prop::collection::vec(box_among_many(), 20),
    ) {
        let mut pool = Pool::new(3);
        let array = crowded_array(&mut pool);
        let mut versions = vec![pool.version()];
        for (index, kind) in writes {
            let len = index.resolve(&CROWDED_SHAPE, 1).unwrap().0.len();
            write_tile(&mut pool, array, &index, 0..len, kind == 0);
            versions.push(pool.version());
        }
        let mut boxed = 0;
        for version in versions {
            let whole = read(&pool, array, version, 0..CROWDED_SHAPE.iter().product()).unwrap();
            for index in &ranges {
                let mut begun = pool.begin(array, index.clone(), Some(version)).unwrap();
                let Some(page) = begun.first_pages.remove(0).filter(|it| it.is_boxed) else { continue };
                let (selection, mut places) = (&begun.ranges[0].selection, vec![None; whole.len()]);
                prop_assert_eq!(&page.covers, &selection.span());
                paint(page, 0, &mut places);
                prop_assert!(selection.runs().flatten().all(|at| places[at as usize] == whole[at as usize]));
                boxed += 1;
            }
        }
        prop_assert!(boxed > 0);
    }
}
