//! A store on several drives, of which some fail.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use saltpan_flash::DriveConfig;
use tokio::time::{Instant, sleep};

use super::*;

const SHARDS: Range<u64> = 0..36;

struct Drives {
    world: World,
    disks: Vec<FakeDisk>,
    host: FakeHost,
    store: ShardStore,
}

fn len_of(number: u64) -> usize {
    if number.is_multiple_of(4) { 5000 } else { MIB / 2 }
}

impl Drives {
    async fn open(world: World, disks: Vec<FakeDisk>) -> Self {
        let host = world.boot();
        let drive = |disk: &FakeDisk| DriveConfig {
            name: String::new(),
            disk: disk.mount(&host),
            size_bytes: 1 << 40,
            reserved_bytes: <_>::default(),
        };
        let store = ShardStore::open_drives(host.host(), disks.iter().map(drive).collect(), CONFIG);
        let store = store.await.unwrap();
        Self { world, disks, host, store }
    }

    async fn new(world: &World, count: usize) -> Self {
        Self::open(world.clone(), (0..count).map(|_| FakeDisk::new(world)).collect()).await
    }

    /// Cuts the power, and starts again with these of the drives.
    async fn restart_with(self, order: &[usize]) -> Self {
        self.host.kill();
        self.disks.iter().for_each(FakeDisk::cut_power);
        Self::open(self.world, order.iter().map(|&at| self.disks[at].clone()).collect()).await
    }

    async fn put_at_once(&self, numbers: Range<u64>) {
        let puts = numbers.map(|number| put(&self.store, number, len_of(number)));
        join_all(puts).await.into_iter().for_each(Result::unwrap);
    }

    /// Those that count as copies, each of which must be right.
    async fn counted(&self, numbers: Range<u64>) -> BTreeSet<u64> {
        let counted = BTreeSet::from_iter(numbers.filter(|&it| self.store.contains(&key(it))));
        for &number in &counted {
            assert_eq!(check(&self.store, number, len_of(number)).await, Ok(()));
        }
        counted
    }

    fn set_dead(&self, drive: usize, is_dead: bool) {
        self.disks[drive].set_bad_reads(if is_dead { 100 } else { 0 }, 0);
        self.disks[drive].set_failing_syncs(is_dead);
    }

    fn failed(&self) -> u64 {
        self.host.host().metrics().counter("flash_drives_failed").get()
    }
}

fn on_three_drives(test: impl AsyncFn(Drives)) {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let drives = Drives::new(&world, 3).await;
            drives.put_at_once(SHARDS).await;
            test(drives).await;
        });
    }
}

#[test]
fn drives_share_the_shards_and_may_be_reordered_or_left_out() {
    on_three_drives(async |drives| {
        let drives = drives.restart_with(&[2, 0, 1]).await;
        assert_eq!(drives.counted(SHARDS).await.len(), 36);
        let drives = drives.restart_with(&[0, 2]).await;
        assert_eq!(drives.counted(SHARDS).await.len(), 24);
    });
}

#[test]
fn four_drives_write_several_times_as_fast_as_one_in_simulated_time() {
    World::run(1, async |world| {
        let mut took = Vec::new();
        for count in [1, 4] {
            let drives = Drives::new(&world, count).await;
            drives.disks.iter().for_each(|disk| disk.set_latency_ms(5..30));
            let started = Instant::now();
            drives.put_at_once(0..256).await;
            took.push(started.elapsed());
        }
        assert!(took[1] * 2 < took[0], "{took:?}");
    });
}

#[test]
fn a_dead_drive_fails_no_put_and_all_its_shards_are_reported_though_nobody_reads_them() {
    on_three_drives(async |drives| {
        drives.set_dead(1, true);
        drives.put_at_once(100..112).await;
        sleep(Duration::from_secs(5)).await;
        let counted = drives.counted(SHARDS).await;
        assert_eq!((counted.len(), drives.failed()), (24, 1));
        let lost = SHARDS.filter(|number| !counted.contains(number)).map(key);
        assert_eq!(BTreeSet::from_iter(drives.store.take_damaged()), lost.collect());
        let store = &drives.store;
        assert_eq!(store.capacity_bytes(), CONFIG.capacity_bytes * 2 / 3);
        assert_eq!(store.used_bytes() + store.free_bytes(), store.capacity_bytes());

        let drives = drives.restart_with(&[0, 2]).await;
        assert_eq!(drives.counted(SHARDS).await, counted);
        assert_eq!(drives.counted(100..112).await.len(), 12);
    });
}

#[test]
fn a_drive_that_comes_back_brings_its_shards_back() {
    on_three_drives(async |drives| {
        drives.set_dead(0, true);
        drives.put_at_once(100..112).await;
        sleep(Duration::from_secs(300)).await;
        assert_eq!(drives.failed(), 1);
        drives.set_dead(0, false);
        sleep(Duration::from_secs(10)).await;
        assert_eq!((drives.failed(), drives.store.capacity_bytes()), (0, CONFIG.capacity_bytes));
        assert!(drives.store.take_recovered().len() >= 12);
        assert_eq!(drives.counted(0..112).await.len(), 48);
        assert_eq!(drives.restart_with(&[0, 1, 2]).await.counted(0..112).await.len(), 48);
    });
}

