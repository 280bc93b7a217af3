//! Reads a program's messages, and takes no memory for one before its user's share allows it.

use std::io;
use std::sync::Arc;

use saltpan_proto::local::{Call, MAX_FRAME_BYTES, ToNode};
use saltpan_proto::{Error, codec};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::admission::{Charge, Term, UserShare};

/// A frame up to this long is covered by its connection's charge.
const SMALL_FRAME_BYTES: usize = 512;
/// So is one of up to this length that is no call: it is dealt with at once.
const UNPIN_BYTES: usize = 16 << 10;
/// A longer frame keeps to its user's [`RateLimiter`](crate::rate_limit::RateLimiter).
const UNPACED_BYTES: usize = 32 << 10;
/// Decoding this much of a message's weight takes about as long as a byte of its frame does.
const WEIGHT_PER_PACED_BYTE: u64 = 8;
/// How much work a connection does before it gives way, in small messages.
const WORK_PER_TURN: u64 = 64;

pub(super) enum Incoming {
    /// With about how much memory it takes. For a large message, that has been charged.
    Message { message: ToNode, bytes: u64, charge: Charge },
    /// A call that there was no room to look at.
    Unread { id: u64, error: Error },
    /// Likewise a list of slots to unpin, far longer than a program's ever is.
    Dropped,
}

pub(super) struct Receiver<R> {
    socket: R,
    share: Arc<UserShare>,
    work: u64,
}

impl<R: AsyncRead + Unpin> Receiver<R> {
    pub fn new(socket: R, share: Arc<UserShare>) -> Self {
        Self { socket, share, work: 0 }
    }

    /// Garbage is `InvalidData`.
    pub async fn next(&mut self) -> io::Result<Incoming> {
        if self.work >= WORK_PER_TURN {
            self.work = 0;
            self.share.in_turn(|| ()).await;
        }
        let len = self.socket.read_u32_le().await? as usize;
        if len > MAX_FRAME_BYTES {
            return Err(invalid(format!("a frame of {len} bytes is too long")));
        }
        self.work += 1 + len as u64 / 256;
        let mut frame = vec![0; len.min(SMALL_FRAME_BYTES)];
        self.socket.read_exact(&mut frame).await?;
        if len > SMALL_FRAME_BYTES {
            return self.finish_large(frame, len).await;
        }
        let (message, bytes) = codec::decode_weighed(&frame, u64::MAX).map_err(invalid)?;
        let message = message.ok_or_else(|| invalid("a small frame is too heavy"))?;
        if matches!(message, ToNode::Want { .. } | ToNode::Call { call: Call::Inherit { .. }, .. })
        {
            // The node shares out all the allowances again, or copies a transaction's stores.
            self.work += WORK_PER_TURN;
        }
        Ok(Incoming::Message { message, bytes, charge: self.share.open() })
    }

    async fn finish_large(&mut self, mut frame: Vec<u8>, len: usize) -> io::Result<Incoming> {
        let call = ToNode::call_id(&frame);
        let unread =
            |error| Ok(call.map_or(Incoming::Dropped, |id| Incoming::Unread { id, error }));
        let (is_paced, rest_bytes) = (len > UNPACED_BYTES, (len - SMALL_FRAME_BYTES) as u64);
        if is_paced {
            self.share.rate_limit.admit(len as u64, || self.share.threads.is_shared()).await;
        }
        // A program can take for ever to send the rest.
        let mut charge = self.share.open();
        // A user whose share is full must still be able to unpin slots.
        let is_covered = call.is_none() && len <= UNPIN_BYTES;
        if !is_covered && let Err(error) = charge.wait_to_resize(len as u64, Term::Long).await {
            self.read_rest(rest_bytes, None).await?;
            return unread(error);
        }
        frame.reserve_exact(len - SMALL_FRAME_BYTES);
        self.read_rest(rest_bytes, Some(&mut frame)).await?;
        loop {
            let most_bytes = self.share.most_message_bytes();
            let decoded = self.share.in_turn(|| codec::decode_weighed(&frame, most_bytes)).await;
            let (message, bytes) = decoded.map_err(invalid)?;
            if is_paced && self.share.threads.is_shared() {
                self.share.rate_limit.spend(bytes / WEIGHT_PER_PACED_BYTE);
            }
            let Some(message) = message else {
                let advice = "the call is too large for this node; split it into several";
                return unread(saltpan_proto::Reason::TooLarge.error(advice));
            };
            if is_covered || charge.try_resize(bytes, Some(Term::Short)) {
                return Ok(Incoming::Message { message, bytes, charge });
            }
            // It waits as a frame, which is charged for.
            drop(message);
            if let Err(error) = charge.wait_to_resize(bytes, Term::Short).await {
                return unread(error);
            }
        }
    }

    /// Appends the rest of a frame to its start, or skips it.
    async fn read_rest(&mut self, bytes: u64, frame: Option<&mut Vec<u8>>) -> io::Result<()> {
        let mut rest = (&mut self.socket).take(bytes);
        let read = match frame {
            Some(frame) => rest.read_to_end(frame).await.map(drop),
            None => tokio::io::copy(&mut rest, &mut tokio::io::sink()).await.map(drop),
        };
        if rest.limit() == 0 {
            return read;
        }
        if bytes > UNPACED_BYTES as u64 {
            self.share.rate_limit.refund(rest.limit());
        }
        read.and(Err(io::ErrorKind::UnexpectedEof.into()))
    }
}

fn invalid(problem: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem.to_string())
}
