"""Measure `saltpan serve`: the time of one cached chunk, and the rate to several readers.

    python bench/serve.py [--mib 1024] [--readers 8] [--chunk-size 2MiB] [--memory 4GiB] [--tls]

It starts a pool of its own. The data does not compress, each reader is a process, and every
byte that a reader gets is compared with what was written.
"""

import argparse
import contextlib
import http.client
import json
import multiprocessing
import os
import ssl
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np

import saltpan

COMMAND = Path(sys.executable).with_name("saltpan")
ROW = 721 * 1440  # A field at a quarter of a degree, so chunks and blocks do not line up.


def rows(first: int, count: int) -> np.ndarray:
    draw = lambda row: np.random.default_rng(row).bit_generator.random_raw(ROW // 2)  # noqa: E731
    return np.stack([draw(first + n) for n in range(count)]).view("u4").reshape(count, 721, 1440)


def fetcher(url: str, name: str) -> tuple[Callable[[int, int], np.ndarray], list[int]]:
    """A function that gets a chunk over one connection, and the chunks' shape."""
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc)
    if parts.scheme == "https":
        connection = http.client.HTTPSConnection(parts.netloc, context=ssl.create_default_context())

    def ask(key: str) -> http.client.HTTPResponse:
        connection.request("GET", f"{parts.path}/{name}/{key}")
        response = connection.getresponse()
        assert response.status == 200
        return response

    shape = json.load(ask(".zarray"))["chunks"]
    out = np.empty(shape, "u4")

    def fetch(row: int, part: int) -> np.ndarray:
        assert ask(f"{row}.{part}.0").readinto(memoryview(out).cast("B")) == out.nbytes
        return out

    return fetch, shape


def reader(
    client: str, url: str, name: str, first: int, count: int
) -> Callable[[np.ndarray], bool]:
    """A function that reads some rows, and says whether they are as given."""
    if client == "zarr":
        import zarr

        array = zarr.open_array(f"{url}/{name}", mode="r", zarr_format=3)
        read = lambda start, end: array[start:end]  # noqa: E731
    elif client == "tensorstore":
        import tensorstore

        store = tensorstore.open({"driver": "zarr3", "kvstore": f"{url}/{name}/"}).result()
        read = lambda start, end: store[start:end].read().result()  # noqa: E731
    else:
        fetch, (height, width, _) = fetcher(url, name)

        def is_right(wanted: np.ndarray, row: int, y: int) -> bool:
            part = wanted[row : row + height, y : y + width]
            return np.array_equal(
                fetch((first + row) // height, y // width)[:, : part.shape[1]], part
            )

        places = [(row, y) for row in range(0, count, height) for y in range(0, 721, width)]
        return lambda wanted: all(is_right(wanted, *it) for it in places)
    return lambda wanted: all(
        np.array_equal(read(first + n, first + n + 4), wanted[n : n + 4])
        for n in range(0, count, 4)
    )


def read_twice(client, url, name, first, count, barrier) -> None:
    wanted, read = rows(first, count), reader(client, url, name, first, count)
    for _ in range(2):
        barrier.wait()
        assert read(wanted)
        barrier.wait()


def processor_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def rates(client: str, url: str, readers: int, count: int, pid: int) -> str:
    context = multiprocessing.get_context("spawn")
    barrier, said = context.Barrier(readers + 1, timeout=300), []
    tasks = [(client, url, client, n * count, count, barrier) for n in range(readers)]
    processes = [context.Process(target=read_twice, args=task) for task in tasks]
    for process in processes:
        process.start()
    for kind in ("first read", "again"):
        barrier.wait()
        start, used = time.perf_counter(), processor_s(pid)
        barrier.wait()
        seconds, gb = time.perf_counter() - start, readers * count * ROW * 4 / 1e9
        said.append(
            f"{kind} {gb / seconds:.2f} GB/s ({(processor_s(pid) - used) / gb:.2f} CPU-s/GB)"
        )
    for process in processes:
        process.join()
    return ", ".join(said)


def latency(url: str) -> str:
    (fetch, _), times = fetcher(url, "http"), []
    for _ in range(1010):
        start = time.perf_counter()
        chunk = fetch(1, 0)
        times.append(1000 * (time.perf_counter() - start))
    assert np.array_equal(chunk, rows(len(chunk), len(chunk))[:, : chunk.shape[1]])
    median, tail = np.percentile(times[10:], [50, 99])
    return f"{chunk.nbytes / 1e6:.2f} MB in {median:.2f} ms, 99% in {tail:.2f} ms"


@contextlib.contextmanager
def pool_in(dir: str, memory: str) -> Iterator[Path]:
    command = [COMMAND, "--pool", pool := Path(dir, "pool")]
    try:
        subprocess.check_output([*command, "up", "--nodes", "8", "--memory", memory])
        yield pool
    finally:
        subprocess.check_output([*command, "down"])


def tls_options(dir: str) -> list[str]:
    certificate, key = f"{dir}/certificate.pem", f"{dir}/key.pem"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=bench"
    command += " -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(
        [*command.split(), "-out", certificate, "-keyout", key],
        check=True,
        stderr=subprocess.DEVNULL,
    )
    os.environ["SSL_CERT_FILE"] = os.environ["TENSORSTORE_CA_BUNDLE"] = certificate
    return ["--tls-cert", certificate, "--tls-key", key]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mib", type=int, default=1024, help="what each kind of client reads")
    parser.add_argument("--readers", type=int, default=8)
    parser.add_argument("--chunk-size", default="2MiB", help="up to 16MiB")
    parser.add_argument("--memory", default="4GiB", help="of each node")
    parser.add_argument("--clients", default="http,zarr,tensorstore", help="http comes first")
    parser.add_argument("--tls", action="store_true")
    args = parser.parse_args()
    count = max(1, (args.mib << 20) // (args.readers * ROW * 16)) * 4
    with tempfile.TemporaryDirectory(dir="/var/tmp") as dir, pool_in(dir, args.memory) as pool:
        writer = saltpan.connect(pool, node=1)
        for client in (clients := args.clients.split(",")):
            array = writer.create(f"field/{client}", (args.readers * count, 721, 1440), "u4")
            for first in range(0, len(array), count):
                array[first : first + count] = rows(first, count)
        command = [COMMAND, "--pool", pool, "exec", "--node", "0", "--", COMMAND, "serve", "field"]
        command += ["--chunk-size", args.chunk_size, *(tls_options(dir) if args.tls else ())]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
            try:
                url = server.stdout.readline().split()[-1]
                for client in clients:
                    print(f"{client}: {rates(client, url, args.readers, count, server.pid)}")
                print(f"a cached chunk: {latency(url)}")
            finally:
                server.kill()


if __name__ == "__main__":
    main()
