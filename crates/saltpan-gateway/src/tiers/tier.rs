//! What every tier of disposable copies does, and the form in which it keeps a block.
//!
//! A copy is one string of bytes. If it is as long as the block, it is the block. Otherwise it is
//! the flat form of the block's frames, as they arrived from their holders. Frames may hold bytes
//! beyond the block, which their owner has since overwritten, so no program may ever see a copy.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use saltpan_engine::Encoded;
use saltpan_memory::{Access, ReusePredictor};
use saltpan_runtime::Buffer;

use crate::account::Metric;
use crate::block_cache::PinnedBlock;

/// A copy is kept for a few periods of its sweep, within these bounds, and each read renews it.
const TTL_PERIODS: u32 = 3;
const MIN_TTL: Duration = Duration::from_secs(3);
const MAX_TTL: Duration = Duration::from_secs(3600);

/// A place for copies that is nearer than their holders' flash. It may lose one at any time.
#[async_trait]
pub(super) trait Tier: Send + Sync {
    /// The line of the account that its hits go to.
    fn metric(&self) -> Metric;

    /// The copy of this `content`, if it has a good one. That is then kept for `ttl` more.
    async fn get(&self, content: u128, access: Access, ttl: Duration) -> Option<Bytes>;

    /// Takes a copy if that will pay, given whether a nearer tier has one. Returns whether it now
    /// has one, or is about to.
    async fn offer(self: Arc<Self>, offer: &Offer<'_>, has_nearer_copy: bool) -> bool;
}

/// A block that will be swept again, and that does not fit in memory until then.
pub(super) struct Offer<'a> {
    pub block: &'a PinnedBlock,
    pub access: Access,
    pub reuse: Reuse,
    /// Its frames if they are [compact](is_compact), once that is known.
    pub frames: OnceLock<Option<Encoded>>,
    /// For a block that did not arrive as frames, or was in the cache already.
    pub compress: &'a (dyn Fn(&[u8]) -> Option<Encoded> + Sync),
}

impl Offer<'_> {
    pub fn content(&self) -> u128 {
        self.block.key.content
    }

    /// The block compressed, if that is worth it.
    pub fn frames(&self) -> Option<&Encoded> {
        let compress = || {
            let may_shrink = self.block.shrinks.get() != Some(&false);
            may_shrink.then(|| (self.compress)(self.block.as_ref())).flatten().filter(is_compact)
        };
        let frames = self.frames.get_or_init(compress).as_ref();
        self.block.shrinks.get_or_init(|| frames.is_some());
        frames
    }

    /// The copy to keep.
    pub fn to_copy(&self) -> Bytes {
        self.frames().map_or_else(|| self.block.clone().into_bytes(), to_flat)
    }
}

/// The copy of some frames that are [compact](is_compact).
pub(super) fn to_flat(frames: &Encoded) -> Bytes {
    let mut flat = Buffer::new(frames.flat_len());
    frames.write_flat(&mut flat);
    flat.freeze()
}

/// Whether frames save a quarter, which is worth decoding them at each use.
pub(super) fn is_compact(frames: &Encoded) -> bool {
    frames.flat_len() <= frames.len() / 4 * 3
}

/// What a copy of `len` bytes holds.
pub(super) fn open_copy(copy: Bytes, len: u64) -> Option<Encoded> {
    if copy.len() as u64 == len {
        return Some(Encoded::verbatim(copy));
    }
    Encoded::from_flat(copy).filter(|frames| frames.len() as u64 == len)
}

/// What is foreseen for a block that will be swept again.
#[derive(Clone, Copy)]
pub(super) struct Reuse {
    pub ttl: Duration,
    pub sweeps_left: u32,
}

impl Reuse {
    pub fn of(predictor: &ReusePredictor) -> Option<Self> {
        let ttl = predictor.period().saturating_mul(TTL_PERIODS).clamp(MIN_TTL, MAX_TTL);
        predictor.repeats().then_some(Self { ttl, sweeps_left: predictor.sweeps_left() })
    }
}

/// What a copy that has left this process must match to be believed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Fingerprint {
    pub len: usize,
    checksum: u64,
}

impl Fingerprint {
    pub fn of(bytes: &[u8]) -> Self {
        Self { len: bytes.len(), checksum: xxhash_rust::xxh3::xxh3_64(bytes) }
    }
}
