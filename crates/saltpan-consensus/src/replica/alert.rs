//! While two voters lag, a commit is on three disks alone, and two of those going back in time could
//! hide it. The other nodes are then told to save the news at once, not at their leisure.

use saltpan_proto::directory::NodeState;
use saltpan_runtime::Service;

use super::Replica;
use crate::VOTERS;
use crate::seats::raft_id;
use crate::wire::Call;

/// One that answers the census is enough.
const MOST_ALERTED: usize = 16;

impl Replica {
    /// Does so if two voters lack the entry `index`, at most once a tick. Nothing waits for it.
    pub(super) fn alert_witnesses(&mut self, index: u64) {
        let Some(leadership) = &mut self.leadership else { return };
        let (raft, seats) = (&self.raft.raft, &self.seats);
        let lags = |node| raft.prs().get(raft_id(node)).is_none_or(|peer| peer.matched < index);
        let committed = raft.raft_log.committed;
        if seats.voters.iter().filter(|&&node| lags(node)).count() < VOTERS / 2
            || leadership
                .alerted
                .is_some_and(|(tick, told)| tick == self.ticks || told == committed)
        {
            return;
        }
        leadership.alerted = Some((self.ticks, committed));
        let members = self.directory.membership().members.iter();
        let witnesses =
            members.filter(|&(&node, member)| member.state == NodeState::Up && !seats.votes(node));
        for (_, member) in witnesses.take(MOST_ALERTED) {
            let alert = self.shared.request(Call::Witness);
            self.shared.network.send(&member.address, Service::Directory, alert);
        }
    }
}
