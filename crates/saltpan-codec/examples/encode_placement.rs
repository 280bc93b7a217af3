//! What clearing, writing and encoding a block cost, by where they are done. Nothing of the pool is used.
//!
//!     cargo run --release -p saltpan-codec --example encode_placement -- [RANKS]
//!
//! Each rank fills blocks of 1 MiB with a smooth, noisy field. Either it also clears and encodes each
//! block itself, while that is in its cache, or two other threads do, as a pager and a node do.

use std::hint::black_box;
use std::sync::mpsc::channel;
use std::thread;
use std::time::Instant;

use saltpan_codec::{Encoder, FRAME_BYTES, Grain, Learnt};

const BLOCK_WORDS: usize = 1 << 18;
const ROW_WORDS: usize = 256;
const BLOCKS: usize = 1024;
/// About as many as a rank's write view has on a stand-in.
const SLOTS: usize = 8;
/// So much that the frames leave the processor's cache, as those in extents do.
const OUTPUT_BYTES: usize = 16 << 20;

/// Floats near 10 with nine noisy bits.
#[multiversion::multiversion(targets("x86_64+avx2"))]
fn write(block: &mut [f32], number: usize) {
    for (at, word) in block.iter_mut().enumerate() {
        let mixed = ((number * BLOCK_WORDS + at) as u32).wrapping_mul(0x9e37_79b9);
        *word = f32::from_bits(0x4120_0000 | (mixed ^ mixed >> 15).wrapping_mul(0x85eb_ca6b) >> 23);
    }
}

struct Output {
    encoder: Encoder,
    bytes: Vec<u8>,
    end: usize,
}

impl Output {
    fn new() -> Self {
        let grain = Grain { item_bytes: 4, row_bytes: 4 * ROW_WORDS as u64 };
        let encoder = Encoder::new(grain, Learnt::default());
        Self { encoder, bytes: vec![1; OUTPUT_BYTES + FRAME_BYTES], end: 0 }
    }

    fn encode(&mut self, block: &[f32]) {
        for frame in bytemuck::cast_slice::<_, u8>(block).chunks(FRAME_BYTES) {
            let stored = self.encoder.encode(frame).unwrap_or(frame);
            self.bytes[self.end..][..stored.len()].copy_from_slice(stored);
            self.end = (self.end + stored.len()) % OUTPUT_BYTES;
        }
        black_box(&self.bytes);
    }
}

fn on_own_core() {
    let (mut block, mut output) = (vec![0.0; BLOCK_WORDS], Output::new());
    for number in 0..BLOCKS {
        black_box(&mut block).fill(0.0);
        write(black_box(&mut block), number);
        output.encode(&block);
    }
}

fn on_other_cores() {
    let [(free, to_clear), (cleared, to_write), (written, to_encode)] =
        [(); 3].map(|()| channel::<Vec<f32>>());
    (0..SLOTS).for_each(|_| drop(free.send(vec![0.0; BLOCK_WORDS])));
    thread::scope(|scope| {
        scope.spawn(move || {
            for mut block in to_clear.iter().take(BLOCKS) {
                block.fill(0.0);
                let _ = cleared.send(block);
            }
        });
        scope.spawn(move || {
            let mut output = Output::new();
            for block in to_encode {
                output.encode(&block);
                let _ = free.send(block);
            }
        });
        for (number, mut block) in to_write.iter().enumerate() {
            write(&mut block, number);
            let _ = written.send(block);
        }
        drop(written);
    });
}

/// The process's processor time so far, in seconds.
fn cpu_s() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").expect("this is Linux");
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    fields.skip(11).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>() / 100.0
}

fn main() {
    let ranks = std::env::args().nth(1).map_or(16, |it| it.parse().expect("a number of ranks"));
    let gigabytes = (ranks * BLOCKS * BLOCK_WORDS * 4) as f64 / 1e9;
    let ways = [("own core", on_own_core as fn()), ("other cores", on_other_cores)];
    for (name, way) in ways.into_iter().cycle().take(6) {
        let (started, cpu_before) = (Instant::now(), cpu_s());
        thread::scope(|scope| (0..ranks).for_each(|_| drop(scope.spawn(way))));
        let (rate, cost) =
            (gigabytes / started.elapsed().as_secs_f64(), (cpu_s() - cpu_before) / gigabytes);
        println!("{name}: {rate:.1} GB/s, {cost:.2} CPU-s for each GB");
    }
}