#[test]
fn dsk3_the_shards_of_a_drive_that_works_again_count_where_they_are() {
    on_three_drives(async |drives| {
        let used_files = || Vec::from_iter(drives.disks.iter().map(FakeDisk::files));
        let (before, written) = (used_files(), drives.store.used_bytes());
        drives.set_dead(0, true);
        sleep(Duration::from_secs(20)).await;
        let lost = drives.store.take_damaged();
        assert_eq!((drives.failed(), lost.len()), (1, 12));
        drives.store.delete(lost[0]);
        drives.disks[1..].iter().for_each(|disk| disk.set_full(true));
        drives.set_dead(0, false);
        sleep(Duration::from_secs(5)).await;

        assert_eq!(drives.counted(SHARDS).await.len(), 35);
        assert!(
            used_files() == before && drives.store.used_bytes() < written,
            "nothing was copied"
        );
        drives.put_at_once(100..112).await;
        drives.disks.iter().for_each(|disk| disk.set_full(false));
        assert_eq!(drives.restart_with(&[0, 1, 2]).await.counted(0..112).await.len(), 47);
    });
}

#[test]
fn shards_are_copied_off_a_drive_that_can_only_be_read() {
    on_three_drives(async |drives| {
        drives.disks[2].set_failing_syncs(true);
        drives.put_at_once(100..112).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(drives.restart_with(&[0, 1]).await.counted(0..112).await.len(), 48);
    });
}

#[test]
fn a_drive_that_is_full_or_fails_briefly_is_not_given_up() {
    on_three_drives(async |drives| {
        drives.disks[0].set_full(true);
        drives.set_dead(1, true);
        drives.put_at_once(100..136).await;
        sleep(Duration::from_secs(2)).await;
        drives.set_dead(1, false);
        sleep(Duration::from_secs(10)).await;
        assert_eq!((drives.failed(), drives.store.take_damaged()), (0, vec![]));
        assert_eq!(drives.counted(0..136).await.len(), 72);
    });
}

#[test]
fn when_every_drive_fails_no_put_is_acknowledged_and_nothing_is_deleted() {
    on_three_drives(async |drives| {
        (0..3).for_each(|drive| drives.set_dead(drive, true));
        for number in 100..110 {
            assert!(put(&drives.store, number, MIB).await.is_err());
            sleep(Duration::from_secs(2)).await;
        }
        (0..3).for_each(|drive| drives.set_dead(drive, false));
        assert_eq!(drives.restart_with(&[0, 1, 2]).await.counted(SHARDS).await.len(), 36);
    });
}

#[test]
fn a_drive_that_hangs_is_given_up_and_holds_up_no_other() {
    on_three_drives(async |drives| {
        drives.disks[1].set_hung(true);
        let _ = tokio::time::timeout(Duration::from_secs(70), drives.put_at_once(100..112)).await;
        assert_eq!((drives.failed(), drives.store.take_damaged().len()), (1, 12));
        assert!(drives.store.latency() < Duration::from_millis(100));
        drives.disks[0].files().iter().for_each(|(name, _)| drives.disks[0].delete(name));
        sleep(Duration::from_secs(5)).await;
        drives.put_at_once(200..212).await;
        let drives = drives.restart_with(&[0, 2]).await;
        assert_eq!(drives.counted(SHARDS).await.len(), 24);
        assert_eq!(drives.counted(200..212).await.len(), 12);
    });
}

/// Breaks a store's only drive, and has one put meet that. Nobody reads.
fn on_a_broken_only_drive(harm: impl Fn(&Drives), test: impl AsyncFn(Drives)) {
    World::run(0, async |world| {
        let drives = Drives::new(&world, 1).await;
        drives.put_at_once(SHARDS).await;
        harm(&drives);
        let put =
            tokio::time::timeout(Duration::from_secs(60), put(&drives.store, 100, 5000)).await;
        assert_ne!(put, Ok(Ok(())));
        sleep(Duration::from_secs(10)).await;
        assert!(drives.store.has_no_drive() && drives.failed() == 1);
        // With no capacity, its node would pass for a directory-only one.
        assert_eq!(drives.store.capacity_bytes(), CONFIG.capacity_bytes);
        test(drives).await;
    });
}

#[test]
fn an_only_drive_that_is_dead_or_hangs_has_all_its_shards_reported_until_it_is_back() {
    for hangs in [false, true] {
        let set_broken = |drives: &Drives, is_broken| match hangs {
            true => drives.disks[0].set_hung(is_broken),
            false => drives.set_dead(0, is_broken),
        };
        on_a_broken_only_drive(
            |drives| set_broken(drives, true),
            async |drives| {
                assert_eq!(drives.store.take_damaged().len(), 36);
                set_broken(&drives, false);
                sleep(Duration::from_secs(5)).await;
                assert_eq!((drives.failed(), drives.store.take_recovered().len()), (0, 36));
                assert_eq!(drives.counted(SHARDS).await.len(), 36);
                drives.put_at_once(200..212).await;
            },
        );
    }
}

#[test]
fn the_shards_of_an_only_drive_that_takes_no_writes_count_while_they_can_be_read() {
    on_a_broken_only_drive(
        |drives| drives.disks[0].set_failing_syncs(true),
        async |drives| {
            assert_eq!(drives.counted(SHARDS).await.len(), 36);
            drives.set_dead(0, true);
            sleep(Duration::from_secs(5)).await;
            assert_eq!(drives.store.take_damaged().len(), 36);
        },
    );
}
