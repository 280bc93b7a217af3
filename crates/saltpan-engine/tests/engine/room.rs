//! Pools that are short of flash, or whose nodes differ in size.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use saltpan_engine::{Config, Engine, LayoutPolicy, Transaction, Urgency};
use saltpan_proto::directory::NodeState;
use saltpan_proto::status::DirectoryStatus;
use saltpan_proto::{
    ArraySpec, CatalogChange, Error, ErrorKind, Intent, NodeId, Reason, Result, User,
};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::pool::{
    Node, Pool, begin, begin_as, begin_in, create, create_named, operator, read, total, user,
};

const SHARD_BYTES: usize = 128 << 10;
const EXTENT_BYTES: usize = 6 * SHARD_BYTES;
const WITHIN: Duration = Duration::from_millis(9500);

fn small(config: Config) -> Config {
    let shard_bytes = SHARD_BYTES as u64;
    let (layout, least_coded_bytes) = (LayoutPolicy::Striped, shard_bytes / 2);
    Config { layout, shard_bytes, least_coded_bytes, memory_bytes: 32 << 20, ..config }
}

fn contents(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|at| (at % 251 + at / 4099) as u8).collect()
}

async fn write(engine: &Engine, bytes: usize) -> Transaction {
    let txn = begin_as(user(), engine, Intent::Write, 0..bytes).await.unwrap();
    txn.write(0, &[(0, &contents(bytes))]).await.unwrap();
    txn
}

async fn fill(engine: &Engine, bytes: usize) {
    create(engine, bytes).await;
    write(engine, bytes).await.commit(WITHIN).await.unwrap();
}

async fn assert_intact(engine: &Engine, bytes: usize) {
    let reader = begin(engine, Intent::Read, 0..bytes).await.unwrap();
    assert!(read(&reader).await.unwrap() == contents(bytes));
}

async fn wait_s(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

async fn status(node: &Node) -> DirectoryStatus {
    node.engine.status().await.directory.unwrap()
}

/// The most cuts of any one extent that are on flash.
fn most_cuts(nodes: &[Node]) -> usize {
    let keys = nodes.iter().flat_map(|node| node.store.keys());
    let cuts = Vec::from_iter(BTreeSet::from_iter(keys.map(|it| (it.name.extent, it.name.data))));
    cuts.chunk_by(|a, b| a.0 == b.0).map(<[_]>::len).max().unwrap_or(0)
}

#[test]
fn a_writer_frees_the_cut_that_a_full_holder_has_turned_down() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 8, small).await;
        create(&nodes[0].engine, 10 * EXTENT_BYTES).await;
        pool.disks[7].set_full(true);
        let txn = write(&nodes[0].engine, 10 * EXTENT_BYTES).await;
        wait_s(5).await;
        assert_eq!(most_cuts(&nodes), 1);
        txn.commit(WITHIN).await.unwrap();
        nodes[..2].iter().for_each(|node| node.host.kill());
        assert_intact(&nodes[2].engine, 10 * EXTENT_BYTES).await;
    });
}

#[test]
fn an_open_transaction_frees_the_cut_that_a_top_up_has_replaced() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, 8, small).await;
        create(&nodes[0].engine, 10 * EXTENT_BYTES).await;
        let txn = write(&nodes[0].engine, 10 * EXTENT_BYTES).await;
        wait_s(1).await;
        nodes[7].host.kill();
        wait_s(20).await;
        assert!(total(&nodes, "topped_up_bytes") > 0);
        assert_eq!(most_cuts(&nodes[..7]), 1);
        txn.commit(WITHIN).await.unwrap();
        nodes[..2].iter().for_each(|node| node.host.kill());
        assert_intact(&nodes[2].engine, 10 * EXTENT_BYTES).await;
    });
}

/// Five of the seven that are left are full, so no layout fits, and every task fails.
#[test]
fn a_repair_that_finds_no_room_leaves_none_of_its_attempts_on_flash() {
    World::run(0, async |world| {
        let (mut pool, mut nodes) = Pool::with_flash(world, 8, 64 << 20, small).await;
        fill(&nodes[0].engine, 10 * EXTENT_BYTES).await;
        pool.flash_bytes = nodes[2].store.used_bytes();
        for (number, node) in nodes.iter_mut().enumerate().take(7).skip(2) {
            node.host.kill();
            *node = pool.start(number).await;
            wait_s(5).await;
        }
        nodes[7].host.kill();
        wait_s(10).await;
        let mut cluttered = 0;
        for _ in 0..300 {
            sleep(Duration::from_millis(100)).await;
            assert!(most_cuts(&nodes[..7]) <= 2, "an attempt has outlived the next");
            cluttered += u32::from(most_cuts(&nodes[..7]) > 1);
        }
        assert!(total(&nodes, "tasks_failed") > 0 && cluttered < 60, "{cluttered} of 300 looks");
        nodes[7] = pool.start(7).await;
        wait_s(10).await;
        assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0);
        assert_intact(&nodes[0].engine, 10 * EXTENT_BYTES).await;
    });
}

/// Two versions take 80% of the flash, or 88% of seven nodes' if the second leaves the slow disk out.
#[test]
fn a_slow_disk_that_has_stalled_once_is_used_again_before_the_others_are_full() {
    const BYTES: usize = 51 * EXTENT_BYTES;
    for latency_ms in [300, 750] {
        World::run(0, async |world| {
            let (pool, nodes) = Pool::with_flash(world, 8, 16 << 20, small).await;
            let engine = &nodes[0].engine;
            fill(engine, BYTES).await;
            pool.disks[7].set_latency_ms(latency_ms..latency_ms + 1);
            write(engine, 10 * EXTENT_BYTES).await.abort().await;
            wait_s(10).await;
            let stall = async {
                pool.disks[7].set_hung(true);
                wait_s(12).await;
                pool.disks[7].set_hung(false);
            };
            futures::join!(stall, async { drop(write(engine, EXTENT_BYTES).await) });
            wait_s(20).await;
            assert_eq!(total(&nodes, "flash_slow"), 1);
            write(engine, BYTES).await.commit(WITHIN).await.unwrap();
            assert_intact(engine, BYTES).await;
        });
    }
}

