"""A variable that was saved alone gets no other labels in an older copy of its pool."""

import json
import shutil

import pytest


@pytest.mark.open_bug("TOL16", cases=["caught up"])
@pytest.mark.parametrize("case", ["behind", "caught up", "control"])
def test_a_variable_is_not_restored_under_a_copys_labels(start_pool, public_dir, case):
    stand_ins = start_pool(3)
    for name in ("ocean/lat", "ocean/temp"):
        stand_ins.connect().create(name, 3, dims=["lat"])[:] = [1, 2, 3]
    stand_ins.command("down")
    shutil.copytree(stand_ins.dir, public_dir / "copy")
    stand_ins.up()
    for name in ("ocean/lat", "ocean/temp") * 100:
        stand_ins.connect().open(name)[:] = [3, 2, 1]
    stand_ins.command("backup", "ocean/temp", backup := public_dir / "backup")
    stand_ins.command("down")
    if case != "control":
        shutil.rmtree(stand_ins.dir)
        shutil.move(public_dir / "copy", stand_ins.dir)
    stand_ins.up()
    pool = stand_ins.connect()
    other, saved_at = pool.create("other", 1), json.loads((backup / "manifest.json").read_text())
    while case == "caught up" and pool.snapshot("other").version <= saved_at["version"]:
        other[0] = 1
    done = stand_ins.command("restore", "--backup", backup, "--overwrite", check=False)
    assert pool.open("ocean/temp")[:].tolist() == pool.open("ocean/lat")[:].tolist()
    assert (done.returncode == 0) == (case == "control")
