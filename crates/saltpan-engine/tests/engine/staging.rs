//! What is staged ahead of a reader, and what a full flash keeps.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use saltpan_engine::{BeginRequest, Config, Engine, Transaction, Urgency};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::external::{Chunk, ChunkFormat, ChunkTable, Content, Span};
use saltpan_proto::{ArraySpec, Axis, BLOCK_BYTES, CatalogChange, Declared, Index, Intent};
use saltpan_runtime::fake::{FakeArchives, World};
use tokio::time::sleep;

use crate::pool::{Node, Pool, operator, total};

const MIB: u64 = 1 << 20;
/// Each row is a block.
const ROWS: u64 = 192;

/// Three nodes, and an array whose chunks of 1 MiB span so many rows. Each byte is its chunk's number.
async fn start(world: &World, flash_bytes: u64, chunk_rows: u64) -> (Pool, Vec<Node>) {
    start_on(world, Arc::new(FakeArchives::new(world.rng(), &["a"])), flash_bytes, chunk_rows).await
}

async fn start_on(
    world: &World,
    archives: Arc<FakeArchives>,
    flash_bytes: u64,
    chunk_rows: u64,
) -> (Pool, Vec<Node>) {
    let memory = |it| Config { memory_bytes: 32 * MIB, ..it };
    let (pool, nodes) = Pool::with_flash(world.clone(), 3, flash_bytes, memory).await;
    nodes.iter().for_each(|node| node.engine.read_from(archives.clone()));
    let (width, across) = (MIB / chunk_rows, BLOCK_BYTES * chunk_rows / MIB);
    let numbers = 0..ROWS / chunk_rows * across;
    let file = |it: u64| {
        archives.add_file("a", &it.to_string(), Bytes::from(vec![it as u8; MIB as usize]))
    };
    let chunk = |it: u64| Chunk {
        spans: vec![
            Span(it / across * chunk_rows, chunk_rows, 0),
            Span(it % across * width, width, 0),
        ],
        content: Content::Stored { file: it as u32, offset: 0, len: MIB, format: 0 },
    };
    let table = ChunkTable {
        shape: vec![ROWS, BLOCK_BYTES],
        item_bytes: 1,
        files: numbers.clone().map(file).collect(),
        formats: vec![ChunkFormat { shape: vec![chunk_rows, width], codecs: Vec::new() }],
        chunks: numbers.map(chunk).collect(),
    };
    let (engine, spec) = (&nodes[0].engine, ArraySpec::of_bytes("a", &table.shape));
    engine.catalog(&operator(), CatalogChange::Create { spec, mode: 0o666 }).await.unwrap();
    let txn = begin(engine, Intent::Write, 0..ROWS).await;
    txn.write_external(0, 0, table, None).await.unwrap();
    txn.commit(Duration::from_secs(9)).await.unwrap();
    (pool, nodes)
}

async fn begin(engine: &Engine, intent: fn(Index) -> Intent, rows: Range<u64>) -> Transaction {
    let index = Index(vec![Axis::range(rows.start as i64, rows.end as i64)]);
    let ranges =
        vec![Declared { array: engine.array("a").await.unwrap().id, intent: intent(index) }];
    let (user, owner) = (operator(), LockOwner { pid: 1, thread: 1 });
    let request =
        BeginRequest { user, owner, ranges, at: None, batch: None, may_defer_lock: false };
    engine.begin(request).await.unwrap()
}

/// Reads one block at a time, and gives the last byte of the last.
async fn read(txn: &Transaction, rows: impl Iterator<Item = u64>) -> u8 {
    let mut out = vec![0; BLOCK_BYTES as usize];
    for row in rows {
        let plan = txn.plan(0, row * BLOCK_BYTES..(row + 1) * BLOCK_BYTES).await.unwrap();
        txn.read(&plan, &mut out, Urgency::Demand).await.unwrap();
    }
    out[out.len() - 1]
}

#[test]
fn a_sweep_is_staged_ahead_within_its_declared_range_and_scattered_reads_are_not() {
    World::run(0, async |world| {
        let (_pool, nodes) = start(&world, 1 << 30, 1).await;
        let decoded_rows = async || {
            sleep(Duration::from_secs(5)).await;
            total(&nodes, "archive_chunks_read") * MIB / BLOCK_BYTES
        };
        read(&begin(&nodes[0].engine, Intent::Read, 0..ROWS).await, [90, 50, 70].into_iter()).await;
        assert_eq!(decoded_rows().await, 3);
        let txn = begin(&nodes[1].engine, Intent::Read, 0..40).await;
        read(&txn, 0..4).await;
        assert!(decoded_rows().await >= 3 + 8);
        let started = world.now();
        read(&txn, 4..40).await;
        println!("36 blocks took {:?}", world.now() - started);
        assert_eq!(decoded_rows().await, 3 + 40);
    });
}

/// The array has three times the flash of all nodes, so a fifth of it can be staged.
#[test]
fn sweeps_of_three_times_the_flash_do_not_thrash() {
    let count = ROWS * BLOCK_BYTES / MIB;
    // Where chunks span 16 rows, one row needs more of them than the nodes' memory has room for.
    for (chunk_rows, most_decoded) in [(1, count * 7 / 8), (16, count * 5 / 2)] {
        World::run(0, async |world| {
            let (_pool, nodes) = start(&world, count * MIB / 9, chunk_rows).await;
            for sweep in 0..3 {
                let before = total(&nodes, "archive_chunks_read");
                let txn = begin(&nodes[0].engine, Intent::Read, 0..ROWS).await;
                assert_eq!(read(&txn, 0..ROWS).await, (count - 1) as u8);
                let decoded = total(&nodes, "archive_chunks_read") - before;
                println!("chunks of {chunk_rows} rows: sweep {sweep} decoded {decoded} of {count}");
                assert!(sweep == 0 || decoded <= most_decoded);
            }
        });
    }
}

/// K122. The flash has no room for the last chunks, so they are read from their files again.
#[test]
fn a_chunk_that_changes_under_its_fingerprint_fails_once_it_has_been_read() {
    World::run(0, async |world| {
        let archives = Arc::new(FakeArchives::new(world.rng(), &["a"]));
        let (_pool, nodes) = start_on(&world, archives.clone(), ROWS * MIB / 9, 1).await;
        let txn = begin(&nodes[0].engine, Intent::Read, 0..ROWS).await;
        read(&txn, 0..ROWS).await;
        sleep(Duration::from_secs(60)).await;
        archives.add_file("a", &(ROWS - 1).to_string(), Bytes::from(vec![0; MIB as usize]));
        let plan = txn.plan(0, (ROWS - 1) * BLOCK_BYTES..ROWS * BLOCK_BYTES).await.unwrap();
        let error = txn.read(&plan, &mut vec![0; BLOCK_BYTES as usize], Urgency::Demand).await;
        assert!(error.unwrap_err().message.contains("other values than at an earlier read"));
    });
}
