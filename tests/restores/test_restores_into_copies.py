"""A variable that was saved alone gets no other labels in an older copy of its pool."""

import json
import shutil

import pytest

from saltpan.housekeeping import _manifest, back_up, restore_backup


def _forget_labels(backup):
    contents = json.loads((manifest := backup / "manifest.json").read_text())
    contents = {key: it for key, it in contents.items() if key not in ("checksum", "labels")}
    manifest.write_text(json.dumps(contents | {"checksum": _manifest._checksum(contents)}))


CASES = ["behind", "caught up", "caught up, older release", "caught up, older release, rewritten"]


@pytest.mark.parametrize("case", [*CASES, "control"])
def test_a_variable_is_not_restored_under_a_copys_labels(start_pool, public_dir, case):
    """TOL16."""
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
    if "older release" in case:
        _forget_labels(backup)
    while "caught up" in case and pool.snapshot("other").version <= saved_at["version"]:
        other[0] = 1
    if "rewritten" in case:
        pool.open("ocean/temp")[:] = [1, 2, 3]
    done = stand_ins.command("restore", "--backup", backup, "--overwrite", check=False)
    assert pool.open("ocean/temp")[:].tolist() == pool.open("ocean/lat")[:].tolist()
    assert (done.returncode == 0) == (case == "control")


@pytest.mark.filterwarnings("ignore:.*stayed as they were")
@pytest.mark.parametrize("since", ["written", "appended to", "deleted", "restored", "unchanged"])
def test_a_backup_with_no_checksums_of_labels_is_restored_only_outside_its_dataset(
    pool, tmp_path, since
):
    for name in ("ocean/lat", "ocean/temp"):
        pool.create(name, 3, dims=["lat"])[:] = [1, 2, 3]
    back_up(pool, "ocean/temp", tmp_path / "backup")
    if since == "written":
        pool.open("ocean/temp")[:] = 0
    elif since == "appended to":
        with pool.open("ocean/temp").append(1) as rows:
            rows[0] = 4
    elif since == "deleted":
        pool.delete("ocean/temp")
    elif since == "restored":
        restore_backup(pool, tmp_path / "backup", overwrite=True)
    shutil.copytree(tmp_path / "backup", older := tmp_path / "older")
    _forget_labels(older)
    with pytest.raises(ValueError, match=r"no checksum.*`--to`"):
        restore_backup(pool, older, overwrite=True)
    restore_backup(pool, older, "ocean/temp", to="trial/temp")
    restore_backup(pool, tmp_path / "backup", overwrite=True)
    assert pool.open("ocean/temp")[:].tolist() == pool.open("trial/temp")[:].tolist() == [1, 2, 3]


def test_a_vast_unwritten_coordinate_does_not_hold_a_backup_up(pool, tmp_path):
    pool.create("ocean/lat", 1 << 50, "u1", dims=["lat"], scratch=True)
    pool.create("ocean/temp", 3, dims=["lat"])[:] = 1
    assert back_up(pool, "", tmp_path / "backup") == ["ocean/temp"]
