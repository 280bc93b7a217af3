//! Whether anything in the pool rests on some files. The directory lists the series, whoever owns them and
//! whatever keeps them, and their tables name the files.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use saltpan_proto::directory::{Answer, Query};
use saltpan_proto::external::{
    ChunkTable, Dependent, Fingerprint, Keeper, MAX_PATHS_OF_CALL, SourceFile, from_private_folder,
    is_private,
};
use saltpan_proto::old_files::{MAX_FILES_OF_CALL, OldFile, OldFiles};
use saltpan_proto::{Error, Extent, Result, Series, SeriesId, schema};
use xxhash_rust::xxh3::xxh3_64;

use super::read::is_under;
use super::tables::table_of;
use crate::calls::{KEEP_TRYING_FOR, unpack};
use crate::node::Node;
use crate::shards::{FetchError, Location};

const TABLES_AT_ONCE: usize = 4;
/// A name's files are looked for so many at a time, which bounds the memory.
const FILES_AT_ONCE: usize = 1 << 17;
/// Enough for a message.
const MOST_KEEPERS: usize = 8;

type Listed = (Arc<Series>, Dependent);

/// Looks among the next few series `after` one, for `paths` and for the `files` at and under them. Also
/// says after which to go on, if there are more.
pub(crate) async fn find_dependent(
    node: &Arc<Node>,
    paths: &[String],
    files: &[OldFile],
    after: Option<SeriesId>,
) -> Result<(Option<Dependent>, Option<SeriesId>)> {
    if paths.len() > MAX_PATHS_OF_CALL || files.len() > MAX_FILES_OF_CALL {
        return Err(Error::bad_value(format!(
            "ask about at most {MAX_PATHS_OF_CALL} paths and {MAX_FILES_OF_CALL} files"
        )));
    }
    let archives = node.external.archives()?;
    let mut places = BTreeSet::from_iter(archives.locate(paths).await?);
    // The pool's own stores are known by their folder's name, wherever that is mounted.
    for path in paths.iter().filter_map(|it| from_private_folder(it)) {
        places.extend(archives.names().into_iter().map(|name| (name, path.into())));
    }
    if places.is_empty() && files.is_empty() {
        return Ok((None, None));
    }
    let (files, (mut listed, last)) =
        (OldFiles::new(files, places.is_empty()), page(node, after, None).await?);
    let reaches_stores = places.iter().any(|(_, path)| path.is_empty() || is_private(path));
    listed.retain(|it| reaches_stores || !it.0.id.is_archived());
    let mut tables = tables_of(node, &listed);
    while let Some((dependent, table)) = tables.next().await {
        let is_old = |it: &SourceFile| is_under(it, &places) || files.contains(it);
        match table? {
            Table::Read(table) if table.files.iter().any(is_old) => {
                return Ok((Some(dependent.clone()), last));
            }
            // Its array cannot be read, but the files in an archive are what it can be imported from again.
            Table::Lost if !places.is_empty() => {
                let why = "its index is lost; pick a new path, or see `saltpan status`";
                return Err(cannot_tell(dependent, why));
            }
            _ => {}
        }
    }
    Ok((None, last))
}

/// Some of the named snapshots, and of the arrays outside `name`, that rest on the users' files on which
/// its arrays rest or have rested.
pub(crate) async fn other_keepers(node: &Arc<Node>, name: &str) -> Result<Vec<Keeper>> {
    let (mut files, mut keepers, mut after) = (BTreeSet::new(), BTreeSet::new(), None);
    loop {
        let (mut listed, last) = page(node, after, Some(name)).await?;
        listed.retain(|(series, it)| it.is_of_name && !series.id.is_archived());
        let mut tables = tables_of(node, &listed);
        while let Some((dependent, table)) = tables.next().await {
            keepers.extend(dependent.other.clone());
            if let Table::Read(table) = table? {
                files.extend(table.files.iter().map(identity));
            }
            if files.len() >= FILES_AT_ONCE {
                add_keepers(node, name, &std::mem::take(&mut files), &mut keepers).await?;
            }
        }
        if last.is_none() || keepers.len() >= MOST_KEEPERS {
            add_keepers(node, name, &files, &mut keepers).await?;
            return Ok(keepers.into_iter().take(MOST_KEEPERS).collect());
        }
        after = last;
    }
}

/// Adds those that have indexed any of some `files` for themselves.
async fn add_keepers(
    node: &Arc<Node>,
    name: &str,
    files: &BTreeSet<u64>,
    keepers: &mut BTreeSet<Keeper>,
) -> Result<()> {
    let mut after = None;
    while !files.is_empty() && keepers.len() < MOST_KEEPERS {
        let (mut listed, last) = page(node, after, Some(name)).await?;
        listed.retain(|(series, it)| {
            !it.is_of_name && it.other.is_some() && !series.id.is_archived()
        });
        let mut tables = tables_of(node, &listed);
        while let Some((dependent, table)) = tables.next().await {
            if let Table::Read(table) = table?
                && table.files.iter().any(|it| files.contains(&identity(it)))
            {
                keepers.extend(dependent.other.clone());
            }
        }
        if last.is_none() {
            break;
        }
        after = last;
    }
    Ok(())
}

/// Equal for one file by all its links, and in archives that overlap. Objects with equal bytes share a tag.
fn identity(file: &SourceFile) -> u64 {
    let path = if matches!(file.fingerprint, Fingerprint::Stat { .. }) { "" } else { &file.path };
    xxh3_64(&schema::encode(&(&file.fingerprint, path)))
}

async fn page(
    node: &Node,
    after: Option<SeriesId>,
    name: Option<&str>,
) -> Result<(Vec<Listed>, Option<SeriesId>)> {
    let answer = node.ask(Query::External { after, name: name.map(String::from) }).await?;
    unpack!(answer, Answer::External { series, last } => (series, last))
}

enum Table {
    Read(Arc<ChunkTable>),
    /// Nothing pins a listed table, so it may go meanwhile.
    Collected,
    Lost,
}

fn tables_of<'a>(
    node: &'a Arc<Node>,
    listed: &'a [Listed],
) -> impl Stream<Item = (&'a Dependent, Result<Table>)> + Unpin {
    let mut reads = Vec::new();
    for (series, dependent) in listed {
        for extent in (0..series.count()).filter_map(|number| series.descriptor(number)) {
            reads.push(async move { (dependent, read_table(node, extent, dependent).await) });
        }
    }
    stream::iter(reads).buffered(TABLES_AT_ONCE)
}

async fn read_table(node: &Arc<Node>, extent: Extent, dependent: &Dependent) -> Result<Table> {
    let (id, all) = (extent.id, 0..extent.len);
    let error = match table_of(KEEP_TRYING_FOR, node, &Location::new(extent), &all).await {
        Ok(table) => return Ok(Table::Read(table)),
        Err(error) => error,
    };
    let now = unpack!(node.ask(Query::Series(vec![id.series()])).await?, Answer::Series(it) => it)?;
    match (now.iter().flatten().find_map(|it| it.descriptor(id.number())), error) {
        (None, _) => Ok(Table::Collected),
        (Some(_), FetchError::Unavailable(why)) => Err(cannot_tell(dependent, &why)),
        (Some(_), _) => Ok(Table::Lost),
    }
}

fn cannot_tell(dependent: &Dependent, why: &str) -> Error {
    let array = &dependent.array;
    Error::unavailable(format!("cannot tell which files array {array:?} rests on: {why}"))
}
