//! When to stop expecting the nodes of `commands/holds.rs` back.

use std::time::Duration;

use saltpan_proto::directory::{Maintenance, NodeState};

use super::leases::{Leases, PROPOSE_AGAIN};
use crate::Directory;

const AGE_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Holds {
    /// Up to when the holds have been counted down.
    aged_until: Duration,
    /// How many nodes were awaited at the last poll, and since when.
    awaited: (usize, Duration),
    /// Before when no end of a wait is proposed again.
    quiet_until: Duration,
}

impl Holds {
    pub fn poll(
        &mut self,
        now: Duration,
        directory: &Directory,
        leases: &Leases,
    ) -> impl Iterator<Item = Maintenance> {
        self.ageing(now, directory).into_iter().chain(self.end_of_wait(now, directory, leases))
    }

    fn ageing(&mut self, now: Duration, directory: &Directory) -> Option<Maintenance> {
        if directory.nodes.held_for_s.is_empty() {
            self.aged_until = now;
        }
        (now >= self.aged_until + AGE_EVERY).then(|| {
            self.aged_until += AGE_EVERY;
            Maintenance::AgeHolds { elapsed_s: AGE_EVERY.as_secs() as u32 }
        })
    }

    /// A pool goes on starting for as long as nodes keep arriving. One that has kept its lease never left.
    fn end_of_wait(
        &mut self,
        now: Duration,
        directory: &Directory,
        leases: &Leases,
    ) -> Option<Maintenance> {
        let awaited = &directory.membership().awaited;
        if awaited.len() != self.awaited.0 {
            self.awaited = (awaited.len(), now);
        }
        if awaited.is_empty() || now < self.quiet_until {
            return None;
        }
        let is_over = self.wait_left(now, leases).is_zero();
        let is_here = |node| {
            leases.report(node).is_some()
                && directory.nodes.state(node).is_some_and(NodeState::serves)
        };
        let nodes = Vec::from_iter(awaited.iter().copied().filter(|&it| is_over || is_here(it)));
        nodes.first()?;
        self.quiet_until = now + PROPOSE_AGAIN;
        Some(Maintenance::StopAwaiting { nodes })
    }

    /// How much longer a starting pool waits, unless another node arrives.
    pub fn wait_left(&self, now: Duration, leases: &Leases) -> Duration {
        leases.repair_grace().saturating_sub(now.saturating_sub(self.awaited.1))
    }
}
