//! Every array by id, deleted ones too for as long as a version of them is kept.

mod array;
mod live;
mod map;
mod retired;

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::directory::Pin;
use saltpan_proto::{ArrayId, Error, Result, Version};
use serde::{Deserialize, Serialize};

use self::array::Keepers;
pub(crate) use self::array::{Array, Epoch};
pub(crate) use self::live::{Segment, WINDOW_BYTES};
pub(crate) use self::map::{Edit, joined};
use crate::extents::Extents;
use crate::sets::set_member;
use crate::usage::{Account, Cost, Payer, Usage};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Arrays {
    by_id: BTreeMap<ArrayId, Array>,
    with_old_versions: BTreeSet<ArrayId>,
    fragmented: BTreeSet<ArrayId>,
    pub usage: Usage,
    /// What the keepers of each array's old versions were charged at the last collection.
    charged: BTreeMap<ArrayId, BTreeMap<Payer, Cost>>,
    map_entries: u64,
    description_bytes: u64,
    /// The horizon of the last collection.
    horizon: Version,
}

impl Arrays {
    pub fn get(&self, id: ArrayId) -> Option<&Array> {
        self.by_id.get(&id)
    }

    /// An array that has not been deleted.
    pub fn existing(&self, id: ArrayId) -> Result<&Array> {
        self.get(id).filter(|array| !array.is_deleted()).ok_or_else(|| self.not_found(id))
    }

    pub fn not_found(&self, id: ArrayId) -> Error {
        let name = self.get(id).map_or(id.to_string(), |array| format!("{:?}", array.spec.name));
        Error::NotFound(format!("array {name} has been deleted; create it or open it again"))
    }

    pub fn name(&self, id: ArrayId) -> String {
        self.get(id).map_or_else(|| id.to_string(), |array| array.spec.name.clone())
    }

    pub fn insert(&mut self, array: Array) {
        self.usage.recharge(owner_of(&array), Cost::default(), array.owners_cost());
        self.description_bytes += array.description_bytes();
        self.by_id.insert(array.id, array);
    }

    /// The one way to change an array, so that the totals and indexes stay true.
    pub fn update(&mut self, id: ArrayId, change: impl FnOnce(&mut Array)) {
        let Some(array) = self.by_id.get_mut(&id) else { return };
        let entries =
            |array: &Array| (array.map.live.entries() + array.map.retired.entries()) as u64;
        self.map_entries -= entries(array);
        self.description_bytes -= array.description_bytes();
        self.usage.recharge(owner_of(array), array.owners_cost(), Cost::default());
        change(array);
        self.map_entries += entries(array);
        set_member(&mut self.with_old_versions, id, array.has_old_versions());
        set_member(&mut self.fragmented, id, array.map.live.fragmented_from(0).next().is_some());
        if array.has_no_versions() {
            self.by_id.remove(&id);
        } else {
            self.description_bytes += array.description_bytes();
            self.usage.recharge(owner_of(array), Cost::default(), array.owners_cost());
        }
    }

    /// The memory that all arrays take besides their map entries and extents.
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

    /// Those that keep a version other than the newest, as every deleted array does.
    pub fn old(&self) -> impl Iterator<Item = &Array> {
        self.with_old_versions.iter().filter_map(|&id| self.get(id))
    }

    /// Whether there is overwritten data that only a later horizon can free.
    pub fn awaits_horizon(&self) -> bool {
        self.old().any(|array| array.map.retired.next_death().is_some())
    }

    pub fn would_collect(&self, horizon: Version, pins: &BTreeSet<Pin>) -> bool {
        horizon >= self.horizon
            && self.old().any(|array| {
                array.would_collect(horizon, &held_epochs(array, pins))
                    || *array.keepers() != keepers(array, pins)
            })
    }

    pub fn collect(&mut self, horizon: Version, pins: &BTreeSet<Pin>, extents: &mut Extents) {
        // A delayed collection does not list the pins between its horizon and the last one.
        if horizon < self.horizon {
            return;
        }
        self.horizon = horizon;
        for id in self.with_old_versions.clone() {
            self.update(id, |array| {
                array.collect(horizon, &held_epochs(array, pins), keepers(array, pins), extents);
            });
            self.charge_keepers(id);
        }
    }

    fn charge_keepers(&mut self, id: ArrayId) {
        for (payer, cost) in self.charged.remove(&id).unwrap_or_default() {
            self.usage.recharge(payer, cost, Cost::default());
        }
        let costs = self.get(id).map(Array::keepers_costs).unwrap_or_default();
        costs.iter().for_each(|(&payer, &cost)| self.usage.recharge(payer, Cost::default(), cost));
        if !costs.is_empty() {
            self.charged.insert(id, costs);
        }
    }
}

fn owner_of(array: &Array) -> Payer {
    (array.access.owner, Account::Arrays)
}

fn pins_of<'a>(array: &Array, pins: &'a BTreeSet<Pin>) -> impl Iterator<Item = &'a Pin> + use<'a> {
    let at = |version, uid| Pin { array: array.id, version: Version(version), uid };
    pins.range(at(0, 0)..=at(u64::MAX, u32::MAX))
}

fn held_epochs(array: &Array, pins: &BTreeSet<Pin>) -> BTreeSet<Version> {
    array.held_epochs(pins_of(array, pins).map(|pin| pin.version))
}

fn keepers(array: &Array, pins: &BTreeSet<Pin>) -> Keepers {
    array.find_keepers(pins_of(array, pins).map(|pin| (pin.version, pin.uid)))
}
