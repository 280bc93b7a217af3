//! The workers of one run, and their barrier, which is built on the pool.
//!
//! Each arrival at a barrier is an append. The commit tells the last one that it is the last, and it
//! alone writes what the others wait for, so a barrier costs the pool the same for each worker
//! however many there are.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use saltpan_client::{
    ArrayId, ArraySpec, CatalogChange, Error, ErrorKind, Index, Intent, Outcome, Pool,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::arrays::begin;
use crate::log::Log;
use crate::metrics::Sample;

const BARRIER_TIMEOUT: Duration = Duration::from_secs(600);
/// How long calls are repeated while the pool gets over a loss.
const RETRY_FOR: Duration = Duration::from_secs(30);
/// Nodes publish some counters only a few times a second.
const COUNTERS_LAG: Duration = Duration::from_millis(250);

pub struct Team {
    pub pool: Pool,
    pub worker: u64,
    pub workers: u64,
    /// The workers that still come to barriers. The first is the *root*.
    pub present: Vec<u64>,
    prefix: String,
    arrivals: ArrayId,
    /// The number of arrivals at the last barrier that is over.
    release: ArrayId,
    arrivals_due: u64,
    made: Vec<String>,
}

/// Repeats a call for as long as it changes nothing.
fn retry<T>(call: impl Fn() -> saltpan_client::Result<T>) -> Result<T> {
    let started = Instant::now();
    loop {
        match call() {
            Err(
                Error { kind: ErrorKind::Unavailable, reason: None, .. }
                | Error { kind: ErrorKind::Refused, reason: None, .. },
            ) if started.elapsed() < RETRY_FOR => {
                std::thread::sleep(Duration::from_millis(100));
            }
            result => return Ok(result?),
        }
    }
}

fn open_or_create(pool: &Pool, name: &str, shape: &[u64], attrs: &str) -> Result<ArrayId> {
    let spec = ArraySpec { attrs: attrs.into(), ..ArraySpec::of_bytes(name, shape) };
    let array = retry(|| match pool.create(spec.clone(), 0o600) {
        Err(Error { kind: ErrorKind::AlreadyExists, .. }) => pool.open(name),
        created => created,
    });
    Ok(array?.id)
}

impl Team {
    /// Returns once every worker has come, and so every node has joined the pool.
    pub fn join(prefix: &str, worker: u64, workers: u64) -> Result<Self> {
        let pool = Pool::connect()?;
        let mut team = Self {
            arrivals: open_or_create(&pool, &format!("{prefix}/arrivals"), &[0], "{}")?,
            release: open_or_create(&pool, &format!("{prefix}/release"), &[8], "{}")?,
            pool,
            worker,
            workers,
            present: (0..workers).collect(),
            prefix: prefix.into(),
            arrivals_due: 0,
            made: Vec::new(),
        };
        team.barrier()?;
        Ok(team)
    }

    pub fn is_root(&self) -> bool {
        self.present.first() == Some(&self.worker)
    }

    /// Another connection to this worker's node, as a program of its own would have.
    pub fn connect(&self) -> Result<Pool> {
        Ok(Pool::connect_socket(self.pool.socket())?)
    }

    /// This worker's share of `count` things. Consecutive things go to different workers.
    pub fn share(&self, count: u64) -> impl Iterator<Item = u64> + use<> {
        let place = self.present.iter().position(|&worker| worker == self.worker);
        (place.map_or(count, |place| place as u64)..count).step_by(self.present.len())
    }

    /// An array of bytes that all the workers share.
    pub fn array(&mut self, name: &str, shape: &[u64]) -> Result<ArrayId> {
        let name = format!("{}/{name}", self.prefix);
        self.made.push(name.clone());
        open_or_create(&self.pool, &name, shape, "{}")
    }

    /// Returns when all who are present have called it.
    pub fn barrier(&mut self) -> Result<()> {
        self.arrivals_due += self.present.len() as u64;
        let (pool, due) = (&self.pool, self.arrivals_due);
        let arrived = retry(|| {
            let txn = begin(pool, self.arrivals, Intent::Append(1))?;
            match txn.commit() {
                Ok(committed) => Ok(committed.appended_at[0] + 1),
                Err(Error { kind: ErrorKind::OutcomeUnknown(id), .. })
                    if pool.outcome(id)? == Outcome::Refused =>
                {
                    Err(Error::refused("the arrival was lost"))
                }
                Err(Error { kind: ErrorKind::OutcomeUnknown(_), .. }) => {
                    Ok(pool.open(&self.name("arrivals"))?.spec.rows())
                }
                Err(error) => Err(error),
            }
        })?;
        anyhow::ensure!(
            arrived <= due,
            "this pool has had a run of that name; give a new --prefix"
        );
        if arrived == due {
            return retry(|| {
                let txn = begin(pool, self.release, Intent::Write(Index::default()))?;
                txn.write_from(0, 0, &due.to_le_bytes())?;
                txn.commit().map(drop)
            });
        }
        self.wait_for_release()
    }

    fn wait_for_release(&self) -> Result<()> {
        let (pool, started) = (&self.pool, Instant::now());
        loop {
            let (released, seen) = retry(|| {
                let txn = begin(pool, self.release, Intent::Read(Index::default()))?;
                let mut word = [0; 8];
                txn.read_into(0, 0, &mut word)?;
                Ok((u64::from_le_bytes(word), txn.version()))
            })?;
            if released >= self.arrivals_due {
                return Ok(());
            }
            let left = BARRIER_TIMEOUT.checked_sub(started.elapsed());
            let left = left.context("some workers never came; see their output")?;
            // Whatever ends the wait, the next read tells what has happened.
            let _ = pool.wait_for_change(self.release, Index::default(), seen, Some(left));
        }
    }

    /// Gives every worker what the root has worked out. It must serialize as a JSON object.
    pub fn broadcast<T: Serialize + DeserializeOwned>(
        &mut self,
        name: &str,
        decide: impl FnOnce(&Pool) -> Result<T>,
    ) -> Result<T> {
        let name = self.name(name);
        if self.is_root() {
            open_or_create(&self.pool, &name, &[0], &serde_json::to_string(&decide(&self.pool)?)?)?;
        }
        self.barrier()?;
        Ok(serde_json::from_str(&retry(|| self.pool.open(&name))?.spec.attrs)?)
    }

    /// A barrier at which the root notes every node's counters while the others wait.
    pub fn sample_metrics(&mut self, name: &str, log: &mut Log) -> Result<()> {
        self.barrier()?;
        if self.is_root() {
            std::thread::sleep(COUNTERS_LAG);
            log.samples.insert(name.into(), Sample::take(&self.pool)?);
        }
        self.barrier()
    }

    /// Passes the last barrier, and deletes the experiment's arrays.
    pub fn finish(&mut self) -> Result<()> {
        self.barrier()?;
        for name in self.made.iter().filter(|_| self.is_root()) {
            self.pool.change(CatalogChange::Delete { name: name.clone() })?;
        }
        Ok(())
    }

    /// The full name of one of this run's arrays.
    pub fn name(&self, name: &str) -> String {
        format!("{}/{name}", self.prefix)
    }
}
