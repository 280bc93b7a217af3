"""The coordinates that files have in one group, and a stored dataset in another. No I/O."""

from collections.abc import Sequence
from dataclasses import replace

from saltpan import _cf, _dataset
from saltpan._dataset import Dataset, Variable, resolve
from saltpan.array import Array
from saltpan.transfer._survey import Summary


class Inherited(Variable):
    """A stored coordinate of a group above its path. An import may not change it."""


def inherited(stored: Dataset, outer: Sequence[Array], files: Sequence[Summary]) -> list[Variable]:
    """The coordinates that the files' own would hide, each under the path that it has in the files.

    They are then compared like any stored variable. `outer` has those from above the dataset.
    """
    own = {each.path: each for each in stored.variables}
    above = (_dataset.from_nodes(each.name, [each], []).variables[0] for each in outer)
    known = {each.path: each for each in above} | own
    given = {path for forms in {id(it.forms): it.forms for it in files}.values() for path in forms}
    found = {}
    for user in stored.variables:
        for word in (*(user.dims or ()), *_cf.named(user.attrs)):
            ours, theirs = (resolve(word, user.group, paths) for paths in (known, given))
            if ours not in known or theirs not in given:
                continue
            if len(theirs) >= len(ours) and theirs not in own:
                found[theirs] = Inherited(**vars(replace(known[ours], path=theirs)))
            elif theirs != ours and user.path in given:
                raise ValueError(
                    f"the files label {user.path!r} by {theirs!r}, and the dataset by its own "
                    f"{ours!r}; give the files that variable too"
                )
    return [*found.values()]
