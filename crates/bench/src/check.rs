//! What must hold of the answers. Each check says what is wrong, if anything is.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ogv_core::{
    ConflictId, EditId, Fate, FileId, FileView, Hash, OpId, RepoPath, Token, count_lines, split_lines,
};

const BLOCK: usize = 512;

pub type Verdict<T = ()> = Result<T, String>;

/// The runs of a view's lines: the edit that wrote each, and their numbers in that edit.
fn runs(view: &FileView) -> impl Iterator<Item = (&EditId, Range<u32>)> {
    view.lines.origins.iter().map(|run| (&view.source(run.edit).edit, run.start..run.start + run.count))
}

/// The lines of `text` after the first `skipped`. Counting by blocks is much faster than splitting.
fn lines_from(mut text: &[u8], mut skipped: usize) -> impl Iterator<Item = &[u8]> {
    while let Some((block, rest)) = text.split_at_checked(BLOCK)
        && let ends = newlines(block)
        && ends < skipped
    {
        (text, skipped) = (rest, skipped - ends);
    }
    split_lines(text).skip(skipped)
}

fn newlines(text: &[u8]) -> usize {
    memchr::memchr_iter(b'\n', text).count()
}

fn is_whole(view: &FileView) -> bool {
    view.lines.origins.iter().map(|run| run.count).sum::<u32>() == view.total_lines
}

/// Every line has an author, and a gap on each side. A file whose creation is held has neither lines nor gaps.
pub fn well_formed(view: &FileView, file: FileId) -> Verdict {
    let lines = count_lines(&view.lines.text) + u32::from(view.lines.blob.is_some());
    let [origins, gaps] =
        [&view.lines.origins, &view.gaps].map(|runs| runs.iter().map(|run| run.count).sum::<u32>());
    if view.file != file
        || origins != lines
        || gaps != lines + 1 && (gaps > 0 || view.total_lines > 0 || view.in_tree)
        || view.first_line + lines > view.total_lines
    {
        return Err(format!(
            "a read of {file} gave {}: {lines} lines, {origins} authors and {gaps} gaps",
            view.file
        ));
    }
    Ok(())
}

/// Tokens are compact, so only the streams that both list can be compared.
pub fn no_older(sent: &Token, reply: &Token) -> Verdict {
    let older = reply.packs.iter().any(|at| at.number < sent.packs.get(at.stream));
    if older || reply.packs.is_empty() && !sent.packs.is_empty() {
        return Err(format!("a read at least at {sent} was answered at {reply}"));
    }
    Ok(())
}

/// What an author meant to make of one file.
pub struct Meant {
    /// The file as it was read, unless it is a new one.
    pub before: Option<Arc<FileView>>,
    /// The new lines, in order.
    pub written: Bytes,
    /// If it gets a new name: its path, or none if it is deleted.
    pub path: Option<Option<RepoPath>>,
}

impl Meant {
    pub fn is_about(&self, view: &FileView) -> bool {
        match &self.before {
            Some(before) => before.file == view.file,
            None => self.path.as_ref().and_then(Option::as_ref) == Some(&view.last_entry.path),
        }
    }
}

/// The view, which has the fates of one change, shows it in the tree or says that one of `conflicts` has it.
pub fn read_back(view: &FileView, meant: &Meant, author: OpId, conflicts: &[ConflictId]) -> Verdict {
    let wrong = |what: &str| Err(format!("the read-back of {} {what}", view.last_entry.path));
    if view.fates.is_empty() {
        return wrong("does not know the edit");
    }
    if view.fates.iter().any(|(_, fate)| matches!(fate, Fate::Open(id) if !conflicts.contains(id))) {
        return wrong("says that the edit is held, and no conflict names it");
    }
    let was_whole = meant.before.as_ref().is_none_or(|before| is_whole(before));
    if !is_whole(view) && (was_whole || view.lines.text.is_empty() && view.first_line < view.total_lines) {
        return wrong("lacks the lines that were read before");
    }
    let is_named_by_it = view.fates.contains(&(view.source(view.named_by).edit, Fate::Applied));
    match &meant.path {
        Some(path) if is_named_by_it && view.entry.as_ref().map(|entry| &entry.path) != path.as_ref() => {
            wrong("shows another name than was given")
        }
        _ => as_written(view, meant, author),
    }
}

/// A file of a large change has been changed by it, or by what came later, unless the change was held.
pub fn in_large_change(view: &FileView, meant: &Meant, is_held: bool) -> Verdict {
    well_formed(view, view.file)?;
    let is_changed = |before: &Arc<FileView>| match meant.path {
        Some(_) => before.source(before.named_by).edit != view.source(view.named_by).edit,
        None => before.lines.text != view.lines.text,
    };
    if !is_held && !meant.before.iter().all(is_changed) {
        return Err(format!("{} is as it was before a large change to it landed", view.last_entry.path));
    }
    Ok(())
}

