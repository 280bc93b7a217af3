# Three suspicions about the client

| Suspicion | Verdict |
|---|---|
| A commit that the node does not admit keeps its locks. | Real, and fixed: [CL15](bug-CL15-end-call-not-admitted.md). |
| After a socket error of its own, the node reuses slots that are still mapped. | Real, and fixed: [CL14](bug-CL14-slots-after-a-socket-error.md). |
| A view that is kept after its commit loses a tile's last extent, if that has only edge bytes. | Not real. |

The commit does map none of such an extent. But the directory frees an extent only when bytes of it are released, or the last of its series (`directory/series/mod.rs`). Some of every series
stays mapped, and the view pins that version. `engine::a_view_that_outlives_its_commit_keeps_an_extent_that_has_only_edge_bytes` makes such an extent, and reads it a minute later.
