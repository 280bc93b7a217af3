//! A Raft snapshot has two parts. The first is all of format 8's, and has its fields by position.
//! The second has format 9's [`Additions`]. [`Directory::follows`] says whose rules decide a command.

use std::ops::Range;

use crate::proto::directory::Rules;
use crate::proto::{ArrayId, Version};
use bytes::Bytes;
use imbl::OrdSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::directory::Directory;
use crate::directory::arrays::{Successions, WriteHistory};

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

/// Both parts, for an encoding with named fields.
#[derive(Serialize)]
struct Named<'a> {
    #[serde(with = "Directory")]
    directory: &'a Directory,
    additions: Additions,
}

impl Directory {
    pub fn to_named(&self) -> Result<Vec<u8>, rmp_serde::encode::Error> {
        rmp_serde::to_vec_named(&Named { directory: self, additions: Additions::of(self) })
    }
}

// `Directory::deserialize` is the derived, inherent one: the first part.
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
