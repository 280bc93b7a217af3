//! Placing an external extent, whose stored bytes are a table of chunks.

use std::num::NonZeroU32;
use std::sync::Arc;

use saltpan_proto::external::ChunkTable;
use saltpan_proto::{Extent, Result, Series, schema};

use super::{ExtentIds, OpenExtent, Stage};
use crate::shards::{Location, Placed, Protection, Stored};
use crate::transaction::outgoing::Outgoing;

impl OpenExtent {
    /// An extent that stands for a table's bytes, once its holders have the table.
    pub async fn external(
        outgoing: &Arc<Outgoing>,
        ids: &ExtentIds,
        protection: Protection,
        table: &ChunkTable,
    ) -> Result<Arc<Self>> {
        let (node, stored) = (&outgoing.node, Stored::verbatim(schema::encode(table)));
        let id = {
            let mut last = ids.0.lock();
            let next = match last.filter(|last| last.number() + 1 < Series::MAX_EXTENTS) {
                Some(last) => last.series().extent(last.number() + 1),
                None => node.new_series_id().as_external().extent(0),
            };
            *last.insert(next)
        };
        let nowhere = Placed::listed(Extent {
            len: table.span_bytes(),
            compressed_len: NonZeroU32::new(stored.len as u32),
            ..Placed::nowhere(id, &stored).extent
        });
        let _room =
            node.outbox.reserve(outgoing.payer, protection.bytes_in_flight(stored.len)).await;
        // No write set names it before it is placed, so nothing reads it in this stage.
        let extent = Self::new(id, protection, outgoing, Stage::Sealed(stored.clone()));
        let (extent, _in_flight) = (outgoing.look_after(extent), outgoing.start_placing());
        let _placement = outgoing.note_placement();
        let placed = extent.place(nowhere, stored.bytes, &[], None).await?;
        *extent.stage.lock() = Stage::Placed(placed.clone(), Location::new(placed.extent));
        Ok(extent)
    }
}
