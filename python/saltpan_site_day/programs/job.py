"""What every program is given."""

import random
from collections.abc import Sequence
from dataclasses import dataclass

from saltpan.array import Array
from saltpan.pool import Pool
from saltpan.teams import Step, team
from saltpan_site_day.plan import Plan, home, kind_of


def zipf(rng: random.Random, choices: Sequence[int]) -> int:
    """The nth choice is taken in proportion to 1/n."""
    return rng.choices(choices, [1 / n for n in range(1, len(choices) + 1)])[0]


@dataclass(frozen=True)
class Job:
    """One of a user's jobs, which are numbered from 1."""

    pool: Pool
    plan: Plan
    user: int
    number: int

    def __str__(self) -> str:
        return f"{kind_of(self.user)} {self.number} of user {self.user}"

    def own(self, name: str) -> Array:
        """An array of this user's."""
        return self.pool.open(f"{home(self.user)}/{name}")

    def model(self, owner: int) -> tuple[Array, Array]:
        """A stencil's field, and its label: the job and the count of sweeps committed with it."""
        return self.pool.open(f"{home(owner)}/field"), self.pool.open(f"{home(owner)}/label")

    def sign_off(self, step: Step) -> None:
        """Record, with a team's last step, that this job has finished."""
        if team().rank == 0:
            with step.transaction(self.own("finished").write()) as (finished,):
                finished[:] = self.number
