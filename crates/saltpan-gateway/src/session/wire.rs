//! Frames and descriptors on a program's socket.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use saltpan_proto::local::{MAX_FRAME_BYTES, ToProgram};
use saltpan_proto::{Error, codec};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::UnixStream;

/// A message as it goes on the socket.
pub(super) fn frame(message: &ToProgram) -> Vec<u8> {
    let encoded = codec::encode(message);
    if let ToProgram::Reply { id, .. } = *message
        && encoded.len() > MAX_FRAME_BYTES
    {
        let advice = "the answer is over 16 MiB; ask for less at a time";
        return frame(&ToProgram::Reply { id, reply: Err(Error::BadValue(advice.into())) });
    }
    [&(encoded.len() as u32).to_le_bytes()[..], &encoded].concat()
}

/// Sends one message, with up to two descriptors on its first byte.
pub(super) async fn send(
    socket: &mut UnixStream,
    message: &ToProgram,
    descriptors: &[BorrowedFd<'_>],
) -> io::Result<()> {
    let frame = frame(message);
    let send_start = || {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(descriptors));
        let parts = [IoSlice::new(&frame)];
        Ok(rustix::net::sendmsg(&*socket, &parts, &mut control, SendFlags::NOSIGNAL)?)
    };
    let sent = socket.async_io(Interest::WRITABLE, send_start).await?;
    socket.write_all(&frame[sent..]).await
}
