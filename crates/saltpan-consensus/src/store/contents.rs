//! What a replica keeps: a snapshot of the directory, and the entries after it.

use bytes::Bytes;
use raft::prelude::{Entry, EntryType};
use saltpan_directory::{Directory, Frozen};
use saltpan_proto::schema;
use serde::{Deserialize, Serialize};

use crate::Position;
use crate::lineage::History;
use crate::match_indexes::MatchIndexes;
use crate::voter_set::VoterSet;
use crate::wire::LogState;

/// The directory at one entry: Raft's snapshot.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct RaftSnapshot {
    pub position: Position,
    pub voter_set: VoterSet,
    pub directory: Bytes,
}

impl RaftSnapshot {
    pub fn new(position: Position, voter_set: VoterSet, directory: &Frozen) -> Self {
        Self { position, voter_set, directory: schema::encode(directory) }
    }
}

/// Raft's hard state. The vote is not kept: a replica never votes in the term in which it starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: u64,
    pub commit: u64,
    /// See [`LogState::intact`].
    pub intact: bool,
    pub match_indexes: MatchIndexes,
}

/// One write to the log. Its entries replace any at or after the first of them.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LogWrite {
    hard_state: HardState,
    entries: Vec<StoredEntry>,
}

#[derive(Debug, Serialize, Deserialize)]
struct StoredEntry {
    position: Position,
    changes_voter_set: bool,
    data: Bytes,
    context: Bytes,
}

impl LogWrite {
    pub fn new<'a>(hard_state: HardState, entries: impl IntoIterator<Item = &'a Entry>) -> Self {
        let stored = |entry: &Entry| StoredEntry {
            position: position_of(entry),
            changes_voter_set: entry.entry_type == EntryType::EntryConfChangeV2,
            data: entry.data.clone(),
            context: entry.context.clone(),
        };
        Self { hard_state, entries: entries.into_iter().map(stored).collect() }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Contents {
    pub snapshot: RaftSnapshot,
    pub entries: Vec<Entry>,
    pub hard_state: HardState,
}

impl Contents {
    pub fn empty() -> Self {
        let snapshot = RaftSnapshot::new(
            Position::default(),
            VoterSet::default(),
            &Directory::default().freeze(),
        );
        Self { snapshot, entries: Vec::new(), hard_state: HardState::default() }
    }

    /// A whole log that is only this snapshot.
    pub fn starting_at(snapshot: RaftSnapshot) -> Self {
        let hard_state = HardState {
            term: snapshot.position.term,
            commit: snapshot.position.index,
            intact: true,
            ..HardState::default()
        };
        Self { snapshot, entries: Vec::new(), hard_state }
    }

    pub fn last(&self) -> Position {
        self.entries.last().map_or(self.snapshot.position, position_of)
    }

    pub fn log_state(&self) -> LogState {
        LogState {
            term: self.hard_state.term,
            last: self.last(),
            intact: self.hard_state.intact,
            match_indexes: self.hard_state.match_indexes,
        }
    }

    pub fn committed_entries(&self) -> &[Entry] {
        &self.entries[..(self.hard_state.commit - self.snapshot.position.index) as usize]
    }

    pub fn committed(&self) -> Position {
        self.committed_entries().last().map_or(self.snapshot.position, position_of)
    }

    pub fn committed_voter_set(&self) -> VoterSet {
        let newest = self.committed_entries().iter().rev().find_map(voter_set_in);
        newest.unwrap_or_else(|| self.snapshot.voter_set.clone())
    }

    /// Whether it has commits that `other` will never have, or the other way round.
    pub fn is_forked_from(&self, other: History) -> bool {
        let lineage = &self.committed_voter_set().lineage;
        History { lineage, committed: self.committed() }.is_forked_from(other)
    }

    /// Adds a write. Returns false, and changes nothing, if it cannot follow what is here.
    pub fn replay(&mut self, write: LogWrite) -> bool {
        let last = self.last().index;
        let first = write.entries.first().map_or(last + 1, |entry| entry.position.index);
        let fits = (self.hard_state.commit + 1..=last + 1).contains(&first)
            && write.entries.iter().zip(first..).all(|(entry, at)| entry.position.index == at)
            && (self.hard_state.commit..first + write.entries.len() as u64)
                .contains(&write.hard_state.commit);
        if !fits {
            return false;
        }
        self.entries.truncate((first - self.snapshot.position.index - 1) as usize);
        self.entries.extend(write.entries.into_iter().map(|stored| Entry {
            term: stored.position.term,
            index: stored.position.index,
            entry_type: match stored.changes_voter_set {
                true => EntryType::EntryConfChangeV2,
                false => EntryType::EntryNormal,
            },
            data: stored.data,
            context: stored.context,
            ..Entry::default()
        }));
        self.hard_state = write.hard_state;
        true
    }
}

pub(crate) fn position_of(entry: &Entry) -> Position {
    Position { term: entry.term, index: entry.index }
}

/// The voter set that an entry makes, if it changes them.
pub(crate) fn voter_set_in(entry: &Entry) -> Option<VoterSet> {
    if entry.entry_type != EntryType::EntryConfChangeV2 {
        return None;
    }
    schema::decode(&entry.context)
        .ok()
        .map(|voter_set| VoterSet { since: entry.index, ..voter_set })
}
