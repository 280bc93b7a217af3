"""An import in place that is killed, and run again."""

import os
import subprocess

import pytest

from archives.sources import assert_in_place, field, write_netcdf, write_steps
from saltpan.pool import STAGING_PREFIX
from saltpan.transfer import _joining, import_files
from standins import COMMAND

DIES_IN_ITS_SECOND_TASK = """
    from saltpan.transfer import _joining, import_files
    copy = _joining.Join._copy
    _joining.Join._copy = lambda *args: os.kill(os.getpid(), 9) if args[2] else copy(*args)
    import_files(pool, sys.argv[2:], "d", along="time", in_place=True, append=sys.argv[1] == "True")
"""


@pytest.fixture(params=[False, True], ids=["new", "append"])
def killed(request, stand_ins, pool, folder):
    """The files of three tasks, of which one is done; all the values; and whether it appends."""
    append = request.param
    paths = write_steps(folder, values := field(shape=(70 + append, 3, 5)), 1)
    if append:
        import_files(pool, [paths.pop(0)], "d", along="time", in_place=True)
    assert stand_ins.start(1, DIES_IN_ITS_SECOND_TASK, append, *paths).wait() == -9
    assert [len(pool.open(name)) for name in pool.list("d")] == [1, 1] * append
    return paths, values, append


def run_again(pool, monkeypatch, paths, append, beside=lambda: None):
    """Gives the first file of each task that this process did."""
    done, copy = [], _joining.Join._copy

    def noting(join, claim, first):
        done.append(first)
        beside()
        copy(join, claim, first)

    monkeypatch.setattr(_joining.Join, "_copy", noting)
    import_files(pool, paths, "d", along="time", in_place=True, append=append)
    return done


def test_it_indexes_only_what_is_left_and_others_can_help(stand_ins, pool, monkeypatch, killed):
    paths, values, append = killed
    helper = [COMMAND, "import", *paths, "d", "--along=time", "--in-place", "--helper"]
    helper += ["--append"] * append

    def help():
        subprocess.run(helper, env=stand_ins.env, check=True)

    assert run_again(pool, monkeypatch, paths, append, help) == [32]
    assert_in_place(pool.open("d/temp"), values)
    assert pool.list(STAGING_PREFIX) == []


def test_it_keeps_no_index_of_a_file_that_has_changed_since(pool, monkeypatch, killed):
    paths, values, append = killed
    before, at = paths[3].stat(), 3 + append
    values[at] = values[at, ::-1]
    write_netcdf(paths[3], values[at : at + 1], at, zlib=True)
    os.utime(paths[3], ns=(before.st_atime_ns, before.st_mtime_ns))
    assert run_again(pool, monkeypatch, paths, append) == [0, 32, 64]
    assert_in_place(pool.open("d/temp"), values)
