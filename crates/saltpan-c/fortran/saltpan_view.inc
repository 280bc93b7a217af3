! The body of saltpan_view, for a pointer `x` of any type, whose NumPy code is `dtype`.
type(saltpan_txn), intent(in) :: txn
integer, intent(in) :: range
integer, intent(out), optional :: stat
type(c_ptr) :: data
integer(int64) :: extents(max_axes)

if (.not. viewed(txn, range, dtype, rank(x), data, extents, stat)) return
select rank (x)
rank (1); call c_f_pointer(data, x, extents(:1))
rank (2); call c_f_pointer(data, x, extents(:2))
rank (3); call c_f_pointer(data, x, extents(:3))
rank (4); call c_f_pointer(data, x, extents(:4))
rank (5); call c_f_pointer(data, x, extents(:5))
rank (6); call c_f_pointer(data, x, extents(:6))
rank (7); call c_f_pointer(data, x, extents(:7))
rank default; call fail("a view has 1 to 7 dimensions", stat)
end select
