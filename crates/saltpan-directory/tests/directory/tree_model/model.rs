//! The rules of docs/security.md, over a flat map of whole names. It shares no code with the directory.

use std::collections::BTreeMap;

use saltpan_proto::{Access, Edit, User};

const TOP: Access = Access { owner: 0, group: 0, mode: 0o1777 };

#[derive(Clone, Debug, PartialEq)]
pub struct Node {
    /// Tells it from every other node that there has been.
    pub serial: u64,
    pub is_group: bool,
    pub access: Access,
    pub attrs: String,
    /// Orders it among its siblings.
    pub rank: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Model {
    pub nodes: BTreeMap<String, Node>,
    counter: u64,
    /// Whether the operator has ever made an array, a group or a snapshot.
    pub knows_operator: bool,
}

pub fn parent_of(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(parent, _)| parent)
}

pub fn is_under(name: &str, top: &str) -> bool {
    format!("{name}/").starts_with(&format!("{top}/"))
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

/// One revision under way.
struct Change<'a> {
    before: &'a Model,
    model: Model,
    user: &'a User,
    umask: u16,
    /// The ranks of what it has deleted, by the serial of the parent and the leaf.
    vacated: BTreeMap<(Option<u64>, String), u64>,
}

impl Model {
    /// The model after these edits, or `None` if one of them must fail.
    pub fn revised(&self, user: &User, umask: u16, edits: &[Edit]) -> Option<Self> {
        let (model, vacated) = (self.clone(), BTreeMap::new());
        let mut change = Change { before: self, model, user, umask, vacated };
        edits.iter().try_for_each(|edit| change.edit(edit))?;
        Some(change.model)
    }

    fn has(&self, serial: u64) -> bool {
        self.nodes.values().any(|it| it.serial == serial)
    }

    pub fn under<'a>(&'a self, top: &'a str) -> impl Iterator<Item = (&'a String, &'a Node)> {
        self.nodes.iter().filter(move |(name, _)| is_under(name, top))
    }

    /// Removes a node and all under it, and gives them by the rest of their names.
    pub fn take(&mut self, top: &str) -> Vec<(String, Node)> {
        let taken = self.nodes.extract_if(.., |name, _| is_under(name, top));
        taken.map(|(name, node)| (name[top.len()..].into(), node)).collect()
    }

    fn next(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }
}

