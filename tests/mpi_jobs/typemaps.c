/* Pending calls on a view, whose datatypes are freed at once, against MPI's own packing.
 *
 * usage: mpiexec -n 1 typemaps random|freed
 *
 * `random` nests every constructor. `freed` frees a persistent send that is under way. */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
#define SELF MPI_COMM_SELF
#define WIDE(list) (MPI_Count[]){list[0], list[1], list[2]}
enum { BYTES = 1 << 16, MIDDLE = BYTES / 2 };
static unsigned char expected[BYTES], message[BYTES], low[BYTES], high[BYTES];

static int below(int n) { return rand() % n; }

static void release(MPI_Datatype type) {
    MPI_Count n;
    int kind;
    MPI_Type_get_envelope_c(type, &n, &n, &n, &n, &kind);
    if (kind != MPI_COMBINER_NAMED) MPI_Type_free(&type);
}

static MPI_Datatype random_type(int depth) {
    MPI_Datatype named[] = {MPI_CHAR, MPI_INT, MPI_DOUBLE, MPI_SHORT_INT, MPI_DOUBLE_INT}, type;
    if (!depth) return named[below(5)];
    MPI_Datatype of = random_type(depth - 1), members[] = {of, random_type(below(depth)), of};
    MPI_Aint start, extent;
    MPI_Type_get_extent(of, &start, &extent);
    int n = 1 + below(3), length = 1 + below(3), stride = (length + below(3)) * (below(4) ? 1 : -1);
    int lengths[] = {1 + below(3), below(3), 1 + below(2)}, places[] = {4 + below(2), 9, below(3) - 1};
    int sizes[] = {3 + below(5), 3 + below(3), 3}, parts[] = {length, 2, 1}, starts[] = {0, below(2), below(3)};
    int order = below(2) ? MPI_ORDER_C : MPI_ORDER_FORTRAN, rules[3], blocks[3], grid[3], ranks = 1;
    MPI_Aint bytes[] = {places[0] * extent + 8, places[1] * extent + 16, places[2] * extent};
    for (int i = 0; i < n; i++) {
        rules[i] = (int[]){MPI_DISTRIBUTE_NONE, MPI_DISTRIBUTE_BLOCK, MPI_DISTRIBUTE_CYCLIC}[below(3)];
        ranks *= grid[i] = rules[i] == MPI_DISTRIBUTE_NONE ? 1 : 1 + below(3);
        blocks[i] = rules[i] == MPI_DISTRIBUTE_BLOCK ? sizes[i] / grid[i] + 1 : 2;
        if (below(2)) blocks[i] = MPI_DISTRIBUTE_DFLT_DARG;
    }
    switch (below(16)) {
    case 0: MPI_Type_dup(of, &type); break;
    case 1: MPI_Type_contiguous(n, of, &type); break;
    case 2: MPI_Type_vector(n, length, stride, of, &type); break;
    case 3: MPI_Type_create_hvector(n, length, stride * (extent + 8), of, &type); break;
    case 4: MPI_Type_indexed(n, lengths, places, of, &type); break;
    case 5: MPI_Type_create_hindexed(n, lengths, bytes, of, &type); break;
    case 6: MPI_Type_create_indexed_block(n, length, places, of, &type); break;
    case 7: MPI_Type_create_hindexed_block(n, length, bytes, of, &type); break;
    case 8: MPI_Type_create_struct(n, lengths, bytes, members, &type); break;
    case 9: MPI_Type_create_resized(of, start - 8 * below(2), extent + 8 * below(3), &type); break;
    case 10: MPI_Type_create_subarray(n, sizes, parts, starts, order, of, &type); break;
    case 11: MPI_Type_create_darray(ranks, below(ranks), n, sizes, rules, blocks, grid, order, of, &type); break;
    case 12: MPI_Type_vector_c(n, length, stride, of, &type); break;
    case 13: MPI_Type_create_struct_c(n, WIDE(lengths), WIDE(bytes), members, &type); break;
    case 14: MPI_Type_create_subarray_c(n, WIDE(sizes), WIDE(parts), WIDE(starts), order, of, &type); break;
    default: MPI_Type_create_darray_c(ranks, below(ranks), n, WIDE(sizes), rules, blocks, grid, order, of, &type);
    }
    release(of), release(members[1]);
    return type;
}

