//! What a program's next transaction will be. Pure.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use saltpan_runtime::fake::SeededRng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::arrays::{Array, Purpose, Slice, Tile};

pub struct Script {
    pub tiles: Vec<Tile>,
    /// Each with the pause before it.
    pub actions: Vec<(Duration, Action)>,
    pub ending: Ending,
    /// How long after its end a view of it is read once more.
    pub lingers: Option<Duration>,
}

/// Each names a range.
#[derive(Clone, Copy)]
pub enum Action {
    ReadAll(usize),
    ReadPart(usize),
    /// Reads it in a second transaction, begun at this one's version.
    ReadAtSameVersion(usize),
    WriteAll(usize),
    WriteParts(usize),
    Clear(usize),
}

#[derive(Clone, Copy)]
pub enum Ending {
    Commit,
    Abort,
    /// The program dies with the transaction open.
    Drop,
    /// The program dies this long into its end call.
    DieCommitting(Duration),
}

impl Script {
    /// Reads or writes all of one range, and commits.
    pub fn plain(tile: Tile) -> Self {
        let action =
            if tile.purpose == Purpose::Read { Action::ReadAll(0) } else { Action::WriteAll(0) };
        Self {
            tiles: vec![tile],
            actions: vec![(Duration::ZERO, action)],
            ending: Ending::Commit,
            lingers: None,
        }
    }

    pub fn draw(rng: &SeededRng) -> Self {
        let is_read_only = rng.percent(35);
        let mut tiles: Vec<Tile> = Vec::new();
        for _ in 0..[1, 1, 2, 3, 4][rng.index(5)] {
            let tile = draw_tile(rng, is_read_only);
            if !tiles.iter().any(|other| may_clash(&tile, other)) {
                tiles.push(tile);
            }
        }
        // Slow ones are open when faults strike, and slow readers outlive many versions.
        let pause_ms = match rng.index(20) {
            0..=3 if is_read_only => 0..6000,
            0 => 0..2000,
            _ => 0..0,
        };
        let mut actions = Vec::new();
        for range in (0..tiles.len()).chain((0..rng.index(3)).map(|_| rng.index(tiles.len()))) {
            let drawn = draw_actions(rng, range, tiles[range].purpose);
            actions.extend(drawn.into_iter().map(|action| (rng.millis(pause_ms.clone()), action)));
        }
        Self::ended_anyhow(tiles, actions, rng)
    }

    /// Writes some rows of the field, at times twice, and may stay open for long afterwards.
    pub fn sweep(rows: Slice, rng: &SeededRng) -> Self {
        let mut actions = vec![(Duration::ZERO, Action::WriteAll(0))];
        if rng.percent(15) {
            actions.push((rng.millis(0..300), Action::WriteAll(0)));
        }
        if rng.percent(30) {
            let pause_ms = if rng.percent(15) { 0..16_000 } else { 0..1000 };
            actions.push((rng.millis(pause_ms), Action::ReadAll(0)));
        } else if rng.percent(80) {
            // An end call waits for no partners, so this gives its extents time to find some.
            actions.push((rng.millis(0..100), Action::ReadPart(0)));
        }
        Self::ended_anyhow(vec![Tile::of_rows(Array::Field, Purpose::Write, rows)], actions, rng)
    }

    /// Writes its tiles without a pause, so as to end together with the node's other ranks.
    pub fn of_rank(tiles: Vec<Tile>, rng: &SeededRng) -> Self {
        let action = |(range, tile): (usize, &Tile)| match tile.purpose {
            Purpose::Read => Action::ReadAll(range),
            _ if rng.percent(85) => Action::WriteAll(range),
            _ => Action::WriteParts(range),
        };
        let actions = tiles.iter().enumerate().map(|it| (Duration::ZERO, action(it))).collect();
        Self::ended_anyhow(tiles, actions, rng)
    }

