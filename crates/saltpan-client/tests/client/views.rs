//! Views and copy calls when nothing fails.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::node::{Node, original};
use crate::*;

fn faults(pool: &Pool) -> u64 {
    pool.account().unwrap()["faults"]
}

/// Checks a few words of every page, and the last.
fn sweep(view: &View, first_word: u64) {
    let words = view.len() as u64 / 8;
    for word in (0..words).step_by(173).chain([words - 1]) {
        assert_eq!(load(view, word), original(first_word + word), "word {word}");
    }
}

#[test]
fn a_sweep_fetches_each_byte_once_through_a_small_window() {
    check(|| {
        let (node, pool) = Node::start(100);
        let txn = begin(&pool, Intent::Read, 8000..200 * MIB + 16);
        sweep(&txn.view(0).unwrap(), 1000);
        txn.commit().unwrap();
        eventually("all is given back", || node.state().pinned_now == 0);
        eventually("the pin is dropped", || node.state().transactions == 0);
        let state = node.state();
        assert_eq!((state.fetched_bytes, state.unused_blocks), (200 * MIB + 16 - 8000, 0));
        assert!((8..=24).contains(&state.pinned_peak), "{} slots at once", state.pinned_peak);
    });
}

#[test]
fn a_view_that_fits_stays_mapped_for_later_sweeps() {
    check(|| {
        for (sweeps, sweeps_with_faults) in [(30, 1), (1, 2)] {
            let (_node, pool) = Node::start(100);
            let range = declare(Intent::Read, 0..60 * MIB, Hints { sweeps, random: false });
            let txn = pool.begin(&[range], BeginOptions::default()).unwrap();
            let view = txn.view(0).unwrap();
            (0..sweeps_with_faults).for_each(|_| sweep(&view, 0));
            let before = faults(&pool);
            sweep(&view, 0);
            assert_eq!(faults(&pool), before);
        }
    });
}

#[test]
fn a_lower_allowance_is_obeyed_while_the_program_idles() {
    check(|| {
        let (node, pool) = Node::start(100);
        let range = declare(Intent::Read, 0..60 * MIB, Hints { sweeps: 2, random: false });
        let txn = pool.begin(&[range], BeginOptions::default()).unwrap();
        let view = txn.view(0).unwrap();
        sweep(&view, 0);
        assert_eq!(node.state().pinned_now, 60);
        node.set_room(5);
        eventually("the window shrinks", || node.state().pinned_now <= 5);
        node.state().declines = true;
        sweep(&view, 0);
    });
}

#[test]
fn hazard_9_sixty_terabytes_open_at_once_and_leave_no_page_tables_behind() {
    check(|| {
        let page_tables_kib = || -> u64 {
            let status = std::fs::read_to_string("/proc/self/status").unwrap();
            let line = status.lines().find_map(|line| line.strip_prefix("VmPTE:")).unwrap();
            line.trim_end_matches("kB").trim().parse().unwrap()
        };
        let (_node, pool) = Node::start(16);
        let txn = begin(&pool, Intent::Update, 0..60_000_000_000_000);
        let view = txn.view(0).unwrap();
        let before = page_tables_kib();
        for word in random_numbers(1).take(500).map(|number| number % (view.len() as u64 / 8)) {
            assert_eq!(load(&view, word), original(word));
        }
        // Left behind, they would take 8 KiB for each place.
        assert!(page_tables_kib() < before + 500, "{before} KiB grew to {}", page_tables_kib());
        assert!(std::fs::read_to_string("/proc/self/maps").unwrap().lines().count() < 200);
        drop((view, txn));
        // There are addresses for only one of these at a time.
        (0..20)
            .for_each(|_| drop(begin(&pool, Intent::Read, 0..60_000_000_000_000).view(0).unwrap()));
    });
}

