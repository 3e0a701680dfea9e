//! What third authors have done in a conflict's stretches, and whether keeping a held edit would replace it.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{FileId, OpId};

use crate::deciding::reading::Reading;
use crate::report::{Conflict, Credit, Side};

/// So many held contenders are tried. Of a more crowded conflict, any may be kept in place of all that stands there.
const TRIED: usize = 32;

/// A stretch that others have written in since the contest.
#[derive(Clone, Debug)]
pub struct Rewrite<'a> {
    /// The first side that has the stretch.
    pub side: &'a Side,
    /// Those whose work there keeping a held contender would replace, but for lines that they only added or moved there.
    pub replaced: Vec<&'a Credit>,
    /// Those whose lines there stay, whichever is kept.
    pub spared: Vec<&'a Credit>,
}

impl Conflict {
    /// Each stretch that others have written in since the contest.
    pub fn rewrites<'a>(&'a self) -> Vec<Rewrite<'a>> {
        let (sides, mut places) = (self.contenders.iter().flat_map(|each| &each.sides), BTreeSet::new());
        let sides = Vec::from_iter(
            sides.filter(|it| !it.rewritten_by.is_empty() && places.insert((&it.path, it.start, it.end))),
        );
        let reading = self.seen.reading.as_deref().filter(|_| !sides.is_empty());
        let tried = reading.and_then(|reading| Some((reading, self.replaced_by_any_keep(reading)?)));
        let rewrite = |side: &'a Side| {
            let staying =
                tried.as_ref().map(|(reading, going)| staying(reading, going, side)).unwrap_or_default();
            let (spared, replaced) = side.rewritten_by.iter().partition(|by| staying.contains(&by.op));
            Rewrite { side, replaced, spared }
        };
        sides.into_iter().map(rewrite).collect()
    }

    /// The places of those lines in each file, by drafting each keep. `None` if that cannot be done for all.
    fn replaced_by_any_keep(&self, reading: &Reading) -> Option<Going> {
        let held = Vec::from_iter(self.contenders.iter().filter(|each| !each.in_tree));
        let mut going = Some(Going::new()).filter(|_| held.len() <= TRIED)?;
        for each in held {
            for (file, places) in reading.case().lines_replaced_by(each.edit).ok()? {
                going.entry(file).or_default().extend(places);
            }
        }
        Some(going)
    }
}

type Going = BTreeMap<FileId, BTreeSet<usize>>;

/// The operations that have lines in a stretch, and none that is `going`.
fn staying(reading: &Reading, going: &Going, side: &Side) -> BTreeSet<OpId> {
    let (mut there, mut losing) = (BTreeSet::new(), BTreeSet::new());
    for (view, _) in reading.case().files().filter(|(view, _)| view.last_entry.path == side.path) {
        let lines = view.authors(&view.lines).enumerate().take(side.end as usize).skip(side.start as usize);
        for (place, writer) in lines {
            let goes = going.get(&view.file).is_some_and(|it| it.contains(&place));
            if goes { &mut losing } else { &mut there }.insert(writer.edit.op);
        }
    }
    &there - &losing
}
