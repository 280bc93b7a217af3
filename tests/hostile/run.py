"""One run: rounds of attacks beside the victim, each ended by a restart of the whole pool."""

import contextlib
import dataclasses
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import saltpan

from . import attacks, traces, watch
from .plan import QUOTAS, Attack, Episode
from .record import Record

OPERATOR, HOSTILE, VICTIM = 0, 61001, 61002
ROUND_S = 300
_FLASH = "512MiB"
_UNLIMITED_MIB = 1 << 30
_SHARE_OF_FLASH_MIB = 192
_GRACE_S = 10
_ATTACKERS_NICENESS = 5
_ONE_THREAD = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}


class Child:
    """A program whose reports go to the record."""

    def __init__(self, record: Record, who: str, args: list[object], **options: object) -> None:
        self.who = who
        self.ready = threading.Event()
        self.last_words: list[str] = []
        self.process = subprocess.Popen(
            list(map(str, args)),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            env=os.environ | _ONE_THREAD,
            # Linux shares processors between sessions first, much as it would between jobs.
            start_new_session=True,
            **options,
        )
        self._reader = threading.Thread(target=self._read, args=(record,), daemon=True)
        self._reader.start()

    def _read(self, record: Record) -> None:
        for line in self.process.stdout:
            try:
                ((kind, body),) = json.loads(line).items()
            except (ValueError, AttributeError):
                kind, body = "stderr", line.rstrip()[:500]
                self.last_words = [*self.last_words[-3:], body]
            record.add(self.who, kind, body)
            if kind == "ready":
                self.ready.set()
        self.ready.set()

    def end(self, within_s: float) -> int | None:
        """Its exit code, or None if it had to be killed."""
        self.process.stdin.close()
        try:
            return self.process.wait(max(within_s, 0))
        except subprocess.TimeoutExpired:
            self.process.kill()
            self.process.wait()
            return None
        finally:
            self._reader.join()


