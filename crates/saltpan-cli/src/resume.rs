//! `saltpan resume`.

use anyhow::Result;
use saltpan_proto::NodeId;
use saltpan_proto::recovery::{Resume, Resumed};

use crate::doubts;
use crate::target::Target;
use crate::words::{date, list};

pub fn run(target: &Target, lost: Vec<NodeId>) -> Result<()> {
    let (pool, word) = (target.connect()?, Resume::without(lost));
    let Resumed::From { members, lost, version, unix_s } = pool.resume(word)? else {
        println!("the directory runs by itself; nothing was changed");
        return Ok(());
    };
    if members.is_empty() {
        println!("the directory has started; no node had joined this pool before");
    } else {
        let date = unix_s.map_or(String::new(), |unix_s| format!(" of {}", date(unix_s)));
        let members = list("member", &members);
        println!("the directory has resumed from version {version}{date}, with {members}");
    }
    if !lost.is_empty() {
        println!(
            "it goes on without {}, whose old logs never vote again; they may rejoin",
            list("voter", &lost)
        );
    }
    if !doubts::recoveries(&pool)?.last_changes_unix_s.is_empty() {
        println!(
            "if a disk has gone back in time, later commits are missing; so each user's calls raise \
             InDoubt until that user runs `saltpan doubts accept`"
        );
    }
    Ok(())
}
