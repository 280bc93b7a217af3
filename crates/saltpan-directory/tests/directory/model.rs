//! Maps, versions and collection, against a plain vector for every version.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use proptest::prelude::*;
use saltpan_proto::directory::*;
use saltpan_proto::{Result, *};

use crate::pool::*;

/// Where each byte is. Two versions that agree on this have the same bytes.
type Places = Vec<Option<(SeriesId, u64)>>;

#[derive(Clone, Debug)]
enum Step {
    Write(Range<u64>),
    WritePacked(Range<u64>),
    Zero(Range<u64>),
    Append(u64),
    Compact { bytes: Range<u64>, versions_ago: u64 },
    Pin,
    Unpin(usize),
    Collect { versions_ago: u64 },
    Restore,
}

fn step() -> impl Strategy<Value = Step> {
    let bytes = || (0..64u64, 1..40u64).prop_map(|(start, len)| start..(start + len).min(64));
    prop_oneof![
        6 => bytes().prop_map(Step::Write),
        2 => bytes().prop_map(Step::Zero),
        3 => bytes().prop_map(Step::WritePacked),
        1 => (1..9u64).prop_map(Step::Append),
        2 => (bytes(), 0..8u64).prop_map(|(bytes, versions_ago)| Step::Compact { bytes, versions_ago }),
        2 => Just(Step::Pin),
        1 => (0..4usize).prop_map(Step::Unpin),
        3 => (0..8u64).prop_map(|versions_ago| Step::Collect { versions_ago }),
        1 => Just(Step::Restore),
    ]
}

struct Model {
    pool: Pool,
    array: ArrayId,
    history: BTreeMap<Version, Places>,
    /// For each byte, when it was last written and when it was last mapped.
    times: Vec<(Version, Version)>,
    pins: Vec<Version>,
    horizon: Version,
    extents: BTreeSet<SeriesId>,
    /// The pack that writes share until it has been freed.
    pack: Option<Extent>,
}

impl Model {
    fn new() -> Self {
        let mut pool = Pool::new(3);
        let array = pool.create(spec("a", &[64]));
        let horizon = pool.version();
        let (history, times) = ([(horizon, vec![None; 64])].into(), vec![Default::default(); 64]);
        Self { pool, array, history, times, pins: vec![], horizon, extents: [].into(), pack: None }
    }

    fn at(&self, version: Version) -> &Places {
        self.history.range(..=version).next_back().expect("the array existed").1
    }

    fn ago(&self, versions: u64) -> Version {
        Version(self.pool.version().0.saturating_sub(versions)).max(self.horizon)
    }

    fn wrote(&mut self, bytes: Range<u64>, extent: Option<SeriesId>) {
        let version = self.pool.version();
        let mut places = self.at(version).clone();
        places.resize(places.len().max(bytes.end as usize), None);
        self.times.resize(places.len(), Default::default());
        for (offset, at) in (0..).zip(bytes) {
            places[at as usize] = extent.map(|id| (id, offset));
            self.times[at as usize] = (version, version);
        }
        self.history.insert(version, places);
        self.extents.extend(extent);
    }

    fn commit_packed(&mut self, txn: TxnId, bytes: Range<u64>) {
        let job = TxnId { sequence: TxnId::FIRST_PACK + txn.sequence, ..txn };
        let pack = self.pack.get_or_insert_with(|| self.pool.extent(job, 64, 1, &[0, 1, 2]));
        let (id, mut commit) = (pack.id.series(), self.pool.record(txn, self.array, 0, pack));
        commit.writes[0].pieces = vec![piece(bytes.clone(), pack, 0)];
        let was_freed = self.pool.garbage.iter().any(|(_, it)| it.key.series == id);
        let applied = self.pool.must(Command::Commit(commit));
        assert_eq!(matches!(applied, Applied::Committed(_)), !was_freed);
        if was_freed {
            self.pack = None;
            return self.commit_packed(txn, bytes);
        }
        self.wrote(bytes, Some(id));
    }

