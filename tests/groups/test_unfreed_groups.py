"""A large group is freed over many entries. What takes its names gets nothing of it (OPR3)."""

import os

import pytest

import saltpan
from saltpan._revision import Revision
from standins import StandIns, noise, wait_until

ARRAYS, LAST = 20_000, "latest/9999"  # Names are freed in their sorted order.


def _fill(pool: saltpan.Pool, group: str) -> None:
    model = pool.create(f"{group}/0", 1, "u1", mode=0o644)._describe()
    keys = ("shape", "dtype", "item_bytes", "scratch", "attrs", "dims", "storage")
    spec = {key: getattr(model, key) for key in keys} | {"fill": [*model.fill]}
    for first in range(1, ARRAYS, 2000):
        revision = Revision(pool)
        for number in range(first, min(first + 2000, ARRAYS)):
            revision.edit("CreateArray", spec=spec | {"name": f"{group}/{number}"}, mode=0o644)
        revision.commit()


def _is_closed(stand_ins: StandIns, uid: int) -> bool:
    """Whether that user is refused the last array in the snapshot."""
    code = f"""
        try:
            print(pool.open_snapshot("paper")[{LAST!r}][0])
        except (saltpan.PermissionDenied, saltpan.NotFound):
            print("closed")
    """
    return "closed" in stand_ins.run(0, code, uid=uid)


@pytest.mark.parametrize("case", ["moved", "made", "replaced and moved on"])
def test_an_array_gives_no_right_over_the_one_whose_name_it_took(start_pool, second_user, case):
    stand_ins = start_pool(1, memory="1GiB")
    pool = stand_ins.connect()
    _fill(pool, "latest")
    pool.create("next/9999", 1, mode=0o644)
    pool.create_snapshot("paper", "latest")
    if case == "replaced and moved on":
        revision = Revision(pool)
        revision.rename({"next": "latest"}, replace=True)
        revision.commit()
    else:
        pool.delete("latest", recursive=True)
    if case == "made":
        pool.create(LAST, 1)
    elif case == "moved":
        pool.move("next", "latest")
    else:
        pool.move("latest", "later")
    wait_until(lambda: stand_ins.status()["arrays"] < 10, "the old arrays to be freed")
    pool.chown("later/9999" if case == "replaced and moved on" else LAST, second_user)
    assert _is_closed(stand_ins, second_user)
    assert pool.open_snapshot("paper")[LAST][0] == 0


def test_a_secret_that_is_overwritten_just_after_a_replacement_stays_closed(
    start_pool, second_user
):
    """LDR1."""
    stand_ins = start_pool(1, memory="1GiB")
    pool = stand_ins.connect()
    _fill(pool, "latest")
    pool.create("next/9999", 1, mode=0o644)
    pool.create_snapshot("paper", "latest")
    revision = Revision(pool)
    revision.rename({"next": "latest"}, replace=True)
    revision.commit()
    pool.chmod(LAST, 0o600)
    pool.open(LAST)[:] = 1
    pool.chmod(LAST, 0o644)
    wait_until(lambda: stand_ins.status()["arrays"] < 10, "the old arrays to be freed")
    assert _is_closed(stand_ins, second_user)


@pytest.mark.open_bug("OPS26", raises=saltpan.NoSpace, shows="often")
def test_the_quota_of_a_large_group_is_free_once_it_is_deleted(start_pool):
    stand_ins = start_pool(1, memory="1GiB")
    pool, values = stand_ins.connect(), noise(0, 4 << 20)
    _fill(pool, "latest")
    pool.create("latest/z", len(values), "u1")[:] = values
    other = pool.create("other", len(values), "u1")
    stand_ins.command("quota", os.geteuid(), "6MiB")
    pool.delete("latest", recursive=True)
    other[:] = values
