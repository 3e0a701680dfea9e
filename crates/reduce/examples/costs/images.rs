//! An image against a track, for files that take ordinary edits.

use ogv_core::*;
use ogv_reduce::{Image, ImageState, Names, Picture};
use rand::prelude::*;

use crate::file::{File, receipt};
use crate::timed;

/// What each column is the mean of.
const COLUMNS: [&str; 11] = [
    "Text, bytes",
    "Track, bytes",
    "Image, bytes",
    "Patch on the track, µs",
    "Patch on the image, µs",
    "Read from the track, µs",
    "Bytes sent",
    "Read from the image, µs",
    "Bytes sent",
    "Unpacking, µs",
    "Unpacking one step, µs",
];

pub fn run() {
    println!("| Lines | Lines an edit | {} |\n|{}", COLUMNS.join(" | "), "---|".repeat(2 + COLUMNS.len()));
    for (lines, changed, edits, files) in
        [(50, 16, 40, 200), (170, 16, 40, 200), (3_000, 2, 4_000, 1), (30_000, 3, 4_000, 1)]
    {
        let mut sums = [0.0; COLUMNS.len()];
        (0..files).for_each(|seed| edit_file(File::new(seed, lines), (lines, changed, edits), &mut sums));
        let means = sums
            .map(|sum| sum / f64::from(edits) / files as f64)
            .map(|mean| format!("{mean:.0$}", usize::from(mean < 100.0)));
        println!("| {lines} | {changed} | {} |", means.join(" | "));
    }
}

fn edit_file(mut file: File, (lines, changed, edits): (u32, u32, u32), sums: &mut [f64]) {
    let (mut image, wanted) = (Image::of(&file.content, &file.archive).unwrap(), Wanted::default());
    let mut known = Picture::updated(None, &image.since(None).unwrap()).unwrap();
    for number in 1..=edits {
        let (first, count) = (file.rng.gen_range(0..lines - changed), file.rng.gen_range(1..2 * changed));
        let edit = file.rewrite(first..first + count);
        let patch = file.patch(700, edit);
        let on_track = file.add(&patch) + timed(|| file.content.rest()).0;
        if number % 32 == 0 && lines < 1_000 || number % 1_024 == 0 {
            file.checkpoint();
        }
        let on_image = timed(|| image.add(&patch, receipt(&patch)).unwrap()).0;

        let (from_track, whole) = timed(|| codec::encode(&file.state().view(&wanted).unwrap()));
        let state = ImageState {
            names: Names::Track(&file.names, &file.archive),
            resting: None,
            image: &image,
            rival: None,
        };
        let answer =
            |known| codec::encode(&(state.head(&wanted).unwrap().unwrap(), image.since(known).unwrap()));
        let unpack = |known: Option<&Picture>, answer: &[u8]| {
            let (head, update): (FileView, ImageUpdate) = codec::decode(answer).unwrap();
            let picture = Picture::updated(known, &update).unwrap();
            (picture.fill(head, None).unwrap(), picture)
        };
        let (from_image, sent) = timed(|| answer(None));
        let (unpacking, (view, _)) = timed(|| unpack(None, &sent));
        let step = answer(Some(known.version()));
        let (stepping, (stepped, picture)) = timed(|| unpack(Some(&known), &step));
        let expected = codec::decode::<FileView>(&whole).unwrap().lines.text;
        assert!(view.lines.text == expected && stepped.lines.text == expected);
        known = picture;

        let sizes = [expected.len(), file.content.weight(), image.weight(), whole.len(), sent.len()]
            .map(|it| it as f64);
        let row = [
            sizes[0], sizes[1], sizes[2], on_track, on_image, from_track, sizes[3], from_image, sizes[4],
            unpacking, stepping,
        ];
        sums.iter_mut().zip(row).for_each(|(sum, value)| *sum += value);
    }
    file.check();
}
