//! Conflicts and operations as short diffs, a row at a time.

use std::collections::BTreeSet;

use ogv_client::reader::state_of;
use ogv_client::report::{Conflict, Contender, Credit, Proposes, Side, Suggested};
use ogv_client::{Rewrite, Told, TracedHunk};
use ogv_core::{OpId, split_lines};
use ogv_edit::diff_lines;

use crate::page::{self, one_line};

/// A longer line goes on in rows that start with `>`.
const LINE_BYTES: usize = 2000;
const BINARY: &str = "@ replaces a large or binary file";

fn marked(mark: char, lines: impl IntoIterator<Item = impl AsRef<[u8]>>) -> impl Iterator<Item = String> {
    lines.into_iter().flat_map(move |line| {
        let (whole, mut rows) = (page::line(line.as_ref(), usize::MAX), Vec::new());
        let mut rest = whole.as_str();
        while rows.is_empty() || !rest.is_empty() {
            let row;
            (row, rest) = rest.split_at(rest.floor_char_boundary(LINE_BYTES));
            rows.push(format!("{}{row}", if rows.is_empty() { mark } else { '>' }));
        }
        rows
    })
}

/// A listing may show only the first rows, so those say whose work a decision could remove.
/// It also says how many of them it takes to show all the work of others than `agent`.
pub fn rows(conflict: &Conflict, agent: OpId) -> (Vec<String>, usize) {
    let (id, paths, count) =
        (conflict.id.short(), page::some(conflict.paths.iter().map(one_line)), conflict.total);
    let advice =
        if conflict.suggested == Suggested::All { "; all only add lines, so keep=\"all\"" } else { "" };
    let mut rows = vec![format!(
        "conflict {id} in {paths}: {}, {count} contenders, state {}{advice}",
        conflict.kind.name(),
        state_of(conflict)
    )];
    let rewritten = conflict.rewrites();
    let names = |of: for<'r> fn(&'r Rewrite) -> &'r [&'r Credit]| {
        let all = rewritten.iter().flat_map(of).map(|by| format!("{} by {}", by.op.short(), page::who(by)));
        Some(BTreeSet::from_iter(all)).filter(|it| !it.is_empty()).map(|it| page::some(it.into_iter()))
    };
    rows.extend(
        names(|it| &it.replaced)
            .map(|by| format!("rewritten since in {by}, which keeping a held contender replaces")),
    );
    rows.extend(
        names(|it| &it.spared)
            .map(|by| format!("written since in {by}, which stays if a held contender is kept")),
    );
    let mut needed = rows.len();
    for contender in &conflict.contenders {
        contender_rows(&mut rows, conflict, contender);
        needed = if contender.credit.grant == agent { needed } else { rows.len() };
    }
    for Rewrite { side, .. } in rewritten {
        rows.push(format!("{}, in the tree now", place(conflict, side)));
        rows.extend(marked('=', split_lines(side.now.as_deref().unwrap_or_default())));
        needed = rows.len();
    }
    (rows, needed)
}

fn place(conflict: &Conflict, side: &Side) -> String {
    let is_elsewhere = conflict.files > 1;
    format!(
        "@ line {}{}",
        side.start + 1,
        if is_elsewhere { format!(" of {}", one_line(&side.path)) } else { String::new() }
    )
}

fn contender_rows(rows: &mut Vec<String>, conflict: &Conflict, contender: &Contender) {
    let Contender { credit, in_tree, message, does, .. } = contender;
    let standing = match in_tree {
        true if contender.is_rewritten() => "applied, then rewritten",
        true => "in the tree",
        false => "held",
    };
    let subject = page::subject(message.as_deref().unwrap_or_default());
    rows.push(format!("{} {standing}, by {}: {subject}", conflict.id_of(contender), page::who(credit)));
    let does = if contender.proposes == Proposes::Delete { Some("deletes it") } else { does.as_deref() };
    rows.extend(does.map(|does| format!("@ {}", one_line(does))));
    for side in conflict.contested_first(contender) {
        let (Some(base), Some(text), [None, None]) = (&side.base, &side.text, side.opaque) else {
            rows.push(BINARY.into());
            continue;
        };
        let (old, new, mut done) = (Vec::from_iter(split_lines(base)), Vec::from_iter(split_lines(text)), 0);
        rows.push(place(conflict, side));
        for change in diff_lines(base, text) {
            rows.extend(marked(' ', &old[done..change.before.start]));
            done = change.before.end;
            rows.extend(marked('-', &old[change.before]).chain(marked('+', &new[change.after])));
        }
        rows.extend(marked(' ', &old[done..]));
    }
}

/// Its message is marked, so that it cannot pass for another part of the answer.
pub fn operation_rows(told: &Told) -> Vec<String> {
    let labels = told.labels.iter().map(|(key, value)| one_line(format!(" {key}={value}")));
    let mut rows = vec![format!(
        "{} by {}{}",
        told.credit.op.short(),
        page::who(&told.credit),
        String::from_iter(labels)
    )];
    rows.extend(marked('|', told.message.lines().chain(told.purpose.as_deref())));
    for edit in &told.edits {
        rows.push(one_line(format!(
            "{}: {}, {}",
            edit.path,
            edit.what,
            edit.fate_in_words().unwrap_or_default()
        )));
        for hunk @ TracedHunk { line, above, removed, added, below, .. } in &edit.hunks {
            if hunk.is_binary() {
                rows.push(BINARY.into());
                continue;
            }
            rows.push(line.map_or("@".into(), |line| format!("@ line {}", line as usize + 1 - above.len())));
            for (mark, lines) in [(' ', above), ('-', removed), ('+', added), (' ', below)] {
                rows.extend(marked(mark, lines));
            }
        }
    }
    rows
}
