//! Copies in idle peers' memory and on local flash.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use saltpan_proto::local::RangeRef;
use saltpan_proto::{ArrayId, Index, Intent, PAGE_BYTES};

use crate::pool::{CACHE_BLOCKS, MIB, Pool, wait_until};
use crate::program::{Program, SMOOTH, pattern};
use crate::wires::Meddling;

const BLOCKS: u64 = 48;

/// A program on node 0, and its sweep, which says how many blocks came from flash. Node 1 wrote
/// the array, and the other two are idle.
fn start() -> (Pool, Program, impl Fn(&mut Program) -> u64) {
    let pool = Pool::start(4);
    let array = pool.connect(1).filled("a", BLOCKS);
    let mut program = pool.connect(0);
    let range = program.read(array, 30);
    let sweep = move |program: &mut Program| {
        let before = program.flash_blocks();
        program.sweep(range, BLOCKS, 1);
        program.flash_blocks() - before
    };
    (pool, program, sweep)
}

#[test]
fn a_range_that_fits_in_idle_peers_reads_no_flash_after_its_first_sweep() {
    let (_pool, mut program, sweep) = start();
    assert_eq!(sweep(&mut program), BLOCKS);
    assert_eq!([(); 3].map(|()| sweep(&mut program)), [0; 3]);
    assert!(program.metric("hit_peer_memory_bytes") >= 3 * (BLOCKS - CACHE_BLOCKS) * MIB);
}

#[test]
fn a_peer_that_is_gone_or_wrong_costs_only_a_read_from_flash() {
    let (pool, mut program, sweep) = start();
    sweep(&mut program);
    pool.meddle(Meddling { remote_caches_flip_a_bit: true, ..Meddling::default() });
    assert!(sweep(&mut program) >= BLOCKS - CACHE_BLOCKS);
    pool.meddle(Meddling { remote_caches_are_unreachable: true, ..Meddling::default() });
    assert!(sweep(&mut program) >= BLOCKS - CACHE_BLOCKS);
    assert_eq!(program.metric("hit_peer_memory_bytes"), 0);
    pool.meddle(Meddling::default());
    wait_until("the peers to be used again", || sweep(&mut program) == 0);
}

#[test]
fn a_lender_takes_its_memory_back_for_its_own_sweeps() {
    let (pool, mut program, sweep) = start();
    sweep(&mut program);
    let own = program.filled("own", 20);
    let mut server = pool.connect(2);
    let range = server.read(own, 30);
    for _ in 0..3 {
        server.sweep(range, 20, 1);
        sweep(&mut program);
    }
    assert_eq!(server.flash_blocks(), 20);
}

/// Node 0 has written an array that it can only hold compressed, and nobody lends memory.
fn start_smooth() -> (Pool, Program, ArrayId) {
    let pool = Pool::start(2);
    pool.meddle(Meddling { remote_caches_are_unreachable: true, ..Meddling::default() });
    let mut program = pool.connect(0);
    let array = program.create("a", BLOCKS, 0o644);
    program.write(array, BLOCKS, SMOOTH);
    (pool, program, array)
}

#[test]
fn a_range_that_fits_when_compressed_reads_no_flash_after_its_first_sweep() {
    let (pool, _writer, array) = start_smooth();
    let mut program = pool.connect(1);
    let range = program.read(array, 30);
    (0..4).for_each(|_| program.sweep(range, BLOCKS, SMOOTH));
    assert_eq!(program.flash_blocks(), BLOCKS);
    assert!(pool.counter(1, "cache_expanded_bytes") >= 3 * (BLOCKS - CACHE_BLOCKS) * MIB);
    assert!(pool.counter(1, "cache_bytes") <= CACHE_BLOCKS * MIB);
}

#[test]
fn what_was_written_is_kept_compressed_and_never_stands_for_later_bytes() {
    let (_pool, mut program, array) = start_smooth();
    for seed in SMOOTH..SMOOTH + 3 {
        let range = program.read(array, 1);
        program.sweep(range, BLOCKS, seed);
        program.commit(range).unwrap();
        let range = program.begin(array, Intent::Update(Index::default())).unwrap();
        assert!(program.load(range, 0, 5 * MIB..6 * MIB).unwrap() == pattern(seed, 5));
        program.commit(range).unwrap();
        program.write(array, BLOCKS, seed + 1);
    }
    assert!(program.flash_blocks() < 3 * (BLOCKS - CACHE_BLOCKS) / 2);
}

#[test]
fn of_two_stores_to_a_block_that_are_sent_together_the_cache_has_the_later() {
    let (_pool, mut program, array) = start_smooth();
    let range = program.begin(array, Intent::Write(Index::default())).unwrap();
    for block in 0..BLOCKS {
        let stores = [1, 2].map(|nth| program.send_store(range, SMOOTH + nth, block, nth as u32));
        stores.into_iter().for_each(|store| drop(program.answer(store).unwrap()));
    }
    program.commit(range).unwrap();
    let range = program.read(array, 1);
    program.sweep(range, BLOCKS, SMOOTH + 2);
}

