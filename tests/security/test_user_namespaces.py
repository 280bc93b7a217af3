"""A program whose uid is not the one by which the node knows it, as in a rootless container."""

import subprocess
import sys

import pytest

from standins import StandIns

KEYED_APPEND = """
import saltpan
with saltpan.connect().create("a", 0, "i8").append(1, key=17):
    pass
"""


@pytest.mark.open_bug("RCR1")
def test_keys_work_in_a_user_namespace(stand_ins: StandIns) -> None:
    unshare = ["unshare", "--user", "--map-user=4242"]
    if subprocess.run([*unshare, "true"], capture_output=True, check=False).returncode:
        pytest.skip("this machine allows no user namespaces")
    command = [*unshare, sys.executable, "-c", KEYED_APPEND]
    done = subprocess.run(command, env=stand_ins.env, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
