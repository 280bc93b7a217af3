"""What a restore does to the model tree, as the guide and the runbook state it."""

from dataclasses import dataclass, field, replace

from trees.model import ROOT, STICKY, UMASK, Node, Tree, above, gids_of, is_under, parent, refuse_if


@dataclass
class Request:
    uid: int
    prefix: str
    to: str | None
    overwrite: bool
    attributes: str | None
    author: int | None
    """The user whose backup an operator restores."""
    owner: int | str | None
    keep_modes: bool
    saved_at: int
    guards: dict[int, list[Node]] = field(repr=False)
    """By a saved node's id, all that guards its values now. The first is the node as it is now."""
    deleted: set[int] = field(repr=False)
    """The ids of the saved arrays that have been deleted or replaced."""

    def target(self, name: str) -> str:
        if not self.to:
            return name
        return self.to + name[len(self.prefix) :] if self.prefix else f"{self.to}/{name}"


def restored(live: Tree, saved: Tree, outer: Tree, asked: Request) -> tuple[Tree, dict[str, str]]:
    """The tree afterwards, and for each restored array the name that it was saved under.

    `outer` has the groups that were above what was saved.
    """
    sources = {asked.target(name): name for name in _chosen(saved, asked)}
    wanted = Tree({name: saved[old] for name, old in sources.items()})
    known, uppers = outer | saved, {each for name in wanted for each in above(name)} - wanted.keys()
    for name in () if asked.to else uppers:
        if name in live or not asked.author:
            wanted[name] = replace(known[name], attrs={})
    clashes = any(
        (name in live and live[name].is_group != node.is_group)
        or (name in live and not (node.is_group or asked.overwrite))
        or not live.nearest(name).is_group
        for name, node in wanted.items()
    )
    refuse_if(AlreadyExists=clashes)
    after = _merged(live, wanted, sources, asked)
    arrays = {name: old for name, old in sources.items() if not saved[old].is_group}
    refuse_if(
        PermissionDenied=not all(_is_allowed(live, name, it, asked) for name, it in wanted.items())
        or (
            not asked.to and any(_is_disputed(it, live.get(at), asked) for at, it in wanted.items())
        ),
        ValueError=_relabels(live, saved, after, arrays)
        or _may_relabel(live, saved, after, arrays, asked),
    )
    return after, arrays


def _chosen(saved: Tree, asked: Request) -> list[str]:
    """An ordinary user leaves out what strangers had put beside their own in a folder."""
    nodes = saved.under(asked.prefix)
    loose = [it for it in nodes if parent(it) in {"", *saved} and saved.at(parent(it)).is_folder]
    own = [name for name, node in nodes.items() if node.owner == asked.uid]
    if asked.uid == ROOT:
        return [*nodes]
    pairs = [(nodes[a], nodes[b]) for a in loose for b in loose if parent(a) == parent(b) != ""]
    refuse_if(PermissionDenied=not own and any(a.owner != b.owner and a.value for a, b in pairs))
    foreign = [
        name
        for name in loose
        if own and nodes[name].owner != ROOT and not any(is_under(it, name) for it in own)
    ]
    return [name for name in nodes if not any(is_under(name, each) for each in foreign)]


def _is_allowed(live: Tree, name: str, node: Node, asked: Request) -> bool:
    now, home = live.get(name), live.nearest(name)
    if now and now.is_group:
        is_shared = node.mode & 0o020 and node.group == now.group
        return bool(
            now.id == node.id
            or now.owner in (node.owner, asked.uid, asked.owner, ROOT)
            or is_shared
        )
    if author := asked.author:
        at = next((each for each in above(name) if each in live), "")
        is_open = home.lets(author, 2, {author}) or not is_under(at, asked.to or "")
        return is_open and node.owner == node.group == author == (now or node).owner
    return live.may_remove(asked.uid, name) if now else home.lets(asked.uid, 2)


