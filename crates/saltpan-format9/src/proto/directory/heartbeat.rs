//! The regular exchange between each node and the leader. None of it is logged.

use serde::{Deserialize, Serialize};

use crate::proto::{ArrayId, Version};

/// A version of an array that something is reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pin {
    /// The array.
    pub array: ArrayId,
    /// The version.
    pub version: Version,
    /// The user who reads it, and who pays for it once it is an old version.
    pub uid: u32,
}
