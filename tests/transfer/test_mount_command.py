"""`saltpan mount DIR -- COMMAND` has the command's status, unless the mount has failed it."""

import os
import signal
import subprocess
import sys

import numpy as np
import pytest

from standins import COMMAND, wait_until
from transfer.test_mount_failures import FROM_FILE, VALUES, create

PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}


@pytest.mark.parametrize(
    ("ending", "status"),
    [
        ("true", 0),
        ("exit 7", 7),
        ("kill $$", 128 + signal.SIGTERM),
        ("kill -INT $$", -signal.SIGINT),
    ],
)
def test_the_command_has_the_files_and_its_own_output_and_status(
    stand_ins, pool, tmp_path, ending, status
):
    create(pool, VALUES[:3])
    script = f'cd "$0" && head -c3 bay.nc; {ending}'
    done = stand_ins.command("mount", tmp_path, "--", "sh", "-c", script, tmp_path, check=False)
    assert (done.stdout, done.stderr, done.returncode) == ("CDF", "", status)
    assert os.listdir(tmp_path) == []


def test_a_command_that_cannot_start_leaves_no_mount(stand_ins, tmp_path):
    done = stand_ins.command("mount", tmp_path, "--", "no-such-program", check=False)
    assert (done.returncode, "check its name" in done.stderr) == (1, True)
    assert os.listdir(tmp_path) == []


def test_a_command_fails_if_its_mount_was_ended(stand_ins, tmp_path):
    done = stand_ins.command("mount", tmp_path, "--", "fusermount3", "-uz", tmp_path, check=False)
    assert (done.returncode, "the mount ended before" in done.stderr) == (1, True)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1])
def test_a_signal_reaches_the_command_which_can_still_read(stand_ins, pool, tmp_path, number):
    create(pool, VALUES[:3])
    code = f"""if True:
        import signal, sys
        signal.pthread_sigmask(signal.SIG_BLOCK, [{number}])
        print(flush=True)
        signal.sigwait([{number}])
        print(open(sys.argv[1], "rb").read(3).decode())
    """
    command = [COMMAND, "mount", tmp_path, "--", sys.executable, "-c", code, tmp_path / "bay.nc"]
    with subprocess.Popen(command, env=stand_ins.env, **PIPES) as server:
        server.stdout.readline()
        server.send_signal(number)
        assert (server.communicate(), server.returncode) == ((b"CDF\n", b""), 0)


def test_a_terminals_hangup_ends_the_command(stand_ins, tmp_path):
    terminal, its_end = os.openpty()
    script = ["sh", "-c", "echo; exec sleep 1000"]
    command = [
        "env",
        "--default-signal=HUP",
        "setsid",
        "--ctty",
        COMMAND,
        "mount",
        tmp_path,
        "--",
        *script,
    ]
    with subprocess.Popen(command, env=stand_ins.env, **PIPES | {"stdin": its_end}) as server:
        server.stdout.readline()
        os.close(its_end)
        os.close(terminal)
    assert (server.returncode, os.listdir(tmp_path)) == (128 + signal.SIGHUP, [])


@pytest.mark.parametrize("is_lost", [True, False], ids=["loss", "control"])
def test_a_failed_read_fails_a_command_that_hides_it(start_pool, tmp_path, is_lost):
    """USE4."""
    stand_ins = start_pool(4)
    create(stand_ins.connect(3), np.concatenate([VALUES] * 4), scratch=True)
    code = f"import signal; signal.signal(signal.SIGBUS, signal.SIG_IGN)\n{FROM_FILE}"
    read = ["sh", "-c", '"$@"; true', "sh", sys.executable, "-c", code, tmp_path / "bay/sst.npy"]
    command = [COMMAND, "exec", "--node", "0", "--", COMMAND, "mount", tmp_path, "--", *read]
    with subprocess.Popen(command, env=stand_ins.env, text=True, **PIPES) as server:
        server.stdout.readline()
        if is_lost:
            stand_ins.kill(3, wipe=True)
        printed, errors = server.communicate("\n")
    if is_lost:
        assert (server.returncode, "do not use this command's results" in errors) == (1, True)
    else:
        assert (server.returncode, printed) == (0, "280\n")
    assert os.listdir(tmp_path) == []


@pytest.mark.parametrize(
    ("killed", "hidden"),
    [(3, "cat bay/*.npy"), (0, "echo bay/*"), (0, "test -e bay.nc"), (None, "cat missing")],
    ids=["open", "listing", "look-up", "control"],
)
def test_any_failed_call_fails_a_command_that_hides_it(start_pool, tmp_path, killed, hidden):
    """RUN32."""
    stand_ins = start_pool(4)
    create(stand_ins.connect(3), scratch=True)
    script = ["sh", "-c", f'cd "$0"; echo; read _; {hidden} >/dev/null; true', tmp_path]
    command = [COMMAND, "exec", "--node", "0", "--", COMMAND, "mount", tmp_path, "--", *script]
    env = stand_ins.env | {"SALTPAN_RESTART_WAIT": "1"}
    with subprocess.Popen(command, env=env, text=True, **PIPES) as server:
        server.stdout.readline()
        if killed is not None:
            stand_ins.kill(killed, wipe=True)
        if killed == 3:
            wait_until(lambda: stand_ins.status()["lost_bytes"], "the loss is known")
        errors = server.communicate("\n")[1]
    is_refused = "do not use this command's results" in errors
    assert (server.returncode, is_refused) == (killed is not None,) * 2, errors
