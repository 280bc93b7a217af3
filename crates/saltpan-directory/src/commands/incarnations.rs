//! A node's incarnations: joining, coming into service, and the end of its lease, which fences it.

use saltpan_proto::directory::{Applied, Member, NodeState, ProgramsOnly};
use saltpan_proto::planted::Bug;
use saltpan_proto::release::Release;
use saltpan_proto::{Error, Incarnation, NodeId, Result, TxnId};

use crate::Directory;
use crate::batches::{Batch, Phase};
use crate::nodes::{Contribution, NodeRecord};

const MAX_LABEL_BYTES: usize = 512;

impl Directory {
    /// `member` is the node as it will be, in an incarnation that starts at this version.
    pub(crate) fn join(
        &mut self,
        node: NodeId,
        after: Incarnation,
        member: Member,
        (directory_bytes, release): (u64, Release),
    ) -> Result<Applied> {
        self.check_release(&release)?;
        let last = self.nodes.last_incarnation(node);
        if after != last {
            let known = self.nodes.membership.members.get(&node);
            if known.is_some_and(|known| known.instance == member.instance) {
                return Ok(Applied::Joined(last));
            }
            return Err(Error::unavailable(format!(
                "node {node}'s last incarnation is {last}, not {after}; read the membership and join again"
            )));
        }
        if member.address.len().max(member.domain.len()) > MAX_LABEL_BYTES {
            let problem = format!("an address or domain has at most {MAX_LABEL_BYTES} bytes");
            return Err(Error::bad_value(problem));
        }
        let known = self.nodes.membership.members.get(&node);
        if known.is_some_and(|known| known.address != member.address) {
            return Err(Error::unavailable(format!(
                "node {node} has another address on record; run `saltpan move-node {node} {}`",
                member.address
            )));
        }
        if known.is_some_and(|known| known.instance != member.instance) {
            self.exit(node, last);
        } else {
            self.end_incarnation(node, last, &[]);
        }
        self.note_release(node, release);
        let incarnation = member.incarnation;
        self.outcomes.start_incarnation(node, incarnation);
        let had_no_seat = self.membership().members.get(&node).is_none_or(Member::is_programs_only);
        if had_no_seat && !member.is_programs_only() && self.series.all_held_bytes() > 0 {
            self.nodes.membership.note_latecomer(node);
        }
        let before = self.nodes.contribution(node);
        self.nodes.membership.members.insert(node, member);
        let record = self.nodes.records.entry(node).or_default();
        (record.leased, record.directory_bytes) = (true, directory_bytes);
        record.readers = (0, None);
        self.follow_member(node, before);
        Ok(Applied::Joined(incarnation))
    }

    pub(crate) fn rejoin(
        &mut self,
        node: NodeId,
        after: Incarnation,
        instance: u64,
    ) -> Result<Applied> {
        let known = self.nodes.membership.members.get(&node).filter(|it| it.instance == instance);
        let Some((known, record)) = known.zip(self.nodes.records.get(&node)) else {
            return Err(Error::unavailable(format!(
                "another process has joined as node {node}; read the membership and join again"
            )));
        };
        let state =
            if known.state == NodeState::Drained { known.state } else { NodeState::Joining };
        let member = Member { incarnation: Incarnation(self.version.0), state, ..known.clone() };
        self.join(node, after, member, (record.directory_bytes, record.release.clone()))
    }

    /// Its lease runs out as usual: the process that has it is no longer heard.
    pub(crate) fn move_node(&mut self, node: NodeId, address: String) {
        let member = self.nodes.membership.members.get_mut(&node);
        if let Some(member) = member.filter(|member| member.address != address) {
            (member.address, member.instance) = (address, 0);
            self.change_member(node, |_, _| {});
        }
    }

    pub(crate) fn ready(&mut self, node: NodeId, incarnation: Incarnation) -> Result<()> {
        if !self.nodes.is_alive(node, incarnation) {
            return Err(Error::unavailable(format!("node {node}'s lease has ended; join again")));
        }
        if self.nodes.state(node) == Some(NodeState::Joining) {
            self.put_in_service(node);
        }
        Ok(())
    }

