//! Blocks that are cached compressed, and decoded only while a program maps them.

use std::collections::{BTreeSet, VecDeque};

use saltpan_proto::local::{Call, Need, RangeRef, Reply, ToNode};
use saltpan_proto::{ArrayId, Result};

use crate::pool::{CACHE_BLOCKS, MIB, Pool, wait_until};
use crate::program::{Program, SMOOTH, pattern};
use crate::wires::Meddling;

const BLOCKS: u64 = 40;
const AHEAD: u64 = 4;

/// Node 0 has written an array of this seed that no cache can hold decoded, and nobody lends memory.
fn start(seed: u64) -> (Pool, ArrayId) {
    let pool = Pool::start(2);
    pool.meddle(Meddling { remote_caches_are_unreachable: true, ..Meddling::default() });
    let mut writer = pool.connect(0);
    let array = writer.create("a", BLOCKS, 0o644);
    writer.write(array, BLOCKS, seed);
    (pool, array)
}

fn send(program: &mut Program, range: RangeRef, block: u64, need: Need) -> u64 {
    program.send(Call::PinPassing { range, block, need })
}

fn slot_of(answer: Result<Reply>) -> u32 {
    let Ok(Reply::Pinned { slot }) = answer else { panic!("{answer:?}") };
    slot
}

/// One checked pass, as a flat view makes it. Returns the slots that it was given.
fn sweep(program: &mut Program, range: RangeRef, seed: u64) -> BTreeSet<u32> {
    let (mut asked, mut slots) = (VecDeque::new(), BTreeSet::new());
    for block in 0..BLOCKS {
        for next in block + asked.len() as u64..BLOCKS.min(block + AHEAD) {
            asked.push_back(send(program, range, next, Need::Later));
        }
        let id = asked.pop_front().expect("just asked");
        program.tell(&ToNode::Cancel { id });
        let mut answer = program.answer(id);
        if answer == Ok(Reply::Declined) {
            answer = program.call(Call::PinPassing { range, block, need: Need::Now });
        }
        let slot = slot_of(answer);
        assert!(program.slot(slot) == pattern(seed, block), "block {block} is wrong");
        program.tell(&ToNode::Unpin { slots: vec![slot] });
        slots.insert(slot);
    }
    slots
}

#[test]
fn sweeps_go_round_a_few_slots_and_read_flash_once_if_the_frames_fit() {
    let (pool, array) = start(SMOOTH);
    let mut program = pool.connect(1);
    let range = program.read(array, 30);
    for _ in 0..3 {
        let slots = sweep(&mut program, range, SMOOTH);
        assert!(slots.len() as u64 <= 3 * AHEAD, "{slots:?}");
    }
    assert_eq!(program.flash_blocks(), BLOCKS);
}

#[test]
fn blocks_that_do_not_shrink_stay_in_the_cache_as_they_are() {
    let (pool, array) = start(1);
    let mut program = pool.connect(1);
    let range = program.read(array, 30);
    (0..3).for_each(|_| drop(sweep(&mut program, range, 1)));
    assert!(program.flash_blocks() <= 3 * BLOCKS - CACHE_BLOCKS);
}

#[test]
fn a_block_that_is_never_hastened_comes_all_the_same_and_other_readers_share_its_one_fetch() {
    let (pool, array) = start(SMOOTH);
    let (mut idle, mut eager) = (pool.connect(1), pool.connect(1));
    let ranges = [idle.read(array, 1), eager.read(array, 1)];
    let postponed = send(&mut idle, ranges[0], 7, Need::Later);
    let slot = eager.pin(ranges[1], 7);
    assert!(eager.slot(slot) == pattern(SMOOTH, 7));
    assert!(eager.load(ranges[1], 0, 7 * MIB..8 * MIB).unwrap() == pattern(SMOOTH, 7));
    assert_eq!(slot_of(idle.answer(postponed)), slot);
    assert_eq!(idle.flash_blocks() + eager.flash_blocks(), 1);
}

#[test]
fn a_pinned_block_keeps_its_bytes_beside_a_sweep_and_its_memory_goes_once_it_is_unpinned() {
    let (pool, array) = start(SMOOTH);
    let (mut holder, mut sweeper) = (pool.connect(1), pool.connect(1));
    let ranges = [holder.read(array, 1), sweeper.read(array, 1)];
    let pin =
        |block| slot_of(holder.call(Call::PinPassing { range: ranges[0], block, need: Need::Now }));
    let blocks = [2, 9, 21];
    let slots = blocks.map(pin);
    sweep(&mut sweeper, ranges[1], SMOOTH);
    pool.use_up_memory(1);
    for (block, slot) in blocks.into_iter().zip(slots) {
        assert!(holder.slot(slot) == pattern(SMOOTH, block), "block {block} is wrong");
    }
    holder.tell(&ToNode::Unpin { slots: slots.into() });
    wait_until("the slots to be freed", || pool.counter(1, "cache_bytes") == 0);
}