#[test]
fn a_pool_that_is_a_little_larger_than_a_stripe_fills_evenly() {
    for count in [9, 10, 11, 13] {
        World::run(0, async |world| {
            let (_pool, nodes) = Pool::with_flash(world, count, 16 << 20, small).await;
            let extents = 128 * count * 80 / 100 / 8;
            create(&nodes[0].engine, extents * EXTENT_BYTES).await;
            for at in 0..extents {
                let bytes = at * EXTENT_BYTES..(at + 1) * EXTENT_BYTES;
                let txn = begin_as(user(), &nodes[at % count].engine, Intent::Write, bytes).await;
                let txn = txn.unwrap();
                txn.write(0, &[(0, &contents(EXTENT_BYTES))]).await.unwrap();
                txn.commit(WITHIN).await.unwrap();
            }
            let held = status(&nodes[0]).await.held_bytes;
            assert!(held.values().all(|&it| it < (16 << 20) / 100 * 85), "{held:?}");
        });
    }
}

#[test]
fn a_cached_shard_that_is_damaged_is_dropped() {
    World::run(0, async |world| {
        let scrub_rest = Duration::from_secs(1);
        let configure = move |it| Config { layout: LayoutPolicy::Local, scrub_rest, ..small(it) };
        let (pool, nodes) = Pool::found(world, 8, configure).await;
        fill(&nodes[0].engine, 10 * EXTENT_BYTES).await;
        for _ in 0..20 {
            pool.disks[0].flip_bit(|name| name.ends_with(".slab"));
        }
        wait_s(30).await;
        assert!(total(&nodes, "damaged_shards") > 3);
        assert_eq!(total(&nodes, "quarantined_shards"), 0);
        assert_intact(&nodes[0].engine, 10 * EXTENT_BYTES).await;
    });
}

/// Four nodes hold 2+2, which three would hold as copies: twice as much on each.
#[test]
fn a_drain_is_turned_down_only_if_the_narrower_stripes_would_not_fit() {
    for (nodes, percent, fits) in [(4, 42, true), (4, 48, false), (8, 72, true), (8, 78, false)] {
        World::run(0, async |world| {
            let (_pool, nodes) = Pool::with_flash(world, nodes, 16 << 20, small).await;
            let (engine, last) = (&nodes[0].engine, nodes.len() - 1);
            fill(engine, 128 * percent / 100 * (last - 1) * SHARD_BYTES).await;
            let drain = engine.drain(&operator(), NodeId(last as u32)).await;
            assert!(if fits {
                drain.is_ok()
            } else {
                matches!(drain, Err(Error { kind: ErrorKind::NoSpace, reason: None, .. }))
            });
            wait_s(60).await;
            let expected = if fits { NodeState::Drained } else { NodeState::Up };
            assert_eq!(engine.status().await.nodes[last].state, expected);
            let held = status(&nodes[0]).await.held_bytes;
            assert!(held.values().all(|&it| it <= (16 << 20) / 10 * 9), "{held:?}");
        });
    }
}

/// As 5+2 the data takes 89% of the seven. While the old cuts are there too, holders are full for moments.
#[test]
fn repair_cuts_nothing_narrower_for_a_holder_that_is_full_only_for_a_moment() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let (_pool, nodes) = Pool::with_flash(world, 8, 16 << 20, small).await;
            let engine = &nodes[0].engine;
            fill(engine, 94 * EXTENT_BYTES).await;
            engine.drain(&operator(), NodeId(7)).await.unwrap();
            for _ in 0..200 {
                sleep(Duration::from_millis(100)).await;
                assert!(nodes.iter().flat_map(|it| it.store.keys()).all(|it| it.name.data >= 5));
            }
            assert_eq!(engine.status().await.nodes[7].state, NodeState::Drained);
        });
    }
}

/// Node 0 writes extents of 6 MiB. The others can spare a quarter of their memory for one.
fn mixed(others_bytes: u64) -> impl Fn(Config) -> Config {
    move |config| match config.node.0 {
        0..8 if config.node.0 == 0 || others_bytes == 0 => config,
        _ => Config { memory_bytes: others_bytes.max(8 << 20), ..small(config) },
    }
}

#[test]
fn a_large_node_writes_no_extent_that_the_small_ones_could_not_repair() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, 8, mixed(8 << 20)).await;
        fill(&nodes[0].engine, 24 << 20).await;
        assert!(status(&nodes[0]).await.extents >= 12);
        nodes[0].host.kill();
        wait_s(40).await;
        assert_eq!(status(&nodes[1]).await.under_protected_bytes, 0);
        assert_intact(&nodes[1].engine, 24 << 20).await;
    });
}

#[test]
fn small_nodes_are_given_no_task_for_large_extents_from_before_they_joined() {
    World::run(0, async |world| {
        let (mut pool, nodes) = Pool::found(world, 8, mixed(0)).await;
        fill(&nodes[0].engine, 120 << 20).await;
        let numbers = [(); 4].map(|()| pool.add_machine());
        let added = join_all(numbers.map(|number| pool.start(number))).await;
        wait_s(30).await;
        nodes[7].host.kill();
        wait_s(40).await;
        assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0);
        assert!(added.iter().all(|node| node.store.shard_count() > 0));
        assert_eq!(total(&added, "repaired_bytes"), 0);
        assert_intact(&nodes[0].engine, 120 << 20).await;
    });
}

/// Three nodes keep copies of 40 MiB. The fourth has 64 MiB of memory in all.
#[test]
fn a_small_node_takes_no_copy_that_would_get_it_killed() {
    World::run(0, async |world| {
        let configure = |it: Config| {
            let memory_bytes = if it.node.0 == 3 { 64 << 20 } else { 10 << 30 };
            Config { compress: false, ..Config::new(it.node, it.address, memory_bytes) }
        };
        let (mut pool, nodes) = Pool::found(world, 3, configure).await;
        fill(&nodes[0].engine, 40 << 20).await;
        write(&nodes[0].engine, 1 << 20).await.commit(WITHIN).await.unwrap();
        let number = pool.add_machine();
        let small = pool.start(number).await;
        wait_s(5).await;
        nodes[2].host.kill();
        wait_s(15).await;
        assert!(pool.largest_body_to(number) <= 1 << 20, "the large copy came whole");
        assert_eq!(small.store.shard_count(), 2, "not repaired");
        let repaired_bytes = total(std::slice::from_ref(&small), "repaired_bytes");
        assert!(repaired_bytes <= 1 << 20, "it fetched the large copy itself");
        assert_intact(&small.engine, 40 << 20).await;
    });
}

