"""A socket does with a view what it does with ordinary memory."""

import pytest

from standins import MIB, noise


@pytest.fixture
def run(stand_ins, pool, unprivileged):
    pool.create("a", 64 * MIB, "u1", mode=0o644)[:] = noise(0, 64 * MIB)
    pool.create("b", 64 * MIB, "u1", mode=0o666)
    return lambda code: stand_ins.run(0, code, uid=unprivileged)


def test_a_large_datagram_stays_whole(run):
    code = """
        import socket
        near, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
        near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
        size = (1 << 20) + 5000
        if near.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) < 2 * size:
            sys.exit(print("too large"))
        sends = [near.send, lambda x: near.sendmsg([x]), lambda x: os.write(near.fileno(), x)]
        receives = [
            far.recv_into,
            lambda y: far.recvmsg_into([y])[0],
            lambda y: os.readv(far.fileno(), [y]),
        ]
        with pool.transaction(pool.open("a").read(), pool.open("b").write()) as (x, y):
            for send, receive in zip(sends, receives):
                y[:size] = 0
                print(send(x[:size]) == receive(y) == size, np.array_equal(x[:size], y[:size]))
    """
    printed = run(code)
    if printed == "too large":
        pytest.skip("net.core.wmem_max allows no such datagram")
    assert printed.split() == ["True"] * 6


def test_a_send_without_a_copy_sends_the_bytes_that_it_was_given(run):
    """The kernel reads them after the call has returned."""
    code = """
        import socket
        SO_ZEROCOPY, MSG_ZEROCOPY, size = 60, 0x4000000, 1 << 18
        server = socket.create_server(("127.0.0.1", 0))
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        (near := socket.socket()).connect(server.getsockname())
        far = server.accept()[0]
        near.setsockopt(socket.SOL_SOCKET, SO_ZEROCOPY, 1)
        with pool.open("a").read() as x, open(os.devnull, "wb", 0) as null:
            sent = near.send(x[:size], MSG_ZEROCOPY | socket.MSG_DONTWAIT)
            null.write(x[size : 2 * size])
            print(far.recv(sent, socket.MSG_WAITALL) == x[:sent].tobytes())
    """
    assert run(code) == "True"
