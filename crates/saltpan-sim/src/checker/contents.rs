//! Replays the commits, in the order of their versions, on plain arrays in memory. Every byte that
//! any read gave must be the model's at that read's version, under the reader's own writes.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::{RangeMap, RangeSet};
use saltpan_proto::{Committed, Version};
use xxhash_rust::xxh3::xxh3_64;

use crate::arrays::{Array, Purpose, Tile};
use crate::history::{Begun, History, Step, Txn};
use crate::{Promise, Violation};

#[derive(Clone, Default)]
struct Model {
    bytes: Vec<u8>,
    written_at: RangeMap<usize, Version>,
}

/// A version holds its own commit, so that comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Commits,
    SeesWhatItReads,
    SeesWhatItWrites,
}

/// A part whose end call has staged it.
type Part<'a> = (&'a Txn, &'a Begun, &'a Committed);

pub fn check(history: &History) -> Result<(), Violation> {
    let mut models = Array::ALL.map(|array| Model {
        bytes: vec![0; array.first_rows(history.nodes) * array.row_bytes()],
        ..Model::default()
    });
    let numbered = || history.transactions.iter().enumerate();
    let begun = || numbered().filter_map(|(place, txn)| Some((place, txn, txn.begun()?)));
    let mut events = Vec::new();
    for (place, txn, begun) in begun() {
        let commit = txn.committed().map(|commit| (commit.version, Event::Commits));
        let sights = [
            (begun.version, Event::SeesWhatItReads),
            (begun.write_version, Event::SeesWhatItWrites),
        ];
        events.extend(commit.into_iter().chain(sights).map(|when| (when, place, txn, begun)));
    }
    events.sort_by_key(|(when, ..)| *when);
    // What a run that was cut short never found out makes everything after it unknown.
    let unsettled = begun()
        .filter(|(_, txn, _)| txn.commit_called.is_some() && (txn.is_in_doubt() || !txn.is_over));
    let horizon = unsettled.map(|(.., begun)| begun.version).min().unwrap_or(Version(u64::MAX));
    let (mut cached, mut staged) = (BTreeMap::new(), BTreeMap::<usize, Vec<Part>>::new());
    for ((_, event), place, txn, begun) in
        events.into_iter().take_while(|((version, _), ..)| *version <= horizon)
    {
        let parts = txn.batch.map(|batch| staged.entry(batch).or_default());
        match (event, txn.committed(), parts) {
            (Event::Commits, Some(commit), Some(parts)) => {
                let batch = txn.batch.map(|batch| &history.transactions[batch]);
                if batch.and_then(Txn::committed).is_some_and(|it| it.version <= commit.version) {
                    let name = txn.describe();
                    return Promise::Final.broken(format!("{name} was staged after its batch"));
                }
                parts.push((txn, begun, commit));
            }
            (Event::Commits, Some(commit), None) if txn.tiles.is_empty() => {
                publish(&mut models, staged.get(&place).map_or(&[], Vec::as_slice), commit)?;
            }
            (Event::Commits, Some(commit), None) => apply(&mut models, txn, begun, commit, None)?,
            (Event::SeesWhatItWrites, _, Some(parts)) => {
                check_reads(&with_staged(&models, parts)?, txn, begun, event, &mut cached)?;
            }
            _ => check_reads(&models, txn, begun, event, &mut cached)?,
        }
    }
    Ok(())
}

/// The arrays as the next part of a batch finds those that it writes: without the batch's rows.
fn with_staged(models: &[Model], parts: &[Part]) -> Result<Vec<Model>, Violation> {
    let (mut copies, log) = (models.to_vec(), Array::Log as usize);
    let end = (models[log].bytes.len() / Array::Log.row_bytes()) as u64;
    for &(txn, begun, staged) in parts {
        let appended_at = staged.appended_at.iter().map(|row| end + row).collect();
        apply(&mut copies, txn, begun, &Committed { appended_at, ..*staged }, None)?;
    }
    copies[log].bytes.truncate(models[log].bytes.len());
    Ok(copies)
}

/// Gives every part the batch's version. Only one array is ever appended to.
fn publish(models: &mut [Model], parts: &[Part], commit: &Committed) -> Result<(), Violation> {
    with_staged(models, parts)?;
    for &(txn, begun, staged) in parts {
        let place = |row| commit.appended_at.first().map(|first| first + row);
        let appended_at = staged.appended_at.iter().filter_map(place).collect();
        apply(models, txn, begun, &Committed { appended_at, ..*commit }, Some(commit.version))?;
    }
    Ok(())
}

/// One range as its transaction sees it.
struct View {
    bytes: Vec<u8>,
    written: RangeSet<usize>,
}

impl View {
    fn of_zeros(len: usize) -> Self {
        Self { bytes: vec![0; len], written: RangeSet::new() }
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.bytes[offset..offset + bytes.len()].copy_from_slice(bytes);
            self.written.insert(offset..offset + bytes.len());
        }
    }
}

