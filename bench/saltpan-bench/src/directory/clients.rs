//! The clients' loops. A cell holds its row's number and how often it has been written.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use saltpan_client::{
    ArrayId, Axis, BeginOptions, Declared, Hints, Index, Intent, Pool, Transaction, Version,
};

use super::freshness::tick_now;
use crate::arrays::{begin, index, word_at};
use crate::log::Log;

pub const ROW_BYTES: u64 = 64 << 20;
const CELL_BYTES: usize = 16;
/// A prime larger than any number of rows. It scatters the popular ones over the array.
const SCATTER: u64 = 2_654_435_761;
/// One begin in this many reads what this worker last committed.
const CHASE_ONE_IN: u64 = 16;
/// One lookup in this many reads the cell itself.
const CELL_ONE_IN: u64 = 16;

pub struct Cells {
    pub array: ArrayId,
    pub rows: u64,
    pub row_bytes: u64,
    /// If the rows are written whole, by how many transactions. Otherwise only their cells are.
    pub slabs: Option<u64>,
    /// Row `r` is written only by client `r % all_clients`, so no commit waits for a lock.
    pub all_clients: u64,
    /// The row and count of this worker's last commit to have returned.
    pub last_commit: Mutex<Option<(u64, u64)>>,
}

/// One of `0..count`: the `k`th most popular with a chance near `1/k`.
fn zipf(count: u64) -> u64 {
    let rank = ((count + 1) as f64).powf(rand::random()) as u64 - 1;
    rank * SCATTER % count
}

/// The time at which each turn of a loop starts.
fn times_until(until: Instant) -> impl Iterator<Item = Instant> {
    std::iter::repeat_with(Instant::now).take_while(move |&now| now < until)
}

fn cell_of(row: u64) -> Index {
    Index(vec![Axis::At(row as i64), Axis::range(0, CELL_BYTES as i64)])
}

fn cell(row: u64, count: u64) -> [u8; CELL_BYTES] {
    (u128::from(row) << 64 | u128::from(count)).to_le_bytes()
}

/// Reads a cell, and checks that it is this row's and has been written at least `least` times.
fn read(txn: &Transaction, offset: u64, (row, least): (u64, u64), log: &mut Log) -> Result<()> {
    let mut cell = [0; CELL_BYTES];
    txn.read_into(0, offset, &mut cell)?;
    let cell = u128::from_le_bytes(cell);
    let (found, count) = ((cell >> 64) as u64, cell as u64);
    log.check(found == row && count >= least, || {
        format!("row {row}, written {least} times or more, read as row {found}, {count} times")
    });
    Ok(())
}

impl Cells {
    fn last_commit(&self) -> MutexGuard<'_, Option<(u64, u64)>> {
        self.last_commit.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// What the load leaves beside a row's cell.
    fn filler(&self, row: u64) -> [u8; CELL_BYTES] {
        self.slabs.map_or(0, |_| u128::from(word_at(row))).to_le_bytes()
    }

    fn load_slab(&self, pool: &Pool, rows: Range<u64>) -> saltpan_client::Result<()> {
        let txn = begin(pool, self.array, Intent::Write(index(&rows)))?;
        for row in rows.clone() {
            let mut bytes = self.filler(row).repeat(self.row_bytes as usize / CELL_BYTES);
            bytes[..CELL_BYTES].copy_from_slice(&cell(row, 1));
            txn.write_from(0, (row - rows.start) * self.row_bytes, &bytes)?;
        }
        txn.commit().map(drop)
    }

    /// Begins reading the whole array.
    pub fn open(&self, pool: &Pool, at: Option<Version>) -> Result<Transaction> {
        let whole = Declared { array: self.array, intent: Intent::Read(Index::default()) };
        let hints = Hints { random: true, ..Hints::default() };
        Ok(pool.begin(&[(whole, hints)], BeginOptions { at, ..BeginOptions::default() })?)
    }

    /// Reads in popular rows, all in one transaction. Most reads are of the bytes beside the cell.
    /// They need the map just as much, and where they are unwritten they do not wait for flash.
    pub fn look_up_until(
        &self,
        txn: &Transaction,
        until: Instant,
        name: &str,
        log: &mut Log,
    ) -> Result<()> {
        for started in times_until(until) {
            let row = zipf(self.rows);
            if rand::random_range(0..CELL_ONE_IN) == 0 {
                read(txn, row * self.row_bytes, (row, 1), log)?;
            } else {
                let mut beside = [1; CELL_BYTES];
                txn.read_into(0, row * self.row_bytes + self.row_bytes / 2, &mut beside)?;
                log.check(beside == self.filler(row), || format!("row {row} has stray bytes"));
            }
            log.record(name, started.elapsed());
        }
        Ok(())
    }

