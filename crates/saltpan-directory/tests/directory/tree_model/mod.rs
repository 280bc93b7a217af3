//! Random histories of four users, against a model of the tree.

mod model;

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use proptest::sample::{Index as Pick, select};
use saltpan_proto::directory::*;
use saltpan_proto::*;

use self::model::{Model, Node, is_under, parent_of};
use crate::pool::*;

/// Users 1 and 2 are in it. User 0 is an operator.
const TEAM: u32 = 50;

/// Most names are near one that exists, or few edits would find anything.
#[derive(Clone, Debug)]
struct Name {
    base: Pick,
    parts: Vec<&'static str>,
}

#[derive(Clone, Debug)]
struct Drawn {
    kind: u8,
    names: [Name; 2],
    flags: [bool; 2],
    mode: Option<u16>,
    ids: [Option<u32>; 2],
}

#[derive(Clone, Debug)]
enum Step {
    Revise { uid: u32, umask: u16, edits: Vec<Drawn> },
    Snapshot(Name),
    Abandon(Name),
}

fn step() -> impl Strategy<Value = Step> {
    // Their order as whole names differs from that of their parts.
    let parts = prop::collection::vec(select(&["a", "a-", "a0"][..]), 0..3);
    let name = (any::<Pick>(), parts).prop_map(|(base, parts)| Name { base, parts });
    let modes = &[0o700, 0o750, 0o555, 0o770, 0o775, 0o777, 0o707, 0o1777, 0o1770, 0o660, 0o666];
    let ids = [
        prop::option::weighted(0.2, 0..4u32).boxed(),
        prop::option::of(select(&[1, TEAM][..])).boxed(),
    ];
    let mode = prop::option::weighted(0.7, select(&modes[..]));
    let edit = (0..12u8, [name.clone(), name.clone()], any::<[bool; 2]>(), mode, ids)
        .prop_map(|(kind, names, flags, mode, ids)| Drawn { kind, names, flags, mode, ids });
    let edits = prop_oneof![3 => prop::collection::vec(edit.clone(), 1), 1 => prop::collection::vec(edit, 2..4)];
    let revise = (0..4u32, select(&[0o022, 0o002, 0o077, 0o027][..]), edits);
    prop_oneof![
        30 => revise.prop_map(|(uid, umask, edits)| Step::Revise { uid, umask, edits }),
        1 => name.clone().prop_map(Step::Snapshot),
        1 => name.prop_map(Step::Abandon),
    ]
}

impl Name {
    /// That of a node, if there is any.
    fn existing(&self, model: &Model) -> String {
        let names = Vec::from_iter(model.nodes.keys());
        if names.is_empty() { "a".into() } else { self.base.get(&names).to_string() }
    }

    /// One in or under a group, which may be free.
    fn nearby(&self, model: &Model) -> String {
        let bases = Vec::from_iter(model.nodes.keys().map(|it| &**it).chain(["", "", ".staging"]));
        let base = *self.base.get(&bases);
        let rest = if self.parts.is_empty() && !model.nodes.contains_key(base) {
            &["b"]
        } else {
            &self.parts[..]
        };
        [&[base], rest].concat().join("/").trim_start_matches('/').into()
    }
}

impl Drawn {
    fn edit(&self, model: &Model, tag: Version) -> Edit {
        let &Self { kind, ref names, flags: [flag, other_flag], mode, ids: [owner, group] } = self;
        let (name, new) = (names[0].existing(model), names[1].nearby(model));
        match kind {
            0 | 1 => Edit::CreateArray { spec: spec(&new, &[1]), mode: mode.filter(|_| flag) },
            2..=4 => {
                let (attrs, layout) = ("{}".into(), "{}".into());
                Edit::CreateGroup { name: new, attrs, layout, mode, exist_ok: flag }
            }
            5..=7 => Edit::Rename { names: vec![(name, new)], replace: flag, inherit: other_flag },
            8 => Edit::Delete { name, recursive: flag },
            9 if flag => Edit::MoveLast { names: vec![name] },
            9 | 10 => Edit::SetAttrs { name, attrs: format!("{{\"v\":{tag}}}"), replacing: None },
            _ => Edit::SetAccess { name, owner, group, mode },
        }
    }
}

/// By name: the id, whether it is a group, its permissions, its attributes and its position.
type Seen = BTreeMap<String, (ArrayId, bool, Access, String, u64)>;

#[derive(Default)]
struct History {
    pool: Pool,
    model: Model,
    /// By serial.
    ids: BTreeMap<u64, ArrayId>,
    snapshots: BTreeMap<String, Seen>,
}

