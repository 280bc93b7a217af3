//! One array: what it is, and which of its versions can be read.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use saltpan_proto::directory::ArrayWrite;
use saltpan_proto::{Access, ArrayId, ArraySpec, Grid, Selection, Source, Tile, User, Version};
use serde::{Deserialize, Serialize};

use super::edit::Edit;
use super::map::VersionedMap;
use super::metadata::Metadata;
use super::mosaic::Mosaics;
use super::stamps::Stamp;
use super::tiles::TileSegment;
use super::truncations::Truncations;
use crate::budget::{StepBudget, TILE_STEPS};
use crate::footprint::{ENTRY_BYTES, weight_of_array};
use crate::series::SeriesTable;
use crate::usage::{Account, Cost, Payer, billed};

const FOR_EVER: Version = Version(u64::MAX);
/// Beyond this many, the two oldest records of hidden changes are merged.
const MAX_HIDDEN: usize = 32;
/// A group has this many locks, one for each byte of its record.
const GROUP_LOCKS: u64 = 2;

/// The starts of epochs that have ended, each with a user who keeps it.
pub(super) type Pinners = BTreeSet<(Version, Payer)>;

/// The versions from one change of an array until the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Epoch {
    pub from: Version,
    pub until: Version,
    pub rows: u64,
    /// Who could read the array when the epoch ended, and at each change since. None while it is the newest.
    pub last_access: Option<Access>,
}

impl Epoch {
    pub fn has_ended(self) -> bool {
        self.until != FOR_EVER
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Array {
    pub id: ArrayId,
    /// At the newest version, without its metadata. The name is the one that it is charged for, and
    /// a group above may have been moved since: [`Arrays::name`](super::Arrays::name) has the present one.
    pub spec: ArraySpec,
    pub metadata: Metadata,
    /// A group has such a record too, so that it is described, charged and locked as an array is. Its
    /// bytes can only be locked.
    pub is_group: bool,
    pub access: Access,
    pub map: VersionedMap,
    /// Commits that lie over `map` and have yet to cut it. See [`crate::commands::overlays`].
    pub overlay: VersionedMap,
    /// How many bytes of `map` lie under `overlay`.
    overlaid_bytes: u64,
    pub last_write: Version,
    /// The last write that was no append, or when it was deleted.
    pub last_overwrite: Version,
    pub last_append: Version,
    pub last_truncation: Version,
    /// When it was made, or last got a name, attributes or permissions.
    pub last_catalog_change: Version,
    /// Once it has left the tree, what [`Tree::published_at`](crate::tree::Tree::published_at) last said.
    pub published_at: Version,
    /// The date of its last write, or else of its making.
    pub modified_s: u64,
    /// For a batch's staging array, the array that its bytes are meant for. No user can open it.
    pub target: Option<ArrayId>,
    /// The versions in which the map held pieces of a batch that was not yet visible, oldest first.
    hidden: VecDeque<Range<Version>>,
    /// Only its owner may read the versions before this one.
    pub purged_at: Version,
    /// The versions at which named snapshots hold it, each with the snapshot's owner.
    pub snapshots: BTreeMap<Version, u32>,
    /// Who kept which of its old epochs at the last collection.
    pinners: Pinners,
    /// A segment outlasts every epoch that sees it, so a version is whole if its epoch is here.
    epochs: BTreeMap<Version, Epoch>,
    /// Once it is deleted, the group that its name was in after that commit. A purge finds it there,
    /// wherever the group moves.
    #[serde(default)]
    pub last_group: Option<ArrayId>,
    /// While it has a hidden name, the one that users knew it by before, if any.
    #[serde(default)]
    pub known_as: Option<String>,
    /// Whether it is a clone, or has ever been cloned.
    #[serde(default)]
    pub is_shared: bool,
    /// When it last took bytes from another array, or 0.
    #[serde(default)]
    pub cloned_at: Version,
    /// The [free bytes](crate::series::Sharing) that its series count for it.
    #[serde(default)]
    pub(super) free_bytes: u64,
    #[serde(default)]
    pub truncations: Truncations,
}

impl Array {
    pub fn new(id: ArrayId, mut spec: ArraySpec, access: Access, version: Version) -> Self {
        let epoch = Epoch { from: version, until: FOR_EVER, rows: spec.rows(), last_access: None };
        Self {
            id,
            metadata: Metadata::take_from(&mut spec),
            is_group: false,
            map: VersionedMap::new(Grid::of(&spec)),
            overlay: VersionedMap::new(Grid::of(&spec)),
            overlaid_bytes: 0,
            spec,
            access,
            last_write: Version(0),
            last_overwrite: Version(0),
            last_append: Version(0),
            last_truncation: Version(0),
            last_catalog_change: version,
            published_at: Version(0),
            modified_s: 0,
            target: None,
            hidden: VecDeque::new(),
            purged_at: Version(0),
            snapshots: BTreeMap::new(),
            pinners: Pinners::new(),
            epochs: BTreeMap::from([(version, epoch)]),
            last_group: None,
            known_as: None,
            is_shared: false,
            cloned_at: Version(0),
            free_bytes: 0,
            truncations: Truncations::default(),
        }
    }

    /// The record of a group, with its attributes and layout.
    pub fn of_group(
        id: ArrayId,
        name: &str,
        texts: [&str; 2],
        access: Access,
        now: Version,
    ) -> Self {
        let [attrs, storage] = texts.map(String::from);
        let spec = ArraySpec { attrs, storage, ..ArraySpec::of_bytes(name, &[GROUP_LOCKS]) };
        Self { is_group: true, ..Self::new(id, spec, access, now) }
    }

    /// A copy that has no map, and is described as this one is but for its stored bytes.
    pub fn without_bytes(&self) -> Self {
        let Self { id, access, is_group, last_catalog_change, modified_s, .. } = *self;
        let empty = Self::new(id, self.spec.clone(), access, last_catalog_change);
        Self { metadata: self.metadata.clone(), is_group, modified_s, ..empty }
    }

    pub fn kind(&self) -> &'static str {
        kind(self.is_group)
    }

    /// How long the texts are that it is charged for.
    pub fn text_bytes(&self) -> usize {
        let known_as = self.known_as.as_ref().map_or(0, String::len);
        self.spec.text_bytes() + self.metadata.text_bytes() + known_as
    }

    /// The lower one first.
    pub fn layers(&self) -> [&VersionedMap; 2] {
        [&self.map, &self.overlay]
    }

    /// See [`VersionedMap::stamps_after`].
    pub fn stamps_after<'a>(
        &'a self,
        since: Version,
        selection: &'a Selection,
        budget: &'a StepBudget,
    ) -> impl Iterator<Item = Stamp> {
        self.layers().into_iter().flat_map(move |map| map.stamps_after(since, selection, budget))
    }

