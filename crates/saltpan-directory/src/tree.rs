//! The names of arrays and groups, as a tree.
//!
//! A name is keyed by its parent's id and its last part, so moving a group costs the same whatever is
//! under it. The maps are copied on write: a revision edits a clone, which then replaces the original
//! or is dropped.
//!
//! There are three kinds of top: the root, `.staging`, and deleted subtrees that have yet to be freed.

use std::ops::Bound;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use saltpan_proto::team::is_job_record;
use saltpan_proto::{Access, ArrayId, Mover, Placement, STAGING_PREFIX, STICKY, Version};
use serde::{Deserialize, Serialize};

use crate::budget::LEVEL_STEPS;

pub(crate) const ROOT: ArrayId = ArrayId(u64::MAX);
pub(crate) const STAGING: ArrayId = ArrayId(u64::MAX - 1);
/// The permissions of those two.
pub(crate) const PUBLIC_FOLDER: Access = Access { owner: 0, group: 0, mode: STICKY | 0o777 };

/// Where an array or a group is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Node {
    pub parent: Option<ArrayId>,
    /// The last part of its name. A top has its whole name here.
    leaf: Arc<str>,
    pub position: u64,
    /// When it got this parent and this leaf.
    placed_at: Version,
    /// When it last left a hidden name by a move of its own. See [`Tree::published_at`].
    published_at: Version,
    pub group: Option<GroupState>,
    /// Who last moved it. See [`Placement::mover`].
    #[serde(default)]
    mover: Option<Mover>,
}

impl Node {
    pub fn placement(&self) -> Placement {
        Placement { at: self.placed_at, mover: self.mover }
    }
}

/// What a group knows of all that is under it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupState {
    /// When it last got or lost a child, or their order changed.
    pub children_at: Version,
    /// When it, or any group under it, last did.
    pub names_at: Version,
    /// Likewise, or when anything under it last got new attributes or permissions.
    pub tree_at: Version,
    next_position: u64,
    /// No name under it is longer than its own by more than this.
    pub reach_bytes: u32,
    pub is_unsettled: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tree {
    nodes: OrdMap<ArrayId, Node>,
    /// A group's leaf has a slash at its end here, so a walk meets whole names in their sorted order.
    children: OrdMap<(ArrayId, Arc<str>), ArrayId>,
    /// The tops of deleted subtrees.
    deleted: OrdSet<ArrayId>,
    arrays: u64,
}

impl Default for Tree {
    fn default() -> Self {
        let mut tree = Self {
            nodes: OrdMap::new(),
            children: OrdMap::new(),
            deleted: OrdSet::new(),
            arrays: 0,
        };
        tree.insert(ROOT, "", true);
        tree.insert(STAGING, STAGING_PREFIX.trim_end_matches('/'), true);
        tree
    }
}

/// One stop of a [walk](Tree::under).
pub(crate) struct Visit<'a> {
    pub id: ArrayId,
    pub node: &'a Node,
    pub name: String,
    /// When it got that name.
    pub named_at: Version,
}

impl Visit<'_> {
    /// Whether it is a group under which no name, attributes or permissions have `changed_after` a version.
    pub fn is_unchanged_under(&self, changed_after: Option<Version>) -> bool {
        is_unchanged_under(self.node.group, self.named_at, changed_after)
    }

    /// Its place in a walk: the name, and for a group a slash.
    pub fn sort_key(&self) -> String {
        self.name.clone() + if self.node.group.is_some() { "/" } else { "" }
    }
}

impl Tree {
    pub fn node(&self, id: ArrayId) -> Option<&Node> {
        self.nodes.get(&id)
    }

    pub fn group(&self, id: ArrayId) -> Option<GroupState> {
        self.node(id)?.group
    }

    pub fn count_arrays(&self) -> u64 {
        self.arrays
    }

    pub fn child(&self, parent: ArrayId, leaf: &str) -> Option<ArrayId> {
        if parent == ROOT && Some(leaf) == STAGING_PREFIX.strip_suffix('/') {
            return Some(STAGING);
        }
        let get = |is_group| self.children.get(&key(parent, leaf, is_group)).copied();
        get(false).or_else(|| get(true))
    }

