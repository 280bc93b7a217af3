//! Membership: joining, leases and drains.

use std::collections::{BTreeMap, BTreeSet};

use saltpan_proto::directory::{Applied, Member, Membership, NodeState};
use saltpan_proto::planted::Bug;
use saltpan_proto::{Error, Extent, Life, NodeId, Result, TOLERATED_LOSSES, User, Version};
use serde::{Deserialize, Serialize};

use crate::Directory;
use crate::health::Standing;

const FULL_COPIES: usize = TOLERATED_LOSSES as usize + 1;
const MAX_LABEL_BYTES: usize = 512;
/// A drain must leave the other nodes no fuller than this.
const MAX_FILL_PERCENT: u128 = 90;

/// What the directory knows of a member besides what it tells the nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenure {
    nonce: u64,
    /// The memory that it would give the directory as a voter.
    directory_bytes: u64,
    pub leased: bool,
    /// The version of the last change to the member.
    changed: Version,
    /// When the drain that is under way was asked for. It outlasts the node's life.
    pub drain: Option<Version>,
    /// When it last came into service holding nothing. It is owed a share of older data.
    pub empty_at: Version,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Nodes {
    pub membership: Membership,
    pub tenures: BTreeMap<NodeId, Tenure>,
    /// The least that any member would give the directory, since any may have to vote.
    pub room_bytes: u64,
}

impl Nodes {
    pub fn state(&self, node: NodeId) -> Option<NodeState> {
        self.membership.members.get(&node).map(|member| member.state)
    }

    /// The node's present or last life, 0 if it has had none.
    pub fn last_life(&self, node: NodeId) -> Life {
        self.membership.members.get(&node).map_or(Life(0), |member| member.life)
    }

    pub fn is_alive(&self, node: NodeId, life: Life) -> bool {
        self.last_life(node) == life && self.tenures.get(&node).is_some_and(|tenure| tenure.leased)
    }

    pub fn up(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        let members = self.membership.members.iter().map(|(&node, member)| (node, member));
        members.filter(|(_, member)| member.state == NodeState::Up)
    }

    /// The membership without those members that have been as they are since `known`.
    pub fn changes_since(&self, known: Version) -> Membership {
        let members = self.membership.members.iter().zip(self.tenures.values());
        let changed = members.filter(|(_, tenure)| tenure.changed > known);
        let members = changed.map(|((&node, member), _)| (node, member.clone())).collect();
        Membership { changed: self.membership.changed, members }
    }

    /// A holder in the same failure domain as another, if the pool has domains enough to avoid that.
    pub fn crowding_holder(&self, extent: &Extent) -> Option<NodeId> {
        let (members, mut taken) = (&self.membership.members, BTreeSet::new());
        let mut holders = extent.shards().map(|(node, _)| node);
        let crowding =
            holders.find(|node| members.get(node).is_some_and(|it| !taken.insert(&it.domain)))?;
        let staying = members.values().filter(|member| member.state != NodeState::Drained);
        let domains: BTreeSet<_> = staying.map(|member| &member.domain).collect();
        (domains.len() >= FULL_COPIES).then_some(crowding)
    }

    fn least_room_bytes(&self) -> u64 {
        let members = self.tenures.iter();
        let staying = members.filter(|&(&node, _)| self.state(node) != Some(NodeState::Drained));
        staying.map(|(_, tenure)| tenure.directory_bytes).min().unwrap_or(0)
    }

    fn standing(&self) -> Standing {
        let members = &self.membership.members;
        let in_pool = members.values().filter(|member| member.state != NodeState::Drained).count();
        let serving = members.iter().filter(|(_, member)| member.state.serves());
        let leaving = self.tenures.iter().filter(|(_, tenure)| tenure.drain.is_some());
        Standing {
            serving: serving.map(|(&node, _)| node).collect(),
            leaving: leaving.map(|(&node, _)| node).collect(),
            spares: in_pool.clamp(1, FULL_COPIES) as i16 - 1,
        }
    }
}

impl Directory {
    /// `member` is the node as it will be, in a life that starts at this version.
    pub(crate) fn join(
        &mut self,
        node: NodeId,
        after: Life,
        nonce: u64,
        member: Member,
        directory_bytes: u64,
    ) -> Result<Applied> {
        let last = self.nodes.last_life(node);
        if after != last {
            if self.nodes.tenures.get(&node).is_some_and(|tenure| tenure.nonce == nonce) {
                return Ok(Applied::Joined(last));
            }
            return Err(Error::Unavailable(format!(
                "node {node}'s last life is {last}, not {after}; read the membership and join again"
            )));
        }
        if member.address.len().max(member.domain.len()) > MAX_LABEL_BYTES {
            let problem = format!("an address or domain has at most {MAX_LABEL_BYTES} bytes");
            return Err(Error::BadValue(problem));
        }
        self.end_life(node, last);
        let life = member.life;
        self.outcomes.start_life(node, life);
        self.nodes.membership.members.insert(node, member);
        self.change_member(node, |_, tenure| {
            (tenure.nonce, tenure.leased, tenure.directory_bytes) = (nonce, true, directory_bytes);
        });
        Ok(Applied::Joined(life))
    }

