//! Reads through io_uring. They take no thread, and those that come together share a system call.
//!
//! The ring is only a short cut. Whatever it does not deliver whole is read again by a thread, which
//! is also what happens where the kernel has no io_uring or forbids it.

use std::collections::HashMap;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use bytes::Bytes;
use io_uring::{IoUring, opcode, types};
use saltpan_runtime::Buffer;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{mpsc, oneshot};

use super::descriptor::Descriptor;

const READS_AT_ONCE: usize = 256;

struct Request {
    file: Arc<Descriptor>,
    offset: u64,
    len: usize,
    /// Dropped unless all the bytes came.
    reply: oneshot::Sender<Bytes>,
}

/// The way to the task that owns a ring.
pub(super) struct Ring(mpsc::Sender<Request>);

impl Ring {
    /// Starts that task on the current runtime.
    pub fn start() -> Self {
        let (requests, queue) = mpsc::channel(READS_AT_ONCE);
        tokio::spawn(async move {
            if let Err(error) = async { Driver::new()?.run(queue).await }.await {
                tracing::info!(%error, "cannot use io_uring; reading flash with threads");
            }
        });
        Self(requests)
    }

    /// All `len` bytes, or `None` for any reason.
    pub async fn read(&self, file: &Arc<Descriptor>, offset: u64, len: usize) -> Option<Bytes> {
        let (reply, bytes) = oneshot::channel();
        self.0.send(Request { file: file.clone(), offset, len, reply }).await.ok()?;
        bytes.await.ok()
    }
}

struct Driver {
    ring: AsyncFd<IoUring>,
    /// The kernel may write to each buffer until its read has completed.
    under_way: HashMap<u64, (Request, Buffer)>,
    next_id: u64,
}

impl Driver {
    fn new() -> io::Result<Self> {
        let ring = IoUring::new(READS_AT_ONCE as u32)?;
        // SAFETY: the ring owns its descriptor, and nothing replaces the ring.
        let ring = unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?;
        Ok(Self { ring, under_way: HashMap::new(), next_id: 0 })
    }

    async fn run(mut self, mut queue: mpsc::Receiver<Request>) -> io::Result<()> {
        let (mut batch, mut is_open) = (Vec::new(), true);
        while is_open || !self.under_way.is_empty() {
            let room = READS_AT_ONCE - self.under_way.len();
            tokio::select! {
                biased;
                ready = self.ring.readable() => ready?.clear_ready(),
                count = queue.recv_many(&mut batch, room), if is_open && room > 0 => {
                    is_open = count > 0;
                }
            }
            batch.drain(..).try_for_each(|request| self.push(request))?;
            self.submit()?;
            self.reap();
        }
        Ok(())
    }

    fn push(&mut self, request: Request) -> io::Result<()> {
        let mut buffer = Buffer::new(request.len.next_multiple_of(super::PAGE_BYTES));
        let fd = types::Fd(request.file.fd.as_raw_fd());
        let read = opcode::Read::new(fd, buffer.as_mut_ptr(), buffer.len() as u32);
        self.next_id += 1;
        let entry = read.offset(request.offset).build().user_data(self.next_id);
        self.under_way.insert(self.next_id, (request, buffer));
        // SAFETY: the buffer's memory does not move, and `under_way` keeps it and the descriptor
        // until the read has completed. If the driver is dropped first, the buffer is leaked.
        unsafe { self.ring.get_mut().submission().push(&entry) }.map_err(io::Error::other)
    }

    fn submit(&mut self) -> io::Result<()> {
        while !self.ring.get_mut().submission().is_empty() {
            match self.ring.get_ref().submit() {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                submitted => drop(submitted?),
            }
        }
        Ok(())
    }

    fn reap(&mut self) {
        for completion in self.ring.get_mut().completion() {
            let Some((request, mut buffer)) = self.under_way.remove(&completion.user_data()) else {
                continue;
            };
            if usize::try_from(completion.result()) == Ok(buffer.len()) {
                request.file.device.read_bytes.add(buffer.len() as u64);
                buffer.truncate(request.len);
                let _ = request.reply.send(buffer.freeze());
            }
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.under_way.drain().for_each(|(_, (_, buffer))| std::mem::forget(buffer));
    }
}
