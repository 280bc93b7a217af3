//! What is in doubt after an operator has forced the directory to go on: the commits that it may lack,
//! and the changes that a rebuild found logged, with no record of whether they were committed.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{Reason, Result, TxnId};

/// The times that the directory went on by an operator's word, and could not prove that it had every
/// confirmed commit, or was later shown to lack one. No node knows what is missing then, so each user is
/// stopped until they accept that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForcedRecoveries {
    /// For each, oldest first, the date of the last change that the directory had. 0 if it is not known.
    pub last_changes_unix_s: Vec<u64>,
    /// How many of them each user has accepted.
    pub accepted: BTreeMap<u32, usize>,
}

impl ForcedRecoveries {
    /// What this user has yet to accept, in words.
    pub fn awaiting(&self, uid: u32) -> Option<String> {
        let accepted = self.accepted.get(&uid).copied().unwrap_or(0);
        let (&first_unix_s, later) = self.last_changes_unix_s.get(accepted..)?.split_first()?;
        let date = i64::try_from(first_unix_s).ok().and_then(|it| Timestamp::from_second(it).ok());
        let after = date.filter(|_| first_unix_s > 0).map(|date| format!(" made after {date}"));
        let times =
            if later.is_empty() { String::new() } else { format!(" {} times", later.len() + 1) };
        Some(format!(
            "the pool has restarted{times} from disks that may be old, so commits{} may be missing, \
             and reads would give the values from before them",
            after.unwrap_or_default()
        ))
    }

    /// Fails with [`Reason::InDoubt`] unless this user has accepted them all.
    pub fn check(&self, uid: u32) -> Result<()> {
        self.awaiting(uid).map_or(Ok(()), |what| {
            let remedy = "run `saltpan doubts accept`, and then check your last results";
            Err(Reason::InDoubt.error(format!("{what}; {remedy}")))
        })
    }
}

/// Transactions that changed the same names, and so are kept or undone together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// The number by which it is settled.
    pub id: u64,
    /// The user who may settle it, besides operators. None if it concerns several users, or a quota.
    pub owner: Option<u32>,
    /// The arrays and groups that cannot be used meanwhile, with all that is under them.
    pub names: Vec<String>,
    /// What else the transactions did, such as deleting a snapshot, in words.
    pub others: Vec<String>,
    /// The transactions, in the order in which they were logged.
    pub transactions: Vec<TxnId>,
    /// The snapshot of what undoing brings back. None if those names were free.
    pub before: Option<String>,
    /// The snapshot of what keeping shows. None if those names are free now.
    pub after: Option<String>,
}
