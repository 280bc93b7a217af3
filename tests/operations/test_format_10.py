"""What release 0.4 stored opens as it is. `formats/make_format_10.py` wrote it."""

import json
import os
from pathlib import Path

import pytest
import xarray as xr

from formats.contents import arrays_of
from formats.format_10 import RUN, records_of
from formats.releases import check_contents, old_pool, plain, unpack
from saltpan import NotRepeatable
from saltpan._inheritance import write_note
from saltpan._receipt_tables import Note
from saltpan._revision import Revision
from saltpan.housekeeping import restore_snapshot
from saltpan.xarray import write_dataset


def test_a_killed_pool_starts_whole_and_its_job_goes_on(monkeypatch) -> None:
    with old_pool("0.4-killed") as old:
        expected = json.loads((old.dir / "expected.json").read_text())
        old.up("--archive", f"cold=file://{old.dir}/cold")
        check_contents(old)
        records = records_of(old.connect(), lambda *words: old.command(*words).stdout)
        assert plain(records) == expected["records"]

        old.wait_for_health()
        old.kill(0, 1, wipe=True)
        check_contents(old, 4)
        if os.geteuid() == 0:  # The job is root's.
            old.up()
            monkeypatch.chdir(Path("/"))
            old.command(*RUN)
            assert old.connect().open("job/sums")[:].tolist() == [sum(range(9))] * 2
            logged = old.command("job", "cut", "--log").stdout
            assert logged.splitlines() == [f"step {number}" for number in range(10)]


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_before_finalize_a_rollback_frees_a_datasets_later_keys() -> None:
    """BRK3."""
    with old_pool("0.4-killed") as old:
        old.up("--archive", f"cold=file://{old.dir}/cold")
        pool, step = old.connect(), xr.Dataset({"v": ("t", [1])})
        write_dataset(step, "keyed", pool=pool)
        pool.create_snapshot("before-keys", "keyed")
        for _ in range(2):
            restore_snapshot(pool, "before-keys")
            write_dataset(step, "keyed", pool=pool, append_dim="t", key=1)
        assert pool.open("keyed/v").shape == (2,)


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_a_copy_of_one_variable_does_not_hide_the_keys_that_have_no_note() -> None:
    """FLT8: release 0.4 noted no scopes."""
    with old_pool("0.4-killed") as old:
        old.up("--archive", f"cold=file://{old.dir}/cold")
        pool, step = old.connect(), xr.Dataset({"a": ("t", [1]), "b": ("t", [1])})
        write_dataset(step, "keyed", pool=pool)
        write_dataset(step, "keyed", pool=pool, append_dim="t", key=1)
        revision = Revision(pool)
        for name in ("keyed/a", "keyed/b"):
            write_note(revision, pool.open(name)._describe(), Note())
        revision.commit()
        old.command("upgrade", "finalize")
        pool.clone("keyed/b", "keyed/c")
        with pytest.raises(NotRepeatable):
            write_dataset(step.assign(c=step.b), "keyed", pool=pool, append_dim="t", key=1)


@pytest.mark.open_bug("TRY13", raises=ValueError)
def test_a_key_from_before_finalize_outlives_a_cut_of_later_rows() -> None:
    with old_pool("0.4-killed") as old:
        old.up("--archive", f"cold=file://{old.dir}/cold")
        with (array := old.connect().create("keyed", 0, "i8")).append(1, key=1):
            pass
        old.command("upgrade", "finalize")
        with array.append(1):
            pass
        array.truncate(1)
        with pytest.raises(NotRepeatable), array.append(1, key=1):
            pass


def test_its_backup_is_restored_into_a_new_pool(start_pool, second_user, public_dir) -> None:
    unpack("0.4-killed", public_dir)
    expected = json.loads((public_dir / "expected.json").read_text())["contents"]["arrays"]
    stand_ins = start_pool(3)
    stand_ins.command("restore", "--backup", public_dir / "backup")
    pool = stand_ins.connect()
    assert plain(arrays_of(pool.open, pool.list())) == expected
