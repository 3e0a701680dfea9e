//! Turns the difference between a base and a tip into changes to the files that ogv had at the base's cut.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gix::ObjectId;
use ogv_client::{Client, Wish};
use ogv_core::api::Target;
use ogv_core::{Code, DirectoryMove, FileView, Hash, RepoPath, Result, Wanted, fail};

use super::history::{Base, short};
use super::local::Local;
use crate::lfs;
use crate::source::{Change, Explain, Version};

#[derive(Default)]
pub struct Changes {
    pub files: Vec<ogv_client::Change>,
    pub directories: Vec<DirectoryMove>,
}

/// `then` reads the tree that `base` says that it has, and `tip` is a tree.
pub async fn between(then: &Client, local: &Local, base: &Base, tip: ObjectId) -> Result<Changes> {
    let (changed, mut files) = (local.changes(base.commit.tree, tip)?, Vec::new());
    let old = changed.iter().flat_map(|it| &it.before);
    let reads = Vec::from_iter(old.map(|it| (Target::Path(it.entry.path.clone()), Wanted::default())));
    let mut views = then.read_each(reads).await?.into_iter();
    for Change { before, after } in &changed {
        let view = match before {
            Some(old) => match views.next().ok_or_else(ogv_client::wrong_reply)? {
                Ok(view) if is_same(local, &view, old)? => Some(Arc::new(view)),
                Err(error) if !matches!(error.code, Code::NotFound | Code::Invalid) => return Err(error),
                _ => fail!(
                    Invalid, "{:?} is not in {} as ogv has it, as with converted line endings or LFS", old.entry.path, short(base.commit.id);
                    "change that file in a working copy, with `ogv land`"
                ),
            },
            None => None,
        };
        let is_new = |new: &&Version| before.as_ref().is_none_or(|old| old.blob != new.blob);
        let bytes = after.as_ref().filter(is_new).map(|new| local.object(new.blob)).transpose()?;
        if let Some((new, bytes)) = after.as_ref().zip(bytes.as_ref())
            && lfs::is_pointer(bytes)
            && !view.as_ref().is_some_and(|old| lfs::is_pointer(&old.lines.text))
        {
            fail!(
                Invalid, "{:?} is a pointer of Git LFS, and a push cannot bring its contents", new.entry.path;
                "add that file in a working copy, with `ogv land`"
            );
        }
        let wishes = match (before, after) {
            (Some(Version { entry: old, .. }), Some(Version { entry: new, .. })) => [
                bytes.map(Wish::Write),
                (old.path != new.path).then(|| Wish::Move(new.path.clone())),
                (old.mode != new.mode).then_some(Wish::Chmod(new.mode)),
            ],
            (None, Some(new)) => {
                files.extend(bytes.map(|bytes| ogv_client::Change::Create(new.entry.clone(), bytes)));
                continue;
            }
            (_, None) => [Some(Wish::Delete), None, None],
        };
        files.extend(
            wishes.into_iter().flatten().filter_map(|it| Some(ogv_client::Change::To(view.clone()?, it))),
        );
    }
    Ok(Changes { files, directories: directory_moves(local, &changed, [base.commit.tree, tip])? })
}

fn is_same(local: &Local, view: &FileView, old: &Version) -> Result<bool> {
    let has_same_bytes = match &view.lines.blob {
        Some(blob) => Hash::of(&local.object(old.blob)?) == blob.hash,
        None => {
            let id = gix::objs::compute_hash(old.blob.kind(), gix::objs::Kind::Blob, &view.lines.text);
            id.explain(|| "cannot hash a file".into())? == old.blob
        }
    };
    Ok(has_same_bytes && view.entry.as_ref() == Some(&old.entry))
}

/// The directories that are gone, and most of whose files have moved to one new directory, as an import takes them.
fn directory_moves(
    local: &Local,
    changed: &[Change],
    [base, tip]: [ObjectId; 2],
) -> Result<Vec<DirectoryMove>> {
    let mut gone = BTreeMap::<RepoPath, Vec<Option<RepoPath>>>::new();
    for Change { before, after } in changed {
        let new = after.as_ref().map(|it| &it.entry.path);
        let Some(old) = before.as_ref().map(|it| &it.entry.path).filter(|old| Some(*old) != new) else {
            continue;
        };
        for directory in old.directories() {
            if gone.contains_key(&directory) || !local.has_path(tip, &directory)? {
                let place = new.and_then(|new| new.0.strip_suffix(&old.0[directory.0.len()..]));
                gone.entry(directory).or_default().push(place.map(RepoPath::new));
                break;
            }
        }
    }
    let mut moves = Vec::new();
    for (from, places) in gone {
        if let [to] = Vec::from_iter(BTreeSet::from_iter(places.iter().flatten()))[..]
            && 2 * places.iter().flatten().count() > places.len()
            && !local.has_path(base, to)?
        {
            moves.push(DirectoryMove { from, to: to.clone() });
        }
    }
    Ok(moves)
}
