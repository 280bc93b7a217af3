/* The program frees each datatype while its call on a view is pending.
 *
 * usage: mpiexec -n 1 holds receives|arrived|nested|persistent|sends HOW_MANY [EARLIER LATER [plain]]
 *
 * With `arrived` each message comes at once, and with `nested` its type also takes two handles.
 * The program keeps other types, which it makes before and after it starts its calls. */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
#define SELF MPI_COMM_SELF
enum { MOST = 2000, ROW = 37 };
static MPI_Request requests[MOST];
static char attached[1 << 16];

/* MPICH 4.0 packs this short if its datatype is made while too many are alive. */
static int wrong_in_a_buffered_send(void) {
    double from[ROW], to[ROW] = {0};
    MPI_Datatype row;
    for (int i = 0; i < ROW; i++) from[i] = i + 0.1;
    MPI_Type_contiguous(ROW, MPI_DOUBLE, &row), MPI_Type_commit(&row);
    MPI_Bsend(from, 1, row, 0, MOST, SELF), MPI_Type_free(&row);
    MPI_Recv(to, ROW, MPI_DOUBLE, 0, MOST, SELF, MPI_STATUS_IGNORE);
    return memcmp(from, to, sizeof to) != 0;
}

static MPI_Datatype others[MOST];
static int other_count;

static void make_others(int count) {
    for (; count--; other_count++)
        MPI_Type_vector(2, 1, 9, MPI_INT, &others[other_count]), MPI_Type_commit(&others[other_count]);
}

int main(int argc, char **argv) {
    int many = atoi(argv[2]), sends = !strcmp(argv[1], "sends"), wrong = 0;
    int is_persistent = !strcmp(argv[1], "persistent"), is_nested = !strcmp(argv[1], "nested");
    int arrive = is_nested || !strcmp(argv[1], "arrived");
    int earlier = argc > 4 ? atoi(argv[3]) : 0, later = argc > 4 ? atoi(argv[4]) : 0;
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn;
    int64_t length = 1 << 21;
    double (*x)[8], pair[2];
    MPI_Init(&argc, &argv), MPI_Buffer_attach(attached, sizeof attached);
    OK(saltpan_connect(&pool));
    OK(saltpan_create(pool, "a", "u1", 1, &length, 0, &array));
    saltpan_range all = saltpan_write(array, 0, length);
    OK(saltpan_begin(pool, &all, 1, NULL, &txn));
    OK(saltpan_view(txn, 0, (void **)&x, NULL));
    static double plain[MOST][8];
    if (argc > 5) x = plain;
    make_others(earlier);
    /* Twice, so that holds which are not released add up. Neighbours differ in their strides. */
    for (int round = 1; round <= 2; round++) {
        memset(x, 0, MOST * sizeof *x);
        for (int i = 0; i < many; i++) {
            MPI_Datatype type;
            MPI_Type_vector(2, 1, 2 + i % 5, MPI_DOUBLE, &type);
            if (is_nested) {
                MPI_Datatype inner = type;
                MPI_Type_create_resized(inner, 0, sizeof *x, &type), MPI_Type_free(&inner);
            }
            MPI_Type_commit(&type);
            if (sends) {
                MPI_Request receive;
                x[i][0] = round, x[i][2 + i % 5] = i + 1;
                MPI_Irecv(pair, 2, MPI_DOUBLE, 0, i, SELF, &receive);
                MPI_Isend(x[i], 1, type, 0, i, SELF, &requests[i]);
                MPI_Wait(&receive, MPI_STATUS_IGNORE);
                wrong += pair[0] != round || pair[1] != i + 1;
            } else if (is_persistent) MPI_Recv_init(x[i], 1, type, 0, i, SELF, &requests[i]);
            else MPI_Irecv(x[i], 1, type, 0, i, SELF, &requests[i]);
            MPI_Type_free(&type);
            if (arrive) MPI_Send((double[]){round, i + 1}, 2, MPI_DOUBLE, 0, i, SELF);
        }
        if (is_persistent) MPI_Startall(many, requests);
        if (round == 2) make_others(later);
        if (wrong_in_a_buffered_send()) wrong++, puts("packed short"), fflush(stdout);
        for (int i = 0; !sends && !arrive && i < many; i++)
            MPI_Send((double[]){round, i + 1}, 2, MPI_DOUBLE, 0, i, SELF);
        MPI_Waitall(many, requests, MPI_STATUSES_IGNORE);
        for (int i = 0; is_persistent && i < many; i++) MPI_Request_free(&requests[i]);
        for (int i = 0; i < many; i++)
            for (int j = 0; j < 8; j++) wrong += x[i][j] != (j == 0 ? round : j == 2 + i % 5 ? i + 1 : 0);
    }
    while (other_count) MPI_Type_free(&others[--other_count]);
    MPI_Buffer_detach(&(void *){NULL}, &(int){0});
    OK(saltpan_end(txn));
    printf(wrong ? "%d wrong\n" : "all right\n", wrong);
    MPI_Finalize();
}
