//! Who may displace whom.

use std::collections::BTreeMap;
use std::time::Duration;

use proptest::prelude::*;
use saltpan_memory::{
    Access, BlockAddress, Cache, Direction, EntryId, Key, Owner, Priority, ScanId,
};
use saltpan_proto::{ArrayId, BLOCK_BYTES};

/// A cache whose values are the blocks' contents, and a clock that steps at every use.
struct Bench {
    cache: Cache<u128>,
    now: Duration,
}

fn key(content: u128) -> Key {
    Key { owner: Owner::User(0), content, lead: 0 }
}

impl Bench {
    fn new(blocks: u64) -> Self {
        Self { cache: Cache::new(blocks * BLOCK_BYTES), now: Duration::ZERO }
    }

    fn open(&mut self, identity: u64, blocks: u64, sweeps: u32) -> ScanId {
        self.cache.open_scan(self.now, identity, Direction::Reading, blocks, sweeps).expect("room")
    }

    fn hold(
        &mut self,
        content: u128,
        bytes: u64,
        (access, priority): (Access, Priority),
    ) -> Option<EntryId> {
        self.now += Duration::from_millis(1);
        if let Some((id, _)) = self.cache.hold(self.now, &key(content), access) {
            return Some(id);
        }
        let address = Some(BlockAddress { uid: 0, array: ArrayId(0), block: content as u64 });
        let room = self.cache.make_room(self.now, bytes, (access, priority), &mut Vec::new());
        room.then(|| self.cache.insert(self.now, (key(content), address), bytes, access, content))
    }

    fn touch(&mut self, content: u128, bytes: u64, how: (Access, Priority)) -> bool {
        self.hold(content, bytes, how).map(|id| self.cache.release(id, true)).is_some()
    }

    fn sweep(&mut self, scan: ScanId, contents: std::ops::Range<u128>) {
        for content in contents {
            let access = self.cache.visit(self.now, scan, content as u64, content);
            assert!(self.touch(content, BLOCK_BYTES, (access, Priority::Demand)));
        }
    }

    fn count(&self, contents: std::ops::Range<u128>) -> usize {
        let address = |content| BlockAddress { uid: 0, array: ArrayId(0), block: content as u64 };
        contents.filter(|&content| self.cache.at_address(&address(content)).is_some()).count()
    }
}

const GUEST: (Access, Priority) = (Access::Remote(Duration::from_secs(5)), Priority::Opportunistic);
const SMALL: (Access, Priority) = (Access::Random, Priority::Demand);

#[test]
fn a_flood_of_small_reads_takes_only_a_small_share_from_a_sweep() {
    let mut bench = Bench::new(64);
    let scan = bench.open(0, 100, 30);
    bench.sweep(scan, 0..100);
    (1000..20_000).for_each(|content| assert!(bench.touch(content, 8192, SMALL)));
    assert!(bench.count(0..100) >= 61, "{}", bench.count(0..100));
}

#[test]
fn a_small_read_survives_a_sweep() {
    let mut bench = Bench::new(64);
    bench.touch(1000, 8192, SMALL);
    let scan = bench.open(0, 100, 30);
    (0..3).for_each(|_| bench.sweep(scan, 0..100));
    assert_eq!(bench.count(1000..1001), 1);
}

#[test]
fn a_field_that_is_written_and_then_swept_counts_once() {
    let mut bench = Bench::new(140);
    let writer = bench.cache.open_scan(bench.now, 1, Direction::Writing, 80, 1).expect("room");
    bench.sweep(writer, 0..80);
    bench.cache.close_scan(bench.now, writer);
    let reader = bench.open(0, 80, 30);
    bench.sweep(reader, 0..80);
    assert!(!bench.cache.is_oversubscribed(bench.now));
}

#[test]
fn prefetch_never_evicts_a_block_that_is_needed_sooner() {
    let mut bench = Bench::new(10);
    let quick = bench.open(0, 10, 30);
    let slow = bench.open(1, 1000, 30);
    bench.sweep(quick, 0..10);
    bench.now += Duration::from_secs(1);
    let access = bench.cache.visit(bench.now, slow, 100, 100);
    assert!(!bench.touch(100, BLOCK_BYTES, (access, Priority::Prefetch(4))));
    assert_eq!(bench.count(0..10), 10);
    assert!(bench.touch(100, BLOCK_BYTES, (access, Priority::Demand)));
}

#[test]
fn hazard_10_a_block_that_is_owed_is_admitted_when_every_other_is_held() {
    let mut bench = Bench::new(4);
    (0..4).for_each(|content| assert!(bench.hold(content, BLOCK_BYTES, SMALL).is_some()));
    assert!(!bench.touch(4, BLOCK_BYTES, SMALL));
    assert!(bench.touch(4, BLOCK_BYTES, (Access::Random, Priority::Required)));
    assert_eq!(bench.cache.poll_eviction(bench.now), Some(4));
    assert_eq!(bench.cache.poll_eviction(bench.now), None);
}

