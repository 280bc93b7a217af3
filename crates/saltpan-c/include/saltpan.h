/* libsaltpan: arrays far larger than memory, shared between nodes, behind plain pointers.
 *
 *     saltpan_range ranges[] = {saltpan_read(u, lo - 1, hi + 1), saltpan_write(v, lo, hi)};
 *     saltpan_begin(pool, ranges, 2, NULL, &txn);
 *     saltpan_view(txn, 0, &in, NULL);
 *     saltpan_view(txn, 1, &out, NULL);
 *     ... ordinary loops over in and out ...
 *     saltpan_end(txn);
 *
 * Every call that can fail returns a saltpan_status, and saltpan_last_error() then says what
 * happened and what to do. A failed call leaves its outputs alone. Any output pointer that does
 * not receive a handle may be NULL. Handles may be shared between threads, but not across fork.
 * Arrays are in C order, and a "row" is one step along axis 0.
 *
 * A forked child can read its parent's views as they were at the fork, and a store to one raises
 * SIGSEGV. A program may close all its descriptors: its views and open transactions go on working.
 * The API reference has the environment variables, and the rules for spilling and memory calls.
 */
#ifndef SALTPAN_H
#define SALTPAN_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* ---- Errors ---- */

typedef enum {
    SALTPAN_OK = 0,
    SALTPAN_RANGE_LOST = 1,      /* No copy of some declared bytes can be reached. */
    SALTPAN_UNAVAILABLE = 2,     /* Not now (no quorum, timeout). Nothing changed: try again. */
    SALTPAN_REFUSED = 3,         /* The commit did not happen and never will: run it again. */
    SALTPAN_NO_SPACE = 4,        /* Refused, for want of flash or quota. */
    SALTPAN_OUTCOME_UNKNOWN = 5, /* Contact was lost mid-commit: ask saltpan_outcome. */
    SALTPAN_NOT_FOUND = 6,
    SALTPAN_ALREADY_EXISTS = 7,
    SALTPAN_PERMISSION_DENIED = 8,
    SALTPAN_DEADLOCK = 9,  /* Declare all the ranges in one transaction instead. */
    SALTPAN_BAD_INDEX = 10, /* An index lies outside the array. */
    SALTPAN_BAD_VALUE = 11, /* Any other bad argument. */
    SALTPAN_TEAM_BROKEN = 12,   /* A rank or its node is gone, or the ranks disagree: exit. */
    SALTPAN_NOT_REPEATABLE = 13, /* A restart of the job would not repeat this call safely. */
    SALTPAN_IN_DOUBT = 14        /* After a forced recovery: see `saltpan doubts`. Nothing changed. */
} saltpan_status;

/* One line about this thread's last failure. Valid until its next failure. */
const char *saltpan_last_error(void);

/* ---- The pool ---- */

typedef struct saltpan_pool saltpan_pool;

/* Connects to the node that this program is attached to: $SALTPAN_SOCKET, else the stand-in pool
 * $SALTPAN_POOL, else this machine's node. */
saltpan_status saltpan_connect(saltpan_pool **pool);

/* Connects to a stand-in node of the pool in `dir`. A negative `node` takes any that answers. */
saltpan_status saltpan_connect_to(const char *dir, int node, saltpan_pool **pool);

/* Frees the handle. Transactions that are still open carry on. NULL is allowed. */
void saltpan_disconnect(saltpan_pool *pool);

/* ---- Arrays ---- */

typedef struct saltpan_array saltpan_array;

#define SALTPAN_MAX_AXES 32

/* A flag of saltpan_create: keep one copy, for data that can be recomputed. Its loss is loud. */
/* Off by default: one node's loss loses the array. It writes a quarter less to flash, and does not
 * sync; the gain in time was not measured by itself. No journal entry covers it; see the layouts in
 * docs/design.md. */
#define SALTPAN_SCRATCH 1u
/* A flag of saltpan_create: if the array exists with this dtype, row shape and number of copies,
 * open it. Lets every rank of a job make the same call. */
/* Off by default, since it opens a like array whoever owns it. It saves a job a barrier; the gain
 * was not measured. See journal/security-loose-ends.md. */
#define SALTPAN_EXIST_OK 2u

