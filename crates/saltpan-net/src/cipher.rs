//! Noise's transport messages, sealed and opened in place.
//!
//! `snow` does the handshake. Its own transport calls copy every record before they give it to
//! `ring`, so the keys are given to `ring` here instead. What goes on the wire is the same.

use std::io;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, Tag, UnboundKey};
use snow::HandshakeState;

use crate::frame::violation;

pub const TAG_BYTES: usize = 16;

/// One direction's key, and its place in the sequence of records. It cannot be cloned, so no nonce
/// is ever used twice.
pub struct Cipher {
    key: LessSafeKey,
    records: u64,
}

impl Cipher {
    /// One for sending and one for receiving.
    pub fn pair(mut noise: HandshakeState) -> (Self, Self) {
        assert!(noise.is_handshake_finished(), "the keys depend on the whole handshake");
        let (initiators, responders) = noise.dangerously_get_raw_split();
        let [initiators, responders] = [initiators, responders].map(|key| Self {
            key: LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).expect("it has 32 bytes")),
            records: 0,
        });
        if noise.is_initiator() { (initiators, responders) } else { (responders, initiators) }
    }

    /// Writes the record for `plain` to the start of `out`, and returns its length.
    pub fn seal(&mut self, plain: &[u8], out: &mut [u8]) -> usize {
        let (text, rest) = out.split_at_mut(plain.len());
        text.copy_from_slice(plain);
        let nonce = self.next_nonce();
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), text);
        rest[..TAG_BYTES].copy_from_slice(tag.expect("a record is short").as_ref());
        plain.len() + TAG_BYTES
    }

    /// Checks a record against its tag, and decrypts it where it lies.
    pub fn open(&mut self, text: &mut [u8], tag: [u8; TAG_BYTES]) -> io::Result<()> {
        let nonce = self.next_nonce();
        match self.key.open_in_place_separate_tag(nonce, Aad::empty(), Tag::from(tag), text, 0..) {
            Ok(_) => Ok(()),
            Err(_) => Err(violation("a record that was not sealed with this connection's key")),
        }
    }

    /// The same for a record that has its tag at its end.
    pub fn open_whole<'a>(&mut self, record: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let (text, tag) = record.split_last_chunk_mut().expect("a record has a tag");
        self.open(text, *tag)?;
        Ok(text)
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&self.records.to_be_bytes());
        self.records = self.records.checked_add(1).expect("no connection lasts that long");
        Nonce::assume_unique_for_key(nonce)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::handshake::builder;
    use crate::key::PoolKey;

    #[test]
    fn the_records_are_those_of_noise_in_both_directions() {
        for is_initiator in [true, false] {
            let key = PoolKey::generate();
            let mut ends = [builder(&key).build_initiator(), builder(&key).build_responder()]
                .map(Result::unwrap);
            let (mut record, mut plain) = ([0; 64], [0; 64]);
            for (from, to) in [(0, 1), (1, 0)] {
                let len = ends[from].write_message(&[], &mut record).unwrap();
                ends[to].read_message(&record[..len], &mut []).unwrap();
            }
            ends.rotate_left(is_initiator.into());
            let [theirs, ours] = ends;
            let mut theirs = theirs.into_transport_mode().unwrap();
            let (mut sending, mut receiving) = Cipher::pair(ours);
            for number in 0..300u16 {
                let text = number.to_le_bytes();
                let len = sending.seal(&text, &mut record);
                assert_eq!(theirs.read_message(&record[..len], &mut plain), Ok(2));
                assert_eq!(plain[..2], text);
                theirs.write_message(&text, &mut record).unwrap();
                assert_eq!(receiving.open_whole(&mut { record }[..len]).unwrap(), text);
            }
            assert!(receiving.open_whole(&mut record[..2 + TAG_BYTES]).is_err(), "a replay");
        }
    }
}
