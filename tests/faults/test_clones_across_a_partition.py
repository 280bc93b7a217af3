"""A voter and its clone have one address, on two sides of a partition. Only one side may answer."""

import contextlib
import shutil
import signal
import socket
import threading
from collections.abc import Iterator

import pytest

import saltpan
from history.cluster import Cluster
from standins import wait_until
from support import machines, read_once_available


class Gate:
    """Listens at a node's address, and passes its connections on to another loopback address."""

    def __init__(self, address: str) -> None:
        self._port = int(address.rpartition(":")[2])
        self._listener = socket.create_server(("127.0.0.1", self._port))
        self._host: str | None = None
        self._open: list[socket.socket] = []
        threading.Thread(target=self._accept, daemon=True).start()

    def lead_to(self, host: str | None) -> str:
        """Ends its connections. With no host, it then takes in all that comes, and says nothing."""
        self._host, ended, self._open = host, self._open, []
        for connection in ended:
            with contextlib.suppress(OSError), connection:
                connection.shutdown(socket.SHUT_RDWR)
        return f"{host}:{self._port}"

    def close(self) -> None:
        self._open.append(self._listener)
        self.lead_to(None)

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while caller := self._listener.accept()[0]:
                callee = socket.socket()
                self._open += [caller, callee]
                if (host := self._host) and callee.connect_ex((host, self._port)):
                    caller.close()
                elif host:
                    for ends in ((caller, callee), (callee, caller)):
                        threading.Thread(target=self._copy, args=ends, daemon=True).start()

    @staticmethod
    def _copy(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def gated() -> Iterator[tuple[Cluster, list[Gate]]]:
    with machines(5) as cluster, contextlib.ExitStack() as stack:
        gates = [Gate(cluster.address(node)) for node in cluster.nodes]
        for node, gate in enumerate(gates):
            stack.callback(gate.close)
            cluster.reconfigure(node, listen=gate.lead_to("127.0.0.2"))
        cluster.start(*cluster.nodes)
        wait_until(cluster.is_protected, "the pool to start")
        saltpan.connect(cluster.dir, node=0).create("a", 10, "u1")[:] = 1
        yield cluster, gates


def cut_off(cluster: Cluster, gates: list[Gate], *nodes: int) -> None:
    cluster.signal(signal.SIGSTOP, *nodes)
    for node in nodes:
        gates[node].lead_to(None)


def reconnect(cluster: Cluster, gates: list[Gate], *nodes: int) -> None:
    for node in nodes:
        gates[node].lead_to("127.0.0.2")
    cluster.signal(signal.SIGCONT, *nodes)


def commit_sevens(cluster: Cluster, node: int) -> None:
    def has_committed() -> bool:
        with contextlib.suppress(saltpan.Unavailable, saltpan.Refused, saltpan.OutcomeUnknown):
            saltpan.connect(cluster.dir, node=node).open("a")[:] = 7
            return True
        return False

    wait_until(has_committed, "a commit")


@pytest.mark.waits
@pytest.mark.parametrize("committer", ["clone", "original"])
def test_a_voter_and_its_clone_do_not_make_two_quorums(gated, committer: str) -> None:
    """The two sides run in turn, which is one order of events in a partition."""
    cluster, gates = gated
    leader = next(node["id"] for node in cluster.status(0)["nodes"] if node["leader"])
    follower, twin, *others = (node for node in cluster.nodes if node != leader)
    cut_off(cluster, gates, twin)
    home = cluster.dir / "clone"
    shutil.copytree(cluster.flash(twin), home / "flash")
    settings = (cluster.dir / f"conf/node-{twin}.toml").read_text()
    settings = settings.replace(f'"{cluster.flash(twin)}"', '"flash"')
    settings = settings.replace(str(cluster.socket(twin)), "node.sock")
    (home / "node.toml").write_text(settings.replace("127.0.0.2", "127.0.0.3"))

    with contextlib.ExitStack() as running_clone:

        def start_clone() -> None:
            gates[twin].lead_to("127.0.0.3")
            clone = cluster._spawn(twin, home / "node.toml", "clone.log")
            running_clone.callback(running_clone.enter_context(clone).kill)

        if committer == "clone":
            start_clone()
            wait_until(
                lambda: "in service" in (cluster.dir / "log/clone.log").read_text(), "a join"
            )
        else:
            reconnect(cluster, gates, twin)
        wait_until(lambda: count_voters(cluster, leader) == 5, "five voters")
        cut_off(cluster, gates, *others)
        commit_sevens(cluster, leader)
        cut_off(cluster, gates, leader, follower, twin)
        if committer == "clone":
            running_clone.close()
            reconnect(cluster, gates, twin, *others)
        else:
            reconnect(cluster, gates, *others)
            start_clone()
        with contextlib.suppress(saltpan.Unavailable):
            assert read_once_available(cluster.dir, others[0], "a", 12).tolist() == [7] * 10
        reconnect(cluster, gates, leader, follower)
        assert read_once_available(cluster.dir, others[0], "a", 60).tolist() == [7] * 10


def count_voters(cluster: Cluster, via: int) -> int:
    nodes = (cluster.status(via) or {}).get("nodes", [])
    return sum(node["answering"] and node["voter"] for node in nodes)