    /// Whether a map entry of one would mean the same in the other.
    pub fn is_laid_out_like(&self, other: &Self) -> bool {
        let (one, other) = (&self.spec, &other.spec);
        one.shape.get(1..) == other.shape.get(1..)
            && (one.item_bytes, one.scratch) == (other.item_bytes, other.scratch)
            && one.fill == other.fill
    }

    pub fn has_overlay(&self) -> bool {
        self.overlay.live.entries() > 0
    }

    /// Whether some of the overlay, but not all, has been moved down since the last write.
    pub fn is_half_merged(&self) -> bool {
        self.has_overlay() && self.overlay.last_death > self.last_write
    }

    pub fn stored_bytes(&self) -> u64 {
        self.map.live.bytes().saturating_sub(self.overlaid_bytes) + self.overlay.live.bytes()
    }

    /// Those of its stored bytes that are in an archive's files. No overlay hides any.
    pub fn external_bytes(&self) -> u64 {
        self.layers().iter().map(|map| map.live.external_bytes()).sum()
    }

    /// Those of them that the pool has archived.
    pub fn archived_bytes(&self) -> u64 {
        self.layers().iter().map(|map| map.live.archived_bytes()).sum()
    }

    /// The stored bytes that are on flash.
    pub fn resident_bytes(&self) -> u64 {
        self.stored_bytes().saturating_sub(self.external_bytes())
    }

    /// Those of them that another array pays for. Series still count what has been retired in bulk, or
    /// lies under the overlay, so until that ends all of it is taken to have been free.
    pub fn shared_bytes(&self) -> u64 {
        let replaced_bytes = self.bytes_in_bulks() + self.overlaid_bytes;
        self.free_bytes.saturating_sub(replaced_bytes).min(self.resident_bytes())
    }