impl History {
    fn page(&self, listing: ArrayListing) -> TreePage {
        let listing = ArrayListing { with_attrs: true, ..listing };
        let Ok(Answer::Arrays(page)) = self.pool.directory.query(&Query::Arrays(listing)) else {
            panic!("no page")
        };
        page
    }

    fn seen(&self, listing: ArrayListing) -> Seen {
        let TreePage { items, groups, .. } = self.page(listing);
        assert!(
            items.is_sorted_by_key(|it| &it.spec.name)
                && groups.is_sorted_by_key(|it| it.sort_key())
        );
        let arrays = items
            .into_iter()
            .map(|it| (it.spec.name, (it.id, false, it.access, it.spec.attrs, it.position)));
        let groups =
            groups.into_iter().map(|it| (it.name, (it.id, true, it.access, it.attrs, it.position)));
        arrays.chain(groups).collect()
    }

    fn under(&self, prefix: &str) -> Seen {
        self.seen(ArrayListing { prefix: prefix.into(), ..Default::default() })
    }

    fn take(&mut self, step: Step) {
        let (before, since) = (self.model.clone(), self.pool.version());
        let mut touched = BTreeSet::new();
        match step {
            Step::Revise { uid, umask, edits } => {
                let user = User {
                    gids: [uid].into_iter().chain([1, 2].contains(&uid).then_some(TEAM)).collect(),
                    ..user(uid)
                };
                let mut revision = Revision { umask: Some(umask), ..Revision::default() };
                let mut after = Some(before.clone());
                for drawn in edits {
                    revision.edits.push(drawn.edit(after.as_ref().unwrap_or(&before), since));
                    after = before.revised(&user, umask, &revision.edits);
                }
                let (txn, change) = (self.pool.txn(0), revision.clone().into());
                let fresh_id = ArrayId(txn.sequence);
                let applied = self.pool.apply(Command::Catalog { txn, user, change, fresh_id });
                assert_eq!(
                    applied.is_ok(),
                    after.is_some(),
                    "{applied:?} by {uid} of {revision:?} in {before:#?}"
                );
                if let Some(after) = after {
                    self.model = after;
                    touched.extend(revision.all_names().map(|name| top_of(name).to_owned()));
                }
            }
            Step::Snapshot(name) => {
                let (name, prefix) = (since.to_string(), name.existing(&before));
                let kept =
                    if prefix.starts_with(".staging/") { Seen::new() } else { self.under(&prefix) };
                let made = self
                    .pool
                    .catalog(0, CatalogChange::CreateSnapshot { name: name.clone(), prefix });
                assert_eq!(made.is_ok(), !kept.is_empty());
                self.model.knows_operator |= made.is_ok();
                self.snapshots.extend(made.ok().map(|_| (name, kept)));
            }
            Step::Abandon(name) => {
                let name = name.existing(&before);
                let Some(node) = before.nodes.get(&name) else { return };
                let stage = self.ids[&node.serial];
                self.pool.must(Command::Maintenance(Maintenance::DeleteAbandoned { stage }));
                if parent_of(&name) == ".staging" {
                    self.model.take(&name);
                }
            }
        }
        self.check_listings();
        self.check_conditions(&before, since, &touched);
    }

    fn check_listings(&mut self) {
        let seen = Seen::from_iter(self.under("").into_iter().chain(self.under(".staging")));
        assert_eq!(Vec::from_iter(seen.keys()), Vec::from_iter(self.model.nodes.keys()));
        for (name, node) in &self.model.nodes {
            let (id, is_group, access, attrs, position) = &seen[name];
            assert_eq!(
                (is_group, access, attrs),
                (&node.is_group, &node.access, &node.attrs),
                "{name}"
            );
            assert_eq!(self.ids.entry(node.serial).or_insert(*id), id, "{name} keeps its id");
            for (other, sibling) in
                self.model.nodes.iter().filter(|it| parent_of(it.0) == parent_of(name))
            {
                assert_eq!(
                    position.cmp(&seen[other].4),
                    node.rank.cmp(&sibling.rank),
                    "{name}, {other}"
                );
            }
            // A page may go on from any name.
            let key = |name: &str| format!("{name}{}", if seen[name].1 { "/" } else { "" });
            let rest = self.seen(ArrayListing { after: Some(key(name)), ..Default::default() });
            let later = seen.keys().filter(|it| key(it) > key(name) && !is_under(it, ".staging"));
            assert!(rest.keys().eq(later), "after {name}: {rest:?}");
            assert!(self.under(name).keys().eq(self.model.under(name).map(|it| it.0)));
        }
        assert_eq!(BTreeSet::from_iter(self.ids.values()).len(), self.ids.len(), "no id is reused");
        let arrays = self.model.nodes.values().filter(|it| !it.is_group).count();
        assert_eq!(self.pool.status().arrays, arrays as u64);
    }

