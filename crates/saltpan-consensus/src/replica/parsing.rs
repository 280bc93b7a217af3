//! Parses Raft's protobuf without the recursion of RUSTSEC-2024-0437.
//!
//! `protobuf` 2 skips a group by recursion, with no limit, so nested groups overflow the stack. Raft's
//! types have no groups, so bytes that have one are turned down before the parser sees them.

use std::io::BufRead;

use protobuf::wire_format::WireType;
use protobuf::{CodedInputStream, Message as _, ProtobufResult};
use raft::prelude::{ConfChangeV2, Message};

/// The numbers of a type's fields that are messages themselves, as in Raft's `eraftpb.proto`.
struct Nested(&'static [(u32, Nested)]);

const FLAT: Nested = Nested(&[]);
/// Its entries; and its snapshot, with that one's metadata and voter set.
const MESSAGE: Nested = Nested(&[(7, FLAT), (9, Nested(&[(2, Nested(&[(1, FLAT)]))]))]);
const CONF_CHANGE: Nested = Nested(&[(2, FLAT)]);

/// It copies, so that an entry does not keep a whole network buffer alive.
pub(super) fn message(bytes: &[u8]) -> ProtobufResult<Message> {
    check_no_groups(&mut CodedInputStream::from_bytes(bytes), &MESSAGE)?;
    Message::parse_from_bytes(bytes)
}

pub(super) fn conf_change(bytes: &[u8]) -> ProtobufResult<ConfChangeV2> {
    check_no_groups(&mut CodedInputStream::from_bytes(bytes), &CONF_CHANGE)?;
    ConfChangeV2::parse_from_bytes(bytes)
}

fn check_no_groups(input: &mut CodedInputStream, nested: &Nested) -> ProtobufResult<()> {
    while !input.eof()? {
        let (number, wire_type) = input.read_tag_unpack()?;
        match (wire_type, nested.0.iter().find(|field| field.0 == number)) {
            (WireType::WireTypeStartGroup, _) => {
                return Err(protobuf::rt::unexpected_wire_type(wire_type));
            }
            (WireType::WireTypeLengthDelimited, Some((_, inner))) => {
                let len = input.read_raw_varint64()?;
                let outer_limit = input.push_limit(len)?;
                check_no_groups(input, inner)?;
                input.pop_limit(outer_limit);
            }
            (WireType::WireTypeLengthDelimited, None) => {
                // `skip_field` would copy them.
                let len = input.read_raw_varint32()? as usize;
                let left = input.fill_buf()?.len();
                input.consume(len.min(left));
            }
            _ => input.skip_field(wire_type)?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use protobuf::CodedOutputStream;
    use raft::prelude::Entry;

    use super::*;

    /// The tag that starts a group with the unknown number 17.
    const GROUP: [u8; 2] = [0x8b, 0x01];

    fn groups_within(path: &[u32]) -> Vec<u8> {
        path.iter().rev().fold(GROUP.repeat(1 << 20), |inner, &number| {
            let mut outer = Vec::new();
            let mut output = CodedOutputStream::vec(&mut outer);
            output.write_bytes(number, &inner).and_then(|()| output.flush()).unwrap();
            drop(output);
            outer
        })
    }

    #[test]
    fn nested_groups_are_refused_at_every_depth() {
        for path in [&[][..], &[7], &[9], &[9, 2], &[9, 2, 1]] {
            assert!(message(&groups_within(path)).is_err());
        }
        for path in [&[][..], &[2]] {
            assert!(conf_change(&groups_within(path)).is_err());
        }
    }

    #[test]
    fn data_may_look_like_groups() {
        let mut sent = Message::default();
        sent.entries.push(Entry { data: groups_within(&[]).into(), ..Entry::default() });
        sent.mut_snapshot().data = groups_within(&[]).into();
        sent.mut_snapshot().mut_metadata().mut_conf_state().voters = vec![0x8b, 3];
        assert!(message(&sent.write_to_bytes().unwrap()).unwrap() == sent);
    }
}
