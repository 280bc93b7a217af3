//! Telling the node how much a long copy will store. While a node is silent, the pool keeps the bytes
//! of its programs, and gives them up only for a write that can then fit.

use saltpan_codec::{Encoder, FRAME_BYTES, Grain, Learnt};
use saltpan_proto::local::{Call, Reply};
use twox_hash::XxHash3_128;

use crate::interrupt::WaitLimit;
use crate::remote::Remote;
use crate::{Opened, Result};

/// For a shorter copy, asking would take a share of its time that could be measured.
const LEAST_BYTES: usize = 16 << 20;
const SAMPLES: usize = 32;

/// Must come before `bytes` are stored in the `opened` range.
pub(crate) fn announce(txn: &Remote, opened: &Opened, bytes: &[u8]) -> Result<()> {
    if announce_by_sample(txn, opened, bytes.len() as u64, &[])? {
        announce_by_sample(txn, opened, bytes.len() as u64, bytes)?;
    }
    Ok(())
}

/// Likewise for `len` bytes that are like the `sample`. Says whether the node has a use for that.
pub(crate) fn announce_by_sample(
    txn: &Remote,
    opened: &Opened,
    len: u64,
    sample: &[u8],
) -> Result<bool> {
    if len < LEAST_BYTES as u64 {
        return Ok(false);
    }
    let stored_bytes = match sample.len() {
        short if short < SAMPLES * FRAME_BYTES => 0,
        sampled => {
            least_stored_bytes(Grain::of(opened), sample).saturating_mul(len / sampled as u64)
        }
    };
    let call = Call::Foresee { txn: txn.handle, stored_bytes };
    Ok(txn.link.call(call, WaitLimit::interruptible(None))? == Reply::Done)
}

/// By one frame from each of some equal stretches. Too high a figure could refuse a write that fits, so
/// the quarter of them that shrink least count as nothing.
fn least_stored_bytes(grain: Grain, bytes: &[u8]) -> u64 {
    let (frames, mut encoder) =
        (bytes.len() / FRAME_BYTES / SAMPLES, Encoder::new(grain, Learnt::for_samples()));
    let stored_len = |stretch: usize| {
        // A fixed step could meet the same rows of every field.
        let within = XxHash3_128::oneshot(&stretch.to_le_bytes()) as usize % frames;
        // The buffer may be a view that another thread stores to.
        let frame = bytes[(stretch * frames + within) * FRAME_BYTES..][..FRAME_BYTES].to_vec();
        let is_hole = frame.iter().all(|&byte| byte == 0);
        if is_hole { 0 } else { encoder.encode(&frame).map_or(FRAME_BYTES, <[u8]>::len) }
    };
    let mut lens = Vec::from_iter((0..SAMPLES).map(stored_len));
    lens.sort_unstable();
    (lens[..SAMPLES / 4 * 3].iter().sum::<usize>() * frames) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_figure_is_under_what_is_stored_wherever_the_noise_lies() {
        let noise = (0..LEAST_BYTES / 16).map(|at| XxHash3_128::oneshot(&at.to_le_bytes()));
        let noise = Vec::from_iter(noise.flat_map(u128::to_le_bytes));
        assert_eq!(least_stored_bytes(Grain::default(), &noise), LEAST_BYTES as u64 / 4 * 3);
        for period in [2 * FRAME_BYTES, LEAST_BYTES / SAMPLES, LEAST_BYTES] {
            let mut half = noise.clone();
            half.chunks_mut(period).for_each(|it| it[period / 2..].fill(0));
            assert!(least_stored_bytes(Grain::default(), &half) <= LEAST_BYTES as u64 / 2);
        }
    }
}
