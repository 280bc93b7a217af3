//! The policy on the page traces of generated loop nests, beside plain LRU with the same memory.
//!
//! `NESTS=FIRST..END` picks other seeds, and `--nocapture` shows the distribution and the worst nests.

#[allow(dead_code, reason = "the client's example uses the rest")]
mod generator;
mod lru;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use rand::SeedableRng;
use rand::rngs::StdRng;
use saltpan_paging::*;
use saltpan_proto::{BLOCK_BYTES, PAGE_BYTES};

use self::generator::{Body, ITEM_BYTES, LoopNest, Scale, log_uniform, page_accesses, strides_of};
use self::lru::Lru;

const SCALE: Scale =
    Scale { array_bytes: 16 << 20..2 << 30, most_accesses: 1_000_000, grain_bytes: PAGE_BYTES };
/// How many accesses a thread makes in its turn, unless it faults first.
const QUANTUM: usize = 64;

/// A pager whose node answers at once. Every fault counts as a wait, though many of a real one's
/// find their pages read ahead.
struct Pager {
    policy: Policy,
    room: Room,
    page_sets: BTreeMap<PageSetId, Runs>,
    /// For each array and page.
    is_mapped: Vec<Vec<bool>>,
    held_bytes: u64,
    faults: u64,
    fetched_bytes: u64,
}

fn bytes_of(runs: &Runs) -> u64 {
    runs.iter().map(|run| run.end - run.start).sum()
}

impl Pager {
    fn new(nest: &LoopNest, pages: u64, memory_bytes: u64, grain_bytes: u64) -> Self {
        let room = Room {
            bytes: memory_bytes,
            runs: u64::MAX,
            blocks: u64::MAX,
            programs: 1,
            unsent_bytes: u64::MAX,
        };
        let mut policy = Policy::new(Budget::new(memory_bytes * 3 / 2), room);
        for (id, shape) in (0..).zip(nest.shapes()) {
            let strides = strides_of(&shape).into_iter().map(|it| it * ITEM_BYTES);
            let is_written = id == 1 || nest.body == Body::Update;
            let info = ViewInfo {
                huge_page_lead: None,
                content: None,
                offsets: 0..pages * PAGE_BYTES,
                first_byte: 0,
                strides: strides.filter(|_| !nest.flat).collect(),
                hints: Default::default(),
                kind: if is_written { ViewKind::Committed } else { ViewKind::ReadOnly },
                grain_bytes,
            };
            policy.handle_open(id, info);
        }
        let (page_sets, is_mapped) = (BTreeMap::new(), vec![vec![false; pages as usize]; 2]);
        Self { policy, room, page_sets, is_mapped, held_bytes: 0, faults: 0, fetched_bytes: 0 }
    }

    fn set_mapped(&mut self, view: ViewId, page_set: PageSetId, is_mapped: bool) {
        for run in &self.page_sets[&page_set] {
            let pages = (run.start / PAGE_BYTES) as usize..(run.end / PAGE_BYTES) as usize;
            let pages = &mut self.is_mapped[view as usize][pages];
            assert!(!(is_mapped && pages.contains(&true)), "a page is in two page sets");
            pages.fill(is_mapped);
        }
    }

    /// Says whether the access faulted.
    fn access(&mut self, thread: u32, array: usize, offset: u64) -> bool {
        let (page, id) = ((offset / PAGE_BYTES) as usize, array as ViewId);
        if self.is_mapped[array][page] {
            return false;
        }
        self.faults += 1;
        self.policy
            .handle_access(id, &Access { thread, bytes: offset..offset + 1, is_remote: true });
        self.policy.handle_room(self.room);
        while let Some(action) = self.policy.poll_action() {
            match action {
                Action::Show(view, page_set) => self.set_mapped(view, page_set, true),
                Action::Postpone(..) | Action::Hasten(..) => {}
                Action::Fetch(_, page_set, runs) => {
                    self.held_bytes += bytes_of(&runs);
                    self.fetched_bytes += bytes_of(&runs);
                    self.page_sets.insert(page_set, runs);
                }
            }
        }
        let needed =
            self.policy.page_sets_in(id, offset..offset + 1).next().map(|(_, page_set)| page_set);
        loop {
            if let Some((view, page_set)) =
                self.policy.poll_eviction(|_, it, _| Some(it) != needed, |_, _| true)
            {
                self.set_mapped(view, page_set, false);
                self.held_bytes -=
                    self.page_sets.remove(&page_set).map_or(0, |runs| bytes_of(&runs));
            } else if !(self.policy.is_over_room() && self.policy.handle_no_victim()) {
                break;
            }
        }
        assert!(self.is_mapped[array][page] && self.held_bytes <= self.room.bytes);
        true
    }
}

