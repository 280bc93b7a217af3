"""Roles that compute with Dask, whose workers are processes on several nodes."""

import contextlib
import os
import subprocess
import sys
import time
import warnings
from pathlib import Path

from ..log import now
from .files import contents, steps
from .trials import Trials

STEPS = 12


class Workers(Trials):
    @contextlib.contextmanager
    def scheduler(self):
        import distributed

        from saltpan.xarray import write_dataset

        def make_source(pool):
            if not pool.list(self.source):
                write_dataset(steps(0, STEPS), self.source, pool=pool)

        warnings.simplefilter("ignore")
        self.workers, self.source = {}, f"source/{self.life}"
        self.persist("make", make_source)
        options = {"n_workers": 0, "dashboard_address": None, "host": "127.0.0.1"}
        with distributed.LocalCluster(**options) as cluster, distributed.Client(cluster) as client:
            self.dask = client
            try:
                yield
            finally:
                for each in self.workers.values():
                    each.kill(), each.wait()

    def start_workers(self, nodes):
        """One on each of these nodes. A worker that has closed is replaced."""
        command = ["setpriv", "--pdeathsig=KILL", sys.executable, "-m"]
        command += ["distributed.cli.dask_worker", self.dask.scheduler.address, "--nthreads=2"]
        command += ["--no-nanny", "--no-dashboard", "--host=127.0.0.1"]
        command += [f"--local-directory={self.dir}/files"]
        for node in (n for n in nodes if n not in self.workers or not self.is_working(n)):
            env = os.environ | {"SALTPAN_SOCKET": f"{self.dir}/run/node-{node}.sock"}
            self.workers[node] = subprocess.Popen(command, env=env)
        while len(self.dask.nthreads()) < sum(map(self.is_working, nodes)):
            time.sleep(0.1)

    def is_working(self, node):
        return self.workers[node].poll() is None

    def chunks(self, pool):
        """The source, of which each task reads one step from the pool."""
        import dask.array as da
        import xarray as xr

        read = lambda name: da.from_array(pool.open(f"{self.source}/{name}"), (1, -1))
        return xr.Dataset({name: (("time", "x"), read(name)) for name in "ab"})

    def foreman(self):
        """Its workers read, append and write regions, whatever fails meanwhile."""
        self.sites = self.draw.sample(range(self.nodes), 3)
        with self.scheduler():
            self.rounds(self.compute, self.compute_again, self.write_once, rest=0.3)

    def compute(self, op, node, _name):
        self.start_workers(self.sites)
        is_same = self.chunks(self.pool(node)).compute().equals(steps(0, STEPS))
        self.claim(op, [57, 5], "workers read other values", is_same, True)

    def compute_again(self, op, node, name):
        """After an error the same delayed append is computed again, and must land once."""
        from saltpan import NotRepeatable
        from saltpan.xarray import write_dataset

        self.start_workers(self.sites)
        pool = self.pool(node)
        write_dataset(steps(0, 2), name, pool=pool)
        more = self.chunks(pool).isel(time=slice(2, None))
        delay = lambda pool: write_dataset(
            more, name, append_dim="time", key="rest", pool=pool, compute=False
        )
        append = delay(pool)
        for _ in range(self.draw.choice([1, 2])):
            is_made = False
            while not is_made and self.running(0.1):
                self.start_workers(self.sites)
                with self.call("compute", node):
                    append.compute()
                    is_made = True
            found = self.persist("look", lambda pool: contents(pool, name))
            allowed = [0, STEPS], *[[0, 2]] * (not is_made)
            self.claim(op, [52, 57], "a delayed append did not land once", found, *allowed)
        if is_made:
            end = self.answer(lambda: delay(self.pool(node)), NotRepeatable)
            self.claim(op, [52], "an append's key was taken twice", end, "NotRepeatable")

    def write_once(self, op, node, name):
        """The chunks of a region appear together, and as the call said."""
        from saltpan.xarray import write_dataset

        self.start_workers(self.sites)
        write_dataset(steps(1, STEPS + 1), name, pool=self.pool(node))
        with self.call("region", node) as (write, _):
            pool = self.pool(node)
            write_dataset(self.chunks(pool), name, region={"time": slice(0, STEPS)}, pool=pool)
        is_made = write["result"] == "ok" or write.get("outcome") == "committed"
        is_unsure = write["result"] == "OutcomeUnknown" and "outcome" not in write
        allowed = [[0, STEPS]] * (is_made or is_unsure) + [[1, STEPS + 1]] * (not is_made)
        found = self.persist("look", lambda pool: contents(pool, name))
        self.claim(op, [54, 21, 57], "a region is not as its call said", found, *allowed)

    def survivor(self):
        """Computes again and again while a worker's node is killed, until that worker closes."""
        node, kept, doomed = self.draw.sample(range(self.nodes), 3)
        self.sites, wanted = [kept, doomed], steps(0, STEPS)
        with self.scheduler():
            self.start_workers(self.sites)
            for _ in range(2):
                with self.call("compute", node) as (op, _):
                    self.compute(op, node, None)
            Path(self.dir, "asleep").symlink_to(str(doomed))
            deadline = now() + 60
            while self.is_working(doomed) and now() < deadline:
                with self.call("compute", node) as (op, _):
                    is_same = self.chunks(self.pool(node)).compute().equals(wanted)
                    self.claim(op, [57, 5], "workers read other values", is_same, True)
                self.claim(op, [57, 60], "a worker's node took a job with it", op["result"], "ok")
            left = [each for each in self.sites if self.is_working(each)]
            self.claim(op, [57], "other workers are left than the unharmed one", left, [kept])
