"""Names, attributes, permissions and snapshots."""

import contextlib
import os
import pickle
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import saltpan


def test_create_open_list_rename_delete(stand_ins, pool):
    temp = pool.create("ocean/temp", shape=(2, 3), dtype="f4")
    pool.create("oceanic", (), "i1", scratch=True)
    other = stand_ins.connect(2)
    assert other.list() == ["ocean/temp", "oceanic"]
    assert other.list("ocean") == other.list("ocean/") == ["ocean/temp"]
    assert repr(other.open("ocean/temp")) == "<saltpan.Array 'ocean/temp' (2, 3) float32, 24 B>"
    assert other.open("oceanic").scratch
    with pytest.raises(saltpan.AlreadyExists):
        other.create("ocean/temp", 1)
    other.rename({"oceanic": "flag"})
    other.delete("ocean/temp")
    assert pool.list() == ["flag"]
    for gone in (pool.open, pool.delete):
        with pytest.raises(saltpan.NotFound):
            gone("ocean/temp")

    pool.create("ocean/temp", (2, 3), "f4")
    with pytest.raises(saltpan.NotFound):
        temp[0] = 1  # The old handle never reaches the new array.


def test_attributes_are_saved_with_their_types(stand_ins, pool):
    array = pool.create("a", 1, attrs={"units": "°C", "old": 1})
    array.attrs["fill"] = np.float32(-1e10)
    array.attrs.update(
        range=np.array([1, 2], "i2"), limit=float("inf"), raw=b"\xff", tree={"a": []}
    )
    del array.attrs["old"]
    with pytest.raises(TypeError):
        array.attrs["bad"] = object()

    attrs = stand_ins.connect(1).open("a").attrs.copy()
    assert_array_equal(attrs.pop("range"), np.array([1, 2], "i2"), strict=True)
    assert type(attrs["fill"]) is np.float32
    assert attrs == {
        "units": "°C",
        "fill": -1e10,
        "limit": np.inf,
        "raw": b"\xff",
        "tree": {"a": []},
    }
    array.attrs = {"only": None}
    assert array.attrs == {"only": None}


def test_create_gives_no_array_that_has_replaced_its_own(stand_ins, pool):
    """XR48. The other process's rename often lands just behind the creation."""

    def replace():
        while not done.is_set():
            with contextlib.suppress(saltpan.AlreadyExists):
                other.create("theirs", 1, attrs={"by": "other"})
            with contextlib.suppress(saltpan.NotFound):
                other.rename({"theirs": "a"}, replacing=["a"])

    other, done, makers = stand_ins.connect(1), threading.Event(), set()
    with ThreadPoolExecutor(1) as thread, contextlib.ExitStack() as stack:
        stack.callback((replacing := thread.submit(replace)).result)
        stack.callback(done.set)
        for _ in range(150):
            assert not replacing.done()
            with contextlib.suppress(saltpan.NotFound):
                makers.add(pool.create("a", 1, attrs={"by": "us"}).attrs["by"])
            pool.delete("a")
    assert makers <= {"us"}


def test_setdefault_and_pop_go_by_the_newest_attributes(pool):
    """XR47."""
    array = pool.create("a", 1)
    attrs = array.attrs
    array.attrs["owner"] = "first"
    assert attrs.setdefault("owner", "second") == array.attrs["owner"] == "first"
    assert attrs.setdefault("count", 1) == array.attrs["count"] == 1
    array.attrs["count"] = 2
    assert attrs.pop("count") == 2
    del array.attrs["owner"]
    with pytest.raises(KeyError):
        attrs.pop("owner")
    assert attrs.pop("owner", None) is None
    assert attrs.pop("never", 3) == 3
    assert not array.attrs


def test_attributes_set_at_once_from_several_nodes_are_all_kept(stand_ins, pool):
    array = pool.create("a", 1)
    code = "a = pool.open('a'); input()\nfor n in range(15): a.attrs[f'{pool.node}.{n}'] = n"
    programs = [stand_ins.start(node, code) for node in range(3)]
    for program in programs:
        program.tell()
    for program in programs:
        program.finish()
    assert len(array.attrs) == 45


def test_a_second_user_is_held_to_the_mode(stand_ins, pool, second_user):
    for name, mode in {"private": 0o600, "public": 0o644, "open": 0o666}.items():
        pool.create(name, 4, "u1", mode=mode)[:] = 7
    pool.create("team", 4, "u1", mode=0o660).chown(group=second_user)
    attempts = """
        def can(action):
            try:
                exec(action)
            except saltpan.PermissionDenied:
                return "-"
            return "y"
        for name in sys.argv[1:]:
            a = pool.open(name)
            print(*map(can, [
                "a[:]", "a[0] = 1", "with a.append(1): pass", "a.attrs['x'] = 1",
                "a.chmod(0o777)", "a.chown(os.getuid())",
                "pool.rename({name: 'mine'})", "pool.delete(name)",
            ]), sep="")
    """
    printed = stand_ins.run(1, attempts, "private", "public", "open", "team", uid=second_user)
    assert printed.split() == ["--------", "y-------", "yyyy----", "yyyy----"]
    assert pool.open("public")[:].tolist() == [7] * 4

    pool.open("private").chmod(0o604)
    assert stand_ins.run(1, attempts, "private", uid=second_user) == "y-------"
    stand_ins.run(2, "os.umask(0o077); pool.create('theirs', 1)", uid=second_user)
    assert (pool.open("theirs").owner, pool.open("theirs").mode) == (second_user, 0o600)


