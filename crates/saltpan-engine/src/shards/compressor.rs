//! Compresses the bytes of one range, on several threads at once if need be. Pure.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use saltpan_codec::{Encoder, FRAME_BYTES, Grain, Learnt};
use saltpan_runtime::{Buffer, copy_past_cache};

use super::encoded::Encoded;

thread_local! {
    /// Its work space is a few frames long, and too dear to make anew for each block.
    static ENCODER: RefCell<Encoder> = RefCell::new(Encoder::new(Grain::default(), Learnt::default()));
}

/// Clones share what has been learnt of the data.
#[derive(Clone)]
pub(crate) struct Compressor {
    grain: Grain,
    learnt: Arc<Mutex<Learnt>>,
    /// Whether an extent that is filled through it should stay plain.
    pub(super) is_off: bool,
}

impl Compressor {
    pub fn new(grain: Grain) -> Self {
        Self { grain, learnt: Arc::default(), is_off: false }
    }

    /// One for an extent that will be read in parts much smaller than a frame.
    pub fn off(&self) -> Self {
        Self { is_off: true, ..self.clone() }
    }

    /// `None` if no frame shrinks. Noise is only sampled, so it costs almost nothing.
    pub fn compress(&self, plain: &[u8]) -> Option<Encoded> {
        let (mut stored, mut end) = (None, 0);
        let mut push = |bytes: &[u8]| {
            let stored = stored.get_or_insert_with(|| Buffer::new(plain.len()));
            copy_past_cache(&mut stored[end..][..bytes.len()], bytes);
            end += bytes.len();
            end - bytes.len()..end
        };
        let frames = || plain.chunks(FRAME_BYTES);
        let shrunk: Vec<_> = self.with_encoder(|encoder| {
            frames().map(|frame| shrink(encoder, frame).map(&mut push)).collect()
        });
        shrunk.iter().find(|place| place.is_some())?;
        let place = |(shrunk, frame): (Option<_>, _)| shrunk.unwrap_or_else(|| push(frame));
        let places: Vec<_> = shrunk.into_iter().zip(frames()).map(place).collect();

        let mut stored = stored?;
        stored.truncate(end);
        let (stored, mut encoded): (Bytes, _) = (stored.freeze(), Encoded::default());
        for (place, frame) in places.into_iter().zip(frames()) {
            encoded.push_frame(0..frame.len(), frame.len(), stored.slice(place));
        }
        Some(encoded)
    }

    pub(super) fn with_encoder<T>(&self, work: impl FnOnce(&mut Encoder) -> T) -> T {
        ENCODER.with_borrow_mut(|encoder| {
            encoder.restart(self.grain, *self.learnt.lock());
            let result = work(encoder);
            *self.learnt.lock() = encoder.learnt();
            result
        })
    }
}

/// A frame that is shorter than its plain bytes, which is how a reader tells that it is compressed.
pub(super) fn shrink<'a>(encoder: &'a mut Encoder, frame: &[u8]) -> Option<&'a [u8]> {
    encoder.encode(frame).filter(|encoded| encoded.len() < frame.len())
}
