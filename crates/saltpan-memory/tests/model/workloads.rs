//! The ways in which the main job and its kin walk their ranges.

use std::hash::{DefaultHasher, Hash, Hasher};

use saltpan_memory::Direction::{self, Reading, Writing};

use super::Step;

pub const SWEEPS: u32 = 30;

fn open(view: usize, array: u64, first: u64, blocks: u64, sweeps: u32, to: Direction) -> Step {
    Step::Open { view, array, first, blocks, sweeps, direction: to }
}

fn pass(view: usize, blocks: u64) -> impl Iterator<Item = Step> {
    (0..blocks).map(move |block| Step::Touch { view, block })
}

/// Runs programs side by side. Each takes as many steps in a turn as its pace says.
fn together(programs: Vec<(usize, Vec<Step>)>) -> Vec<Step> {
    let mut programs: Vec<_> =
        programs.into_iter().map(|(pace, steps)| (pace, steps.into_iter())).collect();
    let mut steps = Vec::new();
    while programs.iter().any(|(_, rest)| rest.len() > 0) {
        programs.iter_mut().for_each(|(pace, rest)| steps.extend(rest.take(*pace)));
    }
    steps
}

fn sweeps_of(view: usize, array: u64, blocks: u64, (declared, made): (u32, u32)) -> Vec<Step> {
    let passes = (0..made).flat_map(|_| pass(view, blocks));
    let open = open(view, array, 0, blocks, declared, Reading);
    [open].into_iter().chain(passes).chain([Step::Close { view }]).collect()
}

/// One transaction that declares its sweeps.
pub fn declared(blocks: u64) -> Vec<Step> {
    sweeps_of(0, 0, blocks, (SWEEPS, SWEEPS))
}

/// One transaction that sweeps again and again without saying so.
pub fn undeclared(blocks: u64) -> Vec<Step> {
    sweeps_of(0, 0, blocks, (1, SWEEPS))
}

/// A new transaction for each sweep, with no hint.
pub fn repeated_transactions(blocks: u64) -> Vec<Step> {
    (0..SWEEPS).flat_map(|_| sweeps_of(0, 0, blocks, (1, 1))).collect()
}

/// Transactions that read two arrays by turns.
pub fn alternating_arrays(blocks: u64) -> Vec<Step> {
    (0..2 * SWEEPS).flat_map(|n| sweeps_of(0, (n % 2).into(), blocks / 2, (1, 1))).collect()
}

/// Two ranks at different speeds, each with half of the blocks.
pub fn two_ranks(blocks: u64) -> Vec<Step> {
    let rank = |view| sweeps_of(view, view as u64, blocks / 2, (SWEEPS, SWEEPS));
    together(vec![(3, rank(0)), (2, rank(1))])
}

/// Four threads, each on its own quarter of one view.
pub fn four_threads(blocks: u64) -> Vec<Step> {
    let order = (0..blocks / 4).flat_map(|at| (0..4).map(move |part| part * (blocks / 4) + at));
    let passes =
        (0..SWEEPS).flat_map(|_| order.clone().map(|block| Step::Touch { view: 0, block }));
    [open(0, 0, 0, blocks, SWEEPS, Reading)].into_iter().chain(passes).collect()
}

/// Sweeps of one part of a view that is a hundred times larger.
pub fn part_of_a_view(blocks: u64) -> Vec<Step> {
    let passes = (0..SWEEPS).flat_map(|_| pass(0, blocks));
    [open(0, 0, 0, 100 * blocks, 1, Reading)].into_iter().chain(passes).collect()
}

/// Declared sweeps while another job passes once over an array ten times the size.
pub fn beside_a_scan(blocks: u64) -> Vec<Step> {
    together(vec![(2, declared(blocks)), (1, sweeps_of(1, 1, 10 * blocks, (1, 1)))])
}

/// One job after another, on different arrays.
pub fn one_job_after_another(blocks: u64) -> Vec<Step> {
    (0..3).flat_map(|array| sweeps_of(0, array, blocks, (10, 10))).collect()
}

/// Two ranks that read in each transaction what they wrote in the last, with three streams
/// `plane` blocks apart.
pub fn stencil(blocks: u64, plane: u64) -> Vec<Step> {
    let slab = blocks / 2;
    let sweep = |n: u64, rank: u64| {
        let (from, to, first) = (2 * rank as usize, 2 * rank as usize + 1, plane + rank * slab);
        let mut steps = vec![
            open(from, n % 2, first - plane, slab + 2 * plane, 1, Reading),
            open(to, 1 - n % 2, first, slab, 1, Writing),
        ];
        for block in 0..slab {
            let streams = if plane == 0 { 1 } else { 3 };
            steps
                .extend((0..streams).map(|z| Step::Touch { view: from, block: block + z * plane }));
            steps.push(Step::Touch { view: to, block });
        }
        steps.extend([Step::Close { view: from }, Step::Close { view: to }]);
        (1, steps)
    };
    (0..SWEEPS.into()).flat_map(|n| together(vec![sweep(n, 0), sweep(n, 1)])).collect()
}

/// Reads rows of three blocks through one view, in the order given.
fn rows_of_a_view(blocks: u64, rows: impl Iterator<Item = u64>) -> Vec<Step> {
    let blocks_read = rows.flat_map(|row| 3 * row..3 * row + 3);
    let touches = blocks_read.map(|block| Step::Touch { view: 0, block });
    [open(0, 0, 0, blocks, 1, Reading)].into_iter().chain(touches).collect()
}

fn scramble(number: u64) -> u64 {
    let mut hasher = DefaultHasher::new();
    number.hash(&mut hasher);
    hasher.finish()
}

/// Rows whose popularity follows Zipf's law, with exponent 1.
pub fn zipf_rows(blocks: u64) -> Vec<Step> {
    let rows = blocks / 3;
    let rank = |draw| ((rows + 1) as f64).powf(scramble(draw) as f64 / u64::MAX as f64) as u64 - 1;
    rows_of_a_view(blocks, (0..u64::from(SWEEPS) * rows).map(|draw| rank(draw) * 7919 % rows))
}

/// Every row once in each epoch, in a new order each time.
pub fn shuffled_rows(blocks: u64) -> Vec<Step> {
    let epoch = |epoch: u64| {
        let mut rows = Vec::from_iter(0..blocks / 3);
        rows.sort_by_key(|row| scramble(epoch << 32 | row));
        rows
    };
    rows_of_a_view(blocks, (0..SWEEPS.into()).flat_map(epoch))
}

/// Popular rows, and then a job that takes a moving average of other rows, which suits LRU.
pub fn zipf_then_sliding(blocks: u64) -> Vec<Step> {
    let windows = (0..10 * blocks).flat_map(|first| first..first + 40);
    let touches = windows.map(|block| Step::Touch { view: 0, block: blocks + block });
    zipf_rows(blocks).into_iter().chain(touches).collect()
}

/// Makes a workload of about this many blocks.
pub type Workload = fn(u64) -> Vec<Step>;

pub const ALL: [(&str, Workload); 10] = [
    ("declared sweeps", declared),
    ("undeclared sweeps", undeclared),
    ("repeated transactions", repeated_transactions),
    ("two arrays by turns", alternating_arrays),
    ("two ranks", two_ranks),
    ("four threads", four_threads),
    ("part of a view", part_of_a_view),
    ("beside a scan", beside_a_scan),
    ("one job after another", one_job_after_another),
    ("stencil, one stream", |blocks| stencil(blocks, 0)),
];
