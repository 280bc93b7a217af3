//! Well-formed calls in any order, with the numbers at which arithmetic overflows.

use saltpan_proto::archiving::{Member, Step};
use saltpan_proto::local::{Call, Handle, Hints, ToNode};
use saltpan_proto::{
    ArrayId, ArraySpec, Axis, Edit, Expected, Incarnation, Index, Intent, NodeId, Revision, TxnId,
    Version,
};

use crate::attacker::{Attacker, sends_revisions};
use crate::calls::{self, Begin};
use crate::connection::{Attempt, fresh};
use crate::dice::Dice;

pub fn random(attacker: &mut Attacker) -> Attempt {
    let victims = [attacker.victims("pieces")?, attacker.victims("node-0/rows")?];
    attacker.in_parallel(8, |attacker, node| {
        let (mut arrays, mut names) = (victims.to_vec(), vec!["victim/pieces".to_owned()]);
        for _ in 0..8 {
            let name = attacker.name();
            if let Ok(array) = node.create(spec(&mut attacker.dice, &name)) {
                arrays.push(array);
                names.push(name);
            }
        }
        node.fill_slot(0, &attacker.dice.noise(4096))?;
        let (batch_handle, batch) = node.open_batch()?;
        let mut open = vec![fresh()];
        for _ in 0..2000 {
            let (txn, dice) = (attacker.dice.pick(&open), &mut attacker.dice);
            match dice.below(if sends_revisions() { 18 } else { 16 }) {
                0 => node.forget(open.swap_remove(0)).map(|()| open.push(fresh()))?,
                1 => node.tell(&calls::want(dice.extreme(), dice.extreme(), dice.extreme()))?,
                2 => node.tell(&ToNode::Unpin { slots: vec![dice.below(64) as u32] })?,
                3..=6 => {
                    let txn = fresh();
                    if node.call(begin(dice, txn, &arrays, batch))?.is_ok() {
                        open.push(txn);
                    }
                }
                16 => {
                    node.flood(64, calls::commit_revised(txn, revision(dice, &arrays, &names)))?
                }
                17 => node.flood(64, question(dice, txn, &arrays))?,
                _ => node.flood(64, call(dice, txn, &arrays))?,
            }
            if open.len() > 6 {
                node.forget(open.remove(0))?;
            }
        }
        node.call(calls::commit(batch_handle)).map(drop)
    })
}

fn spec(dice: &mut Dice, name: &str) -> ArraySpec {
    let shape: Vec<_> = (0..dice.pick(&[0, 1, 1, 2, 2, 3, 32])).map(|_| dice.extreme()).collect();
    let item_bytes = if dice.one_in(4) { dice.extreme() } else { 1 };
    let fill = vec![1; dice.pick(&[0, 1, item_bytes.min(4096) as usize])].into();
    ArraySpec { item_bytes, fill, scratch: dice.one_in(3), ..calls::spec(name, &shape) }
}

fn index(dice: &mut Dice) -> Index {
    let axis = |dice: &mut Dice| {
        let mut end = || dice.one_in(2).then(|| dice.extreme().cast_signed());
        let (start, stop) = (end(), end());
        match dice.below(4) {
            0 => Axis::At(dice.extreme().cast_signed()),
            1 => Axis::Slice { start, stop, step: dice.extreme() },
            _ => Axis::Slice { start, stop, step: 1 + dice.below(2) },
        }
    };
    Index((0..dice.below(3)).map(|_| axis(dice)).collect())
}

fn begin(dice: &mut Dice, txn: Handle, arrays: &[ArrayId], batch: TxnId) -> Call {
    if dice.one_in(8) {
        return calls::spill(txn, dice.extreme());
    }
    let range = |dice: &mut Dice| {
        let intent = match dice.below(4) {
            0 => Intent::Append(dice.extreme()),
            _ => dice.pick(&[Intent::Read, Intent::Write, Intent::Update])(index(dice)),
        };
        (dice.pick(arrays), intent)
    };
    let begin = Begin {
        at: dice.one_in(8).then(|| Version(dice.extreme())),
        timeout_ms: Some(dice.below(3)),
        thread: Some(dice.extreme()),
        hints: Hints { sweeps: dice.extreme() as u32, random: dice.one_in(2) },
        batch: dice.one_in(3).then_some(batch),
        may_defer_lock: sends_revisions() && dice.one_in(4),
    };
    begin.call(txn, (0..dice.pick(&[0, 1, 1, 1, 2, 3])).map(|_| range(dice)).collect())
}

