# SRV2: xarray decoded a served variable otherwise than in the pool

**Found by** an independent tester (a model).

**How it showed.** A `float32` scale was applied in `float64`, so the eighth digit differed. Byte strings were not masked. In format 3, `_Unsigned="false"` with a fill over 127 raised.

**Cause.** xarray's decoding goes by the *types* of attributes, and Zarr's attributes are JSON.

| For a `float32` scale | Verdict |
|---|---|
| Some other JSON for the scale | xarray takes `np.dtype(type(scale))`, and no JSON gives `float32`. |
| The codec `fixedscaleoffset` | It divides in `float64` and rounds once, so it gives other bits. It also comes before masking, and tensorstore lacks it. |
| Leave the variable out | Much satellite data is packed so. |
| **Serve it unpacked, by xarray's own operations in `float32`** | Chosen. Every client gets the pool's values. Twice the bytes are sent for `int16`. |

| For byte strings in format 3, where xarray can mask none | Verdict |
|---|---|
| Serve them as text, by `_Encoding` | The values would be `str`, and need not be UTF-8. |
| Serve such a dataset only in format 2 | One attribute would break every reader of format 3, with "group not found". |
| **Format 3 lacks the variable, and names it and the remedy** | Chosen. The manual's example now opens format 2. |

**The rule for marks** (`files/zarr/marks.rs`): a client has one typed fill value, and JSON for the rest. So a mark that JSON cannot hold becomes the fill value, and an array with two is left out by name.
Siblings that this cures: a complex `missing_value`, several values in `_FillValue`, and text that masked byte strings only when served.

**What the test found.** It compares 400 pairs of packing and marks with the pool. For big-endian integers with `_Unsigned="true"`, the pool was the one that was wrong: xarray masks the fill value with its bytes swapped.
The engine now gives xarray those in native order.

**Exports and archives** had the same overflow, and lost complex marks, an export's bytes and an archive's text. Those are fixed. They stay packed: an archive's chunks are the array's bytes, and an export must import to the bit.
So xarray unpacks them in `float64`, exactly as it does a store of its own `to_zarr`. An archive is of format 3, so xarray masks no byte strings there. Reads through the pool are not affected.

**Not copied.** For 32-bit counts of time with a `float32` scale, offset and a fill value, xarray rounds to `float32` in the pool, and a client keeps `float64`.

**Tests.** `tests/serving/test_decoding.py` and `tests/archives/test_decoding.py`.
