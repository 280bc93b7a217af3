//! An upgrade on a disk that loses its power, and with it some of what was not synced.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use saltpan_consensus::implant::read_if_present;
use saltpan_consensus::{Config, inspect};
use saltpan_proto::{NodeId, schema};
use saltpan_runtime::Disk;
use saltpan_runtime::fake::{FakeDisk, FakeHost, World};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use crate::document::Record;
use crate::{Checkpoint, Evidence, Format, Mark, Plan, Replica, Stage};

/// What 0.2's `saltpan checkpoint` made of node 0 in tests/formats/1b35f8d7-killed.tar.xz. It has
/// locks, an open batch, and confirmed commits in its tail.
const CHECKPOINT: &[u8] = include_bytes!("1b35f8d7-killed.checkpoint");

type Files = BTreeMap<String, Bytes>;

struct Node {
    live: FakeDisk,
    kept: FakeDisk,
    stage: Cell<Stage>,
}

struct Booted<'a>(&'a Node, &'a FakeHost);

impl Mark for Booted<'_> {
    fn stage(&self) -> Stage {
        self.0.stage.get()
    }

    fn set(&mut self, stage: Stage) -> Result<()> {
        self.0.stage.set(stage);
        Ok(())
    }

    fn kept(&self, _: Format) -> Result<Arc<dyn Disk>> {
        Ok(self.0.kept.mount(self.1))
    }
}

/// The checkpoint, beside small files that stand for those which it was made from.
fn old_files() -> Files {
    let names = ["log-0", "log-1", "witness-0", "witness-1", "retired-1-1"];
    let file = |(byte, name)| (format!("directory-{name}"), vec![byte; 3 << 12].into());
    let mut files = Files::from_iter((1..).zip(names).map(file));
    let hashes = BTreeMap::from_iter(files.iter().map(|(name, bytes)| (name, xxh3_64(bytes))));
    let mut document = Record::parse(CHECKPOINT).unwrap();
    document.set("files", &hashes).unwrap();
    let mut bytes = document.to_bytes().unwrap();
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes.resize(bytes.len().next_multiple_of(4096), 0);
    files.insert("checkpoint".into(), bytes.into());
    files
}

/// For five voters that all have this log.
fn plan() -> Plan {
    let own = Checkpoint::parse(CHECKPOINT).unwrap();
    let mut checkpoints = vec![own.clone(); 5];
    (0..).zip(&mut checkpoints).for_each(|(node, it)| it.node = NodeId(node));
    let evidence = Evidence { checkpoints, ..Evidence::default() };
    Plan::new(own.pool, &[own.node].into(), &evidence).unwrap()
}

async fn files_of(disk: &dyn Disk) -> Files {
    let mut files = Files::new();
    for name in disk.list().await.unwrap() {
        files.insert(name.clone(), read_if_present(disk, &name).await.unwrap());
    }
    files
}

#[test]
fn the_power_may_fail_at_any_step_and_any_number_of_times() {
    let (old, plan, own) = (old_files(), plan(), Checkpoint::parse(CHECKPOINT).unwrap());
    let config = Config {
        pool: own.pool,
        node: own.node,
        address: "a".into(),
        seeds: vec![],
        memory_bytes: 256 << 20,
    };
    let end = own.log().unwrap().end().point.position;
    let mut first_cuts = Vec::new();
    // A call to the disk takes up to 2 ms, so the first cut comes after each of them in turn.
    for first_ms in 0..250 {
        World::run(first_ms, async |world| {
            let [live, kept] = [(); 2].map(|()| FakeDisk::new(&world));
            let (node, observer) =
                (Node { live, kept, stage: Stage::Old(Format::V7).into() }, world.boot());
            let (live, kept) = (node.live.mount(&observer), node.kept.mount(&observer));
            for (name, bytes) in &old {
                let file = live.open(name).await.unwrap();
                file.write_and_sync(vec![(0, vec![bytes.clone()])]).await.unwrap();
            }
            live.sync().await.unwrap();
            let first = Duration::from_millis(first_ms);
            for limit in [first, world.rng().millis(0..150), Duration::from_secs(60)] {
                let host = world.boot();
                let mut replica = Replica {
                    live: node.live.mount(&host),
                    mark: Booted(&node, &host),
                    owner: (own.pool, own.node),
                };
                if let Ok(converted) = timeout(limit, replica.convert(&plan)).await {
                    converted.unwrap();
                }
                host.kill();
                node.live.cut_power();
                node.kept.cut_power();
                let stage = node.stage.get();
                first_cuts.extend((limit == first).then_some(stage));
                let whole = if stage == Stage::Old(Format::V7) { &live } else { &kept };
                assert!(files_of(&**whole).await == old, "{stage:?} after {limit:?}");
                if stage == Stage::Done {
                    let found = inspect(live.clone(), &config).await.unwrap();
                    assert_eq!(
                        (found.last, found.intact, found.voters.len()),
                        (Some(end), true, 5)
                    );
                    assert!(!found.addresses.is_empty(), "it has its watermark");
                }
            }
            assert_eq!(node.stage.get(), Stage::Done);
        });
    }
    for stage in [Stage::Old(Format::V7), Stage::Converting(Format::V7), Stage::Done] {
        assert!(first_cuts.iter().filter(|&&it| it == stage).count() > 10, "{stage:?}");
    }
}

/// Voters that are at one position send each other no snapshot.
#[test]
fn every_machine_converts_a_state_to_the_same_bytes() {
    let own = Checkpoint::parse(CHECKPOINT).unwrap();
    let [one, other] = [(); 2].map(|()| schema::encode(plan().log_for(&own).unwrap().directory));
    assert!(one == other);
}
