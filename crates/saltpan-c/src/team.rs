//! Teams: collective calls and steps.

use std::ffi::{CString, c_char, c_int};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};

use saltpan_client::Pool;
use saltpan_proto::{Error, Result};
use saltpan_team::{self as team, Element, Reduction, SaveEvery, Team, Variables};

use crate::argument::{Out, buffer, give, items, required, text, unsigned};
use crate::status::{c_string, status};

/// The id of the latest step's batch. A process has one team.
static BATCH: Mutex<Option<CString>> = Mutex::new(None);
/// Whether that step saves.
static SAVES: AtomicBool = AtomicBool::new(false);

/// A program may make its output files before it connects.
#[used]
#[unsafe(link_section = ".init_array")]
static FOLLOW_FILES: extern "C" fn() = follow_files;

extern "C" fn follow_files() {
    team::follow_files();
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_team_join(pool: Option<&Pool>, team: Out<&'static Team>) -> c_int {
    status(|| {
        required(team, "team")?.write(Team::join(Some(required(pool, "pool")?))?);
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_team_rank(team: Option<&Team>) -> c_int {
    team.map_or(-1, |team| team.rank().cast_signed())
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_team_size(team: Option<&Team>) -> c_int {
    team.map_or(-1, |team| team.size().cast_signed())
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_barrier(team: Option<&Team>) -> c_int {
    status(|| required(team, "team")?.barrier())
}

/// The library's own memory cannot spill, so a long message goes in slabs. All ranks' make up this much.
const ROUND_BYTES: usize = 4 << 20;

fn slab_bytes(senders: usize) -> usize {
    (ROUND_BYTES / senders).max(1 << 10)
}

/// The last is short, and may be empty.
fn slabs(bytes: usize, senders: usize) -> impl Iterator<Item = std::ops::Range<usize>> {
    let most = slab_bytes(senders);
    (0..=bytes).step_by(most).map(move |at| at..bytes.min(at + most))
}

/// Copies a rank's next slab if there is room, and counts it. Gives whether another follows.
fn receive(to: &mut [u8], given: &mut usize, slab: &[u8], senders: usize) -> bool {
    let (start, end, has_more) = (*given, *given + slab.len(), slab.len() == slab_bytes(senders));
    if end == to.len() || (has_more && end < to.len()) {
        to[start..end].copy_from_slice(slab);
    }
    *given = end;
    has_more
}

fn check_length(own: usize, other: usize) -> Result<()> {
    if own != other {
        return Err(Error::bad_value(format!(
            "this rank has {own} bytes, and another gave {other}"
        )));
    }
    Ok(())
}

fn product(count: usize, each_bytes: usize) -> Result<usize> {
    let bytes = count.checked_mul(each_bytes).filter(|&bytes| isize::try_from(bytes).is_ok());
    bytes.ok_or_else(|| Error::bad_value(format!("{count} items cannot fit in memory")))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_broadcast(
    team: Option<&Team>,
    data: *mut u8,
    bytes: usize,
    root: c_int,
) -> c_int {
    status(|| {
        let (team, root) = (required(team, "team")?, unsigned(root, "root")?);
        let bytes = product(bytes, 1)?;
        if team.rank() == root {
            // SAFETY: the header's contract. The root's data may be read-only.
            let data = unsafe { items(data, bytes, "data") }?;
            return slabs(bytes, 1)
                .try_for_each(|slab| team.broadcast(&data[slab], root).map(drop));
        }
        // SAFETY: the header's contract.
        let data = unsafe { buffer(data, bytes, "data") }?;
        let mut given = 0;
        // The root's length decides the rounds, so that a rank that expects another stays in step.
        loop {
            let part = team.broadcast(&[], root)?;
            if !receive(data, &mut given, &part, 1) {
                return check_length(bytes, given);
            }
        }
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_allreduce(
    team: Option<&Team>,
    values: *mut u8,
    count: usize,
    dtype: *const c_char,
    op: c_int,
) -> c_int {
    status(|| {
        // SAFETY: the header's contract.
        let element = match unsafe { text(dtype, "dtype") }? {
            "f4" => Element::Float32,
            "f8" => Element::Float64,
            "i4" => Element::Int32,
            "i8" => Element::Int64,
            "u8" => Element::Uint64,
            other => {
                return Err(Error::bad_value(format!(
                    "bad dtype {other:?}: use f4, f8, i4, i8 or u8"
                )));
            }
        };
        let reductions = [Reduction::Sum, Reduction::Prod, Reduction::Min, Reduction::Max];
        let reduction = usize::try_from(op).ok().and_then(|op| reductions.get(op));
        let reduction = reduction.ok_or(Error::bad_value("bad op: use sum, prod, min or max"))?;
        // SAFETY: the header's contract.
        let values = unsafe { buffer(values, product(count, element.bytes())?, "values") }?;
        required(team, "team")?.allreduce(values, element, *reduction)
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_allgather(
    team: Option<&Team>,
    own: *const u8,
    bytes: usize,
    all: *mut u8,
) -> c_int {
    status(|| {
        let team = required(team, "team")?;
        let all_bytes = product(team.size() as usize, bytes)?;
        let (size, mut own) = (team.size() as usize, own);
        if !all.is_null() && own.addr() < all.addr() + all_bytes && all.addr() < own.addr() + bytes
        {
            // SAFETY: the header's contract. In its final place, no other rank's slab overwrites it.
            own = unsafe {
                let place = all.add(team.rank() as usize * bytes);
                place.copy_from(own, bytes);
                place
            };
        }
        let (mut given, mut own_slabs, mut has_more) = (vec![0; size], slabs(bytes, size), true);
        while std::mem::take(&mut has_more) {
            let slab = own_slabs.next().unwrap_or_default();
            // SAFETY: the header's contract.
            let parts = team.allgather(&unsafe { items(own, bytes, "own") }?[slab])?;
            // SAFETY: likewise. `own` may lie inside it, and is no longer borrowed.
            let all = unsafe { buffer(all, all_bytes, "all") }?;
            for (rank, part) in parts.iter().enumerate() {
                has_more |=
                    receive(&mut all[rank * bytes..][..bytes], &mut given[rank], part, size);
            }
        }
        given.into_iter().try_for_each(|other| check_length(bytes, other))
    })
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_declare_restartable(team: Option<&Team>) -> c_int {
    status(|| required(team, "team")?.set_variables(Variables::Declared))
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_steps(team: Option<&Team>, count: i64) -> c_int {
    status(|| begin_loop(team, count, SaveEvery::default()))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_steps_saving(
    team: Option<&Team>,
    count: i64,
    save_every: *const c_char,
) -> c_int {
    // SAFETY: the header's contract.
    status(|| begin_loop(team, count, unsafe { text(save_every, "save_every") }?.parse()?))
}

fn begin_loop(team: Option<&Team>, count: i64, save_every: SaveEvery) -> Result<()> {
    let (team, count) = (required(team, "team")?, unsigned(count, "count")?);
    team::note_input_files();
    team.begin_loop(None, count, 0, save_every).map(drop)
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_step_saves(_team: Option<&Team>) -> c_int {
    SAVES.load(Ordering::Relaxed).into()
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_once(team: Option<&Team>) -> c_int {
    saltpan_steps(team, 1)
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_next_step(team: Option<&Team>, number: Out<i64>) -> c_int {
    status(|| {
        let (team, number) = (required(team, "team")?, required(number, "number")?);
        let step = team.next_step()?;
        if step.is_none() {
            team::forget_input_files();
        }
        *BATCH.lock().unwrap_or_else(PoisonError::into_inner) =
            step.map(|step| c_string(&step.batch.to_string()));
        SAVES.store(step.is_some_and(|step| step.saves), Ordering::Relaxed);
        number.write(step.map_or(-1, |step| step.number.cast_signed()));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_step_id(_team: Option<&Team>) -> *const c_char {
    BATCH.lock().unwrap_or_else(PoisonError::into_inner).as_deref().unwrap_or(c"").as_ptr()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_step_log(team: Option<&Team>, line: *const c_char) -> c_int {
    // SAFETY: the header's contract.
    status(|| required(team, "team")?.log(unsafe { text(line, "text") }?))
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_finish(team: Option<&Team>) -> c_int {
    status(|| required(team, "team")?.finish().map(|()| team::forget_input_files()))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_set_state(
    team: Option<&Team>,
    key: *const c_char,
    data: *const u8,
    bytes: usize,
) -> c_int {
    status(|| {
        // SAFETY: the header's contract.
        let (key, data) = unsafe { (text(key, "key")?, items(data, product(bytes, 1)?, "data")?) };
        required(team, "team")?.with_state(|state| drop(state.insert(key.into(), data.into())))
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn saltpan_get_state(
    team: Option<&Team>,
    key: *const c_char,
    data: *mut u8,
    bytes: usize,
    found: Out<c_int>,
) -> c_int {
    status(|| {
        // SAFETY: the header's contract.
        let (key, data) = unsafe { (text(key, "key")?, buffer(data, product(bytes, 1)?, "data")?) };
        let value = required(team, "team")?.state_value(key)?;
        if let Some(kept) = value.as_ref().map(Vec::len).filter(|&kept| kept != bytes) {
            return Err(Error::bad_value(format!(
                "the state {key:?} has {kept} bytes, not {bytes}"
            )));
        }
        give(found, value.map(|value| data.copy_from_slice(&value)).is_some().into());
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_begin_repeatable(_team: Option<&Team>) {
    team::begin_repeatable();
}

#[unsafe(no_mangle)]
extern "C" fn saltpan_end_repeatable(_team: Option<&Team>) {
    team::end_repeatable();
}
