/* A rank's use of libsaltpan, with a batch job's manners: ride out what is passing, such as an
 * election, and die with the library's message on anything else. */
#ifndef CAMPAIGN_SESSION_H
#define CAMPAIGN_SESSION_H

#include <saltpan.h>
#include <stdbool.h>

#include "team.h"

/* Connects this process. Its arrays are named under `prefix`. */
void open_session(const char *prefix);

/* Opens one of the campaign's arrays, making it if no other rank has. */
saltpan_array *shared_array(const char *name, const char *dtype, int axes, const int64_t *shape,
                            unsigned flags);

saltpan_txn *begin(const saltpan_range *ranges, int count);
/* A part of the batch with this id, or with NULL a transaction of its own. */
saltpan_txn *begin_part(const char *batch, const saltpan_range *ranges, int count);
saltpan_txn *begin_batch(void);
void *view(saltpan_txn *txn, int range);
int64_t rows_in(saltpan_txn *txn, int range);
void copy_in(saltpan_txn *txn, int range, const void *from, int64_t bytes);
void copy_out(saltpan_txn *txn, int range, void *to, int64_t bytes);

/* Commits and releases. False if the commit was refused, and the transaction should be run again. */
bool end(saltpan_txn *txn);

/* Joins ranks that meet through the pool. `attempt` tells this start of the job from earlier ones. */
team *join_through_pool(const char *job, const char *attempt, int rank, int size);

/* Joins the team of `saltpan run`. */
team *join_launched(const char *job);
/* For that team: enters a loop of steps; commits the open one and gives the next one's number, or -1;
 * and gives the open one's batch. */
void begin_steps(int count, int steps_per_save);
int next_step(void);
const char *step_batch(void);

#endif
