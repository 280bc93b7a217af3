//! Every MPI call that takes a buffer, with the standard's names for its parameters, and the calls
//! that start or complete one. A `*` marks a buffer. `signature` works out the rest from the names.
//!
//! `tests/mpi/test_mpi.py` checks this list against the headers of each MPI library that it runs.

use super::intercept::Call;
use super::signature::Action::*;
use super::signature::{Report, Requests};

/// Defines one exported function.
macro_rules! export {
    ($name:expr, $action:expr) => {
        const _: () = {
            #[unsafe(export_name = $name)]
            unsafe extern "C-unwind" fn wrapper(
                a: usize,
                b: usize,
                c: usize,
                d: usize,
                e: usize,
                f: usize,
                g: usize,
                h: usize,
                i: usize,
                j: usize,
                k: usize,
                l: usize,
                m: usize,
            ) -> std::ffi::c_int {
                static CALL: Call = Call::new(concat!($name, "\0"), $action);
                // SAFETY: the program's call, whose arguments the MPI standard lays down.
                unsafe { CALL.intercept([a, b, c, d, e, f, g, h, i, j, k, l, m]) }
            }
        };
    };
}

/// Defines calls under each of these prefixes and suffixes, and again with a `P` in front, which is
/// the name that Fortran's bindings and profilers use.
macro_rules! calls {
    ($affixes:tt $($($name:ident)+ => $action:expr;)+) => {
        $($(calls!(@one $affixes $name $action);)+)+
    };
    (@one [$($prefix:literal * $suffix:literal),+] $name:ident $action:expr) => {$(
        export!(concat!($prefix, stringify!($name), $suffix), $action);
        export!(concat!("P", $prefix, stringify!($name), $suffix), $action);
    )+};
}

// Point to point.
calls! {
    ["MPI_" * "", "MPI_" * "_c"]
    Send Bsend Rsend Ssend => Transfer("*buf count datatype dest tag comm");
    Recv => Transfer("*buf count datatype source tag comm status");
    Mrecv => Transfer("*buf count datatype message status");
    Imrecv => Transfer("*buf count datatype message request");
    Isend Ibsend Irsend Issend Send_init Bsend_init Rsend_init Ssend_init =>
        Transfer("*buf count datatype dest tag comm request");
    Irecv Recv_init => Transfer("*buf count datatype source tag comm request");
    Sendrecv => Transfer("*sendbuf sendcount sendtype dest sendtag \
        *recvbuf recvcount recvtype source recvtag comm status");
    Isendrecv => Transfer("*sendbuf sendcount sendtype dest sendtag \
        *recvbuf recvcount recvtype source recvtag comm request");
    Sendrecv_replace => Transfer("*buf count datatype dest sendtag source recvtag comm status");
    Isendrecv_replace => Transfer("*buf count datatype dest sendtag source recvtag comm request");
    Psend_init Precv_init => Transfer("*buf partitions count datatype peer tag comm info request");
    Pack => Pack;
    Buffer_attach => AttachBuffer { at: 0 };
    Comm_attach_buffer Session_attach_buffer => AttachBuffer { at: 1 };
    Buffer_detach => DetachBuffer { at: 0 };
    Comm_detach_buffer Session_detach_buffer => DetachBuffer { at: 1 };
}

/// Defines each collective in its blocking, nonblocking and persistent forms. Open MPI 4 has the
/// last as an extension.
macro_rules! collectives {
    ($($($name:ident $nonblocking:ident),+ => $parameters:literal;)+) => {$($(
        calls! {
            ["MPI_" * "", "MPI_" * "_c"]
            $name => Transfer($parameters);
            $nonblocking => Transfer(concat!($parameters, " request"));
        }
        calls! {
            ["MPI_" * "_init", "MPI_" * "_init_c", "MPIX_" * "_init"]
            $name => Transfer(concat!($parameters, " info request"));
        }
    )+)+};
}

collectives! {
    Bcast Ibcast => "*buf count datatype root comm";
    Gather Igather, Scatter Iscatter =>
        "*sendbuf sendcount sendtype *recvbuf recvcount recvtype root comm";
    Gatherv Igatherv =>
        "*sendbuf sendcount sendtype *recvbuf recvcounts rdispls recvtype root comm";
    Scatterv Iscatterv =>
        "*sendbuf sendcounts sdispls sendtype *recvbuf recvcount recvtype root comm";
    Allgather Iallgather, Neighbor_allgather Ineighbor_allgather,
    Alltoall Ialltoall, Neighbor_alltoall Ineighbor_alltoall =>
        "*sendbuf sendcount sendtype *recvbuf recvcount recvtype comm";
    Allgatherv Iallgatherv, Neighbor_allgatherv Ineighbor_allgatherv =>
        "*sendbuf sendcount sendtype *recvbuf recvcounts rdispls recvtype comm";
    Alltoallv Ialltoallv, Neighbor_alltoallv Ineighbor_alltoallv =>
        "*sendbuf sendcounts sdispls sendtype *recvbuf recvcounts rdispls recvtype comm";
    Alltoallw Ialltoallw, Neighbor_alltoallw Ineighbor_alltoallw =>
        "*sendbuf sendcounts sdispls sendtypes *recvbuf recvcounts rdispls recvtypes comm";
    Reduce Ireduce => "*sendbuf *recvbuf count datatype op root comm";
    Allreduce Iallreduce, Scan Iscan, Exscan Iexscan => "*sendbuf *recvbuf count datatype op comm";
    Reduce_scatter Ireduce_scatter => "*sendbuf *recvbuf recvcounts datatype op comm";
    Reduce_scatter_block Ireduce_scatter_block => "*sendbuf *recvbuf recvcount datatype op comm";
}

