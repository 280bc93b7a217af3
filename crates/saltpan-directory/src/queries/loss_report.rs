//! Which bytes cannot be read, in any version that is kept, and who keeps those versions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use saltpan_proto::directory::Pin;
use saltpan_proto::status::LostVersion;
use saltpan_proto::{ArrayId, Extent, Grid, HolderSet, NodeId, Tile, Version};

use crate::Directory;
use crate::arrays::Array;
use crate::budget::{ANSWERING, StepBudget};
use crate::index::spans::length;
use crate::rules::losses::{Losses, with_runs_of};
use crate::usage::Account;

/// Where the lists of a status are cut short.
pub(crate) const MAX_LISTED: usize = 1000;
/// How many of a version's keepers are named.
const MAX_KEEPERS: usize = 16;

/// See the fields of [`DirectoryStatus`](saltpan_proto::status::DirectoryStatus).
#[derive(Default)]
pub(super) struct LossReport {
    pub lost_bytes: u64,
    pub lost: Vec<(String, Range<u64>)>,
    pub lost_is_cut_short: bool,
    pub lost_arrays: Vec<(String, u64)>,
    pub lost_array_count: u64,
    pub lost_versions: Vec<LostVersion>,
}

/// What one layer of an array's map has lost.
type Unreadable = (Vec<Range<u64>>, Vec<Tile>);

fn bytes_in(layers: &[Unreadable], grid: &Grid) -> u64 {
    let runs = layers.iter().flat_map(|(runs, _)| runs).map(length);
    runs.chain(layers.iter().flat_map(|(_, tiles)| tiles).map(|tile| grid.len(tile))).sum()
}

impl LossReport {
    fn list(&mut self, name: &str, runs: impl Iterator<Item = Range<u64>>) {
        for bytes in runs {
            let has_room = self.lost.len() < MAX_LISTED;
            match self.lost.last_mut() {
                Some((last, run)) if run.end == bytes.start && last == name => run.end = bytes.end,
                _ if has_room => self.lost.push((name.into(), bytes)),
                _ => {
                    self.lost_is_cut_short = true;
                    break;
                }
            }
        }
    }
}

impl Directory {
    /// What would be lost even if the `awaited` nodes came back.
    pub(super) fn loss_report(&self, awaited: &BTreeSet<NodeId>) -> LossReport {
        let (mut report, damaged) = (LossReport::default(), self.damaged_arrays());
        if damaged.is_empty() {
            return report;
        }
        // If a budget runs out, the loss is at least what has been counted.
        let [newest, older, listing] = [(); 3].map(|()| StepBudget::full(ANSWERING));
        let snapshots = self.catalog.snapshots.values().map(|it| (it.version, &it.name[..]));
        let snapshots = snapshots.collect();
        for array in damaged.iter().filter_map(|&id| self.arrays.get(id)) {
            let (grid, mut most_bytes) = (array.map.live.grid(), 0);
            if !array.is_deleted() {
                let layers = self.unreadable_at(array, self.version, awaited, &newest);
                most_bytes = bytes_in(&layers, grid);
                report.lost_array_count += u64::from(most_bytes > 0);
                if most_bytes > 0 && report.lost_arrays.len() < MAX_LISTED {
                    report.lost_arrays.push((self.arrays.name(array.id), most_bytes));
                }
                for (runs, tiles) in layers {
                    report.list(
                        &self.arrays.name(array.id),
                        with_runs_of(runs.into_iter(), tiles, grid, &listing),
                    );
                }
            }
            for (version, held_by) in keepers(array, &snapshots, &older) {
                let lost_bytes =
                    bytes_in(&self.unreadable_at(array, version, awaited, &older), grid);
                most_bytes = most_bytes.max(lost_bytes);
                if lost_bytes > 0 && report.lost_versions.len() < MAX_LISTED {
                    let array = self.arrays.name(array.id);
                    report.lost_versions.push(LostVersion { array, version, lost_bytes, held_by });
                }
            }
            report.lost_bytes += most_bytes;
        }
        // A search of damaged series that was cut short must not pass for one that found nothing.
        report.lost_bytes = report.lost_bytes.max((newest.is_spent() || older.is_spent()).into());
        report.lost_is_cut_short |= newest.is_spent() || listing.is_spent();
        report.lost_arrays.sort();
        report.lost.sort_by(|(a, _), (b, _)| a.cmp(b));
        report
    }

