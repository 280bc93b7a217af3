//! The libraries that this process has loaded: finding symbols in them, and changing where their
//! references to other libraries' functions point.

use std::collections::BTreeMap;
use std::ffi::{CStr, CString, c_int, c_void};
use std::ops::Range;
use std::sync::Mutex;

use libc::{Elf64_Phdr, Elf64_Sym};
use saltpan_proto::PAGE_BYTES;

const PAGE: usize = PAGE_BYTES as usize;
// From elf.h.
const DT_PLTRELSZ: usize = 2;
const DT_HASH: usize = 4;
const DT_STRTAB: usize = 5;
const DT_SYMTAB: usize = 6;
const DT_RELA: usize = 7;
const DT_RELASZ: usize = 8;
const DT_JMPREL: usize = 23;
const DT_GNU_HASH: usize = 0x6FFF_FEF5;
const STT_FUNC: u8 = 2;
const STB_WEAK: u8 = 2;
const SHN_UNDEF: u16 = 0;
// From dlfcn.h.
const RTLD_DL_SYMENT: c_int = 1;
/// The kinds of relocation that store a symbol's address.
const ADDRESS_RELOCATIONS: [u32; 3] =
    if cfg!(target_arch = "aarch64") { [257, 1025, 1026] } else { [1, 6, 7] };

#[repr(C)]
struct Relocation {
    offset: usize,
    kind: u32,
    symbol: u32,
    addend: isize,
}

/// An object's reference to a symbol.
pub struct Reference {
    pub is_weak: bool,
    pub bound_to: usize,
}

/// A library or the program. It stays loaded for as long as this lives.
pub struct Object {
    handle: *mut c_void,
    is_program: bool,
    base: usize,
    segments: &'static [Elf64_Phdr],
}

