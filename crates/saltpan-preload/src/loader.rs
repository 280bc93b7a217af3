//! Tells whether the dynamic loader is among a thread's callers, as it is in a library's constructor.

use std::ops::Range;

use libc::{Elf64_Ehdr, Elf64_Phdr};

/// The loader would be further up only under a constructor that is itself this deep.
const MOST_FRAMES: usize = 128;

/// Whether this thread may hold the loader's lock, without which no new thread gets far.
pub fn is_calling() -> bool {
    let mut callers = [std::ptr::null_mut(); MOST_FRAMES];
    // SAFETY: it fills at most this many places.
    let count = unsafe { libc::backtrace(callers.as_mut_ptr(), MOST_FRAMES as libc::c_int) };
    let loader = addresses();
    callers[..count as usize].iter().any(|caller| loader.contains(&caller.addr()))
}

/// From its own headers, since asking the loader would take its lock.
fn addresses() -> Range<usize> {
    // SAFETY: the kernel says where it has mapped the loader, which starts with its ELF headers.
    unsafe {
        let base = libc::getauxval(libc::AT_BASE) as usize;
        let Some(file) = std::ptr::with_exposed_provenance::<Elf64_Ehdr>(base).as_ref() else {
            return 0..0;
        };
        let first = std::ptr::with_exposed_provenance::<Elf64_Phdr>(base + file.e_phoff as usize);
        let segments = std::slice::from_raw_parts(first, file.e_phnum.into());
        let ends = segments.iter().map(|segment| (segment.p_vaddr + segment.p_memsz) as usize);
        base..base + ends.max().unwrap_or(0)
    }
}
