//! What the program has asked to be done with its signals.

pub(crate) fn is_handled(signal: libc::c_int) -> bool {
    // SAFETY: a zeroed action is valid, and the call only fills it in.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action);
        ![libc::SIG_DFL, libc::SIG_IGN].contains(&action.sa_sigaction)
    }
}
