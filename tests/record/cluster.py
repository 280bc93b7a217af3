"""The nodes, each a process in a network namespace of its own."""

import collections
import contextlib
import importlib.metadata
import itertools
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

from .client import COMMAND
from .log import now

RESTART_WAIT_S = 60
# There is one build of the clients, and a node whose name differs only after a `+` serves them.
NEXT_RELEASE = f"{importlib.metadata.version('saltpan')}+next"


def shell(script, *prefix):
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


def mib(text):
    size, unit = re.fullmatch(r"(\d+)([MG])iB", text).groups()
    return int(size) << 10 * (unit == "G")


class Cluster:
    def __init__(self, args, dir, log, drives=1, more_settings=()):
        self.forced_at: float | None = (
            None  # When an operator's word was given that may stop the users.
        )
        self.drive_count = drives
        self.log, self.ending, self.hosts = log, {}, collections.defaultdict(lambda: 2)
        self.dir, self.nodes, self.has_net = dir, list(range(args.nodes)), args.isolated
        self.processes, self.spaces, self.tables = {}, [], itertools.count()
        self.command, room = args.command or COMMAND, range(args.nodes + 2)
        self.next_command, self.upgraded = getattr(args, "next_command", None), set()
        self.spares, self.outside = list(room[args.nodes :]), len(room)
        # A node that only runs programs. It is not among `nodes`, and is no loss when it is struck.
        self.login = [self.outside + 1] * getattr(args, "login", False)
        if self.has_net:
            assert len(Path("/proc/net/route").read_text().splitlines()) <= 1, "not our own network"
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
            shell("ip link set lo up")  # For Dask's scheduler.
            self.spaces = [self.add_space(node) for node in (*room, self.outside, *self.login)]
        self.buckets = {}
        if getattr(args, "s3", False):
            from .buckets import Bucket

            pids = [space.pid for space in self.spaces]
            self.buckets = {name: Bucket(dir, name, pids) for name in ("steady", "shaky")}
        own = "127.{}.{}.{}".format(*(os.getpid() | 1 << 23).to_bytes(3))  # No other test's.
        address = lambda n: f"10.0.{n}.2:7461" if self.has_net else f"{own}:{7461 + n}"
        addresses, self.outside_address = [*map(address, room)], address(self.outside)
        self.memory = memory = args.memory.split(",")
        self.directory_room_bytes = (min(map(mib, memory[: args.nodes])) << 20) // 4
        for n in (*room, *self.login):
            settings = {
                "id": n,
                "address": address(n),
                "domain": f"node-{n}",
                "seeds": addresses[:-2],
                "log": "text",
                "repair_grace_s": 10,  # These machines restart as stand-ins do.
            }
            settings |= {
                "dir": self.drives(n) if drives > 1 else self.drives(n)[0],
                "key": f"{dir}/key",
                "socket": f"{dir}/run/node-{n}.sock",
            }
            settings |= {
                "memory": memory[n % len(memory)],
                "flash": args.flash,
                "layout": args.layout,
            }
            settings |= {"flash_cache": args.flash_cache if n % 2 else "0B"}
            settings |= {"metrics": "0.0.0.0:9461"} if self.has_net else {}
            settings |= {"programs_only": True} if n in self.login else {}
            text = "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
            for name in ("cold", "flaky"):
                Path(dir, name).mkdir(exist_ok=True)
                text += f'archives.{name}.url = "file://{dir}/{name}"\n'
            text += "".join(bucket.settings() for bucket in self.buckets.values())
            Path(dir, "conf", f"node-{n}.toml").write_text(text + "\n".join(more_settings))
            self.delay_disk(n, 0)
        spoiler = Path(__file__).parents[1] / "history" / "spoiler.c"
        shell(f"cc -O2 -shared -fPIC {spoiler} -o {dir}/spoiler.so -ldl")
        init = [self.command, "init", "--config", dir / "conf/node-0.toml"]
        said = subprocess.run(init, check=True, stdout=subprocess.PIPE, text=True).stdout
        pool = said.partition("founded pool ")[2].partition(".")[0]
        for name in ("cold", "flaky"):
            Path(dir, name, f".saltpan-{pool}").mkdir(0o700)

    def drives(self, n: int) -> list[str]:
        """A wipe or an old disk replaces the first alone, which has the directory's replica."""
        first = f"{self.dir}/node-{n}"
        return [first, *(f"{first}.drive-{each}" for each in range(1, self.drive_count))]

    def add_space(self, n):
        command = ["unshare", "--net", "sh", "-c", "echo; read _"]  # Lasts as long as the pipe.
        space = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        space.stdout.readline()
        peer = f"name eth0 mtu 16000 netns {space.pid}"
        shell(f"""ip link add name to{n} mtu 16000 type veth peer {peer}
            ip address add 10.0.{n}.1/24 dev to{n}; ip link set to{n} up""")
        inside = f"""ip address add 10.0.{n}.2/24 dev eth0; ip link set eth0 up; ip link set lo up
            ip route add default via 10.0.{n}.1"""
        shell(inside, "nsenter", "--net", f"--target={space.pid}")
        return space

    def remove_spaces(self):
        """So that another cluster can be made in this namespace."""
        for n, space in enumerate(self.spaces):
            shell(f"ip link delete to{n}")
            space.communicate()

    def block(self, *directions, verdict="drop"):
        """Each direction is (senders, receivers). Returns what mends it."""
        table = f"ip cut{next(self.tables)}"
        listed = lambda nodes: "{ " + ", ".join(f"10.0.{n}.0/24" for n in nodes) + " }"
        rules = "".join(
            f"ip saddr {listed(a)} ip daddr {listed(b)} {verdict}; " for a, b in directions
        )
        chain = f"chain c {{ type filter hook forward priority 0; {rules} }}"
        subprocess.run(["nft", f"table {table} {{ {chain}; }}"], check=True)
        return lambda: subprocess.run(["nft", f"delete table {table}"], check=True)

    def enter(self, n):
        return ["nsenter", "--net", f"--target={self.spaces[n].pid}"] if self.has_net else []

    @contextlib.contextmanager
    def double(self, n, is_alone=False):
        """A second process with a node's settings, but its own address, directory and socket."""
        shutil.copy(self.dir / f"conf/node-{n}.toml", config := self.dir / "clone.toml")
        changes = {"address": self.outside_address, "dir": f"{self.dir}/node-clone"}
        changes |= {"socket": f"{self.dir}/run/node-clone.sock"}
        changes |= {"seeds": [self.outside_address]} if is_alone else {}
        for key, value in changes.items():
            self.configure(n, key, value, config)
        command = ["setpriv", "--pdeathsig=KILL", *self.enter(self.outside), self.command, "node"]
        with open(self.dir / "log" / "node-clone.log", "a") as log:
            process = subprocess.Popen([*command, "--config", config], stdout=log, stderr=log)
        try:
            yield process
        finally:
            process.kill(), process.wait()

    def note_memory(self, n):
        """A node's peak resident set, less its code, beside its budget."""
        lines = Path(f"/proc/{self.processes[n].pid}/status").read_text().splitlines()
        kib = {each.split(":")[0]: int(each.split()[1]) for each in lines if each.endswith("kB")}
        if "VmHWM" in kib:
            peak_mib = (kib["VmHWM"] - kib["RssFile"]) >> 10
            self.log(peak_mib=peak_mib, budget_mib=mib(self.memory[n % len(self.memory)]), node=n)

    def processor_ns(self):
        """How long the nodes' threads have run, and how long they have waited for a core."""
        rows = [(0, 0)]
        for process in self.processes.values():
            for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat"):
                with contextlib.suppress(OSError):
                    rows.append([*map(int, path.read_text().split()[:2])])
        return [sum(each) for each in zip(*rows)]

    def start(self, *nodes):
        for n in nodes:
            self.log(started=n, t=now())
            spoil = [f"LD_PRELOAD={self.dir}/spoiler.so", f"SPOILER={self.dir}/run/node-{n}.knobs"]
            command = ["setpriv", "--pdeathsig=KILL", *self.enter(n), "env", *spoil]
            if n in self.upgraded:
                command += [f"SALTPAN_PLANTED_RELEASE={NEXT_RELEASE}", self.next_command]
            else:
                command += [self.command]
            command += ["node", "--config"]
            with open(self.dir / "log" / f"node-{n}.log", "a") as log:
                print(f"==== started at {now():.3f}", file=log, flush=True)
                self.processes[n] = subprocess.Popen(
                    [*command, self.dir / f"conf/node-{n}.toml"], stdout=log, stderr=log
                )

    def delay_disk(self, n, delay_ms):
        """Each read, write and sync of the node's flash takes this long."""
        self.spoil_disk(n, delay_ms=delay_ms)

    def spoil_disk(self, n, read_errno=0, garbles_reads=0, delay_ms=0):
        """See history/spoiler.c."""
        knobs = os.open(self.dir / "run" / f"node-{n}.knobs", os.O_WRONLY | os.O_CREAT, 0o644)
        os.write(knobs, struct.pack("6q", 0, 0, 0, read_errno, garbles_reads, delay_ms))
        os.close(knobs)

    def key(self, step):
        """As on a real machine. As a pool of stand-ins it would wait for the spares too."""
        return self.run(0, "key", step, "--config", self.dir / "conf/node-0.toml")

    def configure(self, n, key, value, path=None):
        path = path or self.dir / f"conf/node-{n}.toml"
        path.write_text(
            re.sub(f"(?m)^{key} = .*", f"{key} = {json.dumps(value)}", path.read_text())
        )

    def address(self, n):
        return f"10.0.{n}.{self.hosts[n]}"

    def move(self, n):
        """Gives a stopped node's machine a new address. Nothing answers at the old one."""
        self.hosts[n] += 1
        script = f"""ip -4 address flush dev eth0; ip address add {self.address(n)}/24 dev eth0
            ip route replace default via 10.0.{n}.1"""
        shell(script, "nsenter", "--net", f"--target={self.spaces[n].pid}")
        self.configure(n, "address", f"{self.address(n)}:7461")

    def renumber(self):
        """Gives every node, all of which are stopped, the present addresses."""
        addresses = [f"{n}={self.address(n)}:7461" for n in self.nodes]
        for n in self.nodes:
            command = [self.command, "renumber", "--config", self.dir / f"conf/node-{n}.toml"]
            command += ["--new-key"] * (n == self.nodes[0])
            subprocess.run([*command, *addresses], check=True, stdout=subprocess.DEVNULL)

    def set_seeds(self, seeds):
        for n in self.nodes + self.spares:
            self.configure(n, "seeds", [f"{self.address(each)}:7461" for each in seeds])

    def rebuild(self, n, *options):
        """Returns what `rebuild-directory` says."""
        command = [self.command, "rebuild-directory", "--config", self.dir / f"conf/node-{n}.toml"]
        done = subprocess.run([*command, *options], capture_output=True, text=True)
        return done.stdout + done.stderr

    def signal(self, number, *nodes):
        for n in nodes:
            if number in (signal.SIGKILL, signal.SIGTERM):
                self.ending.setdefault(n, now())
            self.processes[n].send_signal(number)

    def stop(self, n: int) -> None:
        """As `systemctl stop` does it."""
        self.signal(signal.SIGTERM, n)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.processes[n].wait(30)
        self.kill(n)

    def kill(self, *nodes):
        self.signal(signal.SIGKILL, *nodes)
        for n in nodes:
            is_clean = self.processes.pop(n).wait() == 0
            wait_s = float(os.environ.get("SALTPAN_RESTART_WAIT", RESTART_WAIT_S))
            self.log(ended=n, is_clean=is_clean, wait_s=wait_s, t0=self.ending.pop(n), t1=now())

    def run(self, via, *words, timeout=15, user=None):
        env = {k: v for k, v in os.environ.items() if not k.startswith("SALTPAN_")}
        env["SALTPAN_SOCKET"] = f"{self.dir}/run/node-{via}.sock"
        with contextlib.suppress(subprocess.TimeoutExpired):
            command = [self.command, *map(str, words)]
            options = {"env": env, "timeout": timeout, "user": user, "group": user}
            return subprocess.run(command, capture_output=True, text=True, **options)

    def resume(self, via, away=()):
        """Runs the `resume` that status names, if it gives up only nodes that are `away`.

        Returns whether the directory runs.
        """
        done = self.run(via, "status", "--json")
        status = json.loads(done.stdout) if done and done.stdout.startswith("{") else None
        asked = status and re.search(r"`saltpan (resume[^`]*)`", " ".join(status["problems"]))
        said = status["problems"] if status else done and done.stderr[-300:]
        self.log(advice=said, via=via, t=now())
        if asked and {*map(int, asked[1].split()[2:])} <= {*away}:
            start, done = now(), self.run(via, *asked[1].split(), timeout=40)
            self.log(resumed=done and (done.stdout + done.stderr)[-300:], via=via, t=now())
            self.forced_at = self.forced_at or start
            return bool(done) and done.returncode == 0 and self.accept(via)
        return bool(status) and status["under_protected_bytes"] is not None and self.accept(via)

    def accept(self, via: int) -> bool:
        """Lets the users in again, if the operator's last word has stopped them.

        They first run into that for a moment, in which no transaction of theirs may succeed.
        """
        if self.forced_at is None:
            return True
        done, stopped = self.run(via, "doubts"), now()
        if done and "doubts accept" in done.stdout:
            time.sleep(1)
            self.log(stopped=done.stdout[:200], t0=stopped, t1=now())
            done = self.run(via, "doubts", "accept", "--everyone")
        self.log(forced=via, t0=self.forced_at, t1=now())
        if done and not done.returncode:
            self.forced_at = None
        return self.forced_at is None

    def await_resume(self, via, away=()):
        """For a pool that is new, and so has one voter, or that lacks those that are `away`."""
        deadline = now() + 60
        while not self.resume(via, away):
            if now() > deadline:
                raise Trouble(86, f"a pool without {[*away]} does not start on `saltpan resume`")
            time.sleep(0.2)

    def status(self, via):
        done = self.run(via, "status", "--json")
        status = json.loads(done.stdout) if done and done.stdout.startswith("{") else None
        if not status or status["under_protected_bytes"] is None:
            return None
        for own in (each for each in status["nodes"] if each["id"] in self.login):
            held_bytes = status["held_bytes"].get(str(own["id"]))
            alarms = [it for it in status["problems"] if f"node ({own['id']}) down" in it]
            counts = [own["voter"], held_bytes, own.get("flash_capacity_bytes"), alarms]
            self.log(login=own["id"], counts=counts if any(counts) else None, t=now())
            status["login"] = own["state"] == "up" and own["answering"]
        return status | {"nodes": [it for it in status["nodes"] if it["id"] not in self.login]}


class Trouble(Exception):
    pass
