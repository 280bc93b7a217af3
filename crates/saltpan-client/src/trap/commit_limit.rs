//! Limits that count a private writable mapping in full, however few pages it has.

use rustix::process::{Resource, getrlimit};

/// The name of such a limit that this process is under, if any.
pub fn commit_limit() -> Option<&'static str> {
    let mode = std::fs::read_to_string("/proc/sys/vm/overcommit_memory").unwrap_or_default();
    if mode.trim() == "2" {
        return Some("vm.overcommit_memory=2");
    }
    getrlimit(Resource::Data).current.map(|_| "`ulimit -d`")
}