    fn ended_anyhow(tiles: Vec<Tile>, actions: Vec<(Duration, Action)>, rng: &SeededRng) -> Self {
        let ending = match rng.index(20) {
            0..=1 => Ending::Abort,
            2 => Ending::Drop,
            3..=4 => Ending::DieCommitting(rng.millis(0..30)),
            _ => Ending::Commit,
        };
        Self { tiles, actions, ending, lingers: rng.percent(10).then(|| rng.millis(0..5000)) }
    }
}

/// A transaction's locked ranges may not overlap each other.
fn may_clash(a: &Tile, b: &Tile) -> bool {
    let locks = |tile: &Tile| matches!(tile.purpose, Purpose::Write | Purpose::Update);
    let meet = |a: Slice, b: Slice| a.start < b.stop && b.start < a.stop;
    a.array == b.array && locks(a) && locks(b) && meet(a.rows, b.rows) && meet(a.columns, b.columns)
}

fn draw_tile(rng: &SeededRng, is_read_only: bool) -> Tile {
    let array =
        [Array::Field, Array::Field, Array::Bytes, Array::Scratch, Array::Log][rng.index(5)];
    let purpose = match rng.index(10) {
        _ if is_read_only => Purpose::Read,
        0..=6 if array == Array::Log => Purpose::Append,
        0..=3 => Purpose::Write,
        4..=8 => Purpose::Update,
        _ => Purpose::Read,
    };
    let (rows, columns, item_bytes) = array.geometry();
    if purpose == Purpose::Append {
        let most_rows = if rng.percent(5) { 80 } else { 4 };
        return Tile::of_rows(array, purpose, Slice::of(0..1 + rng.index(most_rows)));
    }
    if rng.percent(if purpose == Purpose::Read { 30 } else { 6 }) {
        return Tile::of_rows(array, purpose, Slice::ALL);
    }
    let rows = draw_slice(rng, if array == Array::Log { 60 } else { rows }, true);
    let columns = if rng.percent(40) && item_bytes > 1 {
        Slice::ALL
    } else {
        draw_slice(rng, columns, item_bytes > 1)
    };
    Tile { array, purpose, rows, columns }
}

/// Low positions are hot.
fn draw_slice(rng: &SeededRng, length: usize, may_stride: bool) -> Slice {
    let start = rng.index(1 + rng.index(length));
    let stop = start + 1 + rng.index(1 + rng.index(length - start));
    let may_stride = may_stride || stop - start < 100;
    Slice { start, stop, step: if may_stride && rng.percent(30) { 2 + rng.index(3) } else { 1 } }
}

fn draw_actions(rng: &SeededRng, range: usize, purpose: Purpose) -> Vec<Action> {
    let read = if rng.percent(60) { Action::ReadAll(range) } else { Action::ReadPart(range) };
    let write = match rng.index(12) {
        0 => Action::Clear(range),
        1..=4 => Action::WriteParts(range),
        _ => Action::WriteAll(range),
    };
    match purpose {
        Purpose::Read if rng.percent(10) => vec![Action::ReadAtSameVersion(range)],
        Purpose::Read => vec![read],
        Purpose::Update => vec![read, write],
        _ if rng.percent(25) => vec![write, read],
        _ => vec![write],
    }
}

/// Some of `0..len`.
pub fn draw_part(rng: &SeededRng, len: usize) -> Range<usize> {
    let start = rng.index(len);
    start..len.min(start + 1 + rng.index(len - start))
}

/// Bytes that no other write has, half of them smooth enough to be compressed; or now and then
/// zeros, which the pool keeps as holes.
pub fn draw_bytes(rng: &SeededRng, len: usize) -> Bytes {
    let (mut bytes, salt) = (vec![0; len.next_multiple_of(8)], rng.bits() | 1);
    let is_smooth = salt & 2 == 0;
    if !rng.percent(4) {
        for (place, word) in (1u64..).zip(bytes.chunks_exact_mut(8)) {
            let value = if is_smooth {
                salt.wrapping_add(place).to_le_bytes()
            } else {
                xxh3_64_with_seed(&place.to_le_bytes(), salt).to_le_bytes()
            };
            word.copy_from_slice(&value);
        }
    }
    bytes.truncate(len);
    bytes.into()
}
