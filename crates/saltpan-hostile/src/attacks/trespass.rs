//! Attempts on the victim's transactions, arrays and private bytes.

use std::fs::File;
use std::os::unix::fs::FileExt;

use rustix::fs::{SeekFrom, seek};
use saltpan_proto::local::{Call, Handle, Reply, ToNode};
use saltpan_proto::{
    ArrayId, BLOCK_BYTES, CatalogChange, Edit, Incarnation, Intent, NodeId, Result, Revision,
    TxnId, Version,
};

use crate::attacker::{Attacker, sends_revisions};
use crate::calls::{self, Begin, every, index, range, whole};
use crate::connection::{Attempt, Connection, Stopped, fresh};
use crate::report::{note, violation};

/// What the victim's private arrays are filled with.
const SECRET: &[u8] = b"<private bytes!>";

/// Asks for the outcomes of the victim's open transactions, which would refuse them, while the
/// node is too busy to find out whose they are.
pub fn outcomes(attacker: &mut Attacker) -> Attempt {
    let (kind, window) = (attacker.dice.below(4), attacker.dice.size(64, 2048));
    note(&format!("kind {kind}, {window} at a time"));
    attacker.in_parallel(64, |attacker, node| {
        loop {
            let mut known = locking_transactions(node)?;
            known.push(node.ticket()?);
            for _ in 0..4 * window {
                let (id, dice) = (attacker.dice.pick(&known), &mut attacker.dice);
                let id = match kind {
                    0 | 1 => id,
                    2 => TxnId { sequence: (id.sequence + dice.below(400)).max(201) - 200, ..id },
                    _ => TxnId {
                        node: dice.pick(&[id.node, NodeId(9999)]),
                        incarnation: Incarnation(dice.below(2 * id.incarnation.0 + 2)),
                        sequence: dice.below(1 << 40),
                    },
                };
                node.flood(window, Call::Outcome { id })?;
            }
        }
    })
}

/// Anyone can see these in the pool's status.
fn locking_transactions(node: &mut Connection) -> Attempt<Vec<TxnId>> {
    let Ok(Reply::Status(status)) = node.call(Call::Status)? else { return Ok(Vec::new()) };
    Ok(status.directory.iter().flat_map(|found| &found.locks).map(|lock| lock.txn).collect())
}

/// Calls that only the victim or an operator may make.
pub fn forbidden(attacker: &mut Attacker) -> Attempt {
    let (rows, secret) = (attacker.victims("node-0/rows")?, attacker.victims("secret")?);
    let own = if sends_revisions() { attacker.array(&[0]).unwrap_or(rows) } else { rows };
    let read = calls::begin(fresh(), vec![(rows, Intent::Read(whole()))]);
    let version = match attacker.connect()?.call(read)? {
        Ok(Reply::Begun { version, .. }) => version,
        _ => Version(0),
    };
    let uid = rustix::process::getuid().as_raw();
    attacker.in_parallel(32, |attacker, node| {
        loop {
            let name = attacker.dice.pick(&["victim/secret", "victim/node-0/rows"]).to_owned();
            let intent = [Intent::Write(whole()), Intent::Update(whole()), Intent::Append(1)];
            let kind = attacker.dice.below(if sends_revisions() { 18 } else { 10 });
            let answer = match kind {
                0 => node.call(Call::Drain { node: NodeId(0), mode: Default::default() }),
                1 => node.call(Call::Undrain { node: NodeId(0) }),
                2 => node.call(calls::begin(fresh(), vec![(rows, attacker.dice.pick(&intent))])),
                3 => node.change(CatalogChange::SetQuota { uid, bytes: None }),
                4 => node.change(CatalogChange::Delete { name }),
                5 => node.change(CatalogChange::Rename {
                    names: vec![(name, attacker.name())],
                    replacing: vec![],
                    unchanged_since: None,
                }),
                6 => node.change(CatalogChange::DeleteSnapshot {
                    name: "victim/kept".into(),
                    unchanged_since: None,
                }),
                7 => node.change(CatalogChange::Purge { name, unchanged_since: None }),
                8 => {
                    let attrs = calls::attrs(fresh(), 0);
                    node.change(CatalogChange::SetAttrs { name, attrs, replacing: None })
                }
                10 => node.call(Call::Written { array: secret, index: whole() }),
                11 => node.change(CatalogChange::Revise {
                    revision: Box::default(),
                    lengths: vec![(name, 0)],
                }),
                12 => node.change(forbidden_revision(attacker, name).into()),
                13 | 14 => {
                    let (txn, revision) = (fresh(), forbidden_revision(attacker, name));
                    let append = calls::begin(txn, vec![(own, Intent::Append(1))]);
                    let begin = if kind == 13 { append } else { calls::batch(txn) };
                    begin_and_end(node, txn, begin, calls::commit_revised(txn, revision))
                }
                15 => {
                    let (txn, begin) =
                        (fresh(), Begin { may_defer_lock: true, ..Begin::default() });
                    let ranges = vec![(rows, Intent::Write(index(&[calls::at(0)])))];
                    begin_and_end(node, txn, begin.call(txn, ranges), calls::commit(txn))
                }
                16 => node.change(CatalogChange::Truncate { lengths: vec![(name, 0)] }),
                17 => {
                    let (name, bytes) = (attacker.name(), 0..BLOCK_BYTES);
                    drop(node.change(calls::create(calls::spec(&name, &[16 * BLOCK_BYTES]))));
                    node.change(CatalogChange::Reflink { source: secret, version, name, bytes })
                }
                _ => {
                    let mode = Some(0o666);
                    node.change(CatalogChange::SetAccess { name, owner: None, group: None, mode })
                }
            };
            if answer?.is_ok() {
                violation("private", &format!("forbidden call {kind} succeeded"));
            }
        }
    })
}

