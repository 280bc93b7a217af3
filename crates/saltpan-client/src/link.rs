//! Calls and their answers on one connection.
//!
//! Sending never blocks, so a frozen node cannot hold a caller past its deadline. A caller that
//! waits reads the socket itself if nobody else is, which saves a thread hand-off on each call. A
//! background thread reads it at all other times, and does all the work if the program has closed
//! its own descriptor.

use std::collections::HashMap;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::{Duration, Instant};

use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::io::Errno;
use rustix::net::{self, SendFlags, Shutdown};
use saltpan_proto::local::{Call, Handle, Reply, ToNode, ToProgram};

use crate::descriptor::PrivateFd;
use crate::interrupt::WaitLimit;
use crate::memory::{CopyShare, Memory, Want};
use crate::small_reads::MailboxEnd;
use crate::wire::{self, Inbox, unexpected};
use crate::{
    Error, NodeId, PoolId, Result, background, deferring_signals, lock, restart_wait, system_error,
};

/// How often unused memory is handed back.
const TICK: Duration = Duration::from_millis(200);

type Callback = Box<dyn FnOnce(Result<Reply>) + Send>;

/// What a connection leads to.
pub(crate) struct Peer {
    pub(crate) socket: Arc<Path>,
    pub(crate) pool: PoolId,
    pub(crate) memory_bytes: u64,
    /// How long its node is waited for, once it has gone.
    restart_wait: Duration,
}

/// Something that the node keeps for a program, and that its next process must be asked for.
pub(crate) trait Renewable: Send + Sync {
    /// Makes one attempt at that. False if the node is away, or has refused for a reason that may pass.
    fn try_renew(&self) -> bool;
}

/// One connection to a node.
pub(crate) struct Link {
    pub(crate) node: NodeId,
    pub(crate) peer: Peer,
    pub(crate) memory: Arc<Memory>,
    /// Absent if the program had no descriptor to spare for it.
    pub(crate) mailbox: Option<MailboxEnd>,
    /// Called whenever unused memory is handed back.
    pub(crate) on_tick: OnceLock<fn(&Link)>,
    /// Called when a transaction has bytes to take back. It must not block.
    pub(crate) on_stranded: OnceLock<Box<dyn Fn(Handle, Error) + Send + Sync>>,
    socket: PrivateFd,
    /// What the background thread waits on.
    epoll: PrivateFd,
    /// Whoever holds this is the socket's reader.
    inbox: Mutex<Inbox>,
    outbox: Mutex<Outbox>,
    next_id: AtomicU64,
    /// How long copy calls have waited, since the node was last told.
    stalled_us: AtomicU64,
    /// Set with the outbox locked, so that no call is left unanswered.
    broken: OnceLock<(Error, Instant)>,
    renewables: Mutex<Vec<Weak<dyn Renewable>>>,
}

/// Each call here has a caller that waits or a slot, which bounds them. Only calls that were given
/// up on stay beyond that, until a frozen node answers or hangs up.
struct Outbox {
    unsent: Vec<u8>,
    unanswered: HashMap<u64, Callback>,
    /// A caller is reading the socket, so the background thread need not wake for it.
    caller_reads: bool,
    /// The connection is to be shut down after the next attempt to send.
    closing: bool,
    /// What the background thread does wake for.
    watched: EventFlags,
}

/// A connection that hangs up when this is dropped, unless it has been [kept](Self::keep).
pub(crate) struct OwnedLink(Option<Arc<Link>>);

impl OwnedLink {
    pub(crate) fn new(link: Arc<Link>) -> Self {
        Self(Some(link))
    }

    pub(crate) fn keep(mut self) -> Arc<Link> {
        self.0.take().expect("only this takes it")
    }
}

impl Drop for OwnedLink {
    fn drop(&mut self) {
        self.0.iter().for_each(|link| link.close());
    }
}

