//! Faults drawn at random. Whatever happens, the ledger holds, and the pool recovers once it may.

use std::collections::BTreeSet;

use saltpan_runtime::fake::{Conditions, DiskImage, World};
use tokio::time::sleep;

use crate::harness::{Pool, address, for_seeds, seconds};

/// Something that harms no disk.
fn disturb(pool: &mut Pool, node: usize) {
    let other = address(pool.rng.index(pool.nodes.len()));
    let kind = pool.rng.index(10);
    pool.note(format_args!("fault {kind} on {node}, with {other}"));
    let (host, network) = (&pool.nodes[node].host, &pool.network);
    match kind {
        0 => pool.cut_power(&[node]),
        1 | 2 => pool.start(node),
        3 => host.pause(),
        4 => host.resume(),
        5 => network.isolate(&address(node)),
        6 if other != address(node) => network.cut_one_way(&address(node), &other),
        7 if other != address(node) => network.cut_one_way(&other, &address(node)),
        8 => host.jump_clock(pool.rng.millis(0..100_000)),
        _ => {
            let bad = Conditions { delay_ms: 0..150, stall_percent: 10, break_percent: 5 };
            network.set_conditions_at(&address(node), Some(bad));
        }
    }
}

/// Returns whether that may have cost the node its log.
fn harm_disk(pool: &mut Pool, node: usize, old: &DiskImage) -> bool {
    pool.cut_power(&[node]);
    let (disk, kind) = (&pool.nodes[node].disk, pool.rng.index(4));
    pool.note(format_args!("harm {kind} to the disk of {node}"));
    match kind {
        0 => disk.wipe(),
        1 => disk.roll_back(old),
        2 => drop(disk.flip_bit(|_| true)),
        _ => disk.set_failing_syncs(true),
    }
    pool.start(node);
    matches!(kind, 0 | 2)
}

async fn heal(pool: &mut Pool) {
    pool.note(format_args!("heal"));
    pool.network.heal();
    for node in pool.all() {
        pool.network.set_conditions_at(&address(node), None);
        pool.nodes[node].disk.set_failing_syncs(false);
        pool.nodes[node].host.resume();
    }
    pool.start_all(pool.all_but(&pool.running())).await;
    sleep(seconds(3)).await;
    if pool.nodes.len() < 5 {
        pool.resume_if_asked(&[]).await;
    }
    pool.await_health(seconds(20)).await;
}

/// The leader as often as anyone else.
fn target(pool: &Pool) -> usize {
    pool.leader().filter(|_| pool.rng.percent(40)).unwrap_or(pool.rng.index(pool.nodes.len()))
}

async fn any_faults_on_sound_disks(world: World) -> Vec<String> {
    let size = [2, 3, 5, 5, 8, 8][world.rng().index(6)];
    let mut pool = Pool::up(world, size).await;
    for _ in 0..3 {
        for _ in 0..12 {
            let node = target(&pool);
            disturb(&mut pool, node);
            if pool.rng.percent(20) {
                pool.network.heal();
            }
            sleep(pool.rng.millis(0..1500)).await;
        }
        heal(&mut pool).await;
    }
    pool.ledger.lock().acknowledged.clone()
}

#[test]
fn any_number_of_nodes_crash_freeze_and_are_cut_off() {
    for_seeds(0..24, async |world| drop(any_faults_on_sound_disks(world).await));
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(World::run(1, any_faults_on_sound_disks), World::run(1, any_faults_on_sound_disks));
}

#[test]
fn hazard_2_two_nodes_suffer_anything_while_any_others_restart() {
    for_seeds(0..24, async |world| {
        let size = [5, 6, 8][world.rng().index(3)];
        let mut pool = Pool::up(world, size).await;
        let mut old: Vec<_> = pool.nodes.iter().map(|node| vec![node.disk.copy()]).collect();
        for _ in 0..3 {
            let first = target(&pool);
            let victims = [first, pool.choose(1, pool.all_but(&[first]))[0]];
            let mut emptied = BTreeSet::new();
            for _ in 0..10 {
                let victim = victims[pool.rng.index(2)];
                old[victim].push(pool.nodes[victim].disk.copy());
                sleep(pool.rng.millis(0..1500)).await;
                match pool.rng.index(5) {
                    0 | 1 => disturb(&mut pool, victim),
                    2 | 3 => {
                        let image = pool.rng.pick(&old[victim]).unwrap();
                        emptied.extend(harm_disk(&mut pool, victim, image).then_some(victim));
                        pool.ledger.lock().may_rest_on_one_disk = size == 5 && emptied.len() == 2;
                    }
                    _ => {
                        let restarted = pool.choose(1 + pool.rng.index(size), pool.all());
                        pool.cut_power(&restarted);
                        pool.start_all(restarted).await;
                    }
                }
            }
            heal(&mut pool).await;
            pool.ledger.lock().may_rest_on_one_disk = false;
        }
        assert_eq!(pool.ledger.lock().stops, 0, "two losses have stopped the user");
    });
}
