//! Times the costliest entries and queries that the budgets allow, on one thread.
//!
//!     cargo run --release -p saltpan-directory --example costliest

#[path = "../tests/directory/pool.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod pool;

use std::time::{Duration, Instant};

use pool::*;
use saltpan_proto::directory::*;
use saltpan_proto::*;

fn time(what: &str, pool: &mut Pool, command: Command) {
    let (version, started) = (Version(pool.version().0 + 1), Instant::now());
    let applied = pool.directory.apply(version, command).0;
    println!("{what:<52} {:>9.1?}  {:.40}", started.elapsed(), format!("{applied:?}"));
}

fn lock(pool: &mut Pool, array: ArrayId, indexes: impl Iterator<Item = Vec<Axis>>) -> Command {
    let ranges = indexes.map(|axes| Declared { array, intent: Intent::Write(Index(axes)) });
    let txn = pool.txn(0);
    let owner = LockOwner { pid: 1, thread: txn.sequence };
    Command::Lock(LockRequest {
        txn,
        user: user(1),
        owner,
        ranges: ranges.collect(),
        batch: None,
        may_wait: false,
    })
}

/// A commit of single bytes, two apart.
fn scatter(pool: &mut Pool, array: ArrayId, count: u64) -> Command {
    let txn = pool.lock(0, &[update(array, 0..2 * count)]);
    let extent = pool.extent(txn, count, 1, &[0, 1, 2]);
    let mut commit = pool.record(txn, array, 0, &extent);
    commit.writes[0].pieces = (0..count).map(|at| piece(2 * at..2 * at + 1, &extent, at)).collect();
    Command::Commit(commit)
}

/// Stages 1,000 parts over as much old data, and times the entries that publish them. What they cost
/// does not depend on the length of an extent.
fn publish(extents_of_part: u64) {
    let pool = &mut Pool::new(3);
    let array = pool.create(spec("field", &[1000 * extents_of_part]));
    for what in ["publish", "overwrite"] {
        let (txn, started) = (pool.open_batch(0), Instant::now());
        (0..1000)
            .for_each(|part| pool.stage(txn, array, part * extents_of_part, 1, extents_of_part));
        let staging = format!("stage 1,000 parts of {extents_of_part} extents");
        println!("{staging:<52} {:>9.1?}", started.elapsed());
        let (mut times, mut command) = (Vec::new(), Command::Publish { txn });
        while times.is_empty() || pool.directory.users_with_unfinished_batches().count() > 0 {
            let started = Instant::now();
            pool.log(command).expect("the batch is open");
            times.push(started.elapsed());
            command = Command::Maintenance(Maintenance::FinishBatches { uid: 1 });
        }
        let what = format!("{what} 1,000 parts of {extents_of_part} extents");
        let (all, longest) = (times.iter().sum::<Duration>(), times.iter().max().expect("one"));
        println!("{what:<52} {all:>9.1?}  {} entries, the longest {longest:.1?}", times.len());
    }
}

fn main() {
    // 200 MiB in extents of 6 MiB; and 60 TB in all, in extents of 60 MiB.
    [34, 1000].into_iter().for_each(publish);
    let pool = &mut Pool::new(3);
    let grid = pool.create(spec("grid", &[4096, 1 << 20]));
    for rank in 0..8 {
        let columns = (0..4096).map(|n| vec![Axis::ALL, Axis::At(8 * n + rank)]);
        let command = lock(pool, grid, columns);
        time(&format!("lock 4,096 columns, rank {rank}"), pool, command);
    }
    let same_again = lock(pool, grid, (0..16_384).map(|n| vec![Axis::ALL, Axis::At(n)]));
    time("queue for 16,384 of those columns", pool, same_again);
    let line = pool.create(spec("line", &[1 << 59]));
    let combs = (0..4096).map(|n: i64| {
        let step = (1 << 40) + n.pow(3) * 8192;
        vec![Axis::Slice { start: Some(n), stop: Some(1000 * step), step: step as u64 }]
    });
    let command = lock(pool, line, combs);
    time("lock 4,096 crafted strides", pool, command);
    for what in ["commit the most pieces", "overwrite each of them"] {
        let command = scatter(pool, line, MAX_COMMIT_PIECES as u64);
        time(what, pool, command);
    }
    let (txn, change) = (pool.txn(0), CatalogChange::Delete { name: "line".into() });
    time("delete them", pool, Command::Catalog { txn, user: user(1), change, fresh_id: line });
    let collect = Maintenance::Collect { horizon: pool.version(), pins: Vec::new() };
    time("collect some", pool, Command::Maintenance(collect));

    let field = pool.create(spec("field", &[512, 1024, 1024]));
    let tile = |y: i64, x: i64, side: i64| {
        let stretch = |at| Axis::range(at * side, (at + 1) * side);
        Index(vec![Axis::ALL, stretch(y), stretch(x)])
    };
    for (what, side) in [
        ("commit 4,096 tiles", 16),
        ("overwrite each", 16),
        ("cut each in two", 24),
        ("overwrite them with one", 1023),
    ] {
        let places =
            (0..(1024i64 / side).pow(2)).map(|n| tile(n / (1024 / side), n % (1024 / side), side));
        let places: Vec<_> = places.collect();
        let declare =
            |index: &Index| Declared { array: field, intent: Intent::Write(index.clone()) };
        let txn = pool.lock(0, &places.iter().map(declare).collect::<Vec<_>>());
        let packed = 0..512 * (side * side) as u64;
        let records =
            places.iter().map(|index| pool.tile_record(txn, field, index, packed.clone(), false));
        let commit = records.reduce(|mut all, one| {
            all.writes.extend(one.writes);
            all.series.extend(one.series);
            all
        });
        time(what, pool, Command::Commit(commit.expect("there are tiles")));
    }
    let txn = pool.lock(0, &[update(field, 0..1)]);
    let extent = pool.extent(txn, 25_000, 1, &[0, 1, 2]);
    let mut commit = pool.record(txn, field, 0, &extent);
    commit.writes[0].pieces =
        (0..25_000).map(|at| piece(2 * at..2 * at + 1, &extent, at)).collect();
    time("put 25,000 single bytes into a tile", pool, Command::Commit(commit));

    let read = |n| Declared { array: grid, intent: Intent::Read(Index(vec![Axis::At(n % 4096)])) };
    let ranges = (0..MAX_RANGES as i64).map(|n| (read(n), None)).collect();
    let query = Query::Begin(vec![BeginQuery { user: user(1), ranges, at: None, batch: None }]);
    let started = Instant::now();
    let answer = codec::encode(&pool.directory.query(&query));
    println!("{:<52} {:>9.1?}  {} bytes", "open 16,384 ranges", started.elapsed(), answer.len());
}
