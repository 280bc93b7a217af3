//! What the client library has told this one, when the program connected.

use std::ffi::c_void;
use std::ops::Range;
use std::sync::OnceLock;

use saltpan_proto::preload::Client;

/// A process may have several copies of the client: Python's, and that of an extension in C. Each
/// knows only its own spans.
static CLIENTS: [OnceLock<Client>; 16] = [const { OnceLock::new() }; 16];
static CLIENT: &OnceLock<Client> = &CLIENTS[0];

/// Returns whether it is the first.
pub fn remember(client: Client) -> bool {
    for (nth, slot) in CLIENTS.iter().enumerate() {
        if slot.set(client).is_ok() {
            return nth == 0;
        } else if slot.get().is_some_and(|known| std::ptr::fn_addr_eq(known.pin, client.pin)) {
            return false;
        }
    }
    crate::support::die("the program has too many copies of libsaltpan; link it dynamically")
}

fn clients() -> impl Iterator<Item = &'static Client> {
    CLIENTS.iter().map_while(OnceLock::get)
}

/// False if the client has loaded this library itself, too late to come before the C library.
pub fn is_preloaded() -> bool {
    CLIENT.get().is_none_or(|client| client.is_preloaded)
}

pub fn is_connected() -> bool {
    CLIENT.get().is_some()
}

/// Whether some of these addresses are a view's, even one so small that it is no span.
pub fn has_view(addresses: &Range<usize>) -> bool {
    !addresses.is_empty() && clients().any(|it| (it.has_view)(addresses.start, addresses.end))
}

/// How much memory the process's copies of views may take, before they go to files.
pub fn staging_bytes() -> usize {
    CLIENT.get().map_or(0, |client| client.node_memory_bytes / 16).clamp(16 << 20, 1 << 30)
}

/// # Safety
/// The program must have given up the bytes at these addresses, which lie in one span.
pub unsafe fn discard(addresses: Range<usize>) {
    // SAFETY: the caller's promise.
    clients().for_each(|client| unsafe { (client.discard)(addresses.start, addresses.end) });
}

/// Keeps part of a view in memory until it is dropped.
pub struct Pin(*mut c_void, &'static Client);

// SAFETY: the client lets any thread drop a pin.
unsafe impl Send for Pin {}

/// `None` if the node has no room.
pub fn pin(addresses: Range<usize>) -> Option<Pin> {
    clients().find_map(|client| {
        let handle = (client.pin)(addresses.start, addresses.end);
        (!handle.is_null()).then(|| Pin(handle, client))
    })
}

impl Drop for Pin {
    fn drop(&mut self) {
        // SAFETY: the client's `pin` returned it, and it is given back once.
        unsafe { (self.1.unpin)(self.0) };
    }
}
