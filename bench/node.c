// One phase of bench/node.py. Prints a line of JSON for each timed step, and fails on a wrong answer.
//
//   node OP BACKEND NAME MIB PROCESSES THREADS DATA SEED ADDED TRANSACTIONS SWEEPS HOME [NODE_PID ...]
//
// OP is write, update, read, verify or latency. BACKEND is pool, thp (private huge pages) or shm (a
// mapped file). DATA is noise or ocean. ADDED is how many updates the array has had. HOME is the
// position of the program's own node among the NODE_PIDs.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <saltpan.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define ROW_WORDS (1L << 18)
#define PAGE_WORDS 1024
#define MOST_WORKERS 256
#define SAMPLES 1000
#define OK(call) require((call) == SALTPAN_OK ? NULL : saltpan_last_error(), #call)

static const char *op, *backend, *name;
static long mib;
static int processes, threads, is_ocean, transactions, sweeps, home, node_count;
static uint32_t seed, added;
static char **node_pids;

// This process, and its rows of 1 MiB.
static int rank;
static long first_row, end_row;

static struct {
    pthread_barrier_t barrier;
    pid_t pids[MOST_WORKERS];
    long faults[MOST_WORKERS], switches[MOST_WORKERS];
} *team;

static void require(const char *problem, const char *what) {
    if (problem) {
        fprintf(stderr, "%s: %s\n", what, problem);
        exit(1);
    }
}

static void check(int is_right, const char *what) { require(is_right ? NULL : "WRONG ANSWER", what); }

static int is(const char *a, const char *b) { return strcmp(a, b) == 0; }

// The ocean is floats near 10: smooth, with 12 noisy low bits.
static inline uint32_t word_at(uint32_t i, uint32_t from_seed, int ocean) {
    uint32_t h = (i + from_seed * 0x9e3779b9u) * 0x85ebca6bu;
    h = (h ^ h >> 15) * 0xc2b2ae35u;
    h ^= h >> 16;
    return ocean ? 0x41200000u + (i & 511) * 300 + (i >> 9 & 511) * 900 + (h & 4095) : h;
}

// Two loops, so that each is vectorized.
static void fill(uint32_t *restrict out, uint32_t at, uint32_t count, uint32_t plus) {
    const uint32_t from_seed = seed;
    if (is_ocean)
        for (uint32_t i = 0; i < count; i++) out[i] = word_at(at + i, from_seed, 1) + plus;
    else
        for (uint32_t i = 0; i < count; i++) out[i] = word_at(at + i, from_seed, 0) + plus;
}

// Weighted by its row, so that rows in the wrong order give another sum.
static uint32_t row_sum(const uint32_t *words, long row) {
    uint32_t sum = 0;
    for (long i = 0; i < ROW_WORDS; i++) sum += words[i];
    return sum * (2 * row + 1);
}

typedef enum { FILL, SUM, INCREMENT, COUNT_WRONG, EXPECTED_SUM } Kernel;

typedef struct {
    Kernel kernel;
    uint32_t *view;
    long first, end;
    uint32_t result;
} Job;

static void *work(void *argument) {
    Job *job = argument;
    uint32_t result = 0, *expected = job->kernel >= COUNT_WRONG ? malloc(4 * ROW_WORDS) : NULL;
    for (long row = job->first; row < job->end; row++) {
        uint32_t *words = job->view ? job->view + (row - first_row) * ROW_WORDS : NULL;
        if (expected) fill(expected, row * ROW_WORDS, ROW_WORDS, added);
        switch (job->kernel) {
        case FILL: fill(words, row * ROW_WORDS, ROW_WORDS, 0); break;
        case SUM: result += row_sum(words, row); break;
        case INCREMENT:
            for (long i = 0; i < ROW_WORDS; i++) words[i]++;
            break;
        case COUNT_WRONG: result += memcmp(expected, words, 4 * ROW_WORDS) != 0; break;
        case EXPECTED_SUM: result += row_sum(expected, row); break;
        }
    }
    free(expected);
    job->result = result;
    return NULL;
}

static uint32_t sweep(Kernel kernel, void *view) {
    Job jobs[MOST_WORKERS];
    pthread_t workers[MOST_WORKERS];
    long rows = end_row - first_row;
    uint32_t result = 0;
    for (int k = 0; k < threads; k++) {
        long first = first_row + rows * k / threads, end = first_row + rows * (k + 1) / threads;
        jobs[k] = (Job){kernel, view, first, end, 0};
        if (threads > 1) pthread_create(&workers[k], NULL, work, &jobs[k]);
        else work(jobs);
    }
    for (int k = 0; k < threads; k++) {
        if (threads > 1) pthread_join(workers[k], NULL);
        result += jobs[k].result;
    }
    return result;
}

