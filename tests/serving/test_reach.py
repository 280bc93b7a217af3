"""The token gives a colleague nothing from outside the served group that is closed to them."""

import json

import pytest

from saltpan.housekeeping import restore_snapshot
from security.users import ALICE, BOB, OCEAN, acting, write_step
from serving.servers import get, served


def root_of(server):
    """The names of a store's arrays, and what it says that it lacks."""
    root = json.loads(get(f"{server.newest()}/zarr.json")[1])
    return {*root["consolidated_metadata"]["metadata"]}, root["attributes"].get("saltpan_left_out")


@pytest.mark.parametrize(
    ("naming", "named", "is_shown"),
    [
        (0o666, 0o600, False),
        (0o666, 0o660, False),
        (0o660, 0o600, False),
        (0o666, 0o644, True),
        (0o660, 0o640, True),
        (0o644, 0o600, True),
    ],
)
@pytest.mark.parametrize("by", ["bounds", "climatology", "dimension"])
def test_what_others_can_name_is_served_only_if_they_may_read_it(
    stand_ins, pool, by, naming, named, is_shown
):
    """SRV1."""
    if by == "dimension":
        pool.create("ocean/secret", 3, dims=["secret"], mode=named)
        pool.create("ocean/pub/sst", 3, dims=["secret"], mode=naming)
    else:
        pool.create("ocean/secret", (3, 2), dims=["time", "nv"], mode=named)
        pool.create("ocean/time", 3, dims=["time"], attrs={by: "secret"}, mode=naming)
        pool.create("ocean/pub/sst", 3, dims=["time"], mode=0o644)
    with served(stand_ins, "ocean/pub") as server:
        names, left_out = root_of(server)
        assert ("secret" in names, "ocean/secret" not in (left_out or "")) == (is_shown, is_shown)
        assert (get(f"{server.url}/secret/zarr.json")[0] == 200) == is_shown


def test_a_colleagues_own_array_brings_in_no_private_coordinate(stand_ins, pool, second_user):
    """SRV1."""
    pool.create("ocean/secret", 3, dims=["secret"], mode=0o600)
    pool.create_group("ocean/pub", mode=0o777)
    with served(stand_ins, "ocean/pub") as server:
        code = "pool.create('ocean/pub/bait', 3, dims=['secret'], mode=0o644)"
        stand_ins.run(0, code, uid=second_user)
        assert root_of(server)[0] == {"bait"}


def test_a_colleague_cannot_move_a_private_array_into_the_store(stand_ins, pool, second_user):
    """SRV20."""
    for name in "ocean", "ocean/pub":
        pool.create_group(name, mode=0o777)
    pool.create("ocean/secret", 3, mode=0o600)
    pool.create("ocean/pub/sst", 3)
    with served(stand_ins, "ocean/pub") as server:
        stand_ins.run(0, "pool.rename({'ocean/secret': 'ocean/pub/secret'})", uid=second_user)
        assert root_of(server)[0] == {"sst"}
        assert f"ocean/pub/secret (user {second_user} moved it there" in root_of(server)[1]
        assert get(f"{server.newest()}/secret/c/0")[0] == 400
        pool.rename({"ocean/pub/secret": "ocean/pub/secret"})
        assert root_of(server) == ({"sst", "secret"}, None)


MOVES = {
    "a group into it": ("ocean/pub", [{"ocean/own": "ocean/pub/own"}]),
    "a group in its place": ("ocean/pub", [{"ocean/pub": "ocean/x", "ocean/own": "ocean/pub"}]),
    "a group above it": ("ocean/pub/in", [{"ocean/pub": "ocean/x"}, {"ocean/own": "ocean/pub"}]),
    "through a group of their own": (
        "ocean/pub",
        [{"ocean/own/in/v": "ocean/new/v"}, {"ocean/new": "ocean/pub/new"}],
    ),
}


@pytest.mark.parametrize("mode", [0o600, 0o640, 0o644])
@pytest.mark.parametrize("move", MOVES)
def test_what_a_colleague_moves_is_served_only_if_they_may_read_it(
    stand_ins, pool, second_user, move, mode
):
    """SRV20."""
    for name in "ocean", "ocean/pub", "ocean/pub/in", "ocean/own", "ocean/own/in":
        pool.create_group(name, mode=0o777)
    pool.create("ocean/pub/in/v", 3, mode=0o644)
    pool.create("ocean/own/in/v", 3, mode=mode, attrs={"secret": 1})
    name, renames = MOVES[move]
    with served(stand_ins, name) as server:
        stand_ins.run(0, f"[*map(pool.rename, {renames})]", uid=second_user)
        with served(stand_ins, name) as later:
            for each in server, later:
                assert (b'"secret"' in get(f"{each.newest()}/zarr.json")[1]) == (mode == 0o644)


def test_a_private_array_that_a_colleague_puts_in_a_served_ones_place_is_refused(
    stand_ins, pool, second_user
):
    """SRV20."""
    pool.create_group("ocean", mode=0o777)
    pool.create("ocean/sst", 3)
    pool.create("ocean/secret", 3, mode=0o600)
    with served(stand_ins, "ocean/sst") as server:
        code = "pool.rename({'ocean/sst': 'ocean/x', 'ocean/secret': 'ocean/sst'})"
        stand_ins.run(0, code, uid=second_user)
        status, body = get(server.latest)
        assert (status, b"moved it there" in body) == (592, True)