    /// The rest, which count against a quota.
    pub fn charged_bytes(&self) -> u64 {
        self.resident_bytes() - self.shared_bytes()
    }

    pub fn bytes_in_bulks(&self) -> u64 {
        self.layers().iter().map(|map| map.retired.bytes_in_bulks()).sum()
    }

    pub fn retired_entries(&self) -> usize {
        self.layers().iter().map(|map| map.retired.entries()).sum()
    }

    /// See [`Retired::next_death`](super::retired::Retired::next_death).
    pub fn next_death(&self) -> Option<Version> {
        self.layers().iter().filter_map(|map| map.retired.next_death()).min()
    }

    /// Adds writes without holes to the overlay, where that has nothing. They lie over `hidden_bytes`
    /// of the map. If that is too few, the array counts as larger until they are merged.
    pub fn put_on_top(
        &mut self,
        edit: &mut Edit,
        writes: &[ArrayWrite],
        mosaics: &Mosaics,
        hidden_bytes: u64,
    ) {
        let version = edit.version;
        self.overlaid_bytes += hidden_bytes;
        for write in writes {
            self.overlay.put_write(edit, (write, 0), (mosaics, self.id));
        }
        (self.last_write, self.last_overwrite) = (version, version);
        self.map.note_all_changed(version);
        self.open_epoch(version);
    }

    /// How many bytes of the map the overlay hides within these tiles. `None` if the budget runs out.
    pub fn hidden_within(&self, cutters: &[Tile], budget: &StepBudget) -> Option<u64> {
        let (above, mut hidden_bytes) = (&self.overlay.live, 0);
        let (grid, hides_no_hole) = (above.grid(), self.overlaid_bytes == above.bytes());
        for cutter in cutters {
            let runs =
                above.within(cutter.span.clone()).take_while(|_| budget.try_spend(TILE_STEPS));
            let runs = runs.map(|run| grid.tile_of_run(&run.piece()));
            let runs =
                runs.filter_map(|run| grid.restrict(&run, &grid.bounds(cutter), &cutter.span));
            let tiles = above.tiles_under(cutter, budget).into_iter().map(|(_, part)| part);
            for part in runs.chain(tiles) {
                hidden_bytes += if hides_no_hole {
                    grid.len(&part)
                } else {
                    self.map.live.under(&part, budget).bytes
                };
            }
        }
        (!budget.is_spent()).then_some(hidden_bytes)
    }

    /// Retires what the overlay has within these tiles, where it lay over `hidden_bytes` of the map.
    pub fn unmap_on_top(&mut self, edit: &mut Edit, cutters: &[Tile], hidden_bytes: u64) {
        cutters.iter().for_each(|it| _ = self.overlay.unmap(edit, it, &StepBudget::unlimited()));
        self.overlaid_bytes =
            self.overlaid_bytes.saturating_sub(hidden_bytes).min(self.overlay.live.bytes());
        self.map.note_all_changed(edit.version);
    }

    /// Retires what lies under a box of the overlay's outline, while the budget lasts. Once that is
    /// done, moves the box's entries down into the map, likewise. Readers see the same bytes throughout.
    pub fn merge(&mut self, edit: &mut Edit, cutter: &Tile, budget: &StepBudget) {
        let before = self.map.live.bytes();
        let is_clear = self.map.unmap(edit, cutter, budget);
        self.overlaid_bytes = self.overlaid_bytes.saturating_sub(before - self.map.live.bytes());
        if is_clear {
            let mut has_steps = true;
            let entries = self.overlay.live.entries_of(cutter).take_while(|it| {
                let steps = 12 * TILE_STEPS + 2 * it.steps_to_open();
                std::mem::replace(&mut has_steps, budget.try_spend(steps))
            });
            let (entries, unlimited) = (Vec::from_iter(entries), StepBudget::unlimited());
            // Out before in, so that a series is charged to one map at a time.
            entries.iter().for_each(|it| _ = self.overlay.unmap(edit, &it.tile, &unlimited));
            for TileSegment { mut tile, written, mosaic, .. } in entries {
                tile.source = self.source_in_map(tile.source);
                match self.map.live.grid().as_run(&tile).filter(|_| mosaic.is_none()) {
                    Some(run) => self.map.put(edit, &run, written),
                    None => self.map.put_tile(edit, (&tile, mosaic), written),
                }
            }
        }
        self.map.take_over_charges(self.overlay.shed_charges());
        // Compaction may have turned some of those bytes into a hole meanwhile.
        self.overlaid_bytes = self.overlaid_bytes.min(self.overlay.live.bytes());
        self.map.note_all_changed(edit.version);
        self.open_epoch(edit.version);
    }

