//! Joint locks and commits, and the mosaics that they and joining leave in a map.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::iproduct;
use proptest::prelude::*;
use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::leader::Leader;
use crate::pool::*;
use crate::tiles::{Places, paint, read, write_tile};

/// The ranks of one node, which each write one range of every array.
struct Ranks {
    arrays: Vec<ArrayId>,
    batch: Option<TxnId>,
    ranks: Vec<(TxnId, Index)>,
}

impl Ranks {
    fn new(
        pool: &mut Pool,
        arrays: &[ArrayId],
        batch: Option<TxnId>,
        indexes: impl IntoIterator<Item = Index>,
    ) -> Self {
        let ranks = indexes.into_iter().map(|index| (pool.txn(0), index)).collect();
        Self { arrays: arrays.into(), batch, ranks }
    }

    fn lock(&self, pool: &mut Pool) -> Vec<bool> {
        let requesters = self.ranks.iter().map(|(txn, index)| Requester {
            txn: *txn,
            owner: LockOwner { pid: 5, thread: 1 << 32 | txn.sequence },
            intents: vec![Intent::Write(index.clone())],
        });
        let ranges = self.arrays.iter().map(|&array| (array, 0)).collect();
        let (batch, requesters) = (self.batch, requesters.collect());
        match pool.must(Command::JointLock(JointLock { user: user(1), batch, ranges, requesters }))
        {
            Applied::GrantedJointly { granted, .. } => granted,
            _ => vec![false; self.ranks.len()],
        }
    }

    /// Ranks share a series `per_series` at a time.
    fn record(&self, pool: &mut Pool, per_series: usize) -> JointCommit {
        let (mut series, mut writes) = (Vec::new(), Vec::new());
        for &array in &self.arrays {
            let spec = pool
                .begin(array, Index(vec![Axis::range(0, 0)]), None)
                .expect("it is valid")
                .ranges
                .remove(0)
                .array
                .spec;
            let mut tiles = Vec::new();
            for some in self.ranks.chunks(per_series) {
                let ranges = Vec::from_iter(
                    some.iter().map(|it| it.1.resolve(&spec.shape, 1).expect("it is valid").0),
                );
                let extent =
                    pool.extent(some[0].0, ranges.iter().map(Selection::len).sum(), 1, &[0, 1, 2]);
                let mut source = Source::Series { id: extent.id.series(), offset: 0 };
                for range in ranges {
                    tiles.push((
                        tiles.len() as u8,
                        Grid::of(&spec).tile_of(&range, source).expect("it is valid"),
                    ));
                    source = source.advanced_by(range.len());
                }
                series.push(series_of(&extent));
            }
            tiles.sort_by_key(|(_, tile)| tile.span.start);
            writes.push(JointWrite { array, tiles });
        }
        let (txns, incarnations) =
            (self.ranks.iter().map(|it| it.0).collect(), pool.incarnations());
        JointCommit {
            txns,
            user: user(1),
            batch: self.batch,
            writes,
            series,
            incarnations,
            lengths: vec![],
        }
    }

    fn write(&self, pool: &mut Pool, per_series: usize) -> JointCommit {
        assert!(self.lock(pool).into_iter().all(|is_granted| is_granted));
        let record = self.record(pool, per_series);
        assert!(matches!(pool.must(Command::JointCommit(record.clone())), Applied::Committed(_)));
        record
    }
}

fn cell(y: i64, x: i64, side: i64) -> Index {
    let [y, x] = [y, x].map(|at| Axis::range(at * side, (at + 1) * side));
    Index(vec![Axis::ALL, y, x])
}

fn note_written(places: &mut Places, grid: &Grid, write: &JointWrite) -> Vec<u64> {
    let mut all = Vec::new();
    for Piece { bytes, source } in write.tiles.iter().flat_map(|(_, tile)| grid.runs(tile)) {
        let Source::Series { id, offset } = source else { panic!() };
        (offset..)
            .zip(bytes.clone())
            .for_each(|(offset, at)| places[at as usize] = Some((id, offset)));
        all.extend(bytes);
    }
    all
}

