# DS13: Positions beyond the end wrapped round

**Found by** the independent review of `817c83f`.

**Seen.** `v.isel(x=[4])` on a length of 4 read column 0, and `x=[-5]` read column 3.

**Cause.** The backend took positions modulo the length. xarray's lazy layers check nothing, and each adds the length to a
negative position.

**Fix.** `Bounded`, the outermost lazy layer, checks each selection against the shape that it is applied to. The backend checks
too. `Bounded` also keeps xarray from taking `[-4::-1]`, on a length of 3, for the whole axis.

**Tests.** `test_datasets.py`: `a_list_of_positions_*`. `test_files.py`: `positions_outside_either_end_raise`,
`a_slice_backwards_*`.

**Cost.** A minimum and a maximum of each list. It overrides a private method of xarray.
