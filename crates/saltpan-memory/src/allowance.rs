//! Shares a node's slots among its programs.

use std::collections::BTreeMap;

use saltpan_proto::BLOCK_BYTES;

use crate::budget::margin_bytes;

/// Every program gets this many, however tight memory is, so that none is stuck for ever.
const FLOOR_SLOTS: u32 = 4;

/// What one program asks for, in slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Want {
    /// To make progress at all.
    pub least: u32,
    /// To stream at full speed.
    pub flowing: u32,
    /// To keep its views wholly mapped. Of no use in part.
    pub most: u32,
}

/// Shares `room` slots evenly among users, and each user's part by [`allowances`]. So a user gains
/// nothing by making more connections. Each program comes with its user's id first.
pub fn allowances_by_user(room: u32, programs: &[(u32, Want, u32)]) -> Vec<u32> {
    let mut users: BTreeMap<u32, Vec<usize>> = BTreeMap::new();
    programs.iter().enumerate().for_each(|(at, &(uid, ..))| users.entry(uid).or_default().push(at));
    let demand = |own: &Vec<usize>| {
        let wants = own.iter().map(|&at| programs[at].1);
        wants.fold(0u32, |sum, it| sum.saturating_add(it.least.max(it.flowing).max(it.most)))
    };
    let mut parts = vec![0; users.len()];
    let demands = Vec::from_iter(users.values().map(demand));
    raise_evenly(&mut parts, &demands, room);
    // Each user may count on a rest that nobody wants. What an even share leaves over is wanted by many.
    let wanting = parts.iter().zip(&demands).filter(|(part, demand)| part < demand).count();
    let rest = (room - total(&parts) as u32) / wanting.max(1) as u32;
    let mut granted = vec![0; programs.len()];
    for (own, part) in users.values().zip(parts) {
        let asked: Vec<_> = own.iter().map(|&at| (programs[at].1, programs[at].2)).collect();
        own.iter()
            .zip(allowances(part + rest, &asked))
            .for_each(|(&at, slots)| granted[at] = slots);
    }
    granted
}

/// Shares `room` slots. Each program comes with what it wants and its allowance so far.
///
/// Everyone gets its `least`, even beyond the room: a program that waited for it could be the one
/// that the others wait for at a barrier. Next come equal shares up to `flowing`. Then whole views
/// are made resident while they fit: those that already are, and then the smallest.
pub fn allowances(room: u32, programs: &[(Want, u32)]) -> Vec<u32> {
    let wants = || programs.iter().map(|(want, _)| want);
    let mut granted: Vec<_> = wants().map(|want| want.least.max(FLOOR_SLOTS)).collect();
    // A window cannot be taken back from a program that is frozen, and holds nothing that the next
    // sweep will hit. So windows get only part of the room.
    let flowing: Vec<_> = wants().map(|want| want.flowing).collect();
    raise_evenly(&mut granted, &flowing, room - room / 3);

    // What a program wants wavers by a few slots, which must not cost it its place.
    let is_resident = |at: usize| {
        let (want, allowance) = programs[at];
        allowance >= want.most - want.most.saturating_sub(want.flowing) / 4
    };
    let mut order: Vec<_> = (0..programs.len()).collect();
    order.sort_by_key(|&at| (!is_resident(at), programs[at].0.most));
    for at in order {
        // The gap between the two limits stops a view at the edge from being mapped and unmapped
        // with every measurement. What neither reaches is for a newcomer's least.
        let margin = (margin_bytes(u64::from(room) * BLOCK_BYTES) / BLOCK_BYTES) as u32;
        let limit = room - if is_resident(at) { margin / 2 } else { margin };
        let extra = programs[at].0.most.saturating_sub(granted[at]);
        if total(&granted) + u64::from(extra) <= u64::from(limit) {
            granted[at] += extra;
        }
    }
    // No stream wants a third of the room. These are the pages of a loop, of which every one helps.
    let of_loops: Vec<_> =
        flowing.iter().map(|&slots| if slots > room / 3 { slots } else { 0 }).collect();
    raise_evenly(&mut granted, &of_loops, room - room / 8);
    granted
}

/// Raises each grant towards its goal, the lowest first, while the total is within `room`.
fn raise_evenly(granted: &mut [u32], goals: &[u32], room: u32) {
    let raised = |level: u32| {
        granted.iter().zip(goals).map(|(&has, &goal)| has.max(goal.min(level))).collect::<Vec<_>>()
    };
    let (mut fits, mut too_high) = (0, room.saturating_add(1));
    while too_high - fits > 1 {
        let level = fits + (too_high - fits) / 2;
        if total(&raised(level)) <= u64::from(room) { fits = level } else { too_high = level }
    }
    let raised = raised(fits);
    granted.copy_from_slice(&raised);
}

fn total(granted: &[u32]) -> u64 {
    granted.iter().map(|&slots| u64::from(slots)).sum()
}
