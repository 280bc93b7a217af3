//! Finds the groups, and gives each its owner, its attributes and the order of its children.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use saltpan_proto::{Access, Error, Result};

use crate::carried::Carrier;
use crate::copies::{Candidate, Datasets, contenders};
use crate::owners::{FOLDER, access_above};
use crate::scope::Held;
use crate::{Converted, NewGroup, OldArray, Scope, groups_above, parent_of};

const MAX_LISTED: usize = 8;

/// What the arrays say of one group.
#[derive(Default)]
struct Found<'a> {
    /// A reader came upon the groups in this order.
    sequence: usize,
    /// At any depth.
    arrays: Vec<&'a Carrier<'a>>,
    copies: Vec<Candidate<'a>>,
    /// The arrays that carry a copy of it, or of a group under it.
    carriers: Vec<&'a Carrier<'a>>,
}

/// A group's permissions and attributes.
struct Settled<'a> {
    /// None if it has strangers.
    access: Option<Access>,
    chosen: Option<Candidate<'a>>,
    /// If readers got different copies: a name that they opened, and the copy other than `chosen` that it gave.
    rival: Option<(&'a str, Candidate<'a>)>,
}

/// The names that are an array's, and lie above another array too. No tree can hold them.
pub fn names_in_both_roles(arrays: &[OldArray]) -> BTreeSet<&str> {
    let names = BTreeSet::from_iter(arrays.iter().map(|it| &*it.name));
    names.iter().flat_map(|name| groups_above(name)).filter(|it| names.contains(it)).collect()
}

/// Makes groups for these arrays. `operators` are the users whom every owner trusted, besides root.
///
/// It fails only for [`names_in_both_roles`], never for what attributes hold.
pub fn convert(arrays: &[OldArray], scope: &Scope, operators: &[u32]) -> Result<Converted> {
    let clashes = names_in_both_roles(arrays);
    if !clashes.is_empty() {
        let names = listed(clashes);
        return Err(Error::bad_value(format!(
            "a name is now an array's or a group's, but these are both: {names}"
        )));
    }
    let carriers = Vec::from_iter(arrays.iter().map(Carrier::new));
    let in_order = Vec::from_iter(carriers.iter().sorted_by_key(|it| it.order()));
    let (found, datasets) = (find_groups(&in_order), Datasets::new(&carriers));
    let mut settled = BTreeMap::new();
    // A name sorts after that of its parent.
    for (name, group) in &found {
        let group = settle(name, group, &settled, &datasets, operators);
        settled.insert(&**name, group);
    }
    let positions = positions(&in_order, &found);
    let (mut converted, prefix) = (Converted::default(), scope.prefix(arrays));
    for (&name, group) in settled.iter().sorted_by_cached_key(|(name, _)| format!("{name}/")) {
        let held = prefix.holds(name);
        let chosen = group.chosen.filter(|_| held != Held::Ancestor).map(|it| it.copy);
        let new = NewGroup {
            name: name.into(),
            access: group.access.unwrap_or(FOLDER),
            attrs: chosen.map_or("{}".into(), |it| it.attrs.to_string()),
            layout: chosen.map_or("{}".into(), |it| it.layout.to_string()),
            position: positions[name],
            unsettled: group.access.is_none(),
            uncertain: held == Held::Perhaps,
        };
        match held {
            Held::Whole | Held::Perhaps => {
                converted.notes.extend(note_of_strangers(name, &found[name], group));
                converted.disputed.extend(dispute(name, group).map(|it| (name.into(), it)));
                converted.groups.push(new);
            }
            Held::Ancestor => converted.ancestors.push(new),
            Held::Not => {}
        }
    }
    for array in &carriers {
        let unused = array.layout.copies.iter().filter(|(path, copy)| {
            let chosen = array.group_for(path).and_then(|name| settled.get(&*name)?.chosen);
            !copy.attrs.is_empty() && !chosen.is_some_and(|it| it.copy.attrs.is_like(&copy.attrs))
        });
        let unused = Vec::from_iter(unused);
        converted.notes.extend(note_of_set_aside(array, unused.iter().map(|(path, _)| &**path)));
        let position = positions.get(&*array.old.name).filter(|_| !array.is_marker());
        converted.arrays.push(position.map(|&position| array.to_new(position, &unused)));
    }
    Ok(converted)
}

/// Every prefix of a name, and every group of which an array carries a copy.
fn find_groups<'a>(in_order: &[&'a Carrier<'a>]) -> BTreeMap<String, Found<'a>> {
    fn entry<'m, 'a>(found: &'m mut BTreeMap<String, Found<'a>>, name: &str) -> &'m mut Found<'a> {
        let sequence = found.len();
        found.entry(name.into()).or_insert_with(|| Found { sequence, ..Found::default() })
    }
    let taken = BTreeSet::from_iter(in_order.iter().map(|it| &*it.old.name));
    let mut found = BTreeMap::new();
    for &carrier in in_order {
        for (path, copy) in &carrier.layout.copies {
            let Some(name) = carrier.group_for(path) else { continue };
            let lineage = || groups_above(&name).chain([&*name]);
            if lineage().all(|it| !taken.contains(it)) {
                lineage().for_each(|it| entry(&mut found, it).carriers.push(carrier));
                entry(&mut found, &name).copies.push(Candidate { carrier, copy });
            }
        }
    }
    for &carrier in in_order {
        groups_above(&carrier.old.name).for_each(|it| entry(&mut found, it).arrays.push(carrier));
    }
    found
}

