//! Leases, collection from reports, and drains.

use std::time::Duration;

use saltpan_proto::directory::*;
use saltpan_proto::safety::DrainWait;
use saltpan_proto::*;

use crate::leader::Leader;
use crate::pool::*;

#[test]
fn a_lease_ends_after_four_seconds_of_silence_or_sooner_if_nothing_listens() {
    let mut leader = Leader::new(Pool::new(3));
    leader.silent.extend([1, 2]);
    leader.scheduler.handle_unreachable(leader.now, NodeId(0));
    leader.run_ms(1000);
    assert_eq!(leader.scheduler.silent_nodes(leader.now), [NodeId(1), NodeId(2)]);
    leader.scheduler.handle_unreachable(leader.now, NodeId(2));
    leader.run_ms(2900);
    assert_eq!([1, 2].map(|node| leader.pool.state(node)), [NodeState::Up, NodeState::Down]);
    leader.run_ms(200);
    assert_eq!([0, 1].map(|node| leader.pool.state(node)), [NodeState::Up, NodeState::Down]);
}

#[test]
fn in_a_pool_of_any_size_a_node_is_overdue_only_after_its_next_heartbeat_was_due() {
    for nodes in [3, 1900] {
        let mut leader = Leader::new(Pool::new(nodes));
        leader.silent.extend(0..nodes);
        leader.run_ms(heartbeat_interval(nodes as usize).as_millis() as u64 + 250);
        assert_eq!(leader.scheduler.silent_nodes(leader.now), []);
        leader.run_ms(200);
        assert_eq!(leader.scheduler.silent_nodes(leader.now).len(), nodes as usize);
    }
    assert_eq!(heartbeat_interval(100_000), Duration::from_secs(1));
}

#[test]
fn hazard_10_a_paused_leader_or_a_clock_jump_expires_nobody() {
    let mut leader = Leader::new(Pool::new(3));
    for now_s in [5000, 10, 86_400] {
        leader.now = Duration::from_secs(now_s);
        leader.poll();
        leader.run_ms(1000);
    }
    assert_eq!(leader.log, []);
    leader.silent.insert(1);
    leader.run_ms(4100);
    assert_eq!(leader.pool.state(1), NodeState::Down);
}

#[test]
fn an_incarnation_is_called_dead_only_when_it_certainly_is() {
    let mut leader = Leader::new(Pool::new(3));
    let old = leader.heartbeat(1);
    let unapplied =
        Heartbeat { incarnation: Incarnation(leader.pool.version().0 + 1), ..old.clone() };
    assert!(leader.send(unapplied).alive && leader.send(old.clone()).alive);
    let join = leader.pool.join_command(1);
    let joined = leader.pool.apply(join.clone());
    assert_eq!(leader.pool.apply(join.clone()), joined);
    assert!(!leader.send(old).alive);
    leader.pool.start(1);
    assert!(leader.pool.apply(join).is_err(), "a delayed join must not end a later incarnation");
    assert_eq!(leader.pool.state(1), NodeState::Up);
}

#[test]
fn hazard_3_a_new_leader_collects_only_once_every_node_with_a_lease_has_reported() {
    let mut pool = Pool::new(4);
    let array = pool.create(spec("a", &[100]));
    let read = pool.write(array, 0..100);
    let pin = Pin { array, version: pool.version(), uid: 1 };
    let unread = pool.write(array, 0..100);
    pool.write(array, 0..100);
    let mut leader = Leader::new(pool);
    let delayed = leader.heartbeat(3);
    leader.pins.push((3, pin));
    leader.silent.insert(3);
    leader.run_ms(3000);
    let heartbeat = leader.heartbeat(0);
    assert!(leader.log.is_empty() && leader.send(heartbeat).hurry);

    leader.silent.clear();
    leader.run_ms(500);
    leader.send(delayed);
    leader.run_ms(500);
    let orders = |extent: &Extent| {
        let order = |key| Garbage { key: SeriesKey::of(key), numbers: 0..Series::MAX_EXTENTS };
        Vec::from_iter(extent.shards().map(|(node, key)| (node, order(key))))
    };
    assert_eq!(leader.deleted, orders(&unread));
    let mut status = leader.pool.status();
    leader.scheduler.annotate(&leader.pool.directory, &mut status);
    let old = &status.old_versions[0];
    assert_eq!((old.held_by.as_str(), old.flash_bytes), ("process 42 on node 3", 300));
    let heartbeat = leader.heartbeat(0);
    assert!(leader.log.len() == 1 && !leader.send(heartbeat).hurry, "a long reader causes no work");

    // A dead node does not pin flash for ever, and if it wakes after five minutes it gets an error.
    leader.silent.insert(3);
    leader.run_ms(303_000);
    assert_eq!(leader.pool.state(3), NodeState::Down);
    assert!(leader.pool.map(array, pin.version, 0..100).is_ok());
    leader.run_ms(1500);
    assert!(orders(&read).iter().all(|order| leader.deleted.contains(order)));
    assert!(leader.pool.map(array, pin.version, 0..100).is_err());
}

