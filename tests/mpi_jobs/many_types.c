/* Two ranks exchange items while so many datatypes are alive that MPICH 4.0 packs some short. */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
#define WORLD MPI_COMM_WORLD
#define IGNORE MPI_STATUS_IGNORE

enum { MANY = 2000, BYTES = 1 << 16 };
enum { ALLTOALLW, IALLTOALLW, SENDRECV, SHORT, BSEND, REPLACE, PACK, IN_PLACE, CALLS };
static int me;

static unsigned char byte_of(int rank, int at) { return 100 * rank + at % 97 + 1; }

/* An item has `size` bytes, `step` apart, and starts `offset` bytes after its address. */
static void exchange(unsigned char *x, int call, int size, int step, int offset) {
    MPI_Datatype bytes, moved, item;
    MPI_Request request;
    if (step == 1) MPI_Type_contiguous(size, MPI_CHAR, &bytes);
    else MPI_Type_vector(size, 1, step, MPI_CHAR, &bytes);
    MPI_Type_create_hindexed_block(1, 1, (MPI_Aint[]){offset}, bytes, &moved);
    MPI_Type_create_resized(moved, 0, size * step, &item), MPI_Type_commit(&item);
    for (int i = 0; i < BYTES; i++) x[i] = byte_of(me, i);
    int other = !me, to = BYTES / 2, from = 0, arrived = 2 * size;
    int counts[] = {2 * me, 2 * other}, places[] = {0, 0};
    MPI_Datatype items[] = {item, item};
    switch (call) {
    case ALLTOALLW:
        MPI_Alltoallw(x, counts, places, items, x + to, counts, places, items, WORLD);
        break;
    case IALLTOALLW:
        MPI_Ialltoallw(x, counts, places, items, x + to, counts, places, items, WORLD, &request);
        MPI_Wait(&request, IGNORE);
        break;
    case SENDRECV:
        MPI_Sendrecv(x, 2, item, other, 0, x + to, 2, item, other, 0, WORLD, IGNORE);
        break;
    case SHORT: {
        unsigned char message[BYTES];
        arrived = size + size / 2;
        for (int i = 0; i < arrived; i++) message[i] = x[offset + i * step];
        MPI_Sendrecv(message, arrived, MPI_CHAR, other, 0, x + to, 2, item, other, 0, WORLD, IGNORE);
        break;
    }
    case BSEND:
        MPI_Bsend(x, 2, item, other, 0, WORLD), MPI_Recv(x + to, 2, item, other, 0, WORLD, IGNORE);
        break;
    case REPLACE:
        MPI_Sendrecv_replace(x, 2, item, other, 0, other, 0, WORLD, IGNORE), to = 0;
        break;
    case PACK: {
        unsigned char message[BYTES];
        int end = 5;
        MPI_Pack(x, 2, item, message, BYTES, &end, WORLD);
        MPI_Sendrecv(message + 5, end - 5, MPI_PACKED, other, 0, x + to, 2, item, other, 0, WORLD, IGNORE);
        break;
    }
    case IN_PLACE:
        MPI_Alltoall(MPI_IN_PLACE, 0, MPI_CHAR, x, 2, item, WORLD);
        to = other * 2 * size * step, from = me * 2 * size * step;
    }
    int wrong = 0;
    for (int i = 0; i < BYTES; i++) {
        int at = i - to - offset, is_new = at >= 0 && at % step == 0 && at / step < arrived;
        wrong += x[i] != (is_new ? byte_of(other, from + offset + at) : byte_of(me, i));
    }
    if (wrong) printf("wrong: %d bytes of call %d, size %d, step %d\n", wrong, call, size, step);
    MPI_Type_free(&item), MPI_Type_free(&moved), MPI_Type_free(&bytes);
}

int main(int argc, char **argv) {
    static MPI_Request requests[MANY];
    static unsigned char plain[BYTES], attached[4 * BYTES];
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn;
    int64_t length = 1 << 21; /* A small view would be ordinary memory. */
    unsigned char *x;
    MPI_Init(&argc, &argv), MPI_Comm_rank(WORLD, &me), MPI_Buffer_attach(attached, sizeof attached);
    OK(saltpan_connect(&pool));
    OK(saltpan_create(pool, me ? "a" : "b", "u1", 1, &length, 0, &array));
    saltpan_range all = saltpan_write(array, 0, length);
    OK(saltpan_begin(pool, &all, 1, NULL, &txn));
    OK(saltpan_view(txn, 0, (void **)&x, NULL));
    /* What makes the datatypes: the program, or its pending receives of a built-in type or not. */
    int pending = strcmp(argv[1], "types") ? MANY : 0;
    MPI_Datatype type = MPI_CHAR;
    if (!strcmp(argv[1], "derived")) MPI_Type_contiguous(1, MPI_CHAR, &type), MPI_Type_commit(&type);
    for (int i = 0; i < MANY; i++) {
        if (pending) MPI_Irecv(x + BYTES + i, 1, type, !me, 7, WORLD, &requests[i]);
        else MPI_Type_contiguous(i + 1, MPI_DOUBLE, &type);
    }
    int sizes[] = {1, 2, 32, 4099}, is_plain = !strcmp(argv[2], "plain");
    for (int call = 0; call < CALLS; call++)
        for (int i = 0; i < 4; i++) {
            exchange(is_plain ? plain : x, call, sizes[i], 3, 0);
            exchange(is_plain ? plain : x, call, sizes[i], 1, 8 * (i % 2));
        }
    for (int i = 0; i < pending; i++) MPI_Send(plain, 1, MPI_CHAR, !me, 7, WORLD);
    MPI_Waitall(pending, requests, MPI_STATUSES_IGNORE);
    OK(saltpan_end(txn));
    MPI_Finalize();
    puts("done");
}
