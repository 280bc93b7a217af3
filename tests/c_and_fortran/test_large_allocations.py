"""Memory that does not fit on a node spills, however a C program comes by it."""

import subprocess

import pytest

from jobs.launching import restartable
from security.test_security import capped
from standins import COMMAND

HEAD = """
    #include <saltpan.h>
    #include <stdlib.h>
    #define CHECK(call) ((call) ? exit(3) : (void)0)
    static const size_t COUNT = 40 << 20; /* 320 MiB */
    static int is_right(double *volatile work) {
        double sum = 0;
        for (size_t at = 0; at < COUNT; at++) work[at] = at % 2;
        for (size_t at = 0; at < COUNT; at++) sum += work[at];
        return sum == COUNT / 2;
    }
"""
ALIGNED = """
    int main(void) {
        saltpan_pool *pool; void *work;
        CHECK(saltpan_connect(&pool));
        CHECK(posix_memalign(&work, 2 << 20, COUNT * sizeof(double)));
        return !is_right(work);
    }
"""
SORTED = """
    static int compare(const void *a, const void *b) {
        return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
    }
    int main(void) {
        saltpan_pool *pool;
        CHECK(saltpan_connect(&pool));
        double *cells = malloc(COUNT * sizeof *cells);
        for (size_t at = 0; at < COUNT; at++) cells[at] = COUNT - at;
        qsort(cells, COUNT / 4, 4 * sizeof *cells, compare);
        return cells[0] != 4;
    }
"""
STATES = """
    static char particles[1000000];
    int main(void) {
        saltpan_pool *pool; saltpan_team *team; int64_t step;
        CHECK(saltpan_connect(&pool));
        CHECK(saltpan_team_join(pool, &team));
        CHECK(saltpan_declare_restartable(team));
        CHECK(saltpan_steps(team, 2));
        while (CHECK(saltpan_next_step(team, &step)), step >= 0) {
            for (size_t at = 0; at < sizeof particles; at++) particles[at] = rand();
            CHECK(saltpan_set_state(team, "particles", particles, sizeof particles));
        }
    }
"""


def build(target, source, *options):
    flags = subprocess.check_output([COMMAND, "flags"], text=True).split()
    (file := target.with_suffix(".c")).write_text(HEAD + source)
    subprocess.run(["cc", "-O2", *options, file, *flags, "-o", target], check=True)
    return target


@pytest.mark.open_bug("SCI1")
def test_the_buffer_of_qsort_spills(start_pool, public_dir):
    capped(start_pool(3)).command("exec", "--node", 0, "--", build(public_dir / "sort", SORTED))


@pytest.mark.open_bug("SCI2")
def test_memory_that_is_aligned_to_a_huge_page_spills(start_pool, public_dir):
    capped(start_pool(3)).command("exec", "--node", 0, "--", build(public_dir / "work", ALIGNED))


@pytest.mark.open_bug("SCI3")
def test_memory_spills_in_a_library_whose_name_starts_like_mpis(start_pool, public_dir):
    source = "int work(void) { return is_right(malloc(COUNT * sizeof(double))); }"
    library = build(public_dir / "libmpiom.so", source, "-shared", "-fPIC")
    call = "import ctypes; print(ctypes.CDLL(sys.argv[1]).work())"
    assert capped(start_pool(3)).run(0, call, library) == "1"


@pytest.mark.open_bug("STP15", shows="often")
def test_rank_0_outlasts_the_states_of_many_ranks(start_pool, public_dir):
    with restartable(capped(start_pool(8)), 96, [build(public_dir / "job", STATES)]) as job:
        job.finish()


@pytest.mark.open_bug("CNN4")
def test_a_program_may_lock_its_future_memory_before_it_connects(start_pool, public_dir):
    source = """
        #include <sys/mman.h>
        int main(void) {
            saltpan_pool *pool;
            return mlockall(MCL_FUTURE) || saltpan_connect(&pool);
        }
    """
    capped(start_pool(3)).command("exec", "--node", 0, "--", build(public_dir / "locks", source))