    fn compact(&mut self, bytes: Range<u64>, read_at: Version) {
        let pieces = self.pool.map(self.array, read_at, bytes).expect("it is past the horizon");
        if pieces.is_empty() {
            return;
        }
        let (command, extent) = self.pool.remap(self.array, read_at, &pieces);
        self.pool.must(command);
        let version = self.pool.version();
        let mut places = self.at(version).clone();
        for (offset, at) in (0..).zip(pieces.into_iter().flat_map(|piece| piece.bytes)) {
            if self.times[at as usize].1 <= read_at {
                (places[at as usize], self.times[at as usize].1) =
                    (Some((extent.id.series(), offset)), version);
            }
        }
        self.history.insert(version, places);
        self.extents.insert(extent.id.series());
    }

    /// Afterwards exactly the extents that a needed version maps are left, and the rest were freed.
    fn collect(&mut self, horizon: Version) {
        self.horizon = horizon;
        let pins =
            self.pins.iter().map(|&version| Pin { array: self.array, version, uid: 1 }).collect();
        self.pool.must(Command::Maintenance(Maintenance::Collect { horizon, pins }));
        let needed = (horizon.0..=self.pool.version().0).map(Version).chain(self.pins.clone());
        let needed: BTreeSet<_> =
            needed.flat_map(|version| self.at(version)).flatten().map(|&(id, _)| id).collect();
        let freed: BTreeSet<_> = self.pool.garbage.iter().map(|(_, it)| it.key.series).collect();
        assert_eq!(&self.extents - &freed, needed);
        assert_eq!(self.pool.garbage.len(), 3 * freed.len());
        assert_eq!(self.pool.status().extents, needed.len() as u64);
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Write(bytes) => {
                let extent = self.pool.write(self.array, bytes.clone());
                self.wrote(bytes, Some(extent.id.series()));
            }
            Step::WritePacked(bytes) => {
                let txn = self.pool.lock(0, &[update(self.array, bytes.clone())]);
                self.commit_packed(txn, bytes);
            }
            Step::Zero(bytes) => {
                let txn = self.pool.lock(0, &[update(self.array, bytes.clone())]);
                let pieces = vec![Piece { bytes: bytes.clone(), source: Source::Hole }];
                let writes = vec![ArrayWrite {
                    array: self.array,
                    appended_rows: None,
                    pieces,
                    tiles: vec![],
                }];
                let commit = Commit {
                    txn,
                    user: user(1),
                    writes,
                    series: vec![],
                    incarnations: vec![],
                    lengths: vec![],
                };
                self.pool.must(Command::Commit(commit));
                self.wrote(bytes, None);
            }
            Step::Append(rows) => {
                let (commit, end) =
                    (self.pool.append_record(self.array, rows), self.times.len() as u64);
                let id = commit.series[0].id;
                let applied = self.pool.must(Command::Commit(commit));
                let version = self.pool.version();
                assert_eq!(
                    applied,
                    Applied::Committed(Committed { version, appended_at: vec![end] })
                );
                self.wrote(end..end + rows, Some(id));
            }
            Step::Compact { bytes, versions_ago } => self.compact(bytes, self.ago(versions_ago)),
            Step::Pin => self.pins.push(self.pool.version()),
            Step::Unpin(which) => self.pins.retain({
                let mut place = 0..;
                move |_| place.next() != Some(which)
            }),
            Step::Collect { versions_ago } => self.collect(self.ago(versions_ago)),
            Step::Restore => self.pool.restore(),
        }
    }

    fn read(&self, version: Version, bytes: Range<u64>) -> Result<Places> {
        let mut places = vec![None; (bytes.end - bytes.start) as usize];
        for piece in self.pool.map(self.array, version, bytes.clone())? {
            let Source::Series { id, offset } = piece.source else { continue };
            for (offset, at) in (offset..).zip(piece.bytes) {
                places[(at - bytes.start) as usize] = Some((id, offset));
            }
        }
        Ok(places)
    }

    /// Every version there has ever been is right or an error, and right if it is needed.
    fn check(&self, part: Range<u64>) {
        let first = self.history.keys().next().expect("the array was created");
        let within = part.start as usize..part.end as usize;
        for version in (first.0..=self.pool.version().0).map(Version) {
            let expected = self.at(version);
            match self.pool.begin(self.array, Index::default(), Some(version)) {
                Ok(begun) => {
                    let len = expected.len() as u64;
                    assert_eq!(begun.ranges[0].shape, [len]);
                    assert_eq!(self.read(version, 0..len).as_ref(), Ok(expected));
                    let same_map = self.read(begun.map_versions[0], part.clone());
                    assert_eq!(same_map.as_deref(), Ok(&expected[within.clone()]));
                }
                Err(_) => {
                    assert!(version < self.horizon && !self.pins.contains(&version));
                    assert!(matches!(
                        self.read(version, 0..1),
                        Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })
                    ));
                }
            }
            let times = self.times[within.clone()].iter().chain(&self.times[64..]);
            let written = times.into_iter().any(|&(written, _)| written > version);
            let woken = self.pool.changed(self.array, part.clone(), version);
            assert_eq!(woken, written);
        }
        let stored = self.at(self.pool.version()).iter().flatten().count();
        assert_eq!(self.pool.status().stored_bytes, stored as u64);
    }
}