/* Makes an array of zeros. `dtype` is NumPy's code for a number: "f4", "f8", "i1" to "i8",
 * "u1" to "u8", "c8" or "c16". Axis 0 may be empty, and grows by appends. Groups above it that
 * are missing are made too. Its mode is 0666 less the umask, as for a file, but no more open than
 * its group. In a group that others may write, it gets that group's permissions. */
saltpan_status saltpan_create(saltpan_pool *pool, const char *name, const char *dtype, int axes,
                              const int64_t *shape, unsigned flags, saltpan_array **array);

/* Likewise, but every element reads as `*fill_value`, one element of `dtype`, until it is written.
 * NULL stands for zeros. The view of a write-only or appended range starts as that value too. */
saltpan_status saltpan_create_filled(saltpan_pool *pool, const char *name, const char *dtype,
                                     int axes, const int64_t *shape, const void *fill_value,
                                     unsigned flags, saltpan_array **array);

saltpan_status saltpan_open(saltpan_pool *pool, const char *name, saltpan_array **array);

/* Frees the handle; the array stays. NULL is allowed. */
void saltpan_close(saltpan_array *array);

/* The shape when the handle was made; `shape` needs room for every axis. After appends, open the
 * array again, or ask saltpan_view_shape. */
saltpan_status saltpan_shape(const saltpan_array *array, int *axes, int64_t *shape);

/* NumPy's description of an element, such as "<f4". Valid until the handle is closed. */
const char *saltpan_dtype(const saltpan_array *array);

/* ---- Groups, names and attributes ----
 *
 * Names form a tree: "ocean/temp" is the array "temp" in the group "ocean". A group and all that is
 * in it are a dataset. Adding, deleting or moving a child takes the write bit of its group. */

/* Makes an empty group, and those above it that are missing. With SALTPAN_EXIST_OK, one that is
 * there already stays as it is. */
saltpan_status saltpan_create_group(saltpan_pool *pool, const char *name, unsigned flags);

/* Deletes an array, or a group that is empty. Open readers keep their version. */
saltpan_status saltpan_delete(saltpan_pool *pool, const char *name);

/* Likewise for a group with all that is in it, at once. */
saltpan_status saltpan_delete_tree(saltpan_pool *pool, const char *name);

/* Gives an array, or a group with all that is in it, a name that is free. Handles keep working. */
saltpan_status saltpan_move(saltpan_pool *pool, const char *from, const char *to);

/* Sets the Unix mode of an array or a group, such as 0660. In a group of mode 01777, as in /tmp,
 * all may make children and remove their own. */
saltpan_status saltpan_chmod(saltpan_pool *pool, const char *name, unsigned mode);

/* Sets the owner, which only an operator may do, and the Unix group. -1 leaves either as it is. */
saltpan_status saltpan_chown(saltpan_pool *pool, const char *name, int64_t owner, int64_t group);

/* Names every axis of an array, for xarray and for export. */
saltpan_status saltpan_set_dims(saltpan_pool *pool, const char *name, int axes,
                                const char *const *dims);

/* Sets one attribute of an array or a group to a JSON value, such as "1.5" or "[0, 40]". NULL
 * deletes it. A group's attributes are its dataset's global ones. */
saltpan_status saltpan_set_attr(saltpan_pool *pool, const char *name, const char *key,
                                const char *json);

/* Likewise to a string, which needs no quotes or escapes. */
saltpan_status saltpan_set_attr_text(saltpan_pool *pool, const char *name, const char *key,
                                     const char *text);

/* Gives an attribute as JSON, with a zero at its end, and its length without that. If `room_bytes`
 * is 0 it gives only the length. Too little room is SALTPAN_BAD_VALUE. Numbers that JSON lacks are
 * spelled NaN, Infinity and -Infinity, which saltpan_set_attr takes too. A float32 has the digits
 * of its exact value. A NumPy value that is no number, row of numbers or string, such as a date or
 * a matrix, is an object with the key "$numpy". */
saltpan_status saltpan_get_attr(saltpan_pool *pool, const char *name, const char *key, char *json,
                                size_t room_bytes, size_t *length);

/* ---- Ranges ---- */