fn join(pool: &mut Pool, array: ArrayId) {
    pool.must(Command::Maintenance(Maintenance::JoinTiles { array }));
}

fn outcome(pool: &Pool, txn: TxnId) -> Answer {
    pool.directory.query(&Query::Outcome { txn }).expect("it is known")
}

const SHAPE: [u64; 3] = [3, 12, 16];
const BYTES: u64 = 576;

fn any_box() -> impl Strategy<Value = [(i64, i64); 3]> {
    SHAPE.map(|length| {
        let length = length as i64;
        let part = (0..length, 1..=length).prop_map(move |(at, len)| (at, length.min(at + len)));
        prop_oneof![2 => part, 3 => Just((0, length))]
    })
}

fn index_of(bounds: [(i64, i64); 3]) -> Index {
    Index(bounds.map(|(start, end)| Axis::range(start, end)).into())
}

/// A box, cut into cells with these sides. Those at its ends may be shorter.
fn lattice(bounds: [(i64, i64); 3], sides: [i64; 3]) -> Vec<Index> {
    let cut = |axis: usize| {
        let ((start, end), side) = (bounds[axis], sides[axis]);
        Vec::from_iter((start..end).step_by(side as usize).map(|at| (at, end.min(at + side))))
    };
    iproduct!(cut(0), cut(1), cut(2)).map(|(z, y, x)| index_of([z, y, x])).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn every_version_of_a_map_with_mosaics_matches_a_plain_vector(
        steps in prop::collection::vec(
            (0..14u8, any_box(), [1..5i64, 1..5, 1..7], 1..60usize, 1..40usize, any_box()),
            1..16,
        ),
    ) {
        let mut pool = Pool::new(3);
        let (array, grid) = (pool.create(spec("a", &SHAPE)), Grid::of(&spec("a", &SHAPE)));
        let mut history = BTreeMap::from([(pool.version(), vec![None; BYTES as usize])]);
        let (mut pins, mut written) = (vec![pool.version()], vec![Version(0); BYTES as usize]);
        for (kind, bounds, sides, per_entry, per_series, watched) in steps {
            let mut places: Places = history.values().next_back().unwrap().clone();
            let (index, watched) = (index_of(bounds), index_of(watched));
            let selection = index.resolve(&SHAPE, 1).unwrap().0;
            match kind {
                0..6 => {
                    let batch = (kind < 2).then(|| pool.open_batch(1));
                    let nodes = lattice(bounds, sides);
                    let nodes = nodes.chunks(per_entry).map(|it| Ranks::new(&mut pool, &[array], batch, it.to_vec()));
                    let mut nodes = Vec::from_iter(nodes);
                    nodes.iter().for_each(|it| assert!(!it.lock(&mut pool).contains(&false)));
                    // One that aborts leaves the overlay unmerged.
                    let aborted = (kind == 5).then(|| nodes.remove(per_series % nodes.len()));
                    let mut unseen = Vec::new();
                    for (place, ranks) in nodes.iter().enumerate() {
                        let record = ranks.record(&mut pool, per_series);
                        unseen.extend(note_written(&mut places, &grid, &record.writes[0]));
                        let applied = pool.must(Command::JointCommit(record));
                        prop_assert!(matches!(applied, Applied::Committed(_)), "{applied:?}");
                        if let Some(txn) = batch.filter(|_| place + 1 == nodes.len()) {
                            pool.must(Command::Publish { txn });
                        } else if batch.is_some() {
                            continue;
                        }
                        unseen.drain(..).for_each(|at| written[at as usize] = pool.version());
                        history.insert(pool.version(), places.clone());
                        pins.extend((kind == 4 && place == 1).then(|| pool.version()));
                    }
                    aborted.iter().flat_map(|it| &it.ranks).for_each(|it| pool.close(it.0));
                }
                6..9 => {
                    let id = write_tile(&mut pool, array, &index, 0..selection.len(), kind == 8);
                    for (offset, at) in (0..).zip(selection.runs().flatten()) {
                        places[at as usize] = (kind != 8).then_some((id, offset));
                        written[at as usize] = pool.version();
                    }
                    history.insert(pool.version(), places);
                }
                9 => pins.push(pool.version()),
                _ => {
                    if kind == 10 && !pins.is_empty() {
                        pins.remove(per_entry % pins.len());
                    }
                    if kind < 13 {
                        (0..3).for_each(|_| drop(pool.must(Command::Maintenance(Maintenance::MergeOverlay { array }))));
                        pool.collect(&Vec::from_iter(pins.iter().map(|&version| Pin { array, version, uid: 1 })));
                        prop_assert_eq!(pool.status().stored_bytes, places.iter().flatten().count() as u64);
                    }
                    join(&mut pool, array);
                    pool.restore();
                }
            }
            let bytes = watched.resolve(&SHAPE, 1).unwrap().0;
            for version in pins.iter().copied().chain([pool.version()]) {
                let expected = history.range(..=version).next_back().unwrap().1;
                prop_assert_eq!(&read(&pool, array, version, 0..BYTES).unwrap(), expected);
                let span = bytes.span();
                prop_assert_eq!(&read(&pool, array, version, span.clone()).unwrap()[..], &expected[span.start as usize..span.end as usize]);
                BTreeSet::from_iter(expected.iter().flatten().map(|it| it.0)).into_iter().for_each(|id| drop(pool.series(id)));
                let query = Query::Changed { user: user(1), array, index: watched.clone(), since: version };
                let has_changed = bytes.runs().flatten().any(|at| written[at as usize] > version);
                pool.check_change(&query, has_changed);
            }
        }
        pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
        (0..3).for_each(|_| pool.collect(&[]));
        pool.restore();
        prop_assert_eq!((pool.status().extents, pool.status().map_entries), (0, 0));
    }
}

