//! What is fetched, and what is not fetched again.

use std::os::unix::fs::MetadataExt;

use saltpan_proto::local::{Call, Reply, ToNode};
use saltpan_proto::{Axis, Index, Intent};

use crate::pool::{CACHE_BLOCKS, MIB, Pool, wait_until};
use crate::program::{Program, SMOOTH, WINDOW, bytes, pattern};

#[test]
fn sweeps_keep_a_fixed_part_and_waste_no_prefetch() {
    const SWEEPS: u64 = 6;
    let pool = Pool::start(1);
    let blocks = 2 * CACHE_BLOCKS;
    let array = pool.connect(0).filled("a", blocks);
    let mut program = pool.connect(0);
    // Two blocks are kept free for this connection, and for half a second one more for the writer's.
    let is_whole = || pool.counter(0, "cache_capacity_bytes") == (CACHE_BLOCKS - 2) * MIB;
    wait_until("the cache to have its size", is_whole);
    let range = program.read(array, SWEEPS as u32);
    program.sweep(range, blocks, 1);
    let first = program.flash_blocks();
    (1..SWEEPS).for_each(|_| program.sweep(range, blocks, 1));
    let (later, least) = (program.flash_blocks() - first, (SWEEPS - 1) * (blocks - CACHE_BLOCKS));
    assert!(later >= least - WINDOW && later * 10 <= least * 11, "{later} for {least}");
    assert!(program.metric("prefetched_blocks") > later * 9 / 10);
    assert_eq!(program.metric("prefetch_wasted_blocks"), 0);
}

#[test]
fn a_prefetch_that_is_evicted_unused_is_counted() {
    let pool = Pool::start(2);
    let (mut program, mut writer) = (pool.connect(0), pool.connect(1));
    let (unread, swept) = (writer.filled("a", 4), writer.filled("b", 2 * CACHE_BLOCKS));
    let sweeping = program.read(swept, 9);
    program.sweep(sweeping, 2 * CACHE_BLOCKS, 1);
    let range = program.read(unread, 1);
    let answer = program.call(Call::Pin { range, block: 0, ahead: true });
    let Ok(Reply::Pinned { slot }) = answer else { panic!("{answer:?}") };
    program.tell(&ToNode::UnpinUnused { slots: vec![slot] });
    program.sweep(sweeping, 2 * CACHE_BLOCKS, 1);
    assert_eq!(program.metric("prefetch_wasted_blocks"), 1);
    assert_eq!(pool.counter(0, "prefetch_wasted_blocks"), 1);
}

#[test]
fn a_job_finds_in_memory_what_its_last_sweep_wrote() {
    const BLOCKS: u64 = 2 * CACHE_BLOCKS;
    let pool = Pool::start(1);
    let mut program = pool.connect(0);
    let arrays = [program.filled("even", BLOCKS), program.create("odd", BLOCKS, 0o600)];
    for sweep in 1..5 {
        let before = program.flash_blocks();
        let from = program.read(arrays[1 - sweep % 2], 1);
        let to = program.begin(arrays[sweep % 2], Intent::Write(Index::default())).unwrap();
        for block in 0..BLOCKS {
            let slot = program.pin(from, block);
            assert!(program.slot(slot) == pattern(sweep as u64, block));
            program.tell(&ToNode::Unpin { slots: vec![slot] });
            let stored = program.send_store(to, sweep as u64 + 1, block, 0);
            program.answer(stored).unwrap();
        }
        program.commit(from).unwrap();
        program.commit(to).unwrap();
        let hits = BLOCKS - (program.flash_blocks() - before);
        assert!(hits >= CACHE_BLOCKS - 4, "{hits} hits in sweep {sweep}");
    }
}

