//! Making an array share another's bytes, and keeping them shared.
//!
//! Series never change and their bytes are reference counted, so any number of maps can name the same
//! ones. [`crate::series::Sharing`] says who pays for them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use saltpan_proto::history::CommitKind;
use saltpan_proto::{ArrayId, Error, Piece, Result, SeriesId, Tile, User, Version};

use crate::Directory;
use crate::arrays::{Array, Edit, Epoch, Excerpt, Mosaics};
use crate::budget::{FOLLOWING_STEPS, MERGE_STEPS, StepBudget, TILE_STEPS};
use crate::footprint::charge_for_clone;
use crate::index::spans::hull;
use crate::outcomes::Attempt;
use crate::rules::permissions::check_builder;
use crate::rules::writes::under_writes;
use crate::series::Origin;

/// By clone, the runs and tiles of a rewrite that it is to take too.
pub(crate) type Followers = BTreeMap<ArrayId, Vec<Tile>>;

impl Directory {
    /// A version of an array that a user may read, without having a view of it already.
    pub(crate) fn readable_at(
        &self,
        user: &User,
        (id, version): (ArrayId, Version),
    ) -> Result<(&Array, Epoch)> {
        self.arrays.check_not_in_doubt(id, Some(version))?;
        let (array, epoch) = self.at(id, version)?;
        self.arrays.check_may_read(array, user)?;
        self.arrays.check_may_read_past(array, user, version, epoch)?;
        if self.arrays.is_for_holders(array, user, version, epoch) {
            return Err(Error::permission_denied(format!(
                "user {} may not read array {:?} at version {version}: it has been deleted, replaced \
                 or purged since",
                user.uid,
                self.arrays.name(id)
            )));
        }
        Ok((array, epoch))
    }

    pub(crate) fn reflink(
        &mut self,
        user: &User,
        (source, version): (ArrayId, Version),
        name: &str,
        bytes: &Range<u64>,
        budget: &StepBudget,
    ) -> Result<Attempt> {
        let target = self.names().owned(user, name)?;
        if let Some(stage) = self.arrays.tree.stage_of(target.id).and_then(|id| self.arrays.get(id))
        {
            check_builder(user, stage.access, || self.arrays.name(stage.id))?;
        }
        let (source, epoch) = self.readable_at(user, (source, version))?;
        if !source.is_laid_out_like(target) || bytes.end > target.spec.bytes() {
            let problem =
                format!("array {name:?} is not laid out like {:?}", self.arrays.name(source.id));
            return Err(Error::bad_value(problem));
        }
        self.check_unlocked(target, 0, budget)?;

        let [below, above] =
            [(&source.map, true), (&source.overlay, false)].map(|(map, is_lowest)| {
                Excerpt::of(map, epoch.from, bytes, budget).into_write(target.id, is_lowest, budget)
            });
        let (write, on_top) = (&below.write, &above.write);
        budget.check()?;
        let has_overlay = on_top.sources().next().is_some();
        if has_overlay && self.batches.stages_for(target.id) {
            return Err(Error::unavailable(format!("a batch writes array {name:?}; try again")));
        }
        let (grid, mut shared) = (source.map.live.grid(), BTreeMap::<SeriesId, u64>::new());
        for layer in [&below, &above] {
            layer.visit_references(grid, budget, |reference| {
                budget.try_spend(2 * self.series.steps_to_count(reference));
                *shared.entry(reference.series).or_default() += reference.len;
            });
        }
        target.map.charge_for(&write.pieces, true, budget)?;
        let is_whole = bytes.start == 0 && bytes.end >= epoch.rows * source.spec.row_bytes();
        let origins = self.origins(source, &shared, is_whole || !epoch.has_ended(), budget)?;

        let (id, owner) = (target.id, target.access.owner);
        let (mut added_bytes, mut memory_bytes) = (0, below.weight() + above.weight());
        for (&series, &origin) in &origins {
            let Some(record) = self.series.get(series) else { continue };
            budget.spend(record.steps_to_settle())?;
            memory_bytes += charge_for_clone(&record.series);
            added_bytes += record.cost_of_clone((id, origin), shared[&series], |it| {
                self.arrays.get(it).map_or(0, |it| it.access.owner)
            });
        }
        // A hidden array may yet get another group, so that is checked when it gets its name.
        if !self.arrays.tree.is_hidden(id) {
            let on_flash = shared.iter().filter(|it| !it.0.is_external()).map(|it| it.1);
            self.shares().check_group_quota(target.access.group, 0, on_flash.sum())?;
        }
        let is_overdrawn = self.is_overdraft((source, version), target, added_bytes);
        let source = source.id;
        if is_overdrawn {
            self.forgo_release();
            self.check_room_to_overdraw(user, owner, memory_bytes)?;
        } else if let Some(refusal) = self.check_earlier_clones(owner, added_bytes, budget)? {
            return Ok(Attempt::AwaitsCollection(refusal));
        } else {
            self.shares().check_flash(user, owner, added_bytes)?;
            self.shares().check_catalog_room(user, owner, 0, memory_bytes)?;
        }
        self.make_way_for(user, std::slice::from_ref(write), budget)?;

        // Nothing fails from here on.
        let now = self.version;
        origins.into_iter().for_each(|(series, origin)| self.series.share(series, id, origin, now));
        self.arrays.mark_cloned(source);
        self.arrays.update(id, |array| (array.is_shared, array.cloned_at) = (true, now));
        self.write(write, &below.mosaics);
        self.overdrawn.extend(is_overdrawn.then_some((id, source)));
        if let Some(target) = self.arrays.get(id).filter(|_| has_overlay) {
            let bound = StepBudget::of_steps(MERGE_STEPS);
            let hidden = under_writes(&target.map.live, &[on_top], &bound);
            self.write_overlay(id, &[on_top], &Mosaics::new(), hidden.bytes);
        }
        for write in [write, on_top] {
            self.log_write(write, user, CommitKind::Copy);
        }
        self.settle_series(shared.into_keys());
        Ok(Attempt::Published(Vec::new()))
    }