#[test]
fn each_rank_of_a_joint_lock_holds_just_its_own_bytes_of_every_array() {
    let mut pool = Pool::new(3);
    let shapes = [("a", 4), ("b", 4), ("deeper", 9), ("unlocked", 4)];
    let arrays = shapes.map(|(name, levels)| pool.create(spec(name, &[levels, 8, 8])));
    let write = |array, x| [Declared { array, intent: Intent::Write(cell(0, x, 2)) }];
    let holder = pool.lock(1, &write(arrays[1], 2));
    let ranks = Ranks::new(&mut pool, &arrays[..3], None, [0, 1, 2, 1].map(|x| cell(0, x, 2)));
    assert_eq!(ranks.lock(&mut pool), [true, true, false, false]);
    assert_eq!(ranks.lock(&mut pool), [false; 4]);
    assert_eq!(outcome(&pool, ranks.ranks[2].0), Answer::Pending);
    pool.close(holder);
    pool.restore();

    let rivals = arrays.map(|array| [0, 1, 3].map(|x| pool.lock(1, &write(array, x))));
    let held = |pool: &Pool| rivals.map(|some| some.map(|txn| pool.holds(txn)));
    assert_eq!(
        held(&pool),
        [[false, false, true], [false, false, true], [false, false, true], [true; 3]]
    );
    pool.close(ranks.ranks[0].0);
    assert_eq!(
        held(&pool),
        [[true, false, true], [true, false, true], [true, false, true], [true; 3]]
    );
    pool.restore();
}

/// What can be seen of the locks: who holds which bytes, and for which process.
fn listed_locks(pool: &Pool) -> Vec<(TxnId, String, Range<u64>, bool)> {
    let (mut all, mut next) = (Vec::new(), Some(Default::default()));
    while let Some(from) = next {
        let Ok(Answer::Locks(page)) = pool.directory.query(&Query::Locks { from }) else {
            panic!()
        };
        all.extend(page.locks.into_iter().map(|it| (it.txn, it.array, it.bytes, it.held)));
        next = page.next;
    }
    all.sort_by_key(|it| (it.0, it.1.clone()));
    all
}