    /// See [`LiveMap::join_tiles`](super::LiveMap::join_tiles). Readers see each epoch as of its start.
    pub fn join_tiles(&mut self) {
        self.map.live.join_tiles(|versions| self.epochs.range(versions).next().is_some());
    }

    /// What stood for a hole in an upper layer is a hole again.
    pub fn source_in_map(&self, on_top: Source) -> Source {
        let is_hole = on_top.series() == Some(self.spec.fill.series());
        if is_hole { Source::Hole } else { on_top }
    }

    pub fn is_deleted(&self) -> bool {
        self.epochs.last_key_value().is_none_or(|(_, epoch)| epoch.until != FOR_EVER)
    }

    /// What it costs to check a user's access and to copy the array's description. A step stands
    /// for four bytes of an answer, so that its budget bounds its size too.
    pub fn steps_to_open(&self, user: &User) -> u64 {
        let ArraySpec { name, dtype, shape, fill, .. } = &self.spec;
        let text_bytes = name.len() + dtype.len() + fill.leading_bytes().len();
        (text_bytes / 4 + 4 * shape.len() + user.gids.len() / 64) as u64
    }

    /// Whether a user may read its bytes.
    pub fn may_read(&self, user: &User) -> bool {
        self.has_users_bytes() && self.access.may_read(user)
    }

    /// Whether a user may write its bytes.
    pub fn may_write(&self, user: &User) -> bool {
        self.has_users_bytes() && self.access.may_write(user)
    }

    fn has_users_bytes(&self) -> bool {
        self.target.is_none() && !self.is_group
    }

    /// The epoch of `version`, unless it has been collected or the array did not exist then.
    pub fn epoch(&self, version: Version) -> Option<Epoch> {
        let (_, &epoch) = self.epochs.range(..=version).next_back()?;
        (version < epoch.until).then_some(epoch)
    }

    /// The epochs that began by `last`.
    pub fn epochs_through(&self, last: Version) -> impl Iterator<Item = Epoch> {
        self.epochs.range(..=last).map(|(_, &epoch)| epoch)
    }

    /// The starts of the epochs that began after `version`.
    pub fn epochs_after(&self, version: Version) -> impl Iterator<Item = Version> {
        self.epochs.range(version..).map(|(&from, _)| from).filter(move |&from| from > version)
    }

    /// Ends the newest epoch.
    pub fn close_epoch(&mut self, version: Version) {
        if let Some(mut newest) = self.epochs.last_entry() {
            let epoch = newest.get_mut();
            (epoch.until, epoch.last_access) = (version, Some(self.access));
        }
    }

    /// Who may read each epoch that has ended.
    pub fn past_accesses(&self) -> impl Iterator<Item = Access> {
        self.epochs.values().filter_map(|epoch| epoch.last_access)
    }

    pub fn change_past_accesses(&mut self, change: impl Fn(Access) -> Access) {
        self.epochs.values_mut().for_each(|it| it.last_access = it.last_access.map(&change));
    }

    /// Starts an epoch, or amends the one that this version has started.
    pub fn open_epoch(&mut self, version: Version) {
        self.close_epoch(version);
        let epoch =
            Epoch { from: version, until: FOR_EVER, rows: self.spec.rows(), last_access: None };
        self.epochs.insert(version, epoch);
    }

    /// From now on the map may change without a new epoch, which readers do not see.
    pub fn hide_changes(&mut self, version: Version) {
        if !self.is_being_published() {
            self.hidden.push_back(version..FOR_EVER);
        }
    }

    pub fn is_being_published(&self) -> bool {
        self.hidden.back().is_some_and(|versions| versions.end == FOR_EVER)
    }

    pub(super) fn trim_changes(&mut self) {
        self.map.trim_changes();
        self.overlay.trim_changes();
    }

