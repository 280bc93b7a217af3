//! Keeps a release out of a pool whose format it does not know.
//!
//! Every request and response says which format the pool requires. A node that knows that one notes it in
//! the name of an empty file, which any release can read before it opens another. A node that does not
//! stops, and has changed nothing.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use saltpan_proto::release::{Format, Release};
use saltpan_proto::{Error, Result};
use saltpan_runtime::Disk;
use tokio::sync::Notify;
use tokio::time::sleep;

const FILE_PREFIX: &str = "directory-format-";
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The format that a replica's folder requires, given the names of its files. Fails if that is beyond this release.
pub fn required_format(files: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Format> {
    let noted = |name: &str| name.strip_prefix(FILE_PREFIX)?.parse().ok().map(Format);
    let required = files.into_iter().filter_map(|it| noted(it.as_ref())).max().unwrap_or_default();
    Release::own().check_knows(required).map(|()| required)
}

#[derive(Default)]
pub(crate) struct Formats {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    required: Format,
    /// The one that is on flash.
    noted: Format,
    /// Why this process must stop.
    refusal: Option<Error>,
}

impl Formats {
    /// Takes the names of the replica's files.
    pub fn start_from(&self, files: &[String]) {
        match required_format(files) {
            Ok(noted) => self.change(|it| (it.required, it.noted) = (noted, noted)),
            Err(why) => self.refuse(why),
        }
    }

    pub fn required(&self) -> Format {
        self.state.lock().required
    }

    pub fn noted(&self) -> Format {
        self.state.lock().noted
    }

    pub fn is_refused(&self) -> bool {
        self.state.lock().refusal.is_some()
    }

    /// Takes in what this node's own history requires. Fails if the process must stop.
    pub fn learn(&self, required: Format) -> Result<()> {
        if required > self.required() {
            Release::own().check_knows(required).inspect_err(|why| self.refuse(why.clone()))?;
            self.change(|state| state.required = state.required.max(required));
        }
        Ok(())
    }

    pub fn refuse(&self, why: Error) {
        self.change(|state| _ = state.refusal.get_or_insert(why));
    }

    pub async fn until_refused(&self) -> Error {
        self.until(|state| state.refusal.clone()).await
    }

    pub async fn until_noted(&self) {
        self.until(|state| (state.noted >= state.required).then_some(())).await
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify_waiters();
    }

    async fn until<T>(&self, find: impl Fn(&State) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = find(&self.state.lock()) {
                return found;
            }
            changed.await;
        }
    }
}

/// Notes each format that the pool comes to require, for as long as the node runs.
pub(crate) async fn keep(formats: &Formats, disk: Arc<dyn Disk>) {
    loop {
        let format = formats.until(|it| (it.required > it.noted).then_some(it.required)).await;
        let note = async {
            disk.open(&format!("{FILE_PREFIX}{format}")).await?;
            disk.sync().await
        };
        match note.await {
            Ok(()) => formats.change(|state| state.noted = format),
            Err(error) => {
                tracing::warn!(%error, "cannot note that the pool requires format {format}");
                sleep(RETRY_AFTER).await;
            }
        }
    }
}
