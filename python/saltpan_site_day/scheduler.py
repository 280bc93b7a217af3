"""One user's jobs on one node, started one after another as `srun` would start them."""

import json
import os
import subprocess
import tempfile
import time
from dataclasses import asdict, dataclass

from saltpan.errors import OutcomeUnknown, Refused, Unavailable
from saltpan_site_day import commands, log
from saltpan_site_day.board import Board, Orders, Phase
from saltpan_site_day.plan import COMMAND, FIRST_UID, TEAM_KINDS, Kind, Plan, kind_of

_LOOK_EVERY_S = 0.2


@dataclass
class Outlook:
    """What a node's worker last learned, which it keeps up to date for its users' queues."""

    orders: Orders
    in_service: list[int]


class Queue:
    """A user's jobs.

    Each node of the allocation starts a launcher for the job after the last that finished, so the
    workers need not agree on anything: a launcher that comes late joins the job as a spare.
    """

    def __init__(self, board: Board, plan: Plan, outlook: Outlook, user: int) -> None:
        self._board, self._plan, self._outlook, self._user = board, plan, outlook, user
        self._node, self._kind = board.pool.node, kind_of(user)

    def run(self) -> None:
        """Return once the working day is over, and the last job has ended."""
        tried = 0
        while (orders := self._outlook.orders).phase <= Phase.WORK:
            try:
                if self._user in orders.users and self._node in self._allocation():
                    if (finished := self._board.finished(self._user)) > tried:
                        # Its machine may have died between its last commit and its worker's log.
                        log.emit("job-finished", user=self._user, number=finished)
                        tried = finished
                    number = tried + 1
                    if orders.last_job is None or number <= orders.last_job:
                        tried = number if self._run_job(number) else tried
                        continue
            except (Unavailable, Refused, OutcomeUnknown) as error:
                log.emit("worker-waits", node=self._node, said=str(error))
            time.sleep(_LOOK_EVERY_S)

    def _allocation(self) -> list[int]:
        return self._plan.allocation(self._user, self._outlook.in_service)

    def _run_job(self, number: int) -> bool:
        """False if the job is to be requeued, because this node went out of service under it."""
        job = {"user": self._user, "number": number, "node": self._node}
        log.emit("job-started", **job)
        status, said = self._execute(number)
        log.emit("job-exited", **job, status=status, said=said[-2000:])
        if status == 0:
            # A launcher also succeeds when its node has been drained of a job that goes on.
            if self._kind != Kind.NOTEBOOK and self._board.finished(self._user) >= number:
                log.emit("job-finished", **job)
            return True
        self._outlook.in_service = commands.in_service(commands.status())
        if self._node not in self._outlook.in_service:
            return False
        log.emit("job-failed", **job, said=commands.last_line(said) or f"exit status {status}")
        self._board.set_failed()
        return True

    def _execute(self, number: int) -> tuple[int, str]:
        plan, user = self._plan, self._user
        command = [plan.python, "-m", "saltpan_site_day.programs", json.dumps(asdict(plan))]
        command += [str(user), str(number)]
        variables = {}
        if self._kind in TEAM_KINDS:
            command = [COMMAND, "run", f"--ranks={plan.ranks}", "--restartable", "--", *command]
            nodes = sorted({*self._allocation(), self._node})
            variables = {
                "SLURM_JOB_ID": f"day-{plan.id}-{user}-{number}",
                "SLURM_STEP_ID": "0",
                # A launcher that is told that it is alone would not let others join it.
                "SLURM_NTASKS": str(max(2, len(nodes))),
                "SLURM_PROCID": str(nodes.index(self._node)),
            }
        with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile() as errors:
            if plan.own_uids:
                os.chown(folder, FIRST_UID + user, FIRST_UID + user)
            options = commands.as_user(user, plan.own_uids, HOME=folder, **variables)
            with subprocess.Popen(
                command, stdin=subprocess.PIPE, stderr=errors, cwd=folder, **options
            ) as process:
                # Leaving the block closes the input, which ends a notebook, and then waits.
                while self._kind == Kind.NOTEBOOK and process.poll() is None and self._is_wanted():
                    time.sleep(_LOOK_EVERY_S)
            errors.seek(0)
            return process.returncode, errors.read().decode(errors="replace")

    def _is_wanted(self) -> bool:
        return self._user in self._outlook.orders.users and self._node in self._allocation()
