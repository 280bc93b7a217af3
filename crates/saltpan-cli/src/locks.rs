//! `saltpan locks` and `saltpan unlock`.

use anyhow::{Result, bail, ensure};
use saltpan_proto::{Outcome, TxnId};

use crate::accounts::user_name;
use crate::status::Report;
use crate::table;
use crate::target::Target;

pub fn list(target: &Target, prefix: &str) -> Result<()> {
    let folder = format!("{}/", prefix.trim_end_matches('/'));
    let pool = target.connect()?;
    let locks =
        pool.locks(|lock| prefix.is_empty() || format!("{}/", lock.array).starts_with(&folder))?;
    if locks.is_empty() {
        return Ok(());
    }
    let report = Report::new(pool.status()?, []);
    let rows = locks.into_iter().map(|lock| {
        let [job, command] = report.job_of(lock.txn.node, lock.pid);
        vec![
            lock.txn.to_string(),
            if lock.held { "holds" } else { "waits" }.into(),
            lock.array,
            format!("{:?}", lock.bytes),
            lock.txn.node.to_string(),
            user_name(lock.uid),
            lock.pid.to_string(),
            job,
            report.age_of(lock.txn),
            command,
        ]
    });
    let headings =
        ["ID", "STATE", "ARRAY", "BYTES", ">NODE", "USER", ">PID", "JOB", ">AGE", "COMMAND"];
    Ok(table::print(&headings, rows)?)
}

/// Asking for an open transaction's outcome refuses it, which frees its locks and fences its commit.
pub fn unlock(target: &Target, id: TxnId) -> Result<()> {
    let pool = target.connect()?;
    // A mistyped id must not refuse some other transaction, or one that has yet to begin.
    let Some(lock) = pool.locks(|lock| lock.txn == id)?.pop() else {
        bail!("transaction {id} holds no lock, and waits for none; see `saltpan locks`");
    };
    // A begin that is refused asks again under a new id.
    ensure!(
        lock.held,
        "transaction {id} only waits for its locks; to stop it, end process {} on node {}",
        lock.pid,
        lock.txn.node
    );
    match pool.outcome(id)? {
        Outcome::Refused => println!("transaction {id} is refused, and its locks are free"),
        Outcome::Committed => {
            println!("transaction {id} committed meanwhile, and its locks are free")
        }
    }
    Ok(())
}
