//! The scheduler that runs every simulated host's tasks.
//!
//! It picks among the ready tasks by the seed, never by the order in which they were woken. That
//! explores more interleavings, and hides tokio's `watch`, which wakes in an unseeded random order.

use std::any::Any;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::SeededRng;
use super::host::{FakeHost, Vitals};

/// After this many polls the test's own future gets a turn.
const POLLS_PER_TURN: usize = 1024;
/// Time moves only when every task waits, so a task that never does would hang the run.
const MAX_POLLS_PER_INSTANT: u64 = 5_000_000;

type TaskId = u64;
type Panic = Box<dyn Any + Send>;

/// One simulation. Clones share it.
#[derive(Clone)]
pub struct World(Arc<Shared>);

struct Shared {
    rng: SeededRng,
    started: Instant,
    queues: Mutex<Queues>,
    scheduler: AtomicWaker,
}

#[derive(Default)]
struct Queues {
    next_id: TaskId,
    spawned: Vec<(TaskId, Task)>,
    /// Sorted, without repeats.
    ready: Vec<TaskId>,
    /// A host was resumed or killed, so its tasks need a look.
    stirred: Vec<Arc<Vitals>>,
    ended: bool,
}

struct Task {
    future: BoxFuture<'static, ()>,
    /// `None` for the world's own tasks, which nothing stops.
    owner: Option<Arc<Vitals>>,
    waker: Waker,
}

impl World {
    /// Runs `test` in a new world, on a runtime whose clock moves only when every task waits.
    /// A panic in any host's task ends the run with that panic.
    pub fn run<T>(seed: u64, test: impl AsyncFnOnce(World) -> T) -> T {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build()
            .expect("a runtime without I/O needs nothing from the system");
        runtime.block_on(async {
            let (world, panicked) = Self::start(seed);
            tokio::select! {
                biased;
                Ok(panic) = panicked => panic::resume_unwind(panic),
                result = test(world) => result,
            }
        })
    }

    fn start(seed: u64) -> (Self, oneshot::Receiver<Panic>) {
        let world = Self(Arc::new(Shared {
            rng: SeededRng::new(seed),
            started: Instant::now(),
            queues: Mutex::default(),
            scheduler: AtomicWaker::new(),
        }));
        let mut scheduler = Scheduler {
            world: world.clone(),
            rng: world.rng(),
            tasks: BTreeMap::new(),
            polls_at: (Duration::ZERO, 0),
        };
        let (report, panicked) = oneshot::channel();
        tokio::spawn(tokio::task::unconstrained(async move {
            let turn = |context: &mut Context<'_>| {
                let turn = AssertUnwindSafe(|| scheduler.take_turn(context));
                panic::catch_unwind(turn).err().map_or(Poll::Pending, Poll::Ready)
            };
            let _ = report.send(poll_fn(turn).await);
        }));
        (world, panicked)
    }

    /// Starts a host. A restart is a new host on the old disk and address.
    pub fn boot(&self) -> FakeHost {
        FakeHost::new(self)
    }

    /// A new stream of draws from the seed.
    pub fn rng(&self) -> SeededRng {
        self.0.rng.fork()
    }

    /// The true time since the world began.
    pub fn now(&self) -> Duration {
        self.0.started.elapsed()
    }

    /// Runs a task that belongs to no host.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_for(None, Box::pin(task));
    }

    pub(super) fn spawn_for(&self, owner: Option<Arc<Vitals>>, future: BoxFuture<'static, ()>) {
        let mut queues = self.0.queues.lock();
        if queues.ended {
            // Dropping the future may spawn again, which takes the lock.
            return drop(queues);
        }
        let id = queues.next_id;
        queues.next_id += 1;
        let waker = Arc::new(TaskWaker { world: Arc::downgrade(&self.0), id }).into();
        queues.spawned.push((id, Task { future, owner, waker }));
        queues.ready.push(id);
        self.0.scheduler.wake();
    }

    pub(super) fn stir(&self, host: Arc<Vitals>) {
        self.0.queues.lock().stirred.push(host);
        self.0.scheduler.wake();
    }
}

impl Queues {
    fn mark_ready(&mut self, id: TaskId) {
        if let Err(at) = self.ready.binary_search(&id) {
            self.ready.insert(at, id);
        }
    }
}

struct TaskWaker {
    world: Weak<Shared>,
    id: TaskId,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        if let Some(world) = self.world.upgrade() {
            world.queues.lock().mark_ready(self.id);
            world.scheduler.wake();
        }
    }
}

struct Scheduler {
    world: World,
    rng: SeededRng,
    tasks: BTreeMap<TaskId, Task>,
    /// The present instant, and how many polls it has seen.
    polls_at: (Duration, u64),
}

impl Scheduler {
    fn take_turn(&mut self, context: &Context<'_>) {
        let now = self.world.now();
        if now != self.polls_at.0 {
            self.polls_at = (now, 0);
        }
        for _ in 0..POLLS_PER_TURN {
            match self.next_ready() {
                Some(id) => self.poll_task(id),
                None => return self.world.0.scheduler.register(context.waker()),
            }
        }
        context.waker().wake_by_ref();
    }

    fn next_ready(&mut self) -> Option<TaskId> {
        let mut queues = self.world.0.queues.lock();
        self.tasks.extend(queues.spawned.drain(..));
        for host in std::mem::take(&mut queues.stirred) {
            for (&id, task) in &self.tasks {
                if task.owner.as_ref().is_some_and(|owner| Arc::ptr_eq(owner, &host)) {
                    queues.mark_ready(id);
                }
            }
        }
        let count = queues.ready.len();
        (count > 0).then(|| queues.ready.remove(self.rng.index(count)))
    }

    fn poll_task(&mut self, id: TaskId) {
        self.polls_at.1 += 1;
        assert!(self.polls_at.1 < MAX_POLLS_PER_INSTANT, "tasks spin and never let time pass");
        let Some(task) = self.tasks.get_mut(&id) else { return };
        let ended = match &task.owner {
            Some(owner) if owner.is_dead() => true,
            Some(owner) if owner.is_paused() => false,
            _ => task.future.as_mut().poll(&mut Context::from_waker(&task.waker)).is_ready(),
        };
        if ended {
            self.tasks.remove(&id);
        }
    }
}

impl Drop for Scheduler {
    /// Tasks refer to the world, so the world must let go of them, or neither is ever freed.
    fn drop(&mut self) {
        let mut queues = self.world.0.queues.lock();
        queues.ended = true;
        let unstarted = std::mem::take(&mut queues.spawned);
        drop(queues);
        drop(unstarted);
    }
}