#[test]
fn a_write_view_fetches_nothing_streams_out_and_reads_back_what_it_spilled() {
    check(|| {
        let (node, pool) = Node::start(12);
        let txn = begin(&pool, Intent::Write, 24..50 * MIB + 24);
        let view = txn.view(0).unwrap();
        for word in 0..40 * WORDS_PER_MIB {
            assert_eq!(load(&view, word), 0);
            store(&view, word, word + 1);
        }
        assert_eq!(node.state().fetched_bytes, 0);
        eventually("finished blocks are stored", || node.state().stored_bytes >= 30 * MIB);
        store(&view, 5, load(&view, 5) + 100);
        txn.commit().unwrap();

        let expected = |word| match word {
            5 => 106,
            word if word < 40 * WORDS_PER_MIB => word + 1,
            _ => 0,
        };
        let saved = node.committed(24..50 * MIB + 24);
        assert!(words(&saved).eq((0..50 * WORDS_PER_MIB).map(expected)));
        assert!(words(&node.committed(0..24)).eq((0..3).map(original)));
        assert!(node.state().stored_bytes < 42 * MIB, "zeros were stored");
        assert!((0..50 * WORDS_PER_MIB).all(|word| load(&view, word) == expected(word)));
    });
}

#[test]
fn an_update_stores_only_the_pages_that_changed() {
    check(|| {
        for bytes in [64 << 10, 3 * MIB, 40 * MIB] {
            let (node, pool) = Node::start(12);
            let txn = begin(&pool, Intent::Update, 0..bytes);
            let view = txn.view(0).unwrap();
            sweep(&view, 0);
            store(&view, 600, 1);
            store(&view, 6000, load(&view, 6000));
            store(&view, bytes / 8 - 1, 2);
            txn.commit().unwrap();
            assert_eq!(node.state().stored_bytes, 2 * 4096);
            assert!(words(&node.committed(4800..4816)).eq([1, original(601)]));
            assert!(words(&node.committed(bytes - 8..bytes)).eq([2]));
        }
    });
}

#[test]
fn hazard_11_a_stencil_fetches_its_planes_once() {
    check(|| {
        let (node, pool) = Node::start(64);
        let (plane, bytes) = (4 * WORDS_PER_MIB, 200 * MIB);
        let ranges = [(Intent::Read as fn(_) -> _, 0..bytes), (Intent::Write, bytes..2 * bytes)];
        let ranges = ranges.map(|(intent, bytes)| declare(intent, bytes, Hints::default()));
        let txn = pool.begin(&ranges, BeginOptions::default()).unwrap();
        let (from, to) = (txn.view(0).unwrap(), txn.view(1).unwrap());
        for at in (plane..bytes / 8 - plane).step_by(64) {
            for word in [at - plane, at + plane, at] {
                assert_eq!(load(&from, word), original(word));
            }
            store(&to, at, 1);
        }
        txn.commit().unwrap();
        let state = node.state();
        assert!(state.fetched_bytes <= bytes + 24 * MIB, "{} MiB", state.fetched_bytes / MIB);
        assert!(state.stored_bytes <= bytes);
    });
}

#[test]
fn hazard_11_many_threads_straddling_blocks_in_the_least_memory_all_finish() {
    check(|| {
        let (_node, pool) = Node::start(4);
        let txn = begin(&pool, Intent::Update, 0..64 * MIB);
        let view = txn.view(0).unwrap();
        let straddling = |block: u64| view.as_ptr().wrapping_add((block * MIB - 4096) as usize);
        let copy = |from: u64, to: u64| {
            // SAFETY: both runs are in the view, and no other thread uses them.
            unsafe { std::ptr::copy_nonoverlapping(straddling(from), straddling(to), 8192) };
            // SAFETY: likewise. This one load needs two blocks at once.
            unsafe { straddling(to).add(4092).cast::<u64>().read_unaligned() }
        };
        std::thread::scope(|scope| {
            for thread in 0..16 {
                scope.spawn(move || {
                    let (from, to) = (4 * thread + 1, 4 * thread + 3);
                    let middle = from * WORDS_PER_MIB;
                    let expected = (original(middle - 1) >> 32) | (original(middle) << 32);
                    (0..5).for_each(|_| assert_eq!(copy(from, to), expected));
                });
            }
        });
    });
}

