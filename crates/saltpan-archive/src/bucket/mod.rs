//! An archive that is a prefix of an S3 bucket.
//!
//! - `transport`: reaching the endpoint and nothing else.
//! - `credentials`: the node's keys.
//! - `allowed`: who may use it.
//! - `stores`: writing and deleting the pool's own stores.

mod allowed;
mod credentials;
mod stores;
mod transport;

use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential};
use object_store::path::Path;
use object_store::{
    GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig, StaticCredentialProvider,
};
use reqwest::{StatusCode, Url};
use saltpan_proto::external::{Fingerprint, SourceFault, SourceFile};
use saltpan_proto::{Error, Result, User};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

pub use self::allowed::Allowed;
use self::credentials::KeyFile;
use self::transport::{Refusal, Transport, first_cause};
use crate::{ANSWER_WITHIN, CALLS_AT_ONCE, LEAST_BYTES_PER_S};

const SCHEME: &str = "s3://";
const RETRIES: usize = 5;

/// What the operator says of one.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// `s3://BUCKET` or `s3://BUCKET/PREFIX`, as it is written: nothing in it is unescaped.
    pub url: String,
    /// The server, if it is not Amazon's.
    pub endpoint: Option<String>,
    /// The default is `us-east-1`.
    pub region: Option<String>,
    /// The file with the node's keys. Without one, requests are not signed.
    pub credentials: Option<PathBuf>,
    /// Who may use it.
    pub allowed: Allowed,
}

/// One such archive. It connects when it is first asked for something.
pub struct Bucket {
    name: String,
    /// `s3://BUCKET/`, and the prefix with its last `/`.
    root: (String, String),
    allowed: Arc<Allowed>,
    has_keys: bool,
    store: AmazonS3,
    calls: Semaphore,
}

/// Why a call failed.
enum Failure {
    /// The object is not what was indexed.
    Changed,
    /// The bucket is there, and the object is not.
    Missing,
    /// The server says no for another reason, and so explains it.
    Refused(StatusCode, String),
    /// Anything else, which may pass.
    Other(String),
}

impl From<object_store::Error> for Failure {
    fn from(error: object_store::Error) -> Self {
        match Refusal::behind(&error).map(|it| (it.status, it.code.as_str())) {
            // An object that has shrunk may be refused for the range first.
            Some((StatusCode::PRECONDITION_FAILED | StatusCode::RANGE_NOT_SATISFIABLE, _)) => {
                Self::Changed
            }
            // A wrong bucket, or a proxy with no server behind it, gives the same status.
            Some((StatusCode::NOT_FOUND, "NoSuchKey")) => Self::Missing,
            Some((status, _)) => Self::Refused(status, first_cause(&error).to_string()),
            None => Self::Other(first_cause(&error).to_string()),
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Changed => "it has changed",
            Self::Missing => "it is gone",
            Self::Refused(_, why) | Self::Other(why) => why,
        })
    }
}

impl fmt::Display for Bucket {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:?} at {}", self.name, self.url_of("").trim_end_matches('/'))
    }
}

impl Bucket {
    /// Fails with the rest of a sentence that begins with the archive's name.
    pub fn new(name: String, settings: Settings) -> Result<Self, String> {
        let Settings { url, endpoint, region, credentials, allowed } = settings;
        let rest = url.strip_prefix(SCHEME).unwrap_or_default();
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let prefix = prefix.strip_suffix('/').unwrap_or(prefix);
        if !is_plain(bucket) || !(prefix.is_empty() || key(prefix).is_some()) {
            return Err("needs a `url` like s3://bucket/prefix, with no keys in it".into());
        } else if !region.as_deref().is_none_or(is_plain) {
            return Err("needs a `region` like eu-west-1".into());
        }
        let endpoint = endpoint.as_deref().map(checked_endpoint).transpose()?;
        let is_http = endpoint.as_ref().is_some_and(|it| it.scheme() == "http");
        let has_keys = credentials.is_some();
        let mut builder = AmazonS3Builder::new()
            .with_bucket_name(bucket)
            .with_region(region.unwrap_or_else(|| "us-east-1".into()))
            .with_http_connector(Transport::new(is_http))
            .with_retry(RetryConfig { max_retries: RETRIES, ..RetryConfig::default() })
            .with_skip_signature(!has_keys);
        if let Some(endpoint) = endpoint {
            builder = builder.with_endpoint(endpoint);
        }
        // With no provider, the library would ask the machine's metadata service for keys.
        let none = AwsCredential { key_id: String::new(), secret_key: String::new(), token: None };
        let builder = builder.with_credentials(match credentials {
            Some(path) => Arc::new(KeyFile::new(path)),
            None => Arc::new(StaticCredentialProvider::new(none)),
        });
        let store = builder.build().map_err(|error| format!("cannot be used: {error}"))?;
        let prefix = if prefix.is_empty() { String::new() } else { format!("{prefix}/") };
        let (root, calls) = ((format!("{SCHEME}{bucket}/"), prefix), Semaphore::new(CALLS_AT_ONCE));
        Ok(Self { name, root, allowed: allowed.into(), has_keys, store, calls })
    }

