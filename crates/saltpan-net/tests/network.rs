//! The network's contract, over real sockets.
#![allow(clippy::unwrap_used, reason = "a test may panic")]

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use saltpan_net::{NetConfig, PoolKey, TcpNetwork};
use saltpan_runtime::{
    Destination, Handler, Lane, Message, Metrics, Network, Service, Unreachable, on_behalf_of,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::time::sleep;

/// Echoes each request, after as many milliseconds as its head says.
#[derive(Default)]
struct Echo(Mutex<Vec<u64>>);

impl Handler for Echo {
    fn handle(self: Arc<Self>, request: Message) -> BoxFuture<'static, Message> {
        let delay_ms = request.decode().unwrap();
        self.0.lock().push(delay_ms);
        Box::pin(async move {
            sleep(Duration::from_millis(delay_ms)).await;
            request
        })
    }
}

struct Node {
    network: Arc<TcpNetwork>,
    address: String,
    metrics: Metrics,
    echo: Arc<Echo>,
    /// Control, then data.
    runtimes: Vec<Runtime>,
}

impl Node {
    fn new(key: &PoolKey) -> Self {
        Self::with_data_threads(key, 1)
    }

    fn with_data_threads(key: &PoolKey, threads: usize) -> Self {
        let runtime =
            |count| Builder::new_multi_thread().worker_threads(count).enable_all().build().unwrap();
        let (runtimes, metrics) = (vec![runtime(1), runtime(threads)], Metrics::default());
        let config = NetConfig {
            listen: "127.0.0.1:0".into(),
            address: "myself:1".into(),
            key: key.clone(),
        };
        let (control, data) = (runtimes[0].handle().clone(), runtimes[1].handle().clone());
        let network = TcpNetwork::bind(config, control, data, metrics.clone()).unwrap();
        let echo = Arc::new(Echo::default());
        network.serve(Service::Engine, echo.clone());
        Self { address: network.local_address().to_string(), network, metrics, echo, runtimes }
    }

    fn pair() -> (Self, Self) {
        let key = PoolKey::generate();
        (Self::new(&key), Self::new(&key))
    }

    async fn call(&self, to: &str, lane: Lane, delay_ms: u64) -> Result<(), Unreachable> {
        self.network.call(to, lane, Service::Engine, Message::new(&delay_ms)).await.map(drop)
    }

    /// Holds up some of its threads until the result is dropped.
    fn hold(&self, threads: std::ops::Range<usize>) -> impl Sized + use<> {
        let hold = |runtime: &Runtime| {
            let (release, released) = std::sync::mpsc::sync_channel::<()>(0);
            runtime.spawn(async move { while released.recv().is_ok() {} });
            release.send(()).unwrap();
            release
        };
        self.runtimes[threads].iter().map(hold).collect::<Vec<_>>()
    }

    fn count(&self, name: &'static str) -> u64 {
        self.metrics.counter(name).get()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.runtimes.drain(..).for_each(Runtime::shutdown_background);
    }
}

