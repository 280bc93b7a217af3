"""Roles for what the pool remembers of work that is done: the records of jobs, and keys."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import saltpan

from ..client import COMMAND
from .extras import Extras

PROGRAM = """
import sys, saltpan
array = saltpan.connect().open(sys.argv[1])
for number in range(int(sys.argv[2])):
    with array.write(0).copying() as txn:
        txn.write_from(array.dtype.type(number).reshape(1))
"""
# A node of 384 MiB keeps 96 records, and several registrars share it.
MOST_JOBS = 60


class Receipts(Extras):
    def registrar(self) -> None:
        """122: runs small named jobs, and keeps asking `saltpan job` for their commits."""
        name, runs = f"register-{self.life}", self.nodes
        self.ensure_array(name, (1,), "u8")
        jobs = [job for node in range(self.nodes) for job in self.run_job(name, node)]
        while self.running(0.2):
            if runs < MOST_JOBS and self.draw.random() < 0.25:
                runs += 1
                jobs += self.run_job(name, self.any_node())
            for job in self.draw.sample(jobs, min(len(jobs), 3)):
                with self.call("recall", node := self.any_node(), of_job=job) as (_, note):
                    done = self.run_on(node, COMMAND, "job", f"job-{job}", "--json")
                    if not done.returncode:
                        note(recalled=json.loads(done.stdout)["totals"].get("commits", 0))
                    elif "no node remembers" in done.stderr:
                        note(recalled=0)
                    else:
                        raise saltpan.Unavailable(done.stderr)

    def run_on(self, node: int, *words: str, **env: str) -> subprocess.CompletedProcess[str]:
        env |= {"SALTPAN_SOCKET": f"{self.dir}/run/node-{node}.sock", "SALTPAN_RESTART_WAIT": "0"}
        return subprocess.run(words, env=os.environ | env, capture_output=True, text=True)

    def run_job(self, name: str, node: int) -> list[int]:
        """The number of its call, if it made all its commits."""
        commits = self.draw.randint(1, 9)
        with self.call("job", node, commits=commits) as (op, _):
            words = sys.executable, "-c", PROGRAM, name, str(commits)
            done = self.run_on(node, *words, SALTPAN_JOB=f"job-{op['op']}")
        return [] if done.returncode else [op["op"]]

    def repeater(self) -> None:
        """118: three threads append and add under one key, each until it hears that it is made."""
        rows, total = f"keyed-{self.life}/rows", f"keyed-{self.life}/total"
        self.ensure_array(rows, (0,), "u8"), self.ensure_array(total, (1,), "u8")
        made = 0

        def offer(pool: saltpan.Pool) -> bool:
            ranges = pool.open(rows).append(1, key=made), pool.open(total).update()
            try:
                with pool.transaction(*ranges, timeout=20).copying() as txn:
                    txn.read_into(count := np.empty(1, "u8"), range=1)
                    txn.write_from(np.array([made], "u8")), txn.write_from(count + 1, range=1)
                    self.ring(pool.node)
            except saltpan.NotRepeatable:
                return False
            return True

        def look(pool: saltpan.Pool) -> list[int]:
            with pool.snapshot(f"keyed-{self.life}") as fixed:
                stored = fixed[rows][:]
                return [
                    len(stored),
                    int(fixed[total][0]),
                    int((stored != range(len(stored))).sum()),
                ]

        while self.running(0.2):
            with ThreadPoolExecutor(3) as threads:
                wins = sum(threads.map(self.persist, ["offer"] * 3, [offer] * 3))
            made += 1
            got = self.persist("look", look)
            with self.call("tally", self.any_node()) as (op, _):
                self.claim(op, [118], "two commits had one key", wins, 0, 1)
                self.claim(op, [118], "a keyed commit is not there once", got, [made, made, 0])
