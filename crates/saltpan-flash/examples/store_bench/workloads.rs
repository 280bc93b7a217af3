//! The workloads. Each prints one line.

use std::cell::Cell;
use std::ops::Range;
use std::path::Path;
use std::sync::Barrier;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream, try_join};
use saltpan_flash::DirectDisk;
use saltpan_runtime::{Buffer, Metrics};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Result, Store};

const MIB: u64 = 1 << 20;
const NODES: usize = 8;
pub const SHARDS_PER_SWEEP: u64 = 112;
pub const MAX_BULK_BYTES: u64 = 2 * MIB;
/// Shards from this number on are large, and never deleted.
pub const FIRST_LARGE: u64 = 1 << 31;
pub const LARGE_BYTES: u64 = 10 * MIB;
pub const LARGE_SHARDS: u64 = 300;
/// Shards from this number on are tiny.
pub const FIRST_TINY: u64 = 1 << 32;
const TINY_SHARDS: u64 = 100_000;

/// What each sweep does: two on fresh flash, then steady rewriting, the stencil, and reading.
const PLAN: [(&str, u64, bool, bool); 4] = [
    ("fresh", 2, true, false),
    ("rewrite", 4, true, false),
    ("stencil", 4, true, true),
    ("read", 3, false, true),
];

fn draw(number: u64) -> u64 {
    xxh3_64(&number.to_le_bytes())
}

fn bulk_bytes(number: u64) -> u64 {
    MIB + draw(number % SHARDS_PER_SWEEP) % 257 * 4096
}

fn noise(len: u64) -> Bytes {
    let mut buffer = Buffer::new(len as usize);
    (0..)
        .zip(buffer.chunks_exact_mut(8))
        .for_each(|(at, word)| word.copy_from_slice(&draw(at).to_le_bytes()));
    buffer.freeze()
}

fn on_runtime<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

async fn each(
    numbers: Range<u64>,
    at_once: usize,
    call: impl AsyncFn(u64) -> Result<()>,
) -> Result<()> {
    stream::iter(numbers).map(|number| call(number)).buffer_unordered(at_once).try_collect().await
}

/// The median and the slowest 1%.
fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |percent: usize| times[times.len() * percent / 100].as_micros();
    format!("{}/{} us", at(50), at(99))
}

async fn timed<T>(call: impl Future<Output = Result<T>>) -> Result<Duration> {
    let started = Instant::now();
    call.await.map(|_| started.elapsed())
}

/// Eight nodes on one disk put shards of 1 to 2 MiB, read the last sweep's, and then delete those.
pub fn sweeps<S: Store>(label: &str, parent: &Path) -> Result<()> {
    let (directory, barrier) = (tempfile::tempdir_in(parent)?, Barrier::new(NODES));
    let mut reports = std::thread::scope(|scope| {
        let (barrier, path) = (&barrier, |node: usize| directory.path().join(node.to_string()));
        let nodes: Vec<_> = (0..NODES)
            .map(path)
            .map(|path| {
                scope.spawn(move || {
                    on_runtime(sweep_node::<S>(&path, barrier)).expect("the disk works")
                })
            })
            .collect();
        nodes.into_iter().flat_map(|node| node.join()).collect::<Vec<_>>()
    });
    println!("sweeps {label:5} {}", reports.swap_remove(0));
    Ok(())
}

async fn sweep_node<S: Store>(path: &Path, barrier: &Barrier) -> Result<String> {
    let store = S::open(DirectDisk::open(path, Metrics::default())?).await?;
    let (noise, mut report, mut last) = (noise(MAX_BULK_BYTES), String::new(), 0..0);
    let sweep_bytes = NODES as u64 * (0..SHARDS_PER_SWEEP).map(bulk_bytes).sum::<u64>();
    let put = async |number| store.put(number, noise.slice(..bulk_bytes(number) as usize)).await;
    let read = async |number| {
        let len = bulk_bytes(number);
        store.read(number, 0..len / 8192 * 4096).await?;
        store.read(number, len / 8192 * 4096..len).await.map(drop)
    };
    for (phase, count, writes, reads) in PLAN {
        barrier.wait();
        let (started, is_done) = (Instant::now(), Cell::new(false));
        let sweeping = async {
            for _ in 0..count {
                let next = last.end..last.end + if writes { SHARDS_PER_SWEEP } else { 0 };
                try_join!(
                    each(next.clone(), 6, put),
                    each(if reads { last.clone() } else { 0..0 }, 4, read)
                )?;
                if writes {
                    each(std::mem::replace(&mut last, next), 8, async |number| {
                        store.delete(number).await
                    })
                    .await?;
                }
            }
            is_done.set(true);
            Ok(())
        };
        let is_watched = phase == "stencil" && path.ends_with("0");
        let ((), small) = try_join!(sweeping, bystander(&store, is_watched, &is_done))?;
        barrier.wait();
        let moved_bytes = count * sweep_bytes * (u64::from(writes) + u64::from(reads));
        report += &format!(
            "{phase} {:.2} GB/s{small} | ",
            moved_bytes as f64 / 1e9 / started.elapsed().as_secs_f64()
        );
    }
    Ok(report)
}

