/* A short message arrives in a datatype of a row and a column, each of which is resized. */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
enum { N = 512, PLANE = N * N };

int main(int argc, char **argv) {
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn;
    double *x, sent[2 * N];
    MPI_Datatype faces[2], both, many;
    MPI_Init(&argc, &argv);
    OK(saltpan_connect(&pool));
    OK(saltpan_create(pool, "a", "f8", 3, (int64_t[]){2, N, N}, 0, &array));
    saltpan_range all = saltpan_update(array, 0, SALTPAN_END);
    OK(saltpan_begin(pool, &all, 1, NULL, &txn));
    OK(saltpan_view(txn, 0, (void **)&x, NULL));

    MPI_Type_contiguous(N, MPI_DOUBLE, faces), MPI_Type_vector(N, 1, N, MPI_DOUBLE, faces + 1);
    for (int i = 0; i < 2; i++) MPI_Type_create_resized(faces[i], 0, 8 * PLANE, faces + i);
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 8 * PLANE}, faces, &both);
    MPI_Type_contiguous(100, both, &many), MPI_Type_commit(&many);
    for (int i = 0; i < 2 * N; i++) sent[i] = 1 + i;
    MPI_Sendrecv(sent, 2 * N, MPI_DOUBLE, 0, 0, x, 1, many, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);

    int is_right = 1;
    for (int i = 0; i < N; i++) is_right &= x[i] == sent[i] && x[PLANE + i * N] == sent[N + i];
    puts(is_right ? "all right" : "wrong");
    OK(saltpan_end(txn));
    return MPI_Finalize();
}
