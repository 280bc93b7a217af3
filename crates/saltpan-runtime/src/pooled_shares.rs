//! A share for each user, and a total over all of them. Whatever stands for memory needs both: the
//! share keeps one user's flood from the others, and the total keeps many users from the node's limit.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::{Permit, Shares};

/// One part in this many of the total is the reserve.
const RESERVE_DIVISOR: u64 = 4;
/// A key may use the reserve while it holds at most one part in this many of that.
const KEYS_IN_RESERVE: u64 = 8;
/// A reserve that has served nobody for this long is held by work that hangs.
const STALLED_AFTER: Duration = Duration::from_millis(100);

/// [`Shares`] whose sum is bounded. A part of the total is kept for the keys that hold little, so a
/// small request does not queue behind floods.
pub struct PooledShares<K> {
    by_key: Shares<K>,
    common: Arc<Semaphore>,
    reserve: Arc<Semaphore>,
    each: u32,
    little: u64,
    total: u64,
    /// See [`Self::for_work_that_may_hang`].
    assured: Option<Shares<K>>,
    /// How many requests have got through the queue for the reserve.
    served_by_reserve: AtomicU64,
}

/// Part of a key's share and of the total, until it is dropped.
pub struct PooledPermit {
    _own: Permit,
    _assured: Option<Permit>,
    _pooled: Option<Permit>,
}

impl<K: Copy + Ord> PooledShares<K> {
    /// Each key may hold `each` at once, but at most three quarters of the `total`.
    pub fn new(each: u64, total: u64) -> Self {
        let reserve = total / RESERVE_DIVISOR;
        let each = each.min(total - reserve).try_into().unwrap_or(u32::MAX);
        Self {
            by_key: Shares::new(each.into()),
            common: Semaphore::new((total - reserve) as usize).into(),
            reserve: Semaphore::new(reserve as usize).into(),
            each,
            little: reserve.div_ceil(KEYS_IN_RESERVE),
            total,
            assured: None,
            served_by_reserve: AtomicU64::new(0),
        }
    }

    /// For permits that are held while their work waits for a disk, a peer or an archive. A few users
    /// whose work hangs would take the total from all the others. So every key can always have a little,
    /// or one request of any size: from the reserve, or beyond the total once that is held by such work too.
    #[must_use]
    pub fn for_work_that_may_hang(self) -> Self {
        Self { assured: Some(Shares::new(self.little)), ..self }
    }

    /// The most that one key may hold.
    pub fn each(&self) -> u64 {
        self.each.into()
    }

    /// What all keys hold of the total.
    pub fn held(&self) -> u64 {
        self.total - (self.common.available_permits() + self.reserve.available_permits()) as u64
    }

    /// Waits behind the same key's earlier requests, and then behind those of others that have got as far.
    /// A request for more than a share takes all of it. The caller holds no other permit of these shares.
    pub async fn take(&self, key: K, amount: u64) -> PooledPermit {
        let own = self.by_key.take(key, amount).await.expect("they are never closed");
        let amount = own.num_permits() as u32;
        let may_use_reserve = self.assured.is_none() && self.holds_little(&own);
        let (_assured, _pooled) = tokio::select! {
            biased;
            it = self.common.clone().acquire_many_owned(amount) => (None, it.ok()),
            it = self.reserve.clone().acquire_many_owned(amount), if may_use_reserve => (None, it.ok()),
            it = async { Box::pin(self.take_assured(key, amount)).await } => it,
        };
        PooledPermit { _own: own, _assured, _pooled }
    }

    /// [`Self::take`], if it need not wait.
    pub fn try_take(&self, key: K, amount: u64) -> Option<PooledPermit> {
        let own = self.by_key.try_take(key, amount)?;
        let take = |from: &Arc<Semaphore>| {
            from.clone().try_acquire_many_owned(own.num_permits() as u32).ok()
        };
        let pooled = take(&self.common)
            .or_else(|| self.holds_little(&own).then(|| take(&self.reserve)).flatten())?;
        Some(PooledPermit { _own: own, _assured: None, _pooled: Some(pooled) })
    }

    /// The key's assured part, and as much of the reserve unless that has stalled.
    async fn take_assured(&self, key: K, amount: u32) -> (Option<Permit>, Option<Permit>) {
        let Some(assured) = &self.assured else { return std::future::pending().await };
        let own = assured.take(key, amount.into()).await.expect("they are never closed");
        let mut reserved = pin!(self.reserve.clone().acquire_many_owned(own.num_permits() as u32));
        loop {
            let served = self.served_by_reserve.load(Relaxed);
            if let Ok(reserved) = timeout(STALLED_AFTER, &mut reserved).await {
                self.served_by_reserve.fetch_add(1, Relaxed);
                return (Some(own), reserved.ok());
            } else if served == self.served_by_reserve.load(Relaxed) {
                return (Some(own), None);
            }
        }
    }

    fn holds_little(&self, own: &Permit) -> bool {
        self.each() - own.semaphore().available_permits() as u64 <= self.little
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[test]
    fn no_number_of_users_passes_the_total() {
        for (users, amount) in [(1, 1), (3, 1), (40, 1), (40, 5), (1000, 100)] {
            let shares = PooledShares::new(32, 64);
            let floods = (0..users).flat_map(|user| (0..64).map(move |_| user));
            let held = Vec::from_iter(floods.filter_map(|user| shares.try_take(user, amount)));
            assert_eq!(shares.held(), held.len() as u64 * amount.min(32));
            assert!((32..=if users == 1 { 32 } else { 64 }).contains(&shares.held()));
        }
    }

    #[test]
    fn a_user_who_holds_little_passes_those_who_wait_for_much() {
        let shares = PooledShares::new(32, 64);
        let floods = [shares.try_take('a', 32), shares.try_take('b', 16)];
        let mut large = pin!(shares.take('c', 8));
        assert!(large.as_mut().now_or_never().is_none() && shares.try_take('b', 1).is_none());
        assert!(shares.take('d', 2).now_or_never().is_some());
        drop(floods);
        assert!(large.now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn however_many_users_hang_another_gets_through_and_each_takes_only_a_little_more() {
        for users in [3, 12, 40] {
            let shares = PooledShares::new(32, 96).for_work_that_may_hang();
            let take = |user| timeout(Duration::from_secs(1), shares.take(user, 1));
            let hung = join_all((0..users).flat_map(|user| [user; 32]).map(take)).await;
            let count = hung.iter().flatten().count();
            assert!((72..=96 + 3 * users).contains(&count), "{count} for {users} users");
            let reads = [1, 1, 17, 1, 32, 1, 1, 1].map(|amount| shares.take(99, amount).map(drop));
            assert!(timeout(Duration::from_secs(1), join_all(reads)).await.is_ok());
        }
    }
}
