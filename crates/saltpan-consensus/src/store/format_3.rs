//! A log of format 3 is converted as it is read. It stays as it is until a store is made from it.

use std::io;

use raft::prelude::EntryType;
use saltpan_directory::Directory;
use saltpan_proto::{PoolId, Result, codec, format_3};
use saltpan_runtime::Disk;

use super::recover::read_files;
use super::{Contents, Recovered, StoreError};
use crate::wire::Record;

/// What the files hold, in the present format. Changes nothing on the disk.
pub(crate) async fn recover(disk: &dyn Disk, pool: PoolId) -> Result<Recovered, StoreError> {
    let mut recovered = read_files(disk, pool).await?;
    if let Some(contents) = recovered.contents.as_mut().filter(|_| recovered.is_format_3) {
        convert(contents).map_err(io::Error::other)?;
    }
    Ok(recovered)
}

/// No entry is applied here, since a voter may not know yet which of them are committed.
fn convert(contents: &mut Contents) -> Result<()> {
    let directory = Directory::decode_format_3(&contents.snapshot.directory)?;
    contents.snapshot.directory = codec::encode(&directory);
    let records = contents.entries.iter_mut().filter(|it| it.entry_type == EntryType::EntryNormal);
    for entry in records.filter(|entry| !entry.data.is_empty()) {
        // Format 4 has kept the tag that commands had.
        if let Record::Format4Command(command, steps) =
            format_3::within(|| codec::decode(&entry.data))?
        {
            entry.data = codec::encode(&Record::Format3Command(command, steps));
        }
    }
    Ok(())
}