fn take_step(views: &mut [View], step: &Step) {
    match *step {
        Step::Write { range, offset, ref bytes } => views[range].write(offset, bytes),
        Step::Clear { range } => {
            let view = &mut views[range];
            for gap in view.written.gaps(&(0..view.bytes.len())).collect::<Vec<_>>() {
                view.write(gap.start, &vec![0; gap.len()]);
            }
        }
        Step::Read { .. } => {}
    }
}

fn check_reads(
    models: &[Model],
    txn: &Txn,
    begun: &Begun,
    event: Event,
    cached: &mut BTreeMap<u128, u64>,
) -> Result<(), Violation> {
    let is_due = |tile: &Tile| (tile.purpose == Purpose::Read) == (event == Event::SeesWhatItReads);
    let mut views = Vec::new();
    for (tile, &len) in txn.tiles.iter().zip(&begun.lens) {
        if !is_due(tile) {
            views.push(View::of_zeros(len));
            continue;
        }
        let model = &models[tile.array as usize].bytes;
        let runs = tile.runs(model.len());
        let expected_len: usize = runs.iter().map(Range::len).sum();
        if len != expected_len || txn.at.is_some_and(|at| at != begun.version) {
            return Promise::Visible.broken(format!(
                "{} has {len} bytes of {tile:?}, not {expected_len}",
                txn.describe()
            ));
        }
        let mut view = View::of_zeros(len);
        if matches!(tile.purpose, Purpose::Read | Purpose::Update) {
            view.bytes = runs.into_iter().map(|run| &model[run]).collect::<Vec<_>>().concat();
        }
        views.push(view);
    }
    for step in &txn.steps {
        take_step(&mut views, step);
        let Step::Read { range, bytes, returned, result: Ok(seen) } = step else { continue };
        let expected = &views[*range].bytes[bytes.clone()];
        if !is_due(&txn.tiles[*range]) {
            continue;
        } else if seen.bytes != expected {
            let at =
                seen.bytes.iter().zip(expected).position(|(seen, due)| seen != due).unwrap_or(0);
            let sample = |bytes: &[u8]| format!("{:02x?}", &bytes[at..bytes.len().min(at + 8)]);
            let (name, tile, place) = (txn.describe(), txn.tiles[*range], bytes.start + at);
            return Promise::Visible.broken(format!(
                "{name} read {} for {} at byte {place} of {tile:?}, at {:.3?}",
                sample(&seen.bytes),
                sample(expected),
                returned.at
            ));
        }
        let hash = xxh3_64(expected);
        if *cached.entry(seen.cache_key).or_insert(hash) != hash {
            return Promise::Visible
                .broken(format!("{} has a cache key that stood for other bytes", txn.describe()));
        }
    }
    Ok(())
}

/// Commits at `sibling` are of its own batch, and no breach of its locks.
fn apply(
    models: &mut [Model],
    txn: &Txn,
    begun: &Begun,
    commit: &Committed,
    sibling: Option<Version>,
) -> Result<(), Violation> {
    let mut views: Vec<_> = begun.lens.iter().map(|&len| View::of_zeros(len)).collect();
    txn.steps.iter().for_each(|step| take_step(&mut views, step));
    let mut appended_at = commit.appended_at.iter();
    for (tile, view) in
        txn.tiles.iter().zip(views).filter(|(tile, _)| tile.purpose != Purpose::Read)
    {
        let model = &mut models[tile.array as usize];
        if tile.purpose == Purpose::Append {
            let (told, end) =
                (appended_at.next(), (model.bytes.len() / tile.array.row_bytes()) as u64);
            if told != Some(&end) {
                return Promise::Serialized
                    .broken(format!("{} appended at {told:?}, not at {end}", txn.describe()));
            }
            model.bytes.extend(view.bytes);
            continue;
        }
        // The array may have grown since, but the range is what it was at begin.
        let mut packed = 0;
        for run in tile.runs(model.bytes.len()) {
            let run = run.start..run.end.min(run.start + view.bytes.len() - packed);
            let is_rival = |other| {
                !begun.is_lock_deferred && other > begun.write_version && Some(other) != sibling
            };
            if let Some(other) = model.overwrite(&run, &view, packed, is_rival, commit.version) {
                let name = txn.describe();
                return Promise::Serialized
                    .broken(format!("commit {other} wrote to {tile:?} while {name} held it"));
            }
            packed += run.len();
        }
    }
    Ok(())
}

impl Model {
    /// Writes what `view` wrote from `packed` on into `run`, unless another commit got in between.
    fn overwrite(
        &mut self,
        run: &Range<usize>,
        view: &View,
        packed: usize,
        is_rival: impl Fn(Version) -> bool,
        commit: Version,
    ) -> Option<Version> {
        if run.is_empty() {
            return None;
        }
        if let Some((_, &other)) =
            self.written_at.overlapping(run).find(|(_, other)| is_rival(**other))
        {
            return Some(other);
        }
        let within = packed..packed + run.len();
        for written in view.written.overlapping(&within) {
            let from = written.start.max(within.start)..written.end.min(within.end);
            let to = run.start + from.start - packed..run.start + from.end - packed;
            self.bytes[to.clone()].copy_from_slice(&view.bytes[from]);
            self.written_at.insert(to, commit);
        }
        None
    }
}