#[test]
fn changes_to_pins_count_only_if_the_leader_has_what_they_start_from() {
    let mut pool = Pool::new(4);
    let array = pool.create(spec("a", &[100]));
    let [first, second, _] = [(); 3].map(|()| {
        pool.write(array, 0..100);
        (Pin { array, version: pool.version(), uid: 1 }, 42)
    });
    let mut leader = Leader::new(pool);
    leader.silent.insert(3);
    let mut send = |sequence, since, held: &[_], dropped: &[_]| {
        let pins = PinReport { since, held: held.to_vec(), dropped: dropped.to_vec() };
        let heartbeat = Heartbeat { sequence, pins, ..leader.heartbeat(3) };
        let knows_pins = leader.send(heartbeat).knows_pins;
        leader.run_ms(1900);
        assert_eq!(leader.pool.state(3), NodeState::Up);
        let is_kept = |(pin, _): (Pin, u32)| leader.pool.map(array, pin.version, 0..100).is_ok();
        (knows_pins, [first, second].map(is_kept))
    };
    // A new leader renews the lease, and collects nothing.
    for sequence in 5..8 {
        assert_eq!(send(sequence, Some(4), &[], &[]), (false, [true, true]));
    }
    assert_eq!(send(8, None, &[first, second], &[]), (true, [true, true]));
    assert_eq!(send(11, Some(10), &[], &[first]), (false, [true, true]));
    assert_eq!(send(12, Some(8), &[], &[]), (true, [true, true]));
    assert_eq!(send(9, Some(8), &[], &[first]), (false, [true, true]));
    assert_eq!(send(13, Some(8), &[], &[second]), (true, [true, false]));
    assert_eq!(send(14, None, &[], &[]), (true, [false, false]));
}

#[test]
fn the_pins_of_a_node_whose_process_is_gone_end_with_its_lease() {
    let mut pool = Pool::new(4);
    let array = pool.create(spec("a", &[100]));
    pool.write(array, 0..100);
    let pin = Pin { array, version: pool.version(), uid: 1 };
    pool.write(array, 0..100);
    let mut leader = Leader::new(pool);
    leader.pins.push((3, pin));
    leader.run_ms(1000);
    assert!(leader.pool.map(array, pin.version, 0..100).is_ok());
    leader.silent.insert(3);
    leader.run_ms(1000);
    leader.scheduler.handle_unreachable(leader.now, NodeId(3));
    leader.run_ms(500);
    assert!(leader.pool.map(array, pin.version, 0..100).is_err());
}

#[test]
fn hazard_4_a_drain_waits_for_writers_and_moves_pinned_versions_too() {
    let mut pool = Pool::new(4);
    let array = pool.create(spec("a", &[100]));
    let scratch = pool.create(ArraySpec { scratch: true, ..spec("tmp", &[100]) });
    pool.write_on(scratch, 0..100, 1, &[3]);
    pool.write_on(array, 0..100, 1, &[1, 2, 3]);
    let pin = Pin { array, version: pool.version(), uid: 1 };
    pool.write(array, 0..100);
    pool.drain(3).unwrap();
    assert!(
        matches!(pool.drain(2), Err(Error { kind: ErrorKind::BadValue, reason: None, .. })),
        "two nodes would be left"
    );
    pool.start(3);
    let mut leader = Leader::new(pool);
    (leader.pins, leader.open_writers) = (vec![(0, pin)], 1);
    leader.run_ms(1000);
    assert_eq!(leader.pool.status().held_bytes[&NodeId(3)], 0);
    assert_eq!(leader.pool.state(3), NodeState::Draining);
    leader.open_writers = 0;
    leader.run_ms(200);
    assert_eq!(leader.pool.state(3), NodeState::Drained);
    leader.pool.begin(array, Index::default(), Some(pin.version)).unwrap();
    leader.pool.must(Command::Undrain { node: NodeId(3), user: user(0) });
    assert_eq!(leader.pool.state(3), NodeState::Up);
}