def test_a_named_snapshot_outlasts_writes_and_deletion(stand_ins, pool):
    u, log = pool.create("run/u", 5, "i4"), pool.create("run/log", 0, "i4")
    u[:] = 1
    pool.create_snapshot("paper", "run")
    u[:] = 2
    with log.append(3):
        pass
    pool.delete("run/u")
    time.sleep(3)  # Long enough for anything unpinned to be collected.

    snapshot = stand_ins.connect(1).open_snapshot("paper")
    assert pool.list_snapshots() == ["paper"]
    assert list(snapshot) == ["run/log", "run/u"]
    assert snapshot["run/u"][:].tolist() == [1] * 5
    assert snapshot["run/log"].shape == snapshot["run/log"][:].shape == (0,)
    with pytest.raises(ValueError, match="never changes"):
        snapshot["run/u"][0] = 3
    with pytest.raises(saltpan.NotFound):
        snapshot["run/v"]
    pool.delete_snapshot("paper")
    with pytest.raises(saltpan.NotFound):
        pool.open_snapshot("paper")


def test_pickles_attach_to_the_node_of_whoever_loads_them(stand_ins, pool):
    array = pool.create("a", 2, "i4")
    array[:] = 1
    with pool.snapshot() as snapshot:
        array[:] = 2
        time.sleep(3)
        code = """
            import pickle
            del pool
            live, fixed = pickle.loads(bytes.fromhex(sys.argv[1]))
            print(live.pool.node, live[0], fixed["a"][0])
        """
        assert stand_ins.run(2, code, pickle.dumps((array, snapshot)).hex()) == "2 2 1"


def test_errors_survive_pickling():
    lost = pickle.loads(pickle.dumps(saltpan.RangeLost("gone", "ocean/temp", 8, 24)))
    assert (str(lost), lost.array, lost.bytes) == ("gone", "ocean/temp", range(8, 24))
    unknown = pickle.loads(pickle.dumps(saltpan.OutcomeUnknown("ask", "1.2.3")))
    assert (str(unknown), unknown.id) == ("ask", "1.2.3")
    assert issubclass(saltpan.NoSpace, saltpan.Refused)


def test_connecting_to_nothing_says_so(tmp_path):
    with pytest.raises(saltpan.Unavailable, match="saltpan up"):
        saltpan.connect(tmp_path)


def test_importing_the_package_loads_no_optional_library():
    code = "import sys, saltpan; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", code], text=True)
    assert not {"xarray", "dask", "zarr", "netCDF4", "tqdm"} & set(loaded.split())


def test_a_job_gets_an_account_of_its_reads(pool):
    array = pool.create("a", 8 << 20, "u1")
    array[:] = 1
    before = pool.account()
    with array.read() as x:
        assert x.sum() == 8 << 20
    spent = pool.account() - before
    assert any(spent.values())
    assert "stall" in str(spent)


def test_a_stale_handle_cannot_open_up_the_array_that_took_its_name(pool):
    stale = pool.create("a", 1)
    pool.delete("a")
    private = pool.create("a", 1, mode=0o600)
    with pytest.raises(saltpan.NotFound, match="replaced"):
        stale.chmod(0o666)
    with pytest.raises(saltpan.NotFound, match="replaced"):
        stale.chown(group=os.getgid())
    assert private.mode == 0o600


def test_a_record_keeps_its_fields_whatever_made_its_dtype(pool):
    as_from_h5py = np.dtype("S3", metadata={"h5py_encoding": "ascii"})
    inner = [("pair", as_from_h5py, (2,))]
    dtype = np.dtype([("name", as_from_h5py), (np.str_("depth"), "f4"), ("inner", inner)])
    pool.create("a", 1, dtype)
    assert pool.open("a").dtype == dtype


def test_a_snapshot_has_the_names_and_attributes_of_its_version(stand_ins, pool):
    for name in ("ds/a", "ds/b", "spare/a"):
        pool.create(name, 1, "i8").attrs["written"] = 0
    other, is_over = stand_ins.connect(1), threading.Event()

    def change():
        written, array = 0, pool.open("ds/b")
        while not is_over.is_set():
            pool.rename({"ds/a": "spare/a", "spare/a": "ds/a"})
            array.attrs["written"] = written = written + 1
            array[0] = written

    changer = threading.Thread(target=change)
    changer.start()
    try:
        for _ in range(200):
            with other.snapshot("ds") as snapshot:
                assert sorted(snapshot) == ["ds/a", "ds/b"]
                assert snapshot["ds/b"].attrs["written"] - snapshot["ds/b"][0] in (0, 1)
    finally:
        is_over.set()
        changer.join()
