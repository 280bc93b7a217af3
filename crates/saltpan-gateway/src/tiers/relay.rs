//! Cooperative caching of hot blocks: readers pass them on to each other.
//!
//! A holder that has just sent a block twice answers the next read of it with an earlier reader.
//! When the whole pool reads one fresh result, each node then sends it twice, instead of its few
//! holders sending it once for every node. A block that is not hot costs no extra message.

use std::time::Duration;

use saltpan_engine::{Encoded, Engine};
use saltpan_memory::{Key, Owner};
use saltpan_proto::NodeId;
use saltpan_runtime::{Lane, Message, Service};
use tokio::time::timeout;

use super::messages::{Operation, Request, Response};
use super::tier::open_copy;

/// The other reader may itself still be waiting for the block.
const RELAY_WITHIN: Duration = Duration::from_secs(5);

/// The name by which holders count the readers of a user's block.
pub(super) fn name(Key { owner, content, lead }: Key) -> Option<u128> {
    let Owner::User(uid) = owner else { return None };
    Some(content ^ (u128::from(uid) << 32 | u128::from(lead)))
}

/// A block of `len` bytes from the memory of `source`, if it is still there.
pub(super) async fn fetch(engine: &Engine, source: NodeId, key: Key, len: u64) -> Option<Encoded> {
    let Key { owner: Owner::User(uid), content, lead } = key else { return None };
    let address = engine.address_if_responsive(source)?;
    let request = Message::new(&Request::V1(Operation::Relay { uid, content, lead }));
    let call = engine.network().call(&address, Lane::Read, Service::Cache, request);
    let reply = timeout(RELAY_WITHIN, call).await.ok()?.ok()?;
    reply.decode::<Response>().ok()?.held.then(|| open_copy(reply.body, len))?
}
