//! New addresses for a stopped pool, which cannot log them.
//!
//! `saltpan renumber` leaves the whole list beside each node's log. There it stands in for the
//! record, until the directory has restarted and its first leader has logged the list.

use std::io;
use std::sync::Arc;

use saltpan_proto::{PoolId, Result, Version, schema};
use saltpan_runtime::Disk;

use crate::pool_view::Addresses;
use crate::store::frame::{Kind, LogRecord};
use crate::store::{StoreError, read_if_present};
use crate::{Config, watermark};

const FILE: &str = "directory-renumbered";

/// The addresses that one node's flash has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AddressRecord {
    /// The version of the last membership that it saved.
    pub as_of: Version,
    /// Those of that membership.
    pub members: Addresses,
    /// Those of a renumbering that has yet to be logged.
    pub renumbering: Option<Addresses>,
}

/// Reads a node's flash, and changes nothing. The node may be running.
pub async fn address_record(disk: Arc<dyn Disk>, config: &Config) -> Result<AddressRecord> {
    let membership = watermark::load(&*disk, config.pool).await?.0.membership;
    let members = membership.members.into_iter().map(|(node, member)| (node, member.address));
    let renumbering = load(&*disk, config.pool).await?;
    Ok(AddressRecord { as_of: membership.changed, members: members.collect(), renumbering })
}

/// Gives a stopped node the address of every node. A member that is left out has none from then on,
/// so a copy of a pool never calls the machines of the original.
pub async fn renumber(disk: Arc<dyn Disk>, config: &Config, addresses: &Addresses) -> Result<()> {
    let record =
        LogRecord { kind: Kind::Renumbering, generation: 0, payload: schema::encode(addresses) };
    let save = async {
        disk.open(FILE)
            .await?
            .write_and_sync(vec![(0, vec![record.encode(0, config.pool)])])
            .await?;
        disk.sync().await
    };
    Ok(save.await.map_err(StoreError::Io)?)
}

/// One that is damaged is none.
pub(crate) async fn load(disk: &dyn Disk, pool: PoolId) -> Result<Option<Addresses>, StoreError> {
    let record = LogRecord::parse(&read_if_present(disk, FILE).await?, 0, pool)?;
    Ok(record.and_then(|record| schema::decode(&record.payload).ok()))
}

pub(crate) async fn remove(disk: &dyn Disk) -> io::Result<()> {
    disk.remove(FILE).await?;
    disk.sync().await
}
