//! Loads a 60 TB map on 512 nodes and measures the directory, on one thread.
//!
//!     cargo run --release -p saltpan-directory --example scale [-- --ordered-ids | --ranks | --barriers]
//!
//! With `--ordered-ids` each extent has a record and an entry of its own, and only their ids are in
//! order. That is the cheap alternative to series. With `--ranks` it runs [`ranks`] instead. With
//! `--barriers` it only rewrites 60 TB in small extents, and 2 PB in large ones, all in wide stripes.

mod ranks;

use std::collections::BTreeSet;
use std::hint::black_box;
use std::num::NonZeroU32;
use std::ops::Range;
use std::time::{Duration, Instant};

use saltpan_directory::{Directory, Scheduler};
use saltpan_proto::directory::*;
use saltpan_proto::*;

const NODES: u32 = 512;
const RANKS: u64 = 1008;
const EXTENTS_PER_RANK: u64 = 946;
const EXTENT_BYTES: u64 = 60 << 20;
const SLAB_BYTES: u64 = EXTENTS_PER_RANK * EXTENT_BYTES;
const LAYOUT: Layout = Layout { data: 6, spare: 2 };
const FIELD: ArrayId = ArrayId(1);
const GRID: ArrayId = ArrayId(2);

fn operator() -> User {
    User { uid: 0, gids: vec![0], operator: true, job: None }
}

fn resident_bytes() -> u64 {
    let statm = std::fs::read_to_string("/proc/self/statm").expect("this is Linux");
    statm.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0) * PAGE_BYTES
}

fn rate(what: &str, count: u64, mut work: impl FnMut(u64)) {
    let start = Instant::now();
    (0..count).for_each(&mut work);
    let each = start.elapsed().div_f64(count as f64);
    println!("{what:<58} {:>10.0}/s {each:>10.1?} each", 1.0 / each.as_secs_f64());
}

/// The pool, and the job that sweeps the field.
#[derive(Clone, Copy)]
struct Site {
    nodes: u32,
    ranks: u64,
    slab_bytes: u64,
    extent_bytes: u64,
    layout: Layout,
}

impl Default for Site {
    fn default() -> Self {
        let (slab_bytes, extent_bytes) = (SLAB_BYTES, EXTENT_BYTES);
        Self { nodes: NODES, ranks: RANKS, slab_bytes, extent_bytes, layout: LAYOUT }
    }
}

#[derive(Default)]
struct Bench {
    site: Site,
    directory: Directory,
    sequences: Vec<u64>,
    seed: u64,
    has_ordered_ids_only: bool,
}

impl Bench {
    fn random(&mut self) -> u64 {
        self.seed = self.seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        self.seed >> 24
    }

    fn apply(&mut self, command: Command) -> Applied {
        let version = Version(self.directory.version().0 + 1);
        self.directory.apply(version, command).0.expect("the command is valid")
    }

    fn incarnation(&self, node: NodeId) -> Incarnation {
        self.directory.membership().members[&node].incarnation
    }

    fn txn(&mut self) -> TxnId {
        let node = NodeId(self.random() as u32 % self.site.nodes);
        self.txn_on(node)
    }

    fn txn_on(&mut self, node: NodeId) -> TxnId {
        self.sequences[node.0 as usize] += 1;
        TxnId {
            node,
            incarnation: self.incarnation(node),
            sequence: self.sequences[node.0 as usize],
        }
    }

    fn new(site: Site, has_ordered_ids_only: bool) -> Self {
        let sequences = vec![0; site.nodes as usize];
        let mut bench = Self { site, sequences, has_ordered_ids_only, ..Self::default() };
        for node in (0..site.nodes).map(NodeId) {
            let (address, domain) = (format!("node-{node}:7000"), node.to_string());
            let (after, capacity_bytes) = (Incarnation(0), 1 << 44);
            bench.apply(Command::Join {
                node,
                after,
                instance: 1,
                address,
                domain,
                capacity_bytes,
                directory_bytes: 1 << 40,
                programs_only: false,
                release: saltpan_proto::release::Release::own().clone(),
            });
            bench.apply(Command::Ready { node, incarnation: bench.incarnation(node) });
        }
        for (fresh_id, shape) in
            [(FIELD, vec![site.ranks * site.slab_bytes]), (GRID, vec![4096, 1 << 20])]
        {
            bench.create(fresh_id, ArraySpec::of_bytes(&fresh_id.to_string(), &shape));
        }
        bench
    }