    /// Starts the epoch that has the hidden changes.
    pub fn reveal_changes(&mut self, version: Version) {
        self.open_epoch(version);
        self.hidden.iter_mut().for_each(|versions| versions.end = versions.end.min(version));
        self.hidden.retain(|versions| !versions.is_empty());
        if self.hidden.len() > MAX_HIDDEN
            && let Some((oldest, next)) = self.hidden.pop_front().zip(self.hidden.front_mut())
        {
            next.start = oldest.start;
        }
    }

    /// A reader of `version` has seen every change to the map up to the version that is returned. It
    /// may be too early, but is never too late.
    pub fn last_shown_by(&self, version: Version) -> Version {
        let hiding = self.hidden.iter().find(|versions| versions.contains(&version));
        hiding.map_or(version, |versions| Version(versions.start.0 - 1))
    }

    /// Whether [`Self::last_shown_by`] may be too early for `version`, because its record was merged.
    pub fn may_have_shown_more(&self, version: Version) -> bool {
        self.hidden.len() >= MAX_HIDDEN && self.hidden[0].contains(&version)
    }

    /// Segments that died by this version are seen by nobody at `horizon` or later. The epoch of
    /// `horizon` still needs those that a batch replaced after its start.
    fn passed_by(&self, horizon: Version) -> Version {
        self.epoch(horizon).map_or(horizon, |epoch| epoch.from)
    }

    pub fn has_old_versions(&self) -> bool {
        self.epochs.first_key_value().is_some_and(|(_, epoch)| epoch.until != FOR_EVER)
            || self.retired_entries() > 0
    }

    pub fn has_no_versions(&self) -> bool {
        self.epochs.is_empty() && self.retired_entries() == 0
    }

    /// The starts of the epochs that `pins` and named snapshots hold.
    pub fn held_epochs(&self, pins: impl Iterator<Item = Version>) -> BTreeSet<Version> {
        let held = pins.chain(self.snapshots.keys().copied());
        held.filter_map(|version| self.epoch(version)).map(|epoch| epoch.from).collect()
    }

    /// Who keeps old epochs, given the versions that each user has pinned.
    pub(super) fn find_pinners(&self, pins: impl Iterator<Item = (Version, Payer)>) -> Pinners {
        let snapshots = self.snapshots.iter().map(|(&at, &uid)| (at, (uid, Account::Snapshots)));
        let keep = |(version, payer)| {
            self.epoch(version).filter(|it| it.until != FOR_EVER).map(|it| (it.from, payer))
        };
        pins.chain(snapshots).filter_map(keep).collect()
    }

    pub fn pinners(&self) -> &Pinners {
        &self.pinners
    }

    /// The starts of the old epochs that a payer keeps.
    pub fn epochs_kept_by(&self, payer: Payer) -> impl Iterator<Item = Version> {
        self.pinners.iter().filter(move |it| it.1 == payer).map(|it| it.0)
    }

    /// The memory that it takes besides its map entries and series.
    pub(super) fn description_bytes(&self) -> u64 {
        // Publishing copies each staged entry, and cannot be refused. So the copy is paid for now.
        let to_publish = self.target.as_ref().map_or(0, |_| self.map.live.entries() as u64);
        weight_of_array(self.text_bytes())
            + self.truncations.memory_bytes()
            + self.map.holes_memory_bytes()
            + to_publish * ENTRY_BYTES
    }

    /// What its owner pays for.
    pub fn owners_cost(&self) -> Cost {
        let is_kept_for_others = self.is_deleted() && !self.pinners.is_empty();
        let description_bytes = if is_kept_for_others { 0 } else { self.description_bytes() };
        let maps_bytes: u64 = self.layers().iter().map(|map| map.unparked_memory_bytes()).sum();
        let memory_bytes = description_bytes + maps_bytes;
        Cost {
            memory_bytes,
            data_bytes: self.charged_bytes(),
            flash_bytes: 0,
            external_bytes: self.external_bytes(),
            shared_bytes: self.shared_bytes(),
        }
    }

