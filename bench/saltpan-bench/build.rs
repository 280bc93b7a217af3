//! Compiles the campaign's C into the program, so that running it needs no compiler.

use std::error::Error;

fn main() -> Result<(), Box<dyn Error>> {
    let mut sources = std::fs::read_dir("c")?
        .map(|entry| Ok(entry?.path()))
        .collect::<std::io::Result<Vec<_>>>()?;
    sources.retain(|path| path.extension().is_some_and(|extension| extension == "c"));
    sources.sort();
    let mut build = cc::Build::new();
    build.files(sources).include(std::env::var("DEP_SALTPAN_INCLUDE")?).opt_level(3);
    // The baselines in bench/ build the same sources, and read the same flags.
    for flag in std::fs::read_to_string("c/compile_flags.txt")?.lines() {
        build.flag(flag);
    }
    build.try_compile("campaign")?;
    println!("cargo::rerun-if-changed=c");
    Ok(())
}
