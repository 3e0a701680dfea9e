//! Held edits of a new file that a decision has since made anew, as another file: its *heir*.
//!
//! A `Create` that has been held can never apply, and nor can what is built on it. The heir has the same lines,
//! credited to their writers, so those edits are made again between the same two lines.

use std::collections::BTreeSet;

use ogv_core::{Contender, FileView, Result, fail};
use rustc_hash::FxHashSet;

use crate::Draft;
use crate::contest::{require_sides, sides};
use crate::hunks::require_whole;
use crate::line::{Line, ids, lines_of};
use crate::rewrite::Rewrite;

impl Draft {
    /// Makes in `heir` the changes of some content edits of `view`.
    pub(crate) fn take_into(&mut self, heir: &FileView, view: &FileView, edits: &[&Contender]) -> Result<()> {
        require_whole(heir)?;
        let mut rewrite = Rewrite::new(heir);
        let (mut lines, mut todo) = (rewrite.standing.clone(), edits.to_vec());
        while !todo.is_empty() {
            let waiting = BTreeSet::from_iter(todo.iter().map(|each| each.source));
            for edit in
                todo.extract_if(.., |each| each.builds_on.iter().all(|under| !waiting.contains(under)))
            {
                require_sides(edit)?;
                if make_again(&mut lines, view, edit).is_none() {
                    fail!(
                        Ambiguous, "the change edits lines of {:?} that have changed since that file was kept", heir.last_entry.path;
                        "undo what changed them and decide again, or drop the change"
                    );
                }
            }
        }
        rewrite.set(&(0..heir.total_lines), &lines)?;
        self.account.remove(heir, &Vec::from_iter(rewrite.removed()?.into_iter().cloned()));
        let replacements = rewrite.replacements(self.file(heir))?;
        self.replace(heir, replacements, &[])
    }
}

/// `None` unless the lines around each of its hunks are there, with none between them that it had not seen.
fn make_again<'a>(lines: &mut Vec<Line<'a>>, view: &'a FileView, edit: &'a Contender) -> Option<()> {
    let writers =
        FxHashSet::from_iter(edit.builds_on.iter().chain([&0]).map(|&under| view.source(under).edit));
    for side in sides(edit) {
        let version = lines_of(view, &side.lines);
        let kept = FxHashSet::from_iter(ids(&version));
        for own in side.own.iter().map(|own| own.start as usize..own.end as usize) {
            let place = |line: &Line| lines.iter().position(|it| it.id() == line.id());
            let start =
                own.start.checked_sub(1).map_or(Some(0), |above| Some(place(&version[above])? + 1))?;
            let end = version.get(own.end).map_or(Some(lines.len()), place)?;
            let is_seen =
                |line: &Line| line.id().is_some_and(|id| writers.contains(&id.0) || kept.contains(&id));
            lines.get(start..end).filter(|old| old.iter().all(is_seen))?;
            lines.splice(start..end, version[own].iter().cloned().map(Line::carried));
        }
    }
    Some(())
}
