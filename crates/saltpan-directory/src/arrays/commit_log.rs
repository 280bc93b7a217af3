//! Each array's latest commits. None of this decides a command.
//!
//! The logs share a fixed part of the directory's room, and no user pays for them, so they cannot make
//! anyone's share run out. When that part is full the longest log loses its oldest commit, but none loses its last.

use std::collections::VecDeque;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use saltpan_proto::history::{CommitKind, History, LoggedCommit, MAX_LOGGED_COMMITS};
use saltpan_proto::{ArrayId, User, Version};
use serde::{Deserialize, Serialize};

use super::Array;
use crate::Directory;
use crate::footprint::{LOG_BYTES, weight_of_commit};

/// The logs have one part in this many of the room.
const ROOM_DIVISOR: u64 = 32;
/// A new commit may have a longer job name than several old ones, and the room may have shrunk.
const MAX_DROPPED_AT_ONCE: usize = 8;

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

    pub fn history(&self, id: ArrayId) -> History {
        let Some(log) = self.by_array.get(&id) else { return History::default() };
        History { commits: log.commits.iter().cloned().collect(), forgotten: log.forgotten }
    }

    pub(super) fn remove(&mut self, id: ArrayId) {
        let Some(log) = self.by_array.remove(&id) else { return };
        self.by_length.remove(&(log.commits.len(), id));
        self.memory_bytes -= LOG_BYTES + log.commits.iter().map(weight_of_commit).sum::<u64>();
    }

    fn add(&mut self, id: ArrayId, commit: LoggedCommit, room_bytes: u64) {
        let log = Arc::make_mut(self.by_array.entry(id).or_default());
        let length = log.commits.len();
        if let Some(same) = log.commits.front_mut().filter(|it| it.version == commit.version) {
            same.bytes = same.bytes.saturating_add(commit.bytes);
            same.kind = same.kind.min(commit.kind);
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

impl Directory {
    /// Notes that the entry which is being applied has changed so many bytes of an array for a user.
    pub(crate) fn log_commit(&mut self, id: ArrayId, user: &User, kind: CommitKind, bytes: u64) {
        if self.arrays.get(id).is_none_or(Array::is_deleted) {
            return;
        }
        let (version, time, job) = (self.version, self.arrays.unix_s, user.job.clone());
        let commit = LoggedCommit { version, time, uid: user.uid, job, bytes, kind };
        self.arrays.commit_logs.add(id, commit, self.nodes.room_bytes / ROOM_DIVISOR);
    }
}
