//! What one conflict costs beside many others.

use ogv_core::*;
use rand::prelude::*;

use crate::file::File;
use crate::{median, timed};

const SAMPLES: u32 = 101;

#[derive(Clone, Copy)]
struct Crowd {
    lines: u32,
    /// Elsewhere in the file.
    conflicts: u32,
    /// In the conflict that the samples join.
    contenders: u32,
    /// Of the contested line, after its contenders read it.
    rewrites: u32,
    /// Of one more edit, which waits, and whose first hunks lie where the samples edit.
    hunks: u32,
}

pub fn run() {
    println!(
        "| Lines | Other conflicts | Other contenders | Rewrites since | Hunks of one held edit | An edit | A held edit | Its fate and side | A page of ten | A decision | An edit over the winner |"
    );
    println!("|{}", "---|".repeat(11));
    let few = Crowd { lines: 3_000, conflicts: 10, contenders: 10, rewrites: 10, hunks: 1 };
    let large = Crowd { lines: 30_000, ..few };
    let all = Crowd { conflicts: 10_000, contenders: 10_000, rewrites: 10_000, hunks: 10_000, ..large };
    let crowds = [
        Crowd { conflicts: 10_000, ..large },
        Crowd { contenders: 10_000, ..few },
        Crowd { rewrites: 10_000, ..few },
        Crowd { hunks: 10_000, ..large },
    ];
    for crowd in [few, large].into_iter().chain(crowds).chain([all]) {
        let Crowd { lines, conflicts, contenders, rewrites, hunks } = crowd;
        let times = measure(crowd).map(|time| format!("{time:.1}")).join(" | ");
        println!("| {lines} | {conflicts} | {contenders} | {rewrites} | {hunks} | {times} |");
    }
}

/// Another author's version of the same lines.
fn rival(file: &mut File, edit: &Edit) -> Patch {
    let mut edit = edit.clone();
    let Edit::Content { hunks, .. } = &mut edit else { unreachable!() };
    hunks[0].lines = vec![Piece::Text(format!("value = {}\n", file.rng.r#gen::<u64>()).into())];
    file.patch(1, edit)
}

fn land(file: &mut File, line: u32) -> (Edit, f64) {
    let edit = file.rewrite(line..line + 1);
    let patch = file.patch(1, edit.clone());
    (edit, file.add(&patch))
}

/// Microseconds, as the columns have them.
fn measure(Crowd { lines, conflicts, contenders, rewrites, hunks }: Crowd) -> [f64; 6] {
    const CONTESTED: u32 = 1_000;
    let mut file = File::new(7, lines);
    let mut wide = file.rewrite(0..1);
    let Edit::Content { hunks: all, terms, .. } = &mut wide else { unreachable!() };
    let lines = (0..hunks).map(|number| 2 * number + if 2 * number < CONTESTED - 2 { 0 } else { 10 });
    *all = lines
        .map(|start| Hunk { spends: vec![Span { start, ..all[0].spends[0] }], ..all[0].clone() })
        .collect();
    terms.manner = Manner::Waits;
    let wide = file.patch(1, wide);
    file.add(&wide);
    for line in (0..conflicts).map(|number| CONTESTED + 10 + 2 * number) {
        let (edit, _) = land(&mut file, line);
        let patch = rival(&mut file, &edit);
        file.add(&patch);
    }
    let (stale, _) = land(&mut file, CONTESTED);
    for _ in 0..contenders {
        let patch = rival(&mut file, &stale);
        file.add(&patch);
    }
    (0..rewrites).for_each(|_| _ = land(&mut file, CONTESTED));
    file.checkpoint();

    let samples = Vec::from_iter((0..SAMPLES).map(|number| {
        let ordinary = land(&mut file, 2 * number).1;
        let held = rival(&mut file, &stale);
        let holding = file.add(&held);
        let (own, view) = timed(|| file.read(0..0, WantedConflicts::Own(vec![held.op]), vec![held.op]));
        let Conflict { id, contenders, .. } = &view.conflicts[0];
        assert!(matches!(&contenders[1].proposal, Proposal::Hunks(sides) if sides[0].at == (CONTESTED..CONTESTED + 1)));
        let page = WantedConflicts::Page { id: *id, after: None, limit: 10 };
        let page = timed(|| file.read(0..0, page, Vec::new())).0;
        let [keeps, settles] = [0, 1].map(|at| vec![view.source(contenders[at].source).edit]);
        let drop = Edit::Content { file: file.id.0, hunks: Vec::new(), settles, keeps, terms: Terms::default() };
        let drop = file.patch(1, drop);
        [ordinary, holding, own, page, file.add(&drop), land(&mut file, CONTESTED).1]
    }));
    file.check();
    std::array::from_fn(|column| median(samples.iter().map(|sample| sample[column])))
}
