"""Bad input gets one clear line, changes nothing, and never stops a node."""

import contextlib
import random
import shutil
import socket
import struct
import subprocess

import numpy as np
import pytest

from standins import COMMAND

# A frame with the call Hello { protocol: 10 }.
HELLO = struct.pack("<I", 4) + bytes([0, 0, 0, 10])


def refusal(*args, env=None):
    done = subprocess.run(
        [COMMAND, *map(str, args)], env=env or {}, capture_output=True, text=True, timeout=60
    )
    assert done.returncode > 0, done.stdout
    [line] = done.stderr.splitlines()
    assert line.startswith("saltpan: ")
    return line


@pytest.fixture
def unharmed(stand_ins, pool):
    """The shared pool, which afterwards must have the same processes and the same data."""
    pool.create("canary", (4, 1000), "i4")[:] = 7
    pids = stand_ins.counters("pid")
    yield stand_ins
    nodes = stand_ins.status()["nodes"]
    assert [(node["state"], node["pid"]) for node in nodes] == [("up", pid) for pid in pids]
    assert pool.list() == ["canary"]
    for node in range(3):
        with stand_ins.connect(node).open("canary").update() as x:
            assert (x == 7).all()


@pytest.mark.parametrize(
    ("options", "word"),
    [
        ("--nodes 0", "--nodes"),
        ("--nodes -3", "-3"),
        ("--nodes 99999999999", "--nodes"),
        ("--nodes 3 --memory lots", "256MiB"),
        ("--nodes 3 --memory 0", "at least"),
        ("--nodes 3 --memory 1MiB", "at least"),
        ("--nodes 3 --memory 99999999999TiB", "not a size"),
        ("--nodes 3 --flash 1KiB", "at least"),
        ("--nodes 3 --set colour=red", "colour"),
        ("--nodes 3 --set data_shards=0", "data_shards"),
        ("--nodes 3 --nodes 4", "multiple times"),
        ("--nodes 3 --set layout=local --set layout=copies", "twice"),
        ("--nodes 3 --memory 1GiB --set memory=512MiB", "twice"),
        ("--nodes 3 --node 1", "cannot be used"),
        ("", "no pool"),
    ],
)
def test_a_bad_up_makes_nothing(public_dir, options, word):
    assert word in refusal("up", "--pool", public_dir / "pool", *options.split())
    assert not list(public_dir.iterdir())


@pytest.mark.parametrize("command", ["status", "down", "ls", "drain 0", "exec --node 0 -- true"])
def test_a_missing_pool_is_named(public_dir, command):
    assert str(public_dir) in refusal("--pool", public_dir, *command.split())


def test_a_new_pool_replaces_nothing(public_dir):
    public_dir.chmod(0o755)  # One that all can write is refused whatever is in it.
    (public_dir / "key").write_text("someone's")
    assert "in the way" in refusal("up", "--pool", public_dir, "--nodes", 1)
    assert [path.read_text() for path in public_dir.iterdir()] == ["someone's"]


def test_bad_commands_to_a_running_pool(unharmed):
    for command, word in [
        ("up --node 3", "no node 3"),
        ("up --nodes 2", "3 nodes already"),
        ("up --memory 1GiB", "running"),
        ("exec --node 9 -- true", "no node 9"),
        ("exec --node 0 -- no-such-program", "no-such-program"),
        ("drain 9", "9"),
        ("drain first", "number"),
        ("rm ../canary", "bad name"),
        ("rm -r /", "bad name"),
        ("rm canary missing", "missing"),
        ("chmod 999 canary", "octal"),
        ("chown no-such-user canary", "no user"),
        ("quota root plenty", "not a size"),
        ("snapshot rm missing", "missing"),
        ("rebuild-directory --yes", "saltpan down"),
        ("top", "terminal"),
        ("frobnicate", "--help"),
    ]:
        assert word in refusal(*command.split(), env=unharmed.env), command


def test_bad_configurations(unharmed, public_dir):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        free = f"127.0.0.1:{listener.getsockname()[1]}"
    good = {"id": 7, "address": free, "seeds": [free], "dir": "flash", "memory": "256MiB"}
    good |= {"key": str(unharmed.dir / "key"), "socket": "node.sock"}
    (public_dir / "not-a-key").touch(0o600)
    for change, word in [
        ({"id": -1}, "line 1"),
        ({"adress": free}, "adress"),
        ({"address": "node3"}, "not an address"),
        ({"address": "0.0.0.0:7461"}, "listen"),
        ({"address": unharmed.status()["nodes"][0]["address"]}, "in use"),
        ({"listen": "192.0.2.1:7461"}, "cannot listen"),
        ({"seeds": []}, "seeds"),
        ({"memory": "much"}, "not a size"),
        ({"key": "missing"}, "saltpan init"),
        ({"key": "not-a-key"}, "not a saltpan key"),
        ({"id": 0, "dir": str(unharmed.dir / "node-0")}, "a running node has it"),
        ({"dir": "."}, "empty"),
        ({"socket": str(unharmed.dir / "run/node-0.sock")}, "a running node has it"),
        ({"socket": "not-a-key"}, "something else"),
    ]:
        path = public_dir / "node.toml"
        path.write_text("".join(f"{key} = {value!r}\n" for key, value in (good | change).items()))
        assert word in refusal("node", "--config", path), change
        assert {path.name for path in public_dir.iterdir()} == {"node.toml", "not-a-key"}
    for garbage in [b"", b"[[[", b"\xff\x00"]:
        path.write_bytes(garbage)
        assert str(path) in refusal("node", "--config", path)


