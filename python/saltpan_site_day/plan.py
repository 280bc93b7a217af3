"""Who the day's users are, how large their work is, and where it runs."""

import os
from collections.abc import Collection
from dataclasses import dataclass
from enum import StrEnum

GROUP = "site-day"
COMMAND = os.environ.get("SALTPAN_COMMAND", "saltpan")
FIRST_UID = 61000
PIECE_SIDE = 2048
"""The archive is a stack of squares with this side, each written in one transaction."""
PIECE_BYTES = 4 * PIECE_SIDE**2


class DayFailed(Exception):
    """The day cannot go on. The message says why."""


class Kind(StrEnum):
    """What a user does all day."""

    STENCIL = "stencil"
    KMEANS = "k-means"
    DENSITY = "density"
    IMPORT = "import"
    NOTEBOOK = "notebook"


TEAM_KINDS = (Kind.STENCIL, Kind.KMEANS, Kind.DENSITY)


def kind_of(user: int) -> Kind:
    """Three users of every ten run teams. One in all imports, and the others have notebooks."""
    if user % 10 < len(TEAM_KINDS):
        return TEAM_KINDS[user % 10]
    return Kind.IMPORT if user == len(TEAM_KINDS) else Kind.NOTEBOOK


def home(user: int) -> str:
    """The group that a user owns."""
    return f"{GROUP}/user-{user}"


@dataclass(frozen=True)
class Plan:
    """What stays the same all day."""

    id: str
    nodes: list[int]
    users: int
    side: int
    sweeps: int
    ranks: int
    job_nodes: int
    archive_pieces: int
    python: str
    own_uids: bool

    def users_of(self, kind: Kind) -> list[int]:
        """In order of popularity."""
        return [user for user in range(self.users) if kind_of(user) == kind]

    def allocation(self, user: int, in_service: Collection[int]) -> list[int]:
        """The nodes for a user's next job. The next in line replace those that are out."""
        first = sum(map(self._width, range(user))) % len(self.nodes)
        ring = self.nodes[first:] + self.nodes[:first]
        return [node for node in ring if node in in_service][: self._width(user)]

    def _width(self, user: int) -> int:
        return self.job_nodes if kind_of(user) in TEAM_KINDS else 1
