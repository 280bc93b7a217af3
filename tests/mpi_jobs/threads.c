/* One rank whose threads use MPI at once on an array that has spilled. Prints the wrong values. */
#include <mpi.h>
#include <pthread.h>
#include <saltpan.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { LONG = 1 << 20, SHORT = 1000, ROUNDS = 30 };
#define SELF MPI_COMM_WORLD

static long *x, *source;
static atomic_long wrong;
static atomic_int is_over;
static pthread_barrier_t together;
static MPI_Win window;
static MPI_File file;
static MPI_Comm grid;

static void fill(long *to, long count, long value) {
    for (long at = 0; at < count; at++) to[at] = value;
}

static void expect(const long *from, long count, long value) {
    for (long at = 0; at < count; at++) wrong += from[at] != value;
}

static void *set_wall(void *unused) {
    long message[] = {7, 7};
    MPI_Recv(NULL, 0, MPI_LONG, 0, 0, SELF, MPI_STATUS_IGNORE);
    fill(x + 4, LONG - 4, 5);
    MPI_Send(message, 2, MPI_LONG, 0, 1, SELF);
    return NULL;
}

/* The other thread stores beyond the end of a short message, while the receive waits for that. */
static void receive_short(int count, MPI_Datatype type) {
    pthread_t other;
    fill(x, LONG, 1);
    pthread_create(&other, NULL, set_wall, NULL);
    MPI_Sendrecv(NULL, 0, MPI_LONG, 0, 0, x, count, type, 0, 1, SELF, MPI_STATUS_IGNORE);
    pthread_join(other, NULL);
    expect(x, 1, 7);
    expect(x + 4, LONG - 4, 5);
}

static void *count_up(void *address) {
    volatile long *counter = address;
    long steps = *counter = 0;
    for (; !is_over; steps++) ++*counter;
    wrong += *counter != steps;
    return NULL;
}

/* The other thread stores just beyond the end of each message, all the time. */
static void receive_many_short(int count, MPI_Datatype type) {
    pthread_t other;
    is_over = 0;
    pthread_create(&other, NULL, count_up, x + 8);
    for (long round = 0; round < 5000; round++) {
        MPI_Request request;
        MPI_Irecv(x, count, type, 0, 0, SELF, &request);
        MPI_Send(&round, 1, MPI_LONG, 0, 0, SELF);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        expect(x, 1, round);
    }
    is_over = 1;
    pthread_join(other, NULL);
}

/* The other thread stores all the time at a place of the buffer that `receive` leaves alone. */
static void beside_counter(long at, void (*receive)(long, MPI_Datatype), MPI_Datatype type) {
    pthread_t other;
    is_over = 0;
    pthread_create(&other, NULL, count_up, x + at);
    for (long round = 1; round <= 2000; round++) receive(round, type);
    is_over = 1;
    pthread_join(other, NULL);
}

static void receive_part_of_item(long round, MPI_Datatype column) {
    long message[] = {round, round};
    MPI_Sendrecv(message, 2, MPI_LONG, 0, 0, x, 1, column, 0, 0, SELF, MPI_STATUS_IGNORE);
    expect(x, 1, round), expect(x + 2, 1, round);
}

