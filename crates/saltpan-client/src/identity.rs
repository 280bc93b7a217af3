//! How a program names itself to its node, for `top`, `locks` and its job's report.

use std::path::Path;

use saltpan_proto::lineage::lineage;
use saltpan_proto::local::ToNode;

const PLAIN: [&str; 8] = ["-m", "-u", "-um", "-B", "-I", "-O", "-OO", "--vanilla"];

pub(crate) fn message() -> ToNode {
    let variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
    let job = crate::launcher::label().or_else(|| variable("SLURM_JOB_ID"));
    let line = std::fs::read("/proc/self/cmdline").unwrap_or_default();
    let cgroups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let of_memory = |line: &&str| matches!(line.split(':').nth(1), Some("" | "memory"));
    let cgroups = Vec::from_iter(cgroups.lines().filter(of_memory)).join("\n");
    let attempt = crate::launcher::fence().map(|(_, attempt, _)| attempt);
    let lineage = lineage("self", |path| std::fs::read(path).ok());
    let lineage = lineage.iter().map(|it| it.digest).collect();
    ToNode::Identify {
        job,
        command: command(&String::from_utf8_lossy(&line)),
        cgroups,
        attempt,
        lineage,
    }
}

/// The program, and an interpreter's script or module. Other arguments may be secrets, and every
/// user of the pool sees this.
fn command(line: &str) -> String {
    let name = |word| Path::new(word).file_name().unwrap_or_default().to_string_lossy();
    let mut words = line.split('\0');
    let program = name(words.next().unwrap_or_default());
    let is_interpreter = ["python", "julia", "Rscript"].iter().any(|it| program.starts_with(it));
    // Any other option may bring code or take a value, which would pass for the script.
    let is_plain =
        |word: &str| !word.is_empty() && (!word.starts_with('-') || PLAIN.contains(&word));
    let mut words = words.take_while(|word| is_interpreter && is_plain(word));
    match words.find(|word| !word.starts_with('-')) {
        Some(script) => format!("{program} {}", name(script)),
        None => program.into(),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_command_has_its_script_and_no_other_argument() {
        let command = |line: &str| super::command(&line.replace(' ', "\0"));
        assert_eq!(command("/usr/bin/python3 -u jobs/heat.py --token x "), "python3 heat.py");
        assert_eq!(command("python -m dask worker "), "python dask");
        assert_eq!(command("python -c login('secret') "), "python");
        assert_eq!(command("python -uc login('secret') "), "python");
        assert_eq!(command("python -clogin() secret "), "python");
        assert_eq!(command("./model secret "), "model");
    }
}
