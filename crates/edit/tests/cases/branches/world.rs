//! Main and some branches in memory. A clone of a [`Moment`] stands for a cut.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ogv_core::api::{Merged, Sites, Target};
use ogv_core::branch::Merge;
use ogv_core::*;
use ogv_edit::branch::{Base, Branch, Laid, Needs, OnClash, Onto, Sides, WorkEdit};
use ogv_edit::{About, Draft};
use ogv_reduce::Repository;

use crate::story::signer;

/// Each file of a tree, with the origin and the text of each line.
pub type Tree = BTreeMap<Entry, Vec<((EditId, u32), Vec<u8>)>>;

pub fn tree(views: &[FileView]) -> Tree {
    let lines = |view: &FileView| {
        let origins =
            ogv_edit::predict::items(&view.lines.origins).map(|(by, at)| (view.source(by).edit, at));
        origins.zip(split_lines(&view.lines.text).map(Vec::from)).collect()
    };
    views.iter().map(|view| (view.last_entry.clone(), lines(view))).collect()
}

#[derive(Clone, Default)]
pub struct Moment {
    pub main: Arc<Repository>,
    pub works: BTreeMap<&'static str, Vec<Arc<Signed>>>,
    merges: Vec<Merged>,
    pub applied: Vec<EditId>,
    /// Every note that main has had.
    notes: Vec<FileId>,
}

impl Moment {
    pub fn file(&self, file: FileId) -> Option<FileView> {
        self.main.read(&Target::File(file), &Wanted::default()).ok()
    }

    pub fn notes(&self) -> NoteSet {
        let note = |view: FileView| {
            let (stamp, to) = (view.source(view.named_by).stamp, RepoPath(view.lines.text));
            Some(Note { stamp, file: view.file, from: view.entry?.path, to })
        };
        self.notes.iter().filter_map(|file| note(self.file(*file)?)).collect()
    }

    pub fn branch(&self, name: &str) -> Branch {
        Branch::new(self.works.get(name).cloned().unwrap_or_default(), &self.merges, &self.applied)
    }

    /// Gives `base` only what is asked for.
    pub fn supply<T>(&self, base: &mut Base, ask: impl Fn(&Base) -> Result<T, Needs>) -> T {
        let listed =
            |scope: &RepoPath| self.main.list(scope).into_iter().map(|(file, entry)| (file, entry.path));
        loop {
            let Needs { files, paths, directories } = match ask(base) {
                Ok(answer) => return answer,
                Err(needs) => needs,
            };
            files.into_iter().for_each(|file| base.add_file(file, self.file(file)));
            directories.into_iter().for_each(|it| base.add_directory(it.clone(), listed(&it).collect()));
            for path in paths {
                let above = listed(&RepoPath::default()).filter(|(_, other)| path.is_within(other));
                let occupants = above.chain(listed(&path).take(1)).collect();
                base.add_sites(Sites { paths: vec![path], notes: self.notes(), occupants });
            }
        }
    }

    pub fn laid(&self, name: &str) -> Laid {
        let branch = self.branch(name);
        self.supply(&mut Base::default(), |base| branch.lay(base))
    }

    /// The files in a branch's tree. A name with no work gives main's.
    pub fn views(&self, name: &str) -> Vec<FileView> {
        self.views_with(self.laid(name).views())
    }

    pub fn views_with<'a>(&self, changed: impl Iterator<Item = &'a FileView>) -> Vec<FileView> {
        let main = self.main.list(&RepoPath::default()).into_iter().filter_map(|(file, _)| self.file(file));
        let all = BTreeMap::from_iter(main.chain(changed.cloned()).map(|view| (view.file, view)));
        all.into_values().filter(|view| view.in_tree).collect()
    }

    pub fn read(&self, name: &str, path: &str) -> FileView {
        self.views(name).into_iter().find(|view| view.last_entry.path == path.into()).expect(path)
    }
}

#[derive(Default)]
pub struct World {
    pub now: Moment,
    /// What the author of each work had before them once they had signed it.
    pub seen: BTreeMap<OpId, Moment>,
    pub operations: BTreeMap<OpId, Signed>,
    stamp: u64,
}

impl World {
    pub fn about(&mut self) -> About {
        self.stamp += 1000;
        About { stamp: 100_000_000 + self.stamp, level: Level::FORMAT_3, ..About::default() }
    }

    /// Checks its form and its credits, as a node does.
    fn admit(&mut self, signed: &Signed) {
        assert_eq!(Signed::decode(signed.bytes.clone()).unwrap().op, signed.op);
        let credited = Credited::new(&signed.op);
        credited.writers().iter().for_each(|writer| credited.check(&self.operations[writer]).unwrap());
        self.operations.insert(signed.id, signed.clone());
    }

    /// Claims some parts, and publishes them unless something is in their way.
    fn publish(&mut self, parts: Vec<Signed>, about: &About) -> bool {
        let edits = parts
            .iter()
            .flat_map(|it| (0..).zip(it.op.edits()).map(|(index, edit)| (EditId { op: it.id, index }, edit)));
        let claim = Claim {
            lists: Listing::covering(Vec::from_iter(edits.clone().map(|it| it.0))),
            ..Claim::new(Vec::new())
        };
        let claim = signer("queue").sign(Body::Claim(claim.into()), about).unwrap().signed;
        let mut main = Repository::clone(&self.now.main);
        parts.iter().chain([&claim]).for_each(|signed| main.add(signed).unwrap());
        if !main.verdict(claim.id).unwrap().obstacles.is_empty() {
            return false;
        }
        let publish = Body::Step { claim: claim.id, step: Step::Publish };
        main.add(&signer("queue").sign(publish, about).unwrap().signed).unwrap();
        self.now.notes.extend(edits.filter(|it| it.1.leads_to().is_some()).map(|it| FileId(it.0)));
        self.now.main = main.into();
        parts.iter().for_each(|part| self.admit(part));
        true
    }

