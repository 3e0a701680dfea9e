//! Keeps secrets out of history, whichever interface offers them.
//!
//! A program is refused a key of ogv's own, a plain secret that no `!` rule exempts, and a possible one that a rule hides.

mod ignore;
mod own_keys;
mod signs;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ogv_core::api::Target;
use ogv_core::{Code, Edit, FileView, Mode, Piece, PublicKey, RepoPath, Result, Wanted, fail};
pub use ogv_edit::OwnKey;
use ogv_edit::{Decision, Draft};

pub use self::ignore::Rules;
pub use self::own_keys::{refuse_our_own, refuse_our_own_in};
use self::signs::name_of;
pub use self::signs::{backed_up, is_plain};
use crate::{Change, Client, Wish, rewritten};

impl Client {
    /// What it knows of the key that will sign its changes.
    #[doc(hidden)]
    pub fn own_key(&self) -> OwnKey {
        self.signer().own_key()
    }

    /// Has this session refuse the secret of one more key: that for which it [drafts](Client::drafting_for), or its sponsor's.
    pub fn for_holder_of(self, key: PublicKey) -> Client {
        self.signer().holder.set(key).ok();
        self
    }

    /// Judges each file that gets a new path, by the `.gitignore`s of the tree and of these changes. It makes a call only if
    /// one may hold a secret.
    pub(crate) async fn refuse_secrets(&self, changes: &[Change]) -> Result<()> {
        let mut suspects = arrivals(changes);
        suspects.retain(|(path, bytes)| signs::is_possible(path, bytes));
        if suspects.is_empty() {
            return Ok(());
        }
        let files = suspects.iter().flat_map(|(path, _)| rule_files(path)).collect();
        let rules = self.ignore_rules(files, changes).await?;
        for (path, bytes) in suspects {
            if let Some(file) = hidden_by(&rules, path) {
                fail!(
                    Invalid, "nothing was saved: {file:?} ignores {path:?}, which may hold a secret that history would keep for good";
                    "leave it out, or if everyone may read it, exempt it there with a `!` rule"
                );
            }
            if verdict(&rules, path, false).is_none()
                && is_plain(path, bytes.len() as u64, || Some(&bytes[..]))
            {
                fail!(
                    Invalid, "nothing was saved: {path:?} looks like a secret, which history would keep for good";
                    "leave it out, or if everyone may read it, exempt it with a `!` rule in a .gitignore"
                );
            }
        }
        Ok(())
    }

    /// Those of `files` that exist, as they will be after `changes`.
    async fn ignore_rules(
        &self,
        files: BTreeSet<RepoPath>,
        changes: &[Change],
    ) -> Result<BTreeMap<RepoPath, Rules>> {
        let reads = files.iter().map(|file| (Target::Path(file.clone()), Wanted::default())).collect();
        let mut rules = BTreeMap::new();
        for (file, view) in files.iter().zip(self.live().read_each(reads).await?) {
            match view {
                Ok(view) => drop(rules.insert(file.clone(), Rules::parse(&self.bytes(&view.lines).await?))),
                Err(error) if matches!(error.code, Code::NotFound | Code::Invalid) => {}
                Err(error) => return Err(error),
            }
        }
        for change in changes {
            let (file, text) = match change {
                Change::Create(entry, text) if files.contains(&entry.path) => {
                    (&entry.path, Some(text.clone()))
                }
                Change::To(view, wish) if files.contains(&view.last_entry.path) => {
                    (&view.last_entry.path, text_after(view, wish)?)
                }
                _ => continue,
            };
            rules.extend(text.map(|text| (file.clone(), Rules::parse(&text))));
        }
        Ok(rules)
    }
}

/// The new and the moved files, each with its text as far as that is known. One that only changes its directory is left out.
fn arrivals(changes: &[Change]) -> Vec<(&RepoPath, Bytes)> {
    let (mut arrivals, mut files) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for change in changes {
        match change {
            Change::Create(entry, _) if entry.mode == Mode::Symlink => {}
            Change::Create(entry, bytes) => arrivals.push((&entry.path, bytes.clone())),
            Change::To(view, wish) => files.entry(view.file).or_default().push((view, wish)),
            Change::MoveDirectory { .. } => {}
        }
    }
    for wishes in files.into_values() {
        let (view, mut path, mut texts) = (wishes[0].0, None, Vec::new());
        let mut mode = view.last_entry.mode;
        for (_, wish) in wishes {
            match wish {
                Wish::Move(to) => path = Some(to),
                Wish::Chmod(new) => mode = *new,
                Wish::Write(text) => texts.push(text.clone()),
                Wish::Splice(_, new) | Wish::Replace { new, .. } | Wish::Rename { new, .. } => {
                    texts.push([new, &b"\n"[..], &view.lines.text].concat().into())
                }
                Wish::Delete => {}
            }
        }
        let Some(path) = path.filter(|it| **it != view.last_entry.path && mode != Mode::Symlink) else {
            continue;
        };
        if texts.is_empty() && name_of(path) != name_of(&view.last_entry.path) {
            texts.push(view.lines.text.clone());
        }
        arrivals.extend(texts.into_iter().map(|text| (path, text)));
    }
    arrivals
}