    /// The children whose keys come after `after`, each with its key.
    pub fn children<'a>(
        &'a self,
        parent: ArrayId,
        after: &str,
    ) -> impl Iterator<Item = (&'a str, ArrayId)> + use<'a> {
        let rest = self.children.range((Bound::Excluded((parent, after.into())), Bound::Unbounded));
        rest.take_while(move |((it, _), _)| *it == parent).map(|((_, key), &id)| (&**key, id))
    }

    /// The last node on the way to `name` that exists, and the rest of the name from there.
    pub fn nearest<'n>(&self, name: &'n str) -> (ArrayId, &'n str) {
        let (mut id, mut rest) = (ROOT, name);
        while !rest.is_empty() {
            let (leaf, tail) = rest.split_once('/').unwrap_or((rest, ""));
            let Some(child) = self.child(id, leaf) else { break };
            (id, rest) = (child, tail);
        }
        (id, rest)
    }

    /// The empty name is the root's.
    pub fn find(&self, name: &str) -> Option<ArrayId> {
        let (id, rest) = self.nearest(name);
        rest.is_empty().then_some(id)
    }

    /// A node, and then each above it.
    pub fn lineage(&self, id: ArrayId) -> impl Iterator<Item = (ArrayId, &Node)> {
        let with_node = |id| Some((id, self.node(id)?));
        std::iter::successors(with_node(id), move |(_, node)| with_node(node.parent?))
    }

    /// What it costs to go from a node to its top.
    pub fn steps_to_reach(&self, id: ArrayId) -> u64 {
        self.lineage(id).count() as u64 * LEVEL_STEPS
    }

    /// Its name, or the one that it had if it is in a deleted subtree.
    pub fn name(&self, id: ArrayId) -> Option<String> {
        let leaves = self.lineage(id).filter(|&(id, _)| id != ROOT).map(|(_, node)| &*node.leaf);
        let mut leaves = Vec::from_iter(leaves);
        leaves.reverse();
        self.node(id).map(|_| leaves.join("/"))
    }

    fn top(&self, id: ArrayId) -> Option<ArrayId> {
        self.lineage(id).last().map(|(top, _)| top)
    }

    pub fn is_hidden(&self, id: ArrayId) -> bool {
        self.top(id) == Some(STAGING)
    }

    /// The child of `.staging` that a node is, or is under.
    pub fn stage_of(&self, id: ArrayId) -> Option<ArrayId> {
        self.lineage(id).find(|(_, node)| node.parent == Some(STAGING)).map(|(stage, _)| stage)
    }

    pub fn is_visible(&self, id: ArrayId) -> bool {
        self.top(id) == Some(ROOT)
    }

    /// Whether it is in a deleted subtree that has not been freed.
    pub fn is_deleted(&self, id: ArrayId) -> bool {
        !self.deleted.is_empty() && self.top(id).is_some_and(|top| self.deleted.contains(&top))
    }

    pub fn deleted_tops(&self) -> impl Iterator<Item = ArrayId> {
        self.deleted.iter().copied()
    }

    /// What had this name in the deleted subtrees that have not been freed.
    pub fn find_deleted<'a>(&'a self, name: &'a str) -> impl Iterator<Item = ArrayId> + 'a {
        self.deleted_tops().filter_map(move |top| {
            let rest = name.strip_prefix(&*self.node(top)?.leaf)?;
            let mut parts = rest.split('/');
            parts.next().filter(|it| it.is_empty())?;
            parts.try_fold(top, |id, leaf| self.child(id, leaf))
        })
    }

    /// When it got its name, by a move of its own or of a group above.
    pub fn named_at(&self, id: ArrayId) -> Version {
        self.lineage(id).map(|(_, node)| node.placed_at).max().unwrap_or_default()
    }

    /// When it left the hidden name under which it was filled, if it had one. A group's move counts
    /// only for what was under it before then.
    pub fn published_at(&self, id: ArrayId) -> Version {
        let (mut published_at, mut under_since) = (Version(0), Version(0));
        for (_, node) in self.lineage(id) {
            if node.published_at > under_since {
                published_at = published_at.max(node.published_at);
            }
            under_since = under_since.max(node.placed_at);
        }
        published_at
    }

    pub fn visit(&self, id: ArrayId) -> Option<Visit<'_>> {
        Some(Visit { id, node: self.node(id)?, name: self.name(id)?, named_at: self.named_at(id) })
    }

    /// A node and all under it, in the order of their names.
    pub fn under(&self, id: ArrayId) -> impl Iterator<Item = Visit<'_>> {
        self.under_after(id, "", None)
    }

    /// What a listing of `prefix` has after the sort key `after`. It leaves out what is under a group
    /// in which nothing has `changed_after` a version.
    pub fn listing<'a>(
        &'a self,
        prefix: &str,
        after: &str,
        changed_after: Option<Version>,
    ) -> impl Iterator<Item = Visit<'a>> + use<'a> {
        let top = self.find(prefix.trim_end_matches('/'));
        let walk = top.map(|top| {
            self.under_after(top, after, changed_after).filter(move |it| is_listed(top, it))
        });
        walk.into_iter().flatten()
    }

    /// A node and its own arrays, `with_groups` or not, in the order of their names from after `after`.
    pub fn level<'a>(
        &'a self,
        id: ArrayId,
        with_groups: bool,
        after: &'a str,
    ) -> impl Iterator<Item = Visit<'a>> + use<'a> {
        self.visit(id).into_iter().flat_map(move |first| {
            let (path, named_at) = (first.sort_key(), first.named_at);
            let is_ahead = *path > *after;
            let rest = if is_ahead { Some("") } else { after.strip_prefix(&path) };
            let keys = rest.into_iter().flat_map(move |rest| self.children(id, rest));
            let keys = keys.filter(move |(key, _)| with_groups || !key.ends_with('/'));
            let children = keys.filter_map(move |(key, id)| {
                let (node, name) = (self.node(id)?, path.clone() + key.trim_end_matches('/'));
                Some(Visit { id, node, name, named_at: named_at.max(node.placed_at) })
            });
            is_ahead.then_some(first).into_iter().chain(children)
        })
    }

    /// A node's sort key, if a listing of `prefix` has it.
    pub fn sort_key_under(&self, prefix: &str, id: ArrayId) -> Option<String> {
        let top = self.find(prefix.trim_end_matches('/'))?;
        self.lineage(id).find(|&(above, _)| above == top)?;
        self.visit(id).filter(|it| is_listed(top, it)).map(|it| it.sort_key())
    }

    /// Those under a node that come after `after`. A group's name counts with a slash at its end.
    fn under_after<'a>(
        &'a self,
        id: ArrayId,
        after: &str,
        changed_after: Option<Version>,
    ) -> impl Iterator<Item = Visit<'a>> + use<'a> {
        let mut first = self.visit(id);
        let (mut path, named_at) =
            first.as_ref().map(|it| (it.name.clone(), it.named_at)).unwrap_or_default();
        if id != ROOT && self.group(id).is_some() {
            path.push('/');
        }
        // For each group on the way down: the length of its path, when it got that, and its next children.
        let mut stack = Vec::new();
        let mut resume = after.strip_prefix(&path).map(|rest| (id, rest, named_at));
        if *path <= *after {
            first = None;
        } else {
            resume = Some((id, "", named_at));
        }
        let enters = move |group, named_at| !is_unchanged_under(group, named_at, changed_after);
        // The root is in no listing, so none can say that nothing under it has changed.
        while let Some((group, rest, named_at)) = resume.take()
            && (group == ROOT || enters(self.group(group), named_at))
        {
            let (key, tail) = rest.split_at(rest.find('/').map_or(rest.len(), |end| end + 1));
            stack.push((path.len(), named_at, self.children(group, key)));
            if let Some(&child) = self.children.get(&(group, key.into())) {
                path += key;
                resume = self.node(child).map(|it| (child, tail, named_at.max(it.placed_at)));
            }
        }
        let rest = std::iter::from_fn(move || {
            loop {
                let (path_bytes, named_at, children) = stack.last_mut()?;
                let Some((key, id)) = children.next() else {
                    stack.pop();
                    continue;
                };
                let node = self.node(id)?;
                let named_at = node.placed_at.max(*named_at);
                path.truncate(*path_bytes);
                path += key;
                if node.group.is_some() && enters(node.group, named_at) {
                    stack.push((path.len(), named_at, self.children(id, "")));
                }
                return Some(Visit { id, node, name: path.trim_end_matches('/').into(), named_at });
            }
        });
        first.into_iter().chain(rest)
    }

    /// Adds a node that has no parent yet.
    pub fn insert(&mut self, id: ArrayId, name: &str, is_group: bool) {
        let (placed_at, published_at, mover) = Default::default();
        let (leaf, group) = (name.into(), is_group.then(GroupState::default));
        let node = Node { parent: None, leaf, position: 0, placed_at, published_at, group, mover };
        self.nodes.insert(id, node);
        self.arrays += u64::from(!is_group);
    }

    /// Gives a node that has no parent a free name in a group. Without a position, it goes last.
    pub fn attach(
        &mut self,
        id: ArrayId,
        (parent, leaf): (ArrayId, &str),
        position: Option<u64>,
        now: Version,
    ) {
        let Some(siblings) = self.group_mut(parent) else { return };
        let position = position.unwrap_or(siblings.next_position);
        siblings.next_position = siblings.next_position.max(position.saturating_add(1));
        let Some(node) = self.nodes.get_mut(&id) else { return };
        (node.parent, node.leaf) = (Some(parent), leaf.into());
        (node.position, node.placed_at) = (position, now);
        let group = node.group;
        self.children.insert(key(parent, leaf, group.is_some()), id);
        let reach_bytes =
            group.map_or(0, |it| it.reach_bytes).saturating_add(1 + leaf.len() as u32);
        self.note_children(parent, reach_bytes, now);
    }

    /// Puts a node last among the children of its group.
    pub fn move_last(&mut self, id: ArrayId, now: Version) {
        let Some(parent) = self.node(id).and_then(|node| node.parent) else { return };
        let Some(siblings) = self.group_mut(parent) else { return };
        let position = siblings.next_position;
        siblings.next_position = position.saturating_add(1);
        self.nodes.get_mut(&id).into_iter().for_each(|node| node.position = position);
        self.note_children(parent, 0, now);
    }

    /// Takes a node out of its group. It keeps its name until it is attached again.
    pub fn detach(&mut self, id: ArrayId, now: Version) {
        let (name, published_at) = (self.name(id).unwrap_or_default(), self.published_at(id));
        let Some(node) = self.nodes.get_mut(&id) else { return };
        let Some(parent) = node.parent.take() else { return };
        let leaf = std::mem::replace(&mut node.leaf, name.into());
        // The groups above can no longer say so.
        node.published_at = published_at;
        let is_group = node.group.is_some();
        self.children.remove(&key(parent, &leaf, is_group));
        self.note_children(parent, 0, now);
    }

    /// Deletes a node and all under it. They stay until they are [freed](Self::free).
    pub fn delete(&mut self, id: ArrayId, now: Version) {
        self.detach(id, now);
        self.deleted.insert(id);
    }

    /// A node that has no children, of the deleted subtree of `top`.
    pub fn next_to_free(&self, top: ArrayId) -> Option<ArrayId> {
        let first_child = |&id: &ArrayId| self.children(id, "").next().map(|(_, child)| child);
        std::iter::successors(self.deleted.contains(&top).then_some(top), first_child).last()
    }

    /// Forgets a deleted node that has no children.
    pub fn free(&mut self, id: ArrayId) {
        let Some(node) = self.nodes.remove(&id) else { return };
        self.arrays -= u64::from(node.group.is_none());
        match node.parent {
            Some(parent) => self.children.remove(&key(parent, &node.leaf, node.group.is_some())),
            None => self.deleted.remove(&id),
        };
    }

    pub fn set_published_at(&mut self, id: ArrayId, version: Version) {
        self.nodes.get_mut(&id).into_iter().for_each(|node| node.published_at = version);
    }

    pub fn set_mover(&mut self, id: ArrayId, mover: Option<Mover>) {
        self.nodes.get_mut(&id).into_iter().for_each(|node| node.mover = mover);
    }

    pub fn group_mut(&mut self, id: ArrayId) -> Option<&mut GroupState> {
        self.nodes.get_mut(&id)?.group.as_mut()
    }

    /// Notes that a node has new attributes or permissions.
    pub fn note_entry(&mut self, id: ArrayId, now: Version) {
        let parent = self.node(id).and_then(|node| node.parent);
        self.update_from(parent, |_, group| group.tree_at = now);
    }

    fn note_children(&mut self, parent: ArrayId, mut reach_bytes: u32, now: Version) {
        self.group_mut(parent).into_iter().for_each(|group| group.children_at = now);
        self.update_from(Some(parent), |leaf, group| {
            (group.names_at, group.tree_at) = (now, now);
            group.reach_bytes = group.reach_bytes.max(reach_bytes);
            reach_bytes = group.reach_bytes.saturating_add(1 + leaf.len() as u32);
        });
    }

    /// Changes a group, and then each above it.
    fn update_from(
        &mut self,
        mut id: Option<ArrayId>,
        mut change: impl FnMut(&str, &mut GroupState),
    ) {
        while let Some(node) = id.and_then(|id| self.nodes.get_mut(&id)) {
            node.group.iter_mut().for_each(|group| change(&node.leaf, group));
            id = node.parent;
        }
    }
}

fn is_unchanged_under(
    group: Option<GroupState>,
    named_at: Version,
    since: Option<Version>,
) -> bool {
    group.zip(since).is_some_and(|(group, since)| group.tree_at.max(named_at) <= since)
}

/// The records of jobs are no part of the pool's data, so only their own group lists them.
fn is_listed(top: ArrayId, visit: &Visit) -> bool {
    top != ROOT || !is_job_record(&visit.name)
}

fn key(parent: ArrayId, leaf: &str, is_group: bool) -> (ArrayId, Arc<str>) {
    (parent, if is_group { format!("{leaf}/").into() } else { leaf.into() })
}
