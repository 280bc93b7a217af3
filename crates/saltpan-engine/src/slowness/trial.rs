//! Timing a suspect beside another peer, by sending both the same bytes and having them sent back.
//! If this node is the slow one, or the whole machine or network is busy, both take long.
//!
//! A link that loses a few packets in a hundred stalls too seldom for a trial to meet that. So the losses
//! themselves are counted, and the trial goes on until there are enough to judge by.

use std::time::Duration;

use bytes::Bytes;
use saltpan_proto::NodeId;
use saltpan_proto::directory::{Finding, NodeState};
use tokio::time::{Instant, timeout_at};

use super::losses::Losses;
use crate::node::Node;
use crate::shards::peer;

/// A trial is one shard, in echoes of at most this size. It leaves no more than one on a slow link.
const MAX_ECHO_BYTES: u64 = 256 << 10;
const MIN_ECHOES: u64 = 4;
const TIME_LIMIT: Duration = Duration::from_millis(400);
/// A suspect is slow if it takes this long, and this many times as long as the other.
const SLOW_FROM: Duration = Duration::from_millis(100);
const SLOWDOWN: u32 = 8;
/// It is sound if it takes less than this, or at most this many times as long as the other.
const SOUND_BELOW: Duration = Duration::from_millis(16);
const SOUND_SLOWDOWN: u32 = 2;
/// A full queue drops many packets at once, so a lossy link must lose some in this many rounds, of at most this many.
const LOSSY_ROUNDS: usize = 5;
const MAX_ROUNDS: usize = 8;

/// How long a whole trial would take at the pace of a peer's echoes.
#[derive(Clone, Copy, Debug)]
struct Pace {
    mean: Duration,
    /// By the quickest but the first, which may have met a connection that was idle or not yet made.
    /// Queues only ever add time, so this shows a narrow link even on a busy machine.
    best: Duration,
}

/// Times `suspect` once, beside a peer that is picked at random.
pub(super) async fn run(node: &Node, suspect: NodeId) -> Finding {
    let Some(other) = pick_other(node, suspect) else { return Finding::Unclear };
    node.count("slowness_trials", 1);
    let (losses, mut lost, mut lossy_rounds) = (Losses::from_now(node, suspect), 0, 0);
    for _ in 0..MAX_ROUNDS {
        let paces = futures::join!(time(node, suspect), time(node, other));
        let packets = losses.to_peer();
        tracing::debug!(%suspect, %other, ?paces, ?packets, "timed a peer");
        let (Some(suspects), Some(others)) = paces else { break };
        let finding = judge(suspects, others);
        lossy_rounds += usize::from(std::mem::replace(&mut lost, packets.lost) < lost);
        if finding == Finding::Slow || !losses.is_lossy() {
            return finding;
        } else if lossy_rounds == LOSSY_ROUNDS {
            return Finding::Slow;
        }
    }
    Finding::Unclear
}

/// One that is not slow itself, if there is any.
fn pick_other(node: &Node, suspect: NodeId) -> Option<NodeId> {
    let (membership, now) = (node.roster.membership(), node.host.now());
    let up = membership.members.iter().filter(|(_, member)| member.state == NodeState::Up);
    let others = up.map(|(&id, _)| id).filter(|id| ![suspect, node.config.node].contains(id));
    others.min_by_key(|&id| (node.roster.is_suspect(id, now), node.host.random()))
}

/// `None` if the peer cannot be reached, which is a matter for its lease.
async fn time(node: &Node, peer: NodeId) -> Option<Pace> {
    let echoes = node.config.shard_bytes.div_ceil(MAX_ECHO_BYTES).max(MIN_ECHOES);
    let padding = Bytes::from(vec![0; (node.config.shard_bytes / echoes) as usize]);
    let (started, mut times) = (Instant::now(), Vec::new());
    while times.len() < echoes as usize && started.elapsed() < TIME_LIMIT {
        let (sent, echo) = (Instant::now(), peer::echo(node, peer, padding.clone()));
        if timeout_at(started + TIME_LIMIT, echo).await == Ok(false) {
            return None;
        }
        times.push(sent.elapsed());
    }
    let mean = started.elapsed() / times.len().max(1) as u32;
    if started.elapsed() >= TIME_LIMIT {
        // It was cut short.
        times.pop();
    }
    let best = times.into_iter().skip(1).min().unwrap_or(mean);
    Some(Pace { mean: mean * echoes as u32, best: best * echoes as u32 })
}

fn judge(suspect: Pace, other: Pace) -> Finding {
    let is_near =
        |time: Duration, others: Duration| time <= SOUND_BELOW.max(others * SOUND_SLOWDOWN);
    if suspect.mean >= SLOW_FROM.max(other.mean * SLOWDOWN) {
        Finding::Slow
    } else if is_near(suspect.mean, other.mean) && is_near(suspect.best, other.best) {
        Finding::Sound
    } else {
        Finding::Unclear
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_slow_only_beside_a_far_quicker_one_and_sound_only_if_its_best_is_as_good() {
        let finding = |suspect_ms: [u64; 2], other_ms: [u64; 2]| {
            let [suspect, other] = [suspect_ms, other_ms].map(|ms| {
                let [mean, best] = ms.map(Duration::from_millis);
                Pace { mean, best }
            });
            judge(suspect, other)
        };
        assert_eq!(finding([800, 700], [4, 3]), Finding::Slow);
        assert_eq!(finding([210, 3], [4, 3]), Finding::Slow);
        assert_eq!(finding([800, 700], [600, 500]), Finding::Sound);
        assert_eq!(finding([12, 9], [1, 1]), Finding::Sound);
        assert_eq!(finding([90, 84], [60, 4]), Finding::Unclear);
    }
}
