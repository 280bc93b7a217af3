//! What a replica keeps: an image of the directory, and the entries after it.

use bytes::Bytes;
use raft::prelude::{Entry, EntryType};
use saltpan_directory::{Directory, Frozen};
use saltpan_proto::codec;
use serde::{Deserialize, Serialize};

use crate::Position;
use crate::reach::Reach;
use crate::seats::Seats;
use crate::wire::Holding;

/// The directory at one entry: Raft's snapshot.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Image {
    pub position: Position,
    pub seats: Seats,
    pub directory: Bytes,
}

impl Image {
    pub fn new(position: Position, seats: Seats, directory: &Frozen) -> Self {
        Self { position, seats, directory: codec::encode(directory) }
    }
}

/// Raft's hard state. The vote is not kept: a replica never votes in the term in which it starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marks {
    pub term: u64,
    pub commit: u64,
    /// See [`Holding::whole`].
    pub whole: bool,
    pub reach: Reach,
}

/// One write to the log. Its entries replace any at or after the first of them.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    marks: Marks,
    entries: Vec<StoredEntry>,
}

#[derive(Debug, Serialize, Deserialize)]
struct StoredEntry {
    position: Position,
    changes_seats: bool,
    data: Bytes,
    context: Bytes,
}

impl Batch {
    pub fn new<'a>(marks: Marks, entries: impl IntoIterator<Item = &'a Entry>) -> Self {
        let stored = |entry: &Entry| StoredEntry {
            position: position_of(entry),
            changes_seats: entry.entry_type == EntryType::EntryConfChangeV2,
            data: entry.data.clone(),
            context: entry.context.clone(),
        };
        Self { marks, entries: entries.into_iter().map(stored).collect() }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Contents {
    pub image: Image,
    pub entries: Vec<Entry>,
    pub marks: Marks,
}

impl Contents {
    pub fn empty() -> Self {
        let image =
            Image::new(Position::default(), Seats::default(), &Directory::default().freeze());
        Self { image, entries: Vec::new(), marks: Marks::default() }
    }

    /// A whole log that is only this image.
    pub fn starting_at(image: Image) -> Self {
        let marks = Marks {
            term: image.position.term,
            commit: image.position.index,
            whole: true,
            ..Marks::default()
        };
        Self { image, entries: Vec::new(), marks }
    }

    pub fn last(&self) -> Position {
        self.entries.last().map_or(self.image.position, position_of)
    }

    pub fn holding(&self) -> Holding {
        Holding {
            term: self.marks.term,
            last: self.last(),
            whole: self.marks.whole,
            reach: self.marks.reach,
        }
    }

    pub fn committed_entries(&self) -> &[Entry] {
        &self.entries[..(self.marks.commit - self.image.position.index) as usize]
    }

    pub fn committed(&self) -> Position {
        self.committed_entries().last().map_or(self.image.position, position_of)
    }

    pub fn committed_seats(&self) -> Seats {
        let newest = self.committed_entries().iter().rev().find_map(seats_in);
        newest.unwrap_or_else(|| self.image.seats.clone())
    }

    /// Adds a batch. Returns false, and changes nothing, if it cannot follow what is here.
    pub fn replay(&mut self, batch: Batch) -> bool {
        let last = self.last().index;
        let first = batch.entries.first().map_or(last + 1, |entry| entry.position.index);
        let fits = (self.marks.commit + 1..=last + 1).contains(&first)
            && batch.entries.iter().zip(first..).all(|(entry, at)| entry.position.index == at)
            && (self.marks.commit..first + batch.entries.len() as u64)
                .contains(&batch.marks.commit);
        if !fits {
            return false;
        }
        self.entries.truncate((first - self.image.position.index - 1) as usize);
        self.entries.extend(batch.entries.into_iter().map(|stored| Entry {
            term: stored.position.term,
            index: stored.position.index,
            entry_type: match stored.changes_seats {
                true => EntryType::EntryConfChangeV2,
                false => EntryType::EntryNormal,
            },
            data: stored.data,
            context: stored.context,
            ..Entry::default()
        }));
        self.marks = batch.marks;
        true
    }
}

pub(crate) fn position_of(entry: &Entry) -> Position {
    Position { term: entry.term, index: entry.index }
}

/// The seats that an entry makes, if it changes them.
pub(crate) fn seats_in(entry: &Entry) -> Option<Seats> {
    if entry.entry_type != EntryType::EntryConfChangeV2 {
        return None;
    }
    codec::decode(&entry.context).ok().map(|seats| Seats { since: entry.index, ..seats })
}