impl Link {
    /// Takes over a connection on which the node has said welcome.
    pub(crate) fn open(socket: Arc<Path>, greeted: wire::Greeted) -> Result<Arc<Self>> {
        let link = Self::unserved(socket, greeted)?;
        link.start_serving().map(|()| link)
    }

    /// Likewise, but nothing is read from it, not even its end, before [`Self::start_serving`].
    pub(crate) fn unserved(socket: Arc<Path>, greeted: wire::Greeted) -> Result<Arc<Self>> {
        let Reply::Welcome { pool, node, memory_bytes, allowance, .. } = greeted.welcome else {
            return Err(unexpected(&greeted.welcome));
        };
        let mut descriptors = greeted.descriptors.into_iter();
        let (cache, workspace) = descriptors.next().zip(descriptors.next()).ok_or_else(|| {
            Error::unavailable("the node's shared memory did not arrive; check `ulimit -n`")
        })?;
        let mailbox = descriptors.next().and_then(MailboxEnd::map);
        let adopt = |descriptor| {
            PrivateFd::open(|| Ok(descriptor))
                .map_err(|error| system_error("keep the node's shared memory", error))
        };
        let memory = Memory::new([adopt(cache)?, adopt(workspace)?], memory_bytes, allowance)?;
        let peer = Peer { socket, pool, memory_bytes, restart_wait: restart_wait::configured()? };
        Self::new(greeted.socket, greeted.inbox, node, peer, (memory, mailbox))
    }

    pub(crate) fn start_serving(self: &Arc<Self>) -> Result<()> {
        let served = Arc::clone(self);
        crate::descriptor::spawn_with("saltpan-link", &self.descriptors(), move || served.serve())?;
        self.tell(&crate::identity::message());
        Ok(())
    }

    fn new(
        socket: PrivateFd,
        inbox: Inbox,
        node: NodeId,
        peer: Peer,
        (memory, mailbox): (Arc<Memory>, Option<MailboxEnd>),
    ) -> Result<Arc<Self>> {
        let failed = |error| system_error("watch the node's socket", error);
        let epoll = PrivateFd::open(|| epoll::create(CreateFlags::CLOEXEC)).map_err(failed)?;
        let watched = EventFlags::IN;
        let (watcher, file) = (epoll.get().map_err(failed)?, socket.get().map_err(failed)?);
        epoll::add(watcher, file, EventData::new_u64(0), watched).map_err(failed)?;
        let outbox = Outbox {
            unsent: Vec::new(),
            unanswered: HashMap::new(),
            caller_reads: false,
            closing: false,
            watched,
        };
        Ok(Arc::new(Self {
            node,
            peer,
            memory,
            mailbox,
            on_tick: OnceLock::new(),
            on_stranded: OnceLock::new(),
            socket,
            epoll,
            inbox: Mutex::new(inbox),
            outbox: Mutex::new(outbox),
            next_id: AtomicU64::new(1),
            stalled_us: AtomicU64::new(0),
            broken: OnceLock::new(),
            renewables: Mutex::default(),
        }))
    }

    /// What a thread needs to use it, and its shared memory.
    pub(crate) fn descriptors(&self) -> [&PrivateFd; 4] {
        [&self.socket, &self.epoll, &self.memory.cache, &self.memory.workspace]
    }

    /// For the library thread that is its last user.
    pub(crate) fn close_descriptors(&self) {
        self.descriptors().into_iter().for_each(PrivateFd::close);
    }

    /// A number that this connection has not used before, for a call or a transaction.
    pub(crate) fn fresh_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    /// Why the connection is no use any more, if so.
    pub(crate) fn check(&self) -> Result<()> {
        self.broken.get().map_or(Ok(()), |(error, _)| Err(error.clone()))
    }

    pub(crate) fn is_broken(&self) -> bool {
        self.broken.get().is_some()
    }

    /// Whether an error is the connection's own, and so no answer of the node's.
    pub(crate) fn is_silence(&self, error: &Error) -> bool {
        self.broken.get().is_some_and(|(own, _)| own == error)
    }