    /// Where a file of a stored table is.
    pub(crate) fn url_of(&self, inside: &str) -> String {
        format!("{}{}{inside}", self.root.0, self.root.1)
    }

    /// The rest of a URL that lies here.
    pub(crate) fn inside<'a>(&self, url: &'a str) -> Option<&'a str> {
        url.strip_prefix(&self.root.0)?.strip_prefix(&self.root.1)
    }

    /// Fails unless the operator has let this user use it.
    pub(crate) async fn check_allowed(&self, user: &User) -> Result<()> {
        let (allowed, asking) = (self.allowed.clone(), user.clone());
        match timeout(ANSWER_WITHIN, spawn_blocking(move || allowed.has(&asking))).await {
            Ok(Ok(true)) => Ok(()),
            Ok(Ok(false)) => Err(Error::permission_denied(format!(
                "user {} may not use archive {self}; ask an operator to list them in its `users` \
                 or `groups`",
                user.uid
            ))),
            _ => {
                Err(Error::unavailable(format!("the users of archive {self} cannot be looked up")))
            }
        }
    }

    /// Checks and renames those of the `files` that lie here and have no archive yet.
    pub(crate) async fn admit(&self, user: &User, files: &mut [SourceFile]) -> Result<()> {
        let is_own =
            |file: &SourceFile| file.archive.is_empty() && self.inside(&file.path).is_some();
        let own = Vec::from_iter((0..files.len()).filter(|&at| is_own(&files[at])));
        if own.is_empty() {
            return Ok(());
        }
        self.check_allowed(user).await?;
        let checks = stream::iter(own.clone()).map(|at| self.check_unchanged(&files[at]));
        checks.buffer_unordered(CALLS_AT_ONCE / 2).try_collect::<()>().await?;
        for at in own {
            let file = &mut files[at];
            file.path = self.inside(&file.path).unwrap_or_default().into();
            (file.archive, file.archive_inode) = (self.name.clone(), 0);
        }
        Ok(())
    }

    async fn check_unchanged(&self, file: &SourceFile) -> Result<()> {
        let url = &file.path;
        let has_tag =
            matches!(&file.fingerprint, Fingerprint::ETag { etag, .. } if !etag.is_empty());
        let Some(key) = self.inside(url).and_then(|it| self.key(it)).filter(|_| has_tag) else {
            return Err(Error::bad_value(format!(
                "{url:?} has no ETag, or a part of it is empty, `.` or `..`; import it without \
                 `--in-place`"
            )));
        };
        let found = self.call(0, async { same(&self.store.head(&key).await?, file) }).await;
        found.map_err(|failure| match failure {
            Failure::Changed | Failure::Missing => Error::bad_value(format!(
                "{url:?} changed while it was indexed, or the nodes see another server than you; \
                 import it again once it is whole"
            )),
            why => Error::unavailable(format!("{url:?}, in archive {self}: {why}")),
        })
    }

    /// Some bytes of an object, if it still has its ETag.
    pub(crate) async fn read(
        &self,
        file: &SourceFile,
        bytes: Range<u64>,
    ) -> Result<Vec<u8>, SourceFault> {
        let (url, len) = (self.url_of(&file.path), bytes.end - bytes.start);
        let is_archived = matches!(file.fingerprint, Fingerprint::Checksum { .. });
        let read = async {
            let (key, if_match) = match (self.key(&file.path), &file.fingerprint) {
                (Some(key), Fingerprint::ETag { etag, .. }) => (key, Some(format!("\"{etag}\""))),
                (Some(key), Fingerprint::Checksum { .. }) => (key, None),
                _ => return Err(Failure::Other("that archive was a folder at its import".into())),
            };
            let options =
                GetOptions { if_match, range: Some(bytes.into()), ..GetOptions::default() };
            let found = self.store.get_opts(&key, options).await?;
            // Some servers pass over `If-Match`.
            same(&found.meta, file)?;
            collect(found, len).await
        };
        self.call(len / LEAST_BYTES_PER_S, read).await.map_err(|failure| match failure {
            Failure::Changed if is_archived => SourceFault::altered(&url),
            Failure::Changed => SourceFault::Changed(format!(
                "{url:?} has changed since it was imported in place; import it again"
            )),
            Failure::Missing if is_archived => SourceFault::Lost(format!(
                "{url:?}, which the pool archived, is gone; restore it from a backup of the archive"
            )),
            Failure::Missing => {
                SourceFault::Lost(format!("{url:?}, which was imported in place, is gone"))
            }
            why => SourceFault::Unavailable(format!("{url:?}, in archive {:?}: {why}", self.name)),
        })
    }

    fn key(&self, inside: &str) -> Option<Path> {
        key(&format!("{}{inside}", self.root.1))
    }

    /// Runs a request in its turn. Fails if the server takes more than `extra_s` too long.
    async fn call<T>(
        &self,
        extra_s: u64,
        request: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let within = ANSWER_WITHIN + Duration::from_secs(extra_s);
        let answer = async {
            let _turn = self.calls.acquire().await;
            request.await
        };
        let silence = |_| Err(Failure::Other(format!("it has not answered in {within:?}")));
        timeout(within, answer).await.unwrap_or_else(silence)
    }
}

