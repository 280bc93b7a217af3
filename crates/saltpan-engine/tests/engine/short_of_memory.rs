//! End calls on a node whose heap is full.

use std::time::Duration;

use saltpan_proto::{ErrorKind, Intent};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::pool::{Pool, begin, create, read};

const MEMORY_BYTES: u64 = 256 << 20;
const BYTES: usize = 4096;

#[test]
fn whenever_the_gate_closes_on_a_commit_its_answer_is_true_and_its_locks_are_freed() {
    World::run(0, async |world| {
        let (pool, nodes) = Pool::found(world, 5, |it| it).await;
        create(&nodes[0].engine, BYTES).await;
        pool.disks.iter().for_each(|disk| disk.set_latency_ms(10..11));
        let (host, mut saved, mut answers_after_refusal) = (nodes[4].host.host(), 0, [0, 0]);
        let heap = host.heap();
        heap.set_limits(MEMORY_BYTES, 0, 0);
        for value in 1..=60 {
            let txn = begin(&nodes[4].engine, Intent::Write, 0..BYTES).await.unwrap();
            txn.write(0, &[(0, &[value; BYTES][..])]).await.unwrap();
            let refusals = heap.report().refusals;
            let fill = async {
                sleep(Duration::from_millis(value.into())).await;
                heap.note(MEMORY_BYTES as i64);
            };
            let (ended, ()) = futures::join!(txn.commit(Duration::from_secs(10)), fill);
            heap.note(-(MEMORY_BYTES as i64));
            match &ended {
                Ok(_) => saved = value,
                Err(error) => assert_eq!(error.kind, ErrorKind::Refused, "{error}"),
            }
            answers_after_refusal[usize::from(ended.is_ok())] += heap.report().refusals - refusals;
            let other = begin(&nodes[1].engine, Intent::Update, 0..BYTES).await.unwrap();
            assert_eq!(read(&other).await.unwrap(), [saved; BYTES]);
            other.abort().await;
        }
        assert!(!answers_after_refusal.contains(&0), "{answers_after_refusal:?}");
    });
}
