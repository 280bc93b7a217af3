//! Undoing a filter with AVX2. Each value needs those to its left and above it, so a vector takes one from
//! each of eight rows, a *band*, and each row runs two columns behind the one above. All bands move together,
//! so that the processor has independent work while it waits for each. See journal/what-binds-k-means.md.

use std::arch::x86_64::*;

use bytemuck::{cast, pod_read_unaligned};

use crate::FRAME_BYTES;
use crate::filter::{ACROSS, ALONG, FILLED, Filter, ROW_WORDS, Rows};

pub(super) const LANES: usize = 8;
/// How many columns a row runs behind the one above. A vector from the row above straddles two stores, and
/// so must wait until both have reached the cache. That wait is paid once for this many moves.
const LAG: usize = 2;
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

/// A filter's numbers, each in every lane.
struct Splats {
    along: [__m256; ALONG],
    across: [__m256; ACROSS],
    fill: __m256,
}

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
    let turns = (row_words + LAG * (LANES - 1)).div_ceil(LANES);
    let (tables, first_row) = rows.room(LINES * PITCH + turns * LANES).split_at_mut(LINES * PITCH);
    for line in tables.as_chunks_mut::<PITCH>().0 {
        line[..(1 + bands) * LANES].fill(0.0);
    }
    first_row.fill(0.0);
    filter.restore_first_row(&mut frame[..row_words.min(len)], first_row);

    let splats = Splats {
        along: filter.weights.along.map(|it| _mm256_set1_ps(it)),
        across: filter.weights.across.map(|it| _mm256_set1_ps(it)),
        fill: cast(_mm256_set1_epi32(filter.fill.unwrap_or(0) as i32)),
    };
    let tables = tables.as_mut_ptr();
    let at = |band: usize| tables.wrapping_add(band * LANES);
    for turn in 0..turns + LAG * bands {
        // The lower bands go first, since they read the lines that those above are about to replace.
        let active = ((turn + LAG).saturating_sub(turns) / LAG..bands.min(turn / LAG + 1)).rev();
        let place = |band: usize| Place::new(row_words, band, turn - LAG * band);
        // SAFETY: each line has a vector for each band and one before those, which were just cleared.
        unsafe {
            if let Some(values) = first_row.as_chunks::<LANES>().0.get(turn) {
                for_eight!(NTH => *tables.add(line(VALUES, NTH + LANES - LAG) - 1) = values[NTH]);
            }
            for band in active.clone() {
                place(band).load(frame, at(band).add(line(TILES, 0)));
            }
            for_eight!(FIRST => for band in active.clone() {
                advance::<HAS_FILL, FIRST>(&splats, at(band));
            }; 0 2 4 6);
            let words = line(if HAS_FILL { TILES } else { VALUES }, 0);
            for band in active {
                place(band).store(at(band).add(words), frame);
            }
        }
    }
}

/// Makes [`LAG`] moves of a turn, from the `FIRST` on.
///
/// # Safety
/// The processor has AVX2 and FMA. `band` points into the tables, as far as the band lies into a line.
#[inline(always)]
unsafe fn advance<const HAS_FILL: bool, const FIRST: usize>(splats: &Splats, band: *mut f32) {
    let at = |table, nth_move: usize| band.wrapping_add(line(table, FIRST + nth_move));
    let up = |table, nth_move, rows| at(table, nth_move + LANES - LAG * rows).wrapping_sub(rows);
    let Splats { along, across, fill } = splats;
    // SAFETY: the caller's promise. No row is more than a vector up.
    unsafe {
        let steps = |nth_move, rows| _mm256_loadu_ps(up(STEPS, nth_move, rows));
        let mut of_steps: [_; LAG] =
            [0, 1].map(|it| _mm256_mul_ps(across[ACROSS - 1], steps(it, ACROSS)));
        for rows in (1..ACROSS).rev() {
            for (nth_move, sum) in of_steps.iter_mut().enumerate() {
                *sum = _mm256_fmadd_ps(across[rows - 1], steps(nth_move, rows), *sum);
            }
        }
        let mut left: [_; ALONG] =
            [1, 2, 3, 4].map(|ago| _mm256_loadu_ps(at(SURPRISES, LANES - ago)));
        for (nth_move, of_steps) in of_steps.into_iter().enumerate() {
            let mut sum = of_steps;
            for nth in (0..ALONG).rev() {
                sum = _mm256_fmadd_ps(along[nth], left[nth], sum);
            }
            let above = _mm256_loadu_ps(up(VALUES, nth_move, 1));
            let residues = _mm256_loadu_si256(at(TILES, nth_move).cast());
            let words = cast(_mm256_add_epi32(cast(_mm256_add_ps(above, sum)), residues));
            let mut is_fill = _mm256_setzero_ps();
            if HAS_FILL {
                is_fill = cast(_mm256_cmpeq_epi32(residues, _mm256_set1_epi32(FILLED as i32)));
                _mm256_storeu_ps(at(TILES, nth_move), _mm256_blendv_ps(words, *fill, is_fill));
            }
            let values = _mm256_blendv_ps(words, above, is_fill);
            let steps = _mm256_sub_ps(values, above);
            let surprises = _mm256_andnot_ps(is_fill, _mm256_sub_ps(steps, of_steps));
            _mm256_storeu_ps(at(VALUES, nth_move), values);
            _mm256_storeu_ps(at(STEPS, nth_move), steps);
            _mm256_storeu_ps(at(SURPRISES, nth_move), surprises);
            left = [surprises, left[0], left[1], left[2]];
        }
    }
}

