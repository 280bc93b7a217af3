"""Under `saltpan exec`, paths and lists of messages may lie in memory that has spilled."""

# ruff: noqa: F811

import pytest

from views.test_programs import run_c  # noqa: F401 (a fixture)

_RECORDS = r"""
    #include <poll.h>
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
            case 'p': failed += poll((struct pollfd *)all[i].data, 1, 0) < 0; break;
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
        ("stat", 400),
        pytest.param("poll", 400, marks=pytest.mark.open_bug("CL48", raises=AssertionError)),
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
@pytest.mark.usefixtures("spills_by_signal")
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


_RESULTS = r"""
    #include <dlfcn.h>
    #include <sys/stat.h>
    #include <sys/statvfs.h>
    #include <sys/syscall.h>
    #include <sys/vfs.h>
    enum { PLACES = 96, APART = 1 << 20 };
    static char *all, *to;
    static int used;
    /* Each place is used once, since a call brings it into memory. All hold a link's name. */
    #define LINK (all + used++ * (long)APART)
    #define TO ((void *)(to = LINK + 8))
    #define IS(kind, room) (kind(((struct stat *)to)->st_mode) && to[room] == 'x')
    #define OLD(name) ((int (*)())dlsym(RTLD_DEFAULT, name))
    static void ask(void) {
        volatile size_t room = 5000, little = 2;
        int here = open(".", O_RDONLY), bytes = sizeof(struct stat);
        char own[5000];
        EXPECT(stat(LINK, TO) == -1 && errno == ENOENT && to[0] == 'x');
        EXPECT(mknod(LINK, S_IFIFO | 0600, 0) == 0 && stat(LINK, TO) == 0 && IS(S_ISFIFO, bytes));
        EXPECT(unlink("l") == 0 && mknodat(here, LINK, S_IFIFO | 0600, 0) == 0);
        EXPECT(unlink("l") == 0 && mkfifo(LINK, 0600) == 0 && unlink("l") == 0 && mkfifoat(here, LINK, 0600) == 0);
        EXPECT(symlink("/dev", "m") == 0 && renameat2(here, "m", here, LINK, RENAME_NOREPLACE) == -1 && errno == EEXIST);
        EXPECT(renameat2(here, LINK, here, "n", 0) == 0 && rename("m", "l") == 0);
        EXPECT(stat(LINK, TO) == 0 && IS(S_ISDIR, bytes) && !stat("/dev", own) && !memcmp(own, to, 16));
        EXPECT(lstat(LINK, TO) == 0 && IS(S_ISLNK, bytes) && fstat(here, TO) == 0 && IS(S_ISDIR, bytes));
        EXPECT(fstatat(here, LINK, TO, AT_SYMLINK_NOFOLLOW) == 0 && IS(S_ISLNK, bytes));
        EXPECT(OLD("__xstat")(0, LINK, TO) == 0 && IS(S_ISDIR, bytes));
        EXPECT(OLD("__lxstat")(0, LINK, TO) == 0 && IS(S_ISLNK, bytes));
        EXPECT(OLD("__fxstat")(0, here, TO) == 0 && IS(S_ISDIR, bytes));
        EXPECT(OLD("__fxstatat")(0, here, LINK, TO, AT_SYMLINK_NOFOLLOW) == 0 && IS(S_ISLNK, bytes));
        EXPECT(statx(here, LINK, 0, STATX_TYPE, TO) == 0 && S_ISDIR(((struct statx *)to)->stx_mode) && to[256] == 'x');
        EXPECT(statfs(LINK, TO) == 0 && !statfs("/dev", own) && !memcmp(own, to, 16) && to[sizeof(struct statfs)] == 'x');
        EXPECT(fstatfs(here, TO) == 0 && !statfs(".", own) && !memcmp(own, to, 16) && statvfs(LINK, TO) == 0);
        EXPECT(readlink(LINK, TO, room) == 4 && !memcmp(to, "/devx", 5));
        EXPECT(readlinkat(here, LINK, TO, little) == 2 && !memcmp(to, "/dx", 3));
        EXPECT(readlink(LINK, own, room) == 4 && readlinkat(here, LINK, own, room) == 4);
        EXPECT(readlink(".", TO, room) == -1 && errno == EINVAL && to[0] == 'x');
        EXPECT(getcwd(TO, room) != NULL && !strcmp(to, getcwd(own, room)) && to[strlen(to) + 1] == 'x');
        EXPECT(getcwd(TO, little) == NULL && errno == ERANGE && !strcmp(own, getcwd(NULL, 0)));
        EXPECT(stat("/", NULL) == -1 && errno == EFAULT && fstat(-1, TO) == -1 && errno == EBADF);
        EXPECT(unlink("l") == 0 && unlink("n") == 0);
    }
    static void fill(void) {
        for (long at = 0; at < PLACES; at++) memset(all + at * APART, 'x', APART), strcpy(all + at * APART, "l");
        used = 0;
    }
    #ifdef LACKING
    /* As where the C library has none of these. It ends in a jump, so RTLD_NEXT keeps its meaning. */
    void *dlsym(void *library, const char *name) {
        static void *(*real)(void *, const char *);
        const char *versions[] = {"GLIBC_2.34", "GLIBC_2.17", "GLIBC_2.2.5"};
        for (int nth = 0; nth < 3 && !real; nth++) real = dlvsym(RTLD_NEXT, "dlsym", versions[nth]);
        int is_stat = strstr(name, "stat") && !strstr(name, "statf") && !strstr(name, "statv") && !strstr(name, "state");
        int is_lacking = is_stat || strstr(name, "mknod") || strstr(name, "renameat2");
        return real(library, library == RTLD_NEXT && is_lacking ? "no such name" : name);
    }
    #endif
    /* This runs before the preloaded library has been initialized. */
    static void early(int count, char **words) {
        static char plain[PLACES * APART];
        EXPECT(chdir(words[1]) == 0);
        all = plain, fill(), ask();
    }
    __attribute__((section(".preinit_array"), used)) static void *run_early = early;
    int main(void) {
        connect_without_privilege();
        EXPECT(mkdir("own", 0700) == 0 && chdir("own") == 0);
        all = malloc(400 * APART), fill();
        memset(all + PLACES * APART, 1, (400 - PLACES) * APART);
        ask();
        char *long_path = all + used * (long)APART, name[251] = {0};
        for (int depth = 0; depth < 20; depth++) mkdir(memset(name, 'd', 250), 0700), chdir(name);
        EXPECT(getcwd(long_path, 8000) == long_path && strlen(long_path) > 5000);
        for (int depth = 0; depth < 20; depth++) chdir(".."), rmdir(name);
    }
