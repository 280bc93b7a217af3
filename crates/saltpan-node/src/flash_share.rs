//! Follows `flash_share` in the configuration, which `saltpan up` lowers when it adds stand-ins to a disk.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use saltpan_flash::ShardStore;

use crate::config::Config;

const READ_EVERY: Duration = Duration::from_millis(500);
/// A node that holds more than its new share gives the rest up as its shards move, so that it stays at
/// most this full and writes go on.
const MOST_FILL_PERCENT: u64 = 80;

/// A file that is missing or damaged changes nothing.
pub fn follow(config: &Config, file: PathBuf, store: ShardStore) -> io::Result<()> {
    if config.flash.is_some() || config.flash_share.is_none() {
        return Ok(());
    }
    let follow = move || {
        loop {
            std::thread::sleep(READ_EVERY);
            if let Some(share) = Config::load(&file).ok().and_then(|it| it.flash_share) {
                store.lower_capacity(share.0.max(store.used_bytes() / MOST_FILL_PERCENT * 100));
            }
        }
    };
    std::thread::Builder::new().name("flash-share".into()).spawn(follow).map(drop)
}
