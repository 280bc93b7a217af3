//! The archives in a node's configuration.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

const MAX_NAME_BYTES: usize = 64;

/// A folder that every node can see, and whose files users may import in place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Archive {
    /// `file://` and an absolute path, as it is written: nothing in it is unescaped.
    pub url: String,
}

/// The folder of each archive, by its name. Fails if one cannot be used.
pub(crate) fn folders(archives: &BTreeMap<String, Archive>) -> Result<Vec<(String, PathBuf)>> {
    let folder = |(name, Archive { url }): (&String, &Archive)| {
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_".contains(it);
        ensure!(
            (1..=MAX_NAME_BYTES).contains(&name.len()) && name.chars().all(is_plain),
            "an archive's name has up to {MAX_NAME_BYTES} letters, digits, `-` and `_`, unlike {name:?}"
        );
        match url.strip_prefix("file://") {
            Some(path) if path.starts_with('/') => Ok((name.clone(), path.into())),
            _ if url.starts_with("s3://") => {
                bail!("archive {name:?} is on S3, which this release cannot read; name a folder")
            }
            _ => {
                bail!("the `url` of archive {name:?} must be like file:///data/ocean, not {url:?}")
            }
        }
    };
    archives.iter().map(folder).collect()
}
