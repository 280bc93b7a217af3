//! Repair, rebalancing and compaction.

use std::collections::BTreeSet;

use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::leader::Leader;
use crate::pool::*;

const MIB: u64 = 1 << 20;

/// Eight nodes, with extents of 1 MiB on each three neighbours in turn.
fn filled(extents: u64) -> Leader {
    let mut pool = Pool::new(8);
    let array = pool.create(spec("a", &[extents * MIB]));
    for number in 0..extents {
        let nodes = [0, 1, 2].map(|copy| (number as u32 + copy) % 8);
        pool.write_on(array, number * MIB..(number + 1) * MIB, 1, &nodes);
    }
    Leader::new(pool)
}

#[test]
fn a_quick_restart_copies_nothing() {
    let mut leader = filled(64);
    leader.kill(7);
    leader.run_ms(9000);
    assert_eq!(leader.pool.status().under_protected_bytes, 24 * MIB);
    leader.pool.start(7);
    leader.silent.clear();
    leader.run_ms(30_000);
    assert_eq!((leader.pool.status().under_protected_bytes, leader.tasks.len()), (0, 0));
}

#[test]
fn repair_starts_with_the_least_protected_and_uses_every_node() {
    let mut leader = filled(64);
    leader.kill(6);
    leader.kill(7);
    leader.run_ms(2900);
    assert_eq!(leader.tasks, []);
    leader.run_ms(1000);
    assert_eq!(leader.tasks.len(), 16, "those that lost two copies");
    leader.run_ms(7000);
    assert_eq!((leader.pool.status().under_protected_bytes, leader.tasks.len()), (0, 32));
    assert_eq!(leader.tasks.iter().map(|(node, _)| node).collect::<BTreeSet<_>>().len(), 6);
}

#[test]
fn a_missing_shard_is_repaired_at_once_and_failures_back_off() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[100]));
    let (node, key) = pool.write(array, 0..100).shards().next().unwrap();
    pool.must(Command::Missing { node, shards: vec![key] });
    let mut leader = Leader::new(pool);
    leader.working = false;
    leader.run_ms(100);
    assert_eq!(leader.tasks.len(), 1);
    leader.run_ms(20_000);
    assert!((5..9).contains(&leader.tasks.len()), "{} attempts", leader.tasks.len());
    leader.working = true;
    leader.run_ms(31_000);
    assert_eq!(leader.pool.status().under_protected_bytes, 0);
}

#[test]
fn a_shard_that_is_taken_back_beside_another_in_its_domain_is_moved_on() {
    let mut pool = Pool::new(5);
    let mut join = pool.join_command(5);
    let Command::Join { domain, .. } = &mut join else { unreachable!() };
    *domain = "0".into();
    pool.must(join);
    pool.must(Command::Ready { node: NodeId(5), incarnation: pool.incarnation(5) });
    let array = pool.create(spec("a", &[100]));
    let (_, key) = pool.write(array, 0..100).shards().last().unwrap();

    // As after a power cut: node 5 kept an older copy, and is back before the holders.
    pool.must(Command::Missing { node: NodeId(2), shards: vec![key] });
    (0..2).for_each(|node| pool.expire(node));
    pool.must(Command::Found { node: NodeId(5), shards: vec![key] });
    (0..2).for_each(|node| pool.start(node));
    assert_eq!(pool.status().under_protected_bytes, 100, "three copies, in two domains");
    pool.restore();

    let mut leader = Leader::new(pool);
    leader.run_ms(1000);
    let status = leader.pool.status();
    assert_eq!((status.under_protected_bytes, status.held_bytes[&NodeId(5)]), (0, 0));
}

#[test]
fn data_of_a_small_pool_gains_copies_when_the_pool_grows() {
    let mut pool = Pool::new(1);
    let array = pool.create(spec("a", &[100]));
    pool.write_on(array, 0..100, 1, &[0]);
    (1..3).for_each(|node| pool.start(node));
    assert_eq!(pool.status().under_protected_bytes, 100);
    let mut leader = Leader::new(pool);
    leader.run_ms(200);
    assert_eq!(leader.pool.status().under_protected_bytes, 0);
}

#[test]
fn a_node_that_joins_takes_a_share_and_then_nothing_moves() {
    let mut leader = filled(240);
    leader.pool.start(8);
    leader.run_ms(60_000);
    let held_mib = leader.pool.status().held_bytes[&NodeId(8)] / MIB;
    assert!((64..=80).contains(&held_mib), "{held_mib} MiB, of a fair 80");
    assert_eq!(leader.tasks.len() as u64, held_mib, "no shard moved twice");
}

#[test]
fn nodes_that_join_together_take_evenly_from_the_old_ones() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[96 * MIB]));
    for number in 0..16 {
        pool.write_on(array, number * 6 * MIB..(number + 1) * 6 * MIB, 1, &[0, 1, 2]);
    }
    (3..6).for_each(|node| pool.start(node));
    let mut leader = Leader::new(pool);
    leader.run_ms(60_000);
    let held_mib: Vec<_> = leader.pool.status().held_bytes.values().map(|b| b / MIB).collect();
    assert!(held_mib.iter().all(|mib| (42..=54).contains(mib)), "{held_mib:?}, of a fair 48");
}