def _merged(live: Tree, wanted: Tree, sources: dict[str, str], asked: Request) -> Tree:
    after, added = live.under(""), []
    for name, node in sorted(wanted.items()):
        if name in live and node.is_group:
            if name in sources and _takes_saved_attrs(live[name], asked):
                after[name].attrs = node.attrs
            continue
        if name not in live and (parent(name) in live or parent(name) not in wanted):
            added.append(name)
        after.make_parents(asked.uid, name)
        after[name] = _copy(node, _most(node, live.get(name), asked), asked.uid)
    owners = {(after[name].owner, after[name].group) for name in added}
    is_mixed = len({owner for owner, _ in owners}) > 1
    for name in after.keys() - live.keys() - wanted.keys():
        if name == asked.to and is_mixed:
            after[name].mode = STICKY | 0o777 & ~UMASK
        elif asked.uid == ROOT and not asked.to:
            after[name].owner, after[name].group = min(owners)
    return after


def _takes_saved_attrs(group: Node, asked: Request) -> bool:
    author = asked.author
    may = group.may_describe(author, {author}) if author else group.may_describe(asked.uid)
    is_due = asked.overwrite or not group.attrs
    return may and {"saved": True, "present": False, None: is_due}[asked.attributes]


def _is_disputed(node: Node, present: Node | None, asked: Request) -> bool:
    """Whether an operator must say who is to own the copy."""
    if (
        asked.uid != ROOT
        or asked.author
        or asked.owner is not None
        or (present and present.is_group)
    ):
        return False
    now, *past = asked.guards[node.id]
    closed = (it for it in past if not it.mode & 0o004)
    return any(it.owner != node.owner for it in (now, present or node, *closed))


def _most(node: Node, replaced: Node | None, asked: Request) -> Node:
    """No copy has a reader who may not read its source now, or the array that it replaces."""

    def gives(guard: Node, group: int) -> int:
        return guard.mode if guard.group == group else (guard.mode & guard.mode >> 3 & 0o7) * 0o11

    guards, owner = asked.guards[node.id], node.owner
    if isinstance(asked.owner, int):
        owner = asked.owner
    elif _is_disputed(node, replaced, asked):
        owner = ROOT
    if replaced and replaced.owner in (owner, owner if asked.uid == ROOT else asked.uid):
        most = replace(replaced)
    else:
        most = replace(node, owner=owner)
        for each in (guards[0], replaced or node):
            most.mode &= gives(each, node.group) | 0o1700
    if node.id in asked.deleted and not asked.keep_modes:
        most.mode &= 0o700
    for bits in (0o070, 0o007):
        if any(most.mode & bits & 0o044 & ~gives(it, most.group) for it in guards):
            most.mode &= ~bits
    return most


def _copy(node: Node, model: Node, uid: int) -> Node:
    """An operator's copy is the model's owner's. Anyone else's is their own, and no more open."""
    owner, group, mode = model.owner, model.group, model.mode
    if uid != ROOT:
        is_member = group in gids_of(uid)
        if owner != uid and not (is_member and mode & 0o020):
            mode &= ~UMASK
        elif owner != uid:
            mode &= ~(UMASK & 0o007)
        if not is_member:
            group, mode = uid, mode & (STICKY | 0o707 | mode << 3)
        owner = uid
    return Node(owner, group, mode, node.attrs, node.value)


def _relabels(live: Tree, saved: Tree, after: Tree, arrays: dict[str, str]) -> bool:
    """Whether a variable would be read at another label than before, or than it was saved with."""
    for name in (name for name, node in after.items() if not node.is_group):
        if (new := after.label_of(name)) is None:
            continue
        if name in arrays:
            if (then := saved.label_of(arrays[name])) and saved[then].value != after[new].value:
                return True
        elif (old := live.label_of(name)) and live[old].value != after[new].value:
            was, now = saved.get(name), live[name]
            is_same = was and (was.id == now.id or was.value == now.value)
            if old == new or not (is_same and saved.label_of(name) == arrays.get(new) == new):
                return True
    return False


def _may_relabel(
    live: Tree, saved: Tree, after: Tree, arrays: dict[str, str], asked: Request
) -> bool:
    """Whether a variable gets a label that was not saved, and is newer or was never its own."""
    for name, old in arrays.items():
        if not (label := after.label_of(name)) or saved.label_of(old) or old.endswith("/t"):
            continue
        homes, steps = [*above(old)], [*above(name)].index(parent(label))
        if all(home in saved for home in {*homes[steps : steps + 1], parent(label)} & {*homes}):
            continue
        indexes = (f"{home}/t" for home in homes)
        own = next((it for it in indexes if it in live and not live[it].is_group), None)
        if (name != old and label != own) or after[label].changed > asked.saved_at:
            return True
    return False