/// `None` if the wish leaves the text alone, or only some of that was read.
fn text_after(view: &FileView, wish: &Wish) -> Result<Option<Bytes>> {
    let mut lines = Vec::from_iter(ogv_core::split_lines(&view.lines.text));
    match wish {
        _ if lines.len() != view.total_lines as usize => Ok(None),
        Wish::Splice(at, text) if at.start <= at.end && at.end <= view.total_lines => {
            // An empty line is no rule, and keeps the new ones apart from a last line that has no newline.
            lines.splice(at.start as usize..at.end as usize, [b"\n", &text[..], b"\n"]);
            Ok(Some(lines.concat().into()))
        }
        _ => rewritten(view, &view.lines.text, std::slice::from_ref(wish)),
    }
}

/// The paths at which a `.gitignore` has a say over `path`, the nearest last.
fn rule_files(path: &RepoPath) -> Vec<RepoPath> {
    let inner =
        path.directories().map(|directory| RepoPath::new([&directory.0, &b"/.gitignore"[..]].concat()));
    [RepoPath::new(".gitignore")].into_iter().chain(inner).collect()
}

/// The file whose rule hides `path` or one of its directories. For each of those, the nearest rule decides.
fn hidden_by(rules: &BTreeMap<RepoPath, Rules>, path: &RepoPath) -> Option<RepoPath> {
    let parts = path.directories().chain([path.clone()]);
    parts
        .filter_map(|part| verdict(rules, &part, part != *path))
        .find_map(|(hides, file)| hides.then_some(file))
}

/// Whether the nearest rule for `path` hides it, and the file with that rule.
fn verdict(
    rules: &BTreeMap<RepoPath, Rules>,
    path: &RepoPath,
    is_directory: bool,
) -> Option<(bool, RepoPath)> {
    rule_files(path).into_iter().rev().find_map(|file| {
        let relative = &path.0[file.0.len() - name_of(&file).len()..];
        Some((rules.get(&file)?.verdict(relative, is_directory, false)?, file))
    })
}

/// Refuses wishes that would turn a file into a key file.
pub(crate) fn refuse_becoming_a_key(view: &FileView, wishes: &[Wish], own: OwnKey) -> Result<()> {
    let is_whole = wishes.iter().any(|wish| matches!(wish, Wish::Write(_)));
    if (is_whole || view.lines.text.len() as u64 <= signs::MOST_BYTES)
        && let Some(text) = rewritten(view, &view.lines.text, wishes)?
    {
        refuse_our_own(&view.last_entry.path, &text, own)?;
    }
    Ok(())
}

/// Refuses a merge that is a key file. `path` is that of the conflict.
pub(crate) fn refuse_merging_to_a_key(path: &RepoPath, decision: &Decision, own: OwnKey) -> Result<()> {
    match decision {
        Decision::File(text) | Decision::Amend(_, text) => refuse_our_own(path, text, own),
        Decision::Files(files) => files.iter().try_for_each(|(path, text)| refuse_our_own(path, text, own)),
        _ => Ok(()),
    }
}

/// Refuses a draft that writes a key file, as a new file, as a block of lines or within a blob.
pub(crate) fn refuse_keys_in(draft: &Draft, is_new: impl Fn(&Edit) -> bool, own: OwnKey) -> Result<()> {
    for edit in draft.edits().filter(|edit| is_new(edit)) {
        let path = match edit {
            Edit::Content { file, .. } => draft.path_of(ogv_core::FileId(*file)),
            _ => edit.entry().map(|entry| &entry.path),
        };
        for piece in edit.pieces() {
            let bytes = match piece {
                Piece::Text(text) => Some(text),
                Piece::Blob(blob) => draft.bytes_of(blob),
                Piece::Copy(_) => None,
            };
            if let Some(bytes) = bytes {
                refuse_our_own(path.unwrap_or(&RepoPath::default()), bytes, own)?;
            }
        }
    }
    Ok(())
}

#[test]
fn the_nearest_rule_decides_but_brings_nothing_out_of_an_ignored_directory() {
    let rules = [
        (".gitignore", ".env\n/private/\n"),
        ("app/.gitignore", "!.env\n/local.yml\n"),
        ("private/.gitignore", "!a\n"),
    ];
    let rules = BTreeMap::from(rules.map(|(file, text)| (file.into(), Rules::parse(text.as_bytes()))));
    for (path, file) in [
        ("lib/.env", Some(".gitignore")),
        ("app/.env", None),
        ("app/local.yml", Some("app/.gitignore")),
        ("app/lib/local.yml", None),
        ("private/a", Some(".gitignore")),
        ("private", None),
    ] {
        assert_eq!(hidden_by(&rules, &path.into()), file.map(Into::into), "{path}");
    }
}
