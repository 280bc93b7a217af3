//! Every array and group by id, deleted ones too for as long as a version of them is kept.

mod absent;
mod array;
mod by_group;
mod capture;
mod changes;
mod checks;
mod closing;
pub(crate) mod commit_log;
mod copies;
mod edit;
mod excerpt;
mod gifts;
mod holds;
mod joining;
mod live;
mod map;
mod map_at;
mod metadata;
mod mosaic;
mod retired;
mod segment;
mod stamps;
mod tiles;
mod truncations;
mod unjoined;
mod write_history;
mod write_log;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use saltpan_proto::directory::Pin;
use saltpan_proto::{ArrayId, Error, Result, STAGING_PREFIX, Version};
use serde::{Deserialize, Serialize};

use self::absent::AbsentReaders;
use self::array::Pinners;
pub(crate) use self::array::{Array, Epoch, kind};
use self::by_group::ByGroup;
pub(crate) use self::capture::{Capture, SavedRecord};
use self::commit_log::CommitLogs;
use self::copies::Copies;
pub(crate) use self::edit::Edit;
pub(crate) use self::excerpt::Excerpt;
use self::gifts::Gifts;
use self::holds::Holds;
pub(crate) use self::live::{LiveMap, MAX_COMPACTED_SEGMENTS, Split, Under};
pub(crate) use self::map::{PAGE_PIECES, VersionedMap};
pub(crate) use self::map_at::MapAt;
pub(crate) use self::metadata::Metadata;
pub(crate) use self::mosaic::{Adjoining, MAX_MEMBERS, Mosaic, Mosaics, adjoining};
pub(crate) use self::segment::{FRAGMENT_WEIGHT, Segment, WINDOW_BYTES};
pub(crate) use self::tiles::TileSegment;
pub(crate) use self::write_history::WriteHistory;
use crate::budget::{COLLECTION_STEPS, PUBLISHING, StepBudget};
use crate::doubts::records::Doubts;
use crate::index::sets::set_member;
use crate::series::SeriesTable;
use crate::tree::Tree;
use crate::usage::{ABSENT, Account, Cost, Payer, Usage};

/// All that grows with the number of arrays is copied on write, so a clone for a checkpoint is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Arrays {
    by_id: OrdMap<ArrayId, Arc<Array>>,
    pub tree: Tree,
    with_old_versions: OrdSet<ArrayId>,
    /// Those with overwritten data that no collection has looked at.
    with_garbage: OrdSet<ArrayId>,
    fragmented: OrdSet<ArrayId>,
    overlaid: OrdSet<ArrayId>,
    /// Those with tiles that may be joined into mosaics.
    unjoined: OrdSet<ArrayId>,
    pub usage: Usage,
    pub holds: Holds,
    /// Present while a large snapshot is being made.
    pub capture: Option<Capture>,
    /// The last lapse that keeps versions. Of those up to it, `absent` says which a silent node may be reading.
    pub kept_through: Option<Version>,
    /// The arrays for which that no longer holds, since a write needed their room.
    pub released: OrdSet<ArrayId>,
    /// The old versions that snapshots have let go, each with when, and who pays. A reader's pin may not
    /// have been reported yet, so they stay until every node has reported since.
    let_go: OrdMap<(ArrayId, Version), (Version, u32)>,
    /// The date of the entry that is being applied, in seconds since 1970. No promise depends on it.
    pub unix_s: u64,
    /// What the pinners of each array's old versions were charged at the last collection.
    charged: OrdMap<ArrayId, BTreeMap<Payer, Cost>>,
    map_entries: u64,
    description_bytes: u64,
    /// The horizon of the last collection.
    horizon: Version,
    /// Where the next collection starts, so that every array gets its turn.
    next_to_collect: ArrayId,
    /// Those that the command being applied has written or deleted, each with its write before.
    #[serde(skip)]
    changed: Vec<(ArrayId, Version)>,
    #[serde(skip)]
    pub copies: Copies,
    #[serde(skip)]
    pub by_group: ByGroup,
    pub doubts: Doubts,
    pub write_history: WriteHistory,
    /// Those that an entry has made or updated, while a rebuild wants to know.
    #[serde(skip)]
    pub touched: Option<BTreeSet<ArrayId>>,
    #[serde(default)]
    pub gifts: Gifts,
    #[serde(default)]
    pub absent: AbsentReaders,
    #[serde(default)]
    pub commit_logs: CommitLogs,
}

