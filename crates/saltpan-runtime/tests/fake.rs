//! The fakes keep the contracts of what they stand in for, and are no kinder than those.
#![allow(clippy::unwrap_used, reason = "helpers of tests")]

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use saltpan_runtime::fake::{FakeDisk, FakeHost, FakeNetwork, World};
use saltpan_runtime::{Handler, Lane, Message, Network, Service, Unreachable};
use tokio::time::sleep;

/// Notes each number that it is sent, and answers after that many milliseconds.
#[derive(Default)]
struct Sleeper(Mutex<Vec<u64>>);

impl Handler for Sleeper {
    fn handle(self: Arc<Self>, request: Message) -> BoxFuture<'static, Message> {
        let number = request.decode().unwrap();
        self.0.lock().push(number);
        Box::pin(async move {
            sleep(Duration::from_millis(number)).await;
            request
        })
    }
}

struct Pair {
    network: FakeNetwork,
    caller: Arc<dyn Network>,
    server: FakeHost,
    heard: Arc<Sleeper>,
}

impl Pair {
    fn new(world: &World) -> Self {
        let (network, server, heard) =
            (FakeNetwork::new(world), world.boot(), Arc::<Sleeper>::default());
        network.attach(&server, "b").serve(Service::Engine, heard.clone());
        Self { caller: network.attach(&world.boot(), "a"), network, server, heard }
    }

    async fn call(&self, number: u64) -> Result<(), Unreachable> {
        self.caller.call("b", Lane::Urgent, Service::Engine, Message::new(&number)).await.map(drop)
    }
}

#[test]
fn busy_peers_are_awaited_frozen_ones_lost_and_dead_ones_refuse() {
    World::run(1, async |world| {
        let pair = Pair::new(&world);
        assert_eq!(pair.call(60_000).await, Ok(()));
        pair.server.pause();
        let before = world.now();
        assert_eq!(pair.call(0).await, Err(Unreachable::Lost));
        assert!((1900..2500).contains(&(world.now() - before).as_millis()));
        pair.server.resume();
        assert_eq!(pair.call(0).await, Ok(()));
        pair.server.kill();
        assert_eq!(pair.call(0).await, Err(Unreachable::NotSent));
    });
}

#[test]
fn a_lost_request_may_have_arrived_or_may_yet() {
    World::run(2, async |world| {
        let pair = Pair::new(&world);
        pair.network.cut_one_way("b", "a");
        assert_eq!(pair.call(1).await, Err(Unreachable::Lost));
        pair.network.cut("a", "b");
        assert_eq!(pair.call(2).await, Err(Unreachable::Lost));
        assert_eq!(*pair.heard.0.lock(), [1]);
        pair.network.heal();
        sleep(Duration::from_secs(2)).await;
        assert_eq!(*pair.heard.0.lock(), [1, 2]);
    });
}

#[test]
fn messages_arrive_in_order() {
    World::run(3, async |world| {
        let pair = Pair::new(&world);
        (0..100u64)
            .for_each(|number| pair.caller.send("b", Service::Engine, Message::new(&number)));
        sleep(Duration::from_secs(1)).await;
        assert_eq!(*pair.heard.0.lock(), Vec::from_iter(0..100));
    });
}

#[test]
fn the_seed_alone_orders_tasks() {
    let order = |seed| {
        World::run(seed, async |world| {
            let (order, (go, gate)) =
                (Arc::new(Mutex::new(Vec::new())), tokio::sync::watch::channel(()));
            for task in 0..20 {
                let (order, mut gate) = (order.clone(), gate.clone());
                world.boot().host().spawn(async move {
                    gate.changed().await.unwrap();
                    order.lock().push(task);
                });
            }
            sleep(Duration::from_secs(1)).await;
            go.send_replace(());
            sleep(Duration::from_secs(1)).await;
            order.lock().clone()
        })
    };
    assert_eq!(order(4), order(4));
    assert_ne!(order(4), order(5));
}

#[test]
#[should_panic(expected = "on a host")]
fn a_panic_in_a_task_fails_the_run() {
    World::run(5, async |world| {
        world.boot().host().spawn(async { panic!("on a host") });
        sleep(Duration::from_secs(1)).await;
    });
}

#[test]
fn a_power_cut_keeps_what_was_synced_and_tears_the_rest() {
    let survivors = |seed| {
        World::run(seed, async |world| {
            let (disk, host) = (FakeDisk::new(&world), world.boot());
            let files = disk.mount(&host);
            let file = files.open("f").await.unwrap();
            file.write_at(0, vec![Bytes::from(vec![1; 8192])]).await.unwrap();
            file.sync().await.unwrap();
            files.sync().await.unwrap();
            file.write_at(0, vec![Bytes::from(vec![2; 8192])]).await.unwrap();
            host.kill();
            assert!(file.sync().await.is_err());
            disk.cut_power();
            let file = disk.mount(&world.boot()).open("f").await.unwrap();
            let read = file.read_at(0, 8192).await.unwrap();
            (read[0], read[4096])
        })
    };
    let seen: BTreeSet<_> = (0..100).map(survivors).collect();
    assert_eq!(seen, [(1, 1), (1, 2), (2, 1), (2, 2)].into());
}
