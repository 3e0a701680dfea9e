//! The works of a branch, as the nodes have them, and the files that each changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ogv_core::api::{BranchReading, Page, Stored};
use ogv_core::branch::check_name;
use ogv_core::{Code, Edit, EditId, Error, FileId, OpId, Receipt, Result, Signed, error};
use ogv_edit::branch::Branch;
use ogv_transport::{Client, wrong_reply};

use crate::sized;

/// A branch at the cut of `main`, which is exact, and what it is laid over.
#[ogv_core::boxed]
pub async fn read_branch(main: &Client, name: &str) -> Result<(Branch, Client)> {
    check_name(name)?;
    let reading = BranchReading { name: name.into(), ..BranchReading::default() };
    let (facts, mut signed) = (main.branch_facts(&[reading]).await?.remove(0), BTreeMap::new());
    read_works(main, name, facts.works, &mut signed).await?;
    let branch = Branch::new(signed.into_values().map(|it| it.0).collect(), &facts.merges, &facts.applied);
    let under = match facts.open.and_then(|open| open.tag) {
        Some(tag) => main.at(main.cut_of_tag(tag).await.map_err(|it| without_tag(name, &branch, it))?),
        None => main.clone(),
    };
    Ok((branch, under))
}

/// Adds the works of `page` to `signed`, and then all that the branch has besides at the cut of `main`.
#[ogv_core::boxed]
pub async fn read_works(
    main: &Client,
    name: &str,
    mut page: Page<Stored>,
    signed: &mut BTreeMap<OpId, (Arc<Signed>, Receipt)>,
) -> Result<()> {
    loop {
        if page.more && page.items.is_empty() {
            return Err(wrong_reply());
        }
        for stored in page.items {
            let op = main.counted_operation(stored.op)?;
            let work = sized(main, op.len(), || Signed::decode(op))?;
            signed.insert(work.id, (Arc::new(work), stored.receipt));
        }
        if !page.more {
            return Ok(());
        }
        let known = signed.keys().copied().collect();
        let rest = BranchReading { name: name.into(), known, all_merges: false };
        page = main.branch_facts(&[rest]).await?.remove(0).works;
    }
}

/// The edits of a work, each with the id that its file has now.
pub fn edits_of<'a>(work: &'a Signed, branch: &Branch) -> impl Iterator<Item = (FileId, &'a Edit)> {
    (0..).zip(work.op.body.written()).map(|(index, edit)| {
        let file = edit.file(EditId { op: work.id, index });
        (branch.made().get(&file).copied().unwrap_or(file), edit)
    })
}

/// Those that it edits, and those of which it settles an edit.
pub fn files_of(work: &Signed, branch: &Branch) -> BTreeSet<FileId> {
    let settled = work.op.body.written().iter().flat_map(Edit::settles);
    let settled = BTreeSet::from_iter(settled.map(|it| (it.op, it.index)));
    let mut files = BTreeSet::new();
    for other in branch.works() {
        let counts = |index| other.id == work.id || settled.contains(&(other.id, index));
        files.extend((0..).zip(edits_of(other, branch)).filter(|it| counts(it.0)).map(|(_, (file, _))| file));
    }
    files
}

/// Says how to go on with a release line whose tag has no cut here.
pub fn without_tag(name: &str, branch: &Branch, cause: Error) -> Error {
    if cause.code != Code::NotFound {
        return cause;
    }
    error!(
        NotFound, "the release line {} cannot be read, as {}", name, cause.message;
        "start a line from another tag{}", how_to_leave(name, branch)
    )
}

/// The end of a hint for a branch that has no tree.
pub fn how_to_leave(name: &str, branch: &Branch) -> String {
    let works = branch.works().iter().filter(|it| !it.op.body.written().is_empty());
    let works = Vec::from_iter(works.map(|it| it.id.short())).join(", ");
    let picks = if works.is_empty() { works } else { format!(", bring {works} there with `ogv pick`") };
    format!("{picks}, and run `ogv close {}`", name)
}