    /// The origin of each series of which a clone of `source` is to have so many bytes. A part of an old
    /// version does not show how many that version had in all, so then it is not `is_countable`.
    fn origins(
        &self,
        source: &Array,
        shared: &BTreeMap<SeriesId, u64>,
        is_countable: bool,
        budget: &StepBudget,
    ) -> Result<BTreeMap<SeriesId, Origin>> {
        let (mut origins, mut uncounted) = (BTreeMap::new(), BTreeMap::new());
        let mut span: Option<Range<u64>> = None;
        for record in shared.keys().filter_map(|&id| self.series.get(id)) {
            let id = record.series.id;
            let is_clone = record.sharing.as_ref().is_some_and(|it| it.get(source.id).is_some());
            let cloned_bytes = if is_countable || is_clone { 0 } else { record.series.bytes() };
            let known = record.sharing.as_ref().and_then(|it| it.origin_through(source.id));
            let origin = known.unwrap_or_else(|| {
                // A transaction puts all its arrays in one series, which counts only their sum.
                if record.uses.len() > 1 {
                    let used = record.uses.iter().filter(|it| it.0 == source.id).map(|it| &it.1);
                    span = used.chain(&span).cloned().reduce(|a, b| hull(&a, &b));
                    uncounted.insert(id, 0);
                }
                Origin {
                    array: source.id,
                    live_bytes: record.live_bytes,
                    cloned_bytes: 0,
                    source: None,
                }
            });
            let cloned_bytes = cloned_bytes.max(origin.cloned_bytes);
            let source = origin.source.filter(|_| is_countable);
            origins.insert(id, Origin { cloned_bytes, source, ..origin });
        }
        for (map, span) in source.layers().into_iter().filter_map(|it| Some((it, span.as_ref()?))) {
            map.visit_counted(span, budget, |reference| {
                uncounted.entry(reference.series).and_modify(|it| *it += reference.len);
            });
        }
        for (id, origin) in &mut origins {
            origin.live_bytes = uncounted.get(id).copied().unwrap_or(origin.live_bytes);
            origin.cloned_bytes = origin.cloned_bytes.max(origin.live_bytes);
        }
        budget.check().map(|()| origins)
    }

    /// The refusal for a clone that must wait, since its owner's quota may have no room for what their
    /// others have come to keep. Only a collection charges for the bytes of a deleted origin.
    fn check_earlier_clones(
        &self,
        owner: u32,
        added_bytes: u64,
        budget: &StepBudget,
    ) -> Result<Option<Error>> {
        if !self.shares().has_quota(owner) {
            return Ok(None);
        }
        let arrays = self.arrays.with_garbage().take_while(|_| budget.try_spend(4));
        let own = arrays.filter(|it| it.is_shared && it.access.owner == owner);
        let bytes: u64 = own.map(Array::bytes_in_bulks).sum();
        budget.check()?;
        let refusal = || self.shares().check_quota(owner, 0, added_bytes + bytes).err();
        Ok((bytes > 0).then(refusal).flatten())
    }

    /// Charges the clones of these series anew, and any others whose series have changed, for a bounded time.
    pub(crate) fn settle_series(&mut self, ids: impl IntoIterator<Item = SeriesId>) {
        let Self { arrays, series, .. } = self;
        series.settle(ids, |id| arrays.get(id).map_or(0, |it| it.access.owner));
        for (id, change) in series.take_free_changes() {
            arrays.change_shared_bytes(id, change);
        }
    }