impl Arrays {
    pub fn get(&self, id: ArrayId) -> Option<&Array> {
        self.by_id.get(&id).map(Arc::as_ref)
    }

    /// An array that has not been deleted.
    pub fn existing(&self, id: ArrayId) -> Result<&Array> {
        let exists = |array: &&Array| !array.is_deleted() && !self.tree.is_deleted(id);
        self.get(id).filter(exists).ok_or_else(|| self.not_found(id))
    }

    pub fn not_found(&self, id: ArrayId) -> Error {
        let (kind, name) = match self.get(id) {
            Some(array) => (array.kind(), format!("{:?}", self.name(id))),
            None => ("array", id.to_string()),
        };
        Error::not_found(format!("{kind} {name} has been deleted; create it or open it again"))
    }

    /// Fails for an array or a group that is in doubt. A snapshot's version may be read all the same,
    /// unless it may have been purged.
    pub fn check_not_in_doubt(&self, id: ArrayId, read_at: Option<Version>) -> Result<()> {
        if !self.doubts.has_names() {
            return Ok(());
        }
        match self.get(id).zip(read_at).is_some_and(|(it, at)| it.snapshots.contains_key(&at)) {
            true => self.doubts.check_not_purged(&self.path(id)),
            false => self.doubts.check_name(&self.path(id)),
        }
    }

    /// What users are told that it is called: its path, or for one that was hidden and then deleted,
    /// the last name that they could see.
    pub fn name(&self, id: ArrayId) -> String {
        let path = self.path(id);
        let was_deleted_hidden = path.starts_with(STAGING_PREFIX) && !self.tree.is_hidden(id);
        let record = self.get(id).filter(|_| was_deleted_hidden);
        record.and_then(|it| it.known_as.clone()).unwrap_or(path)
    }

    /// Its name now, or when it was deleted. A batch's staging array has its target's.
    pub fn path(&self, id: ArrayId) -> String {
        let Some(array) = self.get(id) else { return id.to_string() };
        self.tree.name(array.target.unwrap_or(id)).unwrap_or_else(|| array.spec.name.clone())
    }

    /// When it left the hidden name under which it was filled, if it had one.
    pub fn published_at(&self, id: ArrayId) -> Version {
        self.get(id).map_or(Version(0), |it| it.published_at).max(self.tree.published_at(id))
    }

    pub fn insert(&mut self, mut array: Array) {
        array.modified_s = self.unix_s;
        self.touched.iter_mut().for_each(|touched| _ = touched.insert(array.id));
        self.usage.recharge(owner_of(&array), Cost::default(), array.owners_cost());
        self.description_bytes += array.description_bytes();
        self.copies.add(&array);
        self.by_group.add(&array);
        array.trim_changes();
        self.write_history.take_from(&mut array);
        self.by_id.insert(array.id, Arc::new(array));
    }

    /// Works out anew what each user pays for arrays and their old versions, and forgets all else.
    pub fn recount(&mut self) {
        self.usage = Usage::default();
        self.description_bytes = self.by_id.values().map(|it| it.description_bytes()).sum();
        let newest = self.by_id.values().map(|array| (owner_of(array), array.owners_cost()));
        let older = self.charged.values().flatten().map(|(&payer, &cost)| (payer, cost));
        newest
            .chain(older)
            .for_each(|(payer, cost)| self.usage.recharge(payer, Cost::default(), cost));
    }

    /// Works out what a Raft snapshot does not have.
    pub fn count_copies(&mut self) {
        for array in self.by_id.values() {
            self.copies.add(array);
            self.by_group.add(array);
        }
    }

    /// For a directory that has just been decoded. Release 0.4 kept the changes of maps that had shrunk.
    pub fn trim_changes(&mut self) {
        let is_overfull =
            |it: &&Arc<Array>| it.map.has_too_many_changes() || it.overlay.has_too_many_changes();
        for id in Vec::from_iter(self.by_id.values().filter(is_overfull).map(|it| it.id)) {
            self.by_id.get_mut(&id).into_iter().for_each(|it| Arc::make_mut(it).trim_changes());
        }
    }

    /// Has a user's named snapshot hold an array's `version`, or with no user, no longer.
    pub fn set_snapshot(&mut self, id: ArrayId, version: Version, owner: Option<u32>) {
        let Some(array) = self.by_id.get_mut(&id).map(Arc::make_mut) else { return };
        self.touched.iter_mut().for_each(|touched| _ = touched.insert(id));
        match owner {
            Some(uid) => array.snapshots.insert(version, uid),
            None => array.snapshots.remove(&version),
        };
    }

