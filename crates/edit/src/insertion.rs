//! An insertion that can be made again, in a list that others have added to meanwhile.

use bytes::Bytes;
use ogv_core::{Edit, FileId, FileView, Piece, Signed};

use crate::Draft;
use crate::line::LineId;
use crate::replacement::{Replacement, window};

#[derive(Clone, Debug)]
pub(crate) struct Insertion {
    text: Bytes,
    /// The lines on either side, if there are any and they were read.
    above: Option<LineId>,
    below: Option<LineId>,
    /// For an append, how many lines the file had.
    end: Option<u32>,
}

impl Insertion {
    /// Empty unless each of `replacements` only adds new lines.
    pub fn all(view: &FileView, replacements: &[Replacement]) -> Vec<Insertion> {
        let insertion = |Replacement { at, pieces, credits }: &Replacement| {
            // An append also gives an unfinished last line its newline.
            let finishes = at.len() == 1 && credits.first().is_some_and(|credit| credit.first == 0);
            match &pieces[usize::from(finishes)..] {
                [Piece::Text(text)] if at.len() == usize::from(finishes) && credits.len() == at.len() => {
                    Some(Insertion {
                        text: text.clone(),
                        above: at.end.checked_sub(1).and_then(|line| id_at(view, line)),
                        below: id_at(view, at.end),
                        end: (at.end == view.total_lines).then_some(at.end),
                    })
                }
                _ => None,
            }
        };
        // Finding their neighbours is linear, and a list gets few entries at a time.
        const MOST: usize = 64;
        replacements
            .iter()
            .map(|it| insertion(it).filter(|_| replacements.len() <= MOST))
            .collect::<Option<_>>()
            .unwrap_or_default()
    }

    /// Below what others have put there since.
    fn place(&self, now: &FileView) -> Option<u32> {
        match self.end.is_some() {
            true => Some(now.total_lines),
            false => {
                self.below.and_then(|id| line_of(now, id)).or_else(|| Some(line_of(now, self.above?)? + 1))
            }
        }
    }
}

fn id_at(view: &FileView, line: u32) -> Option<LineId> {
    let mut skip = line.checked_sub(view.first_line)?;
    for run in &view.lines.origins {
        match skip.checked_sub(run.count) {
            Some(rest) => skip = rest,
            None => return Some((view.source(run.edit).edit, run.start + skip)),
        }
    }
    None
}

fn line_of(view: &FileView, (writer, number): LineId) -> Option<u32> {
    let mut first = window(view).start;
    for run in &view.lines.origins {
        if view.source(run.edit).edit == writer && (run.start..run.start + run.count).contains(&number) {
            return Some(first + number - run.start);
        }
        first += run.count;
    }
    None
}

impl Draft {
    fn insertions(&self, file: FileId) -> &[Insertion] {
        match self.changed.get(&file) {
            Some(file)
                if file.entry().is_none()
                    && file.edits[..].first().is_some_and(|it| it.settles().is_empty()) =>
            {
                &file.insertions
            }
            _ => &[],
        }
    }

    /// Whether all that it does to a file is to add lines.
    pub fn only_inserts(&self, file: FileId) -> bool {
        !self.insertions(file).is_empty()
    }

    /// If all that it does is to append, how many lines the file had.
    pub fn appends_at(&self, file: FileId) -> Option<u32> {
        if let [only] = self.insertions(file) { only.end } else { None }
    }

    /// Where it repeats what `first` inserts in a file, those are the same lines. So a decision cannot keep both.
    pub fn credit_repeat(&mut self, file: FileId, first: &Signed) {
        let is_it = |it: &Edit| matches!(it, Edit::Content { file: of, .. } if *of == file.0);
        let own = self.changed.get_mut(&file).and_then(|it| it.edits.iter_mut().find(|it| is_it(it)));
        if let Some((own, index)) = own.zip(first.op.edits().iter().position(is_it)) {
            own.credit_repeat(first, index as u32);
        }
    }

    /// Makes its insertions again, in the file as it is `now`, and adds them to `again`. Returns false if it does
    /// more than insert, or their places are gone.
    pub fn insert_again(&self, now: &FileView, again: &mut Draft) -> bool {
        let placed =
            self.insertions(now.file).iter().map(|it| it.place(now).map(|at| (at..at, it.text.clone())));
        placed
            .collect::<Option<Vec<_>>>()
            .is_some_and(|all| !all.is_empty() && again.splice_all(now, all).is_ok())
    }
}
