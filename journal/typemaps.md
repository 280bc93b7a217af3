# A pending call keeps its datatype as plain data

A receive into a view is unpacked when it completes, and the program may have freed the datatype by then. saltpan kept the handle alive. MPICH 4.0 packs some types short once about 780 handles
are in use, so those holds could give wrong bytes to a program that is right on ordinary memory (CL86). [Two limits](trial-of-memory.md) narrowed that, and could not close it: the program can make its types after ours were counted.

| Option | Why, or why not |
|---|---|
| Lower the limits further | Even one hold can be the one too many. |
| Wrap every call that makes a type, and stop there | It stops programs that are right, and misses types that MPI makes itself. |
| Record the constructors, and make the type again at the wait | It takes handles at the wait, when the program may have none to spare. |
| **Read the type into a tree of blocks, and pack by that** | It keeps no handle at all. |

We chose the last, for MPICH's ABI before version 5. Other libraries keep a reference, as before. Both limits are gone: 2,000 pending receives with a type each now run on MPICH 4.0.
A test makes 3,000 random nested types, and compares each byte's place with `MPI_Pack`'s. Its first form proved nothing, since a view of 64 KiB is ordinary memory, and gets no copy. A second test,
which expected a refusal and got none, showed that.

One way to keep a handle remained. A send whose request the program frees is kept until it completes, and a persistent request keeps its type. Under MPICH 4.0 that stops the program, with a message.
