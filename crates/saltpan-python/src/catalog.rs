//! Descriptions of arrays and groups, as plain records.

use pyo3::prelude::*;
use pyo3::types::PyList;
use saltpan_files::Audience;
use saltpan_proto::Access;

/// The description of an array or a group, or a copy of one.
#[derive(FromPyObject)]
pub struct Described {
    owner: u32,
    group: u32,
    mode: u16,
}

/// Whether all who may use `naming`, or write one of `groups`, may read `named`. See [`Audience`].
#[pyfunction]
pub fn may_bring_in(naming: Described, groups: Vec<Described>, named: Described) -> bool {
    let access = |Described { owner, group, mode }| Access { owner, group, mode };
    let users = Audience::default().with_users_of(access(naming));
    groups.into_iter().map(access).fold(users, Audience::with_writers_of).may_read(access(named))
}

/// An array at one version.
#[pyclass(frozen, get_all, module = "saltpan._native")]
#[derive(Clone)]
pub struct ArrayInfo {
    pub id: u64,
    pub name: String,
    pub shape: Vec<u64>,
    pub dtype: String,
    pub item_bytes: u64,
    pub scratch: bool,
    pub attrs: String,
    pub fill: Vec<u8>,
    pub owner: u32,
    pub group: u32,
    pub mode: u16,
    pub written_bytes: u64,
    pub external_bytes: u64,
    pub shared_bytes: u64,
    pub archived_bytes: u64,
    pub modified_s: u64,
    pub dims: Option<Vec<String>>,
    pub storage: String,
    pub position: u64,
    /// The version at which it came to its group.
    pub placed_at: u64,
}

impl From<saltpan_proto::ArrayInfo> for ArrayInfo {
    fn from(info: saltpan_proto::ArrayInfo) -> Self {
        let saltpan_proto::ArrayInfo {
            id,
            spec,
            access,
            written_bytes,
            modified_s,
            position,
            external_bytes,
            shared_bytes,
            archived_bytes,
            placement,
            ..
        } = info;
        Self {
            id: id.0,
            name: spec.name,
            shape: spec.shape,
            dtype: spec.dtype,
            item_bytes: spec.item_bytes,
            scratch: spec.scratch,
            attrs: spec.attrs,
            fill: spec.fill.leading_bytes().into(),
            owner: access.owner,
            group: access.group,
            mode: access.mode,
            written_bytes,
            external_bytes,
            shared_bytes,
            archived_bytes,
            modified_s,
            dims: spec.dims,
            storage: spec.storage,
            position,
            placed_at: placement.at.0,
        }
    }
}

/// A group at one version.
#[pyclass(frozen, get_all, module = "saltpan._native")]
#[derive(Clone)]
pub struct GroupInfo {
    id: u64,
    name: String,
    owner: u32,
    group: u32,
    mode: u16,
    attrs: String,
    layout: String,
    position: u64,
    version: u64,
    modified_s: u64,
    unsettled: bool,
    uncertain: bool,
}

impl From<saltpan_proto::GroupInfo> for GroupInfo {
    fn from(info: saltpan_proto::GroupInfo) -> Self {
        Self {
            id: info.id.0,
            name: info.name,
            owner: info.access.owner,
            group: info.access.group,
            mode: info.access.mode,
            attrs: info.attrs,
            layout: info.layout,
            position: info.position,
            version: info.version.0,
            modified_s: info.modified_s,
            unsettled: info.unsettled,
            uncertain: info.uncertain,
        }
    }
}

/// The arrays and groups at or under a name. Its lists are made once, not at each look.
#[pyclass(frozen, get_all, module = "saltpan._native")]
pub struct Listing {
    arrays: Py<PyList>,
    groups: Py<PyList>,
    ancestors: Py<PyList>,
    stamp: u64,
    version: u64,
}

impl Listing {
    /// Hands a listing to Python.
    pub fn new(py: Python<'_>, listing: saltpan_client::Listing) -> PyResult<Self> {
        let groups = |infos: Vec<saltpan_proto::GroupInfo>| {
            PyList::new(py, infos.into_iter().map(GroupInfo::from)).map(Bound::unbind)
        };
        Ok(Self {
            arrays: PyList::new(py, listing.arrays.into_iter().map(ArrayInfo::from))?.unbind(),
            groups: groups(listing.groups)?,
            ancestors: groups(listing.ancestors)?,
            stamp: listing.stamp.0,
            version: listing.version.0,
        })
    }
}
