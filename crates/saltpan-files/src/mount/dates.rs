//! The dates of files. Programs tell versions apart by them, so no two versions of a file may share one.
//!
//! The pool dates only writes, and only to the second. So the microseconds come from the number of the last
//! change, on which all mounts agree. Where that would not be later than what this mount showed before, as
//! after a new attribute or a restore, the file is dated when it was first seen.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use saltpan_client::Version;

use super::file::File;
use super::names::Place;

/// Python gives a date as a double, which cannot tell nanoseconds apart.
const TICK: Duration = Duration::from_micros(1);

/// The newest version that was shown of a file.
struct Shown {
    version: Version,
    identity: u64,
    date: SystemTime,
    /// When it was last looked up. A copy of it may have a date a little after that.
    seen: SystemTime,
}

#[derive(Default)]
pub(super) struct Dates {
    shown: HashMap<Place, Shown>,
    hasher: RandomState,
}

impl Dates {
    pub(super) fn of(&mut self, place: &Place, file: &File) -> SystemTime {
        let (version, identity) = (file.version(), self.hasher.hash_one(&file.identity));
        let second = UNIX_EPOCH + Duration::from_secs(file.modified_s);
        let written = second + TICK * (file.last_change.0 % 1_000_000) as u32;
        let seen = SystemTime::now();
        let date = match self.shown.get(place) {
            Some(last) if last.identity == identity || last.version == version => last.date,
            // Its lookup was overtaken by a later one.
            Some(last) if last.version > version => return written.min(last.date - TICK),
            Some(last) if last.date.max(last.seen + Duration::from_secs(1)) >= second => {
                seen.max(last.date + TICK)
            }
            _ => written,
        };
        self.shown.insert(place.clone(), Shown { version, identity, date, seen });
        date
    }
}
