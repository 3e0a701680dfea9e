//! Undoing the names of a file that has waited for its path.

use ogv_core::filing::{Tag, conflict_id};
use ogv_core::{Entry, FileView, Manner, Named, Result};

use crate::Draft;

impl Draft {
    /// Gives a file the `entry` that it has without its undone names. It waits for that path just if it did then.
    pub(crate) fn name_as_before(
        &mut self,
        view: &FileView,
        entry: Entry,
        is_undone: impl Fn(&Named) -> bool,
    ) -> Result<()> {
        let names = || view.trace.iter().flat_map(|trace| &trace.names);
        let last = names().last().filter(|it| is_undone(it));
        let before = last.and(names().rfind(|it| !is_undone(it)));
        match before.filter(|it| it.waits && it.entry == entry) {
            Some(waiting) => self.wait_again(view, waiting),
            None if Some(&entry) == view.entry.as_ref() && !before.and(last).is_some_and(|it| it.waits) => {
                Ok(())
            }
            None => self.file(view).name(view, Some(entry), &[]),
        }
    }

    /// Gives a file an earlier name, with which it waits for its path.
    pub fn wait_again(&mut self, view: &FileView, waiting: &Named) -> Result<()> {
        let file = self.file(view);
        file.name(view, Some(waiting.entry.clone()), &[])?;
        file.stays_since = None;
        let original = file.refer(view, waiting.source);
        let terms = file.edits.last_mut().expect("it has just been named").terms_mut();
        terms.manner = Manner::Defers;
        terms.after.push(original);
        self.tolerant.insert(view.file);
        self.undoing.reopens.insert(conflict_id(view.file, Tag::PathTaken, original, 0));
        Ok(())
    }
}
