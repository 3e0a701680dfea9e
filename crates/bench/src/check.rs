//! What must hold of the answers. Each check says what is wrong, if anything is.

use std::ops::Range;

use ogv_core::{Edit, EditId, Fate, FileId, FileView, Hash, OpId, Piece, Token, count_lines, split_lines};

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

/// Every line has an author, and a gap on each side.
pub fn well_formed(view: &FileView, file: FileId) -> Verdict {
    let lines = count_lines(&view.lines.text) + u32::from(view.lines.blob.is_some());
    let [origins, gaps] =
        [&view.lines.origins, &view.gaps].map(|runs| runs.iter().map(|run| run.count).sum::<u32>());
    if view.file != file
        || origins != lines
        || gaps != lines + 1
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

/// The view shows the edit in the tree, with its text and author, or says what became of it.
/// `has_conflicts` is whether the read asked for those that name the edit.
pub fn read_back(
    view: &FileView,
    id: EditId,
    edit: &Edit,
    author: OpId,
    has_conflicts: bool,
) -> Verdict<Fate> {
    let wrong = |what: &str| Err(format!("the read-back of edit {id} {what}"));
    let Some(&(_, fate)) = view.fates.iter().find(|(other, _)| *other == id) else {
        return wrong("does not know it");
    };
    if view.sources.iter().any(|source| source.edit == id && source.author != author) {
        return wrong("gives it another author");
    }
    let texts =
        edit.pieces().filter_map(|piece| if let Piece::Text(text) = piece { Some(text) } else { None });
    let written: Vec<&[u8]> = texts.flat_map(|text| split_lines(text)).collect();
    let (mut line, mut shown) = (0, 0);
    for (writer, numbers) in runs(view) {
        if *writer == id {
            let found = lines_from(&view.lines.text, line).take(numbers.len());
            let expected = written.get(numbers.start as usize..numbers.end as usize).unwrap_or_default();
            if view.lines.blob.is_none() && !found.eq(expected.iter().copied()) {
                return wrong("shows other text than was written");
            }
            shown += numbers.len();
        }
        line += numbers.len();
    }
    match fate {
        // Whatever replaces an edit's lines is deeper than that edit.
        Fate::Applied
            if shown < written.len() && is_whole(view) && view.source(view.deepest_content).edit == id =>
        {
            wrong("lacks lines that nothing has replaced")
        }
        Fate::Applied if view.source(view.named_by).edit == id && view.entry.as_ref() != edit.entry() => {
            wrong("shows another name than was given")
        }
        Fate::Open(conflict) => {
            let named =
                view.conflicts.iter().filter(|each| each.id == conflict).flat_map(|each| &each.contenders);
            let is_named = named.into_iter().any(|each| view.source(each.source).edit == id);
            if view.open_conflicts > 0 && (is_named || !has_conflicts) {
                Ok(fate)
            } else {
                wrong("says that it is held, and no conflict names it")
            }
        }
        _ => Ok(fate),
    }
}

/// Lines that two views both hold at their start have the same bytes.
pub fn same_old_lines(before: &FileView, after: &FileView) -> Verdict {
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
    use ogv_core::{ConflictId, Entry, Lines, Mode, Position, Source, Span, StreamId};

    use super::*;

    const AUTHOR: OpId = OpId([7; 32]);

    /// An edit that creates a file of two lines, and a true view of it.
    fn created() -> (EditId, Edit, FileView) {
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
            firm: false,
        };
        (
            id,
            Edit::Create { entry, content: Some(Piece::Text("a\nb\n".into())), terms: Default::default() },
            view,
        )
    }

    #[test]
    fn each_fault_in_a_read_back_is_caught() {
        let (id, edit, sound) = created();
        let verdict =
            |view: &FileView| well_formed(view, sound.file).and(read_back(view, id, &edit, AUTHOR, true));
        assert_eq!(verdict(&sound), Ok(Fate::Applied));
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
