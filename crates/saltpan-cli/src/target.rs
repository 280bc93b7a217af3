//! Which pool a command is for, and how to reach a node of it when some are dead or frozen.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use saltpan_client::Pool;

use crate::standin::StandIns;

/// A node that has not answered by now is not waited for alone: the next is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(300);
const MAX_ASKED: usize = 5;
const CONNECT_WITHIN: Duration = Duration::from_secs(10);

/// A pool of stand-ins, or the pool of this machine's own node.
pub struct Target {
    dir: Option<PathBuf>,
}

impl Target {
    pub fn new(dir: Option<PathBuf>) -> Self {
        Self { dir }
    }

    pub fn dir(&self) -> Result<&Path> {
        self.dir.as_deref().context("no pool is named; pass --pool DIR, or set SALTPAN_POOL")
    }

    /// What leads a program to this pool, whatever it inherits. An empty value is to be unset.
    pub fn environment(&self) -> Vec<(&'static str, OsString)> {
        let Some(dir) = &self.dir else { return Vec::new() };
        let inherited = |name| std::env::var_os(name).map(PathBuf::from);
        let is_same = |one: &Path, other: &Path| {
            one.canonicalize().is_ok_and(|one| other.canonicalize().is_ok_and(|it| it == one))
        };
        // The program may change its directory.
        let absolute = std::path::absolute(dir).unwrap_or_else(|_| dir.clone());
        let mut environment = vec![("SALTPAN_POOL", absolute.into())];
        let socket = inherited("SALTPAN_SOCKET");
        if !socket.as_deref().and_then(Path::parent).is_some_and(|it| is_same(it, &dir.join("run")))
        {
            environment.push(("SALTPAN_SOCKET", OsString::new()));
        }
        if !inherited("SALTPAN_POOL").is_some_and(|it| is_same(&it, dir)) {
            environment.push(("SALTPAN_NODE", OsString::new()));
        }
        environment
    }

    pub fn stand_ins(&self) -> Result<Option<StandIns>> {
        self.dir.as_deref().map(StandIns::open).transpose()
    }

    /// Connects to the node that this process is attached to, if that is of this pool; or else to any.
    pub fn connect_as_program(&self) -> Result<Pool> {
        const SOCKET: &str = "SALTPAN_SOCKET";
        let is_this_pool = self.environment().iter().all(|(name, _)| *name != SOCKET);
        match std::env::var_os(SOCKET) {
            Some(socket) if is_this_pool => Ok(Pool::connect_socket(socket)?),
            _ => self.connect(),
        }
    }

    pub fn connect(&self) -> Result<Pool> {
        connect(self.stand_ins()?.as_ref())
    }
}

/// The sockets worth trying, in order. `None` stands for the one that this program is attached to.
pub fn sockets(stand_ins: Option<&StandIns>) -> Vec<Option<PathBuf>> {
    match stand_ins {
        Some(pool) => {
            pool.running().take(MAX_ASKED).map(|node| Some(node.socket.clone())).collect()
        }
        None => vec![None],
    }
}

/// Connects to any node that answers.
pub fn connect(stand_ins: Option<&StandIns>) -> Result<Pool> {
    connect_any(sockets(stand_ins))
}

/// Likewise, given their [`sockets`].
pub fn connect_any(sockets: Vec<Option<PathBuf>>) -> Result<Pool> {
    ask_any(sockets, CONNECT_WITHIN, Ok, |_| true)
}

/// Puts a question to one node after another, without waiting for slow ones. Returns the first
/// answer that is `good`, or the last one when time is up.
pub fn ask_any<T: Send + 'static>(
    sockets: Vec<Option<PathBuf>>,
    within: Duration,
    question: fn(Pool) -> saltpan_proto::Result<T>,
    good: fn(&T) -> bool,
) -> Result<T> {
    let deadline = Instant::now() + within;
    let mut best = Err(match sockets.len() {
        0 => anyhow!("no node of this pool is running; start them with `saltpan up`"),
        _ => anyhow!("no node answered within {} s; run `saltpan doctor`", within.as_secs()),
    });
    let (answer, answers) = mpsc::channel();
    let (mut unanswered, mut sockets) = (sockets.len(), sockets.into_iter());
    while unanswered > 0 && Instant::now() < deadline {
        if let Some(socket) = sockets.next() {
            let answer = answer.clone();
            std::thread::spawn(move || {
                let pool = socket.map_or_else(Pool::connect, Pool::connect_socket);
                let _ = answer.send(pool.and_then(question));
            });
        }
        let timeout = HEDGE_AFTER.min(deadline.saturating_duration_since(Instant::now()));
        match answers.recv_timeout(timeout) {
            Ok(Ok(answer)) if good(&answer) => return Ok(answer),
            Ok(Ok(answer)) => best = Ok(answer),
            Ok(Err(error)) => best = best.map_err(|_| error.into()),
            Err(_) => continue,
        }
        unanswered -= 1;
    }
    best
}
