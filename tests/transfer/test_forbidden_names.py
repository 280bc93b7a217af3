"""A name that netCDF forbids is refused or left out, and never spoils a whole file."""

import unicodedata
from pathlib import Path

import pytest

import saltpan
from standins import StandIns
from transfer.test_mount import mounted, tool


@pytest.mark.parametrize(
    "name",
    [unicodedata.normalize("NFD", "température"), "%cover", "température"],
    ids=["accent", "percent", "control"],
)
def test_a_classic_file_can_be_copied_whatever_its_attributes_are_called(
    stand_ins: StandIns, pool: saltpan.Pool, tmp_path: Path, name: str
) -> None:
    pool.create("run/sound", 3, "f4", dims=["x"])[:] = 1
    pool.create("run/other", 3, "f4", dims=["x"], attrs={name: "yes"})[:] = 2
    exported, copy = tmp_path / "run.nc", tmp_path / "copy.nc"
    export = stand_ins.command("export", "run", exported, "--format", "classic", check=False)
    with mounted(stand_ins, tmp_path / "mount") as mount:
        for file in [mount / "run.nc", *[exported] * (export.returncode == 0)]:
            tool("nccopy", file, copy)
            assert "sound = 1, 1, 1" in tool("ncdump", copy)
