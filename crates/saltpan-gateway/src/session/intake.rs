//! Reads a program's messages, and takes no memory for one before its user's share allows it.

use std::io;
use std::sync::Arc;

use saltpan_proto::local::{Call, MAX_FRAME_BYTES, ToNode};
use saltpan_proto::{Error, codec};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::admission::{Charge, Share, Term};

/// A frame up to this long is covered by its connection's charge.
const SMALL_FRAME_BYTES: usize = 512;
/// So is one of up to this length that is no call: it is dealt with at once.
const GIVE_BACK_BYTES: usize = 16 << 10;
/// How much work a connection does before it gives way, in small messages.
const WORK_PER_TURN: u64 = 64;

pub(super) enum Incoming {
    /// With about how much memory it takes. For a large message, that has been charged.
    Message { message: ToNode, bytes: u64, charge: Charge },
    /// A call that there was no room to look at.
    Unread { id: u64, error: Error },
    /// Likewise a list of slots to give back, far longer than a program's ever is.
    Dropped,
}

pub(super) struct Intake<R> {
    socket: R,
    share: Arc<Share>,
    work: u64,
}

impl<R: AsyncRead + Unpin> Intake<R> {
    pub fn new(socket: R, share: Arc<Share>) -> Self {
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
        // A program can take for ever to send the rest.
        let mut charge = self.share.open();
        // A user whose share is full must still be able to give slots back.
        let is_covered = call.is_none() && len <= GIVE_BACK_BYTES;
        if !is_covered && let Err(error) = charge.wait_to_resize(len as u64, Term::Long).await {
            let mut rest = (&mut self.socket).take((len - SMALL_FRAME_BYTES) as u64);
            tokio::io::copy(&mut rest, &mut tokio::io::sink()).await?;
            return unread(error);
        }
        frame.reserve_exact(len - SMALL_FRAME_BYTES);
        frame.resize(len, 0);
        self.socket.read_exact(&mut frame[SMALL_FRAME_BYTES..]).await?;
        loop {
            let most_bytes = self.share.most_message_bytes();
            let decoded = self.share.in_turn(|| codec::decode_weighed(&frame, most_bytes)).await;
            let (Some(message), bytes) = decoded.map_err(invalid)? else {
                let advice = "the call is too large for this node; split it into several";
                return unread(Error::BadValue(advice.into()));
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
}

fn invalid(problem: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem.to_string())
}