static double seconds(clockid_t clock) {
    struct timespec time = {0};
    clock_gettime(clock, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

static double now(void) { return seconds(CLOCK_MONOTONIC); }

static double cpu_seconds(pid_t pid) {
    clockid_t clock;
    return clock_getcpuclockid(pid, &clock) ? 0 : seconds(clock);
}

typedef struct {
    double wall, program, node, holders;
    long faults, switches;
} Usage;

static Usage usage_so_far(void) {
    Usage usage = {.wall = now()};
    for (int k = 0; k < processes; k++) {
        usage.program += cpu_seconds(team->pids[k]);
        usage.faults += team->faults[k];
        usage.switches += team->switches[k];
    }
    for (int k = 0; k < node_count; k++)
        *(k == home ? &usage.node : &usage.holders) += cpu_seconds(atoi(node_pids[k]));
    return usage;
}

// Meets the other processes, and reports the step that has just ended, if it has a name.
static void end_step(const char *step) {
    static Usage last;
    struct rusage own;
    getrusage(RUSAGE_SELF, &own);
    team->faults[rank] = own.ru_minflt;
    team->switches[rank] = own.ru_nvcsw + own.ru_nivcsw;
    pthread_barrier_wait(&team->barrier);
    if (rank == 0) {
        Usage it = usage_so_far();
        double gb = mib * 1048576e-9;
        if (step)
            printf("{\"step\": \"%s\", \"gb_per_s\": %.3f, \"program\": %.3f, \"node\": %.3f, "
                   "\"holders\": %.3f, \"faults_per_mib\": %.1f, \"switches_per_mib\": %.2f}\n",
                   step, gb / (it.wall - last.wall), (it.program - last.program) / gb,
                   (it.node - last.node) / gb, (it.holders - last.holders) / gb,
                   (double)(it.faults - last.faults) / mib,
                   (double)(it.switches - last.switches) / mib);
        fflush(stdout);
        last = it;
        last.wall = now();
    }
    pthread_barrier_wait(&team->barrier);
}

static int by_value(const void *a, const void *b) {
    return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

static void report_latency(const char *step, double *times) {
    qsort(times, SAMPLES, sizeof *times, by_value);
    printf("{\"step\": \"%s\", \"p50_us\": %.1f, \"p99_us\": %.1f}\n", step,
           times[SAMPLES / 2] * 1e6, times[SAMPLES * 99 / 100] * 1e6);
}

static void check_page(const uint32_t *page, long at, uint32_t plus) {
    uint32_t expected[PAGE_WORDS];
    fill(expected, at, PAGE_WORDS, plus);
    check(memcmp(page, expected, sizeof expected) == 0, "a page");
}

static void time_small_reads(saltpan_pool *pool, saltpan_array *array) {
    double times[SAMPLES];
    uint32_t page[PAGE_WORDS];
    saltpan_txn *txn;
    saltpan_range range = saltpan_read(array, 0, mib);
    for (int i = 0; i < SAMPLES; i++) {
        double start = now();
        OK(saltpan_begin(pool, &range, 1, 0, &txn));
        OK(saltpan_end(txn));
        times[i] = now() - start;
    }
    report_latency("begin_end", times);
    range.random = 1;
    OK(saltpan_begin(pool, &range, 1, 0, &txn));
    for (int by_view = 0; by_view < 2; by_view++) {
        void *view = NULL;
        if (by_view) OK(saltpan_view(txn, 0, &view, 0));
        for (int i = 0; i < SAMPLES; i++) {
            long at = random() % (mib * 256) * PAGE_WORDS;
            double start = now();
            if (by_view) memcpy(page, (uint32_t *)view + at, sizeof page);
            else OK(saltpan_copy_out(txn, 0, at * 4, page, sizeof page));
            times[i] = now() - start;
            check_page(page, at, added);
        }
        report_latency(by_view ? "view_4k" : "copy_4k", times);
    }
    OK(saltpan_end(txn));
}

static void time_small_transactions(saltpan_pool *pool) {
    double times[SAMPLES];
    uint32_t page[PAGE_WORDS];
    saltpan_array *small;
    OK(saltpan_create(pool, "small", "f4", 2, (int64_t[]){SAMPLES, PAGE_WORDS}, SALTPAN_EXIST_OK,
                      &small));
    for (int reads = 0; reads < 2; reads++) {
        for (int i = 0; i < SAMPLES; i++) {
            saltpan_range range =
                reads ? saltpan_read(small, i, i + 1) : saltpan_write(small, i, i + 1);
            saltpan_txn *txn;
            void *view;
            double start = now();
            OK(saltpan_begin(pool, &range, 1, 0, &txn));
            OK(saltpan_view(txn, 0, &view, 0));
            if (reads) memcpy(page, view, sizeof page);
            else fill(view, i * PAGE_WORDS, PAGE_WORDS, 0);
            OK(saltpan_end(txn));
            times[i] = now() - start;
            if (reads) check_page(page, i * PAGE_WORDS, 0);
        }
        report_latency(reads ? "read_txn_4k" : "commit_4k", times);
    }
}

static void run_in_plain_memory(void) {
    size_t bytes = (end_row - first_row) << 20;
    uint32_t expected = sweep(EXPECTED_SUM, NULL);
    int file = is(backend, "shm") ? open(name, O_RDWR | O_CREAT, 0600) : -1;
    if (file >= 0) require(ftruncate(file, mib << 20) ? "cannot size it" : NULL, name);
    end_step(NULL);
    void *view = mmap(NULL, bytes, PROT_READ | PROT_WRITE,
                      file < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED, file,
                      file < 0 ? 0 : first_row << 20);
    if (file < 0) madvise(view, bytes, MADV_HUGEPAGE);
    for (int i = 0; i < 4; i++) {
        sweep(FILL, view);
        end_step(i ? "write" : "write_fresh");
    }
    if (file >= 0) {
        munmap(view, bytes);
        end_step(NULL);
        view = mmap(NULL, bytes, PROT_READ, MAP_SHARED, file, first_row << 20);
    }
    for (int i = 0; i <= sweeps; i++) {
        check(sweep(SUM, view) == expected, "the sum");
        end_step(i ? "again" : "first");
    }
    for (int i = 0; file < 0 && i < 3; i++) {
        sweep(INCREMENT, view);
        end_step("update");
    }
    if (file >= 0 && rank == 0) unlink(name);
}

static void run_in_pool(void) {
    saltpan_pool *pool;
    saltpan_array *array;
    OK(saltpan_connect(&pool));
    OK(saltpan_create(pool, name, "f4", 3, (int64_t[]){mib, 512, 512}, SALTPAN_EXIST_OK, &array));
    if (is(op, "latency")) {
        time_small_reads(pool, array);
        time_small_transactions(pool);
        return;
    }
    uint32_t expected = is(op, "read") ? sweep(EXPECTED_SUM, NULL) : 0;
    end_step(NULL);
    for (int t = 0; t < transactions; t++) {
        saltpan_range range = is(op, "write")    ? saltpan_write(array, first_row, end_row)
                              : is(op, "update") ? saltpan_update(array, first_row, end_row)
                                                 : saltpan_read(array, first_row, end_row);
        saltpan_txn *txn;
        void *view;
        if (is(op, "read")) range.sweeps = sweeps;
        OK(saltpan_begin(pool, &range, 1, 0, &txn));
        OK(saltpan_view(txn, 0, &view, 0));
        if (is(op, "write")) sweep(FILL, view);
        if (is(op, "update")) sweep(INCREMENT, view);
        if (is(op, "verify")) check(sweep(COUNT_WRONG, view) == 0, "the bytes");
        for (int i = 0; is(op, "read") && i < sweeps; i++) {
            check(sweep(SUM, view) == expected, "the sum");
            end_step(i ? "again" : "first");
        }
        OK(saltpan_end(txn));
        end_step(is(op, "write") || is(op, "update") ? op : NULL);
    }
}

int main(int argc, char **argv) {
    require(argc < 13 ? "too few arguments; run bench/node.py" : NULL, argv[0]);
    op = argv[1], backend = argv[2], name = argv[3], mib = atol(argv[4]);
    processes = atoi(argv[5]), threads = atoi(argv[6]);
    is_ocean = is(argv[7], "ocean"), seed = atoi(argv[8]), added = atoi(argv[9]);
    transactions = atoi(argv[10]), sweeps = atoi(argv[11]), home = atoi(argv[12]);
    node_pids = argv + 13, node_count = argc - 13;
    require(processes > MOST_WORKERS || threads > MOST_WORKERS ? "too wide" : NULL, argv[0]);

    team = mmap(NULL, sizeof *team, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_barrierattr_t shared;
    pthread_barrierattr_init(&shared);
    pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&team->barrier, &shared, processes);
    for (rank = 0; rank < processes; rank++) {
        if (fork() == 0) {
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            team->pids[rank] = getpid();
            first_row = mib * rank / processes, end_row = mib * (rank + 1) / processes;
            if (is(backend, "pool")) run_in_pool();
            else run_in_plain_memory();
            exit(0);
        }
    }
    for (int status; wait(&status) > 0;)
        if (status) return 1;
    return 0;
}
