"""Connecting takes no call away from another preloaded library."""

import subprocess

import numpy as np
import pytest

from standins import COMMAND, MIB, noise

_LAYER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
typedef ssize_t call(int, const void *, size_t);
ssize_t write(int file, const void *from, size_t n) {
    char byte = file == 99 ? ~*(char *)from : 0;
    call *next = dlsym(RTLD_NEXT, "write");
    return file == 99 ? next(file, &byte, 1) : next(file, from, n);
}
ssize_t read(int file, void *to, size_t n) {
    ssize_t got = ((call *)dlsym(RTLD_NEXT, "read"))(file, to, n);
    for (ssize_t i = 0; file == 99 && i < got; i++) ((char *)to)[i] ^= -1;
    return got;
}
"""
_PROGRAM = r"""
#include <assert.h>
#include <fcntl.h>
#include <saltpan.h>
#include <stdio.h>
#include <unistd.h>
int read_back(void) {
    char byte;
    assert(!lseek(99, 0, SEEK_SET) && read(99, &byte, 1) == 1);
    return byte;
}
int main(void) {
    saltpan_pool *pool;
    assert(write(dup2(open("data", O_RDWR | O_CREAT, 0600), 99), "\7", 1) == 1);
    int before = read_back();
    assert(!saltpan_connect(&pool));
    printf("%d %d", before, read_back());
}
"""


@pytest.mark.parametrize("launcher", [[], [COMMAND, "exec", "--"]], ids=["plain", "control"])
def test_reads_still_reach_another_preloaded_library(stand_ins, tmp_path, launcher):
    (tmp_path / "layer.c").write_text(_LAYER)
    (tmp_path / "job.c").write_text(_PROGRAM)
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    subprocess.check_call(["cc", "-shared", "-fPIC", "layer.c", "-o", "layer.so"], cwd=tmp_path)
    subprocess.check_call(["cc", "job.c", *flags, "-o", "job"], cwd=tmp_path)
    env = stand_ins.env | {"LD_PRELOAD": str(tmp_path / "layer.so")}
    assert subprocess.check_output([*launcher, "./job"], cwd=tmp_path, env=env) == b"7 7"


# It reaches the kernel by a way that no wrapper sees, and inverts what it reads.
_OWN_WAY = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
static ssize_t inverted(int file, char *to, ssize_t got) {
    for (ssize_t i = 0; file == 99 && i < got; i++) to[i] ^= -1;
    return got;
}
ssize_t read(int file, void *to, size_t n) {
    return inverted(file, to, syscall(SYS_read, file, to, n));
}
ssize_t pread(int file, void *to, size_t n, off_t at) {
    return inverted(file, to, syscall(SYS_pread64, file, to, n, at));
}
ssize_t readv(int file, const struct iovec *parts, int count) {
    return inverted(file, parts->iov_base, syscall(SYS_readv, file, parts, count));
}
"""
_READS_A_RECORD = r"""
#include <assert.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <saltpan.h>
#include <sys/uio.h>
#include <unistd.h>
int main(void) {
    saltpan_pool *pool; saltpan_array *a; saltpan_txn *txn; char *x, byte;
    long n = 16 << 20;
    assert(read(dup2(open("data", O_RDONLY), 99), &byte, 0) == 0);
    assert(!saltpan_connect(&pool) && !saltpan_open(pool, "a", &a));
    saltpan_range range = saltpan_write(a, 0, SALTPAN_END);
    assert(!saltpan_begin(pool, &range, 1, NULL, &txn) && !saltpan_view(txn, 0, (void **)&x, NULL));
    ssize_t (*found)(int, void *, size_t) = dlsym(NULL, "read");
    *x = 0, assert(read(99, x, n) == n), x += n;
    *x = 0, assert(readv(99, &(struct iovec){x, n}, 1) == n), x += n;
    *x = 0, assert(found(99, x, n) == n), x += n;
    *x = 0, assert(pread(99, x, n, 3 * n) == n);
    return saltpan_end(txn);
}
"""


def test_a_read_into_a_view_is_whole_under_another_preloaded_library(stand_ins, pool, tmp_path):
    values = noise(0, 64 * MIB)
    values.tofile(tmp_path / "data")
    array = pool.create("a", len(values), "u1")
    (tmp_path / "layer.c").write_text(_OWN_WAY)
    (tmp_path / "job.c").write_text(_READS_A_RECORD)
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    subprocess.check_call(["cc", "-shared", "-fPIC", "layer.c", "-o", "layer.so"], cwd=tmp_path)
    subprocess.check_call(["cc", "job.c", *flags, "-o", "job"], cwd=tmp_path)
    env = stand_ins.env | {"LD_PRELOAD": str(tmp_path / "layer.so"), "SALTPAN_FAULTS": "user"}
    subprocess.check_call(["./job"], cwd=tmp_path, env=env)
    assert np.array_equal(array[:], ~values)
