//! Runs random loop nests on views of a running pool, and checks every answer.
//!
//!     saltpan up --nodes 3 --memory 256MiB
//!     saltpan exec --node 0 -- target/release/examples/nests FIRST_SEED COUNT
//!     saltpan exec --node 0 -- target/release/examples/nests known
//!
//! Nests whose tile touches over 12 MiB of pages are skipped. Each of the others is allowed 2 s plus
//! the pages that it touches, in each pass, at 200 MB/s, and is stopped after three times that. One that
//! takes longer than allowed also shows what plain LRU would fetch, in about a stand-in's room.

#[allow(dead_code, reason = "the trace tests use the rest")]
#[path = "../../saltpan-paging/tests/nests/generator.rs"]
mod generator;
#[path = "../../saltpan-paging/tests/nests/lru.rs"]
mod lru;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use generator::{Body, ITEM_BYTES, Line, Loop, LoopNest, Scale, page_accesses};
use saltpan_client::*;

const SCALE: Scale =
    Scale { array_bytes: 32 << 20..800 << 20, most_accesses: 60_000_000, grain_bytes: ITEM_BYTES };
const MOST_TILE_BYTES: u64 = 12 << 20;
const ROOM_BYTES: u64 = 128 << 20;
const BLOCK_WORDS: u64 = BLOCK_BYTES / ITEM_BYTES;