/// Asks for a box on behalf of a thread of the ranks' node.
fn ask_as(pool: &mut Pool, thread: u64, array: ArrayId, index: Index) -> Result<Applied> {
    let (txn, owner) = (pool.txn(0), LockOwner { pid: 5, thread: 1 << 32 | thread });
    let ranges = vec![Declared { array, intent: Intent::Write(index) }];
    let (user, batch, may_wait, despite_drain) = (user(1), None, false, false);
    let request = LockRequest { txn, user, owner, ranges, batch, may_wait, despite_drain };
    let version = Version(pool.version().0 + 1);
    pool.directory.apply(version, Command::Lock(request)).0
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    /// One pool grants the ranks together, and the other one by one.
    #[test]
    fn nothing_tells_a_lattice_from_the_locks_of_its_members(
        cells in Just(Vec::from_iter(0..12)).prop_shuffle(),
        count in 8..=12usize,
        events in prop::collection::vec((0..4u8, 0..12usize, 0..4i64, 0..4i64, 1..4i64), 1..14),
    ) {
        let run = |ranks_per_entry: usize| {
            let mut pool = Pool::new(3);
            let arrays = [("a", 2), ("b", 2), ("c", 3)].map(|(name, levels)| pool.create(spec(name, &[levels, 8, 8])));
            let all = Ranks::new(&mut pool, &arrays, None, cells[..count].iter().map(|it| cell(it / 4, it % 4, 2)));
            let some = |ranks: &[_]| Ranks { arrays: arrays.into(), batch: None, ranks: ranks.into() };
            for ranks in all.ranks.chunks(ranks_per_entry) {
                assert!(!some(ranks).lock(&mut pool).contains(&false));
            }
            let mut seen = vec![];
            for &(kind, rank, y, x, side) in &events {
                let (txn, ranks) = (all.ranks[rank % count].0, &all.ranks[rank % count..]);
                let said = match kind {
                    0 => format!("{:?}", pool.must(Command::Refuse { txn })),
                    1 => {
                        let record = some(if side == 1 { &all.ranks } else { ranks }).record(&mut pool, 4);
                        matches!(pool.must(Command::JointCommit(record)), Applied::Committed(_)).to_string()
                    }
                    _ => {
                        let asked = ask_as(&mut pool, txn.sequence, arrays[rank % 3], cell(y, x, side));
                        format!("{:?}", asked.map(|it| it == Applied::Queued).map_err(|it| it.kind))
                    }
                };
                pool.restore();
                seen.push((said, listed_locks(&pool)));
            }
            seen
        };
        prop_assert_eq!(run(12), run(1));
    }
}

#[test]
fn a_lattice_passes_to_its_batch_as_one_lock_on_just_its_bytes() {
    let mut pool = Pool::new(3);
    let (array, batch) = (pool.create(spec("a", &[2, 8, 8])), pool.txn(1));
    pool.must(Command::OpenBatch {
        txn: batch,
        user: user(1),
        owner: LockOwner { pid: 9, thread: 9 },
    });
    Ranks::new(&mut pool, &[array], Some(batch), (0..6).map(|at| cell(at / 3, at % 3, 2)))
        .write(&mut pool, 6);
    assert_eq!(listed_locks(&pool), [(batch, "a".into(), 0..94, true)]);
    let write = |y, x| [Declared { array, intent: Intent::Write(cell(y, x, 2)) }];
    let rivals = [(1, 2), (1, 3), (2, 0)].map(|(y, x)| pool.lock(2, &write(y, x)));
    assert_eq!(rivals.map(|txn| pool.holds(txn)), [false, true, true]);
    pool.restore();
}

#[test]
fn bundles_that_share_an_array_exclude_each_other_however_many_they_are() {
    let mut pool = Pool::new(3);
    let arrays = Vec::from_iter((0..9).map(|n| pool.create(spec(&format!("a{n}"), &[2, 2, 32]))));
    for (x, &other) in (0..).zip(&arrays[1..]) {
        let ranks =
            Ranks::new(&mut pool, &[arrays[0], other], None, (0..=x).map(|x| cell(0, x, 2)));
        assert!(ranks.lock(&mut pool).into_iter().eq((0..=x).map(|it| it == x)));
        pool.restore();
    }
}

