"""A node's part in the day. After a reboot it is started again, and finds its place."""

import threading
import time
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from saltpan.errors import OutcomeUnknown, Refused, Unavailable
from saltpan.pool import connect
from saltpan_site_day import archive, commands, log
from saltpan_site_day.board import Board, Phase
from saltpan_site_day.plan import Plan
from saltpan_site_day.scheduler import Outlook, Queue

_T = TypeVar("_T")

_READ_ORDERS_EVERY_S = 0.25
_STATUS_EVERY_S = 2.0
_STATUS_S_PER_NODE = 0.05
"""A status asks every node, so a large pool is asked less often."""
_NODE_WAIT_S = 300


def run() -> None:
    """Follow the orders, on the node that this process is attached to, until the day is over."""
    board = Board(_persist(connect))
    while not (posted := _persist(board.read)):
        time.sleep(_READ_ORDERS_EVERY_S)
    (plan, orders), node = posted, board.pool.node
    outlook = Outlook(orders, commands.in_service(commands.status()))
    _start(board, partial(_watch_nodes, plan, outlook))
    queues = [_start(board, Queue(board, plan, outlook, user).run) for user in range(plan.users)]
    done = _persist(board.done)[node]
    while done < Phase.CHECK and (posted := _persist(board.read)):
        orders = outlook.orders = posted[1]
        if node in orders.nodes and done < orders.phase:
            pieces = range(orders.nodes.index(node), plan.archive_pieces, len(orders.nodes))
            if orders.phase == Phase.FINISH:
                threads = queues
            else:
                task = archive.store if orders.phase == Phase.STORE else archive.check
                threads = [_start(board, partial(task, board.pool, plan, pieces))]
            for thread in threads:
                thread.join()
            done = orders.phase
            _persist(partial(board.set_done, node, done))
        time.sleep(_READ_ORDERS_EVERY_S)


def _watch_nodes(plan: Plan, outlook: Outlook) -> None:
    every_s = max(_STATUS_EVERY_S, _STATUS_S_PER_NODE * len(plan.nodes))
    seen = outlook.in_service
    while True:
        time.sleep(every_s)
        nodes = outlook.in_service = commands.in_service(commands.status())
        if nodes and nodes != seen:
            log.emit("nodes", left=sorted({*seen} - {*nodes}), back=sorted({*nodes} - {*seen}))
            seen = nodes


def _start(board: Board, task: Callable[[], None]) -> threading.Thread:
    """Run a task in a thread. Any error in it fails the day."""

    def guarded() -> None:
        try:
            task()
        except Exception as error:
            log.emit("error", said=f"the worker of node {board.pool.node}: {error!r}")
            _persist(board.set_failed)

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


def _persist(call: Callable[[], _T]) -> _T:
    """Repeat a call while this node or the directory is away."""
    deadline = time.monotonic() + _NODE_WAIT_S
    while True:
        try:
            return call()
        except (Unavailable, Refused, OutcomeUnknown):
            if time.monotonic() > deadline:
                raise
            time.sleep(_READ_ORDERS_EVERY_S)
