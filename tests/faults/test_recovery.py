"""Rebuilding the directory, copies of a pool, old kernels, and files that change while they are
imported."""

import contextlib
import copy
import itertools
import os
import platform
import shutil
import signal
import subprocess
import tempfile
import textwrap
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import saltpan
from history.cluster import Cluster
from standins import COMMAND, MIB, noise, wait_until

_ROOT = os.environ.get("SALTPAN_TEST_DIR", "/var/tmp")


@contextlib.contextmanager
def machines(size: int, later: frozenset[int] = frozenset()) -> Iterator[Cluster]:
    """A healthy pool, run as real machines run it. The nodes in `later` have yet to be started."""
    with tempfile.TemporaryDirectory(prefix="saltpan-test-", dir=_ROOT) as dir:
        os.chmod(dir, 0o755)
        cluster = Cluster(Path(dir), size, None, None, ["256MiB"], "striped")
        try:
            cluster.start(*(node for node in cluster.nodes if node not in later))
            wait_until(lambda: cluster.is_protected(later), "the pool to form")
            yield cluster
        finally:
            cluster.stop()
            for log in sorted(Path(dir, "log").iterdir()):
                print(log.name, *log.read_text().splitlines()[-6:], sep="\n")


def voters_of(cluster: Cluster, via: int = 0) -> list[int]:
    return [node["id"] for node in cluster.status(via)["nodes"] if node["voter"]]


def rebuild(cluster: Cluster, node: int, *options: str) -> subprocess.CompletedProcess[str]:
    config = cluster.dir / "conf" / f"node-{node}.toml"
    command = [cluster.command, "rebuild-directory", "--config", config, *options]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    print(done.stdout, done.stderr)
    return done


def best_survivor(cluster: Cluster, survivors: list[int]) -> int:
    """Steps 2 and 3 of the runbook."""
    rows = [rebuild(cluster, node).stdout.splitlines()[1].split() for node in survivors]
    return max((int(term), int(end), int(node)) for node, term, end, *_ in rows if term != "-")[2]


def once_available(work, seconds: float = 30):
    deadline = time.monotonic() + seconds
    while True:
        try:
            return work()
        except (saltpan.Unavailable, saltpan.Refused):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def store(cluster: Cluster, node: int, name: str, data: np.ndarray) -> None:
    pool = saltpan.connect(cluster.dir, node=node)
    array = pool.open(name) if name in pool.list() else pool.create(name, data.shape, data.dtype)
    array[:] = data


def contents(cluster: Cluster, node: int, names) -> dict[str, np.ndarray | str]:
    def read(name: str):
        try:
            return saltpan.connect(cluster.dir, node=node).open(name)[:]
        except (saltpan.NotFound, saltpan.RangeLost) as error:
            return type(error).__name__

    return {name: once_available(lambda: read(name)) for name in names}  # noqa: B023


def differences(found: dict, saved: dict) -> dict[str, str]:
    return {
        name: found[name] if isinstance(found[name], str) else "other values, with no error"
        for name in saved
        if not np.array_equal(found[name], saved[name])
    }


# ---- Rebuilding the directory


@pytest.mark.parametrize("rebuilt_starts", ["last", "first"])
def test_a_rebuilt_node_that_starts_last_undoes_nothing_that_was_saved_since(rebuilt_starts):
    """The lost voters come back after all, and the pool resumes without the node that was rebuilt.
    When that starts, all go back to its copy and delete what was saved since. "first" is the
    control."""
    with machines(8) as cluster:
        saved = {"small": noise(0, 100), "large": noise(1, 8 * MIB)}
        for name, data in saved.items():
            store(cluster, 7, name, data)
        lost = voters_of(cluster)[:3]
        cluster.kill(*lost)
        cluster.stop()
        chosen = best_survivor(cluster, [node for node in cluster.nodes if node not in lost])
        assert rebuild(cluster, chosen, "--yes").returncode == 0

        # Step 4, "Start every node". The three have been mended meanwhile.
        others = [node for node in cluster.nodes if node != chosen]
        if rebuilt_starts == "first":
            cluster.start(chosen)
        cluster.start(*others)
        if rebuilt_starts == "last":
            cluster.resume(others[-1], chosen)
        saved = {"small": noise(2, 100), "large": noise(3, 8 * MIB), "new": noise(4, 8 * MIB)}
        for name, data in saved.items():
            once_available(lambda: store(cluster, others[-1], name, data))  # noqa: B023
        time.sleep(6)
        if rebuilt_starts == "last":
            cluster.start(chosen)
        time.sleep(10)
        assert not differences(contents(cluster, others[-1], saved), saved)


