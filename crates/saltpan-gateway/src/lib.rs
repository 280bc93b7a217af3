//! A node's door for its programs: the node's side of [`saltpan_proto::local`].
//!
//! Each connection is a `session`. Its reads go through `blocks`, the cache in `shared_memory`,
//! and on a miss through the further `tiers` to the engine. The `keeper` measures the node and its
//! programs, and sizes the cache and the programs' allowances to fit the one budget. What to keep
//! is decided in `saltpan-memory`.

mod account;
mod blocks;
mod keeper;
mod programs;
mod session;
mod shared_memory;
mod strangers;
mod tiers;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use saltpan_engine::Engine;
use saltpan_proto::PoolId;
use saltpan_runtime::Disk;
use tokio::net::UnixListener;
use tokio::task::JoinSet;

use crate::account::Account;
use crate::blocks::Blocks;
use crate::keeper::Keeper;
use crate::programs::Programs;
use crate::strangers::Strangers;
use crate::tiers::Tiers;

/// How long to wait when a connection cannot be accepted, as for want of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// What a gateway needs to know.
#[derive(Clone, Debug)]
pub struct GatewayConfig {
    /// The pool that the node belongs to.
    pub pool: PoolId,
    /// The one budget of the node and its programs.
    pub memory_bytes: u64,
    /// The cgroup in which the kernel enforces that budget. Without one, the gateway adds up the
    /// resident memory of the node and of the programs that are connected.
    pub cgroup: Option<PathBuf>,
    /// The most flash to spend on disposable copies of other nodes' blocks. Zero makes none.
    pub flash_cache_bytes: u64,
    /// Whether blocks that do not all fit in memory are kept there compressed.
    pub compress: bool,
}

/// What all sessions share.
struct Gateway {
    config: GatewayConfig,
    engine: Engine,
    blocks: Arc<Blocks>,
    tiers: Tiers,
    programs: Arc<Programs>,
    strangers: Arc<Strangers>,
    account: Arc<Account>,
}

/// Serves programs until the future is dropped, which ends every session. Fails only at the start.
pub async fn serve(
    engine: Engine,
    listener: UnixListener,
    cache_disk: Arc<dyn Disk>,
    config: GatewayConfig,
) -> io::Result<()> {
    let host = engine.host().clone();
    let blocks = Arc::new(Blocks::new(host.clone(), config.memory_bytes));
    let programs = Arc::new(Programs::default());
    let _keeper = Keeper::start(&config, host.clone(), blocks.clone(), programs.clone())?;
    let tiers = Tiers::start(&engine, &blocks, cache_disk, &config).await;
    let account = Arc::new(Account::of_node(host.metrics()));
    let strangers = Arc::default();
    let gateway = Arc::new(Gateway { config, engine, blocks, tiers, programs, strangers, account });

    let mut sessions = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Some(_) = sessions.join_next() => {}
            accepted = listener.accept() => match accepted {
                Ok((socket, _)) => drop(sessions.spawn(session::run(gateway.clone(), socket))),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a program's connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
}
