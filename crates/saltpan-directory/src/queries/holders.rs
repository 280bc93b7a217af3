//! Which nodes hold the bytes that a change is about to publish, and whether those are protected.

use std::collections::BTreeSet;

use saltpan_proto::directory::{HoldersCursor, HoldersPage, HoldersQuery, Unpublished};
use saltpan_proto::{ArrayId, Error, NodeId, Reason, Result, SeriesId, ShardKey};

use crate::Directory;
use crate::arrays::Array;
use crate::batches::Phase;
use crate::budget::{ANSWERING, MEMBER_STEPS, SERIES_STEPS, StepBudget, steps_to_scan};
use crate::commands::validation::writes_were_lost;
use crate::index::leaves::Keyed;
use crate::series::Record;

impl Directory {
    /// Whether a series has new bytes that wait to be published. A clone's are not new.
    pub(crate) fn is_unpublished(&self, record: &Record) -> bool {
        let mut arrays = record.uses.iter().filter_map(|&(id, _)| self.arrays.get(id));
        is_new(record)
            && arrays.any(|it| {
                it.map.live.entries() > 0
                    && (it.target.is_some() || self.arrays.tree.is_hidden(it.id))
            })
    }

    /// Fails as the publication would if some of the bytes are lost.
    pub(super) fn holders_of(&self, query: &HoldersQuery) -> Result<HoldersPage> {
        let HoldersQuery { of, silent, from } = query;
        let (budget, mut seen) = (StepBudget::full(ANSWERING), BTreeSet::new());
        let mut page = HoldersPage::default();
        for &id in self.arrays_of(of).range(from.array..) {
            let Some(array) = self.arrays.get(id) else { continue };
            let start = HoldersCursor { array: id, ..HoldersCursor::default() };
            let (from, live) = (if id == from.array { *from } else { start }, &array.map.live);
            let runs = live.within(from.run..u64::MAX).map(|it| {
                let series = Vec::from_iter(it.piece().source.series());
                (HoldersCursor { run: it.bytes().start, ..from }, series)
            });
            let tiles = live.tiles().from(from.tile).map(|it| {
                let series = it.mosaic.iter().flat_map(|it| it.series.iter().copied());
                let series = Vec::from_iter(series.chain(it.tile.source.series()));
                (HoldersCursor { array: id, run: u64::MAX, tile: it.key() }, series)
            });
            let exposed_before = page.exposed_bytes;
            for (place, series) in runs.chain(tiles) {
                if budget.is_spent() {
                    return Ok(HoldersPage { more: Some(place), ..page });
                }
                budget.try_spend(MEMBER_STEPS * (1 + series.len() as u64));
                for id in series.into_iter().filter(|&it| seen.insert(it)) {
                    budget.try_spend(self.count_holders(id, silent, &mut page));
                }
            }
            if page.exposed_bytes > exposed_before
                && self.has_lost_bytes(array, &budget) == Ok(true)
            {
                return Err(self.refusal_for_loss(of, array));
            }
        }
        Ok(page)
    }

    fn arrays_of(&self, Unpublished { batch, moved, renamed }: &Unpublished) -> BTreeSet<ArrayId> {
        let tree = &self.arrays.tree;
        let batch = batch.and_then(|id| self.batches.get(id)).filter(|it| it.phase == Phase::Open);
        let staged = batch.iter().flat_map(|it| &it.staging).map(|it| it.id);
        let tops = renamed.iter().filter_map(|(name, _)| tree.find(name));
        let tops = tops.chain(moved.iter().map(|it| it.source));
        let tops = BTreeSet::from_iter(tops.filter(|&id| tree.is_hidden(id)));
        let outermost = tops
            .iter()
            .filter(|&&id| tree.lineage(id).skip(1).all(|(above, _)| !tops.contains(&above)));
        let under = outermost.flat_map(|&top| tree.under(top).map(|it| it.id).chain([top]));
        staged.chain(under).collect()
    }

    /// It names the array as the caller knows it.
    fn refusal_for_loss(&self, of: &Unpublished, array: &Array) -> Error {
        let moved_to = of.moved.iter().find(|it| it.source == array.id).map(|it| it.target);
        if let Some(target) = array.target.or(moved_to) {
            return Error::refused(writes_were_lost(&self.arrays.name(target)));
        }
        let hidden = self.arrays.name(array.id);
        let name = of.renamed.iter().find_map(|(from, to)| {
            let rest =
                hidden.strip_prefix(from).filter(|it| it.is_empty() || it.starts_with('/'))?;
            Some(format!("{to}{rest}"))
        });
        let name = name.unwrap_or(hidden);
        Reason::StageLost.error_of(&name, writes_were_lost(&name))
    }

    /// Adds a series to a page, and says how many steps that took.
    fn count_holders(
        &self,
        id: SeriesId,
        silent: &BTreeSet<NodeId>,
        page: &mut HoldersPage,
    ) -> u64 {
        let Some(record) = self.series.get(id).filter(|it| is_new(it)) else { return 1 };
        let (liveness, series) = (self.series.liveness(), &record.series);
        let counts = |node| liveness.serves(node) && !silent.contains(&node);
        let sets = series.sets().iter();
        let are_protected = Vec::from_iter(sets.map(|set| liveness.protects(set, false, counts)));
        let mut seen_sets = BTreeSet::new();
        for extent in series.extents() {
            page.exposed_bytes +=
                if are_protected[extent.set_number] { 0 } else { extent.plain_len() };
            let first =
                seen_sets.insert(extent.set_number).then(|| series.descriptor(extent.number));
            let shards = first.iter().flatten().flat_map(|it| it.shards());
            for (node, key) in shards.filter(|it: &(_, ShardKey)| counts(it.0)) {
                page.holders.entry(node).or_insert((self.nodes.last_incarnation(node), key));
            }
        }
        SERIES_STEPS * series.sets().len() as u64 + steps_to_scan(series.count().into())
    }
}

fn is_new(record: &Record) -> bool {
    !record.scratch && record.sharing.is_none() && record.live_bytes > 0
}
