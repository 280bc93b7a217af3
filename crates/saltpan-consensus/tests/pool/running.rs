//! A pool that keeps its quorum throughout.

use std::collections::BTreeSet;
use std::time::Duration;

use saltpan_consensus::{Control, Freshness};
use saltpan_proto::directory::{
    Answer, Applied, Command, LockOwner, LockRequest, NodeState, Query,
};
use saltpan_proto::{Declared, Error, ErrorKind, Index, Intent, NodeId, PoolId};
use saltpan_runtime::fake::{Conditions, FakeNetwork, World};
use tokio::time::{Instant, sleep};

use crate::agent::{Agent, operator};
use crate::harness::{Pool, address, for_seeds, seconds};

#[test]
fn a_pool_grows_to_five_voters_or_as_many_as_it_has_nodes() {
    for_seeds(0..4, async |world| {
        for size in [1, 2, 3, 4, 5, 8] {
            let pool = Pool::up(world.clone(), size).await;
            sleep(seconds(1)).await;
            assert_eq!(pool.voters().len(), size.min(5));
            assert!(pool.ledger.lock().reads_checked > 0);
            pool.cut_power(&pool.all());
        }
    });
}

#[test]
fn hazard_2_voters_span_failure_domains() {
    for_seeds(0..8, async |world| {
        let pool = Pool::found(world, 15, 5).await;
        sleep(seconds(5)).await;
        let domains: BTreeSet<usize> = pool.voters().iter().map(|voter| voter % 5).collect();
        assert_eq!((pool.voters().len(), domains.len()), (5, 5));
    });
}

/// How long a node that was left alone cannot commit after the leader and another voter fail.
async fn stall(world: World, fail: impl Fn(&Pool, usize)) -> Duration {
    let pool = Pool::up(world, 8).await;
    let leader = pool.leader().unwrap();
    let followers = pool.voters().into_iter().filter(|&voter| voter != leader).collect();
    fail(&pool, pool.choose(1, followers)[0]);
    fail(&pool, leader);
    let failed_at = pool.world.now();
    pool.write(pool.choose(1, pool.running())[0], seconds(10)).await.unwrap();
    let stall = pool.world.now() - failed_at;
    println!("stall_ms {}", stall.as_millis());
    pool.await_health(seconds(15)).await;
    stall
}

#[test]
fn commits_go_on_within_a_second_of_the_death_of_the_leader_and_a_voter() {
    for_seeds(0..16, async |world| assert!(stall(world, Pool::kill).await < seconds(1)));
}

#[test]
fn commits_go_on_within_three_seconds_of_the_leader_and_a_voter_freezing() {
    let freeze = |pool: &Pool, node: usize| pool.nodes[node].host.pause();
    for_seeds(0..16, async |world| assert!(stall(world, freeze).await < seconds(3)));
}

#[test]
fn a_leader_that_is_cut_off_never_answers_as_the_newest() {
    for_seeds(0..8, async |world| {
        let pool = Pool::up(world, 5).await;
        let old = pool.leader().unwrap();
        // Frozen, it still believes that it leads when it wakes.
        pool.nodes[old].host.pause();
        pool.network.isolate(&address(old));
        let name = pool.write(pool.running()[0], seconds(5)).await.unwrap();
        pool.nodes[old].host.resume();
        assert!(pool.agent(old).unwrap().control.role().leader);
        let ask = async |agent: Agent| {
            agent.control.ask(Query::Array { name }, Freshness::Newest, seconds(3)).await
        };
        assert!(matches!(
            pool.on(old, ask).await,
            Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })
        ));
        pool.network.heal();
        pool.await_health(seconds(10)).await;
    });
}

