//! Freeing the shards that a job has placed and then abandoned, as when it cuts an extent anew.
//! Otherwise they would stay on flash until the job ended.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use saltpan_proto::directory::{Answer, Query, Verdict};
use saltpan_proto::{NodeId, ShardKey};
use tokio::time::timeout;

use super::peer;
use crate::node::Node;

/// A discard takes no I/O, so a holder that needs longer is not worth waiting for.
const ANSWER_WITHIN: Duration = Duration::from_millis(500);

/// The discards of one extent that have not been answered. Such a one may still arrive, so its shard
/// must not be put on that holder again.
#[derive(Default)]
pub(crate) struct Discards(Mutex<Vec<(NodeId, ShardKey)>>);

impl Discards {
    pub fn is_unanswered(&self, holder: NodeId, key: ShardKey) -> bool {
        self.0.lock().contains(&(holder, key))
    }

    /// The caller must know that no record names these shards, and that none will.
    pub async fn discard(&self, node: &Node, shards: Vec<(NodeId, ShardKey)>) {
        self.0.lock().extend(&shards);
        let discard = |(holder, key)| async move {
            let answer = timeout(ANSWER_WITHIN, peer::discard_and_wait(node, holder, key));
            if let Ok(Ok(())) = answer.await {
                self.0.lock().retain(|&it| it != (holder, key));
            }
        };
        join_all(shards.into_iter().map(discard)).await;
    }
}

/// Those of a repair's `shards` that the directory has no use for. If their extent has lost more holders
/// since the repair read it, it takes them back as last copies. Silence is no reason to delete one.
pub(super) async fn without_last_copies(
    node: &Node,
    shards: Vec<(NodeId, ShardKey)>,
) -> Vec<(NodeId, ShardKey)> {
    let if_unwanted = |(holder, key)| async move {
        let query = Query::Verdicts { node: holder, shards: vec![key] };
        let Ok(Ok(Answer::Verdicts(it))) = timeout(ANSWER_WITHIN, node.ask(query)).await else {
            return None;
        };
        matches!(it[..], [Verdict::Undecided | Verdict::Garbage]).then_some((holder, key))
    };
    join_all(shards.into_iter().map(if_unwanted)).await.into_iter().flatten().collect()
}
