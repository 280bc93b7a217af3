//! The ratio and speed of the codec on a file of raw float32.
//!
//! Usage: codec_speed FILE ROW_BYTES

use std::time::Instant;

use saltpan_codec::{Decoder, Encoder, FRAME_BYTES, Grain, Learnt};

const MAX_BYTES: usize = 256 << 20;
const ROUNDS: usize = 8;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, file, row_bytes] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: codec_speed FILE ROW_BYTES".into());
    };
    let (plain, row_bytes) = (std::fs::read(file)?, row_bytes.parse()?);
    let plain = &plain[..MAX_BYTES.min(plain.len() / FRAME_BYTES * FRAME_BYTES)];
    let (mut encoded, mut back) = (Vec::new(), vec![0; plain.len()]);
    let (mut encode_s, mut decode_s) = (f64::MAX, f64::MAX);
    for _ in 0..ROUNDS {
        let (started, mut encoder) =
            (Instant::now(), Encoder::new(Grain { item_bytes: 4, row_bytes }, Learnt::default()));
        encoded.clear();
        for frame in plain.chunks(FRAME_BYTES) {
            let frame = encoder.encode(frame).ok_or("it does not shrink")?;
            encoded.extend_from_slice(frame);
        }
        encode_s = encode_s.min(started.elapsed().as_secs_f64());

        let (started, mut decoder, mut rest) = (Instant::now(), Decoder::default(), &encoded[..]);
        for frame in back.chunks_mut(FRAME_BYTES) {
            decoder.decode(&mut rest, frame).ok_or("it does not decode")?;
        }
        decode_s = decode_s.min(started.elapsed().as_secs_f64());
        assert!(back == plain, "it decodes to other bytes");
    }
    let (ratio, gb) = (plain.len() as f64 / encoded.len() as f64, plain.len() as f64 / 1e9);
    println!("{ratio:.2}x, {:.1} and {:.1} GB/s", gb / encode_s, gb / decode_s);
    Ok(())
}
