//! One version of a dataset as a Zarr store of formats 2 and 3, which the pool keeps while this lives.
//!
//! Zarr clients read a missing chunk as fill values. So every chunk exists, even an unwritten one, and only
//! metadata is ever [absent](ZarrEntry::Absent).

mod data_type;
mod documents;
mod element;
mod grid;
mod json;
mod marks;
mod tree;
mod unpacking;

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use saltpan_client::{
    ArrayId, ArrayInfo, Error, ErrorKind, Index, Listing, PinnedTree, Pool, Reach, Result, Version,
};

use self::documents::{Described, Documents, Why};
use self::grid::Grid;
use self::json::{Fields, NotFinite};
use self::tree::{Folder, folders};
use self::unpacking::{UNPACKED_BYTES, Unpacker};
use crate::audience::Audience;
use crate::axes::Axes;
use crate::axes::last_part;
use crate::classic::LEFT_OUT;
use crate::members::Lengths;
use crate::movers::{Movers, Placed};
use crate::paths::parent;
use crate::shared_pin::SharedPin;
use saltpan_proto::Usurper;

/// How much of a packed array is read at a time, into memory beside the chunk's.
const PACKED_PIECE_BYTES: usize = 2 << 20;

/// A version of Zarr's specification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ZarrFormat {
    /// With `.zarray`, and keys like `temp/3.0`.
    Two,
    /// With `zarr.json`, and keys like `temp/c/3/0`.
    Three,
}

/// What shape a store takes.
#[derive(Clone, Debug)]
pub struct ZarrOptions {
    /// Their keys differ, so one store can have both.
    pub formats: Vec<ZarrFormat>,
    /// No chunk is larger. An array whose elements are is left out.
    pub chunk_bytes: u64,
}

/// What a key stands for.
pub enum ZarrEntry {
    /// Metadata, as JSON.
    Document(Arc<[u8]>),
    /// Values, to be [read](ZarrStore::read).
    Chunk(ZarrChunk),
    /// A group, with its children's names.
    Group(Vec<String>),
    /// Metadata that the store does not have. Clients ask for that to learn what a path is.
    Absent,
    /// Nothing that a client of this store would ask for.
    Unknown,
}

/// One chunk of an array.
pub struct ZarrChunk {
    array: ArrayId,
    audience: Arc<Audience>,
    index: Index,
    unpacker: Option<Arc<Unpacker>>,
    value_bytes: usize,
    /// Its size, with the padding at an array's edge.
    pub bytes: usize,
}

/// A group and all that is under it, or one array in a group of its own.
pub struct ZarrStore {
    contents: Contents,
    /// Stores with the same documents and changes have the same bytes.
    changes: Vec<(ArrayId, Version)>,
    subject: Subject,
    pin: SharedPin,
    pool: Pool,
}

/// The array or group that had a store's name.
#[derive(Clone)]
pub struct Subject {
    id: ArrayId,
    placed: Placed,
}

impl Subject {
    fn of(tree: &Listing, name: &str) -> Result<Self> {
        let array = tree.array(name).map(|it| (it.id, it.access, it.placement));
        let found = array.or_else(|| tree.group(name).map(|it| (it.id, it.access, it.placement)));
        let (id, access, placement) =
            found.ok_or_else(|| Error::not_found(format!("{name:?} has been deleted")))?;
        Ok(Self { id, placed: Movers::of(tree).placed(name, access, placement) })
    }

    /// Fails if the name no longer stands for the same dataset. See [`Usurper`].
    pub fn check_follows(&self, earlier: &Self, name: &str) -> Result<()> {
        let now = match self.placed.usurper(self.id, (earlier.id, earlier.placed.access)) {
            Some(Usurper::Owner(uid)) => format!("user {uid}'s"),
            Some(Usurper::Mover(uid)) => format!("what user {uid} has moved there"),
            None if self.id == earlier.id => return Ok(()),
            // A replacement forgets who has moved the array that it replaces.
            None if !Audience::default()
                .with_users_of(earlier.placed.access)
                .may_read(self.placed.access) =>
            {
                "something less open".to_owned()
            }
            None => return Ok(()),
        };
        Err(Error::not_found(format!(
            "the dataset is gone, and {name:?} is now {now}; start the server again to serve that"
        )))
    }
}

/// All by their paths.
#[derive(Default)]
struct Contents {
    formats: Vec<ZarrFormat>,
    documents: BTreeMap<String, Arc<[u8]>>,
    arrays: HashMap<String, Served>,
    children: HashMap<String, Vec<String>>,
    /// Each with the format that lacks it, unless all do.
    left_out: Vec<(String, Option<ZarrFormat>)>,
    renamed: Vec<String>,
    /// That of each group.
    audiences: Vec<Arc<Audience>>,
}

struct Served {
    array: ArrayId,
    audience: Arc<Audience>,
    grid: Grid,
    unpacker: Option<Arc<Unpacker>>,
}

