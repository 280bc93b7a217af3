//! Steps of a model with 128 ranks on each of 512 nodes, and ten variables.
//!
//! The arguments after `--ranks` are the steps, as for bench/ranks.py, and how many ranks share a log
//! entry. A node's ranks are dealt to its entries in turn, so with fewer than 128 no two tiles of an
//! entry lie side by side. With `--unpacked` after those, each tile has a series of its own.

use std::time::Duration;

use saltpan_directory::{first_allowance, next_allowance};
use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::{Bench, LAYOUT, NODES, operator};

const SIDE: u64 = 256;
const RANKS: u64 = SIDE * SIDE;
const RANKS_PER_NODE: u64 = RANKS / NODES as u64;
/// A tile has this many cells along each axis.
const CELLS: u64 = 16;
const PIECE_BYTES: u64 = 4 * CELLS.pow(3);

fn variables() -> impl Iterator<Item = ArrayId> {
    (100..110).map(ArrayId)
}

fn spec_of(array: ArrayId) -> ArraySpec {
    ArraySpec::of_bytes(&array.to_string(), &[CELLS, SIDE * CELLS, SIDE * CELLS * 4])
}

fn index_of(rank: u64, is_tile: bool) -> Index {
    let nth = |at: u64, each: u64| Axis::range((at * each) as i64, ((at + 1) * each) as i64);
    let per_level = RANKS / CELLS;
    Index(match is_tile {
        true => vec![Axis::ALL, nth(rank / SIDE, CELLS), nth(rank % SIDE, 4 * CELLS)],
        false => vec![nth(rank / per_level, 1), nth(rank % per_level, SIDE * CELLS / per_level)],
    })
}

/// The processor time of this thread, which a crowded machine does not stretch.
fn thread_time() -> Duration {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").expect("this is Linux");
    Duration::from_nanos(text.split(' ').next().and_then(|ns| ns.parse().ok()).unwrap_or(0))
}

impl Bench {
    /// Decodes and applies commands as a leader does, and prints what that took.
    fn log_all(&mut self, what: &str, commands: Vec<Command>) {
        let entries =
            Vec::from_iter(commands.iter().map(|it| (schema::encode(it), first_allowance(it))));
        let (start, first) = (thread_time(), self.directory.version().0);
        for (entry, mut allowance) in entries {
            loop {
                let version = Version(self.directory.version().0 + 1);
                let command = schema::decode(&entry).expect("it decodes");
                match self.directory.apply_within(version, command, allowance).0 {
                    Ok(Applied::OverBudget) => allowance = next_allowance(allowance),
                    Ok(Applied::Busy) => self.finish_batches(),
                    Ok(Applied::Granted(_) | Applied::Begun(_) | Applied::Committed(_)) => break,
                    Ok(Applied::GrantedJointly { granted, .. }) if granted.iter().all(|&it| it) => {
                        break;
                    }
                    other => panic!("{other:?}"),
                }
            }
        }
        let entries = self.directory.version().0 - first;
        print!("{what} {:.2?} in {entries} entries; ", thread_time() - start);
    }

    fn finish_batches(&mut self) {
        while self.directory.users_with_unfinished_batches().next().is_some() {
            let command = Command::Maintenance(Maintenance::FinishBatches { uid: 0 });
            let (version, allowance) = (self.directory.version(), first_allowance(&command));
            drop(self.directory.apply_within(Version(version.0 + 1), command, allowance));
        }
    }

    fn new_series(&mut self, placed_by: TxnId, pieces: u64) -> Series {
        let nodes = (0..LAYOUT.width() as u32).map(|at| NodeId((placed_by.node.0 + at) % NODES));
        Series::of(&[Extent {
            id: SeriesId([(); 3].map(|()| self.random() as u32)).extent(0),
            len: pieces * PIECE_BYTES,
            compressed_len: None,
            layout: LAYOUT,
            holders: nodes.map(|node| Some(Holder { node, placed_by })).collect(),
            generation: 0,
        }])
    }

    fn unpack(&mut self, commit: &mut JointCommit) {
        commit.series.clear();
        for (place, tile) in commit.writes.iter_mut().flat_map(|write| &mut write.tiles) {
            let series = self.new_series(commit.txns[usize::from(*place)], 1);
            tile.source = Source::Series { id: series.id, offset: 0 };
            commit.series.push(series);
        }
    }

