"""The names that listings leave out (crates/saltpan-directory/src/commands/abandoned.rs)."""

from typing import Any

STAGING_PREFIX = ".staging"
"""Where datasets are built until they are complete. `Pool.list` leaves out what is there."""
RESUMABLE_PREFIX = f"{STAGING_PREFIX}/import-"
"""The directory keeps homes and receipts of such names for a day."""
KEYS_PREFIX = f"{STAGING_PREFIX}/keys-"
"""With a user's id and an array's or a group's, a name that is kept as long as that."""
KEPT_S = 23 * 3600
"""How long a resumable one is sure to be there. The rest is for clocks that differ."""


def marker(name: str, attrs: str = "{}") -> dict[str, Any]:
    """The spec of an empty array, which matters only in that it exists."""
    spec = {"name": name, "shape": [0], "dtype": "|u1", "item_bytes": 1, "scratch": False}
    return spec | {"attrs": attrs, "fill": []}
