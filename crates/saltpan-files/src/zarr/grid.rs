//! How an array is cut into chunks. Each is one run of the array's bytes, so it is read with one call.

use saltpan_client::{Axis, Index};

use super::ZarrFormat;

pub(super) struct Grid {
    shape: Vec<u64>,
    /// Ones, then a part of one axis, then whole axes.
    pub(super) chunk: Vec<u64>,
    item_bytes: u64,
}

impl Grid {
    /// No chunk is over `most_bytes`, which must hold an element.
    pub(super) fn new(shape: &[u64], item_bytes: u64, most_bytes: u64) -> Self {
        let (mut chunk, mut room) = (vec![1; shape.len()], most_bytes / item_bytes);
        for (part, &length) in chunk.iter_mut().zip(shape).rev() {
            let length = length.max(1);
            // Even parts, so that the last has little padding.
            *part = length.div_ceil(length.div_ceil(room));
            room = if *part == length { room / length } else { 1 };
        }
        Self { shape: shape.into(), chunk, item_bytes }
    }

    /// The size of every chunk, padding included.
    pub(super) fn chunk_bytes(&self) -> u64 {
        self.item_bytes * self.chunk.iter().product::<u64>()
    }

    /// The range that a key such as `c/3/0` or `3.0` stands for, and its size. Padding follows those bytes.
    pub(super) fn range(&self, key: &str, format: ZarrFormat) -> Option<(Index, u64)> {
        let numbers = match format {
            ZarrFormat::Two if self.shape.is_empty() => (key == "0").then(Vec::new)?,
            ZarrFormat::Two => key.split('.').collect(),
            ZarrFormat::Three if key == "c" => Vec::new(),
            ZarrFormat::Three => key.strip_prefix("c/")?.split('/').collect(),
        };
        if numbers.len() != self.shape.len() {
            return None;
        }
        let (mut axes, mut bytes) = (Vec::new(), self.item_bytes);
        for ((number, &part), &length) in numbers.into_iter().zip(&self.chunk).zip(&self.shape) {
            let start = number.parse::<u64>().ok()?.checked_mul(part).filter(|&it| it < length)?;
            let end = length.min(start + part);
            axes.push(Axis::range(start as i64, end as i64));
            bytes *= end - start;
        }
        Some((Index(axes), bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_are_runs_within_the_limit() {
        let chunk = |shape: &[u64]| Grid::new(shape, 4, 400).chunk;
        assert_eq!(chunk(&[7, 5, 6]), [3, 5, 6]);
        assert_eq!(chunk(&[7, 5, 101]), [1, 1, 51]);
        assert_eq!(chunk(&[7, 3, 50]), [1, 2, 50]);
        assert_eq!(chunk(&[0, 4, 0]), [1, 4, 1]);
        assert_eq!(chunk(&[]), [0; 0]);
    }

    #[test]
    fn only_the_keys_of_chunks_have_a_range() {
        let grid = Grid::new(&[7, 5, 6], 4, 400);
        let bytes = |key, format| grid.range(key, format).map(|(_, bytes)| bytes);
        assert_eq!(bytes("c/1/0/0", ZarrFormat::Three), Some(360));
        assert_eq!(bytes("2.0.0", ZarrFormat::Two), Some(120));
        for key in ["", "c", "0", "3.0.0", "0.0", "0.0.0.0", "-1.0.0", "18446744073709551615.0.0"] {
            assert_eq!((bytes(key, ZarrFormat::Two), bytes(key, ZarrFormat::Three)), (None, None));
        }
    }
}