async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let started = Instant::now();
    while !holds().await {
        assert!(started.elapsed() < Duration::from_secs(40));
        sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn bodies_of_every_size_come_back_whole_aligned_and_counted() {
    let (a, b) = Node::pair();
    let sizes = [0, 1, 2047, 2048, 61_439, 61_440, 61_441, 122_880, 122_881, 1 << 20, 64 << 20];
    join_all(sizes.map(async |size: usize| {
        let body: Vec<u8> = (0..size).map(|at| (at % 251) as u8).collect();
        let request = Message::with_body(&0u64, body.clone().into());
        let reply = a.network.call(&b.address, Lane::Read, Service::Engine, request).await.unwrap();
        assert!(reply.body == body);
        assert!(size < 4096 || reply.body.as_ptr().addr().is_multiple_of(4096));
    }))
    .await;
    let total = sizes.iter().sum::<usize>() as u64;
    assert_eq!([a.count("data_sent_bytes"), b.count("data_received_bytes")], [total; 2]);
}

/// It is withdrawn once it has been filled up to some offset.
struct Landing(Mutex<Vec<u8>>, usize);

impl Destination for Landing {
    fn len(&self) -> usize {
        self.0.lock().len()
    }

    fn fill(&self, at: std::ops::Range<usize>, write: &mut dyn FnMut(&mut [u8])) -> bool {
        (at.start < self.1).then(|| write(&mut self.0.lock()[at])).is_some()
    }
}

#[tokio::test]
async fn a_body_goes_to_a_destination_of_its_length_until_that_is_withdrawn() {
    let (a, b) = Node::pair();
    let body: Vec<u8> = (0..200_000).map(|at| (at % 251 + 1) as u8).collect();
    let (all, record) = (body.len(), 60 << 10);
    for (to, len, until, landed) in [
        (&b.address[..], all, record, record),
        (&b.address, all, all, all),
        (&b.address, all + 1, all, 0),
        ("myself:1", all, all, all),
    ] {
        let into = Arc::new(Landing(vec![0; len].into(), until));
        let request = Message::with_body(&0u64, body.clone().into());
        let reply = a.network.call_into(to, Lane::Read, Service::Engine, request, into.clone());
        assert!(reply.await.unwrap().body == if len == all { &[] } else { &body[..] });
        assert!(*into.0.lock() == [&body[..landed], &vec![0; len - landed]].concat());
    }
    assert_eq!(a.count("data_received_bytes"), 3 * all as u64);
}

#[tokio::test]
async fn more_calls_than_a_link_takes_at_once_are_all_answered() {
    let (a, b) = Node::pair();
    let replies = join_all((0..5000).map(|_| a.call(&b.address, Lane::Control, 20))).await;
    assert!(replies.iter().all(Result::is_ok));
    assert_eq!(a.count("connections"), 1);
}

#[tokio::test]
async fn a_large_node_spreads_a_busy_bulk_lane_over_several_connections() {
    let key = PoolKey::generate();
    let (a, b) = (Node::with_data_threads(&key, 12), Node::new(&key));
    a.call(&b.address, Lane::Control, 0).await.unwrap();
    for _ in 0..20 {
        a.call(&b.address, Lane::Write, 0).await.unwrap();
    }
    assert_eq!(a.count("connections"), 2);
    for lane in [Lane::Write, Lane::Control] {
        let replies = join_all((0..100).map(|_| a.call(&b.address, lane, 200))).await;
        assert!(replies.iter().all(Result::is_ok));
    }
    assert_eq!(a.count("connections"), 1 + 12);
}

#[tokio::test]
async fn notices_arrive_in_order_and_the_own_address_needs_no_socket() {
    let (a, b) = Node::pair();
    (0..500u64).for_each(|n| a.network.send(&b.address, Service::Engine, Message::new(&n)));
    eventually(async || b.echo.0.lock().len() == 500).await;
    assert!(b.echo.0.lock().is_sorted());
    b.call("myself:1", Lane::Write, 0).await.unwrap();
    let unserved = a.network.call(&b.address, Lane::Control, Service::Cache, Message::default());
    assert_eq!(unserved.await.err(), Some(Unreachable::Lost));
}

#[tokio::test]
async fn only_so_many_bytes_of_notices_wait_for_a_link() {
    let (a, b) = Node::pair();
    let notice = Message { body: vec![0; 1 << 20].into(), ..Message::new(&0u64) };
    // The second time shows that the room comes back.
    for _ in 0..2 {
        let busy = a.hold(0..1);
        (0..100).for_each(|_| a.network.send(&b.address, Service::Engine, notice.clone()));
        drop(busy);
        a.call(&b.address, Lane::Control, 1).await.unwrap();
        let notices = b.echo.0.lock().drain(..).filter(|&number| number == 0).count();
        assert!((16..=32).contains(&notices), "{notices} were queued");
    }
}

#[tokio::test]
async fn a_busy_peer_is_waited_for() {
    let (a, b) = Node::pair();
    let busy = b.hold(1..2);
    let release = async {
        sleep(Duration::from_secs(4)).await;
        drop(busy);
    };
    assert_eq!(tokio::join!(a.call(&b.address, Lane::Write, 0), release).0, Ok(()));
}

#[tokio::test]
async fn a_frozen_peer_fails_calls_then_fails_them_at_once_until_it_wakes() {
    let (a, b) = Node::pair();
    a.call(&b.address, Lane::Read, 0).await.unwrap();
    let (frozen, started) = (b.hold(0..2), Instant::now());
    assert_eq!(a.call(&b.address, Lane::Read, 0).await, Err(Unreachable::Lost));
    assert!((1500..4000).contains(&started.elapsed().as_millis()));
    let next = futures::FutureExt::now_or_never(a.call(&b.address, Lane::Urgent, 0));
    assert_eq!(next, Some(Err(Unreachable::NotSent)));
    drop(frozen);
    eventually(async || a.call(&b.address, Lane::Read, 0).await.is_ok()).await;
}

#[tokio::test]
async fn a_pause_of_the_caller_is_not_blamed_on_the_peer() {
    let (a, b) = Node::pair();
    let pause = async {
        sleep(Duration::from_millis(200)).await;
        let _paused = a.hold(0..2);
        sleep(Duration::from_secs(3)).await;
    };
    assert_eq!(tokio::join!(a.call(&b.address, Lane::Read, 4000), pause).0, Ok(()));
}

#[tokio::test]
async fn a_dead_peer_loses_calls_and_is_then_not_sent_to() {
    let (a, b) = Node::pair();
    let address = b.address.clone();
    let kill = async move {
        eventually(async || !b.echo.0.lock().is_empty()).await;
        drop(b);
    };
    assert_eq!(tokio::join!(a.call(&address, Lane::Read, 60_000), kill).0, Err(Unreachable::Lost));
    eventually(async || a.call(&address, Lane::Read, 0).await == Err(Unreachable::NotSent)).await;
}

#[tokio::test]
async fn idle_connections_are_closed_at_both_ends() {
    let (a, b) = Node::pair();
    a.call(&b.address, Lane::Read, 0).await.unwrap();
    a.call(&b.address, Lane::Control, 0).await.unwrap();
    assert_eq!(b.count("connections"), 2);
    eventually(async || a.count("connections") + b.count("connections") == 0).await;
    a.call(&b.address, Lane::Read, 0).await.unwrap();
}

#[tokio::test]
async fn a_retired_secret_ends_its_connections() {
    let old = PoolKey::generate();
    let (both, thief) = (old.rotated(), Node::new(&old));
    let (a, b) = (Node::new(&both), Node::new(&both));
    a.call(&thief.address, Lane::Read, 0).await.unwrap();
    thief.call(&b.address, Lane::Read, 0).await.unwrap();
    let retire = async {
        eventually(async || b.echo.0.lock().len() == 3).await;
        b.network.set_key(both.without_previous());
    };
    let calls = (thief.call(&b.address, Lane::Read, 60_000), a.call(&b.address, Lane::Read, 500));
    let (thiefs, members, ()) = tokio::join!(calls.0, calls.1, retire);
    assert_eq!((thiefs, members), (Err(Unreachable::Lost), Ok(())));
    assert_eq!(thief.call(&b.address, Lane::Read, 0).await, Err(Unreachable::NotSent));
}

#[tokio::test]
async fn unauthenticated_peers_get_nothing_and_keep_no_member_out() {
    let (a, b) = Node::pair();
    let stranger = Node::new(&PoolKey::generate());
    assert_eq!(stranger.call(&b.address, Lane::Control, 0).await, Err(Unreachable::NotSent));
    let mut sockets = Vec::new();
    for garbage_bytes in (0..200).chain([1 << 20]) {
        let mut socket = TcpStream::connect(&b.address).await.unwrap();
        let _ = socket.write_all(&vec![0xff; garbage_bytes]).await;
        sockets.push(socket);
    }
    assert!(b.echo.0.lock().is_empty());
    a.call(&b.address, Lane::Control, 0).await.unwrap();
    for mut socket in sockets {
        assert_eq!(socket.read(&mut [0; 1]).await.unwrap_or(0), 0);
    }
}

#[tokio::test]
async fn a_recorded_conversation_shows_no_data_and_cannot_be_played_again() {
    let (a, b) = Node::pair();
    let tap = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (tap_address, mut recorded) = (tap.local_addr().unwrap().to_string(), Vec::new());
    let record = async {
        let (mut near_in, mut near_out) = tap.accept().await.unwrap().0.into_split();
        let (mut far_in, mut far_out) = TcpStream::connect(&b.address).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut far_in, &mut near_out).await });
        loop {
            let from = recorded.len();
            near_in.read_buf(&mut recorded).await.unwrap();
            far_out.write_all(&recorded[from..]).await.unwrap();
        }
    };
    let request = Message::with_body(&0u64, "a secret".into());
    tokio::select! {
        reply = a.network.call(&tap_address, Lane::Control, Service::Engine, request) => drop(reply.unwrap()),
        () = record => {}
    }
    assert!(!recorded.windows(8).any(|bytes| bytes == b"a secret"));
    let mut replay = TcpStream::connect(&b.address).await.unwrap();
    replay.write_all(&recorded).await.unwrap();
    eventually(async || b.count("rejected_connections") == 1).await;
    assert_eq!(b.echo.0.lock().len(), 1);
}

