//! Finds the frames of a log file in order, with only a window of the file in memory. A file is about
//! three times as large as its snapshot, and a voter must be able to start in the memory that it ran in.

use std::sync::Arc;

use bytes::Bytes;
use saltpan_proto::PoolId;
use saltpan_runtime::File;

use super::frame::{LogRecord, PAGE_BYTES};
use super::secret::Secret;
use super::{READ_STEP_BYTES, StoreError, read_part};

pub(super) struct Frames<'a> {
    file: Arc<dyn File>,
    file_bytes: usize,
    pool: PoolId,
    secret: &'a Secret,
    /// Where the search goes on, and what has been read from there.
    offset: usize,
    window: Bytes,
}

impl<'a> Frames<'a> {
    pub async fn of(
        file: Arc<dyn File>,
        pool: PoolId,
        secret: &'a Secret,
    ) -> Result<Self, StoreError> {
        let file_bytes = file.size().await? as usize;
        Ok(Self { file, file_bytes, pool, secret, offset: 0, window: Bytes::new() })
    }

    /// The next intact frame, and its offset.
    pub async fn next(&mut self) -> Result<Option<(usize, LogRecord)>, StoreError> {
        while self.offset < self.file_bytes {
            self.read_ahead(PAGE_BYTES).await?;
            if let Some(claimed_bytes) = LogRecord::claimed_bytes(&self.window, self.secret) {
                self.read_ahead(claimed_bytes).await?;
            }
            let offset = self.offset;
            let frame = LogRecord::parse_first(&self.window, offset, self.pool, Some(self.secret))?;
            let size_bytes = frame.as_ref().map_or(PAGE_BYTES, LogRecord::size_bytes);
            self.offset += size_bytes;
            self.window = self.window.slice(size_bytes.min(self.window.len())..);
            if let Some(frame) = frame {
                return Ok(Some((offset, frame)));
            }
        }
        Ok(None)
    }

    /// Has the window reach this far, or to the file's end.
    async fn read_ahead(&mut self, bytes: usize) -> Result<(), StoreError> {
        let left_bytes = self.file_bytes - self.offset;
        if self.window.len() < bytes.min(left_bytes) {
            self.window = Bytes::new();
            let len = bytes.max(READ_STEP_BYTES).min(left_bytes);
            self.window = read_part(&*self.file, self.offset, len).await?;
        }
        Ok(())
    }
}
