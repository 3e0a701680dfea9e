//! What a draft does to a list: its insertions become entries, which contend with nothing.

use std::collections::BTreeSet;

use ogv_core::{
    Body, Credit, Edit, EditId, FileId, FileView, Hunk, Manner, Mode, Piece, RepoPath, Result, Signed,
    Source, Span, Terms, TrackKind, fail,
};

use crate::hunks::FileDraft;
use crate::line::{ending, finished};
use crate::replacement::Replacement;
use crate::split::Size;
use crate::{About, Draft, Outgoing, Signer, is_binary};

/// What a file's draft keeps of its view, in case the file is a list.
#[derive(Clone, Debug, Default)]
pub(crate) struct Surroundings {
    /// The maker of the gap above each insertion. An edit that names it goes below it, whatever their stamps.
    above: Vec<Source>,
    /// The edit only adds lines of text.
    only_inserts: bool,
    /// To add them, its last hunk gives the file's last line a newline.
    ends_last_line: bool,
    /// The file was text, and the edit makes it binary or a blob.
    ends_text: bool,
    /// How its lines end, or else the new ones, if it is text.
    newline: Option<&'static [u8]>,
}

impl Surroundings {
    pub fn of(view: &FileView, replacements: &[Replacement]) -> Self {
        let (old, pieces) = (&view.lines.text, || replacements.iter().flat_map(|it| &it.pieces));
        let was_text = view.lines.blob.is_none() && !is_binary(old) && view.last_entry.mode != Mode::Symlink;
        let is_text = |piece: &Piece| matches!(piece, Piece::Text(text) if !is_binary(text));
        let ends_last_line = |Replacement { at, pieces, credits }: &Replacement| {
            let keeps_its_writer =
                matches!(credits[..], [Credit { first: 0, lines: Span { count: 1, .. }, .. }]);
            let is_last_line = at.len() == 1 && at.end == view.total_lines && !old.ends_with(b"\n");
            is_last_line && keeps_its_writer && pieces.len() == 2 && pieces[0].line_count() == 1
        };
        let inserts = |it: &Replacement| it.at.is_empty() && !it.pieces.is_empty() && it.credits.is_empty();
        let (mut runs, mut first, mut above) = (&view.gaps[..], view.first_line, BTreeSet::new());
        for at in
            replacements.iter().map(|it| &it.at).filter(|at| at.is_empty() && at.start > view.first_line)
        {
            while first + runs[0].count < at.start {
                (first, runs) = (first + runs[0].count, &runs[1..]);
            }
            above.insert(runs[0].edit);
        }
        let last_ending = |text: &[u8]| memchr::memrchr(b'\n', text).and_then(|at| ending(&text[..=at]));
        let written =
            || pieces().find_map(|it| if let Piece::Text(text) = it { last_ending(text) } else { None });
        let is_whole = matches!(replacements, [only] if only.at == (0..view.total_lines));
        Self {
            above: above.into_iter().map(|maker| view.source(maker).clone()).collect(),
            only_inserts: was_text
                && replacements.iter().all(|it| inserts(it) || ends_last_line(it))
                && pieces().all(is_text),
            ends_last_line: replacements.last().is_some_and(ends_last_line),
            ends_text: was_text
                && is_whole
                && !pieces().all(|it| is_text(it) || matches!(it, Piece::Copy(_))),
            newline: was_text.then(|| last_ending(old).or_else(written).unwrap_or(b"\n")),
        }
    }
}

impl Draft {
    /// Whether all that it does to a file's content is to add lines.
    pub fn only_inserts(&self, file: FileId) -> bool {
        self.changed.get(&file).is_some_and(|file| file.only_inserts())
    }

    /// Whether it lands otherwise if some of its files are lists.
    pub fn depends_on_rules(&self) -> bool {
        let is_unfinished =
            |edit: &Edit| matches!(edit.pieces().last(), Some(Piece::Text(it)) if !it.ends_with(b"\n"));
        let lacks_newline =
            |file: &FileDraft| file.surroundings.newline.is_some() && file.edits.iter().any(is_unfinished);
        self.changed.values().any(|file| file.only_inserts() || file.ends_text() || lacks_newline(file))
    }

    /// Makes an entry of each edit that only adds lines to a list. Any line that is written in a list gets
    /// its newline, since one that lacks it would stand below the entries that others add after it.
    pub fn enter_lists(&mut self, is_list: impl Fn(&RepoPath) -> bool) -> Result<()> {
        // To end a line beforehand would break the change's own condition.
        let may_end_lines = self.claiming.read.is_none();
        for file in self.changed.values_mut().filter(|file| file.own_edit().is_some()) {
            let Some(path) = file.path.as_ref().filter(|path| is_list(path)) else { continue };
            if file.ends_text() {
                fail!(
                    Invalid, "{path:?} is a list in `.ogvrules`, so it cannot become a link, or a binary or very large file";
                    "land its delete first, and then create it again"
                );
            }
            file.enter_list(may_end_lines);
        }
        Ok(())
    }

