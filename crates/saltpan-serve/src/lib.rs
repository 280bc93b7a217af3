//! `saltpan serve`: a dataset as Zarr over HTTP, read-only. It is an ordinary client of the pool.
//!
//! `/TOKEN/VERSION/KEY` is a key of one version's store, and `/TOKEN/latest` tells the newest version's URL.
//! See journal/serving.md.

mod buffers;
mod connections;
mod failure;
mod listener;
mod log;
mod routes;
mod token;
mod versions;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use saltpan_client::Pool;
use saltpan_files::ZarrOptions;

use self::buffers::Buffers;
pub use self::listener::{Listener, Tls};
use self::log::Log;
use self::routes::Service;
pub use self::token::Token;
use self::versions::Versions;

/// They parse, encrypt and send. Each read from the pool has a thread besides.
const MOST_THREADS: usize = 8;

/// What to serve, and to whom.
pub struct Options {
    /// A group's, or an array's.
    pub name: String,
    /// The shape of its store.
    pub zarr: ZarrOptions,
    /// What every request must show.
    pub token: Token,
    /// How long a version that is not the newest outlasts its last request.
    pub keep: Duration,
}

/// A server that has pinned the present version, and is ready to answer.
pub struct Server {
    listener: Listener,
    service: Arc<Service>,
    present: String,
}

impl Server {
    /// Fails if this user cannot open the dataset.
    pub fn new(pool: Pool, listener: Listener, options: Options) -> Result<Self> {
        let Options { name, zarr, token, keep } = options;
        let (buffers, log) = (Buffers::new(pool.memory_bytes(), zarr.chunk_bytes), Log::start());
        let versions = Versions::new(pool, name, zarr, keep);
        let (present, store) = versions.newest()?;
        store.notes().for_each(|note| eprintln!("saltpan: {note}"));
        let origin = listener.origin.clone();
        let service = Service { origin, token, versions, buffers, log, pinning: Arc::default() };
        Ok(Self { listener, service: service.into(), present })
    }

    /// The URL of the version at which it started. It has the token.
    pub fn url(&self) -> String {
        self.service.url(None, &self.present)
    }

    /// Serves until the process ends.
    pub fn run(self) -> Result<()> {
        let cores = std::thread::available_parallelism().map_or(2, usize::from);
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(cores.min(MOST_THREADS)).enable_all().build()?;
        let service = Arc::clone(&self.service);
        std::thread::spawn(move || service.versions.expire_for_ever());
        runtime.block_on(connections::serve(self.listener, self.service))
    }
}