#[test]
fn the_silence_of_a_node_ends_no_drain_that_its_word_would_not() {
    use DrainMode::{Force, Prepare, Wait};
    let cases = [
        (Wait, true, [false, true]),
        (Wait, false, [true, true]),
        (Force, true, [true, true]),
        (Prepare, false, [false, false]),
    ];
    for (mode, are_reading, expected) in cases {
        for was_prepared in [false, true] {
            let (mut leader, node) = (Leader::new(Pool::new(5)), NodeId(4));
            leader.programs.are_reading = are_reading;
            if was_prepared {
                leader.pool.must(Command::Drain { node, mode: Prepare, user: user(0) });
            }
            leader.run_ms(500);
            leader.silent.insert(4);
            leader.run_ms(5000);
            leader.pool.must(Command::Drain { node, mode, user: user(0) });
            let has_ended = [290_000, 15_000].map(|duration_ms| {
                leader.run_ms(duration_ms);
                leader.pool.state(4) == NodeState::Drained
            });
            assert_eq!(has_ended, expected, "{mode:?}, {are_reading}, {was_prepared}");
        }
    }
}

#[test]
fn a_new_leader_waits_for_the_programs_of_a_node_that_fell_silent_during_its_drain() {
    let mut leader = Leader::new(Pool::new(5));
    leader.open_writers = 1;
    leader.pool.drain(4).unwrap();
    leader.run_ms(500);
    leader.silent.insert(4);
    leader.run_ms(5000);
    let mut leader = Leader::new(leader.pool);
    leader.silent.insert(4);
    leader.run_ms(290_000);
    assert_eq!(leader.pool.state(4), NodeState::Down);
    leader.run_ms(15_000);
    assert_eq!(leader.pool.state(4), NodeState::Drained);
}

/// Node 4 falls silent with a reader, and the lead changes after `silent_ms`.
fn check_retirement_waits_under_a_new_leader(silent_ms: u64) {
    let mut leader = Leader::new(Pool::new(5));
    leader.programs.are_reading = true;
    leader.run_ms(500);
    leader.silent.insert(4);
    leader.run_ms(silent_ms);
    let mut leader = Leader::new(leader.pool);
    leader.silent.insert(4);
    leader.run_ms(5000);
    leader.pool.drain(4).expect("four nodes are left");
    leader.run_ms(280_000);
    assert_eq!(leader.pool.state(4), NodeState::Down, "it was retired under its reader");
    leader.run_ms(25_000);
    assert_eq!(leader.pool.state(4), NodeState::Drained);
}

#[test]
fn the_retirement_of_a_leader_that_fell_silent_waits_for_its_programs() {
    check_retirement_waits_under_a_new_leader(0);
}

#[test]
fn so_does_that_of_a_node_whose_lease_an_earlier_leader_ended() {
    check_retirement_waits_under_a_new_leader(5000);
}

/// What the drain of node 4 waits for, as `status` has it.
fn drain_wait(leader: &mut Leader) -> Option<DrainWait> {
    let mut status = leader.pool.status();
    leader.scheduler.annotate(&leader.pool.directory, &mut status);
    status.safety.drains.get(&NodeId(4)).copied()
}

#[test]
fn a_new_leader_retires_a_node_at_once_if_it_finds_that_its_process_has_ended() {
    let mut leader = Leader::new(Pool::new(5));
    leader.silent.insert(4);
    leader.run_ms(5000);
    let mut leader = Leader::new(leader.pool);
    leader.silent.insert(4);
    leader.pool.drain(4).unwrap();
    leader.run_ms(500);
    assert_eq!(leader.scheduler.presumed_running(&leader.pool.directory), [NodeId(4)]);
    leader.scheduler.handle_unreachable(leader.now, NodeId(4));
    leader.run_ms(500);
    assert_eq!(leader.pool.state(4), NodeState::Drained);
    assert_eq!(drain_wait(&mut leader), None);
}