fn objects() -> Vec<Object> {
    type Found = Vec<(CString, usize, *const Elf64_Phdr, usize)>;
    unsafe extern "C" fn note(info: *mut libc::dl_phdr_info, _: usize, to: *mut c_void) -> c_int {
        // SAFETY: the loader passes an object's description, and the list that it was given.
        let (info, found) = unsafe { (&*info, &mut *to.cast::<Found>()) };
        // SAFETY: its name is a C string.
        let path = unsafe { CStr::from_ptr(info.dlpi_name) }.to_owned();
        found.push((path, info.dlpi_addr as usize, info.dlpi_phdr, info.dlpi_phnum.into()));
        0
    }
    let mut found = Found::new();
    // SAFETY: `note` takes this list. Opening an object that is loaded already runs nothing, waits
    // until another thread has finished loading it, and keeps its headers mapped.
    unsafe {
        libc::dl_iterate_phdr(Some(note), (&raw mut found).cast());
        let open = |(path, base, first, count): (CString, _, _, _)| {
            let handle = libc::dlopen(path.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
            let segments = (!handle.is_null()).then(|| std::slice::from_raw_parts(first, count))?;
            Some(Object { handle, is_program: path.is_empty(), base, segments })
        };
        found.into_iter().filter_map(open).collect()
    }
}

impl Object {
    /// From it, or from a library that it needs.
    fn symbol(&self, name: &CStr) -> Option<usize> {
        // SAFETY: the handle is open.
        Some(unsafe { libc::dlsym(self.handle, name.as_ptr()) } as usize).filter(|&it| it != 0)
    }

    /// A program that is not position-independent has a stub for each function whose address it
    /// takes. `dlsym` finds that stub, but it is no definition.
    fn defines(&self, name: &CStr) -> bool {
        let Some(address) = self.symbol(name).filter(|&it| self.contains(it)) else { return false };
        let mut entry = std::ptr::null_mut();
        // SAFETY: a zeroed description is valid, and the call gives a symbol's entry or null.
        unsafe {
            let mut info: libc::Dl_info = std::mem::zeroed();
            libc::dladdr1(address as *const c_void, &mut info, &mut entry, RTLD_DL_SYMENT);
            entry.cast::<Elf64_Sym>().as_ref().is_none_or(|it| it.st_shndx != SHN_UNDEF)
        }
    }

    fn addresses(
        &self,
        chosen: impl Fn(&Elf64_Phdr) -> bool,
    ) -> impl Iterator<Item = Range<usize>> {
        self.segments.iter().filter(move |it| chosen(it)).map(|segment| {
            let start = self.base + segment.p_vaddr as usize;
            start..start + segment.p_memsz as usize
        })
    }

    pub fn contains(&self, address: usize) -> bool {
        self.addresses(|it| it.p_type == libc::PT_LOAD).any(|it| it.contains(&address))
    }

    fn is_own(&self) -> bool {
        self.contains(objects as *const () as usize)
    }

    fn data(&self) -> impl Iterator<Item = Range<usize>> {
        self.addresses(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W != 0)
    }

    /// Stores a word in its data.
    fn patch(&self, slot: usize, value: usize) {
        if self.data().any(|data| data.contains(&slot)) {
            self.store(slot, value);
        }
    }

    /// Stores a word, even where the loader has made that read-only.
    fn store(&self, slot: usize, value: usize) {
        static STORING: Mutex<()> = Mutex::new(());
        let has = |flag| {
            let mut all = self.addresses(|it| it.p_type == libc::PT_LOAD && it.p_flags & flag != 0);
            all.any(|it| it.contains(&slot))
        };
        let mut sealed = self.addresses(|it| it.p_type == libc::PT_GNU_RELRO);
        let is_sealed = !has(libc::PF_W)
            || sealed.any(|it| (it.start / PAGE..it.end / PAGE).contains(&(slot / PAGE)));
        let rights = libc::PROT_READ | if has(libc::PF_X) { libc::PROT_EXEC } else { 0 };
        let _one_at_a_time = crate::support::lock(&STORING);
        // SAFETY: the slot is an aligned word of this object's, so other threads see one value or the
        // other.
        unsafe {
            let protect =
                |rights| libc::mprotect((slot / PAGE * PAGE) as *mut c_void, PAGE, rights);
            if !is_sealed {
                (slot as *mut usize).write_volatile(value);
            } else if protect(rights | libc::PROT_WRITE) == 0 {
                (slot as *mut usize).write_volatile(value);
                protect(rights);
            }
        }
    }

    /// An entry of its dynamic section.
    fn dynamic(&self, tag: usize) -> Option<usize> {
        let section = self.addresses(|it| it.p_type == libc::PT_DYNAMIC).next()?;
        // SAFETY: the section is a list of tags and values.
        let entries = unsafe { slice::<[usize; 2]>(section) };
        entries.iter().take_while(|it| it[0] != 0).find(|it| it[0] == tag).map(|it| it[1])
    }

    /// The loader has added the base to most such entries, but not to all.
    fn table(&self, tag: usize) -> Option<usize> {
        self.dynamic(tag).map(|it| if it < self.base { self.base + it } else { it })
    }

    /// Only its hash table says how many symbols it has.
    fn symbol_count(&self) -> Option<usize> {
        // SAFETY: the loader reads the same tables in the same way.
        unsafe {
            let Some(table) = self.table(DT_GNU_HASH).map(|it| it as *const u32) else {
                return Some(*(self.table(DT_HASH)? as *const u32).add(1) as usize);
            };
            let [buckets, first, filter_words] = [0, 1, 2].map(|at| *table.add(at) as usize);
            let starts = table.add(4 + 2 * filter_words);
            let last_start = (0..buckets).map(|at| *starts.add(at) as usize).max()?;
            let ends_chain = |symbol: &usize| *starts.add(buckets + symbol - first) & 1 == 1;
            (last_start >= first.max(1)).then(|| (last_start..).find(ends_chain))?.map(|it| it + 1)
        }
    }

    /// The functions that it exports: each one's name, and the word that says where it is.
    fn functions(&self) -> Option<impl Iterator<Item = (&CStr, usize)>> {
        let (symbols, names) = (self.table(DT_SYMTAB)?, self.table(DT_STRTAB)?);
        Some((0..self.symbol_count()?).filter_map(move |nth| {
            // SAFETY: the table has this many symbols, and each has a name.
            unsafe {
                let symbol = (symbols as *const Elf64_Sym).add(nth);
                let name = || CStr::from_ptr((names + (*symbol).st_name as usize) as *const _);
                let is_function = (*symbol).st_info & 0xF == STT_FUNC;
                (is_function && (*symbol).st_shndx != SHN_UNDEF)
                    .then(|| (name(), &raw const (*symbol).st_value as usize))
            }
        }))
    }

    fn rebind(&self, target: &impl Fn(&CStr, Reference) -> Option<usize>) -> Option<()> {
        let address = |tag| self.table(tag);
        let (symbols, names) = (address(DT_SYMTAB)?, address(DT_STRTAB)?);
        for (table, bytes) in [(DT_RELA, DT_RELASZ), (DT_JMPREL, DT_PLTRELSZ)] {
            let Some((table, bytes)) = address(table).zip(self.dynamic(bytes)) else { continue };
            // SAFETY: the loader has read the same tables in the same way.
            unsafe {
                let is_address =
                    |it: &&Relocation| ADDRESS_RELOCATIONS.contains(&it.kind) && it.addend == 0;
                for relocation in
                    slice::<Relocation>(table..table + bytes).iter().filter(is_address)
                {
                    let symbol = &*(symbols as *const Elf64_Sym).add(relocation.symbol as usize);
                    let name = CStr::from_ptr((names + symbol.st_name as usize) as *const _);
                    let slot = self.base + relocation.offset;
                    let is_weak = symbol.st_info >> 4 == STB_WEAK;
                    let bound_to = (slot as *const usize).read_unaligned();
                    if let Some(value) = target(name, Reference { is_weak, bound_to }) {
                        self.patch(slot, value);
                    }
                }
            }
        }
        Some(())
    }
}

impl Drop for Object {
    fn drop(&mut self) {
        // SAFETY: `objects` opened it.
        unsafe { libc::dlclose(self.handle) };
    }
}

/// # Safety
/// The addresses must hold values of this type.
unsafe fn slice<'a, T>(addresses: Range<usize>) -> &'a [T] {
    // SAFETY: the caller's promise.
    unsafe {
        std::slice::from_raw_parts(addresses.start as *const T, addresses.len() / size_of::<T>())
    }
}

/// A symbol of any other library, even of one that was opened for one user's sake, as Python opens
/// MPI. That library then stays loaded.
pub fn find(name: &CStr) -> Option<usize> {
    let libraries = objects().into_iter().filter(|it| !it.is_program && !it.is_own());
    let (address, library) = libraries.filter_map(|it| Some((it.symbol(name)?, it))).next()?;
    std::mem::forget(library);
    Some(address)
}

/// Whether the process's calls of a function come to this library before any other.
pub fn is_first_to_define(name: &CStr) -> bool {
    objects().iter().find(|it| it.defines(name)).is_some_and(Object::is_own)
}

/// Where the process's calls of a function come first.
pub fn first_definition(name: &CStr) -> Option<usize> {
    objects().iter().find(|it| it.defines(name))?.symbol(name)
}

/// How many objects have ever been loaded.
pub fn count() -> u64 {
    unsafe extern "C" fn note(info: *mut libc::dl_phdr_info, _: usize, to: *mut c_void) -> c_int {
        // SAFETY: the loader passes an object's description, and the number that it was given.
        unsafe { *to.cast::<u64>() = (*info).dlpi_adds };
        1
    }
    let mut count = 0u64;
    // SAFETY: `note` takes this number.
    unsafe { libc::dl_iterate_phdr(Some(note), (&raw mut count).cast()) };
    count
}

/// A function that this library exports.
pub fn own(name: &CStr) -> Option<usize> {
    static HANDLE: std::sync::OnceLock<usize> = std::sync::OnceLock::new();
    let find = || objects().into_iter().find(Object::is_own).map_or(0, |it| it.handle as usize);
    // SAFETY: this library is never unloaded, so its handle stays good.
    let address = unsafe { libc::dlsym(*HANDLE.get_or_init(find) as *mut c_void, name.as_ptr()) };
    Some(address as usize).filter(|&it| it != 0)
}

/// Points each reference that a `chosen` object makes at `target(name, reference)`, if that is something.
pub fn rebind(
    chosen: impl Fn(&Object) -> bool,
    target: impl Fn(&CStr, Reference) -> Option<usize>,
) {
    objects().iter().filter(|it| !it.is_own() && chosen(it)).for_each(|it| _ = it.rebind(&target));
}

/// Has the loader give `wrapper_of(name)` from now on, in place of the function that the wrapper calls.
/// Other functions of that name are left alone, since that one may look them up in its turn.
/// `note(wrapper, function)` comes before each change. A library that is changed stays loaded.
pub fn redirect(wrapper_of: impl Fn(&CStr) -> Option<usize>, note: impl Fn(usize, usize)) {
    let mut wrapped = BTreeMap::new();
    for library in objects().into_iter().filter(|it| !it.is_program && !it.is_own()) {
        let mut is_changed = false;
        for (name, slot) in library.functions().into_iter().flatten() {
            let Some(wrapper) = wrapper_of(name) else { continue };
            // SAFETY: it is an aligned word of the library's, and looking a name up has no other effect.
            let (offset, next) = unsafe {
                let next = libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) as usize;
                ((slot as *const usize).read_volatile(), next)
            };
            let function = library.base.wrapping_add(offset);
            let first = *wrapped.entry(wrapper).or_insert(if next == 0 { function } else { next });
            if function == first && function != wrapper {
                note(wrapper, function);
                library.store(slot, wrapper.wrapping_sub(library.base));
                is_changed = true;
            }
        }
        if is_changed {
            std::mem::forget(library);
        }
    }
}

