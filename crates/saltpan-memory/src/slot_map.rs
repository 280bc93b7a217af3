//! Chooses the slots of blocks, so that neighbours share a huge page and a mapping.
//!
//! Slots are cut into *segments*. Each stretch of a sweep gets one, and its blocks lie there in order.
//! Memory comes by *pairs* of slots, which are one huge page. A slot that is given back keeps its
//! memory and is *idle*, until its segment is empty and is used again, or too many are idle.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

const MOST_SEARCHED: usize = 64;

/// Where a block lies among its neighbours.
#[derive(Clone, Copy, Debug)]
pub struct Position {
    /// The same for all of them.
    pub sequence: u64,
    /// Its number there.
    pub block: u64,
    /// Whether they are likely to stay, and so repay new memory in the place of idle slots.
    pub will_stay: bool,
}

/// A slot that was handed out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Taken {
    /// Its number.
    pub slot: u32,
    /// How many slots of its pair count as having memory from now on, and did not before.
    pub new_slots: u32,
    /// Nobody has the other slot of its pair.
    pub is_alone: bool,
}

/// A slot whose memory is to be freed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Surplus {
    /// Its number.
    pub slot: u32,
    /// False if it is only freed again, with the rest of its huge page.
    pub has_memory: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Free, and without memory.
    Cold,
    /// Free since this tick, and with memory.
    Idle(u64),
    /// Handed out, for a block or to be freed.
    Busy,
}

/// A sequence, and which stretch of it. Blocks without neighbours make a sequence of their own.
type Stretch = (Option<u64>, u64);

#[derive(Clone, Default)]
struct Segment {
    busy: u32,
    idle: u32,
    stretch: Option<Stretch>,
}

/// The states of the slots `0..most_slots`.
pub struct SlotMap {
    segment_slots: u32,
    most_slots: u32,
    slots: Vec<State>,
    segments: Vec<Segment>,
    by_stretch: HashMap<Stretch, u32>,
    /// The segments with no busy slot, those with the most memory first.
    empty: BTreeSet<(Reverse<u32>, u32)>,
    idle: BTreeMap<u64, u32>,
    cold: BTreeSet<u32>,
    /// By sequence and block, the newest first.
    kept_halves: VecDeque<((u64, u64), u32)>,
    ticks: u64,
    strays: u64,
}

impl SlotMap {
    /// With segments of `segment_slots`, which is even.
    pub fn new(most_slots: u32, segment_slots: u32) -> Self {
        let (slots, segments, by_stretch, empty, idle, cold, ticks, strays) = Default::default();
        Self {
            segment_slots,
            most_slots,
            slots,
            segments,
            by_stretch,
            empty,
            idle,
            cold,
            kept_halves: VecDeque::new(),
            ticks,
            strays,
        }
    }

    /// How many slots are free and have memory.
    pub fn idle_slots(&self) -> usize {
        self.idle.len()
    }

    /// A slot for a block: beside its neighbours if it has a `position`, and there is a segment for them.
    /// Idle slots beyond `most_idle` will be freed.
    pub fn take(&mut self, position: Option<Position>, most_idle: usize) -> Option<Taken> {
        let mut placed = position.and_then(|it| self.place(Some(it.sequence), it.block));
        let is_cold = |slot: u32| self.slots[slot as usize] == State::Cold;
        // Making a huge page and freeing another costs more than all else that is done with a block.
        let would_churn = placed.is_some_and(|slot| is_cold(slot) || is_cold(slot ^ 1))
            && self.idle.len() >= most_idle.max(1);
        if let Some(position) = position.filter(|it| !it.will_stay) {
            placed = self
                .other_half(position)
                .or_else(|| if would_churn { self.idle_pair(position) } else { placed });
        }
        let slot = placed
            .or_else(|| self.idle.values().next().copied())
            .or_else(|| {
                self.strays += 2;
                self.place(None, self.strays - 2)
            })
            .or_else(|| self.cold.first().copied())?;
        let (own, other) = (self.slots[slot as usize], self.slots[slot as usize ^ 1]);
        self.set(slot, State::Busy);
        // A slot that has its memory is used as it is, unless the next block will want the other.
        let is_alone = other != State::Busy && (own == State::Cold || placed.is_some());
        let adds_other = is_alone && other == State::Cold;
        // That makes it the last to be taken for another block.
        if is_alone {
            self.give_back(slot ^ 1);
        }
        Some(Taken {
            slot,
            new_slots: u32::from(own == State::Cold) + u32::from(adds_other),
            is_alone,
        })
    }

