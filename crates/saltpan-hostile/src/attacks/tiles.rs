//! Tiles, which are one entry of the map however many runs they have, until others cut them up.

use saltpan_proto::local::{BlockGrid, Reply};
use saltpan_proto::{ArraySpec, Axis, BLOCK_BYTES, Index, Intent};

use crate::attacker::Attacker;
use crate::calls::{self, at, range, slice, whole};
use crate::connection::{Attempt, fresh};
use crate::dice::Dice;
use crate::report::note;

/// Nothing is ever put in it.
const ZEROS_SLOT: u32 = 1;
/// Each block takes the node time, so most tiles get few, or there would be few tiles.
const MOST_BLOCKS_OF_ZEROS: u64 = 4;
const WHOLE_TILE_EVERY: u64 = 8;

/// Thin across one axis, a box anywhere, or a single element.
fn tile(dice: &mut Dice, axes: u64, side: u64) -> Index {
    let (kind, thin) = (dice.below(4), dice.below(axes));
    let axis = |axis| match (kind, dice.below(side)) {
        (0 | 1, _) if axis != thin => Axis::ALL,
        (2, start) => slice(start, start + 1 + dice.below(side), 1),
        (_, position) => at(position),
    };
    Index((0..axes).map(axis).collect())
}

/// Tiles of many axes that cut across each other, and reads of the map that they leave. Zeros over
/// a fill value are entries like any other, and need no flash. The rest of a tile is a hole.
pub fn crossing_tiles(attacker: &mut Attacker) -> Attempt {
    let (axes, side) =
        attacker.dice.pick(&[(2, 1 << 15), (3, 1 << 10), (4, 128), (8, 12), (20, 3)]);
    let (together, read_one_in) = (attacker.dice.size(1, 512), attacker.dice.pick(&[1, 8, 1000]));
    note(&format!("{together} at a time, in {axes} axes of {side}"));
    let spec = calls::spec(&attacker.name(), &vec![side; axes as usize]);
    let array = attacker.connect()?.create(ArraySpec { fill: vec![9].into(), ..spec })?;
    attacker.in_parallel(8, |attacker, node| {
        let mut turn = 0;
        loop {
            turn += 1;
            // Ranges of one transaction may not overlap, so each has a place of its own on one axis.
            let (shape, apart) = (tile(&mut attacker.dice, axes, side), attacker.dice.below(axes));
            let (count, first) = (together.min(side / 2), attacker.dice.below(side));
            let member = |number: u64| {
                let mut index = shape.clone();
                if count > 1 {
                    index.0[apart as usize] = at((first + number * (side / count)) % side);
                }
                (array, Intent::Write(index))
            };
            let (txn, members) = (fresh(), (0..count).map(member).collect());
            if let Ok(Reply::Begun { ranges, .. }) = node.call(calls::begin(txn, members))? {
                for (number, opened) in (0..).zip(ranges) {
                    let (range, grid) = (range(txn, number), BlockGrid::of(&opened.selection));
                    let is_whole = number == 0 && turn % WHOLE_TILE_EVERY == 0;
                    let most = if is_whole { u64::MAX } else { MOST_BLOCKS_OF_ZEROS };
                    for block in 0..grid.blocks().min(most) {
                        node.flood(512, calls::store(range, [grid.packed(block)], ZEROS_SLOT))?;
                    }
                    node.flood(512, calls::clear(range))?;
                }
                drop(node.call(calls::commit(txn))?);
                node.forget(txn)?;
            }
            if attacker.dice.one_in(read_one_in) {
                let (txn, part) = (fresh(), tile(&mut attacker.dice, axes, side));
                let part = attacker.dice.pick(&[whole(), part]);
                drop(node.call(calls::begin(txn, vec![(array, Intent::Read(part))]))?);
                node.post(calls::locate(range(txn, 0), 0))?;
                node.post(calls::load(range(txn, 0), 0..BLOCK_BYTES / 256, 0))?;
                drop(node.call(calls::pin(range(txn, 0), 0, true))?);
                node.forget(txn)?;
            }
        }
    })
}
