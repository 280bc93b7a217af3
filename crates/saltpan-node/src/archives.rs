//! The archives in a node's configuration.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, anyhow, bail, ensure};
use saltpan_archive::Place;
use saltpan_archive::bucket::{Allowed, Bucket, Settings};
use saltpan_proto::PoolId;
use serde::{Deserialize, Serialize};

const MAX_NAME_BYTES: usize = 64;

/// A folder that every node can see, or a prefix on S3, whose files users may import in place.
/// All but `url` is for S3.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Archive {
    /// `file://` and an absolute path, or `s3://BUCKET/PREFIX`. Nothing in it is unescaped.
    ///
    /// Nodes follow no link below a folder. Any user may archive to one that has `.saltpan-POOL`.
    pub url: String,
    /// The server, if it is not Amazon's. It is addressed in path style. Nodes follow no redirect
    /// and use no proxy. They trust the system's certificates, or those in `SSL_CERT_FILE`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub endpoint: Option<String>,
    /// The default is `us-east-1`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// The absolute path of a file with the node's keys, which are kept apart since users may read
    /// the configuration. Without one, requests are not signed.
    ///
    /// It has `aws_access_key_id`, `aws_secret_access_key` and perhaps `aws_session_token`, and
    /// other users must not be able to read it. A change takes effect within a second. Nodes take
    /// no keys from the environment, or from a metadata service.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credentials: Option<PathBuf>,
    /// The names or numbers of those who may use it, beside operators. `*` is everyone.
    ///
    /// They can read every object under the prefix through the pool, and need credentials of their
    /// own to index the files.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub users: Vec<String>,
    /// Those of Unix groups whose members may.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
}

impl Archive {
    /// One with no other settings.
    pub fn at(url: &str) -> Self {
        Self { url: url.into(), ..Self::default() }
    }

    /// Fails unless a pool whose nodes run as the caller can send arrays there. A prefix on S3 needs nothing.
    pub fn check_takes_stores(&self, name: &str, pool: PoolId) -> Result<()> {
        match self.place(name)? {
            Place::Folder(root) => Ok(saltpan_archive::check_takes_stores(&root, pool)?),
            Place::Bucket(_) => Ok(()),
        }
    }

    fn place(&self, name: &str) -> Result<Place> {
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_".contains(it);
        ensure!(
            (1..=MAX_NAME_BYTES).contains(&name.len()) && name.chars().all(is_plain),
            "an archive's name has up to {MAX_NAME_BYTES} letters, digits, `-` and `_`, unlike {name:?}"
        );
        let Self { url, endpoint, region, credentials, users, groups } = self.clone();
        if let Some(path) = url.strip_prefix("file://").filter(|it| it.starts_with('/')) {
            ensure!(
                *self == Self::at(&url),
                "archive {name:?} is a folder, which takes only `url`; its files' modes say who may"
            );
            return Ok(Place::Folder(path.into()));
        } else if !url.starts_with("s3://") {
            bail!(
                "the `url` of archive {name:?} must be like file:///data/ocean or s3://bucket/ocean"
            );
        }
        // What is no path may be a key, so it is not repeated.
        ensure!(
            credentials.iter().all(|it| it.is_absolute()),
            "the `credentials` of archive {name:?} must be the absolute path of a file with its keys"
        );
        let allowed = Allowed { users, groups };
        let bucket =
            Bucket::new(name.into(), Settings { url, endpoint, region, credentials, allowed });
        bucket.map(Place::Bucket).map_err(|why| anyhow!("archive {name:?} {why}"))
    }
}

/// The place of each archive, by its name. Fails if one cannot be used.
pub(crate) fn places(archives: &BTreeMap<String, Archive>) -> Result<Vec<(String, Place)>> {
    archives.iter().map(|(name, it)| Ok((name.clone(), it.place(name)?))).collect()
}
