"""The moves by which a hidden tree takes its place among the live names, in one revision.

What has no live namesake moves in whole. Into a live group the hidden children move one by one, so
that it keeps its id and nothing else in it is touched. If that would be too much for one log entry,
the group is *swapped*: what stays moves into the hidden group, which replaces the live one.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cache

from saltpan._access import Info
from saltpan._revision import Revision
from saltpan.housekeeping._records import Live, Saved, parent_of

# A move weighs the bytes of its name, and this much more.
_MOVE_WEIGHT = 256
_MERGED_WEIGHT = 1 << 20
"""Up to this no group is swapped. It is about 4,000 arrays."""
_COMMIT_WEIGHT = 20 << 20
"""Beyond this a revision is over the budget in crates/saltpan-directory/src/budget.rs."""
_REQUEST_BYTES = 16 << 20
"""`MAX_FRAME_BYTES` in crates/saltpan-proto/src/local.rs."""


def too_many() -> ValueError:
    """The error for a restore that no revision can hold."""
    return ValueError(
        "this restore has too many separate names for one commit, so nothing was changed; "
        "restore each dataset by its name"
    )


class Placement:
    """Where each of `wanted` goes. A name is an array in both it and `live`, or a group in both."""

    def __init__(
        self, wanted: Mapping[str, Saved], live: Live, may_swap: Callable[[str], bool]
    ) -> None:
        self._wanted, self._live, self._may_swap = wanted, live, may_swap
        self._children = _by_parent(wanted)
        self._live_children = _by_parent(live.nodes)
        self.added: list[str] = []
        """Arrays and trees that go last in their groups."""
        self.replaced: list[str] = []
        """Arrays and trees that take the place of their namesakes."""
        self.reordered: list[str] = []
        """Replaced arrays that leave their groups again, to be added in their saved order."""
        self.merged: list[str] = []
        """Live groups that keep their ids."""
        self.swapped: list[str] = []
        """Live groups, at any depth, whose hidden copies take their place."""
        self.carried: list[str] = []
        """Live arrays and trees that stay, and move into those."""
        homes = {each.id: name for name, each in wanted.items()}
        self._strays = {at for at, it in live.arrays.items() if homes.get(it.id, at) != at}
        """Live arrays that are themselves restored, under other names."""
        self._least_weight = cache(self._find_least_weight)
        tops = [it for home, names in self._children.items() if home not in wanted for it in names]
        moved = (it for it in wanted if parent_of(it) not in wanted or parent_of(it) in live.groups)
        self._is_vast = _weight(moved) > _MERGED_WEIGHT
        self._place(tops, is_reordered=False)
        swapped = {*self.swapped}
        in_swapped = (at for at in self._strays if at in wanted and parent_of(at) in swapped)
        self._replaced_strays = [at for at in self.replaced if at in self._strays]
        self._replaced_strays += sorted(in_swapped)
        names = [*self.added, *self.replaced, *self.reordered, *self.carried]
        names += self._replaced_strays
        if _weight(names) > _COMMIT_WEIGHT or 2 * len("".join(names)) > _REQUEST_BYTES:
            raise too_many()

    def add_to(self, revision: Revision, hidden: Callable[[str], str]) -> None:
        """Add the moves, and the conditions under which they replace only what was seen."""
        live = self._live
        for name in self.merged:
            revision.expect(live.groups[name].id, name)
        for name in self.replaced:
            if name in live.groups:
                revision.expect(live.groups[name].id, name, tree=live.version)
            else:
                revision.expect_access(live.arrays[name])
        # A purge takes what was deleted under its name, and this name was never theirs.
        aside = {at: hidden(f"{live.arrays[at].id:x}") for at in self._replaced_strays}
        revision.rename(aside)
        for name in aside.values():
            revision.delete(name)
        revision.rename({name: hidden(name) for name in self.carried})
        revision.rename({hidden(name): name for name in self.replaced}, replace=True)
        revision.rename({name: hidden(name) for name in self.reordered})
        revision.rename({hidden(name): name for name in self.added})

    def _place(self, names: Iterable[str], *, is_reordered: bool) -> None:
        for name in names:
            if name not in self._live.nodes:
                self.added.append(name)
            elif name in self._live.arrays:
                self.replaced.append(name)
                if is_reordered:
                    self.reordered.append(name)
                    self.added.append(name)
            elif self._is_swapped(name):
                self.replaced.append(name)
                self.swapped += self._shared_groups(name)
                self.carried += self._staying(name)
            else:
                self.merged.append(name)
                self._place(self._children.get(name, ()), is_reordered=self._is_reordered(name))

    def _is_reordered(self, group: str) -> bool:
        """Whether its restored arrays would be in another order if each kept its present place."""
        live = self._live
        saved = [it for it in self._children.get(group, ()) if it not in live.groups]
        now = [it for it in self._live_children.get(group, ()) if it in live.arrays]
        now = [it for it in now if it in self._wanted]
        return saved[: len(now)] != now or not self._strays.isdisjoint(now)

    def _is_swapped(self, group: str) -> bool:
        return (
            self._is_vast
            and all(map(self._may_swap, self._shared_groups(group)))
            and _weight([group, *self._staying(group)]) <= self._merged_weight(group)
        )

    def _merged_weight(self, group: str) -> int:
        return sum(map(self._least_weight, self._children.get(group, ())))

    def _find_least_weight(self, name: str) -> int:
        if name not in self._live.groups:
            return _weight([name])
        if self._is_swapped(name):
            return _weight([name, *self._staying(name)])
        return self._merged_weight(name)

    def _shared_groups(self, group: str) -> Iterator[str]:
        """It, and the live groups under it that are restored too."""
        yield group
        for child in self._children.get(group, ()):
            if child in self._live.groups:
                yield from self._shared_groups(child)

    def _staying(self, group: str) -> list[str]:
        children = (self._live_children.get(each, ()) for each in self._shared_groups(group))
        return [name for names in children for name in names if name not in self._wanted]


def _weight(names: Iterable[str]) -> int:
    return sum(_MOVE_WEIGHT + len(name.encode()) for name in names)


def _by_parent(nodes: Mapping[str, Saved] | Mapping[str, Info]) -> dict[str, list[str]]:
    """Each group's children, in their order."""
    children: dict[str, list[str]] = {}
    for name in sorted(nodes, key=lambda name: nodes[name].position):
        children.setdefault(parent_of(name), []).append(name)
    return children