/// An answer's body, which must have this length.
async fn collect(found: object_store::GetResult, len: u64) -> Result<Vec<u8>, Failure> {
    let (mut parts, mut all) = (found.into_stream(), Vec::with_capacity(len as usize));
    while let Some(part) = parts.try_next().await? {
        if all.len() + part.len() > len as usize {
            return Err(Failure::Other("the server sends more than was asked for".into()));
        }
        all.extend_from_slice(&part);
    }
    let is_whole = all.len() as u64 == len;
    is_whole.then_some(all).ok_or(Failure::Other("the server sends less than was asked for".into()))
}

fn same(found: &ObjectMeta, file: &SourceFile) -> Result<(), Failure> {
    if let Fingerprint::Checksum { size, .. } = file.fingerprint {
        return if size == found.size { Ok(()) } else { Err(Failure::Changed) };
    }
    let etag = found.e_tag.as_deref().ok_or(Failure::Other("the server gives no ETag".into()))?;
    let now = Fingerprint::ETag { etag: etag.trim_matches('"').into(), size: found.size };
    if now == file.fingerprint { Ok(()) } else { Err(Failure::Changed) }
}

/// A key that no server can take for one outside its prefix.
fn key(text: &str) -> Option<Path> {
    let is_part = |part: &str| !matches!(part, "." | "..");
    let is_plain = !text.is_empty() && text.split(['/', '\\']).all(is_part);
    Path::parse(text).ok().filter(|it| is_plain && it.as_ref() == text)
}

/// Whether it can be the name of a bucket or a region, and so a part of a URL.
fn is_plain(name: &str) -> bool {
    name.starts_with(|it: char| it.is_ascii_alphanumeric())
        && name.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it))
}

/// The text is not repeated, since it may have keys.
fn checked_endpoint(text: &str) -> Result<Url, String> {
    let is_bare = |url: &Url| {
        matches!(url.scheme(), "http" | "https")
            && (url.username(), url.password()) == ("", None)
            && (url.query(), url.fragment()) == (None, None)
    };
    let url = Url::parse(text).ok().filter(is_bare);
    url.ok_or("needs an `endpoint` like https://s3.example.org:9000, with no keys in it".into())
}