#[test]
fn a_key_file_is_private_and_never_replaced() {
    use std::os::unix::fs::PermissionsExt;
    let dir = tempfile::tempdir().unwrap();
    let (path, key) = (dir.path().join("key"), PoolKey::generate());
    key.save(&path).unwrap();
    assert!(PoolKey::generate().save(&path).is_err());
    assert_eq!(PoolKey::load(&path).unwrap().pool_id(), key.pool_id());
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
    assert!(PoolKey::load(&path).is_err());
}

#[tokio::test]
async fn one_users_slow_calls_hold_up_no_other_caller_even_once_they_are_given_up() {
    let (caller, callee) = Node::pair();
    let call = |delay_ms| caller.call(&callee.address, Lane::Control, delay_ms);
    for _ in 0..3 {
        let slow = join_all((0..4000).map(|_| on_behalf_of(1, call(3_600_000))));
        let others = async {
            while callee.echo.0.lock().len() < 1024 {
                sleep(Duration::from_millis(1)).await;
            }
            (on_behalf_of(2, call(0)).await, call(0).await)
        };
        tokio::select! {
            biased;
            _ = slow => panic!("a slow call ended"),
            answers = others => assert_eq!(answers, (Ok(()), Ok(()))),
            () = sleep(Duration::from_secs(60)) => panic!("the others waited for the slow calls"),
        }
    }
    assert_eq!(callee.echo.0.lock().iter().filter(|&&delay_ms| delay_ms > 0).count(), 1024);
}

