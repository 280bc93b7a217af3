//! Whether anything in the pool rests on some files. The directory lists the series, whoever owns them and
//! whatever keeps them, and their tables name the files.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use saltpan_proto::directory::{Answer, Query};
use saltpan_proto::external::{Dependent, MAX_PATHS_OF_CALL, is_private};
use saltpan_proto::{Error, Extent, Result, SeriesId};

use super::bytes_under;
use crate::calls::unpack;
use crate::node::Node;
use crate::shards::{FetchError, Location};

const TABLES_AT_ONCE: usize = 4;

/// Looks among the next few series `after` one. Also says after which to go on, if there are more.
pub(crate) async fn find_dependent(
    node: &Arc<Node>,
    paths: &[String],
    after: Option<SeriesId>,
) -> Result<(Option<Dependent>, Option<SeriesId>)> {
    if paths.len() > MAX_PATHS_OF_CALL {
        return Err(Error::bad_value(format!("ask about at most {MAX_PATHS_OF_CALL} paths")));
    }
    let places = BTreeSet::from_iter(node.external.archives()?.locate(paths).await?);
    if places.is_empty() {
        return Ok((None, None));
    }
    let answer = node.ask(Query::External { after }).await?;
    let (series, last) = unpack!(answer, Answer::External { series, last } => (series, last))?;
    let reaches_stores = places.iter().any(|(_, path)| path.is_empty() || is_private(path));
    let mut tables = Vec::new();
    for (series, dependent) in series.iter().filter(|it| reaches_stores || !it.0.id.is_archived()) {
        let extents = (0..series.count()).filter_map(|number| series.descriptor(number));
        tables.extend(extents.map(|extent| check(node, extent, dependent, &places)));
    }
    let mut checks = stream::iter(tables).buffered(TABLES_AT_ONCE);
    while let Some(checked) = checks.next().await {
        if let Some(dependent) = checked? {
            return Ok((Some(dependent), last));
        }
    }
    Ok((None, last))
}

async fn check(
    node: &Arc<Node>,
    extent: Extent,
    dependent: &Dependent,
    places: &BTreeSet<(String, String)>,
) -> Result<Option<Dependent>> {
    let (id, all) = (extent.id, 0..extent.len);
    let why = match bytes_under(node, &Location::new(extent), all, places).await {
        Ok(bytes) => return Ok((bytes > 0).then(|| dependent.clone())),
        Err(FetchError::Unavailable(why)) => why,
        Err(_) => "its index is lost; pick a new path, or see `saltpan status`".into(),
    };
    // Nothing pins the table, so it may have been collected meanwhile.
    let now = unpack!(node.ask(Query::Series(vec![id.series()])).await?, Answer::Series(it) => it)?;
    match now.iter().flatten().find_map(|it| it.descriptor(id.number())) {
        None => Ok(None),
        Some(_) => Err(Error::unavailable(format!(
            "cannot tell which files array {:?} rests on: {why}",
            dependent.array
        ))),
    }
}
