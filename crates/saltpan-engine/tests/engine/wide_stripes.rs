//! Stripes of 12+3 in pools that have just enough failure domains for them, or only at times.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use itertools::Itertools;
use saltpan_engine::{Config, LayoutPolicy};
use saltpan_proto::directory::NodeState;
use saltpan_proto::{Error, ErrorKind, Intent, NodeId, Result};
use saltpan_runtime::fake::World;
use tokio::time::sleep;

use crate::pool::{Node, Pool, address, begin, create, operator, read, total};

const EXTENT_BYTES: usize = 768 << 10;
const AT_REST_AFTER: Duration = Duration::from_secs(45);

struct Site {
    pool: Pool,
    nodes: Vec<Node>,
    /// The first so many nodes start in racks of two.
    paired: Rc<Cell<u32>>,
    contents: Vec<u8>,
}

impl Site {
    async fn with_extents(world: World, size: usize, extents: usize) -> Self {
        let paired = Rc::new(Cell::new(0));
        let in_pairs = paired.clone();
        let configure = move |config: Config| Config {
            domain: (config.node.0 & !u32::from(config.node.0 < in_pairs.get())).to_string(),
            layout: LayoutPolicy::Striped,
            wide_stripes: true,
            shard_bytes: 128 << 10,
            least_coded_bytes: 64 << 10,
            ..config
        };
        let (pool, nodes) = Pool::with_flash(world, size, 4 << 20, configure).await;
        let contents = (0..extents * EXTENT_BYTES).map(|at| (at % 251 + at / 4099) as u8).collect();
        let site = Self { pool, nodes, paired, contents };
        create(&site.nodes[0].engine, site.contents.len()).await;
        site.write().await;
        site
    }

    async fn write(&self) {
        let txn =
            begin(&self.nodes[0].engine, Intent::Write, 0..self.contents.len()).await.unwrap();
        txn.write(0, &[(0, &self.contents)]).await.unwrap();
        txn.commit(Duration::from_secs(9)).await.unwrap();
    }

    async fn restart(&mut self, number: usize) {
        self.nodes[number].host.kill();
        self.nodes[number] = self.pool.start(number).await;
    }

    async fn replace_disk(&mut self, number: usize) {
        self.nodes[number].host.kill();
        self.pool.disks[number].wipe();
        self.nodes[number] = self.pool.start(number).await;
    }

    async fn drain(&self, number: usize) -> Result<()> {
        let engine = &self.nodes[0].engine;
        engine.drain(&operator(), NodeId(number as u32)).await?;
        sleep(AT_REST_AFTER).await;
        assert_eq!(engine.status().await.nodes[number].state, NodeState::Drained);
        Ok(())
    }

    /// Once the pool is at rest, every extent has so many data shards and parities on the first `size` nodes.
    async fn expect(&self, size: usize, (data, spare): (usize, usize)) {
        sleep(AT_REST_AFTER).await;
        let keys = self.nodes[..size].iter().flat_map(|node| node.store.keys());
        let cuts = keys.counts_by(|key| (key.name.extent, usize::from(key.name.data)));
        let cuts = BTreeSet::from_iter(cuts.into_iter().map(|((_, data), shards)| (data, shards)));
        assert_eq!(cuts, [(data, data + spare)].into());
        let engine = &self.nodes[0].engine;
        assert_eq!(engine.status().await.directory.unwrap().under_protected_bytes, 0);
        let reader = begin(engine, Intent::Read, 0..self.contents.len()).await.unwrap();
        assert!(read(&reader).await.unwrap() == self.contents);
    }
}

#[test]
fn fifteen_domains_that_lose_one_move_nothing_until_it_is_replaced() {
    World::run(0, async |world| {
        let mut site = Site::with_extents(world, 15, 8).await;
        site.nodes[14].host.kill();
        site.expect(14, (12, 2)).await;
        assert_eq!(total(&site.nodes, "repaired_bytes") + total(&site.nodes, "tasks_failed"), 0);
        site.replace_disk(14).await;
        site.expect(15, (12, 3)).await;
    });
}

#[test]
fn sixteen_domains_that_lose_two_keep_their_stripes() {
    World::run(0, async |world| {
        let site = Site::with_extents(world, 16, 8).await;
        site.nodes[14..].iter().for_each(|node| node.host.kill());
        site.expect(14, (12, 2)).await;
    });
}

