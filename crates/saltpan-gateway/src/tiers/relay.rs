//! Hot blocks, passed from reader to reader.
//!
//! Before a node fetches a block from another's flash, it asks that holder who else has just done
//! so. When the whole pool reads one fresh result, each node then sends it twice, instead of its
//! few holders sending it once for every node.

use std::time::Duration;

use bytes::Bytes;
use saltpan_engine::{Engine, Plan};
use saltpan_memory::{Key, Owner};
use saltpan_proto::NodeId;
use saltpan_runtime::{Lane, Message, Service};
use tokio::time::timeout;

use super::messages::{Answer, Ask, Request};

/// The holder answers from memory, so one that takes longer is better not waited for.
const REFERRAL_WITHIN: Duration = Duration::from_secs(1);
/// The other reader may itself still be waiting for the block.
const RELAY_WITHIN: Duration = Duration::from_secs(5);

/// The block from another reader's memory, if its holder knows of one and it is still there.
pub(super) async fn fetch(engine: &Engine, key: Key, plan: &Plan) -> Option<Bytes> {
    let Key { owner: Owner::User(uid), content, lead } = key else { return None };
    let holder = plan.first_holder().filter(|_| !plan.is_local())?;
    let who = Ask::Who { uid, content, lead, reader: engine.node() };
    let source: Option<NodeId> =
        ask(engine, holder, Lane::Urgent, who, REFERRAL_WITHIN).await?.decode().ok()?;
    let reply =
        ask(engine, source?, Lane::Read, Ask::Relay { uid, content, lead }, RELAY_WITHIN).await?;
    let held = reply.decode::<Answer>().ok()?.held;
    (held && reply.body.len() as u64 == plan.len()).then_some(reply.body)
}

async fn ask(
    engine: &Engine,
    peer: NodeId,
    lane: Lane,
    ask: Ask,
    within: Duration,
) -> Option<Message> {
    let address = engine.address_if_responsive(peer)?;
    let call =
        engine.network().call(&address, lane, Service::Cache, Message::new(&Request::V1(ask)));
    timeout(within, call).await.ok()?.ok()
}
