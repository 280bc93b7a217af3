"""Takes the workers through the day, and logs when each part begins and ends."""

import argparse
import contextlib
import math
import os
import time
from collections.abc import Callable, Collection, Iterator

from saltpan.pool import connect
from saltpan_site_day import commands, log
from saltpan_site_day.board import Board, Orders, Phase
from saltpan_site_day.plan import GROUP, PIECE_BYTES, DayFailed, Kind, Plan

_LOOK_EVERY_S = 0.25
MARGIN = 0.25
"""The full load runs for this part of the quiet period before it is timed, and after the faults."""


def begin(options: argparse.Namespace) -> None:
    """Store the archive, time each kind of job alone, and return after the quiet period."""
    board, plan = Board(connect()), _plan(options)
    if board.exists():
        raise DayFailed(f"the pool has a group {GROUP}; end that day, or `saltpan rm -r {GROUP}`")
    board.create(plan)
    log.emit("plan", **{**vars(plan), "nodes": len(plan.nodes)})

    def run_jobs(users: list[int], last_job: int) -> None:
        board.post(plan, Orders(Phase.WORK, users=users, last_job=last_job))
        _wait(
            lambda: board.has_failed() or all(board.finished(user) >= last_job for user in users),
            "the first jobs to finish",
            options.timeout,
        )
        if board.has_failed():
            raise DayFailed("work failed before any fault was made")

    with _period("store"):
        _have_all_do(board, plan, Phase.STORE, options.timeout)
    run_jobs(plan.users_of(Kind.STENCIL), 1)
    for kind in Kind:
        user = plan.users_of(kind)[0]
        with _period(f"{kind} alone"):
            if kind == Kind.NOTEBOOK:
                board.post(plan, Orders(Phase.WORK, users=[user]))
                time.sleep(options.quiet * MARGIN)
            else:
                run_jobs([user], board.finished(user) + options.alone)
    board.post(plan, Orders(Phase.WORK, users=list(range(plan.users))))
    time.sleep(options.quiet * MARGIN)
    with _period("quiet"):
        time.sleep(options.quiet)


def settle(gone: Collection[int], timeout_s: float) -> None:
    """Return once just these nodes are out of service, and all data is fully protected."""
    most = 0

    def is_protected() -> bool:
        nonlocal most
        status = commands.status()
        most = max(most, status.get("under_protected_bytes") or 0)
        return status.get("under_protected_bytes") == status.get("lost_bytes") == 0 and all(
            node["state"] in ("down", "drained")
            if node["id"] in gone
            else node["state"] == "up" and node["answering"]
            for node in status["nodes"]
        )

    _wait(is_protected, "protection to come back", timeout_s)
    log.emit("protected", under_protected_bytes=most)


def end(timeout_s: float) -> None:
    """Let the running jobs finish, have the archive checked, and delete the day's arrays."""
    board = Board(connect())
    if not (posted := board.read()):
        raise DayFailed("no day has begun in this pool; see `saltpan bench site begin --help`")
    _have_all_do(board, posted[0], Phase.FINISH, timeout_s)
    with _period("check"):
        _have_all_do(board, posted[0], Phase.CHECK, timeout_s)
    status = commands.status()
    log.emit("ended", stored_bytes=status.get("stored_bytes"), lost_bytes=status.get("lost_bytes"))
    board.pool.delete(GROUP, recursive=True)


def _plan(options: argparse.Namespace) -> Plan:
    nodes = commands.in_service(commands.status())
    if len(nodes) < options.job_nodes:
        raise DayFailed(f"only {len(nodes)} nodes are in service; lower --job-nodes")
    return Plan(
        id=os.urandom(3).hex(),
        nodes=nodes,
        users=options.users,
        side=math.isqrt(options.field // 4),
        sweeps=options.sweeps,
        ranks=options.ranks,
        job_nodes=options.job_nodes,
        archive_pieces=math.ceil(options.archive / PIECE_BYTES),
        python=options.python,
        own_uids=_can_have_own_uids(options.python),
    )


def _can_have_own_uids(python: str) -> bool:
    trial = python, "-c", "import saltpan, netCDF4"
    commands.run(*trial, cwd="/", **commands.as_user(0, own_uid=False))
    why = "only root can give them their own"
    if os.geteuid() == 0:
        try:
            commands.run(*trial, cwd="/", **commands.as_user(0, own_uid=True))
            return True
        except (OSError, DayFailed):
            why = f"other users cannot run {python} with saltpan; see --python"
    log.emit("note", said=f"all users had one uid: {why}")
    return False


def _have_all_do(board: Board, plan: Plan, phase: Phase, timeout_s: float) -> None:
    nodes = [node for node in commands.in_service(commands.status()) if node in plan.nodes]
    board.post(plan, Orders(phase, nodes=nodes))

    def is_done() -> bool:
        done = board.done()
        return all(done[node] >= phase for node in nodes)

    _wait(is_done, f"a worker on every node to {phase.name.lower()} its part", timeout_s)


def _wait(is_over: Callable[[], bool], what: str, timeout_s: float) -> None:
    deadline = time.monotonic() + timeout_s
    while not is_over():
        if time.monotonic() > deadline:
            raise DayFailed(f"waited {timeout_s:g} s for {what}; see --timeout")
        time.sleep(_LOOK_EVERY_S)


@contextlib.contextmanager
def _period(name: str) -> Iterator[None]:
    log.announce(name)
    since = time.time()
    yield
    log.emit("period", name=name, since=since)