    /// The clones that have just the same bytes as `array` in some of these runs and tiles, which are
    /// about to be rewritten as they were at `read_at`. Those that a bounded search leaves out keep the old
    /// bytes. One that has a part of a run keeps that too, since to take the rest would fragment its map.
    pub(crate) fn followers(
        &self,
        array: &Array,
        rewritten: impl Iterator<Item = Tile>,
        read_at: Version,
    ) -> Followers {
        let (mut followers, budget) = (Followers::new(), StepBudget::of_steps(FOLLOWING_STEPS));
        let grid = array.map.live.grid();
        for new in rewritten.take_while(|_| array.is_shared && !budget.is_spent()) {
            let old = array.map.live.parts_under(&new, &budget);
            let is_unchanged = old.iter().all(|&(_, born)| born <= read_at)
                && old.iter().map(|(part, _)| grid.len(part)).sum::<u64>() == grid.len(&new);
            // The clones' owners have not asked to rely on files, nor to pay for flash.
            let moves_storage =
                new.source.is_external() || old.iter().any(|(part, _)| part.source.is_external());
            let first = old.first().and_then(|(part, _)| self.series.get(part.source.series()?));
            let sharing = first.and_then(|it| it.sharing.as_ref());
            let Some(sharing) = sharing.filter(|_| is_unchanged && !moves_storage) else {
                continue;
            };
            let steps = old.len() as u64 * 2 * TILE_STEPS * grid.lengths().len() as u64;
            let old = normalized(array, old);
            let clones = sharing.clones().iter().take_while(|_| budget.try_spend(4));
            for clone in clones.filter_map(|it| self.arrays.existing(it.array).ok()) {
                let may_follow = clone.id != array.id
                    && clone.is_laid_out_like(array)
                    && !(clone.has_overlay() || clone.is_being_published())
                    && !self.batches.has_split(clone.id);
                if may_follow
                    && normalized(clone, clone.map.live.parts_under(&new, &budget)) == old
                    && budget.try_spend(steps)
                {
                    followers.entry(clone.id).or_default().push(new.clone());
                }
            }
        }
        followers
    }

    /// Moves them to the series that `leader` has just taken.
    pub(crate) fn follow(&mut self, leader: ArrayId, followers: Followers) {
        let read_at = Version(self.version.0 - 1);
        for (id, rewritten) in followers {
            let new = BTreeSet::from_iter(rewritten.iter().filter_map(|it| it.source.series()));
            for series in new {
                let Some(record) = self.series.get(series) else { continue };
                let (live_bytes, known) = (record.live_bytes, record.sharing.as_ref());
                let origin =
                    Origin { array: leader, live_bytes, cloned_bytes: live_bytes, source: None };
                let origin = known.and_then(|it| it.origin_through(leader)).unwrap_or(origin);
                self.series.share(series, id, Origin { source: None, ..origin }, self.version);
            }
            let mut edit = Edit::new(id, self.version, &mut self.series);
            self.arrays.update(id, |array| {
                for tile in &rewritten {
                    match array.map.live.grid().as_run(tile) {
                        Some(run) => array.map.remap(&mut edit, &run, read_at),
                        None => array.map.remap_tile(&mut edit, tile, read_at),
                    }
                }
                array.open_epoch(edit.version);
            });
        }
    }

    /// See [`Query::Shared`](saltpan_proto::directory::Query::Shared).
    pub(crate) fn is_shared(
        &self,
        user: &User,
        [one, other]: [(ArrayId, Version); 2],
        bytes: &Range<u64>,
        budget: &StepBudget,
    ) -> bool {
        let both = self.readable_at(user, one).ok().zip(self.readable_at(user, other).ok());
        both.is_some_and(|((one, own), (other, theirs))| {
            let mut layers = one.layers().into_iter().zip(other.layers());
            one.is_laid_out_like(other)
                && layers.all(|(one, other)| {
                    let one = Excerpt::of(one, own.from, bytes, budget);
                    one.matches(Excerpt::of(other, theirs.from, bytes, budget), budget)
                })
        })
    }
}

/// Parts of a map in a form that does not depend on where its runs were split.
fn normalized(array: &Array, parts: Vec<(Tile, Version)>) -> (Vec<Piece>, Vec<Tile>) {
    let (grid, mut runs, mut tiles) = (array.map.live.grid(), Vec::new(), Vec::new());
    for (part, _) in parts {
        match grid.as_run(&part) {
            Some(run) => runs.push(run),
            None => tiles.push(part),
        }
    }
    runs.sort_unstable_by_key(|run| run.bytes.start);
    tiles.sort_unstable_by_key(|tile| tile.span.start);
    (Piece::joined(runs), tiles)
}
