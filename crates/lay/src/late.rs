//! Whether a change comes so late to its branch that it would push newer work into a conflict.

use std::collections::BTreeSet;
use std::sync::Arc;

use ogv_core::{Edit, Result, Signed, fail};
use ogv_edit::branch::{Base, Branch, is_newer};
use ogv_transport::Client;

use crate::{files_of, lay_some};

/// Lays a branch with and without the works of a late change, and refuses those if they displace anything because of newer work.
#[ogv_core::boxed]
pub async fn refuse_displacing(
    under: &Client,
    name: &str,
    now: &Branch,
    change: &[Arc<Signed>],
) -> Result<()> {
    let is_seen = |work: &&Arc<Signed>| !change.iter().any(|late| is_newer(work, late));
    let seen = Vec::from_iter(now.works().iter().filter(is_seen).map(|it| it.id));
    let mut displaced = Vec::new();
    let Some(then) = now.only(&seen).filter(|_| seen.len() < now.works().len()) else { return Ok(()) };
    // What it displaces of the branch as its author saw that is meant.
    for before in [now, &then] {
        let mut after = before.clone();
        change.iter().for_each(|work| after.add(work.clone()));
        let mut files = BTreeSet::from_iter(change.iter().flat_map(|work| files_of(work, &after)));
        // Lines can clash only with newer work in their own file.
        let is_apart = |file| {
            let mut own =
                after.edits(file).filter(|it| change.iter().any(|work| work.id == it.id.op)).peekable();
            own.peek().is_some()
                && own.all(|it| matches!(it.edit, Edit::Content { .. }))
                && now.edits(file).map(|it| it.id).eq(then.edits(file).map(|it| it.id))
        };
        files.retain(|&file| before.has_file(file) && !is_apart(file));
        let mut base = Base::for_checking([before, &after].into_iter());
        let was = lay_some(under, before, &mut base, &|file| files.contains(&file)).await?;
        let is = lay_some(under, &after, &mut base, &|file| files.contains(&file)).await?;
        let mut of_others = was.displaced(&is);
        of_others.retain(|edit| change.iter().all(|work| work.id != edit.op));
        displaced.push(of_others);
        if displaced[0].is_subset(displaced.get(1).unwrap_or(&BTreeSet::new())) {
            return Ok(());
        }
    }
    fail!(
        Invalid, "nothing is saved, as the branch {name} has had other work in the same place since this was signed";
        "land it again, and it will wait in a conflict"
    )
}
