"""Short runs of the record checker on arrays that rest on archives."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from s3.minio import MINIO
from standins import default_environment

# Built with `--features saltpan-proto/planted`; `make test-planted` does so.
_PLANTED = os.environ.get("SALTPAN_PLANTED_COMMAND")


def _record(*options: str, **env: str) -> tuple[int, dict[str, Any]]:
    command = [sys.executable, "-m", "tests.record", "--nodes", "5", "--ballast", "1", *options]
    command += ["--datasets", "days", "--dir", os.environ.get("SALTPAN_TEST_DIR", "/var/tmp")]
    done = subprocess.run(
        command,
        cwd=Path(__file__).parents[2],
        env=default_environment() | env,
        stdout=subprocess.PIPE,
        text=True,
    )
    print(done.stdout)
    return done.returncode, json.loads(done.stdout.splitlines()[-1])


def test_archives_keep_the_promises_under_writes_and_kills():
    roles = "cutter=1,reader=1,freezer,librarian,referrer"
    status, summary = _record("--seconds", "15", "--roles", roles, "--faults", "pair,kill,wipe")
    assert summary["violations"] == {}
    assert {"140", "141", "142"} <= summary["checked"].keys()
    assert status == 0


@pytest.mark.skipif(not MINIO, reason="it needs MinIO, which `make build-minio` gets")
def test_archives_on_s3_keep_the_promises_while_its_server_is_killed_and_paused():
    options = "--s3", "--first", "outage", "--roles", "grazer,porter,librarian"
    status, summary = _record(*options, "--seconds", "6", "--faults", "pair,kill,wipe")
    assert summary["violations"] == {}
    assert {"140", "144", "145", "146", "147", "148"} <= summary["checked"].keys()
    assert status == 0


@pytest.mark.skipif(not _PLANTED, reason="run by `make test-planted`")
def test_a_planted_swap_that_undoes_writes_is_caught():
    options = "--seconds", "10", "--roles", "librarian=2", "--faults", "none"
    _, summary = _record(*options, "--command", str(_PLANTED), SALTPAN_PLANTED="SwapOverWrites")
    assert "140: archiving changed rows" in summary["violations"]
    shutil.rmtree(summary["record"])  # The checker keeps a record that breaks a promise.
