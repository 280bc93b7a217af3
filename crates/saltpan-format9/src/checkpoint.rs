//! Replays a log, and writes its states as release 0.2 wrote its checkpoints: as MessagePack with
//! named fields, which the converter reads into types of its own.

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::Serialize;

use crate::directory::{Directory, Format8};
use crate::files::{Branch, Entry, Log, Position, Record, VoterSet, Watermark};
use crate::proto::directory::{Command, Rules};
use crate::proto::{ArrayId, GroupInfo, Version, codec};

/// A lineage forgets its oldest branch when it has more.
const MAX_BRANCHES: usize = 16;

#[derive(Serialize)]
struct Checkpoint {
    pool: u64,
    node: u32,
    watermark: Watermark,
    log: Option<Replayed>,
}

#[derive(Serialize)]
struct Replayed {
    term: u64,
    intact: bool,
    is_forked: bool,
    committed: State,
    tail: Vec<TailEntry>,
    last: Option<State>,
}

#[derive(Serialize)]
struct State {
    position: Position,
    voter_set: VoterSet,
    directory: Bytes,
}

#[derive(Serialize)]
struct TailEntry {
    position: Position,
    changes_voter_set: bool,
    command: Option<Command>,
    frees_shards: bool,
}

/// A node's checkpoint, from the contents of its files. Those that it lacks are empty.
pub fn checkpoint(pool: u64, node: u32, log: &[Bytes; 2], marks: &[Bytes; 2]) -> Result<Vec<u8>> {
    let watermark = Watermark::read(marks, pool)?;
    let log = Log::read(log, pool)?.filter(|log| log.last_index() > 0);
    let log = log.map(|log| replay(&log, &watermark)).transpose()?;
    Ok(rmp_serde::to_vec_named(&Checkpoint { pool, node, watermark, log })?)
}

/// A new pool's directory in format 8, with named fields.
pub fn empty_format_8() -> Result<Vec<u8>> {
    Ok(rmp_serde::to_vec_named(&Format8::default())?)
}

/// A state like those of [`checkpoint`], from one of format 8 that has named fields and no tree yet.
/// `groups` come parents first. `arrays` has the id and the position of each that is not deleted.
pub fn from_format_8(
    named: &[u8],
    groups: &[GroupInfo],
    arrays: &[(ArrayId, u64)],
) -> Result<Vec<u8>> {
    let Format8(mut directory) = rmp_serde::from_slice(named)?;
    directory.plant_tree(groups, arrays)?;
    named_state(directory)
}

/// Format 9's first leader would have adopted its rules before any other command.
fn named_state(mut directory: Directory) -> Result<Vec<u8>> {
    directory.adopt_rules(Rules::Format9);
    directory.arrays.unlink_successors();
    Ok(directory.to_named()?)
}

fn replay(log: &Log, watermark: &Watermark) -> Result<Replayed> {
    let mut machine = Machine {
        position: log.head.position,
        voter_set: log.head.voter_set.clone(),
        directory: codec::decode(&log.directory).context("in its Raft snapshot")?,
    };
    let (logged, rest) =
        log.entries.split_at((log.hard_state.commit - log.head.position.index) as usize);
    logged.iter().try_for_each(|entry| machine.apply(entry).map(drop))?;
    let own = (&machine.voter_set.lineage[..], machine.position);
    let is_forked = are_forked(own, (&watermark.voter_set.lineage, watermark.committed));
    // The log's commit index is saved only with its next write, so the watermark may know more. One
    // leader wrote all the entries of a term, in order, so these come before that commit in its log.
    let seen = watermark.committed;
    let is_seen = |it: &Entry| it.position.term == seen.term && it.position.index <= seen.index;
    let count = rest.iter().rposition(is_seen).filter(|_| !is_forked).map_or(0, |at| at + 1);
    let (seen, tail) = rest.split_at(count);
    seen.iter().try_for_each(|entry| machine.apply(entry).map(drop))?;
    let committed = machine.state()?;
    let tail = tail.iter().map(|entry| machine.apply(entry)).collect::<Result<Vec<_>>>()?;
    let last = (!tail.is_empty()).then(|| machine.state()).transpose()?;
    let (term, intact) = (log.hard_state.term, log.hard_state.intact);
    Ok(Replayed { term, intact, is_forked, committed, tail, last })
}

/// Whether neither history is the start of the other. Each is a lineage and its newest commit.
fn are_forked(one: (&[Branch], Position), other: (&[Branch], Position)) -> bool {
    let first_own = |own: &[Branch], other: &[Branch]| {
        let forgotten_before = if other.len() < MAX_BRANCHES { 0 } else { other[0].after };
        let is_own = |it: &&Branch| it.after >= forgotten_before && !other.contains(it);
        own.iter().find(is_own).map(|it| it.after)
    };
    match (first_own(one.0, other.0), first_own(other.0, one.0)) {
        (Some(_), Some(_)) => true,
        (Some(after), None) => after < other.1.index,
        (None, Some(after)) => after < one.1.index,
        (None, None) => false,
    }
}

struct Machine {
    position: Position,
    voter_set: VoterSet,
    directory: Directory,
}

impl Machine {
    fn apply(&mut self, entry: &Entry) -> Result<TailEntry> {
        let Entry { position, changes_voter_set, .. } = *entry;
        let mut noted =
            TailEntry { position, changes_voter_set, command: None, frees_shards: false };
        let (version, place) = (Version(position.index), || format!("in entry {}", position.index));
        if changes_voter_set {
            self.voter_set = codec::decode(&entry.context).with_context(place)?;
            self.voter_set.since = position.index;
        } else if !entry.data.is_empty()
            && let Record::Command(command, steps) =
                codec::decode(&entry.data).with_context(place)?
        {
            noted.command = Some(command.clone());
            let (_, effects) = self.directory.apply_within(version, command, steps);
            noted.frees_shards = !effects.garbage.is_empty();
        }
        self.directory.advance(version);
        self.position = position;
        Ok(noted)
    }

    fn state(&self) -> Result<State> {
        let directory = named_state(self.directory.clone())?.into();
        Ok(State { position: self.position, voter_set: self.voter_set.clone(), directory })
    }
}
