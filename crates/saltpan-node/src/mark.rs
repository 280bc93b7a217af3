//! The file that says whose a node's directory is, and in which format.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use saltpan_proto::{NodeId, PoolId};
use saltpan_upgrade::{Format, Stage};
use xxhash_rust::xxh3::xxh3_64;

pub const FILE: &str = "identity";
pub const DRAFT: &str = "identity.new";
const FORMAT_LABEL: &str = " (saltpan format ";
/// How each stage is written, and then what else is read as one.
const LABELS: [(Stage, &str); 9] = [
    (Stage::Done, "10"),
    (Stage::Old(Format::V9), "9"),
    (Stage::Old(Format::V8), "8"),
    (Stage::Old(Format::V7), "7.1"),
    (Stage::Converting(Format::V9), "10, upgrading from 9"),
    (Stage::Converting(Format::V8), "10, upgrading from 8"),
    (Stage::Converting(Format::V7), "10, upgrading from 7.1"),
    (Stage::Converting(Format::V7), "8, upgrading"),
    (Stage::Old(Format::V7), "3"),
];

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
    let format = format.trim_end_matches(')');
    let Some((stage, _)) = LABELS.into_iter().find(|it| it.1 == format) else {
        bail!(match format {
            "1" => not_read("saltpan 0.1"),
            "2" | "4" | "5" | "6" | "7" => not_read("a development version of 0.2"),
            later => format!(
                "a later release has marked it as format {later}; install that release, and do not empty it"
            ),
        })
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
        Stage::Old(Format::V7) => bail!(
            "an earlier release wrote it, and nothing in it has been changed; start and stop the \
             pool once with {}, then run `saltpan upgrade` with this release",
            Format::V7.release()
        ),
        Stage::Old(_) => bail!(
            "an earlier release wrote it, and nothing in it has been changed; stop every node, and \
             run `saltpan upgrade` with this release"
        ),
        Stage::Converting(_) => bail!("its upgrade was cut off; run `saltpan upgrade` again"),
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
    let (_, format) = LABELS.into_iter().find(|it| it.0 == stage).expect("every stage has a label");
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
    use crate::flash_dir::{FlashDir, REPLICA, SHARDS};

    #[test]
    fn a_drive_with_only_shards_needs_no_upgrade_from_formats_8_and_9() {
        let (pool, node, old) = (PoolId(1), NodeId(1), Stage::Old(Format::V9));
        for (has_replica, stage) in [(false, Stage::Done), (true, old)] {
            let temp = tempfile::tempdir().unwrap();
            write(temp.path(), pool, node, old).unwrap();
            if has_replica {
                fs::create_dir(temp.path().join(REPLICA)).unwrap();
                fs::write(temp.path().join(REPLICA).join("directory-log-0"), "old").unwrap();
            }
            FlashDir::claim_with(temp.path(), pool, node, &[SHARDS]).unwrap();
            assert_eq!(read(temp.path(), pool, node).unwrap(), Some(stage));
        }
    }

    #[test]
    fn any_other_format_is_refused_untouched_with_its_own_remedy() {
        for (format, remedy) in [
            ("1", "`saltpan export`"),
            ("3", "1a7b8c16"),
            ("6", "`saltpan backup`"),
            ("7", "start the pool with that version"),
            ("7.1", "1a7b8c16"),
            ("8", "run `saltpan upgrade`"),
            ("9", "run `saltpan upgrade`"),
            ("8, upgrading", "`saltpan upgrade` again"),
            ("10, upgrading from 9", "`saltpan upgrade` again"),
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