/// The lines that the view has of the edits in its `fates` have the bytes and the author that they were given.
fn as_written(view: &FileView, meant: &Meant, author: OpId) -> Verdict {
    let wrong = |what: &str| Err(format!("the read-back of {} {what}", view.last_entry.path));
    well_formed(view, view.file)?;
    let is_own = |edit: &EditId| view.fates.iter().any(|(own, _)| own == edit);
    if view.sources.iter().any(|source| is_own(&source.edit) && source.author != author) {
        return wrong("gives the edit another author");
    }
    let (written, mut line, mut shown) = (Vec::from_iter(split_lines(&meant.written)), 0, 0);
    for (writer, numbers) in runs(view) {
        if is_own(writer) {
            let found = lines_from(&view.lines.text, line).take(numbers.len());
            let expected = written.get(numbers.start as usize..numbers.end as usize).unwrap_or_default();
            if view.lines.blob.is_none() && !found.eq(expected.iter().copied()) {
                return wrong("shows other text than was written");
            }
            shown += numbers.len();
        }
        line += numbers.len();
    }
    // Whatever replaces an edit's lines leaves lines or gaps of its own, which the file did not have before.
    let is_old = |edit: &EditId| meant.before.iter().flat_map(|it| &it.sources).any(|it| it.edit == *edit);
    let is_applied = !view.fates.is_empty() && view.fates.iter().all(|(_, fate)| *fate == Fate::Applied);
    if is_applied && shown < written.len() && view.lines.blob.is_none() && is_whole(view) {
        let mut makers = view.gaps.iter().map(|run| &view.source(run.edit).edit);
        if makers.all(|maker| is_own(maker) || is_old(maker)) {
            return wrong("lacks lines that nothing has replaced");
        }
    }
    meant.before.as_ref().map_or(Ok(()), |before| same_old_lines(before, view))
}

/// Lines that two views both hold at their start have the same bytes.
fn same_old_lines(before: &FileView, after: &FileView) -> Verdict {
    let mut shared = 0;
    for (old, new) in runs(before).zip(runs(after)) {
        if (old.0, old.1.start) == (new.0, new.1.start) {
            shared += old.1.len().min(new.1.len());
        }
        if old != new {
            break;
        }
    }
    let (old, new) = (&before.lines.text, &after.lines.text);
    let end =
        lines_from(old, shared).next().map_or(old.len(), |line| line.as_ptr().addr() - old.as_ptr().addr());
    if !new.starts_with(&old[..end]) {
        return Err(format!("lines of {} changed between two reads, and kept their authors", before.file));
    }
    Ok(())
}

/// All that regions must agree on at one cut: the name, the bytes, the authors and the conflicts.
pub fn fingerprint(view: &FileView) -> Hash {
    let origins: Vec<_> = runs(view).flat_map(|(edit, numbers)| numbers.map(move |at| (edit, at))).collect();
    let authors: Vec<_> = view.authors(&view.lines).map(|source| source.author).collect();
    let conflicts = view.conflicts.iter().map(|conflict| {
        let each = conflict.contenders.iter().map(|each| (view.source(each.source).edit, each.in_tree));
        (conflict.id, Vec::from_iter(each))
    });
    let all = (&view.entry, view.in_tree, &view.lines.text, origins, authors, Vec::from_iter(conflicts));
    Hash::of(&ogv_core::codec::encode(&all))
}

#[cfg(test)]
mod tests {
    use ogv_core::{Entry, Lines, Mode, Position, Source, Span, StreamId};

    use super::*;

    const AUTHOR: OpId = OpId([7; 32]);

    /// An edit that creates a file of two lines, and a true view of it.
    fn created() -> (Meant, FileView) {
        let (id, entry) = (EditId::default(), Entry { path: "f".into(), mode: Mode::File });
        let span = |count| vec![Span { edit: 0, start: 0, count }];
        let view = FileView {
            file: FileId(id),
            sources: vec![Source {
                edit: id,
                author: AUTHOR,
                vouched: None,
                stamp: 0,
                receipt: Default::default(),
            }],
            entry: Some(entry.clone()),
            last_entry: entry.clone(),
            in_tree: true,
            named_by: 0,
            deepest_name: 0,
            deepest_content: 0,
            total_lines: 2,
            first_line: 0,
            lines: Lines { text: "a\nb\n".into(), blob: None, origins: span(2) },
            gaps: span(3),
            quiet_copies: Vec::new(),
            open_conflicts: 0,
            conflicts: Vec::new(),
            fates: vec![(id, Fate::Applied)],
            carried: Vec::new(),
            lent: Default::default(),
            firm: false,
            trace: None,
        };
        (Meant { before: None, written: "a\nb\n".into(), path: Some(Some(entry.path)) }, view)
    }

    #[test]
    fn each_fault_in_a_read_back_is_caught() {
        let (meant, sound) = created();
        let verdict = |view: &FileView| read_back(view, &meant, AUTHOR, &[]);
        assert_eq!(verdict(&sound), Ok(()));
        let faults: [fn(&mut FileView); 7] = [
            |view| view.fates.clear(),
            |view| view.sources[0].author = OpId::default(),
            |view| view.lines.text = "a\nc\n".into(),
            |view| view.lines.text = "a\n".into(),
            |view| {
                (view.lines.text, view.total_lines, view.lines.origins[0].count, view.gaps[0].count) =
                    ("a\n".into(), 1, 1, 2)
            },
            |view| view.entry = None,
            |view| (view.fates[0].1, view.open_conflicts) = (Fate::Open(ConflictId::default()), 1),
        ];
        for (number, fault) in faults.iter().enumerate() {
            let mut view = sound.clone();
            fault(&mut view);
            assert!(verdict(&view).is_err(), "fault {number} went unnoticed");
        }
    }

    #[test]
    fn changed_lines_and_older_tokens_are_caught() {
        let (.., before) = created();
        let mut after = before.clone();
        assert!(same_old_lines(&before, &after).is_ok());
        after.lines.text = "a\nc\n".into();
        assert!(same_old_lines(&before, &after).is_err() && fingerprint(&before) != fingerprint(&after));

        let at = |number| Token {
            packs: [Position { stream: StreamId(1), number }].into_iter().collect(),
            ..Token::default()
        };
        assert!(no_older(&at(5), &at(5)).is_ok() && no_older(&at(5), &at(4)).is_err());
    }
}
