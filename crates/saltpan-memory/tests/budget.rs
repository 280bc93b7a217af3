//! The cache's size, and the programs' allowances.

use std::time::Duration;

use proptest::prelude::*;
use saltpan_memory::{CacheSizer, Usage, Want, allowances};

const MIB: u64 = 1 << 20;
const MEMORY_BYTES: u64 = 256 * MIB;

fn usage(programs_bytes: u64, cache_bytes: u64) -> Usage {
    Usage { used_bytes: programs_bytes + cache_bytes, cache_bytes, ..Usage::default() }
}

#[test]
fn hazard_9_the_cache_stays_out_of_the_way_of_a_program_that_allocates_at_8_gb_a_second() {
    let (mut now, mut programs_bytes) = (Duration::ZERO, 20 * MIB);
    let mut budget = CacheSizer::new(MEMORY_BYTES, now, usage(programs_bytes, 0));
    let mut cache_bytes = budget.cache_bytes();
    assert!(cache_bytes >= 200 * MIB);
    budget.handle_usage(now, usage(programs_bytes, cache_bytes));
    while programs_bytes < 250 * MIB {
        let pause = budget.next_measurement();
        now += pause;
        programs_bytes = (programs_bytes + pause.as_micros() as u64 * 8000).min(250 * MIB);
        assert!(programs_bytes + cache_bytes <= MEMORY_BYTES, "killed at {programs_bytes}");
        budget.handle_usage(now, usage(programs_bytes, cache_bytes));
        cache_bytes = cache_bytes.min(budget.cache_bytes());
    }
}

#[test]
fn the_cache_sits_out_a_dip_and_returns_once_the_memory_stays_free() {
    let mut budget = CacheSizer::new(MEMORY_BYTES, Duration::ZERO, usage(120 * MIB, 0));
    let squeezed = budget.cache_bytes();
    budget.handle_usage(Duration::from_millis(20), usage(20 * MIB, 0));
    assert!(budget.cache_bytes() < squeezed + 5 * MIB);
    budget.handle_usage(Duration::from_secs(8), usage(20 * MIB, 0));
    assert!(budget.cache_bytes() > squeezed + 99 * MIB);
}

fn want(least: u32, flowing: u32, most: u32) -> (Want, u32) {
    (Want { least, flowing, most }, 0)
}

#[test]
fn a_view_is_resident_whole_or_not_at_all() {
    assert_eq!(allowances(180, &[want(6, 16, 120)]), [120]);
    assert_eq!(allowances(180, &[want(6, 16, 400)]), [16]);
    assert_eq!(allowances(180, &[want(6, 16, 120), want(6, 16, 100)]), [16, 100]);
}

#[test]
fn a_resident_view_is_not_put_out_by_jitter_or_by_a_newcomer_that_is_smaller() {
    let resident = (Want { least: 6, flowing: 16, most: 120 }, 120);
    assert_eq!(allowances(130, &[resident]), [120]);
    assert_eq!(allowances(130, &[want(6, 16, 120)]), [16]);
    assert_eq!(allowances(180, &[resident, want(6, 16, 100)]), [120, 16]);
    let grown = (Want { most: 122, ..resident.0 }, resident.1);
    assert_eq!(allowances(180, &[grown, want(6, 16, 100)]), [122, 16]);
}

#[test]
fn hazard_11_many_ranks_get_equal_windows_and_leave_some_cache() {
    let mut programs = vec![want(6, 40, 40); 6];
    programs.push(want(0, 0, 0));
    let granted = allowances(120, &programs);
    assert!(granted[..6].iter().all(|&slots| slots >= 12), "{granted:?}");
    assert!(granted.iter().sum::<u32>() <= 105, "{granted:?}");
}

proptest! {
    #[test]
    fn everyone_gets_its_least_and_nothing_more_is_given_beyond_the_room(
        room in prop_oneof![0..400u32, Just(u32::MAX)],
        asked in prop::collection::vec((0..40u32, any::<u32>(), 0..300u32, 0..300u32), 0..10),
    ) {
        let programs: Vec<_> = asked
            .into_iter()
            .map(|(least, flowing, most, had)| (Want { least, flowing, most }, had))
            .collect();
        let granted = allowances(room, &programs);
        let owed: u64 = programs.iter().map(|(want, _)| u64::from(want.least.max(4))).sum();
        prop_assert!(programs.iter().zip(&granted).all(|((want, _), &got)| got >= want.least));
        prop_assert!(granted.iter().map(|&got| u64::from(got)).sum::<u64>() <= owed.max(room.into()));
    }
}

