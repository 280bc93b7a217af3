"""Which attacks run when and where. Pure: a seed always gives the same episodes."""

import itertools
import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

MIB = 1 << 20
QUOTAS = {"none": None, "1MiB": MIB, "64MiB": 64 * MIB}


@dataclass(frozen=True)
class Attack:
    name: str
    node: int
    seed: int


@dataclass(frozen=True)
class Episode:
    """Attacks that run at the same time, all as the one hostile user."""

    number: int
    attacks: tuple[Attack, ...]
    seconds: float
    quota: str
    cleans_first: bool
    """Otherwise it starts with what the episodes before it left in the pool."""

    def __str__(self) -> str:
        attacks = ", ".join(f"{attack.name} on node {attack.node}" for attack in self.attacks)
        if len(self.attacks) > 3:
            attacks = f"{self.attacks[0].name} on every node"
        return f"episode {self.number}: {attacks}; quota {self.quota}; {self.seconds} s"


def episodes(seed: int, names: Sequence[str], nodes: int, quota: str | None) -> Iterator[Episode]:
    """Attacks are dealt from a shuffled deck, so that even a short run has most of them."""
    draws = random.Random(seed)
    deck = itertools.chain.from_iterable(draws.sample(names, len(names)) for _ in itertools.count())
    last_quota = None
    for number in itertools.count():
        if draws.random() < 0.2:
            name = next(deck)
            places = [(name, node) for node in range(nodes)]
        else:
            shared_node = draws.randrange(nodes)
            dealt = itertools.islice(deck, draws.choice([1, 2, 2, 3]))
            places = [(name, draws.choice([shared_node, draws.randrange(nodes)])) for name in dealt]
        attacks = tuple(Attack(name, node, draws.getrandbits(32)) for name, node in places)
        drawn_quota = draws.choice(["none", "none", "1MiB", "64MiB"])
        keeps = draws.random() < 0.75 and (quota or drawn_quota) == last_quota
        last_quota = quota or drawn_quota
        yield Episode(number, attacks, draws.choice([3, 3, 3, 4, 6, 12]), last_quota, not keeps)