#[test]
fn a_joint_commit_that_cannot_serve_every_rank_changes_nothing_and_refuses_nobody() {
    type Flaw = fn(&mut Pool, &mut JointCommit);
    let flaws: [Flaw; 8] = [
        |pool, record| pool.close(record.txns[3]),
        |pool, _| pool.expire(2),
        |_, record| record.writes[0].tiles[1].0 = 0,
        |_, record| record.writes[0].tiles[1] = record.writes[0].tiles[0].clone(),
        |_, record| {
            record.writes[0].tiles[3].1.source = record.writes[0].tiles[3].1.source.advanced_by(1)
        },
        |_, record| record.user = user(2),
        |pool, record| record.batch = Some(pool.open_batch(1)),
        |pool, record| {
            let shard = record.series[1].descriptor(0).unwrap().shards().next().unwrap();
            pool.must(Command::Missing { node: shard.0, shards: vec![shard.1] });
        },
    ];
    for (number, flaw) in flaws.into_iter().enumerate() {
        let mut pool = Pool::new(3);
        let array = pool.create(spec("a", &[4, 8, 8]));
        let ranks = Ranks::new(&mut pool, &[array], None, (0..4).map(|x| cell(0, x, 2)));
        ranks.lock(&mut pool);
        let mut record = ranks.record(&mut pool, 2);
        flaw(&mut pool, &mut record);
        assert_eq!(pool.must(Command::JointCommit(record)), Applied::SendAlone, "{number}");
        assert_eq!((pool.status().stored_bytes, pool.status().extents), (0, 0));
        assert!(ranks.ranks[..3].iter().all(|it| pool.holds(it.0)));
    }
}

#[test]
fn variables_with_the_same_tiles_each_get_their_own_sources_and_need_their_own_locks() {
    let mut pool = Pool::new(3);
    let arrays = ["a", "b", "c"].map(|name| pool.create(spec(name, &[4, 8, 8])));
    let mut ranks = Ranks::new(&mut pool, &arrays[..2], None, (0..4).map(|x| cell(0, x, 2)));
    ranks.lock(&mut pool);
    ranks.arrays = arrays.into();
    let unlocked = ranks.record(&mut pool, 4);
    assert_eq!(pool.must(Command::JointCommit(unlocked)), Applied::SendAlone);

    let ranks = Ranks::new(&mut pool, &arrays, None, (0..4).map(|x| cell(1, x, 2)));
    ranks.lock(&mut pool);
    let mut record = ranks.record(&mut pool, 3);
    record.writes[2].tiles[1].1.source = Source::Hole;
    pool.must(Command::JointCommit(record.clone()));
    record.writes[2].tiles.remove(1);
    for write in &record.writes {
        let mut places = vec![None; 256];
        note_written(&mut places, &Grid::of(&spec("a", &[4, 8, 8])), write);
        assert_eq!(read(&pool, write.array, pool.version(), 0..256), Ok(places));
    }
}

#[test]
fn a_repeat_of_a_joint_commit_undoes_no_later_one_and_each_rank_has_its_outcome() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[4, 8, 8]));
    let ranks = Ranks::new(&mut pool, &[array], None, (0..4).map(|x| cell(0, x, 2)));
    let (record, version) = (ranks.write(&mut pool, 4), pool.version());
    write_tile(&mut pool, array, &cell(0, 1, 2), 0..16, false);
    let later = read(&pool, array, pool.version(), 0..256);
    assert_eq!(pool.must(Command::JointCommit(record)), Applied::SendAlone);
    for (txn, index) in &ranks.ranks {
        let own = Command::Commit(pool.tile_record(*txn, array, index, 0..16, false));
        assert_eq!(pool.must(own), Applied::Committed(Committed { version, appended_at: vec![] }));
    }
    assert_eq!(read(&pool, array, pool.version(), 0..256), later);
}