/// The asker's witnesses are cut off from it, or know of the later term, or one of them does not.
#[test]
fn a_deposed_leader_gives_no_old_answer_to_a_node_that_still_reaches_it() {
    for_seeds(0..24, async |world| {
        let pool = Pool::up(world, 7).await;
        let (old, voters) = (pool.leader().unwrap(), pool.voters());
        let asker = pool.all_but(&voters)[0];
        let followers = Vec::from_iter(voters.into_iter().filter(|&it| it != old));
        let behind = [old, asker, followers[0]];
        behind.iter().for_each(|&node| pool.nodes[node].host.pause());
        let cut_off = if pool.rng.index(2) == 0 { &behind[..] } else { &[old, followers[0]] };
        for &node in cut_off {
            let others = pool.all_but(&behind).into_iter();
            others.for_each(|other| pool.network.cut(&address(node), &address(other)));
        }
        let name = pool.write(followers[1], seconds(9)).await.unwrap();
        behind.iter().for_each(|&node| pool.nodes[node].host.resume());
        assert!(pool.agent(old).unwrap().control.role().leader);
        let answer = pool.on(asker, async |agent| find_array(&agent, name).await).await;
        assert!(
            matches!(answer, Ok(_) | Err(Error { kind: ErrorKind::Unavailable, reason: None, .. })),
            "{answer:?}"
        );
    });
}

#[test]
fn the_newest_answer_takes_one_round_trip_also_while_a_voter_is_frozen() {
    for_seeds(0..8, async |world| {
        let pool = Pool::up(world, 5).await;
        let name = pool.write(0, seconds(1)).await.unwrap();
        let followers = pool.all_but(&[pool.leader().unwrap()]);
        pool.network.set_conditions(Conditions { delay_ms: 20..21, ..Conditions::default() });
        pool.nodes[followers[1]].host.pause();
        let slow = pool.on(followers[0], async move |agent| {
            let mut slow = 0;
            for _ in 0..100 {
                let started = Instant::now();
                find_array(&agent, name.clone()).await.unwrap();
                slow += u32::from(started.elapsed() > Duration::from_millis(60));
            }
            slow
        });
        assert!(slow.await < 25);
    });
}

async fn find_array(agent: &Agent, name: String) -> Result<Answer, Error> {
    agent.control.ask(Query::Array { name }, Freshness::Newest, seconds(3)).await
}

#[test]
fn nodes_that_are_cut_off_from_the_leader_alone_go_on_committing() {
    for_seeds(0..8, async |world| {
        let pool = Pool::up(world, 8).await;
        let leader = pool.leader().unwrap();
        let mut cut_off = pool.all_but(&pool.voters());
        cut_off.extend(pool.voters().into_iter().find(|&voter| voter != leader));
        for &node in &cut_off {
            pool.network.cut(&address(leader), &address(node));
        }
        sleep(seconds(6)).await;
        for _ in 0..10 {
            for &node in &cut_off {
                pool.write(node, seconds(1)).await.unwrap();
            }
            sleep(seconds(1)).await;
        }
        pool.network.heal();
        pool.await_health(seconds(10)).await;
        pool.check_ledger().await;
    });
}

#[test]
fn a_leader_that_reaches_only_a_bare_quorum_ends_nobodys_lease() {
    for_seeds(0..24, async |world| {
        let pool = Pool::up(world, 8).await;
        let leader = pool.leader().unwrap();
        let mut quorum =
            pool.choose(2, pool.voters().into_iter().filter(|&v| v != leader).collect());
        quorum.push(leader);
        let incarnations =
            || pool.all().into_iter().map(|node| Some(pool.agent(node)?.next_txn()?.incarnation));
        let before: Vec<_> = incarnations().collect();
        for node in pool.all_but(&quorum) {
            pool.network.cut(&address(leader), &address(node));
        }
        let write = async |node| {
            for _ in 0..20 {
                pool.write(node, seconds(5)).await.unwrap();
                sleep(seconds(1) / 3).await;
            }
        };
        futures::future::join_all(pool.all().repeat(3).into_iter().map(write)).await;
        assert_eq!(incarnations().collect::<Vec<_>>(), before);
    });
}

#[test]
fn the_pool_survives_two_more_losses_once_its_voters_are_replaced() {
    for_seeds(0..4, async |world| {
        let mut pool = Pool::up(world, 9).await;
        pool.write_much().await;
        for _ in 0..2 {
            pool.cut_power(&pool.choose(2, pool.voters()));
            pool.await_health(seconds(10)).await;
        }
        // The former voters come back, and give up their logs.
        let former = pool.all_but(&pool.running());
        pool.start_all(former.clone()).await;
        pool.await_health(seconds(10)).await;
        for node in former {
            let files = || pool.nodes[node].disk.files();
            let has_no_log = || files().iter().all(|(name, _)| !name.contains("log"));
            pool.await_that(seconds(1), "it drops its log", has_no_log).await;
        }
    });
}

