//! Lending a reader's memory to the network, so that a reply is decrypted straight into its place.
//!
//! A call outlives its caller: a late holder's reply may still come after the bytes have been rebuilt
//! from parity, or after the memory has gone to another block. So each call gets a loan of its own,
//! which is withdrawn as soon as the reader stops waiting for it.

use std::ops::Range;
use std::ptr::NonNull;
use std::sync::Arc;

use parking_lot::Mutex;
use saltpan_runtime::Destination;

struct Loan {
    len: usize,
    state: Mutex<State>,
}

struct State {
    /// `None` once it has been withdrawn.
    memory: Option<NonNull<[u8]>>,
    /// How many bytes, from the start, have been written.
    filled: usize,
}

// SAFETY: it stands for a `&mut [u8]`, which any one thread may use.
unsafe impl Send for State {}

impl Destination for Loan {
    fn len(&self) -> usize {
        self.len
    }

    fn fill(&self, at: Range<usize>, write: &mut dyn FnMut(&mut [u8])) -> bool {
        let mut state = self.state.lock();
        let Some(mut memory) = state.memory else { return false };
        if at.start == state.filled {
            state.filled = at.end;
        }
        // SAFETY: `lend` holds the only borrow of the memory, and does not use it. It withdraws the
        // pointer, under this lock, before that borrow ends.
        write(&mut unsafe { memory.as_mut() }[at]);
        true
    }
}

struct Withdraw(Arc<Loan>);

impl Drop for Withdraw {
    fn drop(&mut self) {
        self.0.state.lock().memory = None;
    }
}

/// Lends `out` for the time of a `call`. Also says whether all of it was written.
///
/// # Safety
///
/// The future must be dropped, and not leaked.
pub(super) async unsafe fn lend<F: Future>(
    out: &mut [u8],
    call: impl FnOnce(Arc<dyn Destination>) -> F,
) -> (F::Output, bool) {
    let (len, state) = (out.len(), State { memory: Some(out.into()), filled: 0 });
    let loan = Withdraw(Arc::new(Loan { len, state: Mutex::new(state) }));
    let answer = call(loan.0.clone()).await;
    let is_filled = loan.0.state.lock().filled == len;
    (answer, is_filled)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_reply_that_comes_after_its_reader_has_gone_writes_nothing() {
        let (mut out, mut kept) = ([0; 4], None);
        let call = |loan: Arc<dyn Destination>| {
            assert!(kept.insert(loan).fill(0..2, &mut |out| out.fill(1)));
            std::future::pending::<()>()
        };
        // SAFETY: `now_or_never` drops the future.
        assert!(unsafe { lend(&mut out, call) }.now_or_never().is_none());
        assert!(!kept.unwrap().fill(2..4, &mut |out| out.fill(2)));
        assert_eq!(out, [1, 1, 0, 0]);
    }

    #[test]
    fn memory_counts_as_filled_only_if_no_part_was_left_out() {
        for (parts, is_whole) in
            [([0..2, 2..4], true), ([0..1, 2..4], false), ([0..1, 1..3], false)]
        {
            let call = async |loan: Arc<dyn Destination>| {
                parts.into_iter().for_each(|at| _ = loan.fill(at, &mut |out| out.fill(1)));
            };
            // SAFETY: `now_or_never` drops the future.
            assert_eq!(unsafe { lend(&mut [0; 4], call).now_or_never() }, Some(((), is_whole)));
        }
    }
}
