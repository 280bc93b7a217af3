//! A simulated process.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::oneshot;

use super::{SeededRng, World};
use crate::{Heap, Host, Metrics, Platform};

/// One run of one process, from its start until it is killed. Clones share it.
#[derive(Clone)]
pub struct FakeHost {
    world: World,
    vitals: Arc<Vitals>,
    rng: SeededRng,
    metrics: Metrics,
    heap: Arc<Heap>,
    booted: Duration,
}

#[derive(Default)]
pub(super) struct Vitals {
    paused: AtomicBool,
    dead: AtomicBool,
    jumped_ms: AtomicU64,
}

impl Vitals {
    pub(super) fn is_paused(&self) -> bool {
        self.paused.load(Relaxed)
    }

    pub(super) fn is_dead(&self) -> bool {
        self.dead.load(Relaxed)
    }
}

impl FakeHost {
    pub(super) fn new(world: &World) -> Self {
        Self {
            world: world.clone(),
            vitals: Arc::default(),
            rng: world.rng(),
            metrics: Metrics::default(),
            heap: Heap::new().into(),
            booted: world.now(),
        }
    }

    /// What the code under test is given.
    pub fn host(&self) -> Host {
        Host::new(Arc::new(self.clone()), self.metrics.clone())
    }

    /// Starts `task` on this host at once. Awaiting gives its result, or `None` if the host is
    /// killed first.
    pub fn run<T, F>(&self, task: F) -> impl Future<Output = Option<T>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let (done, result) = oneshot::channel();
        self.spawn(Box::pin(async move { drop(done.send(task.await)) }));
        async move { result.await.ok() }
    }

    /// Freezes its tasks, as SIGSTOP does. Its clock runs on.
    pub fn pause(&self) {
        self.vitals.paused.store(true, Relaxed);
    }

    /// Lets its tasks run again.
    pub fn resume(&self) {
        self.vitals.paused.store(false, Relaxed);
        self.world.stir(self.vitals.clone());
    }

    /// Freezes it for `stopped`, and then lets it run for `running`.
    pub async fn stutter(&self, stopped: Duration, running: Duration) {
        self.pause();
        tokio::time::sleep(stopped).await;
        self.resume();
        tokio::time::sleep(running).await;
    }

    /// Ends it for good, as SIGKILL does: no task is polled again, and whatever their destructors
    /// try to spawn, send or write is ignored.
    pub fn kill(&self) {
        self.vitals.dead.store(true, Relaxed);
        self.world.stir(self.vitals.clone());
    }

    /// Moves [`Host::now`] ahead. Timers that are running keep their length.
    pub fn jump_clock(&self, ahead: Duration) {
        self.vitals.jumped_ms.fetch_add(ahead.as_millis() as u64, Relaxed);
    }

    /// Whether it is frozen.
    pub fn is_paused(&self) -> bool {
        self.vitals.is_paused()
    }

    /// Whether it was killed.
    pub fn is_dead(&self) -> bool {
        self.vitals.is_dead()
    }
}

impl Platform for FakeHost {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.world.spawn_for(Some(self.vitals.clone()), task);
    }

    fn spawn_computation(&self, job: Box<dyn FnOnce() + Send>) {
        let takes = self.rng.millis(0..20);
        self.spawn(Box::pin(async move {
            tokio::time::sleep(takes).await;
            job();
        }));
    }

    fn heap(&self) -> &Heap {
        &self.heap
    }

    fn random(&self) -> u64 {
        self.rng.bits()
    }

    fn now(&self) -> Duration {
        self.world.now() - self.booted + Duration::from_millis(self.vitals.jumped_ms.load(Relaxed))
    }
}