    pub(crate) fn ready(&mut self, node: NodeId, life: Life) -> Result<()> {
        if !self.nodes.is_alive(node, life) {
            return Err(Error::Unavailable(format!("node {node}'s lease has ended; join again")));
        }
        if self.nodes.state(node) == Some(NodeState::Joining) {
            self.put_in_service(node);
        }
        Ok(())
    }

    fn put_in_service(&mut self, node: NodeId) {
        let empty_at = (self.extents.held_bytes(node) == 0).then_some(self.version);
        self.change_member(node, |state, tenure| {
            *state = if tenure.drain.is_some() { NodeState::Draining } else { NodeState::Up };
            tenure.empty_at = empty_at.unwrap_or(tenure.empty_at);
        });
    }

    pub(crate) fn expire(&mut self, node: NodeId, life: Life) {
        if self.nodes.is_alive(node, life) {
            self.end_life(node, life);
            self.change_member(node, |state, tenure| {
                tenure.leased = false;
                if *state != NodeState::Drained {
                    *state = NodeState::Down;
                }
            });
        }
    }

    fn end_life(&mut self, node: NodeId, life: Life) {
        if !Bug::NoFencing.is_planted() {
            self.outcomes.end_life(node, life);
        }
        self.locks.release_node(node, self.version);
    }

    /// A node that is down may be drained too: that is how one is retired for good.
    pub(crate) fn drain(&mut self, node: NodeId, user: &User) -> Result<()> {
        let (state, tenure) = self.managed(node, user)?;
        if state != NodeState::Drained && tenure.drain.is_none() {
            self.check_room_without(node)?;
            let version = self.version;
            self.change_member(node, |state, tenure| {
                tenure.drain = Some(version);
                if *state == NodeState::Up {
                    *state = NodeState::Draining;
                }
            });
        }
        Ok(())
    }

    fn check_room_without(&self, node: NodeId) -> Result<()> {
        let members = &self.nodes.membership.members;
        let others: Vec<_> =
            self.nodes.up().filter(|&(other, _)| other != node).map(|(_, member)| member).collect();
        let mut domains: BTreeSet<_> = others.iter().map(|member| &member.domain).collect();
        let domains_left = domains.len();
        domains.extend(members.get(&node).map(|member| &member.domain));
        let too_few = if others.len() < FULL_COPIES {
            Some((others.len(), "nodes"))
        } else {
            (domains_left < FULL_COPIES.min(domains.len()) && domains.len() >= FULL_COPIES)
                .then_some((domains_left, "failure domains"))
        };
        if let Some((count, what)) = too_few {
            return Err(Error::BadValue(format!(
                "draining node {node} would leave {count} {what} up, and it takes {FULL_COPIES} to survive two losses; add or start a node first"
            )));
        }
        let held: u128 = members.keys().map(|&any| u128::from(self.extents.held_bytes(any))).sum();
        let offered: u128 = others.iter().map(|member| u128::from(member.capacity_bytes)).sum();
        if held * 100 > offered * MAX_FILL_PERCENT {
            return Err(Error::NoSpace(format!(
                "draining node {node} would leave {} MiB of flash for {} MiB of data; add a node or delete arrays first",
                offered >> 20,
                held >> 20
            )));
        }
        Ok(())
    }

    pub(crate) fn undrain(&mut self, node: NodeId, user: &User) -> Result<()> {
        let (state, tenure) = self.managed(node, user)?;
        if state == NodeState::Drained && !tenure.leased {
            let advice = format!("node {node} is not running; start it to put it back in service");
            return Err(Error::Unavailable(advice));
        }
        if tenure.drain.is_some() {
            self.change_member(node, |_, tenure| tenure.drain = None);
        }
        if matches!(state, NodeState::Draining | NodeState::Drained) {
            self.put_in_service(node);
        }
        Ok(())
    }

    /// Whether a drain is under way, and the directory knows of nothing that it must wait for.
    pub(crate) fn is_emptied(&self, node: NodeId) -> bool {
        self.nodes.tenures.get(&node).is_some_and(|tenure| tenure.drain.is_some())
            && self.extents.held_bytes(node) == 0
            && self.locks.of_node(node).next().is_none()
    }

    pub(crate) fn drained(&mut self, node: NodeId, life: Life) {
        if self.nodes.last_life(node) == life && self.is_emptied(node) {
            self.change_member(node, |state, tenure| {
                (*state, tenure.drain) = (NodeState::Drained, None);
            });
        }
    }

    fn managed(&self, node: NodeId, user: &User) -> Result<(NodeState, &Tenure)> {
        if !user.operator {
            let advice = "only an operator may drain a node or put it back in service";
            return Err(Error::PermissionDenied(advice.into()));
        }
        self.nodes.state(node).zip(self.nodes.tenures.get(&node)).ok_or_else(|| {
            Error::NotFound(format!("there is no node {node}; `saltpan status` lists the nodes"))
        })
    }

    fn change_member(&mut self, node: NodeId, change: impl FnOnce(&mut NodeState, &mut Tenure)) {
        let Some(member) = self.nodes.membership.members.get_mut(&node) else { return };
        let tenure = self.nodes.tenures.entry(node).or_default();
        change(&mut member.state, tenure);
        tenure.changed = self.version;
        self.nodes.membership.changed = self.version;
        self.nodes.room_bytes = self.nodes.least_room_bytes();
        self.extents.set_standing(self.nodes.standing());
    }
}
