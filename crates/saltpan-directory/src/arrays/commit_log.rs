//! Each array's latest commits. None of this decides a command.
//!
//! The logs share a fixed part of the directory's room, and no user pays for them, so they cannot make
//! anyone's share run out. When that part is full the longest log loses its oldest commit, but none loses its last.
//!
//! What fills an array under a hidden name is no commit that anybody saw. It adds up to one line, which has
//! the version that gave the array its name. Naming a group does not visit its arrays, so that version is
//! looked up when the line is read, or when another comes after it.

use std::collections::VecDeque;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use saltpan_proto::history::{History, LoggedCommit, MAX_LOGGED_COMMITS};
use saltpan_proto::{ArrayId, Version};
use serde::{Deserialize, Serialize};

use crate::footprint::{LOG_BYTES, weight_of_commit};

/// The logs have one part in this many of the room.
pub(crate) const ROOM_DIVISOR: u64 = 32;
/// A new commit may have a longer job name than several old ones, and the room may have shrunk.
const MAX_DROPPED_AT_ONCE: usize = 8;
/// The version of a line that was written under a hidden name. Such a line is its log's only one.
pub(crate) const UNPUBLISHED: Version = Version(0);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CommitLogs {
    by_array: OrdMap<ArrayId, Arc<Log>>,
    /// The logs that have a commit to spare, by length.
    by_length: OrdSet<(usize, ArrayId)>,
    memory_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Log {
    /// Newest first.
    commits: VecDeque<LoggedCommit>,
    forgotten: Version,
}

impl Log {
    /// Gives the memory that this frees.
    fn drop_oldest(&mut self) -> u64 {
        let Some(oldest) = self.commits.pop_back() else { return 0 };
        self.forgotten = oldest.version;
        if self.commits.capacity() > 2 * self.commits.len() {
            self.commits.shrink_to_fit();
        }
        weight_of_commit(&oldest)
    }
}

impl CommitLogs {
    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    pub fn history(&self, id: ArrayId, published_at: Version) -> History {
        let Some(log) = self.by_array.get(&id) else { return History::default() };
        let shown = log.commits.iter().cloned().filter_map(|commit| match commit.version {
            UNPUBLISHED if published_at == UNPUBLISHED => None,
            UNPUBLISHED => Some(LoggedCommit { version: published_at, ..commit }),
            _ => Some(commit),
        });
        History { commits: shown.collect(), forgotten: log.forgotten }
    }

    /// Gives the commits that it had.
    pub fn remove(&mut self, id: ArrayId) -> VecDeque<LoggedCommit> {
        let Some(log) = self.by_array.remove(&id) else { return VecDeque::new() };
        self.by_length.remove(&(log.commits.len(), id));
        self.memory_bytes -= LOG_BYTES + log.commits.iter().map(weight_of_commit).sum::<u64>();
        Arc::unwrap_or_clone(log).commits
    }

    /// The other array must have no log.
    pub fn transfer(&mut self, from: ArrayId, to: ArrayId) {
        let Some(log) = self.by_array.remove(&from) else { return };
        if self.by_length.remove(&(log.commits.len(), from)).is_some() {
            self.by_length.insert((log.commits.len(), to));
        }
        self.by_array.insert(to, log);
    }

    pub fn newest(&self, id: ArrayId) -> Option<&LoggedCommit> {
        self.by_array.get(&id)?.commits.front()
    }

    pub fn newest_mut(&mut self, id: ArrayId) -> Option<&mut LoggedCommit> {
        Arc::make_mut(self.by_array.get_mut(&id)?).commits.front_mut()
    }

    pub fn add(&mut self, id: ArrayId, commit: LoggedCommit, room_bytes: u64) {
        let log = Arc::make_mut(self.by_array.entry(id).or_default());
        let length = log.commits.len();
        if let Some(same) = log.commits.front_mut().filter(|it| it.version == commit.version) {
            same.bytes = same.bytes.saturating_add(commit.bytes);
            (same.kind, same.time) = (same.kind.with(commit.kind), commit.time);
            return;
        }
        self.memory_bytes += weight_of_commit(&commit) + if length == 0 { LOG_BYTES } else { 0 };
        if length >= MAX_LOGGED_COMMITS {
            self.memory_bytes -= log.drop_oldest();
        } else if length > 0 {
            self.by_length.remove(&(length, id));
            self.by_length.insert((length + 1, id));
        } else {
            // Most arrays are written once.
            log.commits.reserve_exact(1);
        }
        log.commits.push_front(commit);
        for _ in 0..MAX_DROPPED_AT_ONCE {
            if self.memory_bytes <= room_bytes || !self.shorten_longest() {
                break;
            }
        }
    }

    /// Says whether any log had a commit to spare.
    fn shorten_longest(&mut self) -> bool {
        let Some((length, id)) = self.by_length.remove_max() else { return false };
        let log = self.by_array.get_mut(&id).map(Arc::make_mut);
        self.memory_bytes -= log.map_or(0, Log::drop_oldest);
        if length > 2 {
            self.by_length.insert((length - 1, id));
        }
        true
    }
}
