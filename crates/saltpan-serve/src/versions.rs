//! The versions that have URLs, and how long each is kept.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use saltpan_client::{Error, ErrorKind, Pool, Result};
use saltpan_files::{Subject, ZarrOptions, ZarrStore};

const MOST_VERSIONS: usize = 256;
/// So many are kept whatever their size.
const LEAST_VERSIONS: usize = 2;
/// For the metadata of all versions.
const MOST_BYTES: u64 = 64 << 20;
/// When no more versions fit, one that has been unused for this long makes room.
const IN_USE_FOR: Duration = Duration::from_secs(60);
const EXPIRE_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Versions {
    pool: Pool,
    name: String,
    zarr: ZarrOptions,
    keep: Duration,
    table: Mutex<Table>,
    /// Held from a pin until it is in the table, so that `newest` never goes back.
    opening: Mutex<()>,
}

#[derive(Default)]
struct Table {
    kept: HashMap<String, Kept>,
    /// The id that was given out last.
    newest: String,
    /// What had the name when it was last opened.
    subject: Option<Subject>,
}

struct Kept {
    store: Arc<ZarrStore>,
    memory_bytes: u64,
    used: Instant,
}

impl Kept {
    fn idle(&self) -> Duration {
        let is_being_read = Arc::strong_count(&self.store) > 1;
        if is_being_read { Duration::ZERO } else { self.used.elapsed() }
    }
}

impl Versions {
    pub(crate) fn new(pool: Pool, name: String, zarr: ZarrOptions, keep: Duration) -> Self {
        Self { pool, name, zarr, keep, table: Mutex::default(), opening: Mutex::default() }
    }

    /// It counts as a use.
    pub(crate) fn get(&self, id: &str) -> Option<Arc<ZarrStore>> {
        let mut table = self.table.lock();
        let kept = table.kept.get_mut(id)?;
        kept.used = Instant::now();
        Some(Arc::clone(&kept.store))
    }

    /// The id and the store of a version that has every commit so far. The id stays while nothing changes.
    pub(crate) fn newest(&self) -> Result<(String, Arc<ZarrStore>)> {
        let _opening = self.opening.lock();
        let Some(store) = self.open_if_changed()? else {
            let id = self.table.lock().newest.clone();
            return self.get(&id).map(|store| (id, store)).ok_or_else(too_many);
        };
        // No other process gives this id, even after a rebuilt directory has reused the number.
        let id = format!("{}-{:016x}", store.version().0, rand::random::<u64>());
        let (memory_bytes, store) = (store.memory_bytes(), Arc::new(store));
        let lacks_flash = self.lacks_flash();
        let mut table = self.table.lock();
        table.make_room(memory_bytes, lacks_flash)?;
        table.kept.insert(
            id.clone(),
            Kept { store: Arc::clone(&store), memory_bytes, used: Instant::now() },
        );
        table.newest.clone_from(&id);
        Ok((id, store))
    }

    /// Readers choose how many versions are kept, and must not spend what the user's own writes need.
    fn lacks_flash(&self) -> bool {
        if self.table.lock().kept.len() < LEAST_VERSIONS {
            return false;
        }
        let directory = self.pool.status().ok().and_then(|it| it.directory.ok());
        let uid = rustix::process::geteuid().as_raw();
        directory.is_some_and(|it| it.users.get(&uid).is_some_and(|it| it.keeps_many_versions))
    }

    /// None if the newest in the table has the same bytes.
    fn open_if_changed(&self) -> Result<Option<ZarrStore>> {
        let opened = ZarrStore::open(&self.pool, &self.name, &self.zarr)?;
        let mut table = self.table.lock();
        table
            .subject
            .as_ref()
            .map_or(Ok(()), |earlier| opened.subject().check_follows(earlier, &self.name))?;
        table.subject = Some(opened.subject().clone());
        let last = table.kept.get(&table.newest).map(|it| Arc::clone(&it.store));
        drop(table);
        Ok(match last {
            Some(last) => last.absorb(opened),
            None => Some(opened),
        })
    }

    /// Lets go of the versions that nobody uses. The pool's present one stays, since it costs no flash.
    pub(crate) fn expire_for_ever(&self) {
        loop {
            std::thread::sleep(EXPIRE_EVERY);
            let _opening = self.opening.lock();
            let mut table = self.table.lock();
            let (newest, is_due) = (table.newest.clone(), |it: &Kept| it.idle() >= self.keep);
            table.kept.retain(|id, it| *id == newest || !is_due(it));
            if !table.kept.get(&newest).is_some_and(is_due) {
                continue;
            }
            drop(table);
            let is_outdated = match self.open_if_changed() {
                Ok(changed) => changed.is_some(),
                Err(error) => error.kind != ErrorKind::Unavailable,
            };
            if is_outdated {
                self.table.lock().kept.retain(|_, it| !is_due(it));
            } else {
                self.get(&newest);
            }
        }
    }
}

impl Table {
    fn make_room(&mut self, more_bytes: u64, lacks_flash: bool) -> Result<()> {
        // How much each version keeps is not known, so a new one takes the place of an old one.
        let most = if lacks_flash { self.kept.len() } else { MOST_VERSIONS };
        loop {
            let bytes = more_bytes + self.kept.values().map(|it| it.memory_bytes).sum::<u64>();
            if self.kept.len() < LEAST_VERSIONS || (self.kept.len() < most && bytes <= MOST_BYTES) {
                return Ok(());
            }
            let idlest = self.kept.iter().max_by_key(|(_, it)| it.idle());
            let (id, _) = idlest.filter(|(_, it)| it.idle() >= IN_USE_FOR).ok_or_else(too_many)?;
            self.kept.remove(&id.clone());
        }
    }
}

fn too_many() -> Error {
    Error::unavailable("as many versions are in use as the server keeps; try again in a minute")
}