/// The only node that could take the lost shard stays full, and the task may go to any of eight.
#[test]
fn repair_waits_only_once_for_a_holder_that_stays_full() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let (mut pool, mut nodes) = Pool::with_flash(world, 8, 380 << 10, small).await;
            fill(&nodes[0].engine, EXTENT_BYTES).await;
            // A node learns that flash is short by writing.
            for node in &nodes {
                let txn = write(&node.engine, EXTENT_BYTES).await;
                wait_s(1).await;
                txn.abort().await;
                drop(txn);
                wait_s(3).await;
            }
            pool.flash_bytes = 64 << 10;
            let number = pool.add_machine();
            nodes.push(pool.start(number).await);
            wait_s(20).await;
            nodes[7].host.kill();
            wait_s(18).await;
            assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0, "seed {seed}");
            nodes[..2].iter().for_each(|node| node.host.kill());
            assert_intact(&nodes[2].engine, EXTENT_BYTES).await;
        });
    }
}

/// One holder is full. Each of the next has room for a shard of one cut, but not of the next narrower.
#[test]
fn repair_ends_although_each_narrower_cut_meets_another_full_holder() {
    const ROOM_KIB: [u64; 4] = [0, 180, 230, 330];
    for (seed, tight) in (0..6).zip((2..=4).cycle()) {
        World::run(seed, async |world| {
            let (mut pool, mut nodes) = Pool::with_flash(world, 8, 16 << 20, small).await;
            fill(&nodes[0].engine, EXTENT_BYTES).await;
            let used_bytes = nodes[0].store.used_bytes();
            nodes[7].host.kill();
            for (number, room_kib) in ROOM_KIB.into_iter().enumerate().take(tight) {
                pool.flash_bytes = used_bytes + (room_kib << 10);
                nodes[number].host.kill();
                nodes[number] = pool.start(number).await;
                wait_s(1).await;
            }
            wait_s(30).await;
            assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0, "seed {seed}");
            nodes[5..7].iter().for_each(|node| node.host.kill());
            assert_intact(&nodes[2].engine, EXTENT_BYTES).await;
        });
    }
}

/// Two holders are lost, and repair has made one of their shards anew when a third goes. No other
/// cut fits, so the repair gives up.
#[test]
fn a_repair_does_not_discard_a_shard_that_has_become_a_last_copy() {
    World::run(0, async |world| {
        let (mut pool, nodes) = Pool::with_flash(world, 8, 256 << 10, small).await;
        fill(&nodes[0].engine, EXTENT_BYTES).await;
        let numbers = [(); 2].map(|()| pool.add_machine());
        let added = join_all(numbers.map(|number| pool.start(number))).await;
        wait_s(20).await;
        pool.disks[9].set_hung(true);
        nodes[6..].iter().for_each(|node| node.host.kill());
        while added[0].store.shard_count() == 0 {
            sleep(Duration::from_millis(10)).await;
        }
        let repairs = |node: &Node| node.engine.host().metrics().counter("shards_sent").get() > 0;
        let third = (1..6).rfind(|&it| !repairs(&nodes[it])).unwrap();
        nodes[third].host.kill();
        wait_s(30).await;
        assert!(total(&added, "shards_taken_back") > 0, "the shard was never needed");
        assert_intact(&nodes[0].engine, EXTENT_BYTES).await;
    });
}

/// Three racks would need three copies, for which there is no room. So the stripes stay as they are.
#[test]
fn a_node_is_drained_onto_a_new_one_although_its_stripes_share_domains() {
    World::run(0, async |world| {
        let racks = Rc::new(Cell::new(9));
        let count = racks.clone();
        let configure =
            move |it: Config| Config { domain: (it.node.0 % count.get()).to_string(), ..small(it) };
        let (mut pool, mut nodes) = Pool::with_flash(world, 8, 16 << 20, configure).await;
        fill(&nodes[0].engine, 90 * EXTENT_BYTES).await;
        racks.set(3);
        nodes.iter().for_each(|node| node.host.kill());
        nodes = join_all((0..8).map(|number| pool.start(number))).await;
        wait_s(60).await;
        let number = pool.add_machine();
        let _added = pool.start(number).await;
        wait_s(5).await;
        let engine = &nodes[0].engine;
        engine.drain(&operator(), NodeId(2)).await.unwrap();
        wait_s(120).await;
        assert_eq!(engine.status().await.nodes[2].state, NodeState::Drained);
        assert_intact(engine, 90 * EXTENT_BYTES).await;
    });
}

/// Three racks hold only copies, however many nodes they have. Joining the slabs would free nothing, and
/// each slab that was written again would then leave its old bytes in a large extent.
#[test]
fn slabs_in_three_racks_that_are_70_percent_full_are_left_alone_and_can_be_written_again() {
    const SLAB_BYTES: usize = 720 << 10;
    const SLABS: usize = 96;
    World::run(0, async |world| {
        let configure = |it: Config| Config { domain: (it.node.0 % 3).to_string(), ..small(it) };
        let (_pool, nodes) = Pool::with_flash(world, 6, 48 << 20, configure).await;
        create(&nodes[0].engine, SLABS * SLAB_BYTES).await;
        let write_slab = async |nth: usize| {
            let bytes = nth * SLAB_BYTES..(nth + 1) * SLAB_BYTES;
            let txn = begin_as(user(), &nodes[nth % 6].engine, Intent::Write, bytes).await?;
            txn.write(0, &[(0, &contents(SLAB_BYTES))]).await?;
            txn.commit(WITHIN).await
        };
        for nth in 0..SLABS {
            write_slab(nth).await.unwrap();
        }
        wait_s(120).await;
        let compacted_bytes = total(&nodes, "compacted_bytes");
        for nth in (0..SLABS).step_by(4) {
            let written = write_slab(nth).await;
            assert!(written.is_ok(), "{written:?} after {compacted_bytes} bytes were compacted");
        }
        assert_eq!(compacted_bytes, 0);
    });
}

/// Writes the `nth` 64 KiB of the array `notes`.
async fn write_note(engine: &Engine, uid: u32, nth: usize) -> Result<()> {
    let (user, bytes) = (User { uid, ..user() }, nth << 16..(nth + 1) << 16);
    let txn = begin_in("notes", user, engine, Intent::Write, bytes).await?;
    txn.write(0, &[(0, &contents(1 << 16))]).await?;
    txn.commit(WITHIN).await.map(drop)
}