@pytest.mark.parametrize("is_rebuilt", [True, False], ids=["rebuilt", "control"])
def test_rebuilding_one_stopped_node_does_not_take_a_healthy_pool_back(is_rebuilt):
    """With `--config`, the command asks no other node. A former voter that has been down for long
    is rebuilt and started, and the healthy pool goes back to its old copy, and deletes the rest."""
    with machines(8) as cluster:
        store(cluster, 7, "small", noise(0, 100))
        away = voters_of(cluster)[1]
        via = next(node for node in reversed(cluster.nodes) if node != away)
        cluster.kill(away)
        wait_until(lambda: cluster.is_protected(frozenset({away})), "its vote to move")
        saved = {"small": noise(2, 100), "new": noise(4, 8 * MIB)}
        for name, data in saved.items():
            store(cluster, via, name, data)
        if is_rebuilt:
            rebuild(cluster, away, "--yes")  # It may refuse.
        cluster.start(away)
        time.sleep(10)
        assert not differences(contents(cluster, via, saved), saved)


def test_a_rebuild_is_refused_while_other_nodes_run():
    with machines(3) as cluster:
        cluster.kill(0)
        refused = rebuild(cluster, 0, "--yes")
        assert refused.returncode != 0
        assert "nodes are running" in refused.stderr


def test_nothing_from_before_a_rebuild_is_deleted_for_a_while():
    def used_bytes() -> int:
        return sum(node["flash_used_bytes"] for node in cluster.status(0)["nodes"])

    with machines(3) as cluster:
        store(cluster, 0, "a", noise(0, 8 * MIB))
        cluster.stop()
        for node in (1, 2):
            shutil.rmtree(cluster.flash(node) / "directory")
        assert rebuild(cluster, 0, "--yes").returncode == 0
        cluster.start(*cluster.nodes)
        wait_until(cluster.is_protected, "the rebuilt pool")
        assert list(cluster.flash(0).glob("directory/directory-replaced-*"))
        cluster.accept(0)
        assert cluster.run(0, "doubts", "keep", "--all")[0] == 0
        saltpan.connect(cluster.dir, node=0).delete("a")
        time.sleep(3)
        cluster.stop()
        cluster.start(*cluster.nodes)  # Each compares its shards with the directory as it joins.
        cluster.resume(0)
        wait_until(cluster.is_protected, "the pool to restart")
        assert used_bytes() >= 24 * MIB

        cluster.stop()
        for config in (cluster.dir / "conf").iterdir():
            config.write_text(config.read_text() + "rebuild_hold_s = 0\n")
        cluster.start(*cluster.nodes)
        cluster.resume(0)
        wait_until(lambda: cluster.is_protected() and used_bytes() == 0, "the shards to go")


# ---- A copy of a whole pool


@contextlib.contextmanager
def copy_of(original: Cluster, nodes: list[int]) -> Iterator[Cluster]:
    """These nodes' disks and a new key on other machines, which have their own addresses and seeds.
    At worst, the list of addresses has the original's for the nodes that the copy lacks."""
    other = copy.copy(original)
    other.dir, other._processes = original.dir.with_name(f"{original.dir.name}-copy"), {}
    subprocess.run(["cp", "-a", original.dir, other.dir], check=True)
    try:
        for config in (other.dir / "conf").iterdir():
            text = config.read_text().replace(str(original.dir), str(other.dir))
            config.write_text(text.replace("127.0.0.1", "127.0.0.2"))
        addresses = [
            f"{node}={(other if node in nodes else original).address(node)}" for node in other.nodes
        ]
        for node in nodes:
            config = other.dir / "conf" / f"node-{node}.toml"
            renumber = [other.command, "renumber", "--config", config, *addresses]
            subprocess.run(renumber + ["--new-key"] * (node == nodes[0]), check=True)
        yield other
    finally:
        other.stop()
        shutil.rmtree(other.dir)