    /// Notes that an array has a clone. That is no change to the array.
    pub fn mark_cloned(&mut self, id: ArrayId) {
        if let Some(array) = self.by_id.get_mut(&id).filter(|it| !it.is_shared) {
            Arc::make_mut(array).is_shared = true;
        }
    }

    /// Charges a clone's owner for so many bytes fewer. Nor is that a change to the array.
    pub fn change_shared_bytes(&mut self, id: ArrayId, change: i64) {
        let Some(array) = self.by_id.get_mut(&id).map(Arc::make_mut) else { return };
        let old = array.owners_cost();
        self.by_group.remove(array);
        array.free_bytes = array.free_bytes.saturating_add_signed(change);
        self.by_group.add(array);
        self.usage.recharge(owner_of(array), old, array.owners_cost());
    }

    /// The one way to change anything else of an array, so that the totals and indexes stay true.
    pub fn update(&mut self, id: ArrayId, change: impl FnOnce(&mut Array)) {
        let Some(array) = self.by_id.get_mut(&id).map(Arc::make_mut) else { return };
        self.touched.iter_mut().for_each(|touched| _ = touched.insert(id));
        self.capture.iter_mut().for_each(|capture| capture.save(array));
        let entries = |array: &Array| {
            (array.map.live.entries() + array.overlay.live.entries() + array.retired_entries())
                as u64
        };
        self.map_entries -= entries(array);
        self.description_bytes -= array.description_bytes();
        self.usage.recharge(owner_of(array), array.owners_cost(), Cost::default());
        let before = (array.last_write, array.is_deleted());
        self.copies.remove(array);
        self.by_group.remove(array);
        change(array);
        array.trim_changes();
        self.write_history.take_from(array);
        self.copies.add(array);
        self.by_group.add(array);
        if before != (array.last_write, array.is_deleted()) {
            array.modified_s = self.unix_s;
            self.changed.push((id, before.0));
            if array.is_deleted() {
                self.commit_logs.remove(id);
            }
        }
        self.map_entries += entries(array);
        set_member(&mut self.with_old_versions, id, array.has_old_versions());
        set_member(&mut self.with_garbage, id, array.next_death().is_some());
        set_member(&mut self.overlaid, id, array.has_overlay());
        let is_unjoined = array.map.live.has_tiles_to_join() && array.target.is_none();
        set_member(&mut self.unjoined, id, is_unjoined);
        let is_fragmented = array.map.live.fragmented_from(0).next().is_some();
        set_member(
            &mut self.fragmented,
            id,
            is_fragmented && array.target.is_none() && !array.has_overlay(),
        );
        if array.has_no_versions() {
            self.by_id.remove(&id);
            self.write_history.remove(id);
        } else {
            self.description_bytes += array.description_bytes();
            self.usage.recharge(owner_of(array), Cost::default(), array.owners_cost());
        }
    }

    pub fn take_changed(&mut self) -> Vec<(ArrayId, Version)> {
        std::mem::take(&mut self.changed)
    }

    /// The memory that all arrays take besides their map entries and series.
    pub fn description_bytes(&self) -> u64 {
        self.description_bytes
    }

    pub fn map_entries(&self) -> u64 {
        self.map_entries
    }

    /// The fragmented windows, in order, from `first` on.
    pub fn fragmented_from(&self, first: (ArrayId, u64)) -> impl Iterator<Item = (ArrayId, u64)> {
        self.fragmented.range(first.0..).filter_map(|&id| self.get(id)).flat_map(move |array| {
            let from = if array.id == first.0 { first.1 } else { 0 };
            array.map.live.fragmented_from(from).map(|number| (array.id, number))
        })
    }

    /// In order, from `first` on.
    pub fn all_from(&self, first: ArrayId) -> impl Iterator<Item = &Array> {
        self.by_id.range(first..).map(|(_, array)| &**array)
    }

    pub fn has_overlay(&self, id: ArrayId) -> bool {
        self.overlaid.contains(&id)
    }

    pub fn has_tiles_to_join(&self, id: ArrayId) -> bool {
        self.unjoined.contains(&id)
    }

    /// Those that have, from `first` on.
    pub fn unjoined_from(&self, first: ArrayId) -> impl Iterator<Item = &Array> {
        self.unjoined.range(first..).filter_map(|&id| self.get(id))
    }