#[test]
fn voters_return_to_a_live_quorum_with_any_disk() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 5).await;
        let old: Vec<_> = pool.nodes.iter().map(|node| node.disk.copy()).collect();
        for round in 0..4 {
            if round == 2 {
                pool.write_much().await;
            }
            let victims = pool.choose(2, pool.all());
            pool.cut_power(&victims);
            pool.nodes[victims[0]].disk.roll_back(&old[victims[0]]);
            pool.nodes[victims[1]].disk.wipe();
            pool.start_all(victims).await;
            pool.await_health(seconds(10)).await;
        }
    });
}

#[test]
fn a_drain_ends_only_after_the_vote_and_the_lead_have_moved() {
    for_seeds(0..8, async |world| {
        for size in [4, 5, 8] {
            let pool = Pool::up(world.clone(), size).await;
            let (leader, other) =
                pool.leader().map(|leader| (leader, (leader + 1) % size)).unwrap();
            let node = NodeId(leader as u32);
            let drain = Command::Drain { node, mode: Default::default(), user: operator() };
            let submit = async |agent: Agent| agent.control.submit(drain, seconds(5)).await;
            pool.on(other, submit).await.unwrap().unwrap();
            let control = pool.agent(other).unwrap().control;
            let is_drained =
                || control.last_membership().members[&node].state == NodeState::Drained;
            pool.await_that(seconds(5), "the drain ends", is_drained).await;
            assert_eq!(pool.agent(leader).unwrap().control.role(), Default::default());
            pool.kill(leader);
            pool.await_health(seconds(1)).await;
            // The others make a quorum of their own, with the losses that their number allows.
            pool.cut_power(&pool.choose((pool.voters().len() - 1) / 2, pool.voters()));
            pool.write(pool.running()[0], seconds(3)).await.unwrap();
            pool.cut_power(&pool.all());
        }
    });
}

#[test]
fn a_drain_waits_for_a_replacement_that_is_slow_to_catch_up() {
    for_seeds(0..4, async |world| {
        let pool = Pool::up(world, 6).await;
        let (voter, spare) = (pool.choose(1, pool.voters())[0], pool.all_but(&pool.voters())[0]);
        pool.nodes[spare].disk.set_latency_ms(100..150);
        let node = NodeId(voter as u32);
        let drain = Command::Drain { node, mode: Default::default(), user: operator() };
        let submit = async |agent: Agent| agent.control.submit(drain, seconds(5)).await;
        pool.on(voter, submit).await.unwrap().unwrap();
        let control = pool.agent(voter).unwrap().control;
        let is_drained = || control.last_membership().members[&node].state == NodeState::Drained;
        pool.await_that(seconds(15), "the drain ends", is_drained).await;
        assert!(!control.role().voter);
        pool.cut_power(&[voter]);
        pool.cut_power(&pool.choose(2, pool.all_but(&[voter, spare])));
        pool.write(spare, seconds(10)).await.unwrap();
    });
}

#[test]
fn an_idle_pool_reports_all_its_voters() {
    for_seeds(0..8, async |world| {
        let pool = Pool::found(world, 5, 5).await;
        pool.ledger.lock().is_closed = true;
        pool.await_that(seconds(2), "five voters", || pool.voters().len() == 5).await;
    });
}

#[test]
fn a_watch_returns_as_soon_as_its_answer_changes() {
    for_seeds(0..8, async |world| {
        let pool = Pool::up(world, 8).await;
        let name = pool.write(0, seconds(1)).await.unwrap();
        let waited = pool.on(pool.rng.index(8), async move |agent| {
            let control = &agent.control;
            let answer = control.ask(Query::Array { name }, Freshness::Newest, seconds(1)).await;
            let Ok(Answer::Array(array)) = answer else { panic!("{answer:?}") };
            let lock = async |txn, thread| {
                let ranges =
                    vec![Declared { array: array.id, intent: Intent::Write(Index::default()) }];
                let owner = LockOwner { pid: 1, thread };
                let request = LockRequest {
                    txn,
                    user: operator(),
                    owner,
                    ranges,
                    batch: None,
                    may_wait: false,
                    despite_drain: false,
                };
                control.submit(Command::Lock(request), seconds(1)).await.unwrap().unwrap()
            };
            let (holder, waiter) = (agent.next_txn().unwrap(), agent.next_txn().unwrap());
            lock(holder, 1).await;
            assert_eq!(lock(waiter, 2).await, Applied::Queued);
            let answer = control.ask(Query::Status, Freshness::Newest, seconds(1)).await;
            let Ok(Answer::Status(status)) = answer else { panic!("{answer:?}") };
            let watch =
                || control.watch(Query::Granted { txn: waiter }, status.version, seconds(5));
            assert_eq!(watch().await, Ok(Answer::Pending));
            let started = tokio::time::Instant::now();
            let release = async {
                sleep(Duration::from_millis(300)).await;
                control.submit(Command::Close { txn: holder }, seconds(1)).await.unwrap().unwrap();
            };
            let (answer, ()) = tokio::join!(watch(), release);
            assert!(matches!(answer, Ok(Answer::Granted(_))), "{answer:?}");
            started.elapsed()
        });
        assert!((300..340).contains(&waited.await.as_millis()));
    });
}

