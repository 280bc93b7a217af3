//! Names with slashes. The empty one is the top.

pub(crate) fn join(group: &str, part: &str) -> String {
    if group.is_empty() { part.into() } else { format!("{group}/{part}") }
}

pub(crate) fn parent(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(parent, _)| parent)
}
