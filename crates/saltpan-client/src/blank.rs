//! What a view holds where nothing has been written: its array's fill value, or a temporary's zeros.

use std::sync::Arc;

use saltpan_proto::Fill;

use crate::Opened;

/// An endless row of one element, from some byte of it on.
#[derive(Clone, Default)]
pub(crate) struct Blank {
    /// The element and its size, unless it is zeros.
    element: Option<Arc<(Fill, u64)>>,
    /// How far into an element the first byte lies.
    phase: u64,
}

impl Blank {
    /// From the first byte of a range on, or of a temporary.
    pub(crate) fn of(opened: Option<&Opened>) -> Self {
        let spec = opened.map(|opened| &opened.array.spec);
        spec.map_or_else(Self::default, |spec| Self::new(&spec.fill, spec.item_bytes))
    }

    pub(crate) fn new(fill: &Fill, item_bytes: u64) -> Self {
        Self { element: (!fill.is_zeros()).then(|| Arc::new((fill.clone(), item_bytes))), phase: 0 }
    }

    pub(crate) fn is_zeros(&self) -> bool {
        self.element.is_none()
    }

    /// The same row, from so many bytes later or earlier.
    pub(crate) fn shifted(&self, bytes: i64) -> Self {
        let Some(&(_, item_bytes)) = self.element.as_deref() else { return Self::default() };
        let phase = (i128::from(self.phase) + i128::from(bytes)).rem_euclid(item_bytes.into());
        Self { element: self.element.clone(), phase: phase as u64 }
    }

    /// Copies the row's first bytes.
    pub(crate) fn paint(&self, out: &mut [u8]) {
        match self.element.as_deref() {
            Some((fill, item_bytes)) => fill.paint(*item_bytes, self.phase, out),
            None => out.fill(0),
        }
    }

    /// Likewise, into memory that would leave the processor's cache before it is used. An ordinary store
    /// first reads the line that it is about to overwrite, which doubles the traffic.
    pub(crate) fn paint_past_cache(&self, out: &mut [u8]) {
        #[cfg(target_arch = "x86_64")]
        if self.is_zeros() {
            return stream_zeros(out);
        }
        self.paint(out);
    }

    /// Whether it is the same again after so many bytes.
    pub(crate) fn repeats_after(&self, bytes: u64) -> bool {
        self.element.as_deref().is_none_or(|&(_, item_bytes)| bytes.is_multiple_of(item_bytes))
    }
}

#[cfg(target_arch = "x86_64")]
fn stream_zeros(out: &mut [u8]) {
    use std::arch::x86_64::{__m128i, _mm_setzero_si128, _mm_sfence, _mm_stream_si128};

    // SAFETY: any bits are a valid vector, and every such processor has these instructions. The fence
    // comes before anything else can touch the bytes.
    unsafe {
        let (head, vectors, tail) = out.align_to_mut::<__m128i>();
        head.fill(0);
        tail.fill(0);
        vectors.iter_mut().for_each(|vector| _mm_stream_si128(vector, _mm_setzero_si128()));
        _mm_sfence();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn painting_past_the_cache_gives_the_same_bytes_at_any_alignment() {
        for blank in [Blank::default(), Blank::new(&vec![1, 2].into(), 3)] {
            for (start, len) in (0..33).flat_map(|start| [0, 1, 16, 4099].map(|len| (start, len))) {
                let [mut plain, mut streamed] = [[7; 4200]; 2];
                blank.paint(&mut plain[start..start + len]);
                blank.paint_past_cache(&mut streamed[start..start + len]);
                assert!(plain == streamed, "{start} {len}");
            }
        }
    }
}