#[test]
fn hazard_10_voters_with_full_disks_go_on_committing() {
    for_seeds(0..2, async |world| {
        let mut pool = Pool::up(world, 5).await;
        pool.nodes.iter().for_each(|node| node.disk.set_full(true));
        // Enough batches to go round both files.
        for _ in 0..2500 {
            pool.write(0, seconds(1)).await.unwrap();
        }
        pool.cut_power(&pool.all());
        pool.start_all(pool.all()).await;
        pool.await_health(seconds(10)).await;
    });
}

#[test]
fn a_failed_sync_is_never_acknowledged() {
    for_seeds(0..8, async |world| {
        let mut pool = Pool::up(world, 5).await;
        let failing = pool.choose(3, pool.all());
        failing.iter().for_each(|&node| pool.nodes[node].disk.set_failing_syncs(true));
        assert!(pool.write(0, seconds(5)).await.is_err());
        failing.iter().for_each(|&node| pool.nodes[node].disk.set_failing_syncs(false));
        pool.await_health(seconds(15)).await;
        // What those syncs covered may still read back, until now.
        pool.cut_power(&pool.all());
        pool.all_but(&failing).iter().for_each(|&node| pool.nodes[node].disk.wipe());
        pool.ledger.lock().may_rest_on_one_disk = true;
        pool.start_all(pool.all()).await;
        pool.await_health(seconds(15)).await;
        pool.write(0, seconds(5)).await.unwrap();
        assert!(pool.ledger.lock().stops_on_one_disk > 0, "three disks were taken for proof");
    });
}

#[test]
fn a_voter_whose_flash_fails_is_replaced_although_it_holds_its_lease() {
    for_seeds(0..8, async |world| {
        let pool = Pool::up(world, 8).await;
        let failing = pool.choose(2, pool.voters());
        failing.iter().for_each(|&node| pool.nodes[node].disk.set_failing_syncs(true));
        pool.write(0, seconds(3)).await.unwrap();
        sleep(seconds(1)).await;
        pool.await_health(seconds(15)).await;
        assert!(pool.voters().iter().all(|voter| !failing.contains(voter)));
    });
}

#[test]
fn a_voter_whose_flash_hangs_is_replaced_although_it_answers() {
    for_seeds(0..2, async |world| {
        let pool = Pool::up(world, 6).await;
        let spare = pool.all_but(&pool.voters())[0];
        pool.nodes[pool.choose(1, pool.voters())[0]].disk.set_latency_ms(600_000..600_001);
        pool.await_that(seconds(30), "the spare votes", || pool.voters().contains(&spare)).await;
    });
}

#[test]
fn a_voter_whose_flash_hangs_holds_only_so_much_of_the_log_and_catches_up_afterwards() {
    for_seeds(0..2, async |world| {
        let pool = Pool::up(world, 5).await;
        let leader = pool.leader().unwrap();
        let others = pool.all_but(&[leader]);
        let stuck = &pool.nodes[others[0]];
        let log_bytes = stuck.host.host().metrics().counter("directory_log_used_bytes");
        stuck.disk.set_latency_ms(60_000..60_001);
        let mut most_bytes = 0;
        for _ in 0..200 {
            let write = async |agent: Agent| agent.write(200 << 10, seconds(5)).await;
            pool.on(leader, write).await.unwrap();
            sleep(Duration::from_millis(200)).await;
            most_bytes = most_bytes.max(log_bytes.get());
        }
        assert!((8 << 20..20 << 20).contains(&most_bytes), "it held {most_bytes} bytes");

        stuck.disk.set_latency_ms(0..2);
        sleep(seconds(30)).await;
        // Nothing commits now without it.
        others[1..3].iter().for_each(|&node| pool.kill(node));
        pool.await_health(seconds(15)).await;
    });
}

