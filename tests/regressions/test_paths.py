"""Under `saltpan exec`, paths and lists of messages may lie in memory that has spilled."""

# ruff: noqa: F811

import pytest

from regressions.test_programs import run_c  # noqa: F401 (a fixture)

_RECORDS = r"""
    #include <sys/socket.h>
    #include <sys/stat.h>
    struct record { char path[256]; struct stat status; char data[(1 << 20) - 400]; };
    int main(int count, char **words) {
        int pair[2], failed = 0, n = atoi(words[2]);
        connect_without_privilege();
        if (socketpair(AF_UNIX, SOCK_DGRAM, 0, pair)) return 2;
        struct record *all = malloc(n * sizeof *all);
        for (int i = 0; i < n; i++) memset(all + i, 1, sizeof *all), strcpy(all[i].path, "/etc/passwd");
        for (int i = 0; i < n; i++) {
            struct iovec part = {all[i].data, 100};
            struct mmsghdr message = {{.msg_iov = &part, .msg_iovlen = 1}};
            FILE *file;
            switch (words[1][0]) {
            case 'a': failed += access(all[i].path, F_OK) != 0; break;
            case 'f': (file = fopen(all[i].path, "r")) ? fclose(file) : failed++; break;
            case 's': failed += stat("/", &all[i].status) != 0; break;
            case 'r': send(pair[0], "x", 1, 0), failed += recvmmsg(pair[1], &message, 1, 0, 0) != 1;
            }
        }
        printf("%d failed\n", failed);
    }
"""


@pytest.mark.parametrize(
    ("call", "records"),
    [
        ("access", 400),
        ("fopen", 400),
        ("recvmmsg", 400),
        pytest.param("stat", 400, marks=pytest.mark.open_bug("CL48")),
        pytest.param("stat", 20, id="control"),
    ],
)
def test_calls_take_memory_that_has_spilled(run_c, call, records):
    assert run_c(_RECORDS, call, records, seconds=60, SALTPAN_FAULTS="user") == "0 failed"


_EXPECT = r"""
    #define EXPECT(holds) if (!(holds)) printf("%s: %m\n", #holds)
"""
_PATHS = r"""
    #include <dirent.h>
    #include <sys/stat.h>
    enum { PLACES = 64, APART = 1 << 20 };
    static char *all;
    static int used;
    /* Each place is used once, since a call brings it into memory. */
    #define A (all + used++ % (PLACES / 2) * 2L * APART)
    #define B (all + (used++ % (PLACES / 2) * 2L + 1) * APART)
    static void evict(void) { memset(all + PLACES * APART, used, (400 - PLACES) * APART); }
    static int mode(const char *path) {
        struct stat status;
        return lstat(path, &status) ? -1 : status.st_mode & 0777;
    }
    static int in_handler;
    static void handle(int signal) { in_handler = close(open(A, O_RDONLY)) == 0; }
    int main(int count, char **words) {
        connect_without_privilege();
        all = malloc(400 * APART);
        for (long at = 0; at < PLACES; at++) memset(all + at * APART, 0, APART), all[at * APART] = "ab"[at % 2];
        memset(all + APART / 2, 'x', 5000);
        EXPECT(chdir(words[1]) == 0 && mkdir("own", 0700) == 0 && chdir("own") == 0);
        umask(0);
        evict();
        volatile int reading = O_RDONLY, here = open(".", O_RDONLY);
        EXPECT(access(A, F_OK) == -1 && errno == ENOENT);
        EXPECT(open(A, O_CREAT | O_WRONLY, 0640) > 0 && mode("a") == 0640);
        EXPECT(open(A, reading) > 0 && openat(here, A, reading) > 0);
        EXPECT(unlink(A) == 0 && openat(here, A, O_CREAT | O_WRONLY, 0604) > 0 && mode("a") == 0604);
        EXPECT(unlinkat(here, A, 0) == 0 && creat(A, 0606) > 0 && mode("a") == 0606);
        EXPECT(faccessat(here, A, R_OK, 0) == 0 && euidaccess(A, R_OK) == 0 && eaccess(A, R_OK) == 0);
        EXPECT(chmod(A, 0600) == 0 && fchmodat(here, A, 0660, 0) == 0 && mode("a") == 0660);
        EXPECT(truncate(A, 5L << 30) == 0 && lseek(open("a", O_RDONLY), 0, SEEK_END) == 5L << 30);
        EXPECT(freopen(A, "w", fopen(A, "r")) && freopen(NULL, "r", fopen("a", "r")));
        signal(SIGUSR1, handle), raise(SIGUSR1);
        EXPECT(in_handler);
        EXPECT(open(all + APART / 2, O_RDONLY) == -1 && errno == ENAMETOOLONG);
        EXPECT(access(NULL, F_OK) == -1 && errno == EFAULT);
        evict();
        EXPECT(chown(A, -1, -1) == 0 && lchown(A, -1, -1) == 0 && fchownat(here, A, -1, -1, 0) == 0);
        EXPECT(rename(A, B) == 0 && mode("a") == -1 && renameat(here, B, here, A) == 0 && mode("b") == -1);
        EXPECT(link(A, B) == 0 && remove(B) == 0 && linkat(here, A, here, B, 0) == 0 && unlink("b") == 0);
        EXPECT(symlink(A, B) == 0 && unlink("b") == 0 && symlinkat(A, here, B) == 0 && !access("b", R_OK));
        EXPECT(unlink("a") == 0 && mkdir(A, 0750) == 0 && mode("a") == 0750 && opendir(A));
        EXPECT(rmdir(A) == 0 && mkdirat(here, A, 0705) == 0 && mode("a") == 0705 && chdir(A) == 0);
    }
"""


