//! How many small reads one user may have in a drive. Others' reads and syncs wait behind no more than those.

use std::time::Duration;

use parking_lot::Mutex;
use saltpan_runtime::{Permit, Shares};
use tokio::time::Instant;

/// As many as a ring takes, since fewer would slow a column on a disk of long latency.
const ALONE: u64 = 256;
const BESIDE_OTHERS: u64 = 64;
/// A drive counts as contended for this long after a sync, or a change of reader.
const CONTENDED_FOR: Duration = Duration::from_secs(2);

/// The shares are by user. The pool's own work has none.
pub struct SmallReads {
    alone: Shares<Option<u32>>,
    beside_others: Shares<Option<u32>>,
    contention: Mutex<Contention>,
}

#[derive(Default)]
struct Contention {
    last_reader: Option<u32>,
    until: Option<Instant>,
}

impl Default for SmallReads {
    fn default() -> Self {
        let (alone, beside_others) = (Shares::new(ALONE), Shares::new(BESIDE_OTHERS));
        Self { alone, beside_others, contention: Mutex::default() }
    }
}

impl SmallReads {
    pub fn note_sync(&self) {
        self.contention.lock().until = Some(Instant::now() + CONTENDED_FOR);
    }

    /// A flood waits for the wider share first, so the narrower one also holds for what is queued already.
    pub async fn turn(&self, uid: Option<u32>) -> [Option<Permit>; 2] {
        let wide = self.alone.take(uid, 1).await;
        let is_contended = self.contention.lock().handle_read(uid, Instant::now());
        [wide, if is_contended { self.beside_others.take(uid, 1).await } else { None }]
    }
}

impl Contention {
    /// Says whether the drive is contended.
    fn handle_read(&mut self, uid: Option<u32>, now: Instant) -> bool {
        if uid.is_some_and(|uid| self.last_reader.replace(uid).is_some_and(|last| last != uid)) {
            self.until = Some(now + CONTENDED_FOR);
        }
        self.until.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use saltpan_runtime::fake::World;
    use tokio::task::unconstrained;
    use tokio::time::sleep;

    use super::*;

    fn at_once(reads: &SmallReads, uid: Option<u32>) -> u64 {
        let turns = std::iter::from_fn(|| unconstrained(reads.turn(uid)).now_or_never());
        Vec::from_iter(turns).len() as u64
    }

    #[test]
    fn a_reader_has_the_drive_to_itself_until_another_reads_or_a_write_is_synced() {
        World::run(0, async |_| {
            let reads = SmallReads::default();
            assert_eq!([Some(1), None, Some(1)].map(|uid| at_once(&reads, uid)), [ALONE; 3]);
            assert_eq!([Some(2), Some(1)].map(|uid| at_once(&reads, uid)), [BESIDE_OTHERS; 2]);
            sleep(CONTENDED_FOR).await;
            assert_eq!(at_once(&reads, Some(1)), ALONE);
            reads.note_sync();
            assert_eq!(at_once(&reads, Some(1)), BESIDE_OTHERS);
        });
    }
}
