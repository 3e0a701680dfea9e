//! Held edits of a new file that a decision has since made anew, as another file: its *heir*.
//!
//! That is so where it was joined to another file, where its `Create` waited in no claim, and wherever version 0.3 kept
//! one. A settled `Create` can never apply, and nor can what is built on it. The heir has the same lines, credited to
//! their writers, so those edits are made again between the same two lines.
//!
//! A file that was in the tree has an heir too, if a decision has joined it to another and deleted it.

use std::collections::BTreeSet;

use ogv_core::{Conflict, Contender, FileView, Result, TrackKind, fail};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::deciding::blend::Blend;
use crate::deciding::contest::{in_tree, require_sides, sides};
use crate::deciding::decision::Treatment;
use crate::deciding::lines::with_text;
use crate::drafting::hunks::require_whole;
use crate::drafting::rewrite::Rewrite;
use crate::text::line::{Line, ids, lines_of};
use crate::{Case, Draft, Left};

impl Draft {
    /// Carries out a held `delete` of `view`. If the heir has lines that the deleter had not seen, as when the file was
    /// joined to another, it stays with only those. No side shows them.
    pub(crate) fn delete_heir(
        &mut self,
        case: &Case,
        heir: &FileView,
        view: &FileView,
        delete: &Contender,
    ) -> Result<()> {
        require_whole(heir)?;
        let (has_seen, mut rewrite) = (case.seen_by(view, delete), Rewrite::new(heir));
        let is_seen = |writer| writer == view.file.0 || has_seen.as_ref().is_some_and(|it| it(writer));
        let mut unseen = rewrite.standing.clone();
        unseen.retain(|line| line.id().is_some_and(|(writer, _)| !is_seen(writer)));
        if unseen.is_empty() || heir.entry.is_none() {
            return self.rename_by(heir, None, &[]);
        }
        let reason = "the file stays, as it has lines that its deleter had not seen".into();
        self.account.left.push((Left { path: heir.last_entry.path.clone(), line: None, reason }, None));
        rewrite.set(&(0..heir.total_lines), &unseen)?;
        self.account.remove(heir, &Vec::from_iter(rewrite.removed()?.into_iter().cloned()));
        let replacements = rewrite.replacements(self.file(heir))?;
        self.replace(heir, replacements, &[])
    }

    /// Makes in `heir` what a `treatment` would change in `view`, which was joined to it. `settled` has the edits that it
    /// takes, and the open ones under them. No side shows the heir, so it replaces nothing that was written there.
    pub(crate) fn take_into_joined<'a>(
        &mut self,
        heir: &FileView,
        (view, conflict): (&'a FileView, &'a Conflict),
        treatment: &Treatment<'a>,
        settled: &[&'a Contender],
    ) -> Result<()> {
        let rivals = Vec::from_iter(in_tree(conflict).filter(|each| each.track == TrackKind::Content));
        let mut blend = Blend::new(view, settled, &rivals);
        match treatment {
            Treatment::Take(taken) => blend.take(taken, settled, &rivals, self)?,
            Treatment::Combine { grain, revives } => {
                blend.combine(&with_text(view, settled, *revives), &rivals, *grain, self)?
            }
            Treatment::Revert | Treatment::Write { .. } => unreachable!("these take no edit"),
        }
        let old = self.finish_blend(blend, treatment, [settled, settled, &rivals])?;
        let mut rewrite = Rewrite::new(heir);
        let places = FxHashMap::from_iter(ids(&rewrite.standing).zip(0u32..));
        let place = |at: u32| {
            places.get(&old.standing.get(at.checked_sub(view.first_line)? as usize)?.id()?).copied()
        };
        let going = old.balance().filter(|(_, count)| *count < 0).filter_map(|(line, _)| line.id());
        let (going, placed) = (FxHashSet::from_iter(going), &self.file(heir).placed);
        for (at, new) in old.changes() {
            let (first, count) = (at.start, at.end - at.start);
            let below_the_last = || Some(place(first.checked_sub(1).filter(|_| count == 0)?)? + 1);
            let is_whole = |start: &u32| (0..count).all(|it| place(first + it) == Some(start + it));
            let is_new =
                ids(new).all(|id| going.contains(&id) || !places.contains_key(&id) && !placed.contains(&id));
            let Some(start) = below_the_last().or(place(first)).filter(|it| is_new && is_whole(it)) else {
                fail!(
                    Ambiguous, "the lines of the deleted {:?} are in {:?} now, and have changed", view.last_entry.path, heir.last_entry.path;
                    "drop what is held, and make it again there"
                );
            };
            rewrite.put(start..start + count, new.iter().cloned().map(Line::carried).collect());
        }
        self.account.remove(heir, &Vec::from_iter(rewrite.removed()?.into_iter().cloned()));
        self.file(heir).leaves_a_target = Some(rewrite.leaves_a_target());
        self.file(heir).placed.extend(rewrite.placed());
        self.file(heir).joined = Some(view.last_entry.path.clone());
        let replacements = rewrite.replacements(self.file(heir))?;
        self.replace(heir, replacements, &[])?;
        for each in settled {
            self.file(view).is_claimed |= each.claimed;
            // Keeping an edit twice says that it was taken.
            self.file(view).drop_edit(view, each.track, each.source, &[0, 0]);
        }
        self.fit_link(heir)
    }

    /// Makes in `heir` the changes of some content edits of `view`, a new file.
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
