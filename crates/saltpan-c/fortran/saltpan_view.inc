! The body of saltpan_view, for a pointer `x` of any type and rank, whose NumPy code is `dtype`.
type(saltpan_txn), intent(in) :: txn
integer, intent(in) :: range
integer, intent(out), optional :: stat
type(c_ptr) :: data
integer(int64) :: extents(max_axes)

if (.not. viewed(txn, range, dtype, rank(x), data, extents, stat)) return
call c_f_pointer(data, x, extents(:rank(x)))
