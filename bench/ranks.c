// A model with a rank on every core. bench/ranks.py builds it, starts a pool and runs it.
//
// usage: ranks POOL NODES THREADS_PER_NODE PY PX VARIABLES SIDE STEPS
//        ranks NAME NODES THREADS_PER_NODE PY PX VARIABLES SIDE STEPS K
//
// There is one process for each node, and each of its threads stands for several ranks. A rank's tile
// has 16 x SIDE x SIDE cells. STEPS has a letter for each step: t writes tiles and s slabs, as plain
// transactions, and T and S do so as the parts of one batch. In u and U, each rank updates its tile and
// declares that it reads a halo, as a stencil does. A node's threads then take neighbouring tiles and keep
// in step, so that each of their waves is like a node of its own. One rank in 17 reads its halo back.
//
// After each step every cell is read back. A rank that committed must find the step's values. A commit
// whose outcome is unknown is asked about first. After each phase the program prints a line of JSON and
// waits for a line of input, or for its end.
//
// The second form is for separate machines. It runs only the Kth node's ranks, on this machine's own node,
// with arrays under NAME. Its launcher is the barrier: once every copy has printed a line, the launcher
// gives each of them the line of copy 0.
#define _GNU_SOURCE
#include <ctype.h>
#include <pthread.h>
#include <saltpan.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { LEVELS = 16, MOST_VARIABLES = 16, HALO_READ_BY_ONE_IN = 17 };
enum phase { BEGIN, WRITE, END, CHECK, PHASES };
static const char *const PHASE_NAMES[PHASES] = {"begin", "write", "end", "check"};

static struct {
    pthread_barrier_t barrier;
    long unknown, failed, unread, wrong;
    char batch[SALTPAN_ID_BYTES];
    int is_published;
} *shared;
static int nodes, threads, px, ranks, variables, side, node;
static long rows, columns, cells_per_rank;
static pid_t conductor;
static int is_one_of_many;
static pthread_barrier_t wave;
static char group[48];
static const char *steps;
static saltpan_pool *pool;
static saltpan_array *arrays[MOST_VARIABLES];

// Ends the whole job, whose other processes would wait at the barrier for ever.
static void require(int holds, const char *what) {
    if (holds) return;
    fprintf(stderr, "%s: %s\n", what, saltpan_last_error());
    kill(conductor, SIGTERM);
    _exit(2);
}

static void count(long *counter, const char *what) {
    if (__atomic_fetch_add(counter, 1, __ATOMIC_SEQ_CST) == 0)
        fprintf(stderr, "first %s: %s\n", what, saltpan_last_error());
}

static void meet(void) { pthread_barrier_wait(&shared->barrier); }

// Waits for the copies on other machines, and takes the id of copy 0's batch.
static void meet_copies(void) {
    if (!is_one_of_many) return;
    char line[SALTPAN_ID_BYTES + 1];
    puts(shared->batch);
    fflush(stdout);
    require(fgets(line, sizeof line, stdin) != NULL, "the launcher has gone");
    line[strcspn(line, "\n")] = 0;
    strcpy(shared->batch, line);
}

static void connect_pool(const char *path) {
    require(!(is_one_of_many ? saltpan_connect(&pool) : saltpan_connect_to(path, node, &pool)), "connect");
}

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

struct box { saltpan_slice axes[3]; };

static int is_stencil(int step) { return tolower(steps[step]) == 'u'; }

static struct box box_of(int rank, int step) {
    if (tolower(steps[step]) != 's') {
        long y = (long)rank / px * side, x = (long)rank % px * side;
        return (struct box){{{0, LEVELS, 1}, {y, y + side, 1}, {x, x + side, 1}}};
    }
    long per_level = ranks / LEVELS, level = rank / per_level, y = rank % per_level * (rows / per_level);
    return (struct box){{{level, level + 1, 1}, {y, y + rows / per_level, 1}, {0, columns, 1}}};
}

static struct box with_halo(struct box box) {
    for (int axis = 1; axis < 3; axis++) {
        box.axes[axis].start -= box.axes[axis].start > 0;
        box.axes[axis].stop += box.axes[axis].stop < (axis == 1 ? rows : columns);
    }
    return box;
}

