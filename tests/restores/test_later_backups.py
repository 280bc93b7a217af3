"""A backup that shares the files of an earlier one."""

import json
import shutil
import tarfile
from pathlib import Path

import numpy as np
import pytest

from saltpan.housekeeping import back_up, restore_backup, restore_snapshot


def files(folder: Path) -> dict[str, Path]:
    arrays = json.loads((folder / "manifest.json").read_text())["arrays"]
    return {each["name"].removeprefix("d/"): folder / each["file"] for each in arrays}


def test_only_unchanged_and_sound_files_are_shared(stand_ins, pool, tmp_path):
    names = ["same", "labelled", "moved", "written", "longer", "cut", "remade", "rotten", "undone"]
    for number, name in enumerate(names):
        pool.create(f"d/{name}", 1000, "i8")[:] = np.arange(1000) + number
    pool.create("d/scalar", (), "f8")[...] = 2
    pool.create_snapshot("before", "d/undone")
    pool.open("d/undone")[0] = -1
    back_up(pool, "d", first := tmp_path / "first")

    pool.open("d/labelled").attrs["units"] = "K"
    pool.move("d/moved", "d/renamed")
    pool.open("d/written")[5] = -1
    with pool.open("d/longer").append(1):
        pass
    pool.open("d/cut").truncate(10)
    pool.delete("d/remade")
    pool.create("d/remade", 1000, "i8")
    restore_snapshot(pool, "before")
    with files(first)["rotten"].open("r+b") as rotten:
        rotten.seek(500)
        rotten.write(b"rot")
    stand_ins.command("backup", "d", second := tmp_path / "second", "--since", first)

    shared = {name for name, file in files(second).items() if file.stat().st_nlink == 2}
    assert shared == {"same", "labelled", "renamed", "scalar"}
    shutil.rmtree(first)
    restore_backup(pool, second, "d", to="back")
    for name in pool.list("d"):
        live, back = pool.open(name), pool.open(name.replace("d/", "back/", 1))
        np.testing.assert_array_equal(back[...], live[...], strict=True)
        assert dict(back.attrs) == dict(live.attrs)


@pytest.mark.parametrize("damage", ["type", "shape", "magic", "longer", "control"])
def test_a_file_that_is_damaged_outside_its_values_is_not_shared(pool, tmp_path, damage):
    """BAK9."""
    pool.create("d/v", 1000, "<f8")[:] = np.arange(1000)
    back_up(pool, "d", first := tmp_path / "first")
    sound = (file := files(first)["v"]).read_bytes()
    damaged = {
        "type": sound.replace(b"<f8", b">f8", 1),
        "shape": sound.replace(b"1000", b"  10", 1),
        "magic": b"\0" + sound[1:],
        "longer": sound + b"\0",
    }
    file.write_bytes(damaged.get(damage, sound))
    back_up(pool, "d", second := tmp_path / "second", since=first)
    assert files(second)["v"].read_bytes() == sound
    assert files(second)["v"].samefile(file) == (damage == "control")
    assert len([*second.iterdir()]) == 2


def test_a_backup_of_another_pool_is_not_shared(pool, start_pool, tmp_path):
    (other := start_pool(3).connect()).create("d/v", 3, "i8")[:] = 1
    back_up(other, "d", tmp_path / "first")
    with pytest.raises(ValueError, match="is of another pool"):
        back_up(pool, "d", tmp_path / "second", since=tmp_path / "first")


def test_an_older_releases_backup_is_not_called_another_pools(pool, tmp_path):
    with tarfile.open(Path(__file__).parent.parent / "formats/1b35f8d7-backups.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    earlier = min(tmp_path.rglob("manifest.json")).parent
    with pytest.raises(ValueError, match="is an older release's"):
        back_up(pool, "", tmp_path / "second", since=earlier)