/// As copies, the data would take 93% of the three that are left, or far more than they have.
#[test]
fn writes_go_on_when_repair_has_filled_the_nodes_that_are_left() {
    for (extents, is_repaired) in [(20, true), (28, false), (48, false)] {
        World::run(0, async |world| {
            let (pool, mut nodes) = Pool::with_flash(world, 5, 16 << 20, small).await;
            let engine = &nodes[0].engine.clone();
            fill(engine, extents * EXTENT_BYTES).await;
            create_named("notes", engine, 1 << 16).await;
            nodes[3..].iter().for_each(|node| node.host.kill());
            wait_s(90).await;
            assert!(nodes[..3].iter().all(|it| it.store.used_bytes() > (16 << 20) / 100 * 93));
            assert_eq!(status(&nodes[0]).await.under_protected_bytes == 0, is_repaired);
            for turn in 0..100 {
                if turn == 50 {
                    (nodes[3], nodes[4]) = futures::join!(pool.start(3), pool.start(4));
                }
                write_note(engine, 1000, 0).await.unwrap();
                wait_s(1).await;
            }
            assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0);
            assert_intact(engine, extents * EXTENT_BYTES).await;
        });
    }
}

/// The directory counts the flash of the two as free, so it never stops that user.
#[test]
fn a_user_who_fills_the_nodes_that_are_left_leaves_room_for_another() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::with_flash(world, 5, 16 << 20, small).await;
        let engine = &nodes[0].engine;
        create_named("notes", engine, 32 << 20).await;
        nodes[3..].iter().for_each(|node| node.host.kill());
        wait_s(10).await;
        let mut nth = 1;
        while write_note(engine, 1000, nth).await.is_ok() {
            nth += 1;
            wait_s(1).await;
        }
        assert!(nodes[0].store.used_bytes() <= (16 << 20) / 100 * 92, "repair has no room");
        write_note(engine, 1001, 0).await.unwrap();
    });
}

/// Room comes after a second. Until then a large writer fills the outbox, and waits for more of it.
#[test]
fn a_small_write_waits_for_flash_although_another_user_waits_for_the_outbox() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::with_flash(world, 3, 16 << 20, small).await;
        let engine = &nodes[0].engine;
        create(engine, 32 << 20).await;
        create_named("notes", engine, 32 << 20).await;
        let open = async |user, engine, bytes: Range<usize>| {
            let txn = begin_as(user, engine, Intent::Write, bytes.clone()).await.unwrap();
            txn.write(0, &[(0, &contents(bytes.len()))]).await.unwrap();
            txn
        };
        let _uncommitted = open(user(), engine, 0..1 << 19).await;
        let hog = open(operator(), &nodes[1].engine, 1 << 19..14 << 20).await;
        wait_s(3).await;
        let mut nth = 1;
        while write_note(engine, 2000 + nth as u32, nth).await.is_ok() {
            nth += 1;
        }
        let large = open(User { uid: 77, ..user() }, engine, 16 << 20..24 << 20);
        let note = sleep(Duration::from_millis(300)).then(|()| write_note(engine, user().uid, 0));
        let (_large, noted, ()) = futures::join!(large, note, wait_s(1).map(|()| drop(hog)));
        noted.unwrap();
    });
}

/// As 5+2 the data takes 97% of the seven, so repair needs a part of what two losses keep for writers.
#[test]
fn eight_nodes_that_are_80_percent_full_repair_the_loss_of_one() {
    const BYTES: usize = 100 * EXTENT_BYTES;
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::with_flash(world, 8, 16 << 20, small).await;
        let engine = &nodes[0].engine;
        fill(engine, BYTES).await;
        let (spec, mode) = (ArraySpec::of_bytes("notes", &[32 << 20]), 0o666);
        engine.catalog(&user(), CatalogChange::Create { spec, mode }).await.unwrap();
        nodes[7].host.kill();
        wait_s(300).await;
        assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0);
        write_note(engine, 1001, 0).await.unwrap();
        nodes[..2].iter().for_each(|node| node.host.kill());
        assert_intact(&nodes[2].engine, BYTES).await;
    });
}

/// Three nodes with a window in fragments. One of them has no room for a second copy of it.
async fn with_compaction_that_does_not_fit(world: World) -> (Pool, Vec<Node>) {
    let (mut pool, mut nodes) = Pool::with_flash(world, 3, 64 << 20, small).await;
    pool.flash_bytes = 8 << 20;
    nodes[2].host.kill();
    nodes[2] = pool.start(2).await;
    wait_s(20).await;
    create_named("notes", &nodes[0].engine, 4 << 20).await;
    for nth in (0..128).map(|it| it * 37 % 128) {
        let bytes = nth << 15..(nth + 1) << 15;
        let txn = begin_in("notes", user(), &nodes[0].engine, Intent::Write, bytes).await.unwrap();
        txn.write(0, &[(0, &contents(1 << 15))]).await.unwrap();
        txn.commit(WITHIN).await.unwrap();
    }
    (pool, nodes)
}

#[test]
fn compaction_that_finds_no_room_keeps_no_writer_waiting() {
    const BYTES: usize = 300 << 10;
    World::run(0, async |world| {
        let (_pool, nodes) = with_compaction_that_does_not_fit(world).await;
        create(&nodes[0].engine, BYTES).await;
        for node in nodes.iter().cycle().take(60) {
            let started = tokio::time::Instant::now();
            write(&node.engine, BYTES).await.commit(WITHIN).await.unwrap();
            assert!(started.elapsed() < Duration::from_secs(1), "{:?}", started.elapsed());
            wait_s(1).await;
        }
        assert!(total(&nodes, "tasks_failed") > 0 && total(&nodes, "compacted_bytes") == 0);
    });
}

#[test]
fn an_idle_pool_rests_although_compaction_does_not_fit() {
    World::run(0, async |world| {
        let (_pool, nodes) = with_compaction_that_does_not_fit(world).await;
        wait_s(300).await;
        let sent = total(&nodes, "shards_sent");
        wait_s(60).await;
        assert_eq!(total(&nodes, "shards_sent"), sent, "shards are still sent");
    });
}

