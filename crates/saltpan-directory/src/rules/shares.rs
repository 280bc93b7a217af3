//! Whether a user may make the pool hold more. `usage` has what each holds, and
//! [`saltpan_proto::share`] the rule by which they share.
//!
//! Operators are bound by the pool's room and by their quota, but have no share to keep to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use saltpan_proto::directory::{ArrayWrite, Commit};
use saltpan_proto::share::{FLASH_FACTOR, Limit, USERS_FLASH_PERCENT, is_within_share};
use saltpan_proto::status::{GroupQuota, UserStatus};
use saltpan_proto::{
    Access, ArrayId, Error, Piece, Reason, Result, Series, SeriesId, Size, Source, Tile, TxnId,
    User, Version,
};

use crate::arrays::{Array, Arrays, Epoch, VersionedMap};
use crate::budget::StepBudget;
use crate::catalog::Catalog;
use crate::footprint::{ENTRY_BYTES, weight_of};
use crate::index::spans::length;
use crate::nodes::Nodes;
use crate::rules::writes::{by_array, outline_of_writes, under_writes};
use crate::series::SeriesTable;
use crate::usage::{Account, Cost, LAPSES};

/// A user may have this many times the directory's memory that is still free.
const MEMORY_FACTOR: u64 = 3;
/// Kept old versions can fill the flash as far as operators go. A user may then still hold a small
/// part of what is left of this percentage of it, which nodes give from their reserve for writers.
const ASSURED_FLASH_PERCENT: u64 = 92;
/// That part is one in this many.
const ASSURED_FLASH_DIVISOR: u64 = 8;
/// A user's readers may keep this many times the flash that is still free.
const PINNED_FACTOR: u64 = 7;
/// However full the pool is, a user's readers may keep this much of old versions.
const LEAST_PINNED_BYTES: u64 = 64 << 20;
const LEAST_PINNED_MEMORY_BYTES: u64 = 1 << 20;
/// However small their quota, this much of a user's dead bytes may wait for compaction unpaid.
const LEAST_UNPAID_DEAD_BYTES: u64 = 64 << 20;
/// A rewrite of this many pieces adds next to nothing, and may be what frees flash or repairs a range.
const FEW_PIECES: usize = 64;
/// A user who keeps too much of old versions may still keep this many of another user's array, if
/// the flash has room for them.
const ASSURED_VERSIONS: usize = 2;
/// Likewise they may open this many batches. What a batch that has ended still keeps stops none.
const ASSURED_BATCHES: usize = 2;

/// How far something may fill the directory, in sixteenths of its room. Compaction may fill it all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Level {
    /// For splitting entries, which is not undone if the write that needed it is refused.
    Splitting = 12,
    /// Likewise under an overlay, whose merge may have taken all of that and still not have ended.
    SplittingUnderOverlay = 13,
    Ordinary = 14,
    /// For an operator's changes to the catalog, and for commits that leave it no larger in the end.
    Reserve = 15,
}

/// What one check asks of a user's share. Old versions that are freed may help with any of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    Memory {
        uid: u32,
        is_operator: bool,
        added_bytes: u64,
        level: Level,
        added_to_backup: u64,
    },
    /// For what the pool holds already, and another user has paid for.
    Takeover {
        uid: u32,
        memory_bytes: u64,
    },
    Split {
        uid: u32,
        is_operator: bool,
        level: Level,
        /// Those that were counted, which decide whether the change waits.
        entries: usize,
        /// Those that it is likely to add in all, which decide whether the leader releases.
        foreseen: usize,
    },
    Flash {
        uid: u32,
    },
    /// To overwrite an array whose owner's readers keep old versions.
    Overwrite {
        uid: u32,
    },
    /// To keep one more version of another user's array.
    Pin {
        uid: u32,
        is_assured: bool,
    },
}

impl Need {
    fn in_full(mut self) -> Self {
        if let Self::Split { entries, foreseen, .. } = &mut self {
            *entries = *foreseen;
        }
        self
    }

    /// The error for a change that does not get it.
    pub fn refusal(self) -> Error {
        Error::no_space(match self {
            Self::Memory { uid, .. } | Self::Takeover { uid, .. } | Self::Split { uid, .. } => {
                Limit::DirectoryMemory.reached_by(uid)
            }
            Self::Flash { uid } => Limit::Flash.reached_by(uid),
            Self::Overwrite { uid } | Self::Pin { uid, .. } => Limit::OldVersions.reached_by(uid),
        })
    }
}

fn keeps_too_much(uid: u32) -> Error {
    Reason::OldVersions.error(Limit::OldVersions.reached_by(uid))
}

/// What checks have noted. It has interior mutability because they do not otherwise change the directory.
#[derive(Debug, Default)]
pub(crate) struct Unmet {
    needs: Mutex<BTreeSet<Need>>,
    is_over_quota: AtomicBool,
}

impl Unmet {
    pub fn needs(&self) -> MutexGuard<'_, BTreeSet<Need>> {
        self.needs.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether a quota has refused the attempt.
    pub fn is_over_quota(&self) -> bool {
        self.is_over_quota.load(Ordering::Relaxed)
    }
}

