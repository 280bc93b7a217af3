/* The least that this machine allows for a read's begin and for a small commit.
 *
 * Bare processes pass the messages and make the syncs that the design needs, and do nothing else.
 * Usage: small_floor DIR. It prints medians in microseconds, as JSON.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { ROUNDS = 1000, FOLLOWERS = 4, HOLDERS = 2 };
enum request { ECHO, SYNC, FORWARD, BEGIN, PUT, REPLICATE, LOG, COMMIT };

static _Alignas(4096) char page[4096];
static const char *dir;

static void check(int ok, const char *what) {
    if (!ok) perror(what), exit(1);
}

static void tell(int socket, char request) { check(write(socket, &request, 1) == 1, "write"); }

static char hear(int socket) {
    char request;
    if (read(socket, &request, 1) != 1) _exit(0);
    return request;
}

static void tcp_pair(int ends[2]) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    check(!bind(listener, (void *)&address, size) && !listen(listener, 1), "listen");
    getsockname(listener, (void *)&address, &size);
    check(!connect(ends[0] = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, size), "connect");
    ends[1] = accept(listener, NULL, NULL);
    for (int end = 0; end < 2; end++) setsockopt(ends[end], IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    close(listener);
}

static void sync_page(void) {
    static int file;
    if (!file) file = open(dir, O_TMPFILE | O_WRONLY | O_DIRECT, 0600);
    check(pwrite(file, page, sizeof page, 0) == sizeof page && !fdatasync(file), "sync");
}

/* Starts a process that serves the other end of the socket that is returned. */
static int start(void (*serve)(int), int is_local) {
    int ends[2];
    is_local ? check(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends), "socketpair") : tcp_pair(ends);
    if (!fork()) prctl(PR_SET_PDEATHSIG, SIGKILL), serve(ends[1]);
    return ends[0];
}

static void peer(int caller) {
    for (;; tell(caller, ECHO))
        if (hear(caller) == SYNC) sync_page();
}

/* It answers once it and three followers have synced. */
static void leader(int caller) {
    struct pollfd followers[FOLLOWERS];
    int owed[FOLLOWERS] = {0};
    for (int n = 0; n < FOLLOWERS; n++) followers[n] = (struct pollfd){start(peer, 0), POLLIN, 0};
    for (;; tell(caller, ECHO)) {
        if (hear(caller) != REPLICATE) continue;
        for (int n = 0; n < FOLLOWERS; n++) tell(followers[n].fd, SYNC), owed[n]++;
        sync_page();
        for (int synced = 0; synced < FOLLOWERS - 1 && poll(followers, FOLLOWERS, -1) > 0;)
            for (int n = 0; n < FOLLOWERS; n++)
                if (followers[n].revents) hear(followers[n].fd), synced += !--owed[n];
    }
}

static void node(int program) {
    int to_leader = start(leader, 0), peers[HOLDERS] = {start(peer, 0), start(peer, 0)};
    for (;; tell(program, ECHO)) {
        char request = hear(program);
        int puts = request == PUT || request == COMMIT, asks = request == FORWARD || request == BEGIN;
        int others = puts || request == BEGIN ? HOLDERS : 0;
        if (asks) tell(to_leader, ECHO);
        for (int n = 0; n < others; n++) tell(peers[n], puts ? SYNC : ECHO);
        if (puts) sync_page();
        for (int n = 0; n < others; n++) hear(peers[n]);
        if (asks) hear(to_leader);
        if (request == LOG || request == COMMIT) tell(to_leader, REPLICATE), hear(to_leader);
    }
}

static int ascending(const void *a, const void *b) { return *(const long *)a - *(const long *)b; }

static long median_us(int to_node, char request) {
    static long took[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
        struct timespec from, to;
        clock_gettime(CLOCK_MONOTONIC, &from);
        request == SYNC ? sync_page() : (tell(to_node, request), (void)hear(to_node));
        clock_gettime(CLOCK_MONOTONIC, &to);
        took[round] = (to.tv_sec - from.tv_sec) * 1000000 + (to.tv_nsec - from.tv_nsec) / 1000;
    }
    qsort(took, ROUNDS, sizeof *took, ascending);
    return took[ROUNDS / 2];
}

int main(int count, char **words) {
    static const struct { const char *name; char request; } patterns[] = {
        {"call to the node", ECHO}, {"call to the leader", FORWARD}, {"begin", BEGIN},
        {"one sync", SYNC},         {"three copies", PUT},           {"one entry", LOG},
        {"commit", COMMIT},
    };
    check(count == 2, "usage: small_floor DIR");
    dir = words[1];
    int to_node = start(node, 1);
    for (size_t n = 0; n < sizeof patterns / sizeof *patterns; n++)
        printf("%s\"%s\": %ld", n ? ", " : "{", patterns[n].name, median_us(to_node, patterns[n].request));
    puts("}");
}
