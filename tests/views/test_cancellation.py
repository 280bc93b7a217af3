"""A thread may be cancelled while it moves the bytes of a view or a spill."""

# ruff: noqa: F811

import pytest

from views.test_programs import run_c  # noqa: F401 (a fixture)

_CANCELLED = r"""
    #include <sys/socket.h>
    #include <sys/stat.h>
    #include <sys/uio.h>
    enum { BYTES = 20 << 20 };
    static int pair[2], file, cleaned;
    static char *x, *call;
    static pthread_t worker;
    static void clean(void *unused) { cleaned = 1; }
    #define CALL(name, ...) if (!strcmp(call, #name)) name(__VA_ARGS__)
    static void *work(void *unused) {
        struct iovec all = {x, BYTES}, some = {x, 1000};
        struct mmsghdr message = {{.msg_iov = &some, .msg_iovlen = 1}};
        pthread_cleanup_push(clean, NULL);
        for (;;) {
            ftruncate(file, 0), lseek(file, 0, SEEK_SET);
            CALL(write, file, x, BYTES);
            CALL(writev, file, &all, 1);
            CALL(pwrite, file, x, BYTES, 0);
            CALL(sendmmsg, pair[0], &message, 1, 0);
            CALL(recvmmsg, pair[0], &message, 1, 0, NULL);
        }
        pthread_cleanup_pop(0);
    }
    int main(int count, char **words) {
        connect_without_privilege();
        call = words[2], x = memset(malloc(BYTES), 1, BYTES);
        file = open(words[1], O_TMPFILE | O_RDWR, 0600);
        int is_file = !strstr(call, "msg"), wrong = 0;
        for (int round = 0; round < 5; round++) {
            socketpair(AF_UNIX, SOCK_DGRAM, 0, pair);
            ftruncate(file, cleaned = 0);
            pthread_create(&worker, NULL, work, NULL);
            struct stat status;
            /* It is cancelled once it has written a part, where the next may be written back. */
            do fstat(file, &status);
            while (is_file && status.st_size < 4 << 20);
            pthread_cancel(worker), pthread_join(worker, NULL);
            fstat(file, &status);
            wrong += !cleaned || lseek(file, 0, SEEK_CUR) > status.st_size;
        }
        printf("%d wrong\n", wrong);
    }
"""


@pytest.mark.parametrize("heap", ["0", "all"], ids=["spilled", "control"])
@pytest.mark.parametrize("call", ["write", "writev", "pwrite", "sendmmsg", "recvmmsg"])
def test_a_cancelled_thread_ends_alone_and_leaves_no_hole(run_c, public_dir, call, heap):
    printed = run_c(_CANCELLED, public_dir, call, seconds=60, SALTPAN_HEAP=heap)
    assert printed == "0 wrong"


@pytest.mark.parametrize("heap", ["0", "all"], ids=["spilled", "heap"])
@pytest.mark.parametrize("call", ["malloc", "realloc", "fork", "view"])
def test_a_cancellation_waits_for_a_cancellation_point(run_c, pool, call, heap):
    pool.create("a", 8 << 20, "u1")[:] = 1
    source = r"""
        static char *volatile x, *call;
        static int returned;
        static saltpan_range range;
        static saltpan_txn *txn;
        static void *work(void *unused) {
            pthread_cancel(pthread_self());
            if (!strcmp(call, "malloc")) x = malloc(8 << 20), *x = 1;
            if (!strcmp(call, "realloc")) x = realloc(x, 16 << 20);
            if (!strcmp(call, "fork") && fork() == 0) _exit(*x != 1);
            if (!strcmp(call, "view")) x = view_of("a", &range, &txn);
            int value = *x;
            saltpan_release(txn), saltpan_disconnect(pool);
            returned = value;
            pthread_testcancel();
            return NULL;
        }
        int main(int count, char **words) {
            connect_without_privilege();
            call = words[1], x = memset(malloc(8 << 20), 1, 8 << 20);
            pthread_t worker;
            void *result;
            int status = 0;
            pthread_create(&worker, NULL, work, NULL), pthread_join(worker, &result), wait(&status);
            printf("%d %d %d\n", returned, result == PTHREAD_CANCELED, status);
        }
    """
    assert run_c(source, call, seconds=60, SALTPAN_HEAP=heap) == "1 1 0"