/// If the process's calls of a function go to another object than the C library, leads them to `wrapper`.
/// `note` is first told where they went.
pub fn precede_layer(name: &CStr, wrapper: usize, note: impl FnOnce(usize)) -> Option<()> {
    // SAFETY: looking a name up has no other effect.
    let of_c_library = unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) } as usize;
    global(name).filter(|&it| it != of_c_library)?;
    let layer = objects().into_iter().find(|it| it.defines(name)).filter(|it| !it.is_own())?;
    let function = layer.symbol(name).filter(|&it| it != of_c_library)?;
    note(function);
    for (_, slot) in layer.functions()?.filter(|it| it.0 == name) {
        layer.store(slot, wrapper.wrapping_sub(layer.base));
    }
    std::mem::forget(layer);
    rebind(|_| true, |other, it| (other == name && it.bound_to == function).then_some(wrapper));
    Some(())
}

/// Stores some bytes at each of some addresses in libraries' code. Returns whether it could.
pub fn overwrite(mut changes: impl Iterator<Item = (usize, Vec<u8>)>) -> bool {
    let libraries = objects();
    changes.all(|(start, bytes)| {
        let Some(library) = libraries.iter().find(|it| it.contains(start)) else { return false };
        for slot in (start / 8 * 8..start + bytes.len()).step_by(8) {
            // SAFETY: it is an aligned word of the library's.
            let old = unsafe { (slot as *const [u8; 8]).read_volatile() };
            let new = |at: usize| *bytes.get((slot + at).wrapping_sub(start)).unwrap_or(&old[at]);
            library.store(slot, usize::from_ne_bytes(std::array::from_fn(new)));
        }
        // SAFETY: they are bytes of the library's.
        bytes == unsafe { slice::<u8>(start..start + bytes.len()) }
    })
}

/// Replaces the pointers that a library has to one of its own functions.
/// Returns whether it has replaced any.
pub fn replace_pointers(function: usize, replacement: usize) -> bool {
    let Some(library) = objects().into_iter().find(|it| it.contains(function)) else {
        return false;
    };
    let mut is_replaced = false;
    for data in library.data() {
        for slot in (data.start.next_multiple_of(8)..data.end - 7).step_by(8) {
            // SAFETY: it is an aligned word of the library's data.
            if unsafe { (slot as *const usize).read_volatile() } == function {
                library.patch(slot, replacement);
                // SAFETY: as above.
                is_replaced |= unsafe { (slot as *const usize).read_volatile() } == replacement;
            }
        }
    }
    is_replaced
}

/// The definition that the program itself would find.
pub fn global(name: &CStr) -> Option<usize> {
    // SAFETY: looking a name up has no other effect.
    Some(unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) } as usize).filter(|&it| it != 0)
}
