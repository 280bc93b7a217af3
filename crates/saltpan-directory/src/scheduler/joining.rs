//! When to join an array's tiles into mosaics: once its step is over.

use std::collections::BTreeMap;
use std::time::Duration;

use saltpan_proto::directory::Maintenance;
use saltpan_proto::{ArrayId, Version};

use crate::Directory;

/// A pass starts once the array has not been written for this long,
const QUIET: Duration = Duration::from_secs(1);
/// or has had tiles to join for this long.
const MOST_WAIT: Duration = Duration::from_secs(30);
/// Tiles that a kept version tells apart are tried again ever less often.
const MOST_PAUSE: Duration = Duration::from_secs(300);
/// In an array that is overwritten, entries of so many tiles on average wait for that longest pause.
const MANY_MEMBERS: usize = 32;
const LOOKED_AT_PER_POLL: usize = 256;
const PROPOSED_PER_POLL: usize = 2;

#[derive(Debug, Default)]
pub(super) struct Joining {
    arrays: BTreeMap<ArrayId, Timer>,
    next: ArrayId,
}

#[derive(Debug)]
struct Timer {
    last_write: Version,
    pause: Duration,
    due: Duration,
    due_if_busy: Duration,
}

impl Joining {
    pub fn poll(&mut self, clock: Duration, directory: &Directory) -> Vec<Maintenance> {
        if self.next == ArrayId::default() {
            self.arrays.retain(|&id, _| directory.arrays.has_tiles_to_join(id));
        }
        let (mut arrays, mut due) = (directory.arrays.unjoined_from(self.next), Vec::new());
        for array in arrays.by_ref().take(LOOKED_AT_PER_POLL) {
            let last_write = array.last_write;
            // They take little memory as they are, and the next step would cut them apart again.
            let may_wait = array.map.has_retired_any()
                && array.map.live.tile_count() >= MANY_MEMBERS * array.map.live.tiles().len();
            let [quiet, most_wait] = if may_wait { [MOST_PAUSE; 2] } else { [QUIET, MOST_WAIT] };
            let fresh = Timer {
                last_write,
                pause: QUIET,
                due: clock + quiet,
                due_if_busy: clock + most_wait,
            };
            let timer = self.arrays.entry(array.id).or_insert(Timer { ..fresh });
            if timer.last_write != last_write {
                *timer = Timer { due_if_busy: timer.due_if_busy.min(fresh.due_if_busy), ..fresh };
            }
            let starts = clock >= timer.due.min(timer.due_if_busy);
            if starts {
                timer.pause = MOST_PAUSE.min(2 * timer.pause);
                timer.due = clock + timer.pause;
                timer.due_if_busy = clock + timer.pause.max(MOST_WAIT);
            }
            if (starts || array.map.live.is_joining()) && directory.may_join_tiles(array) {
                due.push(Maintenance::JoinTiles { array: array.id });
            }
            if due.len() == PROPOSED_PER_POLL {
                break;
            }
        }
        self.next = arrays.next().map(|it| it.id).unwrap_or_default();
        due
    }
}
