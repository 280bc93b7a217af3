# CNX4: under another I/O library, a read into a view fell short

**Found by** an independent tester (a model).

**How it showed.** Without `saltpan exec`, a `read` that went through another preloaded library ended at the view's first missing page.

**Cause.** [IMP3's fix](bug-IMP3-other-wrappers-of-read.md) left such calls alone, and the other library gave the view to the kernel.

**Fix.** A wrapper is put in front of that library, and gives it ordinary memory (`preload/layers.rs`). Replacing the library's pointer to the C library's `read` was the other option. It would miss one that makes system calls itself.

**Tests.** `test_a_read_into_a_view_is_whole_under_another_preloaded_library`.

**Cost.** The other library sees a large read into a view as pieces of 1 MiB. An address of `read` that the program itself saved before it connected passes every late wrapper, with or without such a library.