impl ZarrStore {
    /// The version that a name has now.
    pub fn open(pool: &Pool, name: &str, options: &ZarrOptions) -> Result<Self> {
        // What is withheld is not pinned, so the pinned listing no longer has it.
        let withheld = RefCell::new(Vec::new());
        let choose = |listed: &Listing| {
            let folders = folders(listed, name, Lengths::Unknown)?;
            withheld.replace(folders.iter().flat_map(|it| &it.withheld).cloned().collect());
            let arrays = folders.iter().flat_map(|it| &it.arrays).map(|&(_, array)| array.clone());
            let mut arrays = Vec::from_iter(arrays);
            arrays.sort_by(|one, other| one.spec.name.cmp(&other.spec.name));
            Ok(arrays)
        };
        let PinnedTree { listing, changes, pin } = pool.pin_tree(name, Reach::Around, choose)?;
        let changes =
            listing.arrays.iter().zip(changes).map(|(array, it)| (array.id, it.last_change));
        Ok(Self {
            contents: Contents::of(
                &folders(&listing, name, Lengths::Exact)?,
                withheld.take(),
                options,
            ),
            changes: changes.collect(),
            subject: Subject::of(&listing, name)?,
            pin: pin.into(),
            pool: pool.clone(),
        })
    }

    /// What had its name.
    pub fn subject(&self) -> &Subject {
        &self.subject
    }

    /// A version of the pool that has it.
    pub fn version(&self) -> Version {
        self.pin.get().version()
    }