    /// Takes back a slot, with its memory.
    pub fn give_back(&mut self, slot: u32) {
        self.ticks += 1;
        self.set(slot, State::Idle(self.ticks));
    }

    /// Hands out those that have been idle longest, until `most_idle` are left. Each comes with the other of
    /// its pair unless that is busy, since freeing half a huge page splits it.
    pub fn take_surplus(&mut self, most_idle: usize) -> Vec<Surplus> {
        let mut surplus = Vec::new();
        while let Some(&oldest) = self.idle.values().next().filter(|_| self.idle.len() > most_idle)
        {
            for slot in [oldest, oldest ^ 1] {
                let state = self.slots[slot as usize];
                if state != State::Busy {
                    surplus.push(Surplus { slot, has_memory: state != State::Cold });
                    self.set(slot, State::Busy);
                }
            }
        }
        surplus
    }

    /// Takes back a slot of the surplus, once its memory has been freed.
    pub fn handle_freed(&mut self, slot: u32) {
        self.set(slot, State::Cold);
    }

    /// The block's slot in the segment of its stretch. If an older version is still there, the
    /// stretch moves to an empty segment.
    fn place(&mut self, sequence: Option<u64>, block: u64) -> Option<u32> {
        let size = self.segment_slots;
        let (stretch, nth) =
            ((sequence, block / u64::from(size)), (block % u64::from(size)) as u32);
        let known = self.by_stretch.get(&stretch).map(|segment| segment * size + nth);
        let is_in_use = |&slot: &u32| match self.slots[slot as usize] {
            State::Cold => self.segments[(slot / size) as usize].busy > 0,
            state => state != State::Busy,
        };
        known.filter(is_in_use).or_else(|| {
            let segment = self.empty.first().map(|&(_, it)| it).or_else(|| self.add_segment())?;
            let old = self.segments[segment as usize].stretch.replace(stretch);
            if let Some(old) = old.filter(|old| self.by_stretch.get(old) == Some(&segment)) {
                self.by_stretch.remove(&old);
            }
            self.by_stretch.insert(stretch, segment);
            Some(segment * size + nth)
        })
    }

    /// The slot that is kept for a block because its neighbour took half of an [idle pair](Self::idle_pair).
    fn other_half(&mut self, Position { sequence, block, .. }: Position) -> Option<u32> {
        let at = self.kept_halves.iter().position(|it| it.0 == (sequence, block))?;
        self.kept_halves.remove(at).map(|it| it.1).filter(|&slot| self.is_idle(slot))
    }

    /// The block's half of any pair that is idle.
    fn idle_pair(&mut self, Position { sequence, block, .. }: Position) -> Option<u32> {
        let either =
            self.idle.values().take(MOST_SEARCHED).find(|&&slot| self.is_idle(slot ^ 1))?;
        let slot = either / 2 * 2 + (block % 2) as u32;
        self.kept_halves.truncate(MOST_SEARCHED);
        self.kept_halves.push_front(((sequence, block ^ 1), slot ^ 1));
        Some(slot)
    }

    fn is_idle(&self, slot: u32) -> bool {
        matches!(self.slots[slot as usize], State::Idle(_))
    }

    fn add_segment(&mut self) -> Option<u32> {
        let (number, start) = (self.segments.len() as u32, self.slots.len() as u32);
        let end = Some(start + self.segment_slots).filter(|&end| end <= self.most_slots)?;
        self.slots.resize(end as usize, State::Cold);
        self.cold.extend(start..end);
        self.segments.push(Segment::default());
        self.empty.insert((Reverse(0), number));
        Some(number)
    }

    fn set(&mut self, slot: u32, state: State) {
        let number = slot / self.segment_slots;
        let segment = &mut self.segments[number as usize];
        self.empty.remove(&(Reverse(segment.idle), number));
        match std::mem::replace(&mut self.slots[slot as usize], state) {
            State::Cold => drop(self.cold.remove(&slot)),
            State::Idle(tick) => segment.idle -= u32::from(self.idle.remove(&tick).is_some()),
            State::Busy => segment.busy -= 1,
        }
        match state {
            State::Cold => drop(self.cold.insert(slot)),
            State::Idle(tick) => segment.idle += u32::from(self.idle.insert(tick, slot).is_none()),
            State::Busy => segment.busy += 1,
        }
        self.empty.extend((segment.busy == 0).then_some((Reverse(segment.idle), number)));
    }
}
