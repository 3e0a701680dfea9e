//! The versions that files had before a copy saw them.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::{Content, Target};
use ogv_core::{Code, FileView, OpId, Position, Result, Source, Wanted};
use ogv_edit::branch::WORK_RECEIPT;

use crate::copies::unsynced::content_of;
use crate::{Snapshot, Trail};

/// The cuts that are read at once.
const AT_ONCE: usize = 32;

fn is_work(source: &Source) -> bool {
    source.receipt == WORK_RECEIPT
}

/// The last edit that shows in a file, unless that has created it. A branch's work lies over all of main's.
fn last_edit(view: &FileView) -> Option<&Source> {
    let makers = view.gaps.iter().map(|run| view.source(run.edit)).filter(|it| it.edit != view.file.0);
    let newest = makers.clone().max_by_key(|it| (is_work(it), it.stamp))?.receipt.position;
    // An import's stamps are Git's dates, so its stream tells the order better.
    makers
        .filter(|it| it.receipt.position.stream == newest.stream)
        .max_by_key(|it| (it.receipt.position, it.stamp))
}

impl Snapshot {
    /// Hands over each file's bytes before each of the last `most` edits that the copy had seen, newest first, with the
    /// file's place in `trails`. Files that were changed together are read together.
    #[ogv_core::boxed]
    pub async fn earlier_versions<'a>(
        &'a self,
        trails: &'a [Trail<'a>],
        most: usize,
        found: &'a mut (dyn FnMut(usize, Content) + Send),
    ) -> Result<()> {
        // The files to read, by whether that is on the branch, and by the packs of the cut.
        let mut cuts = BTreeMap::<(bool, Vec<Position>), Vec<usize>>::new();
        for (place, seen) in trails.iter().enumerate().filter_map(|(place, it)| Some((place, it.seen?))) {
            cuts.entry((true, seen.packs.iter().collect())).or_default().push(place);
        }
        for step in 0..=most {
            let read = async |((is_own, packs), places): ((bool, Vec<Position>), Vec<usize>)| {
                let tree = if is_own { self.clone() } else { self.on_main() };
                let reads = places.iter().map(|it| (Target::File(trails[*it].file), Wanted::default()));
                let views = tree.at_packs(&packs).read_each(Vec::from_iter(reads)).await?;
                Result::<_>::Ok(places.into_iter().zip(views))
            };
            let mut all = stream::iter(std::mem::take(&mut cuts)).map(read).buffered(AT_ONCE).boxed();
            let mut edits = BTreeMap::<_, Vec<usize>>::new();
            while let Some(some) = all.try_next().await? {
                for (place, view) in some {
                    let view = match view {
                        Err(absent) if absent.code == Code::NotFound => continue,
                        view => view?,
                    };
                    if let Some(last) = last_edit(&view).filter(|_| step < most) {
                        edits.entry((last.edit.op, is_work(last))).or_default().push(place);
                    }
                    if step > 0 && view.entry.is_some() {
                        found(place, content_of(view));
                    }
                }
            }
            let packs = self.positions(&Vec::from_iter(edits.keys().map(|it| it.0))).await?;
            let before = async |(((_, is_own), places), pack): (((OpId, bool), Vec<usize>), Position)| {
                Result::<_>::Ok(((is_own, self.packs_before(pack).await?), places))
            };
            let mut all = stream::iter(edits.into_iter().zip(packs)).map(before).buffered(AT_ONCE).boxed();
            while let Some((cut, places)) = all.try_next().await? {
                cuts.entry(cut).or_default().extend(places);
            }
        }
        Ok(())
    }
}
