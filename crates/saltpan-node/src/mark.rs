//! The file that says whose a node's directory is, and in which format.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use saltpan_proto::{NodeId, PoolId};
use saltpan_upgrade::{LAST_RELEASE, Stage};
use xxhash_rust::xxh3::xxh3_64;

pub const FILE: &str = "identity";
pub const DRAFT: &str = "identity.new";
const FORMAT_LABEL: &str = " (saltpan format ";
const FORMAT: &str = "9";
/// Format 9 only adds to this one, so a node runs on it as it is, once it has marked it anew.
const EXTENDED_FORMAT: &str = "8";
/// What an upgrade converts to is format 8, so either release may finish one that the other began.
const CONVERTING: &str = "8, upgrading";
const LAST_FORMAT: &str = "7.1";

/// The stage that a directory is marked with. None if the mark is missing or damaged. An error if it
/// is another node's, or in a format that `saltpan upgrade` has no way from.
pub fn read(dir: &Path, pool: PoolId, node: NodeId) -> Result<Option<Stage>> {
    let bytes = match fs::read(dir.join(FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read?,
    };
    let text = String::from_utf8_lossy(&bytes);
    let line = text.split_once('\n').filter(|(line, sum)| sum.trim_end() == checksum(line));
    let Some((found, format)) = line.and_then(|(line, _)| line.rsplit_once(FORMAT_LABEL)) else {
        return Ok(None);
    };
    let stage = match format.trim_end_matches(')') {
        FORMAT | EXTENDED_FORMAT => Stage::Done,
        CONVERTING => Stage::Converting,
        "3" | LAST_FORMAT => Stage::Old,
        "1" => bail!(not_read("saltpan 0.1")),
        "2" | "4" | "5" | "6" | "7" => bail!(not_read("a development version of 0.2")),
        later => bail!(
            "a later release has marked it as format {later}; install that release, and do not empty it"
        ),
    };
    let owner = owner(pool, node);
    ensure!(
        found == owner,
        "it belongs to {found}, and this is {owner}; empty it, or choose another `dir`"
    );
    Ok(Some(stage))
}

/// Marks a directory as this release's, unless it is so already.
pub fn bring_up_to_date(dir: &Path, pool: PoolId, node: NodeId) -> io::Result<()> {
    match fs::read_to_string(dir.join(FILE)) {
        Ok(found) if found == text(pool, node, Stage::Done) => Ok(()),
        _ => write(dir, pool, node, Stage::Done),
    }
}

/// A power cut leaves the old mark or the new one.
pub fn write(dir: &Path, pool: PoolId, node: NodeId, stage: Stage) -> io::Result<()> {
    let mut draft = File::create(dir.join(DRAFT))?;
    draft.write_all(text(pool, node, stage).as_bytes())?;
    draft.sync_all()?;
    fs::rename(dir.join(DRAFT), dir.join(FILE))?;
    File::open(dir)?.sync_all()
}

/// Takes a directory's mark away for good, if it has one.
pub fn remove(dir: &Path) -> io::Result<()> {
    match fs::remove_file(dir.join(FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| File::open(dir)?.sync_all()),
    }
}

/// Turns down a stage in which no node of this release may run.
pub fn check_is_done(stage: Stage) -> Result<()> {
    match stage {
        Stage::Old => bail!(
            "an earlier release wrote it, and nothing in it has been changed; start and stop the \
             pool once with {LAST_RELEASE}, then run `saltpan upgrade` with this release"
        ),
        Stage::Converting => bail!("its upgrade was cut off; run `saltpan upgrade` again"),
        Stage::Done => Ok(()),
    }
}

fn not_read(writer: &str) -> String {
    format!(
        "{writer} wrote it, in a format that this release does not read, and nothing in it has been \
         changed; start the pool with that version, and move its data to a new pool with \
         `saltpan backup` and `restore`, or `saltpan export` and `import`"
    )
}

fn text(pool: PoolId, node: NodeId, stage: Stage) -> String {
    let format = match stage {
        Stage::Old => LAST_FORMAT,
        Stage::Converting => CONVERTING,
        Stage::Done => FORMAT,
    };
    let line = format!("{}{FORMAT_LABEL}{format})", owner(pool, node));
    format!("{line}\n{}\n", checksum(&line))
}

fn owner(pool: PoolId, node: NodeId) -> String {
    format!("node {node} of pool {pool}")
}

fn checksum(line: &str) -> String {
    format!("{:016x}", xxh3_64(line.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flash_dir::FlashDir;

    #[test]
    fn any_other_format_is_refused_untouched_with_its_own_remedy() {
        for (format, remedy) in [
            ("1", "`saltpan export`"),
            ("3", "1a7b8c16"),
            ("6", "`saltpan backup`"),
            ("7", "start the pool with that version"),
            ("7.1", "1a7b8c16"),
            (CONVERTING, "`saltpan upgrade` again"),
            ("99", "do not empty it"),
        ] {
            let temp = tempfile::tempdir().unwrap();
            let found = format!("node 1 of pool {} (saltpan format {format})", PoolId(1));
            let mark = format!("{found}\n{}\n", checksum(&found));
            fs::write(temp.path().join(FILE), &mark).unwrap();
            let refusal = FlashDir::claim(temp.path(), PoolId(1), NodeId(1)).err().unwrap();
            assert!(format!("{refusal:#}").contains(remedy), "{refusal:#}");
            assert_eq!(fs::read_to_string(temp.path().join(FILE)).unwrap(), mark);
            assert_eq!(fs::read_dir(temp.path()).unwrap().count(), 1);
        }
    }
}