#[test]
fn hazard_1_no_store_is_lost_and_no_load_is_wrong_while_other_threads_evict() {
    check(|| {
        let (node, pool) = Node::start(6);
        let ranges =
            [(Intent::Update as fn(_) -> _, 0..32 * MIB), (Intent::Read, 32 * MIB..64 * MIB)];
        let ranges = ranges.map(|(intent, bytes)| declare(intent, bytes, Hints::default()));
        let txn = pool.begin(&ranges, BeginOptions::default()).unwrap();
        let (counters, constants) = (&txn.view(0).unwrap(), &txn.view(1).unwrap());
        let done = &AtomicBool::new(false);
        let counts = std::thread::scope(|scope| {
            let hammer = |word: u64| {
                scope.spawn(move || {
                    let mut count = 0;
                    while !done.load(Ordering::Relaxed) {
                        assert_eq!(load(counters, word), original(word).wrapping_add(count));
                        assert_eq!(load(constants, word), original(32 * WORDS_PER_MIB + word));
                        count += 1;
                        store(counters, word, original(word).wrapping_add(count));
                    }
                    (word, count)
                })
            };
            let hammers = [0, 1, 7 * WORDS_PER_MIB].map(hammer);
            for number in random_numbers(2).take(600) {
                let (view, first) =
                    ([counters, constants][number as usize & 1], number % (30 * WORDS_PER_MIB));
                (first..first + 2 * WORDS_PER_MIB)
                    .step_by(512)
                    .for_each(|word| _ = load(view, word));
            }
            done.store(true, Ordering::Relaxed);
            hammers.map(|hammer| hammer.join().unwrap())
        });
        txn.commit().unwrap();
        assert!(pool.account().unwrap()["refaults"] > 50, "the hot blocks were never evicted");
        for (word, count) in counts {
            let saved = node.committed(8 * word..8 * word + 8);
            assert!(words(&saved).eq([original(word).wrapping_add(count)]));
        }
    });
}

#[test]
fn hazard_13_a_view_outlives_an_abort_with_what_it_held() {
    check(|| {
        for bytes in [4096, 2 * MIB, 30 * MIB] {
            let (node, pool) = Node::start(8);
            let txn = begin(&pool, Intent::Update, 0..bytes);
            let view = txn.view(0).unwrap();
            let marks = || (0..bytes / 8).step_by(50_000);
            marks().for_each(|word| store(&view, word, word));
            drop((txn, pool));
            assert!(!view.is_writable());
            assert!(
                marks().all(|at| (load(&view, at), load(&view, at + 1)) == (at, original(at + 1)))
            );
            assert!(words(&node.committed(0..8)).eq([original(0)]));
            assert_eq!(node.state().transactions, 1);
            drop(view);
            eventually("the last view hangs up", || node.state().connections == 0);
        }
    });
}

#[test]
fn copy_calls_agree_with_a_view_and_take_one_as_their_buffer() {
    check(|| {
        let (node, pool) = Node::start(6);
        let source = begin(&pool, Intent::Read, 0..20 * MIB).view(0).unwrap();
        // SAFETY: the view is this long, and read-only.
        let source_bytes = unsafe { std::slice::from_raw_parts(source.as_ptr(), source.len()) };
        let txn = begin(&pool, Intent::Update, 100 * MIB + 8..130 * MIB);
        txn.write_from(0, 16, source_bytes).unwrap();
        let view = txn.view(0).unwrap();
        assert_eq!(load(&view, 2 + 19 * WORDS_PER_MIB), original(19 * WORDS_PER_MIB));
        store(&view, 0, 77);
        txn.write_from(0, 25 * MIB, &source_bytes[..2 * MIB as usize]).unwrap();
        assert_eq!(load(&view, 26 * WORDS_PER_MIB), original(WORDS_PER_MIB));
        let mut copied = vec![0; view.len()];
        txn.read_into(0, 0, &mut copied).unwrap();
        assert!(words(&copied).take(3).eq([77, original(100 * WORDS_PER_MIB + 2), original(0)]));
        assert!(matches!(
            txn.read_into(0, 1, &mut copied),
            Err(Error { kind: ErrorKind::BadIndex, .. })
        ));
        txn.commit().unwrap();
        assert!(node.committed(100 * MIB + 8..130 * MIB) == copied);
        assert!(matches!(
            txn.write_from(0, 0, &[1]),
            Err(Error { kind: ErrorKind::BadValue, reason: None, .. })
        ));
    });
}