    /// The two entries of some ranks of one node.
    fn entries_of(
        &mut self,
        ranks: &[u64],
        (on_tiles, batch): (bool, Option<TxnId>),
        packs: &[Series],
    ) -> (Command, Command) {
        let node = NodeId((ranks[0] / RANKS_PER_NODE) as u32);
        let txns = Vec::from_iter(ranks.iter().map(|_| self.txn_on(node)));
        let requesters = txns.iter().zip(ranks).map(|(&txn, &rank)| {
            let intents = vec![Intent::Write(index_of(rank, on_tiles))];
            Requester { txn, owner: LockOwner { pid: 1, thread: rank }, intents }
        });
        let (requesters, ranges) = (requesters.collect(), variables().map(|it| (it, 0)).collect());
        let writes = variables().zip(packs).map(|(array, pack)| {
            let (spec, grid) = (spec_of(array), Grid::of(&spec_of(array)));
            let tiles = ranks.iter().map(|&rank| {
                let range = index_of(rank, on_tiles).resolve(&spec.shape, 1).expect("it fits").0;
                let source =
                    Source::Series { id: pack.id, offset: rank % RANKS_PER_NODE * PIECE_BYTES };
                grid.tile_of(&range, source).expect("it has no steps")
            });
            JointWrite { array, tiles: (0..).zip(tiles).collect() }
        });
        let mut commit = JointCommit {
            txns,
            user: operator(),
            batch,
            writes: writes.collect(),
            series: packs.to_vec(),
            incarnations: packs[0].sets()[0].nodes().map(|it| (it, self.incarnation(it))).collect(),
            lengths: vec![],
        };
        if std::env::args().any(|arg| arg == "--unpacked") {
            self.unpack(&mut commit);
        }
        let lock = JointLock { user: operator(), batch, ranges, requesters };
        (Command::JointLock(lock), Command::JointCommit(commit))
    }

    fn step(&mut self, letter: char, ranks_per_entry: u64) {
        let batch = letter.is_uppercase().then(|| self.txn());
        if let Some(txn) = batch {
            let owner = LockOwner { pid: 1, thread: RANKS };
            self.apply(Command::OpenBatch { txn, user: operator(), owner });
        }
        let (mut locks, mut commits) = (Vec::new(), Vec::new());
        for node in (0..NODES).map(NodeId) {
            let packs = Vec::from_iter(variables().map(|_| {
                let txn = self.txn_on(node);
                let job = TxnId { sequence: TxnId::FIRST_PACK + txn.sequence, ..txn };
                self.new_series(job, RANKS_PER_NODE)
            }));
            let (first, entries) =
                (u64::from(node.0) * RANKS_PER_NODE, RANKS_PER_NODE / ranks_per_entry);
            for start in first..first + entries {
                let ranks =
                    Vec::from_iter((start..first + RANKS_PER_NODE).step_by(entries as usize));
                let kind = (letter.eq_ignore_ascii_case(&'t'), batch);
                let (lock, commit) = self.entries_of(&ranks, kind, &packs);
                locks.push(lock);
                commits.push(commit);
            }
        }
        print!("{letter}: ");
        self.log_all("locks", locks);
        self.log_all("commits", commits);
        if let Some(txn) = batch {
            self.log_all("publishing", vec![Command::Publish { txn }]);
        }
        let start = thread_time();
        self.collect_all();
        print!("collection {:.2?}; ", thread_time() - start);
        let start = thread_time();
        for array in variables().flat_map(|array| [array; 64]) {
            self.apply(Command::Maintenance(Maintenance::JoinTiles { array }));
        }
        let field_kib = self.directory.footprint_bytes() / 1024 / variables().count() as u64;
        println!("joining {:.2?}; {field_kib} KiB for each field", thread_time() - start);
    }
}

pub fn run() {
    let mut args = std::env::args().skip_while(|arg| arg != "--ranks").skip(1);
    let steps = args.next().unwrap_or("ttsstTST".into());
    let ranks_per_entry = args.next().map_or(RANKS_PER_NODE, |it| it.parse().expect("a number"));
    let mut bench = Bench::new(Default::default(), false);
    variables().for_each(|array| bench.create(array, spec_of(array)));
    steps.chars().for_each(|letter| bench.step(letter, ranks_per_entry));
}
