//! One node's calls to the directory's service on others, and the news that comes back with them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use saltpan_proto::{NodeId, Version};
use saltpan_runtime::{Lane, Message, Service, Unreachable};
use tokio::time::timeout;

use crate::shared::Shared;
use crate::wire::{Call, Reply, Report, Request, Response};

pub(crate) const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a recovery poll waits for voters that could elect a leader, or for nodes that are still starting.
pub(crate) const GRACE_PERIOD: Duration = Duration::from_secs(3);

impl Shared {
    pub fn request(&self, call: Call) -> Message {
        let voter_set_since = self.view.lock().voter_set.since;
        Message::new(&Request { standing: self.standing(), voter_set_since, call })
    }

    pub fn poll_request(&self, membership: Option<Version>) -> Message {
        self.request(Call::Poll { sender: self.sender(), membership })
    }

    /// Makes one call, and learns nothing from it.
    pub async fn exchange(
        &self,
        to: &str,
        lane: Lane,
        request: Message,
    ) -> Result<Response, Unreachable> {
        if self.is_halted() || to.is_empty() {
            return Err(Unreachable::NotSent);
        }
        let response = self.network.call(to, lane, Service::Directory, request).await?;
        response
            .decode()
            .inspect_err(|_| self.handle_unreadable(&response))
            .or(Err(Unreachable::Lost))
    }

    /// Makes one call, and takes in the news that comes with its reply. A node of another history
    /// counts as silent.
    pub async fn call(&self, to: &str, lane: Lane, request: Message) -> Result<Reply, Unreachable> {
        let response = self.exchange(to, lane, request).await?;
        if let Reply::Misplaced(refusal) = response.reply {
            let view = self.view.lock();
            self.misplaced.lock().handle_refusal(&view, refusal);
            return Err(Unreachable::NotSent);
        }
        self.take_response(to, response)
    }

    /// Passes another node's request on. A refusal of its address is no news of this node's.
    pub async fn pass_on(&self, to: &str, request: Message) -> Result<Reply, Unreachable> {
        match self.exchange(to, Lane::Control, request).await? {
            Response { reply: Reply::Misplaced(_), .. } => Err(Unreachable::NotSent),
            response => self.take_response(to, response),
        }
    }

    fn take_response(&self, to: &str, response: Response) -> Result<Reply, Unreachable> {
        self.relay_route.lock().take_if(|relay_route| relay_route.leader == to);
        if !self.accept(&response.standing) || self.is_replaced(&response.standing) {
            return Err(Unreachable::Lost);
        }
        if let Reply::Admission(_) = response.reply {
            // A stray clone or a late message may have raised a fence against this leader.
            let (node, instance) = (response.standing.node, response.standing.process.instance);
            self.view.lock().fences.retain(|&it, fence| it != node || fence.instance == instance);
        }
        if let Some(voter_set) = &response.voter_set {
            self.learn_voter_set(voter_set);
        }
        if let Some(leader) = response.leader {
            self.learn_leader(leader);
        }
        Ok(response.reply)
    }

    /// Has the node at `via` pass a request on. It declines if it cannot reach `to` either.
    pub async fn call_through(
        &self,
        via: &str,
        to: &str,
        request: &Message,
    ) -> Result<Reply, Unreachable> {
        let relay = Call::Relay { to: to.to_owned(), request: request.head.clone() };
        self.call(via, Lane::Control, self.request(relay)).await
    }

    /// Whether the node at `to` answers a poll that `via` passes on.
    pub async fn answers_through(&self, via: &str, to: &str) -> bool {
        matches!(self.call_through(via, to, &self.poll_request(None)).await, Ok(Reply::Report(_)))
    }

    /// The voters that could pass a request on to `to`.
    pub fn relays_to(&self, to: &str) -> BTreeSet<String> {
        let mut voters = self.view.lock().voter_addresses();
        voters.retain(|voter| voter != to && *voter != self.config.address);
        voters
    }

    /// Asks a node for its report.
    pub async fn poll(&self, to: &str) -> Result<Report, Unreachable> {
        self.ask_for_report(to, self.poll_request(None)).await
    }

    pub async fn ask_for_report(&self, to: &str, request: Message) -> Result<Report, Unreachable> {
        let Reply::Report(mut report) = self.call(to, Lane::Control, request).await? else {
            return Err(Unreachable::Lost);
        };
        if let Some(membership) = report.membership.take() {
            self.learn_membership(&membership);
        }
        // A process that only poses as its node says nothing about that node.
        if !self.hear_from(&report.sender) {
            return Err(Unreachable::Lost);
        }
        Ok(report)
    }
}

/// The reports of the nodes that answer one poll of each of these addresses.
pub(crate) async fn poll_all(
    shared: &Shared,
    addresses: &BTreeSet<String>,
) -> BTreeMap<NodeId, Report> {
    let membership = shared.view.lock().membership.changed;
    ask_all(shared, addresses, &shared.poll_request(Some(membership))).await
}

/// Likewise, for this request.
pub(crate) async fn ask_all(
    shared: &Shared,
    addresses: &BTreeSet<String>,
    request: &Message,
) -> BTreeMap<NodeId, Report> {
    let ask = |address| timeout(POLL_TIMEOUT, shared.ask_for_report(address, request.clone()));
    let polls = addresses.iter().map(String::as_str).map(ask);
    let reports = join_all(polls).await.into_iter().flatten().flatten();
    reports.filter(|report| !report.is_hung).map(|report| (report.sender.node, report)).collect()
}
