//! What to do with a node's directory that is in another format.

/// The release whose stopped pools `saltpan upgrade` converts.
pub const LAST_RELEASE: &str = "saltpan 0.2 (commit 1a7b8c16)";

/// Why a node does not open a directory with this mark, and the remedy.
pub(crate) fn refusal(format: &str) -> String {
    let moved = |writer: &str| {
        format!(
            "{writer} wrote it, in a format that this release does not read, and nothing in it has \
             been changed; start the pool with that version, and move its data to a new pool with \
             `saltpan backup` and `restore`, or `saltpan export` and `import`"
        )
    };
    match format {
        "1" => moved("saltpan 0.1"),
        "2" | "4" | "5" | "6" | "7" => moved("a development version of 0.2"),
        "3" | "7.1" => format!(
            "it is in format {format}, and nothing in it has been changed; start and stop the pool \
             once with {LAST_RELEASE}, then run `saltpan upgrade` with this release"
        ),
        _ => format!(
            "a later release has marked it as format {format}; install that release, and do not empty it"
        ),
    }
}