@pytest.mark.parametrize("left_out", [1, 0], ids=["all nodes but one", "control"])
def test_restarting_a_copy_of_a_pool_does_not_take_the_original_over(left_out):
    """The copy still has the original's address for the node that it lacks, and polls it at a
    restart. The news spreads: the original's nodes may exit with 17 or serve the copy's values, and
    it cannot restart."""
    with machines(7) as original:
        saved = {"a": noise(0, 8 * MIB)}
        store(original, 0, "a", saved["a"])
        missing = sorted(set(original.nodes) - set(voters_of(original)))[:left_out]
        copied = [node for node in original.nodes if node not in missing]
        original.stop()
        with copy_of(original, copied) as trial:
            trial.start(*copied)
            once_available(lambda: store(trial, 0, "a", noise(1, 8 * MIB)))
            for seed in range(200):
                store(trial, 0, "tried", noise(seed, 10))
            original.start(*original.nodes)
            saved["new"] = noise(2, 8 * MIB)
            once_available(lambda: store(original, 0, "new", saved["new"]))
            wait_until(original.is_protected, "the original to be healthy")

            trial.stop()
            trial.start(*copied)
            time.sleep(15)
            stopped = [node for node in original.nodes if original.exit_status(node) is not None]
            running = set(original.nodes) - set(stopped)
            wrong = {node: differences(contents(original, node, saved), saved) for node in running}
            assert (stopped, {node: it for node, it in wrong.items() if it}) == ([], {})
        original.stop()
        original.start(*original.nodes)
        assert not differences(contents(original, 0, saved), saved)


def test_a_copy_that_restarts_does_not_capture_an_original_that_has_not_run_since():
    """The original's disks are only behind the copy's, so no fork shows. Its node that the copy
    lacks starts first, and is polled."""
    with machines(7) as original:
        saved = {"a": noise(0, 100)}
        store(original, 0, "a", saved["a"])
        missing = min(set(original.nodes) - set(voters_of(original)))
        copied = [node for node in original.nodes if node != missing]
        original.stop()
        with copy_of(original, copied) as trial:
            trial.start(*copied)
            for node in copied:  # Each has then joined the copy.
                once_available(lambda: store(trial, node, "a", noise(1, 100)))  # noqa: B023
            trial.stop()
            original.start(missing)
            trial.start(*copied)
            once_available(lambda: store(trial, 0, "a", noise(2, 100)))
        original.start(*copied)
        assert not differences(contents(original, missing, saved), saved)


@pytest.mark.parametrize("case", ["missed a new node", "saved no members", "control"])
def test_a_copy_does_not_capture_a_node_that_lacks_some_members(case):
    """REC31. The node cannot tell the copy's nodes by their addresses, but they lack its key. In
    the control, the copy is given no address for it."""
    with machines(7, later=frozenset([6])) as original:
        saved = noise(0, 100)
        store(original, 0, "a", saved)
        missing = min(set(original.nodes) - set(voters_of(original)))
        copied = [node for node in original.nodes if node != missing]
        original.kill(missing)
        if case == "saved no members":  # As if it had been killed before its first save.
            for file in original.flash(missing).glob("directory/directory-witness-*"):
                file.write_bytes(b"")
        original.start(6)
        once_available(lambda: store(original, 6, "a", saved))
        original.stop()
        with copy_of(original, copied) as trial:
            for node in copied if case == "control" else []:
                config = trial.dir / "conf" / f"node-{node}.toml"
                addresses = [f"{it}={trial.address(it)}" for it in copied]
                subprocess.run(
                    [COMMAND, "renumber", "--new-key", "--config", config, *addresses], check=True
                )
            trial.start(*copied)
            for node in copied:
                once_available(lambda: store(trial, node, "a", noise(1, 100)))  # noqa: B023
            trial.stop()
            original.start(missing)
            trial.start(*copied)
            once_available(lambda: store(trial, 0, "a", noise(2, 100)))
            with contextlib.suppress(saltpan.Unavailable):
                found = saltpan.connect(original.dir, node=missing).open("a")[:]
                assert np.array_equal(found, saved), "it answers from the copy"


