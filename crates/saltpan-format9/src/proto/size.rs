//! Sizes as people write them.
//!
//! `4G` is binary, as it is to Slurm and systemd, while `4GB` is decimal. A library such as
//! `parse-size` reads those two alike, which is why this is written by hand.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const UNITS: [&str; 7] = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];

/// A number of bytes, written like `256MiB`, `1.5GiB` or `60TB`. It is displayed rounded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Size(pub u64);

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse(text.trim())
            .map(Self)
            .ok_or_else(|| format!("{text:?} is not a size; write one like 256MiB or 4GiB"))
    }
}

fn parse(text: &str) -> Option<u64> {
    let unit = text.trim_start_matches(|c: char| c.is_ascii_digit() || c == '.');
    let number = &text[..text.len() - unit.len()];
    let unit_bytes: u128 = match unit.trim_start().to_ascii_lowercase().as_bytes() {
        [] | b"b" => 1,
        [prefix, suffix @ ..] => {
            let power = b"kmgtpe".iter().position(|known| known == prefix)? as u32 + 1;
            match suffix {
                [] | b"ib" => 1024u128.pow(power),
                b"b" => 1000u128.pow(power),
                _ => return None,
            }
        }
    };
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let scaled = format!("{whole}{fraction}").parse::<u128>().ok()?.checked_mul(unit_bytes)?;
    (scaled / 10u128.checked_pow(fraction.len() as u32)?).try_into().ok()
}

impl TryFrom<String> for Size {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

/// Exact, unlike `Display`.
impl From<Size> for String {
    fn from(Size(bytes): Size) -> Self {
        let power = if bytes == 0 { 0 } else { bytes.trailing_zeros() / 10 };
        format!("{}{}", bytes >> (10 * power), UNITS[power as usize])
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let power = self.0.max(1).ilog2() / 10;
        let amount = self.0 as f64 / (1u64 << (10 * power)) as f64;
        let decimals = usize::from(amount < 100.0 && amount.fract() != 0.0);
        f.pad(&format!("{amount:.decimals$} {}", UNITS[power as usize]))
    }
}
