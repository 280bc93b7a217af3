//! One promise of the store at a time.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use super::*;

const SIZES: [usize; 9] =
    [1, 4096, 4097, 16 << 10, (16 << 10) + 1, 64 << 10, (64 << 10) + 1, MIB + 5, 9 * MIB];

#[test]
fn any_range_of_any_size_reads_back_before_and_after_a_power_cut() {
    on_rig(async |mut rig| {
        for (number, len) in (0..).zip(SIZES) {
            put(&rig.store, number, len).await.unwrap();
        }
        let rng = rig.world.rng();
        for _ in 0..2 {
            for (number, len) in (0..).zip(SIZES) {
                let expected = contents(number, len);
                for _ in 0..10 {
                    let start = rng.within(0..len as u64);
                    let end = rng.within(start..len as u64 + 1);
                    let read = rig.store.read(key(number).name, start..end).await.unwrap();
                    assert!(read == expected[start as usize..end as usize]);
                }
                assert_eq!(rig.store.verify(key(number)).await, Ok(len as u64));
            }
            rig.restart(FakeDisk::cut_power).await;
        }
        assert_eq!(rig.store.keys(), Vec::from_iter((0..9).map(key)));
    });
}

#[test]
fn bad_calls_fail_and_change_nothing() {
    on_rig(async |rig| {
        put(&rig.store, 1, 100).await.unwrap();
        assert!(matches!(put(&rig.store, 2, 0).await, Err(StoreError::Io(_))));
        assert!(matches!(rig.store.read(key(1).name, 0..101).await, Err(StoreError::Io(_))));
        assert_eq!(check(&rig.store, 2, 1).await, Err(StoreError::Absent));
        assert_eq!(check(&rig.store, 1, 100).await, Ok(()));
    });
}

#[test]
fn hazard_5_a_late_delete_spares_a_newer_placement() {
    on_rig(async |rig| {
        let repaired = ShardKey { placed_by: TxnId { sequence: 9, ..key(1).placed_by }, ..key(1) };
        put(&rig.store, 1, 5000).await.unwrap();
        rig.store.put(repaired, contents(1, 5000), Durability::Synced).await.unwrap();
        rig.store.delete(key(1));
        assert_eq!(rig.store.keys(), [repaired]);
        assert_eq!(check(&rig.store, 1, 5000).await, Ok(()));
    });
}

#[test]
fn a_damaged_shard_is_never_served_but_quarantined_and_reported() {
    on_rig(async |rig| {
        put(&rig.store, 1, MIB).await.unwrap();
        rig.disk.flip_bit_at("bulk-00000.slab", (MIB + MIB / 2) as u64);
        assert!(rig.store.read(key(1).name, 0..4096).await.is_ok());
        assert_eq!(check(&rig.store, 1, MIB).await, Err(StoreError::Damaged));
        assert_eq!(rig.store.take_damaged(), [key(1)]);
        assert!(!rig.store.contains(&key(1)));
        assert_eq!(rig.store.free_bytes(), CONFIG.capacity_bytes);
        sleep(Duration::from_secs(600)).await;
        assert_eq!((rig.store.take_damaged(), rig.store.keys()), (vec![], vec![key(1)]));
        rig.store.delete(key(1));
        assert_eq!(rig.store.used_bytes(), 0);
    });
}

#[test]
fn putting_again_repairs_a_copy() {
    on_rig(async |rig| {
        put(&rig.store, 1, 100).await.unwrap();
        rig.disk.flip_bit_at("small-00000.slab", MIB as u64);
        put(&rig.store, 1, 100).await.unwrap();
        assert_eq!((check(&rig.store, 1, 100).await, rig.store.used_bytes()), (Ok(()), 4096));
    });
}

#[test]
fn a_scrub_repairs_a_rotten_slot() {
    on_rig(async |mut rig| {
        put(&rig.store, 1, 100).await.unwrap();
        rig.disk.flip_bit_at("small-00000.slab", 70);
        assert_eq!(rig.store.verify(key(1)).await, Ok(100));
        sleep(Duration::from_secs(1)).await;
        rig.restart(FakeDisk::cut_power).await;
        assert_eq!(check(&rig.store, 1, 100).await, Ok(()));
    });
}

#[test]
fn a_failed_sync_is_not_acknowledged_and_the_store_recovers() {
    on_rig(async |rig| {
        rig.disk.set_failing_syncs(true);
        assert!(put(&rig.store, 1, 100).await.is_err() && put(&rig.store, 2, MIB).await.is_err());
        assert_eq!((rig.store.keys(), rig.store.used_bytes()), (vec![], 0));
        rig.disk.set_failing_syncs(false);
        assert_eq!(put(&rig.store, 1, 100).await, Ok(()));
    });
}

