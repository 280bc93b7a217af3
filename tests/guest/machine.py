"""Runs a script as root in the emulated machine of `make build-guest`, which has no network."""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy

import saltpan
from standins import COMMAND

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
IMAGE = ROOT / "target/guest"
PYTHON = f"python{sys.version_info.major}.{sys.version_info.minor}"
# The guest's clock counts its instructions, at one a nanosecond, and follows the host's only while
# it is idle. So a busy host makes a run longer, but does not make the guest's work miss timeouts.
HARDWARE = "-accel tcg -icount shift=0,sleep=on -cpu Westmere -smp 1 -m 2048 -rtc clock=vm"
DEVICES = "-nodefaults -nic none -display none -no-reboot"
KERNEL_OPTIONS = "root=/dev/vda rw console=ttyS0 quiet panic=-1 mitigations=off nowatchdog"
KERNEL_OPTIONS += " tsc=reliable clocksource=tsc cryptomgr.notests"


def run(scenario: str, files: dict[str, bytes]) -> str:
    """Boots afresh, runs a script of this folder in /opt beside `files`, and gives its output."""
    with tempfile.TemporaryDirectory(prefix="guest-", dir="/var/tmp") as name:
        folder = Path(name)
        _install(opt := folder / "opt")
        shutil.copy(HERE / scenario, opt / "scenario")
        for file, content in files.items():
            (opt / file).write_bytes(content)
        subprocess.run(["chmod", "-R", "a+rX", opt], check=True)
        make_disk = ["/sbin/mke2fs", "-q", "-t", "ext4", "-d", opt, "opt.img", "1G"]
        subprocess.run(make_disk, cwd=folder, check=True, stdout=subprocess.DEVNULL)
        try:
            _boot(folder)
        finally:
            for log in ("console", "output"):
                if (folder / log).exists():
                    print((folder / log).read_text(errors="replace"))
        return (folder / "output").read_text(errors="replace")


def _install(opt: Path) -> None:
    """Makes a virtual environment with the package and the command that are under test."""
    shutil.copytree(HERE, opt, ignore=shutil.ignore_patterns("__pycache__"))
    shutil.copytree(ROOT / "deploy", opt / "deploy")
    packages, commands = opt / "env/lib" / PYTHON / "site-packages", opt / "env/bin"
    numpy_folder = Path(numpy.__file__).parent
    for folder in Path(saltpan.__file__).parent, numpy_folder, numpy_folder.with_suffix(".libs"):
        shutil.copytree(folder, packages / folder.name, ignore=shutil.ignore_patterns("tests"))
    commands.mkdir()
    shutil.copy(COMMAND, commands)
    for name in "python", "python3":
        (commands / name).symlink_to("/usr/bin/python3")
    (opt / "env/pyvenv.cfg").write_text("home = /usr/bin\n")


def _boot(folder: Path) -> None:
    """The emulator is only unpacked, so it is told where its libraries and firmware are."""
    root = IMAGE / "emulator"
    libraries = [root / it / "x86_64-linux-gnu" for it in ("lib", "usr/lib")]
    loader = next(path for it in libraries if (path := it / "ld-linux-x86-64.so.2").exists())
    command = [loader, "--library-path", ":".join(map(str, libraries))]
    command += [root / "usr/bin/qemu-system-x86_64", *HARDWARE.split(), *DEVICES.split()]
    command += ["-L", root / "usr/share/qemu", "-L", root / "usr/share/seabios"]
    command += ["-kernel", IMAGE / "kernel", "-initrd", IMAGE / "initrd", "-append", KERNEL_OPTIONS]
    command += ["-serial", "file:console", "-serial", "file:output"]
    (folder / "root.img").symlink_to(IMAGE / "disk.img")
    for disk in "root.img,snapshot=on", "opt.img":
        command += ["-drive", f"if=virtio,format=raw,cache=unsafe,file={disk}"]
    env = {"QEMU_MODULE_DIR": str(libraries[1] / "qemu"), "TMPDIR": str(folder)}
    # It must not outlive a worker that is killed.
    command = [shutil.which("setpriv"), "--pdeathsig", "KILL", *command]
    subprocess.run(command, cwd=folder, env=env, stdin=subprocess.DEVNULL, check=True)
