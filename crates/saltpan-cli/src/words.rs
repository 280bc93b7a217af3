//! Numbers as people write and read them.

use jiff::{Span, SpanRelativeTo};
use saltpan_proto::NodeId;

pub fn node_id(text: &str) -> Result<NodeId, &'static str> {
    text.parse().map(NodeId).map_err(|_| "a node is a number, from 0")
}

/// `2031-01-05 14:30`, in the local time zone.
pub fn date(unix_s: u64) -> String {
    local_time(unix_s, "%F %R")
}

/// `2031-01-05 14:30:59`, likewise.
pub fn date_and_second(unix_s: u64) -> String {
    local_time(unix_s, "%F %T")
}

fn local_time(unix_s: u64, format: &str) -> String {
    let time = i64::try_from(unix_s).ok().and_then(|s| jiff::Timestamp::from_second(s).ok());
    let local = time.map(|time| time.to_zoned(jiff::tz::TimeZone::system()));
    local.map_or_else(|| "-".into(), |local| local.strftime(format).to_string())
}

/// `1 node`, `2 nodes`.
pub fn count(amount: usize, noun: &str) -> String {
    format!("{amount} {noun}{}", if amount == 1 { "" } else { "s" })
}

/// `2 nodes (3, 5)`. A long list is cut short.
pub fn list(noun: &str, items: &[impl ToString]) -> String {
    const MAX_LISTED: usize = 32;
    let listed = Vec::from_iter(items.iter().take(MAX_LISTED).map(ToString::to_string));
    let more = if items.len() > MAX_LISTED { ", ..." } else { "" };
    format!("{} ({}{more})", count(items.len(), noun), listed.join(", "))
}

/// `42s`, `7m03s`, `2h10m`, `3d04h`.
pub fn duration(seconds: u64) -> String {
    let (minutes, hours) = (seconds / 60, seconds / 3600);
    match seconds {
        0..60 => format!("{seconds}s"),
        60..3600 => format!("{minutes}m{:02}s", seconds % 60),
        3600..86_400 => format!("{hours}h{:02}m", minutes % 60),
        _ => format!("{}d{:02}h", hours / 24, hours % 24),
    }
}

pub fn percent(share: f64) -> String {
    format!("{:.0}%", share * 100.0)
}

/// Seconds since 1970.
pub fn now_s() -> u64 {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// A bare number is seconds.
pub fn seconds(text: &str) -> Result<u32, &'static str> {
    let with_units = || {
        let span = text.parse::<Span>().ok()?;
        span.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?.as_secs().try_into().ok()
    };
    let seconds = text.parse().ok().or_else(with_units).filter(|&it| it > 0);
    seconds.ok_or("a time reads like 90s, 20m or 1h30m, and is at least a second")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_has_units_or_is_seconds() {
        let good = ["45", "90s", "20m", "10min", "1h30m", "1.5h", "2d"].map(seconds);
        assert_eq!(good, [45, 90, 1200, 600, 5400, 5400, 172_800].map(Ok));
        for bad in ["", "0", "0s", "-5m", "soon", "1mo", "5ms", "99999999999"] {
            assert!(seconds(bad).is_err(), "{bad}");
        }
    }
}
