"""An array that is filled under a hidden name has older versions, which no reader should see."""

import contextlib

import numpy as np
import xarray as xr

import saltpan
from saltpan import _staging, housekeeping
from saltpan._revision import Revision
from saltpan.array import Array, Pin
from saltpan.housekeeping import _from_snapshot
from saltpan.xarray import write_dataset


def test_a_batch_that_began_during_a_restore_does_not_read_the_unfilled_array(pool, monkeypatch):
    pool.create("a", 4)[:] = 1
    pool.create_snapshot("before")
    pool.open("a")[:] = 2
    copy, batches, reflink = pool.create("copy", 4), [], _from_snapshot._reflink
    copy[:] = 3

    with contextlib.suppress(saltpan.NotFound, saltpan.Refused), contextlib.ExitStack() as stack:

        def begin_a_batch_first(*args):
            batches.append(stack.enter_context(pool.batch()))
            reflink(*args)

        monkeypatch.setattr(_from_snapshot, "_reflink", begin_a_batch_first)
        housekeeping.restore_snapshot(pool, "before", "a")
        with pool.transaction(pool.open("a").read(), copy.write(), batch=batches[0]) as (old, new):
            new[:] = old

    assert len(batches) == 1
    # What "a" held before the restore, or after it; or the batch failed.
    assert np.unique(copy[:]).tolist() in ([1], [2], [3])


def test_a_batch_that_began_during_a_save_does_not_read_the_unfilled_array(pool, monkeypatch):
    write_dataset(xr.Dataset({"v": ("x", [1.0])}), "d", pool=pool)
    batches, seen, create = [], [], _staging.Stage.create

    with contextlib.suppress(saltpan.NotFound, saltpan.Refused), contextlib.ExitStack() as stack:

        def create_and_begin_a_batch(*args, **options):
            array = create(*args, **options)
            batches.append(stack.enter_context(pool.batch()))
            return array

        monkeypatch.setattr(_staging.Stage, "create", create_and_begin_a_batch)
        write_dataset(xr.Dataset({"v": ("x", [2.0])}), "d", mode="w", pool=pool)
        with pool.transaction(pool.open("d/v").read(), batch=batches[-1]) as (view,):
            seen = view.tolist()

    assert batches
    assert seen in ([], [1], [2])


def test_a_read_at_a_version_from_during_a_restore_does_not_see_the_unfilled_array(
    pool, monkeypatch
):
    """C and Rust programs can name the version. The batch only keeps it."""
    pool.create("a", 1)[:] = 1
    pool.create_snapshot("before")
    pool.open("a")[:] = 2
    versions, seen, reflink = [], [], _from_snapshot._reflink

    with contextlib.ExitStack() as stack:

        def keep_the_version_first(*args):
            versions.append(stack.enter_context(pool.batch()).version)
            reflink(*args)

        monkeypatch.setattr(_from_snapshot, "_reflink", keep_the_version_first)
        housekeeping.restore_snapshot(pool, "before", "a")
        then = Array(pool, pool._connection().open("a"), Pin(versions[0]))
        with contextlib.suppress(saltpan.NotFound, saltpan.Unavailable):
            seen = then[:].tolist()

    assert seen in ([], [1], [2])


def test_a_snapshot_stays_readable_after_its_array_has_had_a_hidden_name(pool):
    pool.create("a", 1)[:] = 1
    snapshot = pool.create_snapshot("before")
    with _staging.stage(pool, "a") as stage:
        for names in ({"a": stage.root}, {stage.root: "a"}):
            (revision := Revision(pool)).rename(names)
            revision.commit()
    assert snapshot["a"][:].tolist() == [1]