#[test]
fn a_strided_range_is_taken_from_the_cached_blocks_of_its_own_version() {
    // Whole blocks, and then so many that they are kept compressed.
    for (seed, blocks) in [(1, 12), (SMOOTH, CACHE_BLOCKS * 3 / 2)] {
        let pool = Pool::start(2);
        let (mut program, mut other) = (pool.connect(0), pool.connect(1));
        let array = program.create("a", blocks, 0o600);
        program.write(array, blocks, seed);
        let mut all = Vec::from_iter((0..blocks).flat_map(|block| pattern(seed, block)));
        let mut fetched_bytes = |step: usize, all: &[u8]| {
            let before = pool.counter(0, "flash_read_bytes") + pool.counter(1, "flash_read_bytes");
            let index = Index(vec![Axis::Slice { start: Some(5), stop: None, step: step as u64 }]);
            let range = program.begin(array, Intent::Read(index)).unwrap();
            let expected = Vec::from_iter(all[5..].iter().copied().step_by(step));
            assert!(program.load(range, 0, 0..expected.len() as u64).unwrap() == expected);
            pool.counter(0, "flash_read_bytes") + pool.counter(1, "flash_read_bytes") - before
        };
        for step in [3 * blocks as usize + 1, 70_001] {
            assert_eq!(fetched_bytes(step, &all), 0);
        }
        // The cache still has the old version of a block that another node overwrites in part.
        let range = other.begin(array, Intent::Write(bytes(MIB / 2..3 * MIB))).unwrap();
        other.call(Call::Clear { range }).unwrap();
        other.commit(range).unwrap();
        all[MIB as usize / 2..3 * MIB as usize].fill(0);
        assert_eq!(fetched_bytes(1001, &all), 0);
        other.write(array, 1, seed + 1);
        all[..MIB as usize].copy_from_slice(&pattern(seed + 1, 0));
        assert!((1..2 * MIB).contains(&fetched_bytes(1001, &all)));
    }
}

#[test]
fn hazard_1_a_rewritten_block_takes_its_old_slot_unless_that_may_still_be_read() {
    const BLOCKS: u64 = 8;
    let pool = Pool::start(1);
    let mut program = pool.connect(0);
    let array = program.filled("a", BLOCKS);
    let cached_blocks = |program: &Program| program.cache.metadata().unwrap().blocks() * 512 / MIB;
    program.write(array, BLOCKS, 2);
    assert_eq!(cached_blocks(&program), BLOCKS);

    let old = program.read(array, 1);
    let slot = program.pin(old, 0);
    program.write(array, BLOCKS, 3);
    assert!(program.slot(slot) == pattern(2, 0));
    program.sweep(old, BLOCKS, 2);
    let new = program.read(array, 1);
    program.sweep(new, BLOCKS, 3);
    assert_eq!((program.flash_blocks(), cached_blocks(&program)), (0, 2 * BLOCKS));

    // A slot can stay mapped after its range has gone.
    let slot = program.pin(new, 1);
    [old, new].into_iter().for_each(|range| program.tell(&ToNode::Forget { txn: range.txn }));
    program.write(array, BLOCKS, 4);
    assert!(program.slot(slot) == pattern(3, 1));
}

#[test]
fn concurrent_borrows_of_one_block_share_one_fetch() {
    let pool = Pool::start(2);
    let array = pool.connect(1).filled("a", 1);
    let mut programs = [(); 8].map(|()| pool.connect(0));
    let ranges = programs.each_mut().map(|program| program.read(array, 1));
    let asked: Vec<_> = (programs.iter_mut().zip(ranges))
        .map(|(program, range)| program.send(Call::Pin { range, block: 0, ahead: false }))
        .collect();
    for (program, id) in programs.iter_mut().zip(asked) {
        assert_eq!(program.answer(id), Ok(Reply::Pinned { slot: 0 }));
    }
    assert_eq!(programs.iter_mut().map(|program| program.flash_blocks()).sum::<u64>(), 1);
}

#[test]
fn a_small_read_fetches_only_its_bytes_takes_only_its_pages_and_is_cached() {
    let pool = Pool::start(2);
    let array = pool.connect(1).filled("a", 2);
    let mut program = pool.connect(0);
    for _ in 0..2 {
        let range = program.begin(array, Intent::Read(bytes(MIB + 4000..MIB + 4200))).unwrap();
        assert_eq!(program.load(range, 4000, 0..200).unwrap(), pattern(1, 1)[4000..4200]);
    }
    assert_eq!(program.metric("hit_local_flash_bytes"), 200);
    assert_eq!(program.metric("hit_memory_bytes"), 200);
    // The bytes are in the node's own memory, which no program can map.
    assert_eq!(program.cache.metadata().unwrap().blocks(), 0);
    wait_until("the cache to be measured", || pool.counter(0, "cache_bytes") == 4096);
}

#[test]
fn a_small_read_uses_a_cached_whole_block_only_while_its_own_bytes_are_unchanged() {
    let pool = Pool::start(2);
    let (mut program, mut writer) = (pool.connect(0), pool.connect(1));
    let array = writer.filled("a", 1);
    let range = program.read(array, 1);
    program.sweep(range, 1, 1);

    let range = writer.begin(array, Intent::Write(bytes(100..200))).unwrap();
    writer.call(Call::Clear { range }).unwrap();
    writer.commit(range).unwrap();

    let range = program.read(array, 1);
    assert_eq!(program.load(range, 0, 200..300).unwrap(), pattern(1, 0)[200..300]);
    assert_eq!(program.metric("hit_memory_bytes"), 100);
    let straddling = program.load(range, 0, 199..300).unwrap();
    assert_eq!(straddling, [&[0], &pattern(1, 0)[200..300]].concat());
    assert_eq!(program.metric("hit_memory_bytes"), 100);
}

