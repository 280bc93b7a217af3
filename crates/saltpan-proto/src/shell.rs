//! Names and paths in the commands that messages suggest.

use std::fmt::Display;

/// `text` as one argument that a POSIX shell passes on unchanged.
pub fn quoted(text: impl Display) -> String {
    let text = text.to_string();
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "@%+=:,./_-".contains(it);
    if !text.is_empty() && text.chars().all(is_plain) {
        text
    } else {
        format!("'{}'", text.replace('\'', r"'\''"))
    }
}

/// The same for a command's last argument, which must not be taken for an option.
pub fn operand(text: impl Display) -> String {
    let text = text.to_string();
    format!("{}{}", if text.starts_with('-') { "-- " } else { "" }, quoted(text))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_stays_one_argument() {
        assert_eq!(operand("ocean/run-1.nc"), "ocean/run-1.nc");
        assert_eq!(operand("ocean #2"), "'ocean #2'");
        assert_eq!(operand("-r it's"), r"-- '-r it'\''s'");
        assert_eq!(quoted(""), "''");
    }
}
