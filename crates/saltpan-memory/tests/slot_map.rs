//! Which slots blocks get.

use std::collections::{BTreeSet, VecDeque};

use saltpan_memory::{Position, SlotMap};

fn free_surplus(map: &mut SlotMap, most_idle: usize) -> u32 {
    let surplus = map.take_surplus(most_idle);
    surplus.iter().for_each(|it| map.handle_freed(it.slot));
    surplus.iter().filter(|it| it.has_memory).count() as u32
}

#[test]
fn interleaved_sweeps_through_a_full_cache_lie_in_order_and_need_no_new_memory() {
    let (mut map, mut cached) = (SlotMap::new(4096, 16), VecDeque::new());
    let (mut last, mut new_slots) = ([0; 12], 0);
    for block in 0..2000 {
        for sequence in 0..12 {
            if cached.len() == 1500 {
                map.give_back(cached.pop_front().unwrap());
            }
            let taken = map.take(Some(Position { sequence, block, will_stay: true }), 400).unwrap();
            let before = std::mem::replace(&mut last[sequence as usize], taken.slot);
            assert_eq!(u64::from(taken.slot) % 16, block % 16);
            assert!(block % 16 == 0 || taken.slot == before + 1);
            cached.push_back(taken.slot);
            new_slots += taken.new_slots;
            free_surplus(&mut map, 400);
        }
    }
    assert!(new_slots <= 1900, "{new_slots}");
}

#[test]
fn blocks_that_pass_through_take_idle_slots_however_few_may_be_idle() {
    let (mut map, mut cached, mut new_slots) = (SlotMap::new(4096, 2), Vec::new(), 0);
    for nth in 0..24_000 {
        if cached.len() == 100 {
            map.give_back(cached.remove(nth as usize * 7 % 50));
        }
        let position = Position { sequence: nth % 12, block: nth / 12, will_stay: false };
        let taken = map.take(Some(position), 8).unwrap();
        cached.push(taken.slot);
        new_slots += taken.new_slots;
        free_surplus(&mut map, 8);
    }
    assert!(new_slots <= 150, "{new_slots}");
}

#[test]
fn no_slot_is_handed_out_twice_and_all_memory_is_counted_in_any_order() {
    let (mut map, mut busy, mut with_memory) = (SlotMap::new(256, 8), BTreeSet::new(), 0);
    let mut state = 1u64;
    let mut random = |below: u64| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 33) % below
    };
    for _ in 0..100_000 {
        if random(100) < 52 {
            let position =
                Position { sequence: random(3), block: random(500), will_stay: random(2) > 0 };
            let taken = map.take(Some(position).filter(|_| random(4) > 0), 6);
            assert_eq!(taken.is_none(), busy.len() == 256);
            assert!(taken.is_none_or(|it| busy.insert(it.slot)));
            with_memory += taken.map_or(0, |it| it.new_slots);
        } else if let Some(&slot) = busy.range(random(256) as u32..).next() {
            busy.remove(&slot);
            map.give_back(slot);
        }
        with_memory -= free_surplus(&mut map, 6);
        assert_eq!(with_memory as usize, busy.len() + map.idle_slots());
    }
}
