/* One datatype joins a static pair to a part of a view, by their addresses. */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
static struct { short value; int index; } pair;
static double plain[100], *x = plain;

/* Many such sends are pending at once, each with a variable on the stack too. */
static int send_many(int me) {
    enum { SENDS = 20 };
    int is_right = 1;
    char local;
    MPI_Aint places[3];
    MPI_Request requests[SENDS];
    MPI_Datatype all, parts[] = {MPI_SHORT_INT, MPI_DOUBLE, MPI_CHAR};
    MPI_Get_address(&pair, places), MPI_Get_address(x, places + 1), MPI_Get_address(&local, places + 2);
    MPI_Type_create_struct(3, (int[]){1, 100, 1}, places, parts, &all), MPI_Type_commit(&all);
    for (int nth = 0; me == 0 && nth < SENDS; nth++) {
        x[99] = pair.index = local = 9;
        MPI_Issend(MPI_BOTTOM, 1, all, 1, nth, MPI_COMM_WORLD, requests + nth);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    for (int nth = 0; nth < SENDS; nth++) {
        if (me == 0) MPI_Wait(requests + nth, MPI_STATUS_IGNORE);
        else x[99] = pair.index = local = 0, MPI_Recv(MPI_BOTTOM, 1, all, 0, nth, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        is_right &= pair.index == 9 && x[99] == 9 && local == 9;
    }
    MPI_Type_free(&all);
    return is_right;
}

int main(int argc, char **argv) {
    int me, counts[] = {1, 100};
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn = NULL;
    int64_t length = 1 << 21;
    MPI_Aint places[2];
    MPI_Datatype both, parts[] = {MPI_SHORT_INT, MPI_DOUBLE};
    MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &me);
    if (me == 0) {
        OK(saltpan_connect(&pool));
        OK(saltpan_create(pool, "a", "u1", 1, &length, 0, &array));
        saltpan_range all = saltpan_write(array, 0, length);
        OK(saltpan_begin(pool, &all, 1, NULL, &txn));
        OK(saltpan_view(txn, 0, (void **)&x, NULL));
        pair.index = 7, x[99] = 8;
    }
    MPI_Get_address(&pair, &places[0]), MPI_Get_address(x, &places[1]);
    MPI_Type_create_struct(2, counts, places, parts, &both), MPI_Type_commit(&both);
    MPI_Bcast(MPI_BOTTOM, 1, both, 0, MPI_COMM_WORLD);
    int is_right = pair.index == 7 && x[99] == 8;
    puts(send_many(me) && is_right ? "all right" : "wrong");
    if (txn) OK(saltpan_end(txn));
    MPI_Type_free(&both), MPI_Finalize();
}
