//! Somebody else, who makes small commits on every node while the job runs.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use rustix::process::{Uid, geteuid};
use saltpan_client::{ArrayId, ArraySpec, CatalogChange, Index, Intent, Pool};

use crate::arrays::begin;
use crate::log::Log;
use crate::team::Team;

const NOBODY: Uid = Uid::from_raw_unchecked(65_534);
const PAUSE: Duration = Duration::from_millis(50);
/// A transaction that takes this many milliseconds says where they went.
const SLOW_MS: u128 = 700;
const PAGE_BYTES: usize = 4096;

pub struct OtherUser {
    pool: Pool,
    name: String,
    array: ArrayId,
    commits: u64,
    connected: Instant,
}

impl OtherUser {
    /// Only root can be two users. Anyone else plays both parts, and so shares the job's queues.
    pub fn connect(team: &Team) -> Result<Self> {
        // A node knows a user by the credentials of the thread that connects.
        let connect = || {
            if geteuid().is_root() {
                rustix::thread::set_thread_res_uid(Uid::ROOT, NOBODY, Uid::ROOT)?;
            }
            team.connect()
        };
        let pool = std::thread::scope(|scope| scope.spawn(connect).join());
        let pool = pool.map_err(|_| anyhow!("the other user panicked"))??;
        let name = format!("other-user-{}", team.name(&team.worker.to_string()));
        let array = pool.create(ArraySpec::of_bytes(&name, &[PAGE_BYTES as u64]), 0o600)?.id;
        Ok(Self { pool, name, array, commits: 0, connected: Instant::now() })
    }

    pub fn has_own_uid(&self) -> bool {
        self.pool.open(&self.name).is_ok_and(|array| array.access.owner == NOBODY.as_raw())
    }

    /// Times each whole transaction under `name`. Each must find what the one before it wrote.
    pub fn commit_until(&mut self, is_over: &AtomicBool, name: &str) -> Log {
        let mut log = Log::default();
        while !is_over.load(Ordering::Relaxed) {
            let found = log.time(name, || self.increment());
            if let Some(found) = log.tolerate("other_user_failed", found) {
                log.check(found == self.commits, || "the other user's count is wrong".into());
                self.commits = found + 1;
            }
            std::thread::sleep(PAUSE);
        }
        log
    }

    fn increment(&self) -> saltpan_client::Result<u64> {
        let started = Instant::now();
        let txn = begin(&self.pool, self.array, Intent::Update(Index::default()))?;
        let (mut word, begun) = ([0; 8], started.elapsed());
        txn.read_into(0, 0, &mut word)?;
        let (found, read) = (u64::from_le_bytes(word), started.elapsed());
        txn.write_from(0, 0, &(found + 1).to_le_bytes().repeat(PAGE_BYTES / 8))?;
        txn.commit()?;
        if let ended @ SLOW_MS.. = started.elapsed().as_millis() {
            let (name, age) = (&self.name, self.connected.elapsed());
            eprintln!(
                "at {age:.1?}, {name} began in {begun:.2?}, had read by {read:.2?}, and ended by {ended} ms"
            );
        }
        Ok(found)
    }

    pub fn finish(self) -> Result<()> {
        Ok(self.pool.change(CatalogChange::Delete { name: self.name })?)
    }
}
