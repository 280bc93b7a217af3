/* Meeting through MPI, which is loaded at run time so that building needs none. */
#include <dlfcn.h>
#include <stddef.h>

#include "fatal.h"
#include "team.h"

/* Fixed by the MPICH ABI, which Intel MPI, Cray MPT and MVAPICH share. */
enum { COMM_WORLD = 0x44000000, BYTE = 0x4c00010d };

static void *mpi;

static void *function(const char *name) {
    void *found = dlsym(mpi, name);
    if (!found) die("the MPI library has no %s; give --mpi the path of MPICH's libmpi", name);
    return found;
}

/* MPI's default is to abort the job on any error, so results need no check. */
#define CALL(name, parameters, ...) ((int(*) parameters)function(#name))(__VA_ARGS__)

static void gather_by_mpi(team *t, const int64_t *mine, int64_t words, int64_t *all) {
    (void)t;
    int bytes = (int)(words * (int64_t)sizeof *mine);
    if (words == 0)
        CALL(MPI_Barrier, (int), COMM_WORLD);
    else
        CALL(MPI_Allgather, (const void *, int, int, void *, int, int, int), mine, bytes, BYTE, all,
             bytes, BYTE, COMM_WORLD);
}

team *join_mpi(const char *job, const char *library) {
    static team world = {.gather = gather_by_mpi};
    mpi = dlopen(library, RTLD_NOW | RTLD_GLOBAL);
    if (!mpi) die("%s; give --mpi the path of MPICH's libmpi, or use --rank and --size", dlerror());
    if (dlsym(mpi, "ompi_mpi_comm_world"))
        die("%s is Open MPI; use MPICH's libmpi, or --rank and --size", library);
    CALL(MPI_Init, (int *, char ***), NULL, NULL);
    CALL(MPI_Comm_rank, (int, int *), COMM_WORLD, &world.rank);
    CALL(MPI_Comm_size, (int, int *), COMM_WORLD, &world.size);
    world.job = job;
    return &world;
}

void leave_mpi(void) { CALL(MPI_Finalize, (void), ); }
