//! The paths that one work changes, as its branch has them.

use std::collections::BTreeSet;
use std::sync::Arc;

use ogv_core::api::Target;
use ogv_core::{Edit, RepoPath, Result, Signed, Wanted};
use ogv_edit::branch::{Base, Laid};
use ogv_lay::{files_of, if_found, lay_some, read_branch};
use ogv_transport::Client;

/// What a key must be able to write in order to land `work`. The operations `beside` it may be saved too, or not.
#[ogv_core::boxed]
pub async fn paths_of_work(
    main: &Client,
    work: &Arc<Signed>,
    beside: Vec<Arc<Signed>>,
) -> Result<BTreeSet<RepoPath>> {
    let Some(own) = work.op.branch() else { return Ok(BTreeSet::new()) };
    let (now, _) = read_branch(main, &own.name).await?;
    let is_earlier = |other: &Arc<Signed>| {
        let act = other.op.branch().filter(|it| it.name == own.name && it.work().is_some());
        act.is_some_and(|it| {
            (it.number, other.id) < (own.number, work.id) || work.op.parents.contains(&other.id)
        })
    };
    let (mut before, mut base) = (now.clone(), Base::default());
    beside.into_iter().filter(is_earlier).for_each(|it| before.add(it));
    let mut after = before.clone();
    after.add(work.clone());
    let under = match after.tag() {
        Some(tag) => main.at(main.live().cut_of_tag(tag).await?),
        None => main.clone(),
    };
    let mut states = Vec::new();
    for branch in [&now, &before, &after] {
        states.push(lay_some(&under, branch, &mut base, &|_| false).await?);
    }
    let path_in =
        |laid: &Laid, file| laid.view(file).or(base.file(file)).map(|it| it.last_entry.path.clone());
    let mut files = files_of(work, &after);
    let named = states[1].files.keys().chain(states[2].files.keys());
    files.extend(named.filter(|&&file| path_in(&states[1], file) != path_in(&states[2], file)));

    let mut paths = BTreeSet::from_iter(work.op.body.written().iter().filter_map(Edit::leads_to));
    paths.extend(files.iter().flat_map(|&file| states.iter().filter_map(move |it| path_in(it, file))));
    // A merge also answers for the path that a file has on main.
    files.retain(|&file| after.tag().is_none() || states[0].view(file).is_none());
    files.retain(|file| file.0.op != work.id);
    let name_of = |file| (Target::File(file), Wanted { lines: Some(0..0), ..Wanted::default() });
    let reads = Vec::from_iter(files.into_iter().map(name_of));
    for view in under.read_files(reads).await? {
        paths.extend(if_found(view)?.map(|it| it.last_entry.path));
    }
    Ok(paths)
}
