//! Adds what an entry has changed to the arrays' logs of commits.

use saltpan_proto::history::{CommitKind, LoggedCommit};
use saltpan_proto::release::Gate;
use saltpan_proto::{ArrayId, User};

use crate::Directory;
use crate::arrays::Array;
use crate::arrays::commit_log::{ROOM_DIVISOR, UNPUBLISHED};
use crate::commands::abandoned::user_and_subject_of_keys;

impl Directory {
    /// Notes that the entry which is being applied has changed so many bytes of an array for a user.
    pub(crate) fn log_commit(&mut self, id: ArrayId, user: &User, kind: CommitKind, bytes: u64) {
        let Some(array) = self.arrays.get(id).filter(|it| !it.is_deleted()) else { return };
        let (version, time, job) = (self.version, self.arrays.unix_s, user.job.clone());
        let commit = LoggedCommit { version, time, uid: user.uid, job, bytes, kind };
        let is_new = self.arrays.commit_logs.newest(id).is_none_or(|it| it.version == UNPUBLISHED);
        if is_new && self.arrays.tree.is_hidden(id) {
            self.log_hidden(id, commit, array.spec.bytes());
        } else {
            self.date_hidden_line(id);
            self.add_line(id, commit);
        }
    }

    /// Notes the rows of a commit's `appends`, each an array and its first row, if it has `written` a receipt.
    pub(crate) fn log_keyed_appends(
        &mut self,
        mut written: impl Iterator<Item = ArrayId>,
        appends: impl Iterator<Item = (ArrayId, u64)>,
    ) {
        let is_table = |it: &Array| user_and_subject_of_keys(&it.spec.name).is_some();
        let mut appends = appends.peekable();
        if appends.peek().is_none()
            || !self.membership().format.allows(Gate::Receipts)
            || !written.any(|id| self.arrays.get(id).is_some_and(is_table))
        {
            return;
        }
        let now = self.version;
        for (id, first_row) in appends {
            self.arrays.update(id, |array| {
                array.truncations.note_keyed_append(now, first_row..array.spec.rows());
            });
        }
    }

    /// The array `new`, which has just taken the name of `old` as a rewrite of it, goes on with its log.
    /// Not if it has other permissions, since other users could then read that.
    pub(crate) fn log_rewrite(&mut self, old: ArrayId, new: ArrayId) {
        let access = |id| self.arrays.get(id).map(|it| it.access);
        let is_new = self.arrays.commit_logs.newest(new).is_none_or(|it| it.version == UNPUBLISHED);
        if !is_new || access(old) != access(new) {
            return;
        }
        self.date_hidden_line(old);
        let filled = self.arrays.commit_logs.remove(new);
        self.arrays.commit_logs.transfer(old, new);
        for commit in filled {
            let (version, time) = (self.version, self.arrays.unix_s);
            self.add_line(new, LoggedCommit { version, time, ..commit });
        }
    }

    /// Bytes that are filled twice count twice, up to the array's size.
    fn log_hidden(&mut self, id: ArrayId, step: LoggedCommit, array_bytes: u64) {
        let bytes = if step.kind == CommitKind::Truncate { 0 } else { step.bytes };
        let kind = step.kind.with(CommitKind::Write);
        self.add_line(id, LoggedCommit { version: UNPUBLISHED, bytes, kind, ..step });
        if let Some(line) = self.arrays.commit_logs.newest_mut(id) {
            line.bytes = line.bytes.min(array_bytes);
        }
    }

    fn date_hidden_line(&mut self, id: ArrayId) {
        if self.arrays.commit_logs.newest(id).is_some_and(|it| it.version == UNPUBLISHED) {
            let published_at = self.arrays.published_at(id);
            self.arrays
                .commit_logs
                .newest_mut(id)
                .into_iter()
                .for_each(|it| it.version = published_at);
        }
    }

    fn add_line(&mut self, id: ArrayId, commit: LoggedCommit) {
        self.arrays.commit_logs.add(id, commit, self.nodes.room_bytes / ROOM_DIVISOR);
    }
}