class Run:
    def __init__(self, dir: Path, nodes: int, memory_mib: int, command: str, raw: Path) -> None:
        self.record = Record(dir)
        self._pool, self._nodes, self._memory_mib = dir / "pool", nodes, memory_mib
        # Where the other users can run them.
        self._command, self._raw = shutil.copy(command, dir), shutil.copy(raw, dir)
        self._confirmed = [0] * nodes
        self._episodes_since_cleaning = 0

    def run(self, episodes: Iterator[Episode], seconds: float) -> None:
        memory = f"{self._memory_mib}MiB"
        control = self._python("control", "probe", OPERATOR, str(self.record.dir / "probe"))
        try:
            self._must("up", "--nodes", self._nodes, "--memory", memory, "--flash", _FLASH)
            set_up = self._python("victim", "set_up", VICTIM, str(self._pool), self._nodes)
            if set_up.end(120) != 0:
                raise RuntimeError(f"cannot make the victim's arrays: {set_up.last_words}")
            deadline = time.monotonic() + seconds
            while self._round(episodes, min(deadline, time.monotonic() + ROUND_S)):
                if not self._restart() or time.monotonic() > deadline:
                    break
            if not self.record.fatal.is_set():
                with self._watched():
                    time.sleep(1)
        finally:
            control.end(0)
            self._saltpan("down")

    def _round(self, episodes: Iterator[Episode], deadline: float) -> bool:
        """Whether it ran any episode, and the pool is still there."""
        played = False
        with self._watched():
            while time.monotonic() < deadline and not self.record.fatal.is_set():
                if (episode := next(episodes, None)) is None:
                    break
                self._play(episode)
                played = True
        return played and not self.record.fatal.is_set()

    def _restart(self) -> bool:
        """With all that the last episodes left in the directory, and in its log."""
        self.record.episode = f"the restart after {self.record.episode}"
        self.record.show("restarting the pool")
        try:
            self._must("down")
            self._must("up")
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            self.record.violation("operator", "restart", str(error), fatal=True)
        return not self.record.fatal.is_set()

    @contextlib.contextmanager
    def _watched(self) -> Iterator[None]:
        """Runs the victim and the watchers."""
        record, stop, pool = self.record, threading.Event(), str(self._pool)
        pids = [
            node["pid"] for node in json.loads(self._saltpan("status", "--json").stdout)["nodes"]
        ]
        victims = [
            self._python(
                "victim", "commit", VICTIM, pool, node, self._nodes, last, who=f"victim {node}"
            )
            for node, last in enumerate(self._confirmed)
        ]
        victims.append(self._python("victim", "manage", VICTIM, pool, self._nodes))

        def watch_victims() -> None:
            while not stop.wait(0.1):
                if any(victim.process.poll() is not None for victim in victims):
                    record.fatal.set()

        with ThreadPoolExecutor(5) as threads:
            watchers = [
                threads.submit(watch_victims),
                threads.submit(watch.starvation, record, pids, stop),
                threads.submit(watch.nodes, record, pids, self._memory_mib, stop),
                threads.submit(watch.commands, record, self._saltpan, OPERATOR, self._nodes, stop),
                threads.submit(watch.commands, record, self._saltpan, VICTIM, self._nodes, stop),
            ]
            try:
                for victim in victims:
                    victim.ready.wait(60)
                yield
            finally:
                stop.set()
                for victim in victims:
                    victim.process.stdin.close()
                for victim in victims:
                    if victim.end(0 if record.fatal.is_set() else 30) not in (0, None):
                        record.violation(
                            victim.who, "victim", f"it ended: {victim.last_words}", fatal=True
                        )
        for watcher in watchers:
            watcher.result()
        for node in range(self._nodes):
            self._confirmed[node] = max(record.bodies("confirmed", f"victim {node}"), default=0)

    def _play(self, episode: Episode) -> None:
        record = self.record
        try:
            operator = saltpan.connect(self._pool, episode.number % self._nodes)
            if episode.cleans_first or self._episodes_since_cleaning >= 3:
                self._clean(operator)
            self._episodes_since_cleaning += 1
            self._must("quota", HOSTILE, episode.quota)
            record.episode = str(episode)
            record.add("plan", "episode", dataclasses.asdict(episode))
            record.show(record.episode)
            for attacker in self._attack(episode):
                for trace in record.bodies("absent", attacker.who):
                    if traces.is_present(operator, trace):
                        record.violation(attacker.who, "refusal", f"a refused call left {trace}")
        except (saltpan.Error, ValueError, RuntimeError) as error:
            record.violation("operator", "operator", repr(error)[:300], fatal=True)

    def _attack(self, episode: Episode) -> list[Child]:
        attackers = [self._start(episode, *numbered) for numbered in enumerate(episode.attacks)]
        for attacker in attackers:
            # What its own threads take of the machine is the scheduler's business, not the pool's.
            os.setpriority(os.PRIO_PROCESS, attacker.process.pid, _ATTACKERS_NICENESS)
        self.record.fatal.wait(episode.seconds)
        deadline = time.monotonic() + (0 if self.record.fatal.is_set() else _GRACE_S)
        for attacker in attackers:
            code = attacker.end(deadline - time.monotonic())
            # A store to a view has no call to raise from, so its refusal is a message and a signal.
            was_told = any(line.startswith("saltpan: ") for line in attacker.last_words)
            if code and not was_told:
                what = f"the program ended with {code}: {attacker.last_words}"
                self.record.violation(attacker.who, "clear", what)
        return attackers

    def _start(self, episode: Episode, place: int, attack: Attack) -> Child:
        prefix = f"hostile/{episode.number}.{place}"
        who, pool = f"{attack.name} {episode.number}.{place}", self._pool
        mib = (
            _UNLIMITED_MIB if QUOTAS[episode.quota] else _SHARE_OF_FLASH_MIB // len(episode.attacks)
        )
        rest = prefix, attack.seed, episode.seconds, mib
        if attack.name in attacks.ALL:
            where = attack.name, str(pool), attack.node
            return self._python("attacks", "run", HOSTILE, *where, *rest, who=who)
        socket = pool / "run" / f"node-{attack.node}.sock"
        args = [self._raw, attack.name.removeprefix("raw-"), socket, *rest]
        return Child(self.record, who, args, cwd="/", **_as_user(HOSTILE))

    def _clean(self, operator: saltpan.Pool) -> None:
        """The operator removes what the hostile user left, which is costly too."""
        self.record.episode = f"cleaning up after {self.record.episode}"
        self._episodes_since_cleaning = 0

        def remove(delete, name: str) -> None:
            with contextlib.suppress(saltpan.NotFound):
                delete(name)

        snapshots = [name for name in operator.list_snapshots() if name.startswith("hostile/")]
        with ThreadPoolExecutor(32) as threads:
            list(threads.map(lambda name: remove(operator.delete_snapshot, name), snapshots))
            list(threads.map(lambda name: remove(operator.delete, name), operator.list("hostile")))

    def _python(self, module: str, function: str, uid: int, *args: object, who: str = "") -> Child:
        program = [sys.executable, "-m", f"{__package__}.child", module, function, uid]
        return Child(self.record, who or module, [*program, json.dumps(args)])

    def _saltpan(
        self, *args: object, uid: int = OPERATOR, node: int | None = None, timeout: float = 120
    ) -> subprocess.CompletedProcess[str]:
        env = {name: value for name, value in os.environ.items() if not name.startswith("SALTPAN_")}
        if node is None:
            env["SALTPAN_POOL"] = str(self._pool)
        else:
            env["SALTPAN_SOCKET"] = str(self._pool / "run" / f"node-{node}.sock")
        options = {"capture_output": True, "text": True, "timeout": timeout, **_as_user(uid)}
        return subprocess.run([self._command, *map(str, args)], env=env, cwd="/", **options)

    def _must(self, *args: object) -> None:
        if (done := self._saltpan(*args)).returncode:
            raise RuntimeError(f"`saltpan {args[0]}` failed: {done.stderr.strip()}")


def _as_user(uid: int) -> dict[str, object]:
    return {} if uid == OPERATOR else {"user": uid, "group": uid, "extra_groups": []}
