//! Whose lines should be where. Every line is a word of its own, so one that is lost or doubled shows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use ogv_client::report::{Conflict, Contender};
use ogv_core::*;

use crate::world::World;

pub type Words = BTreeSet<String>;
pub type Verdict<T = ()> = std::result::Result<T, String>;

#[macro_export]
macro_rules! require {
    ($holds:expr, $($message:tt)+) => {
        if !$holds {
            return Err(format!($($message)+));
        }
    };
}

/// A saved operation, as its author meant it.
#[derive(Clone, Debug, Default)]
pub struct Record {
    pub op: OpId,
    pub who: usize,
    /// Lines that undoing it may take away.
    pub brought: Words,
    /// Lines that its author saw, and chose to be without.
    pub gone: Words,
    /// It has been taken back in full, so it excuses the loss of no line.
    pub is_undone: bool,
}

#[derive(Default)]
pub struct Model {
    /// Who wrote each word. Only equal edits give a word more than one writer.
    pub writers: BTreeMap<String, Vec<&'static str>>,
    pub records: Vec<Record>,
}

/// All that a reader can see at one cut.
pub struct State {
    pub token: Token,
    pub files: Vec<Arc<FileView>>,
    pub conflicts: Vec<Conflict>,
    /// The files that are out of the tree and have conflicts. Keeping a line in one brings it back whole.
    pub deleted: Vec<FileView>,
}

pub fn words(text: &[u8]) -> Vec<String> {
    String::from_utf8_lossy(text).split_whitespace().map(str::to_owned).collect()
}

/// Every line that a conflict shows.
pub fn shown(conflict: &Conflict) -> Words {
    let sides = conflict.contenders.iter().flat_map(|each| &each.sides);
    sides
        .flat_map(|side| [&side.base, &side.text, &side.now])
        .flatten()
        .flat_map(|text| words(text))
        .collect()
}

pub fn new_lines(contender: &Contender) -> Words {
    let of = |text: &Option<Bytes>| Words::from_iter(words(text.as_deref().unwrap_or_default()));
    contender.sides.iter().flat_map(|side| &of(&side.text) - &of(&side.base)).collect()
}

/// The lines that its held contenders remove.
pub fn struck(conflict: &Conflict) -> Words {
    let sides = conflict.contenders.iter().filter(|each| !each.in_tree).flat_map(|each| &each.sides);
    let of = |text: &Option<Bytes>| Words::from_iter(words(text.as_deref().unwrap_or_default()));
    sides.flat_map(|side| &of(&side.base) - &of(&side.text)).collect()
}

impl State {
    pub async fn read(world: &World) -> Self {
        let token = world.now().await;
        let reader = world.admin.at(token.clone());
        let open: Vec<_> = reader.open_conflicts(Default::default()).try_collect().await.unwrap();
        let deleted = open.iter().flat_map(|it| &it.files).filter(|view| !view.in_tree);
        let reads = Vec::from_iter(deleted.map(|view| (api::Target::File(view.file), Wanted::default())));
        let deleted = reader.read_all(reads).await.unwrap();
        Self { token, files: world.files(&reader).await, conflicts: world.conflicts(&reader).await, deleted }
    }

    pub fn in_tree(&self) -> Words {
        self.files.iter().flat_map(|view| words(&view.lines.text)).collect()
    }

    /// The lines that a step has brought back into the tree, and that go again if it is undone: those of a deleted
    /// file, and any that were not held. What was held must then be held again.
    pub fn returned(&self, after: &State) -> Words {
        let held = self.conflicts.iter().flat_map(|it| &it.contenders).filter(|each| !each.in_tree);
        let deleted = Words::from_iter(self.deleted.iter().flat_map(|view| words(&view.lines.text)));
        &(&after.in_tree() - &self.in_tree()) - &(&held.flat_map(new_lines).collect() - &deleted)
    }

    /// In the tree, or on a side of an open conflict.
    pub fn reachable(&self) -> Words {
        let sides = self.conflicts.iter().flat_map(|it| &it.contenders).flat_map(|each| &each.sides);
        let edited = self
            .conflicts
            .iter()
            .filter(|it| it.kind == ConflictKind::DeletedAndEdited)
            .flat_map(|it| &it.text);
        // To keep a drop that was overruled is to put back what its subject replaced.
        let overruled = self.conflicts.iter().filter(|it| matches!(it.kind, ConflictKind::Overruled(_)));
        let reverted =
            overruled.flat_map(|it| &it.contenders).flat_map(|each| &each.sides).flat_map(|side| &side.base);
        sides
            .flat_map(|side| &side.text)
            .chain(edited)
            .chain(reverted)
            .flat_map(|text| words(text))
            .chain(self.in_tree())
            .collect()
    }
}

impl Model {
    /// The rules that hold at every cut.
    pub fn check(&self, world: &World, state: &State, is_crlf: bool) -> Verdict {
        for view in &state.files {
            let (path, text) = (&view.last_entry.path, String::from_utf8_lossy(&view.lines.text));
            let mut unused = self.writers.clone();
            for (line, source) in split_lines(&view.lines.text).zip(view.authors(&view.lines)) {
                let ([word], author) = (&words(line)[..], world.name(source.author)) else {
                    return Err(format!("two lines have run together: {path} is {text:?}"));
                };
                let Some(writers) = unused.get_mut(word) else { return Err(format!("nobody wrote {word}")) };
                require!(!writers.is_empty(), "a line is there twice: {word}, and {path} is {text:?}");
                let Some(at) = writers.iter().position(|writer| *writer == author) else {
                    return Err(format!(
                        "a line has lost its writer: {word} is by {writers:?}, not {author}"
                    ));
                };
                writers.remove(at);
                let is_bare = line.ends_with(b"\n") && !line.ends_with(b"\r\n");
                let has_others = text.contains("\r\n");
                require!(
                    !(is_crlf && is_bare && has_others),
                    "a line has the wrong ending: {path} is {text:?}"
                );
            }
            let is_named = state.conflicts.iter().any(|conflict| conflict.paths.contains(path));
            let is_link = view.last_entry.mode == Mode::Symlink;
            require!(
                !is_link || is_named || !text.contains('\n'),
                "a link is a document: {path} is {text:?}"
            );
        }
        let excused = self.records.iter().filter(|record| !record.is_undone).flat_map(|record| &record.gone);
        let (excused, reachable) = (BTreeSet::from_iter(excused), state.reachable());
        match self.writers.keys().find(|word| !reachable.contains(*word) && !excused.contains(word)) {
            Some(word) => Err(format!("a line is lost: {word}, by {:?}", self.writers[word])),
            None => Ok(()),
        }
    }
}