#[test]
fn compaction_that_has_come_to_rest_goes_on_once_there_is_room() {
    World::run(0, async |world| {
        let (mut pool, mut nodes) = with_compaction_that_does_not_fit(world).await;
        wait_s(300).await;
        assert_eq!(total(&nodes, "compacted_bytes"), 0);
        pool.flash_bytes = 64 << 20;
        nodes[2].host.kill();
        nodes[2] = pool.start(2).await;
        wait_s(40).await;
        assert!(total(&nodes, "compacted_bytes") > 0);
    });
}

/// The leader's estimate may be wrong, so it holds nothing back from a pool that is in use.
#[test]
fn compaction_that_has_come_to_rest_is_tried_again_for_a_writer() {
    World::run(0, async |world| {
        let (_pool, nodes) = with_compaction_that_does_not_fit(world).await;
        create(&nodes[0].engine, 1).await;
        wait_s(300).await;
        let failed = total(&nodes, "tasks_failed");
        let _writer = begin(&nodes[0].engine, Intent::Update, 0..1).await.unwrap();
        wait_s(45).await;
        assert!(total(&nodes, "tasks_failed") > failed);
    });
}

/// Seven large nodes and a small one are left, and each stripe needs all eight unless it is cut narrower.
#[test]
fn a_drain_that_is_accepted_leaves_no_node_over_90_percent_full() {
    World::run(0, async |world| {
        let (mut pool, mut nodes) = Pool::with_flash(world, 9, 16 << 20, small).await;
        pool.flash_bytes = 4 << 20;
        nodes[0].host.kill();
        nodes[0] = pool.start(0).await;
        wait_s(20).await;
        fill(&nodes[1].engine, 40 * EXTENT_BYTES).await;
        wait_s(30).await;
        nodes[1].engine.drain(&operator(), NodeId(8)).await.unwrap();
        wait_s(120).await;
        assert_eq!(nodes[1].engine.status().await.nodes[8].state, NodeState::Drained);
        assert!(nodes[0].store.used_bytes() <= pool.flash_bytes / 10 * 9, "over 90% full");
    });
}

/// Whether stripes must be cut narrower for it or not, and however many are small.
#[test]
fn nodes_that_a_drain_has_overfilled_are_relieved_and_the_pool_then_rests() {
    for (count, small_ones, extents) in [(9, 2, 34), (10, 1, 60), (6, 1, 20), (5, 1, 12)] {
        World::run(0, async |world| {
            let (mut pool, mut nodes) = Pool::with_flash(world, count, 16 << 20, small).await;
            pool.flash_bytes = 4 << 20;
            for (number, node) in nodes.iter_mut().enumerate().take(small_ones) {
                node.host.kill();
                *node = pool.start(number).await;
            }
            wait_s(20).await;
            let engine = &nodes[2].engine;
            fill(engine, extents * EXTENT_BYTES).await;
            wait_s(30).await;
            engine.drain(&operator(), NodeId(count as u32 - 1)).await.unwrap();
            wait_s(150).await;
            assert_eq!(engine.status().await.nodes[count - 1].state, NodeState::Drained);
            let used = Vec::from_iter(nodes[..small_ones].iter().map(|it| it.store.used_bytes()));
            assert!(used.iter().all(|&it| it <= pool.flash_bytes / 10 * 9), "{count}: {used:?}");
            let sent = total(&nodes, "shards_sent");
            wait_s(60).await;
            assert_eq!(total(&nodes, "shards_sent"), sent);
            // The directory of four nodes survives only one loss.
            nodes[..(count - 4).min(2)].iter().for_each(|node| node.host.kill());
            assert_intact(engine, extents * EXTENT_BYTES).await;
        });
    }
}

/// Its shards' own bytes are 89%. The rest is the page of checksums that each has.
#[test]
fn a_node_whose_flash_is_92_percent_full_is_relieved() {
    World::run(0, async |world| {
        let (mut pool, mut nodes) = Pool::with_flash(world, 8, 16 << 20, small).await;
        fill(&nodes[0].engine, 30 * EXTENT_BYTES).await;
        pool.flash_bytes = nodes[7].store.used_bytes() / 92 * 100;
        nodes[7].host.kill();
        nodes[7] = pool.start(7).await;
        wait_s(120).await;
        assert!(nodes[7].store.used_bytes() <= pool.flash_bytes / 10 * 9, "over 90% full");
    });
}

/// Sends a stripe to a disk of 3 s a call and to some `full` ones, with less time than a put may take.
async fn commit_beside_slow_disk(world: World, full: Range<usize>) -> Result<()> {
    let (mut pool, mut nodes) = Pool::with_flash(world, 8, 1 << 20, small).await;
    fill(&nodes[0].engine, 3 * EXTENT_BYTES).await;
    pool.flash_bytes = nodes[0].store.used_bytes();
    for number in full {
        nodes[number].host.kill();
        nodes[number] = pool.start(number).await;
        wait_s(3).await;
    }
    // After this the writer no longer waits for them to get room.
    let _ = write(&nodes[0].engine, EXTENT_BYTES).await.commit(WITHIN).await;
    pool.disks[7].set_latency_ms(3000..3001);
    wait_s(15).await;
    assert_eq!(total(&nodes, "flash_slow"), 1);
    write(&nodes[0].engine, EXTENT_BYTES).await.commit(Duration::from_millis(5500)).await.map(drop)
}

#[test]
fn an_end_call_gives_a_slow_disk_up_although_another_holder_is_full() {
    World::run(0, async |world| commit_beside_slow_disk(world, 6..7).await.unwrap());
}

#[test]
fn an_end_call_that_waits_for_a_slow_disk_since_the_others_are_full_says_no_space() {
    World::run(0, async |world| {
        let ended = commit_beside_slow_disk(world, 2..7).await;
        assert!(
            matches!(ended, Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })),
            "{ended:?}"
        );
    });
}

/// Without the disk there are too few holders, so the put to it lasts for as long as any may.
#[test]
fn a_small_write_that_has_waited_at_a_hung_disk_takes_room_that_was_freed_meanwhile() {
    World::run(0, async |world| {
        let (mut pool, mut nodes) = Pool::with_flash(world, 8, 1 << 20, small).await;
        fill(&nodes[0].engine, 3 * EXTENT_BYTES).await;
        create_named("small", &nodes[0].engine, 4096).await;
        let roomy_bytes = std::mem::replace(&mut pool.flash_bytes, nodes[0].store.used_bytes());
        for (number, node) in nodes.iter_mut().enumerate().take(7).skip(2) {
            node.host.kill();
            *node = pool.start(number).await;
            wait_s(3).await;
        }
        pool.disks[7].set_latency_ms(60_000..60_001);
        wait_s(15).await;
        let txn =
            begin_in("small", user(), &nodes[0].engine, Intent::Write, 0..4096).await.unwrap();
        txn.write(0, &[(0, &contents(4096))]).await.unwrap();
        let free = async {
            wait_s(7).await;
            nodes[6].host.kill();
            pool.flash_bytes = roomy_bytes;
            pool.start(6).await
        };
        futures::join!(txn.commit(2 * WITHIN), free).0.unwrap();
    });
}