fn settle<'a>(
    name: &'a str,
    group: &Found<'a>,
    above: &BTreeMap<&str, Settled>,
    datasets: &Datasets,
    operators: &[u32],
) -> Settled<'a> {
    let access_of = |name: &str| above.get(name).and_then(|it| it.access);
    let parent = access_of(parent_of(name));
    let access = match group.arrays[..] {
        [] => parent.or_else(|| access_above(&group.carriers, operators)),
        _ => access_above(&group.arrays, operators),
    };
    // Among strangers, an array from outside a group speaks for it only if they have one owner.
    let may_speak = |it: &&Candidate| {
        parent.is_some()
            || group.arrays.is_empty()
            || crate::is_within(it.carrier.folder(), name)
            || access.is_some_and(|access| access.owner == it.carrier.old.access.owner)
    };
    let copies = Vec::from_iter(group.copies.iter().filter(may_speak).copied());
    // A folder of strangers no longer opens as a dataset, so nobody can be misled through it.
    let roots = groups_above(name).filter(|it| access_of(it).is_some()).chain(access.map(|_| name));
    let read =
        Vec::from_iter(roots.filter_map(|it| Some((it, datasets.read_from(it, name, &copies)?))));
    let contenders = contenders(name, copies);
    let was_read = |one: &Candidate| read.is_empty() || read.iter().any(|it| it.1.is_like(one));
    let chosen =
        datasets.choose(name, &contenders).filter(was_read).or(read.first().map(|it| it.1));
    // Each of the strangers read their own copy, so one counts only if the others are the same.
    let is_agreed =
        |one: &Candidate| contenders.iter().all(|it| it.copy.attrs.is_like(&one.copy.attrs));
    let chosen = chosen.filter(|it| access.is_some() || is_agreed(it));
    let rival = chosen.and_then(|chosen| read.into_iter().find(|it| !it.1.is_like(&chosen)));
    Settled { access, chosen, rival }
}

/// A group's arrays come first, and then its subgroups.
fn positions<'a>(
    in_order: &[&'a Carrier],
    groups: &'a BTreeMap<String, Found>,
) -> BTreeMap<&'a str, u64> {
    let arrays = in_order.iter().filter(|it| !it.is_marker()).map(|it| &*it.old.name);
    let groups = groups.iter().sorted_by_key(|(_, it)| it.sequence).map(|(name, _)| &**name);
    let mut next = BTreeMap::new();
    let place = |name| (name, *next.entry(parent_of(name)).and_modify(|it| *it += 1).or_insert(0));
    arrays.chain(groups).map(place).collect()
}

fn dispute(name: &str, settled: &Settled) -> Option<String> {
    let (chosen, (root, rival)) = settled.chosen.zip(settled.rival)?;
    Some(format!(
        "{name:?} gets the attributes and dimensions that {:?} carried, but a reader of {root:?} got \
         those that {:?} carried.",
        chosen.carrier.old.name, rival.carrier.old.name
    ))
}

fn note_of_strangers(name: &str, found: &Found, settled: &Settled) -> Option<String> {
    if settled.access.is_some() {
        return None;
    }
    let owners = found.arrays.iter().chain(&found.carriers).map(|it| it.old.access.owner);
    let source = settled.chosen.filter(|it| !it.copy.attrs.is_empty()).map(|it| it.carrier.old);
    let source = source.map_or(String::new(), |it| {
        format!(" Its attributes are from {:?} of uid {}.", it.name, it.access.owner)
    });
    Some(format!(
        "{name:?} has arrays of uids {}, who do not all trust each other, so it becomes a shared folder. \
         It opens as a dataset once an operator has settled it with `saltpan chown` and `chmod`.{source}",
        listed(BTreeSet::from_iter(owners))
    ))
}

fn note_of_set_aside<'a>(array: &Carrier, unused: impl Iterator<Item = &'a str>) -> Option<String> {
    let groups = unused.map(|path| array.group_for(path).unwrap_or_else(|| format!("/{path:.80}")));
    let (name, groups) = (&array.old.name, Vec::from_iter(groups));
    let keys = Vec::from_iter(array.unusable.iter().map(|(key, _)| key));
    let what = match (&groups[..], &keys[..]) {
        ([], []) => return None,
        ([], _) => format!("a {} that no reader could use", listed(keys)),
        _ => format!("attributes for {} that the group does not get", listed(groups)),
    };
    let fate = if array.is_marker() {
        "It is only a marker, and goes"
    } else {
        "The array keeps that, set aside"
    };
    Some(format!("{name:?} has {what}. {fate}."))
}

fn listed<T: std::fmt::Debug>(items: impl IntoIterator<Item = T>) -> String {
    let items = Vec::from_iter(items);
    let first = items.iter().take(MAX_LISTED).map(|it| format!("{it:?}")).join(", ");
    match items.len().saturating_sub(MAX_LISTED) {
        0 => first,
        more => format!("{first} and {more} more"),
    }
}