    /// Takes over the pin of a store that was opened since, if every key of it has the same bytes. Otherwise
    /// it gives that back.
    pub fn absorb(&self, newer: Self) -> Option<Self> {
        let (own, other) = (&self.contents, &newer.contents);
        if self.changes != newer.changes
            || own.documents != other.documents
            || own.audiences != other.audiences
        {
            return Some(newer);
        }
        self.pin.renew(newer.pin);
        None
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> u64 {
        const OVERHEAD_BYTES: usize = 256;
        let documents = self.contents.documents.iter();
        documents.map(|(key, it)| (2 * key.len() + it.len() + OVERHEAD_BYTES) as u64).sum()
    }

    /// A sentence on each array or group that is not served as the pool has it.
    pub fn notes(&self) -> impl Iterator<Item = String> {
        let left_out = self.contents.left_out.iter().map(|(it, _)| format!("left out: {it}"));
        left_out.chain(self.contents.renamed.iter().cloned())
    }

    /// It does no I/O.
    pub fn find(&self, key: &str) -> ZarrEntry {
        let Contents { formats, documents, arrays, children, .. } = &self.contents;
        if let Some(document) = documents.get(key) {
            return ZarrEntry::Document(Arc::clone(document));
        } else if let Some(names) = children.get(key.trim_end_matches('/')) {
            return ZarrEntry::Group(names.clone());
        } else if documents::NAMES.contains(&last_part(key)) {
            return ZarrEntry::Absent;
        }
        let chunk = key.match_indices('/').find_map(|(slash, _)| {
            let Served { array, audience, grid, unpacker } = arrays.get(&key[..slash])?;
            let (index, bytes) =
                formats.iter().find_map(|&it| grid.range(&key[slash + 1..], it))?;
            let (value_bytes, bytes) = (bytes as usize, grid.chunk_bytes() as usize);
            let (audience, unpacker) = (Arc::clone(audience), unpacker.clone());
            Some(ZarrChunk { array: *array, audience, index, unpacker, value_bytes, bytes })
        });
        chunk.map_or(ZarrEntry::Unknown, ZarrEntry::Chunk)
    }

    /// Fills all of `out`, which has the chunk's size. The pool checks the user's rights each time.
    /// A version that is gone for good is `NotFound`.
    pub fn read(&self, chunk: ZarrChunk, out: &mut [u8]) -> Result<()> {
        let (values, padding) = out.split_at_mut(chunk.value_bytes);
        padding.fill(0);
        let pin = self.pin.get();
        let read = pin.read(vec![(chunk.array, chunk.index)]);
        let read = read.and_then(|txn| {
            self.check_may_lend(chunk.array, pin.version(), &chunk.audience)?;
            let Some(unpacker) = chunk.unpacker else { return txn.read_into(0, 0, values) };
            let (mut stored, item_bytes) = (Vec::new(), unpacker.stored_bytes());
            let pieces = values.chunks_mut(PACKED_PIECE_BYTES / item_bytes * UNPACKED_BYTES);
            for (nth, piece) in pieces.enumerate() {
                stored.resize(piece.len() / UNPACKED_BYTES * item_bytes, 0);
                txn.read_into(0, (nth * PACKED_PIECE_BYTES) as u64, &mut stored)?;
                unpacker.unpack(&stored, piece);
            }
            Ok(())
        });
        read.map_err(|error| {
            match error.kind == ErrorKind::Unavailable && pin.has_lost(chunk.array) {
                true => Error::not_found(
                    "the pool gave this version up while the server's node was away; ask `latest`",
                ),
                false => error,
            }
        })
    }

    /// An owner may read what they have closed or purged, but that right is not lent.
    fn check_may_lend(&self, array: ArrayId, version: Version, audience: &Audience) -> Result<()> {
        // The first guard closes every array that has been replaced, and the pin outlasts that.
        let mut guards = self.pool.accesses(&[array], version, true)?.into_iter().flatten().skip(1);
        if guards.all(|it| it.mode & 0o444 != 0 && audience.may_read(it)) {
            return Ok(());
        }
        Err(Error::permission_denied(
            "this version of the array has been closed or purged; ask `latest`",
        ))
    }
}

impl Contents {
    fn of(folders: &[Folder<'_>], withheld: Vec<String>, options: &ZarrOptions) -> Self {
        let left_out = withheld.into_iter().map(|it| (it, None)).collect();
        let mut contents = Self { formats: options.formats.clone(), left_out, ..Self::default() };
        let (mut documents, mut root) = (Documents::new(&options.formats), Fields::new());
        for Folder { path, group, arrays, audience, .. } in folders {
            let audience = Arc::new(audience.clone());
            contents.children.insert(path.clone(), Vec::new());
            let stored = group.map_or("", |it| &it.attrs);
            let attributes = json::attributes(stored, NotFinite::Bare).unwrap_or_else(|| {
                contents
                    .left_out
                    .push((format!("the attributes of /{path} (they are not JSON)"), None));
                Fields::new()
            });
            match group.filter(|_| !path.is_empty()) {
                Some(group) => {
                    documents.add_group(path, attributes, real_name(path, &group.name));
                    contents.add_child(path, &group.name);
                }
                None => root = attributes,
            }
            let mut axes = Axes::among(arrays.iter().map(|(_, it)| &it.spec));
            for (path, array) in arrays {
                let dims = axes.of(&array.spec).into_iter().map(|(dim, _)| dim).collect();
                if let Err(why) =
                    contents.add_array(&mut documents, (path, &audience), array, dims, options)
                {
                    contents.left_out.push((format!("{path} ({why})"), None));
                }
            }
            contents.audiences.push(audience);
        }
        let root_in = |format| {
            let lacked =
                contents.left_out.iter().filter(|(_, by)| by.is_none_or(|it| it == format));
            let lacked = Vec::from_iter(lacked.map(|(it, _)| it.as_str())).join("; ");
            let note = (!lacked.is_empty()).then(|| (LEFT_OUT.into(), json::text(&lacked)));
            root.clone().into_iter().chain(note).collect()
        };
        let documents = documents.finish(root_in).into_iter();
        contents.documents = documents.map(|(key, it)| (key, it.into_bytes().into())).collect();
        contents
    }

    /// It fails if no format can have the array.
    fn add_array(
        &mut self,
        documents: &mut Documents<'_>,
        (path, audience): (&str, &Arc<Audience>),
        ArrayInfo { id, spec: stored, .. }: &ArrayInfo,
        dims: Vec<String>,
        options: &ZarrOptions,
    ) -> Result<(), Why> {
        if stored.item_bytes > options.chunk_bytes {
            return Err("one element is larger than a chunk");
        }
        let mut unwritten = vec![0; stored.item_bytes as usize];
        stored.fill.paint(stored.item_bytes, 0, &mut unwritten);
        let unpacker = Unpacker::of(stored)?;
        let unpacked = unpacker.as_ref().map(|unpacker| {
            let element = std::mem::replace(&mut unwritten, vec![0; UNPACKED_BYTES]);
            unpacker.unpack(&element, &mut unwritten);
            unpacker.describe(stored)
        });
        let spec = unpacked.as_ref().unwrap_or(stored);
        let grid = Grid::new(&spec.shape, spec.item_bytes, options.chunk_bytes);
        let real_name = real_name(path, &spec.name);
        let described = Described { spec, dims, grid: &grid, unwritten: &unwritten, real_name };
        let add = |&format| Some((documents.add_array(path, &described, format).err()?, format));
        match Vec::from_iter(options.formats.iter().filter_map(add))[..] {
            [] => {}
            [(why, format)] if options.formats.len() > 1 => {
                self.left_out.push((format!("{path} ({why})"), Some(format)));
            }
            [(why, _), ..] => return Err(why),
        }
        let (audience, unpacker) = (Arc::clone(audience), unpacker.map(Arc::new));
        self.arrays.insert(path.into(), Served { array: *id, audience, grid, unpacker });
        self.add_child(path, &spec.name);
        Ok(())
    }

    fn add_child(&mut self, path: &str, name: &str) {
        self.children.entry(parent(path).into()).or_default().push(last_part(path).into());
        self.renamed
            .extend(real_name(path, name).map(|_| format!("{name:?} is served as {path:?}")));
    }
}

/// The last part of a name in the pool, if the store's path ends otherwise.
fn real_name<'a>(path: &str, name: &'a str) -> Option<&'a str> {
    Some(last_part(name)).filter(|it| *it != last_part(path))
}