/// Times small puts and reads beside the bulk.
async fn bystander(store: &impl Store, is_watched: bool, is_done: &Cell<bool>) -> Result<String> {
    if !is_watched {
        return Ok(String::new());
    }
    let (page, mut puts, mut reads) = (noise(4096), Vec::new(), Vec::new());
    for number in (FIRST_TINY..).take_while(|_| !is_done.get()) {
        puts.push(timed(store.put(number, page.clone())).await?);
        reads.push(timed(store.read(number, 0..4096)).await?);
    }
    Ok(format!(" (4 KiB put {}, read {})", spread(puts), spread(reads)))
}

fn heap_bytes() -> usize {
    // SAFETY: it only reads the allocator's own figures.
    let heap = unsafe { libc::mallinfo2() };
    heap.uordblks + heap.hblkhd
}

/// One node takes 100,000 shards of 4 KiB, and is then timed one call at a time.
pub fn tiny<S: Store>(label: &str, parent: &Path) -> Result<()> {
    let directory = tempfile::tempdir_in(parent)?;
    let open = async || S::open(DirectDisk::open(directory.path(), Metrics::default())?).await;
    on_runtime(async {
        let (store, page, all) = (open().await?, noise(4096), FIRST_TINY..FIRST_TINY + TINY_SHARDS);
        let filling =
            timed(each(all.clone(), 64, async |number| store.put(number, page.clone()).await))
                .await?;
        store.put(0, noise(MAX_BULK_BYTES)).await?;
        let (mut puts, mut reads, mut parts) = (Vec::new(), Vec::new(), Vec::new());
        for number in all.end..all.end + 2000 {
            puts.push(timed(store.put(number, page.clone())).await?);
            reads.push(timed(store.read(all.start + draw(number) % TINY_SHARDS, 0..4096)).await?);
            let offset = draw(number) % 512 * 4096;
            parts.push(timed(store.read(0, offset..offset + 4096)).await?);
        }
        drop(store);
        let (heap_before, started) = (heap_bytes(), Instant::now());
        let _reopened = open().await?;
        println!(
            "tiny   {label:5} {:.0} puts/s | put {} | read {} | 4 KiB of bulk {} | reopen {} ms, {} B a shard",
            TINY_SHARDS as f64 / filling.as_secs_f64(),
            spread(puts),
            spread(reads),
            spread(parts),
            started.elapsed().as_millis(),
            heap_bytes().saturating_sub(heap_before) / TINY_SHARDS as usize
        );
        Ok(())
    })
}

fn processor_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The wall time and the processor time of some work.
async fn costed(work: impl Future<Output = Result<()>>) -> Result<(f64, f64)> {
    let before = processor_time();
    let wall = timed(work).await?;
    Ok((wall.as_secs_f64(), (processor_time() - before).as_secs_f64()))
}

/// A large node that has the disk to itself puts 3 GiB in shards of 10 MiB, and reads them back
/// by the block. Then it reads pages at random, alone and in batches.
pub fn alone<S: Store>(label: &str, parent: &Path, at_once: usize) -> Result<()> {
    let directory = tempfile::tempdir_in(parent)?;
    on_runtime(async {
        let store = S::open(DirectDisk::open(directory.path(), Metrics::default())?).await?;
        let (shard, gb) = (noise(LARGE_BYTES), (LARGE_SHARDS * LARGE_BYTES) as f64 / 1e9);
        let read = async |at: u64, len| {
            let start = at % LARGE_BYTES;
            store.read(FIRST_LARGE + at / LARGE_BYTES, start..start + len).await.map(drop)
        };
        print!("alone  {label:5} {at_once:2} at once:");
        let is_done = Cell::new(false);
        let puts = async {
            let put = async |number| store.put(FIRST_LARGE + number, shard.clone()).await;
            costed(each(0..LARGE_SHARDS, at_once, put)).await.inspect(|_| is_done.set(true))
        };
        let ((wall, cpu), small) = try_join!(puts, bystander(&store, true, &is_done))?;
        print!(" put {:.2} GB/s {:.2} s/GB{small} |", gb / wall, cpu / gb);
        let blocks = 0..LARGE_SHARDS * LARGE_BYTES / MIB;
        let (wall, cpu) = costed(each(blocks, at_once, async |n| read(n * MIB, MIB).await)).await?;
        print!(" read {:.2} GB/s {:.2} s/GB |", gb / wall, cpu / gb);
        for (batch, count) in [(1, 2000), (64, 20_000)] {
            let page =
                async |n| read(draw(n) % (LARGE_SHARDS * LARGE_BYTES / 4096) * 4096, 4096).await;
            let (wall, cpu) = costed(each(count..2 * count, batch, page)).await?;
            let [wall_us, cpu_us] = [wall, cpu].map(|seconds| seconds * 1e6 / count as f64);
            print!(" 4 KiB by {batch}: {wall_us:.0} us, {cpu_us:.0} us of processor |");
        }
        println!();
        Ok(())
    })
}