    fn create(&mut self, fresh_id: ArrayId, spec: ArraySpec) {
        let (txn, change) = (self.txn(), CatalogChange::Create { spec, mode: 0o600 });
        self.apply(Command::Catalog { txn, user: operator(), change, fresh_id });
    }

    /// Gives the number of entries that are left.
    fn collect_all(&mut self) -> u64 {
        let mut entries = u64::MAX;
        while std::mem::replace(&mut entries, self.status().map_entries) != entries {
            self.collect(Version(0));
        }
        entries
    }

    fn lock(&mut self, array: ArrayId, axes: Vec<Axis>) -> TxnId {
        let txn = self.txn();
        let ranges = vec![Declared { array, intent: Intent::Write(Index(axes)) }];
        let owner = LockOwner { pid: 1, thread: txn.sequence };
        self.apply(Command::Lock(LockRequest {
            may_wait: false,
            despite_drain: false,
            txn,
            user: operator(),
            owner,
            ranges,
            batch: None,
        }));
        txn
    }

    /// Locks some bytes of the field, and makes the record that overwrites them. As a node does, it
    /// draws a random id, compresses, and takes four copysets in turn.
    fn record(&mut self, bytes: Range<u64>) -> Command {
        let site = self.site;
        let txn = self.lock(FIELD, vec![Axis::range(bytes.start as i64, bytes.end as i64)]);
        let (id, mut incarnations) = ([(); 3].map(|()| self.random() as u32), BTreeSet::new());
        let (mut extents, mut pieces) = (Vec::new(), Vec::new());
        for (number, start) in (0..).zip(bytes.clone().step_by(site.extent_bytes as usize)) {
            let (series, number_in_it) = match self.has_ordered_ids_only {
                true => (SeriesId([id[0], id[1], number]), 0),
                false => (SeriesId(id), number),
            };
            let len = site.extent_bytes.min(bytes.end - start);
            let layout = if len < BLOCK_BYTES { Layout::copies(3) } else { site.layout };
            let step = 1 + number % 4 * 16;
            let nodes =
                (0..layout.width() as u32).map(|at| NodeId((txn.node.0 + at * step) % site.nodes));
            incarnations.extend(nodes.clone().map(|node| (node, self.incarnation(node))));
            extents.push(Extent {
                id: series.extent(number_in_it),
                len,
                compressed_len: NonZeroU32::new((len / 2 + self.random() % (len / 4)) as u32),
                layout,
                holders: nodes.map(|node| Some(Holder { node, placed_by: txn })).collect(),
                generation: 0,
            });
            let source =
                Source::Series { id: series, offset: u64::from(number_in_it) * site.extent_bytes };
            pieces.push(Piece { bytes: start..start + len, source });
        }
        let series =
            extents.chunk_by(|a, b| a.id.series() == b.id.series()).map(Series::of).collect();
        let (pieces, incarnations) = (Piece::joined(pieces), incarnations.into_iter().collect());
        let writes = vec![ArrayWrite { array: FIELD, appended_rows: None, pieces, tiles: vec![] }];
        Command::Commit(Commit {
            txn,
            user: operator(),
            writes,
            series,
            incarnations,
            lengths: vec![],
        })
    }

    /// Every rank overwrites its slab. The time is that of decoding and applying their records.
    fn sweep(&mut self) {
        let site = self.site;
        let (mut barrier, mut log_bytes) = (Duration::ZERO, 0);
        for rank in 0..site.ranks {
            let entry =
                schema::encode(&self.record(rank * site.slab_bytes..(rank + 1) * site.slab_bytes));
            let start = Instant::now();
            let applied = self.apply(schema::decode(&entry).expect("it decodes"));
            assert!(matches!(applied, Applied::Committed(_)));
            (barrier, log_bytes) = (barrier + start.elapsed(), log_bytes + entry.len());
        }
        let (start, entries) = (Instant::now(), self.collect_all());
        println!(
            "barrier: {barrier:.3?}, {} MiB of log; collection: {:.3?}; {entries} entries, {} extents",
            log_bytes >> 20,
            start.elapsed(),
            self.status().extents
        );
    }

    fn status(&self) -> status::DirectoryStatus {
        let Ok(Answer::Status(status)) = self.directory.query(&Query::Status) else { panic!() };
        status
    }

    fn look_up(&mut self, version: Version) {
        let start = self.random() % (RANKS * SLAB_BYTES / BLOCK_BYTES) * BLOCK_BYTES;
        let bytes = start..start + BLOCK_BYTES;
        let answer =
            self.directory.query(&Query::Map { array: FIELD, version, bytes, tiles_from: None });
        assert!(matches!(answer, Ok(Answer::Map(page)) if !page.pieces.is_empty()));
    }