    /// Those that have an overlay.
    pub fn overlaid(&self) -> impl Iterator<Item = &Array> {
        self.overlaid.iter().filter_map(|&id| self.get(id))
    }

    /// Those that keep a version other than the newest, as every deleted array does.
    pub fn old(&self) -> impl Iterator<Item = &Array> {
        self.with_old_versions.iter().filter_map(|&id| self.get(id))
    }

    /// Those with overwritten data that no collection has looked at.
    pub fn with_garbage(&self) -> impl Iterator<Item = &Array> {
        self.with_garbage.iter().filter_map(|&id| self.get(id))
    }

    /// Notes that a snapshot of user `uid` no longer holds an array's `version`.
    pub fn let_go(&mut self, array: ArrayId, version: Version, uid: u32, now: Version) {
        if self.ended_epoch(Pin { array, version, uid }, now).is_some() {
            self.let_go.insert((array, version), (now, uid));
        }
    }

    /// Whether a user still pays for versions that their snapshots have let go.
    pub fn has_let_go(&self, uid: u32) -> bool {
        self.let_go.values().any(|&(_, payer)| payer == uid)
    }

    /// What a user's snapshots are charged for the bytes of an array's old versions.
    pub fn snapshots_bytes(&self, id: ArrayId, uid: u32) -> u64 {
        let cost = self.charged.get(&id).and_then(|it| it.get(&(uid, Account::Snapshots)));
        cost.map_or(0, |it| it.data_bytes)
    }

    /// What a user's snapshots keep and will be charged for later. `None` if it takes too long to count.
    pub fn uncharged_bytes(&self, uid: u32) -> Option<u64> {
        let budget = StepBudget::new(COLLECTION_STEPS, PUBLISHING);
        let ids =
            if self.kept_through.is_some() { &self.with_old_versions } else { &self.with_garbage };
        let arrays = ids.iter().filter_map(|&id| self.get(id));
        let bytes = arrays.map(|it| it.uncharged_bytes(uid, self.kept_through, &budget)).sum();
        (!budget.is_spent()).then_some(bytes)
    }

    /// From now on, a collection with an older horizon does nothing.
    pub fn raise_horizon(&mut self, horizon: Version) {
        self.horizon = self.horizon.max(horizon);
    }

    /// Whether there is overwritten data that only a later horizon can free.
    pub fn awaits_horizon(&self) -> bool {
        !self.with_garbage.is_empty() || self.holds.next_end().is_some() || !self.let_go.is_empty()
    }

    pub fn count_with_old_versions(&self) -> usize {
        self.with_old_versions.len()
    }

    /// Says yes if it would take too long to find out.
    pub fn would_collect(&self, horizon: Version, pins: &BTreeSet<Pin>) -> bool {
        let budget = StepBudget::new(COLLECTION_STEPS, PUBLISHING);
        let would_change = |array: &Array| {
            let pins = self.pins_on(array, pins, &budget);
            array.would_collect(horizon, &held_epochs(array, &pins), &budget)
                || budget.is_spent()
                || *array.pinners() != pinners(array, &pins)
        };
        let drops_hold = self.holds.next_end().is_some_and(|end| end <= horizon)
            || self.let_go.values().any(|&(end, _)| end <= horizon);
        horizon >= self.horizon && (drops_hold || self.old().any(would_change))
    }

    /// The start of a pin's epoch, if its array has changed since. If not, the pin keeps nothing from
    /// being freed.
    pub fn ended_epoch(&self, pin: Pin, now: Version) -> Option<Version> {
        let epoch = self.get(pin.array)?.epoch(pin.version)?;
        (epoch.until <= now).then_some(epoch.from)
    }

    /// Frees what nobody can read, for a bounded number of steps.
    pub fn collect(&mut self, horizon: Version, pins: &BTreeSet<Pin>, series: &mut SeriesTable) {
        // A delayed collection does not list the pins between its horizon and the last one.
        if horizon < self.horizon {
            return;
        }
        self.horizon = horizon;
        self.holds.collect(horizon);
        let passed =
            self.let_go.iter().filter(|(_, (end, _))| *end <= horizon).map(|(&key, _)| key);
        Vec::from_iter(passed).iter().for_each(|key| _ = self.let_go.remove(key));
        let budget = StepBudget::new(COLLECTION_STEPS, PUBLISHING);
        for _ in 0..self.with_old_versions.len() {
            let old = &self.with_old_versions;
            let in_turn = old.get_next(&self.next_to_collect).or(old.get_min());
            let Some(&id) = in_turn.filter(|_| !budget.is_spent()) else { break };
            self.next_to_collect = ArrayId(id.0.wrapping_add(1));
            let pins = self.get(id).map(|it| self.pins_on(it, pins, &budget)).unwrap_or_default();
            self.update(id, |array| {
                let (held, pinners) = (held_epochs(array, &pins), pinners(array, &pins));
                array.collect(horizon, &held, pinners, series, &budget);
            });
            self.charge_pinners(id);
        }
    }

