//! Times format 2, images, crowded files and busy lists on one core, and checks each file against the definition.
//!
//! `cargo run --release -p ogv-reduce --example costs [formats|images|conflicts|lists]`

mod conflicts;
mod file;
mod formats;
mod images;
mod lists;

use std::hint::black_box;
use std::time::Instant;

/// In microseconds.
fn timed<T>(work: impl FnOnce() -> T) -> (f64, T) {
    let start = Instant::now();
    let result = black_box(work());
    (start.elapsed().as_secs_f64() * 1e6, result)
}

fn median(times: impl IntoIterator<Item = f64>) -> f64 {
    let mut times = Vec::from_iter(times);
    times.sort_by(f64::total_cmp);
    times[times.len() / 2]
}

fn main() {
    let wanted = std::env::args().nth(1);
    let parts: [(&str, fn()); 4] = [
        ("formats", formats::run),
        ("images", images::run),
        ("conflicts", conflicts::run),
        ("lists", lists::run),
    ];
    for (_, run) in parts.iter().filter(|(name, _)| wanted.as_ref().is_none_or(|wanted| wanted == name)) {
        run();
    }
}
