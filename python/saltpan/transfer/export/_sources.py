"""An export must not replace the files that its dataset rests on."""

import contextlib
from collections.abc import Collection

from saltpan._dataset import Dataset
from saltpan._s3 import Location, S3Path
from saltpan.array import Array
from saltpan.errors import NotFound, PermissionDenied
from saltpan.pool import Pool
from saltpan.transfer.in_place.staging import resting_bytes

_PATHS_AT_ONCE = 64


def check_unused(pool: Pool, name: str, chosen: Dataset, old: Collection[Location]) -> None:
    """Raises if the `old` files or stores give bytes of what is exported, or of the rest of it.

    The rest is all that the caller may read in the top group of `name`, at its newest version.
    """
    paths = sorted(str(it if isinstance(it, S3Path) else it.resolve()) for it in old)
    if not paths:
        return
    arrays = [each.data for each in chosen.variables]
    with contextlib.suppress(NotFound, PermissionDenied):
        listed = pool._tree(name.partition("/")[0], with_attrs=False).arrays
        arrays += [Array(pool, it) for it in listed if it.external_bytes]
    batches = [paths[at : at + _PATHS_AT_ONCE] for at in range(0, len(paths), _PATHS_AT_ONCE)]
    for array in arrays:
        with contextlib.suppress(NotFound, PermissionDenied):
            if array._describe().external_bytes and any(resting_bytes(array, *batches)):
                more = ", or another of the files," * (len(paths) > 1)
                raise FileExistsError(
                    f"{array.name!r} is read in place from {paths[0]!r}{more} and would be lost; "
                    f"pick another path, or first run `saltpan stage {name.partition('/')[0]} "
                    "--keep`"
                )
