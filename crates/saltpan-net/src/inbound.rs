//! Connections that others dial: admission, and answering their requests.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use saltpan_runtime::{Lane, Message};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::frame::{Frame, Kind, violation};
use crate::handshake;
use crate::sealed::{Reader, Session};
use crate::shared::{MAX_CALLS, MAX_QUEUED_FRAMES, Shared};

/// Connections that have not yet proved the key. Enough for every node of the largest pool to dial a
/// new leader at once.
const MAX_UNAUTHENTICATED: usize = 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Replies hold memory, so a caller that has stopped reading them is dropped.
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// A ping may be queued behind a long frame, so the frame's progress is answered in its place.
const PROGRESS_PONG_EVERY: Duration = Duration::from_millis(400);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

pub async fn listen(shared: Arc<Shared>, listener: TcpListener) {
    let mut handshakes: VecDeque<AbortHandle> = VecDeque::new();
    loop {
        let accepted = listener.accept().await;
        handshakes.retain(|handshake| !handshake.is_finished());
        // The oldest makes room: turning the newest away would let idle sockets lock members out.
        if (handshakes.len() >= MAX_UNAUTHENTICATED || accepted.is_err())
            && let Some(oldest) = handshakes.pop_front()
        {
            oldest.abort();
            shared.rejected_connections.add(1);
        }
        match accepted {
            Ok((stream, from)) => {
                handshakes
                    .push_back(shared.spawn(Lane::Control, admit(shared.clone(), stream, from)));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn admit(shared: Arc<Shared>, stream: TcpStream, from: SocketAddr) {
    let admitted = async {
        let key = shared.current_key();
        let handshake = handshake::accept(stream, &key);
        let (session, lane) = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        let lane = if lane == Lane::Program { Lane::Control } else { lane };
        // A socket is polled by the runtime that registered it, so move it to its lane's.
        let _inside = shared.runtime(lane).enter();
        let stream = TcpStream::from_std(session.stream.into_std()?)?;
        io::Result::Ok((Session { stream, ..session }, lane))
    };
    match admitted.await {
        Ok((session, lane)) => drop(shared.spawn(lane, serve(shared.clone(), session, lane, from))),
        Err(error) => {
            shared.rejected_connections.add(1);
            // Ever more rarely, so that an unauthenticated peer cannot fill the log.
            let count = shared.rejected_connections.get();
            if count.is_power_of_two() {
                tracing::warn!(%from, %error, count, "turned a connection away");
            }
        }
    }
}

async fn serve(shared: Arc<Shared>, session: Session, lane: Lane, from: SocketAddr) {
    let counted = shared.count_connection();
    let retired = shared.until_retired(session.secret);
    let (reader, writer) = session.split(lane, REPLY_TIMEOUT);
    let (replies, mut queued) = mpsc::channel(MAX_CALLS + MAX_QUEUED_FRAMES);
    let ended = tokio::select! {
        ended = read_requests(&shared, reader, replies) => ended,
        ended = shared.write_frames(writer, &mut queued) => ended,
        ended = retired => ended,
    };
    match ended {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::warn!(%from, ?lane, %error, "dropped a connection that broke the protocol");
        }
        _ => tracing::debug!(%from, ?lane, ?ended, "connection ended"),
    }
    drop(counted);
    // Replies hold memory that this connection's other handlers may be waiting for, and a channel
    // that nobody reads keeps them until its last handler is done.
    queued.close();
    while queued.recv().await.is_some() {}
}

async fn read_requests(
    shared: &Shared,
    mut reader: Reader,
    replies: mpsc::Sender<Frame>,
) -> io::Result<()> {
    let pong = || drop(replies.try_send(Frame::bare(Kind::Pong)));
    let notices = Arc::new(Semaphore::new(MAX_QUEUED_FRAMES));
    loop {
        let mut since = None;
        let progress = || {
            if since.get_or_insert_with(Instant::now).elapsed() >= PROGRESS_PONG_EVERY {
                since = None;
                pong();
            }
        };
        let Frame { kind, id, message } = reader.read(progress).await?;
        shared.data_received_bytes.add(message.body.len() as u64);
        match kind {
            Kind::Ping => pong(),
            Kind::Request(service) => {
                // The reply's place in the queue is also what bounds the running handlers.
                let Ok(place) = replies.clone().reserve_owned().await else { return Ok(()) };
                let answer = shared.handler(service).map(|handler| handler.handle(message));
                tokio::spawn(async move {
                    let reply = match answer {
                        Some(answer) => Some(answer.await).filter(Message::fits),
                        None => None,
                    };
                    let kind = if reply.is_some() { Kind::Reply } else { Kind::Unserved };
                    place.send(Frame { kind, id, message: reply.unwrap_or_default() });
                });
            }
            Kind::Notice(service) => {
                if let (Some(handler), Ok(turn)) =
                    (shared.handler(service), notices.clone().try_acquire_owned())
                {
                    let handled = handler.handle(message);
                    tokio::spawn(async move { drop((handled.await, turn)) });
                }
            }
            _ => return Err(violation("a frame that a dialler may not send")),
        }
    }
}

#[cfg(test)]
mod tests {
    use saltpan_runtime::{Metrics, Service};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::runtime::Handle;

    use super::*;
    use crate::cipher::TAG_BYTES;
    use crate::frame::{HEADER_BYTES, Header};
    use crate::key::PoolKey;

    #[tokio::test]
    async fn a_member_that_breaks_the_protocol_loses_only_that_connection() {
        let (key, runtime) = (PoolKey::generate(), Handle::current());
        let shared = Shared::new(key.clone(), runtime.clone(), runtime, &Metrics::default());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(listen(Arc::new(shared), listener));
        let request = Header::of(&Frame::bare(Kind::Request(Service::Engine)));
        for (header, answered) in [
            (Header { body_bytes: u32::MAX as usize, ..request }.encode(), false),
            (Header { head_bytes: (64 << 20) + 1, ..request }.encode(), false),
            (Header { kind: Kind::Reply, ..request }.encode(), false),
            ([0xff; HEADER_BYTES], false),
            (request.encode(), true),
        ] {
            let mut session = handshake::dial(&address, &key, Lane::Read).await.unwrap();
            let mut record = [0; HEADER_BYTES + TAG_BYTES];
            session.sending.seal(&header, &mut record);
            session.stream.write_all(&record).await.unwrap();
            assert_eq!(session.stream.read_exact(&mut record).await.is_ok(), answered);
        }
    }
}