/// A field of 128 x 256 tiles of 16 KiB, written by nodes of 128 ranks. Each node has one series, and
/// its ranks are dealt to this many `entries`.
fn write_field(pool: &mut Pool, entries: usize) -> ArrayId {
    let array = pool.create(spec("a", &[64, 2048, 4096]));
    for node in 0..256 {
        let cells = (0..128).map(|rank| cell(node / 2, node % 2 * 128 + rank, 16));
        let ranks = Ranks::new(pool, &[array], None, cells);
        ranks.lock(pool);
        let mut whole = ranks.record(pool, 128);
        let mut pack = whole.series[0].descriptor(0).expect("it has one");
        let job = TxnId { sequence: TxnId::FIRST_PACK + node as u64, ..whole.txns[0] };
        pack.holders.iter_mut().flatten().for_each(|holder| holder.placed_by = job);
        whole.series = vec![series_of(&pack)];
        for first in 0..entries {
            let mut some = whole.clone();
            some.txns = whole.txns.iter().copied().skip(first).step_by(entries).collect();
            let tiles = whole.writes[0].tiles.iter().skip(first).step_by(entries);
            some.writes[0].tiles = (0..).zip(tiles.map(|it| it.1.clone())).collect();
            assert!(matches!(pool.must(Command::JointCommit(some)), Applied::Committed(_)));
        }
    }
    array
}

#[test]
fn a_finished_field_of_32_768_tiles_takes_about_ten_bytes_for_each_and_a_point_gets_one() {
    for (entries, most_kib) in [(1, 330), (4, 330)] {
        let mut pool = Pool::new(3);
        let array = write_field(&mut pool, entries);
        let point = Index(vec![Axis::At(5), Axis::At(1000), Axis::At(3000)]);
        let page_of = |pool: &Pool| {
            pool.begin(array, point.clone(), None).unwrap().first_pages.remove(0).unwrap().decoded()
        };
        let before = page_of(&pool).tiles;
        let mut leader = Leader::new(pool);
        leader.run_ms(10_000);
        assert_eq!(leader.tasks, []);
        let kib = leader.pool.directory.footprint_bytes() >> 10;
        assert!(kib <= most_kib, "{kib} KiB");
        assert_eq!((before.len(), page_of(&leader.pool).tiles), (1, before));
        leader.pool.restore();
    }
}

#[test]
fn a_clone_takes_mosaics_whole_and_is_known_to_share_them_however_they_are_joined() {
    let mut pool = Pool::new(3);
    let (source, level_bytes) = (write_field(&mut pool, 1), 2048 * 4096);
    let (entries, version) = (pool.status().map_entries, pool.version());
    let clone = pool.create(spec("b", &[64, 2048, 4096]));
    let (name, bytes) = ("b".into(), 0..64 * level_bytes);
    pool.catalog(1, CatalogChange::Reflink { source, version, name, bytes }).unwrap();
    assert!(pool.status().map_entries <= 2 * entries);
    pool.collect(&[]);
    (0..4).for_each(|_| join(&mut pool, source));
    assert!(pool.status().map_entries < 2 * entries);
    let is_shared = |pool: &Pool, bytes| {
        let arrays = [source, clone].map(|it| (it, pool.version()));
        pool.directory.query(&Query::Shared { user: user(1), arrays, bytes })
            == Ok(Answer::Shared(true))
    };
    assert!(is_shared(&pool, 0..64 * level_bytes));
    let point = Index(vec![Axis::range(5, 6), Axis::range(0, 1), Axis::range(0, 1)]);
    let commit = pool.sweep(clone, &point, 1, &[0, 1, 2]);
    pool.must(Command::Commit(commit));
    assert!(
        is_shared(&pool, 0..5 * level_bytes) && is_shared(&pool, 6 * level_bytes..64 * level_bytes)
    );
    assert!(!is_shared(&pool, 0..64 * level_bytes));
    assert_eq!(pool.status().users[&1].shared_bytes, 64 * level_bytes - 1);
    pool.restore();
}

