"""The token, TLS, bad input, and the server's bounds."""

import concurrent.futures
import contextlib
import http.client
import os
import resource
import socket
import ssl
import subprocess

import numpy as np
import pytest
import tensorstore
import xarray as xr

from serving.servers import get, served
from standins import COMMAND, MIB, noise

VALUES = noise(1, 8 * MIB)


@pytest.fixture(autouse=True)
def _dataset(pool):
    pool.create("bay/sst", VALUES.shape, "u1", dims=("x",))[:] = VALUES


@pytest.fixture
def certificate(tmp_path):
    files = tmp_path / "certificate.pem", tmp_path / "key.pem"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test"
    command += " -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(
        [*command.split(), "-out", files[0], "-keyout", files[1]], check=True, capture_output=True
    )
    return files


@pytest.fixture
def many_files():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def connect(server):
    return socket.create_connection((server.parts.hostname, server.parts.port), timeout=120)


def test_nothing_is_answered_without_the_token(stand_ins):
    with served(stand_ins, "bay") as server:
        assert server.parts.hostname == "127.0.0.1"
        origin, token = f"http://{server.parts.netloc}", server.token
        urls = [server.latest, server.url, f"{server.url}/sst/0", f"{server.url}/no/zarr.json"]
        wrong = ["", "0" * 32, token[:-1], f"{token}0", f"x/../{token}"]
        for url in (origin + "/", *(url.replace(token, it) for url in urls for it in wrong)):
            assert {get(url, method)[0] for method in ("GET", "HEAD", "PUT")} == {401}
    with served(stand_ins, "bay") as second:
        assert second.token != token


def test_only_missing_metadata_gives_404_and_nothing_can_be_written(stand_ins):
    with served(stand_ins, "bay") as server:
        for key in (".zarray", "no/zarr.json", "sst/.zgroup"):
            assert get(f"{server.url}/{key}")[0] == 404
        for key in ("no/0", "sst", "sst/4", "sst/c/4", "sst/0.0", "sst/c", "%ff/0", "sst//0"):
            assert get(f"{server.url}/{key}")[0] == 400
        assert get(server.url.rpartition("/")[0])[0] == 400
        for method in ("PUT", "POST", "DELETE"):
            assert get(f"{server.url}/sst/0", method)[0] == 405


def test_a_range_gets_its_bytes(stand_ins):
    with served(stand_ins, "bay") as server:
        url, chunk = f"{server.url}/sst/c/1", VALUES[2 * MIB : 4 * MIB].tobytes()
        assert (get(url), get(url, "HEAD")) == ((200, chunk), (200, b""))
        parts = {"5-9": chunk[5:10], "-3": chunk[-3:], "7-": chunk[7:], f"9-{9 * MIB}": chunk[9:]}
        for asked, part in parts.items():
            assert get(url, Range=f"bytes={asked}") == (206, part)
        for asked in (f"{2 * MIB}-", "9-5", "-0", "x", "0-1,5-6"):
            assert get(url, Range=f"bytes={asked}")[0] == 416


def test_clients_read_over_tls(stand_ins, certificate):
    tls = ["--tls-cert", certificate[0], "--tls-key", certificate[1]]
    with served(stand_ins, "bay", *tls) as server:
        assert server.parts.scheme == "https"
        with pytest.raises((http.client.HTTPException, OSError)):
            get(server.url.replace("https", "http"))
        trusting = {"ssl": ssl.create_default_context(cafile=certificate[0])}
        dataset = xr.open_zarr(server.url, zarr_format=3, storage_options=trusting)
        np.testing.assert_array_equal(dataset.sst, VALUES)


def test_other_machines_are_served_only_over_tls(stand_ins, certificate):
    """In a network namespace of its own, which nothing can reach."""
    if os.geteuid() or subprocess.run(["unshare", "--net", "true"], check=False).returncode:
        pytest.skip("it takes a network namespace")
    command = ["unshare", "--net", COMMAND, "serve", "bay", "--listen", "0.0.0.0:0"]
    done = subprocess.run(command, env=stand_ins.env, capture_output=True, text=True, timeout=60)
    assert (done.returncode, done.stdout) == (1, "")
    assert "--tls-cert" in done.stderr
    command += ["--tls-cert", certificate[0], "--tls-key", certificate[1]]
    with subprocess.Popen(command, env=stand_ins.env, stdout=subprocess.PIPE, text=True) as server:
        line = server.stdout.readline()
        server.kill()
    assert f" https://{socket.gethostname()}:" in line


