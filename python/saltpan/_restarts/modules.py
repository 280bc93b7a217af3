"""Which modules are the program's own, and which are libraries."""

import functools
import sys
import sysconfig
from typing import Any

_STANDARD_LIBRARY = f"{sysconfig.get_path('stdlib')}/"
own_packages = {"__main__"}
"""Those that have a loop of steps, even if they are installed."""


def is_own(module: str | None) -> bool:
    """Whether a module is the program's, and not a library's."""
    return str(module).partition(".")[0] in own_packages or _is_loose(module)


@functools.cache
def _is_loose(module: str) -> bool:
    file = namespace(module).get("__file__")
    if not isinstance(file, str) or module.partition(".")[0] == "saltpan":
        return False
    return file.endswith(".py") and not ("-packages/" in file or file.startswith(_STANDARD_LIBRARY))


def namespace(module: str) -> dict[str, Any]:
    """A module's globals, or none if it has not been imported."""
    try:
        # `vars` would make a lazy module load.
        return dict(object.__getattribute__(sys.modules[module], "__dict__"))
    except (KeyError, AttributeError):
        return {}


def own_modules() -> list[str]:
    """Those that have been imported."""
    return _find_own_modules(len(sys.modules), len(own_packages))


@functools.lru_cache(1)
def _find_own_modules(_imported: int, _packages: int) -> list[str]:
    return [name for name in list(sys.modules) if is_own(name) and name != "__mp_main__"]