    /// What its old versions cost those who keep them. Bytes that many versions share are charged
    /// to the pinners of the oldest and the newest of those: the ones in between add nothing.
    pub(super) fn pinners_costs(&self) -> BTreeMap<Payer, Cost> {
        let description_bytes = if self.is_deleted() { self.description_bytes() } else { 0 };
        let base = Cost { memory_bytes: description_bytes, ..Cost::default() };
        let mut costs: BTreeMap<_, _> =
            self.pinners.iter().map(|&(_, it)| (billed(it), base)).collect();
        let pinners_of = |from: Version| {
            let all = (from, (0, Account::Arrays))..=(from, (u32::MAX, Account::Batches));
            self.pinners.range(all).map(|&(_, keeper)| billed(keeper))
        };
        for (ends, cost) in self.layers().into_iter().flat_map(|map| map.retired.parked()) {
            for payer in ends.into_iter().flat_map(pinners_of).collect::<BTreeSet<_>>() {
                costs.entry(payer).and_modify(|sum| *sum = *sum + cost);
            }
        }
        costs
    }

    /// The old bytes that a user's snapshots keep, and that the user is not yet charged for. A collection
    /// has yet to pass them, or has charged them to what is `kept_through` a silent node's last version.
    pub(super) fn uncharged_bytes(
        &self,
        uid: u32,
        kept_through: Option<Version>,
        budget: &StepBudget,
    ) -> u64 {
        let own = self.snapshots.iter().filter(|&(_, &owner)| owner == uid);
        let kept = BTreeSet::from_iter(own.filter_map(|(&at, _)| Some(self.epoch(at)?.from)));
        if kept.is_empty() {
            return 0;
        }
        let is_uncharged = |&[first, last]: &[Version; 2]| {
            Some(first) <= kept_through
                && !(kept.contains(&first) || kept.contains(&last))
                && kept.range(first..last).next().is_some()
        };
        let of_map = |map: &VersionedMap| {
            let parked = map.retired.parked().filter(|(ends, _)| is_uncharged(ends));
            map.retired.unparked_bytes(&kept, budget)
                + parked.map(|it| it.1.data_bytes).sum::<u64>()
        };
        self.layers().into_iter().map(of_map).sum()
    }

    /// What would be freed if only the `held` epochs were kept.
    pub(super) fn kept_beyond(&self, held: &BTreeSet<Version>) -> Cost {
        let parked = self.layers().into_iter().flat_map(|map| map.retired.parked());
        let unseen = parked.filter(|&([first, last], _)| held.range(first..=last).next().is_none());
        let is_gone = self.is_deleted() && held.is_empty();
        let memory_bytes = if is_gone { self.description_bytes() } else { 0 };
        unseen.fold(Cost { memory_bytes, ..Cost::default() }, |sum, (_, cost)| sum + cost)
    }

    fn unneeded_epochs(
        &self,
        horizon: Version,
        held: &BTreeSet<Version>,
    ) -> impl Iterator<Item = Version> {
        let passed = self.epochs.values().take_while(move |epoch| epoch.until <= horizon);
        passed.map(|epoch| epoch.from).filter(|from| !held.contains(from))
    }

    /// Looking at an array costs this, whether or not anything is freed.
    fn steps_to_collect(&self, held: &BTreeSet<Version>) -> u64 {
        16 + 16 * (held.len() + self.snapshots.len()) as u64
    }

    pub fn would_collect(
        &self,
        horizon: Version,
        held: &BTreeSet<Version>,
        budget: &StepBudget,
    ) -> bool {
        budget.try_spend(self.steps_to_collect(held));
        self.next_death().is_some_and(|died| died <= self.passed_by(horizon))
            || self.unneeded_epochs(horizon, held).next().is_some()
    }

    /// The epochs go first and all at once, so the segments may take as long as they like.
    pub(super) fn collect(
        &mut self,
        horizon: Version,
        held: &BTreeSet<Version>,
        pinners: Pinners,
        series: &mut SeriesTable,
        budget: &StepBudget,
    ) {
        self.pinners = pinners;
        for from in self.unneeded_epochs(horizon, held).collect::<Vec<_>>() {
            self.epochs.remove(&from);
        }
        let mut edit = Edit::new(self.id, self.passed_by(horizon), series);
        self.map.collect(&mut edit, held, budget);
        self.overlay.collect(&mut edit, held, budget);
        budget.try_spend(self.steps_to_collect(held));
    }
}

pub(crate) fn kind(is_group: bool) -> &'static str {
    if is_group { "group" } else { "array" }
}
