//! Shards that come in parts.

use saltpan_flash::PartialPut;

use super::*;

/// Writes all of shard 0 but its last part, which it gives too.
async fn all_but_last(store: &ShardStore, len: usize) -> (PartialPut, Bytes) {
    let (mut put, mut rest) = (store.put_in_parts(key(0), len).await.unwrap(), contents(0, len));
    while rest.len() > MIB {
        put = put.append(rest.split_to(MIB)).await.unwrap().unwrap();
    }
    (put, rest)
}

#[test]
fn a_shard_counts_only_after_its_last_part_and_then_survives_a_power_cut() {
    for len in [(64 << 10) + 1, 3 * MIB, 3 * MIB + 5] {
        on_rig(async |mut rig| {
            let (put, last) = all_but_last(&rig.store, len).await;
            assert_eq!(check(&rig.store, 0, len).await, Err(StoreError::Absent));
            assert!(put.append(last).await.unwrap().is_none());
            assert_eq!(check(&rig.store, 0, len).await, Ok(()));
            rig.restart(FakeDisk::cut_power).await;
            assert_eq!(check(&rig.store, 0, len).await, Ok(()));
        });
    }
}

#[test]
fn a_shard_that_is_left_unfinished_takes_no_room_and_harms_no_earlier_copy() {
    on_rig(async |mut rig| {
        put(&rig.store, 0, 3 * MIB).await.unwrap();
        let used_bytes = rig.store.used_bytes();
        drop(all_but_last(&rig.store, 3 * MIB).await);
        for wrong_len in [5, MIB + 4096] {
            let (put, _) = all_but_last(&rig.store, 3 * MIB).await;
            assert!(put.append(contents(1, wrong_len)).await.is_err());
        }
        assert_eq!(rig.store.used_bytes(), used_bytes);
        let _unfinished = all_but_last(&rig.store, 3 * MIB).await;
        rig.restart(FakeDisk::cut_power).await;
        assert_eq!(rig.store.used_bytes(), used_bytes);
        assert_eq!(check(&rig.store, 0, 3 * MIB).await, Ok(()));
    });
}

#[test]
fn a_sync_that_fails_between_its_parts_fails_a_shard() {
    on_rig(async |rig| {
        let (unfinished, last) = all_but_last(&rig.store, 3 * MIB).await;
        rig.disk.set_failing_syncs(true);
        put(&rig.store, 1, MIB).await.unwrap_err();
        rig.disk.set_failing_syncs(false);
        assert!(unfinished.append(last).await.is_err());
        assert_eq!(rig.store.shard_count(), 0);
    });
}

/// Parts that were gathered in memory would get a small node killed.
#[test]
fn each_part_goes_to_the_disk_before_the_next_is_taken() {
    on_rig(async |rig| {
        let put = rig.store.put_in_parts(key(0), 3 * MIB).await.unwrap();
        rig.disk.set_hung(true);
        let appending = put.append(contents(0, MIB));
        assert!(tokio::time::timeout(std::time::Duration::from_secs(1), appending).await.is_err());
    });
}

#[test]
fn a_large_shard_is_copied_out_of_a_deleted_file_in_parts() {
    on_rig(async |mut rig| {
        put(&rig.store, 0, 9 * MIB + 5).await.unwrap();
        rig.disk.files().iter().for_each(|(name, _)| rig.disk.delete(name));
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        assert!(rig.disk.largest_read_bytes() <= MIB, "the shard was read whole");
        rig.restart(FakeDisk::cut_power).await;
        assert_eq!(check(&rig.store, 0, 9 * MIB + 5).await, Ok(()));
    });
}

#[test]
fn a_shard_that_is_deleted_while_it_is_copied_out_stays_deleted() {
    on_rig(async |mut rig| {
        put(&rig.store, 0, 9 * MIB).await.unwrap();
        rig.disk.set_latency_ms(20..21);
        rig.disk.files().iter().for_each(|(name, _)| rig.disk.delete(name));
        while rig.disk.largest_read_bytes() < MIB {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
        rig.store.delete(key(0));
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        assert_eq!((rig.store.shard_count(), rig.store.used_bytes()), (0, 0));
        rig.restart(FakeDisk::cut_power).await;
        assert_eq!(rig.store.shard_count(), 0);
    });
}

#[test]
fn a_large_shard_that_a_crash_leaves_twice_is_put_anew_in_parts() {
    on_rig(async |mut rig| {
        for _ in 0..2 {
            put(&rig.store, 0, 9 * MIB).await.unwrap();
        }
        rig.restart(FakeDisk::cut_power).await;
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        assert!(rig.disk.largest_read_bytes() <= MIB, "the shard was read whole");
        assert_eq!(rig.store.shard_count(), 1);
        assert_eq!(check(&rig.store, 0, 9 * MIB).await, Ok(()));
    });
}
