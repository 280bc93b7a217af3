//! What a read has found, and where.

use saltpan_engine::{Encoded, Fetched, Sources};
use saltpan_proto::Result;

use crate::account::Metric;

/// Bytes that one of the tiers, or their holders, gave.
pub(crate) struct Found {
    /// May be empty if they were not compressed, and have been put in their place.
    pub encoded: Encoded,
    /// Where from.
    pub metric: Metric,
    /// Empty unless they came from flash.
    pub sources: Sources,
}

impl Found {
    pub fn at_holders(Fetched { encoded, sources }: Fetched) -> Self {
        let metric = match (sources.has_remote(), sources.has_cached()) {
            _ if sources.is_mostly_memory() => Metric::MemoryHitBytes,
            (true, _) => Metric::PeerFlashHitBytes,
            (false, true) => Metric::FlashCacheHitBytes,
            (false, false) => Metric::LocalFlashHitBytes,
        };
        Self { encoded, metric, sources }
    }

    pub fn in_memory(encoded: Encoded, metric: Metric, out: Option<&mut [u8]>) -> Result<Self> {
        out.map_or(Ok(()), |out| encoded.decode_part(0, out))?;
        Ok(Self { encoded, metric, sources: Sources::default() })
    }
}
