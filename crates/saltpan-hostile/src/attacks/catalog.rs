//! Changes to the catalog, and questions about it.

use saltpan_proto::local::{Call, Reply};
use saltpan_proto::{ArrayId, ArraySpec, CatalogChange, Edit, Expected, Intent, Revision, Version};

use crate::attacker::{Attacker, sends_revisions};
use crate::calls::{self, at};
use crate::connection::{Attempt, fresh};
use crate::report::note;

/// A little less than a frame holds.
const MAX_TEXT_BYTES: u64 = (16 << 20) - 4096;

/// Ids that are drawn and dropped, or that commit and fail in turn, so that the record of outcomes
/// has no long runs.
pub fn tickets(attacker: &mut Attacker) -> Attempt {
    let name = attacker.name();
    attacker.connect()?.create(calls::spec(&name, &[1]))?;
    let redeemed_one_in = attacker.dice.pick(&[1, 2, 2, u64::MAX]);
    note(&format!("one in {redeemed_one_in} is used"));
    attacker.in_parallel(16, |attacker, node| {
        loop {
            let asked: Attempt<Vec<_>> = (0..512).map(|_| node.ask(Call::Ticket)).collect();
            for id in asked? {
                if let Ok(Reply::Ticket(ticket)) = node.answer(id)?
                    && attacker.dice.one_in(redeemed_one_in)
                {
                    let (name, mode) = (name.clone(), Some(0o640));
                    let change = CatalogChange::SetAccess { name, owner: None, group: None, mode };
                    node.flood(
                        1024,
                        Call::Catalog {
                            ticket,
                            change,
                            expected: Vec::new(),
                            standing: Default::default(),
                        },
                    )?;
                }
            }
        }
    })
}

/// Calls as large as a frame allows. Most must be refused, and none should reach the log.
pub fn large_changes(attacker: &mut Attacker) -> Attempt {
    let name = attacker.name();
    let array = attacker.connect()?.create(calls::spec(&name, &[1]))?;
    attacker.in_parallel(16, |attacker, node| {
        for _ in 0..8 {
            let len = attacker.dice.size(1 << 18, MAX_TEXT_BYTES);
            let (text, name, other) = ("x".repeat(len as usize), name.clone(), attacker.name());
            let kind = attacker.dice.below(if sends_revisions() { 17 } else { 12 });
            note(&format!("{len} bytes, kind {kind}"));
            let many_axes = || saltpan_proto::Index(vec![at(0); len as usize / 2]);
            let change = match kind {
                0 => calls::create(calls::spec(&text, &[1])),
                1 => calls::create(calls::spec(&other, &vec![1; len as usize])),
                2 => calls::create(ArraySpec { dtype: text, ..calls::spec(&other, &[1]) }),
                3 | 4 => {
                    let attrs = calls::attrs(fresh(), if kind == 3 { len } else { 1 << 20 });
                    CatalogChange::SetAttrs { name, attrs, replacing: None }
                }
                5 => {
                    let attrs = calls::attrs(fresh(), 0);
                    CatalogChange::SetAttrs { name, attrs, replacing: Some(text) }
                }
                6 => CatalogChange::Rename {
                    names: vec![Default::default(); len as usize / 2],
                    replacing: vec![],
                    unchanged_since: None,
                },
                7 => CatalogChange::CreateSnapshot { name: other, prefix: text },
                8 => CatalogChange::Delete { name: text },
                12.. => large_revision(kind - 12, array, name, len as usize).into(),
                _ => {
                    node.post(match kind {
                        9 => {
                            attacker.dice.pick(&[calls::arrays(&text), Call::Array { name: text }])
                        }
                        10 => calls::begin(fresh(), vec![(array, Intent::Write(many_axes()))]),
                        _ => calls::wait(array, many_axes(), 0, None),
                    })?;
                    continue;
                }
            };
            drop(node.change(change)?);
        }
        node.wait_until_fewer_than(1)
    })
}

