"""The token gives a colleague nothing from outside the served group that is closed to them."""

import json

import pytest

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


@pytest.mark.open_bug("SRV20")
def test_a_colleague_cannot_move_a_private_array_into_the_store(stand_ins, pool, second_user):
    for name in "ocean", "ocean/pub":
        pool.create_group(name, mode=0o777)
    pool.create("ocean/secret", 3, mode=0o600)
    pool.create("ocean/pub/sst", 3)
    with served(stand_ins, "ocean/pub") as server:
        stand_ins.run(0, "pool.rename({'ocean/secret': 'ocean/pub/secret'})", uid=second_user)
        assert root_of(server)[0] == {"sst"}
