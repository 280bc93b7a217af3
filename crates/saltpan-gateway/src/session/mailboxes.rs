//! The thread that answers the reads which programs post in their [mailboxes](saltpan_proto::mailbox).
//!
//! It runs only while some program makes a run of small reads that are in memory, and yields whenever it
//! finds nothing. It never waits, and takes the mailboxes in turn. A program for which it is too slow,
//! as beside another's flood, goes back to calls.

use std::fs::File;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use saltpan_proto::local::MAX_READ_BYTES;
use saltpan_runtime::{Counter, Metrics};

use super::small_reads;
use super::state::Session;
use crate::shared_memory::MappedMailbox;

/// The thread sleeps once it has found nothing for this long,
const IDLE_AFTER: Duration = Duration::from_micros(200);
/// and in so many looks. Where threads outnumber cores, each look gives them all a turn.
const IDLE_AFTER_LOOKS: u32 = 64;
/// Beside busy mailboxes, one that has been empty for this long is left out.
const FORGET_AFTER: Duration = Duration::from_millis(50);

/// A connection's mailbox.
#[derive(Default)]
pub(super) struct SessionMailbox {
    /// Until the program first knocks.
    file: Mutex<Option<File>>,
    opened: OnceLock<Arc<Opened>>,
}

struct Opened {
    memory: MappedMailbox,
    session: Weak<Session>,
    /// The thread has it, or is about to. The flag in the mailbox itself is the program's to change.
    is_listed: AtomicBool,
}

impl SessionMailbox {
    /// Takes the file that the program has been sent.
    pub fn keep(&self, file: File) {
        *self.file.lock() = Some(file);
    }
}

/// Has a session's mailbox watched: from now on, or the first time from soon.
pub(super) fn knock(session: &Arc<Session>) {
    if let Some(opened) = session.mailbox.opened.get() {
        return session.gateway.watcher.watch(opened);
    }
    let Some(file) = session.mailbox.file.lock().take() else { return };
    let (host, session) = (session.gateway.engine.host(), session.clone());
    host.spawn(async move {
        let open = move || MappedMailbox::open(&file);
        if let Some(Ok(memory)) = session.share.endings.on_users_thread(open).await {
            let opened =
                Opened { memory, session: Arc::downgrade(&session), is_listed: false.into() };
            session.mailbox.opened.get_or_init(|| opened.into());
        }
    });
}

/// The thread ends when this is dropped.
pub(crate) struct Watcher(mpsc::Sender<Arc<Opened>>);

impl Watcher {
    pub fn start(metrics: &Metrics) -> io::Result<Self> {
        let (sender, newcomers) = mpsc::channel();
        let (runtime, hits) = (tokio::runtime::Handle::current(), metrics.counter("mailbox_reads"));
        std::thread::Builder::new().name("mailboxes".into()).spawn(move || {
            let _runtime = runtime.enter();
            while let Ok(first) = newcomers.recv() {
                watch_until_idle(first, &newcomers, &hits);
            }
        })?;
        Ok(Self(sender))
    }

    fn watch(&self, opened: &Arc<Opened>) {
        if !opened.is_listed.swap(true, Acquire) {
            opened.memory.get().set_watched(true);
            let _ = self.0.send(opened.clone());
        }
    }
}

/// A mailbox in the thread's list.
struct Watched {
    opened: Arc<Opened>,
    last_used: Instant,
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.opened.memory.get().set_watched(false);
        self.opened.is_listed.store(false, Release);
    }
}

fn watch_until_idle(first: Arc<Opened>, newcomers: &mpsc::Receiver<Arc<Opened>>, hits: &Counter) {
    let (mut buffer, mut last_used, mut vain_looks) = ([0; MAX_READ_BYTES], Instant::now(), 0);
    let mut all = vec![Watched { opened: first, last_used }];
    loop {
        let (now, known) = (Instant::now(), all.len());
        all.extend(newcomers.try_iter().map(|opened| Watched { opened, last_used: now }));
        let mut is_used = all.len() > known;
        all.retain_mut(|Watched { opened, last_used }| {
            let served = opened.memory.get().serve(&mut buffer, |at, packed, out| {
                let session = opened.session.upgrade();
                let is_hit =
                    session.is_some_and(|it| small_reads::read_in_memory(&it, at, packed, out));
                hits.add(is_hit.into());
                is_hit
            });
            if served > 0 {
                (*last_used, is_used) = (now, true);
            }
            now - *last_used < FORGET_AFTER
        });
        if is_used {
            (last_used, vain_looks) = (now, 0);
        } else if all.is_empty() || vain_looks >= IDLE_AFTER_LOOKS && now - last_used >= IDLE_AFTER
        {
            return;
        } else {
            vain_looks += 1;
            std::thread::yield_now();
        }
    }
}
