"""The token gives a colleague nothing from outside the served group that is closed to them."""

import contextlib
import json

import pytest

from saltpan import Error, PermissionDenied
from saltpan.housekeeping import back_up, restore_backup, restore_snapshot
from saltpan.transfer import export_dataset
from security.users import ALICE, BOB, CAROL, OCEAN, acting, write_step
from serving.servers import get, served


def root_of(server):
    """The names of a store's arrays, and what it says that it lacks."""
    root = json.loads(get(f"{server.newest()}/zarr.json")[1])
    return {*root["consolidated_metadata"]["metadata"]}, root["attributes"].get("saltpan_left_out")


@pytest.mark.parametrize(
    ("group", "naming", "named", "is_shown"),
    [
        (0o700, 0o666, 0o600, False),
        (0o700, 0o666, 0o660, False),
        (0o700, 0o660, 0o600, False),
        (0o755, 0o666, 0o644, True),
        (0o750, 0o660, 0o640, True),
        (0o755, 0o664, 0o640, False),
        (0o700, 0o644, 0o600, True),
        (0o755, 0o644, 0o600, False),
    ],
)
@pytest.mark.parametrize("by", ["bounds", "climatology", "dimension"])
def test_what_others_can_name_is_served_only_if_they_may_read_it(
    stand_ins, pool, by, group, naming, named, is_shown
):
    """SRV1."""
    pool.create_group("ocean", mode=0o755)
    pool.create_group("ocean/pub", mode=group)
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
        assert "ocean/pub/secret (it is less open than its group" in root_of(server)[1]
        assert get(f"{server.newest()}/secret/c/0")[0] == 400
        pool.chmod("ocean/pub/secret", 0o644)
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


def test_private_arrays_are_served_in_a_private_group_or_by_their_own_names(stand_ins, pool):
    pool.create_group("ocean", mode=0o777)
    pool.create("ocean/moved", 3, mode=0o600)
    pool.create_group("ocean/own", mode=0o700)
    pool.create("ocean/own/made", 3, "u1", mode=0o600)[:] = 7
    with served(stand_ins, "ocean/moved") as server:
        assert root_of(server) == ({"moved"}, None)
    pool.rename({"ocean/moved": "ocean/own/moved"})
    with served(stand_ins, "ocean/own") as server:
        assert root_of(server) == ({"made", "moved"}, None)
        assert get(f"{server.url}/made/c/0") == (200, bytes([7, 7, 7]))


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
    """SVT3. A colleague has moved its private group to the name that is served."""
    pool.create_group("ocean", mode=0o777)
    pool.create_group("ocean/own", mode=0o700)
    pool.create("ocean/own/secret", 3, mode=0o600)
    stand_ins.run(0, "pool.move('ocean/own', 'ocean/pub')", uid=second_user)
    with served(stand_ins, "ocean/pub") as server:
        assert root_of(server)[0] == set()
        assert "`saltpan mv` ocean/pub away and back" in root_of(server)[1]
        stand_ins.command("mv", "ocean/pub", "ocean/own")
        stand_ins.command("mv", "ocean/own", "ocean/pub")
        assert root_of(server) == ({"secret"}, None)


@pytest.mark.parametrize("case", ["rollback", "backup", "cp", "replacement", "control"])
def test_a_rollback_serves_nothing_that_a_colleague_moved_in(
    stand_ins, pool, second_user, tmp_path, case
):
    """SVT4, OTL13, SIB4, K130. In each case the pool no longer knows who moved the array."""
    move_a_private_array_in(stand_ins, pool, second_user)
    pool.create_snapshot("monday", "ocean/pub")
    if case == "rollback":
        restore_snapshot(pool, "monday", "ocean/pub")
    elif case == "backup":
        back_up(pool, "ocean", tmp_path / "saved")
        restore_backup(pool, tmp_path / "saved", "ocean", overwrite=True)
    elif case == "cp":
        pool.clone("ocean/pub", "copy")
    elif case == "replacement":
        pool.delete("ocean/pub/secret")
        pool.create("ocean/pub/secret", 4, mode=0o600)
    with served(stand_ins, "copy" if case == "cp" else "ocean/pub") as server:
        assert root_of(server)[0] == {"sst"}


def test_a_served_array_is_not_followed_to_a_less_open_one(stand_ins, pool):
    """SIB4. A colleague may have moved in the array that it has replaced."""
    pool.create("ocean/sst", 3, mode=0o644)
    with served(stand_ins, "ocean/sst") as server:
        pool.delete("ocean/sst")
        pool.create("ocean/sst", 3, mode=0o600)
        status, body = get(server.latest)
        assert (status, b"something less open" in body) == (591, True)


