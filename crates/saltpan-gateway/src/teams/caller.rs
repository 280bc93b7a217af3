//! The process at the other end of a connection, and its ancestors, which tell which jobs it is of.

use std::sync::OnceLock;

use saltpan_proto::lineage::{MOST_GENERATIONS, attempt_number, lineage};

/// Names a process. `hidepid` keeps its ancestors from the node, and a pid namespace from the process
/// itself, so both are asked.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kin {
    Pid(u32),
    Told(u64),
    /// All that a launcher's ranks have started on this node, even what has lost its parent.
    Attempt(u64),
}

/// The process at the other end of a connection.
pub(crate) struct Caller {
    pub pid: u32,
    /// A false one only changes what its own user is refused.
    told_lineage: OnceLock<Box<[u64]>>,
}

impl Caller {
    pub fn new(pid: u32) -> Self {
        Self { pid, told_lineage: OnceLock::new() }
    }

    pub fn hear_lineage(&self, told: &[u64]) {
        self.told_lineage.get_or_init(|| told[..told.len().min(MOST_GENERATIONS)].into());
    }

    fn told(&self) -> impl Iterator<Item = Kin> {
        self.told_lineage.get().into_iter().flatten().map(|&it| Kin::Told(it))
    }

    pub(super) fn own_names(&self) -> impl Iterator<Item = Kin> {
        self.told().take(1).chain([Kin::Pid(self.pid)]).chain(self.attempt())
    }

    fn attempt(&self) -> Option<Kin> {
        let limits = std::fs::read_to_string(format!("/proc/{}/limits", self.pid)).ok()?;
        attempt_number(&limits).map(Kin::Attempt)
    }

    pub(super) fn lineage(&self) -> Vec<Kin> {
        let seen = lineage(&self.pid.to_string(), |path| std::fs::read(path).ok());
        seen.iter().map(|it| Kin::Pid(it.pid)).chain(self.told()).chain(self.attempt()).collect()
    }
}