/// Two versions take 80% of the flash. No put gets through in time, so the disk stays half empty.
#[test]
#[should_panic(expected = "NoSpace")] // Known issue K17.
fn a_disk_that_takes_seconds_does_not_make_a_pool_refuse_a_rewrite_that_fits() {
    const BYTES: usize = 51 * EXTENT_BYTES;
    World::run(0, async |world| {
        let (pool, nodes) = Pool::with_flash(world, 8, 16 << 20, small).await;
        fill(&nodes[0].engine, BYTES).await;
        pool.disks[7].set_latency_ms(1800..1801);
        write(&nodes[0].engine, BYTES).await.commit(WITHIN).await.unwrap();
    });
}

#[test]
fn large_extents_are_repaired_when_only_small_nodes_are_left() {
    World::run(0, async |world| {
        let memory_bytes = Rc::new(Cell::new(10 << 30));
        let memory = memory_bytes.clone();
        let configure = move |it: Config| Config {
            compress: false,
            ..Config::new(it.node, it.address, memory.get())
        };
        let (pool, nodes) = Pool::found(world, 8, configure).await;
        fill(&nodes[0].engine, 40 << 20).await;
        memory_bytes.set(64 << 20);
        nodes.iter().for_each(|node| node.host.kill());
        let nodes = join_all((0..7).map(|number| pool.start(number))).await;
        nodes[0].start_resume(&[7]);
        wait_s(60).await;
        assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0, "not repaired");
    });
}

/// Founds a pool of large nodes, with one large extent and perhaps a snapshot of it, and starts them
/// again, and `added` more, with 64 MiB each. Then only `kept` of the founders stay.
async fn shrink(world: World, counts: [usize; 3], bytes: usize, has_snapshot: bool) -> Vec<Node> {
    let [founders, kept, added] = counts;
    let memory_bytes = Rc::new(Cell::new(10 << 30));
    let memory = memory_bytes.clone();
    let configure = move |it: Config| Config {
        compress: false,
        ..Config::new(it.node, it.address, memory.get())
    };
    let (mut pool, nodes) = Pool::found(world, founders, configure).await;
    fill(&nodes[0].engine, bytes).await;
    if has_snapshot {
        let snapshot = CatalogChange::CreateSnapshot { name: "kept".into(), prefix: String::new() };
        nodes[0].engine.catalog(&operator(), snapshot).await.unwrap();
    }
    memory_bytes.set(64 << 20);
    nodes.iter().for_each(|node| node.host.kill());
    let numbers = Vec::from_iter((0..founders).chain((0..added).map(|_| pool.add_machine())));
    let mut nodes = join_all(numbers.into_iter().map(|number| pool.start(number))).await;
    nodes[0].start_resume(&[]);
    wait_s(20).await;
    nodes.drain(kept..founders).for_each(|node| node.host.kill());
    // The old version of what is rewritten is kept for five minutes, for a node that has fallen silent.
    wait_s(if nodes.len() == 3 { 360 } else { 60 }).await;
    // So small a pool restarts only at an operator's word, which stops its users.
    if founders < 5 {
        let refusal = begin(&nodes[0].engine, Intent::Write, 0..1).await.err();
        assert_eq!(refusal.expect("nobody was stopped").reason, Some(Reason::InDoubt));
        let accept = CatalogChange::AcceptRecovery { is_for_everyone: true };
        nodes[0].engine.catalog(&operator(), accept).await.unwrap();
    }
    nodes
}

/// A stripe is filled up, cut narrower and made into copies, and a copy is made from copies.
#[test]
fn what_small_nodes_have_repaired_of_a_large_extent_is_right_after_two_more_losses() {
    const BYTES: usize = (34 << 20) + 12_345;
    for counts in [[8, 6, 2], [8, 7, 0], [3, 2, 4], [4, 3, 0]] {
        World::run(0, async |world| {
            let nodes = shrink(world, counts, BYTES, false).await;
            assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0, "{counts:?}");
            let lost = if nodes.len() > 4 { 2 } else { 0 };
            nodes[..lost].iter().for_each(|node| node.host.kill());
            assert_intact(&nodes[2].engine, BYTES).await;
        });
    }
}

/// Three nodes can hold only copies, and each is too large for their memory.
#[test]
fn a_snapshots_large_extent_is_repaired_when_only_three_small_nodes_are_left() {
    World::run(0, async |world| {
        let nodes = shrink(world, [4, 3, 0], 34 << 20, true).await;
        assert_eq!(status(&nodes[0]).await.under_protected_bytes, 0, "not repaired");
    });
}

/// Three large nodes keep copies of one extent. All four then have 64 MiB, and one of the three is lost.
/// Comes back once the fourth has some of the parts of its copy.
async fn start_copy_in_parts(world: World, bytes: usize) -> (Pool, Vec<Node>) {
    let memory_bytes = Rc::new(Cell::new(10 << 30));
    let memory = memory_bytes.clone();
    let configure = move |it: Config| Config {
        compress: false,
        ..Config::new(it.node, it.address, memory.get())
    };
    let (mut pool, nodes) = Pool::found(world, 3, configure).await;
    fill(&nodes[0].engine, bytes).await;
    memory_bytes.set(64 << 20);
    nodes.iter().for_each(|node| node.host.kill());
    pool.add_machine();
    let nodes = join_all((0..4).map(|number| pool.start(number))).await;
    nodes[0].start_resume(&[]);
    wait_s(20).await;
    nodes[0].host.kill();
    for _ in 0..20_000 {
        if total(&nodes[3..], "shard_parts_received") >= 10 {
            assert!(nodes[3].store.used_bytes() >= 9 << 20, "the parts are kept from the store");
            return (pool, nodes);
        }
        sleep(Duration::from_millis(1)).await;
    }
    panic!("no copy is sent");
}