    /// What each array keeps for silent nodes and for nobody else, given the other nodes' `pins`.
    pub fn kept_for_lapses_alone(&self, pins: &BTreeSet<Pin>) -> Vec<(ArrayId, Cost)> {
        let kept = |it: &Array| it.kept_beyond(&held_epochs(it, &self.known_pins_on(it, pins)));
        let arrays = self.old().filter(|it| !self.released.contains(&it.id));
        arrays.map(|it| (it.id, kept(it))).filter(|it| it.1 != Cost::default()).collect()
    }

    /// Whether the last collection kept these versions of some arrays for absent nodes, and for nobody else.
    pub fn is_kept_only_for_absent<T>(
        &self,
        uses: &[(ArrayId, T)],
        versions: Range<Version>,
    ) -> bool {
        let keepers = || {
            let pinners = uses.iter().filter_map(|it| self.get(it.0)).map(|array| {
                let later = array.pinners().range((versions.start, (0, Account::Arrays))..);
                later.take_while(|it| it.0 < versions.end)
            });
            pinners.flatten().map(|it| it.1)
        };
        self.kept_through.is_some()
            && versions.end <= self.horizon
            && keepers().next().is_some()
            && keepers().all(|it| it == ABSENT)
    }

    /// Those of the nodes' `pins` that are on an array, and those that the directory holds itself.
    fn pins_on(
        &self,
        array: &Array,
        pins: &BTreeSet<Pin>,
        budget: &StepBudget,
    ) -> Vec<(Version, Payer)> {
        budget.try_spend(4 * self.holds.len() as u64);
        let mut all = self.known_pins_on(array, pins);
        all.extend(self.kept_for_absent(array).map(|epoch| (epoch.from, ABSENT)));
        all
    }

    /// The epochs that the programs of silent nodes may be reading.
    pub fn kept_for_absent<'a>(&'a self, array: &'a Array) -> impl Iterator<Item = Epoch> + 'a {
        let kept_through = self.kept_through.filter(|_| !self.released.contains(&array.id));
        let lapsed = kept_through.into_iter().flat_map(|last| array.epochs_through(last));
        lapsed.filter(|&epoch| self.absent.may_read(array.id, epoch))
    }

    /// As [`Self::pins_on`], without those that silent nodes may have.
    fn known_pins_on(&self, array: &Array, pins: &BTreeSet<Pin>) -> Vec<(Version, Payer)> {
        let at = |version, uid| Pin { array: array.id, version: Version(version), uid };
        let reported = pins.range(at(0, 0)..=at(u64::MAX, u32::MAX));
        let reported = reported.map(|pin| (pin.version, (pin.uid, Account::Pins)));
        let let_go = self.let_go.range((array.id, Version(0))..=(array.id, Version(u64::MAX)));
        let let_go = let_go.map(|(&(_, version), &(_, uid))| (version, (uid, Account::Snapshots)));
        reported.chain(self.holds.on(array)).chain(let_go).collect()
    }

    fn charge_pinners(&mut self, id: ArrayId) {
        for (payer, cost) in self.charged.remove(&id).unwrap_or_default() {
            self.usage.recharge(payer, cost, Cost::default());
        }
        let costs = self.get(id).map(Array::pinners_costs).unwrap_or_default();
        costs.iter().for_each(|(&payer, &cost)| self.usage.recharge(payer, Cost::default(), cost));
        if !costs.is_empty() {
            self.charged.insert(id, costs);
        }
    }
}

fn owner_of(array: &Array) -> Payer {
    (array.access.owner, Account::Arrays)
}

fn held_epochs(array: &Array, pins: &[(Version, Payer)]) -> BTreeSet<Version> {
    array.held_epochs(pins.iter().map(|&(version, _)| version))
}

fn pinners(array: &Array, pins: &[(Version, Payer)]) -> Pinners {
    array.find_pinners(pins.iter().copied())
}
