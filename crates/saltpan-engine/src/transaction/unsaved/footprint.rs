//! What the ended steps of an interval hold, and which begins of their job may therefore not be made
//! outside a step. Every node of the job has the same footprint.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::directory::SeenLength;
use saltpan_proto::team::unsaved_length;
use saltpan_proto::{ArrayId, Declared, Error, Intent, Opened, Reason, Result};
use serde::{Deserialize, Serialize};

use super::interval::Interval;
use super::region::{Region, RegionMap};
use crate::transaction::{self, BeginRequest};

/// What one step has added on one node, beside its layers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Additions {
    /// The regions that were locked, and not written.
    pub locked: BTreeSet<Region>,
    /// The arrays whose lengths a range depends on, as `[:]` does.
    pub measured: BTreeSet<ArrayId>,
    /// How many rows the batch had appended to each array, after the last append here.
    pub rows: BTreeMap<ArrayId, u64>,
    /// How many ranges were appended.
    pub appends: u64,
    /// The arrays of which a range lay wholly beyond the end.
    #[serde(default)]
    pub exceeded: BTreeSet<ArrayId>,
    /// The layers whose bytes are in the batch already.
    #[serde(default)]
    pub staged: BTreeSet<u64>,
}

/// The sum of all nodes' [`Additions`].
#[derive(Default)]
pub(super) struct Footprint {
    locked: RegionMap<()>,
    pub measured: BTreeSet<ArrayId>,
    /// These rows land with the save.
    pub rows: BTreeMap<ArrayId, u64>,
    /// How many regions are locked, and ranges appended.
    pub entries: u64,
    pub exceeded: BTreeSet<ArrayId>,
    pub staged: BTreeSet<u64>,
}

impl Footprint {
    pub fn add(
        &mut self,
        Additions { locked, measured, rows, appends, exceeded, staged }: Additions,
    ) {
        for region in &locked {
            self.entries += u64::from(!self.has_locked(region));
            self.locked.entry(region);
        }
        for (array, rows) in rows {
            let known = self.rows.entry(array).or_default();
            *known = rows.max(*known);
        }
        self.measured.extend(measured);
        self.exceeded.extend(exceeded);
        self.staged.extend(staged);
        self.entries += appends;
    }

    /// What gives this again if it is added to none.
    pub fn as_additions(&self) -> Additions {
        let locked = BTreeSet::from_iter(self.locked.iter().map(|(region, ())| region.clone()));
        let (measured, rows) = (self.measured.clone(), self.rows.clone());
        let (exceeded, staged) = (self.exceeded.clone(), self.staged.clone());
        Additions {
            appends: self.entries - locked.len() as u64,
            locked,
            measured,
            rows,
            exceeded,
            staged,
        }
    }

    pub fn has_locked(&self, region: &Region) -> bool {
        self.locked.has(region)
    }

    /// The batch takes no rows that one of its ranges has named in vain, even in an earlier step.
    pub fn check_appends(&self, ranges: &[Declared]) -> Result<()> {
        if ranges
            .iter()
            .any(|it| matches!(it.intent, Intent::Append(_)) && self.exceeded.contains(&it.array))
        {
            return Err(Reason::NotRepeatable.error(
                "a step that is not saved yet has declared rows beyond the end of this array, so none \
                 can be appended before the save; keep that range within the array",
            ));
        }
        Ok(())
    }

    /// Those that the save depends on, apart from the ones that have layers.
    pub fn arrays(&self) -> impl Iterator<Item = ArrayId> {
        self.locked.arrays().chain(self.measured.iter().chain(self.rows.keys()).copied())
    }
}

/// Fails if a request that is no part of a step would miss what the steps have written, wait for their locks,
/// or change a length that they rely on.
pub(super) async fn check_outside(interval: &Interval, request: BeginRequest) -> Result<()> {
    if interval.is_after(request.at) {
        return Ok(());
    }
    let mut ranges = Vec::new();
    {
        let state = interval.state.lock();
        let Footprint { locked, measured, rows, .. } = &state.footprint;
        for range @ Declared { array, intent } in &request.ranges {
            let is_held = match intent {
                Intent::Read(_) => state.past.has_array(*array),
                Intent::Write(_) | Intent::Update(_) => {
                    state.past.has_array(*array)
                        || locked.has_array(*array)
                        || rows.contains_key(array)
                }
                Intent::Append(_) if measured.contains(array) || rows.contains_key(array) => {
                    return Err(held(
                        "appended to this array, or written a range that depends on its length",
                    ));
                }
                Intent::Append(_) => false,
            };
            ranges.extend(is_held.then(|| range.clone()));
        }
    }
    let opened = look_up(interval, BeginRequest { ranges: ranges.clone(), ..request }).await?;
    let state = interval.state.lock();
    for (Declared { array, intent }, opened) in ranges.iter().zip(&opened) {
        let name = &opened.array.spec.name;
        let is_lengthened = state.footprint.rows.contains_key(array);
        if intent.writes() && is_lengthened && depends_on_length(intent, opened) {
            return Err(unsaved_length(name));
        }
        let Some(region) = Region::of_range(intent, opened)? else { continue };
        if state.past.meeting(&region).next().is_some() {
            return Err(held(&format!("written this range of {name:?}")));
        } else if intent.writes() && !state.footprint.locked.meeting(&region).is_empty() {
            return Err(held(&format!("locked this range of {name:?}")));
        }
    }
    Ok(())
}

/// Resolves a request's ranges and takes no lock. None may be an append.
pub(super) async fn look_up(interval: &Interval, mut request: BeginRequest) -> Result<Vec<Opened>> {
    if request.ranges.is_empty() {
        return Ok(Vec::new());
    }
    for Declared { intent, .. } in &mut request.ranges {
        if let Intent::Write(index) | Intent::Update(index) = intent {
            *intent = Intent::Read(std::mem::take(index));
        }
    }
    request.batch = None;
    Ok(transaction::begin(&interval.peers.node, request, None, false).await?.opened.clone())
}

/// Whether a range would be another one if its array had more rows.
pub fn depends_on_length(intent: &Intent, opened: &Opened) -> bool {
    seen_length(intent, opened).is_some()
}

pub(super) fn seen_length(intent: &Intent, Opened { array, .. }: &Opened) -> Option<SeenLength> {
    match intent {
        Intent::Read(index) | Intent::Write(index) | Intent::Update(index) => {
            SeenLength::of(array.id, &array.spec.shape, index)
        }
        Intent::Append(_) => None,
    }
}

fn held(what: &str) -> Error {
    Reason::NotRepeatable.error(format!(
        "steps that are not saved yet have {what}, and only a step's own transactions see that; use \
         `step.transaction` or `step.batch`, or wait until the loop has ended"
    ))
}