/// A nest's faults and fetched bytes, each divided by LRU's.
struct Outcome {
    seed: u64,
    faults: f64,
    bytes: f64,
    misses: u64,
}

fn memory_bytes(seed: u64) -> u64 {
    log_uniform(&mut StdRng::seed_from_u64(!seed), 16..160) << 20
}

fn compare(seed: u64) -> Outcome {
    let nest = LoopNest::draw(seed, &SCALE);
    let pages = (nest.shape.iter().product::<u64>() * ITEM_BYTES).div_ceil(PAGE_BYTES);
    let mut pager = Pager::new(&nest, pages, memory_bytes(seed), PAGE_BYTES);
    let (mut lru, references) =
        (Lru::new(2 * pages, memory_bytes(seed) / PAGE_BYTES), nest.references());
    for _ in 0..nest.passes {
        let trace = |thread| (thread as u32, page_accesses(&references, nest.lines(thread)));
        let mut threads: Vec<_> = (0..nest.threads).map(trace).collect();
        while !threads.is_empty() {
            threads.retain_mut(|(thread, trace)| {
                for _ in 0..QUANTUM {
                    let Some((array, offset)) = trace.next() else { return false };
                    lru.access((array as u64 * pages + offset / PAGE_BYTES) as u32);
                    if pager.access(*thread, array, offset) {
                        break;
                    }
                }
                true
            });
        }
    }
    let misses = lru.misses as f64;
    let bytes = (pager.fetched_bytes / PAGE_BYTES) as f64 / misses;
    Outcome { seed, faults: pager.faults as f64 / misses, bytes, misses: lru.misses }
}

/// Prints a ratio's distribution and its worst nests, and returns its median, 99th percentile and worst.
fn report(
    name: &str,
    outcomes: &mut [Outcome],
    ratio: fn(&Outcome) -> f64,
    limit: f64,
) -> [f64; 3] {
    outcomes.sort_by(|a, b| ratio(a).total_cmp(&ratio(b)));
    let at = |share: f64| ratio(&outcomes[((outcomes.len() - 1) as f64 * share) as usize]);
    let over = outcomes.iter().filter(|it| ratio(it) > limit).count();
    println!(
        "{name} / LRU's: median, 90%, 99%, 99.9%, worst {:.3?}; {over} over {limit}",
        [0.5, 0.9, 0.99, 0.999, 1.0].map(at)
    );
    for it in outcomes.iter().rev().take(5) {
        let (seed, mib) = (it.seed, memory_bytes(it.seed) >> 20);
        println!(
            "  {:.2} (faults {:.2} bytes {:.2}) for seed {seed}, {mib} MiB, {} misses: {}",
            ratio(it),
            it.faults,
            it.bytes,
            it.misses,
            LoopNest::draw(seed, &SCALE)
        );
    }
    [0.5, 0.99, 1.0].map(at)
}

#[test]
fn no_nest_costs_much_more_than_under_plain_lru() {
    let seeds = std::env::var("NESTS").unwrap_or("0..1000".into());
    let seeds: Vec<u64> = seeds.split("..").map(|it| it.parse().unwrap()).collect();
    let next = AtomicU64::new(seeds[0]);
    let work = || {
        let own = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        own.take_while(|&seed| seed < seeds[1]).map(compare).collect::<Vec<_>>()
    };
    let mut outcomes: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..6).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });
    let [.., worst_faults] = report("faults", &mut outcomes, |it| it.faults, 2.0);
    let [median, most, worst] = report("bytes", &mut outcomes, |it| it.bytes, 4.0);
    // These hold for the first thousand. About one nest in a thousand needs all but a sliver of the
    // memory, and fits only under true LRU. See the journal.
    assert!(worst_faults <= 2.0 && median <= 1.25 && most <= 3.5 && worst <= 8.0);
}

/// A kernel that cannot write-protect gives writable views no pieces.
#[test]
fn a_view_that_takes_only_blocks_never_has_one_twice() {
    for seed in 0..200 {
        let nest = LoopNest::draw(seed, &SCALE);
        let pages = (nest.shape.iter().product::<u64>() * ITEM_BYTES).div_ceil(PAGE_BYTES);
        let mut pager = Pager::new(&nest, pages, memory_bytes(seed), BLOCK_BYTES);
        for (array, offset) in page_accesses(&nest.references(), nest.lines(0)).take(5000) {
            pager.access(0, array, offset);
        }
        assert!(
            pager
                .page_sets
                .values()
                .all(|runs| runs.len() == 1 && runs[0].start % BLOCK_BYTES == 0)
        );
    }
}
