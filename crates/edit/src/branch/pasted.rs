//! A stuck paste whose line is back where it was cut. Main has the same rule in [`returned`](crate::moves::returned).

use ogv_core::{EditId, FileView, Piece, Result, split_lines};
use rustc_hash::FxHashSet;

use super::{Branch, WorkEdit};
use crate::counting::merged_file::counted;
use crate::moves::company::pasted_in;
use crate::predict::items;
use crate::text::line::each_line;
use crate::{Draft, Miscount, NEAREST_WORKS};

impl Draft {
    /// Refuses a decision that adds a line of some `stuck` edits, if their author had just removed an equal one that the
    /// file has `now`.
    pub fn refuse_pasting_again(&self, branch: &Branch, now: &FileView, stuck: &[EditId]) -> Result<()> {
        let (all, mut cut) = (Vec::from_iter(branch.all_edits(now.file)), FxHashSet::default());
        for (at, paste) in all.iter().enumerate().filter(|(_, it)| stuck.contains(&it.id)) {
            let is_own = |it: &&WorkEdit| {
                let (theirs, own) = (&it.work.op, &paste.work.op);
                theirs.author == own.author && theirs.vouched == own.vouched && !stuck.contains(&it.id)
            };
            let earlier = all[..at].iter().rev().filter(is_own).take(NEAREST_WORKS);
            cut.extend(earlier.flat_map(|it| &it.anchor.rows).flat_map(|row| items(&row.removes)));
        }
        let standing = each_line(now, &now.lines).take_while(|_| !cut.is_empty());
        let back = standing.filter(|line| line.id().is_some_and(|id| cut.contains(&id)));
        let back = Vec::from_iter(back.filter(|line| self.deciding.tally.adds(now.file, &line.text)));
        let back = FxHashSet::from_iter(back.iter().map(|line| counted(&line.text)));
        let pieces = all.iter().filter(|it| stuck.contains(&it.id)).flat_map(|it| it.edit.pieces());
        let mut blocks = pieces.filter_map(|it| if let Piece::Text(text) = it { Some(text) } else { None });
        match blocks.find_map(|block| pasted_in(split_lines(block), |it| back.contains(it))) {
            Some(text) => Err(Miscount { text: text.to_vec(), is_lost: false }.refusal(&now.last_entry.path)),
            None => Ok(()),
        }
    }
}
