//! Transactions, batches and renames are judged alike when they take effect.

use saltpan_proto::directory::*;
use saltpan_proto::*;

use crate::pool::*;

impl Pool {
    pub fn replace(&mut self, uid: u32, from: &str, to: &str) -> Result<ArrayId> {
        let names = vec![(from.into(), to.into())];
        self.edit(uid, Edit::Rename { names, replace: true, inherit: false })
    }
}

/// Publishes a write of "result" that also holds "source", after this has happened.
fn publish_after(stages_itself: bool, meanwhile: impl Fn(&mut Pool)) -> Result<Applied> {
    let mut pool = Pool::new(3);
    let [source, result, _] = ["source", "result", "other"].map(|it| pool.create(spec(it, &[8])));
    let (batch, ranges) = (pool.open_batch(0), [update(source, 0..8), update(result, 0..8)]);
    let txn = if stages_itself { pool.lock(1, &ranges) } else { pool.lock_part(batch, 1, &ranges) };
    let batch = if stages_itself { txn } else { batch };
    let extent = pool.extent(txn, 8, 1, &[0, 1, 2]);
    pool.must(stage_command(batch, pool.record(txn, result, 0, &extent)));
    meanwhile(&mut pool);
    pool.apply(Command::Publish { txn: batch })
}

#[test]
fn staged_writes_depend_on_the_arrays_that_were_only_locked() {
    let replace = |pool: &mut Pool| _ = pool.replace(1, "other", "source").unwrap();
    let close =
        Edit::SetAccess { name: "source".into(), owner: None, group: None, mode: Some(0o400) };
    for stages_itself in [false, true] {
        assert!(matches!(publish_after(stages_itself, |_| {}), Ok(Applied::Committed(_))));
        assert!(matches!(
            publish_after(stages_itself, replace),
            Err(Error { kind: ErrorKind::Refused, reason: None, .. })
        ));
        let closed = publish_after(stages_itself, |pool| _ = pool.edit(1, close.clone()).unwrap());
        assert!(
            matches!(closed, Err(Error { kind: ErrorKind::PermissionDenied, .. })),
            "{closed:?}"
        );
    }
}

#[test]
fn edits_alone_depend_on_a_length_as_writes_do() {
    for (in_batch, grows) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut pool = Pool::new(3);
        let (array, batch) = (pool.create(spec("a", &[8])), pool.open_batch(0));
        let ranges = [update(array, 0..8)];
        let txn = if in_batch { pool.lock_part(batch, 1, &ranges) } else { pool.lock(1, &ranges) };
        let lengths = vec![SeenLength { array, rows: 8, is_exceeded: false }];
        let (writes, series, incarnations) = Default::default();
        let commit = Commit { txn, user: user(1), writes, series, incarnations, lengths };
        let edit =
            Edit::SetAttrs { name: "a".into(), attrs: r#"{"rows":8}"#.into(), replacing: None };
        let revised = Box::new(Revised { revision: Revision::of([edit]), fresh_id: ArrayId(999) });
        let end = if in_batch {
            pool.must(stage_command(batch, commit));
            Command::PublishRevised { txn: batch, revised }
        } else {
            Command::CommitRevised { commit, revised }
        };
        if grows {
            let append = pool.append_record(array, 1);
            pool.must(Command::Commit(append));
        }
        assert_eq!(pool.apply(end).is_err(), grows);
    }
}

#[test]
fn a_hidden_array_gets_no_name_while_some_of_it_is_lost() {
    let mut pool = Pool::new(6);
    pool.create_group(".staging/s");
    let [old, new] = ["run/v", ".staging/s/run/v"].map(|it| pool.create(spec(it, &[16])));
    pool.write(old, 0..16);
    pool.write_on(new, 0..8, 1, &[3, 4, 5]);
    pool.write(new, 8..16);
    let publish = |pool: &Pool| pool.clone().replace(1, ".staging/s/run", "run");
    (3..5).for_each(|node| pool.expire(node));
    assert!(publish(&pool).is_ok());
    pool.expire(5);
    assert!(
        matches!(publish(&pool), Err(Error { kind: ErrorKind::Refused, message: why, .. }) if why.contains("\"run/v\""))
    );

    let mut returning = pool.clone();
    returning.must(returning.join_command(5));
    assert!(matches!(
        publish(&returning),
        Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })
    ));

    pool.write(new, 0..8);
    assert!(publish(&pool).is_ok());
}

#[test]
fn a_visible_array_that_is_lost_may_still_be_moved_aside() {
    let mut pool = Pool::new(6);
    let array = pool.create(spec("a", &[8]));
    pool.write_on(array, 0..8, 1, &[3, 4, 5]);
    (3..6).for_each(|node| pool.expire(node));
    assert!(pool.replace(1, "a", "damaged").is_ok());
}

fn ask(pool: &mut Pool, batch: TxnId, range: Declared) -> TxnId {
    let txn = pool.txn(1);
    let (owner, ranges) = (LockOwner { pid: 9, thread: txn.sequence }, vec![range]);
    let (user, batch) = (user(1), Some(batch));
    let asked =
        LockRequest { txn, user, owner, ranges, batch, may_wait: false, despite_drain: false };
    let _ = pool.apply(Command::Lock(asked));
    txn
}

fn is_deadlocked(pool: &Pool, txn: TxnId) -> bool {
    matches!(
        pool.directory.query(&Query::Granted { txn }),
        Err(Error { kind: ErrorKind::Deadlock, .. })
    )
}

#[test]
fn batches_deadlock_on_parts_that_are_still_open() {
    let mut pool = Pool::new(3);
    let (array, one, other) =
        (pool.create(spec("a", &[2])), pool.open_batch(0), pool.open_batch(0));
    ask(&mut pool, one, update(array, 0..1));
    ask(&mut pool, other, update(array, 1..2));
    let asked = [(one, 0..1), (one, 1..2), (other, 1..2), (other, 0..1)];
    let asked = asked.map(|(batch, bytes)| ask(&mut pool, batch, update(array, bytes)));
    assert_eq!(asked.map(|it| is_deadlocked(&pool, it)), [false, false, false, true]);
}

#[test]
fn a_grant_to_a_part_may_close_the_cycle() {
    let mut pool = Pool::new(3);
    let (array, one, other) =
        (pool.create(spec("a", &[2])), pool.open_batch(0), pool.open_batch(0));
    let stranger = pool.lock(2, &[update(array, 0..1)]);
    ask(&mut pool, other, update(array, 1..2));
    let first = ask(&mut pool, one, update(array, 0..1));
    let between = pool.lock(2, &[update(array, 0..1)]);
    let waiting = [(one, 1..2), (other, 0..1)].map(|it| ask(&mut pool, it.0, update(array, it.1)));
    assert!(!waiting.iter().any(|&it| is_deadlocked(&pool, it)));
    pool.close(stranger);
    assert!(pool.holds(first) && !is_deadlocked(&pool, between));
    assert_eq!(waiting.map(|it| is_deadlocked(&pool, it)), [false, true]);
}