@pytest.mark.parametrize("faults", ["user", "signal"])
@pytest.mark.parametrize(
    "options",
    [[], ["-D_FORTIFY_SOURCE=2"], ["-D_FORTIFY_SOURCE=2", "-D_FILE_OFFSET_BITS=64"]],
    ids=len,
)
def test_each_call_on_a_path_does_as_in_ordinary_memory(run_c, public_dir, faults, options):
    printed = run_c(
        _EXPECT + _PATHS, public_dir, seconds=60, options=options, SALTPAN_FAULTS=faults
    )
    assert printed == ""


@pytest.mark.parametrize("heap", ["0", "all"], ids=["spilled", "control"])
def test_lists_of_messages_do_as_in_ordinary_memory(run_c, heap):
    source = r"""
        #include <sys/socket.h>
        static struct iovec parts[4];
        static struct mmsghdr list[4];
        /* The kernel cannot reach a spill that is untouched. The second part is ordinary memory. */
        static struct mmsghdr *fresh(int bytes) {
            char *all = calloc(64 << 20, 1);
            for (int at = 0; at < 4; at++) {
                parts[at] = (struct iovec){at == 1 ? calloc(bytes + 2, 1) : all + (at << 24), bytes + at};
                list[at] = (struct mmsghdr){{.msg_iov = parts + at, .msg_iovlen = 1}, 99};
            }
            return list;
        }
        static int pair[2];
        static void send_three(void) {
            send(pair[0], "one", 3, 0), send(pair[0], "", 0, 0), send(pair[0], "far too long", 12, 0);
        }
        int main(void) {
            connect_without_privilege();
            socketpair(AF_UNIX, SOCK_DGRAM, 0, pair);
            EXPECT(recvmmsg(pair[1], fresh(5), 4, MSG_DONTWAIT, NULL) == -1 && errno == EAGAIN);
            send_three();
            EXPECT(recvmmsg(pair[1], fresh(5), 4, MSG_WAITFORONE, NULL) == 3);
            EXPECT(list[0].msg_len == 3 && list[1].msg_len == 0 && list[2].msg_len == 7 && list[3].msg_len == 99);
            EXPECT(!strcmp(parts[0].iov_base, "one") && !strcmp(parts[2].iov_base, "far too"));
            EXPECT(list[0].msg_hdr.msg_flags == 0 && list[2].msg_hdr.msg_flags == MSG_TRUNC);
            send_three();
            EXPECT(recvmmsg(pair[1], fresh(5), 4, 0, &(struct timespec){0}) == 1);
            struct timespec limit = {100};
            EXPECT(recvmmsg(pair[1], fresh(5), 2, 0, &limit) == 2 && limit.tv_sec < 100);
            fresh(5), strcpy(parts[1].iov_base, "plain");
            EXPECT(sendmmsg(pair[0], list, 4, 0) == 4 && list[0].msg_len == 5 && list[3].msg_len == 8);
            for (int at = 0; at < 4; at++) {
                char got[16] = "stale";
                EXPECT(recv(pair[1], got, 16, MSG_DONTWAIT) == 5 + at && !strcmp(got, at == 1 ? "plain" : ""));
            }
            EXPECT(sendmmsg(-1, fresh(5), 4, 0) == -1 && errno == EBADF);
            /* A stream ends the list at the first message that it does not take whole. */
            socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
            fresh(5), parts[2].iov_len = 15 << 20;
            EXPECT(sendmmsg(pair[0], list, 4, MSG_DONTWAIT) == 3 && list[2].msg_len < 15 << 20);
        }
    """
    assert run_c(_EXPECT + source, SALTPAN_HEAP=heap, SALTPAN_FAULTS="user") == ""


@pytest.mark.parametrize(
    "call",
    [
        pytest.param(
            "sendmmsg(file, wild, 1, 0)", id="sendmmsg", marks=pytest.mark.open_bug("CL54")
        ),
        pytest.param("writev(file, wild, 1)", id="writev", marks=pytest.mark.open_bug("CL54")),
        pytest.param("write(file, wild, 1)", id="control"),
    ],
)
def test_a_call_with_a_wild_pointer_fails_with_efault(run_c, call):
    source = r"""
        #include <sys/socket.h>
        #include <sys/uio.h>
        int main(void) {
            connect_without_privilege();
            void *volatile spill = malloc(8 << 20), *volatile wild = (void *)8;
            int pair[2];
            socketpair(AF_UNIX, SOCK_DGRAM, 0, pair);
            int file = pair[0];
            EXPECT(CALL == -1 && errno == EFAULT);
        }
    """
    assert run_c(_EXPECT + source, options=[f"-DCALL={call}"], SALTPAN_HEAP="0") == ""
