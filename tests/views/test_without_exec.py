"""APP8: files and sockets take views and spilled arrays in a program that was started plainly."""

import numpy as np
import pytest

from standins import MIB, noise


@pytest.fixture
def run(stand_ins, public_dir, monkeypatch, all_spilled):
    monkeypatch.setenv("SALTPAN_FAULTS", "user")
    return lambda code, **how: stand_ins.start(0, code, public_dir, preload=False, **how).finish()


def test_every_kind_of_write_send_and_receive_works(run, pool, unprivileged):
    data = noise(0, 24 * MIB + 3)
    pool.create("a", len(data), "u1", mode=0o644)[:] = data
    copies = pool.create("copies", (8, len(data)), "u1", mode=0o666)
    code = """
        import socket, threading
        def through_file(write):
            def way(x, y):
                file = os.open(f"{sys.argv[1]}/file", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
                assert write(file, x) == len(x) == os.preadv(file, [y], 0)
            return way
        def through_socket(send, receive):
            def send_all(ours, x):
                with ours:
                    while len(x):
                        x = x[send(ours, x) :]
            def way(x, y):
                with socket.create_server(("127.0.0.1", 0)) as server:
                    (ours := socket.socket()).connect(server.getsockname())
                    theirs = server.accept()[0]
                threading.Thread(target=send_all, args=[ours, x], daemon=True).start()
                while len(y):
                    assert (count := receive(theirs, y))
                    y = y[count:]
            return way
        def send_to(s, x):
            return s.sendto(x, s.getpeername())
        ways = [
            through_file(os.write),
            through_file(lambda f, x: os.writev(f, [x[:5], x[5:]])),
            through_file(lambda f, x: os.pwrite(f, x, 0)),
            through_file(lambda f, x: os.pwritev(f, [x[:5], x[5:]], 0)),
            through_socket(socket.socket.send, socket.socket.recv_into),
            through_socket(send_to, lambda s, y: s.recvfrom_into(y)[0]),
            through_socket(lambda s, x: s.sendmsg([x]), lambda s, y: s.recvmsg_into([y])[0]),
            through_socket(lambda s, x: os.write(s.fileno(), x), socket.socket.recv_into),
        ]
        a, copies = pool.open("a"), pool.open("copies")
        for row, way in enumerate(ways):
            with pool.transaction(a.read(), copies.write(row)) as (x, y):
                way(x, y)
    """
    run(code, uid=unprivileged)
    assert [np.array_equal(row, data) for row in copies[:]] == [True] * 8


def test_dask_sends_a_spilled_chunk_and_puts_it_on_disk(run):
    run("""
        import asyncio
        from distributed.comm import connect, listen
        from distributed.protocol import to_serialize
        from distributed.spill import SpillBuffer
        def chunk():
            made = np.zeros(40 << 20, "u1")
            made[: 1 << 20] = 7
            assert saltpan.views.view_behind(made) is not None
            return made
        async def serve(comm):
            await comm.write(to_serialize(chunk()))
            await comm.close()
        async def fetch():
            async with listen("tcp://127.0.0.1", serve) as listener:
                comm = await connect(listener.contact_address)
                got = await comm.read()
                await comm.close()
                return got
        assert np.array_equal(asyncio.run(fetch()), chunk())
        kept = SpillBuffer(sys.argv[1], target=1)
        kept["chunk"] = chunk()
        assert "chunk" in kept.disk and np.array_equal(kept["chunk"], chunk())
    """)
