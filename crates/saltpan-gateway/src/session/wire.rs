//! Frames and descriptors on a program's socket.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::net::{
    RecvAncillaryBuffer, RecvFlags, ReturnFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};
use saltpan_proto::local::{MAX_FRAME_BYTES, ToProgram};
use saltpan_proto::{Error, codec};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::UnixStream;

const MOST_READ_BYTES: usize = 64 << 10;
/// The kernel keeps a write of up to this length beside its header, and a longer one in pages.
const MOST_WRITE_BYTES: usize = 3 << 10;

/// Reads a program's bytes, and stops with `InvalidData` before any that carry descriptors.
///
/// A plain read would close those on this thread, which their sender can make slow, and receiving them
/// would fill the node's table. So this peeks first, and leaves them in the socket for `ending`.
pub(super) struct Reader<'a>(pub &'a UnixStream);

impl Reader<'_> {
    pub fn read_now(&self, bytes: &mut [u8]) -> io::Result<usize> {
        let (parts, no_room) = (&mut [IoSliceMut::new(bytes)], &mut RecvAncillaryBuffer::default());
        let peeked = rustix::net::recvmsg(self.0, parts, no_room, RecvFlags::PEEK)?;
        if peeked.flags.contains(ReturnFlags::CTRUNC) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "it sent a descriptor"));
        }
        Ok(rustix::io::read(self.0, &mut bytes[..peeked.bytes])?)
    }
}

impl AsyncRead for Reader<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let bytes = buffer.initialize_unfilled_to(buffer.remaining().min(MOST_READ_BYTES));
        let mut read = Err(io::ErrorKind::WouldBlock.into());
        while read.as_ref().is_err_and(|it: &io::Error| it.kind() == io::ErrorKind::WouldBlock) {
            ready!(self.0.poll_read_ready(context))?;
            let _ = self.0.try_io(Interest::READABLE, || {
                read = self.read_now(bytes);
                // A short read has emptied the socket. Saying so saves the call that would find out.
                match &read {
                    Ok(len) if *len < bytes.len() => Err(io::ErrorKind::WouldBlock.into()),
                    Ok(_) => Ok(()),
                    Err(error) => Err(error.kind().into()),
                }
            });
        }
        Poll::Ready(read.map(|len| buffer.advance(len)))
    }
}

/// A message as it goes on the socket.
pub(super) fn frame(message: &ToProgram) -> Vec<u8> {
    let encoded = codec::encode(message);
    if let ToProgram::Reply { id, .. } = *message
        && encoded.len() > MAX_FRAME_BYTES
    {
        let advice = "the answer is over 16 MiB; ask for less at a time";
        return frame(&ToProgram::Reply { id, reply: Err(Error::bad_value(advice)) });
    }
    with_length(&encoded)
}

pub(super) fn with_length(encoded: &[u8]) -> Vec<u8> {
    [&(encoded.len() as u32).to_le_bytes(), encoded].concat()
}

/// Writes so that a `splice` from the socket has to copy, at its caller's cost. A program could
/// otherwise keep the node's pages, which would no longer count against its user.
pub(super) async fn write_all(
    socket: &mut (impl AsyncWrite + Unpin),
    bytes: &[u8],
) -> io::Result<()> {
    for piece in bytes.chunks(MOST_WRITE_BYTES) {
        socket.write_all(piece).await?;
    }
    Ok(())
}

/// Sends one message, with up to three descriptors on its first byte.
pub(super) async fn send(
    socket: &mut UnixStream,
    message: &ToProgram,
    descriptors: &[BorrowedFd<'_>],
) -> io::Result<()> {
    let frame = frame(message);
    let send_start = || {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(descriptors));
        let parts = [IoSlice::new(&frame[..frame.len().min(MOST_WRITE_BYTES)])];
        Ok(rustix::net::sendmsg(&*socket, &parts, &mut control, SendFlags::NOSIGNAL)?)
    };
    let sent = socket.async_io(Interest::WRITABLE, send_start).await?;
    write_all(socket, &frame[sent..]).await
}
