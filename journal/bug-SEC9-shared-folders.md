# SEC9: Commands trusted shared folders

**Found by** the independent review of `817c83f`.

**Seen.** `up` took a folder that another user had prepared, with their key, and wrote through their links. `export --overwrite`
copied a stranger's mode 4777 to root's file.

**Cause.** Neither asked whose the files were.

**Fix.** `up`, `down` and `rebuild-directory` refuse a folder that another user owns or can write, their entries in it, and a way
to it through what they have put where anyone can (`standin/ownership.rs`). An export copies only the lowest nine bits, and
another user's file can only narrow them.

`exec` may use another user's pool, and wrote a `0` over the start of any file that the pool's `cgroup` led to. It now writes only to a
cgroup's file, through no link. A group is private if it has its user's name and no other member, whatever its number.

**Tests.** `test_security.py`: `up_does_not_write_through_links_*`, `an_export_does_not_take_its_mode_*`. `test_files.py`:
`up_refuses_a_folder_*`, `up_does_not_take_a_group_*`, `exec_writes_through_no_link_*`.

**Cost.** Root cannot start or stop a user's stand-ins, unless that user has called `sudo`. A pool's own folder cannot be open to a
shared group.