# ---- Kernels before 5.9

# As Linux 4.18 to 5.8: no close_range, no UFFD_USER_MODE_ONLY, no /dev/userfaultfd and no
# MADV_POPULATE. Those kernels let every user have a plain userfaultfd, unless that is switched off.
_OLD_KERNEL = """
import ctypes, errno, struct
def imitate_old_kernel(has_close_range, has_userfaultfd, has_unshare=True):
    load = lambda at: (0x20, 0, 0, at)
    skip_unless = lambda value, count: (0x15, 0, count, value)
    fail, allow = lambda code: (0x06, 0, 0, 0x50000 | code), (0x06, 0, 0, 0x7FFF0000)
    def rule(call, code, argument=None, value=None):
        if argument is None:
            return [load(0), skip_unless(call, 1), fail(code)]
        return [load(0), skip_unless(call, 3), load(16 + 8 * argument), skip_unless(value, 1), fail(code)]
    program = rule(323, errno.EINVAL, 0, os.O_CLOEXEC | 1) + rule(16, errno.ENOTTY, 1, 0xAA00)
    program += rule(28, errno.EINVAL, 2, 22) + rule(28, errno.EINVAL, 2, 23)
    program += [] if has_close_range else rule(436, errno.ENOSYS)
    program += [] if has_unshare else rule(272, errno.EPERM)
    program += [] if has_userfaultfd else rule(323, errno.EPERM)
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in [*program, allow]))
    libc, word = ctypes.CDLL(None), ctypes.c_ulong
    assert libc.prctl(38, word(1), word(0), word(0), word(0)) == 0
    filter = struct.pack("HP", len(program) + 1, ctypes.addressof(code))
    assert libc.syscall(word(317), word(1), word(1), filter) == 0
"""


def run_on_old_kernel(stand_ins, node: int, has_close_range: bool, mechanism: str, code: str):
    if platform.machine() != "x86_64" or (mechanism == "userfaultfd" and os.geteuid()):
        pytest.skip("needs x86-64, and root for a plain userfaultfd")
    start = f"imitate_old_kernel({has_close_range}, {mechanism == 'userfaultfd'})\n"
    start += "pool = saltpan.connect()\n"
    return stand_ins.start(node, _OLD_KERNEL + start + textwrap.dedent(code))


@pytest.mark.parametrize("has_close_range", [False, True], ids=["before 5.9", "control"])
def test_a_view_reads_no_zeros_once_descriptors_are_closed_on_an_old_kernel(
    stand_ins, pool, has_close_range
):
    """Such a kernel gives a plain userfaultfd, and the library's threads share the program's
    descriptors. Once those are closed the view reads zeros, until the library ends the program a
    moment later."""
    pool.create("ones", 300 * MIB, "u1")[:] = 1
    code = """
        with pool.open("ones").read() as x:
            assert x[0] == 1
            time.sleep(0.5)
            os.closerange(3, 1 << 16)
            for at in range(200 << 20, len(x), 1 << 20):
                os.write(1, b"%d " % x[at])
    """
    for _ in range(5):
        reader = run_on_old_kernel(stand_ins, 1, has_close_range, "userfaultfd", code)
        seen = reader.stdout.read().split()
        assert set(seen) <= {"1"}, f"{seen.count('0')} zeros; then {reader.stderr.read()}"


