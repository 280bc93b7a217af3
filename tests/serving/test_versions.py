"""A URL is of one version, and no client takes a failure for fill values."""

import concurrent.futures
import itertools
import threading
import time

import numpy as np
import pytest

from serving.servers import CLIENTS, FORMATS, get, readers, served
from standins import noise, wait_until

VALUES = noise(1, 1 << 20).view("i4").reshape(64, -1)
SMALL_CHUNKS = ("--chunk-size", "64KiB")


def create(pool, **options):
    array = pool.create("bay/sst", VALUES.shape, "i4", dims=("t", "x"), **options)
    array[:] = VALUES
    return array


def all_read(opened, values=VALUES):
    for read in opened:
        np.testing.assert_array_equal(read(), values)


def all_fail(opened, code):
    for read in opened:
        with pytest.raises(Exception, match=rf"\b{code}\b"):
            read()


def test_a_url_keeps_its_version_and_latest_tells_the_next(stand_ins, pool):
    array = create(pool)
    with served(stand_ins, "bay", *SMALL_CHUNKS) as server:
        pool.create("elsewhere", 1, "u1")[:] = 1
        assert server.newest() == server.url
        array[:] = 7
        sevens = server.newest()
        array.attrs["units"] = "K"
        assert server.newest() not in (server.url, sevens)
        pool.delete("bay", recursive=True)
        assert get(server.latest)[0] == 591
        create(pool)[:] = 8
        all_read(readers(server.url, "sst"))
        all_read(readers(sevens, "sst"), 7)
        all_read(readers(server.newest(), "sst"), 8)


def test_latest_neither_serves_nor_redirects_a_key(stand_ins, pool):
    create(pool)
    with served(stand_ins, "bay") as server:
        for key in ("zarr.json", ".zmetadata", "sst", "sst/.zarray", "sst/0.0", "sst/c/0/0"):
            assert get(f"{server.latest}/{key}")[0] == 400
        for client, format in itertools.product(CLIENTS, FORMATS):
            with pytest.raises(Exception, match="400"):
                client(server.latest, "sst", format)
        tunnelled = get(server.latest, Host="localhost:9")[1].decode()
        assert tunnelled == f"http://localhost:9{server.parts.path}"


def test_no_reader_sees_a_mix_however_fast_the_commits_come(stand_ins, pool):
    u, v = (pool.create(f"bay/{name}", VALUES.shape, "i4", dims=("t", "x")) for name in "uv")
    stop, confirmed = threading.Event(), [0]

    def write():
        while not stop.wait(0.01):
            with pool.transaction(u.write(), v.write()) as (x, y):
                x[:] = y[:] = confirmed[0] + 1
            confirmed[0] += 1

    with (
        served(stand_ins, "bay", *SMALL_CHUNKS, node=1) as server,
        concurrent.futures.ThreadPoolExecutor() as threads,
    ):
        writer, seen = threads.submit(write), 0
        try:
            for client, format in [*itertools.product(CLIENTS, FORMATS)] * 2:
                wait_until(lambda: confirmed[0] > seen or writer.done(), "a commit")  # noqa: B023
                least, url = confirmed[0], server.newest()
                (seen,) = np.unique([client(url, name, format)() for name in "uv"])
                assert seen >= least
        finally:
            stop.set()
        writer.result()


@pytest.mark.waits
def test_an_unused_old_version_expires_loudly_and_the_present_one_stays(stand_ins, pool):
    array = create(pool)
    with served(stand_ins, "bay", "--keep", "1s", *SMALL_CHUNKS) as server:
        opened = readers(server.url, "sst")
        time.sleep(3)
        all_read(opened)
        array[:] = 7

        def has_expired():
            time.sleep(3)  # Each look is a use.
            return get(f"{server.url}/zarr.json")[0] == 591

        wait_until(has_expired, "the version to expire")
        all_fail(opened, 591)
        assert get(f"{server.url}/sst/.zattrs")[0] == 591
        all_read(readers(server.newest(), "sst"), 7)


def test_rep10_a_token_may_follow_a_byte_order_mark(stand_ins, pool, tmp_path):
    create(pool)
    (token := tmp_path / "token").touch(0o600)
    token.write_text("t" * 32 + "\r\n", "utf-8-sig")
    with served(stand_ins, "bay", "--token-file", token) as server:
        assert f"/{'t' * 32}/" in server.url


