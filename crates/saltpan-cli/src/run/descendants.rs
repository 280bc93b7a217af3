//! Finds all that the ranks of an attempt have started, whatever group, session or parent it has now.
//!
//! They carry a random number as their soft limit on file locks. Linux has ignored that limit since 2.4,
//! but it outlives `fork`, `exec`, `setsid` and an empty environment, and `sbatch` does not pass it on.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::{fmt, io};

use rustix::process::{self, Pid, Resource, Rlimit, Signal};
use saltpan_proto::lineage::ATTEMPT_NUMBERS as NUMBERS;

/// What the processes of one attempt on one node have in common.
#[derive(Clone, Copy)]
pub struct Lineage(u64);

impl FromStr for Lineage {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().ok().filter(|it| NUMBERS.contains(it)).map(Self).ok_or("no launcher gave that")
    }
}

impl fmt::Display for Lineage {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(to)
    }
}

impl Lineage {
    /// `None` if the site has set a hard limit. Then only the ranks' process group is known.
    pub fn choose() -> Option<Self> {
        let has_room =
            process::getrlimit(Resource::Locks).maximum.is_none_or(|it| it >= NUMBERS.end);
        has_room.then(|| Self(rand::random_range(NUMBERS)))
    }

    /// Makes this process, and all that it starts, a member.
    pub fn join(self) -> io::Result<()> {
        let limit = Rlimit { current: Some(self.0), ..process::getrlimit(Resource::Locks) };
        Ok(process::setrlimit(Resource::Locks, limit)?)
    }

    /// Makes it a member of none.
    pub fn leave() -> io::Result<()> {
        let maximum = process::getrlimit(Resource::Locks).maximum;
        Ok(process::setrlimit(Resource::Locks, Rlimit { current: maximum, maximum })?)
    }

    /// A process that has been killed starts no other, so this ends once it finds no new one.
    pub fn kill(self) {
        let mut killed = BTreeSet::new();
        loop {
            let known = killed.len();
            let all = std::fs::read_dir("/proc").into_iter().flatten().flatten();
            let all = all.filter_map(|it| it.file_name().to_str()?.parse().ok());
            for pid in all.filter(|&it| self.has(it) && killed.insert(it)).filter_map(Pid::from_raw)
            {
                let _ = process::kill_process(pid, Signal::KILL);
            }
            if killed.len() == known {
                return;
            }
        }
    }

    fn has(self, pid: i32) -> bool {
        let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: the call sets nothing, and fills only the value.
        let result =
            unsafe { libc::prlimit(pid, libc::RLIMIT_LOCKS, std::ptr::null(), &mut limit) };
        result == 0 && limit.rlim_cur == self.0
    }
}
