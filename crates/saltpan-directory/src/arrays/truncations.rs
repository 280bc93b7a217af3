//! Which commits an array's truncations have taken back, for the receipts of keys.

use std::collections::VecDeque;
use std::ops::Range;

use saltpan_proto::Version;
use saltpan_proto::receipts::Standing;
use serde::{Deserialize, Serialize};

/// Beyond this many, the two oldest are merged into one of which little is known.
const MAX_TRUNCATIONS: usize = 64;
/// A truncation that takes back more leaves the earlier ones in doubt.
const MAX_KEYED_APPENDS: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Truncation {
    /// Its version, and for merged ones that of the first.
    first: Version,
    last: Version,
    /// How many rows it kept, if that is known.
    rows: Option<u64>,
    /// The array had no more rows than that at this version.
    whole_until: Version,
    /// It took back all the rows that commits with a key appended after this version.
    cut_after: Version,
}

impl Truncation {
    /// Stands for any number of truncations up to `last`, which nobody has noted.
    fn unnoted(last: Version) -> Self {
        Self { first: Version(0), last, rows: None, whole_until: Version(0), cut_after: last }
    }

    /// `is_after` says whether the commit came after a version, if it can tell.
    fn standing(self, is_after: impl Fn(Version) -> Option<bool>) -> Standing {
        match (is_after(self.whole_until), is_after(self.last), self.rows) {
            (Some(false), ..) | (_, Some(true), _) => Standing::default(),
            (_, None, _) | (.., None) => Standing::UNKNOWN,
            (.., kept_rows) => {
                let is_cut = is_after(self.cut_after) == Some(true);
                Standing { kept_rows, is_cut, is_unknown: false }
            }
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Truncations {
    /// Oldest first.
    past: Vec<Truncation>,
    /// The rows that the latest commits with a key have appended, as far as they are left. Oldest first.
    keyed_appends: VecDeque<(Version, Range<u64>)>,
}

impl Truncations {
    pub fn note_keyed_append(&mut self, now: Version, rows: Range<u64>) {
        if let Some((_, same)) = self.keyed_appends.back_mut().filter(|it| it.0 == now) {
            *same = same.start.min(rows.start)..same.end.max(rows.end);
            return;
        } else if self.keyed_appends.len() == MAX_KEYED_APPENDS {
            self.keyed_appends.pop_front();
        }
        self.keyed_appends.push_back((now, rows));
    }

    /// Notes a cut to `rows`. `previous` is the version of the array's last truncation, or 0.
    pub fn note_cut(&mut self, now: Version, rows: u64, previous: Version) {
        let first_cut = self.keyed_appends.partition_point(|(_, it)| it.end <= rows);
        let cut = self.keyed_appends.split_off(first_cut);
        let last_whole = self.keyed_appends.back().map(|it| it.0);
        // One that is cut in part stays, or the next cut would count it among those that it took.
        let part = cut.front().filter(|(_, it)| it.start < rows);
        self.keyed_appends.extend(part.map(|(version, it)| (*version, it.start..rows)));
        self.keyed_appends.shrink_to_fit();
        let (whole_until, cut_after) = match (cut.front(), last_whole) {
            _ if rows == 0 => (None, Version(0)),
            (None, _) => (last_whole, now),
            (Some((version, it)), _) if it.start < rows => (last_whole, *version),
            // A large batch writes its receipts before its own version.
            (Some((version, _)), _) => (last_whole, last_whole.unwrap_or(Version(version.0 - 1))),
        };
        let whole_until = whole_until.unwrap_or_default();
        let new = Truncation { first: now, last: now, rows: Some(rows), whole_until, cut_after };
        self.past.extend(self.unnoted(previous).into_iter().chain([new]));
        if self.past.len() > MAX_TRUNCATIONS {
            let (oldest, next) = (self.past.remove(0), &mut self.past[0]);
            let whole_until = oldest.whole_until.min(next.whole_until);
            *next =
                Truncation { first: oldest.first, whole_until, ..Truncation::unnoted(next.last) };
        }
    }

    /// With their spare capacity, and their part of a Raft snapshot.
    pub fn memory_bytes(&self) -> u64 {
        let appends = self.keyed_appends.len() * size_of::<(Version, Range<u64>)>();
        3 * (size_of_val(&*self.past) + appends) as u64
    }

    /// What those up to version `at` have left of one commit. `latest` is the array's last truncation.
    pub fn standing(
        &self,
        (latest, at): (Version, Version),
        is_after: impl Fn(Version) -> Option<bool>,
    ) -> Standing {
        self.until(latest, at)
            .map(|it| it.standing(&is_after))
            .fold(Standing::default(), Standing::and)
    }

    /// Likewise, of rows whose place in the array's history is not known.
    pub fn standing_of_any(&self, (latest, at): (Version, Version)) -> Standing {
        let standing = |Truncation { rows, .. }| Standing {
            kept_rows: rows,
            is_cut: rows == Some(0),
            is_unknown: rows.is_none(),
        };
        self.until(latest, at).map(standing).fold(Standing::default(), Standing::and)
    }

    fn until(&self, latest: Version, at: Version) -> impl Iterator<Item = Truncation> {
        self.past.iter().copied().chain(self.unnoted(latest)).filter(move |it| it.first <= at)
    }

    /// Release 0.4 noted only the version of the last one.
    fn unnoted(&self, latest: Version) -> Option<Truncation> {
        (self.past.is_empty() && latest > Version(0)).then(|| Truncation::unnoted(latest))
    }
}
