//! A node's only drive dies, and its process runs on.

use std::time::Duration;

use saltpan_engine::{Config, Engine};
use saltpan_proto::{Intent, Result};
use saltpan_runtime::fake::{FakeDisk, World};
use tokio::time::sleep;

use crate::pool::{Pool, begin, create, read, total};

const SLAB_BYTES: usize = 900 << 10;
const SLABS: usize = 12;

fn contents(slab: usize) -> Vec<u8> {
    (0..SLAB_BYTES).map(|at| ((at + slab) % 251) as u8).collect()
}

async fn write(engine: &Engine, slab: usize, len: usize) -> Result<()> {
    let txn = begin(engine, Intent::Write, slab * SLAB_BYTES..slab * SLAB_BYTES + len).await?;
    txn.write(0, &[(0, &contents(slab)[..len])]).await?;
    txn.commit(Duration::from_secs(9)).await.map(drop)
}

async fn fill(engine: &Engine) -> Result<()> {
    for slab in 0..SLABS {
        write(engine, slab, SLAB_BYTES).await?;
    }
    Ok(())
}

async fn is_whole(engine: &Engine) -> Result<bool> {
    let found = read(&begin(engine, Intent::Read, 0..SLABS * SLAB_BYTES).await?).await?;
    Ok(found.into_iter().eq((0..SLABS).flat_map(contents)))
}

fn set_dead(pool: &Pool, node: usize, is_dead: bool) {
    pool.disks[node].set_bad_reads(if is_dead { 100 } else { 0 }, 0);
    pool.disks[node].set_failing_syncs(is_dead);
}

#[test]
fn a_dead_drive_that_only_writers_have_met_is_repaired() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 8, |it| it).await;
        create(&nodes[7].engine, (SLABS + 1) * SLAB_BYTES).await;
        fill(&nodes[7].engine).await.unwrap();
        let extent = nodes[7].store.keys()[0].name.extent;
        let (fellows, others): (Vec<_>, Vec<_>) =
            nodes[..7].iter().partition(|it| !it.store.keys_of(extent..=extent).is_empty());
        set_dead(&pool, 7, true);
        write(&nodes[7].engine, SLABS, 100).await.unwrap();
        sleep(Duration::from_secs(40)).await;
        fellows[..2].iter().for_each(|node| node.host.kill());
        sleep(Duration::from_secs(10)).await;
        assert_eq!(is_whole(&others[0].engine).await, Ok(true));
        assert_eq!(total(&nodes, "flash_drives_failed"), 1);
    });
}

#[test]
fn commits_go_on_beside_a_dead_drive_in_the_only_node_of_a_third_domain() {
    World::run(0, async |world| {
        let in_racks = |it: Config| Config { domain: format!("rack {}", it.node.0 / 2), ..it };
        let (pool, nodes) = Pool::found(world, 5, in_racks).await;
        let engine = &nodes[0].engine;
        let under_protected =
            async || engine.status().await.directory.unwrap().under_protected_bytes;
        create(engine, SLABS * SLAB_BYTES).await;
        set_dead(&pool, 4, true);
        write(engine, 0, 100).await.unwrap();
        fill(engine).await.unwrap();
        assert!(under_protected().await > 0);
        assert_eq!(total(&nodes, "topped_up_bytes"), 0, "end calls sent their bytes again");
        assert_eq!(is_whole(engine).await, Ok(true));

        set_dead(&pool, 4, false);
        sleep(Duration::from_secs(120)).await;
        assert_eq!(under_protected().await, 0);
        assert_eq!(is_whole(engine).await, Ok(true));
    });
}

#[test]
fn commits_go_on_beside_a_hung_drive_in_the_only_node_of_a_third_domain() {
    for first_len in [100, SLAB_BYTES] {
        World::run(0, async |world| {
            let in_racks = |it: Config| Config { domain: format!("rack {}", it.node.0 / 2), ..it };
            let (pool, nodes) = Pool::found(world, 5, in_racks).await;
            let engine = &nodes[0].engine;
            create(engine, SLABS * SLAB_BYTES).await;
            pool.disks[4].set_hung(true);
            write(engine, 0, first_len).await.unwrap();
            for slab in 0..SLABS {
                write(&nodes[slab % 5].engine, slab, SLAB_BYTES).await.unwrap();
                sleep(Duration::from_secs(8)).await;
            }

            pool.disks[4].set_hung(false);
            sleep(Duration::from_secs(120)).await;
            assert_eq!(engine.status().await.directory.unwrap().under_protected_bytes, 0);
            assert_eq!(is_whole(engine).await, Ok(true));
        });
    }
}

#[test]
fn the_scrub_of_a_sound_drive_goes_on_beside_a_hung_one() {
    World::run(0, async |world| {
        let often = |it| Config { scrub_rest: Duration::from_secs(5), ..it };
        let (mut pool, mut nodes) = Pool::found(world.clone(), 3, often).await;
        pool.second_disks.insert(2, FakeDisk::new(&world));
        nodes[2].host.kill();
        nodes[2] = pool.start(2).await;
        sleep(Duration::from_secs(10)).await;
        create(&nodes[0].engine, SLABS * SLAB_BYTES).await;
        fill(&nodes[0].engine).await.unwrap();
        pool.second_disks[&2].set_hung(true);
        sleep(Duration::from_secs(10)).await;
        let passes = total(&nodes[2..], "scrub_passes");
        sleep(Duration::from_secs(200)).await;
        assert!(total(&nodes[2..], "scrub_passes") > passes);
    });
}

#[test]
fn a_drive_that_dies_in_an_idle_pool_is_repaired() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 8, |it| it).await;
        create(&nodes[7].engine, SLABS * SLAB_BYTES).await;
        fill(&nodes[7].engine).await.unwrap();
        let extent = nodes[7].store.keys()[0].name.extent;
        let (fellows, others): (Vec<_>, Vec<_>) =
            nodes[..7].iter().partition(|it| !it.store.keys_of(extent..=extent).is_empty());
        sleep(Duration::from_secs(90)).await;
        set_dead(&pool, 7, true);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(total(&nodes, "flash_drives_failed"), 1);
        sleep(Duration::from_secs(35)).await;
        fellows[..2].iter().for_each(|node| node.host.kill());
        sleep(Duration::from_secs(10)).await;
        assert_eq!(is_whole(&others[0].engine).await, Ok(true));
    });
}
