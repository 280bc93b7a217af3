"""Running `saltpan serve` for a test, and the clients that read from it."""

import contextlib
import http.client
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import IO
from urllib.parse import SplitResult, urlsplit

import numpy as np
import tensorstore
import xarray as xr
import zarr

from standins import COMMAND, StandIns

FORMATS = (2, 3)


@dataclass
class Server:
    url: str
    process: subprocess.Popen[str]
    errors: IO[str]

    @property
    def parts(self) -> SplitResult:
        return urlsplit(self.url)

    @property
    def token(self) -> str:
        return self.parts.path.split("/")[1]

    @property
    def latest(self) -> str:
        return f"{self.url.rpartition('/')[0]}/latest"

    def newest(self) -> str:
        status, body = get(self.latest)
        assert status == 200, body
        return body.decode()

    def log(self) -> str:
        self.errors.seek(0)
        return self.errors.read()

    def peak_mib(self) -> int:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) >> 10


@contextlib.contextmanager
def served(
    stand_ins: StandIns, *words: object, node: int = 0, user: int | None = None
) -> Iterator[Server]:
    """Afterwards it checks that the server has lived, and has written its token only once."""
    env = stand_ins.env | {"SALTPAN_SOCKET": str(stand_ins.dir / f"run/node-{node}.sock")}
    del env["SALTPAN_POOL"]
    who = {} if user is None else {"user": user, "group": user, "extra_groups": []}
    # By its descriptor, since the command may lie where only root can look.
    with open(COMMAND, "rb") as command, tempfile.TemporaryFile("a+") as errors:
        process = subprocess.Popen(
            ["saltpan", "serve", *map(str, words)],
            executable=f"/proc/self/fd/{command.fileno()}",
            pass_fds=[command.fileno()],
            env=env,
            stdout=subprocess.PIPE,
            stderr=errors,
            text=True,
            **who,
        )
        with process:
            try:
                server = Server(
                    process.stdout.readline().rpartition(" ")[2].strip(), process, errors
                )
                assert server.url, server.log()
                yield server
                assert process.poll() is None, server.log()
            finally:
                process.kill()
            assert server.token not in process.stdout.read() + server.log() + stand_ins.log_tails()


def get(url: str, method: str = "GET", **headers: str) -> tuple[int, bytes]:
    """It sends the path as it is, and follows no redirect."""
    host = urlsplit(url).netloc
    with contextlib.closing(http.client.HTTPConnection(host, timeout=120)) as connection:
        connection.request(method, url.partition(host)[2], headers=headers)
        response = connection.getresponse()
        return response.status, response.read()


def with_zarr(url: str, name: str, format: int) -> Callable[[], np.ndarray]:
    array = zarr.open_group(url, mode="r", zarr_format=format)[name]
    return lambda: array[...]


def with_xarray(url: str, name: str, format: int) -> Callable[[], np.ndarray]:
    dataset = xr.open_zarr(url, zarr_format=format, chunks=None, decode_cf=False)
    return lambda: dataset[name][...].to_numpy()


def with_tensorstore(url: str, name: str, format: int) -> Callable[[], np.ndarray]:
    once = {"http_request_retries": {"max_retries": 1, "initial_delay": "1ms"}}
    spec = {
        "driver": "zarr" if format == 2 else "zarr3",
        "kvstore": {"driver": "http", "base_url": f"{url}/", "path": f"{name}/"},
        "recheck_cached_metadata": False,
        "context": once,
    }
    array = tensorstore.open(spec, read=True).result()
    return lambda: array.read().result()


CLIENTS = (with_zarr, with_xarray, with_tensorstore)


def readers(url: str, name: str) -> list[Callable[[], np.ndarray]]:
    """Each client in each format, with the metadata read already. A call fetches every chunk."""
    return [client(url, name, format) for client in CLIENTS for format in FORMATS]