@pytest.mark.parametrize("has_close_range", [False, True], ids=["before 5.9", "control"])
@pytest.mark.parametrize("mechanism", ["userfaultfd", "signal"])
def test_views_survive_the_closing_of_every_descriptor_on_an_old_kernel(
    stand_ins, pool, mechanism, has_close_range
):
    """Without close_range the library's threads lose their descriptors too, and the program dies of
    SIGBUS."""
    pool.create("ones", 300 * MIB, "u1")[:] = 1
    code = """
        with pool.open("ones").read() as x:
            assert x[0] == 1
            os.closerange(3, 1 << 16)
            time.sleep(1)
            assert x.min() == x.max() == 1
    """
    run_on_old_kernel(stand_ins, 1, has_close_range, mechanism, code).finish()


def test_an_old_kernel_whose_sandbox_forbids_unshare_uses_signals(stand_ins, pool):
    """The library's threads cannot then keep a userfaultfd from being closed."""
    pool.create("ones", 300 * MIB, "u1")[:] = 1
    code = """
        imitate_old_kernel(False, True, has_unshare=False)
        with saltpan.connect().open("ones").read() as x:
            assert x[200 << 20] == 1
            links = [os.path.realpath(f"/proc/self/fd/{it}") for it in os.listdir("/proc/self/fd")]
            assert not any("userfaultfd" in link for link in links)
    """
    run_on_old_kernel(stand_ins, 1, False, "userfaultfd", code).finish()


# ---- A file that changes while it is imported


def write_source(path: Path, format: str, value: float, steps: int = 400) -> None:
    import netCDF4
    import zarr

    shape = (steps, MIB // 4)
    with contextlib.ExitStack() as stack:
        if format == "zarr":
            variable = zarr.open_group(path, mode="w").create_array(
                "temp", shape=shape, chunks=(1, shape[1]), dtype="f4", dimension_names=("time", "x")
            )
        else:
            file = stack.enter_context(netCDF4.Dataset(path, "w", format=format))
            for name, length in zip(("time", "x"), shape, strict=True):
                file.createDimension(name, length)
            variable = file.createVariable("temp", "f4", ("time", "x"))
        for step in range(steps):
            variable[step] = np.full(shape[1], value, "f4")


@pytest.mark.parametrize(
    ("format", "change"),
    [
        *itertools.product(
            ["NETCDF4", "NETCDF3_64BIT_OFFSET"], ["truncated", "rewritten", "control"]
        ),
        *itertools.product(["zarr"], ["moved away", "control"]),
    ],
)
def test_a_file_that_changes_during_its_import_is_imported_right_or_not_at_all(
    stand_ins, pool, public_dir, format, change
):
    """The source is checked only when it is opened. What is cut off or moved away later is imported
    as zeros, and a file that is written again comes in as a mix of both. The command succeeds."""
    path, later = public_dir / "model", public_dir / "later"
    write_source(path, format, 1)
    if change == "rewritten":
        write_source(later, format, 2)
    importer = subprocess.Popen(
        [COMMAND, "import", path, "model"],
        env=stand_ins.env,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    read_bytes = lambda: int(Path(f"/proc/{importer.pid}/io").read_text().split()[1])  # noqa: E731
    wait_until(lambda: pool.list(saltpan.pool.STAGING_PREFIX), "the import to begin")
    if change == "rewritten":
        at_start = read_bytes()
        wait_until(lambda: read_bytes() > at_start + 8 * MIB, "the first steps to be read")
    importer.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    assert "model/temp" not in pool
    if change == "truncated":  # As when a model, or `cp`, starts to write it again.
        os.truncate(path, 300 * MIB)
    elif change == "rewritten":
        shutil.copyfile(later, path)
    elif change == "moved away":
        path.rename(later)
    importer.send_signal(signal.SIGCONT)
    print(importer.communicate(timeout=120)[0])
    if importer.returncode == 0 or change == "control":
        values, counts = np.unique(pool.open("model/temp")[:, -1], return_counts=True)
        by_value = dict(zip(values.tolist(), counts.tolist(), strict=True))
        assert values.tolist() in ([1], [2]), f"steps by value: {by_value}"
