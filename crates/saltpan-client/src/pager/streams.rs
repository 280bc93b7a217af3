//! Learns from a view's faults where the program is going. Pure.

use std::collections::VecDeque;

use crate::Hints;

const MAX_STREAMS: usize = 64;
/// How many faults that fit no stream are remembered, as possible starts of one.
const MAX_STRAYS: usize = 64;
/// A stream is forgotten after this many faults elsewhere.
const EXPIRY_TICKS: u64 = 512;
const FIRST_DEPTH: u64 = 2;
/// The most blocks ahead of one stream.
pub(super) const MAX_DEPTH: u64 = 128;
/// With little memory, more blocks between tripwires would only blur the program's position.
const SHORT_STRIDE: u64 = 4;

/// Something in the program that moves through the blocks at a steady step.
#[derive(Clone, Debug)]
struct Stream {
    /// The last block that it is known to have reached.
    position: u64,
    step: i64,
    /// How far ahead its record so far deserves to be served.
    earned_depth: u64,
    /// How many more times it will start over when it reaches the end.
    laps_left: u32,
    /// Whether the program has reached `position` at all.
    started: bool,
    active_at: u64,
}

/// How far ahead streams are served.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reach {
    /// The most blocks ahead of a stream's position.
    pub(super) depth: u64,
    /// Whether they take time to come, so that most must stay beyond the tripwire.
    pub(super) slow: bool,
}

impl Reach {
    /// How many blocks a stream that has earned some depth goes from one tripwire to the next.
    fn stride(self, earned_depth: u64) -> u64 {
        let depth = earned_depth.min(self.depth);
        let most =
            if self.slow { depth.div_ceil(3).min(SHORT_STRIDE.max(depth / 4)) } else { depth };
        most.clamp(1, MAX_DEPTH / 4)
    }
}

/// The streams of one view. Time is in ticks, one for each fault of the connection.
pub(super) struct Streams {
    blocks: u64,
    random: bool,
    laps_left: u32,
    streams: Vec<Stream>,
    strays: VecDeque<u64>,
}

impl Streams {
    /// Unless told otherwise, expects the program to start at the beginning.
    pub(super) fn new(blocks: u64, hints: Hints, now: u64) -> Self {
        let laps_left = hints.sweeps.saturating_sub(1);
        let expected = Stream {
            position: 0,
            step: 1,
            earned_depth: FIRST_DEPTH,
            laps_left,
            started: false,
            active_at: now,
        };
        let streams = if hints.random { Vec::new() } else { vec![expected] };
        Self { blocks, random: hints.random, laps_left, streams, strays: VecDeque::new() }
    }

    /// Takes in a fault, and returns the blocks that a stream has now been through, in order.
    pub(super) fn handle_fault(
        &mut self,
        block: u64,
        now: u64,
        is_mapped: impl Fn(u64) -> bool,
    ) -> Vec<u64> {
        let Some((steps, at)) = self.nearest_to(block, is_mapped) else {
            self.handle_stray(block, now);
            return vec![block];
        };
        let stream = &mut self.streams[at];
        let passed = stream.path(self.blocks, steps).collect();
        if steps > 0 && (block > stream.position) != (stream.step > 0) {
            stream.laps_left -= 1;
            self.laps_left = self.laps_left.min(stream.laps_left);
        }
        if steps > 0 || !stream.started {
            stream.earned_depth = stream.earned_depth.saturating_mul(2).min(1 << 16);
        }
        (stream.position, stream.started, stream.active_at) = (block, true, now);
        passed
    }

    /// Whether a fault on a block would be a stream's.
    pub(super) fn explain(&self, block: u64, is_mapped: impl Fn(u64) -> bool) -> bool {
        self.nearest_to(block, is_mapped).is_some()
    }

    /// How many steps it takes the nearest stream to arrive at a block, and which stream that is.
    fn nearest_to(&self, block: u64, is_mapped: impl Fn(u64) -> bool) -> Option<(u64, usize)> {
        // A stream runs through mapped blocks unseen, and is next seen at the first that is not.
        let arrival = |stream: &Stream| {
            let limit = stream.earned_depth.min(MAX_STRAYS as u64) + 1;
            for (steps, next) in (0..).zip(stream.path(self.blocks, limit)) {
                if next == block {
                    return Some(steps);
                } else if (steps > 0 || !stream.started) && !is_mapped(next) {
                    break;
                }
            }
            None
        };
        let arrivals = self.streams.iter().enumerate();
        arrivals.filter_map(|(at, stream)| Some((arrival(stream)?, at))).min()
    }

    fn handle_stray(&mut self, block: u64, now: u64) {
        if self.random {
            return;
        }
        let Some(step) = self.step_to(block) else {
            if self.strays.len() == MAX_STRAYS {
                self.strays.pop_front();
            }
            self.strays.push_back(block);
            return;
        };
        self.strays.retain(|&stray| Some(stray) != block.checked_add_signed(-step));
        if self.streams.len() == MAX_STREAMS {
            self.streams.sort_by_key(|stream| stream.active_at);
            self.streams.remove(0);
        }
        self.streams.push(Stream {
            position: block,
            step,
            earned_depth: FIRST_DEPTH,
            laps_left: if step.abs() == 1 { self.laps_left } else { 0 },
            started: true,
            active_at: now,
        });
    }