def test_the_flash_of_another_pool_or_node_is_turned_down_untouched(start_pool):
    ours, theirs = start_pool(2), start_pool(2)
    theirs.connect().create("a", 1000, "i4")[:] = 1
    ours.command("down")
    theirs.command("down")
    flash = ours.dir / "node-1"
    for source in [theirs.dir / "node-1", ours.dir / "node-0"]:
        shutil.rmtree(flash)
        shutil.copytree(source, flash)
        assert "belongs to" in refusal("up", env=ours.env)
        assert "belongs to" in refusal("node", "--config", ours.dir / "conf/node-1.toml")
        subprocess.run(["diff", "-r", source, flash], check=True)


def test_bad_names_shapes_and_ranges(unharmed, pool):
    for name in ["", "..", "../a", "a/../b", "/a", "a//b", "a\0b", "a" * 5000]:
        with pytest.raises(ValueError, match="name"):
            pool.create(name, 1, "i4")
    for shape in [-1, (1 << 62, 1 << 62), 1 << 70]:
        with pytest.raises(ValueError, match=r"shape|negative"):
            pool.create("a", shape, "i4")
    canary = pool.open("canary")
    for index in [4, -5, 1 << 70, np.s_[0, 1000], np.s_[0, 0, 0]]:
        with pytest.raises(IndexError), canary.write(index):
            pass
    with pytest.raises(ValueError, match=r"rows|large"), canary.append(1 << 62):
        pass


def garbage(chance):
    yield from [b"", b"\0", b"\xff" * 4, b"GET / HTTP/1.1\r\n\r\n", bytes(100)]
    yield struct.pack("<I", 1 << 31) + bytes(1 << 20)
    yield struct.pack("<I", 1000) + b"cut short"
    for _ in range(100):
        yield chance.randbytes(chance.choice([3, 48, 82, 5000]))
        # Small numbers make well-formed calls with senseless arguments.
        body = bytes(chance.choices([0, 0, 1, 1, 2, 255, *range(20)], k=chance.randrange(1, 12)))
        yield struct.pack("<I", len(body)) + body


def test_a_library_of_the_last_protocol_is_turned_away(unharmed):
    """OPR8."""
    with socket.socket(socket.AF_UNIX) as program:
        program.settimeout(30)
        program.connect(str(unharmed.dir / "run/node-1.sock"))
        program.sendall(HELLO[:-1] + bytes([8]))
        reply = program.recv(4096)[4:]
    # RLS6. Those libraries decode a `BadValue` as these four bytes, a length and a text.
    assert reply[:5] == bytes([0, 0, 1, 10, len(reply) - 5])
    assert reply[5:].startswith(b"the program speaks protocol 8")


def test_a_program_says_why_a_node_of_an_earlier_protocol_turns_it_away(tmp_path):
    """RLS6. The reply is as release 0.3 sends it."""
    said = b"the program speaks protocol 10 and its node 9"
    reply = bytes([0, 0, 1, 10, len(said)]) + said
    env = {"SALTPAN_SOCKET": str(tmp_path / "node.sock")}
    with socket.socket(socket.AF_UNIX) as node:
        node.settimeout(60)
        node.bind(env["SALTPAN_SOCKET"])
        node.listen()
        with subprocess.Popen([COMMAND, "ls"], env=env, stderr=subprocess.PIPE) as program:
            with node.accept()[0] as link:
                link.recv(4096)
                link.sendall(struct.pack("<I", len(reply)) + reply)
            assert said in program.communicate(timeout=60)[1]


@pytest.mark.parametrize("door", ["peers", "programs", "programs after hello"])
def test_garbage_on_a_socket(unharmed, door):
    host, port = unharmed.status()["nodes"][1]["address"].split(":")
    assert host == "127.0.0.1"
    for data in garbage(random.Random(1)):
        with socket.socket(socket.AF_INET if door == "peers" else socket.AF_UNIX) as stranger:
            stranger.settimeout(30)
            local = str(unharmed.dir / "run/node-1.sock")
            stranger.connect((host, int(port)) if door == "peers" else local)
            if door == "programs after hello":
                stranger.sendall(HELLO)
                assert (answer := stranger.recv(4096))
                assert b"protocol" not in answer
            with contextlib.suppress(ConnectionError):
                stranger.sendall(data)
                if door == "peers" and len(data) >= 48:
                    assert stranger.recv(1) == b"", "a peer without the key gets nothing"


@pytest.mark.parametrize(
    "command",
    [
        "import a.nc b.nc twice --along y --along y",
        "import a.nc b.nc twice --along t --overlap first --overlap last",
        "import a.nc twice --along t --append --start 1 --start 2",
        "export twice a.nc --split t=1 --split t=2",
        "export twice a.nc --snapshot a --snap b",
        "truncate twice 1 --along y --along x",
        "restore twice --snapshot a --snapshot b",
        "restore twice --backup a --to b --to c",
        "--pool one status --pool other",
        "--pool=one backup twice folder --pool other",
    ],
)
def test_an_option_that_is_given_twice_is_refused(stand_ins, command):
    done = stand_ins.command(*command.split(), check=False)
    assert done.returncode == 2
    assert "is given twice" in done.stderr


def test_a_program_under_exec_may_have_a_pool_option_of_its_own(stand_ins):
    done = stand_ins.command("--pool", stand_ins.dir, "exec", "--", "echo", "--pool", "other")
    assert done.stdout == "--pool other\n"
