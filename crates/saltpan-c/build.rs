//! Gives dependents the header's directory, as `DEP_SALTPAN_INCLUDE`.

fn main() {
    println!("cargo::metadata=include={}/include", env!("CARGO_MANIFEST_DIR"));
    println!("cargo::rerun-if-changed=include");
}
