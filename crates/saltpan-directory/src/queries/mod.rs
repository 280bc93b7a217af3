//! Answers to questions. None of them changes anything.

pub(crate) mod begin;
mod boxed_pages;
mod external;
mod holders;
mod listings;
pub(crate) mod loss_report;
mod pins;
mod receipts;
mod shown;
mod status;

use saltpan_proto::directory::{Answer, Query};
use saltpan_proto::history::{History, MAX_HISTORIES};
use saltpan_proto::{
    ArrayId, Error, Index, Reason, Result, Selection, SeriesId, TxnId, User, Version,
};

use crate::Directory;
use crate::arrays::Array;
use crate::budget::{ANSWERING, StepBudget};

/// An answer about several series stops once it has gone through this many of their extents,
const MAX_SCANNED_EXTENTS: u64 = 256 << 10;
/// or this many if it lists them.
const MAX_LISTED_EXTENTS: u64 = 32 << 10;

impl Directory {
    /// Answers as of [`version`](Self::version). Whether that is recent enough is for the caller.
    pub fn query(&self, query: &Query) -> Result<Answer> {
        Ok(match query {
            Query::Array { name } => {
                Answer::Array(self.names().of_kind(name, false)?.array_info(true))
            }
            Query::Group { name } => {
                Answer::Group(self.names().of_kind(name, true)?.group_info(true))
            }
            Query::Arrays(listing) => Answer::Arrays(self.list_tree(listing)?),
            Query::Snapshots { after } => {
                self.arrays.doubts.check_snapshot(None)?;
                Answer::Snapshots(self.list_snapshots(after.as_deref()))
            }
            Query::Begin(begins) => Answer::Begin(self.begin_all(begins)),
            Query::Pin(query) => Answer::Pin(self.describe_pinned(query)?),
            // The scheduler answers these.
            Query::Holds(_) | Query::HeldForms { .. } => {
                return Err(Error::unavailable("the leader is changing"));
            }
            Query::Granted { txn } => self.granted(*txn)?,
            Query::Outcome { txn } => self.outcome(*txn)?,
            Query::BatchUser { txn } => {
                Answer::BatchUser(self.batches.get(*txn).map(|it| (it.user.uid, it.owner)))
            }
            Query::Map { array, version, bytes, tiles_from } => {
                Answer::Map(self.map(*array, *version, bytes, *tiles_from)?)
            }
            Query::Series(ids) => {
                let ids = self.first_of(ids, |&id| id, MAX_LISTED_EXTENTS);
                Answer::Series(ids.map(|&id| Some(self.series.get(id)?.series.clone())).collect())
            }
            Query::Changed { user, array, index, since } => {
                self.changed(user, *array, index, *since)?
            }
            Query::Written { user, array, index } => self.written(user, *array, index)?,
            Query::Holdings { node, after } => {
                Answer::Holdings(self.verdicts().holdings(*node, *after))
            }
            Query::SeriesVerdicts { node, keys } => {
                let keys = self.first_of(keys, |key| key.series, MAX_SCANNED_EXTENTS);
                Answer::SeriesVerdicts(
                    keys.map(|&key| self.verdicts().series_verdict(*node, key)).collect(),
                )
            }
            Query::Shards { node, keys } => {
                let keys = self.first_of(keys, |key| key.series, MAX_LISTED_EXTENTS / 4);
                Answer::Shards(keys.map(|&key| self.verdicts().listed_shards(*node, key)).collect())
            }
            Query::Verdicts { node, shards } => Answer::Verdicts(
                shards.iter().map(|&key| self.verdicts().verdict(*node, key)).collect(),
            ),
            &Query::MembershipChanges { node, incarnation, since }
                if self.nodes.is_alive(node, incarnation) =>
            {
                Answer::MembershipChanges(self.nodes.changes_since(since))
            }
            Query::Membership | Query::MembershipChanges { .. } => {
                Answer::Membership(self.membership().clone())
            }
            Query::Locks { from } => Answer::Locks(self.lock_page(*from)),
            Query::Losses { array, version, index, cursor } => {
                Answer::Losses(self.check_losses((*array, *version), index, *cursor)?)
            }
            Query::Bloated { user, coding } => {
                Answer::Bloated(self.bloat(*coding).map_or(0, |it| it.left_for(user)))
            }
            Query::Accesses { arrays, version, is_kept } => Answer::Accesses(
                arrays.iter().map(|&id| self.arrays.accesses_to(id, *version, *is_kept)).collect(),
            ),
            Query::Shared { user, arrays, bytes } => {
                Answer::Shared(self.is_shared(user, *arrays, bytes, &StepBudget::full(ANSWERING)))
            }
            Query::Givers { uid } => Answer::Givers(self.arrays.gifts.givers_to(*uid)),
            Query::Purged { snapshot, after } => Answer::Purged(self.purged_from(snapshot, after)?),
            Query::Landed { txn, arrays, since } => {
                Answer::Landed(self.landed(*txn, arrays, *since))
            }
            Query::Doubts { after } => Answer::Doubts(self.arrays.doubts.page(*after)),
            Query::Accepted { uid } => {
                self.forced_recoveries.check(*uid).map(|()| Answer::Accepted)?
            }
            Query::Histories { user, arrays } => {
                let arrays = arrays.iter().take(MAX_HISTORIES);
                Answer::Histories(arrays.map(|&id| self.history(user, id)).collect())
            }
            Query::Schedules { after } => Answer::Schedules(self.list_schedules(after.as_ref())),
            Query::Store { writer, series, seed } => {
                Answer::Store(self.store_verdict(*writer, *seed, series))
            }
            Query::External { after, name } => self.external_series(*after, name.as_deref()),
            Query::Holders(query) => Answer::Holders(self.holders_of(query)?),
            Query::Receipts { user, query } => Answer::Receipts(self.receipts(user, query)?),
            Query::DayOld => Answer::DayOld(self.ages.day_old()),
            Query::NeededFrom(nodes) => Answer::NeededFrom(self.needed_from(nodes)),
            Query::BadChunks => Answer::BadChunks(self.bad_chunks().collect()),
            Query::Version => Answer::Version(self.version),
            Query::Status => Answer::Status(self.status()),
        })
    }

