/* Records with members of one size, but of several types, can be read into a view. */
#include <mpi.h>
#include <saltpan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define OK(call) if (call) printf("%s: %s\n", #call, saltpan_last_error()), exit(2)
#define SELF MPI_COMM_SELF
enum { N = 10 };
static struct cell { float heat; int id; double scratch; } from[N], plain[N], *to = plain;

int main(int argc, char **argv) {
    int wrong = 0;
    saltpan_pool *pool;
    saltpan_array *array;
    saltpan_txn *txn;
    int64_t length = 1 << 21;
    MPI_Datatype pair, type, members[] = {MPI_FLOAT, MPI_INT};
    MPI_Init(&argc, &argv);
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 4}, members, &pair);
    MPI_Type_create_resized(pair, 0, sizeof(struct cell), &type), MPI_Type_commit(&type);
    OK(saltpan_connect(&pool));
    OK(saltpan_create(pool, "a", "u1", 1, &length, 0, &array));
    saltpan_range all = saltpan_write(array, 0, length);
    OK(saltpan_begin(pool, &all, 1, NULL, &txn));
    if (!strcmp(argv[2], "view")) OK(saltpan_view(txn, 0, (void **)&to, NULL));
    for (int i = 0; i < N; i++) from[i] = (struct cell){i + 0.5, i + 1};
    if (!strcmp(argv[1], "read")) {
        MPI_File file;
        MPI_File_open(SELF, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
        MPI_File_write_at(file, 0, from, N, type, MPI_STATUS_IGNORE);
        MPI_File_read_at(file, 0, to, N, type, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
    } else {
#if MPI_VERSION >= 4
        MPI_Request request;
        MPI_Isendrecv(from, N, type, 0, 0, to, N, type, 0, 0, SELF, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
#endif
    }
    for (int i = 0; i < N; i++) wrong += to[i].heat != i + 0.5 || to[i].id != i + 1;
    OK(saltpan_end(txn));
    printf("%d wrong.\n", wrong), fflush(stdout);
    MPI_Finalize();
}