#[test]
fn a_copy_in_parts_that_is_cut_short_leaves_nothing_and_is_made_again() {
    const BYTES: usize = (34 << 20) + 12_345;
    for restarted in 1..4 {
        World::run(0, async |world| {
            let (pool, mut nodes) = start_copy_in_parts(world, BYTES).await;
            nodes[restarted].host.kill();
            pool.disks[restarted].cut_power();
            nodes[restarted] = pool.start(restarted).await;
            nodes[restarted].start_resume(&[0]);
            wait_s(60).await;
            assert_eq!(status(&nodes[3]).await.under_protected_bytes, 0);
            assert_eq!(nodes[3].store.used_bytes(), nodes[1].store.used_bytes());
            assert!(pool.largest_body_to(3) <= 1 << 20);
            let name = nodes[3].store.keys()[0].name;
            assert!(nodes[3].store.read(name, 0..BYTES as u64).await.unwrap() == contents(BYTES));
        });
    }
}

/// An extent waits 6 s for room, and the end call may have spent some of its time on others.
#[test]
fn an_end_call_that_runs_out_of_time_while_it_waits_for_flash_says_no_space() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 8, small).await;
        create(&nodes[0].engine, EXTENT_BYTES).await;
        pool.disks.iter().for_each(|disk| disk.set_full(true));
        let txn = write(&nodes[0].engine, EXTENT_BYTES).await;
        let ended = txn.commit(Duration::from_secs(4)).await;
        assert!(
            matches!(ended, Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })),
            "{ended:?}"
        );
    });
}

/// Writes the `nth` extent, on nodes that have no flash for it, and waits until it is stranded.
async fn strand(engine: &Engine, nth: usize) -> Transaction {
    let bytes = nth * EXTENT_BYTES..(nth + 1) * EXTENT_BYTES;
    let txn = begin_as(user(), engine, Intent::Write, bytes).await.unwrap();
    txn.write(0, &[(0, &contents(EXTENT_BYTES))]).await.unwrap();
    assert!(matches!(
        txn.until_stranded().await,
        Some(Error { kind: ErrorKind::NoSpace, reason: None, .. })
    ));
    txn
}

#[test]
fn a_fork_never_shows_zeros_for_bytes_that_its_parent_has_taken_back() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 8, small).await;
        create(&nodes[0].engine, EXTENT_BYTES).await;
        pool.disks.iter().for_each(|disk| disk.set_full(true));
        let txn = strand(&nodes[0].engine, 0).await;
        let early = txn.fork(0).unwrap();
        let saved = txn.salvage(0, 0..0).await.unwrap().unwrap();
        txn.salvage(0, saved).await.unwrap();
        assert!(read(&early).await.unwrap() == contents(EXTENT_BYTES));
        if let Ok(late) = txn.fork(0) {
            assert!(read(&late).await.unwrap() == contents(EXTENT_BYTES));
        }
    });
}

/// Writes extents as `uid`, whose program then takes nothing back, until the node turns one down.
async fn strand_all(engine: &Engine, uid: u32, first: usize) -> Vec<Transaction> {
    let mut idle = Vec::new();
    loop {
        let write = async |nth: usize| {
            let bytes = (first + nth) * EXTENT_BYTES..(first + nth + 1) * EXTENT_BYTES;
            let txn = begin_as(User { uid, ..user() }, engine, Intent::Write, bytes).await.unwrap();
            txn.write(0, &[(0, &contents(EXTENT_BYTES))]).await.map(|_| txn)
        };
        let written = join_all((idle.len()..idle.len() + 8).map(write));
        let written = tokio::time::timeout(3 * WITHIN, written).await.unwrap();
        let refusal = written.iter().find_map(|it| it.as_ref().err().cloned());
        idle.extend(written.into_iter().flatten());
        if let Some(error) = refusal {
            assert!(
                matches!(error, Error { kind: ErrorKind::NoSpace, reason: None, .. }),
                "{error}"
            );
            return idle;
        }
    }
}

#[test]
fn stranded_extents_are_bounded_and_never_dropped_and_stop_no_other_user() {
    World::run(0, async |world| {
        let configure = |config| Config { compress: false, ..small(config) };
        let (pool, nodes) = Pool::found(world, 8, configure).await;
        let engine = &nodes[0].engine;
        create(engine, 105 * EXTENT_BYTES).await;
        let commit = async |user, bytes: Range<usize>| {
            let txn = begin_as(user, engine, Intent::Write, bytes.clone()).await.unwrap();
            let written = async { txn.write(0, &[(0, &contents(bytes.len()))]).await };
            tokio::time::timeout(WITHIN, written).await.unwrap().unwrap();
            txn.commit(WITHIN).await.unwrap();
        };
        pool.disks.iter().for_each(|disk| disk.set_full(true));
        let mut idle = strand_all(engine, user().uid, 0).await;
        wait_s(60).await;
        // This node's flash stays full, so they stay in memory.
        pool.disks[1..].iter().for_each(|disk| disk.set_full(false));
        commit(User { uid: 77, ..user() }, 90 * EXTENT_BYTES..105 * EXTENT_BYTES).await;
        pool.disks.iter().for_each(|disk| disk.set_full(true));
        idle.extend(strand_all(engine, 77, 30).await);
        idle.extend(strand_all(engine, 78, 60).await);
        let outbox_bytes = (32 << 20) / 10;
        let stranded = idle.iter().filter_map(|txn| txn.until_stranded().now_or_never()).count();
        assert!((outbox_bytes..outbox_bytes * 7 / 3).contains(&(stranded * EXTENT_BYTES)));
        wait_s(60).await;
        check_kept(&idle).await;
        pool.disks.iter().for_each(|disk| disk.set_full(false));
        commit(user(), 90 * EXTENT_BYTES..105 * EXTENT_BYTES).await;
        check_kept(&idle).await;
    });
}

