//! Undoing a filter with AVX2. Each value needs those to its left and above it, so a vector takes one from
//! each of eight rows, a *band*, and each row runs a column behind the one above. All bands move together,
//! so that the processor has independent work while it waits for each.

use std::arch::x86_64::*;

use bytemuck::{cast, pod_read_unaligned};

use crate::FRAME_BYTES;
use crate::filter::{ACROSS, ALONG, FILLED, Filter, ROW_WORDS, Rows};

pub(super) const LANES: usize = 8;
/// The work space has these tables. Each has a line for each of the last eight moves, with a number for each row.
const TILES: usize = 0;
const VALUES: usize = 1;
const STEPS: usize = 2;
const SURPRISES: usize = 3;
const LINES: usize = 4 * LANES;
/// A line has room for the most rows, after a band whose last lane is the first row. It takes an odd number of
/// cache lines, so that the lines do not compete for the same places in the cache.
const PITCH: usize = FRAME_BYTES / 4 / *ROW_WORDS.start() + 2 * LANES;

type Cell = [u8; 4];
type Tile = [__m256; LANES];

/// Repeats some code for each of eight numbers, as a constant. Loops are not always unrolled.
macro_rules! for_eight {
    ($name:ident => $code:expr) => {
        for_eight!($name => $code; 0 1 2 3 4 5 6 7)
    };
    ($name:ident => $code:expr; $($number:literal)*) => {
        [$({
            const $name: usize = $number;
            $code
        }),*]
    };
}

/// Where a table's line starts, after the band for the first row.
const fn line(table: usize, nth_move: usize) -> usize {
    (table * LANES + nth_move % LANES) * PITCH + LANES
}

#[target_feature(enable = "avx2,fma")]
pub(super) fn restore<const HAS_FILL: bool>(filter: &Filter, frame: &mut [Cell], rows: &mut Rows) {
    let (row_words, len) = (filter.row_words, frame.len());
    let bands = len.div_ceil(row_words).saturating_sub(1).div_ceil(LANES);
    // A band takes this many turns, of eight moves each.
    let turns = (row_words + LANES - 1).div_ceil(LANES);
    let (tables, first_row) = rows.room(LINES * PITCH + turns * LANES).split_at_mut(LINES * PITCH);
    for line in tables.as_chunks_mut::<PITCH>().0 {
        line[..(1 + bands) * LANES].fill(0.0);
    }
    first_row.fill(0.0);
    filter.restore_first_row(&mut frame[..row_words.min(len)], first_row);

    let tables = tables.as_mut_ptr();
    for turn in 0..turns + bands {
        let active = (turn + 1).saturating_sub(turns)..bands.min(turn + 1);
        let place = |band: usize| Place::new(row_words, band, turn - band);
        // SAFETY: each line has a vector for each band and one before those, which were just cleared. The
        // cells of a place that is whole lie in the frame.
        unsafe {
            if let Some(values) = first_row.as_chunks::<LANES>().0.get(turn) {
                for_eight!(NTH => *tables.add(line(VALUES, NTH + LANES - 1) - 1) = values[NTH]);
            }
            for band in active.clone() {
                let (place, cells) = (place(band), frame.as_ptr());
                let tile = match place.is_whole(len) {
                    true => {
                        for_eight!(ROW => _mm256_loadu_ps(cells.add(place.start_of(ROW)).cast()))
                    }
                    false => place.load(frame),
                };
                let (tile, at) = (transpose(tile), tables.add(band * LANES));
                for_eight!(NTH => _mm256_storeu_ps(at.add(line(TILES, NTH)), tile[NTH]));
            }
            for_eight!(NTH => for band in active.clone() {
                advance::<HAS_FILL, NTH>(filter, tables.add(band * LANES));
            });
            for band in active {
                let (table, at) = (if HAS_FILL { TILES } else { VALUES }, tables.add(band * LANES));
                let tile = transpose(for_eight!(NTH => _mm256_loadu_ps(at.add(line(table, NTH)))));
                let (place, cells) = (place(band), frame.as_mut_ptr());
                if place.is_whole(len) {
                    for_eight!(ROW => _mm256_storeu_ps(cells.add(place.start_of(ROW)).cast(), tile[ROW]));
                } else {
                    place.store(&{ tile }, frame);
                }
            }
        }
    }
}

