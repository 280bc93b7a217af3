//! Connections that are many, slow, deaf or noisy.

use std::os::unix::net::UnixStream;
use std::thread::sleep;
use std::time::Duration;

use rustix::fs::{FallocateFlags, SealFlags, fallocate, fcntl_add_seals};
use saltpan_proto::local::{ARENA_BYTES, Call, MAX_FRAME_BYTES, ToNode};
use saltpan_proto::{BLOCK_BYTES, Intent};

use super::catalog::costly_questions;
use crate::attacker::Attacker;
use crate::calls::{self, at, every, index, range};
use crate::connection::{Attempt, Connection, frame, fresh};
use crate::report::note;

const POLL_EVERY: Duration = Duration::from_millis(2);

fn sleep_for_ever() -> ! {
    loop {
        std::thread::park();
    }
}

/// Connections that each take the least share, and others that never say hello.
pub fn connections(attacker: &mut Attacker) -> Attempt {
    let bulk = attacker.victims("bulk")?;
    let mut nodes = attacker.connect_many(64, 4096);
    let silent = 0..attacker.dice.size(1, 4096);
    let _silent: Vec<_> = silent.map(|_| UnixStream::connect(&attacker.socket)).collect();
    for (number, node) in (0..).zip(&mut nodes) {
        node.tell(&calls::want(4, 64, 1024))?;
        let own = index(&[every(0, 1), every(1 + number, 1)]);
        let Ok(txn) = node.begin(vec![(bulk, Intent::Read(own))]) else { continue };
        for block in 0..4 {
            node.post(calls::pin(range(txn, 0), block, false))?;
        }
        node.post(calls::load(range(txn, 0), 0..BLOCK_BYTES, 0))?;
    }
    sleep_for_ever()
}

/// Connections that start work and hang up, which ends whatever a limit had counted for them.
pub fn reconnects(attacker: &mut Attacker) -> Attempt {
    let array = attacker.array(&[1 << 40, 64])?;
    let mut calls = costly_questions(attacker)?;
    calls.push(Call::Ticket);
    let (call, count) = (attacker.dice.pick(&calls), attacker.dice.size(1, 512));
    let locks = attacker.dice.one_in(2);
    note(&format!("{count} of {call:?} on each; locks: {locks}"));
    attacker.in_parallel(16, |attacker, _| {
        loop {
            let mut node = attacker.connect()?;
            for txn in (0..count).map(|_| fresh()) {
                let lock = calls::begin(txn, vec![(array, Intent::Write(index(&[at(txn)])))]);
                node.post(if locks { lock } else { call.clone() })?;
            }
            sleep(Duration::from_micros(attacker.dice.size(1, 20_000)));
        }
    })
}

/// Writes `bytes` to every connection as fast as each takes them, and reads nothing. A node may
/// hang up on such a program.
fn push_to_all(nodes: &mut [Connection], bytes: &[u8]) -> ! {
    let mut sent = vec![0; nodes.len()];
    loop {
        let mut progress = 0;
        for (node, sent) in nodes.iter_mut().zip(&mut sent).filter(|(_, sent)| **sent < bytes.len())
        {
            let pushed = node.push(&bytes[*sent..]).unwrap_or(0);
            *sent += pushed;
            progress += pushed;
        }
        if progress == 0 {
            sleep(POLL_EVERY);
        }
    }
}

/// Large frames that lack their last byte.
pub fn half_frames(attacker: &mut Attacker) -> Attempt {
    let len = attacker.dice.size(1 << 18, MAX_FRAME_BYTES as u64 - 64);
    note(&format!("frames of {len} bytes"));
    let call = Call::Array { name: "x".repeat(len as usize) };
    let frame = frame(&ToNode::Call { id: 1, call });
    push_to_all(&mut attacker.connect_many(8, 1024), &frame[..frame.len() - 1])
}

/// Questions whose large answers are never read.
pub fn unread_answers(attacker: &mut Attacker) -> Attempt {
    let questions = costly_questions(attacker)?;
    let call = attacker.dice.pick(&questions);
    note(&format!("{call:?}"));
    let frames = (0..4096).flat_map(|id| frame(&ToNode::Call { id, call: call.clone() }));
    push_to_all(&mut attacker.connect_many(1, 256), &frames.collect::<Vec<_>>())
}

/// Messages that have no answer, and so nothing that slows their sender.
pub fn chatter(attacker: &mut Attacker) -> Attempt {
    let _audience = attacker.connect_many(1, 512);
    let (kind, slots) = (attacker.dice.below(3), attacker.dice.size(1, 1 << 23) as usize);
    note(&format!("kind {kind}, {slots} slots"));
    attacker.in_parallel(16, |attacker, node| {
        loop {
            let dice = &mut attacker.dice;
            node.tell(&match kind {
                0 => calls::want(dice.below(64), dice.below(256), dice.extreme()),
                1 => ToNode::Unpin { slots: vec![1; slots] },
                _ => dice.pick(&[ToNode::Cancel { id: 1 }, ToNode::Forget { txn: 1 }]),
            })?;
        }
    })
}

/// Resizes, seals, fills and empties the shared memory while the node is using it.
pub fn shared_memory(attacker: &mut Attacker) -> Attempt {
    let bulk = attacker.victims("bulk")?;
    let filled_bytes = attacker.dice.size(1, 512) * BLOCK_BYTES;
    note(&format!("fills {filled_bytes} bytes of a workspace"));
    // These pages are the program's own, but the node's budget counts them.
    let idle = attacker.connect()?;
    let _ = fallocate(&idle.workspace, FallocateFlags::KEEP_SIZE, 0, filled_bytes);
    attacker.in_parallel(8, |_, node| {
        let txn = node.begin(vec![(bulk, Intent::Read(calls::whole()))])?;
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        loop {
            node.flood(16, calls::load(range(txn, 0), 0..BLOCK_BYTES, 0))?;
            node.flood(16, calls::pin(range(txn, 0), 0, false))?;
            for memory in [&node.workspace, &node.cache] {
                let _ = memory.set_len(0);
                let _ = fcntl_add_seals(memory, SealFlags::FUTURE_WRITE);
                let _ = fallocate(memory, hole, 0, ARENA_BYTES);
            }
        }
    })
}
