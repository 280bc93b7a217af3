//! How the directory is stored, and how it goes on from what an earlier release stored.
//!
//! A Raft snapshot has two parts. The first is that of format 8. Its fields are known by their
//! positions, so none may be added, removed or moved. All later state is in [`Additions`].
//!
//! The log after a snapshot must replay to the outcomes that were confirmed. So whatever changes the
//! effect, the answer or the cost of a command asks [`Directory::follows`] first.

use std::ops::Range;

use bytes::Bytes;
use imbl::OrdSet;
use saltpan_proto::directory::Rules;
use saltpan_proto::{ArrayId, Version};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::Directory;
use crate::arrays::{Successions, WriteHistory};

/// The state that format 8 did not have. It is stored as MessagePack with named fields, and one that
/// is missing gets its default. The fields that these are copies of are marked `#[serde(skip)]`.
#[derive(Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Additions {
    rules: Rules,
    successions: Successions,
    write_history: Option<WriteHistory>,
    released: OrdSet<ArrayId>,
    uncertain_versions: Vec<Range<Version>>,
}

impl Default for Additions {
    fn default() -> Self {
        Self {
            rules: Rules::Format8,
            successions: Successions::default(),
            write_history: None,
            released: OrdSet::new(),
            uncertain_versions: Vec::new(),
        }
    }
}

impl Additions {
    fn of(directory: &Directory) -> Self {
        Self {
            rules: directory.rules,
            successions: directory.arrays.successions.clone(),
            uncertain_versions: directory.uncertain_versions.clone(),
            released: directory.arrays.released.clone(),
            write_history: Some(directory.arrays.write_history.clone()),
        }
    }

    /// Completes a directory that has only its first part.
    fn add_to(self, mut directory: Directory) -> Directory {
        let Self { rules, successions, write_history, released, uncertain_versions } = self;
        directory.uncertain_versions = uncertain_versions;
        directory.arrays.released = released;
        directory.arrays.write_history =
            write_history.unwrap_or_else(|| WriteHistory::starting_after(directory.version));
        directory.arrays.successions = successions;
        directory.rules = rules;
        // A snapshot has the failure domains only in the membership.
        directory.series.set_liveness(directory.nodes.liveness());
        directory.arrays.count_copies();
        directory
    }
}

impl Directory {
    /// Whether the log has reached the entry from which these rules, or later ones, apply.
    pub fn follows(&self, rules: Rules) -> bool {
        self.rules >= rules
    }

    pub(crate) fn adopt_rules(&mut self, rules: Rules) {
        if !self.follows(Rules::Format9) && rules >= Rules::Format9 {
            self.find_successors_of_format_8();
        }
        self.rules = self.rules.max(rules);
    }
}

/// A directory whose serde form is that of format 8. Earlier formats are converted to this.
#[derive(Default)]
pub struct Format8(pub Directory);

impl Serialize for Format8 {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Directory::serialize(&self.0, serializer)
    }
}

impl<'de> Deserialize<'de> for Format8 {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(Additions::default().add_to(Directory::deserialize(deserializer)?)))
    }
}

// `Directory::serialize` and `Directory::deserialize` are the derived, inherent ones: the first part.
impl Serialize for Directory {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Parts<'a>(#[serde(with = "Directory")] &'a Directory, Bytes);

        let additions = rmp_serde::to_vec_named(&Additions::of(self));
        Parts(self, additions.map_err(ser::Error::custom)?.into()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Directory {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Parts(
            #[serde(with = "Directory")] Directory,
            #[serde(deserialize_with = "unless_at_end")] Option<Bytes>,
        );

        let Parts(directory, additions) = Parts::deserialize(deserializer)?;
        let additions: Additions = match additions {
            Some(bytes) => rmp_serde::from_slice(&bytes).map_err(de::Error::custom)?,
            None => Additions::default(),
        };
        Ok(additions.add_to(directory))
    }
}

/// A snapshot of format 8 ends where the second part would start. Checksums find one that is cut short.
fn unless_at_end<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Bytes>, D::Error> {
    Ok(Bytes::deserialize(deserializer).ok())
}
