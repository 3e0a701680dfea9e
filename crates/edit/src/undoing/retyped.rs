//! A working copy withdraws held lines once it has landed them again, perhaps with changes. A late decision or an undo
//! can bring the first ones back, and they are then the same lines under other ids.

use std::collections::BTreeMap;

use ogv_core::EditId;
use rustc_hash::FxHashSet;

use crate::Draft;
use crate::deciding::held_versions::Version;
use crate::text::diff::diff;
use crate::text::line::{Line, LineId, ids, is_worded};

/// Where half or more of a block that `version` brings back stands there `now` in its author's later words, puts those
/// lines in place of their equals, which it returns. The lines of `open` edits are new.
pub(crate) fn use_later_lines<'a>(
    version: &mut Version<'a>,
    now: &[Line<'a>],
    open: &FxHashSet<EditId>,
    draft: &Draft,
) -> Vec<LineId> {
    let [old, own, standing] =
        [&version.base[..], &version.lines, now].map(|it| FxHashSet::from_iter(ids(it)));
    let mut blocks = BTreeMap::<EditId, Vec<&mut Line>>::new();
    for line in &mut version.lines {
        if let Some(id) =
            line.id().filter(|id| !old.contains(id) && !standing.contains(id) && !open.contains(&id.0))
        {
            blocks.entry(id.0).or_default().push(line);
        }
    }
    let (mut taken, mut replaced) = (&old | &own, Vec::new());
    for mut block in blocks.into_values() {
        let Some((first, _)) = block[0].origin else { continue };
        let is_later = |line: &&Line| {
            line.id().is_some_and(|id| !taken.contains(&id))
                && line
                    .origin
                    .is_some_and(|(next, _)| draft.have_one_author(next, first) && next.stamp > first.stamp)
        };
        let later = Vec::from_iter(now.iter().filter(is_later));
        let (mut lost, mut new) = (vec![false; block.len()], vec![false; later.len()]);
        for change in diff(block.iter().map(|it| it.bare()), later.iter().map(|it| it.bare())) {
            lost[change.before].fill(true);
            new[change.after].fill(true);
        }
        // Any two blocks may share a `}` or a blank line.
        let count = |is_lost: bool| {
            let lines = block.iter().zip(&lost).filter(|(_, it)| **it == is_lost);
            lines.filter(|(line, _)| is_worded(&line.text)).count()
        };
        if count(false) >= count(true) {
            let equals = later.into_iter().zip(new).filter(|(_, is_new)| !is_new);
            for ((line, _), (equal, _)) in
                block.iter_mut().zip(lost).filter(|(_, is_lost)| !is_lost).zip(equals)
            {
                taken.extend(equal.id());
                replaced.extend(std::mem::replace(*line, equal.clone()).id());
            }
        }
    }
    replaced
}
