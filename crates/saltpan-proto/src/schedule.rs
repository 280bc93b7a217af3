//! Snapshots that the pool takes and deletes by itself.

use serde::{Deserialize, Serialize};

use crate::{Error, MAX_NAME_BYTES, Result, Version, check_name, check_not_staged};

/// The most snapshots that one schedule keeps.
pub const MAX_KEPT: u32 = 1000;
/// A scheduled snapshot's name is its prefix and at most this much more.
pub const MAX_SUFFIX_BYTES: usize = 32;
/// The reason for a failure is cut to this many characters.
pub const MAX_FAILURE_CHARS: usize = 256;
/// Leaders' clocks may differ by this much without making a snapshot due early.
const CLOCK_SLACK_S: u64 = 60;

/// A schedule's user and prefix. A user has one schedule for each prefix.
pub type ScheduleKey = (u32, String);

/// How often a schedule takes a snapshot, and how many it keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// The time from one snapshot to the next.
    pub every_s: u32,
    /// Once it has more snapshots than this, it deletes the oldest.
    pub keep: u32,
}

/// A change to the schedule of one prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants explain their fields")]
pub enum ScheduleChange {
    /// Starts the user's schedule, or gives it new terms and the user's present groups. A snapshot is
    /// then due at once.
    Set(Retention),
    /// Ends this user's schedule. Its snapshots stay. For that user, and for operators.
    Cancel { owner: u32 },
    /// Takes the snapshot that is due, unless the schedule has moved on from this `turn`.
    Take { turn: Version, name: String, now_s: u64 },
    /// Likewise deletes its [surplus](ScheduleInfo::surplus) one.
    Trim { turn: Version, name: String },
}

impl ScheduleChange {
    /// Turns down a change that no directory would make.
    pub fn check(&self, prefix: &str) -> Result<()> {
        const MAX_PREFIX_BYTES: usize = MAX_NAME_BYTES - MAX_SUFFIX_BYTES;
        if !prefix.is_empty() {
            check_name(prefix).and(check_not_staged(&format!("{prefix}/")))?;
        }
        let problem = match self {
            _ if prefix.len() > MAX_PREFIX_BYTES => {
                format!("a name that has a schedule has at most {MAX_PREFIX_BYTES} bytes")
            }
            Self::Set(Retention { every_s: 0, .. }) => "snapshots are at least 1 s apart".into(),
            Self::Set(it) if !(1..=MAX_KEPT).contains(&it.keep) => {
                format!("a schedule keeps 1 to {MAX_KEPT} snapshots")
            }
            Self::Take { name, .. } | Self::Trim { name, .. }
                if name.strip_prefix(prefix).is_none_or(|it| it.len() > MAX_SUFFIX_BYTES) =>
            {
                "a scheduled snapshot is named after its prefix".into()
            }
            _ => return Ok(()),
        };
        Err(Error::bad_value(problem))
    }
}

/// A schedule, as users see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleInfo {
    /// The array or group that it takes snapshots of. Empty for the whole pool.
    pub prefix: String,
    /// Who made it. Its snapshots are that user's.
    pub owner: u32,
    /// Its terms.
    pub retention: Retention,
    /// The version of the last change to it.
    pub turn: Version,
    /// When the next snapshot is due, in seconds since 1970. 0 for at once.
    pub next_s: u64,
    /// How many of the snapshots that it has taken still exist.
    pub kept: u32,
    /// The newest of them.
    pub newest: Option<String>,
    /// The oldest, if there are too many and one has been taken under its present terms. The last that
    /// still has bytes which the newest has lost is neither counted nor deleted.
    pub surplus: Option<String>,
    /// Why its last attempt failed, if it did.
    pub failure: Option<Failure>,
}

/// Why a schedule is not getting on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// The date of the first attempt that failed, in seconds since 1970.
    pub since_s: u64,
    /// The error of the last.
    pub why: String,
}

impl ScheduleInfo {
    /// Its user and prefix.
    pub fn key(&self) -> ScheduleKey {
        (self.owner, self.prefix.clone())
    }

    /// Whether it has a snapshot to take or to delete. One that a wrong clock has put far into the
    /// future is due too.
    pub fn is_due(&self, now_s: u64) -> bool {
        let left_s = self.next_s.saturating_sub(now_s);
        self.surplus.is_some()
            || left_s == 0
            || left_s > u64::from(self.retention.every_s) + CLOCK_SLACK_S
    }
}

/// Such as `ocean@2031-01-05T143000Z`.
pub fn snapshot_name(prefix: &str, unix_s: u64) -> String {
    let time = i64::try_from(unix_s).ok().and_then(|it| jiff::Timestamp::from_second(it).ok());
    format!("{prefix}@{}", time.unwrap_or_default().strftime("%FT%H%M%SZ"))
}
