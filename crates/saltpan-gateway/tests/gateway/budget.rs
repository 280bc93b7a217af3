//! The cache and the allowances follow what the cgroup says.

use saltpan_proto::local::{Call, Reply, ToNode};

use crate::pool::{CACHE_BLOCKS, MEMORY_BYTES, MIB, Pool, wait_until};
use crate::program::pattern;

#[test]
fn hazard_9_when_programs_take_the_memory_the_cache_and_the_allowances_give_way() {
    let pool = Pool::start(1);
    let mut program = pool.connect(0);
    let array = program.filled("a", CACHE_BLOCKS);
    assert_eq!(program.want(4, 8, 20), 20);
    wait_until("a full cache", || pool.counter(0, "cache_bytes") >= 20 * MIB);

    pool.set_used_bytes(0, MEMORY_BYTES);
    wait_until("an empty cache", || pool.counter(0, "cache_bytes") == 0);
    while program.allowance > 4 {
        program.hear();
    }
    let range = program.read(array, 1);
    program.sweep(range, CACHE_BLOCKS, 1);
    assert!(pool.counter(0, "memory_peak_bytes") >= MEMORY_BYTES);

    pool.set_used_bytes(0, 0);
    while program.allowance < 20 {
        program.hear();
    }
}

#[test]
fn hazard_10_programs_get_their_least_when_all_memory_is_pinned() {
    let pool = Pool::start(1);
    let mut hoarder = pool.connect(0);
    let array = hoarder.filled("a", 48);
    assert_eq!(hoarder.want(4, 4, 24), 24);
    let range = hoarder.read(array, 1);
    (0..24).for_each(|block| _ = hoarder.pin(range, block));

    let ranks: Vec<_> = (0..6)
        .map(|rank| {
            let mut program = pool.connect(0);
            assert_eq!(program.want(4, 4, 4), 4);
            let range = program.read(array, 1);
            for block in 24 + 4 * rank..28 + 4 * rank {
                let slot = program.pin(range, block);
                assert!(program.slot(slot) == pattern(1, block));
            }
            program
        })
        .collect();
    drop((ranks, hoarder));
    wait_until("the overdraft to end", || pool.counter(0, "cache_bytes") <= CACHE_BLOCKS * MIB);
}

#[test]
fn a_program_over_its_allowance_waits_for_its_own_slots() {
    let pool = Pool::start(1);
    let mut program = pool.connect(0);
    let array = program.filled("a", 16);
    assert_eq!(program.want(4, 4, 4), 4);
    let range = program.read(array, 1);
    let slots: Vec<_> = (0..8).map(|block| program.pin(range, block)).collect();
    assert_eq!(program.call(Call::Pin { range, block: 8, ahead: true }), Ok(Reply::Declined));
    let waiting = program.send(Call::Pin { range, block: 8, ahead: false });
    std::thread::sleep(std::time::Duration::from_millis(100));
    assert_eq!(program.metric("hit_memory_bytes") / MIB + program.flash_blocks(), 8);
    program.tell(&ToNode::Unpin { slots });
    assert!(matches!(program.answer(waiting), Ok(Reply::Pinned { .. })));
}
