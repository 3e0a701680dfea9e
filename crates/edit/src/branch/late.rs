//! Work that is sent long after it was signed. It is laid by the number that it got then, so before newer work.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ogv_core::branch::Settling;
use ogv_core::{EditId, FileId, RepoPath, Signed};

use super::WorkEdit;
use super::base::Occupants;
use super::state::order;

/// In milliseconds.
const LATE: u64 = 2_000;

/// Whether a work is too old to displace anything.
pub fn is_late(work: &Signed, now: u64) -> bool {
    work.op.stamp.saturating_add(LATE) < now
}

/// Whether a work would leave a newer edit of the others without its place: by its own edits, which are laid first, or by
/// those that it gives up or brings back.
pub fn displaces<'a>(late: &'a Signed, others: impl Iterator<Item = &'a Signed> + Clone) -> bool {
    let edits = |work| (0..).map_while(move |index| WorkEdit::of(work, index)).filter(WorkEdit::changes);
    let before = Settling::outcome(others.clone().flat_map(Settling::of));
    let after = Settling::outcome(others.clone().chain([late]).flat_map(Settling::of));
    let is_turned = |it: &WorkEdit| before.contains_key(&it.id) != after.contains_key(&it.id);
    let (own, turned) =
        (Ground::of(edits(late)), Ground::of(others.clone().flat_map(edits).filter(is_turned)));
    let unseen = others.filter(|it| order(it).0 >= order(late).0).flat_map(edits);
    unseen
        .filter(|it| !before.contains_key(&it.id) && !after.contains_key(&it.id))
        .any(|it| turned.meets(&it) || order(it.work) > order(late) && own.meets(&it) || turned.bears(&it))
}

/// What some edits touch.
#[derive(Default)]
struct Ground {
    edits: BTreeSet<EditId>,
    files: BTreeSet<FileId>,
    /// Those that they create, move or delete.
    named: BTreeSet<FileId>,
    /// Those of which they expect every line.
    pinned: BTreeSet<FileId>,
    paths: Occupants,
    /// For the start of each run of gaps, the furthest end of those runs by that writer which start no later.
    gaps: BTreeMap<(Writer, u64), u64>,
}

/// A gap goes by the line above it, and this by that line's file and edit. With no edit, it is the top of the file.
type Writer = (FileId, Option<EditId>);

/// A row may name any number of lines, so these stay runs.
fn gaps_of<'a>(each: &WorkEdit<'a>) -> impl Iterator<Item = (Writer, Range<u64>)> + use<'a> {
    let file = each.edit.file(each.id);
    let run =
        move |edit, start: u32, count: u32| ((file, edit), start.into()..u64::from(start) + u64::from(count));
    each.anchor.rows_and_marks(each.edit).0.iter().flat_map(move |row| {
        let (edit, line) = row.above.unzip();
        let removed = row.removes.iter().map(move |it| run(Some(it.edit), it.start, it.count));
        removed.chain([run(edit, line.unwrap_or(0), 1)])
    })
}

fn path_given<'a>(each: &WorkEdit<'a>) -> Option<&'a RepoPath> {
    each.edit.entry().filter(|entry| !entry.is_note()).map(|entry| &entry.path)
}

impl Ground {
    fn of<'a>(edits: impl Iterator<Item = WorkEdit<'a>>) -> Self {
        let (mut ground, mut runs) = (Self::default(), BTreeSet::new());
        for each in edits {
            let file = each.edit.file(each.id);
            ground.edits.insert(each.id);
            ground.files.insert(file);
            ground.named.extend(each.names().then_some(file));
            ground.pinned.extend(each.anchor.holds.map(|_| file));
            ground.paths.0.extend(path_given(&each).map(|path| (path.clone(), file)));
            runs.extend(gaps_of(&each).map(|(writer, run)| (writer, run.start, run.end)));
        }
        for (writer, start, end) in runs {
            ground.gaps.insert((writer, start), end.max(ground.furthest(writer, start + 1)));
        }
        ground
    }

    /// The furthest end of a writer's runs that start before some line.
    fn furthest(&self, writer: Writer, before: u64) -> u64 {
        self.gaps.range((writer, 0)..(writer, before)).next_back().map_or(0, |(_, end)| *end)
    }

    /// Whether an edit whose author has not seen these cannot fit after them.
    fn meets(&self, later: &WorkEdit) -> bool {
        let file = &later.edit.file(later.id);
        self.pinned.contains(file)
            || later.anchor.holds.is_some() && self.files.contains(file)
            || later.names() && self.named.contains(file)
            || path_given(later).is_some_and(|path| self.paths.clashing(path).next().is_some())
            || !later.edit.is_entry()
                && gaps_of(later).any(|(writer, run)| self.furthest(writer, run.end) > run.start)
    }

    /// Whether an edit needs a file or a line that these have made.
    fn bears(&self, later: &WorkEdit) -> bool {
        let rows = later.anchor.rows.iter().filter(|_| !later.edit.is_entry());
        let writers = rows.flat_map(|row| {
            row.above.into_iter().chain(row.below).map(|it| it.0).chain(row.removes.iter().map(|it| it.edit))
        });
        writers.chain([later.edit.file(later.id).0]).any(|it| self.edits.contains(&it))
    }
}