#[test]
fn system_calls_work_on_small_views_and_pinned_spans_and_otherwise_need_kernel_faults() {
    check(|| {
        let (node, pool) = Node::start(16);
        let path = node.dir.path().join("saved");
        let save = |start: *const u8, bytes: usize| {
            // SAFETY: every caller passes a part of a view.
            let bytes = unsafe { std::slice::from_raw_parts(start, bytes) };
            std::fs::File::create(&path)?.write_all(bytes).and_then(|()| std::fs::read(&path))
        };
        let small = begin(&pool, Intent::Read, 8..4 * MIB).view(0).unwrap();
        assert!(save(small.as_ptr(), small.len()).unwrap() == node.committed(8..4 * MIB));

        let large = begin(&pool, Intent::Read, 0..500 * MIB).view(0).unwrap();
        match save(large.as_ptr(), 100 * MIB as usize) {
            Ok(saved) => assert!(
                saltpan_client::has_kernel_faults() && saved == node.committed(0..100 * MIB)
            ),
            Err(error) => assert!(
                !saltpan_client::has_kernel_faults() && error.raw_os_error() == Some(libc::EFAULT)
            ),
        }
        let span = large.pin(90 * MIB + 1..120 * MIB).unwrap();
        (200..240).for_each(|block| assert_ne!(load(&large, block * WORDS_PER_MIB), 0));
        assert!(
            save(span.as_ptr(), span.len()).unwrap() == node.committed(90 * MIB + 1..120 * MIB)
        );
        assert!(matches!(
            large.pin(0..500 * MIB),
            Err(Error { kind: ErrorKind::BadValue, reason: None, .. })
        ));
    });
}

#[test]
fn temporaries_start_as_zeros_and_spill_only_when_they_must() {
    check(|| {
        let (node, pool) = Node::start(48);
        let fill = |mib: u64| {
            let view = pool.spill(mib * MIB).unwrap();
            for word in (0..mib * WORDS_PER_MIB).step_by(500) {
                assert_eq!(load(&view, word), 0);
                store(&view, word, word);
            }
            view
        };
        let is_intact =
            |view: &View| (0..view.len() as u64 / 8).step_by(500).all(|at| load(view, at) == at);
        assert!((0..5).all(|_| is_intact(&fill(24))));
        assert_eq!(node.state().stored_bytes, 0);
        let many: Vec<View> = (0..60).map(|_| fill(2)).chain([fill(100)]).collect();
        assert!(many.iter().all(is_intact));
        std::thread::spawn(move || drop(many));
        eventually("the node forgets them", || node.state().transactions == 0);
    });
}

#[test]
fn hazard_13_views_that_linger_hold_next_to_no_memory() {
    check(|| {
        let (node, pool) = Node::start(100);
        let read = |nth: u64| {
            let txn = begin(&pool, Intent::Read, 0..(2 + nth % 2 * 10) * MIB);
            txn.view(0).inspect(|view| sweep(view, 0)).unwrap()
        };
        let views: Vec<View> = (0..40).map(read).collect();
        eventually("their blocks are given back", || node.state().pinned_now <= 9);
        views.iter().for_each(|view| sweep(view, 0));
    });
}

#[test]
fn threads_sweep_their_own_parts_in_either_direction() {
    check(|| {
        let (node, pool) = Node::start(64);
        let txn = begin(&pool, Intent::Update, 0..128 * MIB);
        let view = &txn.view(0).unwrap();
        std::thread::scope(|scope| {
            for thread in 0..4 {
                scope.spawn(move || {
                    let pages = (0..8192).map(|at| if thread % 2 == 0 { at } else { 8191 - at });
                    for word in pages.map(|page| (thread * 8192 + page) * 512) {
                        store(view, word, !load(view, word));
                    }
                });
            }
        });
        txn.commit().unwrap();
        let expected = |word| if word % 512 == 0 { !original(word) } else { original(word) };
        assert!(words(&node.committed(0..128 * MIB)).eq((0..128 * WORDS_PER_MIB).map(expected)));
    });
}
