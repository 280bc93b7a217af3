//! A job's report as one page with plots, which needs no script and no other file. Pure.

use std::fmt::{self, Write};

use html_escape::encode_text;
use saltpan_proto::Size;
use saltpan_proto::job::{Activity, JobRecord};

use super::{Section, WAITS, advice, sections, summary, title};
use crate::words::{duration, percent};

/// Okabe and Ito's, which the colour-blind can tell apart.
const COLOURS: [&str; 6] = ["#009e73", "#56b4e9", "#f0e442", "#e69f00", "#d55e00", "#0072b2"];
const WAIT_COLOURS: [&str; 3] = ["#d55e00", "#cc79a7", "#0072b2"];
const MAX_LABELS: usize = 12;

pub fn render(job: &JobRecord) -> Result<String, fmt::Error> {
    let (mut page, title) = (String::new(), title(job));
    let title = encode_text(&title);
    writeln!(page, "<!doctype html><html lang=en><meta charset=utf-8><title>{title}</title>")?;
    writeln!(page, "<meta name=viewport content='width=device-width'>")?;
    writeln!(page, "<style>{}</style><h1>{title}</h1>", include_str!("page.css"))?;
    writeln!(page, "<p>{}</p><h2>What would help</h2><ul>", encode_text(&summary(job)))?;
    advice::of(job).iter().try_for_each(|it| writeln!(page, "<li>{}", encode_text(it)))?;
    writeln!(page, "</ul><div class=tables>")?;
    sections(job).iter().try_for_each(|section| write_table(&mut page, section))?;
    writeln!(page, "</div>")?;
    plots(job).iter().try_for_each(|plot| plot.write(&mut page))?;
    Ok(page)
}

fn write_table(page: &mut String, Section { headings, rows }: &Section) -> fmt::Result {
    write!(page, "<table><tr>")?;
    headings
        .iter()
        .try_for_each(|it| write!(page, "<th>{}", it.trim_start_matches('>').to_lowercase()))?;
    for row in rows {
        write!(page, "<tr>")?;
        row.iter().try_for_each(|cell| write!(page, "<td>{}", encode_text(cell)))?;
    }
    writeln!(page, "</table>")
}

fn plots(job: &JobRecord) -> [Plot; 4] {
    let (step_s, first_s) = (job.step_s(), job.timeline.keys().next().copied().unwrap_or(0));
    let last_s = job.timeline.keys().last().copied().unwrap_or(0);
    let step =
        |at_s| (duration(at_s - first_s), job.timeline.get(&at_s).copied().unwrap_or_default());
    let steps = Vec::from_iter((first_s..=last_s).step_by(step_s as usize).map(step));
    let nodes = Vec::from_iter(job.nodes.iter().map(|(id, &it)| (id.to_string(), it)));
    let bytes = |title, bars: &[(String, Activity)], per: u64, unit| {
        let values = |it: &Activity| {
            let bytes = it.read_bytes.into_iter().chain([it.written_bytes]);
            bytes.map(|bytes| bytes as f64 / per as f64).collect()
        };
        let names = Activity::TIERS.map(|(name, _)| name).into_iter().chain(["written"]);
        let bars = bars.iter().map(|(label, it)| (label.clone(), values(it))).collect();
        Plot { title, series: names.zip(COLOURS).collect(), bars, unit }
    };
    let waits = |title, bars: &[(String, Activity)]| {
        let bars =
            bars.iter().map(|(label, it)| (label.clone(), it.waiting_shares().into())).collect();
        let series = WAITS.into_iter().zip(WAIT_COLOURS).collect();
        Plot { title, series, bars, unit: percent }
    };
    [
        bytes("Reads by tier, and writes, over time", &steps, step_s, |it| {
            format!("{}/s", Size(it as u64))
        }),
        waits("Waiting over time", &steps),
        bytes("Reads by tier, and writes, on each node", &nodes, 1, |it| {
            Size(it as u64).to_string()
        }),
        waits("Waiting on each node", &nodes),
    ]
}

/// Stacked bars.
struct Plot {
    title: &'static str,
    /// Each one's name and colour.
    series: Vec<(&'static str, &'static str)>,
    /// Each one's label, and its value in each series.
    bars: Vec<(String, Vec<f64>)>,
    unit: fn(f64) -> String,
}

impl Plot {
    fn write(&self, page: &mut String) -> fmt::Result {
        const LEFT: f64 = 90.0;
        const WIDTH: f64 = 790.0;
        const HEIGHT: f64 = 160.0;
        write!(page, "<h2>{}</h2><p class=legend>", self.title)?;
        for (name, colour) in &self.series {
            write!(page, "<span><i style='background:{colour}'></i>{name}</span>")?;
        }
        writeln!(page, "<br><svg viewBox='0 -10 900 200' role=img aria-label='{}'>", self.title)?;
        let top = self.bars.iter().map(|(_, it)| it.iter().sum()).fold(1.0, f64::max);
        for share in [0.0, 0.5, 1.0] {
            let (y, label) = (HEIGHT * (1.0 - share), (self.unit)(top * share));
            writeln!(
                page,
                "<path d='M{LEFT} {y}h{WIDTH}'/><text x={} y={} text-anchor=end>{label}</text>",
                LEFT - 6.0,
                y + 4.0
            )?;
        }
        let each = (WIDTH / self.bars.len() as f64).min(80.0);
        for (at, (label, values)) in self.bars.iter().enumerate() {
            let (x, mut y) = (LEFT + each * at as f64, HEIGHT);
            for (&value, (name, colour)) in
                values.iter().zip(&self.series).filter(|(it, _)| **it > 0.0)
            {
                let (width, height) = (each * 0.9, HEIGHT * value / top);
                y -= height;
                write!(
                    page,
                    "<rect x={x:.1} y={y:.1} width={width:.1} height={height:.1} fill={colour}>"
                )?;
                writeln!(page, "<title>{label}, {name}: {}</title></rect>", (self.unit)(value))?;
            }
            if at % self.bars.len().div_ceil(MAX_LABELS) == 0 {
                let (x, y) = (x + each * 0.45, HEIGHT + 18.0);
                writeln!(page, "<text x={x:.1} y={y} text-anchor=middle>{label}</text>")?;
            }
        }
        writeln!(page, "</svg></p>")
    }
}
