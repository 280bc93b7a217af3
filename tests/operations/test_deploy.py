"""The files in deploy/, checked by the tools that will read them."""

import re
import shutil
import socket
import subprocess
import sys
import urllib.request
from pathlib import Path

import pytest

from standins import COMMAND

DEPLOY = Path(__file__).parents[2] / "deploy"


def needs(tool):
    return pytest.mark.skipif(not shutil.which(tool), reason=f"needs {tool}")


@needs("promtool")
def test_metrics_pass_promtool_and_have_all_that_the_alerts_use(start_pool):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = listener.getsockname()
    stand_ins = start_pool(1, "--set", f"metrics=127.0.0.1:{address[1]}")
    stand_ins.connect().create("unpublished", 1000, "i4")[:] = 1
    with socket.create_connection(address) as stranger:
        stranger.sendall(b"\xff" * 20_000)
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://127.0.0.1:{address[1]}/metrics") as response:
        page = response.read().decode()
    subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
    assert "saltpan_pool_stored_bytes 4000\n" in page
    assert "unpublished" not in page
    rules = (DEPLOY / "prometheus/alerts.yml").read_text()
    used = set(re.findall(r"saltpan_\w+[a-z]\b(?!_)", rules))
    assert used <= set(re.findall(r"^saltpan_\w+", page, re.MULTILINE))


@needs("systemd-analyze")
def test_the_unit_passes_systemd_analyze(tmp_path):
    unit = (DEPLOY / "systemd/saltpan.service").read_text()
    path = tmp_path / "saltpan.service"
    path.write_text(unit.replace("/usr/local/bin/saltpan", COMMAND))
    done = subprocess.run(["systemd-analyze", "verify", path], capture_output=True, text=True)
    assert done.returncode == 0
    assert "saltpan.service" not in done.stdout + done.stderr


def test_the_example_configuration_is_read():
    command = [COMMAND, "doctor", "--config", DEPLOY / "node.toml"]
    assert "128 GiB" in subprocess.run(command, capture_output=True, text=True).stdout


@needs("rpmbuild")
def test_the_rpm_installs_a_command_that_finds_its_libraries(tmp_path):
    subprocess.run([DEPLOY / "package/build", sys.prefix, tmp_path], check=True)
    (package,), root = tmp_path.glob("*.rpm"), tmp_path / "root"
    # This machine's own packages are not in rpm's database, and the guest runs the scripts.
    install = ["rpm", "--install", "--nodeps", "--noscripts", "--dbpath", tmp_path / "database"]
    subprocess.run([*install, "--badreloc", f"--relocate=/usr={root}", package], check=True)
    flags = subprocess.check_output([root / "bin/saltpan", "flags"], text=True)
    assert flags.startswith(f"-I{root}/")
    example = DEPLOY.parent / "examples/heat.c"
    subprocess.run(["cc", example, *flags.split(), "-o", tmp_path / "heat"], check=True)
    # RLS7. The .deb asks for the same glibc, which is the newest that a symbol needs.
    needed = re.findall(r"GLIBC_2\.(\d+)", subprocess.getoutput(f"rpm -qpR {package}"))
    depends = subprocess.getoutput(f"dpkg-deb --field {tmp_path}/*.deb Depends")
    assert f"libc6 (>= 2.{max(map(int, needed))})" in depends
    # RLS2. This machine's own Python does not have the package.
    backup = [root / "bin/saltpan", "backup", "/", tmp_path / "backup"]
    done = subprocess.run(backup, env={"PATH": "/usr/bin"}, capture_output=True, text=True)
    assert done.returncode != 0
    assert "`backup` needs the Python package" in done.stderr
    assert (
        "ExecStart=/usr/bin/saltpan " in (root / "lib/systemd/system/saltpan.service").read_text()
    )
