//! Frames as Noise records.
//!
//! The header is one record, and the head and the body are each cut into records of a fixed size.
//! No length travels in the clear, so nothing is parsed before it is authenticated. A body is
//! received straight into its buffer. Staging memory for sending is held only while a frame is under
//! way: an idle connection costs a few KiB.

use std::io::{self, IoSliceMut};
use std::time::Duration;

use bytes::Bytes;
use saltpan_runtime::{Buffer, Message};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::cipher::{Cipher, TAG_BYTES};
use crate::frame::{Frame, HEADER_BYTES, Header};

/// The most whole pages that fit in a Noise message.
const RECORD_BYTES: usize = 60 << 10;
/// Records move to and from the kernel this many at a time, which stays in the processor's cache.
const BATCH_RECORDS: usize = 4;
const STAGING_BYTES: usize = BATCH_RECORDS * (RECORD_BYTES + TAG_BYTES);
/// Lets one system call read a few small frames.
const READ_AHEAD_BYTES: usize = 2 << 10;
const STALL_STEP: Duration = Duration::from_millis(250);

/// A connection whose other end holds the pool's key.
pub struct Session {
    pub stream: TcpStream,
    pub sending: Cipher,
    pub receiving: Cipher,
}

impl Session {
    /// A write fails once the peer has taken nothing for `patience`.
    pub fn split(self, patience: Duration) -> (Reader, Writer) {
        let (read, write) = self.stream.into_split();
        let socket = BufReader::with_capacity(READ_AHEAD_BYTES, read);
        (
            Reader { socket, cipher: self.receiving },
            Writer {
                socket: write,
                cipher: self.sending,
                patience,
                staging: None,
                staged_bytes: 0,
            },
        )
    }
}

pub struct Reader {
    socket: BufReader<OwnedReadHalf>,
    cipher: Cipher,
}

impl Reader {
    /// The next frame. Calls `progress` whenever a part of a long one arrives.
    pub async fn read(&mut self, mut progress: impl FnMut()) -> io::Result<Frame> {
        let mut record = [0; HEADER_BYTES + TAG_BYTES];
        self.socket.read_exact(&mut record).await?;
        let header = Header::decode(self.cipher.open_whole(&mut record)?)?;
        let head = self.read_part(header.head_bytes, &mut progress).await?;
        let body = self.read_part(header.body_bytes, &mut progress).await?;
        Ok(Frame { kind: header.kind, id: header.id, message: Message { head, body } })
    }

    async fn read_part(&mut self, len: usize, progress: &mut impl FnMut()) -> io::Result<Bytes> {
        if len == 0 {
            return Ok(Bytes::new());
        }
        if len < READ_AHEAD_BYTES {
            let mut record = vec![0; len + TAG_BYTES];
            self.socket.read_exact(&mut record).await?;
            self.cipher.open_whole(&mut record)?;
            record.truncate(len);
            return Ok(record.into());
        }
        let mut part = Buffer::new(len);
        for batch in part.chunks_mut(BATCH_RECORDS * RECORD_BYTES) {
            let mut tags = [[0; TAG_BYTES]; BATCH_RECORDS];
            let mut places: Vec<_> = (batch.chunks_mut(RECORD_BYTES).zip(&mut tags))
                .flat_map(|(text, tag)| [IoSliceMut::new(text), IoSliceMut::new(tag)])
                .collect();
            self.fill(&mut places, progress).await?;
            for (text, tag) in batch.chunks_mut(RECORD_BYTES).zip(tags) {
                self.cipher.open(text, tag)?;
            }
            tokio::task::consume_budget().await;
        }
        Ok(part.freeze())
    }

    /// `read_exact` for several places at once.
    async fn fill(
        &mut self,
        mut places: &mut [IoSliceMut<'_>],
        progress: &mut impl FnMut(),
    ) -> io::Result<()> {
        let count = io::Read::read_vectored(&mut self.socket.buffer(), places)?;
        self.socket.consume(count);
        IoSliceMut::advance_slices(&mut places, count);
        let socket = self.socket.get_ref();
        while !places.is_empty() {
            match socket.try_read_vectored(places) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(count) => {
                    IoSliceMut::advance_slices(&mut places, count);
                    progress();
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    socket.readable().await?
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

pub struct Writer {
    socket: OwnedWriteHalf,
    cipher: Cipher,
    patience: Duration,
    staging: Option<Buffer>,
    staged_bytes: usize,
}

impl Writer {
    /// Writes a frame, the end of which may wait for [`Writer::flush`].
    pub async fn write(&mut self, frame: &Frame) -> io::Result<()> {
        let header = Header::of(frame).encode();
        for part in [&header[..], &frame.message.head, &frame.message.body] {
            for plain in part.chunks(RECORD_BYTES) {
                if self.staged_bytes + plain.len() + TAG_BYTES > STAGING_BYTES {
                    self.drain().await?;
                }
                let staging = self.staging.get_or_insert_with(|| Buffer::new(STAGING_BYTES));
                self.staged_bytes += self.cipher.seal(plain, &mut staging[self.staged_bytes..]);
            }
        }
        Ok(())
    }

    /// Hands everything to the kernel, and lets the staging memory go.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.drain().await?;
        self.staging = None;
        Ok(())
    }

    async fn drain(&mut self) -> io::Result<()> {
        let Some(staging) = &self.staging else { return Ok(()) };
        let mut rest = &staging[..std::mem::take(&mut self.staged_bytes)];
        // Counted in steps, so that a pause of this process costs the peer one step at most.
        let mut stalled = Duration::ZERO;
        while !rest.is_empty() {
            match tokio::time::timeout(STALL_STEP, self.socket.write(rest)).await {
                Ok(written) => (rest, stalled) = (&rest[written?..], Duration::ZERO),
                Err(_) if stalled < self.patience => stalled += STALL_STEP,
                Err(_) => return Err(io::ErrorKind::TimedOut.into()),
            }
        }
        Ok(())
    }
}