#[test]
fn mosaics_whose_members_interleave_come_whole_in_few_answers() {
    let mut pool = Pool::new(3);
    let (shape, bytes) = ([2, 256, 96], 2 * 256 * 96);
    let (array, mut places) = (pool.create(spec("a", &shape)), vec![None; bytes as usize]);
    for x in 0..48 {
        let column = Ranks::new(&mut pool, &[array], None, (0..128).map(|y| cell(y, x, 2)));
        note_written(
            &mut places,
            &Grid::of(&spec("a", &shape)),
            &column.write(&mut pool, 50).writes[0],
        );
    }
    assert!(pool.status().map_entries <= 48 * 6);
    let (mut tiles_from, mut found, mut answers) = (None, vec![None; bytes as usize], 0);
    while answers == 0 || tiles_from.is_some() {
        let query = Query::Map { array, version: pool.version(), bytes: 0..bytes, tiles_from };
        let Ok(Answer::Map(page)) = pool.directory.query(&query) else { panic!() };
        (tiles_from, answers) = (page.more_tiles, answers + 1);
        paint(page, 0, &mut found);
    }
    assert!(found == places && answers == 3, "{answers}");
}

#[test]
fn an_overlay_is_merged_at_once_when_nobody_holds_locks_on_its_array() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[4, 2, 64]));
    Ranks::new(&mut pool, &[array], None, (0..32).map(|x| cell(0, x, 2))).write(&mut pool, 32);
    let level = |at| Index(vec![Axis::At(at)]);
    let last = pool.lock(1, &[Declared { array, intent: Intent::Write(level(3)) }]);
    Ranks::new(&mut pool, &[array], None, (0..3).map(level)).write(&mut pool, 3);
    let has_overlay = |pool: &Pool| {
        let query = Query::Map { array, version: pool.version(), bytes: 0..512, tiles_from: None };
        matches!(pool.directory.query(&query), Ok(Answer::Map(page)) if !page.overlay.is_empty())
    };
    let mut leader = Leader::new(pool);
    leader.working = false;
    leader.run_ms(1000);
    assert!(has_overlay(&leader.pool));
    leader.pool.close(last);
    leader.run_ms(300);
    assert!(!has_overlay(&leader.pool));
}

#[test]
fn a_boxed_page_leaves_the_map_out_only_if_the_overlay_has_all_of_its_range() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[4, 6, 256]));
    for y in 0..3 {
        Ranks::new(&mut pool, &[array], None, (0..128).map(|x| cell(y, x, 2))).write(&mut pool, 32);
    }
    let levels = |start, end| Index(vec![Axis::range(start, end)]);
    pool.lock(1, &[Declared { array, intent: Intent::Write(levels(3, 4)) }]);
    Ranks::new(&mut pool, &[array], None, [levels(0, 2)]).write(&mut pool, 1);
    let whole = read(&pool, array, pool.version(), 0..6144).unwrap();
    for (end, tiles) in [(2, 0), (3, 384)] {
        let page = pool.begin(array, levels(1, end), None).unwrap().first_pages.remove(0).unwrap();
        let page = page.decoded();
        assert_eq!((page.is_boxed, page.tiles.len()), (true, tiles));
        let (mut found, bytes) = (vec![None; 6144], 1536..1536 * end as usize);
        paint(page, 0, &mut found);
        assert!(found[bytes.clone()] == whole[bytes]);
    }
}

/// The next step once added to the overlay, whose merge then cut every slab between every two tiles.
#[test]
fn a_change_of_shape_cuts_nothing_although_the_step_before_is_half_merged() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[1, 8192, 32]));
    let row = |y| Index(vec![Axis::ALL, Axis::At(y)]);
    let tile = |n: i64| {
        Index(vec![
            Axis::ALL,
            Axis::range(n / 16 * 128, n / 16 * 128 + 128),
            Axis::range(n % 16 * 2, n % 16 * 2 + 2),
        ])
    };
    let step = |pool: &mut Pool, indexes: Vec<Index>| {
        let nodes = Vec::from_iter(
            indexes.chunks(128).map(|it| Ranks::new(pool, &[array], None, it.to_vec())),
        );
        nodes.iter().for_each(|it| drop(it.lock(pool)));
        for ranks in nodes {
            let record = ranks.record(pool, 1);
            assert!(matches!(pool.must(Command::JointCommit(record)), Applied::Committed(_)));
        }
    };
    let tiles = || Vec::from_iter((0..1024).step_by(2).chain((1..1024).step_by(2)).map(tile));
    let merge =
        |pool: &mut Pool| pool.must(Command::Maintenance(Maintenance::MergeOverlay { array }));
    step(&mut pool, tiles());
    step(&mut pool, (0..8192).step_by(2).chain((1..8192).step_by(2)).map(row).collect());
    merge(&mut pool);
    step(&mut pool, tiles());
    (0..5).for_each(|_| drop(merge(&mut pool)));
    // Each has been in the overlay and in the map, and nothing has been collected.
    assert_eq!(pool.status().map_entries, 3 * 1024 + 2 * 8192 + 2 * 3 * 1024);
}

