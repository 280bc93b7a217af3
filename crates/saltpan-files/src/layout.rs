//! Where a file has its arrays' bytes. No I/O.

use std::ops::Range;

use saltpan_proto::Result;

/// A header, some arrays, and zeros wherever neither lies.
pub(crate) struct Layout {
    pub(crate) header: Vec<u8>,
    pub(crate) sections: Vec<Section>,
    pub(crate) len: u64,
}

/// One array's bytes, cut into records that lie evenly apart.
pub(crate) struct Section {
    /// Which of the file's arrays it is.
    pub(crate) array: usize,
    pub(crate) start: u64,
    pub(crate) records: u64,
    pub(crate) record_bytes: u64,
    pub(crate) stride: u64,
    /// The file has each word of this size in reverse.
    pub(crate) word_bytes: u64,
}

impl Section {
    /// How many of its bytes lie before an offset in the file.
    fn bytes_before(&self, offset: u64) -> u64 {
        let (within, stride) = (offset.saturating_sub(self.start), self.stride.max(1));
        let before = within / stride * self.record_bytes + (within % stride).min(self.record_bytes);
        before.min(self.records * self.record_bytes)
    }

    fn offset_of(&self, byte: u64) -> u64 {
        self.start + byte / self.record_bytes * self.stride + byte % self.record_bytes
    }
}

impl Layout {
    /// Fills `out`, which holds zeros, from `offset` on. It calls `load(array, from, buffer)` at most
    /// once for each array, however small the records are.
    pub(crate) fn read(
        &self,
        offset: u64,
        out: &mut [u8],
        load: impl Fn(usize, u64, &mut [u8]) -> Result<()>,
    ) -> Result<()> {
        self.read_header(offset, out);
        let pieces = self.pieces(offset, out.len());
        pieces.iter().try_for_each(|it| it.read(out, |from, to| load(it.array(), from, to)))
    }

    /// The first half of [`Self::read`].
    pub(crate) fn read_header(&self, offset: u64, out: &mut [u8]) {
        let header = self.header.get(offset as usize..).unwrap_or_default();
        let shared = header.len().min(out.len());
        out[..shared].copy_from_slice(&header[..shared]);
    }

    /// What each array has of `len` bytes from `offset` on.
    pub(crate) fn pieces(&self, offset: u64, len: usize) -> Vec<Piece<'_>> {
        let pieces = self.sections.iter().map(|section| {
            let wanted = section.bytes_before(offset)..section.bytes_before(offset + len as u64);
            Piece { section, offset, wanted }
        });
        pieces.filter(|it| !it.wanted.is_empty()).collect()
    }
}

/// One array's part of a read.
pub(crate) struct Piece<'a> {
    section: &'a Section,
    /// Where the read starts in the file.
    offset: u64,
    wanted: Range<u64>,
}

impl Piece<'_> {
    pub(crate) fn array(&self) -> usize {
        self.section.array
    }

    /// The bytes of the array that it loads.
    pub(crate) fn words(&self) -> Range<u64> {
        let (Range { start, end }, word) = (&self.wanted, self.section.word_bytes);
        start - start % word..end.next_multiple_of(word)
    }

    /// Fills its places in `out`, which is for the whole read. It calls `load(from, buffer)` once.
    pub(crate) fn read(
        &self,
        out: &mut [u8],
        load: impl Fn(u64, &mut [u8]) -> Result<()>,
    ) -> Result<()> {
        let (Self { section, offset, wanted }, words) = (self, self.words());
        let place = |run: &Range<u64>| {
            let start = (section.offset_of(run.start) - offset) as usize;
            start..start + (run.end - run.start) as usize
        };
        let end_of_record = |byte: u64| (byte + 1).next_multiple_of(section.record_bytes);
        let fill = |buffer: &mut [u8]| {
            load(words.start, buffer).map(|()| reverse_words(buffer, section.word_bytes))
        };
        if words == *wanted && wanted.end <= end_of_record(wanted.start) {
            return fill(&mut out[place(wanted)]);
        }
        let (mut buffer, mut next) = (vec![0; (words.end - words.start) as usize], wanted.start);
        fill(&mut buffer)?;
        while next < wanted.end {
            let run = next..end_of_record(next).min(wanted.end);
            let to = &mut out[place(&run)];
            to.copy_from_slice(&buffer[(next - words.start) as usize..][..to.len()]);
            next = run.end;
        }
        Ok(())
    }
}

fn reverse_words(bytes: &mut [u8], word_bytes: u64) {
    fn each<const N: usize>(bytes: &mut [u8], reverse: impl Fn([u8; N]) -> [u8; N]) {
        bytes.as_chunks_mut().0.iter_mut().for_each(|word| *word = reverse(*word));
    }
    match word_bytes {
        2 => each(bytes, |word| u16::from_le_bytes(word).to_be_bytes()),
        4 => each(bytes, |word| u32::from_le_bytes(word).to_be_bytes()),
        8 => each(bytes, |word| u64::from_le_bytes(word).to_be_bytes()),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_part_of_a_file_reads_as_in_the_whole() {
        let section = |array, start, record_bytes, word_bytes| Section {
            array,
            start,
            records: 2,
            record_bytes,
            stride: 12,
            word_bytes,
        };
        let sections = vec![section(0, 3, 8, 4), section(1, 11, 2, 2)];
        let layout = Layout { header: vec![97, 98, 99], sections, len: 27 };
        let whole = [
            97, 98, 99, 4, 3, 2, 1, 8, 7, 6, 5, 52, 51, 0, 0, 12, 11, 10, 9, 16, 15, 14, 13, 54,
            53, 0, 0,
        ];
        let load = |array: usize, from: u64, out: &mut [u8]| {
            assert!(from as usize + out.len() <= [16, 4][array]);
            let first = 50 * array as u8 + from as u8 + 1;
            out.iter_mut().zip(first..).for_each(|(byte, value)| *byte = value);
            Ok(())
        };
        for start in 0..whole.len() {
            for end in start..=whole.len() {
                let mut out = vec![0; end - start];
                layout.read(start as u64, &mut out, load).unwrap();
                assert_eq!(out, whole[start..end], "{start}..{end}");
            }
        }
    }
}