/* No status gives the length of these. MPICH's own reads overwrite what lies past a file's end. */
static void read_part_of_item(long round, MPI_Datatype column) {
    long message[] = {7, 7};
    MPI_Request request;
    x[0] = x[2] = 0;
#ifdef OPEN_MPI
    MPI_File_read_at(file, 0, x, 1, column, MPI_STATUS_IGNORE);
#else
    MPI_Isendrecv(message, 2, MPI_LONG, 0, 0, x, 1, column, 0, 0, SELF, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
#endif
    expect(x, 1, 7), expect(x + 2, 1, 7);
}

static void split_items(void) {
    MPI_Datatype column;
    MPI_Type_vector(SHORT, 1, 2, MPI_LONG, &column);
    MPI_Type_commit(&column);
    beside_counter(4, receive_part_of_item, column);
    MPI_File_open(SELF, "short", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_write(file, (long[]){7, 7}, 2, MPI_LONG, MPI_STATUS_IGNORE);
    beside_counter(4, read_part_of_item, column);
    MPI_File_close(&file);
    MPI_Type_free(&column);
}

/* The third and fourth of six neighbours are absent. */
static void exchange_at_wall(long round, MPI_Datatype type) {
    long halos[] = {round, round, round, round, round, round};
    MPI_Neighbor_alltoall(halos, 1, MPI_LONG, x, 1, type, grid);
    expect(x, 1, round), expect(x + (type == MPI_LONG ? 5 : 10), 1, round);
}

static void exchange_at_walls(MPI_Datatype spaced) {
    MPI_Cart_create(SELF, 3, (int[]){1, 1, 1}, (int[]){1, 0, 1}, 0, &grid);
    beside_counter(2, exchange_at_wall, MPI_LONG);
    beside_counter(4, exchange_at_wall, spaced);
}

static void gather_in_place(long round, MPI_Datatype type) {
    MPI_Gather(MPI_IN_PLACE, 0, type, x, SHORT, type, 0, SELF);
}

static void *clear_and_send(void *unused) {
    MPI_Recv(NULL, 0, MPI_LONG, 0, 0, SELF, MPI_STATUS_IGNORE);
    fill(x, 8, -1);
    MPI_Send((long[]){7, 7}, 2, MPI_LONG, 0, 1, SELF);
    return NULL;
}

/* The buffer is cleared after the receive has begun, and the message has its old values. */
static void receive_again(MPI_Datatype type) {
    for (int way = 0; way < 10; way++) {
        pthread_t other;
        MPI_Request both[] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL}, *own = both + 1;
        MPI_Status all[2], *one = MPI_STATUS_IGNORE, *none = MPI_STATUSES_IGNORE;
        int flag = 0, which[2];
        fill(x, 8, 7);
        pthread_create(&other, NULL, clear_and_send, NULL);
        if (way == 0) MPI_Sendrecv(NULL, 0, MPI_LONG, 0, 0, x, 4, type, 0, 1, SELF, one);
        if (way > 0 && way < 9) MPI_Irecv(x, 4, type, 0, 1, SELF, own);
        if (way == 9) MPI_Recv_init(x, 4, type, 0, 1, SELF, own), MPI_Start(own);
        if (way > 0) MPI_Send(NULL, 0, MPI_LONG, 0, 0, SELF);
        pthread_join(other, NULL);
        if (way == 1) MPI_Wait(own, one);
        if (way == 2) MPI_Waitall(2, both, all);
        if (way == 3) MPI_Waitany(2, both, which, one);
        if (way == 4) MPI_Waitsome(2, both, &flag, which, all);
        while (way == 5 && !flag) MPI_Test(own, &flag, one);
        while (way == 6 && !flag) MPI_Testall(2, both, &flag, none);
        while (way == 7 && !flag) MPI_Testany(2, both, which, &flag, one);
        while (way == 8 && !flag) MPI_Testsome(2, both, &flag, which, none);
        if (way == 9) MPI_Wait(own, one), MPI_Request_free(own);
        long second = type == MPI_LONG ? 1 : 2;
        expect(x, 1, 7), expect(x + second, 1, 7), expect(x + second + 1, 5, -1);
    }
}

static void *get_and_flush(void *nth) {
    long *own = x + (long)nth * LONG;
    for (long round = 1; round <= ROUNDS; round++) {
        own[LONG - 1] = 0;
        MPI_Get(own, LONG, MPI_LONG, 0, 0, LONG, MPI_LONG, window);
        pthread_barrier_wait(&together);
        MPI_Win_flush(0, window);
        expect(own + LONG - 1, 1, 3);
    }
    return NULL;
}

static void flush_together(void) {
    pthread_t other;
    MPI_Win_allocate(LONG * sizeof(long), 1, MPI_INFO_NULL, SELF, &source, &window);
    fill(source, LONG, 3);
    MPI_Win_lock_all(0, window);
    pthread_barrier_init(&together, NULL, 2);
    pthread_create(&other, NULL, get_and_flush, (void *)1);
    get_and_flush(0);
    pthread_join(other, NULL);
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
}

static void *start_requests(void *unused) {
    MPI_Request requests[8];
    long own[8];
    while (!is_over) {
        for (int at = 0; at < 8; at++) MPI_Recv_init(own + at, 1, MPI_LONG, 0, 9, SELF, requests + at);
        MPI_Startall(8, requests);
        for (int at = 0; at < 8; at++) MPI_Send(&(long){0}, 1, MPI_LONG, 0, 9, SELF);
        MPI_Waitall(8, requests, MPI_STATUSES_IGNORE);
        for (int at = 0; at < 8; at++) MPI_Request_free(requests + at);
        for (int at = 0; at < 8; at++) MPI_Irecv(own + at, 1, MPI_LONG, 0, 9, SELF, requests + at);
        for (int at = 0; at < 8; at++) MPI_Request_free(requests + at);
        for (int at = 0; at < 8; at++) MPI_Ssend(&(long){0}, 1, MPI_LONG, 0, 9, SELF);
    }
    return NULL;
}

/* MPI gives the other thread a request's handle again, while the long message is being stored. */
static void reuse_requests(void) {
    pthread_t other;
    MPI_Alloc_mem(LONG * sizeof(long), MPI_INFO_NULL, &source);
    pthread_create(&other, NULL, start_requests, NULL);
    for (long round = 1; round <= ROUNDS; round++) {
        MPI_Request requests[2];
        fill(source, LONG, round);
        MPI_Irecv(x, LONG, MPI_LONG, 0, 0, SELF, requests);
        MPI_Irecv(x + LONG, SHORT, MPI_LONG, 0, 1, SELF, requests + 1);
        MPI_Send(source, LONG, MPI_LONG, 0, 0, SELF);
        MPI_Send(source, SHORT, MPI_LONG, 0, 1, SELF);
        MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
        expect(x, LONG + SHORT, round);
    }
    is_over = 1;
    pthread_join(other, NULL);
}

/* Items with no gaps whose elements are out of order: matrices, column by column, behind a header. */
static void receive_transposed(long sent, int call) {
    enum { ROWS = 512, COLUMNS = 256, ALL = 2 * ROWS * COLUMNS + 3 };
    static long plain[ALL], message[ALL];
    MPI_Datatype column, columns, matrix;
    MPI_Request request;
    MPI_Message matched;
    for (long at = 0; at < ALL; at++) message[at] = at % 5 ? at : 1;
    for (long *to = plain, turn = 0; turn < 2; to = x, turn++) {
        MPI_Type_vector(ROWS, 1, COLUMNS, MPI_LONG, &column);
        MPI_Type_create_hvector(COLUMNS, 1, sizeof(long), column, &columns);
        MPI_Type_create_hindexed_block(1, 1, (MPI_Aint[]){3 * sizeof(long)}, columns, &matrix);
        MPI_Type_commit(&matrix);
        fill(to, ALL, 1);
        MPI_Request sending;
        MPI_Isend(message, sent, MPI_LONG, 0, 0, SELF, &sending);
        if (call == 0) MPI_Recv(to, 2, matrix, 0, 0, SELF, MPI_STATUS_IGNORE);
        if (call == 1) {
            MPI_Mprobe(0, 0, SELF, &matched, MPI_STATUS_IGNORE);
            MPI_Mrecv(to, 2, matrix, &matched, MPI_STATUS_IGNORE);
        }
        if (call == 2) MPI_Irecv(to, 2, matrix, 0, 0, SELF, &request);
        if (call == 3) MPI_Recv_init(to, 2, matrix, 0, 0, SELF, &request), MPI_Start(&request);
        MPI_Type_free(&column), MPI_Type_free(&columns), MPI_Type_free(&matrix);
        if (call >= 2) {
            /* One element is not in the message, and the other gets its old value again. */
            if (to == x && sent < ROWS * COLUMNS) x[3 + ROWS * COLUMNS - 1] = 6;
            if (to == x) x[3 + 5 * COLUMNS] = 6;
            MPI_Wait(&request, MPI_STATUS_IGNORE);
            if (to == plain && sent < ROWS * COLUMNS) plain[3 + ROWS * COLUMNS - 1] = 6;
        }
        if (call == 3) MPI_Request_free(&request);
        MPI_Wait(&sending, MPI_STATUS_IGNORE);
    }
    for (long at = 0; at < ALL; at++) wrong += x[at] != plain[at];
}

/* The message fills a column of the array, whose count runs far past its end. */
static void receive_past_end(void) {
    MPI_Datatype row;
    MPI_Type_create_resized(MPI_LONG, 0, LONG * sizeof(long), &row);
    MPI_Type_commit(&row);
    MPI_Sendrecv((long[]){7, 7}, 2, MPI_LONG, 0, 0, x, LONG, row, 0, 0, SELF, MPI_STATUS_IGNORE);
    expect(x, 1, 7), expect(x + LONG, 1, 7);
    MPI_Type_free(&row);
}

/* As that, with a request, and with a message that ends within an item that crosses the end. */
static void receive_part_past_end(void) {
    MPI_Datatype pair;
    MPI_Request request;
    MPI_Type_vector(2, 1, LONG * 3 / 4, MPI_LONG, &pair);
    MPI_Type_commit(&pair);
    long step = LONG * 3 / 4, message[] = {7, 0, 0, 9, 0};
    fill(x, 2 * LONG, 1);
    MPI_Irecv(x, 1000, pair, 0, 0, SELF, &request);
    MPI_Type_free(&pair);
    MPI_Send(message, 5, MPI_LONG, 0, 0, SELF);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int at = 0; at < 5; at++) expect(x + at / 2 * (step + 1) + at % 2 * step, 1, message[at]);
    expect(x + 1, step - 1, 1);
}

