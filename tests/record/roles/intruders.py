"""Roles that try what is not theirs to do, as another user or from the network."""

import contextlib
import os
import socket
import struct
import subprocess
import tomllib
import urllib.request
import warnings
from pathlib import Path

import numpy as np

from ..client import COMMAND
from ..log import now
from .files import steps
from .trials import Trials

OWNER, STRANGER = 60006, 60007
HELLO = struct.pack("<I", 4) + bytes([0, 0, 0, 10])  # It ends with `local::PROTOCOL`.


class Intruders(Trials):
    def warden(self):
        """Is an owner and a stranger by turns."""
        from saltpan.xarray import write_dataset

        warnings.simplefilter("ignore")
        os.setgroups([])
        self.write = write_dataset
        first = lambda pool: write_dataset(steps(0, 1), f"warden0/{next(self.calls)}", pool=pool)
        self.persist("make", lambda pool: pool.create_group("warden0", mode=0o1777, exist_ok=True))
        self.persist("make", first)  # Its imports may be out of the other users' reach.
        self.rounds(self.interfere, self.operate, self.purge, self.inherit, self.plant, self.decoy)

    def deny(self, op, promise, what, action):
        end = self.answer(action, self.sp.PermissionDenied)
        self.claim(op, [promise], f"a stranger could {what}", end, "PermissionDenied")

    def interfere(self, op, node, name):
        def join():
            with pool.transaction(pool.open(name).write(1), batch=batch.id).copying():
                pass

        own = self.pool(node)
        array = own.create(name, 2, "u1", mode=0o666)
        with own.batch() as batch, (txn := array.update(0)).copying():
            txn.write_from(np.ones(1, "u1"))
            with self.acting_as(STRANGER, self.any_node()) as pool:
                asked = self.answer(lambda: pool.outcome(txn.id), self.sp.PermissionDenied)
                joined = self.answer(join, self.sp.PermissionDenied, self.sp.NotFound)
                self.deny(op, 76, "take an array", lambda: pool.chown(name, STRANGER))
                self.deny(op, 76, "rename an array", lambda: pool.rename({name: f"{name}-mine"}))
            self.claim(op, [76], "a stranger joined a batch", joined != "ok", True)
        self.claim(
            op, [23], "a stranger asked about an open transaction", asked, "PermissionDenied"
        )

    def operate(self, op, node, _name):
        env = os.environ | {"SALTPAN_SOCKET": f"{self.dir}/run/node-{node}.sock"}
        for words in (["drain", "--no-wait", str(node)], ["quota", str(OWNER), "1MiB"]):
            ids = {"user": STRANGER, "group": STRANGER}
            done = subprocess.run([COMMAND, *words], env=env, capture_output=True, **ids)
            self.claim(op, [76], f"a stranger could run {words[0]}", done.returncode > 0, True)

    def purge(self, op, node, name):
        label, is_replaced = f"theirs-{op['op']}", self.draw.random() < 0.7
        with self.acting_as(OWNER, node) as pool:
            self.write(steps(0, 1), name, pool=pool)
            pool.chmod(f"{name}/a", 0o644)
        with self.acting_as(STRANGER, node) as pool:
            pool.create_snapshot(label, name)
        with self.acting_as(OWNER, node) as pool:
            if is_replaced:
                self.write(steps(1, 2), name, mode="w", pool=pool)
            # Other rounds may have replaced arrays in the stranger's snapshots just now.
            pool.purge(f"{name}/a", leave_others=True)
        with self.acting_as(STRANGER, self.any_node()) as pool:
            read = lambda: pool.open_snapshot(label)[f"{name}/a"][:]
            end = self.answer(read, self.sp.PermissionDenied, self.sp.NotFound, KeyError)
            self.claim(op, [77], "a purged array was read", end != "ok", True)
            pool.delete_snapshot(label)

    def inherit(self, op, node, name):
        """Variables join and replace private ones, and a stranger cannot add one that is open."""
        with self.acting_as(OWNER, node) as pool:
            self.write(steps(0, 1)[["a"]], name, pool=pool)
            pool.chmod(f"{name}/a", 0o600)
        if self.draw.random() < 0.5:
            with self.acting_as(STRANGER, node) as pool:
                add = lambda: pool.create(f"{name}/0", 1, "i4", dims=["time"], mode=0o666)
                self.deny(op, 76, "add to a dataset", add)
        with self.acting_as(OWNER, node) as pool:
            for mode in "aw":
                self.write(steps(0, 1), name, mode=mode, pool=pool)
                arrays = [pool.open(each) for each in pool.list(name) if each[-1] in "ab"]
                rights = sorted({(each.owner, each.mode) for each in arrays})
                self.claim(op, [58], "a variable has other permissions", rights, [(OWNER, 0o600)])

    def plant(self, op, node, name):
        """A stranger's open array is there first, and the owner's umask is private."""
        with self.acting_as(STRANGER, node) as pool:
            planted = f"{name}/{self.draw.choice('0a')}"
            pool.create_group(name, mode=self.draw.choice([0o755, 0o777]))
            pool.create(planted, (1, 64), "i4", dims=["time", "x"], mode=0o666)
        with self.acting_as(OWNER, node) as pool, contextlib.ExitStack() as stack:
            stack.callback(os.umask, os.umask(0o077))
            write = lambda: self.write(steps(0, 1), name, mode="a", pool=pool)
            self.answer(write, self.sp.PermissionDenied, self.sp.AlreadyExists, ValueError)
        arrays = map(self.pool(node).open, self.pool(node).list(name))
        seen = [each.name for each in arrays if each.mode & 0o004 and each[:].any()]
        self.claim(op, [58, 78], "private values are in an array that is open to all", seen, [])

    def decoy(self, op, node, name):
        """A stranger's array looks like a dead import's lock, while a write is under way."""

        def meanwhile(values):
            with self.acting_as(STRANGER, node) as pool:
                make = lambda: pool.create(".staging", 1, "u1", mode=0o666)
                self.answer(make, self.sp.AlreadyExists, self.sp.PermissionDenied, ValueError)
            self.write(steps(0, 1), f"{name}/short", pool=self.pool(node))
            return values

        long = steps(0, 1)[["a"]].chunk()
        long["a"].data = long["a"].data.map_blocks(meanwhile, meta=np.empty((0, 0), "i4"))
        write = lambda: self.write(long, f"{name}/long", pool=self.pool(node))
        end = self.answer(write, self.sp.NotFound)
        self.claim(op, [49], "a live write was deleted", end, "ok", needs=[node])

    def intruder(self):
        """Sends garbage, listens to the network, and reads the metrics."""
        self.rounds(self.knock, self.babble, self.eavesdrop, self.scrape, rest=0.5)

    def setting(self, node, key):
        return tomllib.loads(Path(self.dir, "conf", f"node-{node}.toml").read_text()).get(key)

    def garbage(self):
        body = bytes(self.draw.choices([0, 0, 1, 255, *range(20)], k=self.draw.randrange(1, 12)))
        framed, huge = struct.pack("<I", len(body)) + body, struct.pack("<I", 1 << 31) + bytes(999)
        return self.draw.choice([framed, huge, self.draw.randbytes(self.draw.choice([48, 5000]))])

    def knock(self, op, node, _name):
        host, port = self.setting(node, "address").split(":")
        with contextlib.suppress(OSError), socket.create_connection((host, int(port)), 1) as peer:
            peer.sendall(self.garbage().ljust(48, b"\0"))
            reply = b""
            with contextlib.suppress(OSError):
                reply = peer.recv(99)
            self.claim(op, [74, 80], "a peer without the key was answered", reply.hex(), "")

    def babble(self, op, node, name):
        """A transaction on another connection goes on."""
        array = self.pool(node).create(name, 1, "u1")
        with (txn := array.update()).copying():
            for greeting in (b"", HELLO):
                with self.acting_as(STRANGER, node), socket.socket(socket.AF_UNIX) as door:
                    door.settimeout(1)
                    with contextlib.suppress(OSError):
                        door.connect(self.setting(node, "socket"))
                        door.sendall(greeting)
                        if greeting and b"protocol" in door.recv(4096):
                            self.log(trouble=0, text="HELLO has another protocol", t=now())
                        door.sendall(self.garbage())
            txn.write_from(np.ones(1, "u1"))
        self.claim(op, [80], "garbage harmed another connection", array[:].tolist(), [1])

    def eavesdrop(self, op, node, name):
        if not self.setting(node, "metrics"):  # Then the network is not this run's own.
            return
        secret, heard = os.urandom(1 << 14), bytearray()
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)) as tap:
            tap.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)  # SO_RCVBUFFORCE
            tap.bind((f"to{node}", 3))
            self.pool(node).create(name, len(secret), "u1")[:] = np.frombuffer(secret, "u1")
            with contextlib.suppress(BlockingIOError):
                while len(heard) < 16 << 20:
                    heard += tap.recv(1 << 16, socket.MSG_DONTWAIT)
        words = [name.encode(), *(secret[at : at + 16] for at in range(0, len(secret), 1024))]
        if len(heard) > len(secret):
            is_plain = any(each in heard for each in words)
            self.claim(op, [74], "a name or bytes crossed the network as they are", is_plain, False)

    def scrape(self, op, node, _name):
        if not (metrics := self.setting(node, "metrics")):
            return
        host, port = self.setting(node, "address").split(":")[0], metrics.split(":")[1]
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with (
            contextlib.suppress(OSError),
            direct.open(f"http://{host}:{port}/metrics", None, 1) as r,
        ):
            page = r.read().decode()
            names = [each for each in ("mosaic", "ballast", "vault", '"6000') if each in page]
            self.claim(op, [80], "the metrics have a name", names, [])
