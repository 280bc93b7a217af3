//! Replays the commits, in the order of their versions, on plain arrays in memory. Every byte that
//! any read gave must be the model's at that read's version, under the reader's own writes.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::{RangeMap, RangeSet};
use saltpan_proto::{Committed, Version};
use xxhash_rust::xxh3::xxh3_64;

use crate::arrays::{Array, Purpose};
use crate::history::{Begun, History, Step, Txn};
use crate::{Promise, Violation};

#[derive(Default)]
struct Model {
    bytes: Vec<u8>,
    written_at: RangeMap<usize, Version>,
}

pub fn check(history: &History) -> Result<(), Violation> {
    let mut models = Array::ALL.map(|array| Model {
        bytes: vec![0; array.first_rows(history.nodes) * array.row_bytes()],
        ..Model::default()
    });
    let begun = || history.transactions.iter().filter_map(|txn| Some((txn, txn.begun()?)));
    let commits = begun().filter_map(|(txn, begun)| {
        txn.committed().map(|commit| (commit.version, Some(commit), txn, begun))
    });
    let mut events: Vec<_> =
        commits.chain(begun().map(|(txn, begun)| (begun.version, None, txn, begun))).collect();
    events.sort_by_key(|(version, commit, ..)| (*version, commit.is_none()));
    // What a run that was cut short never found out makes everything after it unknown.
    let unsettled = begun()
        .filter(|(txn, _)| txn.commit_called.is_some() && (txn.is_in_doubt() || !txn.is_over));
    let horizon = unsettled.map(|(_, begun)| begun.version).min().unwrap_or(Version(u64::MAX));
    let mut cached = BTreeMap::new();
    for (_, commit, txn, begun) in
        events.into_iter().take_while(|(version, ..)| *version <= horizon)
    {
        match commit {
            Some(commit) => apply(&mut models, txn, begun, commit)?,
            None => check_reads(&models, txn, begun, &mut cached)?,
        }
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
    cached: &mut BTreeMap<u128, u64>,
) -> Result<(), Violation> {
    let mut views = Vec::new();
    for (tile, &len) in txn.tiles.iter().zip(&begun.lens) {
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
        if seen.bytes != expected {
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

fn apply(
    models: &mut [Model],
    txn: &Txn,
    begun: &Begun,
    commit: &Committed,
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
            if let Some(other) = model.overwrite(&run, &view, packed, begun.version, commit.version)
            {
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
        begun: Version,
        commit: Version,
    ) -> Option<Version> {
        if run.is_empty() {
            return None;
        }
        if let Some((_, &other)) =
            self.written_at.overlapping(run).find(|(_, other)| **other > begun)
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
