//! A decision that keeps a held change *adopts* its new files, so that they keep their ids.
//!
//! Its claim lists each `Create`, and puts a [name](ogv_core::Edit::adopts) of its own on that. So two such decisions
//! are rivals, and each has a place in the file's history, by which it can be undone.

use ogv_core::{Conflict, Contender, Dropped, Entry, FileView, OpId, Result, Span, TrackKind};

use crate::Draft;
use crate::deciding::contest::{Contest, require_sides};
use crate::drafting::rewrite::Rewrite;
use crate::text::line::Line;

impl Draft {
    /// Puts a held new file in the tree, with this name and these lines. `held` are its edits that are taken.
    pub(crate) fn adopt<'a>(
        &mut self,
        (contest, conflict): (&Contest<'a>, &Conflict),
        held: &[&'a Contender],
        entry: &Entry,
        lines: &[Line],
    ) -> Result<()> {
        let (view, taken) = (contest.view, contest.carried(held));
        let on = |track| taken.iter().filter(move |each| each.track == track);
        // No claim can list a `Create` that is settled, or that is in no claim itself.
        let Some(creation) = on(TrackKind::Content).find(|each| each.source == 0 && each.claimed) else {
            self.create_from(entry, view, lines);
            return Ok(());
        };
        let created = &as_created(view, creation)?;
        let [content, names] =
            [TrackKind::Content, TrackKind::Name].map(|it| Vec::from_iter(on(it).map(|each| each.source)));
        let (file, mut rewrite) = (self.file(view), Rewrite::new(created));
        file.spare_creation(view);
        rewrite.set(&(0..created.total_lines), lines)?;
        if !rewrite.is_empty() {
            let replacements = rewrite.replacements(file)?;
            file.replace(created, replacements, &content)?;
        }
        file.name(created, Some(entry.clone()), &names)?;
        if let Some(ogv_core::Edit::Name { keeps, .. }) = file.edits.last_mut() {
            keeps.push(view.file.0);
        }
        file.is_claimed = true;
        // An edit belongs to the oldest claim that lists it, and must stay with its change if this one is withdrawn.
        let ages = conflict.change.iter().map(|change| change.age.stamp.saturating_add(1));
        self.not_before = ages.fold(self.not_before, u64::max);
        Ok(())
    }
}

/// A held new file, as it is once its `Create` applies.
fn as_created(view: &FileView, creation: &Contender) -> Result<FileView> {
    let lines = require_sides(creation)?[0].lines.clone();
    let total_lines = lines.origins.iter().map(|run| run.count).sum::<u32>();
    let (gaps, entry) =
        (vec![Span { edit: 0, start: 0, count: total_lines + 1 }], Some(view.last_entry.clone()));
    Ok(FileView { lines, total_lines, gaps, entry, ..view.clone() })
}

/// The operation that adopted a file, if its trace goes back that far.
pub fn adopter(view: &FileView) -> Option<OpId> {
    let named = view.trace.as_ref()?.names.iter().take(2).find(|named| named.adopts)?;
    Some(view.source(named.source).edit.op)
}

/// An adopted file as if its adopter had settled its `Create`, which is how the undo of that holds it again.
pub(crate) fn as_never_created(view: &FileView) -> FileView {
    let mut view = FileView { gaps: Vec::new(), ..view.clone() };
    if let Some(trace) = &mut view.trace {
        let adoption = trace.names.iter().find(|named| named.adopts).map(|named| named.source);
        for edit in trace.edits.iter_mut().filter(|edit| Some(edit.source) == adoption) {
            edit.settles.push(Dropped { source: 0, by: edit.source, rivals: Vec::new() });
            edit.keeps = false;
        }
    }
    view
}
