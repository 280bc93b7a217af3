//! The ratio and speed of the codec on a file of raw float32, once an encoder has learnt what suits it.
//! Each frame counts with its quickest round, so a busy machine does little harm.
//!
//! Usage: codec_speed FILE ROW_BYTES

use std::time::Instant;

use saltpan_codec::{Decoder, Encoder, FRAME_BYTES, Grain, Learnt};

const MAX_BYTES: usize = 256 << 20;
const ROUNDS: usize = 64;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, file, row_bytes] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: codec_speed FILE ROW_BYTES".into());
    };
    let (plain, row_bytes) = (std::fs::read(file)?, row_bytes.parse()?);
    let plain = &plain[..MAX_BYTES.min(plain.len() / FRAME_BYTES * FRAME_BYTES)];
    let (mut encoded, mut back) = (Vec::new(), vec![0; plain.len()]);
    let mut least_s = vec![[f64::MAX; 2]; plain.len() / FRAME_BYTES];
    let grain = Grain { item_bytes: 4, row_bytes };
    let (mut encoder, mut decoder) = (Encoder::new(grain, Learnt::default()), Decoder::default());
    for _ in 0..ROUNDS {
        encoder.restart(grain, encoder.learnt());
        encoded.clear();
        for (frame, [least_s, _]) in plain.chunks(FRAME_BYTES).zip(&mut least_s) {
            let started = Instant::now();
            encoded.extend_from_slice(encoder.encode(frame).ok_or("it does not shrink")?);
            *least_s = least_s.min(started.elapsed().as_secs_f64());
        }
        let mut rest = &encoded[..];
        for (frame, [_, least_s]) in back.chunks_mut(FRAME_BYTES).zip(&mut least_s) {
            let started = Instant::now();
            decoder.decode(&mut rest, frame).ok_or("it does not decode")?;
            *least_s = least_s.min(started.elapsed().as_secs_f64());
        }
        assert!(back == plain, "it decodes to other bytes");
    }
    let [encode_s, decode_s] = [0, 1].map(|nth| least_s.iter().map(|it| it[nth]).sum::<f64>());
    let (ratio, gb) = (plain.len() as f64 / encoded.len() as f64, plain.len() as f64 / 1e9);
    println!("{ratio:.2}x, {:.1} and {:.1} GB/s", gb / encode_s, gb / decode_s);
    Ok(())
}
