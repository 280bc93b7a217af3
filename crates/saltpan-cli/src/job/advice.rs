//! What would make a job faster, judged from its record. Pure.

use saltpan_proto::Size;
use saltpan_proto::job::{Activity, JobRecord};

use super::{read_bytes, total};
use crate::words::percent;

/// Waiting for less of its time than this is not worth changing a program for.
const NOTABLE_SHARE: f64 = 0.15;
const SMALL_BYTES: u64 = 1 << 20;

/// The greatest wait comes first.
pub fn of(job: &JobRecord) -> Vec<String> {
    let all = Activity::of(&job.totals);
    let [bytes, begin, end] = all.waiting_shares();
    let mut waits =
        [(bytes, for_bytes(job, &all)), (begin, in_begin(job, &all)), (end, in_end(job, &all))];
    waits.sort_by(|a, b| b.0.total_cmp(&a.0));
    let notable = waits.into_iter().filter(|&(share, _)| share >= NOTABLE_SHARE);
    let mut advice = Vec::from_iter(notable.map(|(_, advice)| advice).chain(slow_node(job)));
    if advice.is_empty() {
        let waited = percent(bytes + begin + end);
        advice.push(format!("Nothing in the pool: it waited for only {waited} of its time."));
    }
    advice
}

fn for_bytes(job: &JobRecord, all: &Activity) -> String {
    let fetched = read_bytes(all) - all.read_bytes[0];
    let declared = total(job, "declared_bytes").max(1);
    let [ahead, unused, declined] =
        ["prefetched_blocks", "prefetch_wasted_blocks", "prefetch_declined_blocks"]
            .map(|name| total(job, name) as f64);
    if all.written_bytes > 0 && total(job, "commits") == 0 {
        format!(
            "It wrote {} and has committed nothing. Unless a write is still open, those were temporaries that did not fit in memory. Work on smaller pieces, or in place, or run fewer processes on each node.",
            Size(all.written_bytes)
        )
    } else if unused > ahead / 4.0 {
        let share = percent(unused / ahead.max(unused));
        format!(
            "{share} of what was fetched ahead was never used. Open ranges that are read in no order with pattern=\"random\"."
        )
    } else if fetched as f64 > 1.5 * declared as f64 {
        let times = fetched as f64 / declared as f64;
        format!(
            "It fetched {times:.1} times the bytes that it declared. Take long runs of the last axis in the innermost loop, do several steps in one pass, and give sweeps=N to a range that is passed over N times."
        )
    } else if declined > ahead / 4.0 {
        "Its nodes had no room to fetch ahead. Run fewer processes on each node, or keep fewer views open.".into()
    } else if all.written_bytes > fetched {
        format!("It wrote {} faster than flash took it. {WRITE_LESS}", Size(all.written_bytes))
    } else if fetched > all.read_bytes[0] {
        let share = percent(fetched as f64 / read_bytes(all) as f64);
        format!(
            "{share} of its reads were not in its nodes' memory. Run it on more nodes, which adds both memory and bandwidth, or read a smaller range."
        )
    } else {
        "Its bytes were in memory, so the cost was in asking for them. Read larger pieces, or keep one view open.".into()
    }
}

const WRITE_LESS: &str =
    "Save fewer steps, and keep what can be recomputed in arrays made with scratch=True.";

fn in_begin(job: &JobRecord, all: &Activity) -> String {
    let calls = total(job, "transactions");
    match all.waited_us[1] / calls.max(1) / 1000 {
        ms @ 50.. => format!(
            "A begin call took {ms} ms on average, which is waiting for locks. Give writers ranges that do not overlap, and use read where nothing is changed; `saltpan locks` shows who holds what."
        ),
        _ => format!("It began {calls} transactions. Use fewer, with more ranges in each."),
    }
}

fn in_end(job: &JobRecord, all: &Activity) -> String {
    let commits = total(job, "commits");
    match all.written_bytes / commits.max(1) {
        each @ ..SMALL_BYTES => format!(
            "It made {commits} commits of {} on average, and each waits for flash on several nodes. Write more in each transaction.",
            Size(each)
        ),
        _ => format!("Its end calls waited for its last writes to be saved. {WRITE_LESS}"),
    }
}

fn slow_node(job: &JobRecord) -> Option<String> {
    let mut shares = Vec::from_iter(job.nodes.iter().map(|(id, it)| (it.waiting_shares()[0], id)));
    shares.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (&(worst, node), &(median, _)) = shares.last().zip(shares.get(shares.len() / 2))?;
    (worst > 2.0 * median + NOTABLE_SHARE).then(|| {
        format!(
            "On node {node} it waited for bytes {} of the time, and on the median node {}. If the work is even, show this to an operator.",
            percent(worst), percent(median)
        )
    })
}

#[cfg(test)]
mod tests {
    use saltpan_proto::NodeId;

    use super::*;

    fn advice(totals: &[(&str, u64)]) -> String {
        let totals = totals.iter().chain(&[("connected_us", 1_000_000)]);
        let totals = totals.map(|&(name, count)| (name.into(), count)).collect();
        of(&JobRecord { totals, ..JobRecord::default() }).concat()
    }

    #[test]
    fn each_cause_of_waiting_has_its_own_advice() {
        let (stalled, read) = (("stalled_us", 500_000), ("hit_peer_flash_bytes", 300));
        assert!(advice(&[read]).starts_with("Nothing"));
        assert!(advice(&[stalled, read, ("declared_bytes", 100)]).contains("3.0 times"));
        assert!(advice(&[stalled, read, ("declared_bytes", 300)]).contains("more nodes"));
        assert!(advice(&[stalled, ("prefetch_wasted_blocks", 9)]).contains("random"));
        assert!(advice(&[stalled, ("program_written_bytes", 9)]).contains("temporaries"));
        assert!(
            advice(&[stalled, ("program_written_bytes", 9), ("commits", 1)]).contains("scratch")
        );
        assert!(advice(&[("begin_us", 500_000), ("transactions", 2)]).contains("locks"));
        assert!(advice(&[("end_us", 500_000), ("commits", 400)]).contains("400 commits"));
    }

    #[test]
    fn a_node_that_waits_far_longer_than_the_others_is_named() {
        let node = |(id, us)| {
            (
                NodeId(id),
                Activity { waited_us: [us, 0, 0], connected_us: 100, ..Activity::default() },
            )
        };
        let nodes = [(0, 5), (1, 60), (2, 8)].map(node).into();
        assert!(of(&JobRecord { nodes, ..JobRecord::default() })[0].starts_with("On node 1 "));
    }
}
