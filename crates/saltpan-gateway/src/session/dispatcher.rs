//! Moves a connection's messages: starts each call in the order sent, and returns its answer.
//!
//! A program that stops reading fills its own queue of answers, and then is not read from. Nothing
//! that other programs need waits on it.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use saltpan_engine::on_behalf_of;
use saltpan_memory::Want;
use saltpan_proto::local::{Call, MAX_FRAME_BYTES, ToNode, ToProgram};
use saltpan_proto::{BLOCK_BYTES, Error};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::state::Session;
use super::{calls, wire};
use crate::programs::Allowance;

/// A call counts as one unit in flight, and one more for each of these in its frame.
const UNIT_BYTES: usize = 16 << 10;
const MAX_UNITS_IN_FLIGHT: usize = 2048;
const MAX_QUEUED_ANSWERS: usize = 256;
const WRITE_BATCH_BYTES: usize = 32 << 10;

/// A call is in flight until its answer is about to be written.
type Answer = (ToProgram, Option<OwnedSemaphorePermit>);

/// Runs until the connection fails, and returns why. Calls still in flight are dropped.
pub(super) async fn run(session: &Arc<Session>, socket: &mut UnixStream) -> io::Error {
    let (reader, writer) = socket.split();
    let (answers, queued) = mpsc::channel(MAX_QUEUED_ANSWERS);
    let mut dispatcher = Dispatcher {
        session,
        answers,
        in_flight: Arc::new(Semaphore::new(MAX_UNITS_IN_FLIGHT)),
        calls: JoinSet::new(),
        cancellable: HashMap::new(),
    };
    let allowance = session.attachment.allowance.clone();
    let Err(error) = tokio::select! {
        biased;
        ended = write_answers(writer, queued, allowance) => ended,
        ended = dispatcher.read_messages(reader) => ended,
    };
    session.transactions.forget_all();
    dispatcher.calls.shutdown().await;
    error
}

struct Dispatcher<'a> {
    session: &'a Arc<Session>,
    answers: mpsc::Sender<Answer>,
    in_flight: Arc<Semaphore>,
    /// Each returns its id.
    calls: JoinSet<u64>,
    cancellable: HashMap<u64, CancellationToken>,
}

impl Dispatcher<'_> {
    async fn read_messages(&mut self, reader: ReadHalf<'_>) -> io::Result<Infallible> {
        let mut reader = BufReader::new(reader);
        loop {
            let (message, frame_bytes) = wire::read(&mut reader, MAX_FRAME_BYTES).await?;
            while let Some(Ok(finished)) = self.calls.try_join_next() {
                self.cancellable.remove(&finished);
            }
            match message {
                ToNode::Call { id, call } => self.start(id, call, frame_bytes).await,
                ToNode::Cancel { id } => self.cancellable.get(&id).iter().for_each(|c| c.cancel()),
                ToNode::GiveBack { slots } => self.session.loans.take_back(&slots, true),
                ToNode::GiveBackUnused { slots } => self.session.loans.take_back(&slots, false),
                ToNode::Want { least, flowing, most } => self.want(Want { least, flowing, most }),
                ToNode::Forget { txn } => self.session.transactions.forget(txn),
            }
        }
    }

    fn want(&self, want: Want) {
        // A program's least is always granted, so it cannot be all that there is.
        let ceiling = self.session.gateway.config.memory_bytes / BLOCK_BYTES * 3 / 4;
        let least = u64::from(want.least).min(ceiling) as u32;
        self.session.attachment.want(Want { least, ..want });
        tracing::debug!(pid = self.session.pid, ?want, allowance = self.session.allowance());
    }

    async fn start(&mut self, id: u64, call: Call, frame_bytes: usize) {
        let units = 1 + (frame_bytes / UNIT_BYTES) as u32;
        let Ok(permit) = self.in_flight.clone().try_acquire_many_owned(units) else {
            let error = Error::Unavailable("too many calls are in flight; wait for some".into());
            calls::turn_down(self.session, &call, &error);
            let _ = self.answers.send((ToProgram::Reply { id, reply: Err(error) }, None)).await;
            return;
        };
        let cancel = calls::waits(&call).then(|| self.cancellable.entry(id).or_default().clone());
        let work = on_behalf_of(self.session.user.uid, calls::start(self.session, call, cancel));
        let answers = self.answers.clone();
        self.calls.spawn(async move {
            let reply = work.await;
            let _ = answers.send((ToProgram::Reply { id, reply }, Some(permit))).await;
            id
        });
    }
}

async fn write_answers(
    mut writer: WriteHalf<'_>,
    mut queued: mpsc::Receiver<Answer>,
    mut allowance: watch::Receiver<Allowance>,
) -> io::Result<Infallible> {
    loop {
        let mut frames = Vec::new();
        tokio::select! {
            biased;
            Ok(()) = allowance.changed() => {
                let Allowance { slots, streaming } = *allowance.borrow_and_update();
                wire::append(&mut frames, &ToProgram::Allowance { slots, streaming });
            }
            Some((answer, _)) = queued.recv() => wire::append(&mut frames, &answer),
        }
        while frames.len() < WRITE_BATCH_BYTES
            && let Ok((answer, _)) = queued.try_recv()
        {
            wire::append(&mut frames, &answer);
        }
        writer.write_all(&frames).await?;
    }
}