def test_a_later_server_takes_no_url_of_an_earlier_one_for_its_own(stand_ins, pool, tmp_path):
    array, token = create(pool), tmp_path / "token"
    token.touch(0o600)
    token.write_text("t" * 32 + "\n")
    # No other test listens on this address, so the port stays free.
    address = "127.{}.{}.{}".format(*(stand_ins.status()["nodes"][0]["pid"] | 1 << 23).to_bytes(3))
    with served(stand_ins, "bay", "--token-file", token, "--listen", f"{address}:0") as first:
        opened = readers(first.url, "sst")
    array[:] = 7
    with served(stand_ins, "bay", "--token-file", token, "--listen", first.parts.netloc):
        all_fail(opened, 591)
        all_read(readers(first.newest(), "sst"), 7)
    with served(stand_ins, "bay", "--listen", first.parts.netloc):
        all_fail(opened, 401)


@pytest.mark.parametrize("how", ["chmod", "purge"])
def test_rights_that_are_revoked_fail_every_client(stand_ins, pool, second_user, how):
    array = create(pool, mode=0o644)
    with served(stand_ins, "bay", *SMALL_CHUNKS, user=second_user) as server:
        all_read(opened := readers(server.url, "sst"))
        if how == "chmod":
            array.chmod(0o600)
        else:
            pool.delete("bay/sst")
            pool.purge("bay/sst")
        all_fail(opened, 592)
        if how == "chmod":
            assert b"bay/sst (it is less open" in get(f"{server.newest()}/zarr.json")[1]
            assert get(f"{server.newest()}/sst/0.0")[0] == 400
            array.chmod(0o644)
            all_read(opened)


def test_lost_bytes_fail_every_client_and_the_rest_is_served(start_pool):
    stand_ins = start_pool(4)
    create(stand_ins.connect(3), scratch=True)
    stand_ins.connect(0).create("bay/kept", VALUES.shape, "i4", dims=("t", "x"))[:] = VALUES
    with served(stand_ins, "bay", *SMALL_CHUNKS) as server:
        opened = readers(server.url, "sst")
        stand_ins.kill(3, wipe=True)
        wait_until(lambda: stand_ins.status()["nodes"][3]["state"] == "down", "node 3 to be down")
        wait_until(lambda: get(f"{server.url}/sst/0.0")[0] == 590, "the loss to be known")
        all_fail(opened, 590)
        all_read(readers(server.url, "kept"))
        wait_until(lambda: "bay/sst" in server.log(), "the cause to be logged")


@pytest.mark.usefixtures("usual_restart_wait")
@pytest.mark.parametrize("how", ["clean", "crash"])
def test_a_url_keeps_its_version_across_a_restart_of_the_servers_node(start_pool, how):
    stand_ins = start_pool(4)
    array = create(stand_ins.connect(0))
    with served(stand_ins, "bay", *SMALL_CHUNKS, node=3) as server:
        opened = readers(server.url, "sst")
        (stand_ins.stop if how == "clean" else stand_ins.kill)(3)
        stand_ins.up()
        array[:] = 7
        all_read(opened)
        all_read(readers(server.newest(), "sst"), 7)


def test_a_server_without_its_node_fails_every_client(start_pool):
    stand_ins = start_pool(4)
    create(stand_ins.connect(0))
    with served(stand_ins, "bay", node=3) as server:
        opened = readers(server.url, "sst")
        stand_ins.kill(3)
        all_fail(opened, 503)
        assert get(server.latest)[0] == 503


@pytest.mark.waits
def test_a_version_that_the_pool_has_given_up_is_expired(start_pool):
    """SRV5."""
    stand_ins = start_pool(6, "--programs-only", 1, "--flash", "32MiB")
    array = stand_ins.connect(0).create("bay/sst", 30 << 20, "u1", dims=["x"])
    array[:] = noise(0, len(array))
    with served(stand_ins, "bay", node=5) as server:
        stand_ins.kill(5)
        for seed in range(1, 6):  # The flash has no room for three versions.
            array[:] = noise(seed, len(array))
        stand_ins.up()
        wait_until(lambda: get(f"{server.url}/sst/c/0")[0] == 591, "the version to be gone")
        assert get(f"{server.newest()}/sst/c/0")[0] == 200