/* How many leading axes a range can narrow. */
#define SALTPAN_INDEXED_AXES 8
/* As a `stop`: to the end of the axis, however long it is at the transaction's version. */
#define SALTPAN_END INT64_MAX

typedef enum {
    SALTPAN_READ = 0,   /* A snapshot. Never waits for a writer, and never holds one up. */
    SALTPAN_WRITE = 1,  /* Held exclusively. The old bytes are never fetched. */
    SALTPAN_UPDATE = 2, /* Held exclusively. Read and write. */
    SALTPAN_APPEND = 3  /* New rows, placed by the commit. Never waits for a lock. */
} saltpan_intent;

/* NumPy's start:stop:step. Negative numbers count from the end, and the slice is clipped to the
 * axis. The step is positive; a slice that is all zeros stands for the whole axis. Those of
 * a range's later axes start as zeros, so set all three of their fields. */
typedef struct {
    int64_t start, stop, step;
} saltpan_slice;

/* Some bytes of an array, and what they are wanted for. Make one with the four functions below,
 * then narrow further axes or give hints by setting its fields. */
typedef struct {
    const saltpan_array *array;
    int32_t intent; /* A saltpan_intent. */
    int32_t sweeps; /* Hint: how many passes the program will make. 0 means 1. */
    int32_t random; /* Hint: nonzero if access has no order, so that nothing is fetched ahead. */
    int64_t rows;   /* For an append: how many. Its index may leave nothing out. */
    saltpan_slice index[SALTPAN_INDEXED_AXES];
} saltpan_range;

/* Rows start to stop - 1. */
saltpan_range saltpan_read(const saltpan_array *array, int64_t start, int64_t stop);
saltpan_range saltpan_write(const saltpan_array *array, int64_t start, int64_t stop);
saltpan_range saltpan_update(const saltpan_array *array, int64_t start, int64_t stop);
saltpan_range saltpan_append(const saltpan_array *array, int64_t rows);

/* Waits, without polling, for a commit later than version `since` to touch the range, and gives a
 * version that has it. After `timeout_s` it fails with SALTPAN_UNAVAILABLE; a negative one waits
 * for ever. It fails with SALTPAN_NOT_FOUND if `since` is so old that the pool cannot tell. */
saltpan_status saltpan_wait_for_change(saltpan_pool *pool, const saltpan_range *range,
                                       uint64_t since, double timeout_s, uint64_t *version);

/* Which nodes hold a range, so that a job can run beside its data. Gives the numbers of up to `most`
 * nodes, the one that holds the most first, and about how many of the range's bytes each holds. */
saltpan_status saltpan_locate(saltpan_pool *pool, const saltpan_range *range, int most,
                              int64_t *nodes, int64_t *bytes, int *count);

/* ---- Transactions ---- */

typedef struct saltpan_txn saltpan_txn;

typedef struct {
    double timeout_s; /* How long to wait for locks. Negative: for ever. */
    uint64_t version; /* Read at this version, which something must still hold. 0: the newest. */
} saltpan_options;

/* Begins one atomic transaction over `count` ranges, all seen at one version. NULL options wait
 * for ever, and see every commit that has returned. */
saltpan_status saltpan_begin(saltpan_pool *pool, const saltpan_range *ranges, int count,
                             const saltpan_options *options, saltpan_txn **txn);

/* A flat view of the range numbered `range`: exactly its elements, packed in C order, whatever its
 * size. The view of a write or an append starts as the fill value and replaces the whole range.
 * It is valid until the transaction is released, and writable until it commits.
 *
 * MPI may be given a view. So may a system call, under `saltpan exec`; otherwise pin or copy its
 * bytes first. If its bytes are lost, the program says so and dies of SIGBUS. */
saltpan_status saltpan_view(saltpan_txn *txn, int range, void **data, size_t *bytes);

/* The shape of a range at the transaction's version. Does not make a view. */
saltpan_status saltpan_view_shape(const saltpan_txn *txn, int range, int *axes, int64_t *shape);

/* Copy bytes out of and into a range, at an offset into its packed form. They need no view, and so
 * no userfaultfd. Bytes of a write range that are not copied to keep their old value. */
saltpan_status saltpan_copy_out(saltpan_txn *txn, int range, uint64_t offset, void *to,
                                size_t bytes);
