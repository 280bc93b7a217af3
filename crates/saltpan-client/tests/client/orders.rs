//! Views that are used across the grain: what it costs, and that no store is lost.

use std::sync::atomic::{AtomicBool, Ordering};

use crate::node::{Node, original};
use crate::*;

/// The words of some columns of each row, column by column.
fn down_columns(
    rows: u64,
    row_words: u64,
    columns: impl Iterator<Item = u64>,
) -> impl Iterator<Item = u64> {
    columns.flat_map(move |column| (0..rows).map(move |row| row * row_words + column))
}

#[test]
fn a_walk_down_columns_fetches_each_byte_about_once() {
    // Rows of whole pages, rows that drift across them, and rows that are longer than a block.
    check(|| {
        for (rows, row_words) in [(3000, 8192), (1000, 25_001), (70, 400_003)] {
            let (node, pool) = Node::start(40);
            let bytes = rows * row_words * 8;
            let view = begin(&pool, Intent::Read, 800..800 + bytes).view(0).unwrap();
            for word in down_columns(rows, row_words, (0..row_words).step_by(16)) {
                assert_eq!(load(&view, word), original(100 + word));
            }
            // The first column looks like a sweep.
            let (faults, fetched) = (pool.account().unwrap()["faults"], node.state().fetched_bytes);
            assert!(fetched < bytes * 5 / 2, "{rows} rows: {fetched} of {bytes} bytes");
            assert!(faults < bytes / 4096 / 8, "{rows} rows: {faults} faults");
        }
    });
}

#[test]
fn a_loop_that_takes_a_short_run_of_each_row_fetches_little_else() {
    check(|| {
        let (node, pool) = Node::start(100);
        let (rows, row_words, run_words) = (1500, 30_011, 2500);
        let view = begin(&pool, Intent::Read, 0..rows * row_words * 8).view(0).unwrap();
        for first in (0..row_words).step_by(run_words as usize) {
            for start in (0..rows).map(|row| row * row_words) {
                for word in (start + first..start + (first + run_words).min(row_words)).step_by(64)
                {
                    assert_eq!(load(&view, word), original(word));
                }
            }
        }
        let (faults, fetched) = (pool.account().unwrap()["faults"], node.state().fetched_bytes);
        assert!(fetched < 3 * view.len() as u64, "{fetched} of {} bytes", view.len());
        assert!(faults < 2 * rows, "{faults} faults");
    });
}

#[test]
fn one_time_series_and_random_points_cost_a_page_each() {
    check(|| {
        let (node, pool) = Node::start(40);
        let view = begin(&pool, Intent::Read, 0..4000 * MIB).view(0).unwrap();
        let series = down_columns(1000, 4 * WORDS_PER_MIB, [77_777].into_iter());
        let points = random_numbers(3).take(1000).map(|number| number % (4000 * WORDS_PER_MIB));
        series.chain(points).for_each(|word| assert_eq!(load(&view, word), original(word)));
        let fetched = node.state().fetched_bytes;
        // A view reads a few blocks ahead when it is opened, in case it is swept.
        assert!(fetched < 2000 * 4096 + 16 * MIB, "{} MiB", fetched / MIB);
    });
}

#[test]
fn a_walk_that_does_not_fit_still_finishes_and_keeps_what_it_can() {
    check(|| {
        let (node, pool) = Node::start(16);
        let (rows, row_words) = (4000, WORDS_PER_MIB * 2);
        let view = begin(&pool, Intent::Read, 0..rows * row_words * 8).view(0).unwrap();
        for word in down_columns(rows, row_words, 5000..5020) {
            assert_eq!(load(&view, word), original(word));
        }
        let fetched = node.state().fetched_bytes;
        assert!(fetched < 20 * rows * 4096 * 3 / 4, "{} MiB", fetched / MIB);
    });
}

#[test]
fn threads_write_and_update_columns_in_either_direction() {
    check(|| {
        for intent in [Intent::Write, Intent::Update] {
            let (node, pool) = Node::start(24);
            let (rows, row_words) = (200, 60_003);
            let txn = begin(&pool, intent, 24..24 + rows * row_words * 8);
            let view = &txn.view(0).unwrap();
            std::thread::scope(|scope| {
                for thread in 0..4 {
                    scope.spawn(move || {
                        let own = (thread * 15_000..(thread + 1) * 15_000).step_by(100);
                        let mut words: Vec<_> = down_columns(rows, row_words, own).collect();
                        if thread % 2 == 1 {
                            words.reverse();
                        }
                        words
                            .into_iter()
                            .for_each(|word| store(view, word, load(view, word) ^ word));
                    });
                }
            });
            txn.commit().unwrap();
            let is_update = matches!(intent(Index::default()), Intent::Update(_));
            let expected = |word: u64| {
                let (before, column) =
                    (if is_update { original(3 + word) } else { 0 }, word % row_words);
                if column % 100 == 0 && column < 60_000 { before ^ word } else { before }
            };
            let saved = node.committed(24..24 + rows * row_words * 8);
            assert!(words(&saved).eq((0..rows * row_words).map(expected)));
            assert!(
                (0..rows * row_words).step_by(50).all(|word| load(view, word) == expected(word))
            );
            assert!(words(&node.committed(0..24)).eq((0..3).map(original)));
        }
    });
}

/// Counters that threads keep raising, while others make their pages change hands: between pieces,
/// blocks, pins and the node.
#[test]
fn hazard_1_no_store_is_lost_between_pieces_and_blocks() {
    check(|| {
        let (node, pool) = Node::start(6);
        let txn = begin(&pool, Intent::Update, 0..200 * MIB);
        let (view, done) = (&txn.view(0).unwrap(), &AtomicBool::new(false));
        let counts = std::thread::scope(|scope| {
            let hammer = |word: u64| {
                scope.spawn(move || {
                    let mut count = 0;
                    while !done.load(Ordering::Relaxed) {
                        assert_eq!(load(view, word), original(word).wrapping_add(count));
                        count += 1;
                        store(view, word, original(word).wrapping_add(count));
                        // With too few cores, each step of each fault would wait for a whole time slice.
                        if count % 50_000 == 0 {
                            std::thread::yield_now();
                        }
                    }
                    (word, count)
                })
            };
            let hot =
                [50 * WORDS_PER_MIB + 1, 50 * WORDS_PER_MIB + 3, 120 * WORDS_PER_MIB + 90_001];
            let hammers = hot.map(hammer);
            for number in random_numbers(4).take(40) {
                let start = hot[number as usize % 3] - 1 - number % 8 * 512;
                let (step, count) =
                    [(2, 9000), (20_000, 400), (512, 1500)][number as usize / 3 % 3];
                (0..count)
                    .map(|nth| start + nth * step)
                    .for_each(|word| assert_eq!(load(view, word), original(word)));
                if number % 5 == 0 {
                    view.pin(start * 8..start * 8 + 8).unwrap();
                }
            }
            done.store(true, Ordering::Relaxed);
            hammers.map(|hammer| hammer.join().unwrap())
        });
        txn.commit().unwrap();
        assert!(node.state().stored_bytes > 20 * 4096, "the hot pages were hardly ever evicted");
        for (word, count) in counts {
            let saved = node.committed(8 * word..8 * word + 8);
            assert!(words(&saved).eq([original(word).wrapping_add(count)]));
        }
    });
}