/// With one node away a stripe lacks its third parity. One that is written meanwhile is cut 6+2.
#[test]
fn status_counts_what_lacks_a_third_parity_until_it_survives_three_losses() {
    for is_rewritten in [false, true] {
        World::run(0, async |world| {
            let mut site = Site::with_extents(world, 15, 8).await;
            let lacking_bytes = async |site: &Site| {
                site.nodes[0]
                    .engine
                    .status()
                    .await
                    .directory
                    .unwrap()
                    .safety
                    .lacking_third_parity_bytes
            };
            site.expect(15, (12, 3)).await;
            assert_eq!(lacking_bytes(&site).await, 0);
            site.nodes[14].host.kill();
            sleep(Duration::from_secs(6)).await;
            if is_rewritten {
                site.write().await;
            }
            sleep(AT_REST_AFTER).await;
            // The overwritten version is kept for the programs of the silent node.
            let versions = 1 + usize::from(is_rewritten);
            assert_eq!(lacking_bytes(&site).await, (versions * site.contents.len()) as u64);
            site.replace_disk(14).await;
            for waited_s in 0.. {
                if lacking_bytes(&site).await == 0 {
                    break;
                }
                assert!(waited_s < 120);
                sleep(Duration::from_secs(1)).await;
            }
            let status = site.nodes[0].engine.status().await;
            let others = (1..15).filter(|&it| !status.nodes[it].report.as_ref().unwrap().voter);
            others.take(3).for_each(|it| site.nodes[it].host.kill());
            let reader = begin(&site.nodes[0].engine, Intent::Read, 0..site.contents.len()).await;
            assert!(read(&reader.unwrap()).await.unwrap() == site.contents);
        });
    }
}

#[test]
fn drains_take_the_third_parity_and_then_the_width_and_both_come_back() {
    World::run(0, async |world| {
        let mut site = Site::with_extents(world, 15, 8).await;
        let sent = total(&site.nodes, "shards_sent");
        site.drain(14).await.unwrap();
        site.expect(15, (12, 2)).await;
        assert_eq!(total(&site.nodes, "shards_sent"), sent);
        site.drain(13).await.unwrap();
        site.expect(15, (6, 2)).await;
        site.replace_disk(13).await;
        site.replace_disk(14).await;
        site.expect(15, (12, 3)).await;
    });
}

/// As 6+2 on thirteen nodes, these extents take 77% or 92% of the flash. As 10+3 they would take under 90%.
#[test]
fn a_drain_is_turned_down_if_the_stripes_would_not_fit_with_two_parities() {
    for (extents, fits) in [(40, true), (48, false)] {
        World::run(0, async |world| {
            let site = Site::with_extents(world, 15, extents).await;
            site.drain(14).await.unwrap();
            let drained = site.drain(13).await;
            assert!(matches!(
                (&drained, fits),
                (Ok(()), true) | (Err(Error { kind: ErrorKind::NoSpace, reason: None, .. }), false)
            ));
        });
    }
}

#[test]
fn stripes_that_are_spread_over_fifteen_racks_keep_three_parities() {
    World::run(0, async |world| {
        let mut site = Site::with_extents(world, 16, 8).await;
        site.paired.set(2);
        site.restart(1).await;
        site.expect(16, (12, 3)).await;
        assert!(total(&site.nodes, "repaired_bytes") > 0);
    });
}

/// Every stripe of fifteen would need all ten nodes that are alone in their racks.
#[test]
fn racks_of_very_different_sizes_get_no_wide_stripes() {
    World::run(0, async |world| {
        let mut site = Site::with_extents(world, 20, 2).await;
        site.paired.set(10);
        for number in [1, 3, 5, 7, 9] {
            site.restart(number).await;
            sleep(Duration::from_secs(3)).await;
        }
        site.write().await;
        site.expect(20, (6, 2)).await;
    });
}

#[test]
fn stripes_are_widened_onto_a_slow_node_only_once_it_has_recovered() {
    World::run(0, async |world| {
        let site = Site::with_extents(world, 15, 8).await;
        site.pool.network.set_narrow_link(&address(14), Some(100_000));
        for _ in 0..2 {
            site.write().await;
            sleep(Duration::from_secs(5)).await;
        }
        sleep(AT_REST_AFTER).await;
        assert_eq!(site.nodes[14].store.shard_count(), 0);
        assert_eq!(total(&site.nodes, "repaired_bytes") + total(&site.nodes, "tasks_failed"), 0);
        site.pool.network.set_narrow_link(&address(14), None);
        site.expect(15, (12, 3)).await;
    });
}
