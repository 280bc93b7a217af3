"""MPI on views and spilled memory. The jobs are in mpi_jobs/."""