def test_a_deletion_uncovers_no_private_coordinate(stand_ins, pool, second_user, tmp_path):
    """SHR2."""
    pool.create("survey/station", 3, dims=["station"], mode=0o600)
    pool.create_group("survey/public", mode=0o777)
    for name in "station", "temp":
        pool.create(f"survey/public/{name}", 3, dims=["station"], mode=0o644)
    with served(stand_ins, "survey/public") as server:
        stand_ins.run(0, "pool.delete('survey/public/station')", uid=second_user)
        assert root_of(server)[0] == {"temp"}
    with pytest.raises(PermissionDenied, match="refers to 'survey/station'"):
        export_dataset(pool, "survey/public", tmp_path / "out.nc")


@pytest.mark.parametrize("mode", [0o755, 0o700])
@pytest.mark.parametrize("change", ["overwritten", "deleted"])
def test_an_owners_purge_reaches_their_own_server(stand_ins, pool, change, mode):
    """SHR4."""
    pool.create_group("report", mode=mode)
    pool.create("report/table", 3, "u1", mode=mode & 0o666)[:] = 7
    with served(stand_ins, "report") as server:
        if change == "deleted":
            pool.delete("report/table")
        else:
            pool.open("report/table")[:] = 0
        assert get(f"{server.url}/table/c/0") == (200, bytes([7, 7, 7]))
        pool.purge("report/table")
        assert get(f"{server.url}/table/c/0")[0] == 592
        if change == "overwritten":
            assert get(f"{server.newest()}/table/c/0") == (200, bytes(3))


def test_an_owners_chmod_reaches_their_own_server(stand_ins, pool):
    pool.create_group("report", mode=0o755)
    pool.create("report/table", 3, "u1", mode=0o644)[:] = 7
    with served(stand_ins, "report") as server:
        pool.chmod("report/table", 0o600)
        assert get(f"{server.url}/table/c/0")[0] == 592


@pytest.mark.open_bug("PRV5")
@pytest.mark.parametrize("case", ["array", "group", "control"])
def test_a_server_stops_when_its_owner_closes_the_served_name(stand_ins, pool, case):
    pool.create_group("report", mode=0o755)
    (table := pool.create("report/table", 3, "u1", mode=0o644))[:] = 7
    with served(stand_ins, "report/table" if case == "array" else "report") as server:
        if get(f"{server.url}/table/c/0") != (200, bytes([7, 7, 7])):
            pytest.fail("it was not served at first")
        pool.chmod("report/table", 0o600)
        if case == "group":
            pool.chmod("report", 0o700)
        table[:] = 9
        url = server.newest() if get(server.latest)[0] == 200 else server.url
        assert get(f"{url}/table/c/0") != (200, bytes([9, 9, 9]))


@pytest.mark.open_bug("SHR4")
@pytest.mark.parametrize("name", ["height", "level"], ids=["renamed", "control"])
def test_a_purge_reaches_an_earlier_form_on_the_owners_server(stand_ins, pool, name):
    write_step(pool, "d")
    with served(stand_ins, "d") as server:
        write_step(pool, "d", 0, mode="w")
        pool.rename({"d/level": f"d/{name}"})
        with contextlib.suppress(Error):
            pool.purge(f"d/{name}")
            assert get(f"{server.url}/level/c/0/0")[0] == 592


@pytest.mark.open_bug("SVT4")
@pytest.mark.parametrize("case", ["rollback", "control"])
def test_a_new_server_refuses_a_private_array_that_was_moved_to_its_name(
    stand_ins, pool, second_user, case
):
    pool.create_group("ocean", mode=0o777)
    pool.create("ocean/secret", 3, mode=0o600)
    stand_ins.run(0, "pool.move('ocean/secret', 'ocean/sst')", uid=second_user)
    pool.create_snapshot("monday", "ocean")
    if case == "rollback":
        restore_snapshot(pool, "monday", "ocean/sst")
    refusal = ""
    try:
        with served(stand_ins, "ocean/sst"):
            pass
    except AssertionError as error:
        refusal = str(error)
    assert "moved it there" in refusal


@pytest.mark.open_bug("PRV6")
@pytest.mark.usefixtures("second_user")
def test_a_variable_that_a_team_member_has_added_is_served(stand_ins):
    with acting(stand_ins, ALICE) as alice:
        write_step(alice, "run")
        for name in ("run", "run/level"):
            alice.chown(name, group=OCEAN), alice.chmod(name, 0o770)
    with acting(stand_ins, BOB) as bob:
        bob.create("run/his", 3, mode=0o660).chown(group=OCEAN)
    with served(stand_ins, "run") as server:
        assert "his" in root_of(server)[0]


@pytest.mark.open_bug("PRV13")
@pytest.mark.usefixtures("second_user")
def test_a_former_member_cannot_get_the_teams_array_served(stand_ins, pool):
    pool.create_group("open", mode=0o777)
    pool.create("open/secret", 3, mode=0o640).chown(ALICE, OCEAN)
    pool.create("hers/v", 3, mode=0o640).chown(CAROL, OCEAN)
    pool.chown("hers", CAROL, OCEAN), pool.chmod("hers", 0o750)
    with served(stand_ins, "hers") as server:
        with acting(stand_ins, CAROL) as carol:
            carol.move("open/secret", "hers/secret")
        assert root_of(server)[0] == {"v"}
