//! Reads the same small box of a transaction's next arrays ahead, as a rank does its tile of each variable.
//!
//! Once copy calls have read two such ranges in a row, each whole, one call fetches the second and those
//! that follow it.

use std::collections::BTreeMap;
use std::sync::Mutex;

use saltpan_proto::local::{Call, MAX_RANGES_OF_CALL};

use crate::interrupt::interruptions;
use crate::memory::Slot;
use crate::remote::RemoteRange;
use crate::{Result, copy, lock};

/// A larger range takes far longer than its call. As many as one call takes fit in a slot.
const MOST_RANGE_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(crate) struct ReadAhead(Mutex<State>);

#[derive(Default)]
struct State {
    /// The range after the last that was read whole.
    expected: Option<u32>,
    /// The ranges before this one are not fetched ahead again.
    tried_until: u32,
    /// What the last call brought, and nobody has taken.
    fetched: BTreeMap<u32, Vec<u8>>,
}

impl ReadAhead {
    /// All the bytes of a read-only range, unless it is to be read alone. If a call for several fails, each
    /// is read alone, and so fails only for its own bytes. `alike` counts the ranges from this one on that
    /// are declared as the one before it is, and are as long.
    pub(crate) fn take(
        &self,
        range: &RemoteRange,
        alike: impl FnOnce(usize) -> usize,
    ) -> Result<Option<Vec<u8>>> {
        let (first, len, mut state) = (range.position, range.grid.len as usize, lock(&self.0));
        let is_expected = state.expected.replace(first + 1) == Some(first);
        if !is_expected || first < state.tried_until {
            return Ok(state.fetched.remove(&first));
        }
        let ranges = first..first + alike(MAX_RANGES_OF_CALL) as u32;
        if ranges.len() < 2 || !(1..=MOST_RANGE_BYTES).contains(&range.grid.len) {
            return Ok(None);
        }
        state.tried_until = ranges.end;
        drop(state);

        let (mut fetched, interrupted) = (BTreeMap::new(), interruptions());
        let call = |(): &(), slot: &mut Slot| Call::LoadRanges {
            txn: range.txn.handle,
            ranges: ranges.clone(),
            slot: slot.number,
        };
        let done = copy::pipeline(range, std::iter::once(()), 1, call, |(), slot| {
            // SAFETY: the node has answered, so it has done with the slot.
            let each = unsafe { slot.bytes() }.chunks(len).map(<[u8]>::to_vec);
            fetched.extend(ranges.clone().zip(each));
        });
        if interruptions() > interrupted {
            done?;
        }
        let own = fetched.remove(&first);
        lock(&self.0).fetched = fetched;
        Ok(own)
    }
}