saltpan_status saltpan_copy_in(saltpan_txn *txn, int range, uint64_t offset, const void *from,
                               size_t bytes);

typedef struct saltpan_span saltpan_span;

/* Keeps part of a range's view in memory, so that the kernel or a device can use it, until it is
 * unpinned. It counts against the node's memory. Unpin before the commit. */
saltpan_status saltpan_pin(saltpan_txn *txn, int range, uint64_t offset, size_t bytes,
                           saltpan_span **span);
void saltpan_unpin(saltpan_span *span);

/* The version that the transaction sees. */
uint64_t saltpan_version(const saltpan_txn *txn);

/* The transaction's id, for saltpan_outcome. Valid until the transaction is released. */
const char *saltpan_id(const saltpan_txn *txn);

/* Commits. On SALTPAN_OK the writes are saved, and in a pool of five or more nodes survive any two
 * losses. `appended_at` receives the first row of each append, in the order declared. Views stay readable. */
saltpan_status saltpan_commit(saltpan_txn *txn, uint64_t *version, int64_t *appended_at);

/* Frees the transaction and its views, aborting it if it has not committed. NULL is allowed. */
void saltpan_release(saltpan_txn *txn);

/* Commits, and then releases the transaction whether or not that worked. */
saltpan_status saltpan_end(saltpan_txn *txn);

/* Replaces a whole saltpan_write range, in a transaction of its own. For a small range this is the
 * fastest way, since its commit takes the lock. SALTPAN_BAD_INDEX unless `bytes` is the range's size. */
saltpan_status saltpan_assign(saltpan_pool *pool, const saltpan_range *range, const void *from,
                              size_t bytes);

/* ---- Batches: one commit for many processes ---- */

/* Room for any id, with its final zero. */
#define SALTPAN_ID_BYTES 64

/* Opens a batch, which is a transaction with no ranges of its own. Give its saltpan_id to the other
 * processes. saltpan_end or saltpan_commit publishes every part that has ended, all at one version,
 * and refuses those that are still open. saltpan_release, or the death of this process, aborts them
 * all. The `appended_at` of a part counts among the batch's rows; that of a batch is left alone. */
saltpan_status saltpan_begin_batch(saltpan_pool *pool, saltpan_txn **batch);

/* saltpan_begin, for a part of the batch with this id, in any process of the same user on any node.
 * Its commit only stages its writes: they are still locked, and not visible. Unless the batch is an
 * unsaved step's, they are safe from two node losses.
 * Read ranges are seen at the version at which the batch began. Update ranges have the
 * newest bytes, the batch's own included. A later part may overwrite an earlier one. The places of
 * appends count from the first row that the batch appends to that array.
 *
 * SALTPAN_NOT_FOUND if the batch has ended or never was. */
saltpan_status saltpan_begin_part(saltpan_pool *pool, const char *batch_id,
                                  const saltpan_range *ranges, int count,
                                  const saltpan_options *options, saltpan_txn **txn);

/* ---- Teams: the ranks of one job ----
 *
 * All ranks must make the same collective calls in the same order, each from one thread at a time. */

typedef struct saltpan_team saltpan_team;

/* Gives this process's team: from `saltpan run`, else from the environment of srun or mpiexec, else
 * a team of one. It lasts as long as the process, and every call gives the same. From then on,
 * making a group that exists, or an array that exists as asked, succeeds. */
saltpan_status saltpan_team_join(saltpan_pool *pool, saltpan_team **team);

/* This process's number, from 0, and the number of ranks. */
int saltpan_team_rank(const saltpan_team *team);
int saltpan_team_size(const saltpan_team *team);

/* Returns once every rank has called it. */
saltpan_status saltpan_barrier(saltpan_team *team);

/* Copies the `data` of rank `root` into that of every other. */
saltpan_status saltpan_broadcast(saltpan_team *team, void *data, size_t bytes, int root);

typedef enum { SALTPAN_SUM = 0, SALTPAN_PROD = 1, SALTPAN_MIN = 2, SALTPAN_MAX = 3 } saltpan_op;

/* Combines all ranks' `values` in place, element by element. `dtype` is "f4", "f8", "i4", "i8" or
 * "u8". The result has the same bits for the same number of ranks, wherever they run. */
