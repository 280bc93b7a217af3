"""Fixtures for tests against real processes. The harness itself is in standins.py."""

import contextlib
import ctypes
import functools
import importlib._bootstrap
import importlib.metadata
import importlib.util
import os
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

import saltpan
from standins import NOBODY, StandIns, running

# A shell starts background jobs with Ctrl-C ignored, and the programs that tests interrupt would
# inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)


_setfsuid = ctypes.CDLL(None).setfsuid


def _with_roots_files(function: Callable[..., Any]) -> Callable[..., Any]:
    """Lets a test that has taken another user's id find packages where only root can look.

    Otherwise it would pass or fail by what earlier tests of its worker had imported. Only this
    thread's access to files changes: a node still sees the other user.
    """

    @functools.wraps(function)
    def call(*args: Any, **options: Any) -> Any:
        if os.getuid() != 0 or os.geteuid() == 0:
            return function(*args, **options)
        before = _setfsuid(0)
        try:
            return function(*args, **options)
        finally:
            _setfsuid(before and os.geteuid())  # Still root within an outer import.

    return call


for _module, _name in [
    (importlib._bootstrap, "_find_and_load"),
    (importlib.util, "find_spec"),
    (importlib.metadata, "entry_points"),
    (importlib.metadata, "version"),
]:
    setattr(_module, _name, _with_roots_files(getattr(_module, _name)))

_STARTED = time.time()
_PROGRAMS_USERS = {os.geteuid(), NOBODY, 60001, 60002}


def _unmapped(segments: set[Path]) -> set[Path]:
    for maps in Path("/proc").glob("[0-9]*/maps"):
        with contextlib.suppress(OSError):
            mapped = maps.read_bytes()
            segments = {each for each in segments if bytes(each) not in mapped}
    return segments