impl Change<'_> {
    fn edit(&mut self, edit: &Edit) -> Option<()> {
        match edit {
            Edit::CreateArray { spec, mode } => self.create(&spec.name, false, *mode),
            Edit::CreateGroup { name, exist_ok: true, .. }
                if self.model.nodes.get(name).is_some_and(|it| it.is_group) =>
            {
                Some(())
            }
            Edit::CreateGroup { name, mode, .. } => self.create(name, true, *mode),
            Edit::Delete { name, recursive } => {
                require(*recursive || self.model.under(name).count() == 1)?;
                self.delete(name)
            }
            Edit::Rename { names, replace, inherit } => {
                self.rename(&names[0].0, &names[0].1, *replace, *inherit)
            }
            Edit::MoveLast { names } => names.iter().try_for_each(|name| {
                self.may_take(name)?;
                self.node(name)?.rank = self.model.next();
                Some(())
            }),
            Edit::SetAttrs { name, attrs, .. } => {
                let access = self.node(name)?.access;
                require(self.may_describe(access))?;
                self.node(name).map(|node| node.attrs.clone_from(attrs))
            }
            &Edit::SetAccess { ref name, owner, group, mode } => {
                let (user, node) = (self.user, self.node(name)?);
                let old = node.access;
                let (owner, group) = (owner.unwrap_or(old.owner), group.unwrap_or(old.group));
                node.access = Access { owner, group, mode: mode.unwrap_or(old.mode) };
                let is_own_group = group == old.group || user.gids.contains(&group);
                require(node.is_group || node.access.mode <= 0o777)?;
                require(
                    user.operator || (old.owner == user.uid && owner == user.uid && is_own_group),
                )
            }
            _ => unreachable!("it is not drawn"),
        }
    }

    fn owns(&self, access: Access) -> bool {
        self.user.operator || access.owner == self.user.uid
    }

    fn may_write(&self, access: Access) -> bool {
        let bit = match access {
            Access { owner, .. } if owner == self.user.uid => 0o200,
            Access { group, .. } if self.user.gids.contains(&group) => 0o020,
            _ => 0o002,
        };
        self.user.operator || access.mode & bit != 0
    }

    fn may_describe(&self, access: Access) -> bool {
        self.owns(access) || (access.mode < 0o1000 && self.may_write(access))
    }

    fn access_of(&self, name: &str) -> Access {
        self.model.nodes.get(name).map_or(TOP, |node| node.access)
    }

    /// What is in a stage is for the stage's owner to change.
    fn may_reach(&self, name: &str) -> Option<()> {
        match Vec::from_iter(name.split('/'))[..] {
            [".staging", stage, _, ..] => {
                let stage = self.model.nodes.get(&format!(".staging/{stage}"))?;
                require(stage.access.owner == self.user.uid)
            }
            _ => Some(()),
        }
    }

    fn node(&mut self, name: &str) -> Option<&mut Node> {
        self.may_reach(name)?;
        self.model.nodes.get_mut(name)
    }

    fn may_take(&mut self, name: &str) -> Option<()> {
        let (child, parent) = (self.node(name)?.access, self.access_of(parent_of(name)));
        let is_protected = parent.mode >= 0o1000 && !self.owns(parent) && !self.owns(child);
        require(self.may_write(parent) && !is_protected)
    }

    fn may_take_all(&mut self, top: &str) -> Option<()> {
        let names = Vec::from_iter(self.model.under(top).map(|(name, _)| name.clone()));
        let mut guarded = names.iter().filter(|name| !name.starts_with(".staging/"));
        guarded.try_for_each(|name| self.may_take(name)).and(self.may_take(top))
    }

    fn place_of(&self, name: &str) -> (Option<u64>, String) {
        let parent = self.model.nodes.get(parent_of(name));
        let leaf = if parent.is_some() { &name[parent_of(name).len()..] } else { name };
        (parent.map(|it| it.serial), leaf.into())
    }

    fn delete(&mut self, name: &str) -> Option<()> {
        self.may_take_all(name)?;
        self.vacated.insert(self.place_of(name), self.model.nodes[name].rank);
        self.model.take(name);
        Some(())
    }

    /// Checks that the user may take a name, and makes the groups above it.
    fn clear_way(&mut self, name: &str) -> Option<()> {
        self.may_reach(name)?;
        require(!self.model.nodes.contains_key(name))?;
        match (parent_of(name), self.model.nodes.get(parent_of(name))) {
            ("" | ".staging", _) => Some(()),
            (parent, None) => self.create(parent, true, None),
            (_, Some(parent)) => require(parent.is_group && self.may_write(parent.access)),
        }
    }

    fn create(&mut self, name: &str, is_group: bool, mode: Option<u16>) -> Option<()> {
        self.clear_way(name)?;
        require(is_group || mode.is_none_or(|mode| mode <= 0o777))?;
        let mut access = self.newborn(name, is_group);
        access.mode = mode.unwrap_or(access.mode);
        let serial = self.model.next();
        let rank = self.vacated.remove(&self.place_of(name)).unwrap_or(serial);
        let node = Node { serial, is_group, access, attrs: "{}".into(), rank };
        self.model.knows_operator |= self.user.operator;
        self.model.nodes.insert(name.into(), node);
        Some(())
    }

    fn gives_away(&self) -> bool {
        self.user.operator && self.umask & 0o004 == 0
    }

    fn newborn(&self, name: &str, is_group: bool) -> Access {
        let (parent, User { uid, gids, .. }) = (self.access_of(parent_of(name)), self.user);
        let digits = |mode: u16| [mode >> 6 & 7, mode >> 3 & 7, mode & 7];
        let most = if is_group { 7 } else { 6 };
        let [own, usual_group, usual_others] = digits(!self.umask).map(|it| it & most);
        let [_, of_group, of_others] = digits(parent.mode).map(|it| it & most);
        let is_member = parent.owner == *uid || gids.contains(&parent.group) || self.gives_away();
        let is_trusted = parent.owner == *uid || (parent.owner == 0 && self.before.knows_operator);
        let is_trusted = is_trusted && usual_others & 4 != 0;
        let (is_shared, anyone) = ((of_group | of_others) & 2 != 0, of_group & of_others);
        let (group, bits) = match (is_member, is_shared) {
            _ if parent.mode >= 0o1000 => (gids[0], [usual_group, usual_others]),
            (true, true) if is_trusted => (parent.group, [of_group, of_others]),
            (true, _) if of_group & 2 != 0 => (parent.group, [of_group, of_others & usual_others]),
            (true, _) => (parent.group, [of_group & usual_group, of_others & usual_others]),
            (false, true) if is_trusted => (gids[0], [anyone, anyone]),
            (false, _) => (gids[0], [anyone & usual_group, anyone & usual_others]),
        };
        Access { owner: *uid, group, mode: own << 6 | bits[0] << 3 | bits[1] }
    }

    fn rename(&mut self, from: &str, to: &str, replaces: bool, inherits: bool) -> Option<()> {
        let is_hiding = to.starts_with(".staging/") && !from.starts_with(".staging/");
        if is_hiding { self.may_take_all(from) } else { self.may_take(from) }?;
        let Node { is_group, access, .. } = self.model.nodes[from];
        require(!is_group || from == to || !is_under(to, from))?;
        let old_parent = self.model.nodes.get(parent_of(from)).map(|it| it.serial);
        let mut moved = self.model.take(from);
        if replaces && self.model.nodes.contains_key(to) {
            self.delete(to)?;
        }
        self.clear_way(to)?;
        let new_parent = self.model.nodes.get(parent_of(to)).map(|it| it.serial);
        let stays =
            old_parent == new_parent && (old_parent.is_some() || parent_of(from) == parent_of(to));
        require(stays || !is_group || self.may_describe(access))?;
        let rank = if stays { moved[0].1.rank } else { self.model.next() };
        moved[0].1.rank = self.vacated.remove(&self.place_of(to)).unwrap_or(rank);
        for (rest, mut node) in moved {
            let name = format!("{to}{rest}");
            let rewritten = self.rewritten_by(&node, to).filter(|_| replaces && rest.is_empty());
            if inherits && let Some(access) = rewritten {
                node.access = access;
            } else if inherits && self.owns(node.access) {
                node.access = self.heir(&name, node.is_group);
            }
            self.model.nodes.insert(name, node);
        }
        Some(())
    }

    /// The permissions of a colleague's array, if this new and hidden one is the user's rewrite of it.
    fn rewritten_by(&self, new: &Node, name: &str) -> Option<Access> {
        let old = self.before.nodes.get(name)?;
        require(!(old.is_group || new.is_group || self.model.has(old.serial)))?;
        require(self.may_write(old.access) && old.access.owner != self.user.uid)?;
        require(self.before.under(".staging").any(|(_, it)| it.serial == new.serial))?;
        require(new.access.owner == self.user.uid)?;
        Some(old.access)
    }

    fn heir(&self, name: &str, is_group: bool) -> Access {
        let (mut access, parent) = (self.newborn(name, is_group), self.access_of(parent_of(name)));
        match self.before.nodes.get(name).filter(|it| it.is_group == is_group) {
            Some(old) if self.owns(old.access) => access = old.access,
            Some(Node { access: Access { group, mode, .. }, .. }) => {
                let open =
                    if *group == access.group { *mode } else { (mode & mode >> 3 & 7) * 0o11 };
                access.mode = access.mode & (0o700 | open) | mode & 0o1000;
            }
            None if self.gives_away() && parent.mode < 0o1000 => access.owner = parent.owner,
            None => {}
        }
        access
    }
}