#[test]
fn hazard_7_small_writes_are_compacted_once() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[64 * MIB]));
    (0..400).for_each(|run| _ = pool.write(array, run * 100..run * 100 + 100));
    (0..100).for_each(|run| _ = pool.write(array, 9 * MIB + run * 10..9 * MIB + run * 10 + 1));
    let mut leader = Leader::new(pool);
    leader.run_ms(1500);
    assert_eq!(leader.tasks, [], "they are not quiet yet");
    leader.run_ms(60_000);
    let status = leader.pool.status();
    assert_eq!((leader.tasks.len(), status.map_entries, status.extents), (2, 101, 2));
}

#[test]
fn hazard_7_a_window_that_is_never_quiet_stays_small() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[0]));
    let mut leader = Leader::new(pool);
    for _ in 0..100 {
        for _ in 0..50 {
            let append = leader.pool.append_record(array, 16);
            leader.pool.must(Command::Commit(append));
        }
        leader.run_ms(100);
        assert!(leader.pool.status().map_entries < 800);
    }
}

#[test]
fn hazard_7_a_mostly_dead_extent_is_freed_without_rewriting_its_neighbours() {
    let mut pool = Pool::new(3);
    let array = pool.create(spec("a", &[64 * MIB]));
    (0..8).for_each(|run| _ = pool.write(array, MIB + run * 4 * MIB..5 * MIB + run * 4 * MIB));
    pool.write(array, MIB + 10..5 * MIB - 10);
    let mut leader = Leader::new(pool);
    leader.run_ms(30_000);
    assert_eq!(leader.pool.status().held_bytes[&NodeId(0)], 32 * MIB);
    assert_eq!(leader.tasks.len(), 2);
}

#[test]
fn what_is_left_of_a_partly_lost_extent_is_protected_again() {
    let mut pool = Pool::new(6);
    let array = pool.create(spec("a", &[3 * MIB]));
    pool.write_on(array, 0..3 * MIB, 3, &[0, 3, 1, 4, 5]);
    let mut leader = Leader::new(pool);
    (3..6).for_each(|node| leader.kill(node));
    leader.run_ms(15_000);
    (0..2).for_each(|node| leader.kill(node));
    assert_eq!(leader.pool.status().lost, [("a".into(), MIB..2 * MIB)]);
}

/// Restarts the first nodes, or starts them, each in its rack.
fn put_in_racks(pool: &mut Pool, racks: &[u32]) {
    for (node, rack) in (0..).zip(racks) {
        let mut join = pool.join_command(node);
        let Command::Join { domain, .. } = &mut join else { unreachable!() };
        *domain = format!("rack {rack}");
        pool.must(join);
        pool.must(Command::Ready { node: NodeId(node), incarnation: pool.incarnation(node) });
    }
}

/// Writes extents of 6 MiB, each on the first nodes.
fn write_stripes(pool: &mut Pool, count: u64, data: u8) {
    let array = pool.create(spec("a", &[count * 6 * MIB]));
    let nodes = Vec::from_iter(0..u32::from(data) + 2);
    for number in 0..count {
        pool.write_on(array, number * 6 * MIB..(number + 1) * 6 * MIB, data, &nodes);
    }
}

/// Runs until the moves have ended, and gives the MiB that each node then holds, of 1,024.
fn settle(leader: &mut Leader) -> Vec<u64> {
    leader.run_ms(120_000);
    let tasks = leader.tasks.len();
    leader.run_ms(60_000);
    assert_eq!(leader.tasks.len(), tasks, "data is still moving");
    leader.pool.status().held_bytes.values().map(|bytes| bytes / MIB).collect()
}

#[test]
fn data_that_shares_a_domain_is_under_protected_until_it_is_spread() {
    for racks in [
        &[0, 0, 0, 1, 1, 1, 2, 2][..],
        &[0, 0, 1, 2, 3, 4, 5, 6, 7],
        &[0, 0, 0, 0, 1, 1, 1, 1, 2, 3],
    ] {
        let mut pool = Pool::new(8);
        write_stripes(&mut pool, 20, 6);
        put_in_racks(&mut pool, &[0, 0, 0, 0, 1, 1, 1, 1]);
        assert_eq!(pool.status().under_protected_bytes, 0, "two racks count as nodes");
        put_in_racks(&mut pool, racks);
        pool.restore();
        assert_eq!(pool.status().under_protected_bytes, 120 * MIB);
        let mut leader = Leader::new(pool);
        settle(&mut leader);
        assert_eq!(leader.pool.status().under_protected_bytes, 0);
        let lost = (0..).zip(racks).filter(|&(_, &rack)| rack < 2);
        lost.for_each(|(node, _)| leader.kill(node));
        assert_eq!(leader.pool.status().lost_bytes, 0);
    }
}

