//! What travels on a connection: a header of fixed size, then a head and a body.

use std::io;

use bytes::{Buf, BufMut};
use saltpan_runtime::{Lane, Message, Service};

pub const HEADER_BYTES: usize = 18;

/// In the order of their codes on the wire.
pub const LANES: [Lane; 5] = [Lane::Control, Lane::Urgent, Lane::Read, Lane::Write, Lane::Program];
/// Likewise.
pub const SERVICES: [Service; 6] = [
    Service::Directory,
    Service::Engine,
    Service::Cache,
    Service::Team,
    Service::Unsaved,
    Service::Staging,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The dialler's first frame.
    Hello(Lane),
    /// Answered by a `Reply` or an `Unserved` of the same id.
    Request(Service),
    /// Not answered.
    Notice(Service),
    Reply,
    Unserved,
    Ping,
    Pong,
}

pub struct Frame {
    pub kind: Kind,
    pub id: u64,
    pub message: Message,
}

impl Frame {
    /// A frame that says nothing but its kind.
    pub fn bare(kind: Kind) -> Self {
        Self { kind, id: 0, message: Message::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    pub id: u64,
    pub head_bytes: usize,
    pub body_bytes: usize,
}

impl Header {
    pub fn of(Frame { kind, id, message }: &Frame) -> Self {
        Self {
            kind: *kind,
            id: *id,
            head_bytes: message.head.len(),
            body_bytes: message.body.len(),
        }
    }

    pub fn encode(self) -> [u8; HEADER_BYTES] {
        let mut encoded = [0; HEADER_BYTES];
        let mut out = &mut encoded[..];
        out.put_slice(&match self.kind {
            Kind::Hello(lane) => [0, lane as u8],
            Kind::Request(service) => [1, service as u8],
            Kind::Notice(service) => [2, service as u8],
            Kind::Reply => [3, 0],
            Kind::Unserved => [4, 0],
            Kind::Ping => [5, 0],
            Kind::Pong => [6, 0],
        });
        out.put_u64_le(self.id);
        out.put_u32_le(self.head_bytes as u32);
        out.put_u32_le(self.body_bytes as u32);
        encoded
    }

    pub fn decode(mut encoded: &[u8]) -> io::Result<Self> {
        let (code, detail) = (encoded.try_get_u8()?, usize::from(encoded.try_get_u8()?));
        let kind = match (code, detail) {
            (0, lane) => LANES.get(lane).copied().map(Kind::Hello),
            (1, service) => SERVICES.get(service).copied().map(Kind::Request),
            (2, service) => SERVICES.get(service).copied().map(Kind::Notice),
            (3, 0) => Some(Kind::Reply),
            (4, 0) => Some(Kind::Unserved),
            (5, 0) => Some(Kind::Ping),
            (6, 0) => Some(Kind::Pong),
            _ => None,
        };
        let header = Self {
            kind: kind.ok_or_else(|| violation("a frame of unknown kind"))?,
            id: encoded.try_get_u64_le()?,
            head_bytes: encoded.try_get_u32_le()? as usize,
            body_bytes: encoded.try_get_u32_le()? as usize,
        };
        if header.head_bytes.max(header.body_bytes) > Message::MAX_PART_BYTES {
            return Err(violation("an oversized frame"));
        }
        Ok(header)
    }
}

/// The peer broke the protocol, which ends the connection.
pub fn violation(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn any_header_is_turned_down_or_bounded_and_canonical(
            code in 0u8..9, detail in 0u8..6, id: u64, head in 0u32..1 << 27, body in 0u32..1 << 27,
        ) {
            let encoded =
                [&[code, detail][..], &id.to_le_bytes(), &head.to_le_bytes(), &body.to_le_bytes()].concat();
            if let Ok(header) = Header::decode(&encoded) {
                assert!(head.max(body) as usize <= Message::MAX_PART_BYTES);
                assert_eq!(header.encode()[..], encoded);
            }
        }
    }
}