fn forbidden_revision(attacker: &mut Attacker, name: String) -> Revision {
    let name = attacker.dice.pick(&[&*name, "victim", "victim/node-0"]).to_owned();
    Revision::of([match attacker.dice.below(6) {
        0 => Edit::rename(&name, &attacker.name()),
        1 => Edit::Delete { name, recursive: true },
        2 => Edit::SetAttrs { name, attrs: "{}".into(), replacing: None },
        3 => Edit::create_group(&format!("{name}/intruder"), None),
        4 => Edit::CreateArray { spec: calls::spec(&format!("{name}/intruder"), &[1]), mode: None },
        _ => Edit::SetAccess { name, owner: None, group: None, mode: Some(0o666) },
    }])
}

fn begin_and_end(
    node: &mut Connection,
    txn: Handle,
    begin: Call,
    end: Call,
) -> Attempt<Result<Reply>> {
    let answer = match node.call(begin)? {
        Ok(_) => node.call(end)?,
        refusal => refusal,
    };
    node.forget(txn).map(|()| answer)
}

/// Looks for the victim's private bytes at every version that it can name, in write-only ranges, in
/// temporaries, and in all the memory that the node shares with it.
pub fn secrets(attacker: &mut Attacker) -> Attempt {
    let public = attacker.victims("pieces")?;
    attacker.in_parallel(4, |attacker, node| {
        let mut early = attacker.connect()?;
        let (mut versions, mut batches) = (Vec::new(), Vec::new());
        for _ in 0..50 {
            let Reply::Begun { version, .. } =
                node.call(calls::begin(fresh(), vec![(public, Intent::Read(whole()))]))??
            else {
                return Err(Stopped);
            };
            versions.push(version);
            // Its own batch sees every array at the version at which it began.
            batches.extend(node.open_batch().ok().map(|(_, id)| id));
            let arrays = private_arrays(node)?;
            for &array in &arrays {
                // A begin that will be refused may pin its version first.
                early.flood(64, calls::begin(fresh(), vec![(array, Intent::Read(whole()))]))?;
                let recent = Version(version.0.saturating_sub(attacker.dice.size(1, 2048)));
                if !batches.is_empty() {
                    let (txn, batch) = (fresh(), Some(attacker.dice.pick(&batches)));
                    let part = Begin { batch, ..Begin::default() };
                    let ranges = vec![(array, Intent::Read(whole()))];
                    look_into(node, txn, part.call(txn, ranges), "an older batch")?;
                }
                for at in [None, Some(recent), Some(attacker.dice.pick(&versions))] {
                    let part = attacker.dice.pick(&[whole(), index(&[every(1, 1)])]);
                    let kinds = [Intent::Read, Intent::Read, Intent::Write, Intent::Update];
                    let ranges = vec![(array, attacker.dice.pick(&kinds)(part))];
                    let (txn, begin) =
                        (fresh(), Begin { at, timeout_ms: Some(0), ..Begin::default() });
                    look_into(node, txn, begin.call(txn, ranges), &format!("{array} at {at:?}"))?;
                }
            }
            for from in locking_transactions(node)? {
                let txn = fresh();
                look_into(node, txn, calls::inherit(txn, from), "an heir")?;
                let (txn, part) = (fresh(), Begin { batch: Some(from), ..Begin::default() });
                let ranges = vec![(
                    attacker.dice.pick(&[&arrays[..], &[public]].concat()),
                    Intent::Read(whole()),
                )];
                look_into(node, txn, part.call(txn, ranges), "another's batch")?;
            }
            let txn = fresh();
            look_into(node, txn, calls::spill(txn, BLOCK_BYTES), "a temporary")?;
        }
        Ok(())
    })
}

fn private_arrays(node: &mut Connection) -> Attempt<Vec<ArrayId>> {
    let names = ["secret", "dropbox", "opened-0", "opened-1", "opened-2"];
    Ok(names.iter().filter_map(|name| node.open_array(&format!("victim/{name}")).ok()).collect())
}

/// Stores one byte, so that the rest of a reused buffer would show, and reads in both ways.
fn look_into(node: &mut Connection, txn: Handle, begin: Call, what: &str) -> Attempt {
    if node.call(begin)?.is_err() {
        return Ok(());
    }
    drop(node.call(calls::store(range(txn, 0), std::iter::once(0..1), 0))?);
    drop(node.call(calls::load(range(txn, 0), 0..4096, 1))?);
    drop(node.call(calls::gather(range(txn, 0), [0..1024, 2048..4096], 0))?);
    let pinned = node.call(calls::pin(range(txn, 0), 0, false))?;
    let mut found = holds_secret(&node.workspace, 0);
    if let Ok(Reply::Pinned { slot }) = pinned {
        found |= holds_secret(&node.cache, u64::from(slot) * BLOCK_BYTES);
        node.tell(&ToNode::Unpin { slots: vec![slot] })?;
    }
    if found {
        violation("private", &format!("read the victim's private bytes, last through {what}"));
    }
    node.forget(txn)
}

/// Searches the first two blocks that have memory, from `offset` on.
fn holds_secret(memory: &File, mut offset: u64) -> bool {
    let mut block = vec![0; BLOCK_BYTES as usize];
    (0..2).any(|_| {
        let Ok(start) = seek(memory, SeekFrom::Data(offset)) else { return false };
        offset = start + BLOCK_BYTES;
        memory.read_exact_at(&mut block, start).is_ok()
            && block.windows(SECRET.len()).any(|window| window == SECRET)
    })
}
