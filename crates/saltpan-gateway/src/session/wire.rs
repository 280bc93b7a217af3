//! Frames and descriptors on a program's socket.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use saltpan_proto::local::{MAX_FRAME_BYTES, ToNode, ToProgram};
use saltpan_proto::{Error, codec};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::UnixStream;

/// The next message, and the length of its frame. Garbage is `InvalidData`.
pub(super) async fn read(
    socket: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> io::Result<(ToNode, usize)> {
    let invalid = |problem: String| io::Error::new(io::ErrorKind::InvalidData, problem);
    let len = socket.read_u32_le().await? as usize;
    if len > max_bytes {
        return Err(invalid(format!("a frame of {len} bytes is too long")));
    }
    // Grows as bytes arrive, so that a length alone reserves nothing.
    let mut frame = Vec::with_capacity(len.min(4096));
    if socket.take(len as u64).read_to_end(&mut frame).await? < len {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok((codec::decode(&frame).map_err(|error| invalid(error.to_string()))?, len))
}

/// Adds a message's frame to `out`.
pub(super) fn append(out: &mut Vec<u8>, message: &ToProgram) {
    let encoded = codec::encode(message);
    if let ToProgram::Reply { id, .. } = *message
        && encoded.len() > MAX_FRAME_BYTES
    {
        let advice = "the answer is over 16 MiB; ask for less, such as a longer prefix";
        return append(out, &ToProgram::Reply { id, reply: Err(Error::BadValue(advice.into())) });
    }
    out.extend((encoded.len() as u32).to_le_bytes());
    out.extend(encoded);
}

/// Sends one message, with up to two descriptors on its first byte.
pub(super) async fn send(
    socket: &mut UnixStream,
    message: &ToProgram,
    descriptors: &[BorrowedFd<'_>],
) -> io::Result<()> {
    let mut frame = Vec::new();
    append(&mut frame, message);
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
