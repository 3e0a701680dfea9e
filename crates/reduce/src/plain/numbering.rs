//! How a file's sources are numbered means nothing, and depends on how a node came by its answer.

use alloc::{vec, vec::Vec};

use ogv_core::{Carried, FileView, Lines, Proposal, Receipt, Source, SourceIx, Span};

/// Without receipts, and with its sources in the order of their first use.
pub fn comparable(old: &FileView) -> FileView {
    let mut view = old.clone();
    let (mut sources, mut carried, mut keys) = (Vec::new(), Vec::new(), Vec::new());
    let mut renumber = |source: SourceIx, credit: Option<(SourceIx, u32)>| {
        let key = (old.source(source).edit, credit);
        keys.iter().position(|known| *known == key).unwrap_or_else(|| {
            carried.extend(credit.map(|(by, shift)| Carried { writer: keys.len() as SourceIx, by, shift }));
            sources.push(Source { receipt: Receipt::default(), ..old.source(source).clone() });
            keys.push(key);
            keys.len() - 1
        }) as SourceIx
    };
    for source in uses(&mut view) {
        let credit =
            old.carried.iter().find(|it| it.writer == *source).map(|it| (renumber(it.by, None), it.shift));
        *source = renumber(*source, credit);
    }
    FileView { sources, carried, ..view }
}

fn of_spans(spans: &mut [Span<SourceIx>]) -> impl Iterator<Item = &mut SourceIx> {
    spans.iter_mut().map(|span| &mut span.edit)
}

fn of_lines(lines: &mut Lines) -> impl Iterator<Item = &mut SourceIx> {
    of_spans(&mut lines.origins)
}

/// Every mention of a source, but for those in a trace.
fn uses(view: &mut FileView) -> Vec<&mut SourceIx> {
    let mut uses = vec![&mut view.named_by, &mut view.deepest_name, &mut view.deepest_content];
    uses.extend(of_lines(&mut view.lines).chain(of_spans(&mut view.gaps)));
    uses.extend(view.quiet_copies.iter_mut().flat_map(|(applied, copy)| [applied, copy]));
    for conflict in &mut view.conflicts {
        for contender in conflict.contenders.iter_mut().chain(&mut conflict.behind) {
            uses.push(&mut contender.source);
            uses.extend(contender.settles.iter_mut().map(|(source, _)| source));
            uses.extend(contender.keeps.iter_mut().chain(&mut contender.builds_on));
            if let Proposal::Hunks(sides) = &mut contender.proposal {
                uses.extend(
                    sides
                        .iter_mut()
                        .flat_map(|side| of_lines(&mut side.base).chain(of_lines(&mut side.lines))),
                );
            }
        }
        for excerpt in &mut conflict.standing {
            uses.extend(of_lines(&mut excerpt.lines).chain(of_spans(&mut excerpt.gaps)));
        }
    }
    uses
}
