//! The directory's own count of its memory, against the allocator's.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use proptest::prelude::*;
use saltpan_directory::Directory;
use saltpan_proto::directory::*;
use saltpan_proto::{ArrayId, Edit, Error, TxnId, schema};

use crate::pool::*;

/// That of a node of 64 MiB.
const ROOM_BYTES: u64 = 16 << 20;
/// The answers' part of the room, and the log of the pool's last writes with its spare capacity.
const BOUNDED_BYTES: u64 = ROOM_BYTES / 16 + (3 << 19);
/// A member's record, and the outcomes of one incarnation.
const NODE_BYTES: u64 = 4 << 10;

/// Adds up what each thread allocates and frees.
struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

thread_local! {
    pub static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) };
    static FREED_BYTES: Cell<usize> = const { Cell::new(0) };
}

// SAFETY: the system's allocator does the work.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get().wrapping_add(layout.size()));
        // SAFETY: the caller's promise.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, address: *mut u8, layout: Layout) {
        FREED_BYTES.set(FREED_BYTES.get().wrapping_add(layout.size()));
        // SAFETY: the caller's promise.
        unsafe { System.dealloc(address, layout) }
    }
}

/// Checks that it takes no more than it counts, beside what has a bound for the whole pool.
fn check_memory(directory: Directory) {
    let nodes = directory.membership().members.len() as u64;
    let most_bytes = directory.footprint_bytes() + BOUNDED_BYTES + nodes * NODE_BYTES;
    let before = FREED_BYTES.get();
    drop(directory);
    let held_bytes = (FREED_BYTES.get() - before) as u64;
    assert!(held_bytes <= most_bytes, "it holds {held_bytes} bytes, and accounts for {most_bytes}");
}

/// Both as it runs, and as a voter that starts has it.
fn check_both(pool: Pool) {
    check_memory(schema::decode(&schema::encode(&pool.directory)).expect("it decodes"));
    check_memory(pool.directory);
}

fn small_pool(nodes: u32) -> Pool {
    let mut pool = Pool::default();
    for node in 0..nodes {
        let mut join = pool.join_command(node);
        if let Command::Join { directory_bytes, .. } = &mut join {
            *directory_bytes = ROOM_BYTES;
        }
        pool.must(join);
        pool.must(Command::Ready {
            node: saltpan_proto::NodeId(node),
            incarnation: pool.incarnation(node),
        });
    }
    pool
}

/// A commit of nothing, which leaves only its answer.
fn empty_commit(txn: TxnId) -> Command {
    let (writes, series, incarnations, lengths) = Default::default();
    Command::Commit(Commit { txn, user: user(1), writes, series, incarnations, lengths })
}

/// Gives the last one, with its answer.
fn commit_often(pool: &mut Pool, node: u32, times: usize) -> (TxnId, Applied) {
    let commit = |_| {
        let txn = pool.txn(node);
        (txn, pool.must(empty_commit(txn)))
    };
    (0..times).map(commit).reduce(|_, later| later).expect("it commits")
}

fn fragment(pool: &mut Pool, array: ArrayId, commits: u64) {
    for number in 0..commits {
        let start = number * 64;
        let txn = pool.lock(0, &[update(array, start..start + 64)]);
        let extent = pool.extent(txn, 16, 1, &[0, 1, 2]);
        let mut commit = pool.record(txn, array, start, &extent);
        let scattered = |it| piece(start + 4 * it..start + 4 * it + 1, &extent, it);
        commit.writes[0].pieces = (0..16).map(scattered).collect();
        pool.must(Command::Commit(commit));
    }
}

#[test]
fn the_answers_of_all_nodes_together_are_bounded_and_the_likeliest_repeats_get_theirs() {
    let mut pool = small_pool(100);
    let first = commit_often(&mut pool, 0, 1);
    let lasts = Vec::from_iter((0..99).map(|node| commit_often(&mut pool, node, 2100)));
    let of_busy_node = commit_often(&mut pool, 99, 1);
    commit_often(&mut pool, 99, 2000);
    for (txn, answer) in lasts.into_iter().chain([of_busy_node]) {
        assert_eq!(pool.apply(empty_commit(txn)), Ok(answer));
    }
    assert_eq!(pool.apply(empty_commit(first.0)), Err(Error::outcome_unknown(first.0)));
    check_both(pool);
}

#[test]
fn arrays_that_were_once_fragmented_keep_nothing_of_it() {
    let mut pool = small_pool(3);
    for number in 0..60 {
        let array = pool.create(spec(&format!("a{number}"), &[1 << 20]));
        fragment(&mut pool, array, 300);
        pool.write(array, 0..1 << 20);
        (0..4).for_each(|_| pool.collect(&[]));
    }
    check_both(pool);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(6))]

    #[test]
    fn after_any_growing_and_shrinking_it_holds_what_it_counts(
        nodes in 3..60u32,
        steps in prop::collection::vec((0..7u8, 0..12usize, 1..300u64), 0..120),
    ) {
        let mut pool = small_pool(nodes);
        let name = |place: usize| format!("a{place}");
        let mut arrays = Vec::from_iter((0..12).map(|it| pool.create(spec(&name(it), &[1 << 20]))));
        for (kind, place, size) in steps {
            match kind {
                0 | 1 if pool.directory.footprint_bytes() < ROOM_BYTES / 4 => {
                    fragment(&mut pool, arrays[place], size);
                }
                2 => drop(pool.write(arrays[place], 0..size << 6)),
                3 => drop(commit_often(&mut pool, size as u32 % nodes, 8 * size as usize)),
                4 => {
                    let delete = Edit::Delete { name: name(place), recursive: false };
                    pool.edit(1, delete).expect("it exists");
                    arrays[place] = pool.create(spec(&name(place), &[1 << 20]));
                }
                5 => drop(pool.write(arrays[place], 0..1 << 20)),
                _ => pool.collect(&[]),
            }
        }
        check_both(pool);
    }
}
