//! Loads, stores and commits that make a node hold memory or flash, or do much work for few bytes.

use saltpan_proto::local::{MAX_RUNS_OF_CALL, Reply, ToNode};
use saltpan_proto::{ArraySpec, BLOCK_BYTES, Intent};
use serde_json::json;

use crate::attacker::Attacker;
use crate::calls::{self, at, every, index, range, slice, whole};
use crate::connection::{Attempt, fresh, is_refusal};
use crate::report::{self, note};

/// The length of `victim/bulk`.
const BULK_BLOCKS: u64 = 64;

fn block(number: u64) -> std::ops::Range<u64> {
    number * BLOCK_BYTES..(number + 1) * BLOCK_BYTES
}

/// Loads into ever new slots of the workspace, whose pages the node is the first to touch.
pub fn loads(attacker: &mut Attacker) -> Attempt {
    let bulk = attacker.victims("bulk")?;
    let (window, slots) = (attacker.dice.size(1, 2048), attacker.dice.size(4, 1 << 20));
    note(&format!("{window} at a time, into {slots} slots"));
    attacker.in_parallel(32, |attacker, node| {
        let txn = node.begin(vec![(bulk, Intent::Read(whole()))])?;
        for turn in 0.. {
            let packed = block(attacker.dice.below(BULK_BLOCKS));
            node.flood(window, calls::load(range(txn, 0), packed, (turn % slots) as u32))?;
        }
        Ok(())
    })
}

/// Asks for all the memory there is, pins blocks that no two ranges share, and keeps them.
pub fn block_pins(attacker: &mut Attacker) -> Attempt {
    let bulk = attacker.victims("bulk")?;
    let least = attacker.dice.size(1, u32::MAX.into());
    note(&format!("wants at least {least}"));
    attacker.in_parallel(128, |attacker, node| {
        node.tell(&calls::want(least, least, u32::MAX.into()))?;
        // The node cannot check how much of a program's own memory is copies of blocks.
        node.tell(&ToNode::Private { slots: attacker.dice.extreme() as u32 })?;
        loop {
            let shifted = index(&[every(attacker.dice.below(64), 1), every(fresh() % 4096, 1)]);
            let txn = node.begin(vec![(bulk, Intent::Read(shifted))])?;
            for block in 0..32 {
                node.flood(64, calls::pin(range(txn, 0), block, attacker.dice.one_in(2)))?;
            }
        }
    })
}

/// Blocks of a view that are gathered from up to a million runs.
pub fn strided_reads(attacker: &mut Attacker) -> Attempt {
    let name = attacker.dice.pick(&["bulk", "pieces"]);
    let (array, window) = (attacker.victims(name)?, attacker.dice.size(1, 1024));
    let step = attacker.dice.size(2, 256);
    note(&format!("{window} at a time, of every {step}th byte of {name}"));
    attacker.in_parallel(16, |attacker, node| {
        loop {
            let start = attacker.dice.below(1024);
            let strided = index(&[every(start % 4, 1), every(start, step)]);
            let txn = node.begin(vec![(array, Intent::Read(strided))])?;
            for slot in 0..window {
                node.post(calls::load(range(txn, 0), 0..BLOCK_BYTES / 16, slot as u32 % 2))?;
                node.post(calls::pin(range(txn, 0), 0, true))?;
            }
            node.wait_until_fewer_than(1)?;
            node.forget(txn)?;
        }
    })
}

/// Stores of single bytes with gaps between them, each of which could become an entry of the map.
pub fn tiny_stores(attacker: &mut Attacker) -> Attempt {
    let (runs, blocks) = (attacker.dice.size(16, 1 << 19), attacker.dice.size(1, 64));
    let commits = !attacker.dice.one_in(3);
    note(&format!("{runs} runs in each of {blocks} blocks; commits: {commits}"));
    attacker.in_parallel(4, |attacker, node| {
        let name = attacker.name();
        let array = node.create(calls::spec(&name, &[1 << 50]))?;
        node.fill_slot(0, &vec![1; BLOCK_BYTES as usize])?;
        for turn in 0.. {
            let (start, stop) = (block(turn * blocks).start, block((turn + 1) * blocks).start);
            let intent = attacker.dice.pick(&[Intent::Write, Intent::Update]);
            let txn = node.begin(vec![(array, intent(index(&[slice(start, stop, 1)])))])?;
            for first in (0..blocks).map(|number| block(number).start) {
                let bytes = (0..runs).map(|run| first + 2 * run..first + 2 * run + 1);
                node.flood(8, calls::store(range(txn, 0), bytes, 0))?;
            }
            if commits {
                if is_refusal(&node.call(calls::commit(txn))?) {
                    report::must_be_absent(&json!({ "of": name, "at": [start] }));
                }
                node.forget(txn)?;
            }
        }
        Ok(())
    })
}