    pub fn begin_until(&self, pool: &Pool, until: Instant, log: &mut Log) -> Result<()> {
        for started in times_until(until) {
            let chased = self.last_commit().filter(|_| rand::random_range(0..CHASE_ONE_IN) == 0);
            let (wanted, tick) = (chased.unwrap_or_else(|| (zipf(self.rows), 1)), tick_now());
            let txn = begin(pool, self.array, Intent::Read(cell_of(wanted.0)))?;
            log.note_begun(tick, txn.version().0);
            read(&txn, 0, wanted, log)?;
            log.record("begin_and_read", started.elapsed());
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub enum Pace {
    /// Each commit starts this long after the last has ended.
    Pausing(Duration),
    /// One is due this often, and is timed from then, so that a stall counts against all that it delays.
    Every(Duration),
}

/// A client, and what it has committed to its rows since they were loaded.
pub struct Committer {
    pub pool: Pool,
    /// Whether it begins and ends each transaction, as `with a.write(i)` does, or assigns, as `a[i] = x`.
    pub locks_first: bool,
    /// The mean time from one commit to the next in its last loop.
    pub period: Duration,
    number: u64,
    counts: BTreeMap<u64, u64>,
}

impl Committer {
    pub fn new(pool: Pool, number: u64) -> Self {
        Self { pool, locks_first: false, period: Duration::ZERO, number, counts: BTreeMap::new() }
    }

    pub fn load(&self, cells: &Cells, log: &mut Log) -> Result<()> {
        log.mark("load");
        let count = cells.slabs.unwrap_or(cells.rows);
        for at in (self.number..count).step_by(cells.all_clients as usize) {
            let rows = cells.rows * at / count..cells.rows * (at + 1) / count;
            log.time("load_commit", || match cells.slabs {
                Some(_) => cells.load_slab(&self.pool, rows),
                None => self.write(cells, at, 1).map(drop),
            })?;
        }
        log.mark("load");
        Ok(())
    }

    /// Returns the commit's version.
    fn write(&self, cells: &Cells, row: u64, count: u64) -> saltpan_client::Result<u64> {
        if !self.locks_first {
            return Ok(self.pool.assign(cells.array, cell_of(row), &cell(row, count))?.version.0);
        }
        let txn = begin(&self.pool, cells.array, Intent::Write(cell_of(row)))?;
        txn.write_from(0, 0, &cell(row, count))?;
        Ok(txn.commit()?.version.0)
    }

    /// Times each whole transaction, begin included, under `name`.
    pub fn commit_until(
        &mut self,
        cells: &Cells,
        until: Instant,
        pace: Pace,
        name: &str,
        log: &mut Log,
    ) {
        let (own_rows, failed) =
            ((cells.rows - self.number).div_ceil(cells.all_clients), format!("failed_{name}"));
        let (started, mut commits) = (Instant::now(), 0);
        let offset: f64 = rand::random();
        loop {
            let due = match pace {
                Pace::Pausing(pause) => Instant::now() + pause,
                Pace::Every(period) => started + period.mul_f64(offset + f64::from(commits)),
            };
            if due.max(Instant::now()) >= until {
                return self.period = (until - started) / commits.max(1);
            }
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            commits += 1;
            let row = zipf(own_rows) * cells.all_clients + self.number;
            let count = self.counts.get(&row).map_or(2, |count| count + 1);
            let written = self.write(cells, row, count);
            log.record(name, due.elapsed());
            if let Some(version) = log.tolerate(&failed, written) {
                log.note_committed(tick_now(), version);
                self.counts.insert(row, count);
                *cells.last_commit() = Some((row, count));
            }
        }
    }

    /// Checks that no commit was lost.
    pub fn read_back(&self, cells: &Cells, log: &mut Log) -> Result<()> {
        for (&row, &count) in &self.counts {
            let txn = begin(&self.pool, cells.array, Intent::Read(cell_of(row)))?;
            read(&txn, 0, (row, count), log)?;
        }
        Ok(())
    }
}
