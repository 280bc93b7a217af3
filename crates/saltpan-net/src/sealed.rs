//! Frames as Noise records.
//!
//! The header is one record, and the head and the body are each cut into records of a fixed size.
//! No length travels in the clear, so nothing is parsed before it is authenticated. Staging memory
//! is held only while a frame is under way: an idle connection costs a few KiB.

use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use saltpan_runtime::{Buffer, Destination, Lane, Message};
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
/// A reader of a long frame sleeps until this much of it has come.
const WAKE_FOR_BYTES: usize = 512 << 10;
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
    pub fn split(self, lane: Lane, timeout: Duration) -> (Reader, Writer) {
        let (read, write) = self.stream.into_split();
        let is_bulk = matches!(lane, Lane::Read | Lane::Write);
        let socket = BufReader::with_capacity(READ_AHEAD_BYTES, read);
        (
            Reader { socket, cipher: self.receiving, is_bulk, wake_for_bytes: 1 },
            Writer { socket: write, cipher: self.sending, timeout, staging: None, staged_bytes: 0 },
        )
    }
}

pub struct Reader {
    socket: BufReader<OwnedReadHalf>,
    cipher: Cipher,
    /// If not, the progress of a long frame may be the only sign of life, and is noticed at once.
    is_bulk: bool,
    wake_for_bytes: usize,
}

impl Reader {
    /// The next frame. Calls `progress` whenever a part of a long one arrives.
    pub async fn read(&mut self, progress: impl FnMut()) -> io::Result<Frame> {
        let header = self.read_header().await?;
        self.read_rest(header, None, progress).await
    }

    pub async fn read_header(&mut self) -> io::Result<Header> {
        let (mut record, mut plain) = ([0; HEADER_BYTES + TAG_BYTES], [0; HEADER_BYTES]);
        self.socket.read_exact(&mut record).await?;
        self.cipher.open(&record, &mut plain)?;
        Header::decode(&plain)
    }

    /// The frame that a header has begun. A body that goes `into` a destination is left out of it.
    pub async fn read_rest(
        &mut self,
        header: Header,
        into: Option<&dyn Destination>,
        mut progress: impl FnMut(),
    ) -> io::Result<Frame> {
        let head = self.read_part(header.head_bytes, &mut progress).await?;
        let body = match into.filter(|it| it.len() == header.body_bytes) {
            Some(into) => self.read_into(into, &mut progress).await.map(|()| Bytes::new())?,
            None => self.read_part(header.body_bytes, &mut progress).await?,
        };
        Ok(Frame { kind: header.kind, id: header.id, message: Message { head, body } })
    }

    async fn read_part(&mut self, len: usize, progress: &mut impl FnMut()) -> io::Result<Bytes> {
        if len == 0 {
            return Ok(Bytes::new());
        }
        if len < READ_AHEAD_BYTES {
            let (mut record, mut part) = (vec![0; len + TAG_BYTES], vec![0; len]);
            self.socket.read_exact(&mut record).await?;
            self.cipher.open(&record, &mut part)?;
            return Ok(part.into());
        }
        let mut part = Buffer::new(len);
        let open = |cipher: &mut Cipher, record: &[u8], at: Range<usize>| {
            cipher.open(record, &mut part[at])
        };
        self.read_records(len, progress, open).await?;
        Ok(part.freeze())
    }

    async fn read_into(
        &mut self,
        into: &dyn Destination,
        progress: &mut impl FnMut(),
    ) -> io::Result<()> {
        let open = |cipher: &mut Cipher, record: &[u8], at: Range<usize>| {
            let mut opened = None;
            into.fill(at.clone(), &mut |out| opened = Some(cipher.open(record, out)));
            // It was withdrawn, but the cipher must keep in step.
            opened.unwrap_or_else(|| cipher.open(record, &mut Buffer::new(at.len())))
        };
        self.read_records(into.len(), progress, open).await
    }

    /// Gives `open` each record of a part of `len` bytes, with its place in that.
    async fn read_records(
        &mut self,
        len: usize,
        progress: &mut impl FnMut(),
        mut open: impl FnMut(&mut Cipher, &[u8], Range<usize>) -> io::Result<usize>,
    ) -> io::Result<()> {
        let (mut staging, mut filled) = (Buffer::new(sealed_len(len).min(STAGING_BYTES)), 0);
        while filled < len {
            let due_bytes = sealed_len(len - filled);
            let batch = &mut staging[..due_bytes.min(STAGING_BYTES)];
            let mut received = 0;
            while received < batch.len() {
                match self.receive(&mut batch[received..], due_bytes - received).await? {
                    0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                    count => received += count,
                }
            }
            for record in batch.chunks(RECORD_BYTES + TAG_BYTES) {
                filled += open(&mut self.cipher, record, filled..len.min(filled + RECORD_BYTES))?;
            }
            progress();
        }
        self.expect(0)
    }

    /// Reads some of the `due_bytes` that are sure to come. The kernel hears of those only before a wait.
    async fn receive(&mut self, out: &mut [u8], due_bytes: usize) -> io::Result<usize> {
        if let Some(read) = self.socket.read(out).now_or_never() {
            return read;
        }
        self.expect(due_bytes)?;
        self.socket.read(out).await
    }

    /// Tells the kernel not to wake this task for a small part of the bytes that are sure to come.
    /// Waking a thread for each packet costs as much as decrypting it.
    fn expect(&mut self, due_bytes: usize) -> io::Result<()> {
        let unread_bytes = due_bytes.saturating_sub(self.socket.buffer().len());
        let is_long = self.is_bulk && unread_bytes > RECORD_BYTES;
        let bytes = if is_long { unread_bytes.min(WAKE_FOR_BYTES) } else { 1 };
        if bytes == std::mem::replace(&mut self.wake_for_bytes, bytes) {
            return Ok(());
        }
        let (socket, value) = (self.socket.get_ref().as_ref().as_raw_fd(), bytes as libc::c_int);
        let (place, len) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
        // SAFETY: the socket is open, and `place` points to an integer of `len` bytes.
        match unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, place, len) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

fn sealed_len(plain_bytes: usize) -> usize {
    plain_bytes + plain_bytes.div_ceil(RECORD_BYTES) * TAG_BYTES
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
