//! Begins that are costly to check, to hold or to wait for.

use saltpan_proto::local::{Call, ToNode};
use saltpan_proto::{ArraySpec, Axis, Index, Intent};

use crate::attacker::Attacker;
use crate::calls::{self, Begin, at, every, index, slice, whole};
use crate::connection::{Attempt, fresh};
use crate::report::note;

/// The side of a square array that is large enough for any family of ranges.
const SIDE: u64 = 1 << 29;

/// Member `i` of a family of ranges of a square array. Their spans all overlap and their bytes
/// never do, so no comparison of two of them ends early.
fn interleaved(family: u64, i: u64, runs: u64) -> Index {
    // A multiple of this, so that members with different remainders never meet.
    const GAP: u64 = 1 << 12;
    let (low, high) = (i % GAP, i / GAP);
    match family {
        0 => index(&[slice(0, runs, 1), at(i)]),
        1 => index(&[slice(0, runs * (i % 61 + 1), i % 61 + 1), at(i)]),
        2 => {
            let step = GAP * (1 + i % 2);
            index(&[at(high), slice(low, low + runs * step, step)])
        }
        _ => {
            let (side, step) = (runs.isqrt(), GAP * (2 * (i % 127) + 1));
            index(&[slice(high, high + side * 64, 64), slice(low, low + side * step, step)])
        }
    }
}

/// Transactions of many strided write ranges, each compared with its own and with the others'.
pub fn crafted_strides(attacker: &mut Attacker) -> Attempt {
    let array = attacker.array(&[SIDE, SIDE])?;
    let mut node = attacker.connect()?;
    let dice = &mut attacker.dice;
    let (family, count, runs) = (dice.below(4), dice.size(64, 1 << 15), dice.size(64, 1 << 17));
    let together = dice.size(1, 8);
    note(&format!("{together} begins of {count} ranges of {runs} runs, family {family}"));
    for rank in 0..together {
        let member = |i| (array, Intent::Write(interleaved(family, i * together + rank, runs)));
        let begin = Begin { timeout_ms: Some(1000), ..Begin::default() };
        node.post(begin.call(fresh(), (0..count).map(member).collect()))?;
    }
    node.wait_until_fewer_than(1)
}

/// Begins whose answers are far larger than they are: each range repeats its array's description,
/// and may come with a page of its map.
pub fn many_ranges(attacker: &mut Attacker) -> Attempt {
    let wordy = ArraySpec {
        dtype: format!("|V{:0>4094}", 1),
        ..calls::spec(&attacker.long_name(), &[2; 32])
    };
    let (wordy, pieces) = (attacker.connect()?.create(wordy), attacker.victims("pieces")?);
    let wordy = wordy.unwrap_or(pieces);
    attacker.in_parallel(4, |attacker, node| {
        let dice = &mut attacker.dice;
        let (kind, count, window) = (dice.below(4), dice.size(256, 1 << 19), dice.size(1, 64));
        note(&format!("{window} begins of {count} ranges, kind {kind}"));
        let range = |i| match kind {
            0 => (wordy, Intent::Read(whole())),
            1 => (wordy, Intent::Append(0)),
            2 => (pieces, Intent::Read(index(&[Axis::ALL, at(i % 8192)]))),
            _ => (pieces, Intent::Read(index(&[every(i % 4000, 1)]))),
        };
        let ranges: Vec<_> = (0..count).map(range).collect();
        for _ in 0..window {
            node.post(calls::begin(fresh(), ranges.clone()))?;
        }
        node.wait_until_fewer_than(1)
    })
}

/// Begins that never end.
pub fn open_transactions(attacker: &mut Attacker) -> Attempt {
    let (array, pieces) = (attacker.array(&[SIDE, SIDE])?, attacker.victims("pieces")?);
    let (kind, count) = (attacker.dice.below(5), attacker.dice.size(1, 256));
    note(&format!("{count} ranges each, kind {kind}"));
    attacker.in_parallel(16, |_, node| {
        let range = |_| match kind {
            0 => (pieces, Intent::Read(whole())),
            1 => (array, Intent::Append(1)),
            2 => (array, Intent::Write(index(&[at(fresh())]))),
            3 => (array, Intent::Update(index(&[slice(0, 1024, 1), at(fresh())]))),
            _ => (array, Intent::Read(index(&[every(fresh(), 3), every(0, 7)]))),
        };
        loop {
            node.flood(512, calls::begin(fresh(), (0..count).map(range).collect()))?;
        }
    })
}

