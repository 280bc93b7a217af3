//! Tells nodes that are down that the pool runs. One that is back with an old or a rebuilt directory
//! may otherwise never hear of it, and ask the operator to resume a second pool.

use saltpan_proto::NodeId;
use saltpan_proto::directory::NodeState;
use saltpan_runtime::Service;

use crate::replica::context::Context;
use crate::replica::state_machine::StateMachine;
use crate::wire::Call;

const ROUND_TICKS: u64 = 6;
const NODES_PER_ROUND: usize = 32;

/// The node with which the next round starts.
#[derive(Default)]
pub(super) struct Announcer(NodeId);

impl Announcer {
    pub fn tick(&mut self, cx: &Context, state: &StateMachine) {
        if !cx.ticks.is_multiple_of(ROUND_TICKS) {
            return;
        }
        let members = state.directory.membership().members.range(self.0..);
        let mut down = members
            .filter(|(_, member)| member.state == NodeState::Down && !member.address.is_empty());
        for (_, member) in down.by_ref().take(NODES_PER_ROUND) {
            let request = cx.shared.request(Call::Announce);
            cx.shared.network.send(&member.address, Service::Directory, request);
        }
        self.0 = down.next().map(|(&node, _)| node).unwrap_or_default();
    }
}
