//! Loop nests drawn at random: 2 to 4 axes, with any tiles, orders, directions, steps and halos.
//!
//! The trace tests and the client's `nests` example, which runs them for real, both use this file.

use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

pub const ITEM_BYTES: u64 = 4;
const PAGE_BYTES: u64 = 4096;

/// How large the nests are.
pub struct Scale {
    pub array_bytes: Range<u64>,
    /// The most accesses of one nest, where those to the same `grain_bytes` in a row count as one.
    pub most_accesses: u64,
    pub grain_bytes: u64,
}

/// The loop over one axis. It takes `count` positions from `start` on, `tile` at a time.
#[derive(Clone, Debug)]
pub struct Loop {
    pub start: u64,
    pub count: u64,
    pub step: u64,
    pub tile: u64,
    /// The directions: from tile to tile, and within one.
    pub backwards: (bool, bool),
    /// The positions this far to either side are read too.
    pub halo: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    Read,
    Update,
    /// Writes a second array, whose axes are the first one's in this order.
    Copy(Vec<usize>),
}

#[derive(Clone, Debug)]
pub struct LoopNest {
    pub shape: Vec<u64>,
    pub loops: Vec<Loop>,
    /// The axes from the outermost loop to the innermost: over tiles, and then within one.
    pub tile_order: Vec<usize>,
    pub point_order: Vec<usize>,
    pub body: Body,
    pub passes: u64,
    pub threads: u64,
    /// Threads take tiles in turn, instead of one share each.
    pub interleaved: bool,
    /// The arrays are declared with one axis, so their shapes say nothing.
    pub flat: bool,
}

/// One access of the loop's body: to which array, and how its element follows from the position.
pub struct Reference {
    pub array: usize,
    shift: i64,
    strides: Vec<u64>,
}

/// One run of the innermost loop.
#[derive(Clone, Copy)]
pub struct Line {
    first: [u64; 4],
    axis: usize,
    step: i64,
    pub count: u64,
}

impl Reference {
    /// The first element that a line takes, and the distance to each next one.
    pub fn along(&self, line: &Line) -> (i64, i64) {
        let first: u64 = self.strides.iter().zip(line.first).map(|(stride, at)| stride * at).sum();
        (first as i64 + self.shift, self.strides[line.axis] as i64 * line.step)
    }
}

/// From a range, each doubling being as likely as any other.
pub fn log_uniform(dice: &mut StdRng, range: Range<u64>) -> u64 {
    let (low, high) = ((range.start as f64).ln(), (range.end as f64).ln());
    ((low + dice.random::<f64>() * (high - low)).exp() as u64).clamp(range.start, range.end - 1)
}

/// In elements, for an array whose last axis is contiguous.
pub fn strides_of(shape: &[u64]) -> Vec<u64> {
    (1..=shape.len()).map(|axis| shape[axis..].iter().product()).collect()
}

fn draw_shape(dice: &mut StdRng, elements: u64) -> Vec<u64> {
    let weights: Vec<f64> =
        (0..dice.random_range(2..=4)).map(|_| dice.random_range(1.0..4.0)).collect();
    let (total, is_binary) = (weights.iter().sum::<f64>(), dice.random_bool(0.25));
    let length = |weight: &f64| {
        let length = ((elements as f64).powf(weight / total) as u64).max(6);
        if is_binary { (length * 2 / 3).next_power_of_two().max(8) } else { length }
    };
    weights.iter().map(length).collect()
}

fn draw_loop(dice: &mut StdRng, length: u64, has_halo: bool) -> Loop {
    let halo = if has_halo { dice.random_range(0..=2) } else { 0 };
    let step = if dice.random_bool(0.1) { dice.random_range(2..=5) } else { 1 };
    let most = (length - 2 * halo).div_ceil(step);
    let count = if dice.random_bool(0.7) { most } else { log_uniform(dice, 1..most + 1) };
    let tile = [1, count, log_uniform(dice, 1..count + 1)][dice.random_range(0..4).min(2)];
    let start = halo + step * dice.random_range(0..=most - count);
    let backwards = dice.random_bool(0.2);
    Loop {
        start,
        count,
        step,
        tile,
        backwards: (backwards, backwards ^ dice.random_bool(0.15)),
        halo,
    }
}

