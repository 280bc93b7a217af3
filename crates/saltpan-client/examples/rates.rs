//! Measures views, copy calls and small transactions against a running pool, checking every answer.
//!
//!     saltpan up --nodes 3 --memory 256MiB
//!     saltpan exec --node 0 -- target/release/examples/rates

use std::time::Instant;

use saltpan_client::*;

const MIB: u64 = 1 << 20;
const LARGE_BYTES: u64 = 1024 * MIB;
const RESIDENT_BYTES: u64 = 64 * MIB;

struct Bench {
    pool: Pool,
    array: ArrayId,
}

/// The view's words, which must not be written through anything else meanwhile.
#[allow(clippy::mut_from_ref, reason = "a view is a pointer")]
fn words(view: &View) -> &mut [u64] {
    // SAFETY: the view is this long and aligned, and each caller takes one slice at a time.
    unsafe { std::slice::from_raw_parts_mut(view.as_ptr().cast(), view.len() / 8) }
}

#[inline(never)]
fn check_sum(words: &[u64]) {
    let count = words.len() as u64;
    assert_eq!(
        words.iter().fold(0u64, |sum, &word| sum.wrapping_add(word)),
        count * (count - 1) / 2
    );
}

fn fill(view: &View) {
    words(view).iter_mut().zip(0..).for_each(|(word, value)| *word = value);
}

impl Bench {
    fn begin(&self, intent: fn(Index) -> Intent, bytes: u64, sweeps: u32) -> Result<Transaction> {
        let intent = intent(Index(vec![Axis::range(0, bytes as i64)]));
        let range = (Declared { array: self.array, intent }, Hints { sweeps, random: false });
        self.pool.begin(&[range], BeginOptions::default())
    }

    fn rate(&self, what: &str, bytes: u64, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let (before, start) = (self.pool.account()?, Instant::now());
        work()?;
        let (seconds, after) = (start.elapsed().as_secs_f64(), self.pool.account()?);
        let [faults, stalled_us] = ["faults", "stalled_us"].map(|name| after[name] - before[name]);
        let (rate, stalled) = (bytes as f64 / seconds / 1e9, stalled_us as f64 / 1e4 / seconds);
        println!("{what:34} {rate:6.2} GB/s {faults:6} faults, stalled {stalled:3.0}%");
        Ok(())
    }

    fn large(&self) -> Result<()> {
        self.rate("write view, with its commit", LARGE_BYTES, || {
            let txn = self.begin(Intent::Write, LARGE_BYTES, 1)?;
            fill(&txn.view(0)?);
            txn.commit().map(drop)
        })?;
        self.rate("read view, 3 sweeps from flash", 3 * LARGE_BYTES, || {
            let view = self.begin(Intent::Read, LARGE_BYTES, 3)?.view(0)?;
            (0..3).for_each(|_| check_sum(words(&view)));
            Ok(())
        })?;
        self.rate("update view, nothing changed", LARGE_BYTES, || {
            let txn = self.begin(Intent::Update, LARGE_BYTES, 1)?;
            check_sum(words(&txn.view(0)?));
            txn.commit().map(drop)
        })?;
        let mut buffer = vec![1; 32 * MIB as usize];
        self.rate("copy calls of 32 MiB, from flash", LARGE_BYTES, || {
            let txn = self.begin(Intent::Read, LARGE_BYTES, 1)?;
            (0..LARGE_BYTES).step_by(buffer.len()).try_for_each(|at| {
                txn.read_into(0, at, &mut buffer)?;
                assert_eq!(buffer[..8], (at / 8).to_ne_bytes());
                Ok(())
            })
        })
    }

    fn resident(&self) -> Result<()> {
        let once =
            || self.begin(Intent::Read, RESIDENT_BYTES, 1)?.view(0).map(|v| check_sum(words(&v)));
        (0..3).try_for_each(|_| once())?;
        self.rate("read views, from the node's cache", 30 * RESIDENT_BYTES, || {
            (0..30).try_for_each(|_| once())
        })?;
        let txn = self.begin(Intent::Read, RESIDENT_BYTES, 31)?;
        let (view, plain) = (txn.view(0)?, Vec::from_iter(0..RESIDENT_BYTES / 8));
        check_sum(words(&view));
        for (what, words) in
            [("resident view, sweeps 2 to 31", &*words(&view)), ("plain array", &plain)]
        {
            self.rate(what, 30 * RESIDENT_BYTES, || {
                (0..30).for_each(|_| check_sum(std::hint::black_box(words)));
                Ok(())
            })?;
        }
        drop((txn, view, plain));
        self.rate("temporaries of 16 MiB, filled", 100 * 16 * MIB, || {
            (0..100).try_for_each(|_| self.pool.spill(16 * MIB).map(|view| fill(&view)))
        })
    }

    fn small(&self) -> Result<()> {
        let viewed = |intent, bytes, touch: fn(&View)| {
            let txn = self.begin(intent, bytes, 1)?;
            touch(&txn.view(0)?);
            txn.commit().map(drop)
        };
        latency("a call that does nothing", || self.pool.account().map(drop))?;
        latency("read 4 KiB by view", || {
            viewed(Intent::Read, 4096, |view| check_sum(words(view)))
        })?;
        latency("read 1 MiB by view", || viewed(Intent::Read, MIB, |view| check_sum(words(view))))?;
        latency("write 4 KiB by view", || viewed(Intent::Write, 4096, fill))
    }
}

fn latency(what: &str, work: impl Fn() -> Result<()>) -> Result<()> {
    let timed = |_| {
        let start = Instant::now();
        work().map(|()| start.elapsed().as_micros())
    };
    let mut times = (0..500).map(timed).collect::<Result<Vec<_>>>()?;
    times.sort_unstable();
    println!("{what:34} {:6} us, slowest 1% {} us", times[250], times[495]);
    Ok(())
}

fn main() -> Result<()> {
    let pool = Pool::connect()?;
    let name = format!("rates-{}", std::process::id());
    let (shape, dtype, attrs) = (vec![LARGE_BYTES], "|u1".into(), "{}".into());
    let spec = ArraySpec {
        name: name.clone(),
        shape,
        dtype,
        item_bytes: 1,
        scratch: false,
        attrs,
        fill: Default::default(),
    };
    let bench = Bench { array: pool.create(spec, 0o600)?.id, pool };
    println!("faults by {}", fault_mechanism()?);
    bench.large()?;
    bench.resident()?;
    bench.small()?;
    bench.pool.change(CatalogChange::Delete { name })
}