/* Lets MPI pack each byte's own offset. Returns how many there are, or 0 if they overlap or do not fit. */
static int find_offsets(MPI_Datatype type, int count) {
    MPI_Aint start, extent, true_extent;
    int size, done;
    MPI_Type_size(type, &size), MPI_Type_get_extent(type, &start, &extent);
    MPI_Type_get_true_extent(type, &start, &true_extent);
    size *= count;
    if (!size || size > BYTES || labs(start) + true_extent + count * labs(extent) > MIDDLE) return 0;
    for (int shift = 0; shift <= 8; shift += 8) {
        for (int i = 0; i < BYTES; i++) expected[i] = i >> shift;
        done = 0, MPI_Pack(expected + MIDDLE, count, type, shift ? high : low, BYTES, &done, SELF);
    }
    memset(expected, 0, BYTES);
    for (int i = 0; i < size; i++) if (expected[high[i] << 8 | low[i]]++) return 0;
    return size;
}

static int wrong_random_types(unsigned char *view) {
    int wrong = 0;
    for (int tried = 0; tried < 3000;) {
        MPI_Datatype type = random_type(1 + below(3));
        MPI_Request receive, send;
        MPI_Type_commit(&type);
        int count = 1 + below(3), size = find_offsets(type, count), sent = size / count * (1 + below(count));
        if (!size) { MPI_Type_free(&type); continue; }
        memset(view, 0, BYTES), memset(expected, 0, BYTES);
        for (int i = 0; i < sent; i++) expected[high[i] << 8 | low[i]] = message[i] = 1 + below(255);
        MPI_Irecv(view + MIDDLE, count, type, 0, 0, SELF, &receive);
        MPI_Send_init(view + MIDDLE, count, type, 0, 1, SELF, &send);
        MPI_Type_free(&type);
        MPI_Send(message, sent, MPI_PACKED, 0, 0, SELF), MPI_Wait(&receive, MPI_STATUS_IGNORE);
        MPI_Start(&send), MPI_Recv(low, size, MPI_PACKED, 0, 1, SELF, MPI_STATUS_IGNORE);
        MPI_Wait(&send, MPI_STATUS_IGNORE), MPI_Request_free(&send);
        if (memcmp(view, expected, BYTES) || memcmp(low, message, sent)) wrong++, printf("type %d\n", tried);
        tried++;
    }
    return wrong;
}

static int wrong_freed_send(unsigned char *view) {
    MPI_Datatype type;
    MPI_Request send;
    memset(view, 7, 64);
    MPI_Type_contiguous(64, MPI_CHAR, &type), MPI_Type_commit(&type);
    MPI_Ssend_init(view, 1, type, 0, 0, SELF, &send), MPI_Type_free(&type);
    MPI_Start(&send), MPI_Request_free(&send);
    MPI_Recv(message, 64, MPI_CHAR, 0, 0, SELF, MPI_STATUS_IGNORE);
    return memcmp(message, view, 64) != 0;
}

int main(int argc, char **argv) {
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn;
    int64_t length = 1 << 20; /* A small view would be ordinary memory. */
    unsigned char *view;
    MPI_Init(&argc, &argv), srand(1);
    OK(saltpan_connect(&pool));
    OK(saltpan_create(pool, "a", "u1", 1, &length, 0, &array));
    saltpan_range all = saltpan_write(array, 0, length);
    OK(saltpan_begin(pool, &all, 1, NULL, &txn));
    OK(saltpan_view(txn, 0, (void **)&view, NULL));
    int wrong = strcmp(argv[1], "freed") ? wrong_random_types(view) : wrong_freed_send(view);
    OK(saltpan_end(txn));
    printf(wrong ? "%d wrong\n" : "all right\n", wrong);
    MPI_Finalize();
}
