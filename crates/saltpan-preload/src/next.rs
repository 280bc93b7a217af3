//! Finds the functions that this library stands in front of.

use std::ffi::{CStr, c_void};
use std::sync::Mutex;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

use crate::support::lock;

/// Wrappers that the loader now gives for another library's function, each with that function.
static REDIRECTED: Mutex<Vec<(usize, usize)>> = Mutex::new(Vec::new());

pub fn note_redirection(wrapper: usize, function: usize) {
    lock(&REDIRECTED).push((wrapper, function));
}

/// Leads the program's calls of some functions to their wrappers, if this library was loaded late.
pub fn wrap_late(names: &[&CStr]) {
    let wrapper_of = |name: &CStr| names.contains(&name).then(|| crate::loaded::own(name))?;
    crate::loaded::redirect(wrapper_of, note_redirection);
    crate::loaded::rebind(|_| true, |name, _| wrapper_of(name));
}

/// Leads to the wrappers those calls that would go straight to the functions behind them, however
/// this library was loaded. Calls that go to another library's wrapper still do.
pub fn wrap_direct_calls(names: &[&CStr]) {
    let wrapper_of = |name: &CStr| names.contains(&name).then(|| crate::loaded::own(name))?;
    crate::loaded::redirect(wrapper_of, note_redirection);
    let if_direct = |name: &CStr, reference: crate::loaded::Reference| {
        let function = |wrapper| behind_wrapper(wrapper as *mut c_void) as usize;
        wrapper_of(name).filter(|&wrapper| reference.bound_to == function(wrapper))
    };
    crate::loaded::rebind(|_| true, if_direct);
}

pub fn behind_wrapper(found: *mut c_void) -> *mut c_void {
    let redirected = lock(&REDIRECTED);
    redirected.iter().find(|it| it.0 == found as usize).map_or(found, |it| it.1 as *mut c_void)
}

/// Before glibc 2.36, `dlsym` may give a function's oldest version. On x86-64, those of conditions,
/// `lio_listio`, `posix_spawn` and `timer_create` differ from the ones that programs are linked to.
fn find_next(name: &CStr) -> *mut c_void {
    let version = match name.to_bytes() {
        b"pthread_cond_wait" | b"pthread_cond_timedwait" => Some(c"GLIBC_2.3.2"),
        b"lio_listio" | b"lio_listio64" => Some(c"GLIBC_2.4"),
        b"posix_spawn" | b"posix_spawnp" => Some(c"GLIBC_2.15"),
        b"timer_create" => Some(c"GLIBC_2.3.3"),
        _ => None,
    };
    // SAFETY: looking a name up has no other effect.
    unsafe {
        let found = libc::dlsym(libc::RTLD_NEXT, name.as_ptr());
        let of = |version: &CStr| libc::dlvsym(libc::RTLD_NEXT, name.as_ptr(), version.as_ptr());
        let is_oldest = |_: &&CStr| cfg!(target_arch = "x86_64") && found == of(c"GLIBC_2.2.5");
        version.filter(is_oldest).map_or(found, of)
    }
}

/// The definition of a function that the program would have called without this library.
pub struct Next {
    name: &'static CStr,
    found: AtomicPtr<c_void>,
}

impl Next {
    /// `name` ends in a zero byte.
    pub const fn new(name: &'static str) -> Self {
        let Ok(name) = CStr::from_bytes_with_nul(name.as_bytes()) else { panic!("a bad name") };
        Self { name, found: AtomicPtr::new(std::ptr::null_mut()) }
    }

    /// Null if there is none.
    #[inline]
    pub fn address(&self) -> *mut c_void {
        self.get_or(|| find_next(self.name))
    }

    /// Looks also in libraries that were opened for one user's sake.
    #[inline]
    pub fn address_anywhere(&self) -> Option<usize> {
        let found = self.get_or(|| match self.address() {
            found if found.is_null() => crate::loaded::find(self.name).unwrap_or(0) as *mut c_void,
            found => found,
        });
        Some(found as usize).filter(|&it| it != 0)
    }

    pub fn name(&self) -> &'static str {
        self.name.to_str().unwrap_or_default()
    }

    #[inline]
    fn get_or(&self, find: impl FnOnce() -> *mut c_void) -> *mut c_void {
        let mut found = self.found.load(Relaxed);
        if found.is_null() {
            found = behind_wrapper(find());
            self.found.store(found, Relaxed);
        }
        found
    }
}

/// Defines functions of the C library under each of their names. In the body, `$next` is the C
/// library's own. Some are cancellation points, so a thread may unwind through them.
macro_rules! interpose {
    ($([$($name:literal),+] $next:ident $arguments:tt -> $result:ty $body:block)+) => {
        $($(interpose!(@one $name $next $arguments -> $result $body);)+)+
    };
    (@one $name:literal $next:ident ($($argument:ident: $type:ty),*) -> $result:ty $body:block) => {
        const _: () = {
            static NEXT: $crate::next::Next = $crate::next::Next::new(concat!($name, "\0"));

            #[unsafe(export_name = $name)]
            unsafe extern "C-unwind" fn wrapper($($argument: $type),*) -> $result {
                // SAFETY: the C library's function of this name has this type, and the caller has
                // made the promises that it asks for.
                unsafe {
                    let Some(address) = NEXT.address_anywhere() else {
                        $crate::support::die(concat!("the C library has no ", $name))
                    };
                    let $next: unsafe extern "C-unwind" fn($($type),*) -> $result =
                        std::mem::transmute(address);
                    $body
                }
            }

            // A signal handler may be the first to call it, and must not look anything up.
            #[used]
            #[unsafe(link_section = ".init_array")]
            static FIND_EARLY: extern "C" fn() = {
                extern "C" fn find() {
                    NEXT.address();
                }
                find
            };
        };
    };
}
pub(crate) use interpose;
