"""saltpan under cgroup v2 and a live systemd. The checks are in the scripts beside this file."""

import os
import platform
import re
import subprocess
import sys

import pytest

from guest import machine

pytestmark = pytest.mark.timeout(1800)


@pytest.fixture(autouse=True)
def _image() -> None:
    system = platform.freedesktop_os_release()["ID"]
    if (os.geteuid(), system, platform.machine()) != (0, "debian", "x86_64"):
        pytest.skip("only root on Debian for x86-64 builds the guest")
    assert (machine.IMAGE / "built").exists(), "run `make build-guest` first"
    if (python := (machine.IMAGE / "python").read_text().strip()) != machine.PYTHON:
        pytest.skip(f"the guest has {python}, which cannot load this environment's NumPy")


def test_an_ordinary_user_gets_capped_stand_ins_from_the_readmes_commands():
    readme = (machine.ROOT / "README.md").read_text()
    example = re.findall(r"(?ms)^```python\n(.*?)^```", readme)[0]
    blocks = "".join(re.findall(r"(?ms)^```sh\n(.*?)^```", readme))
    commands = "".join(re.findall(r"(?m)^(?:export|saltpan) .*\n", blocks))
    files = {"readme.sh": commands.encode(), "readme.py": example.encode()}
    output = machine.run("stand-ins.sh", files)
    assert output.endswith("\npassed\n")
    assert "\n14.039" in output
    assert "does not enforce" not in output
    assert "cannot remove" not in output


def test_the_unit_serves_a_slurm_job_that_spills_within_its_memory_limit(tmp_path):
    subprocess.run([machine.ROOT / "deploy/package/build", sys.prefix, tmp_path], check=True)
    (package,) = tmp_path.glob("*.deb")
    assert machine.run("service.sh", {"saltpan.deb": package.read_bytes()}).endswith("\npassed\n")