// Noise that depends on the step, the variable and the cell's place in the array. Gives the count of cells.
static long generate(uint32_t *cells, struct box box, int step, int variable) {
    uint32_t *first = cells;
    uint64_t salt = (uint64_t)(step * MOST_VARIABLES + variable + 1) << 48;
    for (long z = box.axes[0].start; z < box.axes[0].stop; z++)
        for (long y = box.axes[1].start; y < box.axes[1].stop; y++)
            for (long x = box.axes[2].start; x < box.axes[2].stop; x++) {
                uint64_t mixed = (salt + (z * rows + y) * columns + x) * 0x9e3779b97f4a7c15;
                *cells++ = (mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9 >> 32;
            }
    return cells - first;
}

static saltpan_txn *begin(int rank, int step, int writes) {
    saltpan_range ranges[2 * MOST_VARIABLES];
    struct box box = box_of(rank, step), halo = with_halo(box);
    int declared = is_stencil(step) ? 2 * variables : variables;
    for (int v = 0; v < variables; v++) {
        ranges[v] = writes ? saltpan_write(arrays[v], 0, LEVELS) : saltpan_read(arrays[v], 0, LEVELS);
        if (writes && is_stencil(step)) ranges[v] = saltpan_update(arrays[v], 0, LEVELS);
        memcpy(ranges[v].index, box.axes, sizeof box.axes);
        ranges[variables + v] = saltpan_read(arrays[v], 0, LEVELS);
        memcpy(ranges[variables + v].index, halo.axes, sizeof halo.axes);
    }
    saltpan_txn *txn = NULL;
    int status = writes && isupper(steps[step])
                     ? saltpan_begin_part(pool, shared->batch, ranges, declared, NULL, &txn)
                     : saltpan_begin(pool, ranges, declared, NULL, &txn);
    if (status) count(writes ? &shared->failed : &shared->unread, "failed begin");
    return status ? NULL : txn;
}

// Gives NULL, and has released the transaction, if a store fails.
static saltpan_txn *store(saltpan_txn *txn, int rank, int step, uint32_t *cells) {
    for (int v = 0; txn && v < variables; v++) {
        generate(cells, box_of(rank, step), step, v);
        if (saltpan_copy_in(txn, v, 0, cells, cells_per_rank * sizeof *cells)) {
            count(&shared->failed, "failed store");
            saltpan_release(txn);
            return NULL;
        }
    }
    return txn;
}

// Says whether it committed.
static int end(saltpan_txn *txn) {
    char id[SALTPAN_ID_BYTES];
    strcpy(id, saltpan_id(txn));
    int status = saltpan_end(txn), has_committed = status == SALTPAN_OK;
    if (status == SALTPAN_OUTCOME_UNKNOWN) {
        count(&shared->unknown, "unknown outcome");
        for (int tries = 0; saltpan_outcome(pool, id, &has_committed); tries++) require(tries < 100, "outcome");
    } else if (status) {
        count(&shared->failed, "failed end call");
    }
    return has_committed;
}

// A rank that did not commit must find none of its values, but for the odd cell that matches by chance.
static void check(int rank, int step, int has_committed, uint32_t *found, uint32_t *written) {
    saltpan_txn *txn = begin(rank, step, 0);
    for (int v = 0; txn && v < variables; v++) {
        if (saltpan_copy_out(txn, v, 0, found, cells_per_rank * sizeof *found)) {
            count(&shared->unread, "failed read");
            continue;
        }
        generate(written, box_of(rank, step), step, v);
        long equal = 0;
        for (long at = 0; at < cells_per_rank; at++) equal += found[at] == written[at];
        if (has_committed ? equal != cells_per_rank : equal > 2) count(&shared->wrong, "wrong tile");
    }
    if (txn && is_stencil(step) && rank % HALO_READ_BY_ONE_IN == 0 && !shared->failed && !shared->unknown) {
        int v = rank % variables;
        size_t bytes = generate(written, with_halo(box_of(rank, step)), step, v) * sizeof *found;
        if (saltpan_copy_out(txn, variables + v, 0, found, bytes))
            count(&shared->unread, "failed read");
        else if (memcmp(found, written, bytes))
            count(&shared->wrong, "wrong halo");
    }
    if (txn) saltpan_end(txn);
}

static void *run_thread(void *number) {
    int each = ranks / nodes / threads, first = (node * threads + (intptr_t)number) * each;
    saltpan_txn **txns = calloc(each, sizeof *txns);
    char *has_committed = calloc(each, 1);
    long most_cells = LEVELS * (side + 2L) * (side + 2);
    uint32_t *cells = malloc(2 * most_cells * sizeof *cells);
    meet();
    for (int step = 0; steps[step]; step++)
        for (enum phase phase = BEGIN; phase < PHASES; phase++) {
            meet();
            for (int k = 0; k < each; k++) {
                int rank = is_stencil(step) ? (k * nodes + node) * threads + (intptr_t)number : first + k;
                if (is_stencil(step)) pthread_barrier_wait(&wave);
                if (phase == BEGIN) txns[k] = begin(rank, step, 1);
                if (phase == WRITE) txns[k] = store(txns[k], rank, step, cells);
                if (phase == END) has_committed[k] = txns[k] && end(txns[k]);
                if (phase == CHECK)
                    check(rank, step, has_committed[k] && shared->is_published, cells, cells + most_cells);
            }
            meet();
        }
    return NULL;
}

static void run_node(const char *path) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    connect_pool(path);
    for (int v = 0; v < variables; v++) {
        char name[64];
        snprintf(name, sizeof name, "%s/v%d", group, v);
        int64_t shape[] = {LEVELS, rows, columns};
        require(!saltpan_create(pool, name, "u4", 3, shape, SALTPAN_EXIST_OK, &arrays[v]), "create");
    }
    pthread_barrier_init(&wave, NULL, threads);
    pthread_t *started = calloc(threads, sizeof *started);
    for (intptr_t t = 0; t < threads; t++)
        require(!pthread_create(&started[t], NULL, run_thread, (void *)t), "a thread");
    for (int t = 0; t < threads; t++) pthread_join(started[t], NULL);
    _exit(0);
}

