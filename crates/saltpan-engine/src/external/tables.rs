//! An external extent's table of chunks, from its holders or from memory.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use saltpan_proto::external::ChunkTable;
use saltpan_proto::schema;

use crate::node::Node;
use crate::shards::{FetchError, Location, fetch_stored};

pub(super) async fn table_of(
    patience: Duration,
    node: &Arc<Node>,
    location: &Arc<Location>,
    wanted: &Range<u64>,
) -> Result<Arc<ChunkTable>, FetchError> {
    let load = async {
        node.count("chunk_tables_fetched", 1);
        let stored = fetch_stored(patience, node, location, wanted.clone()).await?;
        let table = schema::decode::<ChunkTable>(&stored).ok().filter(|table| {
            table.check(u64::from(u32::MAX)).is_ok() && table.span_bytes() == location.extent().len
        });
        table.map(Arc::new).ok_or_else(FetchError::undecodable)
    };
    node.external.tables.get(location.id(), load).await
}
