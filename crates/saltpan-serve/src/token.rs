//! The secret that every URL begins with.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use subtle::ConstantTimeEq;

const LETTERS: std::ops::RangeInclusive<usize> = 32..=256;

/// It has neither `Debug` nor `Display`, so that no message can have it by accident.
pub struct Token(String);

impl Token {
    /// 128 random bits.
    pub fn random() -> Self {
        Self(format!("{:032x}", rand::random::<u128>()))
    }

    /// The one line of a file that only its owner can read.
    pub fn load(path: &Path) -> Result<Self> {
        let load = || {
            let (file, mut text) = (File::open(path)?, String::new());
            let is_private = file.metadata()?.permissions().mode() & 0o077 == 0;
            ensure!(is_private, "other users can open it; run `chmod 600` on it");
            file.take(2 * *LETTERS.end() as u64).read_to_string(&mut text)?;
            let text = text.trim_start_matches('\u{feff}').trim();
            let is_plain = text.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
            ensure!(
                is_plain && LETTERS.contains(&text.len()),
                "it must have 32 to 256 letters, digits, `-` or `_`, as from `openssl rand -hex 16`"
            );
            Ok(Self(text.into()))
        };
        load().with_context(|| format!("cannot use the token in {}", path.display()))
    }

    /// The time that it takes does not tell how much of a guess was right.
    pub(crate) fn matches(&self, given: &str) -> bool {
        self.0.as_bytes().ct_eq(given.as_bytes()).into()
    }

    pub(crate) fn reveal(&self) -> &str {
        &self.0
    }
}
