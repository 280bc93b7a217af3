"""For `--s3`: two servers, each with one bucket that is an archive. Only "shaky" is struck."""

import contextlib
import ctypes
import http.client
import os
import shutil
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..s3 import minio
from .log import now

CLONE_NEWNET = 0x4000_0000


class Bucket:
    def __init__(self, dir: Path, name: str, spaces: list[int]) -> None:
        """`spaces` are processes, whose network namespaces get the server on their own loopback."""
        assert minio.MINIO, "--s3 needs MinIO; run `make build-minio`"
        self.dir, self.name, self.reserved = dir, name, minio.reserve_port()
        self.port = self.reserved.getsockname()[1]
        self.endpoint = f"http://127.0.0.1:{self.port}"
        self.keys = dir / "conf" / "s3.credentials"
        self.keys.touch(0o600), self.keys.write_text(minio.CREDENTIALS)
        self.start()
        minio.client(self.endpoint).create_bucket(Bucket=name)
        for pid in spaces:
            with ThreadPoolExecutor(1) as thread:
                listener = thread.submit(listen_in, pid, self.port).result()
            threading.Thread(target=self.relay, args=[listener], daemon=True).start()

    def settings(self) -> str:
        keys = {"url": f"s3://{self.name}", "endpoint": self.endpoint, "credentials": self.keys}
        return "".join(f'archives.{self.name}.{key} = "{value}"\n' for key, value in keys.items())

    def start(self) -> None:
        prefix = shutil.which("setpriv"), "--pdeathsig=KILL"
        with open(self.dir / "log" / f"s3-{self.name}.log", "a") as log:
            root = self.dir / f"s3-{self.name}"
            self.process = minio.start(root, self.port, *prefix, stdout=log, stderr=log)
        deadline = now() + 120
        while not self.is_ready():
            assert self.process.poll() is None, "MinIO has ended"
            assert now() < deadline, "MinIO does not start"
            time.sleep(0.1)

    def is_ready(self) -> bool:
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=10)
        with contextlib.suppress(OSError), contextlib.closing(connection):
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        return False

    def kill(self) -> None:
        self.process.kill(), self.process.wait()

    def relay(self, listener: socket.socket) -> None:
        while True:
            threading.Thread(target=self.join, args=[listener.accept()[0]], daemon=True).start()

    def join(self, near: socket.socket) -> None:
        address = "127.0.0.1", self.port
        with near, contextlib.suppress(OSError), socket.create_connection(address) as far:
            (answers := threading.Thread(target=pump, args=(far, near), daemon=True)).start()
            pump(near, far)
            answers.join()


def listen_in(pid: int, port: int) -> socket.socket:
    """Leaves the calling thread in that process's network namespace."""
    with open(f"/proc/{pid}/ns/net") as space:
        if ctypes.CDLL(None, use_errno=True).setns(space.fileno(), CLONE_NEWNET):
            raise OSError(code := ctypes.get_errno(), os.strerror(code))
    return socket.create_server(("127.0.0.1", port), backlog=256)


def pump(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 20):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)