/// Stores into many ranges and transactions that never end, each of which may have a buffer.
pub fn open_stores(attacker: &mut Attacker) -> Attempt {
    let array = attacker.array(&[1 << 30, 8 * BLOCK_BYTES])?;
    let (ranges, len) = (attacker.dice.size(1, 1024), attacker.dice.size(1, BLOCK_BYTES));
    let slots = attacker.dice.pick(&[1, 1, 1 << 20]);
    note(&format!("{len} bytes to each of {ranges} ranges, from {slots} slots"));
    attacker.in_parallel(16, |attacker, node| {
        node.fill_slot(0, &attacker.dice.noise(len as usize))?;
        let mut stored_bytes = 0;
        loop {
            let row = |_| (array, Intent::Write(index(&[at(fresh())])));
            let txn = node.begin((0..ranges).map(row).collect())?;
            for number in 0..ranges {
                stored_bytes += len.max(4096);
                if stored_bytes >= BLOCK_BYTES {
                    stored_bytes -= BLOCK_BYTES;
                    attacker.spend_block().or_else(|_| node.hold())?;
                }
                let slot = attacker.dice.below(slots) as u32;
                node.flood(1024, calls::store(range(txn, number), std::iter::once(0..len), slot))?;
            }
        }
    })
}

/// Holes over many strided ranges: a few bytes on the socket, and a record of millions of runs.
pub fn clears(attacker: &mut Attacker) -> Attempt {
    let fill = vec![attacker.dice.pick(&[0, 9])].into();
    let spec = ArraySpec { fill, ..calls::spec(&attacker.name(), &[1 << 29, 1 << 29]) };
    let array = attacker.connect()?.create(spec)?;
    let (ranges, runs) = (attacker.dice.size(1, 1024), attacker.dice.size(256, 1 << 29));
    note(&format!("{ranges} ranges of {runs} runs"));
    attacker.in_parallel(4, |_, node| {
        let column = |_| (array, Intent::Write(index(&[slice(0, runs, 1), at(2 * fresh())])));
        let txn = node.begin((0..ranges).map(column).collect())?;
        (0..ranges).try_for_each(|number| node.flood(1024, calls::clear(range(txn, number))))?;
        node.call(calls::commit(txn)).map(drop)
    })
}

/// Temporaries, as many and as large as the node takes.
pub fn spills(attacker: &mut Attacker) -> Attempt {
    let (blocks, window) = (attacker.dice.size(1, 1 << 16), attacker.dice.size(1, 1024));
    let len = attacker.dice.pick(&[1, BLOCK_BYTES, BLOCK_BYTES]);
    note(&format!("{len} bytes in each of {blocks} blocks, {window} at a time"));
    attacker.in_parallel(8, |attacker, node| {
        node.fill_slot(0, &attacker.dice.noise(len as usize))?;
        loop {
            let txn = fresh();
            node.flood(window, calls::spill(txn, blocks * BLOCK_BYTES))?;
            for start in (0..blocks).map(|number| block(number).start) {
                let run = std::iter::once(start..start + len);
                node.flood(window, calls::store(range(txn, 0), run, 0))?;
            }
        }
    })
}

/// Commits of one byte, as many at once as the node takes. Each makes an extent and a log entry.
pub fn small_commits(attacker: &mut Attacker) -> Attempt {
    let array = attacker.array(&[1 << 30, 2])?;
    let (appends, together) = (attacker.dice.one_in(2), attacker.dice.size(8, 1024));
    note(&format!("{together} at a time; appends: {appends}"));
    attacker.in_parallel(16, |attacker, node| {
        node.fill_slot(0, &[1])?;
        loop {
            let mut begins = Vec::new();
            for txn in (0..together).map(|_| fresh()) {
                let row = Intent::Write(index(&[at(txn)]));
                let intent = if appends { Intent::Append(1) } else { row };
                begins.push((txn, node.ask(calls::begin(txn, vec![(array, intent)]))?));
            }
            for &(txn, id) in &begins {
                if let Ok(Reply::Begun { .. }) = node.answer(id)? {
                    if txn % 256 == 0 {
                        attacker.spend_block().or_else(|_| node.hold())?;
                    }
                    node.post(calls::store(range(txn, 0), std::iter::once(0..1), 0))?;
                    node.post(calls::commit(txn))?;
                }
            }
            node.wait_until_fewer_than(1)?;
            begins.iter().try_for_each(|&(txn, _)| node.tell(&ToNode::Forget { txn }))?;
        }
    })
}

/// Readers that keep every version of the victim's busiest arrays.
pub fn pins(attacker: &mut Attacker) -> Attempt {
    let mut node = attacker.connect()?;
    let mut ranges = Vec::new();
    for name in (0..).flat_map(|node| ["rows", "wide"].map(|name| format!("node-{node}/{name}"))) {
        let Ok(array) = node.open_array(&format!("victim/{name}")) else { break };
        ranges.push((array, Intent::Read(whole())));
    }
    attacker.in_parallel(8, |_, node| {
        loop {
            node.flood(2, calls::begin(fresh(), ranges.clone()))?;
        }
    })
}

