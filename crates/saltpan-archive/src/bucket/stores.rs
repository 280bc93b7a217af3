//! The pool's own stores under a prefix. An object is durable once the server has confirmed it.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use reqwest::StatusCode;
use saltpan_proto::external::is_private;
use saltpan_proto::{Error, Result, User};
use saltpan_runtime::ArchiveRoot;

use super::{Bucket, Failure};
use crate::{LEAST_BYTES_PER_S, SYNC_WITHIN_S};

/// As many as one request lists, and another deletes.
const PAGE_OBJECTS: usize = 1000;

impl Bucket {
    pub(crate) async fn prepare(&self, user: &User) -> Result<ArchiveRoot> {
        self.check_allowed(user).await?;
        if !self.has_keys {
            return Err(Error::permission_denied(format!(
                "archive {self} has no `credentials`, so what nodes wrote there would be open to all"
            )));
        }
        Ok(ArchiveRoot { url: self.url_of("").trim_end_matches('/').into(), archive_inode: 0 })
    }

    pub(crate) async fn put(&self, path: &str, bytes: Bytes) -> Result<()> {
        let extra_s = SYNC_WITHIN_S + bytes.len() as u64 / LEAST_BYTES_PER_S;
        let key = self.private_key(path)?;
        let put = async { Ok(self.store.put(&key, bytes.into()).await?) };
        self.call(extra_s, put).await.map(drop).map_err(|it| self.not_stored(path, it))
    }

    pub(crate) async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let key = self.private_key(folder)?;
        let list = async { Ok(self.store.list_with_delimiter(Some(&key)).await?) };
        let found =
            self.call(SYNC_WITHIN_S, list).await.map_err(|it| self.not_stored(folder, it))?;
        let all = found.common_prefixes.iter().chain(found.objects.iter().map(|it| &it.location));
        Ok(all.filter(|&it| *it != key).filter_map(Path::filename).map(String::from).collect())
    }

    pub(crate) async fn delete(&self, folder: &str) -> Result<()> {
        let key = self.private_key(folder)?;
        let delete_page = || async {
            let listed = self.store.list(Some(&key)).take(PAGE_OBJECTS).map_ok(|it| it.location);
            let page: Vec<Path> = listed.try_collect().await?;
            let deleted = self.store.delete_stream(stream::iter(page.clone()).map(Ok).boxed());
            deleted.try_collect::<Vec<_>>().await?;
            Ok(page)
        };
        let mut last = Vec::new();
        loop {
            let page = self.call(SYNC_WITHIN_S, delete_page()).await;
            let page = page.map_err(|it| self.not_stored(folder, it))?;
            if page.len() < PAGE_OBJECTS {
                return Ok(());
            } else if page == last {
                let why = "the server still lists what it has deleted".into();
                return Err(self.not_stored(folder, Failure::Other(why)));
            }
            last = page;
        }
    }

    /// Nothing but the pool's private folder is ever written or deleted.
    fn private_key(&self, path: &str) -> Result<Path> {
        let key = self.key(path).filter(|_| path.split('/').next().is_some_and(is_private));
        key.ok_or_else(|| Error::bad_value(format!("{path:?} is in no store of the pool")))
    }

    fn not_stored(&self, path: &str, failure: Failure) -> Error {
        let why = format!("{path:?}, in archive {self}: {failure}");
        match failure {
            Failure::Refused(StatusCode::FORBIDDEN, _) => Error::permission_denied(format!(
                "{why}; the nodes' keys must be allowed to list, write and delete there"
            )),
            Failure::Refused(StatusCode::INSUFFICIENT_STORAGE, _) => Error::no_space(why),
            _ => Error::unavailable(why),
        }
    }
}