    /// Where it repeats what `first` inserts in a file, those are the same lines. So a decision cannot keep both.
    pub fn credit_repeat(&mut self, file: FileId, first: &Signed) {
        let is_it = |it: &Edit| matches!(it, Edit::Content { file: of, .. } if *of == file.0);
        let own = self.changed.get_mut(&file).and_then(|it| it.edits.iter_mut().find(|it| is_it(it)));
        if let Some((own, index)) = own.zip(first.op.edits().iter().position(is_it)) {
            own.credit_repeat(first, index as u32);
        }
    }

    /// Signs the edits that end the last lines of its lists, and has each entry name the gap after that line.
    pub(crate) fn sign_endings(&mut self, signer: &Signer, about: &About) -> Result<Option<Vec<Outgoing>>> {
        let mut signed = Vec::new();
        for file in self.changed.values_mut() {
            let Some(ending) = file.ending.take() else { continue };
            let about = About { message: "End the last line of a list".into(), ..about.clone() };
            let outgoing = signer.sign_with(Body::Edits(vec![ending]), &about, &[], &file.receipts)?;
            let gap = Span { edit: EditId { op: outgoing.signed.id, index: 0 }, start: 1, count: 1 };
            if let Some(Edit::Content { hunks, .. }) = file.edits.iter_mut().find(|it| !it.hunks().is_empty())
            {
                hunks.last_mut().expect("it has hunks").spends = vec![gap];
            }
            signed.push(outgoing);
        }
        Ok(Some(signed).filter(|signed| !signed.is_empty()))
    }
}

impl FileDraft {
    /// The index of its one edit of the content, unless that is a decision or is meant to wait, or the file
    /// is deleted.
    fn own_edit(&self) -> Option<usize> {
        let mut edits = self.edits.iter().enumerate().filter(|(_, edit)| edit.is_on(TrackKind::Content));
        let (Some((index, edit)), None) = (edits.next(), edits.next()) else { return None };
        let is_ordinary = edit.settles().is_empty() && edit.terms().manner != Manner::Waits;
        (is_ordinary && self.entry() != Some(&None)).then_some(index)
    }

    fn only_inserts(&self) -> bool {
        self.surroundings.only_inserts && self.own_edit().is_some()
    }

    /// An entry that its author has not seen would spoil what it makes of the file.
    fn ends_text(&self) -> bool {
        let is_link = matches!(self.entry(), Some(Some(entry)) if entry.mode == Mode::Symlink);
        self.surroundings.ends_text || self.is_retyped && is_link
    }

    fn enter_list(&mut self, may_end_line: bool) {
        let above =
            Vec::from_iter(std::mem::take(&mut self.surroundings.above).iter().map(|it| self.note(it)));
        let Surroundings { only_inserts, ends_last_line, newline, .. } = self.surroundings;
        let Some(edit) = self.own_edit().map(|index| &mut self.edits[index]) else { return };
        // The parts of a larger edit build on each other.
        let fits = Size::of(edit, &|_| Default::default()).fits(self.receipts.len() + 1);
        let is_entry = only_inserts && fits && !edit.is_entry() && (may_end_line || !ends_last_line);
        let Edit::Content { file, hunks, keeps, terms, .. } = edit else { return };
        let deepest = terms.after.clone();
        terms.after.extend(above.into_iter().filter(|maker| !deepest.contains(maker)));
        if let Some((Piece::Text(text), newline)) =
            hunks.last_mut().and_then(|it| it.lines.last_mut()).zip(newline)
            && !text.ends_with(b"\n")
        {
            *text = finished(text, newline).into();
        }
        let Some(last) = hunks.last_mut().filter(|_| is_entry) else { return };
        if ends_last_line {
            let hunks = vec![Hunk { spends: last.spends.clone(), lines: vec![last.lines.remove(0)] }];
            let credits = terms.credits.drain(..).map(|it| Credit { first: 0, ..it }).collect();
            let mut terms = Terms { after: deepest, credits, ..Terms::default() };
            terms.manner = Manner::Yields;
            self.ending =
                Some(Edit::Content { file: *file, hunks, settles: Vec::new(), keeps: Vec::new(), terms });
            let end = last.spends.last().expect("it spends two gaps");
            last.spends = vec![Span { start: end.start + end.count - 1, count: 1, ..*end }];
        }
        // It waits for no edit that it stands beside.
        keeps.clear();
        terms.manner = Manner::Entry;
    }
}