def test_private_arrays_that_their_owner_has_placed_are_served(stand_ins, pool, second_user):
    pool.create_group("ocean", mode=0o777)
    pool.create("ocean/moved", 3, mode=0o600)
    code = "pool.create_group('ocean/new', mode=0o777); pool.rename({'ocean/new': 'ocean/pub'})"
    stand_ins.run(0, code, uid=second_user)
    pool.create("ocean/pub/made", 3, mode=0o600)
    pool.rename({"ocean/moved": "ocean/pub/moved"})
    with served(stand_ins, "ocean/pub") as server:
        assert root_of(server) == ({"made", "moved"}, None)


def test_an_array_that_a_colleague_moves_in_brings_no_private_coordinate(
    stand_ins, pool, second_user
):
    """SRV20."""
    for name in "ocean", "ocean/pub":
        pool.create_group(name, mode=0o777)
    pool.create("ocean/secret", 3, dims=["secret"], mode=0o600)
    pool.create("ocean/bait", 3, dims=["secret"], mode=0o644)
    with served(stand_ins, "ocean/pub") as server:
        stand_ins.run(0, "pool.rename({'ocean/bait': 'ocean/pub/bait'})", uid=second_user)
        assert root_of(server)[0] == {"bait"}


@pytest.mark.parametrize("name", ["ocean", "ocean/sst"])
def test_a_name_that_a_stranger_has_taken_is_not_followed(stand_ins, pool, second_user, name):
    """FEA7."""
    pool.create("ocean/sst", 3, mode=0o644)
    with served(stand_ins, name) as server:
        pool.rename({"ocean": "old"})
        stand_ins.run(0, "pool.create('ocean/sst', 3, mode=0o644)[:] = 666", uid=second_user)
        for _ in range(2):
            status, body = get(server.latest)
            assert (status, f"is now user {second_user}'s".encode() in body) == (591, True)
        pool.delete("ocean", recursive=True)
        pool.create("ocean/sst", 3, "u1")[:] = 7
        assert get(f"{server.newest()}/sst/c/0") == (200, bytes([7, 7, 7]))


@pytest.mark.parametrize("name", ["ocean", "ocean/sst"])
def test_the_owners_group_that_a_stranger_moves_to_the_name_is_not_followed(
    stand_ins, pool, second_user, name
):
    """SVT7."""
    pool.create("ocean/sst", 3, mode=0o644)
    for group in "drop", "drop/in":
        pool.create_group(group, mode=0o777)
    pool.create("drop/in/sst", 3, mode=0o666)
    with served(stand_ins, name) as server:
        pool.move("ocean", "old")
        code = "pool.open('drop/in/sst')[:] = 666; pool.move('drop/in', 'ocean')"
        stand_ins.run(0, code, uid=second_user)
        status, body = get(server.latest)
        assert (status, f"user {second_user} has moved there".encode() in body) == (591, True)


@pytest.mark.usefixtures("second_user")
def test_an_array_that_a_colleagues_append_replaces_is_followed(stand_ins):
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "d")
    stand_ins.command("chown", "-R", f":{OCEAN}", "d")
    stand_ins.command("chmod", "-R", 770, "d")
    with served(stand_ins, "d/level") as server:
        with acting(stand_ins, BOB) as bob:
            write_step(bob, "d", append_dim="time")
        assert json.loads(get(f"{server.newest()}/level/zarr.json")[1])["shape"] == [3, 2]


def move_a_private_array_in(stand_ins, pool, mover):
    for name in "ocean", "ocean/pub":
        pool.create_group(name, mode=0o777)
    pool.create("ocean/secret", 3, mode=0o600)
    pool.create("ocean/pub/sst", 3)
    stand_ins.run(0, "pool.move('ocean/secret', 'ocean/pub/secret')", uid=mover)


def test_an_array_that_its_owner_moves_away_and_back_is_served(stand_ins, pool, second_user):
    """SVT3."""
    move_a_private_array_in(stand_ins, pool, second_user)
    with served(stand_ins, "ocean/pub") as server:
        assert "`saltpan mv` it away and back" in root_of(server)[1]
        stand_ins.command("mv", "ocean/pub/secret", "ocean/secret")
        stand_ins.command("mv", "ocean/secret", "ocean/pub/secret")
        assert root_of(server) == ({"sst", "secret"}, None)


@pytest.mark.open_bug("SVT4")
@pytest.mark.parametrize("case", ["rollback", "control"])
def test_a_rollback_serves_nothing_that_a_colleague_moved_in(stand_ins, pool, second_user, case):
    move_a_private_array_in(stand_ins, pool, second_user)
    pool.create_snapshot("monday", "ocean/pub")
    if case == "rollback":
        restore_snapshot(pool, "monday", "ocean/pub")
    with served(stand_ins, "ocean/pub") as server:
        assert root_of(server)[0] == {"sst"}
