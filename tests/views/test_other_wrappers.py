"""Connecting takes no call away from another preloaded library."""

import subprocess

import pytest

from standins import COMMAND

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
