//! A semaphore of the same size for each user, so that one user's flood queues only behind itself.
//!
//! This is the one per-user queue of the network, the directory's client and service, and the engine.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Part of a user's share, until it is dropped.
pub type Permit = OwnedSemaphorePermit;

/// An equal share of something for each key: calls, bytes, or a place at the head of a queue.
pub struct Shares<K> {
    each: u32,
    /// `None` once closed. Permits and waiters hold a reference to their semaphore.
    by_key: Mutex<Option<BTreeMap<K, Arc<Semaphore>>>>,
}

impl<K: Copy + Ord> Shares<K> {
    /// Each key may hold `each` at once.
    pub fn new(each: u64) -> Self {
        Self { each: each.try_into().unwrap_or(u32::MAX), by_key: Some(BTreeMap::new()).into() }
    }

    /// Waits behind the same key's earlier requests. A request for more than a share takes all of
    /// it, so it runs alone. `None` only after [`Self::close`].
    pub async fn take(&self, key: K, amount: u64) -> Option<Permit> {
        self.of(key)?.acquire_many_owned(self.at_most_all(amount)).await.ok()
    }

    /// [`Self::take`], if it need not wait.
    pub fn try_take(&self, key: K, amount: u64) -> Option<Permit> {
        self.of(key)?.try_acquire_many_owned(self.at_most_all(amount)).ok()
    }

    /// How many requests hold a permit or wait for one, among the keys that `count`.
    pub fn demand(&self, counts: impl Fn(K) -> bool) -> usize {
        let mut by_key = self.by_key.lock();
        let Some(by_key) = by_key.as_mut() else { return 0 };
        by_key.retain(|_, share| Arc::strong_count(share) > 1);
        let counted = by_key.iter().filter(|&(&key, _)| counts(key));
        counted.map(|(_, share)| Arc::strong_count(share) - 1).sum()
    }

    /// Fails every request that waits, or that comes later.
    pub fn close(&self) {
        self.by_key.lock().take().into_iter().flatten().for_each(|(_, share)| share.close());
    }

    fn at_most_all(&self, amount: u64) -> u32 {
        amount.min(self.each.into()) as u32
    }

    fn of(&self, key: K) -> Option<Arc<Semaphore>> {
        let fresh = || Arc::new(Semaphore::new(self.each as usize));
        Some(self.by_key.lock().as_mut()?.entry(key).or_insert_with(fresh).clone())
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_user_waits_only_for_its_own_share() {
        let shares = Shares::new(4);
        let all = shares.try_take('a', 100).unwrap();
        let mut next = pin!(shares.take('a', 1));
        assert!(next.as_mut().now_or_never().is_none());
        assert!(shares.try_take('b', 4).is_some());
        assert_eq!((shares.demand(|_| true), shares.demand(|key| key == 'b')), (2, 0));
        drop(all);
        assert!(next.now_or_never().flatten().is_some());
    }

    #[test]
    fn closing_fails_waiters_and_newcomers() {
        let shares = Shares::new(1);
        let _held = shares.try_take('a', 1);
        let mut waiter = pin!(shares.take('a', 1));
        assert!(waiter.as_mut().now_or_never().is_none());
        shares.close();
        assert!(waiter.now_or_never().unwrap().is_none() && shares.try_take('b', 1).is_none());
    }
}
