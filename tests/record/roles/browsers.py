"""A role that reads through `saltpan serve`, with zarr-python."""

import os
import subprocess
import urllib.error
import urllib.request

from ..client import COMMAND
from ..stamps import TILED, index, random_box, whole
from .trials import Trials

FAILURES = (503, 590, 591)


class Browsers(Trials):
    def browser(self):
        """Asks for the newest URL, and reads from it and from earlier ones, across faults."""
        while self.running(0.2):
            node, name = self.any_node(), self.draw.choice([*TILED, "days", "days"])
            command = ["setpriv", "--pdeathsig=KILL", COMMAND, "serve", name, "--keep", "15s"]
            command += ["--chunk-size", "1KiB" if name == "days" else "256KiB"]
            env = os.environ | {"SALTPAN_SOCKET": f"{self.dir}/run/node-{node}.sock"}
            with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) as server:
                try:
                    if line := server.stdout.readline():
                        self.browse(node, name, line.split()[-1].rpartition("/")[0] + "/latest")
                        assert server.poll() is None, "the server ended by itself"
                finally:
                    server.kill()

    def browse(self, node, name, latest):
        known = []
        for _ in range(60):
            if not self.running(0.3):
                return
            with self.call("http", node, name=name) as (op, note):
                is_old = bool(known) and self.draw.random() < 0.4
                status = self.status_of(lambda: self.fetch(op, note, latest, known, is_old))
                self.claim(
                    op, [161], "a failure had a status that is not 5xx", status, 200, *FAILURES
                )
                if not is_old:
                    self.claim(op, [161], "no answer in a whole pool", status, 200, needs="calm")

    def status_of(self, action):
        import aiohttp

        try:
            action()
        except (urllib.error.HTTPError, aiohttp.ClientResponseError) as error:
            return error.status
        return 200

    def fetch(self, op, note, latest, known, is_old):
        import zarr

        node, name = op["node"], op["name"]
        if not is_old:
            # A URL keeps its number while nothing changes, so it must be right for this one too.
            with self.pool(node).snapshot(name) as fixed:
                least = fixed.version
            url = urllib.request.urlopen(latest, timeout=120).read().decode()
            known.append((url, max(least, int(url.rpartition("/")[2].partition("-")[0]))))
        url, version = self.draw.choice(known) if is_old else known[-1]
        note(version=version)
        group = zarr.open_group(url, mode="r", zarr_format=self.draw.choice([2, 3]))
        for full in ["days/u", "days/v"] if name == "days" else [name]:
            handle, array = self.open(node, full), group[full.rpartition("/")[2]]
            is_all = name == "days" or self.draw.random() < 0.3
            box = whole(full, array.shape[0]) if is_all else random_box(self.draw, array.shape)
            self.saw(op, handle, box, array[index(box)], "http", all=is_all)
