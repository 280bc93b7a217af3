//! `saltpan upgrade finalize`, on the node that is asked. It may be cut off and repeated.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use saltpan_proto::directory::{Answer, Command, NodeState, Query};
use saltpan_proto::release::{Format, Release, Upgrade};
use saltpan_proto::status::NodeReport;
use saltpan_proto::{Error, NodeId, Result, User};
use tokio::time::{Instant, timeout};

use crate::calls::{Backoff, unpack};
use crate::membership::refresh_membership;
use crate::node::{DIRECTORY_TIMEOUT, Node};
use crate::shards::peer;
use crate::status::REPORT_WITHIN;

/// Long enough for a node that has just died to lose its lease.
const NOTED_WITHIN: Duration = Duration::from_secs(20);

/// Raises the pool's format to the newest that any of its nodes knows, and gives that.
pub(crate) async fn finalize(node: &Node, user: &User, without: Vec<NodeId>) -> Result<Format> {
    if !user.operator {
        return Err(Error::permission_denied("only an operator may finalize an upgrade"));
    }
    refresh_membership(node).await?;
    let membership = node.roster.membership();
    if without.len() > membership.members.len() {
        return Err(Error::bad_value("more nodes are to be left out than the pool has"));
    }
    // The directory knows each node's release only as of its last join, and one may have just gone back.
    let running = reports(node, membership.members.keys().copied()).await;
    let on_record = unpack!(node.ask(Query::Status).await?, Answer::Status(it) => it.releases)?;
    let on_record = on_record.iter().filter(|(id, _)| !without.contains(id)).map(|(_, it)| it);
    let newest = running.values().map(|it| &it.release).chain(on_record).map(|it| it.newest);
    let format = newest.fold(Release::own().newest, Format::max);
    if format <= membership.format.in_use {
        return Ok(membership.format.in_use);
    }
    let mut behind = running.iter().filter(|(_, it)| it.release.newest < format);
    if let Some((id, report)) = behind.next() {
        let others =
            Some(behind.count()).filter(|&it| it > 0).map(|it| format!(", as {it} more do"));
        return Err(Error::bad_value(format!(
            "not every node can follow to format {format}: node {id} runs saltpan {}{}; `saltpan status` lists the releases",
            report.release.name,
            others.unwrap_or_default()
        )));
    }
    take(node, Upgrade::Require { format, without, user: user.clone() }).await?;
    until_noted(node, format).await.map_err(unfinished)?;
    take(node, Upgrade::Use(format)).await?;
    // The operator's next call should find the gates open. Other nodes learn it with their next lease.
    refresh_membership(node).await.ok();
    Ok(format)
}

async fn take(node: &Node, step: Upgrade) -> Result<()> {
    match node.control.submit(Command::Upgrade(step), DIRECTORY_TIMEOUT).await {
        Ok(applied) => applied.map(drop),
        Err(silence) => Err(unfinished(Error::unavailable(silence.why))),
    }
}

fn unfinished(why: Error) -> Error {
    Error::unavailable(format!("the upgrade may be half finalized, so run this again: {why}"))
}

/// Waits until each node that may be given shards has the format on its flash. One that joins later
/// notes it before it comes into service.
async fn until_noted(node: &Node, format: Format) -> Result<()> {
    let (give_up, mut backoff) = (Instant::now() + NOTED_WITHIN, Backoff::new());
    let mut left = None::<Vec<NodeId>>;
    loop {
        refresh_membership(node).await?;
        let members = &node.roster.membership().members;
        let left = left.get_or_insert_with(|| members.keys().copied().collect());
        let is_away = |state| matches!(state, NodeState::Down | NodeState::Drained);
        left.retain(|id| members.get(id).is_some_and(|it| !is_away(it.state)));
        let reports = reports(node, left.iter().copied()).await;
        left.retain(|id| reports.get(id).is_none_or(|it| it.noted_format < format));
        let Some(first) = left.first() else { return Ok(()) };
        if Instant::now() >= give_up {
            let why =
                format!("node {first} has not noted the format on its flash; repair or stop it");
            return Err(Error::unavailable(why));
        }
        backoff.wait().await;
    }
}

/// Of those that answer.
async fn reports(node: &Node, of: impl Iterator<Item = NodeId>) -> BTreeMap<NodeId, NodeReport> {
    let ask =
        |id| async move { Some((id, timeout(REPORT_WITHIN, peer::report(node, id)).await.ok()??)) };
    join_all(of.map(ask)).await.into_iter().flatten().collect()
}