/// A long queue for one array's locks, which keeps changing.
pub fn lock_waiters(attacker: &mut Attacker) -> Attempt {
    let array = attacker.array(&[4096, 1 << 16])?;
    let mut holder = attacker.connect()?;
    holder.begin(vec![(array, Intent::Write(index(&[at(0)])))])?;
    let (kind, churn) = (attacker.dice.below(3), attacker.dice.below(3));
    note(&format!("kind {kind}, churn {churn}"));
    attacker.in_parallel(16, |attacker, node| {
        loop {
            let wanted = match kind {
                0 => index(&[at(0)]),
                1 => index(&[Axis::ALL, at(attacker.dice.below(1 << 16))]),
                _ => index(&[slice(0, 1 + attacker.dice.below(4096), 1)]),
            };
            let timeout_ms = (churn == 1).then(|| attacker.dice.size(1, 2000));
            let begin = Begin { timeout_ms, ..Begin::default() };
            node.wait_until_fewer_than(2000)?;
            let id = node.post(begin.call(fresh(), vec![(array, Intent::Write(wanted))]))?;
            if churn == 2 {
                node.tell(&ToNode::Cancel { id: id.saturating_sub(attacker.dice.below(4000)) })?;
            }
        }
    })
}

/// Threads that each hold one row and wait for those before it, so that the search for a deadlock
/// has far to go.
pub fn deadlock_chains(attacker: &mut Attacker) -> Attempt {
    let array = attacker.array(&[1 << 20, 8])?;
    let mut node = attacker.connect()?;
    let (threads, reach) = (attacker.dice.size(32, 2000), attacker.dice.size(1, 2000));
    note(&format!("{threads} threads that each wait for {reach}"));
    let lock = |thread, rows| {
        let begin = Begin { thread: Some(thread), timeout_ms: Some(3000), ..Begin::default() };
        begin.call(fresh(), vec![(array, Intent::Write(index(&[rows])))])
    };
    (0..threads).try_for_each(|thread| node.flood(256, lock(thread, at(thread))))?;
    node.wait_until_fewer_than(1)?;
    for thread in 1..threads {
        node.post(lock(thread, slice(thread.saturating_sub(reach), thread, 1)))?;
    }
    for _ in 0..1000 {
        node.post(lock(0, at(threads - 1)))?;
    }
    node.wait_until_fewer_than(1)
}

/// Waiters that each of the victim's commits may wake, or that are costly to look at.
pub fn change_waiters(attacker: &mut Attacker) -> Attempt {
    let arrays = [attacker.victims("node-0/rows")?, attacker.victims("pieces")?];
    let kind = attacker.dice.below(5);
    note(&format!("kind {kind}"));
    attacker.in_parallel(16, |attacker, node| {
        let now = match node.call(Call::Status)?? {
            saltpan_proto::local::Reply::Status(status) => status.directory.unwrap_or_default(),
            _ => Default::default(),
        };
        loop {
            let (array, dice) = (attacker.dice.pick(&arrays), &mut attacker.dice);
            let column = index(&[every(1, 2), at(dice.below(512))]);
            let call = match kind {
                0 => calls::wait(array, index(&[slice(0, 0, 1)]), now.version.0, None),
                1 => calls::wait(arrays[1], column, 0, None),
                2 => calls::wait(array, column, now.version.0, None),
                3 => calls::wait(array, whole(), u64::MAX - dice.below(1 << 20), None),
                _ => calls::wait(arrays[1], column, dice.below(now.version.0), Some(0)),
            };
            node.flood(2000, call)?;
        }
    })
}