    /// Whether the node has gone, and so lately that it may be restarting.
    pub(crate) fn is_awaited(&self) -> bool {
        self.absence().is_some_and(|it| !it.wait_left().is_zero())
    }

    /// Whether the node has gone, and a process now listens in its place. Unlike a timer, or the last
    /// attempt of a thread that reconnects, this is never out of date.
    pub(crate) fn has_successor(&self) -> bool {
        self.is_broken() && wire::has_listener(&self.peer.socket)
    }

    /// When the node went, if it has.
    pub(crate) fn absence(&self) -> Option<restart_wait::Absence> {
        let wait = self.peer.restart_wait;
        self.broken.get().map(|&(_, since)| restart_wait::Absence { since, wait })
    }

    /// Has something renewed in the background if the node goes and returns while that still exists.
    pub(crate) fn renew_after_restart(&self, renewable: Weak<dyn Renewable>) {
        let mut all = lock(&self.renewables);
        if all.len() == all.capacity() {
            all.retain(|it| it.strong_count() > 0);
            let room = all.len();
            all.reserve(room);
        }
        all.push(renewable);
        drop(all);
        if self.is_broken() {
            self.start_renewing();
        }
    }

    /// The thread shares the program's descriptors, since the connection that it makes is the program's.
    fn start_renewing(&self) {
        let mut left = std::mem::take(&mut *lock(&self.renewables));
        left.retain(|it| it.strong_count() > 0);
        left.reverse();
        if left.is_empty() {
            return;
        }
        let socket = Arc::clone(&self.peer.socket);
        let renew = move || {
            let (started, mut refusals) = (Instant::now(), 0);
            while !left.is_empty() {
                let pause = restart_wait::pause_after(started.elapsed());
                std::thread::sleep(pause.max(restart_wait::pause_after_refusals(refusals)));
                let is_back = wire::has_listener(&socket);
                refusals = if is_back { refusals + 1 } else { 0 };
                left.retain(|it| it.upgrade().is_some_and(|it| !(is_back && it.try_renew())));
            }
        };
        background::with_program_descriptors(|| {
            drop(background::start_thread("saltpan-renew", renew))
        });
    }

    /// Adds a copy call's wait to the job's account, in few messages.
    pub(crate) fn count_stall(&self, stalled: Duration) {
        const REPORT_FROM_US: u64 = 20_000;
        let us = stalled.as_micros() as u64;
        if self.stalled_us.fetch_add(us, Ordering::Relaxed) + us >= REPORT_FROM_US {
            self.tell(&ToNode::Stalled { us: self.stalled_us.swap(0, Ordering::Relaxed) });
        }
    }

    /// Sends a message that has no answer.
    pub(crate) fn tell(&self, message: &ToNode) {
        let mut outbox = lock(&self.outbox);
        if self.check().is_ok() && wire::put_frame(&mut outbox.unsent, message).is_ok() {
            self.send_unsent(&mut outbox);
        }
    }

    /// Likewise, but it goes out with the next [`Self::flush`] or other message.
    pub(crate) fn tell_later(&self, message: &ToNode) {
        let mut outbox = lock(&self.outbox);
        if self.check().is_ok() {
            let _ = wire::put_frame(&mut outbox.unsent, message);
        }
    }

    /// Queues a call, which goes out with the next [`Self::flush`] or other message. `answered`
    /// runs exactly once, on any thread, and must not block.
    pub(crate) fn queue(
        &self,
        call: Call,
        answered: impl FnOnce(Result<Reply>) + Send + 'static,
    ) -> u64 {
        let id = self.fresh_id();
        let mut outbox = lock(&self.outbox);
        let message = ToNode::Call { id, call };
        match self.check().and_then(|()| wire::put_frame(&mut outbox.unsent, &message)) {
            Ok(()) => drop(outbox.unanswered.insert(id, Box::new(answered))),
            Err(error) => {
                drop(outbox);
                answered(Err(error));
            }
        }
        id
    }