def pytest_sessionfinish(session: pytest.Session) -> None:
    """Remove the shared memory that MPICH leaves of the jobs that tests make abort."""
    if hasattr(session.config, "workerinput"):
        return
    left = set()
    for segment in Path("/dev/shm").glob("mpich_shm_*"):
        with contextlib.suppress(OSError):
            about = segment.stat()
            if about.st_mtime >= _STARTED and about.st_uid in _PROGRAMS_USERS:
                left.add(segment)
    if left and (left := _unmapped(left)):
        time.sleep(1)  # Another suite's job may have made one, and be about to map it.
        for segment in _unmapped(left):
            with contextlib.suppress(OSError):
                segment.unlink()


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--rare-bugs", action="store_true", help="run only the tests of rare bugs")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    """Marks as `quick` the tests that share a pool, and sets the tests of rare bugs apart."""
    selected, others = [], []
    for item in items:
        is_slow = item.get_closest_marker("slow") or item.get_closest_marker("waits")
        if "stand_ins" in item.fixturenames and not is_slow:
            item.add_marker("quick")
        is_rare = _expect_open_bug(item)
        (selected if is_rare == config.getoption("rare_bugs") else others).append(item)
    config.hook.pytest_deselected(items=others)
    items[:] = selected


def _expect_open_bug(item: pytest.Item) -> bool:
    """A test that is marked `open_bug(ID, raises=...)` must fail so, but for its control cases.

    `cases=` names parts of the ids of the cases that fail, if others pass too. With `shows="often"`
    a run may pass. With `shows="rarely"` most do, so only `--rare-bugs` runs it; this returns True.
    """
    case, mark = item.name.partition("[")[2], item.get_closest_marker("open_bug")
    if (
        not mark
        or "control" in case
        or not any(it in case for it in mark.kwargs.get("cases", [""]))
    ):
        return False
    shows, raises = mark.kwargs.get("shows", "always"), mark.kwargs.get("raises", AssertionError)
    assert shows in ("always", "often", "rarely"), item.nodeid
    reason = f"bug {mark.args[0]}"
    item.add_marker(pytest.mark.xfail(reason=reason, raises=raises, strict=shows == "always"))
    return shows == "rarely"


@pytest.fixture(scope="session", autouse=True)
def _wrappers_for_every_user() -> Iterator[None]:
    """A program that becomes another user must load them, wherever the package lies."""
    wrappers = Path(saltpan.__file__).with_name("_preload.abi3.so")
    with contextlib.ExitStack() as stack:
        if not all(folder.stat().st_mode & 0o001 for folder in wrappers.parents):
            dir = stack.enter_context(
                tempfile.TemporaryDirectory(prefix="saltpan-test-", dir="/var/tmp")
            )
            os.chmod(dir, 0o755)
            patch = stack.enter_context(pytest.MonkeyPatch.context())
            patch.setenv("SALTPAN_PRELOAD", shutil.copy(wrappers, dir))
        yield


@pytest.fixture
def start_pool() -> Iterator[Callable[..., StandIns]]:
    """Starts pools for one test, which may harm them: `start_pool(8, "--flash", "1GiB")`."""
    with contextlib.ExitStack() as pools:

        def start(nodes: int, *options: object, memory: str = "256MiB") -> StandIns:
            stand_ins = pools.enter_context(running(nodes, *options, memory=memory))
            pools.callback(lambda: print(stand_ins.log_tails()))  # Shown if the test fails.
            return stand_ins

        yield start


@pytest.fixture(scope="session")
def _shared_stand_ins() -> Iterator[StandIns]:
    with running(3) as stand_ins:
        yield stand_ins


@pytest.fixture
def stand_ins(_shared_stand_ins: StandIns) -> Iterator[StandIns]:
    """Three nodes with no arrays. Tests take turns on them, so none may harm a node."""
    yield _shared_stand_ins
    _shared_stand_ins.end_programs()
    pool = _shared_stand_ins.connect()
    for name in pool.list_snapshots():
        pool.delete_snapshot(name)
    staging = saltpan.pool.STAGING_PREFIX
    # A killed program's last move may land between a listing and a deletion, so look again.
    for parent in ("", staging, ""):
        for name in (*pool.list(parent), *pool.list_groups(parent)):
            if name.rpartition("/")[0] == parent:
                with contextlib.suppress(saltpan.NotFound):  # The directory clears `.staging` too.
                    pool.delete(name, recursive=True)
    # Or the next test's appends would queue behind those that this one never computed.
    if turns := sys.modules.get("saltpan.xarray._turns"):
        vars(turns._last_turns).clear()


@pytest.fixture
def pool(stand_ins: StandIns) -> saltpan.Pool:
    """A connection to node 0 of `stand_ins`."""
    return stand_ins.connect()


@pytest.fixture
def second_user() -> int:
    """The id of an unprivileged user, for `StandIns.start(..., uid=)`."""
    if os.geteuid() != 0:
        pytest.skip("only root can run a program as a second user")
    return NOBODY


@pytest.fixture
def unprivileged() -> int | None:
    """The `uid=` that runs a program without privilege, whoever runs the tests."""
    return NOBODY if os.geteuid() == 0 else None


@pytest.fixture
def usual_restart_wait(monkeypatch: pytest.MonkeyPatch) -> None:
    """The test's programs wait for a restarting node for as long as a user's do."""
    monkeypatch.delenv("SALTPAN_RESTART_WAIT")


@pytest.fixture
def all_spilled(monkeypatch: pytest.MonkeyPatch) -> None:
    """The programs that the test starts spill every large allocation, even one that would fit."""
    env = StandIns.env.fget
    monkeypatch.setattr(StandIns, "env", property(lambda self: env(self) | {"SALTPAN_HEAP": "0"}))


@pytest.fixture
def spills_by_signal(monkeypatch: pytest.MonkeyPatch) -> None:
    """The programs that the test starts may spill even if they take their faults by signal."""
    monkeypatch.setenv("SALTPAN_SPILL", "always")


@pytest.fixture
def public_dir() -> Iterator[Path]:
    """A directory on disk that any user can write."""
    with tempfile.TemporaryDirectory(prefix="saltpan-test-", dir="/var/tmp") as dir:
        os.chmod(dir, 0o777)
        yield Path(dir)
