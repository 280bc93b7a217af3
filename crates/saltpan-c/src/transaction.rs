//! Transactions, and the three ways to reach their bytes: views, pins and copies.

use std::ffi::{CString, c_char, c_int, c_void};
use std::sync::Mutex;

use saltpan_client::{BeginOptions, PinnedSpan, Pool, Transaction, View};
use saltpan_proto::{Error, Intent, Reason, Result, TxnId, Version};

use crate::argument::{
    Out, buffer, give, give_list, give_shape, items, required, text, timeout, unsigned,
};
use crate::range::Range;
use crate::status::{c_string, status};

/// A `saltpan_txn`.
struct Txn {
    /// C holds bare pointers into these, so they live until the release.
    views: Vec<Mutex<Option<View>>>,
    inner: Transaction,
    id: CString,
}

/// A `saltpan_options`.
#[repr(C)]
struct Options {
    timeout_s: f64,
    version: u64,
}

impl Txn {
    fn new(inner: Transaction) -> Box<Self> {
        let views = inner.ranges().iter().map(|_| Mutex::default()).collect();
        Box::new(Self { views, id: c_string(&inner.id().to_string()), inner })
    }

    fn position(&self, range: c_int) -> Result<usize> {
        let count = self.views.len();
        usize::try_from(range).ok().filter(|&range| range < count).ok_or_else(|| {
            Error::bad_value(format!("no range {range}: the transaction has {count}, from 0"))
        })
    }

    fn view(&self, range: c_int) -> Result<View> {
        let range = self.position(range)?;
        let mut kept = self.views[range].lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        match &*kept {
            Some(view) => Ok(view.clone()),
            None => Ok(kept.insert(self.inner.view(range)?).clone()),
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_begin(
    pool: Option<&Pool>,
    ranges: *const Range,
    count: c_int,
    options: Option<&Options>,
    txn: Out<Box<Txn>>,
) -> c_int {
    // SAFETY: the header's contract.
    status(|| unsafe { begin(pool, None, ranges, count, options, txn) })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_begin_part(
    pool: Option<&Pool>,
    batch_id: *const c_char,
    ranges: *const Range,
    count: c_int,
    options: Option<&Options>,
    txn: Out<Box<Txn>>,
) -> c_int {
    // SAFETY: the header's contract.
    status(|| unsafe {
        let batch = text(batch_id, "batch_id")?.parse()?;
        begin(pool, Some(batch), ranges, count, options, txn)
    })
}

unsafe fn begin(
    pool: Option<&Pool>,
    batch: Option<TxnId>,
    ranges: *const Range,
    count: c_int,
    options: Option<&Options>,
    txn: Out<Box<Txn>>,
) -> Result<()> {
    let (pool, txn) = (required(pool, "pool")?, required(txn, "txn")?);
    // SAFETY: the header's contract.
    let ranges = unsafe { items(ranges, unsigned(count, "the number of ranges")?, "ranges") }?;
    let declared = ranges.iter().map(Range::declare).collect::<Result<Vec<_>>>()?;
    let adds =
        declared.iter().any(|it| matches!(it.0.intent, Intent::Append(_) | Intent::Update(_)));
    if adds && saltpan_client::may_be_repeated_by_dask() {
        return Err(Reason::NotRepeatable.error(
            "a Dask worker has started this program, and a repeat of its task would append or update \
             twice; use a write range, or set SALTPAN_ALLOW_REPEATS=1 if that does no harm",
        ));
    }
    let options = BeginOptions {
        may_defer_lock: false,
        at: options.map(|options| Version(options.version)).filter(|at| at.0 != 0),
        timeout: options.and_then(|options| timeout(options.timeout_s)),
        batch,
    };
    txn.write(Txn::new(pool.begin(&declared, options)?));
    Ok(())
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_assign(
    pool: Option<&Pool>,
    range: Option<&Range>,
    from: *const u8,
    bytes: usize,
) -> c_int {
    status(|| {
        let (pool, (range, _)) = (required(pool, "pool")?, required(range, "range")?.declare()?);
        let Intent::Write(index) = range.intent else {
            return Err(Error::bad_value("only a saltpan_write range can be assigned to"));
        };
        // SAFETY: the header's contract.
        pool.assign(range.array, index, unsafe { items(from, bytes, "from") }?).map(drop)
    })
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_begin_batch(pool: Option<&Pool>, batch: Out<Box<Txn>>) -> c_int {
    status(|| {
        let (pool, batch) = (required(pool, "pool")?, required(batch, "batch")?);
        batch.write(Txn::new(pool.batch()?.into()));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_view(
    txn: Option<&Txn>,
    range: c_int,
    data: Out<*mut c_void>,
    bytes: Out<usize>,
) -> c_int {
    status(|| {
        let view = required(txn, "txn")?.view(range)?;
        crate::advice::give_on_failure();
        give(data, view.as_ptr().cast());
        give(bytes, view.len());
        Ok(())
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_view_shape(
    txn: Option<&Txn>,
    range: c_int,
    axes: Out<c_int>,
    shape: *mut i64,
) -> c_int {
    status(|| {
        let txn = required(txn, "txn")?;
        let opened = &txn.inner.ranges()[txn.position(range)?];
        // SAFETY: the header's contract.
        unsafe { give_shape(axes, shape, &opened.shape) };
        Ok(())
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_copy_out(
    txn: Option<&Txn>,
    range: c_int,
    offset: u64,
    to: *mut u8,
    bytes: usize,
) -> c_int {
    status(|| {
        let txn = required(txn, "txn")?;
        // SAFETY: the header's contract.
        let to = unsafe { buffer(to, bytes, "to") }?;
        txn.inner.read_into(txn.position(range)?, offset, to)
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_copy_in(
    txn: Option<&Txn>,
    range: c_int,
    offset: u64,
    from: *const u8,
    bytes: usize,
) -> c_int {
    status(|| {
        let txn = required(txn, "txn")?;
        // SAFETY: the header's contract.
        txn.inner.write_from(txn.position(range)?, offset, unsafe { items(from, bytes, "from") }?)
    })
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_pin(
    txn: Option<&Txn>,
    range: c_int,
    offset: u64,
    bytes: usize,
    span: Out<Box<PinnedSpan>>,
) -> c_int {
    status(|| {
        let (txn, span) = (required(txn, "txn")?, required(span, "span")?);
        span.write(Box::new(txn.view(range)?.pin(offset..offset.saturating_add(bytes as u64))?));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_unpin(span: Option<Box<PinnedSpan>>) {
    crate::status::end(span);
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_version(txn: Option<&Txn>) -> u64 {
    txn.map_or(0, |txn| txn.inner.version().0)
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_id(txn: Option<&Txn>) -> *const c_char {
    txn.map_or(c"", |txn| &txn.id).as_ptr()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_commit(
    txn: Option<&Txn>,
    version: Out<u64>,
    appended_at: *mut i64,
) -> c_int {
    status(|| {
        let txn = required(txn, "txn")?;
        let mut committed = txn.inner.commit()?;
        give(version, committed.version.0);
        // A batch declares no appends, so its caller has made no room for those of its parts.
        committed.appended_at.truncate(txn.views.len());
        // SAFETY: the header's contract.
        unsafe { give_list(appended_at, &committed.appended_at) };
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_release(txn: Option<Box<Txn>>) {
    crate::status::end(txn);
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_end(txn: Option<Box<Txn>>) -> c_int {
    status(|| required(txn, "txn")?.inner.commit().map(drop))
}
