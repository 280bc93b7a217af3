//! The memory of the calls that a voter has under way. A call that does not fit is declined, and its
//! node sends it again.

use saltpan_runtime::{Caller, HEAP, Permit, PooledPermit, PooledShares, Shares};

use crate::wire::weight_kib;

/// The most that one caller may have.
const MOST_SHARE_KIB: u64 = 32 << 10;
/// A call that takes more is also declined while the node's heap is nearly full.
const SMALL_BYTES: usize = 256 << 10;

pub(crate) struct Served {
    users: PooledShares<Caller>,
    /// Heartbeats and repair never wait for users.
    pool: Shares<()>,
}

/// A call's room, until it is dropped.
pub(crate) enum Room {
    OfUser { _permit: PooledPermit },
    OfPool { _permit: Permit },
}

impl Served {
    /// Beside one caller's flood there is room for the largest call of another.
    pub fn new(memory_bytes: u64) -> Self {
        let total_kib = memory_bytes / 1024 / 6;
        let each_kib = MOST_SHARE_KIB.min(total_kib / 2);
        Self { users: PooledShares::new(each_kib, total_kib), pool: Shares::new(each_kib) }
    }

    pub fn try_take(&self, caller: Caller, memory_bytes: usize) -> Option<Room> {
        let kib = weight_kib(memory_bytes, 1, self.users.each());
        match caller {
            Caller::Pool => self.pool.try_take((), kib).map(|_permit| Room::OfPool { _permit }),
            // Small calls go on, since they include the deletes and aborts that free memory.
            _ if memory_bytes > SMALL_BYTES && !HEAP.has_room_for(memory_bytes as i64) => None,
            user => self.users.try_take(user, kib).map(|_permit| Room::OfUser { _permit }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_users_take_a_sixth_of_the_memory_and_leave_the_pool_its_own() {
        for memory_bytes in [64 << 20, 256 << 20, 8 << 30] {
            let served = Served::new(memory_bytes);
            let calls = (0..1000).flat_map(|uid| [Caller::User(uid); 64]);
            let taken = Vec::from_iter(calls.filter_map(|it| served.try_take(it, 1 << 20)));
            assert!((memory_bytes / 10..=memory_bytes / 6).contains(&((taken.len() as u64) << 20)));
            assert!(served.try_take(Caller::Pool, 1 << 20).is_some());
        }
    }
}