#[test]
fn a_voter_whose_flash_hangs_keeps_to_its_memory_also_before_it_stops() {
    for_seeds(0..2, async |world| {
        let pool = Pool::up(world, 5).await;
        let leader = pool.leader().unwrap();
        let stuck = &pool.nodes[pool.all_but(&[leader])[0]];
        let log_bytes = stuck.host.host().metrics().counter("directory_log_used_bytes");
        stuck.disk.set_hung(true);
        let mut most_bytes = 0;
        for _ in 0..200 {
            let write = async |agent: Agent| agent.write(200 << 10, seconds(5)).await;
            pool.on(leader, write).await.unwrap();
            sleep(Duration::from_millis(25)).await;
            most_bytes = most_bytes.max(log_bytes.get());
        }
        assert!((8 << 20..20 << 20).contains(&most_bytes), "it held {most_bytes} bytes");
    });
}

#[test]
fn hazard_10_a_leader_whose_flash_stalls_hands_over() {
    for_seeds(0..4, async |world| {
        let pool = Pool::up(world, 5).await;
        let leader = pool.leader().unwrap();
        pool.nodes[leader].disk.set_latency_ms(60_000..60_001);
        sleep(Duration::from_millis(100)).await;
        pool.write(leader, seconds(5)).await.unwrap();
        assert_ne!(pool.leader(), Some(leader));
    });
}

#[test]
fn a_disk_is_founded_once_and_serves_no_other_pool() {
    for_seeds(0..1, async |world| {
        let pool = Pool::up(world.clone(), 1).await;
        pool.kill(0);
        let (host, mut config) = (world.boot(), pool.config(0));
        let (disk, files) = (pool.nodes[0].disk.mount(&host), pool.nodes[0].disk.files());
        let again = saltpan_consensus::found(disk.clone(), &config).await;
        assert!(matches!(again, Err(Error { kind: ErrorKind::AlreadyExists, .. })));
        config.pool = PoolId(8);
        let network = FakeNetwork::new(&world).attach(&host, "stranger");
        let error = Control::start(host.host(), network, disk, config).await.err().unwrap();
        assert!(error.to_string().contains("belongs to pool 0000000000000007"), "{error}");
        assert_eq!(pool.nodes[0].disk.files(), files);
    });
}

#[test]
fn with_any_two_nodes_down_no_commit_waits_long_for_a_witness() {
    for_seeds(0..32, async |world| {
        let size = 5 + world.rng().index(4);
        let pool = Pool::up(world, size).await;
        let leader = pool.leader().unwrap();
        for node in pool.choose(2, pool.all_but(&[leader])) {
            if pool.rng.percent(50) { pool.nodes[node].host.pause() } else { pool.kill(node) }
        }
        // Until the two have lost their leases, and their seats have been filled.
        let end = pool.world.now() + seconds(10);
        while pool.world.now() < end {
            pool.write(leader, Duration::from_millis(250)).await.unwrap();
            sleep(Duration::from_millis(50)).await;
        }
    });
}

#[test]
fn a_failover_costs_each_node_of_a_large_pool_few_polls() {
    for_seeds(0..2, async |world| {
        let pool = Pool::up(world, 64).await;
        let leader = pool.leader().unwrap();
        let voter = pool.voters().into_iter().find(|&voter| voter != leader).unwrap();
        let others = pool.all_but(&pool.voters());
        let polls = || -> u64 {
            let of = |&node: &usize| {
                pool.nodes[node].host.host().metrics().counter("directory_polls_served").get()
            };
            pool.all().iter().map(of).sum()
        };
        let (before, killed_at) = (polls(), pool.world.now());
        [leader, voter].into_iter().for_each(|node| pool.kill(node));
        pool.write(others[0], seconds(2)).await.unwrap();
        let stall = pool.world.now() - killed_at;
        sleep(seconds(1)).await;
        let each = (polls() - before) / others.len() as u64;
        assert!(each <= 20, "{each} polls served for each node, in a stall of {stall:?}");
    });
}
