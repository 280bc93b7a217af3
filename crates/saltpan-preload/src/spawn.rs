//! Follows the files that `posix_spawn` opens for a child. The C library does that between the fork and
//! the `exec`, by calls that pass no wrapper, so the parent logs them as its own.

use std::ffi::{CStr, c_char, c_int};

use libc::{AT_FDCWD, O_PATH};

use crate::exec::{List, starting};
use crate::file_log::{is_kept, logged, of_flags};
use crate::next::interpose;
use crate::undo::{Change, open};

/// The start of `posix_spawn_file_actions_t`, from spawn.h.
#[repr(C)]
struct Actions {
    allocated: c_int,
    used: c_int,
    first: *const Action,
}

/// glibc's `__spawn_action`. No header has it, but releases have only ever added kinds.
#[repr(C)]
struct Action {
    kind: c_int,
    operands: Operands,
}

const DUPLICATE: c_int = 1;
const OPEN: c_int = 2;
const ENTER_PATH: c_int = 3;
const ENTER_DESCRIPTOR: c_int = 4;

#[repr(C)]
union Operands {
    descriptors: [c_int; 2],
    open: Open,
    path: *const c_char,
}

#[repr(C)]
#[derive(Clone, Copy)]
struct Open {
    descriptor: c_int,
    path: *const c_char,
    flags: c_int,
    mode: libc::mode_t,
}

/// Gives `work` the folder that the child has under a descriptor after these actions, or -1 if it has
/// none. `AT_FDCWD` stands for its working folder.
unsafe fn with_folder(done: &[Action], wanted: c_int, work: &mut dyn FnMut(c_int)) {
    let Some((last, earlier)) = done.split_last() else { return work(wanted) };
    // SAFETY: an action's kind says which operands it has, and its path is a C string.
    unsafe {
        let (operands, is_working) = (&last.operands, wanted == AT_FDCWD);
        let path = match last.kind {
            ENTER_PATH if is_working => operands.path,
            OPEN if operands.open.descriptor == wanted => operands.open.path,
            ENTER_DESCRIPTOR if is_working => {
                return with_folder(earlier, operands.descriptors[0], work);
            }
            DUPLICATE if operands.descriptors[1] == wanted => {
                return with_folder(earlier, operands.descriptors[0], work);
            }
            _ => return with_folder(earlier, wanted, work),
        };
        with_folder(earlier, AT_FDCWD, &mut |dir| {
            let folder = open(dir, CStr::from_ptr(path), O_PATH);
            work(folder.as_ref().map_or(-1, |it| it.0))
        });
    }
}

/// Spawns within the logging of each open from the one at `from` on. Gives an error's number, or zero.
unsafe fn logging(actions: &[Action], from: usize, spawn: &dyn Fn() -> c_int) -> c_int {
    let Some(at) = (from..actions.len()).find(|&at| actions[at].kind == OPEN) else {
        return spawn();
    };
    // SAFETY: the action is an open, whose path is a C string. `errno` is this thread's own.
    unsafe {
        let Open { path, flags, .. } = actions[at].operands.open;
        // The parent has no descriptor to mark, so the saving cannot wait for the first write.
        let change = Change { may_only_read: false, is_counted: false, ..of_flags(flags as usize) };
        let mut result = 0;
        with_folder(&actions[..at], AT_FDCWD, &mut |dir| {
            // A spawn that fails may have emptied the file already, so the open always counts.
            let call = || {
                result = logging(actions, at + 1, spawn);
                0
            };
            if logged(change, dir as usize, path.expose_provenance(), call) != 0 {
                result = *libc::__errno_location();
            }
        });
        result
    }
}

/// # Safety
/// They must be what `posix_spawn` takes.
unsafe fn spawning(
    program: (*const c_char, bool),
    actions: *const Actions,
    given: List,
    spawn: impl Fn(List) -> c_int,
) -> c_int {
    // SAFETY: the caller's promise.
    unsafe {
        starting(program, given, |variables| {
            match actions.as_ref().filter(|it| is_kept() && it.used > 0) {
                Some(it) => {
                    logging(std::slice::from_raw_parts(it.first, it.used as usize), 0, &|| {
                        spawn(variables)
                    })
                }
                None => spawn(variables),
            }
        })
    }
}

interpose! {
    ["posix_spawn"]
    next(a: usize, program: *const c_char, actions: *const Actions, d: usize, e: usize, given: List) -> c_int {
        spawning((program, false), actions, given, |variables| next(a, program, actions, d, e, variables))
    }
    ["posix_spawnp"]
    next(a: usize, program: *const c_char, actions: *const Actions, d: usize, e: usize, given: List) -> c_int {
        spawning((program, true), actions, given, |variables| next(a, program, actions, d, e, variables))
    }
}