impl LoopNest {
    pub fn draw(seed: u64, scale: &Scale) -> Self {
        let dice = &mut StdRng::seed_from_u64(seed);
        let draw = || {
            let elements = log_uniform(dice, scale.array_bytes.clone()) / ITEM_BYTES;
            draw_shape(dice, elements)
        };
        let is_in_scale = |shape: &Vec<u64>| {
            scale.array_bytes.contains(&(shape.iter().product::<u64>() * ITEM_BYTES))
        };
        let shape =
            std::iter::repeat_with(draw).find(is_in_scale).expect("there is no end to them");
        let order = |dice: &mut StdRng| {
            let mut axes: Vec<usize> = (0..shape.len()).collect();
            if dice.random_bool(0.6) {
                axes.shuffle(dice);
            }
            axes
        };
        let body = match dice.random_range(0..5) {
            0 | 1 => Body::Read,
            2 => Body::Update,
            3 => Body::Copy((0..shape.len()).collect()),
            _ => Body::Copy(order(dice)),
        };
        let has_halo = body != Body::Update && dice.random_bool(0.4);
        let mut nest = Self {
            loops: shape.iter().map(|&length| draw_loop(dice, length, has_halo)).collect(),
            tile_order: order(dice),
            point_order: order(dice),
            body,
            passes: if dice.random_bool(0.75) { 1 } else { dice.random_range(2..=3) },
            threads: if dice.random_bool(0.5) { 1 } else { log_uniform(dice, 2..33) },
            interleaved: dice.random_bool(0.3),
            flat: dice.random_bool(0.25),
            shape,
        };
        // Taking fewer columns of each page keeps the pages that a nest needs; taking less of an axis
        // does not. Both make it shorter.
        while nest.accesses(scale.grain_bytes) > scale.most_accesses {
            let axis = dice.random_range(0..nest.loops.len());
            let is_last = axis + 1 == nest.loops.len();
            let it = &mut nest.loops[axis];
            it.count = it.count.div_ceil(2);
            if is_last && it.step * ITEM_BYTES < scale.grain_bytes / 4 {
                (it.step, it.tile) = (2 * it.step, it.tile.div_ceil(2));
            }
            it.tile = it.tile.min(it.count);
        }
        nest.threads = nest.threads.min(nest.tiles());
        nest
    }

    /// Of the array that is read, and of the one that is written, if that is another.
    pub fn shapes(&self) -> Vec<Vec<u64>> {
        let mut shapes = vec![self.shape.clone()];
        if let Body::Copy(order) = &self.body {
            shapes.push(order.iter().map(|&axis| self.shape[axis]).collect());
        }
        shapes
    }

    /// In the order in which the body makes them. A store comes last.
    pub fn references(&self) -> Vec<Reference> {
        let strides = strides_of(&self.shape);
        let beside = self.loops.iter().zip(&strides).filter(|(it, _)| it.halo > 0);
        let beside =
            beside.flat_map(|(it, stride)| [-1, 1].map(|to| to * (it.halo * stride) as i64));
        let read = |shift| Reference { array: 0, shift, strides: strides.clone() };
        let mut references: Vec<_> = [0].into_iter().chain(beside).map(read).collect();
        if let Body::Copy(order) = &self.body {
            let mut strides = strides.clone();
            order
                .iter()
                .zip(strides_of(&self.shapes()[1]))
                .for_each(|(&axis, it)| strides[axis] = it);
            references.push(Reference { array: 1, shift: 0, strides });
        }
        references
    }

    fn tiles(&self) -> u64 {
        self.loops.iter().map(|it| it.count.div_ceil(it.tile)).product()
    }

