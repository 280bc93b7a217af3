//! One direction's encryption: a Noise cipher state for AES-256-GCM, which changes its key as it goes.
//!
//! An attacker's advantage against AES-GCM grows with the square of the blocks under one key, and a
//! busy connection carries terabytes an hour. Both ends count the same records, so both apply
//! Noise's `REKEY` before the same one, and no message is needed.

use std::io;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use crate::frame::violation;

pub const TAG_BYTES: usize = 16;
const KEY_BYTES: usize = 32;
const BLOCK_BYTES: usize = 16;
/// 4 GiB, which keeps that advantage below 2^-70 for each key.
const BLOCKS_PER_KEY: u64 = 1 << 28;
/// Noise keeps this nonce for making the next key.
const REKEY_NONCE: u64 = u64::MAX;

/// It cannot be cloned, since a clone would use its nonces again.
pub struct Cipher {
    key: LessSafeKey,
    /// The next record's number. It goes on counting when the key changes.
    nonce: u64,
    /// How many the present key has processed.
    blocks: u64,
}

impl Cipher {
    pub fn new(key: &[u8; KEY_BYTES]) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, key).expect("the key has the right length");
        Self { key: LessSafeKey::new(key), nonce: 0, blocks: 0 }
    }

    /// Makes the next record at the start of `out`, and says how long it is.
    pub fn seal(&mut self, plain: &[u8], out: &mut [u8]) -> usize {
        let number = self.start_record(plain.len());
        self.encrypt(number, plain, out)
    }

    /// Opens the next record at the start of `out`, and says how many bytes it held.
    pub fn open(&mut self, record: &[u8], out: &mut [u8]) -> io::Result<usize> {
        let (sealed, tag) = record.split_last_chunk::<TAG_BYTES>().expect("a record has a tag");
        let (nonce, out) = (nonce(self.start_record(sealed.len())), &mut out[..sealed.len()]);
        (self.key.open_separate_gather(nonce, Aad::empty(), sealed, tag, out))
            .map_err(|_| violation("a record that was not sealed with this connection's key"))?;
        Ok(sealed.len())
    }

    fn encrypt(&self, number: u64, plain: &[u8], out: &mut [u8]) -> usize {
        let (sealed, tag) = out[..plain.len() + TAG_BYTES].split_at_mut(plain.len());
        (self.key.seal_out_of_place_scatter(nonce(number), Aad::empty(), plain, sealed, &[], tag))
            .expect("a record is short enough");
        plain.len() + TAG_BYTES
    }

    /// Gives the record's number, once the key is fit for it.
    fn start_record(&mut self, plain_bytes: usize) -> u64 {
        if self.blocks >= BLOCKS_PER_KEY {
            let mut next = [0; KEY_BYTES + TAG_BYTES];
            self.encrypt(REKEY_NONCE, &[0; KEY_BYTES], &mut next);
            let next = Self::new(next.first_chunk().expect("it is longer than a key"));
            *self = Self { nonce: self.nonce, ..next };
        }
        self.blocks += (plain_bytes + TAG_BYTES).div_ceil(BLOCK_BYTES) as u64;
        self.nonce += 1;
        self.nonce - 1
    }
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[4..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A sender, and its peer as the Noise library implements it.
    fn ends() -> ([u8; KEY_BYTES], snow::TransportState) {
        let builder = || snow::Builder::new("Noise_NN_25519_AESGCM_SHA256".parse().unwrap());
        let (mut ours, mut theirs) =
            (builder().build_initiator().unwrap(), builder().build_responder().unwrap());
        let mut wire = [0; 64];
        let len = ours.write_message(&[], &mut wire).unwrap();
        theirs.read_message(&wire[..len], &mut []).unwrap();
        let len = theirs.write_message(&[], &mut wire).unwrap();
        ours.read_message(&wire[..len], &mut []).unwrap();
        (ours.dangerously_get_raw_split().0, theirs.into_transport_mode().unwrap())
    }

    #[test]
    fn both_ends_change_keys_at_the_limit_as_noise_prescribes() {
        let (key, mut noise) = ends();
        let (mut sender, mut receiver) = (Cipher::new(&key), Cipher::new(&key));
        let (plain, mut record, mut opened) = ([7; 100], [0; 100 + TAG_BYTES], [0; 200]);
        for keys_changed in 0..3 {
            for nth in 0..4 {
                sender.seal(&plain, &mut record);
                if nth == 0 && keys_changed > 0 {
                    assert!(noise.read_message(&record, &mut opened).is_err(), "the key is old");
                    noise.rekey_incoming();
                }
                assert_eq!(noise.read_message(&record, &mut opened).unwrap(), plain.len());
                opened.fill(0);
                let len = receiver.open(&record, &mut opened).unwrap();
                assert_eq!(opened[..len], plain);
                if nth == 0 {
                    // A record takes eight blocks, so three more reach the limit.
                    sender.blocks += BLOCKS_PER_KEY - 4 * 8;
                    receiver.blocks += BLOCKS_PER_KEY - 4 * 8;
                }
            }
        }
    }

    #[test]
    fn a_record_that_is_changed_or_repeated_is_turned_down_and_shows_nothing() {
        let (mut record, mut opened) = ([0; 100 + TAG_BYTES], [0; 100]);
        Cipher::new(&[1; KEY_BYTES]).seal(&[7; 100], &mut record);
        for at in 0..record.len() {
            let mut changed = record;
            changed[at] ^= 1;
            assert!(Cipher::new(&[1; KEY_BYTES]).open(&changed, &mut opened).is_err());
            assert_eq!(opened, [0; 100]);
        }
        let mut receiver = Cipher::new(&[1; KEY_BYTES]);
        assert!(receiver.open(&record, &mut opened).is_ok());
        assert!(receiver.open(&record, &mut opened).is_err());
    }
}
