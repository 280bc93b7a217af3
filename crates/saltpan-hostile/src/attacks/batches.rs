//! Batches that are many, large, or never ended.

use saltpan_proto::Intent;
use saltpan_proto::local::Reply;

use crate::attacker::Attacker;
use crate::calls::{self, Begin, at, every, index, range, whole};
use crate::connection::{Attempt, fresh};
use crate::report::note;

/// Batches that stay open, each of which keeps a version of every array; or that end at once.
pub fn open_batches(attacker: &mut Attacker) -> Attempt {
    let (window, ends) = (attacker.dice.size(1, 1024), attacker.dice.one_in(2));
    note(&format!("{window} at a time; ends them: {ends}"));
    attacker.in_parallel(16, |_, node| {
        loop {
            let txn = fresh();
            node.flood(window, calls::batch(txn))?;
            if ends {
                node.post(calls::commit(txn.saturating_sub(4 * window)))?;
                node.forget(txn.saturating_sub(8 * window))?;
            }
        }
    })
}

/// Many parts, each of many pieces or many arrays, which one small call then publishes or aborts.
pub fn large_batches(attacker: &mut Attacker) -> Attempt {
    let (parts, runs) = (attacker.dice.size(8, 1 << 14), attacker.dice.size(1, 1 << 15));
    let (count, kind) = (attacker.dice.size(1, 64), attacker.dice.below(3));
    note(&format!("{parts} parts of {runs} runs in {count} arrays, kind {kind}"));
    let arrays: Attempt<Vec<_>> = (0..count).map(|_| attacker.array(&[1 << 20, 1 << 17])).collect();
    let arrays = arrays?;
    attacker.in_parallel(8, |attacker, node| {
        node.fill_slot(0, &vec![1; 1 << 17])?;
        let (handle, id) = node.open_batch()?;
        let part = Begin { batch: Some(id), timeout_ms: Some(500), ..Begin::default() };
        for number in 0..parts {
            if number % 32 == 0 {
                attacker.spend_block().or_else(|_| node.hold())?;
            }
            let txn = fresh();
            let intent = match kind {
                0 => Intent::Write(index(&[at(txn % (1 << 20))])),
                1 => Intent::Append(1),
                _ => Intent::Update(index(&[at(id.sequence % (1 << 20)), every(number % 2, 1)])),
            };
            let ranges =
                vec![(attacker.dice.pick(&arrays), intent), (arrays[0], Intent::Read(whole()))];
            let Ok(Reply::Begun { .. }) = node.call(part.call(txn, ranges))? else { break };
            node.post(calls::store(range(txn, 0), (0..runs).map(|run| 2 * run..2 * run + 1), 0))?;
            node.flood(32, calls::commit(txn))?;
            node.forget(txn)?;
        }
        node.wait_until_fewer_than(1)?;
        if attacker.dice.one_in(3) { Ok(()) } else { node.call(calls::commit(handle)).map(drop) }
    })
}
