//! Measures one connection on loopback, with one thread at each end.
//!
//! `cargo run --release -p saltpan-net --example net_speed`

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, try_join_all};
use saltpan_net::{NetConfig, PoolKey, TcpNetwork};
use saltpan_runtime::{Handler, Lane, Message, Metrics, Network, Service, Unreachable};
use tokio::runtime::{Builder, Runtime};

const ROUND: Duration = Duration::from_secs(1);

struct Sink;

impl Handler for Sink {
    fn handle(self: Arc<Self>, _: Message) -> BoxFuture<'static, Message> {
        Box::pin(async { Message::default() })
    }
}

fn node(key: &PoolKey) -> std::io::Result<(Runtime, Arc<TcpNetwork>)> {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let config =
        NetConfig { listen: "127.0.0.1:0".into(), address: String::new(), key: key.clone() };
    let handle = runtime.handle().clone();
    Ok((runtime, TcpNetwork::bind(config, handle.clone(), handle, Metrics::default())?))
}

async fn calls_per_s(
    network: Arc<TcpNetwork>,
    to: String,
    body_bytes: usize,
    at_once: usize,
) -> Result<f64, Unreachable> {
    let request = Message::with_body(&0u64, vec![7; body_bytes].into());
    let started = Instant::now();
    let caller = |_| async {
        let mut calls = 0;
        while started.elapsed() < ROUND {
            network.call(&to, Lane::Write, Service::Engine, request.clone()).await?;
            calls += 1;
        }
        Ok(calls)
    };
    let calls: u32 = try_join_all((0..at_once).map(caller)).await?.iter().sum();
    Ok(f64::from(calls) / started.elapsed().as_secs_f64())
}

fn processor_s() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() -> Result<(), Box<dyn Error>> {
    let key = PoolKey::generate();
    let ((runtime, caller), (_runtime, server)) = (node(&key)?, node(&key)?);
    server.serve(Service::Engine, Arc::new(Sink));
    for (body_bytes, at_once) in [(0, 1), (0, 64), (64 << 10, 16), (1 << 20, 4), (4 << 20, 2)] {
        let round =
            calls_per_s(caller.clone(), server.local_address().to_string(), body_bytes, at_once);
        let before_s = processor_s();
        let rate = runtime.block_on(runtime.spawn(round))??;
        let cost_us = (processor_s() - before_s) * 1e6 / (rate * ROUND.as_secs_f64());
        let gb_per_s = rate * body_bytes as f64 / 1e9;
        println!(
            "{body_bytes:>8} bytes, {at_once:>2} at once: {rate:>8.0} calls/s {gb_per_s:.2} GB/s, \
             {cost_us:.0} us of processor a call"
        );
    }
    Ok(())
}