    /// Sends the calls that are queued.
    pub(crate) fn flush(&self) {
        self.send_unsent(&mut lock(&self.outbox));
    }

    /// Makes a call and waits for its answer. If the limit passes, the call is cancelled.
    pub(crate) fn call(&self, call: Call, wait_limit: WaitLimit) -> Result<Reply> {
        let (id, answer) = self.ask(call);
        self.wait(&answer, wait_limit).inspect_err(|_| self.tell(&ToNode::Cancel { id }))?
    }

    /// Queues a call whose answer will be waited for.
    pub(crate) fn ask(&self, call: Call) -> (u64, Receiver<Result<Reply>>) {
        let (sender, answer) = mpsc::sync_channel(1);
        (self.queue(call, move |reply| drop(sender.send(reply))), answer)
    }

    /// Sends what is queued, and waits until a call's callback has put something in `answers`.
    pub(crate) fn wait<T>(&self, answers: &Receiver<T>, mut wait_limit: WaitLimit) -> Result<T> {
        loop {
            if let Ok(answer) = answers.try_recv() {
                self.flush();
                return Ok(answer);
            }
            wait_limit.renew(|limit| self.ping(limit))?;
            let sleep = wait_limit.next_sleep().inspect_err(|_| self.flush())?;
            if let Some(answer) = deferring_signals(|| self.wait_once(answers, sleep)) {
                return Ok(answer);
            }
        }
    }

    /// Sleeps until something comes, as the socket's reader if it has none.
    fn wait_once<T>(&self, answers: &Receiver<T>, sleep: Duration) -> Option<T> {
        let (Ok(_), Ok(mut inbox)) = (self.socket.get(), self.inbox.try_lock()) else {
            self.flush();
            return answers.recv_timeout(sleep).ok();
        };
        self.set_caller_reads(true);
        // The last reader may have delivered the answer just before it let go.
        let answer = answers.try_recv().or_else(|_| {
            wire::await_readable(&self.socket, sleep);
            self.deliver(&mut inbox);
            answers.try_recv()
        });
        self.set_caller_reads(false);
        answer.ok()
    }

    /// Takes in the answers that have come, unless another thread is doing that.
    pub(crate) fn poll(&self) {
        if let Ok(mut inbox) = self.inbox.try_lock() {
            self.deliver(&mut inbox);
        }
    }

    /// Waits for what the node itself says to a call. `None` if that is never heard.
    pub(crate) fn verdict(
        &self,
        answer: &Receiver<Result<Reply>>,
        wait_limit: WaitLimit,
    ) -> Option<Result<Reply>> {
        let answer = self.wait(answer, wait_limit).ok()?;
        let is_silence = answer.as_ref().is_err_and(|error| self.is_silence(error));
        (!is_silence).then_some(answer)
    }

    /// Returns once the node has answered a call that waits for nothing, or the link has broken.
    fn ping(&self, wait_limit: WaitLimit) -> Result<()> {
        self.wait(&self.ask(Call::Account).1, wait_limit).map(drop)
    }

    /// Hangs up, after which the node may reuse every slot that it pinned.
    pub(crate) fn close(&self) {
        let mut outbox = lock(&self.outbox);
        outbox.closing = true;
        self.send_unsent(&mut outbox);
    }

