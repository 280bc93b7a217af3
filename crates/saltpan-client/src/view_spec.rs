//! What a transaction asks of a view, whether a private copy or the pager is to serve it.

use saltpan_proto::local::ReadRange;

use crate::remote::RemoteRange;
use crate::{Hints, Opened};

/// What a view holds where the program has not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum InitialBytes {
    /// Its array's fill value, or a temporary's zeros.
    Blank,
    /// Whatever the node says.
    Node,
}

/// What a view is to show.
pub(crate) struct ViewSpec {
    pub(crate) range: RemoteRange,
    /// What a read range shows, by which a node that has crashed can read it again.
    pub(crate) reads: Option<ReadRange>,
    /// The array and its bytes; nothing for a temporary.
    pub(crate) opened: Option<Opened>,
    pub(crate) writable: bool,
    pub(crate) initial: InitialBytes,
    pub(crate) hints: Hints,
    /// All its bytes, if it is tiny and they have been read with others.
    pub(crate) bytes: Option<Vec<u8>>,
}
