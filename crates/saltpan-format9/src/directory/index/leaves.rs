//! A sorted collection that wastes no room, and that is cheap to copy.
//!
//! `BTreeMap` leaves its nodes half empty when keys come in order, as a commit's do, and stores each
//! key beside a value that already holds it. Here items lie in short vectors of just their size.
//! Copies share those until one of them changes, which is how a Raft snapshot is made without a pause.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const MAX_LEAF: usize = 64;
const GROWTH: usize = 4;
const STRIDE: usize = 8;

/// An item that knows its place in the order.
pub(crate) trait Keyed: Clone {
    type Key: Copy + Ord;

    fn key(&self) -> Self::Key;
}

#[derive(Clone)]
pub(crate) struct Leaves<T: Keyed> {
    /// None is empty. Each is filed under a key above all earlier items, and not above its own.
    leaves: BTreeMap<T::Key, Arc<Vec<T>>>,
    len: usize,
}

impl<T: Keyed> Leaves<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.leaves.values().flat_map(|leaf| leaf.iter())
    }

    /// The items from `key` on, in order.
    pub fn from(&self, key: T::Key) -> impl Iterator<Item = &T> {
        let last = self.leaves.last_key_value().filter(|&(&filed, _)| filed <= key);
        let leaf = last.map(|(_, leaf)| leaf.as_slice()).or_else(|| self.leaf(key));
        let first = leaf.map_or(&[][..], |leaf| &leaf[count_before(leaf, |it| it < key)..]);
        let later = (last.is_none().then_some(key).into_iter())
            .flat_map(|key| self.leaves.range((Excluded(key), Unbounded)))
            .flat_map(|(_, leaf)| leaf.iter());
        first.iter().chain(later)
    }

    /// The last item that is not after `key`.
    pub fn up_to(&self, key: T::Key) -> Option<&T> {
        let mut leaves = self.leaves.range(..=key).rev();
        leaves.find_map(|(_, leaf)| leaf[..count_before(leaf, |it| it <= key)].last())
    }

    pub fn get(&self, key: T::Key) -> Option<&T> {
        let leaf = self.leaf(key)?;
        Some(&leaf[search(leaf, key).ok()?])
    }

    /// The caller must not change the item's key.
    pub fn get_mut(&mut self, key: T::Key) -> Option<&mut T> {
        let (_, leaf) = self.leaves.range_mut(..=key).next_back()?;
        let at = search(leaf, key).ok()?;
        Some(&mut Arc::make_mut(leaf)[at])
    }

    /// Adds an item, in place of any with the same key.
    pub fn insert(&mut self, item: T) {
        let key = item.key();
        if self.leaves.first_key_value().is_none_or(|(&first, _)| key < first) {
            let first = self.leaves.pop_first().map(|(_, leaf)| leaf);
            self.leaves.insert(key, first.unwrap_or_default());
        }
        // A commit's pieces ascend, and the last leaf is found without comparing keys.
        let found = match self.leaves.last_key_value().is_some_and(|(&last, _)| last <= key) {
            true => self.leaves.iter_mut().next_back(),
            false => self.leaves.range_mut(..=key).next_back(),
        };
        let Some((_, leaf)) = found else { return };
        let leaf = Arc::make_mut(leaf);
        let at = match search(leaf, key) {
            Ok(at) => return leaf[at] = item,
            Err(at) => at,
        };
        if leaf.len() == leaf.capacity() {
            leaf.reserve_exact(GROWTH);
        }
        leaf.insert(at, item);
        self.len += 1;
        if leaf.len() > MAX_LEAF {
            let upper = leaf.split_off(MAX_LEAF / 2);
            leaf.shrink_to_fit();
            self.leaves.insert(upper[0].key(), Arc::new(upper));
        }
    }

    pub fn remove(&mut self, key: T::Key) -> Option<T> {
        let (&filed, leaf) = self.leaves.range_mut(..=key).next_back()?;
        let at = search(leaf, key).ok()?;
        let leaf = Arc::make_mut(leaf);
        let item = leaf.remove(at);
        self.len -= 1;
        if leaf.capacity() > leaf.len() + 2 * GROWTH {
            leaf.shrink_to_fit();
        }
        if leaf.len() < MAX_LEAF / 4 {
            self.dissolve(filed);
        }
        Some(item)
    }

    /// Takes out the items whose keys are in `keys`. Whole leaves are moved, not copied.
    pub fn split_off(&mut self, keys: RangeInclusive<T::Key>) -> Self {
        let is_inside = |item: Option<&T>| item.is_some_and(|item| keys.contains(&item.key()));
        let whole = self
            .leaves
            .extract_if(keys.clone(), |_, leaf| is_inside(leaf.first()) && is_inside(leaf.last()));
        let leaves: BTreeMap<_, _> = whole.collect();
        let mut taken = Self { len: leaves.values().map(|leaf| leaf.len()).sum(), leaves };
        self.len -= taken.len;
        let rest = self.from(*keys.start()).map(T::key).take_while(|key| key <= keys.end());
        for key in rest.collect::<Vec<_>>() {
            self.remove(key).into_iter().for_each(|item| taken.insert(item));
        }
        taken
    }

    /// Gives a short leaf's items to the leaf before it.
    fn dissolve(&mut self, filed: T::Key) {
        let is_first = self.leaves.range(..filed).next().is_none();
        if is_first && !self.leaves[&filed].is_empty() {
            return;
        }
        let items = self.leaves.remove(&filed).map(Arc::unwrap_or_clone).unwrap_or_default();
        self.len -= items.len();
        items.into_iter().for_each(|item| self.insert(item));
    }

    fn leaf(&self, key: T::Key) -> Option<&[T]> {
        self.leaves.range(..=key).next_back().map(|(_, leaf)| leaf.as_slice())
    }
}

/// How many items have keys that are `before`. A leaf is seldom in the processor's cache, and a binary
/// search would wait for each read in turn. This makes two rounds of reads, each all at once.
fn count_before<T: Keyed>(leaf: &[T], before: impl Fn(T::Key) -> bool) -> usize {
    let lasts = leaf.iter().skip(STRIDE - 1).step_by(STRIDE);
    let start = STRIDE * lasts.filter(|item| before(item.key())).count();
    start + leaf[start..].iter().take(STRIDE - 1).filter(|item| before(item.key())).count()
}

/// Like `binary_search`.
fn search<T: Keyed>(leaf: &[T], key: T::Key) -> Result<usize, usize> {
    let at = count_before(leaf, |it| it < key);
    if leaf.get(at).is_some_and(|item| item.key() == key) { Ok(at) } else { Err(at) }
}

impl<T: Keyed> Default for Leaves<T> {
    fn default() -> Self {
        Self { leaves: BTreeMap::new(), len: 0 }
    }
}

impl<T: Keyed + PartialEq> PartialEq for Leaves<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<T: Keyed + Eq> Eq for Leaves<T> {}

impl<T: Keyed + fmt::Debug> fmt::Debug for Leaves<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl<T: Keyed + Serialize> Serialize for Leaves<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut items = serializer.serialize_seq(Some(self.len))?;
        self.iter().try_for_each(|item| items.serialize_element(item))?;
        items.end()
    }
}

impl<'de, T: Keyed + Deserialize<'de>> Deserialize<'de> for Leaves<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de, T: Keyed + Deserialize<'de>> Visitor<'de> for Leaves<T> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(item) = items.next_element()? {
            self.insert(item);
        }
        Ok(self)
    }
}