proptest! {
    #[test]
    fn every_version_matches_a_plain_vector(
        steps in prop::collection::vec((step(), 0..50u64, 1..14u64), 1..50),
    ) {
        let mut model = Model::new();
        for (step, start, len) in steps {
            model.take(step);
            model.check(start..start + len);
        }
    }
}

#[test]
fn pages_of_an_old_version_join_up() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[40_000]));
    let runs = (0..5000).map(|run| run * 8..run * 8 + 1 + run % 7);
    let before: Vec<_> = runs.map(|run| piece(run.clone(), &pool.write(array, run), 0)).collect();
    let old = pool.version();
    pool.write(array, 0..20_000);
    for run in 0..3000 {
        pool.write(array, 10_000 + run * 5..10_003 + run * 5);
    }
    pool.collect(&[Pin { array, version: old, uid: 1 }]);
    let mut pieces = pool.map(array, old, 0..40_000).unwrap();
    // A page may end inside a piece.
    pieces.dedup_by(|next, last| {
        let continues = !matches!(next.source, Source::Series { offset: 0, .. });
        last.bytes.end = if continues { next.bytes.end } else { last.bytes.end };
        continues
    });
    assert_eq!(pieces, before);
}

#[test]
fn hazard_3_a_long_reader_holds_its_own_version_and_a_late_pin_gets_an_error() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[100]));
    let versions: Vec<_> = (0..30).map(|_| (pool.write(array, 0..100), pool.version()).1).collect();
    let pin = |sweep: usize| Pin { array, version: versions[sweep], uid: 1 };
    let delayed = Maintenance::Collect { horizon: versions[1], pins: vec![] };
    pool.collect(&[pin(3)]);
    pool.must(Command::Maintenance(delayed));
    pool.collect(&[pin(3), pin(9)]);
    assert_eq!(pool.status().extents, 2);
    assert_eq!(pool.map(array, versions[3], 0..100).unwrap().len(), 1);
    assert!(matches!(
        pool.map(array, versions[9], 0..100),
        Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })
    ));
}

#[test]
fn hazard_7_compaction_leaves_a_concurrent_write_alone_and_wakes_nobody() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[100]));
    (0..10).for_each(|run| _ = pool.write(array, run * 10..run * 10 + 10));
    let read_at = pool.version();
    let (remap, packed) = pool.remap(array, read_at, &pool.map(array, read_at, 0..100).unwrap());
    let newer = pool.write(array, 33..47);
    let written = pool.version();
    pool.must(remap);
    let expected =
        [piece(0..33, &packed, 0), piece(33..47, &newer, 0), piece(47..100, &packed, 47)];
    assert_eq!(pool.map(array, pool.version(), 0..100).unwrap(), expected);
    assert!(!pool.changed(array, 0..100, written) && !pool.changed(array, 0..33, read_at));
}
