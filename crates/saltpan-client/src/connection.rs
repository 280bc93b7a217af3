//! A program's way to its node, which outlasts the node's processes: one session after another.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use saltpan_proto::Reason;
use saltpan_proto::local::Call;

use crate::interrupt::{WaitLimit, interruptions};
use crate::per_process::ProcessOwned;
use crate::restart_wait::{self, Absence, TRY_EVERY};
use crate::session::{Credentials, Session};
use crate::{Error, Result, lock};

/// A call that has seen its node go this often may be the cause.
const MOST_REPEATS: usize = 8;
/// A node that is back gets this long to say welcome, however short a call's timeout.
const LEAST_GREETING: Duration = Duration::from_secs(1);

/// Clones share it.
#[derive(Clone)]
pub(crate) struct Connection(Arc<ProcessOwned<Mutex<Current>>>);

struct Current {
    session: Arc<Session>,
    /// That of the node's last process, until its next is seen in service.
    absence: Option<Absence>,
    /// Those of the first session.
    credentials: Option<Credentials>,
}

impl Current {
    /// A session that was made after a restart, while the program had another effective user, serves only
    /// until the program has changed back.
    fn is_of_another_user(&self) -> bool {
        self.session.credentials != self.credentials
            && self.credentials == Some(Credentials::effective())
    }
}

impl Connection {
    pub(crate) fn new(session: Arc<Session>) -> Self {
        let current = Current { credentials: session.credentials, session, absence: None };
        Self(Arc::new(ProcessOwned::new(Mutex::new(current))))
    }

    /// A session that works, as far as is known. It does not wait for a node that has gone.
    pub(crate) fn session(&self) -> Result<Arc<Session>> {
        self.connect(WaitLimit::interruptible(None), false)
    }

    /// Likewise, but waits for a node that may be restarting.
    pub(crate) fn await_session(&self, wait_limit: WaitLimit) -> Result<Arc<Session>> {
        self.connect(wait_limit, true)
    }

    /// Makes a call that changes nothing unless it is answered, and again if the node restarts meanwhile.
    pub(crate) fn repeating<T>(
        &self,
        wait_limit: WaitLimit,
        mut call: impl FnMut(&Arc<Session>) -> Result<T>,
    ) -> Result<T> {
        for _ in 0..MOST_REPEATS {
            let session = self.await_session(wait_limit)?;
            match self.await_service(&session, wait_limit).and_then(|()| call(&session)) {
                Err(error) if session.link.is_silence(&error) && session.link.is_awaited() => {}
                answer => return answer,
            }
        }
        call(&self.session()?)
    }

    /// A node answers before it has joined the pool, and that time is part of its restart. Once the wait
    /// is over, the call itself finds out what is wrong.
    fn await_service(&self, session: &Session, wait_limit: WaitLimit) -> Result<()> {
        let current = self.0.get()?;
        let Some(absence) = lock(current).absence.filter(|it| !it.wait_left().is_zero()) else {
            return Ok(());
        };
        let limit = wait_limit.at_least(LEAST_GREETING).at_most(absence.wait_left());
        match session.link.call(Call::AwaitService, limit) {
            Ok(_) => drop(lock(current).absence.take_if(|it| *it == absence)),
            Err(_) if absence.wait_left().is_zero() => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn connect(&self, wait_limit: WaitLimit, waits: bool) -> Result<Arc<Session>> {
        let current = self.0.get()?;
        let (old, is_of_another_user) = {
            let current = lock(current);
            (Arc::clone(&current.session), current.is_of_another_user())
        };
        if old.is_usable() && !is_of_another_user {
            return Ok(old);
        }
        let peer = &old.link.peer;
        let fresh = keep_trying(&peer.socket, wait_limit, || waits && old.link.is_awaited())?;
        if fresh.link.peer.pool != peer.pool {
            return Err(Error::unavailable(format!(
                "another pool now runs at {}; connect again to use it",
                peer.socket.display()
            )));
        }
        let mut current = lock(current);
        if Arc::ptr_eq(&current.session, &old) {
            (current.session, current.absence) = (fresh, old.link.absence());
        }
        Ok(Arc::clone(&current.session))
    }
}

/// Waits until a node answers at a socket, for as long as one that has just gone is waited for.
pub(crate) fn await_node(socket: &Path) -> Result<()> {
    let wait = restart_wait::of_thread(restart_wait::configured()?);
    keep_trying(socket, WaitLimit::interruptible(Some(wait)), || true).map(drop)
}

/// The last attempt is made after `may_wait` has said no, and its error is the one given.
fn keep_trying(
    socket: &Path,
    mut wait_limit: WaitLimit,
    may_wait: impl Fn() -> bool,
) -> Result<Arc<Session>> {
    let interrupted = interruptions();
    loop {
        let is_last = !may_wait();
        match Session::connect(socket, wait_limit.at_least(LEAST_GREETING)) {
            Err(error) if error.reason == Some(Reason::OtherRelease) => return Err(error),
            Err(error) if !is_last && interruptions() == interrupted => {
                std::thread::sleep(wait_limit.next_sleep().or(Err(error))?.min(TRY_EVERY));
            }
            connected => return connected,
        }
    }
}
