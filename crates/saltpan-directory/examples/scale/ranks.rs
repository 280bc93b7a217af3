//! Steps of a model with 128 ranks on each of 512 nodes, and ten variables.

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
            Vec::from_iter(commands.iter().map(|it| (codec::encode(it), first_allowance(it))));
        let (start, first) = (thread_time(), self.directory.version().0);
        for (entry, mut allowance) in entries {
            loop {
                let version = Version(self.directory.version().0 + 1);
                let command = codec::decode(&entry).expect("it decodes");
                match self.directory.apply_within(version, command, allowance).0 {
                    Ok(Applied::OverBudget) => allowance = next_allowance(allowance),
                    Ok(Applied::Busy) => {}
                    Ok(Applied::Granted(_) | Applied::Begun(_) | Applied::Committed(_)) => break,
                    other => panic!("{other:?}"),
                }
            }
        }
        let entries = self.directory.version().0 - first;
        print!("{what} {:.2?} in {entries} entries; ", thread_time() - start);
    }

    fn new_pack(&mut self, placed_by: TxnId) -> Series {
        let nodes = (0..LAYOUT.width() as u32).map(|at| NodeId((placed_by.node.0 + at) % NODES));
        Series::of(&[Extent {
            id: SeriesId([(); 3].map(|()| self.random() as u32)).extent(0),
            len: RANKS_PER_NODE * PIECE_BYTES,
            compressed_len: None,
            layout: LAYOUT,
            holders: nodes.map(|node| Some(Holder { node, placed_by })).collect(),
            generation: 0,
        }])
    }

    fn record_of(
        &mut self,
        txn: TxnId,
        index: &Index,
        series: Vec<Series>,
        offset: u64,
    ) -> Command {
        let write = |(array, series): (ArrayId, &Series)| {
            let (spec, source) = (spec_of(array), Source::Series { id: series.id, offset });
            let (grid, range) =
                (Grid::of(&spec), index.resolve(&spec.shape, 1).expect("it fits").0);
            let mut write =
                ArrayWrite { array, appended_rows: None, pieces: vec![], tiles: vec![] };
            write.push_tile(&grid, grid.tile_of(&range, source).expect("it has no steps"));
            write
        };
        let writes = variables().zip(&series).map(write).collect();
        let incarnations =
            series[0].sets()[0].nodes().map(|it| (it, self.incarnation(it))).collect();
        Command::Commit(Commit {
            txn,
            user: operator(),
            writes,
            series,
            incarnations,
            lengths: vec![],
        })
    }

    fn step(&mut self, on_tiles: bool) {
        let (mut locks, mut commits) = (Vec::new(), Vec::new());
        let mut packs = Vec::new();
        for rank in 0..RANKS {
            let txn = self.txn_on(NodeId((rank / RANKS_PER_NODE) as u32));
            let (index, owner) = (index_of(rank, on_tiles), LockOwner { pid: 1, thread: rank });
            let declare = |array| Declared { array, intent: Intent::Write(index.clone()) };
            let (user, ranges) = (operator(), variables().map(declare).collect());
            let request = LockRequest {
                txn,
                user,
                owner,
                ranges,
                batch: None,
                may_wait: true,
                despite_drain: false,
            };
            locks.push(Command::Lock(request));
            let offset = rank % RANKS_PER_NODE * PIECE_BYTES;
            if offset == 0 {
                let job = |array: ArrayId| TxnId {
                    sequence: TxnId::FIRST_PACK + txn.sequence + array.0,
                    ..txn
                };
                packs = variables().map(|array| self.new_pack(job(array))).collect();
            }
            commits.push(self.record_of(txn, &index, packs.clone(), offset));
        }
        print!("{}: ", if on_tiles { "tiles" } else { "slabs" });
        self.log_all("locks", locks);
        self.log_all("commits", commits);
        let start = thread_time();
        self.collect_all();
        println!("collection {:.2?}", thread_time() - start);
    }
}

pub fn run() {
    let mut bench = Bench::new(false);
    variables().for_each(|array| bench.create(array, spec_of(array)));
    [true, true, false, false, true].into_iter().for_each(|on_tiles| bench.step(on_tiles));
}