fn scramble(element: u64) -> u32 {
    (element.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as u32
}

/// A smooth field with 12 bits of noise, which compresses about as real ones do.
fn value(element: u64) -> u32 {
    (element >> 4) as u32 + (scramble(element).wrapping_mul(scramble(!element)) >> 20)
}

fn touched_bytes(nest: &LoopNest, lines: impl Iterator<Item = Line>) -> u64 {
    let pages = nest.shape.iter().product::<u64>() * ITEM_BYTES / 4096 + 1;
    let (mut touched, references) = (vec![[false; 2]; pages as usize], nest.references());
    page_accesses(&references, lines)
        .for_each(|(array, at)| touched[at as usize / 4096][array] = true);
    touched.as_flattened().iter().filter(|&&is| is).count() as u64 * 4096
}

/// What plain LRU would fetch if the threads ran one after another, which is kind to it.
fn lru_bytes(nest: &LoopNest) -> u64 {
    let pages = nest.shape.iter().product::<u64>() * ITEM_BYTES / 4096 + 1;
    let mut lru = lru::Lru::new(2 * pages, ROOM_BYTES / 4096);
    let lines =
        (0..nest.passes).flat_map(|_| 0..nest.threads).flat_map(|thread| nest.lines(thread));
    page_accesses(&nest.references(), lines)
        .for_each(|(array, at)| lru.access((array as u64 * pages + at / 4096) as u32));
    lru.misses * 4096
}

type Purpose = fn(Index) -> Intent;

fn begin(pool: &Pool, ranges: &[(ArrayId, Purpose)]) -> Result<Transaction> {
    let declare = |&(array, intent): &(_, fn(_) -> _)| {
        (Declared { array, intent: intent(Index::default()) }, Hints::default())
    };
    pool.begin(&ranges.iter().map(declare).collect::<Vec<_>>(), BeginOptions::default())
}

/// One thread's part of a pass. Returns how much it has added to the written array's digest.
fn run_thread(
    nest: &LoopNest,
    views: &[View],
    (pass, thread): (u32, u64),
    stop: &AtomicBool,
) -> u32 {
    let (references, mut digest) = (nest.references(), 0u32);
    let word = |array: usize, element: i64| {
        views[array].as_ptr().cast::<u32>().wrapping_offset(element as isize)
    };
    let mut cursors = Vec::new();
    for line in nest.lines(thread).take_while(|_| !stop.load(Ordering::Relaxed)) {
        cursors.clear();
        cursors.extend(references.iter().map(|it| (it.array, it.along(&line))));
        for nth in 0..line.count as i64 {
            let mut sum = pass;
            for &(array, (first, step)) in &cursors {
                let element = first + nth * step;
                // SAFETY: a nest stays within its arrays, and no two threads store to one element.
                let added = unsafe {
                    if array == 1 {
                        word(1, element).write_volatile(sum);
                        if pass as u64 + 1 == nest.passes { sum } else { 0 }
                    } else if nest.body == Body::Update {
                        word(0, element).write_volatile(word(0, element).read_volatile() + 1);
                        1
                    } else {
                        assert_eq!(word(0, element).read_volatile(), value(element as u64));
                        sum = sum.wrapping_add(value(element as u64));
                        0
                    }
                };
                digest = digest.wrapping_add(added.wrapping_mul(scramble(element as u64)));
            }
        }
    }
    digest
}

/// Every word times a weight of its own, summed. It reads by copy calls, which have no pager.
fn digest_of(pool: &Pool, array: ArrayId, elements: u64) -> Result<u32> {
    let (txn, mut digest) = (begin(pool, &[(array, Intent::Read)])?, 0u32);
    for first in (0..elements).step_by(8 * BLOCK_WORDS as usize) {
        let mut bytes = vec![0; ((elements - first).min(8 * BLOCK_WORDS) * ITEM_BYTES) as usize];
        txn.read_into(0, first * ITEM_BYTES, &mut bytes)?;
        for (element, word) in (first..).zip(bytes.as_chunks().0) {
            digest = digest.wrapping_add(u32::from_ne_bytes(*word).wrapping_mul(scramble(element)));
        }
    }
    Ok(digest)
}

fn create(pool: &Pool, name: &str, shape: Vec<u64>) -> Result<ArrayId> {
    let spec = ArraySpec {
        dtype: "<u4".into(),
        item_bytes: ITEM_BYTES,
        ..ArraySpec::of_bytes(name, &shape)
    };
    Ok(pool.create(spec, 0o600)?.id)
}

/// Fills an array, and returns its digest.
fn fill(pool: &Pool, array: ArrayId, elements: u64) -> Result<u32> {
    let (txn, mut digest) = (begin(pool, &[(array, Intent::Write)])?, 0u32);
    for first in (0..elements).step_by(8 * BLOCK_WORDS as usize) {
        let part = first..elements.min(first + 8 * BLOCK_WORDS);
        let bytes: Vec<u8> = part.clone().flat_map(|at| value(at).to_ne_bytes()).collect();
        digest =
            part.fold(digest, |sum, at| sum.wrapping_add(value(at).wrapping_mul(scramble(at))));
        txn.write_from(0, first * ITEM_BYTES, &bytes)?;
    }
    txn.commit().map(|_| digest)
}

/// Returns how long the nest took with its commit, unless it was stopped.
fn run(
    pool: &Pool,
    nest: &LoopNest,
    arrays: &[ArrayId],
    limit: Duration,
) -> Result<Option<Duration>> {
    let elements = nest.shape.iter().product();
    let mut digest = fill(pool, arrays[0], elements)?;
    let intents: &[Purpose] = match nest.body {
        Body::Update => &[Intent::Update],
        _ => &[Intent::Read, Intent::Write],
    };
    digest *= u32::from(arrays.len() == 1);
    let before = pool.account()?;
    let (start, stop) = (Instant::now(), &AtomicBool::new(false));
    let txn =
        begin(pool, &arrays.iter().copied().zip(intents.iter().copied()).collect::<Vec<_>>())?;
    let views = &(0..arrays.len()).map(|range| txn.view(range)).collect::<Result<Vec<_>>>()?;
    for pass in 0..nest.passes as u32 {
        std::thread::scope(|scope| {
            let spawn = |thread| scope.spawn(move || run_thread(nest, views, (pass, thread), stop));
            let threads: Vec<_> = (0..nest.threads).map(spawn).collect();
            while !threads.iter().all(|thread| thread.is_finished()) {
                stop.store(start.elapsed() > limit, Ordering::Relaxed);
                std::thread::sleep(Duration::from_millis(1));
            }
            let added = threads.into_iter().map(|thread| thread.join().expect("a value was wrong"));
            digest = added.fold(digest, u32::wrapping_add);
        });
    }
    let is_finished = !stop.load(Ordering::Relaxed) && txn.commit().map(|_| true)?;
    let (took, after) = (start.elapsed(), pool.account()?);
    let added = |prefix: &str| {
        let counters = after.iter().filter(|(name, _)| name.starts_with(prefix));
        counters.map(|(name, count)| count - before[name]).sum::<u64>()
    };
    print!(
        "{} faults, {:.2} s stalled, {} MiB fetched, {} stored, ",
        added("faults"),
        added("stalled_us") as f64 / 1e6,
        added("hit_") >> 20,
        added("program_written_bytes") >> 20
    );
    if !is_finished {
        return Ok(None);
    }
    if nest.body != Body::Read {
        assert_eq!(
            digest_of(pool, arrays[arrays.len() - 1], elements)?,
            digest,
            "a store was lost"
        );
    }
    Ok(Some(took))
}

/// Loops that were once hundreds of times too slow, and a stencil in tiles of latitudes and without.
fn known_nests() -> Vec<LoopNest> {
    let nest = |shape: [u64; 3],
                counts_and_tiles: [(u64, u64); 3],
                tile_order: [usize; 3],
                halo,
                threads| {
        let to_loop = |(count, tile)| Loop {
            start: halo,
            count,
            step: 1,
            tile,
            backwards: (false, false),
            halo,
        };
        let (loops, body) = (counts_and_tiles.map(to_loop).into(), Body::Copy(vec![0, 1, 2]));
        let (shape, tile_order, point_order) = (shape.into(), tile_order.into(), vec![0, 1, 2]);
        LoopNest {
            shape,
            loops,
            tile_order,
            point_order,
            body,
            passes: 1,
            threads,
            interleaved: false,
            flat: false,
        }
    };
    let transpose = nest([1, 3317, 3317], [(1, 1), (3317, 64), (3317, 64)], [0, 1, 2], 0, 1);
    vec![
        nest([730, 300, 901], [(730, 730), (21, 1), (901, 70)], [0, 1, 2], 0, 1),
        nest([120, 40, 41000], [(120, 120), (40, 3), (6240, 635)], [2, 1, 0], 0, 1),
        LoopNest { body: Body::Copy(vec![0, 2, 1]), passes: 8, ..transpose },
        nest([130, 1026, 1442], [(128, 128), (1024, 16), (1440, 1440)], [0, 1, 2], 1, 8),
        nest([130, 1026, 1442], [(128, 1), (1024, 1024), (1440, 1440)], [0, 1, 2], 1, 8),
    ]
}

fn main() -> Result<()> {
    let number = |nth| std::env::args().nth(nth).and_then(|word| word.parse().ok());
    let (first_seed, count) = (number(1).unwrap_or(0), number(2).unwrap_or(300));
    let nests = (first_seed..).map(|seed| (seed, LoopNest::draw(seed, &SCALE)));
    let fits =
        |(_, nest): &(u64, LoopNest)| touched_bytes(nest, nest.lines_of_tile(0)) <= MOST_TILE_BYTES;
    let (pool, mut slow) = (Pool::connect()?, Vec::new());
    let known = std::env::args().nth(1).is_some_and(|word| word == "known");
    let nests: Vec<_> = if known {
        (0..).zip(known_nests()).filter(|it| number(2).is_none_or(|nth| nth == it.0)).collect()
    } else {
        nests.filter(fits).take(count as usize).collect()
    };
    let count = nests.len();
    for (seed, nest) in nests {
        let touched = touched_bytes(&nest, (0..nest.threads).flat_map(|thread| nest.lines(thread)));
        let allowed = Duration::from_secs_f64(2.0 + (nest.passes * touched) as f64 / 200e6);
        let names = [format!("nests/{seed}/x"), format!("nests/{seed}/y")];
        let declared =
            |shape: Vec<u64>| if nest.flat { vec![shape.iter().product()] } else { shape };
        let arrays = names
            .iter()
            .zip(nest.shapes())
            .map(|(name, shape)| create(&pool, name, declared(shape)));
        let arrays = arrays.collect::<Result<Vec<_>>>()?;
        print!("{seed}: {} MiB touched, ", touched >> 20);
        let took = run(&pool, &nest, &arrays, 3 * allowed);
        if !matches!(took, Ok(Some(took)) if took <= allowed) {
            print!("LRU {} MiB, ", lru_bytes(&nest) >> 20);
            slow.push(seed);
        }
        println!("{took:.2?} of {allowed:.2?}: {nest}");
        for name in names.into_iter().take(arrays.len()) {
            pool.change(CatalogChange::Delete { name })?;
        }
    }
    println!("{} of {count} took longer than allowed: {slow:?}", slow.len());
    Ok(())
}
