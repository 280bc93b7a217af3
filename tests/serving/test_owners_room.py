"""Readers choose how many versions a server keeps, and must not spend its user's room."""

import numpy as np

from security.users import ALICE, acting
from serving.servers import get, served
from standins import wait_until


def test_a_reader_who_polls_latest_does_not_stop_the_owners_writes(start_pool, second_user):
    """SHR5."""
    stand_ins, rng, statuses = start_pool(3), np.random.default_rng(0), []
    stand_ins.command("quota", ALICE, "48MiB")
    with acting(stand_ins, ALICE) as alice:
        (field := alice.create("run/field", 1 << 20, "f8"))[:] = rng.random(1 << 20)

    def kept_bytes():
        return stand_ins.status()["users"][str(ALICE)]["old_version_bytes"]

    with served(stand_ins, "run", user=ALICE) as server:
        for _ in range(20):
            with acting(stand_ins, ALICE):
                field[:] = rng.random(1 << 20)
            least = statuses.count(200) << 23
            wait_until(lambda least=least: kept_bytes() >= least, "the old versions to be counted")
            statuses.append(get(server.latest)[0])
    assert {*statuses} == {200, 503}
