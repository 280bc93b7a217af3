//! Random writes and reads of every shape, on nodes whose caches are far too small, against a plain
//! copy of the array. Whichever cache or tier answers, the bytes must be those of the reader's version.
#![allow(clippy::unwrap_used, reason = "helpers of tests")]

use std::ops::Range;
use std::os::unix::fs::FileExt;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use saltpan_proto::local::{Call, RangeRef, ToNode};
use saltpan_proto::{ArrayId, Intent};

use crate::pool::{MIB, Pool};
use crate::program::{Program, SMOOTH, bytes, pattern};

const BLOCKS: u64 = 40;
const STEPS: u64 = 150;

/// An open range, and the bytes that it must show.
struct View {
    range: RangeRef,
    /// Where it starts in the array.
    start: u64,
    expected: Vec<u8>,
}

impl View {
    /// The packed offsets of each of its blocks.
    fn blocks(&self) -> Vec<Range<u64>> {
        let (lead, len) = (self.start % MIB, self.expected.len() as u64);
        let at = |block: u64| (block * MIB).saturating_sub(lead).min(len);
        (0..(lead + len).div_ceil(MIB)).map(|block| at(block)..at(block + 1)).collect()
    }

    fn expected(&self, packed: &Range<u64>) -> &[u8] {
        &self.expected[packed.start as usize..packed.end as usize]
    }

    fn check_by_borrowing(&self, program: &mut Program) {
        for (block, packed) in (0..).zip(self.blocks()) {
            let slot = program.pin(self.range, block);
            let lead = ((self.start + packed.start) % MIB) as usize;
            assert!(program.slot(slot)[lead..].starts_with(self.expected(&packed)), "{packed:?}");
            program.tell(&ToNode::Unpin { slots: vec![slot] });
        }
    }

    fn check_by_loading(&self, program: &mut Program, rng: &mut StdRng) {
        for block in self.blocks() {
            let packed = part_of(block, rng);
            let loaded = program.load(self.range, self.start, packed.clone()).unwrap();
            assert!(loaded == self.expected(&packed), "{packed:?}");
        }
        // Two thin runs of each block, often in one frame.
        let runs_in = |block: Range<u64>| {
            let start = rng.random_range(block.clone());
            [0..5000, 9000..20_000].map(|run| start + run.start..block.end.min(start + run.end))
        };
        let runs = self.blocks().into_iter().flat_map(runs_in).filter(|run| !run.is_empty());
        let runs: Vec<_> = runs.collect();
        let expected: Vec<_> = runs.iter().map(|run| self.expected(run)).collect();
        assert!(program.gather(self.range, &runs).unwrap() == expected.concat(), "{runs:?}");
    }
}

/// All of `whole`, a few bytes of it, or anything between.
fn part_of(whole: Range<u64>, rng: &mut StdRng) -> Range<u64> {
    let start = rng.random_range(whole.clone());
    match rng.random_range(0..3) {
        0 => whole,
        1 => start..whole.end.min(start + rng.random_range(1..70_000)),
        _ => start..rng.random_range(start..whole.end) + 1,
    }
}

fn begin(
    program: &mut Program,
    array: ArrayId,
    model: &[u8],
    at: Range<u64>,
    writes: bool,
) -> View {
    let intent = if writes { Intent::Update } else { Intent::Read }(bytes(at.clone()));
    let (begin, range) = program.plan_begin(array, intent, if writes { 1 } else { 30 });
    program.call(begin).unwrap();
    View { range, start: at.start, expected: model[at.start as usize..at.end as usize].to_vec() }
}

/// Stores noise, smooth bytes or a mix in most of a view's blocks, and reads some of them back.
fn scribble(view: &mut View, program: &mut Program, step: u64, rng: &mut StdRng) {
    let smooth_bytes = [0, MIB / 3, MIB, MIB][rng.random_range(0..4)] as usize;
    let is_whole = rng.random_bool(0.5);
    for (number, block) in (0..).zip(view.blocks()) {
        let mut slot = pattern(SMOOTH + step, number);
        slot[smooth_bytes..].copy_from_slice(&pattern(step, number)[smooth_bytes..]);
        program.workspace.write_all_at(&slot, 0).unwrap();
        let run = if is_whole { block } else { part_of(block, rng) };
        let expected = &mut view.expected[run.start as usize..run.end as usize];
        expected
            .copy_from_slice(&slot[((view.start + run.start) % MIB) as usize..][..expected.len()]);
        program.call(Call::Store { range: view.range, packed: vec![run], slot: 0 }).unwrap();
    }
    view.check_by_loading(program, rng);
}

#[test]
fn every_cache_and_tier_gives_the_bytes_of_the_readers_version() {
    let (pool, rng) = (Pool::with_flash_cache(5, 8 * MIB), &mut StdRng::seed_from_u64(1));
    let mut programs = [0, 1, 2].map(|node| pool.connect(node));
    let array = programs[0].create("a", BLOCKS, 0o644);
    programs[0].write(array, BLOCKS, SMOOTH);
    let mut model: Vec<u8> = (0..BLOCKS).flat_map(|block| pattern(SMOOTH, block)).collect();
    let mut readers: [Option<View>; 3] = Default::default();
    for step in 1..=STEPS {
        let (node, span) = (rng.random_range(0..3), part_of(0..BLOCKS * MIB, rng));
        let (program, reader) = (&mut programs[node], &mut readers[node]);
        match (rng.random_range(0..8), reader.as_ref()) {
            (0, _) => {
                let mut view = begin(program, array, &model, span.clone(), true);
                scribble(&mut view, program, step, rng);
                if rng.random_bool(0.8) {
                    program.commit(view.range).unwrap();
                    model[span.start as usize..span.end as usize].copy_from_slice(&view.expected);
                } else {
                    program.tell(&ToNode::Forget { txn: view.range.txn });
                }
            }
            (1..=2, _) | (_, None) => {
                let old = reader.replace(begin(program, array, &model, span, false));
                old.into_iter()
                    .for_each(|old| program.tell(&ToNode::Forget { txn: old.range.txn }));
            }
            (3..=5, Some(view)) => view.check_by_borrowing(program),
            (_, Some(view)) => view.check_by_loading(program, rng),
        }
    }
    for metric in ["cache_expanded_bytes", "hit_peer_memory_bytes", "hit_peer_flash_bytes"] {
        assert!((0..3).any(|node| pool.counter(node, metric) > 0), "nothing counted as {metric}");
    }
}