    /// Announces a copy call that could keep `most` slots busy.
    pub(crate) fn start_copy(&self, most: u32) -> CopyShare<'_> {
        self.memory.start_copy(&|want| self.ask_for_room(want), most)
    }

    /// Records what views want, and how many slots they hold outside the workspace.
    pub(crate) fn report_views(&self, want: Want, outside_workspace: (u32, u32)) {
        self.memory.report_views(&|want| self.ask_for_room(want), want, outside_workspace);
    }

    fn ask_for_room(&self, Want { least, flowing, most, own, windows }: Want) {
        self.tell(&ToNode::Want { least, flowing, most, own, windows });
    }

    fn set_caller_reads(&self, caller_reads: bool) {
        let mut outbox = lock(&self.outbox);
        outbox.caller_reads = caller_reads;
        self.send_unsent(&mut outbox);
    }

    fn send_unsent(&self, outbox: &mut Outbox) {
        let Ok(socket) = self.socket.get() else { return };
        while !outbox.unsent.is_empty() {
            match net::send(socket, &outbox.unsent, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
                Ok(sent) => drop(outbox.unsent.drain(..sent)),
                Err(Errno::INTR) => {}
                Err(Errno::AGAIN | Errno::NOBUFS | Errno::NOMEM) => break,
                // The node is gone. The reader finds that out, after any last answers.
                Err(_) => outbox.unsent.clear(),
            }
        }
        if outbox.closing {
            let _ = net::shutdown(socket, Shutdown::Both);
        }
        let mut wanted = EventFlags::empty();
        wanted.set(EventFlags::IN, !outbox.caller_reads);
        wanted.set(EventFlags::OUT, !outbox.unsent.is_empty());
        if wanted != outbox.watched
            && let Ok(epoll) = self.epoll.get()
            && epoll::modify(epoll, socket, EventData::new_u64(0), wanted).is_ok()
        {
            outbox.watched = wanted;
        }
    }

    fn serve(&self) {
        let sleep = Timespec::try_from(TICK).unwrap_or_default();
        let mut events = Vec::with_capacity(1);
        let mut ticked = Instant::now();
        while self.check().is_ok() {
            self.flush();
            if let Ok(mut inbox) = self.inbox.try_lock() {
                self.deliver(&mut inbox);
            } else {
                std::thread::yield_now();
            }
            if ticked.elapsed() >= TICK {
                ticked = Instant::now();
                self.memory.release_unused(&|want| self.ask_for_room(want));
                self.on_tick.get().inspect(|release_more| release_more(self));
            }
            events.clear();
            let room = rustix::buffer::spare_capacity(&mut events);
            let _ = self.epoll.get().and_then(|epoll| epoll::wait(epoll, room, Some(&sleep)));
        }
        self.memory.handle_disconnect();
        self.start_renewing();
    }

    fn deliver(&self, inbox: &mut Inbox) {
        let filled = inbox.fill(&self.socket);
        let ended = loop {
            match inbox.next() {
                Ok(Some(ToProgram::Reply { id, reply })) => {
                    let callback = lock(&self.outbox).unanswered.remove(&id);
                    if let Some(answered) = callback {
                        answered(reply);
                    }
                }
                Ok(Some(ToProgram::Allowance {
                    slots,
                    own_slots,
                    ready_slots,
                    streaming,
                    unsent_bytes,
                })) => {
                    self.memory.limit_own_slots(own_slots, ready_slots);
                    self.memory.most_unsent_bytes.store(unsent_bytes, Ordering::Relaxed);
                    self.memory.handle_allowance(&|want| self.ask_for_room(want), slots, streaming)
                }
                Ok(Some(ToProgram::Stranded { txn, error })) => {
                    self.on_stranded.get().inspect(|salvage| salvage(txn, error));
                }
                Ok(None) => break filled,
                Err(error) => break Err(error),
            }
        };
        if let Err(why) = ended {
            self.fail(&why);
        }
    }

    fn fail(&self, why: &std::io::Error) {
        let mut outbox = lock(&self.outbox);
        let (error, _) = self.broken.get_or_init(|| {
            let node = self.node;
            let problem = format!(
                "this program's node, {node}, is gone ({why}); start it, or use another node"
            );
            (Error::unavailable(problem), Instant::now())
        });
        let unanswered = std::mem::take(&mut outbox.unanswered);
        drop(outbox);
        unanswered.into_values().for_each(|answered| answered(Err(error.clone())));
    }
}
