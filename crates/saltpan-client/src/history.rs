//! The latest commits of an array, or of all the arrays under a group.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use saltpan_proto::history::{History, LoggedCommit, MAX_HISTORIES};
use saltpan_proto::local::{Call, Reply};
use saltpan_proto::receipts::{ReceiptPage, ReceiptQuery};
use saltpan_proto::schedule::ScheduleInfo;

use crate::wire::unpack;
use crate::{ArrayId, Error, ErrorKind, Pool, Reason, Result, Version};

/// What one version did to some arrays.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogLine {
    /// With the bytes of them all.
    pub commit: LoggedCommit,
    /// Their present names, in order.
    pub arrays: Vec<String>,
}

impl Pool {
    /// An array's latest commits, newest first.
    pub fn history(&self, array: ArrayId) -> Result<Vec<LoggedCommit>> {
        self.histories(&[array])?.remove(0).map(|it| it.commits)
    }

    /// Those of the array of this name, or of the arrays under it that the user may read. The lines go
    /// back only as far as all their logs do, so none lacks an array. The empty name is the root.
    pub fn log(&self, name: &str) -> Result<Vec<LogLine>> {
        let found = (!name.is_empty()).then(|| self.open(name));
        let is_group = |error: &Error| error.reason == Some(Reason::IsGroup);
        let (arrays, newest) = match found.filter(|it| !it.as_ref().is_err_and(is_group)) {
            Some(array) => (vec![array?], Version(u64::MAX)),
            None => self.list_tree(name, false).map(|it| (it.arrays, it.version))?,
        };
        let (mut lines, mut forgotten) = (BTreeMap::new(), Version(0));
        let (mut refusal, mut has_read_any) = (None, false);
        for some in arrays.chunks(MAX_HISTORIES) {
            let histories = self.histories(&Vec::from_iter(some.iter().map(|it| it.id)))?;
            for (array, history) in some.iter().zip(histories) {
                let history = match history {
                    Err(it)
                        if matches!(it.kind, ErrorKind::PermissionDenied | ErrorKind::NotFound) =>
                    {
                        refusal.get_or_insert(it);
                        continue;
                    }
                    history => history?,
                };
                (has_read_any, forgotten) = (true, forgotten.max(history.forgotten));
                // The arrays that were asked about earlier would be missing from a later commit.
                for commit in history.commits.into_iter().filter(|it| it.version <= newest) {
                    add(&mut lines, commit, &array.spec.name);
                }
            }
            drop(lines.split_off(&Reverse(forgotten)));
        }
        refusal.filter(|_| !has_read_any).map_or(Ok(lines.into_values().collect()), Err)
    }

    fn histories(&self, arrays: &[ArrayId]) -> Result<Vec<Result<History>>> {
        unpack!(self.call(Call::Histories { arrays: arrays.into() })?, Reply::Histories(it) => it)
    }

    /// What the receipts in a table still vouch for. `None` until the upgrade from release 0.4 is finalized.
    pub fn receipts(&self, query: ReceiptQuery) -> Result<Option<ReceiptPage>> {
        unpack!(self.call(Call::Receipts(query))?, Reply::Receipts(it) => it)
    }

    /// The newest version that is known to be a day old, or 0.
    pub fn day_old_version(&self) -> Result<Version> {
        unpack!(self.call(Call::DayOld)?, Reply::DayOld(it) => it)
    }

    /// Every user's schedules of snapshots.
    pub fn schedules(&self) -> Result<Vec<ScheduleInfo>> {
        let mut all = Vec::new();
        loop {
            let after = all.last().map(ScheduleInfo::key);
            let page = unpack!(self.call(Call::Schedules { after })?, Reply::Schedules(it) => it)?;
            all.extend(page.items);
            if page.is_last {
                return Ok(all);
            }
        }
    }
}

fn add(lines: &mut BTreeMap<Reverse<Version>, LogLine>, commit: LoggedCommit, array: &str) {
    let LoggedCommit { bytes, kind, time, .. } = commit;
    let line = lines.entry(Reverse(commit.version)).or_insert_with(|| LogLine {
        commit: LoggedCommit { bytes: 0, ..commit },
        arrays: Vec::new(),
    });
    line.commit.bytes = line.commit.bytes.saturating_add(bytes);
    line.commit.kind = line.commit.kind.with(kind);
    line.commit.time = line.commit.time.max(time);
    line.arrays.push(array.into());
}
