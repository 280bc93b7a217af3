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


RING = r"""
    #include <linux/io_uring.h>
    static struct io_uring_params ring_shape;
    static int ring, entering = IORING_ENTER_GETEVENTS;
    static char *queues;
    static struct io_uring_sqe *entries;
    static int make_ring(const char *kind) {
        ring_shape.flags = strstr(kind, "polled") ? IORING_SETUP_SQPOLL : 0;
        if ((ring = syscall(SYS_io_uring_setup, 2, &ring_shape)) < 0) return 0;
        queues = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
        entries = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
        return 1;
    }
    static void register_ring(void) {
        struct io_uring_rsrc_update update = {.offset = -1, .data = ring};
        EXPECT(syscall(SYS_io_uring_register, ring, IORING_REGISTER_RING_FDS, &update, 1) == 1);
        close(ring), ring = update.offset, entering |= IORING_ENTER_REGISTERED_RING;
    }
    static long by_ring(long number, volatile void *start, long bytes, long how) {
        static unsigned count;
        if (!queues && !make_ring("open")) return -1;
        entries->opcode = IORING_OP_MADVISE, entries->addr = (long)start;
        entries->len = bytes, entries->fadvise_advice = how;
        __atomic_store_n((unsigned *)(queues + ring_shape.sq_off.tail), ++count, __ATOMIC_SEQ_CST);
        int flags = entering | IORING_ENTER_SQ_WAKEUP;
        if (syscall(SYS_io_uring_enter, ring, 1, count, flags, 0L, 0L) < 0) return -1;
        return ((struct io_uring_cqe *)(queues + ring_shape.cq_off.cqes))[count - 1].res;
    }
"""
BY_USERFAULTFD = {"SALTPAN_HEAP": "0", "SALTPAN_FAULTS": "user"}


@pytest.mark.parametrize(
    ("advice", "settings"),
    [
        ([GUARD_INSTALL, GUARD_REMOVE], BY_USERFAULTFD),
        ([DONTNEED], BY_SIGNAL),
        ([DONTNEED], BY_USERFAULTFD),
    ],
    ids=["guard", "drop without userfaultfd", "control"],
)
def test_advice_through_io_uring_leaves_no_old_bytes(
    run_c, advice: list[str], settings: dict[str, str]
) -> None:
    """CL85."""
    source = _PRELUDE + RING + DROP.replace("bare(", "by_ring(")
    if settings is BY_SIGNAL:
        source = source.replace(", evict(spill)", "")
    assert run_c(source, *advice, seconds=60, **settings) in ("zeros", "refused")


OLDER_RING = r"""
    int main(int count, char **words) {
        dup2(1, 2), start(4096);
        if (!make_ring(words[1])) return puts("no io_uring"), 0;
        EXPECT(!by_ring(0, spill, 4096, MADV_NORMAL));
        if (strstr(words[1], "registered")) register_ring();
        int has_spilled = !!aligned_alloc(4096, SIZE);
        printf("spilled %d, ring works %d\n", has_spilled, !by_ring(0, spill, 4096, MADV_NORMAL));
    }
"""


@pytest.mark.parametrize("kind", ["open", "polled", "registered", "polled and registered"])
@pytest.mark.parametrize("is_allowed", [False, True], ids=["by default", "allowed"])
def test_a_process_spills_or_uses_io_uring(run_c, kind: str, is_allowed: bool) -> None:
    """CL85. Its ring is older than its first spill."""
    settings = BY_SIGNAL | {"SALTPAN_HEAP": "64MiB", "SALTPAN_IO_URING": "1" * is_allowed}
    printed = run_c(_PRELUDE + RING + OLDER_RING, kind, seconds=60, **settings)
    if printed == "no io_uring":
        pytest.skip("this machine forbids io_uring")
    if is_allowed:
        assert printed == "spilled 1, ring works 1"
    elif kind == "registered":
        assert printed == "spilled 1, ring works 0"
    else:
        assert printed.endswith("set SALTPAN_IO_URING=1\nspilled 0, ring works 1")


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
