//! Tells apart the authors of what a stuck edit has met. A branch knows only that its file has changed, and not in which steps.

use std::collections::BTreeSet;
use std::ops::Range;

use ogv_core::{FileView, Source};
use ogv_edit::branch::Sides;
use ogv_edit::predict::items;

/// Some lines of the base, of the changed file, and of the file as it is now.
pub(super) type Stretch = [Range<usize>; 3];

/// Parts the `stretches` of a change from `base` to `now` among their authors, each of whom is named by their latest edit
/// there. The `first` comes first, and has whatever names nobody.
pub(super) fn by_author<'a>(
    change: &Sides,
    now: &'a FileView,
    first: &'a Source,
    stretches: Vec<Stretch>,
) -> Vec<(&'a Source, Vec<Stretch>)> {
    let known = BTreeSet::from_iter(change.base.iter().flat_map(|it| &it.sources).map(|it| it.edit));
    let [writers, removers] = [&now.lines.origins, &now.gaps]
        .map(|runs| Vec::from_iter(items(runs).map(|(edit, _)| now.source(edit))));
    let since = |source: Option<&&'a Source>| source.copied().filter(|it| !known.contains(&it.edit));
    let mut parties = vec![(first, Vec::new())];
    let mut give = |source: Option<&'a Source>, stretch| {
        let source = source.unwrap_or(first);
        match parties.iter().position(|(other, _)| is_one_author(other, source)) {
            Some(at) => {
                let (latest, own) = &mut parties[at];
                *latest = if at > 0 && source.stamp > latest.stamp { source } else { latest };
                own.push(stretch);
            }
            None => parties.push((source, vec![stretch])),
        }
    };
    for [old, new, _] in stretches {
        if new.is_empty() {
            give(since(removers.get(new.start)), [old, new.clone(), new]);
            continue;
        }
        let lines = Vec::from_iter(new.clone().map(|at| since(writers.get(at)).unwrap_or(first)));
        let mut done = 0;
        for run in lines.chunk_by(|a, b| is_one_author(a, b)) {
            let (from, to) = (done, done + run.len());
            // The old lines are shown in order, beside as many new ones. The last run has the rest.
            let end = if to == lines.len() { old.len() } else { to.min(old.len()) };
            let at = new.start + from..new.start + to;
            let latest = run.iter().copied().max_by_key(|it| it.stamp);
            give(latest, [old.start + from.min(old.len())..old.start + end, at.clone(), at]);
            done = to;
        }
    }
    parties
}

fn is_one_author(a: &Source, b: &Source) -> bool {
    (a.author, &a.vouched) == (b.author, &b.vouched)
}