/* An item may rightly lie in other memory. It is stored even if no status gives the length. */
static void receive_into_two_arrays(void) {
    long *low = x, *high = (long[]){1, 1};
    MPI_Datatype apart;
    MPI_Request request;
    MPI_Type_create_resized(MPI_LONG, 0, (char *)high - (char *)low, &apart);
    MPI_Type_commit(&apart);
    for (int count = 1; count <= 2; count++) {
        *low = *high = 1;
        MPI_Sendrecv((long[]){7, 0}, count, MPI_LONG, 0, 0, low, 2, apart, 0, 0, SELF, MPI_STATUS_IGNORE);
        expect(low, 1, 7), expect(high, 1, count == 1);
    }
    *high = 5;
    MPI_Sendrecv_replace(low, 2, apart, 0, 0, 0, 0, SELF, MPI_STATUS_IGNORE);
    expect(high, 1, 5);
    MPI_Irecv(low, 2, apart, 0, 0, SELF, &request);
    MPI_Ssend((long[]){8, 0}, 2, MPI_LONG, 0, 0, SELF);
    MPI_Request_free(&request);
    expect(low, 1, 8), expect(high, 1, 0), expect(high + 1, 1, 1);
    MPI_Type_free(&apart);
}

/* The message ends in what the copy had in place of the item in other memory. */
static void receive_filler(int is_truncated) {
    long *low = x, *high = (long[]){1}, filler;
    MPI_Datatype apart;
    MPI_Request request;
    memset(&filler, 0xA5, sizeof filler);
    MPI_Type_create_resized(MPI_LONG, 0, (char *)high - (char *)low, &apart);
    MPI_Type_commit(&apart);
    MPI_Comm_set_errhandler(SELF, MPI_ERRORS_RETURN);
    /* These receive nothing, and need no status to tell. */
    *low = 1;
    MPI_Irecv(low, 2, apart, MPI_PROC_NULL, 0, SELF, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    wrong += MPI_Irecv(low, 2, apart, 99, 0, SELF, &request) == MPI_SUCCESS;
    MPI_Recv_init(low, 2, apart, 0, 0, SELF, &request);
    MPI_Start(&request);
    MPI_Cancel(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Request_free(&request);
    expect(low, 1, 1), expect(high, 1, 1);
    MPI_Irecv(low, 2, apart, 0, 0, SELF, &request);
    MPI_Ssend((long[]){8, filler, 9}, 2 + is_truncated, MPI_LONG, 0, 0, SELF);
    is_truncated ? MPI_Wait(&request, MPI_STATUS_IGNORE) : MPI_Request_free(&request);
    expect(low, 1, 8), expect(high, 1, filler);
    MPI_Type_free(&apart);
}

/* The very first item runs past the end. */
static void receive_item_past_end(void) {
    MPI_Datatype types[4];
    MPI_Request request;
    long message[] = {7, 0};
    int counts[] = {1, 1, 1, 1000}, sizes[] = {1000, LONG};
    MPI_Type_vector(1000, 1, LONG, MPI_LONG, types);
    MPI_Type_create_subarray(2, sizes, (int[]){1000, 1}, (int[]){0, 0}, MPI_ORDER_C, MPI_LONG, types + 1);
    MPI_Type_create_darray(LONG, 0, 2, sizes, (int[]){MPI_DISTRIBUTE_NONE, MPI_DISTRIBUTE_CYCLIC},
                           (int[]){MPI_DISTRIBUTE_DFLT_DARG, MPI_DISTRIBUTE_DFLT_DARG}, (int[]){1, LONG},
                           MPI_ORDER_C, MPI_LONG, types + 2);
    MPI_Type_create_resized(MPI_LONG, 0, LONG * sizeof(long), types + 3);
    MPI_File_open(SELF, "short", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_write(file, message, 2, MPI_LONG, MPI_STATUS_IGNORE);
    for (int nth = 0; nth < 4; nth++) {
        MPI_Type_commit(types + nth);
        for (int call = 0; call < 4; call++) {
            x[0] = x[1] = x[LONG] = 1;
            if (call == 0) {
                MPI_Irecv(x, counts[nth], types[nth], 0, 0, SELF, &request);
                MPI_Send(message, 2, MPI_LONG, 0, 0, SELF), MPI_Wait(&request, MPI_STATUS_IGNORE);
#ifdef OPEN_MPI /* MPICH's own reads store all that was asked for, and so crash in any memory. */
            } else if (call == 1) {
                MPI_File_read_at(file, 0, x, counts[nth], types[nth], MPI_STATUS_IGNORE);
#endif
#if MPI_VERSION >= 4
            } else if (call == 2) {
                MPI_Isendrecv(message, 2, MPI_LONG, 0, 0, x, counts[nth], types[nth], 0, 0, SELF, &request);
                MPI_Wait(&request, MPI_STATUS_IGNORE);
#endif
            } else {
                MPI_Sendrecv(message, 2, MPI_LONG, 0, 0, x, counts[nth], types[nth], 0, 0, SELF, MPI_STATUS_IGNORE);
            }
            expect(x, 1, 7), expect(x + 1, 1, 1), expect(x + LONG, 1, 0);
        }
        MPI_Type_free(types + nth);
    }
    MPI_File_close(&file);
}

/* Its elements are too many for an `int` to count, so MPICH is given a copy with the same gaps. */
static void receive_far_past_end(void) {
    MPI_Datatype pair;
    MPI_Type_vector(2, 1, 2, MPI_CHAR, &pair);
    MPI_Type_commit(&pair);
    MPI_Sendrecv("ab", 2, MPI_CHAR, 0, 0, x, 1 << 30, pair, 0, 0, SELF, MPI_STATUS_IGNORE);
    MPI_Type_free(&pair);
}

int main(int count, char **arguments) {
    int level;
    saltpan_pool *pool;
    MPI_Datatype spaced;
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
    if (level != MPI_THREAD_MULTIPLE || saltpan_connect_to(getenv("SALTPAN_POOL"), 0, &pool)) return 1;
    MPI_Type_create_resized(MPI_LONG, 0, 2 * sizeof(long), &spaced);
    MPI_Type_commit(&spaced);
    x = malloc(2 * LONG * sizeof(long));
    if (!strcmp(arguments[1], "short")) receive_short(LONG, MPI_LONG), receive_short(SHORT, spaced);
    if (!strcmp(arguments[1], "many")) receive_many_short(SHORT, MPI_LONG), receive_many_short(SHORT, spaced);
    if (!strcmp(arguments[1], "item")) split_items();
    if (!strcmp(arguments[1], "wall")) exchange_at_walls(spaced);
    if (!strcmp(arguments[1], "gather")) beside_counter(4, gather_in_place, MPI_LONG);
    if (!strcmp(arguments[1], "again")) receive_again(MPI_LONG), receive_again(spaced);
    if (!strcmp(arguments[1], "flush")) flush_together();
    if (!strcmp(arguments[1], "reuse")) reuse_requests();
    for (int call = 0; call < 4 && !strcmp(arguments[1], "transposed"); call++)
        receive_transposed(7, call), receive_transposed(5120, call), receive_transposed(140001, call);
    if (!strcmp(arguments[1], "past")) receive_past_end();
    if (!strcmp(arguments[1], "part")) receive_part_past_end();
    if (!strcmp(arguments[1], "apart")) receive_into_two_arrays();
    if (!strcmp(arguments[1], "filler")) receive_filler(0);
    if (!strcmp(arguments[1], "truncated")) receive_filler(1);
    if (!strcmp(arguments[1], "first")) receive_item_past_end();
    if (!strcmp(arguments[1], "far")) receive_far_past_end();
    printf("%ld wrong\n", (long)wrong);
    MPI_Type_free(&spaced);
    return MPI_Finalize();
}
