"""Whether the code between two loops may use the contents of the state, by any name.

A restart gives the state its last committed contents at once, so they are too new until the job
resumes. That does no harm to code which only hands them on to the function that has the next loop.
"""

import functools
import types
from collections.abc import Collection, Iterator
from typing import Any

from saltpan._restarts.fingerprint import UNKNOWN, Fingerprints
from saltpan._restarts.flow import flow_of, outer_names
from saltpan._restarts.modules import is_own
from saltpan._team_state import attributes

Use = tuple[str, str, str | None]
"""A variable's scope and name, and the one attribute that is taken from it, if that is all."""


class Reach:
    """Which variables lead to the state at one moment: through their parts, or their code."""

    def __init__(
        self, variables: Iterator[tuple[tuple[str, ...], Any]], in_state: Collection[int]
    ) -> None:
        self._leads: dict[Use, bool] = {}
        prints = Fingerprints(is_own, in_state, skips_elements=True)
        for (scope, name), value in variables:
            self._leads[scope, name, None] = _leads_to_state(value, prints)
            if self._leads[scope, name, None] and id(value) not in in_state:
                for part, held in (attributes(value) or {}).items():
                    self._leads[scope, name, part] = _leads_to_state(held, prints)

    def leads_to_state(self, use: Use) -> bool:
        """Whether code that reads this may get at the state's contents."""
        return self._leads.get(use, self._leads.get((*use[:2], None), False))


def _leads_to_state(start: Any, prints: Fingerprints) -> bool:
    waiting, seen = [start], dict[int, Any]()
    while waiting:
        digest, shared = prints.of(waiting.pop())
        if shared or digest == UNKNOWN:
            return True
        for value in prints.visited():
            if id(value) not in seen:
                seen[id(value)] = value
                waiting += _used_by(value)
    return False


def _used_by(value: Any) -> list[Any]:
    """What the program's own code in an object may use, beyond what its digest covers."""
    if isinstance(value, types.FunctionType) and is_own(value.__globals__.get("__name__")):
        return _globals_of(value.__code__, value.__globals__)
    if isinstance(value, types.GeneratorType) and value.gi_frame:
        return _globals_of(value.gi_code, value.gi_frame.f_globals)
    if isinstance(value, property):
        return [value.fget, value.fset]
    if isinstance(value, functools.cached_property):
        return [value.func]
    if isinstance(value, type) and is_own(value.__module__):
        return [it for it in vars(value).values() if isinstance(it, types.FunctionType)]
    if isinstance(value, types.ModuleType) and is_own(value.__name__):
        return [it for name, it in vars(value).items() if not name.startswith("__")]
    return list(vars(value).values()) if type(value).__module__ == "saltpan.teams" else []


def _globals_of(code: types.CodeType, space: dict[str, Any]) -> list[Any]:
    names = space if flow_of(code).looks_names_up else outer_names(code)
    return [space[name] for name in names if name in space and not name.startswith("__")]
