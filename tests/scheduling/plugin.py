"""The queue as a scheduler of pytest-xdist, and the record of what each test cost."""

import contextlib
import os
import signal
from collections.abc import Sequence
from pathlib import Path

import pytest
from xdist.report import report_collection_diff
from xdist.workermanage import WorkerController

from scheduling import costs
from scheduling.meter import Meter
from scheduling.queue import Queue, Room


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--queue", action="store_true", help="with -n: start the longest tests first")
    parser.addoption("--record-costs", type=Path, help="with -n: write what each test cost there")


def pytest_configure(config: pytest.Config) -> None:
    if hasattr(config, "workerinput"):
        # Linux shares the cores out among sessions first, and each stand-in is one. In a single
        # session, all the workers and what they run would get as much as one node.
        if config.getoption("queue"):
            os.setsid()
        return
    if not config.getoption("numprocesses"):
        return
    if config.getoption("queue"):
        config.pluginmanager.register(Queued(config))
    if path := config.getoption("record_costs"):
        config.pluginmanager.register(Recorder(path))


class Scheduler:
    """See `xdist.scheduler.Scheduling`."""

    def __init__(self, workers: int, room: Room) -> None:
        self._expected, self._room = workers, room
        self.nodes: list[WorkerController] = []
        self._collected: list[WorkerController] = []
        self._tests: Sequence[str] = ()
        self._queue: Queue | None = None

    @property
    def collection_is_completed(self) -> bool:
        return len(self._collected) >= self._expected

    @property
    def tests_finished(self) -> bool:
        return self._queue is not None and self._queue.is_empty

    @property
    def has_pending(self) -> bool:
        return self._queue is not None and not self._queue.is_empty

    def add_node(self, node: WorkerController) -> None:
        self.nodes.append(node)

    def add_node_collection(self, node: WorkerController, tests: Sequence[str], *_: object) -> None:
        if self._collected:
            names = self._collected[0].gateway.id, node.gateway.id
            if difference := report_collection_diff(self._tests, tests, *names):
                raise pytest.UsageError(difference)
        self._tests = tests
        self._collected.append(node)
        if self._queue:  # It replaces one that crashed.
            self._queue.add(node)

    def schedule(self) -> None:
        if self._queue is None:
            recorded = costs.read()
            files = [test.partition("::")[0] for test in self._tests]
            estimates = [costs.estimate(test, recorded) for test in self._tests]
            self._queue = Queue(files, estimates, self._room)
            for node in self._collected:
                if node in self.nodes:
                    self._queue.add(node)
        if all(node.shutting_down for node in self.nodes):  # As after `--maxfail`.
            return
        for node, test in self._queue.orders():
            if test is None:
                node.shutdown()
            else:
                node.send_runtest_some([test])

    def mark_test_complete(self, node: WorkerController, *_: object) -> None:
        self._queue.finished(node)
        self.schedule()

    def mark_test_pending(self, test: str) -> None:
        self._queue.put_back(self._tests.index(test))
        self.schedule()

    def remove_node(self, node: WorkerController) -> str | None:
        self.nodes.remove(node)
        if self._queue is None or node not in self._collected:
            return None
        crashed_in = self._queue.remove(node)
        self.schedule()
        return None if crashed_in is None else self._tests[crashed_in]


class Queued:
    """The plugin that `--queue` turns on, in the process that controls the workers."""

    def __init__(self, config: pytest.Config) -> None:
        self._config = config
        self._pids: dict[WorkerController, int] = {}

    def pytest_configure_node(self, node: WorkerController) -> None:
        self._pids[node] = node.gateway._rinfo().pid

    def pytest_testnodedown(self, node: WorkerController) -> None:
        self._pids.pop(node, None)

    def pytest_keyboard_interrupt(self, excinfo: pytest.ExceptionInfo[BaseException]) -> None:
        """Passes Ctrl-C on to the workers, which have left the terminal's session."""
        for pid in self._pids.values() if excinfo.type is KeyboardInterrupt else ():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGINT)

    def pytest_xdist_make_scheduler(self) -> Scheduler:
        cores = len(os.sched_getaffinity(0))
        room = Room(cores=cores / 2, mib_a_second=min(cores, 32) * 30)
        return Scheduler(len(self._config.getoption("tx")), room)

    @pytest.hookimpl(trylast=True)
    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        """Names a failure at once, since the reports come only at the end."""
        if report.failed:
            terminal = self._config.pluginmanager.get_plugin("terminalreporter")
            crash = getattr(report.longrepr, "reprcrash", report.longrepr)
            terminal.write(f"\nFAILED {report.nodeid}\n{str(crash)[:2000]}\n", flush=True)


class Recorder:
    """The plugin of `--record-costs`. It writes each test's line as the test ends."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("w", buffering=1)
        self._meter: Meter | None = None
        self._before: dict[str, tuple[float, int]] = {}
        self._seconds: dict[str, float] = {}

    def pytest_configure_node(self, node: WorkerController) -> None:
        self._meter = self._meter or Meter(node.workerinput["testrunuid"])
        self._meter.add_worker(node.gateway.id, node.gateway._rinfo().pid)

    def pytest_xdist_node_collection_finished(self, node: WorkerController) -> None:
        self._before[node.gateway.id] = self._meter.used(node.gateway.id)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        worker = report.node.gateway.id
        self._seconds[worker] = self._seconds.get(worker, 0) + report.duration
        if report.when not in ("setup", "call"):
            cpu, written = self._before.get(worker, (0, 0))
            self._before[worker] = now = self._meter.used(worker)
            used = max(0, now[0] - cpu), max(0, now[1] - written) / (1 << 20)
            self._file.write(
                costs.line(report.nodeid, costs.Cost(self._seconds.pop(worker), *used))
            )

    def pytest_unconfigure(self) -> None:
        if self._meter:
            self._meter.stop()
        self._file.close()