// Times the phases of a step, and opens and ends its batch.
static void conduct(int step) {
    saltpan_txn *batch = NULL;
    for (enum phase phase = BEGIN; phase < PHASES; phase++) {
        if (phase == BEGIN && isupper(steps[step]) && node == 0) {
            require(!saltpan_begin_batch(pool, &batch), "a batch");
            strcpy(shared->batch, saltpan_id(batch));
        }
        meet_copies();
        double released_s = now_s();
        meet();
        double started_s = is_one_of_many ? released_s : now_s();
        meet();
        meet_copies();
        if (phase == END) shared->is_published = !batch || end(batch);
        printf("{\"step\": \"%c\", \"phase\": \"%s\", \"s\": %.3f, \"unknown\": %ld, \"failed\": %ld, "
               "\"unread\": %ld, \"wrong\": %ld}\n",
               steps[step], PHASE_NAMES[phase], now_s() - started_s, shared->unknown, shared->failed,
               shared->unread, shared->wrong);
        fflush(stdout);
        for (int typed = 0; typed != '\n' && typed != EOF;) typed = getchar();
    }
}

int main(int word_count, char **words) {
    if (word_count != 9 && word_count != 10) return fprintf(stderr, "see the first lines of ranks.c\n"), 2;
    int py = atoi(words[4]);
    nodes = atoi(words[2]), threads = atoi(words[3]), px = atoi(words[5]), variables = atoi(words[6]);
    side = atoi(words[7]), steps = words[8], ranks = py * px, conductor = getpid();
    rows = (long)py * side, columns = (long)px * side, cells_per_rank = (long)LEVELS * side * side;
    int slabs_fit = ranks >= LEVELS && ranks % LEVELS == 0 && rows % (ranks / LEVELS) == 0;
    if (variables > MOST_VARIABLES || ranks % (nodes * threads) || (strpbrk(steps, "sS") && !slabs_fit))
        return fprintf(stderr, "the ranks must divide among the threads, and the rows among the slabs\n"), 2;

    is_one_of_many = word_count == 10;
    int first_node = is_one_of_many ? atoi(words[9]) : 0, nodes_here = is_one_of_many ? 1 : nodes;
    if (is_one_of_many)
        snprintf(group, sizeof group, "%s", words[1]);
    else
        snprintf(group, sizeof group, "ranks%d", conductor);

    shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    pthread_barrierattr_t between_processes;
    pthread_barrierattr_init(&between_processes);
    pthread_barrierattr_setpshared(&between_processes, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&shared->barrier, &between_processes, nodes_here * threads + 1);
    for (node = first_node; node < first_node + nodes_here; node++)
        if (!fork()) run_node(words[1]);
    node = first_node;
    connect_pool(words[1]);
    meet();
    for (int step = 0; steps[step]; step++) conduct(step);
    while (wait(NULL) > 0) {}
    return shared->unknown + shared->failed + shared->unread + shared->wrong != 0;
}
