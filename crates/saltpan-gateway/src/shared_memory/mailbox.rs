//! The memory of one connection's [`Mailbox`].

use std::fs::File;
use std::io;

use rustix::fs::SealFlags;
use saltpan_proto::mailbox::Mailbox;

use super::mapping::Mapping;

/// The node's side of a mailbox. Its pages are the program's, which can no longer free them. So no look
/// at it can take memory, or wait for anything that the program does.
pub(crate) struct MappedMailbox(Mapping);

impl MappedMailbox {
    /// The file for the program to map.
    pub fn create() -> io::Result<File> {
        super::create_of_fixed_size("saltpan-mailbox", Mailbox::BYTES)
    }

    /// Maps that file, once the program has given it all its pages. The program can make this slow.
    pub fn open(file: &File) -> io::Result<Self> {
        let mapping = Mapping::new(file, 0..Mailbox::BYTES)?;
        // This forbids holes, and leaves the mappings that exist writable.
        rustix::fs::fcntl_add_seals(file, SealFlags::FUTURE_WRITE | SealFlags::SEAL)?;
        if !mapping.is_resident(0..Mailbox::BYTES) {
            return Err(io::Error::other("the program has not filled its mailbox"));
        }
        mapping.populate(0..Mailbox::BYTES);
        Ok(Self(mapping))
    }

    pub fn get(&self) -> &Mailbox {
        // SAFETY: the mapping starts on a page and lives as long as `self`, and its file cannot shrink. Any
        // bits are a `Mailbox`, which is all atomics.
        unsafe { &*self.0.bytes(0..Mailbox::BYTES).cast() }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use rustix::fs::FallocateFlags;

    use super::*;

    #[test]
    fn only_a_mailbox_that_has_all_its_pages_for_good_is_opened() {
        let filled = |bytes: u64| {
            let file = MappedMailbox::create().unwrap();
            file.write_all_at(&vec![0; bytes as usize], 0).map(|()| file).unwrap()
        };
        assert!(MappedMailbox::open(&filled(Mailbox::BYTES - 4096)).is_err());
        let unsealable = filled(Mailbox::BYTES);
        rustix::fs::fcntl_add_seals(&unsealable, SealFlags::SEAL).unwrap();
        assert!(MappedMailbox::open(&unsealable).is_err());

        let file = filled(Mailbox::BYTES);
        let mailbox = MappedMailbox::open(&file).unwrap();
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        assert!(rustix::fs::fallocate(&file, punch, 0, Mailbox::BYTES).is_err());
        mailbox.get().set_watched(true);
    }
}
