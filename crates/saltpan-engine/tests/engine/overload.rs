//! More begins than the directory can serve within a call's timeout.

use std::time::Duration;

use futures::future::join_all;
use saltpan_consensus::on_behalf_of;
use saltpan_engine::BeginRequest;
use saltpan_proto::directory::LockOwner;
use saltpan_proto::{Axis, Declared, Error, Index, Intent, Result};
use saltpan_runtime::fake::World;
use tokio::time::{Instant, sleep};

use crate::pool::{Node, Pool, create, user};

const RANKS: usize = 90;
/// So many that the leader logs one request at a time.
const RANGES: usize = 7500;

/// Has every rank begin at once, on disks that take 0.2 s a call.
async fn begin_all(pool: &Pool, nodes: &[Node]) -> Vec<Result<()>> {
    create(&nodes[0].engine, RANKS).await;
    let array = nodes[0].engine.array("field").await.unwrap().id;
    pool.disks.iter().for_each(|disk| disk.set_latency_ms(200..201));
    let begin = |rank: usize| async move {
        let own = || Index(vec![Axis::At(rank as i64)]);
        let mut ranges = vec![Declared { array, intent: Intent::Read(own()) }; RANGES];
        ranges.push(Declared { array, intent: Intent::Write(own()) });
        let (user, owner) = (user(), LockOwner { pid: 1, thread: rank as u64 });
        let request =
            BeginRequest { user, owner, ranges, at: None, batch: None, may_defer_lock: false };
        on_behalf_of(request.user.uid, nodes[rank % nodes.len()].engine.begin(request))
            .await
            .map(drop)
    };
    join_all((0..RANKS).map(begin)).await
}

#[test]
fn begins_wait_their_turn_at_an_overloaded_directory() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 8, |it| it).await;
        let started = Instant::now();
        assert_eq!(begin_all(&pool, &nodes).await, vec![Ok(()); RANKS]);
        assert!(started.elapsed() > Duration::from_secs(25), "it was not overloaded");
    });
}

#[test]
fn begins_that_have_waited_long_fail_once_the_directory_has_no_quorum() {
    World::run(0, async |world| {
        let (pool, mut nodes) = Pool::found(world, 5, |it| it).await;
        nodes.sort_by_key(|node| node.control.role().leader);
        let kill = async {
            sleep(Duration::from_secs(15)).await;
            nodes[..3].iter().for_each(|node| node.host.kill());
            Instant::now()
        };
        let (begun, killed_at) = futures::join!(begin_all(&pool, &nodes[3..]), kill);
        assert!(matches!(begun[RANKS - 1], Err(Error::Unavailable(_))));
        assert!(killed_at.elapsed() < Duration::from_secs(20));
    });
}
