//! Connecting, and questions for the pool as a whole.

use std::ffi::{c_char, c_int};
use std::path::Path;

use saltpan_client::{BeginOptions, Pool, Result, spill};
use saltpan_proto::{Declared, Intent, NodeId, Outcome, Version};

use crate::argument::{Out, give, give_list, required, text, timeout, unsigned};
use crate::range::Range;
use crate::status::status;

fn adopt(pool: Pool) -> Result<Box<Pool>> {
    spill::start(&pool).map(|()| Box::new(pool))
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_connect(pool: Out<Box<Pool>>) -> c_int {
    status(|| {
        required(pool, "pool")?.write(adopt(Pool::connect()?)?);
        Ok(())
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_connect_to(
    dir: *const c_char,
    node: c_int,
    pool: Out<Box<Pool>>,
) -> c_int {
    status(|| {
        // SAFETY: the header's contract.
        let dir = Path::new(unsafe { text(dir, "dir") }?);
        let node = u32::try_from(node).ok().map(NodeId);
        required(pool, "pool")?.write(adopt(Pool::connect_to(dir, node)?)?);
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_disconnect(pool: Option<Box<Pool>>) {
    crate::status::end(pool);
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_wait_for_change(
    pool: Option<&Pool>,
    range: Option<&Range>,
    since: u64,
    timeout_s: f64,
    version: Out<u64>,
) -> c_int {
    status(|| {
        let (pool, range) = (required(pool, "pool")?, required(range, "range")?);
        let (array, index) = (range.array()?.info.id, range.index()?);
        give(version, pool.wait_for_change(array, index, Version(since), timeout(timeout_s))?.0);
        Ok(())
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_locate(
    pool: Option<&Pool>,
    range: Option<&Range>,
    most: c_int,
    nodes: *mut i64,
    bytes: *mut i64,
    count: Out<c_int>,
) -> c_int {
    status(|| {
        let (pool, range) = (required(pool, "pool")?, required(range, "range")?);
        let most: usize = unsigned(most, "the number of nodes to give")?;
        let declared =
            Declared { array: range.array()?.info.id, intent: Intent::Read(range.index()?) };
        let txn = pool.begin(&[(declared, <_>::default())], BeginOptions::default())?;
        let held = txn.locate(0)?.into_iter().take(most);
        let (ids, sizes): (Vec<_>, Vec<_>) = held.map(|(id, size)| (u64::from(id.0), size)).unzip();
        // SAFETY: the header's contract: each is null, or has room for `most`.
        unsafe {
            give_list(nodes, &ids);
            give_list(bytes, &sizes);
        }
        give(count, ids.len() as c_int);
        Ok(())
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_outcome(
    pool: Option<&Pool>,
    id: *const c_char,
    committed: Out<c_int>,
) -> c_int {
    status(|| {
        // SAFETY: the header's contract.
        let id = unsafe { text(id, "id") }?.parse()?;
        give(committed, (required(pool, "pool")?.outcome(id)? == Outcome::Committed).into());
        Ok(())
    })
}
