//! Authors of format 2 who each read a set of operations of their own choosing. Every read compares both reductions.

use ogv_core::api::Target;
use ogv_core::*;
use ogv_reduce::plain::Replay;
use ogv_reduce::{Repository, Verdict};

use crate::story::text;
use crate::world::{sign_at, singly};

/// Some operations, parents first.
#[derive(Clone, Default)]
pub struct Set {
    pub log: Vec<Signed>,
    repository: Repository,
}

impl Set {
    /// Three files, `f`, `g` and `h`, each of four lines: `f0` to `f3`, and so on.
    pub fn new() -> Self {
        let files = ["f", "g", "h"]
            .map(|path| create(path, &String::from_iter((0..4).map(|line| format!("{path}{line}\n")))));
        Self::default().and([&edits(0, files)])
    }

    pub fn and<'a>(&self, more: impl IntoIterator<Item = &'a Signed>) -> Self {
        let mut set = self.clone();
        for signed in more {
            set.repository.add(signed).unwrap();
            set.log.push(signed.clone());
        }
        assert_eq!(set.repository.sums().unwrap(), Replay::sums(&set.log));
        crate::export::export(&set.log, Replay::sums(&set.log));
        set
    }

    fn view(&self, target: Target) -> FileView {
        let wanted = crate::world::everything(&self.log);
        self.repository.read(&target, &wanted).unwrap()
    }

    pub fn read(&self, path: &str) -> FileView {
        self.view(Target::Path(path.into()))
    }

    /// Its lines, with spaces between them.
    pub fn shows(&self, path: &str) -> String {
        String::from_utf8_lossy(&self.read(path).lines.text).trim_end().replace('\n', " ")
    }

    pub fn paths(&self) -> Vec<String> {
        self.repository
            .list(&RepoPath::default())
            .into_iter()
            .map(|(_, entry)| entry.path.to_string())
            .collect()
    }

    /// The kind of each open conflict, once however many files it is in.
    pub fn conflicts(&self) -> Vec<&'static str> {
        let all = self.repository.conflicts().unwrap().into_iter().flat_map(|it| it.view.conflicts);
        let mut kinds = Vec::from_iter(
            std::collections::BTreeMap::from_iter(all.map(|it| (it.id, it.kind.name()))).into_values(),
        );
        kinds.sort_unstable();
        kinds
    }

    /// Of each of its edits, in a word.
    pub fn fates(&self, signed: &Signed) -> Vec<String> {
        let fate = |(index, edit): (u32, &Edit)| {
            let id = EditId { op: signed.id, index };
            let (_, fate) =
                *self.view(Target::File(edit.file(id))).fates.iter().find(|it| it.0 == id).unwrap();
            format!("{fate:?}").split('(').next().unwrap().to_lowercase()
        };
        (0..).zip(signed.op.edits()).map(fate).collect()
    }

    pub fn verdict(&self, claim: &Signed) -> Verdict {
        self.repository.verdict(claim.id).unwrap()
    }

    /// Rewrites each of these lines as `new`.
    pub fn write(&self, path: &str, lines: &[usize], new: &str) -> Edit {
        let view = self.read(path);
        let gaps = singly(&view, &view.gaps);
        let hunks = lines.iter().map(|&line| Hunk {
            spends: gaps[line..line + 2].to_vec(),
            lines: vec![text(&format!("{new}\n"))],
        });
        let terms = Terms { after: vec![view.source(view.deepest_content).edit], ..Terms::default() };
        Edit::Content {
            file: view.file.0,
            hunks: hunks.collect(),
            settles: Vec::new(),
            keeps: Vec::new(),
            terms,
        }
    }

    pub fn insert(&self, path: &str, before: usize, new: &str) -> Edit {
        let mut edit = self.write(path, &[0], new);
        let (view, Edit::Content { hunks, .. }) = (self.read(path), &mut edit) else { unreachable!() };
        hunks[0].spends = vec![singly(&view, &view.gaps)[before]];
        edit
    }

    /// With no path, deletes it.
    pub fn rename(&self, path: &str, to: Option<&str>) -> Edit {
        let view = self.read(path);
        let seen = view.gaps.iter().filter(|_| to.is_none()).map(|run| view.source(run.edit).edit).collect();
        let entry = to.map(|path| Entry { path: path.into(), mode: Mode::File });
        let change =
            Some(Rename { spends: view.source(view.named_by).edit, entry, seen, seen_short: Vec::new() });
        Edit::Name {
            file: view.file.0,
            change,
            settles: Vec::new(),
            keeps: Vec::new(),
            terms: Terms::default(),
        }
    }

    /// A first attempt, which keeps the name of each file that it changes, unless that is firm.
    pub fn claim(&self, stamp: u64, edits: impl IntoIterator<Item = Edit>) -> Signed {
        let mut edits = Vec::from_iter(edits);
        let changed = Vec::from_iter(
            edits.iter().filter(|it| !it.hunks().is_empty()).map(|it| it.file(EditId::default())),
        );
        for view in changed.into_iter().map(|file| self.view(Target::File(file))).filter(|view| !view.firm) {
            edits.push(deciding(TrackKind::Name, view.file, &[], &[view.source(view.named_by).edit]));
        }
        sign_at(Level::CLAIMS, stamp, Body::Claim(Box::new(Claim::new(edits))), &[])
    }
}

pub fn create(path: &str, content: &str) -> Edit {
    Edit::Create {
        entry: Entry { path: path.into(), mode: Mode::File },
        content: Some(text(content)),
        terms: Terms::default(),
    }
}

pub fn deciding(track: TrackKind, FileId(file): FileId, settles: &[EditId], keeps: &[EditId]) -> Edit {
    let (settles, keeps, terms) = (settles.to_vec(), keeps.to_vec(), Terms::default());
    match track {
        TrackKind::Content => Edit::Content { file, hunks: Vec::new(), settles, keeps, terms },
        TrackKind::Name => Edit::Name { file, change: None, settles, keeps, terms },
    }
}

pub fn settling(mut edit: Edit, settled: &[EditId]) -> Edit {
    let (Edit::Content { settles, .. } | Edit::Name { settles, .. }) = &mut edit else { unreachable!() };
    settles.extend(settled);
    edit
}

pub fn with_manner(mut edit: Edit, manner: Manner) -> Edit {
    edit.terms_mut().manner = manner;
    edit
}

pub fn edits(stamp: u64, edits: impl IntoIterator<Item = Edit>) -> Signed {
    sign_at(Level::FORMAT_2, stamp, Body::Edits(Vec::from_iter(edits)), &[])
}

pub fn step(claim: &Signed, step: Step) -> Signed {
    sign_at(Level::CLAIMS, 0, Body::Step { claim: claim.id, step }, &[])
}

pub fn nth(signed: &Signed, index: u32) -> EditId {
    EditId { op: signed.id, index }
}