    /// The step of a stream that would explain a stray: a neighbour of an earlier one, or the
    /// fourth in a row at equal distances. Three could be the planes of a stencil.
    fn step_to(&self, block: u64) -> Option<i64> {
        let distance = |from: u64, to: u64| to.wrapping_sub(from) as i64;
        let recent = || self.strays.iter().rev().copied();
        let neighbour = recent().map(|stray| distance(stray, block)).find(|step| step.abs() == 1);
        neighbour.or_else(|| {
            let later = std::iter::once(block).chain(recent());
            let mut steps = recent().zip(later).map(|(from, to)| distance(from, to));
            let step = steps.next().filter(|&step| step != 0)?;
            (steps.next()? == step && steps.next()? == step).then_some(step)
        })
    }

    /// Forgets streams that have stopped, and those that have only mapped blocks ahead of them and
    /// so will never be heard from.
    pub(super) fn retire(&mut self, now: u64, reach: Reach, is_mapped: impl Fn(u64) -> bool) {
        self.streams.retain(|stream| {
            // One that is near the end stays, or the last blocks would be evicted before their use.
            let horizon = 2 * reach.stride(MAX_DEPTH).max(SHORT_STRIDE);
            let mapped = stream.path(self.blocks, horizon).take_while(|&block| is_mapped(block));
            now - stream.active_at < EXPIRY_TICKS && mapped.count() as u64 <= horizon
        });
    }

    /// Forgets all that was declared or learnt.
    pub(super) fn reset(&mut self) {
        self.streams.clear();
        self.strays.clear();
        self.laps_left = 0;
    }

    pub(super) fn len(&self) -> usize {
        self.streams.len()
    }

    /// How many streams have moved since a tick.
    pub(super) fn active_since(&self, tick: u64) -> usize {
        self.streams.iter().filter(|stream| stream.active_at >= tick).count()
    }

    /// The blocks at and ahead of the streams that have moved since a tick, each with how many
    /// steps away it is.
    pub(super) fn coming(&self, reach: Reach, since: u64) -> impl Iterator<Item = (u64, u64)> {
        self.streams.iter().filter(move |stream| stream.active_at >= since).flat_map(
            move |stream| (0..).zip(stream.path(self.blocks, stream.earned_depth.min(reach.depth))),
        )
    }

    /// The blocks to map before the program gets to them. The next is left as a tripwire.
    pub(super) fn before_tripwires(&self, reach: Reach) -> impl Iterator<Item = u64> {
        self.streams.iter().filter(|stream| stream.started).flat_map(move |stream| {
            stream.path(self.blocks, reach.stride(stream.earned_depth) - 1).skip(1)
        })
    }
}

impl Stream {
    /// Its position, and then up to `steps` more blocks.
    fn path(&self, blocks: u64, steps: u64) -> impl Iterator<Item = u64> + use<> {
        let (step, wraps) = (self.step, self.laps_left > 0);
        let next = move |&block: &u64| match block.checked_add_signed(step) {
            Some(next) if next < blocks => Some(next),
            _ if wraps => Some(if step > 0 { 0 } else { blocks - 1 }),
            _ => None,
        };
        std::iter::successors(Some(self.position), next).take((steps + 1).min(blocks) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REACH: Reach = Reach { depth: 4, slow: true };

    fn after(hints: Hints, faults: &[u64]) -> Vec<u64> {
        let mut streams = Streams::new(100, hints, 0);
        for (now, &block) in (1..).zip(faults) {
            streams.handle_fault(block, now, |_| false);
        }
        streams.coming(REACH, 1).map(|(_, block)| block).collect()
    }

    #[test]
    fn streams_are_found_in_either_direction_and_at_any_step() {
        assert_eq!(after(Hints::default(), &[0, 1]), [1, 2, 3, 4, 5]);
        assert_eq!(after(Hints::default(), &[99, 98, 97]), [97, 96, 95, 94, 93]);
        assert_eq!(after(Hints::default(), &[10, 20, 30, 40]), [40, 50, 60]);
    }

    #[test]
    fn hazard_11_each_plane_of_a_stencil_is_a_stream() {
        let coming = after(Hints::default(), &[20, 40, 60, 21, 41, 61]);
        assert_eq!(coming, [21, 22, 23, 41, 42, 43, 61, 62, 63]);
    }

    #[test]
    fn read_ahead_wraps_as_often_as_was_declared() {
        let twice = Hints { sweeps: 2, random: false };
        let sweeps: Vec<u64> = (0..100).chain(0..100).collect();
        assert_eq!(after(twice, &sweeps[..99]), [98, 99, 0, 1, 2]);
        assert_eq!(after(twice, &sweeps[..199]), [98, 99]);
    }

    #[test]
    fn nothing_is_read_ahead_of_random_access() {
        assert!(after(Hints { sweeps: 1, random: true }, &[0, 1, 2, 3]).is_empty());
        assert!(after(Hints::default(), &[50, 7, 93, 21, 64]).is_empty());
    }
}
