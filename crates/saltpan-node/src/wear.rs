//! Flash wear: what the node has written to its drive, over all its starts. The same file keeps the
//! scrub's place, since a pass over a large drive takes days.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, SystemTime};

use saltpan_engine::Engine;
use saltpan_proto::share::Payer;
use saltpan_runtime::Metrics;
use serde::{Deserialize, Serialize};

pub const FILE: &str = "wear";
pub const DRAFT: &str = "wear.new";
const PUBLISH_EVERY: Duration = Duration::from_millis(250);
/// A crash forgets no more than these, whichever is reached later.
const SAVE_EVERY: Duration = Duration::from_secs(5);
const SAVE_EVERY_BYTES: u64 = 1 << 20;
/// This many scrubbed bytes count as one of those, so a crash repeats about a minute of the scrub.
const SCRUB_DISCOUNT: u64 = 1024;

#[derive(Serialize, Deserialize)]
struct Saved {
    /// When the count began, in seconds since 1970.
    since_s: u64,
    written_bytes: u64,
    written_by: Vec<(Payer, u64)>,
    #[serde(default)]
    scrub_position: u64,
}

/// The count is only a guide, so a file that cannot be read or written never stops the node.
pub struct Wear {
    dir: PathBuf,
    engine: Engine,
    metrics: Metrics,
    earlier: Saved,
    saving: Mutex<()>,
}

impl Wear {
    pub fn start(dir: &Path, engine: Engine, metrics: Metrics) -> io::Result<Arc<Self>> {
        let found = fs::read_to_string(dir.join(FILE)).ok().and_then(|it| toml::from_str(&it).ok());
        let earlier = found.unwrap_or_else(|| Saved {
            since_s: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
            written_bytes: 0,
            written_by: Vec::new(),
            scrub_position: 0,
        });
        engine.written_by(&earlier.written_by);
        metrics.counter("wear_since_s").set(earlier.since_s);
        metrics.counter("scrub_position").set(earlier.scrub_position);
        let wear = Arc::new(Self { dir: dir.into(), engine, metrics, earlier, saving: ().into() });
        let followed = wear.clone();
        wear.publish();
        std::thread::Builder::new().name("wear".into()).spawn(move || followed.follow())?;
        Ok(wear)
    }

    fn follow(&self) {
        let mut saved = (self.earlier.written_bytes, std::time::Instant::now());
        loop {
            std::thread::sleep(PUBLISH_EVERY);
            let bytes =
                self.publish() + self.metrics.counter("scrubbed_bytes").get() / SCRUB_DISCOUNT;
            if bytes - saved.0 >= SAVE_EVERY_BYTES && saved.1.elapsed() >= SAVE_EVERY {
                self.save();
                saved = (bytes, std::time::Instant::now());
            }
        }
    }

    fn publish(&self) -> u64 {
        let bytes = self.earlier.written_bytes + self.metrics.counter("flash_written_bytes").get();
        self.metrics.counter("wear_written_bytes").set(bytes);
        bytes
    }

    pub fn save(&self) {
        let _turn = self.saving.lock().unwrap_or_else(PoisonError::into_inner);
        let (written_bytes, written_by) = (self.publish(), self.engine.written_by(&[]));
        let scrub_position = self.metrics.counter("scrub_position").get();
        let saved = Saved { written_bytes, written_by, scrub_position, ..self.earlier };
        let save = || {
            let mut draft = File::create(self.dir.join(DRAFT))?;
            draft.write_all(toml::to_string(&saved).map_err(io::Error::other)?.as_bytes())?;
            draft.sync_all()?;
            fs::rename(self.dir.join(DRAFT), self.dir.join(FILE))
        };
        if let Err(error) = save() {
            tracing::debug!(%error, "cannot save the count of bytes written");
        }
    }
}