    fn accesses(&self, grain_bytes: u64) -> u64 {
        let axis = self.point_order[self.loops.len() - 1];
        let (inner, references) = (&self.loops[axis], self.references());
        let stride = references.iter().map(|it| it.strides[axis]).max().unwrap_or(1);
        let in_line = (inner.tile * inner.step * stride * ITEM_BYTES).div_ceil(grain_bytes);
        let points: u64 = self.loops.iter().map(|it| it.count).product();
        self.passes * points / inner.tile * in_line.min(inner.tile) * references.len() as u64
    }

    /// One thread's lines of one pass.
    pub fn lines(&self, thread: u64) -> impl Iterator<Item = Line> {
        let (tiles, threads) = (self.tiles(), self.threads);
        let own = match self.interleaved {
            true => (thread..tiles).step_by(threads as usize),
            false => (tiles * thread / threads..tiles * (thread + 1) / threads).step_by(1),
        };
        own.flat_map(|tile| self.lines_of_tile(tile))
    }

    pub fn lines_of_tile(&self, mut tile: u64) -> impl Iterator<Item = Line> {
        let (mut firsts, mut counts) = ([0; 4], [1; 4]);
        for &axis in self.tile_order.iter().rev() {
            let it = &self.loops[axis];
            let tiles = it.count.div_ceil(it.tile);
            firsts[axis] = tile % tiles * it.tile;
            counts[axis] = it.tile.min(it.count - firsts[axis]);
            tile /= tiles;
        }
        let (&axis, outer) = self.point_order.split_last().expect("there are two axes or more");
        let step = self.loops[axis].step as i64 * if self.loops[axis].backwards.1 { -1 } else { 1 };
        (0..outer.iter().map(|&axis| counts[axis]).product()).map(move |mut line: u64| {
            let mut first = firsts;
            for &axis in outer.iter().rev() {
                first[axis] += line % counts[axis];
                line /= counts[axis];
            }
            for (axis, (at, it)) in first.iter_mut().zip(&self.loops).enumerate() {
                if it.backwards.0 != it.backwards.1 {
                    *at = 2 * firsts[axis] + counts[axis] - 1 - *at;
                }
                *at = it.start + it.step * if it.backwards.0 { it.count - 1 - *at } else { *at };
            }
            Line { first, axis, step, count: counts[axis] }
        })
    }
}

/// The accesses of some lines, as an array and a byte's offset. Steps of the innermost loop in which
/// no reference comes to a new page are left out.
pub fn page_accesses(
    references: &[Reference],
    lines: impl Iterator<Item = Line>,
) -> impl Iterator<Item = (usize, u64)> {
    lines.flat_map(move |line| {
        let offset = move |reference: &Reference, nth: u64| {
            let (first, step) = reference.along(&line);
            ((first + nth as i64 * step) as u64 * ITEM_BYTES, step * ITEM_BYTES as i64)
        };
        let steps_in_page = |(offset, step): (u64, i64)| {
            let left =
                if step > 0 { PAGE_BYTES - 1 - offset % PAGE_BYTES } else { offset % PAGE_BYTES };
            left / step.unsigned_abs() + 1
        };
        let next = move |&nth: &u64| {
            let steps = references.iter().map(|it| steps_in_page(offset(it, nth))).min()?;
            Some(nth + steps).filter(|&next| next < line.count)
        };
        let steps = std::iter::successors(Some(0), next);
        steps.flat_map(move |nth| references.iter().map(move |it| (it.array, offset(it, nth).0)))
    })
}

impl std::fmt::Display for LoopNest {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { shape, body, tile_order, point_order, passes, threads, .. } = self;
        write!(f, "{body:?} of {shape:?}{}", if self.flat { " flat," } else { "," })?;
        for Loop { start, count, step, tile, backwards, halo } in &self.loops {
            let [sign, within] = [backwards.0, backwards.1].map(|is| if is { '-' } else { '+' });
            write!(f, " ({start} {sign}{step}*{count} tile {within}{tile} halo {halo})")?;
        }
        let shares = if self.interleaved { "interleaved" } else { "static" };
        write!(f, ", orders {tile_order:?} {point_order:?}, {passes} passes, {threads} {shares}")
    }
}
