"""What a user could store, they can save and restore."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import saltpan
from saltpan.housekeeping import back_up, restore_backup, restore_snapshot
from support import as_user


@pytest.mark.open_bug("BAK2")
@pytest.mark.parametrize(
    "region",
    [np.s_[:, :4], np.s_[3:, 9:, 7:11], np.s_[:, ::10], np.s_[:6]],
    ids=["strip", "columns", "steps", "control"],
)
def test_a_partly_written_array_comes_back_at_about_its_size(
    pool: saltpan.Pool, tmp_path: Path, region: Any
) -> None:
    array = pool.create("basin/temp", (50, 400, 400), "f4", fill_value=np.nan)
    array[region] = np.random.default_rng(0).random(array.shape, "f4")[region] + 1
    written_bytes = array.written_bytes
    back_up(pool, "basin", tmp_path / "saved")
    pool.delete("basin", recursive=True)
    restore_backup(pool, tmp_path / "saved")
    assert pool.open("basin/temp").written_bytes <= 4 * written_bytes


@pytest.mark.parametrize(
    ("dtype", "fill", "value"), [("f8", 0, -0.0), ("c16", 1, 1 + 1j), ("S3", b"ab", b"abc")]
)
def test_the_edges_of_a_field_come_back_to_the_bit(
    pool: saltpan.Pool, tmp_path: Path, dtype: str, fill: Any, value: Any
) -> None:
    array = pool.create("sponge", (2, 9, 300, 300), dtype, fill_value=fill, dims=[*"tzyx"])
    for edge in np.s_[..., :3, :], np.s_[..., -3:, :], np.s_[..., :3], np.s_[..., -3:]:
        array[edge] = value
    values = array[:].tobytes()
    back_up(pool, "sponge", tmp_path / "saved")
    restore_backup(pool, tmp_path / "saved", overwrite=True)
    assert pool.open("sponge")[:].tobytes() == values


@pytest.mark.parametrize("zeros", [np.s_[1::2], np.s_[28:]], ids=["alternate", "last"])
def test_a_table_with_columns_of_zeros_is_not_restored_in_strips(
    pool: saltpan.Pool, tmp_path: Path, zeros: slice
) -> None:
    """DSF1. Each later write of a row would cut every strip, and so fill the directory."""
    values = np.random.default_rng(0).random((100_000, 32), "f4") + 1
    values[:, zeros] = 0
    pool.create("table", values.shape, "f4")[:] = values
    back_up(pool, "table", tmp_path / "saved")
    pool.delete("table")
    restore_backup(pool, tmp_path / "saved")
    table = pool.open("table")
    assert table.written_bytes == values.nbytes
    table[1::100] = values[1::100] = 7
    assert np.array_equal(table[:], values)


@pytest.mark.open_bug("BAK3", raises=saltpan.NoSpace)
@pytest.mark.parametrize("case", ["backup", "control"])
def test_a_restore_that_adds_nothing_needs_no_quota(
    start_pool, second_user: int, public_dir: Path, case: str
) -> None:
    stand_ins = start_pool(3)
    stand_ins.command("quota", second_user, "20MiB")
    values = np.random.default_rng(0).random((1500, 1000))
    with as_user(second_user):
        pool = stand_ins.connect()
        pool.create("ocean/temp", values.shape)[:] = values
        if case == "backup":
            back_up(pool, "ocean", public_dir / "saved")
            pool.open("ocean/temp")[0] = -1
            restore_backup(pool, public_dir / "saved", overwrite=True)
        else:
            pool.create_snapshot("saved", "ocean")
            pool.open("ocean/temp")[0] = -1
            restore_snapshot(pool, "saved")
        assert np.array_equal(pool.open("ocean/temp")[:], values)


def _fill_the_directory(pool: saltpan.Pool, folder: str) -> None:
    def make(number: int) -> bool:
        try:
            pool.create(f"{folder}/m{number // 10}/v{number}", 4, "i4")[:] = number
        except saltpan.NoSpace:
            return False
        return True

    start = 0
    with ThreadPoolExecutor(16) as threads:
        while all([*threads.map(make, range(start, start + 200))]):
            start += 200


@pytest.mark.open_bug("BAK10", shows="often")
@pytest.mark.parametrize("users", [3, 1], ids=["three", "control"])
def test_users_at_their_limits_leave_room_for_the_operators_snapshot(
    start_pool, second_user: int, users: int
) -> None:
    stand_ins = start_pool(3)
    for uid in range(61001, 61001 + users):
        with as_user(uid):
            _fill_the_directory(stand_ins.connect(), f"u{uid}")
    stand_ins.command("snapshot", "create", "nightly", "/")
    assert stand_ins.connect().list_snapshots() == ["nightly"]


@pytest.mark.open_bug("OTL6")
def test_a_field_that_compresses_comes_back_in_about_its_flash(
    start_pool: Any, tmp_path: Path
) -> None:
    stand_ins, values = start_pool(8), np.zeros((1024, 4096))
    values[:, :400] = np.random.default_rng(0).random((1024, 400))
    (pool := stand_ins.connect()).create("field", values.shape)[:] = values
    written = stand_ins.total("flash_used_bytes")
    back_up(pool, "field", tmp_path / "saved")
    restore_backup(pool, tmp_path / "saved", to="back")
    assert stand_ins.total("flash_used_bytes") - written < 1.5 * written