#[test]
fn guests_go_first_and_displace_nothing_that_is_wanted() {
    let mut bench = Bench::new(32);
    assert_eq!((100..140).filter(|&remote| bench.touch(remote, BLOCK_BYTES, GUEST)).count(), 32);
    assert_eq!(bench.cache.spare_bytes(bench.now) / BLOCK_BYTES, 0);

    let scan = bench.open(0, 20, 30);
    bench.sweep(scan, 0..20);
    assert_eq!((bench.count(0..20), bench.count(100..140)), (20, 12));
    assert!(!bench.touch(200, BLOCK_BYTES, GUEST));

    bench.now += Duration::from_secs(6);
    assert_eq!((200..240).filter(|&remote| bench.touch(remote, BLOCK_BYTES, GUEST)).count(), 12);
    assert_eq!((bench.count(0..20), bench.count(100..140)), (20, 0));
}

#[test]
fn an_overwritten_block_goes_first_unless_a_reader_still_sweeps_it() {
    let mut bench = Bench::new(20);
    let (ended, open) = (bench.open(0, 10, 1), bench.open(1, 10, 30));
    bench.sweep(ended, 0..10);
    bench.sweep(open, 10..20);
    bench.cache.close_scan(bench.now, ended);
    for block in [5, 15] {
        bench.cache.supersede(&BlockAddress { uid: 0, array: ArrayId(0), block }, None);
    }
    bench.cache.set_capacity(0);
    let order: Vec<_> = std::iter::from_fn(|| bench.cache.poll_eviction(bench.now)).collect();
    assert_eq!(order, [5, 0, 1, 2, 3, 4, 6, 7, 8, 9, 19, 18, 17, 16, 15, 14, 13, 12, 11, 10]);
}

#[test]
fn a_block_with_a_copy_nearby_goes_before_one_without() {
    let mut bench = Bench::new(10);
    let scan = bench.open(0, 10, 30);
    bench.sweep(scan, 0..10);
    let id = bench.hold(3, BLOCK_BYTES, SMALL).expect("cached");
    bench.cache.mark_copied(id);
    bench.cache.release(id, true);
    bench.cache.set_capacity(9 * BLOCK_BYTES);
    assert_eq!(bench.cache.poll_eviction(bench.now), Some(3));
}

proptest! {
    #[test]
    fn hazard_1_held_blocks_stay_and_all_others_can_be_evicted(
        steps in prop::collection::vec((0..9u8, 0..24u128, 0..3usize), 0..300),
    ) {
        let mut bench = Bench::new(8);
        let mut scans = [0, 1, 2].map(|identity| bench.open(identity, 24, 2));
        let mut held: Vec<(EntryId, u128)> = Vec::new();
        for (step, content, which) in steps {
            let (scan, now) = (scans[which], bench.now);
            let address = BlockAddress { uid: 0, array: ArrayId(0), block: content as u64 };
            match step {
                0..=2 => {
                    let pass = bench.cache.visit(now, scan, content as u64, content);
                    let how = [(pass, Priority::Prefetch(2)), SMALL, GUEST][usize::from(step)];
                    held.extend(bench.hold(content, BLOCK_BYTES, how).map(|id| (id, content)));
                }
                3 | 4 if !held.is_empty() => {
                    let (id, _) = held.swap_remove(content as usize % held.len());
                    bench.cache.mark_copied(id);
                    bench.cache.release(id, step == 3);
                }
                5 => bench.cache.supersede(&address, Some(scan)),
                6 => bench.cache.close_scan(now, scan),
                7 => bench.cache.discard_scan(scan),
                _ => scans[which] = bench.open(which as u64, 24, 2),
            }
            prop_assert!(bench.cache.bytes() <= 8 * BLOCK_BYTES);
        }
        bench.cache.set_capacity(0);
        while bench.cache.poll_eviction(bench.now).is_some() {}
        let held: BTreeMap<_, _> = held.into_iter().collect();
        prop_assert_eq!(bench.cache.bytes(), held.len() as u64 * BLOCK_BYTES);
        prop_assert!(held.values().all(|&content| bench.count(content..content + 1) == 1));
    }
}

#[test]
fn a_write_in_place_does_not_displace_its_last_pass_before_that_has_been_read() {
    let mut bench = Bench::new(20);
    for first in [0, 100] {
        let scan = bench.cache.open_scan(bench.now, 1, Direction::Writing, 40, 1).unwrap();
        bench.cache.write_in_place(scan);
        for block in 0..40 {
            if first > 0 && block < 20 {
                assert_eq!(bench.count(block..20), 20 - block as usize);
            }
            let access = bench.cache.visit(bench.now, scan, block as u64, first + block);
            bench.touch(first + block, BLOCK_BYTES, (access, Priority::Copy));
            // A block that is larger than the one it replaces must not take the room of the next.
            let early = bench.cache.visit(bench.now, scan, block as u64, first + block);
            assert!(first == 0 || !bench.touch(1000, BLOCK_BYTES, (early, Priority::Copy)));
        }
        bench.cache.close_scan(bench.now, scan);
        assert_eq!(bench.count(first..first + 20), 20);
    }
}
