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