/// Makes one move of a turn.
///
/// # Safety
/// The processor has AVX2 and FMA. `band` points into the tables, as far as the band lies into a line.
#[inline(always)]
unsafe fn advance<const HAS_FILL: bool, const MOVE: usize>(filter: &Filter, band: *mut f32) {
    let at = |table, ago: usize, up: usize| band.wrapping_add(line(table, MOVE + LANES - ago) - up);
    let (along, across) = (&filter.weights.along, &filter.weights.across);
    // SAFETY: the caller's promise. No row is more than a vector up.
    unsafe {
        let farthest = _mm256_loadu_ps(at(STEPS, ACROSS, ACROSS));
        let mut of_steps = _mm256_mul_ps(_mm256_set1_ps(across[ACROSS - 1]), farthest);
        for nth in (0..ACROSS - 1).rev() {
            let steps = _mm256_loadu_ps(at(STEPS, nth + 1, nth + 1));
            of_steps = _mm256_fmadd_ps(_mm256_set1_ps(across[nth]), steps, of_steps);
        }
        let mut sum = of_steps;
        for nth in (0..ALONG).rev() {
            let surprises = _mm256_loadu_ps(at(SURPRISES, nth + 1, 0));
            sum = _mm256_fmadd_ps(_mm256_set1_ps(along[nth]), surprises, sum);
        }
        let above = _mm256_loadu_ps(at(VALUES, 1, 1));
        let residues = _mm256_loadu_si256(at(TILES, 0, 0).cast());
        let words = cast(_mm256_add_epi32(cast(_mm256_add_ps(above, sum)), residues));
        let mut is_fill = _mm256_setzero_ps();
        if HAS_FILL {
            let fill = cast(_mm256_set1_epi32(filter.fill.unwrap_or(0) as i32));
            is_fill = cast(_mm256_cmpeq_epi32(residues, _mm256_set1_epi32(FILLED as i32)));
            _mm256_storeu_ps(at(TILES, 0, 0), _mm256_blendv_ps(words, fill, is_fill));
        }
        let values = _mm256_blendv_ps(words, above, is_fill);
        let steps = _mm256_sub_ps(values, above);
        _mm256_storeu_ps(at(VALUES, 0, 0), values);
        _mm256_storeu_ps(at(STEPS, 0, 0), steps);
        let surprises = _mm256_andnot_ps(is_fill, _mm256_sub_ps(steps, of_steps));
        _mm256_storeu_ps(at(SURPRISES, 0, 0), surprises);
    }
}

/// The cells that a band passes in one turn: eight of each row.
struct Place {
    row_words: usize,
    /// Of the top row's first cell. In each row below, it is one less.
    column: usize,
    start: usize,
}

impl Place {
    fn new(row_words: usize, band: usize, turn: usize) -> Self {
        let column = turn * LANES;
        Self { row_words, column, start: (1 + band * LANES) * row_words + column }
    }

    fn start_of(&self, row: usize) -> usize {
        self.start + row * (self.row_words - 1)
    }

    /// Whether all its cells belong to their rows, and lie in the frame.
    fn is_whole(&self, frame_words: usize) -> bool {
        self.column > 0
            && self.column + LANES <= self.row_words
            && self.start_of(LANES - 1) + LANES <= frame_words
    }

    /// All ones for those of a row's cells that belong to it.
    #[target_feature(enable = "avx2")]
    #[inline]
    fn own(&self, row: usize) -> __m256 {
        let first = _mm256_set1_epi32(self.column as i32 - row as i32);
        let columns = _mm256_add_epi32(first, _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
        let last = _mm256_set1_epi32(self.row_words as i32 - 1);
        cast(_mm256_cmpeq_epi32(_mm256_min_epu32(columns, last), columns))
    }

    /// What lies outside a row or the frame is zero.
    #[target_feature(enable = "avx2")]
    #[inline]
    fn load(&self, frame: &[Cell]) -> Tile {
        for_eight!(ROW => {
            let cells = padded(frame.get(self.start_of(ROW)..).unwrap_or_default());
            _mm256_and_ps(cells, self.own(ROW))
        })
    }

    #[target_feature(enable = "avx2")]
    #[inline]
    fn store(&self, tile: &Tile, frame: &mut [Cell]) {
        for_eight!(ROW => {
            let cells = frame.get_mut(self.start_of(ROW)..).unwrap_or_default();
            put(_mm256_blendv_ps(padded(cells), tile[ROW], self.own(ROW)), cells);
        });
    }
}

/// The first eight cells, with zeros for any that are missing.
#[inline(always)]
fn padded(cells: &[Cell]) -> __m256 {
    #[cold]
    fn too_few(cells: &[Cell]) -> [Cell; LANES] {
        std::array::from_fn(|nth| cells.get(nth).copied().unwrap_or_default())
    }
    match cells.first_chunk::<LANES>() {
        Some(whole) => pod_read_unaligned(whole.as_flattened()),
        None if cells.is_empty() => cast([0u32; LANES]),
        None => cast(too_few(cells)),
    }
}

/// Fills the first eight cells, or as many as there are.
#[inline(always)]
fn put(vector: __m256, cells: &mut [Cell]) {
    #[cold]
    fn too_few(all: [Cell; LANES], cells: &mut [Cell]) {
        cells.copy_from_slice(&all[..cells.len()]);
    }
    match cells.len() {
        0 => {}
        LANES.. => cells[..LANES].copy_from_slice(&cast::<_, [Cell; LANES]>(vector)),
        _ => too_few(cast(vector), cells),
    }
}

#[target_feature(enable = "avx2")]
#[inline]
fn transpose(tile: Tile) -> Tile {
    let twos = for_eight!(NTH => match NTH % 2 {
        0 => _mm256_unpacklo_ps(tile[NTH], tile[NTH | 1]),
        _ => _mm256_unpackhi_ps(tile[NTH & !1], tile[NTH]),
    });
    let fours = for_eight!(NTH => {
        let (first, second) = (twos[(NTH & 4) + NTH % 4 / 2], twos[(NTH & 4) + NTH % 4 / 2 + 2]);
        match NTH % 2 {
            0 => _mm256_shuffle_ps::<0x44>(first, second),
            _ => _mm256_shuffle_ps::<0xee>(first, second),
        }
    });
    for_eight!(NTH => match NTH / 4 {
        0 => _mm256_permute2f128_ps::<0x20>(fours[NTH % 4], fours[NTH % 4 + 4]),
        _ => _mm256_permute2f128_ps::<0x31>(fours[NTH % 4], fours[NTH % 4 + 4]),
    })
}