    /// The first few of some questions about series, up to the one that brings them to `most` extents.
    fn first_of<'a, T>(
        &self,
        questions: &'a [T],
        series_of: impl Fn(&T) -> SeriesId,
        most: u64,
    ) -> impl Iterator<Item = &'a T> {
        let mut extents = 0;
        questions.iter().take_while(move |question| {
            let count = self.series.get(series_of(question)).map_or(0, |it| it.series.count());
            let before = extents;
            extents += u64::from(count) + 4;
            before < most
        })
    }

    fn landed(&self, txn: TxnId, arrays: &[ArrayId], since: Version) -> Vec<(ArrayId, Version)> {
        if let Some(Ok(committed)) = self.outcomes.answer(txn) {
            return arrays.iter().map(|&id| (id, committed.version)).collect();
        }
        let arrays = arrays.iter().filter_map(|&id| self.arrays.get(id));
        arrays.flat_map(|array| array.epochs_after(since).map(|from| (array.id, from))).collect()
    }

    fn history(&self, user: &User, id: ArrayId) -> Result<History> {
        self.arrays.check_not_in_doubt(id, None)?;
        self.arrays.check_may_read(self.arrays.existing(id)?, user)?;
        Ok(self.arrays.commit_logs.history(id, self.arrays.published_at(id)))
    }

    fn written(&self, user: &User, id: ArrayId, index: &Index) -> Result<Answer> {
        self.arrays.check_not_in_doubt(id, None)?;
        let array = self.arrays.existing(id)?;
        self.arrays.check_may_read(array, user)?;
        let (selection, _) = index.resolve(&array.spec.shape, array.spec.item_bytes)?;
        if array.is_being_published() {
            return Ok(Answer::Publishing);
        }
        let budget = StepBudget::full(ANSWERING);
        let has_stamp = array.stamps_after(Version(0), &selection, &budget).next().is_some();
        Ok(Answer::Written(has_stamp || budget.is_spent()))
    }

    fn changed(&self, user: &User, id: ArrayId, index: &Index, since: Version) -> Result<Answer> {
        self.arrays.check_not_in_doubt(id, None)?;
        let array = self.arrays.existing(id)?;
        self.arrays.check_may_read(array, user)?;
        if self.is_uncertain(array, since) {
            let name = self.arrays.name(id);
            let message = format!(
                "the directory has been rebuilt or forced to resume, and may lack commits of version {since}; read this \
                 range of array {name:?}, and wait from that read's version"
            );
            return Err(Reason::Forgotten.error_of(&name, message));
        }
        let selection = match index.resolve(&array.spec.shape, array.spec.item_bytes) {
            Err(_) if array.last_truncation > since => return Ok(Answer::Changed(self.version)),
            resolved => resolved?.0,
        };
        if array.is_being_published() {
            // The batch is replacing the entries that would tell where the array was written.
            let may_have_changed = array.last_write > since;
            return Ok(if may_have_changed { Answer::Publishing } else { Answer::Pending });
        }
        let has_changed = array.last_append > since
            || (array.last_write > since && self.is_written_since(array, &selection, since)?);
        Ok(if has_changed { Answer::Changed(self.version) } else { Answer::Pending })
    }

    /// Whether readers of this version may have seen other bytes of an array before a recovery.
    fn is_uncertain(&self, array: &Array, version: Version) -> bool {
        self.uncertain_versions.iter().any(|it| it.contains(&version))
            && !array.snapshots.contains_key(&version)
    }

    /// Whether a commit that a reader of `since` did not see has written a selected byte.
    fn is_written_since(
        &self,
        array: &Array,
        selection: &Selection,
        since: Version,
    ) -> Result<bool> {
        let (budget, shown) = (StepBudget::full(ANSWERING), array.last_shown_by(since));
        let after = |it| self.arrays.write_history.is_written_since(array, selection, it, &budget);
        let answer = match after(shown) {
            Some(true) | None if array.may_have_shown_more(since) => after(since).filter(|&it| it),
            answer => answer,
        };
        answer.ok_or_else(|| {
            let name = self.arrays.name(array.id);
            let message = format!(
                "so much has been written since version {since} that the pool no longer knows \
                 whether this range of array {name:?} was; read the range, and wait from that \
                 read's version"
            );
            Reason::Forgotten.error_of(&name, message)
        })
    }
}