/// The cells that a band passes in one turn: eight of each row.
#[derive(Clone, Copy)]
struct Place {
    row_words: usize,
    /// Of the top row's first cell. In each row below, it is [`LAG`] less.
    column: usize,
    start: usize,
}

impl Place {
    fn new(row_words: usize, band: usize, turn: usize) -> Self {
        let column = turn * LANES;
        Self { row_words, column, start: (1 + band * LANES) * row_words + column }
    }

    fn start_of(self, row: usize) -> usize {
        self.start + row * (self.row_words - LAG)
    }

    /// Whether all its cells belong to their rows.
    fn is_in_rows(self) -> bool {
        self.column >= LAG * (LANES - 1) && self.column + LANES <= self.row_words
    }

    /// Whether they also lie in the frame.
    fn is_whole(self, frame_words: usize) -> bool {
        self.is_in_rows() && self.start_of(LANES - 1) + LANES <= frame_words
    }

    /// All ones for those of a row's cells that belong to it.
    #[target_feature(enable = "avx2")]
    #[inline]
    fn own(self, row: usize) -> __m256 {
        let first = _mm256_set1_epi32(self.column as i32 - (LAG * row) as i32);
        let columns = _mm256_add_epi32(first, _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
        let last = _mm256_set1_epi32(self.row_words as i32 - 1);
        cast(_mm256_cmpeq_epi32(_mm256_min_epu32(columns, last), columns))
    }

    /// Puts its cells in a table, a line for each move.
    ///
    /// # Safety
    /// The processor has AVX2. `lines` is a band's vector in a table's first line.
    #[inline(always)]
    unsafe fn load(self, frame: &[Cell], lines: *mut f32) {
        // SAFETY: the caller's promise. The cells of a place that is whole lie in the frame.
        unsafe {
            if !self.is_whole(frame.len()) {
                return self.load_at_edge(frame, lines);
            }
            let cells = frame.as_ptr();
            write_lines(
                for_eight!(ROW => _mm256_loadu_ps(cells.add(self.start_of(ROW)).cast())),
                lines,
            );
        }
    }

    /// What lies outside a row or the frame is zero. Inlined, it would cost the other places their registers.
    #[target_feature(enable = "avx2")]
    #[inline(never)]
    unsafe fn load_at_edge(self, frame: &[Cell], lines: *mut f32) {
        let mut tile =
            for_eight!(ROW => padded(frame.get(self.start_of(ROW)..).unwrap_or_default()));
        if !self.is_in_rows() {
            tile = for_eight!(ROW => _mm256_and_ps(tile[ROW], self.own(ROW)));
        }
        // SAFETY: the promise of `load`'s caller.
        unsafe { write_lines(tile, lines) };
    }

    /// Undoes [`Self::load`].
    ///
    /// # Safety
    /// As for that.
    #[inline(always)]
    unsafe fn store(self, lines: *const f32, frame: &mut [Cell]) {
        // SAFETY: as in `load`.
        unsafe {
            if !self.is_whole(frame.len()) {
                return self.store_at_edge(lines, frame);
            }
            let (tile, cells) = (read_lines(lines), frame.as_mut_ptr());
            for_eight!(ROW => _mm256_storeu_ps(cells.add(self.start_of(ROW)).cast(), tile[ROW]));
        }
    }

    #[target_feature(enable = "avx2")]
    #[inline(never)]
    unsafe fn store_at_edge(self, lines: *const f32, frame: &mut [Cell]) {
        // SAFETY: the promise of `store`'s caller.
        let mut tile = unsafe { read_lines(lines) };
        if !self.is_in_rows() {
            tile = for_eight!(ROW => {
                let cells = padded(frame.get(self.start_of(ROW)..).unwrap_or_default());
                _mm256_blendv_ps(cells, tile[ROW], self.own(ROW))
            });
        }
        for_eight!(ROW => put(tile[ROW], frame.get_mut(self.start_of(ROW)..).unwrap_or_default()));
    }
}

/// Writes each column of a tile to its line.
///
/// # Safety
/// As for [`Place::load`].
#[inline(always)]
unsafe fn write_lines(rows: Tile, lines: *mut f32) {
    // SAFETY: the caller's promise.
    unsafe {
        let columns = transpose(rows);
        for_eight!(NTH => _mm256_storeu_ps(lines.add(NTH * PITCH), columns[NTH]));
    }
}

/// Undoes [`write_lines`].
///
/// # Safety
/// As for that.
#[inline(always)]
unsafe fn read_lines(lines: *const f32) -> Tile {
    // SAFETY: the caller's promise.
    unsafe { transpose(for_eight!(NTH => _mm256_loadu_ps(lines.add(NTH * PITCH)))) }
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
