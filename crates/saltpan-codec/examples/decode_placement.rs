//! What a sweep of compressed data costs at the least, by where it is decoded. No pool takes part.
//!
//! Usage: decode_placement [RANKS]
//!
//! Each rank sums 128 MiB of floats again and again. See journal/passing-blocks.md.
#![allow(clippy::expect_used, reason = "a study stops at its first failure")]

use std::sync::mpsc::sync_channel;
use std::time::Instant;

use bytemuck::{cast_slice, cast_slice_mut};
use saltpan_codec::{Decoder, Encoder, FRAME_BYTES, Grain, Learnt};

const VALUES: usize = 32 << 20;
const FRAME_VALUES: usize = FRAME_BYTES / 4;
const MIB_VALUES: usize = 1 << 18;
const SWEEPS: usize = 8;

struct Rank {
    plain: Vec<f32>,
    frames: Vec<u8>,
    sum: u32,
}

impl Rank {
    fn new(seed: u32) -> Self {
        let value = |at: u32| {
            let noise =
                (at ^ seed).wrapping_mul(0x9e37_79b1).rotate_left(15).wrapping_mul(0x85eb_ca6b);
            20.0 - (at % 256) as f32 / 64.0 + (noise >> 24) as f32 * 1e-6
        };
        let plain = Vec::from_iter((0..VALUES as u32).map(value));
        let mut encoder = Encoder::new(Grain { item_bytes: 4, row_bytes: 1024 }, Learnt::default());
        let mut frames = Vec::new();
        for frame in plain.chunks(FRAME_VALUES) {
            frames.extend_from_slice(encoder.encode(cast_slice(frame)).expect("it shrinks"));
        }
        Self { sum: add(0, &plain), plain, frames }
    }

    /// On the rank's own thread, into one window.
    fn sweep_here(&self, window_values: usize) {
        let (mut decoder, mut window) = (Decoder::default(), vec![0.0; window_values]);
        for _ in 0..SWEEPS {
            let (mut rest, mut sum) = (&self.frames[..], 0);
            while !rest.is_empty() {
                decode(&mut decoder, &mut rest, &mut window);
                sum = add(sum, &window);
            }
            assert_eq!(sum, self.sum);
        }
    }

    /// On another thread, into some windows of 2 MiB in turn.
    fn sweep_apart(&self, windows: usize) {
        let ((to_rank, decoded), (to_decoder, free)) =
            (sync_channel(windows), sync_channel(windows));
        (0..windows).for_each(|_| drop(to_decoder.send(vec![0.0; 2 * MIB_VALUES])));
        std::thread::scope(|scope| {
            scope.spawn(move || {
                let mut decoder = Decoder::default();
                for mut rest in [&self.frames[..]; SWEEPS] {
                    while !rest.is_empty() {
                        let mut window = free.recv().expect("the rank gives it back");
                        decode(&mut decoder, &mut rest, &mut window);
                        to_rank.send(window).expect("the rank waits for it");
                    }
                }
            });
            for _ in 0..SWEEPS {
                let sum = decoded.iter().take(VALUES / MIB_VALUES / 2).fold(0, |sum, window| {
                    let sum = add(sum, &window);
                    drop(to_decoder.send(window));
                    sum
                });
                assert_eq!(sum, self.sum);
            }
        });
    }
}

fn add(sum: u32, values: &[f32]) -> u32 {
    std::hint::black_box(values).iter().fold(sum, |sum, it| sum.wrapping_add(it.to_bits()))
}

fn decode(decoder: &mut Decoder, rest: &mut &[u8], window: &mut [f32]) {
    for frame in window.chunks_mut(FRAME_VALUES) {
        decoder.decode(rest, cast_slice_mut(frame)).expect("it decodes");
    }
}

fn main() {
    let count = std::env::args().nth(1).map_or(16, |it| it.parse().expect("a number of ranks"));
    let ranks = Vec::from_iter((0..count).map(Rank::new));
    let time = |name: &str, sweep: &(dyn Fn(&Rank) + Sync)| {
        let once = |_| {
            let started = Instant::now();
            std::thread::scope(|all| {
                ranks.iter().for_each(|it| drop(all.spawn(move || sweep(it))))
            });
            started.elapsed().as_secs_f64() * 1e6 / (SWEEPS * VALUES / MIB_VALUES) as f64
        };
        println!("{name:<34}{:.0?} us for each MiB of a rank", [0; 3].map(once));
    };
    println!("{:.2}x smaller", (4 * VALUES) as f64 / ranks[0].frames.len() as f64);
    time("plain memory", &|it| (0..SWEEPS).for_each(|_| assert_eq!(add(0, &it.plain), it.sum)));
    time("own thread, frame by frame", &|it| it.sweep_here(FRAME_VALUES));
    time("own thread, 2 MiB", &|it| it.sweep_here(2 * MIB_VALUES));
    time("another thread, 3 x 2 MiB", &|it| it.sweep_apart(3));
    time("another thread, 32 x 2 MiB", &|it| it.sweep_apart(32));
}
