//! Files that are lost under the store, and reads that fail for a while.

use std::collections::BTreeSet;
use std::time::Duration;

use saltpan_runtime::fake::DiskImage;
use tokio::time::sleep;

use super::*;

const SIZES: [usize; 3] = [100, 40_000, MIB];

async fn put_all(store: &ShardStore, first: u64) {
    for (number, len) in (first..).zip(SIZES) {
        put(store, number, len).await.unwrap();
    }
}

async fn check_all(store: &ShardStore, first: u64) {
    for (number, len) in (first..).zip(SIZES) {
        assert_eq!(check(store, number, len).await, Ok(()));
        assert!(store.contains(&key(number)));
    }
}

fn to_each_file(disk: &FakeDisk, harm: impl Fn(&str)) {
    disk.files().iter().for_each(|(name, _)| harm(name));
}

#[test]
fn shards_in_a_deleted_or_replaced_file_are_copied_out_of_it() {
    for is_replaced in [false, true] {
        on_rig(async |mut rig| {
            put_all(&rig.store, 0).await;
            let older = rig.disk.copy();
            put_all(&rig.store, 10).await;
            to_each_file(&rig.disk, |name| match is_replaced {
                true => rig.disk.replace(name, &older),
                false => rig.disk.delete(name),
            });
            for durability in [Durability::Synced, Durability::Unsynced] {
                assert!(rig.store.put(key(9), contents(9, 100), durability).await.is_err());
            }
            sleep(Duration::from_secs(5)).await;
            put_all(&rig.store, 20).await;
            rig.restart(FakeDisk::cut_power).await;
            for first in [0, 10, 20] {
                check_all(&rig.store, first).await;
            }
        });
    }
}

#[test]
fn shards_in_a_truncated_or_overwritten_file_are_reported_though_nobody_reads_them() {
    for is_truncated in [false, true] {
        on_rig(async |mut rig| {
            put_all(&rig.store, 0).await;
            to_each_file(&rig.disk, |name| match is_truncated {
                true => rig.disk.truncate(name, 0),
                false => rig.disk.overwrite(name, &DiskImage::default()),
            });
            sleep(Duration::from_secs(2)).await;
            assert_eq!(rig.store.take_damaged().len(), SIZES.len());
            put_all(&rig.store, 10).await;
            rig.restart(FakeDisk::cut_power).await;
            check_all(&rig.store, 10).await;
        });
    }
}

#[test]
fn a_brief_io_error_is_not_reported() {
    on_rig(async |rig| {
        put_all(&rig.store, 0).await;
        rig.disk.set_bad_reads(100, 0);
        assert!(matches!(check(&rig.store, 2, MIB).await, Err(StoreError::Io(_))));
        sleep(Duration::from_secs(2)).await;
        rig.disk.set_bad_reads(0, 0);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(rig.store.take_damaged(), []);
        check_all(&rig.store, 0).await;
    });
}

#[test]
fn a_shard_leaves_quarantine_when_it_reads_well_again() {
    on_rig(async |rig| {
        put_all(&rig.store, 0).await;
        rig.disk.set_bad_reads(0, 100);
        assert!(rig.store.verify(key(2)).await.is_err());
        sleep(Duration::from_secs(5)).await;
        assert_eq!(rig.store.take_damaged(), [key(2)]);
        put_all(&rig.store, 10).await;
        sleep(Duration::from_secs(200)).await;
        rig.disk.set_bad_reads(0, 0);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(rig.store.take_recovered(), [key(2)]);
        check_all(&rig.store, 0).await;
    });
}

#[test]
fn all_shards_are_quarantined_while_every_read_fails_and_leave_when_that_ends() {
    on_rig(async |rig| {
        put_all(&rig.store, 0).await;
        let all = BTreeSet::from_iter(rig.store.keys());
        rig.disk.set_bad_reads(100, 0);
        assert!(rig.store.verify(key(2)).await.is_err());
        sleep(Duration::from_secs(5)).await;
        assert_eq!(rig.store.take_damaged(), [key(2)]);
        assert!(put(&rig.store, 10, MIB).await.is_err(), "it could never be read back");
        sleep(Duration::from_secs(200)).await;
        assert_eq!(BTreeSet::from_iter(rig.store.take_damaged()), &all - &[key(2)].into());
        rig.disk.set_bad_reads(0, 0);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(BTreeSet::from_iter(rig.store.take_recovered()), all);
        check_all(&rig.store, 0).await;
        put_all(&rig.store, 10).await;
    });
}

#[test]
fn a_table_that_cannot_be_read_at_start_up_is_left_alone_until_it_can() {
    for (failing, garbled) in [(100, 0), (50, 0), (0, 100), (30, 30)] {
        on_rig(async |mut rig| {
            put_all(&rig.store, 0).await;
            rig.restart(|disk| disk.set_bad_reads(failing, garbled)).await;
            put_all(&rig.store, 10).await;
            sleep(Duration::from_secs(200)).await;
            rig.disk.set_bad_reads(0, 0);
            sleep(Duration::from_secs(1)).await;
            check_all(&rig.store, 0).await;
            rig.restart(FakeDisk::cut_power).await;
            check_all(&rig.store, 0).await;
            check_all(&rig.store, 10).await;
        });
    }
}

#[test]
fn a_slow_disk_shows_in_the_latency_and_its_recovery_is_seen_with_no_traffic() {
    on_rig(async |rig| {
        put_all(&rig.store, 0).await;
        rig.disk.set_latency_ms(1500..1501);
        check_all(&rig.store, 0).await;
        sleep(Duration::from_secs(60)).await;
        assert!(rig.store.latency() >= Duration::from_millis(1500));
        rig.disk.set_latency_ms(0..3);
        sleep(Duration::from_secs(3)).await;
        assert!(rig.store.latency() < Duration::from_millis(5));
        assert!(rig.disk.files().iter().all(|(name, _)| name.ends_with(".slab")));
    });
}