    pub fn land(&mut self, author: &str, mut draft: Draft) -> bool {
        let about = self.about();
        draft.enter_lists(|path| *path == "list".into()).unwrap();
        draft.pass(&self.now.notes());
        !draft.is_empty()
            && self.publish(
                draft.seal_parts(&signer(author), &about).unwrap().operations().cloned().collect(),
                &about,
            )
    }

    /// Saves a draft that was made on a branch as it is at `seen`, which then has the work too.
    pub fn work(&mut self, author: &str, name: &'static str, seen: &mut Moment, mut draft: Draft) -> OpId {
        let (laid, branch, cut) = (seen.laid(name), seen.branch(name), Cut::default());
        draft.enter_lists(|path| *path == "list".into()).unwrap();
        draft.pass(&seen.notes().iter().chain(laid.notes.iter()).cloned().collect());
        let views =
            draft.files().filter_map(|file| Some((file, laid.view(file).cloned().or(seen.file(file))?)));
        let views = BTreeMap::from_iter(views);
        let earlier =
            seen.merges.iter().flat_map(|it| &it.merge.works).chain(branch.works().iter().map(|it| &it.id));
        let number = earlier.map(|it| self.operations[it].op.branch().unwrap().number + 1).max().unwrap_or(0);
        let (onto, about) =
            (Onto { name: name.into(), number, first_unseen: number, tag: None }, self.about());
        let sealed =
            draft.seal_work(&onto, |file| Some((views.get(&file)?, &cut)), &cut, &signer(author), &about);
        let sealed = sealed.unwrap();
        for work in sealed.operations().filter(|it| it.op.work().is_some()) {
            self.admit(work);
            for moment in [&mut *seen, &mut self.now] {
                moment.works.entry(name).or_default().push(work.clone().into());
            }
        }
        self.seen.insert(sealed.op, seen.clone());
        sealed.op
    }

    pub fn sides(&self, name: &str, stuck: &[EditId]) -> Option<(Sides, Vec<EditId>)> {
        let last = stuck[stuck.len() - 1];
        let (then, edit) =
            (&self.seen[&last.op], WorkEdit::of(&self.operations[&last.op], last.index).unwrap());
        let branch = then.branch(name);
        then.supply(&mut Base::default(), |base| branch.sides(base, edit, stuck))
    }

    /// Decides the first file that has stuck edits.
    pub fn decide(&mut self, author: &str, name: &'static str, on_clash: OnClash) -> Result<OpId> {
        let (laid, mut draft) = (self.now.laid(name), Draft::new());
        let (id, file) = laid.conflicts().next().unwrap();
        let (sides, covers) = self.sides(name, &file.stuck).unwrap();
        draft.take_change(&sides, file.view.as_ref(), &on_clash)?;
        draft.settle_work(id, covers);
        Ok(self.work(author, name, &mut self.now.clone(), draft))
    }

    /// Merges some states as one change, unless one has a conflict. Main must then be just what was shown.
    pub fn merge(&mut self, states: &[(&'static str, Branch)]) -> bool {
        let (before, about) = (self.now.clone(), self.about());
        let (mut shown, mut base, mut parts, mut merges) =
            (Base::default(), Base::default(), Vec::new(), Vec::new());
        for (name, branch) in states {
            let laid = before.supply(&mut shown, |base| branch.lay(base));
            if !laid.is_clean() {
                return false;
            }
            shown.absorb(&laid);
            let laid = before.supply(&mut base, |base| branch.lay(base));
            let net = base.sign_part(&laid, &signer("queue"), &about).unwrap();
            parts.extend(net.sealed.operations().cloned());
            let works = branch.works().iter().map(|it| it.id).collect();
            merges.push(Merge { name: (*name).into(), works, parts: net.parts, made: net.made });
        }
        assert!(parts.is_empty() || self.publish(parts, &about), "a clean branch does not merge");
        assert_eq!(
            tree(&self.now.views("")),
            tree(&before.views_with(shown.changed())),
            "main is not what was shown"
        );
        assert_eq!(self.now.main.conflicts().unwrap(), [], "a merge opens a conflict");
        for ((name, branch), merge) in states.iter().zip(merges) {
            self.now.works.get_mut(name).unwrap().retain(|work| !merge.works.contains(&work.id));
            self.now.applied.extend(branch.files().flat_map(|file| branch.edits(file)).map(|it| it.id));
            self.now.merges.push(Merged {
                change: OpId::default(),
                author: OpId::default(),
                stamp: 0,
                merge,
            });
        }
        true
    }
}

/// Moves each of `views` that is in a directory, and leaves a note.
pub fn move_directory(views: &[FileView], from: &str, to: &str) -> Draft {
    let (mut draft, [from, to]) = (Draft::new(), [from, to].map(RepoPath::from));
    let paths = BTreeSet::from_iter(views.iter().map(|view| &view.last_entry.path));
    for view in views.iter().filter(|view| view.last_entry.path.is_within(&from) && !paths.contains(&from)) {
        draft.rename(view, view.last_entry.path.moved(&from, &to)).unwrap();
    }
    if !draft.is_empty() {
        draft.leave_note(from, to);
    }
    draft
}