#[test]
fn a_new_leader_waits_for_the_readers_of_a_drained_node() {
    use DrainMode::{Force, Wait};
    // A node that was drained twice keeps the mode on record.
    let earlier: [&[DrainMode]; 3] = [&[Wait], &[Wait, Wait], &[Force, Force]];
    for (modes, has_exited) in earlier.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut leader, node) = (Leader::new(Pool::new(5)), NodeId(4));
        for &mode in modes {
            leader.pool.must(Command::Drain { node, mode, user: user(0) });
            leader.run_ms(500);
        }
        assert_eq!(leader.pool.state(4), NodeState::Drained);
        leader.programs.are_reading = true;
        leader.run_ms(500);
        leader.silent.insert(4);
        leader.run_ms(5000);
        let mut leader = Leader::new(leader.pool);
        leader.silent.insert(4);
        leader.pool.drain(4).expect("it is drained already");
        if has_exited {
            leader.scheduler.handle_unreachable(leader.now, node);
        }
        leader.run_ms(if has_exited { 70_000 } else { 290_000 });
        let wait = drain_wait(&mut leader);
        assert_eq!(wait, Some(DrainWait::AbsentPrograms), "{modes:?}, {has_exited}");
        leader.run_ms(15_000);
        assert_eq!(drain_wait(&mut leader), None, "{modes:?}, {has_exited}");
    }
}

#[test]
fn a_drain_needs_an_operator_and_room() {
    let mut pool = Pool::new(4);
    let denied =
        pool.apply(Command::Drain { node: NodeId(3), mode: Default::default(), user: user(1) });
    assert!(matches!(denied, Err(Error { kind: ErrorKind::PermissionDenied, .. })));
    let array = pool.create(spec("a", &[1 << 30]));
    pool.write(array, 0..1000 << 20);
    assert!(matches!(pool.drain(3), Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })));
}

#[test]
fn a_drain_waits_for_the_open_transactions_of_other_nodes() {
    let mut leader = Leader::new(Pool::new(5));
    leader.topping_up.insert(0);
    leader.pool.drain(4).unwrap();
    leader.run_ms(5000);
    assert_eq!(leader.pool.state(4), NodeState::Draining);
    leader.topping_up.clear();
    leader.run_ms(200);
    assert_eq!(leader.pool.state(4), NodeState::Drained);
}

#[test]
fn a_drained_node_stays_drained_until_it_is_restarted() {
    let mut leader = Leader::new(Pool::new(5));
    leader.pool.drain(4).unwrap();
    leader.run_ms(300);
    let (pool, node) = (&mut leader.pool, NodeId(4));
    pool.expire(4);
    let (after, instance) =
        (pool.incarnation(4), pool.directory.membership().members[&node].instance);
    assert!(pool.apply(Command::Rejoin { node, after, instance: instance + 1 }).is_err());
    let joined = pool.must(Command::Rejoin { node, after, instance });
    assert_eq!(pool.must(Command::Rejoin { node, after, instance }), joined);
    pool.must(Command::Ready { node, incarnation: pool.incarnation(4) });
    assert_eq!(pool.state(4), NodeState::Drained);
    pool.start(4);
    assert_eq!(pool.state(4), NodeState::Up);
}

#[test]
fn a_node_that_was_drained_or_down_at_its_drain_stays_drained_until_that_is_called_off() {
    for is_down in [false, true] {
        let mut leader = Leader::new(Pool::new(5));
        let (pool, node) = (&mut leader.pool, NodeId(4));
        if is_down {
            pool.expire(4);
        }
        pool.drain(4).unwrap();
        let incarnation = pool.incarnation(4);
        pool.must(Command::Maintenance(Maintenance::Drained { node, incarnation }));
        if !is_down {
            pool.drain(4).unwrap();
        }
        for _ in 0..2 {
            leader.pool.start(4);
            leader.run_ms(300);
            assert_eq!(leader.pool.state(4), NodeState::Drained);
        }
        leader.pool.must(Command::Undrain { node, user: user(0) });
        assert_eq!(leader.pool.state(4), NodeState::Up);
    }
}

