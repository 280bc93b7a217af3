//! The end of a batch that crosses the end of its parts.

use std::time::Duration;

use futures::future::join_all;
use saltpan_consensus::on_behalf_of;
use saltpan_engine::{BeginRequest, Engine, Transaction};
use saltpan_proto::directory::LockOwner;
use saltpan_proto::{Axis, Declared, Error, ErrorKind, Index, Intent, TxnId};
use saltpan_runtime::fake::World;
use tokio::time::{Instant, sleep};

use crate::pool::{Pool, create_named, user};

const OWNER: LockOwner = LockOwner { pid: 1, thread: 2 };
const WITHIN: Duration = Duration::from_secs(9);

async fn begin_part(
    engine: &Engine,
    batch: TxnId,
    name: &str,
    intent: Intent,
) -> Result<Transaction, Error> {
    let ranges = vec![Declared { array: engine.array(name).await.unwrap().id, intent }];
    let (user, batch) = (user(), Some(batch));
    let request =
        BeginRequest { user, owner: OWNER, ranges, at: None, batch, may_defer_lock: false };
    engine.begin(request).await
}

/// One part has named a row beyond the end. Another appends that row `lead` before the batch ends.
/// Returns the append's result and the batch's.
async fn cross(engines: [&Engine; 2], name: &str, lead: Duration) -> [Result<(), Error>; 2] {
    create_named(name, engines[0], 3).await;
    let batch = engines[0].begin_batch(&user(), OWNER).await.unwrap();
    let beyond = Intent::Update(Index(vec![Axis::range(3, 4)]));
    begin_part(engines[0], batch.id(), name, beyond).await.unwrap().commit(WITHIN).await.unwrap();
    let append = begin_part(engines[1], batch.id(), name, Intent::Append(1)).await.unwrap();
    let end = async {
        sleep(lead).await;
        batch.commit(WITHIN).await
    };
    let (appended, ended) = futures::join!(append.commit(WITHIN), end);
    [appended.map(drop), ended.map(drop)]
}

#[test]
fn the_append_of_a_missed_row_is_refused_alone_whenever_its_batch_ends() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 5, |it| it).await;
        pool.disks.iter().for_each(|disk| disk.set_latency_ms(10..11));
        let engines = [&nodes[0].engine, &nodes[1].engine];
        let mut refused = 0;
        for lead_ms in 0..60 {
            let (name, lead) = (format!("log-{lead_ms}"), Duration::from_millis(lead_ms));
            let [appended, ended] = on_behalf_of(user().uid, cross(engines, &name, lead)).await;
            assert_eq!(engines[0].array(&name).await.unwrap().spec.rows(), 3, "at {lead_ms} ms");
            assert_eq!(ended, Ok(()), "at {lead_ms} ms");
            refused += u32::from(appended.unwrap_err().kind == ErrorKind::BadValue);
        }
        assert!(refused > 30, "only {refused} appends came first");
    });
}

#[test]
fn parts_that_keep_coming_do_not_hold_up_a_batchs_end() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 5, |it| it).await;
        create_named("log", &nodes[0].engine, 0).await;
        pool.disks.iter().for_each(|disk| disk.set_latency_ms(10..11));
        let batch = nodes[0].engine.begin_batch(&user(), OWNER).await.unwrap();
        let id = batch.id();
        let append_until_refused = async |worker: usize| {
            sleep(Duration::from_millis(worker as u64)).await;
            let (engine, mut rows) = (&nodes[worker % nodes.len()].engine, 0);
            while let Ok(part) = begin_part(engine, id, "log", Intent::Append(1)).await
                && part.commit(WITHIN).await.is_ok()
            {
                rows += 1;
            }
            rows
        };
        let end = async {
            sleep(Duration::from_secs(1)).await;
            let started = Instant::now();
            batch.commit(WITHIN).await.map(|_| started.elapsed())
        };
        let all = async { futures::join!(join_all((0..40).map(append_until_refused)), end) };
        let (rows, took) = on_behalf_of(user().uid, all).await;
        assert!(took.clone().unwrap() < Duration::from_millis(300), "{took:?}");
        let rows: u64 = rows.into_iter().sum();
        assert!(rows > 100, "only {rows} parts ended");
        assert_eq!(nodes[0].engine.array("log").await.unwrap().spec.rows(), rows);
    });
}