/// Their program is stopped, and takes nothing back.
#[test]
fn temporaries_that_no_flash_takes_are_kept_and_bounded() {
    World::run(0, async |world| {
        let configure = |config| Config { compress: false, ..small(config) };
        let (pool, nodes) = Pool::found(world, 3, configure).await;
        let spill = async || {
            let txn = nodes[0].engine.spill(&user(), EXTENT_BYTES as u64).unwrap();
            txn.write(0, &[(0, &contents(EXTENT_BYTES))]).await.map(|_| txn)
        };
        pool.disks[0].set_full(true);
        let mut idle = Vec::new();
        while let Ok(txn) = spill().await {
            assert!(read(&txn).await.unwrap() == contents(EXTENT_BYTES));
            idle.push(txn);
            assert!(idle.len() * EXTENT_BYTES < (32 << 20) / 10 * 4 / 3);
        }
        wait_s(60).await;
        check_kept(&idle).await;
        let refused = tokio::time::timeout(Duration::from_millis(50), spill()).await;
        assert!(
            matches!(refused, Ok(Err(Error { kind: ErrorKind::NoSpace, reason: None, .. }))),
            "each one waits in vain"
        );
        assert!(idle[0].salvage(0, 0..0).await.unwrap().is_some_and(|run| run.start == 0));
        pool.disks[0].set_full(false);
        wait_s(2).await;
        idle.push(spill().await.unwrap());
        check_kept(&idle).await;
    });
}

/// No program takes a fork's bytes back, so they go once they would stop a writer, and no sooner.
#[test]
fn forks_that_outlive_stranded_temporaries_stop_no_writer() {
    World::run(0, async |world| {
        let configure = |config| Config { compress: false, ..small(config) };
        let (pool, nodes) = Pool::found(world, 8, configure).await;
        let engine = &nodes[0].engine;
        create(engine, EXTENT_BYTES).await;
        pool.disks[0].set_full(true);
        // Small, so that a few are within their user's bound.
        let row = contents(SHARD_BYTES);
        let is_kept = async |txn: &Transaction| {
            let mut bytes = vec![0; row.len()];
            let plan = txn.plan(0, 0..row.len() as u64).await.unwrap();
            let read = txn.read(&plan, &mut bytes, Urgency::Demand).await;
            read.inspect(|()| assert!(bytes == row)).is_ok()
        };
        let (mut parents, mut forks) = (Vec::new(), Vec::new());
        loop {
            let txn = engine.spill(&user(), row.len() as u64).unwrap();
            if txn.write(0, &[(0, &row)]).await.is_err() {
                break;
            }
            forks.push(txn.fork(0).unwrap().fork(0).unwrap());
            parents.push(txn);
        }
        wait_s(5).await;
        for txn in parents.iter().chain(&forks) {
            assert!(is_kept(txn).await);
        }
        // Some programs take their bytes back, and the others free them.
        parents.truncate(parents.len() / 2);
        for txn in &parents {
            let mut saved = 0..0;
            while let Some(next) = txn.salvage(0, saved).await.unwrap() {
                saved = next;
            }
        }
        write(engine, EXTENT_BYTES).await.commit(WITHIN).await.unwrap();
        wait_s(5).await;
        let mut lost = 0;
        for fork in &forks {
            lost += usize::from(!is_kept(fork).await);
        }
        assert!((1..forks.len()).contains(&lost), "{lost} of {}", forks.len());
    });
}

/// The program keeps the bytes of the store that failed, and lays them over what it loads.
#[test]
fn a_temporary_takes_no_store_after_one_that_failed() {
    World::run(0, async |world| {
        let (_pool, nodes) = Pool::found(world, 3, small).await;
        let txn = nodes[0].engine.spill(&user(), 8).unwrap();
        txn.fail(&Error::no_space("no memory to keep track of it"));
        assert!(txn.write_after(0, &[(0, &[1])], async {}).await.is_err());
    });
}

async fn check_kept(idle: &[Transaction]) {
    for txn in idle {
        assert!(read(txn).await.unwrap() == contents(EXTENT_BYTES));
    }
}

/// Their node has flash, but they have all of it that they may.
#[test]
fn users_whose_shares_keep_their_extents_stranded_stop_nobody_else() {
    World::run(0, async |world| {
        let configure = |config| Config { compress: false, ..small(config) };
        let (pool, nodes) = Pool::with_flash(world, 8, 64 << 20, configure).await;
        let engine = &nodes[0].engine;
        create(engine, 300 * EXTENT_BYTES).await;
        pool.disks[1..].iter().for_each(|disk| disk.set_full(true));
        let mut idle = strand_all(engine, 77, 1).await;
        idle.extend(strand_all(engine, 78, 100).await);
        idle.extend(strand_all(engine, 79, 200).await);
        pool.disks.iter().for_each(|disk| disk.set_full(false));
        wait_s(60).await;
        write(engine, EXTENT_BYTES).await.commit(WITHIN).await.unwrap();
        check_kept(&idle).await;
        assert!(strand_all(engine, 77, 280).await.is_empty(), "a user could fill the flash");
        drop(idle);
        wait_s(5).await;
        let txn = begin_as(User { uid: 77, ..user() }, engine, Intent::Write, 0..1).await.unwrap();
        txn.write(0, &[(0, &[1])]).await.unwrap();
    });
}

/// One holder is full, so extents are cut anew, and each seed dooms the writer at another step of that.
#[test]
fn a_writer_that_is_doomed_while_it_places_keeps_its_bytes_and_leaves_none() {
    for seed in 0..24 {
        World::run(seed, async |world| {
            let (pool, nodes) = Pool::found(world, 8, small).await;
            let (engine, bytes) = (&nodes[0].engine, 2 * EXTENT_BYTES);
            fill(engine, bytes).await;
            let shards = || nodes.iter().map(|node| node.store.keys().len()).sum::<usize>();
            let committed = shards();
            pool.disks[7].set_full(true);
            pool.disks.iter().for_each(|disk| disk.set_latency_ms(1..5));
            let txn = begin_as(user(), engine, Intent::Update, 0..bytes).await.unwrap();
            let changed = Vec::from_iter(contents(bytes).into_iter().rev());
            txn.write(0, &[(0, &changed)]).await.unwrap();
            sleep(Duration::from_millis(seed)).await;
            txn.fail(&Error::no_space("a store failed"));
            txn.unlock_if_doomed();
            begin(engine, Intent::Update, 0..bytes).await.unwrap().abort().await;
            wait_s(20).await;
            assert!(read(&txn).await.unwrap() == changed);
            assert!(matches!(
                txn.commit(WITHIN).await,
                Err(Error { kind: ErrorKind::NoSpace, reason: None, .. })
            ));
            drop(txn);
            wait_s(20).await;
            assert_eq!(shards(), committed);
            assert_intact(engine, bytes).await;
        });
    }
}
