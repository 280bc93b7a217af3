"""What the conductor and the workers tell each other, which is kept in the pool."""

import json
from dataclasses import asdict, dataclass, field
from enum import IntEnum

from saltpan.errors import NotFound
from saltpan.pool import Pool
from saltpan_site_day import archive
from saltpan_site_day.plan import FIRST_UID, GROUP, PIECE_SIDE, Kind, Plan, home, kind_of


class Phase(IntEnum):
    """The parts of the day, in order."""

    STORE = 1
    WORK = 2
    FINISH = 3
    CHECK = 4


@dataclass(frozen=True)
class Orders:
    """What the workers are to do now.

    Attributes:
        phase: The part of the day.
        nodes: Those that share the work on the archive.
        users: Those who are at work.
        last_job: The number of the job after which each of them stops, if any.
    """

    phase: int
    nodes: list[int] = field(default_factory=list)
    users: list[int] = field(default_factory=list)
    last_job: int | None = None


class Board:
    """The day's group in the pool."""

    def __init__(self, pool: Pool) -> None:
        self.pool = pool

    def exists(self) -> bool:
        """Whether the pool has a group of the day's name."""
        try:
            self.pool.open_group(GROUP)
        except NotFound:
            return False
        return True

    def create(self, plan: Plan) -> None:
        """Make the group, with a home for each user."""
        pool = self.pool
        pool.create_group(GROUP, mode=0o755)
        pool.create(archive.NAME, (plan.archive_pieces, PIECE_SIDE, PIECE_SIDE), "u4")
        pool.create(f"{GROUP}/done", max(plan.nodes) + 1, "u1")
        pool.create(f"{GROUP}/failed", 1, "u1")
        for user in range(plan.users):
            group = pool.create_group(home(user), mode=0o755)
            arrays = [pool.create(f"{home(user)}/finished", 1, "i8", mode=0o644)]
            if kind_of(user) == Kind.STENCIL:
                shape = plan.side, plan.side
                arrays.append(pool.create(f"{home(user)}/field", shape, "u4", mode=0o644))
                arrays.append(pool.create(f"{home(user)}/label", 2, "i8", mode=0o644))
            if plan.own_uids:
                group.chown(FIRST_UID + user)
                for array in arrays:
                    array.chown(FIRST_UID + user)

    def post(self, plan: Plan, orders: Orders) -> None:
        """Replace the orders."""
        self.pool.open_group(GROUP).attrs["day"] = json.dumps([asdict(plan), asdict(orders)])

    def read(self) -> tuple[Plan, Orders] | None:
        """The newest orders, unless no day has begun."""
        if not self.exists() or not (text := self.pool.open_group(GROUP).attrs.get("day")):
            return None
        plan, orders = json.loads(text)
        return Plan(**plan), Orders(**orders)

    def finished(self, user: int) -> int:
        """The number of a user's last job that has finished, or 0."""
        return int(self.pool.open(f"{home(user)}/finished")[0])

    def done(self) -> list[int]:
        """For each node, the last phase that its worker has completed, or 0."""
        return list(map(int, self.pool.open(f"{GROUP}/done")[:]))

    def set_done(self, node: int, phase: int) -> None:
        """A node's worker has completed this phase."""
        self.pool.open(f"{GROUP}/done")[node] = phase

    def has_failed(self) -> bool:
        """Whether any worker has seen a failure."""
        return bool(self.pool.open(f"{GROUP}/failed")[0])

    def set_failed(self) -> None:
        """Keep the conductor from waiting for work that has failed."""
        self.pool.open(f"{GROUP}/failed")[0] = 1