    pub(crate) fn put_in_service(&mut self, node: NodeId) {
        self.stop_awaiting(&[node]);
        let empty_at = (self.series.held_bytes(node) == 0).then_some(self.version);
        self.change_member(node, |state, record| {
            *state = if record.drain.is_some() { NodeState::Draining } else { NodeState::Up };
            record.empty_at = empty_at.unwrap_or(record.empty_at);
        });
    }

    pub(crate) fn expire(&mut self, node: NodeId, incarnation: Incarnation) {
        if self.nodes.is_alive(node, incarnation) {
            self.end_lease(node, incarnation, &[]);
            self.set_lapse(node, None);
        }
    }

    /// Takes a node that is alive out of service, and refuses all its transactions that are not `spared`.
    pub(super) fn end_lease(&mut self, node: NodeId, incarnation: Incarnation, spared: &[TxnId]) {
        self.end_incarnation(node, incarnation, spared);
        self.change_member(node, |state, record| {
            record.leased = false;
            if *state != NodeState::Drained {
                *state = NodeState::Down;
            }
        });
    }

    /// The node's process has ended, or seems to have. Its programs may go on with the next one.
    pub(crate) fn exit(&mut self, node: NodeId, incarnation: Incarnation) {
        if self.nodes.is_alive(node, incarnation) {
            self.end_lease(node, incarnation, &Vec::from_iter(self.open_batches_of(node)));
            self.keep_for_programs(node, incarnation);
        }
    }

    /// The batches that a node's programs have opened, and have not begun to end.
    pub(crate) fn open_batches_of(&self, node: NodeId) -> impl Iterator<Item = TxnId> {
        let is_open = |it: &Batch| it.phase == Phase::Open && it.version.is_some();
        self.batches.of_node(node).filter(move |&id| self.batches.get(id).is_some_and(is_open))
    }

    pub(crate) fn abandon_batch(&mut self, txn: TxnId) {
        if self.outcomes.outliving().contains(&txn) && !self.batches.is_publishing(txn) {
            let why = format!("node {} stopped, and was not back in time; run it again", txn.node);
            self.refuse(txn, Error::refused(why));
        }
    }

    fn end_incarnation(&mut self, node: NodeId, incarnation: Incarnation, spared: &[TxnId]) {
        if !Bug::NoFencing.is_planted() {
            self.outcomes.end_incarnation(node, incarnation, spared);
            let txn = |sequence| TxnId { node, incarnation, sequence };
            self.series.close(txn(0)..=txn(u64::MAX));
        }
        self.locks.release_node(node, spared);
        let ended = self.batches.of_node(node).filter(|id| !spared.contains(id));
        Vec::from_iter(ended).into_iter().for_each(|id| self.batches.abort(id));
    }

    /// The one way to change a member, so that the room and the health of the extents follow.
    pub(crate) fn change_member(
        &mut self,
        node: NodeId,
        change: impl FnOnce(&mut NodeState, &mut NodeRecord),
    ) {
        let before = self.nodes.contribution(node);
        let Some(member) = self.nodes.membership.members.get_mut(&node) else { return };
        change(&mut member.state, self.nodes.records.entry(node).or_default());
        self.follow_member(node, before);
    }

    /// A node that has been drained has neither shards nor a vote, so it may now go without for good.
    pub(super) fn grant_programs_only(&mut self, node: NodeId) {
        let before = self.nodes.contribution(node);
        let member = self.nodes.membership.members.get_mut(&node);
        if let Some(member) = member.filter(|it| it.programs_only == ProgramsOnly::AfterDrain) {
            (member.programs_only, member.capacity_bytes) = (ProgramsOnly::Yes, 0);
            self.follow_member(node, before);
        }
    }

    /// A member that only comes or goes costs no look at the others, since all may do so at once.
    fn follow_member(&mut self, node: NodeId, before: Option<Contribution>) {
        self.nodes.records.entry(node).or_default().changed = self.version;
        self.nodes.membership.changed = self.version;
        if before == self.nodes.contribution(node) {
            self.series.set_serving(node, self.nodes.serves_shards(node));
        } else {
            self.nodes.room_bytes = self.nodes.least_room_bytes(None);
            self.nodes.flash_bytes = self.nodes.total_flash_bytes();
            self.series.set_liveness(self.nodes.liveness());
        }
    }
}
