"""An export must not replace files that anything in the pool rests on."""

import os
import time
from collections.abc import Collection

from saltpan._advice import command
from saltpan._s3 import Location, S3Path
from saltpan.pool import Pool

# An old version that nothing keeps is collected well within this.
_COLLECTED_WITHIN_S, _POLL_S = 10.0, 0.25


def check_unused(pool: Pool, old: Collection[Location]) -> None:
    """Raises if any user's array, clone, snapshot or reader rests on the `old` files or stores."""
    paths = sorted(str(it if isinstance(it, S3Path) else it.resolve()) for it in old)
    # No table can name a path that is not UTF-8.
    paths = [it for it in paths if os.fsencode(it).decode(errors="replace") == it]
    deadline = time.monotonic() + _COLLECTED_WITHIN_S
    while found := pool._connection().find_dependent(paths):
        name, is_live = found
        source = repr(paths[0]) + ", or another of the files," * (len(paths) > 1)
        if is_live:
            group = name.rpartition("/")[0] or name
            raise FileExistsError(
                f"{name!r} is read in place from {source} or from files that were indexed with it, "
                f"and could be lost; pick another path, or first have its owner run "
                f"{command('saltpan stage', group, then='--keep')}"
            )
        if time.monotonic() > deadline:
            raise FileExistsError(
                f"a snapshot or a reader keeps an old version of {name!r}, which is read in place "
                f"from {source} and would be lost; pick another path, or first delete or close "
                "that. A node that is paused or cut off counts as a reader; see `saltpan status`"
            )
        time.sleep(_POLL_S)
