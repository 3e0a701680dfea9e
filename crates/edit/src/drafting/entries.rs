//! What a draft does to a list: its insertions become entries, which contend with nothing.

use ogv_core::{
    Body, Credit, Edit, EditId, FileId, Hunk, Manner, Mode, Piece, RepoPath, Result, Signed, Span, Terms,
    TrackKind, fail,
};

use crate::drafting::hunks::FileDraft;
use crate::drafting::split::Size;
use crate::drafting::surroundings::Surroundings;
use crate::text::line::finished;
use crate::{About, Draft, Outgoing, Signer};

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

    /// Has the lines that it inserts in a list go below all that stand above them, however old its stamp is.
    pub fn keep_below(&mut self, file: FileId) {
        self.changed.get_mut(&file).into_iter().for_each(|file| file.keep_below());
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

    fn keep_below(&mut self) {
        let above =
            Vec::from_iter(std::mem::take(&mut self.surroundings.above).iter().map(|it| self.note(it)));
        if let Some(Edit::Content { terms, .. }) = self.edits.iter_mut().rfind(|it| !it.hunks().is_empty()) {
            let deepest = terms.after.clone();
            terms.after.extend(above.into_iter().filter(|maker| !deepest.contains(maker)));
        }
    }

    fn enter_list(&mut self, may_end_line: bool) {
        let Some(index) = self.own_edit() else { return };
        let deepest = self.edits[index].terms().after.clone();
        self.keep_below();
        let Surroundings { only_inserts, ends_last_line, newline, .. } = self.surroundings;
        let edit = &mut self.edits[index];
        // The parts of a larger edit build on each other.
        let fits = Size::of(edit, &|_| Default::default()).fits(self.receipts.len() + 1);
        let is_entry = only_inserts && fits && !edit.is_entry() && (may_end_line || !ends_last_line);
        let Edit::Content { file, hunks, keeps, terms, .. } = edit else { return };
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
