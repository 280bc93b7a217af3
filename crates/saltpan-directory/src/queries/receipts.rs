//! Whether the receipts in a table still vouch for an array's rows.

use saltpan_proto::receipts::{ReceiptPage, ReceiptQuery, Standing};
use saltpan_proto::{Error, Result, User, Version};

use crate::Directory;
use crate::arrays::Segment;

/// Each is judged by every truncation.
const MAX_RUNS: usize = 1024;

impl Directory {
    pub(super) fn receipts(&self, user: &User, query: &ReceiptQuery) -> Result<ReceiptPage> {
        let ReceiptQuery { table, ref bytes, array, at, counts_older } = *query;
        self.arrays.check_not_in_doubt(table, None)?;
        let table = self.arrays.existing(table)?;
        self.arrays.check_may_read(table, user)?;
        let gone = || Error::not_found("the array whose keys were asked for has been deleted");
        let (array, at) = (self.arrays.get(array).ok_or_else(gone)?, at.unwrap_or(self.version));
        let published_at =
            if counts_older { Version(0) } else { self.arrays.published_at(array.id) };
        let versions = (array.last_truncation, at);

        let standing = |run: &Segment| {
            let is_after = |version| self.arrays.write_history.is_run_after(table.id, run, version);
            let is_older = is_after(Version(published_at.0.saturating_sub(1))).map(|it| !it);
            let is_later = match is_after(table.last_shown_by(at)) {
                Some(true) if table.may_have_shown_more(at) => is_after(at).filter(|&it| it),
                answer => answer,
            };
            match (is_older, is_later) {
                (Some(true), _) | (_, Some(true)) => Standing::GONE,
                (Some(false), Some(false)) => array.truncations.standing(versions, is_after),
                _ => Standing::UNKNOWN,
            }
        };
        let bytes = bytes.start..bytes.end.max(bytes.start);
        let mut segments = table.map.live.within(bytes);
        let runs = segments.by_ref().take(MAX_RUNS).map(|it| (it.bytes(), standing(&it))).collect();
        let next = segments.next().map(|it| it.start);
        let original_rows = array.truncations.standing_of_any(versions);
        Ok(ReceiptPage { runs, next, original_rows, rows: array.spec.rows() })
    }
}
