"""Calls that pass no wrapper work as on ordinary memory, or fail."""

# ruff: noqa: F811

import pytest

from standins import StandIns
from views.test_own_memory import _PRELUDE
from views.test_programs import only_on_x86_64, run_c  # noqa: F401 (a fixture)

pytestmark = only_on_x86_64

DROP = r"""
    int main(int count, char **advice) {
        start(16 * MIB), memset(spill, 1, 16 * MIB), evict(spill);
        while (*++advice) if (bare(SYS_madvise, spill, 4096, atoi(*advice))) return puts("refused"), 0;
        puts(*spill ? "old bytes" : "zeros");
    }
"""
DONTNEED, GUARD_INSTALL, GUARD_REMOVE = "4", "102", "103"


@pytest.mark.parametrize("faults", ["signal", "user"], ids=["signal", "control"])
def test_a_dropped_page_of_a_spill_has_no_old_bytes(run_c, faults: str) -> None:
    settings = {"SALTPAN_HEAP": "0", "SALTPAN_FAULTS": faults, "SALTPAN_SPILL": "always"}
    source = _PRELUDE + DROP.replace(", evict(spill)", "")
    assert run_c(source, DONTNEED, seconds=60, **settings) in ("zeros", "refused")


BY_SIGNAL = {"SALTPAN_HEAP": "0", "SALTPAN_FAULTS": "signal", "SALTPAN_SPILL": "always"}


@pytest.mark.parametrize("taken_tib", [0, 55], ids=["alone", "beside_a_vast_mapping"])
def test_without_userfaultfd_drops_are_refused_on_spills_alone(run_c, taken_tib: int) -> None:
    source = r"""
        #include <sys/uio.h>
        static void check(void) {
            int drops[] = {MADV_DONTNEED, MADV_FREE, MADV_REMOVE, MADV_WIPEONFORK, 24};
            int self = syscall(SYS_pidfd_open, getpid(), 0);
            for (int n = 0; n < 5; n++) {
                EXPECT(bare(SYS_madvise, spill, 4096, drops[n]) == -EINVAL);
                EXPECT(syscall(SYS_process_madvise, self, &(struct iovec){spill, 4096}, 1, drops[n], 0) < 0);
            }
            EXPECT(all_are(spill, 16 * MIB, 1));
            volatile char *plain = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
            *plain = 1, advise(plain, 4096, MADV_DONTNEED);
            EXPECT(!*plain && !madvise(spill, 4096, MADV_DONTNEED) && !*spill);
        }
        int main(int count, char **words) {
            mmap(0, atol(words[1]) << 40, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
            start(16 * MIB), memset(spill, 1, 16 * MIB);
            EXPECT(status_of_child(check) == 0);
            check();
        }
    """
    assert run_c(_PRELUDE + source, taken_tib, seconds=60, **BY_SIGNAL) == ""


@pytest.mark.open_bug("CL85", shows="often")
@pytest.mark.parametrize(
    "advice", [[GUARD_INSTALL, GUARD_REMOVE], [DONTNEED]], ids=["guard", "control"]
)
def test_advice_through_io_uring_leaves_no_old_bytes(run_c, advice: list[str]) -> None:
    ring = r"""
        #include <linux/io_uring.h>
        static long by_ring(long number, volatile void *start, long bytes, long how) {
            struct io_uring_params it = {0};
            int ring = syscall(SYS_io_uring_setup, 1, &it), rights = PROT_READ | PROT_WRITE;
            if (ring < 0) return -1;
            char *queues = mmap(0, 4096, rights, MAP_SHARED, ring, IORING_OFF_SQ_RING);
            struct io_uring_sqe *entry = mmap(0, 4096, rights, MAP_SHARED, ring, IORING_OFF_SQES);
            entry->opcode = IORING_OP_MADVISE, entry->addr = (long)start;
            entry->len = bytes, entry->fadvise_advice = how;
            *(unsigned *)(queues + it.sq_off.tail) = 1;
            EXPECT(syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, 0L, 0L) == 1);
            return ((struct io_uring_cqe *)(queues + it.cq_off.cqes))->res;
        }
    """
    source = _PRELUDE + ring + DROP.replace("bare(", "by_ring(")
    printed = run_c(source, *advice, seconds=60, SALTPAN_HEAP="0", SALTPAN_FAULTS="user")
    assert printed in ("zeros", "refused")


# Kernels before 6.13 have no guards.
@pytest.mark.parametrize("spill", [{"SALTPAN_SPILL": "always"}, {}], ids=["always", "control"])
def test_a_guard_that_is_removed_leaves_no_old_bytes(run_c, spill: dict[str, str]) -> None:
    settings = {"SALTPAN_HEAP": "0", "SALTPAN_FAULTS": "user", **spill}
    printed = run_c(_PRELUDE + DROP, GUARD_INSTALL, GUARD_REMOVE, seconds=60, **settings)
    assert printed in ("zeros", "refused")


@pytest.mark.open_bug("CL51")
@pytest.mark.parametrize("case", ["bare", "control"])
def test_a_views_protection_lasts_or_is_refused(run_c, pool, case: str) -> None:
    source = r"""
        int main(int count, char **words) {
            saltpan_array *array;
            saltpan_txn *txn;
            volatile char *view;
            start(4096);
            CHECK(saltpan_open(pool, "a", &array));
            saltpan_range range = saltpan_update(array, 0, SALTPAN_END);
            CHECK(saltpan_begin(pool, &range, 1, NULL, &txn));
            CHECK(saltpan_view(txn, 0, &view, NULL));
            int is_bare = words[1][0] == 'b';
            if (is_bare ? bare(SYS_mprotect, view, 4096, PROT_READ) : mprotect(view, 4096, PROT_READ))
                return puts("refused"), 0;
            *view = 1;
            puts(reported ? "lasted" : "lapsed");
        }
    """
    pool.create("a", 64 << 20, "u1", mode=0o666)
    assert run_c(_PRELUDE + source, case, SALTPAN_FAULTS="signal") in ("refused", "lasted")


@pytest.mark.usefixtures("spills_by_signal")
@pytest.mark.parametrize("case", ["unreadable", "control"])
def test_a_client_does_not_go_on_without_its_wrappers(
    stand_ins: StandIns, monkeypatch: pytest.MonkeyPatch, case: str
) -> None:
    code = """
        import ctypes
        array = np.zeros(400 << 20, "u1")
        array[: 8 << 20] = 1
        page = ctypes.c_void_p(array[2 << 20 :].ctypes.data)
        ctypes.CDLL(None).madvise(page, ctypes.c_size_t(4096), 4)
        print(array[2 << 20])
    """
    monkeypatch.setenv("SALTPAN_FAULTS", "signal")
    lose = 'os.environ["SALTPAN_PRELOAD"] = "/nonexistent.so"\n' * (case == "unreadable")
    monkeypatch.setattr("standins._PRELUDE", f"import os, numpy as np, saltpan\n{lose}")
    printed, errors = stand_ins.start(0, code, preload=False).communicate()
    assert printed == "0\n" or "nonexistent.so" in errors
