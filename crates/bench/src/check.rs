//! What must hold of the answers. Each check says what is wrong, if anything is.

use ogv_core::{Edit, EditId, Fate, FileId, FileView, Hash, OpId, Piece, Token, count_lines, split_lines};

pub type Verdict<T = ()> = Result<T, String>;

/// Each line of a view, with the edit that wrote it and its number in that edit.
fn lines(view: &FileView) -> impl Iterator<Item = (&EditId, u32, &[u8])> {
    let origins = view.lines.origins.iter().flat_map(|run| {
        let edit = &view.source(run.edit).edit;
        (run.start..run.start + run.count).map(move |number| (edit, number))
    });
    origins.zip(split_lines(&view.lines.text)).map(|((edit, number), text)| (edit, number, text))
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
    let mut shown = 0;
    for (_, number, text) in lines(view).filter(|(edit, ..)| **edit == id) {
        if written.get(number as usize) != Some(&text) {
            return wrong("shows other text than was written");
        }
        shown += 1;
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
    let shared = lines(before).zip(lines(after)).take_while(|(old, new)| (old.0, old.1) == (new.0, new.1));
    match shared.into_iter().find(|(old, new)| old.2 != new.2) {
        Some(((edit, number, _), _)) => {
            Err(format!("line {number} of edit {edit} changed between two reads"))
        }
        None => Ok(()),
    }
}

/// All that regions must agree on at one cut: the name, the bytes, the authors and the conflicts.
pub fn fingerprint(view: &FileView) -> Hash {
    let origins: Vec<_> = lines(view).map(|(edit, number, _)| (edit, number)).collect();
    let authors: Vec<_> = view.authors(&view.lines).map(|source| source.author).collect();
    let conflicts = view.conflicts.iter().map(|conflict| {
        let each = conflict.contenders.iter().map(|each| (view.source(each.source).edit, each.in_tree));
        (conflict.id, Vec::from_iter(each))
    });
    let all = (&view.entry, view.in_tree, &view.lines.text, origins, authors, Vec::from_iter(conflicts));
    Hash::of(&ogv_core::codec::encode(&all))
}