#[test]
fn a_commit_that_was_placed_before_its_writer_knew_the_domains_is_under_protected() {
    let mut pool = Pool::default();
    put_in_racks(&mut pool, &[0, 0, 1, 2]);
    write_stripes(&mut pool, 1, 1);
    assert_eq!(pool.status().under_protected_bytes, 6 * MIB);
}

#[test]
fn spreading_leaves_users_room_and_rests_if_it_has_none() {
    let mut pool = Pool::new(8);
    write_stripes(&mut pool, 300, 6);
    put_in_racks(&mut pool, &[0, 0, 0, 0, 1, 1, 1, 1, 2]);
    let mut leader = Leader::new(pool);
    let held_mib = settle(&mut leader);
    assert!(held_mib.iter().all(|&mib| mib <= 871) && held_mib[8] > 860, "{held_mib:?}");
    assert!(leader.pool.status().under_protected_bytes > 0);
}

#[test]
fn narrow_stripes_are_widened_when_flash_is_short_and_not_before() {
    for (stripes, is_widened) in [(50, false), (150, true), (170, true)] {
        let mut pool = Pool::new(8);
        write_stripes(&mut pool, stripes, 1);
        let held_mib = settle(&mut Leader::new(pool));
        assert!(held_mib.iter().all(|&mib| mib < 500), "{held_mib:?}");
        assert_eq!(held_mib.iter().sum::<u64>() < stripes * 18, is_widened);
    }
}

#[test]
fn a_node_that_joins_a_rack_takes_only_shards_that_it_may_hold() {
    let mut pool = Pool::default();
    put_in_racks(&mut pool, &[0, 1, 2]);
    write_stripes(&mut pool, 20, 1);
    put_in_racks(&mut pool, &[0, 1, 2, 0]);
    let held_mib = settle(&mut Leader::new(pool));
    assert!(held_mib[1..3] == [120, 120] && held_mib[3] > 0, "{held_mib:?}");
}

#[test]
fn a_pool_that_narrowing_has_filled_to_the_brim_returns_to_its_layout() {
    // As repair leaves five nodes that were 83% full, after two of them were away.
    let (mut pool, coded, copied) = (Pool::new(6), 380, 43);
    write_stripes(&mut pool, coded, 3);
    let array = pool.create(spec("b", &[copied * 6 * MIB]));
    for number in 0..copied {
        pool.write(array, number * 6 * MIB..(number + 1) * 6 * MIB);
    }
    // The sixth only made the room that a user needs to write so much.
    pool.drain(5).unwrap();
    assert_eq!(settle(&mut Leader::new(pool))[..5], [846; 5]);
}

/// 64 days of 256 KiB are too long to be fragments, and take over twice the flash that they need.
#[test]
fn small_copies_are_rewritten_once_and_only_when_flash_is_short() {
    let mut pool = Pool::new(8);
    let (array, filler) = (pool.create(spec("a", &[16 << 20])), pool.create(spec("b", &[1 << 40])));
    (0..64).for_each(|day| drop(pool.write(array, day << 18..(day + 1) << 18)));
    let coding = Coding { most_data_shards: 6, least_coded_bytes: 512 << 10, is_wide: false };
    let (mut leader, question) = (Leader::new(pool), Query::Bloated { user: user(1), coding });
    leader.run_ms(5000);
    assert_eq!(leader.pool.directory.query(&question), Ok(Answer::Bloated(0)));
    assert_eq!(leader.pool.status().extents, 64);
    for at in [0, 1 << 32] {
        leader.pool.write_on(filler, at..at + (2670 << 20), 6, &[0, 1, 2, 3, 4, 5, 6, 7]);
    }
    assert_eq!(leader.pool.directory.query(&question), Ok(Answer::Bloated(4)));
    leader.run_ms(9000);
    let compactions = leader.tasks.iter().filter(|(_, it)| matches!(it, Task::Compact { .. }));
    assert_eq!(compactions.count(), 4);
    assert_eq!(leader.pool.directory.query(&question), Ok(Answer::Bloated(0)));
}

#[test]
fn bytes_that_a_writer_has_locked_wait_ten_seconds_at_most_for_an_urgent_repair() {
    let mut pool = Pool::new(6);
    let array = pool.create(spec("a", &[200]));
    let [_, unlocked] = [0..100, 100..200].map(|bytes| pool.write(array, bytes).id);
    pool.lock(5, &[update(array, 0..100)]);
    let mut leader = Leader::new(pool);
    (0..2).for_each(|node| leader.kill(node));
    leader.run_ms(9000);
    let repaired = leader.tasks.iter().map(|(_, task)| match task {
        Task::Reprotect { extents, .. } => extents[0].id,
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(repaired), [unlocked]);
    leader.run_ms(2000);
    assert_eq!(leader.pool.status().under_protected_bytes, 0);
}