    /// A condition fails if what it is about has changed, and holds if the step was elsewhere.
    fn check_conditions(&self, before: &Model, since: Version, touched: &BTreeSet<String>) {
        let (mut pool, at) = (self.pool.clone(), Some(since));
        for (name, node) in &before.nodes {
            let id = self.ids[&node.serial];
            let plain = Expected { id, ..Expected::default() };
            let conditions = [
                plain.clone(),
                Expected { entry: at, ..plain.clone() },
                Expected { version: at, ..plain.clone() },
                Expected { names: at, ..plain.clone() },
                Expected { tree: at, ..plain },
            ];
            let now = self.model.nodes.iter().find(|it| it.1.serial == node.serial);
            let changes = now.map_or([true; 5], |(new_name, _)| {
                let (old, new) = (facts(before, name), facts(&self.model, new_name));
                std::array::from_fn(|number| old[number] != new[number])
            });
            for (expected, has_changed) in conditions.into_iter().zip(changes) {
                let revision = Revision { expected: vec![expected], ..Revision::default() };
                let fails = conflict_in(&pool.catalog(3, revision.clone().into())).is_some();
                assert!(
                    fails == has_changed || (fails && touched.contains(top_of(name))),
                    "{name}: {revision:?}"
                );
            }
        }
        // A listing that is brought up to date misses no change.
        let changed = self.page(ArrayListing { changed_after: at, ..Default::default() });
        let mut covered = changed.unchanged.len() + changed.items.len() + changed.groups.len();
        for (name, node) in &self.model.nodes {
            if changed.unchanged.contains(&self.ids[&node.serial]) {
                assert_eq!(before.nodes.get(name), Some(node));
            }
            if changed.unchanged_under.contains(&self.ids[&node.serial]) {
                assert!(before.under(name).skip(1).eq(self.model.under(name).skip(1)), "{name}");
                covered += before.under(name).count() - 1;
            }
        }
        assert_eq!(covered, self.under("").len());
    }

    /// The snapshots are as they were taken, and all that was charged is given back.
    fn finish(mut self) {
        self.pool.restore();
        for (name, kept) in self.snapshots.clone() {
            assert_eq!(
                self.seen(ArrayListing { snapshot: Some(name.clone()), ..Default::default() }),
                kept
            );
            let change = CatalogChange::DeleteSnapshot { name, unchanged_since: None };
            self.pool.catalog(0, change).expect("it exists");
        }
        for name in self.model.nodes.keys().filter(|name| top_of(name) == *name) {
            self.pool
                .edit(0, Edit::Delete { name: name.clone(), recursive: true })
                .expect("it exists");
        }
        self.pool.collect(&[]);
        assert_eq!((self.pool.directory.footprint_bytes(), self.pool.status().users.len()), (0, 0));
    }
}

/// The child of the root or of `.staging` that a name lies under.
fn top_of(name: &str) -> &str {
    let mut ends = name.match_indices('/').skip(name.starts_with(".staging/").into());
    ends.next().map_or(name, |(end, _)| &name[..end])
}

/// What each kind of condition is about: nothing, `entry`, `version`, `names` and `tree`.
fn facts(model: &Model, top: &str) -> [String; 5] {
    let entry =
        |(name, node): (&String, &Node)| format!("{name} {:?} {};", node.access, node.attrs);
    let place = |(name, node): (&String, &Node)| {
        format!("{} {} {};", &name[top.len()..], node.serial, node.rank)
    };
    let own: String = model.under(top).take(1).map(entry).collect();
    let children: String =
        model.under(top).filter(|it| parent_of(it.0) == top).map(place).collect();
    let names: String = model.under(top).skip(1).map(place).collect();
    let entries: String = model.under(top).map(entry).collect();
    [String::new(), own.clone(), own + &children, names.clone(), names + &entries]
}

proptest! {
    #[test]
    fn any_history_of_several_users_matches_the_model(steps in prop::collection::vec(step(), 1..80)) {
        let mut history = History { pool: Pool::new(3), ..History::default() };
        steps.into_iter().for_each(|step| history.take(step));
        history.finish();
    }
}
