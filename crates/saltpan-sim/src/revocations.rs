//! A guest's ranks read an array that its owner then closes to them. Once that `chmod` has returned, none
//! may begin on it again, on any node, not even at the version that they have just read.

use std::sync::Arc;

use futures::future::join_all;
use saltpan_engine::BeginRequest;
use saltpan_proto::directory::LockOwner;
use saltpan_proto::{
    ArrayId, ArraySpec, Axis, CatalogChange, Declared, Index, Intent, User, Version,
};
use saltpan_runtime::fake::SeededRng;
use tokio::time::sleep;

use crate::Promise;
use crate::cluster::{Cluster, Node, operator};

/// Enough for a follower to answer them.
const RANKS: i64 = 10;
const GUEST: u32 = 7;

pub async fn run(cluster: Arc<Cluster>) {
    let rng = cluster.world.rng();
    for number in (0..).take_while(|_| !cluster.is_winding_down()) {
        // Each array is closed once and never opened, so a change whose outcome is unknown does no harm.
        close_one(&cluster, &rng, format!("guarded/{number}")).await;
        sleep(rng.millis(0..1500)).await;
    }
}

async fn close_one(cluster: &Cluster, rng: &SeededRng, name: String) -> Option<()> {
    let spec = ArraySpec::of_bytes(&name, &[RANKS as u64]);
    let create = async |node: Node| {
        let name = spec.name.clone();
        node.engine.catalog(&operator(), CatalogChange::Create { spec, mode: 0o644 }).await?;
        node.engine.array(&name).await
    };
    let array = cluster.on_any(rng, create).await?.ok()?.id;
    let read = cluster.on_any(rng, |node| begin_ranks(node, array, None)).await??;
    cluster.history().count("guests admitted", 1);
    let (owner, group, mode) = (None, None, Some(0o600));
    let change = CatalogChange::SetAccess { name: name.clone(), owner, group, mode };
    let close = async |node: Node| node.engine.catalog(&operator(), change).await;
    cluster.on_any(rng, close).await?.ok()?;
    let at = rng.percent(50).then_some(read);
    match cluster.on_any(rng, |node| begin_ranks(node, array, at)).await? {
        Some(version) => cluster.history().note_breach(
            Promise::Private,
            format!("a guest began to read {name} at version {version}, after it was closed"),
        ),
        None => cluster.history().count("guests turned away", 1),
    }
    Some(())
}

/// The version at which one of them began, if any did.
async fn begin_ranks(node: Node, array: ArrayId, at: Option<Version>) -> Option<Version> {
    let begin = |rank| {
        let intent = Intent::Read(Index(vec![Axis::range(rank, rank + 1)]));
        node.engine.begin(BeginRequest {
            user: User { uid: GUEST, gids: vec![GUEST], operator: false, job: None },
            owner: LockOwner { pid: 2, thread: rank as u64 },
            ranges: vec![Declared { array, intent }],
            at,
            batch: None,
            may_defer_lock: false,
        })
    };
    let begun = join_all(Vec::from_iter((0..RANKS).map(begin))).await;
    begun.into_iter().flatten().map(|txn| txn.version()).next()
}
