"""A subgroup's export is not refused for a private array above it that it does not use."""

import pytest

from saltpan.transfer.export import export_dataset
from support import as_user


@pytest.mark.parametrize("mode", [0o600, 0o644], ids=["closed", "control"])
def test_what_is_left_out_need_not_be_readable(stand_ins, tmp_path, second_user, mode):
    pool = stand_ins.connect()
    pool.create("ocean/time", (3,), "f4", dims=("time",), mode=mode)
    pool.create("ocean/forecast/sst", (5,), "f4", dims=("time",), mode=0o644)
    with as_user(second_user):
        theirs = stand_ins.connect()
    exported = export_dataset(theirs, "ocean/forecast", tmp_path / "out.nc", jobs=1)
    assert exported == ["ocean/forecast/sst"]
