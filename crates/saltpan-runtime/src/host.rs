//! Tasks, time and randomness for one node.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::{Caller, HEAP, Heap, Metrics};

/// What stands behind a [`Host`]: a real machine, or a simulated one.
pub trait Platform: Send + Sync + 'static {
    /// Runs a task until it ends or the node dies.
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// Runs a long computation where it holds up no task.
    fn spawn_computation(&self, job: Box<dyn FnOnce() + Send>);
    /// 64 random bits.
    fn random(&self) -> u64;
    /// The time since some moment. It never goes back, but may jump ahead.
    fn now(&self) -> Duration;
    /// The date in seconds since 1970, which may jump either way. A simulation has none.
    fn unix_time_s(&self) -> u64 {
        0
    }
    /// The gate on its heap. A simulated node has its own, which only a test fills.
    fn heap(&self) -> &Heap {
        &HEAP
    }
}

/// One node's tasks, clock, randomness and counters.
#[derive(Clone)]
pub struct Host {
    platform: Arc<dyn Platform>,
    metrics: Metrics,
}

impl Host {
    /// A host on any platform.
    pub fn new(platform: Arc<dyn Platform>, metrics: Metrics) -> Self {
        Self { platform, metrics }
    }

    /// A host whose tasks run on `runtime`.
    pub fn real(runtime: tokio::runtime::Handle, metrics: Metrics) -> Self {
        Self::new(Arc::new(Machine { runtime, started: Instant::now() }), metrics)
    }

    /// Runs a task until it ends or the node dies. It works for the same [`Caller`] as this one.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.platform.spawn(Box::pin(Caller::of_this_task().run(task)));
    }

    /// Runs a long computation where it holds up no task. Dropping the future does not stop it.
    pub async fn compute<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, result) = oneshot::channel();
        self.platform.spawn_computation(Box::new(move || drop(sender.send(job()))));
        match result.await {
            Ok(result) => result,
            // The node is going down: it was killed, or the job panicked.
            Err(_) => std::future::pending().await,
        }
    }

    /// 64 random bits.
    pub fn random(&self) -> u64 {
        self.platform.random()
    }

    /// The time since some moment. It never goes back, but may jump ahead.
    pub fn now(&self) -> Duration {
        self.platform.now()
    }

    /// See [`Platform::unix_time_s`].
    pub fn unix_time_s(&self) -> u64 {
        self.platform.unix_time_s()
    }

    /// See [`Platform::heap`].
    pub fn heap(&self) -> &Heap {
        self.platform.heap()
    }

    /// The node's counters.
    pub fn metrics(&self) -> &Metrics {
        &self.metrics
    }
}

struct Machine {
    runtime: tokio::runtime::Handle,
    started: Instant,
}

impl Platform for Machine {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    fn spawn_computation(&self, job: Box<dyn FnOnce() + Send>) {
        self.runtime.spawn_blocking(job);
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn unix_time_s(&self) -> u64 {
        std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs())
    }
}
