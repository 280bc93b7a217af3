"""The slice of a range's rows is what the program asked for, and can be changed field by field."""

import subprocess

from standins import COMMAND

_PROGRAM = r"""
#include <saltpan.h>
int main(void) {
    saltpan_pool *pool;
    saltpan_array *a;
    if (saltpan_connect(&pool) || saltpan_open(pool, "a", &a)) return 1;
    saltpan_range range = saltpan_write(a, 0, SALTPAN_END);
    range.index[0].step = 2;
    return saltpan_assign(pool, &range, "\1\2\3", 3);
}
"""


def test_all_rows_can_be_given_a_step(stand_ins, pool, public_dir):
    array = pool.create("a", 6, "u1")
    (public_dir / "job.c").write_text(_PROGRAM)
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    subprocess.run(["cc", "job.c", *flags, "-o", "job"], cwd=public_dir, check=True)
    stand_ins.command("exec", "--node", 0, "--", public_dir / "job")
    assert array[:].tolist() == [1, 0, 2, 0, 3, 0]
