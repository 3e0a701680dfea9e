//! A conflict's contenders as short diffs, a row at a time.

use ogv_client::Conflicts;
use ogv_core::{Conflict, Contender, Proposal, Side, split_lines};
use ogv_edit::{diff_lines, is_binary};

use crate::page::{self, one_line, word};

/// What is shown of one line.
const LINE_BYTES: usize = 2000;

pub fn rows<'a>(found: &'a Conflicts, conflict: &'a Conflict) -> impl Iterator<Item = String> + Send + 'a {
    let (id, path, count) =
        (conflict.id.short(), one_line(&found.view.last_entry.path), conflict.contenders.len());
    let title = format!("conflict {id} in {path}: {}, {count} contenders", conflict.kind.name());
    [title]
        .into_iter()
        .chain(conflict.contenders.iter().flat_map(|contender| contender_rows(found, contender)))
}

fn contender_rows(found: &Conflicts, contender: &Contender) -> Vec<String> {
    let source = found.view.source(contender.source);
    let (op, place) = (source.edit.op, if contender.in_tree { "in the tree" } else { "held" });
    let who = page::who(found.authors.get(source.author), source.vouched.as_deref());
    let mut rows = vec![format!(
        "{} {place}, by {who}: {}",
        op.short(),
        page::subject(&found.operations[&op].op.message)
    )];
    let settled = contender.settles.iter().map(|(settled, _)| found.view.source(*settled).edit.op.short());
    match &contender.proposal {
        Proposal::Hunks(sides) => rows.extend(sides.iter().flat_map(side_rows)),
        Proposal::Name(Some(entry)) => {
            rows.push(format!("@ names it {:?} ({})", entry.path, word(entry.mode)))
        }
        Proposal::Name(None) => rows.push("@ deletes it".into()),
        Proposal::Drop => rows.push(format!("@ drops {}", page::some(settled))),
        Proposal::Malformed => rows.push("@ malformed, so it can only be dropped".into()),
        Proposal::Omitted => rows.push("@ too large to show until others are decided".into()),
    }
    rows
}

fn side_rows(side: &Side) -> Vec<String> {
    let (base, text) = (&side.base.text, &side.lines.text);
    if side.base.blob.is_some() || side.lines.blob.is_some() || is_binary(base) || is_binary(text) {
        return vec!["@ replaces a large or binary file".into()];
    }
    let (old, new) = (Vec::from_iter(split_lines(base)), Vec::from_iter(split_lines(text)));
    let (mut rows, mut done) = (vec![format!("@ line {}", side.at.start + 1)], 0);
    let marked = |mark, lines: &[&[u8]]| {
        Vec::from_iter(lines.iter().map(|it| format!("{mark}{}", page::line(it, LINE_BYTES))))
    };
    for change in diff_lines(base, text) {
        rows.extend(marked(' ', &old[done..change.before.start]));
        done = change.before.end;
        rows.extend(marked('-', &old[change.before]).into_iter().chain(marked('+', &new[change.after])));
    }
    rows.extend(marked(' ', &old[done..]));
    rows
}
