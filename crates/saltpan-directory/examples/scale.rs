//! Loads a 60 TB map on 512 nodes and measures the directory, on one thread.
//!
//!     cargo run --release -p saltpan-directory --example scale

use std::hint::black_box;
use std::time::{Duration, Instant};

use saltpan_directory::{Directory, Steward};
use saltpan_proto::directory::*;
use saltpan_proto::*;

const NODES: u32 = 512;
const EXTENTS: u64 = 900_000;
const EXTENT_BYTES: u64 = 64 << 20;
const LAYOUT: Layout = Layout { data: 8, spare: 2 };
const FIELD: ArrayId = ArrayId(1);
const GRID: ArrayId = ArrayId(2);

fn operator() -> User {
    User { uid: 0, gids: vec![0], operator: true }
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

#[derive(Default)]
struct Bench {
    directory: Directory,
    sequences: Vec<u64>,
    seed: u64,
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

    fn life(&self, node: NodeId) -> Life {
        self.directory.membership().members[&node].life
    }

    fn txn(&mut self) -> TxnId {
        let node = NodeId(self.random() as u32 % NODES);
        self.sequences[node.0 as usize] += 1;
        TxnId { node, life: self.life(node), sequence: self.sequences[node.0 as usize] }
    }

    fn new() -> Self {
        let mut bench = Self { sequences: vec![0; NODES as usize], ..Self::default() };
        for node in (0..NODES).map(NodeId) {
            let (address, domain) = (format!("node-{node}:7000"), node.to_string());
            let (after, capacity_bytes) = (Life(0), 1 << 40);
            bench.apply(Command::Join {
                node,
                after,
                instance: 1,
                address,
                domain,
                capacity_bytes,
                directory_bytes: 1 << 40,
            });
            bench.apply(Command::Ready { node, life: bench.life(node) });
        }
        for (fresh_id, shape) in
            [(FIELD, vec![EXTENTS * EXTENT_BYTES]), (GRID, vec![4096, 1 << 20])]
        {
            let (name, dtype, attrs) = (fresh_id.to_string(), "u1".into(), "{}".into());
            let spec = ArraySpec {
                name,
                shape,
                dtype,
                item_bytes: 1,
                scratch: false,
                attrs,
                fill: Default::default(),
            };
            let (txn, change) = (bench.txn(), CatalogChange::Create { spec, mode: 0o600 });
            bench.apply(Command::Catalog { txn, user: operator(), change, fresh_id });
        }
        bench
    }

    fn lock(&mut self, array: ArrayId, axes: Vec<Axis>) -> TxnId {
        let txn = self.txn();
        let ranges = vec![Declared { array, intent: Intent::Write(Index(axes)) }];
        let owner = LockOwner { pid: 1, thread: txn.sequence };
        self.apply(Command::Lock(LockRequest {
            txn,
            user: operator(),
            owner,
            ranges,
            batch: None,
        }));
        txn
    }

    /// Locks, and commits, the `slot`th extent of the field.
    fn write(&mut self, slot: u64) {
        let bytes = slot * EXTENT_BYTES..(slot + 1) * EXTENT_BYTES;
        let txn = self.lock(FIELD, vec![Axis::range(bytes.start as i64, bytes.end as i64)]);
        let id = ExtentId(u128::from(self.random()) << 88 | u128::from(self.random()) << 48);
        let nodes = (0..LAYOUT.width() as u32).map(|at| NodeId((txn.node.0 + at * 37) % NODES));
        let holders = nodes.clone().map(|node| Some(Holder { node, placed_by: txn })).collect();
        let lives = nodes.map(|node| (node, self.life(node))).collect();
        let extents = vec![Extent {
            id,
            len: EXTENT_BYTES,
            layout: LAYOUT,
            holders,
            compressed_len: None,
            generation: 0,
        }];
        let pieces = vec![Piece { bytes, source: Source::Extent { id, offset: 0 } }];
        let writes = vec![ArrayWrite { array: FIELD, appended_rows: None, pieces, tiles: vec![] }];
        let applied =
            self.apply(Command::Commit(Commit { txn, user: operator(), writes, extents, lives }));
        assert!(matches!(applied, Applied::Committed(_)));
    }

    fn look_up(&mut self, version: Version, slots: u64) {
        let start = self.random() % slots * EXTENT_BYTES;
        let query = Query::Map {
            array: FIELD,
            version,
            bytes: start..start + BLOCK_BYTES,
            tiles_from: None,
        };
        let answer = self.directory.query(&query);
        assert!(matches!(answer, Ok(Answer::Map(page)) if page.pieces.len() == 1));
    }

    fn collect(&mut self, pin: Version) {
        let pins = vec![Pin { array: FIELD, version: pin, uid: 1 }];
        self.apply(Command::Upkeep(Upkeep::Collect { horizon: self.directory.version(), pins }));
    }

    fn maps(&mut self) {
        let pin = self.directory.version();
        rate("look up a random block", 1_000_000, |_| self.look_up(pin, EXTENTS));
        rate("lock, overwrite and collect, one old version pinned", 200_000, |count| {
            let slot = self.random() % EXTENTS;
            self.write(slot);
            if count % 2000 == 1999 {
                self.collect(pin);
            }
        });
        rate("look up a random block of the pinned version", 1_000_000, |_| {
            self.look_up(pin, EXTENTS)
        });
        rate("collect, with nothing new to free", 50, |_| self.collect(pin));
        rate("lock and overwrite one block, no collection", 20_000, |_| self.write(0));
        rate("look up that block at the pinned version", 20_000, |_| self.look_up(pin, 1));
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

    fn upkeep(&mut self) {
        rate("end a node's lease", 2, |node| {
            let node = NodeId(node as u32 * 37);
            self.apply(Command::Upkeep(Upkeep::Expire { node, life: self.life(node) }));
        });
        rate("status", 1000, |_| _ = black_box(self.directory.query(&Query::Status)));
        let mut steward = Steward::new(Duration::ZERO, &self.directory);
        rate("steward's poll, two nodes down", 1000, |count| {
            black_box(steward.poll(Duration::from_millis(50 * count), &self.directory));
        });
    }
}

fn main() {
    let mut bench = Bench::new();
    let empty_bytes = resident_bytes();
    rate("lock and commit one extent, while loading", EXTENTS, |slot| {
        bench.write(slot);
        if slot % 2000 == 1999 {
            bench.collect(Version(0));
        }
    });
    let bytes = resident_bytes() - empty_bytes;
    println!(
        "memory: {} MiB, {} bytes for each entry and its 8+2 extent",
        bytes >> 20,
        bytes / EXTENTS
    );

    let start = Instant::now();
    let frozen = bench.directory.freeze();
    println!(
        "reckoned: {} MiB; frozen in {:.2?}",
        bench.directory.footprint_bytes() >> 20,
        start.elapsed()
    );
    let snapshot = codec::encode(&frozen);
    let encoded = start.elapsed();
    let restored: Directory = codec::decode(&snapshot).expect("it decodes");
    let decoded = start.elapsed() - encoded;
    println!(
        "snapshot: {} MiB, encoded in {encoded:.2?}, decoded in {decoded:.2?}",
        snapshot.len() >> 20
    );
    assert!(restored == bench.directory);
    drop((restored, snapshot, frozen));

    bench.maps();
    bench.locks();
    bench.upkeep();
}
