"""Roles that use views as programs do: from C, in system calls, too late, and beyond memory."""

import ctypes
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from ..client import COMMAND, USERS, Abort
from ..log import now
from ..stamps import FAMILIES, TILED, ballast_row, extent, random_box, stamp
from .trials import Trials

C_ERRORS = ["RangeLost", "Unavailable", "Refused", "NoSpace", "OutcomeUnknown", "NotFound"]
C_ERRORS += ["AlreadyExists", "PermissionDenied", "Deadlock"]
C_IN_DOUBT = 14
# It may still read the interpreter, wherever that is.
UNPRIVILEGED = ["setpriv", f"--reuid={USERS[0]}", f"--regid={USERS[0]}", "--clear-groups"]
UNPRIVILEGED += ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
INTENTS = ["read", "write", "update"]


class Range(ctypes.Structure):
    _fields_ = (
        ("array", ctypes.c_void_p),
        *((name, ctypes.c_int32) for name in ("intent", "sweeps", "random")),
        ("rows", ctypes.c_int64),
        ("index", ctypes.c_int64 * 3 * 8),
    )


class Options(ctypes.Structure):
    _fields_ = (("timeout_s", ctypes.c_double), ("version", ctypes.c_uint64))


class Programs(Trials):
    def linguist(self):
        """Transactions through the C library, with any hints, from threads that share handles."""
        self.c = c = ctypes.CDLL(str(Path(self.sp.__file__).parent / "lib" / "libsaltpan.so"))
        c.saltpan_last_error.restype = c.saltpan_id.restype = ctypes.c_char_p
        c.saltpan_version.restype, c.saltpan_read.restype = ctypes.c_uint64, Range
        self.opened = {}

        def work(_):
            while self.running(0.3):
                self.c_transact(self.any_node(), self.draw.choice(TILED), self.draw.choice(INTENTS))

        with ThreadPoolExecutor(2) as threads:
            list(threads.map(work, range(2)))

    def check(self, status, txn=None):
        if not status:
            return
        text = self.c.saltpan_last_error().decode()
        if status == C_IN_DOUBT:
            raise self.sp.InDoubt(text)
        if status > len(C_ERRORS):
            raise ValueError(text)
        kind = C_ERRORS[status - 1]
        doubt = [self.c.saltpan_id(txn).decode()] if kind == "OutcomeUnknown" else []
        raise getattr(self.sp, kind)(text, *doubt)

    def c_open(self, node, name):
        if (node, name) not in self.opened:
            pool, array = self.opened.get(node) or ctypes.c_void_p(), ctypes.c_void_p()
            if not pool:
                self.check(self.c.saltpan_connect_to(self.dir.encode(), node, ctypes.byref(pool)))
                self.opened[node] = pool
            self.check(self.c.saltpan_open(pool, name.encode(), ctypes.byref(array)))
            self.opened[node, name] = pool, array
        return self.opened[node, name]

    def c_begin(self, node, name, intent, box):
        pool, array = self.c_open(node, name)
        declared, txn = self.c.saltpan_read(array, *map(ctypes.c_int64, (0, 1))), ctypes.c_void_p()
        declared.intent = INTENTS.index(intent)
        declared.sweeps, declared.random = self.draw.choice([0, 2, 30]), self.draw.randrange(2)
        for axis, each in enumerate(box):
            declared.index[axis][:] = each
        ranges, options = ctypes.byref(declared), ctypes.byref(Options(20, 0))
        self.check(self.c.saltpan_begin(pool, ranges, 1, options, ctypes.byref(txn)))
        return txn

    def c_transact(self, node, name, intent):
        c, box = self.c, random_box(self.draw, FAMILIES[name].shape)
        is_view, values = self.draw.random() < 0.5, np.empty(extent(box), "u8")
        start, size = ctypes.c_uint64(0), ctypes.c_size_t(values.nbytes)
        buffer, view = ctypes.c_void_p(values.ctypes.data), ctypes.c_void_p()
        with self.call("txn", node, view=is_view) as (op, note):
            h = self.open(node, name)
            note(intents=[(h.key, intent)], tq=now())
            txn = self.c_begin(node, name, intent, box)
            try:
                note(tb=now(), id=c.saltpan_id(txn).decode(), version=c.saltpan_version(txn))
                if is_view:
                    self.check(c.saltpan_view(txn, 0, ctypes.byref(view), None))
                if intent != "write":
                    if is_view:
                        ctypes.memmove(buffer, view, size)
                    else:
                        self.check(c.saltpan_copy_out(txn, 0, start, buffer, size))
                    self.saw(op, h, box, values, intent)
                if intent == "read":
                    return
                values[:] = stamp(name, op["op"], box)
                note(effects=[[h.key, "stamp", box]], locks=[[h.key, box]])
                if is_view:
                    ctypes.memmove(view, buffer, size)
                else:
                    self.check(c.saltpan_copy_in(txn, 0, start, buffer, size))
                if self.draw.random() < 0.05:
                    raise Abort
                note(te=now())
                version = ctypes.c_uint64()
                self.check(c.saltpan_commit(txn, ctypes.byref(version), None), txn)
                note(cv=version.value)
            finally:
                c.saltpan_release(txn)

    def piper(self):
        """Under `saltpan exec`: a view goes through a file or a socket into another view."""
        self.rounds(self.through_file, self.through_socket)

    def pipe(self, op, node, name, carry):
        pool = self.pool(node)
        if len(ballast := pool.open("ballast")) < 2:
            return
        row, copy = self.draw.randrange(len(ballast) - 1), pool.create(name, (2, 1 << 17), "u8")
        self.note(view=True)
        with pool.transaction(ballast.read(np.s_[row : row + 2]), copy.write()) as views:
            carry(*(memoryview(each).cast("B") for each in views))
        is_right = np.array_equal(copy[:], [ballast_row(row), ballast_row(row + 1)])
        self.claim(op, [41], "a system call changed a view's bytes", is_right, True)

    def through_file(self, *words):
        def carry(source, target):
            with tempfile.TemporaryFile(dir=Path(self.dir, "files"), buffering=0) as file:
                file.write(source), file.seek(0), file.readinto(target)

        self.pipe(*words, carry)

    def through_socket(self, *words):
        def carry(source, target):
            one, other = socket.socketpair()
            with one, other:
                (sender := threading.Thread(target=one.sendall, args=[source])).start()
                while target:
                    target = target[other.recv_into(target) :]
                sender.join()

        self.pipe(*words, carry)

    def messenger(self):
        """Runs the job in ranks.py, with and without `saltpan exec`."""
        self.rounds(self.exchange, rest=3.0)

    def exchange(self, op, node, name):
        nodes = [node, self.any_node(), self.any_node()]
        array = self.pool(node).create(name, (3, 6, 1 << 18), "i8", mode=0o666)
        for rank in range(3):
            array[rank, :2] = rank + 1
        env = os.environ | {"MPI4PY_LIBMPI": f"{sys.prefix}/lib/libmpi.so.12"}
        env |= {"SALTPAN_SOCKET": f"{self.dir}/run/node-{node}.sock"}
        command = [*UNPRIVILEGED * (os.geteuid() == 0), f"{sys.prefix}/bin/mpiexec", "-n", "3"]
        command += [COMMAND, "exec", "--"] * self.draw.randrange(2)
        command += [sys.executable, "-m", "mpi4py", Path(__file__).parents[1] / "ranks.py"]
        command += [self.dir, name, self.draw.choice(["ctypes", "mpi4py"]), *map(str, nodes)]
        done = subprocess.run(["timeout", "100", *command], env=env, capture_output=True, text=True)
        failure = done.returncode and f"{done.returncode}: {done.stderr[-500:]}"
        is_told = re.search("errors.(Unavailable|Refused|OutcomeUnknown|InDoubt): ", done.stderr)
        needs = "calm" if is_told and done.returncode != 124 else nodes  # 124 is a hang.
        full = re.search("errors.NoSpace: (.*directory.*)", done.stderr)
        if full and done.returncode == 1:  # It has to fit the gauge, as any other call's.
            self.note(no_space=full[1], stopped=now())
        else:
            self.claim(op, [42], "an MPI job stopped", failure, 0, needs=needs)
        for rank in range(3):
            halos = [np.unique(each).tolist() for each in array[rank, 4:]]
            right = [[(rank - 1) % 3 + 1], [(rank + 1) % 3 + 1]]
            untouched = [[[0], [0]]] * bool(failure)
            self.claim(op, [42], "a wrong halo was committed", halos, right, *untouched)

    def latecomer(self):
        """Stores to views that have ended, and makes bad assignments."""
        self.rounds(self.store_late, self.assign_badly)

    def store_late(self, op, node, name):
        array = self.pool(node).create(name, self.draw.choice([100, 1 << 20]), "u1")
        is_slice, sign = self.draw.random() < 0.5, Path(self.dir, "files", f"ended-{op['op']}")

        def store():
            with array.update() as view:
                stale = view[10:] if is_slice else view
                view[:] = 1
            sign.touch()
            stale[0] = 2

        code = self.reap(self.fork(store))
        if sign.exists():
            sign.unlink()
            self.claim(op, [39], "a late store passed", code, 1, -signal.SIGSEGV, -signal.SIGBUS)
            self.claim(op, [39], "a late store is in the pool", np.unique(array[:]).tolist(), [1])

    def assign_badly(self, op, node, name):
        array, plain = self.pool(node).create(name, (4, 4), "i4"), np.zeros((4, 4), "i4")
        cases = [(4, 1), ((0, -5), 1), ((0, 0, 0), 1), (0, [1, 2]), (0, "x"), (0, 1 << 31)]
        cases += [
            ((0, 0), np.float64("nan")),
            ((0, 1), np.int64(1 << 31)),
            (np.int32(1), 3),
            (np.s_[::0], 1),
        ]
        errors = IndexError, ValueError, TypeError, OverflowError
        for at, value in cases:
            got, wanted = (
                self.answer(lambda: each.__setitem__(at, value), *errors) for each in (array, plain)
            )
            self.claim(op, [24], "an assignment ended unlike NumPy's", got, wanted)
        self.claim(op, [24, 21], "a bad assignment was made", array[:].tolist(), plain.tolist())

    def giant(self):
        """Plain NumPy on an array of 1.5 times its node's memory, which must be 256 MiB."""
        self.rounds(self.go_beyond_memory)

    def go_beyond_memory(self, op, node, name):
        array = self.pool(node).create(name, (384, 1 << 17), "u8")
        self.note(view=True)
        with array.write() as view:
            for row in range(len(view)):
                view[row] = ballast_row(row)
            for _ in range(3):
                view += np.uint64(1)
        wanted = sum(ballast_row(row) + np.uint64(3) for row in range(len(array)))
        with array.read() as view:
            is_right = np.array_equal(view.sum(axis=0), wanted)
        self.claim(op, [9], "a sum beyond memory is wrong", is_right, True)

    def stationer(self):
        """Corrects the series of points in two years of maps, and then empties or overwrites them.

        For the directory to be too small: `--memory 256MiB`.
        """
        self.rounds(self.cut_stations, self.overwrite_stations)

    def correct_stations(self, op, node, name, remedy):
        array, noise = self.pool(node).create(name, (0, 128, 128), "f4"), np.random.default_rng(0)
        for _ in range(730):
            with array.append(1).copying() as txn:
                txn.write_from(noise.random((128, 128), "f4"))
        with array.update(np.s_[0, 0, 0]).copying():
            for point in self.draw.sample(range(1, 128 * 128), 400):
                at, series = np.s_[:, *divmod(point, 128)], noise.random(730, "f4")
                self.answer(lambda: array.__setitem__(at, series), self.sp.NoSpace)
        deadline = now() + 45
        while (end := self.answer(lambda: remedy(array), self.sp.Error)) != "ok":
            if now() > deadline:
                break
        self.claim(op, [69], "an array could not be emptied", end, "ok", needs="calm")

    def cut_stations(self, *words):
        self.correct_stations(*words, lambda array: array.truncate(0))

    def overwrite_stations(self, *words):
        self.correct_stations(*words, lambda array: array.__setitem__(..., 1))
