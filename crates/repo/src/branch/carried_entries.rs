//! The entries of a list that a push makes again. They keep their ids, or a pick of the old one would not be known for the same.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ogv_core::{Credit, Edit, EditId, FileId, Piece, Signed, split_lines};
use ogv_edit::Draft;
use ogv_edit::branch::WorkEdit;

/// Each with its number in the edit.
fn lines(entry: &Edit) -> impl Iterator<Item = (u32, &[u8])> {
    let texts = entry.pieces().filter_map(|it| if let Piece::Text(text) = it { Some(text) } else { None });
    (0..).zip(texts.flat_map(|text| split_lines(text)))
}

/// Credits each line of the draft's entries that one of the `replaced` works has added to the same list.
pub(super) fn carry_entries(draft: &mut Draft, replaced: &[Arc<Signed>]) {
    let mut old = BTreeMap::<FileId, BTreeMap<&[u8], VecDeque<Credit>>>::new();
    let edits = replaced.iter().flat_map(|work| (0..).map_while(|index| WorkEdit::of(work, index)));
    for each in edits.filter(|it| it.edit.is_entry()) {
        for (number, text) in lines(each.edit) {
            let has_it = |it: &&Credit| (it.first..it.first + it.lines.count).contains(&number);
            let credit = match each.edit.terms().credits.iter().find(has_it) {
                Some(it) => Credit::new(0, &it.source(), it.lines.start + (number - it.first), 1),
                None => Credit::new(0, &each.source(), number, 1),
            };
            let same = old.entry(each.edit.file(each.id)).or_default().entry(text).or_default();
            // A push that was cut short has left both the line and its carrier.
            same.extend((!same.contains(&credit)).then_some(credit));
        }
    }
    let mut carried = Vec::new();
    for entry in draft.edits().filter(|it| it.is_entry() && it.terms().credits.is_empty()) {
        let (file, mut credits) = (entry.file(EditId::default()), Vec::<Credit>::new());
        for (first, text) in lines(entry) {
            let found = old.get_mut(&file).and_then(|it| it.get_mut(text)?.pop_front());
            let Some(next) = found else { continue };
            match credits.last_mut() {
                Some(Credit { first: from, lines, .. })
                    if (*from + lines.count, lines.edit, lines.start + lines.count)
                        == (first, next.lines.edit, next.lines.start) =>
                {
                    lines.count += 1
                }
                _ => credits.push(Credit { first, ..next }),
            }
        }
        carried.push((file, credits));
    }
    carried.into_iter().for_each(|(file, credits)| draft.credit(Some(file), credits));
}