impl Clone for Unmet {
    fn clone(&self) -> Self {
        Self { needs: self.needs().clone().into(), is_over_quota: self.is_over_quota().into() }
    }
}

impl PartialEq for Unmet {
    fn eq(&self, other: &Self) -> bool {
        let needs = self.needs().clone();
        needs == *other.needs() && self.is_over_quota() == other.is_over_quota()
    }
}

impl Eq for Unmet {}

/// What a change has lacked, and might get if nothing were kept for silent nodes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shortage {
    /// Whose change it is, or whose entries it has to split.
    pub(crate) uid: u32,
    /// It needs them all.
    pub(crate) needs: BTreeSet<Need>,
    /// The transaction, if it was staging a record. It may have more to send.
    pub(crate) stager: Option<TxnId>,
}

impl Shortage {
    /// What its transaction lacks in all, if its later records have so many `entries`.
    pub(crate) fn with_later_records(&self, entries: u64) -> Self {
        let in_all = |&(mut need): &Need| {
            if let Need::Memory { added_bytes, .. } = &mut need {
                // A staged entry pays for its copy in the target too.
                *added_bytes += 2 * entries * ENTRY_BYTES;
            }
            need
        };
        Self { needs: self.needs.iter().map(in_all).collect(), ..*self }
    }
}

/// The parts of the directory that say what each user holds.
#[derive(Clone, Copy)]
pub(crate) struct Shares<'a> {
    pub nodes: &'a Nodes,
    pub catalog: &'a Catalog,
    pub arrays: &'a Arrays,
    pub series: &'a SeriesTable,
    /// What the change that is being checked adds to a snapshot of all.
    pub added_to_backup: u64,
    /// Old versions that count as freed.
    pub ignored: Cost,
    /// Where checks note what they lack, if they are [deferred](crate::Directory::deferring).
    pub unmet: Option<&'a Unmet>,
}

