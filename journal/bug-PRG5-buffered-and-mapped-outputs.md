# PRG5: output that had not moved a file's date was lost (partly open)

**Found by** an independent tester (a model).

**How it showed.** After a restart a file had only the resumed steps' output, with exit 0.

**Cause.** Python's files were flushed by the check of variables, which `declare_restartable` turns off. A store to a page that is dirty already leaves a mapped file's date alone. C++ streams have their own buffers.

**Fix.** `_restarts/buffers.py` flushes all of Python's open files. A file that is mapped before a loop is written back as that begins, so the next store moves its date.

**Tests.** `jobs/test_outputs.py`: "buffered, and not checked" and "mapped".

**Cost.** One `msync` for each such mapping. A search of Python's heap whenever a step, or the code before a loop, leaves a new file open for writing.

**What is left.** C++ keeps no list of its streams, so `test_a_cxx_stream_keeps_the_steps_lines` stays marked. Counting every open file as an output would refuse jobs with a lock file, and would not save lines that are appended.

**RST7.** Another independent tester (a model) showed the same loss under `declare_restartable` for a netCDF-4 file with no `sync`, a compressed file, and a Python file from before `import saltpan` or `gc.freeze()`.
The first two buffer inside their libraries. The last is not found by `buffers.flush`. No fix has been tried. `test_what_a_compressor_still_holds_is_not_lost_in_silence` shows the second.