#[test]
fn only_the_lost_members_of_a_mosaic_are_loud() {
    let mut pool = Pool::new(6);
    let array = pool.create(spec("a", &[4, 2, 8]));
    let ranks = Ranks::new(&mut pool, &[array], None, (0..4).map(|x| cell(0, x, 2)));
    ranks.lock(&mut pool);
    let mut record = ranks.record(&mut pool, 1);
    let mut extent = record.series[2].descriptor(0).unwrap();
    extent.holders.iter_mut().flatten().for_each(|holder| holder.node.0 += 3);
    record.series[2] = series_of(&extent);
    pool.must(Command::JointCommit(record));
    (3..6).for_each(|node| pool.expire(node));
    let is_readable =
        |pool: &Pool| [0, 1, 2, 3].map(|x| pool.begin(array, cell(0, x, 2), None).is_ok());
    assert_eq!((is_readable(&pool), pool.status().lost_bytes), ([true, true, false, true], 16));
    let txn = pool.lock(0, &[Declared { array, intent: Intent::Write(cell(0, 2, 2)) }]);
    let again = Ranks { ranks: vec![(txn, cell(0, 2, 2))], ..ranks }.record(&mut pool, 1);
    pool.must(Command::JointCommit(again));
    assert_eq!(is_readable(&pool), [true; 4]);
}

#[test]
fn a_batch_that_lacks_the_memory_to_cut_strips_is_told_so_at_once() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[4, 240, 240]));
    for x in (0..240).step_by(2) {
        let strip = Index(vec![Axis::ALL, Axis::ALL, Axis::range(x, x + 2)]);
        Ranks::new(&mut pool, &[array], None, [strip]).write(&mut pool, 1);
    }
    let batch = pool.open_batch(1);
    for y in 0..40 {
        let cells = (y % 2..40).step_by(2).map(|x| cell(y, x, 6));
        Ranks::new(&mut pool, &[array], Some(batch), cells).write(&mut pool, 20);
    }
    let mut join = pool.join_command(3);
    let Command::Join { directory_bytes, .. } = &mut join else { unreachable!() };
    *directory_bytes = 2 * pool.directory.footprint_bytes();
    pool.must(join);
    pool.must(Command::Ready { node: NodeId(3), incarnation: pool.incarnation(3) });
    assert_eq!(pool.must(Command::Publish { txn: batch }), Applied::Crowded);
    // A node pauses for up to 50 ms after each `Busy`, and has 10 s.
    assert!(pool.allowances.len() < 12, "{} entries", pool.allowances.len());
}

#[test]
fn rows_can_be_cut_off_beside_thousands_of_locks_on_others() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[100, 128, 128]));
    for y in 0..64 {
        let column = |x: i64| Index(vec![Axis::range(0, 70), Axis::At(2 * y), Axis::At(2 * x)]);
        assert!(
            !Ranks::new(&mut pool, &[array], None, (0..64).map(column))
                .lock(&mut pool)
                .contains(&false)
        );
    }
    let mut cut =
        |rows| pool.catalog(1, CatalogChange::Truncate { lengths: vec![("a".into(), rows)] });
    assert!(cut(70).is_ok());
    assert_eq!(cut(69).unwrap_err().kind, ErrorKind::Unavailable);
}
