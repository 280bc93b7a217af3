//! What every attack starts from: a node, a seed, and a prefix for the names that it makes.

use std::path::PathBuf;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use saltpan_proto::ArrayId;

use crate::calls;
use crate::connection::{Attempt, Connection, Stopped, fresh};
use crate::dice::Dice;

/// Each runs until it is stopped or the process ends.
pub type Attack = fn(&mut Attacker) -> Attempt;

/// Whether the attacks draw revisions and other later calls too. Without them, old seeds replay as they did.
// That is why it is off by default. With it the fuzzer found SEC40; no other gain was measured. Set
// it for a second run of each seed. See journal/bug-SEC40-texts-of-a-refused-revision.md.
pub fn sends_revisions() -> bool {
    static IS_SET: OnceLock<bool> = OnceLock::new();
    *IS_SET.get_or_init(|| std::env::var_os("SALTPAN_HOSTILE_REVISIONS").is_some())
}

pub struct Attacker {
    pub socket: PathBuf,
    pub prefix: String,
    pub dice: Dice,
    /// How many more blocks it may store in arrays. Without a quota a user is entitled to fill the
    /// pool with data, so that is no finding.
    writable_blocks: Arc<AtomicI64>,
}

impl Attacker {
    pub fn new(socket: PathBuf, prefix: &str, seed: u64, writable_blocks: i64) -> Self {
        let writable_blocks = Arc::new(AtomicI64::new(writable_blocks));
        Self { socket, prefix: prefix.into(), dice: Dice::new(seed), writable_blocks }
    }

    /// Runs an attack again, with new draws, whenever it ends.
    pub fn repeat(&mut self, attack: Attack) -> ! {
        loop {
            if attack(self).is_err() {
                std::thread::sleep(Duration::from_millis(20));
            }
        }
    }

    /// Runs `work` in up to `most` threads, each with its own connection and draws.
    pub fn in_parallel(
        &mut self,
        most: u64,
        work: impl Fn(&mut Attacker, &mut Connection) -> Attempt + Sync,
    ) -> Attempt {
        let count = self.dice.size(1, most);
        crate::report::note(&format!("{count} connections"));
        std::thread::scope(|scope| {
            for _ in 0..count {
                let (mut attacker, work) = (self.fork(), &work);
                scope.spawn(move || {
                    attacker.connect().and_then(|mut node| work(&mut attacker, &mut node))
                });
            }
        });
        Ok(())
    }

    fn fork(&mut self) -> Self {
        Self {
            socket: self.socket.clone(),
            prefix: self.prefix.clone(),
            dice: Dice::new(self.dice.bits()),
            writable_blocks: self.writable_blocks.clone(),
        }
    }

    pub fn connect(&self) -> Attempt<Connection> {
        Connection::open(&self.socket)
    }

    /// Opens up to `most` connections, or as many as the node allows.
    pub fn connect_many(&mut self, least: u64, most: u64) -> Vec<Connection> {
        let count = self.dice.size(least, most);
        crate::report::note(&format!("{count} connections"));
        (0..count).map_while(|_| self.connect().ok()).collect()
    }

    pub fn name(&self) -> String {
        format!("{}/{}", self.prefix, fresh())
    }

    /// A name that is as long as names may be.
    pub fn long_name(&self) -> String {
        format!("{:x<512}", self.name())
    }

    /// Creates an array of bytes.
    pub fn array(&self, shape: &[u64]) -> Attempt<ArrayId> {
        self.connect()?.create(calls::spec(&self.name(), shape))
    }

    /// One of the arrays that `tests/hostile/victim.py` makes.
    pub fn victims(&self, name: &str) -> Attempt<ArrayId> {
        self.connect()?.open_array(&format!("victim/{name}"))
    }

    pub fn spend_block(&self) -> Attempt {
        if self.writable_blocks.fetch_sub(1, Ordering::Relaxed) > 0 { Ok(()) } else { Err(Stopped) }
    }
}