/// A slow network with no lenders. Three nodes would each hold every byte, so there are five.
fn start_striped(flash_cache_blocks: u64) -> (Pool, Program, ArrayId) {
    let pool = Pool::with_flash_cache(5, flash_cache_blocks * MIB);
    let array = pool.connect(1).filled("a", BLOCKS);
    let read_delay = Duration::from_millis(100);
    pool.meddle(Meddling {
        read_delay,
        remote_caches_are_unreachable: true,
        ..Meddling::default()
    });
    // A small cache, so that most remote blocks have nowhere else to be.
    pool.use_up_memory(0);
    let program = pool.connect(0);
    (pool, program, array)
}

/// Sweeps, and says how many blocks came over the network.
fn remote_blocks(program: &mut Program, range: RangeRef) -> u64 {
    let before = program.metric("hit_peer_flash_bytes");
    program.sweep(range, BLOCKS, 1);
    (program.metric("hit_peer_flash_bytes") - before) / MIB
}

#[test]
fn over_a_slow_network_remote_blocks_are_copied_to_flash_and_checked_when_read() {
    let (pool, mut program, array) = start_striped(BLOCKS);
    let range = program.read(array, 1000);
    assert!(remote_blocks(&mut program, range) > BLOCKS / 4);
    wait_until("no remote reads", || remote_blocks(&mut program, range) == 0);

    assert!(program.metric("hit_flash_cache_bytes") > BLOCKS / 4 * MIB);

    for path in pool.shard_files(0) {
        let file = File::options().write(true).open(path).unwrap();
        let places = (MIB..file.metadata().unwrap().len()).step_by(MIB as usize / 4);
        places.for_each(|at| file.write_all_at(b"rot", at + 999).unwrap());
        file.sync_all().unwrap();
    }
    // One sweep makes no copies. Otherwise, rebuilding a rotten shard of the node's own would copy the
    // stripe's other shards anew, and the next block could rightly come from there.
    let range = program.read(array, 1);
    let cached = program.metric("hit_flash_cache_bytes");
    assert!(remote_blocks(&mut program, range) > BLOCKS / 4);
    assert_eq!(program.metric("hit_flash_cache_bytes"), cached);
}

/// A hash of each page that has been written in node 0's files of shards, after their tables.
fn pages_on_flash(pool: &Pool) -> Vec<u64> {
    let pages_of = |path| {
        // An empty file may have been removed meanwhile.
        let file = std::fs::read(path).unwrap_or_default();
        let pages = file.chunks(PAGE_BYTES as usize).skip((MIB / PAGE_BYTES) as usize);
        let written = pages.filter(|&page| page != [0; PAGE_BYTES as usize]);
        Vec::from_iter(written.map(xxhash_rust::xxh3::xxh3_64))
    };
    pool.shard_files(0).flat_map(pages_of).collect()
}

#[test]
fn copies_on_flash_need_several_more_sweeps_and_keep_to_their_bound() {
    /// Each copy has a page of checksums.
    const BOUND_BYTES: u64 = 4 * (MIB + PAGE_BYTES);
    let (pool, mut program, array) = start_striped(4);
    let own_pages = BTreeSet::from_iter(pages_on_flash(&pool));
    let copies_bytes = || {
        let pages = pages_on_flash(&pool).into_iter().filter(|page| !own_pages.contains(page));
        pages.count() as u64 * PAGE_BYTES
    };
    let counted_bytes = || pool.counter(0, "flash_cache_bytes");
    let range = program.read(array, 2);
    remote_blocks(&mut program, range);
    assert_eq!((copies_bytes(), counted_bytes()), (0, 0));
    let range = program.read(array, 1000);
    wait_until("copies", || {
        remote_blocks(&mut program, range) > 0 && copies_bytes() >= BOUND_BYTES
    });
    remote_blocks(&mut program, range);
    assert_eq!((copies_bytes(), counted_bytes()), (BOUND_BYTES, 4 * MIB));
}

#[test]
fn a_cold_block_takes_one_request_and_only_a_crowd_is_referred_to_earlier_readers() {
    const NODES: usize = 8;
    const BLOCKS: u64 = 12;
    let pool = Pool::start(NODES as u32);
    let array = pool.connect(0).filled("a", BLOCKS);
    let total = |name| (0..NODES).map(|node| pool.counter(node, name)).sum::<u64>();
    let mut programs: Vec<_> = (1..NODES).map(|node| pool.connect(node)).collect();
    for (nth, program) in programs.iter_mut().enumerate() {
        let range = program.read(array, 1);
        program.sweep(range, BLOCKS, 1);
        if nth == 0 {
            assert!((1..=BLOCKS).contains(&total("read_requests_sent")));
            assert_eq!(pool.cache_calls(), 0);
        }
    }
    assert!(total("hit_peer_memory_bytes") >= BLOCKS * MIB);
    assert!(total("shards_served_bytes") <= 4 * BLOCKS * MIB);
}

#[test]
fn peers_are_lent_blocks_as_they_are_stored() {
    let pool = Pool::start(2);
    let mut writer = pool.connect(1);
    let array = writer.create("a", BLOCKS, 0o644);
    writer.write(array, BLOCKS, SMOOTH);
    drop(writer);
    let mut program = pool.connect(0);
    // Its own cache has no room even for compressed blocks.
    pool.use_up_memory(0);
    let range = program.read(array, 30);
    wait_until("no reads from flash", || {
        let before = program.flash_blocks();
        program.sweep(range, BLOCKS, SMOOTH);
        program.flash_blocks() == before
    });
    // Uncompressed, the peer could not hold them all.
    assert!(program.metric("hit_peer_memory_bytes") > CACHE_BLOCKS * MIB);
}
