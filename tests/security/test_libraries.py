"""Another user can make neither libsaltpan nor the preloaded library run their code or overrun."""

import json
import os
import shutil
import socket
import subprocess
import sys
from pathlib import Path

import pytest

import saltpan
from standins import COMMAND

PACKAGE = Path(saltpan.__file__).parent
PLANTED = '#include <stdio.h>\n__attribute__((constructor)) void run(void) { puts("planted"); }'
CONNECT = """
    #include <saltpan.h>
    #include <stdio.h>
    #include <unistd.h>
    int main(int count, char **words) {
        saltpan_pool *pool;
        saltpan_array *array;
        int64_t shape[] = {1000};
        if (chdir(words[2]) || saltpan_connect_to(words[1], 0, &pool)) return 1;
        puts("connected");
        if (count == 3) return 0;
        if (saltpan_open(pool, words[3], &array)) return 1;
        puts(saltpan_dtype(array));
        int status = saltpan_create(pool, words[3], "f8", 1, shape, SALTPAN_EXIST_OK, &array);
        puts(status ? "refused" : "taken");
    }
"""


def compile_to(path, source, *flags):
    path.parent.mkdir(parents=True, exist_ok=True)
    command = ["cc", "-x", "c", "-", f"-I{PACKAGE}/include", *flags, "-o", path]
    subprocess.run(command, input=source, text=True, check=True)
    return path


def plant(path, top, uid):
    """Another user's library at `path`, in their folders from `top` on."""
    compile_to(path, PLANTED, "-shared", "-fPIC")
    for step in [path, *path.parents]:
        if step.is_relative_to(top):
            os.chown(step, uid, uid)


def program_with_a_copy_of_the_library(dir, found_by):
    dir.mkdir()
    for library in PACKAGE.glob("lib/libsaltpan.so*"):
        shutil.copy(library, dir)
    flags = [f"-L{dir}", f"-Wl,-rpath,{found_by}", "-lsaltpan"]
    return compile_to(dir / "program", CONNECT, *flags)


def printed(*command, **options):
    return subprocess.check_output(command, text=True, **options).split()


@pytest.mark.parametrize("where", ["above the library", "working directory"])
def test_the_library_loads_nothing_that_another_user_has_planted(
    stand_ins, public_dir, second_user, where
):
    mine, theirs = public_dir / "mine", public_dir / "theirs"
    is_above = where == "above the library"
    program = program_with_a_copy_of_the_library(mine, mine if is_above else ".")
    library = (public_dir if is_above else theirs) / "_preload.abi3.so"
    plant(library, library if is_above else theirs, second_user)
    assert printed(program, stand_ins.dir, library.parent, cwd=mine) == ["connected"]


@pytest.mark.parametrize(
    "name", ["libsaltpan_preload.so", "python3/site-packages/saltpan/_preload.abi3.so"]
)
def test_nor_does_exec_preload_it(stand_ins, public_dir, second_user, name):
    (public_dir / "mine").mkdir()
    command = shutil.copy(COMMAND, public_dir / "mine")
    plant(public_dir / "lib" / name, public_dir / "lib", second_user)
    assert printed(command, "exec", "--node", "0", "--", "echo", "ran", env=stand_ins.env) == [
        "ran"
    ]


def test_a_set_group_id_program_loads_nothing_that_its_caller_names(
    stand_ins, public_dir, second_user
):
    if os.statvfs(public_dir).f_flag & os.ST_NOSUID:
        pytest.skip("this file system has no such programs")
    program = program_with_a_copy_of_the_library(public_dir / "mine", public_dir / "mine")
    options = "-shared", "-fPIC", f"-Wl,--no-as-needed,{PACKAGE}/_preload.abi3.so"
    env = {"SALTPAN_PRELOAD": compile_to(public_dir / "a.so", PLANTED, *options)}
    assert printed(program, stand_ins.dir, "/", env=env) == ["planted", "connected"]
    os.chown(program, 0, second_user)
    program.chmod(0o2750)
    # The kernel ignores that bit once this process has spilled, so also give the group directly.
    in_group = shutil.which("setpriv"), f"--egid={second_user}", "--keep-groups"
    assert printed(*in_group, program, stand_ins.dir, "/", env=env) == ["connected"]


@pytest.mark.parametrize(
    ("dtype", "item_bytes", "told"),
    [
        pytest.param("<f8", 8, ["<f8", "taken"], id="control"),
        pytest.param("<f8", 1, ["|V1", "refused"], id="lie"),
        pytest.param("<U2", 8, ["<U2", "refused"], id="text"),
        pytest.param("<U2", 2, ["|V2", "refused"], id="text-lie"),
        pytest.param("<M8[ns]", 8, ["<M8[ns]", "refused"], id="time"),
        pytest.param("<M8[ns]", 1, ["|V1", "refused"], id="time-lie"),
    ],
)
def test_c_is_not_told_a_dtype_that_is_larger_than_the_elements(
    stand_ins, pool, public_dir, dtype, item_bytes, told
):
    """Fortran would make a pointer to eight times the view's bytes, and C would loop over them."""
    spec = {"name": "forged", "shape": [1000], "dtype": dtype, "item_bytes": item_bytes}
    spec |= {"scratch": False, "attrs": "{}", "fill": []}
    pool._connection().create(json.dumps(spec), 0o666)
    program = program_with_a_copy_of_the_library(public_dir / "mine", public_dir / "mine")
    assert printed(program, stand_ins.dir, "/", "forged") == ["connected", *told]


@pytest.mark.parametrize(
    "protocol", [socket.IPPROTO_TCP, socket.IPPROTO_MPTCP], ids=["tcp", "mptcp"]
)
def test_bytes_that_tcp_discards_do_not_put_old_ones_into_a_view(
    stand_ins, pool, unprivileged, protocol
):
    try:
        socket.socket(proto=protocol).close()
    except OSError:
        pytest.skip("this kernel does not have that protocol")
    code = f"""
        import socket
        (listener := socket.socket(proto={protocol})).bind(("127.0.0.1", 0))
        listener.listen()
        (sender := socket.socket(proto={protocol})).connect(listener.getsockname())
        receiver, _ = listener.accept()
        with pool.create("discarded", 64 << 20, "u1").write() as y:
            sender.sendall(b"private" * 200)
            receiver.recv_into(y[:700], 0, socket.MSG_WAITALL)
            y[:700] = 0
            assert receiver.recv_into(y[:700], 0, socket.MSG_WAITALL | socket.MSG_TRUNC) == 700
            print(y[:700].max())
    """
    assert stand_ins.run(0, code, uid=unprivileged).strip() == "0"


_TWO_CLIENTS = """
import ctypes, os, numpy as np, saltpan
c = ctypes.CDLL(os.path.join(os.path.dirname(saltpan.__file__), "lib", "libsaltpan.so"))
assert c.saltpan_connect(ctypes.byref(ctypes.c_void_p())) == 0
pool = saltpan.connect()
x = np.full(1 << 20, 5)
assert saltpan.views.view_behind(x)
print(ctypes.CDLL(None).madvise(ctypes.c_void_p(x.ctypes.data), ctypes.c_size_t(1 << 20), 4))
print(x[0], x[-1])
"""


@pytest.mark.usefixtures("all_spilled")
def test_dropped_pages_of_a_spill_are_zeros_after_an_extension_has_connected(stand_ins):
    command = [COMMAND, "exec", "--node", "0", "--", sys.executable, "-c", _TWO_CLIENTS]
    assert subprocess.check_output(command, env=stand_ins.env, text=True) == "0\n0 5\n"
