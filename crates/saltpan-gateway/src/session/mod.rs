//! One program's connection, from its greeting to its end.
//!
//! The `receiver` reads its messages, the `dispatcher` admits each call and sends its answer, and
//! `calls` hands it to `beginning`, `reading` or `writing`. Those work on the connection's `state`.
//! `ending` frees what it leaves.

mod beginning;
mod block_read;
mod calls;
mod credentials;
mod dispatcher;
pub(crate) mod ending;
mod external;
mod gating;
pub(crate) mod inheritance;
pub(crate) mod mailboxes;
mod mapped;
mod merging;
mod passing;
mod pinning;
mod range;
mod reading;
mod receiver;
pub(crate) mod restart;
mod small_reads;
mod state;
mod tickets;
mod transaction;
mod unsaved;
mod wire;
mod work;
mod write_order;
mod writing;

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::greeting::WrongProtocol;
use saltpan_proto::local::{Call, PROTOCOL, Reply, ToNode, ToProgram};
use saltpan_proto::release::Release;
use saltpan_proto::{Error, User, codec};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::sync::OwnedSemaphorePermit;

use self::receiver::{Incoming, Receiver};
use self::state::Session;
use crate::admission::Term;
use crate::gateway::Gateway;
use crate::shared_memory::MappedMailbox;

/// What the kernel keeps for a program that does not read is charged to the node. It doubles this.
const SEND_BUFFER_BYTES: usize = 32 << 10;
/// A client that sends nothing holds a descriptor no longer than this.
const GREETING_TIMEOUT: Duration = Duration::from_secs(30);

/// Serves a connection. When it ends, for whatever reason, its transactions are aborted.
///
/// It holds `uncharged` for as long as it does not count against its user.
pub(crate) async fn run(
    gateway: Arc<Gateway>,
    mut socket: UnixStream,
    uncharged: OwnedSemaphorePermit,
) {
    let (user, pid) = match credentials::identify(&socket) {
        Ok(peer) => peer,
        Err(error) => return tracing::warn!(%error, "cannot tell who has connected"),
    };
    let share = gateway.admission.share_of(&user);
    let charge = share.charge(share.connection_bytes(), Term::Long);
    let (uid, mut uncharged, mut _refusal) = (user.uid, Some(uncharged), None);
    match &charge {
        Ok(_) => {
            uncharged = None;
            match greet(gateway.clone(), &mut socket, user, pid).await {
                Ok(Some(session)) => serve(Arc::new(session), &mut socket).await,
                Ok(None) => {}
                Err(error) => tracing::debug!(%error, "a connection ended before it was welcomed"),
            }
        }
        Err(error) => {
            if let Ok(permit) = share.endings.refusals.try_acquire() {
                (_refusal, uncharged) = (Some(permit), None);
                // Without waiting for its greeting, which it may never send.
                let _ = reject_connection(&mut socket, 0, error.clone()).await;
            }
        }
    }
    let note_stuck = || {
        let waiting = gateway.blocklist.add(uid);
        uncharged.take_if(|_| waiting.is_bounded);
        waiting
    };
    share.endings.close(socket, charge, note_stuck).await;
}

async fn serve(session: Arc<Session>, socket: &mut UnixStream) {
    let share = session.share.clone();
    session.gateway.sessions.insert(session.attachment.number, Arc::downgrade(&session));
    let error = share.threads.run(dispatcher::run(&session, socket)).await;
    session.gateway.sessions.remove(session.attachment.number);
    if error.kind() == io::ErrorKind::InvalidData {
        tracing::warn!(pid = session.pid, %error, "hanging up on a program that sent garbage");
    }
    // Whatever went wrong, it may still have slots mapped. They keep their bytes until it hangs up too.
    let has_slots = !session.mapped.is_empty() || session.workspace.resident_bytes() > 0;
    if has_slots && socket.shutdown().await.is_ok() {
        let _ = tokio::io::copy(&mut wire::Reader(socket), &mut tokio::io::sink()).await;
    }
    session.mapped.release_all();
    let (gateway, user, left) =
        (session.gateway.clone(), session.user.clone(), session.passing.take());
    share.endings.free(session.workspace.clone(), session).await;
    Box::pin(left.delete(&gateway.engine, &user)).await;
}

/// `None` if the program wanted only a descriptor.
async fn greet(
    gateway: Arc<Gateway>,
    socket: &mut UnixStream,
    user: User,
    pid: u32,
) -> io::Result<Option<Session>> {
    let share = gateway.admission.share_of(&user);
    share.rate_limit.admit(share.connection_bytes(), || share.threads.is_shared()).await;
    rustix::net::sockopt::set_socket_send_buffer_size(&*socket, SEND_BUFFER_BYTES)?;
    // Otherwise a read would discard such a byte, and close its descriptors, unseen by `Reader`.
    rustix::net::sockopt::set_socket_oobinline(&*socket, true)?;
    let mut receiver = Receiver::new(wire::Reader(socket), share);
    let greeting = tokio::time::timeout(GREETING_TIMEOUT, receiver.next()).await??;
    let Incoming::Message { message: ToNode::Call { id, call }, .. } = greeting else {
        return Err(io::Error::other("the first message is not a call"));
    };
    if let Call::TeamTable(team) = call {
        let done = ToProgram::Reply { id, reply: Ok(Reply::Done) };
        return match gateway.teams.table(user.uid, team) {
            Ok(table) => wire::send(socket, &done, &[table.as_fd()]).await.map(|()| None),
            Err(error) => reject_connection(socket, id, error).await,
        };
    }
    let session = match call {
        Call::Hello { protocol: PROTOCOL } => Session::new(gateway, user, pid),
        Call::Hello { protocol } => {
            let refusal = codec::encode(&WrongProtocol::new(protocol));
            wire::write_all(socket, &wire::with_length(&refusal)).await?;
            return Err(io::Error::other(format!("it speaks protocol {protocol}")));
        }
        _ => Err(Error::bad_value("a connection must start with Hello")),
    };
    match session {
        Ok(session) => {
            let welcome = Reply::Welcome {
                pool: session.gateway.config.pool,
                node: session.gateway.engine.node(),
                memory_bytes: session.gateway.config.memory_bytes,
                allowance: session.allowance(),
                release: Release::own().name.clone(),
            };
            let cache = session.arena.open_read_only()?;
            let mailbox = MappedMailbox::create()?;
            let descriptors = [cache.as_fd(), session.workspace.descriptor(), mailbox.as_fd()];
            wire::send(socket, &ToProgram::Reply { id, reply: Ok(welcome) }, &descriptors).await?;
            session.mailbox.keep(mailbox);
            Ok(Some(session))
        }
        Err(error) => reject_connection(socket, id, error).await,
    }
}

async fn reject_connection(
    socket: &mut UnixStream,
    id: u64,
    error: Error,
) -> io::Result<Option<Session>> {
    wire::send(socket, &ToProgram::Reply { id, reply: Err(error.clone()) }, &[]).await?;
    Err(io::Error::other(error))
}
