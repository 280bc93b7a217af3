//! The server for a node's local programs: the node's side of [`saltpan_proto::local`].
//!
//! Each connection is a `session`. Its reads go through the `block_cache`, which lies in `shared_memory`,
//! and on a miss through the further `tiers` to the engine. The `governor` measures the node and its
//! programs, and sizes the cache and the programs' allowances to fit the one budget. What to keep
//! is decided in `saltpan-memory`. What one user may hold is bounded by `admission` and `slots`.
// Proving that the future of a store is `Send` goes about as deep as the default allows.
#![recursion_limit = "256"]

mod account;
mod admission;
mod block_cache;
mod blocklist;
mod config;
mod dependants;
mod found;
mod gateway;
mod governor;
mod headroom;
mod job_file;
mod jobs;
mod plan_room;
mod programs;
mod rate_limit;
mod readers;
mod session;
mod shared_memory;
mod slots;
mod stalls;
mod suspects;
mod teams;
mod threads;
mod tiers;
mod turns;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use saltpan_engine::{Engine, Unclaimed};
use tokio::net::UnixListener;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

pub use crate::config::GatewayConfig;
use crate::gateway::Gateway;
pub use crate::session::restart::{Parting, SavedSessions};

/// How long to wait when a connection cannot be accepted, as for want of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// A disk that hangs must not keep the node from handing over.
const SAVE_JOBS_WITHIN: Duration = Duration::from_secs(2);
/// Bounds the connections that count against no user: those just accepted, or being turned away.
const UNCHARGED_CONNECTIONS: usize = 256;

/// Serves programs until the future is dropped, which ends every session. Fails only at the start.
///
/// Programs may claim the ranges that the last process left. `take_over` gives those, and is called only
/// once the start can no longer fail. Once `stop` is ready, this gives what to leave the next process,
/// and this one must exit.
pub async fn serve(
    engine: Engine,
    listener: UnixListener,
    config: GatewayConfig,
    take_over: impl FnOnce() -> (Vec<Unclaimed>, SavedSessions),
    stop: impl Future<Output = ()>,
) -> io::Result<Parting> {
    let gateway = Arc::new(Gateway::start(engine, config, take_over)?);
    let mut sessions = JoinSet::new();
    let teams = tokio::select! {
        biased;
        teams = stop.then(|()| gateway.teams.hand_over()) => teams,
        failed = accept(&gateway, listener, &mut sessions) => failed.map(|()| Vec::new())?,
    };
    // A session that ended would free what its program needs.
    sessions.detach_all();
    let parting = gateway.restart.part(&gateway.engine, &gateway.inheritable, teams).await;
    let _ = tokio::time::timeout(SAVE_JOBS_WITHIN, gateway.jobs.clone().save_all()).await;
    Ok(parting)
}

async fn accept(
    gateway: &Arc<Gateway>,
    listener: UnixListener,
    sessions: &mut JoinSet<()>,
) -> io::Result<()> {
    let uncharged = Arc::new(Semaphore::new(UNCHARGED_CONNECTIONS));
    loop {
        let permit = uncharged.clone().acquire_owned().await.map_err(io::Error::other)?;
        tokio::select! {
            biased;
            Some(_) = sessions.join_next() => {}
            accepted = listener.accept() => match accepted {
                Ok((socket, _)) => drop(sessions.spawn(session::run(gateway.clone(), socket, permit))),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a program's connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
}