saltpan_status saltpan_allreduce(saltpan_team *team, void *values, size_t count, const char *dtype,
                                 saltpan_op op);

/* Fills `all` with every rank's `own`, in order. Each gives the same number of `bytes`. */
saltpan_status saltpan_allgather(saltpan_team *team, const void *own, size_t bytes, void *all);

/* Says that the job may be carried on from a committed step. A restart runs the program from its
 * first line, so this promises that:
 *   - all that a step passes to later code is in arrays or in the state, and in no other variable;
 *   - the program enters the same loops each time;
 *   - nothing that matters follows saltpan_finish in a loop's body.
 * Call it before the first loop. It restarts nothing by itself. In a job that was started with
 * `saltpan run --restartable`, saltpan_steps is SALTPAN_NOT_REPEATABLE without it. */
saltpan_status saltpan_declare_restartable(saltpan_team *team);

/* Enters a loop of `count` steps, or of one. It begins at the first that the job has not committed:
 *
 *     saltpan_steps(team, 30);
 *     while (check(saltpan_next_step(team, &number)), number >= 0) {
 *         saltpan_begin_part(pool, saltpan_step_id(team), ranges, 2, NULL, &txn);
 *         ...
 *         saltpan_end(txn);
 *     }
 *
 * A restart repeats all code outside the steps. So from now on a write that is no part of a step,
 * or a change to the catalog, is SALTPAN_NOT_REPEATABLE; so is this call, if there has been one. */
saltpan_status saltpan_steps(saltpan_team *team, int64_t count);
saltpan_status saltpan_once(saltpan_team *team);

/* Like saltpan_steps, but saves only some steps: with "10" every tenth, and with "60s" the first that
 * begins that long after the last save. The last is always saved, and so is one that a drain asks for.
 * The others stay in the nodes' memory, where only the job's later steps see them. A restart goes back
 * to the last saved step. */
saltpan_status saltpan_steps_saving(saltpan_team *team, int64_t count, const char *save_every);

/* 1 if the open step will be saved when it ends, and else 0. saltpan_finish saves it in any case. */
int saltpan_step_saves(const saltpan_team *team);

/* Commits the open step, if any, with all ranks' parts and states, and begins the next. `number`
 * counts from 0, and is -1 once the loop is over. A process that exits inside a step fails. */
saltpan_status saltpan_next_step(saltpan_team *team, int64_t *number);

/* The id of the open step's batch, for saltpan_begin_part. Valid until the next step. */
const char *saltpan_step_id(const saltpan_team *team);

/* Adds a line of UTF-8 to the job's log. It is committed with the open step, exactly once, and
 * `saltpan job NAME --log` prints it. */
saltpan_status saltpan_step_log(saltpan_team *team, const char *text);

/* Commits the open step, and ends its loop for good. One rank's call ends it for all. */
saltpan_status saltpan_finish(saltpan_team *team);

/* This rank's state, of up to 1 MiB in all, is committed with each step and restored on a restart.
 * If it has no such key, saltpan_get_state leaves `data` alone and sets `found` to 0. */
saltpan_status saltpan_set_state(saltpan_team *team, const char *key, const void *data,
                                 size_t bytes);
saltpan_status saltpan_get_state(saltpan_team *team, const char *key, void *data, size_t bytes,
                                 int *found);

/* Between these, changes need be no part of a step. They must do no harm if they are made twice.
 * After a restart, reads may see what later steps have changed; other such reads outside the steps,
 * of arrays, shapes or state, are SALTPAN_NOT_REPEATABLE. A file that is opened between them may stay
 * open across steps. `team` may be NULL, as in a process that has not joined one. */
void saltpan_begin_repeatable(saltpan_team *team);
void saltpan_end_repeatable(saltpan_team *team);

/* ---- Outcomes ---- */

/* The final word on a transaction or a batch, from any node: `committed` becomes 1 or 0.
 * While its batch is open, 1 says of a part that it is staged. It then shares the batch's outcome. */
saltpan_status saltpan_outcome(saltpan_pool *pool, const char *id, int *committed);

#ifdef __cplusplus
}
#endif

#endif
