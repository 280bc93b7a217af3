//! One program's connection, from its greeting to its end.

mod calls;
mod credentials;
mod dispatcher;
mod loans;
mod range;
mod reading;
mod tickets;
mod transaction;
mod turns;
mod wire;
mod writing;

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::local::{Call, PROTOCOL, Reply, ToNode, ToProgram};
use saltpan_proto::{Error, Result, User};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;

use self::loans::Loans;
use self::tickets::Tickets;
use self::transaction::Transactions;
use crate::account::Account;
use crate::programs::{Attachment, Program};
use crate::shared_memory::{Arena, Workspace};
use crate::{Gateway, keeper};

const MAX_GREETING_BYTES: usize = 256;
/// A stranger that says nothing holds a descriptor no longer than this.
const GREETING_TIMEOUT: Duration = Duration::from_secs(30);

/// What the calls of one connection share.
struct Session {
    gateway: Arc<Gateway>,
    user: User,
    pid: u32,
    arena: Arc<Arena>,
    workspace: Arc<Workspace>,
    attachment: Attachment,
    account: Arc<Account>,
    loans: Loans,
    tickets: Tickets,
    transactions: Transactions,
}

/// Serves a connection. When it ends, for whatever reason, its transactions are aborted.
pub(crate) async fn run(gateway: Arc<Gateway>, mut socket: UnixStream) {
    let session = match greet(gateway, &mut socket).await {
        Ok(session) => Arc::new(session),
        Err(error) => return tracing::debug!(%error, "a connection ended before it was welcomed"),
    };
    let error = dispatcher::run(&session, &mut socket).await;
    if error.kind() == io::ErrorKind::InvalidData {
        tracing::warn!(pid = session.pid, %error, "hanging up on a program that sent garbage");
        // It may still have slots mapped, which must keep their bytes until it hangs up too.
        if !session.loans.is_empty() && socket.shutdown().await.is_ok() {
            let _ = tokio::io::copy(&mut socket, &mut tokio::io::sink()).await;
        }
    }
    session.loans.take_all_back();
}

async fn greet(gateway: Arc<Gateway>, socket: &mut UnixStream) -> io::Result<Session> {
    let (user, pid) = credentials::identify(socket)?;
    let Some(_stranger) = gateway.strangers.admit(user.uid) else {
        return Err(io::Error::other("its user has too many connections that say nothing"));
    };
    let greeting = tokio::time::timeout(GREETING_TIMEOUT, wire::read(socket, MAX_GREETING_BYTES));
    let (ToNode::Call { id, call }, _) = greeting.await?? else {
        return Err(io::Error::other("the first message is not a call"));
    };
    match check_greeting(&call).and_then(|()| Session::new(gateway, user, pid)) {
        Ok(session) => {
            let welcome = Reply::Welcome {
                pool: session.gateway.config.pool,
                node: session.gateway.engine.node(),
                memory_bytes: session.gateway.config.memory_bytes,
                allowance: session.allowance(),
            };
            let cache = session.arena.open_read_only()?;
            let descriptors = [cache.as_fd(), session.workspace.descriptor()];
            wire::send(socket, &ToProgram::Reply { id, reply: Ok(welcome) }, &descriptors).await?;
            Ok(session)
        }
        Err(error) => {
            wire::send(socket, &ToProgram::Reply { id, reply: Err(error.clone()) }, &[]).await?;
            Err(io::Error::other(error))
        }
    }
}

fn check_greeting(call: &Call) -> Result<()> {
    match call {
        Call::Hello { protocol: PROTOCOL } => Ok(()),
        Call::Hello { protocol } => Err(Error::BadValue(format!(
            "the program speaks protocol {protocol} and its node {PROTOCOL}; \
             install the version of saltpan that the node runs"
        ))),
        _ => Err(Error::BadValue("a connection must start with Hello".into())),
    }
}

impl Session {
    fn new(gateway: Arc<Gateway>, user: User, pid: u32) -> Result<Self> {
        let unavailable =
            |error| Error::Unavailable(format!("the node cannot make shared memory: {error}"));
        let arena = gateway.blocks.arena(Some(user.uid)).map_err(unavailable)?;
        let workspace = Arc::new(Workspace::new().map_err(unavailable)?);
        let cgroup = gateway.config.cgroup.as_deref();
        let in_cgroup = cgroup.is_some_and(|dir| keeper::contains_process(dir, pid));
        let program = Program { uid: user.uid, pid, in_cgroup, workspace: workspace.clone() };
        Ok(Self {
            attachment: gateway.programs.attach(program)?,
            account: Arc::new(Account::of_connection(gateway.account.clone())),
            loans: Loans::default(),
            tickets: Tickets::default(),
            transactions: Transactions::default(),
            gateway,
            user,
            pid,
            arena,
            workspace,
        })
    }

    fn allowance(&self) -> u32 {
        self.attachment.allowance.borrow().slots
    }

    /// The node frees no page of a workspace, so it touches none in one that has outgrown all reason.
    fn workspace_slot(&self, slot: u32) -> Result<crate::shared_memory::Slot> {
        if self.workspace.resident_bytes() > self.gateway.config.memory_bytes {
            let advice = "the workspace is larger than the node's memory; keep to the allowance";
            return Err(Error::Unavailable(advice.into()));
        }
        self.workspace.slot(slot)
    }
}