/// One of under `len` bytes, each of which stands for as much work as it can.
fn large_revision(kind: u64, id: ArrayId, name: String, len: usize) -> Revision {
    let none = Revision::default();
    match kind {
        0 => Revision { expected: vec![Expected { id, ..Default::default() }; len / 20], ..none },
        1 => Revision { unchanged: vec![("victim".into(), Version(1 << 40)); len / 16], ..none },
        2 => {
            let edit = Edit::SetAttrs { name: name.clone(), attrs: " ".into(), replacing: None };
            Revision::of(vec![edit; len / (name.len() + 8)])
        }
        // Each name makes as many groups as a name can have parts.
        3 => {
            let deep = |at| format!("{name}-{at}{}", "/g".repeat((490 - name.len()) / 2));
            Revision::of((0..len / 600).map(|at| Edit::create_group(&deep(at), None)))
        }
        // A group of deep names goes to and fro, and each move has to look at all of them.
        _ => {
            let (short, long) = (format!("{name}-a"), format!("{name}-longer"));
            let deep = |at| format!("{short}/{at}{}", "/g".repeat((480 - name.len()) / 2));
            let groups = (0..8).map(|at| Edit::create_group(&deep(at), None));
            let moves = [Edit::rename(&short, &long), Edit::rename(&long, &short)];
            let moves = moves.into_iter().cycle().take(len / (2 * long.len() + 16));
            Revision::of(groups.chain(moves))
        }
    }
}

/// Arrays and snapshots, made as fast as the log takes them.
pub fn array_flood(attacker: &mut Attacker) -> Attempt {
    let attrs_bytes = attacker.dice.size(64, 1 << 20);
    let snapshot_one_in = attacker.dice.pick(&[2, 64, u64::MAX]);
    note(&format!("attributes of {attrs_bytes} bytes; one in {snapshot_one_in} is a snapshot"));
    attacker.in_parallel(8, |attacker, node| {
        let mut last_made = attacker.name();
        loop {
            let asked: Attempt<Vec<_>> = (0..128).map(|_| node.ask(Call::Ticket)).collect();
            let purges = attacker.dice.one_in(4);
            for id in asked? {
                let Ok(Reply::Ticket(ticket)) = node.answer(id)? else { continue };
                let name = attacker.long_name();
                let change = if attacker.dice.one_in(snapshot_one_in) {
                    CatalogChange::CreateSnapshot { name, prefix: String::new() }
                } else if purges {
                    CatalogChange::Purge { name: last_made.clone(), unchanged_since: None }
                } else {
                    last_made.clone_from(&name);
                    let attrs = calls::attrs(fresh(), attrs_bytes);
                    calls::create(ArraySpec { attrs, ..calls::spec(&name, &[1; 32]) })
                };
                node.flood(
                    256,
                    Call::Catalog {
                        ticket,
                        change,
                        expected: Vec::new(),
                        standing: Default::default(),
                    },
                )?;
            }
        }
    })
}

/// Makes the catalog wordy, and returns small questions that have large answers.
pub fn costly_questions(attacker: &mut Attacker) -> Attempt<Vec<Call>> {
    let (mut node, mut name) = (attacker.connect()?, "victim/pieces".to_owned());
    let mut attrs_bytes = 1 << 20;
    for _ in 0..attacker.dice.size(1, 16) {
        let attrs = calls::attrs(fresh(), attrs_bytes);
        let spec = ArraySpec { attrs, ..calls::spec(&attacker.name(), &[1]) };
        match node.change(calls::create(spec.clone()))? {
            Ok(_) => name = spec.name,
            Err(_) => attrs_bytes /= 2,
        }
    }
    let prefix = attacker.prefix.clone();
    drop(node.change(CatalogChange::CreateSnapshot { name: attacker.name(), prefix })?);
    let mut questions =
        vec![Call::Status, calls::arrays(""), calls::snapshots(), Call::Array { name }];
    if sends_revisions() {
        let index = calls::index(&[calls::every(1, 2)]);
        let array = attacker.victims("pieces")?;
        questions.push(Call::Written { array, index });
        questions
            .push(Call::Histories { arrays: vec![array; saltpan_proto::history::MAX_HISTORIES] });
        questions.push(Call::Schedules { after: None });
    }
    Ok(questions)
}

/// One question, asked without end.
pub fn queries(attacker: &mut Attacker) -> Attempt {
    let questions = costly_questions(attacker)?;
    let (call, window) = (attacker.dice.pick(&questions), attacker.dice.size(16, 4096));
    note(&format!("{window} at a time of {call:?}"));
    attacker.in_parallel(16, |_, node| {
        loop {
            node.flood(window, call.clone())?;
        }
    })
}
