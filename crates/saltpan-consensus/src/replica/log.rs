//! The tail of the log in memory, as Raft reads it. Raft never reads flash.

use std::cell::Cell;
use std::collections::VecDeque;

use raft::prelude::{Entry, RaftState, Snapshot};
use raft::{GetEntriesContext, Storage, StorageError};
use saltpan_proto::schema;

use crate::Position;
use crate::store::{RaftSnapshot, position_of};
use crate::voter_set::node_of;

pub(super) struct MemoryLog {
    initial: RaftState,
    /// The entry before the first one here.
    base: Position,
    entries: VecDeque<Entry>,
    size_bytes: usize,
    /// A snapshot for replicas that need entries from before `base`. Made on demand, as it is large.
    pub offer: Option<RaftSnapshot>,
    /// Raft has asked for a snapshot, and the offer would not do.
    pub wants_offer: Cell<bool>,
}

impl MemoryLog {
    pub fn new(initial: RaftState, base: Position, entries: Vec<Entry>) -> Self {
        let size_bytes = entries.iter().map(size_in_memory).sum();
        let entries = entries.into();
        Self { initial, base, entries, size_bytes, offer: None, wants_offer: Cell::new(false) }
    }

    /// Replaces everything at or after the first of `entries`.
    pub fn append(&mut self, entries: Vec<Entry>) {
        let Some(first) = entries.first() else { return };
        let replaced = self.entries.drain(self.slot(first.index)..);
        self.size_bytes -= replaced.map(|entry| size_in_memory(&entry)).sum::<usize>();
        self.size_bytes += entries.iter().map(size_in_memory).sum::<usize>();
        self.entries.extend(entries);
    }

    pub fn restart_at(&mut self, base: Position) {
        (self.base, self.entries, self.size_bytes) = (base, VecDeque::new(), 0);
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Whether every entry after `index` is here.
    pub fn reaches_back_to(&self, index: u64) -> bool {
        self.base.index <= index
    }

    pub fn entries_from(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range(self.slot(index)..)
    }

    /// Forgets the oldest entries until the rest fit in `keep_bytes`, but none after `up_to`.
    pub fn trim(&mut self, up_to: u64, keep_bytes: usize) {
        while self.size_bytes > keep_bytes && self.base.index < up_to {
            let Some(entry) = self.entries.pop_front() else { break };
            self.size_bytes -= size_in_memory(&entry);
            self.base = position_of(&entry);
        }
    }

    fn slot(&self, index: u64) -> usize {
        (index - self.base.index - 1) as usize
    }

    fn last(&self) -> u64 {
        self.base.index + self.entries.len() as u64
    }
}

pub(super) fn size_in_memory(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len() + entry.context.len()
}

impl Storage for MemoryLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        let mut taken_bytes = 0;
        let has_room = |entry: &&Entry| {
            let is_first = taken_bytes == 0;
            taken_bytes += size_in_memory(entry) as u64;
            is_first || taken_bytes <= max_bytes
        };
        Ok(self
            .entries_from(low)
            .take((high - low) as usize)
            .take_while(has_room)
            .cloned()
            .collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index {
            _ if index < self.base.index => Err(StorageError::Compacted.into()),
            _ if index == self.base.index => Ok(self.base.term),
            _ if index > self.last() => Err(StorageError::Unavailable.into()),
            _ => Ok(self.entries[self.slot(index)].term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    /// The snapshot's data is only the voter set: the directory travels ahead of it, in chunks.
    fn snapshot(&self, _: u64, to: u64) -> raft::Result<Snapshot> {
        let suits = |offer: &&RaftSnapshot| {
            offer.position.index >= self.base.index
                && node_of(to).is_some_and(|node| offer.voter_set.contains(node))
        };
        let Some(offer) = self.offer.as_ref().filter(suits) else {
            self.wants_offer.set(true);
            return Err(StorageError::SnapshotTemporarilyUnavailable.into());
        };
        let mut snapshot =
            Snapshot { data: schema::encode(&offer.voter_set), ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (offer.position.term, offer.position.index);
        metadata.set_conf_state(offer.voter_set.conf_state());
        Ok(snapshot)
    }
}
