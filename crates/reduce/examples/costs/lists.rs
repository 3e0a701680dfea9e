//! A list that takes an entry every millisecond, from reads up to a second old and regions 0, 30 and 75 ms away.

use ogv_core::*;
use ogv_reduce::Image;
use rand::prelude::*;

use crate::file::{File, receipt, text};
use crate::timed;

pub fn run() {
    println!(
        "| Place | Entries | On the track, µs | On the image, µs | Left to the track | Beside a line that is gone, µs |"
    );
    println!("|{}", "---|".repeat(6));
    for is_at_top in [false, true] {
        [2_000, 20_000, 100_000].into_iter().for_each(|entries| add_entries(entries, is_at_top));
    }
}

/// An entry before this line.
fn entry(file: &mut File, line: u32) -> Edit {
    let view = file.read(line - 1..line, WantedConflicts::None, Vec::new());
    let (mut edit, lines) = (file.rewrite(line..line), vec![text(&mut file.rng, 1)]);
    let Edit::Content { hunks, terms, .. } = &mut edit else { unreachable!() };
    (hunks[0].lines, terms.manner) = (lines, Manner::Entry);
    terms.after.push(view.source(view.gaps[0].edit).edit);
    edit
}

fn add_entries(entries: u32, is_at_top: bool) {
    let mut file = File::new(0, 2);
    let mut image = Image::of(&file.content, &file.archive).unwrap();
    let (mut drafts, mut flying, mut lines) = (Vec::new(), Vec::new(), 2);
    let (mut on_track, mut on_image, mut left) = (0.0, 0.0, 0);
    for _ in 0..entries {
        drafts.push(entry(&mut file, if is_at_top { 1 } else { lines }));
        let edit = drafts[drafts.len().saturating_sub(1_000)..].choose(&mut file.rng).unwrap().clone();
        let (patch, now) = (Patch { format: Format::Three, ..file.patch(1, edit) }, file.now);
        flying.push((now + [0, 30, 75].choose(&mut file.rng).unwrap(), patch));
        for (_, patch) in flying.extract_if(.., |(due, _)| *due <= now) {
            lines += 1;
            if let (time, Some(_)) = timed(|| image.add(&patch, receipt(&patch))) {
                on_image += time;
                on_track += file.add(&patch);
            } else {
                let added = [(&patch, receipt(&patch), file.keep(&patch))];
                file.content.add_with_image(&mut image, added, &file.archive).unwrap();
                left += 1;
            }
        }
    }
    assert_eq!(image.content(), Some(file.content.content()));
    let [rewrite, late] = [file.rewrite(1..2), entry(&mut file, 1)]
        .map(|edit| Patch { format: Format::Three, ..file.patch(1, edit) });
    file.add(&rewrite);
    let searching = file.add(&late);
    file.check();
    let [on_track, on_image] = [on_track, on_image].map(|sum| sum / f64::from(lines));
    let place = if is_at_top { "Top" } else { "End" };
    println!("| {place} | {entries} | {on_track:.1} | {on_image:.1} | {left} | {searching:.0} |");
}