def test_a_bad_command_fails_with_one_line(stand_ins, tmp_path, certificate):
    secret = "s3cret" * 6
    for name, mode, text in [
        ("open", 0o644, secret),
        ("odd", 0o600, f"{secret}/"),
        ("short", 0o600, "a"),
    ]:
        (tmp_path / name).write_text(text)
        (tmp_path / name).chmod(mode)
    with socket.create_server(("127.0.0.1", 0)) as taken:
        cases = {
            "no array or group": ["nothing"],
            "bad name": ["/"],
            "like 127.0.0.1:8080": ["bay", "--listen", "127.0.0.1"],
            "in use": ["bay", "--listen", f"127.0.0.1:{taken.getsockname()[1]}"],
            "--chunk-size": ["bay", "--chunk-size", "1GiB"],
            "chmod 600": ["bay", "--token-file", tmp_path / "open"],
            "letters": ["bay", "--token-file", tmp_path / "odd"],
            "32 to 256": ["bay", "--token-file", tmp_path / "short"],
            "--tls-key": ["bay", "--tls-cert", certificate[0]],
            "no certificate": ["bay", "--tls-cert", certificate[1], "--tls-key", certificate[1]],
            "private key": ["bay", "--tls-cert", certificate[0], "--tls-key", certificate[0]],
        }
        for said, words in cases.items():
            done = stand_ins.command("serve", *words, check=False)
            assert (bool(done.returncode), done.stdout, done.stderr.count("\n")) == (True, "", 1), (
                done
            )
            assert said in done.stderr
            assert secret not in done.stderr


def test_a_bad_request_ends_only_its_own_connection(stand_ins):
    with served(stand_ins, "bay") as server:
        start = f"GET {server.parts.path}/sst/0 HTTP/1.1\r\n".encode()
        for sent in (VALUES[:999].tobytes(), start + b"A: " + b"a" * MIB, start + b"\0\r\n\r\n"):
            with connect(server) as connection, contextlib.suppress(ConnectionError):
                connection.sendall(sent)
                assert connection.makefile("rb").read()[9:12] in (b"", b"400", b"431")
        assert get(f"{server.url}/sst/0")[0] == 200


@pytest.mark.waits
@pytest.mark.usefixtures("many_files")
def test_idle_strangers_do_not_keep_a_reader_out(stand_ins):
    with served(stand_ins, "bay") as server, contextlib.ExitStack() as stack:
        strangers = [stack.enter_context(connect(server)) for _ in range(700)]
        assert len(os.listdir(f"/proc/{server.process.pid}/fd")) < 512 + 64
        assert get(f"{server.url}/sst/0")[0] == 200
        assert strangers[0].recv(1) == b""


@pytest.mark.slow
@pytest.mark.usefixtures("many_files")
def test_more_readers_than_connections_are_all_served_in_bounded_memory(stand_ins):
    """Their chunks are 1.2 GiB, and a stand-in's server has 32 MiB for chunks."""
    with served(stand_ins, "bay") as server:
        before = server.peak_mib()
        connections = [http.client.HTTPConnection(server.parts.netloc) for _ in range(600)]

        def read(n):
            with contextlib.closing(connections[n]) as connection:
                response, start = connection.getresponse(), n % 4 * 2 * MIB
                parts = iter(lambda: response.read(MIB // 8), b"")
                wanted = (it.tobytes() for it in np.split(VALUES[start : start + 2 * MIB], 16))
                return all(got == it for got, it in zip(parts, wanted, strict=True))

        for n, connection in enumerate(connections):
            connection.request("GET", f"{server.parts.path}/sst/{n % 4}")
        with concurrent.futures.ThreadPoolExecutor(len(connections)) as threads:
            assert all(threads.map(read, range(len(connections))))
        assert server.peak_mib() - before < 160


def test_tensorstore_reads_with_only_the_url(stand_ins):
    with served(stand_ins, "bay") as server:
        array = tensorstore.open({"driver": "zarr3", "kvstore": f"{server.url}/sst/"}).result()
        np.testing.assert_array_equal(array[5:9].read().result(), VALUES[5:9])


def test_versions_in_use_are_bounded_and_none_is_dropped_for_another(stand_ins, pool):
    array = pool.open("bay/sst")
    array.attrs["history"] = "x" * (MIB - 100)  # Each version's metadata then takes 4 MiB.
    with served(stand_ins, "bay") as server:
        urls, status = [server.url], 200
        while status == 200:
            assert len(urls) <= 16
            array[0] = len(urls)
            assert all(get(f"{url}/.zgroup")[0] == 200 for url in urls)
            status, body = get(server.latest)
            urls += [body.decode()] if status == 200 else []
        assert (status, b"as many versions" in body) == (503, True)
        firsts = [get(f"{url}/sst/0", Range="bytes=0-0")[1][0] for url in urls]
        assert firsts == [VALUES[0], *range(1, len(urls))]