#[test]
fn lost_bytes_of_old_versions_are_reported_with_their_keepers_until_those_let_go() {
    let mut pool = Pool::new(6);
    let array = pool.create(spec("a", &[100]));
    pool.write_on(array, 0..100, 1, &[3, 4, 5]);
    let (name, prefix) = (String::from("nightly"), String::new());
    pool.catalog(1, CatalogChange::CreateSnapshot { name: name.clone(), prefix }).unwrap();
    let pin = Pin { array, version: pool.version(), uid: 1 };
    let mut leader = Leader::new(pool);
    leader.pins = vec![(0, pin)];
    (3..6).for_each(|node| leader.kill(node));
    let keepers = |leader: &mut Leader| {
        leader.run_ms(500);
        let mut status = leader.pool.status();
        leader.scheduler.annotate(&leader.pool.directory, &mut status);
        let names = status.lost_versions.iter().map(|it| it.held_by.join(", "));
        (status.lost_bytes, names.collect::<String>())
    };
    assert_eq!(keepers(&mut leader), (100, String::new()));
    leader.pool.write(array, 0..100);
    let reader = "a program of user 1, process 42 on node 0";
    assert_eq!(keepers(&mut leader), (100, format!("snapshot \"nightly\", {reader}")));
    leader.pool.catalog(1, CatalogChange::Delete { name: "a".into() }).unwrap();
    leader.pool.catalog(1, CatalogChange::DeleteSnapshot { name, unchanged_since: None }).unwrap();
    assert_eq!(keepers(&mut leader), (100, reader.into()));
    leader.pins.clear();
    assert_eq!(keepers(&mut leader), (0, String::new()));
}

#[test]
fn a_collection_names_one_pin_for_each_epoch_and_user() {
    let mut pool = Pool::new(4);
    let (array, other) = (pool.create(spec("a", &[100])), pool.create(spec("b", &[100])));
    pool.write(array, 0..100);
    let mut pins = Vec::new();
    for _ in 0..50 {
        pool.write(other, 0..100);
        pins.extend([1, 2].map(|uid| (uid, Pin { array, version: pool.version(), uid })));
    }
    pool.write(array, 0..100);
    let mut leader = Leader::new(pool);
    leader.pins = pins.clone();
    leader.run_ms(1000);
    let named = leader.log.iter().filter_map(|it| match it {
        Maintenance::Collect { pins, .. } => Some(pins.len()),
        _ => None,
    });
    assert_eq!(named.max(), Some(2));
    assert!(pins.iter().all(|(_, pin)| leader.pool.map(array, pin.version, 0..100).is_ok()));
}

#[test]
fn five_directory_only_nodes_let_the_directory_outgrow_the_others_and_must_then_stay_five() {
    let mut pool = Pool::default();
    let start = |pool: &mut Pool, node, flash_bytes, room_bytes| {
        let mut join = pool.join_command(node);
        let Command::Join { capacity_bytes, directory_bytes, .. } = &mut join else { panic!() };
        (*capacity_bytes, *directory_bytes) = (flash_bytes, room_bytes);
        pool.must(join);
        pool.must(Command::Ready { node: NodeId(node), incarnation: pool.incarnation(node) });
    };
    let fits = |pool: &mut Pool, names: std::ops::Range<u32>| {
        let create = |nth| CatalogChange::Create { spec: spec(&format!("a{nth}"), &[1]), mode: 0 };
        names.map(create).all(|change| pool.catalog(0, change).is_ok())
    };
    (0..3).for_each(|node| start(&mut pool, node, 1 << 30, 1 << 20));
    (3..7).for_each(|node| start(&mut pool, node, 0, 1 << 30));
    assert!(!fits(&mut pool, 0..500));
    start(&mut pool, 7, 0, 1 << 30);
    assert!(fits(&mut pool, 500..1000));
    assert!(matches!(pool.drain(7), Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })));
    start(&mut pool, 8, 0, 1 << 30);
    assert!(pool.drain(7).is_ok());
    assert!(matches!(pool.drain(6), Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })));
}

#[test]
fn a_leader_that_hears_few_nodes_doubts_its_probes_and_waits_longer() {
    for (silent, down_after_ms) in [(2, 1100), (12, 4100), (30, 8100)] {
        let mut leader = Leader::new(Pool::new(40));
        leader.run_ms(200);
        leader.silent.extend(0..silent);
        leader.run_ms(800);
        (0..silent).for_each(|node| leader.scheduler.handle_frozen(leader.now, NodeId(node)));
        leader.run_ms(down_after_ms - 1100);
        assert_eq!(leader.pool.state(0), NodeState::Up, "{silent}");
        leader.run_ms(300);
        assert_eq!(leader.pool.state(0), NodeState::Down, "{silent}");
    }
}