#[test]
fn a_store_at_capacity_reads_deletes_and_then_takes_more() {
    World::run(1, async |world| {
        let rig = Rig::new(world, StoreConfig { capacity_bytes: 4 * MIB as u64, ..CONFIG }).await;
        let results = join_all((0..5).map(|number| put(&rig.store, number, MIB))).await;
        assert_eq!(results.iter().filter(|result| **result == Err(StoreError::Full)).count(), 2);
        let held = rig.store.keys()[0].name.extent.0 as u64;
        assert_eq!(check(&rig.store, held, MIB).await, Ok(()));
        assert_eq!(put(&rig.store, held, MIB).await, Ok(()));
        rig.store.delete(key(held));
        assert_eq!(put(&rig.store, 9, MIB).await, Ok(()));
    });
}

#[test]
fn hazard_10_a_full_file_system_keeps_room_for_raft() {
    on_rig(async |rig| {
        rig.disk.set_capacity_bytes(48 * MIB as u64);
        let mut number = 0;
        while put(&rig.store, number, MIB).await != Err(StoreError::Full) {
            number += 1;
        }
        assert!(number >= 10 && rig.disk.used_bytes() <= 17 * MIB as u64);
        rig.disk.set_full(true);
        assert_eq!(check(&rig.store, 0, MIB).await, Ok(()));
        rig.store.delete(key(0));
        assert_eq!(put(&rig.store, number, MIB).await, Ok(()));
    });
}

#[test]
fn large_shards_that_nearly_fill_the_file_system_leave_the_rest_to_small_ones() {
    for count in [20, 30, 45] {
        on_rig(async |rig| {
            // The store keeps 32 MiB free, so about 6 MiB are left over.
            rig.disk.set_capacity_bytes((count + 40) * MIB as u64);
            for number in 0..count {
                put(&rig.store, number, MIB).await.unwrap();
            }
            assert_eq!(put(&rig.store, count, 24).await, Ok(()), "after {count} MiB");
        });
    }
}

#[test]
fn rewriting_keeps_its_flash_and_idleness_gives_it_back() {
    on_rig(async |rig| {
        put(&rig.store, 1000, MIB).await.unwrap();
        let mut peak_bytes = 0;
        for sweep in 0..30 {
            for part in 0..8 {
                put(&rig.store, sweep * 8 + part, MIB).await.unwrap();
                sleep(Duration::from_millis(700)).await;
                peak_bytes = peak_bytes.max(rig.disk.used_bytes());
                assert!(
                    rig.disk.used_bytes() >= peak_bytes.min(18 * MIB as u64),
                    "punched too soon"
                );
            }
            (0..sweep * 8).for_each(|number| rig.store.delete(key(number)));
        }
        assert!(peak_bytes < 28 * MIB as u64);
        (0..240).for_each(|number| rig.store.delete(key(number)));
        sleep(Duration::from_secs(4)).await;
        assert!(rig.disk.used_bytes() < 3 * MIB as u64);
        assert_eq!(check(&rig.store, 1000, MIB).await, Ok(()));
        rig.store.delete(key(1000));
        sleep(Duration::from_secs(1)).await;
        assert_eq!(rig.disk.files(), []);
    });
}

#[test]
fn while_small_commits_go_on_free_flash_goes_back_little_by_little() {
    on_rig(async |rig| {
        for number in 0..60 {
            put(&rig.store, number, MIB).await.unwrap();
        }
        (0..60).for_each(|number| rig.store.delete(key(number)));
        let mut used_bytes = rig.disk.used_bytes();
        for second in 0..200 {
            put(&rig.store, 1000, 100).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            let freed_bytes = used_bytes.saturating_sub(rig.disk.used_bytes());
            assert!(freed_bytes <= 4 * MIB as u64, "{freed_bytes} in second {second}");
            used_bytes = rig.disk.used_bytes();
        }
        assert!(used_bytes < 10 * MIB as u64);
    });
}

#[test]
fn pages_are_not_reused_under_a_read() {
    on_rig(async |rig| {
        put(&rig.store, 1, MIB).await.unwrap();
        rig.disk.set_latency_ms(60_000..60_000);
        let store = rig.store.clone();
        let slow_read = rig.host.run(async move { check(&store, 1, MIB).await });
        sleep(Duration::from_millis(5)).await;
        rig.disk.set_latency_ms(0..3);
        rig.store.delete(key(1));
        sleep(Duration::from_secs(10)).await;
        join_all((2..10).map(|number| put(&rig.store, number, MIB))).await;
        assert_eq!(slow_read.await, Some(Ok(())));
    });
}