#[test]
fn a_small_read_of_compressed_bytes_fetches_one_frame_and_its_neighbours_then_hit() {
    let pool = Pool::start(2);
    let mut writer = pool.connect(1);
    let array = writer.create("a", 2, 0o644);
    writer.write(array, 2, SMOOTH);
    let mut program = pool.connect(0);
    let range = program.read(array, 1);
    let mut load = |at: u64| {
        let before = pool.counter(0, "flash_read_bytes");
        let loaded = program.load(range, 0, MIB + at..MIB + at + 4096).unwrap();
        assert!(loaded == pattern(SMOOTH, 1)[at as usize..][..4096]);
        pool.counter(0, "flash_read_bytes") - before
    };
    load(0); // This also fetches the extent's index.
    assert!((1..=64 << 10).contains(&load(5 << 16)));
    assert_eq!([load((5 << 16) + 4096), load((6 << 16) - 4096)], [0, 0]);
}

#[test]
fn a_strip_of_every_block_takes_one_request_for_each_holder_and_only_its_own_bytes() {
    const BLOCKS: u64 = 60;
    const HOLDERS: usize = 5;
    let pool = Pool::start(HOLDERS as u32);
    let (mut writer, mut program) = (pool.connect(1), pool.connect(0));
    let counts = || {
        let flash_bytes = (0..HOLDERS).map(|node| pool.counter(node, "flash_read_bytes")).sum();
        [
            pool.counter(0, "read_requests_sent"),
            pool.counter(0, "read_requested_bytes"),
            flash_bytes,
        ]
    };
    for (name, seed, most_run_bytes) in [("noise", 1, 4096), ("smooth", SMOOTH, 32 << 10)] {
        let array = writer.create(name, BLOCKS, 0o644);
        writer.write(array, BLOCKS, seed);
        let range = program.read(array, 1);
        let mut strip = |at: u64| {
            let before = counts();
            let runs = (0..BLOCKS).map(|block| block * MIB + at..block * MIB + at + 4096);
            let gathered = program.gather(range, &Vec::from_iter(runs)).unwrap();
            for (block, run) in (0..).zip(gathered.chunks(4096)) {
                assert!(run == &pattern(seed, block)[at as usize..][..4096]);
            }
            let after = counts();
            [0, 1, 2].map(|count| after[count] - before[count])
        };
        strip(0); // This also fetches indexes and checksums.
        // Each is of bytes that are not cached.
        let costs: Vec<_> = (1..16).map(|frame| strip(frame << 16)).collect();
        let most_bytes = BLOCKS * most_run_bytes;
        let is_cheap = |&[requests, requested_bytes, _]: &[u64; 3]| {
            (1..HOLDERS as u64).contains(&requests) && (1..=most_bytes).contains(&requested_bytes)
        };
        assert!(costs.iter().all(is_cheap), "{name}: {costs:?}");
        // Holders read no more than they are asked for. Their counts include maintenance, which can only add.
        let least_flash_bytes = costs.iter().map(|&[.., flash_bytes]| flash_bytes).min().unwrap();
        assert!(least_flash_bytes <= most_bytes, "{name}: {costs:?}");
        let hit_bytes = program.metric("hit_memory_bytes");
        program
            .gather(range, &[0, MIB].map(|block| block + (15 << 16)..block + (15 << 16) + 4096))
            .unwrap();
        assert_eq!(program.metric("hit_memory_bytes"), hit_bytes + 2 * 4096);
    }
    assert_eq!(program.cache.metadata().unwrap().blocks(), 0);
}

#[test]
fn pinning_what_is_cached_fetches_nothing_and_stops_at_the_misses() {
    let pool = Pool::start(2);
    let (mut program, mut writer) = (pool.connect(0), pool.connect(1));
    let range = program.read(writer.filled("a", 8), 1);
    let slots = [1, 2].map(|block| match program.call(Call::Pin { range, block, ahead: false }) {
        Ok(Reply::Pinned { slot }) => Some(slot),
        other => panic!("{other:?}"),
    });
    let fetched = program.flash_blocks();
    let expected = Reply::PinnedRun(vec![None, slots[0], slots[1], None, None]);
    assert_eq!(program.call(Call::PinCached { range, blocks: 0..8 }), Ok(expected));
    assert_eq!(program.flash_blocks(), fetched);
}
