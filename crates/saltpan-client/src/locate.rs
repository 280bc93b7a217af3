//! Finds the socket of a program's node.

use std::path::{Path, PathBuf};

use saltpan_proto::local::SYSTEM_SOCKET;
use saltpan_proto::shell;

use crate::trust::variable;
use crate::{Error, NodeId, Result};

/// The sockets that the environment points to, best first.
pub(crate) fn from_environment() -> Result<Vec<PathBuf>> {
    if let Some(socket) = variable("SALTPAN_SOCKET") {
        return Ok(vec![socket.into()]);
    }
    let Some(dir) = variable("SALTPAN_POOL") else { return Ok(vec![SYSTEM_SOCKET.into()]) };
    let node = variable("SALTPAN_NODE").map(|text| {
        text.to_str().and_then(|text| text.parse().ok()).map(NodeId).ok_or_else(|| {
            Error::bad_value(format!("SALTPAN_NODE is {text:?}; set it to a node's number"))
        })
    });
    in_pool(Path::new(&dir), node.transpose()?)
}

/// The socket of one stand-in node, or those of all of them in order.
pub(crate) fn in_pool(dir: &Path, node: Option<NodeId>) -> Result<Vec<PathBuf>> {
    let run = dir.join("run");
    let socket = |node: u32| run.join(format!("node-{node}.sock"));
    if let Some(NodeId(node)) = node {
        return Ok(vec![socket(node)]);
    }
    let number = |name: &str| name.strip_prefix("node-")?.strip_suffix(".sock")?.parse().ok();
    let entries = run.read_dir().into_iter().flatten().flatten();
    let mut nodes: Vec<u32> = entries.filter_map(|e| number(e.file_name().to_str()?)).collect();
    if nodes.is_empty() {
        return Err(Error::unavailable(format!(
            "no node is running in {}; start the pool with `saltpan up --pool {}`",
            dir.display(),
            shell::quoted(dir.display())
        )));
    }
    nodes.sort_unstable();
    Ok(nodes.into_iter().map(socket).collect())
}