/// A firewall that rejects connections to a running node looks like any other refusal.
#[tokio::test]
async fn a_refused_connection_does_not_show_that_a_node_has_exited() {
    let (asker, running) = Node::pair();
    assert!(!asker.network.has_exited(&running.address).await);
    // Nothing can listen at port 0. The second address is refused too, but is not a loopback one.
    assert!(asker.network.has_exited("127.0.0.1:0").await);
    let refusal = TcpStream::connect("0.0.0.0:0").await.unwrap_err();
    assert_eq!(refusal.kind(), std::io::ErrorKind::ConnectionRefused);
    assert!(!asker.network.has_exited("0.0.0.0:0").await);
}

#[tokio::test]
async fn the_slow_calls_of_many_users_hold_up_no_other() {
    let (caller, callee) = Node::pair();
    let call = |delay_ms| caller.call(&callee.address, Lane::Control, delay_ms);
    let slow = join_all((0..12 * 1024).map(|nth| on_behalf_of(nth % 12 + 1, call(3_600_000))));
    let others = async {
        while callee.echo.0.lock().len() < 7 * 1024 {
            sleep(Duration::from_millis(1)).await;
        }
        (on_behalf_of(99, call(0)).await, call(0).await)
    };
    tokio::select! {
        biased;
        _ = slow => panic!("a slow call ended"),
        answers = others => assert_eq!(answers, (Ok(()), Ok(()))),
        () = sleep(Duration::from_secs(60)) => panic!("the others waited for the slow calls"),
    }
}