#[test]
fn more_shards_than_one_table_holds() {
    on_rig(async |mut rig| {
        for batch in 0..170 {
            join_all((0..100).map(|number| put(&rig.store, batch * 100 + number, 9))).await;
        }
        rig.restart(FakeDisk::cut_power).await;
        assert_eq!((rig.store.keys().len(), rig.disk.files().len()), (17_000, 2));
        assert_eq!(check(&rig.store, 16_999, 9).await, Ok(()));
    });
}

#[test]
fn another_pools_flash_is_refused_and_left_alone() {
    on_rig(async |mut rig| {
        put(&rig.store, 1, 100).await.unwrap();
        let (host, config) = (rig.world.boot(), StoreConfig { pool: PoolId(8), ..CONFIG });
        let refusal =
            ShardStore::open(host.host(), rig.disk.mount(&host), config).await.err().unwrap();
        assert!(refusal.to_string().contains("belongs to pool 0000000000000007"));
        rig.restart(|_| ()).await;
        assert_eq!(check(&rig.store, 1, 100).await, Ok(()));
    });
}

#[test]
fn a_shard_takes_as_much_flash_as_the_directory_reckons() {
    on_rig(async |rig| {
        for (number, len) in (0..).zip(SIZES) {
            let before = rig.store.used_bytes();
            put(&rig.store, number, len).await.unwrap();
            let reckoned = saltpan_proto::shard_bytes_on_flash(len as u64);
            assert_eq!(rig.store.used_bytes() - before, reckoned, "{len}");
        }
    });
}

#[test]
fn a_large_shards_memory_is_free_before_its_sync_but_it_is_not_acknowledged() {
    on_rig(async |rig| {
        rig.disk.set_latency_ms(10..11);
        let shard = contents(0, MIB);
        let mut put = std::pin::pin!(rig.store.put(key(0), shard.clone(), Durability::Synced));
        while !shard.is_unique() {
            assert!(futures::poll!(&mut put).is_pending());
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
        assert!(futures::poll!(&mut put).is_pending() && !rig.store.contains(&key(0)));
        assert_eq!((put.await, check(&rig.store, 0, MIB).await), (Ok(()), Ok(())));
    });
}

/// The syncs and the time that some puts take together, once the store has warm room for them.
async fn cost_of_puts(rig: &Rig, count: u64, len: usize) -> (u64, Duration) {
    let put_all = || futures::future::try_join_all((0..count).map(|it| put(&rig.store, it, len)));
    // Each round's shards replace the last's, and so need room beside them.
    for _ in 0..3 {
        put_all().await.unwrap();
    }
    sleep(Duration::from_millis(600)).await;
    let syncs = rig.host.host().metrics().counter("flash_syncs");
    let (before, started) = (syncs.get(), tokio::time::Instant::now());
    put_all().await.unwrap();
    (syncs.get() - before, started.elapsed())
}

#[test]
fn shards_that_are_written_together_share_syncs() {
    on_rig(async |rig| {
        rig.disk.set_latency_ms(1..4);
        let (syncs, _) = cost_of_puts(&rig, 24, MIB).await;
        assert!(syncs <= 5, "{syncs}");
    });
}

#[test]
fn a_lone_shard_waits_for_no_other() {
    on_rig(async |rig| {
        rig.disk.set_latency_ms(1..2);
        let (syncs, took) = cost_of_puts(&rig, 1, MIB).await;
        assert!(syncs == 1 && took < Duration::from_millis(10), "{syncs} {took:?}");
    });
}

#[test]
fn a_rewrite_goes_where_the_last_version_was_rather_than_to_spare_room() {
    on_rig(async |mut rig| {
        const SHARDS_OF_SLAB: u64 = 31;
        rig.disk.set_latency_ms(1..2);
        for number in 0..2 * SHARDS_OF_SLAB {
            put(&rig.store, number, 4 * MIB).await.unwrap();
        }
        (SHARDS_OF_SLAB..2 * SHARDS_OF_SLAB).for_each(|number| rig.store.delete(key(number)));
        // Until the reclaimer has flushed that, so that its next tick is far off.
        let syncs = rig.host.host().metrics().counter("flash_syncs");
        let before = syncs.get();
        while syncs.get() == before {
            sleep(Duration::from_millis(10)).await;
        }
        (0..SHARDS_OF_SLAB).for_each(|number| rig.store.delete(key(number)));
        let puts = stream::iter(100..124).map(|number| put(&rig.store, number, 4 * MIB));
        puts.buffer_unordered(3).try_collect::<()>().await.unwrap();

        rig.restart(|disk| disk.delete("bulk-00001.slab")).await;
        let in_first_slab = Vec::from_iter((100..124).filter(|&it| rig.store.contains(&key(it))));
        assert!(in_first_slab.len() >= 18, "{in_first_slab:?}");
        for number in in_first_slab {
            assert_eq!(check(&rig.store, number, 4 * MIB).await, Ok(()));
        }
    });
}
