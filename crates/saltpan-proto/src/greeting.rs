//! How a program and a node of any two releases find out that they differ. These bytes never change.

use serde::{Deserialize, Serialize};

use crate::local::{PROTOCOL, ToProgram};
use crate::release::Release;
use crate::{Reason, codec};

/// A node's answer to the greeting of a program that speaks another protocol. It keeps the bytes that a
/// reply with a `BadValue` had up to release 0.3, so that programs of every release can show it.
#[derive(Debug, Serialize, Deserialize)]
pub struct WrongProtocol {
    start: [u8; 4],
    message: String,
}

impl WrongProtocol {
    /// A reply, to call 0, that is an error, of the eleventh kind.
    const START: [u8; 4] = [0, 0, 1, 10];

    /// For a program that speaks this one.
    pub fn new(protocol: u32) -> Self {
        let message = format!(
            "the program speaks protocol {protocol} and its node {PROTOCOL}; install saltpan {}, \
             which the node runs",
            Release::own().name
        );
        Self { start: Self::START, message }
    }

    /// The reply that a frame stands for, if it is one of these.
    pub fn reply_in(frame: &[u8]) -> Option<ToProgram> {
        let it = codec::decode::<Self>(frame).ok().filter(|it| it.start == Self::START)?;
        Some(ToProgram::Reply { id: 0, reply: Err(Reason::OtherRelease.error(it.message)) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::local::{Call, Reply, ToNode};
    use crate::{NodeId, PoolId};

    #[test]
    fn the_bytes_of_a_greeting_and_its_answers_do_not_change() {
        let hello = ToNode::Call { id: 0, call: Call::Hello { protocol: 10 } };
        assert_eq!(codec::encode(&hello)[..], [0, 0, 0, 10]);
        let answer = |reply| codec::encode(&ToProgram::Reply { id: 0, reply });
        let refusal = WrongProtocol { message: "no".into(), ..WrongProtocol::new(9) };
        assert_eq!(codec::encode(&refusal)[..], [0, 0, 1, 10, 2, b'n', b'o']);
        let (pool, node, release) = (PoolId(1), NodeId(2), "x".into());
        let welcome = Reply::Welcome { pool, node, memory_bytes: 3, allowance: 4, release };
        assert_eq!(answer(Ok(welcome))[..], [0, 0, 0, 0, 1, 2, 3, 4, 1, b'x']);
    }
}