/// Twelve writers that start together take 20 MiB in a millisecond.
#[test]
fn a_full_cache_is_measured_every_few_milliseconds_whatever_the_nodes_size() {
    for memory_bytes in [256 << 20, 8 << 30, 128 << 30] {
        let cache_bytes =
            CacheSizer::new(memory_bytes, Duration::ZERO, Usage::default()).cache_bytes();
        let full = Usage { used_bytes: cache_bytes, cache_bytes, ..Usage::default() };
        let pause = CacheSizer::new(memory_bytes, Duration::ZERO, full).next_measurement();
        assert!(pause <= Duration::from_millis(4), "{pause:?}");
    }
}

#[test]
fn what_is_promised_is_granted_once_the_cache_has_made_way_and_takes_no_more_of_it_than_that() {
    let mut budget = CacheSizer::new(MEMORY_BYTES, Duration::ZERO, usage(20 * MIB, 0));
    let full = budget.cache_bytes();
    budget
        .handle_usage(Duration::ZERO, Usage { promised_bytes: 100 * MIB, ..usage(20 * MIB, full) });
    let shrunk = budget.cache_bytes();
    assert!(budget.grantable_bytes(shrunk, false).to_programs < -68 * MIB as i64);
    budget.handle_usage(
        Duration::ZERO,
        Usage { promised_bytes: 100 * MIB, ..usage(20 * MIB, shrunk) },
    );
    assert!((1..32 * MIB as i64).contains(&budget.grantable_bytes(shrunk, false).to_programs));
    budget.handle_usage(
        Duration::ZERO,
        Usage { granted_bytes: 100 * MIB, ..usage(120 * MIB, shrunk) },
    );
    assert_eq!(budget.cache_bytes(), full - 100 * MIB);
}

#[test]
fn the_nodes_buffers_wait_for_what_has_been_granted_but_not_for_what_programs_wait_for() {
    let mut budget = CacheSizer::new(MEMORY_BYTES, Duration::ZERO, usage(20 * MIB, 0));
    let asked = Usage { promised_bytes: 150 * MIB, ..usage(20 * MIB, budget.cache_bytes()) };
    let may_grow = [0, 150 * MIB].map(|waiting_bytes| {
        budget.handle_usage(Duration::ZERO, Usage { waiting_bytes, ..asked });
        let grantable = budget.grantable_bytes(budget.cache_bytes(), false);
        (grantable.to_programs > 0, grantable.to_buffers > 0)
    });
    assert_eq!(may_grow, [(false, false), (false, true)]);
}

#[test]
fn all_that_is_granted_fits_beside_what_connections_take_without_asking() {
    let with_idle = |connections: u64| {
        let usage = Usage {
            used_bytes: 880 * MIB,
            cache_bytes: 840 * MIB,
            standby_bytes: connections * 4 * MIB,
            ..Usage::default()
        };
        (CacheSizer::new(1024 * MIB, Duration::ZERO, usage), usage.standby_bytes)
    };
    for connections in 0..=16 {
        let (budget, standby_bytes) = with_idle(connections);
        let free = budget.grantable_bytes(budget.cache_bytes(), true);
        let granted = u64::try_from(free.to_programs + free.to_buffers).unwrap();
        let most = 40 * MIB + budget.cache_bytes() + granted + standby_bytes;
        assert!(most <= 1010 * MIB, "{connections} connections: {} MiB", most / MIB);
    }
    let cost = |connections| with_idle(0).0.cache_bytes() - with_idle(connections).0.cache_bytes();
    assert_eq!([7, 10_000].map(cost), [0, 42 * MIB]);
}

#[test]
fn users_get_no_more_than_the_room_together_but_for_their_least() {
    for (room, users) in (40..300).step_by(7).flat_map(|room| (2..60).map(move |it| (room, it))) {
        let want = saltpan_memory::Want { least: 4, flowing: 16, most: 64 };
        let programs = Vec::from_iter((0..users).map(|uid| (uid, want, 4)));
        let granted: u32 = saltpan_memory::allowances_by_user(room, &programs).iter().sum();
        assert!(granted <= room.max(4 * users), "{users} users get {granted} of {room}");
    }
}