impl Shares<'_> {
    /// About the most memory that the maps, series and catalog take on a voter, with a Raft snapshot.
    pub fn footprint_bytes(self) -> u64 {
        let maps_bytes = self.arrays.map_entries() * ENTRY_BYTES + self.series.memory_bytes();
        let logs_bytes = self.arrays.commit_logs.memory_bytes();
        maps_bytes.saturating_sub(self.ignored.memory_bytes) + self.catalog_bytes() + logs_bytes
    }

    fn held_bytes(self) -> u64 {
        self.series.all_held_bytes().saturating_sub(self.ignored.flash_bytes)
    }

    /// As if all that silent nodes keep were freed, whoever else keeps it.
    fn released(self) -> Self {
        Self { ignored: self.arrays.usage.of(LAPSES.0, LAPSES.1), ..self }
    }

    /// Whether a release may end a shortage.
    pub fn may_need_release(self, shortage: &Shortage) -> bool {
        shortage.needs.iter().all(|&need| self.released().meets(need))
    }

    /// Whether a release ends a shortage, if that is all that it frees.
    pub fn needs_release(self, shortage: &Shortage, freed: Cost) -> bool {
        let data_bytes = self.arrays.usage.of(LAPSES.0, LAPSES.1).data_bytes;
        let after = Self { ignored: Cost { data_bytes, ..freed }, ..self };
        let meets_all = |it: Self| shortage.needs.iter().all(|need| it.meets(need.in_full()));
        meets_all(after) && !meets_all(self)
    }

    /// Whether a check passes. One that is deferred does if a release may meet its need.
    fn allows(self, need: Need) -> bool {
        self.meets(need)
            || self.unmet.is_some_and(|unmet| {
                unmet.needs().insert(need);
                self.released().meets(need)
            })
    }

    fn allows_memory(self, uid: u32, is_operator: bool, added_bytes: u64, level: Level) -> bool {
        let added_to_backup = self.added_to_backup;
        self.allows(Need::Memory { uid, is_operator, added_bytes, level, added_to_backup })
    }

    fn meets(self, need: Need) -> bool {
        match need {
            Need::Memory { uid, is_operator, added_bytes, level, added_to_backup } => {
                Self { added_to_backup, ..self }.has_memory(uid, is_operator, added_bytes, level)
            }
            Need::Takeover { uid, memory_bytes } => {
                let held_bytes = self.arrays.usage.total_of(uid).memory_bytes + memory_bytes;
                let room_bytes = self.room_bytes(Level::Reserve);
                is_within_share(held_bytes, self.footprint_bytes(), room_bytes, MEMORY_FACTOR)
            }
            Need::Split { uid, is_operator, level, entries, .. } => {
                self.room_to_split_up_to(level, uid, is_operator) >= entries
            }
            Need::Flash { uid } => self.has_flash(uid, 0),
            // Their memory is part of the owner's share, for which a commit waits instead of failing.
            Need::Overwrite { uid } => self.may_keep(
                uid,
                Cost { memory_bytes: 0, ..self.arrays.usage.of(uid, Account::Pins) },
            ),
            Need::Pin { uid, is_assured } => {
                (self.may_pin_more(uid) || is_assured) && self.has_room_to_keep_more(uid)
            }
        }
    }

    /// The part that is not maps or series.
    fn catalog_bytes(self) -> u64 {
        self.arrays.description_bytes() + self.catalog.snapshot_bytes
    }

    /// The last check of a change to the catalog that `uid` pays for. One that adds nothing always
    /// passes. So does any while the catalog is small: the map may be full only for the moment, as
    /// just after a delete, and a catalog change does not wait as a commit does.
    pub fn check_catalog_room(
        self,
        user: &User,
        uid: u32,
        old_bytes: u64,
        new_bytes: u64,
    ) -> Result<()> {
        let added_bytes = new_bytes.saturating_sub(old_bytes);
        let level = if user.operator { Level::Reserve } else { Level::Ordinary };
        if added_bytes == 0
            || self.catalog_bytes() + added_bytes <= self.nodes.room_bytes / 32
            || self.allows_memory(uid, user.operator, added_bytes, level)
        {
            return Ok(());
        }
        Err(Error::no_space(Limit::DirectoryMemory.reached_by(uid)))
    }

    /// Likewise for an array's name or attributes, which a backup's snapshot is to have room to copy.
    pub fn check_room_to_describe(
        self,
        user: &User,
        uid: u32,
        old_bytes: u64,
        new_bytes: u64,
    ) -> Result<()> {
        let added_to_backup = new_bytes.saturating_sub(old_bytes);
        Self { added_to_backup, ..self }.check_catalog_room(user, uid, old_bytes, new_bytes)
    }

    /// A commit that replaces at least as many entries as it adds may use the reserve.
    pub fn has_room_to_commit(self, commit: &Commit, budget: &StepBudget) -> Result<bool> {
        let Commit { user, writes, series, .. } = commit;
        let pieces = || writes.iter().flat_map(|write| &write.pieces);
        let tiles = writes.iter().map(|write| write.tiles.len()).sum::<usize>();
        let added_bytes = weight_of(pieces(), tiles, series);
        let arrays = || writes.iter().filter_map(|write| self.arrays.get(write.array));
        let fits = |level| {
            arrays().all(|it| self.has_memory(it.access.owner, user.operator, added_bytes, level))
        };
        let has_room = fits(Level::Ordinary)
            || ((self.unmet.is_some() || fits(Level::Reserve)) && {
                let adds_none = self.entries_replaced(writes, budget) >= pieces().count() + tiles;
                let level = if adds_none { Level::Reserve } else { Level::Ordinary };
                arrays().all(|it| {
                    self.allows_memory(it.access.owner, user.operator, added_bytes, level)
                })
            });
        budget.check().map(|()| has_room)
    }

    /// Whether an owner's share of the directory has room for as much again as they hold.
    pub fn could_double(self, owner: u32, is_operator: bool) -> bool {
        let held_bytes = self.arrays.usage.total_of(owner).memory_bytes;
        self.has_memory(owner, is_operator, held_bytes, Level::Ordinary)
    }

    /// How many entries a split may add to an owner's map. A few are always allowed, if any commit is.
    pub fn room_to_split(self, owner: u32, is_operator: bool) -> usize {
        self.room_to_split_up_to(Level::Splitting, owner, is_operator)
    }

    /// Likewise up to another level.
    pub fn room_to_split_up_to(self, most: Level, owner: u32, is_operator: bool) -> usize {
        let fits = |entries: usize, level| {
            self.has_memory(owner, is_operator, entries as u64 * ENTRY_BYTES, level)
        };
        let with_bit = |found, bit: u32| {
            if fits(found | 1 << bit, most) { found | 1 << bit } else { found }
        };
        let least = if fits(FEW_PIECES, Level::Reserve) { FEW_PIECES } else { 0 };
        (0..28).rev().fold(0, with_bit).max(least)
    }

    /// Whether more entries may be split than the few that are always allowed.
    pub fn has_room_to_merge(self, owner: u32) -> bool {
        self.has_memory(owner, false, FEW_PIECES as u64 * ENTRY_BYTES, Level::Splitting)
    }

    /// The entries that compaction replaces stay until they are collected, or for as long as a reader
    /// likes. So in the last quarter of the room it may only turn many entries into few.
    pub fn has_room_to_remap(
        self,
        array: &Array,
        pieces: &[Piece],
        series: &[Series],
        tiles: usize,
    ) -> bool {
        let total_bytes = self.footprint_bytes() + weight_of(pieces.iter(), tiles, series);
        let added = pieces.len() + tiles;
        let replaced = || pieces.iter().map(|it| array.map.live.covered(&it.bytes)).sum::<usize>();
        total_bytes <= self.nodes.room_bytes / 4 * 3
            || (total_bytes <= self.nodes.room_bytes
                && (added <= FEW_PIECES || replaced() >= 8 * added))
    }

    /// Whether a commit's owner is over their share of flash, or their quota, for garbage that is about to go.
    pub fn should_await_collection(self, commit: &Commit, budget: &StepBudget) -> bool {
        let arrays = || commit.writes.iter().filter_map(|write| self.arrays.get(write.array));
        let owners: BTreeSet<_> = arrays().map(|it| it.access.owner).collect();
        arrays().any(|it| it.next_death().is_some() && !self.has_flash(it.access.owner, 0))
            || arrays().any(|it| it.cloned_at > Version(0) && it.bytes_in_bulks() > 0)
            || owners.into_iter().any(|owner| self.may_soon_pay_less(owner, budget))
    }

    /// An old version keeps dead bytes until it is collected, even if nobody keeps it.
    fn may_soon_pay_less(self, owner: u32, budget: &StepBudget) -> bool {
        let mut old = self.arrays.old().take_while(|_| budget.try_spend(1));
        self.quota(owner).is_some()
            && self.series.dead_bytes_of(owner).immovable > 0
            && old.any(|it| it.access.owner == owner && it.next_death().is_some())
    }

    /// Whether writers may soon have to wait for the flash that dead bytes take.
    pub fn is_flash_tight(self) -> bool {
        self.series.all_held_bytes() > self.flash_bytes() / 8 * 7
    }

    /// Whether it is time to free flash by rewriting, which itself takes room.
    pub fn is_flash_filling(self) -> bool {
        self.series.all_held_bytes() > self.flash_bytes() / 4 * 3
    }

    /// A commit that does not add to an owner's stored bytes passes even when they are over a limit.
    pub fn check_flash_room(self, commit: &Commit, budget: &StepBudget) -> Result<()> {
        let is_limited =
            |uid| self.quota(uid).is_some() || (!commit.user.operator && !self.has_flash(uid, 0));
        let (mut by_owner, mut by_group) = (BTreeMap::<u32, i128>::new(), BTreeMap::new());
        let table_bytes: u64 = commit.series.iter().map(Series::table_bytes).sum();
        for (id, writes) in by_array(commit.writes.iter()) {
            let array = self.arrays.existing(id)?;
            let Access { owner, group, .. } = array.access;
            let is_limited = is_limited(owner);
            if is_limited || self.catalog.group_quotas.contains_key(&group) {
                let (added_bytes, added_to_group) = self.growth_bytes(array, writes, budget);
                *by_group.entry(group).or_default() += added_to_group;
                if is_limited {
                    *by_owner.entry(owner).or_insert(table_bytes.into()) += added_bytes;
                }
            }
        }
        budget.check()?;
        self.check_growth_of_groups(&by_group)?;
        let mut growing = by_owner.into_iter().filter(|&(_, added)| added > 0);
        growing.try_for_each(|(uid, added)| self.check_flash(&commit.user, uid, added as u64))
    }

    /// Checks the quotas of those Unix groups whose arrays grow.
    pub fn check_growth_of_groups(self, growth: &BTreeMap<u32, i128>) -> Result<()> {
        let mut growing = growth.iter().filter(|&(_, &added)| added > 0);
        growing.try_for_each(|(&gid, &added)| self.check_group_quota(gid, 0, added as u64))
    }

    /// Whether `uid` may store `added_bytes` more. A snapshot adds none at first. What it comes to
    /// keep later is never refused, since that would stop the writer, who may be someone else.
    pub fn check_flash(self, user: &User, uid: u32, added_bytes: u64) -> Result<()> {
        self.check_quota(uid, 0, added_bytes)?;
        self.check_share_of_flash(user, uid)
    }

    /// Whether a user's quota has room for `added_bytes`, in place of `uncounted_bytes` of what they use.
    pub fn check_quota(self, uid: u32, uncounted_bytes: u64, added_bytes: u64) -> Result<()> {
        let used_bytes = self.quota_used_bytes(uid).saturating_sub(uncounted_bytes);
        self.check_within(self.quota(uid), used_bytes, added_bytes, || Limit::Quota.reached_by(uid))
    }

    /// Likewise for a Unix group.
    pub fn check_group_quota(self, gid: u32, uncounted_bytes: u64, added_bytes: u64) -> Result<()> {
        let used_bytes = self.arrays.by_group.bytes_of(gid).saturating_sub(uncounted_bytes);
        self.check_within(
            self.catalog.group_quotas.get(&gid).copied(),
            used_bytes,
            added_bytes,
            || {
                format!(
                    "Unix group {gid} has reached its quota; delete some of its arrays, or ask an \
                 operator for a larger quota"
                )
            },
        )
    }

    pub fn group_quotas(self) -> BTreeMap<u32, GroupQuota> {
        let status = |(&gid, &quota_bytes)| {
            (gid, GroupQuota { stored_bytes: self.arrays.by_group.bytes_of(gid), quota_bytes })
        };
        self.catalog.group_quotas.iter().map(status).collect()
    }

    fn check_within(
        self,
        quota: Option<u64>,
        used_bytes: u64,
        added_bytes: u64,
        who_has_reached_it: impl Fn() -> String,
    ) -> Result<()> {
        match quota {
            Some(quota) if used_bytes.saturating_add(added_bytes) > quota => {
                if let Some(unmet) = self.unmet {
                    unmet.is_over_quota.store(true, Ordering::Relaxed);
                }
                Err(Error::no_space(format!(
                    "{}: it is {}, of which {} is used, and this adds {}",
                    who_has_reached_it(),
                    Size(quota),
                    Size(used_bytes),
                    Size(added_bytes)
                )))
            }
            _ => Ok(()),
        }
    }

    pub fn check_share_of_flash(self, user: &User, uid: u32) -> Result<()> {
        if user.operator || self.allows(Need::Flash { uid }) {
            return Ok(());
        }
        Err(Error::no_space(Limit::Flash.reached_by(uid)))
    }

    /// Whether a restore's `added_bytes` are too many for a quota, but might pass once it has replaced
    /// all of the user's arrays. It has `overdrawn_bytes` already.
    pub fn needs_overdraft(self, uid: u32, overdrawn_bytes: u64, added_bytes: u64) -> bool {
        let stored_bytes = self.arrays.usage.of(uid, Account::Arrays).data_bytes;
        let replaceable_bytes = stored_bytes.saturating_sub(overdrawn_bytes);
        self.quota(uid).is_some_and(|quota| {
            self.quota_used_bytes(uid).saturating_add(added_bytes) > quota
                && stored_bytes.saturating_add(added_bytes)
                    <= quota.max(replaceable_bytes).saturating_mul(2)
        })
    }

    /// Whether a user's arrays, without their old versions, are within their quota once so many bytes
    /// of them are gone.
    pub fn arrays_fit_quota(self, uid: u32, freed_bytes: u64) -> bool {
        let stored_bytes = self.arrays.usage.of(uid, Account::Arrays).data_bytes;
        self.quota(uid).is_none_or(|quota| stored_bytes.saturating_sub(freed_bytes) <= quota)
    }

    /// A batch's user pays for what it stages. Their quota allows for the `replaced_bytes` of their own
    /// arrays that publishing it will free.
    pub fn check_flash_to_stage(
        self,
        user: &User,
        added_bytes: u64,
        replaced_bytes: u64,
    ) -> Result<()> {
        let wanted_bytes = self.quota_used_bytes(user.uid).saturating_add(added_bytes);
        match self.quota(user.uid) {
            Some(quota) if wanted_bytes.saturating_sub(replaced_bytes) > quota => {
                self.check_flash(user, user.uid, added_bytes)
            }
            _ => self.check_share_of_flash(user, user.uid),
        }
    }

    pub fn has_room_to_stage(self, user: &User, added_bytes: u64) -> bool {
        self.allows_memory(user.uid, user.operator, added_bytes, Level::Ordinary)
    }

    /// Whether the `owner` of arrays can take over what another user's batch has staged for them.
    pub fn check_room_to_publish(
        self,
        user: &User,
        owner: u32,
        data_bytes: i128,
        memory_bytes: u64,
    ) -> Result<()> {
        if data_bytes > 0 {
            self.check_flash(user, owner, data_bytes as u64)?;
        }
        if !user.operator && !self.allows(Need::Takeover { uid: owner, memory_bytes }) {
            return Err(Error::no_space(Limit::DirectoryMemory.reached_by(owner)));
        }
        Ok(())
    }

    /// A batch keeps old versions as a reader does, but of arrays that it may never read.
    pub fn check_may_hold_versions(self, user: &User) -> Result<()> {
        let (uid, usage) = (user.uid, &self.arrays.usage);
        let is_assured = || {
            self.arrays.holds.open_count_of(uid) < ASSURED_BATCHES
                && self.has_room_to_keep_more(uid)
        };
        if user.operator
            || self.may_keep(uid, usage.of(uid, Account::Pins) + usage.of(uid, Account::Batches))
            || is_assured()
        {
            return Ok(());
        }
        Err(keeps_too_much(uid))
    }

    /// Old versions arise when an array is overwritten. So an owner whose own readers keep too much
    /// is stopped from writing, and never from reading.
    pub fn check_may_overwrite(self, user: &User, array: &Array) -> Result<()> {
        let owner = array.access.owner;
        if user.operator
            || self.catalog.operators.contains(&owner)
            || self.allows(Need::Overwrite { uid: owner })
        {
            return Ok(());
        }
        Err(Error::no_space(Limit::OldVersions.reached_by(owner)))
    }

    /// An owner cannot be stopped for what other users keep. So those, once they keep too much, may
    /// not pile up further versions of that same array.
    pub fn check_may_pin(self, user: &User, array: &Array, epoch: Epoch) -> Result<()> {
        let uid = user.uid;
        let pinned = || array.epochs_kept_by((uid, Account::Pins));
        let kept = || pinned().chain(array.epochs_kept_by((uid, Account::Batches)));
        let is_assured = || pinned().nth(ASSURED_VERSIONS - 1).is_none();
        if user.operator
            || uid == array.access.owner
            || kept().next().is_none()
            || kept().any(|from| from == epoch.from)
            || self.allows(Need::Pin { uid, is_assured: is_assured() })
        {
            return Ok(());
        }
        Err(keeps_too_much(uid))
    }

    pub fn user_statuses(self) -> BTreeMap<u32, UserStatus> {
        let usage = &self.arrays.usage;
        let uids: BTreeSet<_> =
            usage.users().chain(self.nodes.membership.quotas.keys().copied()).collect();
        let status = |uid| {
            let (total, stored_bytes) =
                (usage.total_of(uid), usage.of(uid, Account::Arrays).data_bytes);
            UserStatus {
                stored_bytes,
                old_version_bytes: total.data_bytes - stored_bytes
                    + usage.of(uid, Account::Batches).data_bytes
                    + self.paid_dead_bytes(uid),
                quota_bytes: self.quota(uid),
                directory_bytes: total.memory_bytes,
                at_limit: self.limits_reached(uid),
                external_bytes: total.external_bytes,
                shared_bytes: total.shared_bytes,
                keeps_many_versions: self.keeps_many_versions(uid),
            }
        };
        uids.into_iter().map(|uid| (uid, status(uid))).collect()
    }

    /// The limits that leave a user little or nothing. The last call that is turned down asks for
    /// more than is left, so a user hardly ever reaches one exactly.
    fn limits_reached(self, uid: u32) -> Vec<Limit> {
        let (total, used_bytes) = (self.arrays.usage.total_of(uid), self.quota_used_bytes(uid));
        let is_operator = self.catalog.operators.contains(&uid);
        let added_to_backup = self.arrays.copies.bytes_of(uid) / 8;
        let grown = Self { added_to_backup, ..self };
        let has_memory =
            grown.has_memory(uid, is_operator, total.memory_bytes / 8, Level::Ordinary);
        let reached = [
            (Limit::Quota, self.quota(uid).is_some_and(|it| used_bytes > it - it.div_ceil(64))),
            (Limit::Flash, !is_operator && total.data_bytes > 0 && !self.has_flash(uid, 32)),
            (Limit::OldVersions, !is_operator && !self.may_pin_more(uid)),
            (Limit::DirectoryMemory, total.memory_bytes > 0 && !has_memory),
        ];
        reached.into_iter().filter_map(|(limit, is_reached)| is_reached.then_some(limit)).collect()
    }

    /// Whether every user could add a little, and an operator then take a snapshot of all.
    pub fn has_memory_for_all(self) -> bool {
        let (Arrays { copies, usage, .. }, operators) = (self.arrays, &self.catalog.operators);
        let taken = operators.iter().map(|&it| usage.of(it, Account::Snapshots).memory_bytes);
        let backup_bytes = copies.total_bytes().saturating_sub(taken.sum());
        self.footprint_bytes() + backup_bytes <= self.room_bytes(Level::Reserve)
            && usage.users().all(|uid| {
                let added_bytes = usage.total_of(uid).memory_bytes / 8;
                let grown = Self { added_to_backup: copies.bytes_of(uid) / 8, ..self };
                grown.has_memory(uid, operators.contains(&uid), added_bytes, Level::Ordinary)
            })
    }

    fn has_memory(self, uid: u32, is_operator: bool, added_bytes: u64, level: Level) -> bool {
        let (mut held_bytes, mut total_bytes) = (0, self.footprint_bytes() + added_bytes);
        if !is_operator {
            held_bytes = self.arrays.usage.total_of(uid).memory_bytes + added_bytes;
            total_bytes += self.kept_for_backup_bytes();
        }
        is_within_share(held_bytes, total_bytes, self.room_bytes(level), MEMORY_FACTOR)
            || self.has_assured_memory(uid, added_bytes)
    }

    /// The room that users leave, besides the reserve, for an operator's snapshot of their arrays.
    /// What the operators' snapshots have taken of it is in the footprint already.
    fn kept_for_backup_bytes(self) -> u64 {
        let added_bytes = self.added_to_backup;
        let Arrays { copies, usage, .. } = self.arrays;
        let not_kept =
            |&it: &u32| copies.bytes_of(it) + usage.of(it, Account::Snapshots).memory_bytes;
        let reserve_bytes = self.room_bytes(Level::Reserve) - self.room_bytes(Level::Ordinary);
        (copies.total_bytes() + added_bytes).saturating_sub(
            self.catalog.operators.iter().map(not_kept).sum::<u64>() + reserve_bytes,
        )
    }

    /// Old versions can overfill the directory, because keeping one is never refused. Users who hold
    /// little must not stop for that, so together they always have a part of the room.
    fn has_assured_memory(self, uid: u32, added_bytes: u64) -> bool {
        let (usage, most_bytes) = (&self.arrays.usage, self.nodes.room_bytes / 16);
        let held_bytes = |uid| usage.total_of(uid).memory_bytes;
        let all_who_hold_little = || {
            let users = BTreeSet::from_iter(usage.users());
            users.into_iter().map(held_bytes).filter(|&bytes| bytes <= most_bytes).sum::<u64>()
        };
        held_bytes(uid) + added_bytes <= most_bytes
            && all_who_hold_little() + added_bytes <= 2 * most_bytes
            && self.footprint_bytes() <= self.nodes.room_bytes / 2 * 3
    }

    fn room_bytes(self, level: Level) -> u64 {
        self.nodes.room_bytes / 16 * level as u64
    }

    /// Whether a user is within their share of flash, and would be with `per_mille` more. Coding
    /// and compression are taken to be the same for all users.
    fn has_flash(self, uid: u32, per_mille: u64) -> bool {
        let (usage, total_bytes) = (&self.arrays.usage, self.held_bytes());
        let own_bytes = usage.total_of(uid).data_bytes + self.series.dead_bytes_of(uid).total();
        let all_bytes = usage.data_bytes() - self.ignored.data_bytes + self.series.all_dead_bytes();
        let held = u128::from(total_bytes) * u128::from(own_bytes) / u128::from(all_bytes.max(1));
        let added_bytes = held as u64 / 1000 * per_mille;
        let (held_bytes, total_bytes) = (held as u64 + added_bytes, total_bytes + added_bytes);
        held_bytes == 0
            || is_within_share(held_bytes, total_bytes, self.flash_bytes(), FLASH_FACTOR)
            || self.has_assured_flash(held_bytes, total_bytes)
    }

    /// Old versions can take the flash past the users' part, because keeping one is never refused and
    /// operators write further. Users who hold little must not stop for that.
    fn has_assured_flash(self, held_bytes: u64, total_bytes: u64) -> bool {
        let room_bytes = self.nodes.flash_bytes / 100 * ASSURED_FLASH_PERCENT;
        held_bytes <= room_bytes.saturating_sub(total_bytes) / ASSURED_FLASH_DIVISOR
    }

    fn flash_bytes(self) -> u64 {
        self.nodes.flash_bytes / 100 * USERS_FLASH_PERCENT
    }

    fn keeps_many_versions(self, uid: u32) -> bool {
        let Cost { flash_bytes, data_bytes, .. } = self.arrays.usage.of(uid, Account::Pins);
        let exceeds = |bytes: u64, room: u64| bytes > room.max(LEAST_PINNED_BYTES / 2);
        exceeds(flash_bytes, self.free_flash_bytes())
            || self.quota(uid).is_some_and(|quota| exceeds(flash_bytes.min(data_bytes), quota))
    }

    fn may_pin_more(self, uid: u32) -> bool {
        self.may_keep(uid, self.arrays.usage.of(uid, Account::Pins))
    }

    /// A user whose readers and open batches keep too much may come to keep as much again by one
    /// more. The owners must then still have the room to rewrite it, within their shares.
    fn has_room_to_keep_more(self, uid: u32) -> bool {
        let Arrays { usage, holds, .. } = self.arrays;
        let of_batches =
            Some(usage.of(uid, Account::Batches)).filter(|_| holds.open_count_of(uid) > 0);
        let kept = usage.of(uid, Account::Pins) + of_batches.unwrap_or_default();
        self.may_keep(uid, kept) || kept.flash_bytes / 4 * 9 <= self.free_flash_bytes()
    }

    pub fn free_flash_bytes(self) -> u64 {
        self.flash_bytes().saturating_sub(self.held_bytes())
    }

    fn may_keep(self, uid: u32, pinned: Cost) -> bool {
        let free_memory = self.room_bytes(Level::Ordinary).saturating_sub(self.footprint_bytes());
        let free_flash = self.free_flash_bytes();
        // Twice, because a job's ranks still hold views of one sweep while they commit the next.
        let quota_bytes = self.quota(uid).map_or(u64::MAX, |quota| quota.saturating_mul(2));
        pinned.memory_bytes <= free_memory.max(LEAST_PINNED_MEMORY_BYTES)
            && pinned.flash_bytes
                <= free_flash.saturating_mul(PINNED_FACTOR).max(LEAST_PINNED_BYTES)
            && pinned.flash_bytes.min(pinned.data_bytes) <= quota_bytes.max(LEAST_PINNED_BYTES)
    }

    pub fn has_quota(self, uid: u32) -> bool {
        self.quota(uid).is_some()
    }

    fn quota(self, uid: u32) -> Option<u64> {
        self.nodes.membership.quotas.get(&uid).copied()
    }

    /// Pins come and go as programs run, so they have a limit of their own.
    fn quota_used_bytes(self, uid: u32) -> u64 {
        let usage = &self.arrays.usage;
        usage.of(uid, Account::Arrays).data_bytes
            + usage.of(uid, Account::Snapshots).data_bytes
            + self.paid_dead_bytes(uid)
    }

    /// Whether an owner would be over their quota if they paid for all that compaction could free.
    pub fn is_over_quota_with_slack(self, uid: u32) -> bool {
        let slack_bytes = || self.series.slack().get(&uid).map_or(0, |it| it.bytes);
        self.quota(uid).is_some_and(|quota| self.quota_used_bytes(uid) + slack_bytes() > quota)
    }

    /// Compaction soon frees those that no old version keeps, so a sweep or two of them are not paid
    /// for. The rest are, since a user can keep compaction waiting.
    fn paid_dead_bytes(self, uid: u32) -> u64 {
        let dead = self.series.dead_bytes_of(uid);
        let unpaid_bytes = self.quota(uid).map_or(u64::MAX, |quota| quota.saturating_mul(2));
        dead.immovable + dead.movable.saturating_sub(unpaid_bytes.max(LEAST_UNPAID_DEAD_BYTES))
    }

    /// How many entries lie wholly under some writes.
    fn entries_replaced(self, writes: &[ArrayWrite], budget: &StepBudget) -> usize {
        let in_place = by_array(writes.iter().filter(|write| write.appended_rows.is_none()));
        let covered = in_place.iter().filter_map(|(&id, writes)| {
            Some(under_writes(&self.arrays.get(id)?.map.live, writes, budget).covered)
        });
        covered.sum()
    }

    /// How much these writes add to what their array's owner pays for, and to what its Unix group does.
    fn growth_bytes(
        self,
        array: &Array,
        mut writes: Vec<&ArrayWrite>,
        budget: &StepBudget,
    ) -> (i128, i128) {
        let grid = array.map.live.grid();
        let runs = writes.iter().flat_map(|write| &write.pieces);
        let runs = runs.map(|piece| (piece.source, length(&piece.bytes)));
        let tiles = writes.iter().flat_map(|write| &write.tiles);
        let all = runs.chain(tiles.map(|tile| (tile.source, grid.len(tile))));
        let stored = all.filter(|&(source, _)| source != Source::Hole && !source.is_external());
        let added: i128 = stored.map(|(_, len)| i128::from(len)).sum();
        writes.retain(|write| write.appended_rows.is_none());
        let outline = outline_of_writes(grid, &writes, budget);
        let replaced = outline.map(|it| self.replaced_under(array, &it, budget));
        replaced.fold((added, added), |(owners, groups), it| {
            let (freed, shared) = (i128::from(it.freed_bytes), i128::from(it.shared_bytes));
            (owners - freed, groups - freed - shared)
        })
    }

    /// What overwriting a tile of an array takes from it. Too little if the budget runs out.
    pub fn replaced_under(self, array: &Array, tile: &Tile, budget: &StepBudget) -> Replaced {
        if !array.is_shared {
            let freed_bytes = array.map.live.under(tile, budget).charged_bytes();
            return Replaced { freed_bytes, shared_bytes: 0 };
        }
        let by_series = series_under([&array.map], tile, budget);
        let stored_bytes: u64 = by_series.values().sum();
        let owner_of = |id| self.arrays.get(id).map_or(0, |it| it.access.owner);
        let is_owners =
            |id| self.arrays.existing(id).is_ok_and(|it| it.access.owner == array.access.owner);
        // A clone has its bytes in the same places as its keepers.
        let mut in_keepers = BTreeMap::new();
        let mut kept_by = |keeper: ArrayId, id: SeriesId| {
            let there =
                in_keepers.entry(keeper).or_insert_with(|| match self.arrays.existing(keeper) {
                    Ok(it) if it.is_laid_out_like(array) => {
                        Some(series_under(it.layers(), tile, budget))
                    }
                    Ok(_) => None,
                    Err(_) => Some(BTreeMap::new()),
                });
            there.as_ref().map_or(u64::MAX, |it| it.get(&id).copied().unwrap_or(0))
        };
        let freed = by_series.into_iter().map_while(|(id, len)| {
            let Some(sharing) = self.series.get(id).and_then(|it| it.sharing.as_ref()) else {
                return Some(len);
            };
            budget.try_spend(8 * sharing.clones().len() as u64).then_some(())?;
            let free_bytes = sharing.get(array.id).map_or(0, |clone| {
                if clone.free_bytes == 0 || clone.free_bytes == clone.live_bytes {
                    return clone.free_bytes;
                }
                let kept =
                    sharing.keepers_of(clone, owner_of).into_iter().map(|it| kept_by(it, id));
                clone.free_bytes.min(kept.fold(0, u64::saturating_add))
            });
            let own = sharing.relatives_of(array.id).filter(|it| is_owners(it.0));
            let kept_bytes = own.map(|it| it.1).fold(free_bytes, u64::saturating_add);
            (!budget.is_spent()).then(|| len.saturating_sub(kept_bytes))
        });
        let freed_bytes = freed.sum();
        Replaced { freed_bytes, shared_bytes: stored_bytes - freed_bytes }
    }
}

/// The bytes on flash that a write covers. The array's Unix group has been charged for both kinds.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Replaced {
    /// Those that its owner no longer has to pay for.
    pub freed_bytes: u64,
    /// Those that were free, or that another array of theirs may have.
    pub shared_bytes: u64,
}

/// How many bytes of each series on flash some maps have in a tile. Too few if the budget runs out.
fn series_under<'a>(
    maps: impl IntoIterator<Item = &'a VersionedMap>,
    tile: &Tile,
    budget: &StepBudget,
) -> BTreeMap<SeriesId, u64> {
    let mut by_series = BTreeMap::new();
    for VersionedMap { live, .. } in maps {
        for (part, _) in live.parts_under(tile, budget) {
            if let Some(id) = part.source.series().filter(|it| !it.is_external()) {
                *by_series.entry(id).or_default() += live.grid().len(&part);
            }
        }
    }
    by_series
}