    fn all_losses(&self) -> Losses<'_> {
        Losses { bad_chunks: Some(&self.bad_chunks), ..self.losses() }
    }

    /// Those that may have lost bytes in some version, with their holders or in a store.
    pub(crate) fn damaged_arrays(&self) -> BTreeSet<ArrayId> {
        let archived = self.all_losses().with_bad_chunks().flat_map(|it| &it.uses).map(|it| it.0);
        self.series.health().unreadable.keys().copied().chain(archived).collect()
    }

    /// See [`Query::BadChunks`](saltpan_proto::directory::Query::BadChunks).
    pub(super) fn bad_chunks(&self) -> impl Iterator<Item = (Extent, Range<u64>)> {
        self.bad_chunks.all().filter_map(|(id, bytes)| Some((self.series.extent(id)?.1, bytes)))
    }

    /// See [`Query::NeededFrom`](saltpan_proto::directory::Query::NeededFrom).
    pub(super) fn needed_from(&self, nodes: &BTreeSet<NodeId>) -> Option<String> {
        let liveness = self.series.liveness();
        let stays = |node| liveness.serves(node) && !nodes.contains(&node);
        let needs_them = |set: &HolderSet| liveness.spares_left(set) >= 0 && set.spares(stays) < 0;
        let records = self.series.at_risk_without(stays).filter(|it| !it.scratch);
        let mut needing = records.filter(|it| it.series.sets().iter().any(needs_them));
        needing.find_map(|record| {
            let mut arrays = record.uses.iter().filter_map(|it| self.arrays.get(it.0));
            let is_kept = |it: &&Array| !it.is_deleted() || !it.snapshots.is_empty();
            arrays.find(is_kept).map(|it| self.arrays.name(it.target.unwrap_or(it.id)))
        })
    }

    /// How many bytes of an array cannot be read at a version that is kept.
    pub(crate) fn lost_bytes_at(
        &self,
        array: &Array,
        version: Version,
        budget: &StepBudget,
    ) -> u64 {
        let layers = self.unreadable_at(array, version, &BTreeSet::new(), budget);
        bytes_in(&layers, array.map.live.grid())
    }

    fn unreadable_at(
        &self,
        array: &Array,
        version: Version,
        awaited: &BTreeSet<NodeId>,
        budget: &StepBudget,
    ) -> [Unreadable; 2] {
        array.layers().map(|map| {
            let serves = |node| self.series.liveness().serves(node) || awaited.contains(&node);
            let (runs, tiles) =
                self.all_losses().unreadable((array.id, map), version, 0..u64::MAX, serves, budget);
            (runs.collect(), tiles)
        })
    }

    /// Adds a reader to the keepers of the version that it pins, if that is among the `lost`.
    pub(crate) fn name_keeper(
        &self,
        lost: &mut [LostVersion],
        pin: Pin,
        name: impl Fn() -> String,
    ) {
        let Some(array) = self.arrays.get(pin.array) else { return };
        let from = array.epoch(pin.version).map(|epoch| epoch.from);
        let found = lost
            .iter_mut()
            .find(|it| Some(it.version) == from && it.array == self.arrays.name(array.id));
        if let Some(lost) = found.filter(|it| it.held_by.len() < MAX_KEEPERS) {
            lost.held_by.push(name());
        }
    }
}

/// The old versions of an array that are kept, each with its keepers. One that only waits to be
/// collected has none, nor has one that is kept only for absent nodes.
fn keepers(
    array: &Array,
    snapshots: &BTreeMap<Version, &str>,
    budget: &StepBudget,
) -> BTreeMap<Version, Vec<String>> {
    let named = array.snapshots.keys().filter_map(|version| {
        let epoch = array.epoch(*version).filter(|epoch| epoch.has_ended())?;
        Some((epoch.from, format!("snapshot {:?}", snapshots.get(version).unwrap_or(&"?"))))
    });
    let readers = array.pinners().iter().filter_map(|&(from, (uid, account))| match account {
        Account::Pins => Some((from, format!("a program of user {uid}"))),
        Account::Batches => Some((from, format!("a batch of user {uid}"))),
        Account::Arrays | Account::Snapshots | Account::Absent => None,
    });
    let mut keepers = BTreeMap::<_, Vec<_>>::new();
    for (version, keeper) in named.chain(readers).take_while(|_| budget.try_spend(16)) {
        let names = keepers.entry(version).or_default();
        names.extend((names.len() < MAX_KEEPERS).then_some(keeper));
    }
    keepers
}