// One-sided.
calls! {
    ["MPI_" * "", "MPI_" * "_c"]
    Get Put => Transfer("*origin_addr origin_count origin_datatype \
        target_rank target_disp target_count target_datatype win");
    Rget Rput => Transfer("*origin_addr origin_count origin_datatype \
        target_rank target_disp target_count target_datatype win request");
    Accumulate => Transfer("*origin_addr origin_count origin_datatype \
        target_rank target_disp target_count target_datatype op win");
    Raccumulate => Transfer("*origin_addr origin_count origin_datatype \
        target_rank target_disp target_count target_datatype op win request");
    Get_accumulate => Transfer("*origin_addr origin_count origin_datatype \
        *result_addr result_count result_datatype \
        target_rank target_disp target_count target_datatype op win");
    Rget_accumulate => Transfer("*origin_addr origin_count origin_datatype \
        *result_addr result_count result_datatype \
        target_rank target_disp target_count target_datatype op win request");
    Win_create => CreateWindow;
}
calls! {
    ["MPI_" * ""]
    Fetch_and_op => Transfer("*origin_addr *result_addr datatype target_rank target_disp op win");
    Compare_and_swap =>
        Transfer("*origin_addr *compare_addr *result_addr datatype target_rank target_disp win");
    Win_attach => AttachToWindow;
    Win_detach => DetachFromWindow;
    Win_free => FreeWindow;
    Win_fence => FlushWindow { at: 1 };
    Win_complete Win_unlock_all Win_flush_all Win_flush_local_all => FlushWindow { at: 0 };
    Win_unlock Win_flush Win_flush_local => FlushTarget;
}

// Files.
calls! {
    ["MPI_" * "", "MPI_" * "_c"]
    File_read File_read_all File_read_ordered File_read_shared
    File_write File_write_all File_write_ordered File_write_shared =>
        Transfer("fh *buf count datatype status");
    File_read_at File_read_at_all File_write_at File_write_at_all =>
        Transfer("fh offset *buf count datatype status");
    File_iread File_iread_all File_iread_shared File_iwrite File_iwrite_all File_iwrite_shared =>
        Transfer("fh *buf count datatype request");
    File_iread_at File_iread_at_all File_iwrite_at File_iwrite_at_all =>
        Transfer("fh offset *buf count datatype request");
    File_read_all_begin File_read_ordered_begin File_write_all_begin File_write_ordered_begin =>
        Transfer("fh *buf count datatype");
    File_read_at_all_begin File_write_at_all_begin => Transfer("fh offset *buf count datatype");
}
calls! {
    ["MPI_" * "_end"]
    File_read_all File_read_at_all File_read_ordered
    File_write_all File_write_at_all File_write_ordered => EndSplit;
}

// Requests, and starting MPI.
calls! {
    ["MPI_" * ""]
    Start => Start(Requests::One);
    Startall => Start(Requests::List);
    Wait => Complete(Requests::One, Report::All);
    Test => Complete(Requests::One, Report::Flag);
    Request_get_status => Complete(Requests::ByValue, Report::Flag);
    Waitall => Complete(Requests::List, Report::All);
    Testall Request_get_status_all => Complete(Requests::List, Report::Flag);
    Waitany Testany Request_get_status_any => Complete(Requests::List, Report::Index);
    Waitsome Testsome Request_get_status_some => Complete(Requests::List, Report::Indices);
    Request_free => FreeRequest;
    Cancel => Cancel;
    Pready => Ready;
    Pready_range => ReadyRange;
    Pready_list => ReadyList;
    Parrived => Arrived;
    Init Init_thread Session_init => Initialize;
    Finalize Session_finalize => Finalize;
}

// MPICH's extensions. No rule covers a call that is queued on a GPU's stream.
calls! {
    ["MPIX_" * "", "MPIX_" * "_c"]
    Stream_send => Transfer("*buf count datatype dest tag comm from to");
    Stream_recv => Transfer("*buf count datatype source tag comm from to status");
    Stream_isend Stream_irecv => Transfer("*buf count datatype peer tag comm from to request");
    Send_enqueue Isend_enqueue Recv_enqueue Irecv_enqueue => Transfer("*queued");
    Allreduce_enqueue => Transfer("*queued *queued");
}