"""


@pytest.mark.parametrize("faults", ["user", "signal"])
@pytest.mark.usefixtures("spills_by_signal")
@pytest.mark.parametrize(
    "options",
    [[], ["-D_FORTIFY_SOURCE=2", "-D_FILE_OFFSET_BITS=64"], ["-DLACKING", "-O2", "-rdynamic"]],
    ids=["plain", "fortified", "lacking"],
)
def test_each_call_with_a_small_result_does_as_in_ordinary_memory(
    run_c, public_dir, faults, options
):
    source, options = _EXPECT + _RESULTS, [*options, "-ldl"]
    assert run_c(source, public_dir, seconds=60, options=options, SALTPAN_FAULTS=faults) == ""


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
        pytest.param("sendmmsg(file, wild, 1, 0)", id="sendmmsg"),
        pytest.param("writev(file, wild, 1)", id="writev"),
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


@pytest.mark.parametrize("faults", ["user", "signal"])
@pytest.mark.usefixtures("spills_by_signal")
@pytest.mark.parametrize("heap", ["0", "all"], ids=["spilled", "plain"])
def test_lists_that_cannot_be_read_do_as_without_the_library(run_c, heap, faults):
    source = r"""
        #include <sys/socket.h>
        #include <sys/uio.h>
        #define FAILS(call) EXPECT(call == -1 && errno == EFAULT)
        int main(void) {
            connect_without_privilege();
            char *spill = calloc(64 << 20, 1), got[8];
            char *wall = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + 4096;
            mprotect(wall, 4096, PROT_NONE);
            int pair[2], zero = open("/dev/zero", O_RDWR);
            socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, pair);
            /* The last of these has one good part, and then runs into the wall. */
            struct iovec part = {spill, 5}, *last = (struct iovec *)wall - 1;
            void *lists[] = {NULL, (void *)8, (void *)-8, wall, last};
            *last = part;
            for (int nth = 0; nth < 5; nth++) {
                void *list = lists[nth];
                struct mmsghdr message = {{.msg_iov = list, .msg_iovlen = 2}};
                FAILS(readv(zero, list, 2)); FAILS(preadv(zero, list, 2, 0)); FAILS(preadv2(zero, list, 2, 0, 0));
                FAILS(writev(zero, list, 2)); FAILS(pwritev(zero, list, 2, 0)); FAILS(pwritev2(zero, list, 2, 0, 0));
                FAILS(sendmsg(pair[0], list, 0)); FAILS(sendmsg(pair[0], &message.msg_hdr, 0));
                FAILS(recvmsg(pair[1], list, 0)); FAILS(recvmsg(pair[1], &message.msg_hdr, 0));
                FAILS(sendmmsg(pair[0], list, 2, 0)); FAILS(sendmmsg(pair[0], &message, 1, 0));
                FAILS(recvmmsg(pair[1], list, 2, 0, NULL)); FAILS(recvmmsg(pair[1], &message, 1, 0, NULL));
            }
            errno = EDOM;
            EXPECT(writev(zero, last, 1) == 5 && errno == EDOM);
            /* Messages go as far as the list can be read. */
            struct mmsghdr *messages = (struct mmsghdr *)wall - 1;
            *messages = (struct mmsghdr){{.msg_iov = &part, .msg_iovlen = 1}};
            EXPECT(sendmmsg(pair[0], messages, 2, 0) == 1 && recv(pair[1], got, 8, 0) == 5);
            /* A list in a part of a spill that is not in memory is not wild. */
            EXPECT(writev(zero, (struct iovec *)(spill + (60 << 20)), 1) == 0);
        }
    """
    assert run_c(_EXPECT + source, SALTPAN_HEAP=heap, SALTPAN_FAULTS=faults) == ""