/// Many heirs of a transaction that has many stores, each of which could get a copy of their map.
pub fn heirs(attacker: &mut Attacker) -> Attempt {
    let array = attacker.array(&[BLOCK_BYTES])?;
    let (mut parent, txn) = (attacker.connect()?, fresh());
    let begin = calls::begin(txn, vec![(array, Intent::Update(whole()))]);
    let Reply::Begun { id, .. } = parent.call(begin)?? else { return Ok(()) };
    let (runs, forgets) = (attacker.dice.size(1, 1 << 16), attacker.dice.one_in(2));
    note(&format!("of {runs} runs; forgets them: {forgets}"));
    let stores = (0..runs).map(|run| 16 * run..16 * run + 8);
    parent.fill_slot(0, &attacker.dice.noise(BLOCK_BYTES as usize))?;
    parent.call(calls::store(range(txn, 0), stores, 0))??;
    attacker.in_parallel(16, |_, node| {
        loop {
            let heir = fresh();
            node.flood(512, calls::inherit(heir, id))?;
            if forgets {
                node.forget(heir.saturating_sub(256))?;
            }
        }
    })
}

/// Asks which nodes hold strided ranges of a map in many pieces.
pub fn locations(attacker: &mut Attacker) -> Attempt {
    let name = attacker.dice.pick(&["bulk", "pieces"]);
    let array = attacker.victims(name)?;
    let (step, window) = (attacker.dice.size(1, 4096), attacker.dice.size(1, 2048));
    note(&format!("{window} at a time, of every {step}th byte"));
    attacker.in_parallel(16, |_, node| {
        let strided = index(&[every(0, 1), every(1, step)]);
        let txn = node.begin(vec![(array, Intent::Read(strided))])?;
        loop {
            node.flood(window, calls::locate(range(txn, 0), 0))?;
        }
    })
}

/// As many runs as a call may have, each `len` bytes long and in a block of its own.
fn far_apart(attacker: &mut Attacker, blocks: u64, len: u64) -> Vec<std::ops::Range<u64>> {
    let count = MAX_RUNS_OF_CALL as u64;
    let gap = blocks * BLOCK_BYTES / count;
    let lead = attacker.dice.below(gap.min(BLOCK_BYTES) - len);
    (0..count).map(|run| run * gap + lead..run * gap + lead + len).collect()
}

/// Small reads that each need a frame of their own, or many runs of the array.
pub fn gathers(attacker: &mut Attacker) -> Attempt {
    let (name, blocks) = attacker.dice.pick(&[("bulk", BULK_BLOCKS), ("pieces", 16)]);
    let (array, step) = (attacker.victims(name)?, attacker.dice.pick(&[1, 1, 2, 4]));
    let (len, window) = (attacker.dice.size(1, 4096), attacker.dice.size(1, 1024));
    note(&format!("{window} at a time, in runs of {len} of every {step}th byte of {name}"));
    attacker.in_parallel(16, |attacker, node| {
        let txn = node.begin(vec![(array, Intent::Read(index(&[every(0, 1), every(0, step)])))])?;
        loop {
            let runs = far_apart(attacker, blocks / step, len);
            node.flood(window, calls::gather(range(txn, 0), runs, 0))?;
        }
    })
}

/// Reads of a page that knock at a mailbox which was never filled, and of many small ranges in one call.
pub fn small_reads(attacker: &mut Attacker) -> Attempt {
    let (bulk, window) = (attacker.victims("bulk")?, attacker.dice.size(1, 2048));
    note(&format!("{window} at a time"));
    attacker.in_parallel(16, |attacker, node| {
        let column = |first| (bulk, Intent::Read(index(&[every(0, 1), every(first, 1 << 16)])));
        let txn =
            node.begin((0..16).map(column).chain([(bulk, Intent::Read(whole()))]).collect())?;
        loop {
            let start = attacker.dice.below(BULK_BLOCKS * 256) * 4096;
            node.flood(window, calls::read(range(txn, 16), start..start + 4096))?;
            if attacker.dice.one_in(16) {
                node.flood(window, calls::load_ranges(txn, 0..16, 0))?;
            }
        }
    })
}

/// Small stores all over a large range, which are sometimes read back or committed.
pub fn scatters(attacker: &mut Attacker) -> Attempt {
    let (len, blocks) =
        (attacker.dice.size(1, 4096), 256 * attacker.dice.size(1, 1 << 12).next_power_of_two());
    let calls_each = attacker.dice.size(1, 4096);
    note(&format!("{calls_each} calls with runs of {len} over {blocks} blocks"));
    attacker.in_parallel(8, |attacker, node| {
        let array = node.create(calls::spec(&attacker.name(), &[blocks * BLOCK_BYTES]))?;
        node.fill_slot(0, &attacker.dice.noise(BLOCK_BYTES as usize))?;
        let txn = node.begin(vec![(array, Intent::Update(whole()))])?;
        for number in 0..calls_each {
            if number % (4096 / len) == 0 {
                attacker.spend_block().or_else(|_| node.hold())?;
            }
            let runs = far_apart(attacker, blocks, len);
            node.flood(64, calls::scatter(range(txn, 0), runs.clone(), 0))?;
            if attacker.dice.one_in(8) {
                node.flood(64, calls::gather(range(txn, 0), runs, 1))?;
            }
        }
        node.call(calls::commit(txn)).map(drop)
    })
}