    fn collect(&mut self, pin: Version) {
        let pins = vec![Pin { array: FIELD, version: pin, uid: 1 }];
        self.apply(Command::Maintenance(Maintenance::Collect {
            horizon: self.directory.version(),
            pins,
        }));
    }

    fn maps(&mut self) {
        let pin = self.directory.version();
        rate("look up a random block", 1_000_000, |_| self.look_up(pin));
        rate("lock, overwrite 4 KiB and collect, one old version pinned", 200_000, |count| {
            let start = self.random() % (RANKS * SLAB_BYTES / PAGE_BYTES) * PAGE_BYTES;
            let record = self.record(start..start + PAGE_BYTES);
            self.apply(record);
            if count % 2000 == 1999 {
                self.collect(pin);
            }
        });
        rate("look up a random block of the pinned version", 1_000_000, |_| self.look_up(pin));
        rate("collect, with nothing new to free", 50, |_| self.collect(pin));
    }

    fn locks(&mut self) {
        let mut held = Vec::new();
        rate("lock 1,000 disjoint columns of 4,096 runs", 1000, |tile| {
            let columns = Axis::range(tile as i64 * 1000, tile as i64 * 1000 + 1000);
            held.push(self.lock(GRID, vec![Axis::ALL, columns]));
        });
        held.drain(..).for_each(|txn| _ = self.apply(Command::Close { txn }));
        rate("lock 1,000 disjoint slabs", 1000, |slab| {
            held.push(self.lock(GRID, vec![Axis::At(slab as i64)]));
        });
        held.drain(..).for_each(|txn| _ = self.apply(Command::Close { txn }));
        held.extend((0..1000).map(|_| self.lock(GRID, vec![Axis::At(0)])));
        rate("pass one lock down a queue of 1,000", 1000, |place| {
            self.apply(Command::Close { txn: held[place as usize] });
        });
    }

    fn maintenance(&mut self) {
        rate("end a node's lease", 2, |node| {
            let node = NodeId(node as u32 * 37);
            self.apply(Command::Maintenance(Maintenance::Expire {
                node,
                incarnation: self.incarnation(node),
            }));
        });
        rate("status", 1000, |_| _ = black_box(self.directory.query(&Query::Status)));
        let mut scheduler = Scheduler::new(Duration::ZERO, &self.directory);
        rate("scheduler's poll, two nodes down", 1000, |count| {
            black_box(scheduler.poll(Duration::from_millis(50 * count), &self.directory));
        });
    }
}

fn barriers() {
    for (nodes, ranks, extents, extent_mib) in [(512, 65_536, 110, 8), (2500, 33_600, 946, 60)] {
        println!("{ranks} ranks on {nodes} nodes, each with {extents} extents of {extent_mib} MiB");
        let (extent_bytes, layout) = (extent_mib << 20, Layout::WIDE);
        let site = Site { nodes, ranks, slab_bytes: extents * extent_bytes, extent_bytes, layout };
        let mut bench = Bench::new(site, false);
        (0..2).for_each(|_| bench.sweep());
    }
}

fn main() {
    if std::env::args().any(|arg| arg == "--barriers") {
        return barriers();
    }
    if std::env::args().any(|arg| arg == "--ranks") {
        return ranks::run();
    }
    let mut bench = Bench::new(Site::default(), std::env::args().any(|arg| arg == "--ordered-ids"));
    let empty_bytes = resident_bytes();
    bench.sweep();
    println!("memory: {} MiB", (resident_bytes() - empty_bytes) >> 20);
    (0..3).for_each(|_| bench.sweep());

    let start = Instant::now();
    let frozen = bench.directory.freeze();
    println!(
        "reckoned: {} MiB; frozen in {:.2?}",
        bench.directory.footprint_bytes() >> 20,
        start.elapsed()
    );
    let snapshot = schema::encode(&frozen);
    let encoded = start.elapsed();
    let restored: Directory = schema::decode(&snapshot).expect("it decodes");
    let decoded = start.elapsed() - encoded;
    println!(
        "snapshot: {} MiB, encoded in {encoded:.2?}, decoded in {decoded:.2?}",
        snapshot.len() >> 20
    );
    assert!(restored == bench.directory);
    drop((restored, snapshot, frozen));

    bench.maps();
    bench.locks();
    bench.maintenance();
}
