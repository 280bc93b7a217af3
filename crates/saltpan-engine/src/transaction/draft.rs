//! What a transaction has written to one range so far, by packed offset.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rangemap::RangeMap;
use saltpan_codec::Grain;
use saltpan_proto::{Opened, PAGE_BYTES, Piece, Result, Selection, Source};

use super::fresh::Fresh;
use super::outgoing::Outgoing;
use crate::shards::Protection;

/// Where written bytes are.
#[derive(Clone, PartialEq, Eq)]
pub(super) enum Written {
    Zeros,
    /// The byte at packed offset `p` is at `p + shift` in the extent. An extent that nothing names
    /// any more is dropped, which frees its shards.
    In {
        extent: Arc<Fresh>,
        shift: i64,
    },
}

pub(super) struct Draft {
    len: u64,
    protection: Protection,
    grain: Grain,
    /// All that was written, counting overwrites.
    taken_bytes: AtomicU64,
    written: Mutex<RangeMap<u64, Written>>,
    /// The extent that takes the next bytes. Locked for a whole write, so writes keep their order.
    filling: tokio::sync::Mutex<Option<Arc<Fresh>>>,
}

impl Draft {
    pub fn new(opened: &Opened) -> Self {
        let protection = Protection::of(opened.array.spec.scratch);
        Self {
            len: opened.selection.len(),
            protection,
            grain: Grain::of(opened),
            taken_bytes: AtomicU64::new(0),
            written: Mutex::default(),
            filling: tokio::sync::Mutex::default(),
        }
    }

    pub async fn write(&self, outgoing: &Arc<Outgoing>, runs: &[(u64, &[u8])]) -> Result<()> {
        let mut filling = self.filling.lock().await;
        outgoing.check_open()?;
        for &(mut offset, mut bytes) in runs {
            if is_worth_a_hole(bytes) {
                self.written.lock().insert(offset..offset + bytes.len() as u64, Written::Zeros);
                continue;
            }
            while !bytes.is_empty() {
                let Some((extent, taken)) = filling
                    .as_ref()
                    .and_then(|extent| Some((extent.clone(), extent.append(bytes)?)))
                else {
                    *filling = None;
                    let rest = self.likely_rest(bytes);
                    *filling = Some(Fresh::open(outgoing, self.protection, self.grain, rest).await);
                    outgoing.check_open()?;
                    continue;
                };
                let (len, shift) = (taken.end - taken.start, taken.start as i64 - offset as i64);
                self.written.lock().insert(offset..offset + len, Written::In { extent, shift });
                self.taken_bytes.fetch_add(len, Ordering::Relaxed);
                (offset, bytes) = (offset + len, &bytes[len as usize..]);
            }
        }
        Ok(())
    }

    /// How much more is likely to come, starting with `next`. Sizing the last extent to this sends
    /// it off as soon as the range is complete.
    fn likely_rest(&self, next: &[u8]) -> u64 {
        let rest = self.len.saturating_sub(self.taken_bytes.load(Ordering::Relaxed));
        if rest < next.len() as u64 { self.len } else { rest }
    }

    /// Writes zeros wherever nothing has been written.
    pub fn clear(&self) {
        let mut written = self.written.lock();
        for gap in written.gaps(&(0..self.len)).collect::<Vec<_>>() {
            written.insert(gap, Written::Zeros);
        }
    }

    /// Waits for the writes under way, and sends the last extent off.
    pub async fn finish(&self) {
        if let Some(extent) = self.filling.lock().await.take() {
            extent.seal();
        }
    }

    /// Cuts `packed` into runs, each with where it was written, if it was.
    pub fn look_up(&self, packed: Range<u64>) -> Vec<(Range<u64>, Option<Written>)> {
        let (mut runs, mut next) = (Vec::new(), packed.start);
        if packed.is_empty() {
            return runs;
        }
        for (bytes, written) in self.written.lock().overlapping(&packed) {
            if next < bytes.start {
                runs.push((next..bytes.start, None));
            }
            let run = next.max(bytes.start)..bytes.end.min(packed.end);
            next = run.end;
            runs.push((run, Some(written.clone())));
        }
        if next < packed.end {
            runs.push((next..packed.end, None));
        }
        runs
    }

    /// Everything written, by array offset.
    pub fn pieces(&self, selection: &Selection) -> Vec<Piece> {
        let mut pieces = Vec::new();
        for (packed, written) in self.written.lock().iter() {
            let mut next = packed.start;
            for bytes in selection.runs_of(packed.clone()) {
                let source = match written {
                    Written::Zeros => Source::Zeros,
                    Written::In { extent, shift } => {
                        Source::Extent { id: extent.id(), offset: next.wrapping_add_signed(*shift) }
                    }
                };
                next += bytes.end - bytes.start;
                pieces.push(Piece { bytes, source });
            }
        }
        pieces
    }
}

/// Shorter runs of zeros cost less on flash than as entries of the map.
fn is_worth_a_hole(bytes: &[u8]) -> bool {
    const ZEROS: [u8; PAGE_BYTES as usize] = [0; _];
    bytes.len() >= ZEROS.len() && bytes.chunks(ZEROS.len()).all(|page| page == &ZEROS[..page.len()])
}
