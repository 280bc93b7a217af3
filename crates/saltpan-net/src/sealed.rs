//! Frames as Noise records.
//!
//! The header is one record, and the head and the body are each cut into records of a fixed size.
//! No length travels in the clear, so nothing is parsed before it is authenticated. Staging memory
//! is held only while a frame is under way: an idle connection costs a few KiB.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use saltpan_runtime::{Buffer, Message};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::cipher::{Cipher, TAG_BYTES};
use crate::frame::{Frame, HEADER_BYTES, Header};

/// The most whole pages that fit in a Noise message.
const RECORD_BYTES: usize = 60 << 10;
/// Records move to and from the kernel this many at a time, which stays in the processor's cache.
const BATCH_RECORDS: usize = 2;
const STAGING_BYTES: usize = BATCH_RECORDS * (RECORD_BYTES + TAG_BYTES);
/// Lets one system call read a few small frames.
const READ_AHEAD_BYTES: usize = 2 << 10;
const STALL_STEP: Duration = Duration::from_millis(250);

/// A connection whose other end holds the pool's key.
pub struct Session {
    pub stream: TcpStream,
    pub sending: Cipher,
    pub receiving: Cipher,
    /// The secret that it proved.
    pub secret: crate::key::Secret,
}

impl Session {
    /// A write fails once the peer has taken nothing for `timeout`.
    pub fn split(self, timeout: Duration) -> (Reader, Writer) {
        let (read, write) = self.stream.into_split();
        let socket = BufReader::with_capacity(READ_AHEAD_BYTES, read);
        (
            Reader { socket, cipher: self.receiving },
            Writer { socket: write, cipher: self.sending, timeout, staging: None, staged_bytes: 0 },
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
        let mut plain = record;
        self.cipher.open(&record, &mut plain)?;
        let header = Header::decode(&plain)?;
        let head = self.read_part(header.head_bytes, &mut progress).await?;
        let body = self.read_part(header.body_bytes, &mut progress).await?;
        Ok(Frame { kind: header.kind, id: header.id, message: Message { head, body } })
    }

    async fn read_part(&mut self, len: usize, progress: &mut impl FnMut()) -> io::Result<Bytes> {
        if len == 0 {
            return Ok(Bytes::new());
        }
        if len < READ_AHEAD_BYTES {
            let (mut record, mut part) = (vec![0; len + TAG_BYTES], vec![0; len + TAG_BYTES]);
            self.socket.read_exact(&mut record).await?;
            self.cipher.open(&record, &mut part)?;
            part.truncate(len);
            return Ok(part.into());
        }
        let mut staging = Buffer::new(STAGING_BYTES);
        let mut part = Buffer::new(len);
        let mut filled = 0;
        while filled < len {
            let plain_bytes = (len - filled).min(BATCH_RECORDS * RECORD_BYTES);
            let batch =
                &mut staging[..plain_bytes + plain_bytes.div_ceil(RECORD_BYTES) * TAG_BYTES];
            self.socket.read_exact(batch).await?;
            for record in batch.chunks(RECORD_BYTES + TAG_BYTES) {
                filled += self.cipher.open(record, &mut part[filled..])?;
            }
            progress();
        }
        Ok(part.freeze())
    }
}

pub struct Writer {
    socket: OwnedWriteHalf,
    cipher: Cipher,
    timeout: Duration,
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
                Err(_) if stalled < self.timeout => stalled += STALL_STEP,
                Err(_) => return Err(io::ErrorKind::TimedOut.into()),
            }
        }
        Ok(())
    }
}
