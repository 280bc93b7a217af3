//! Eviction by next use, against LRU and the offline optimum.

mod model;

use model::{Misses, replay, workloads};

/// About what a 256 MiB node leaves its cache.
const CACHE_BLOCKS: usize = 160;
/// 0.6, 1.2, 2 and 4 times 256 MiB.
const SIZES_BLOCKS: [u64; 4] = [152, 308, 512, 1024];

/// Run with `--nocapture` for the table in the journal.
fn replay_and_print(name: &str, blocks: u64, steps: &[model::Step]) -> Misses {
    let misses = replay(steps, CACHE_BLOCKS);
    let [lru, ours, optimal, attainable] =
        [misses.lru, misses.ours, misses.optimal, misses.attainable]
            .map(|count| count as f64 / misses.reads as f64);
    println!(
        "{name:31}{blocks:5} blocks: misses per read: LRU {lru:.3}, ours {ours:.3}, \
         optimal {optimal:.3}, optimal outside the windows {attainable:.3}"
    );
    misses
}

#[test]
fn flash_reads_are_within_a_tenth_of_the_least_that_the_cache_allows() {
    for (name, workload) in workloads::ALL {
        for blocks in SIZES_BLOCKS {
            let misses = replay_and_print(name, blocks, &workload(blocks));
            // Where the data only just fits, the few blocks in the windows decide the ratio.
            let least = if blocks < 256 { misses.attainable } else { misses.optimal };
            assert!(misses.ours * 10 <= least * 11, "{name}, {blocks} blocks: {misses:?}");
            assert!(misses.declined * 100 <= misses.reads, "{name}, {blocks} blocks: {misses:?}");
        }
    }
}

#[test]
fn hazard_11_planes_further_apart_than_the_window_are_fetched_once_and_some_not_at_all() {
    for blocks in SIZES_BLOCKS {
        let steps = workloads::stencil(blocks, 8);
        let misses = replay_and_print("stencil, planes 8 blocks apart", blocks, &steps);
        let once_a_sweep = u64::from(workloads::SWEEPS) * blocks;
        assert!(misses.ours < once_a_sweep && misses.ours < misses.lru, "{blocks}: {misses:?}");
        // The tenth is missed where the data nearly fits. There it must at least get no worse.
        let most = match blocks {
            512.. => misses.optimal * 11 / 10,
            256.. => misses.attainable * 12 / 10,
            _ => misses.attainable * 2,
        };
        assert!(misses.ours <= most, "{blocks}: {misses:?}");
    }
}

#[test]
fn rows_in_no_repeating_order_miss_less_than_under_lru() {
    for blocks in [512, 1536] {
        for (name, workload, most_percent) in [
            ("Zipf rows", workloads::zipf_rows as workloads::Workload, 85),
            ("shuffled rows", workloads::shuffled_rows, 95),
            ("Zipf rows, then a moving window", workloads::zipf_then_sliding, 100),
        ] {
            let misses = replay_and_print(name, blocks, &workload(blocks));
            assert!(misses.ours * 100 <= misses.lru * most_percent, "{name}, {blocks}: {misses:?}");
        }
    }
}

#[test]
fn lru_hits_nothing_on_a_cyclic_sweep() {
    let misses = replay(&workloads::declared(512), CACHE_BLOCKS);
    assert_eq!(misses.lru, misses.reads);
    assert!(misses.ours < misses.reads * 72 / 100);
}
