//! One user's flood of small reads, on this node's drive and on others'.

use std::time::Duration;

use futures::future::join_all;
use saltpan_consensus::on_behalf_of;
use saltpan_engine::{Config, LayoutPolicy, Urgency};
use saltpan_proto::{Intent, PAGE_BYTES};
use saltpan_runtime::fake::World;
use tokio::time::{Instant, sleep};

use crate::pool::{Pool, begin, create, read};

const BYTES: usize = 4 << 20;
const READ_MS: u64 = 20;

#[test]
fn a_flood_of_small_reads_waits_outside_the_drives_and_another_users_reads_pass_it() {
    World::run(0, async |world| {
        let striped = |config| Config { layout: LayoutPolicy::Striped, ..config };
        let rng = world.rng();
        let (pool, nodes) = Pool::found(world, 4, striped).await;
        let engine = &nodes[0].engine;
        create(engine, BYTES).await;
        let contents = Vec::from_iter((0..BYTES).map(|_| rng.bits() as u8));
        let txn = begin(engine, Intent::Write, 0..BYTES).await.unwrap();
        txn.write(0, &[(0, &contents)]).await.unwrap();
        txn.commit(Duration::from_secs(10)).await.unwrap();
        let txn = begin(engine, Intent::Read, 0..BYTES).await.unwrap();
        assert!(read(&txn).await.unwrap() == contents);

        pool.disks.iter().for_each(|disk| disk.set_latency_ms(READ_MS..READ_MS + 1));
        let read_byte = async |at: u64| {
            let (plan, mut out) = (txn.plan(0, at..at + 1).await.unwrap(), [0]);
            txn.read(&plan, &mut out, Urgency::Demand).await.unwrap();
            assert_eq!(out[0], contents[at as usize]);
        };
        let time_reads = async |uid, step| {
            let (started, offsets) = (Instant::now(), (0..BYTES as u64).step_by(step));
            on_behalf_of(uid, join_all(offsets.map(&read_byte))).await;
            started.elapsed().as_millis() as u64
        };
        let other = async {
            sleep(Duration::from_millis(READ_MS)).await;
            time_reads(2, BYTES / 4).await
        };
        let (flood_ms, other_ms) = tokio::join!(time_reads(1, PAGE_BYTES as usize), other);
        // A fake drive serves any number of reads at once, so the flood's time shows how many it got.
        assert!(flood_ms >= 8 * READ_MS, "the flood took {flood_ms} ms");
        assert!(other_ms < 2 * READ_MS, "the other user's reads took {other_ms} ms");
    });
}