fn revision(dice: &mut Dice, arrays: &[ArrayId], names: &[String]) -> Revision {
    let version = |dice: &mut Dice| dice.one_in(4).then(|| Version(dice.extreme()));
    let expected = Expected {
        id: dice.pick(arrays),
        bytes: version(dice),
        length: version(dice),
        ..Expected::default()
    };
    let (name, other, none) = (dice.pick(names), dice.pick(names), Revision::default());
    let (replace, inherit, mode) = (dice.one_in(2), dice.one_in(2), Some(dice.extreme() as u16));
    let edits = match dice.below(8) {
        0 => {
            let names = vec![(name.clone(), other.clone()), (other, name)];
            Revision::of([Edit::Rename { names, replace, inherit }])
        }
        1 => Revision::of([Edit::Delete { name, recursive: replace }]),
        2 => Revision { unchanged: vec![("victim".into(), Version(dice.extreme()))], ..none },
        3 => Revision::of([Edit::CreateArray { spec: spec(dice, &name), mode: None }]),
        4 => Revision::of([Edit::create_group(&format!("{name}/{other}"), mode)]),
        5 => {
            let names = vec![(name, format!("{other}/in"))];
            Revision::of([Edit::Rename { names, replace, inherit }])
        }
        6 => {
            Revision::of([Edit::SetDims { name, dims: Some(vec![other; dice.below(4) as usize]) }])
        }
        _ => Revision::of([Edit::SetAttrs { name, attrs: " ".into(), replacing: None }]),
    };
    Revision { expected: vec![expected], ..edits }
}

/// A call that stores and loads nothing.
fn question(dice: &mut Dice, txn: Handle, arrays: &[ArrayId]) -> Call {
    match dice.below(4) {
        0 => Call::Foresee { txn, stored_bytes: dice.extreme() },
        3 => {
            let path = ["a", "", "../a"][dice.below(3) as usize].to_owned();
            let step = match dice.below(4) {
                0 => Step::Write,
                1 => Step::Swap,
                2 => Step::Describe { path, metadata: "{}".into() },
                _ => Step::Open {
                    archive: path.clone(),
                    members: vec![Member { path, is_swapped: dice.one_in(2) }],
                },
            };
            Call::Archive { txn, step }
        }
        1 => Call::Written { array: dice.pick(arrays), index: index(dice) },
        _ if dice.one_in(2) => {
            let paths = vec!["/".into(); dice.pick(&[0, 1, 256, 257])];
            Call::FindDependent { paths, after: None, files: Vec::new() }
        }
        _ => Call::Locks { from: Default::default() },
    }
}

fn call(dice: &mut Dice, txn: Handle, arrays: &[ArrayId]) -> Call {
    let range = calls::range(txn, dice.pick(&[0, 0, 0, 1, 2, u64::MAX]));
    let slot = if dice.one_in(8) { dice.extreme() as u32 } else { 0 };
    let run = |dice: &mut Dice| {
        let start = dice.extreme();
        let len = if dice.one_in(4) { dice.extreme() } else { dice.below(4096) };
        start..start.wrapping_add(len)
    };
    match dice.below(14) {
        0 | 1 => calls::pin(range, dice.extreme(), dice.one_in(2)),
        2 | 3 => calls::load(range, run(dice), slot),
        4..=6 => calls::store(range, (0..dice.below(3)).map(|_| run(dice)), slot),
        12 => calls::gather(range, (0..dice.below(3)).map(|_| run(dice)), slot),
        13 => calls::scatter(range, (0..dice.below(3)).map(|_| run(dice)), slot),
        7 => calls::clear(range),
        8 => calls::commit(txn),
        9 => {
            let locate = calls::locate(range, dice.extreme());
            let salvage = Call::Salvage { range, saved: run(dice), slot };
            let mask = Call::ExternalMask { range, packed: run(dice) };
            dice.pick(&[
                Call::Abort { txn },
                Call::GiveUp { txn },
                Call::Account,
                locate,
                salvage,
                mask,
            ])
        }
        10 => calls::wait(dice.pick(arrays), index(dice), dice.extreme(), Some(dice.below(50))),
        _ => {
            let (node, incarnation) = (NodeId(dice.extreme() as u32), Incarnation(dice.extreme()));
            Call::Outcome { id: TxnId { node, incarnation, sequence: dice.extreme() } }
        }
    }
}
