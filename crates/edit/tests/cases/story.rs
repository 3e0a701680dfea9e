//! The harness. In a story, `"oak elm"` is a file of two lines, and `elm@B` is a line that B wrote.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::{Ack, Target};
use ogv_core::*;
use ogv_edit::{About, Decision, Draft, Sealed, Signer, other_files};
use ogv_reduce::Repository;
use ogv_reduce::plain::Replay;
use rand::prelude::*;

/// A story with more delivery orders than this gets a sample of them.
const MOST_ORDERS: usize = 120;
/// Operations delivered over all sampled orders, so that long stories get fewer.
const MOST_DELIVERIES: usize = 2000;

/// Tells a story in each format, and in each three times: with clocks that run forwards, backwards and not at all,
/// so that each contender gets to win. In format 2 a step takes a second, so that each adds to the depth.
pub fn check(base: &[(&str, &str)], tell: impl Fn(&mut Story)) {
    check_with(&CLOCKS, base, tell);
}

/// Levels, each with how far the clock moves in a step.
const CLOCKS: [(u8, i64); 6] = [(0, 1), (0, -1), (0, 0), (1, 1000), (1, -1000), (1, 0)];

/// For a story in which the longer chain must win. In format 2, a clock that stands still makes none deeper.
pub fn check_deepening(base: &[(&str, &str)], tell: impl Fn(&mut Story)) {
    check_with(&CLOCKS[..5], base, tell);
}

pub fn check_format_1(base: &[(&str, &str)], tell: impl Fn(&mut Story)) {
    check_with(&CLOCKS[..3], base, tell);
}

fn check_with(clocks: &[(u8, i64)], base: &[(&str, &str)], tell: impl Fn(&mut Story)) {
    for &(level, tick) in clocks {
        let mut story = Story { level: Level(level), ..Story::new(tick) };
        let mut draft = Draft::new();
        for (path, words) in base {
            draft.create(file(path), text(words)).unwrap();
        }
        if !draft.is_empty() {
            story.send("base", draft, &[]);
        }
        story.base = story.ops.len();
        tell(&mut story);
        story.deliver_in_every_order();
    }
}

/// Words as lines. Anything with a newline in it is exact bytes.
pub fn text(words: &str) -> Vec<u8> {
    if words.contains('\n') {
        return words.into();
    }
    words.split_whitespace().flat_map(|word| [word, "\n"]).collect::<String>().into()
}

pub fn file(path: &str) -> Entry {
    Entry { path: path.into(), mode: Mode::File }
}

pub fn signer(name: &str) -> Signer {
    let id = Hash::of(name.as_bytes()).0;
    Signer::new(OpId([1; 32]), OpId(id), SecretKey::from_seed(id))
}

/// Also says whether the draft is plain. If so, the short way gives the same bytes and receipts.
pub fn seal_both_ways(draft: Draft, signer: &Signer, about: &About) -> (Sealed, bool) {
    let (plain, sealed) = (draft.seal_plain(signer, about), draft.seal(signer, about).unwrap());
    let sent = |it: &Sealed| ogv_core::codec::encode(&(it.op, it.submissions()));
    let plain = plain.map(|it| assert_eq!(sent(&it.unwrap()), sent(&sealed)));
    (sealed, plain.is_some())
}

pub fn everything() -> Wanted {
    Wanted { conflicts: WantedConflicts::All, ..Wanted::default() }
}

pub fn read(repository: &Repository, path: &str) -> FileView {
    repository.read(&Target::Path(path.into()), &everything()).unwrap()
}

pub struct Story {
    /// Parents first.
    pub ops: Vec<Signed>,
    /// Everything so far.
    pub all: Repository,
    /// How many of `ops` every author has seen.
    base: usize,
    names: BTreeMap<OpId, String>,
    previous: BTreeMap<String, OpId>,
    pub stamp: u64,
    tick: i64,
    pub level: Level,
}

impl Story {
    pub fn new(tick: i64) -> Self {
        let (ops, all, names, previous) = Default::default();
        Self { ops, all, base: 0, names, previous, stamp: 100_000_000, tick, level: Level::FORMAT_1 }
    }

    /// Lets every author see all that has happened.
    pub fn sync(&mut self) {
        self.base = self.ops.len();
    }

    pub fn forget(&mut self, author: &str) {
        self.previous.remove(author);
    }

    /// What an author sees: the base, their own operations, `after`, and the ancestors of those.
    pub fn seen_by(&self, author: &str, after: &[OpId]) -> Repository {
        let mut wanted: BTreeSet<OpId> = after.iter().chain(self.previous.get(author)).copied().collect();
        wanted.extend(self.ops[..self.base].iter().map(|signed| signed.id));
        for signed in self.ops.iter().rev() {
            if wanted.contains(&signed.id) {
                wanted.extend(&signed.op.parents);
            }
        }
        let mut repository = Repository::default();
        self.ops.iter().filter(|it| wanted.contains(&it.id)).for_each(|it| repository.add(it).unwrap());
        repository
    }

    pub fn seal(&mut self, author: &str, draft: Draft, after: &[OpId]) -> Sealed {
        let after = after.iter().chain(self.previous.get(author));
        let after = after.map(|&op| Ack { op, receipt: Receipt::default() }).collect();
        let about = About { stamp: self.stamp, level: self.level, after, ..About::default() };
        let (sealed, _) = seal_both_ways(draft, &signer(author), &about);
        self.stamp = self.stamp.saturating_add_signed(self.tick);
        self.names.insert(signer(author).author, author.into());
        self.previous.insert(author.into(), sealed.op);
        for signed in sealed.operations() {
            self.all.add(signed).unwrap();
            self.ops.push(signed.clone());
        }
        sealed
    }

    pub fn send(&mut self, author: &str, draft: Draft, after: &[OpId]) -> OpId {
        self.seal(author, draft, after).op
    }

    /// Makes the last operation's edit wait, as a node does with a stale one once the level allows it.
    pub fn hold_last(&mut self) {
        let last = self.ops.last().unwrap();
        let edit = EditId { op: last.id, index: 0 };
        let held = Held { file: last.op.edits()[0].file(edit), track: TrackKind::Content, edit };
        if self.level >= Level::FORMAT_2 {
            let about = About { level: self.level, ..About::default() };
            let hold = signer("node").sign(Body::Hold(vec![held]), &about).unwrap().signed;
            self.all.add(&hold).unwrap();
            self.ops.push(hold);
        }
    }

    pub fn act(&mut self, author: &str, after: &[OpId], act: impl FnOnce(&mut Draft, &Repository)) -> OpId {
        let mut draft = Draft::new();
        act(&mut draft, &self.seen_by(author, after));
        self.send(author, draft, after)
    }

    pub fn create(&mut self, author: &str, after: &[OpId], path: &str, words: &str) -> OpId {
        let mut draft = Draft::new();
        draft.create(file(path), text(words)).unwrap();
        self.send(author, draft, after)
    }

    pub fn write(&mut self, author: &str, after: &[OpId], path: &str, words: &str) -> OpId {
        self.act(author, after, |draft, seen| draft.write(&read(seen, path), text(words)).unwrap())
    }

    /// Moves a file, or everything in a directory.
    pub fn rename(&mut self, author: &str, after: &[OpId], from: &str, to: &str) -> OpId {
        self.act(author, after, |draft, seen| {
            for (_, Entry { path, .. }) in seen.list(&from.into()) {
                let moved = path.to_string().replacen(from, to, 1);
                draft.rename(&read(seen, &path.to_string()), moved.as_str().into()).unwrap();
            }
        })
    }

    pub fn delete(&mut self, author: &str, after: &[OpId], path: &str) -> OpId {
        self.act(author, after, |draft, seen| draft.delete(&read(seen, path)).unwrap())
    }

    /// Decides the first conflict that names `naming`.
    pub fn try_decide(
        &mut self,
        author: &str,
        after: &[OpId],
        naming: OpId,
        how: Option<Decision>,
    ) -> Result<OpId> {
        let seen = self.seen_by(author, after);
        for view in seen.conflicts()?.into_iter().map(|file| file.view) {
            for conflict in &view.conflicts {
                let mut edits = conflict.contenders.iter().map(|each| view.source(each.source).edit);
                let Some(named) = edits.find(|edit| edit.op == naming) else { continue };
                let conflicts = WantedConflicts::Deciding { id: conflict.id, first: Vec::new() };
                let view = seen.read(&Target::File(view.file), &Wanted { conflicts, ..Wanted::default() })?;
                let read = |file| seen.read(&Target::File(file), &everything()).unwrap();
                let others = Vec::from_iter(other_files(&view, conflict.id).into_iter().map(read));
                let mut draft = Draft::new();
                draft.decide(&view, &others, conflict.id, &how.unwrap_or(Decision::Keep(named)))?;
                return Ok(self.send(author, draft, after));
            }
        }
        panic!("no conflict names {naming:?}");
    }

    pub fn decide(&mut self, author: &str, after: &[OpId], naming: OpId, how: Decision) -> OpId {
        self.try_decide(author, after, naming, Some(how)).unwrap()
    }

    pub fn keep(&mut self, author: &str, after: &[OpId], kept: OpId) -> OpId {
        self.try_decide(author, after, kept, None).unwrap()
    }

    /// Every operation, for an author who has seen them all.
    pub fn latest(&self) -> Vec<OpId> {
        self.ops.iter().map(|signed| signed.id).collect()
    }

    pub fn bytes(&self, path: &str) -> Vec<u8> {
        read(&self.all, path).lines.text.to_vec()
    }

    /// The file's lines, with the author of each that is not the base's.
    pub fn blame(&self, path: &str) -> String {
        let view = read(&self.all, path);
        let lines = split_lines(&view.lines.text).zip(view.authors(&view.lines)).map(|(line, source)| {
            let line = String::from_utf8_lossy(line);
            match self.names[&source.author].as_str() {
                "base" => line.trim_end().to_owned(),
                author => format!("{}@{author}", line.trim_end()),
            }
        });
        lines.collect::<Vec<_>>().join(" ")
    }

    pub fn paths(&self) -> Vec<String> {
        self.all.list(&RepoPath::default()).iter().map(|(_, entry)| entry.path.to_string()).collect()
    }

    /// The operations that each open conflict names.
    pub fn conflicts(&self) -> Vec<BTreeSet<OpId>> {
        let views = self.all.conflicts().unwrap().into_iter().map(|file| file.view);
        let named = |view: FileView| -> Vec<_> {
            let ops =
                |it: &Conflict| it.contenders.iter().map(|each| view.source(each.source).edit.op).collect();
            view.conflicts.iter().map(ops).collect()
        };
        views.flat_map(named).collect()
    }

    /// The file has these lines, and no conflict is open anywhere.
    #[track_caller]
    pub fn expect(&self, path: &str, blame: &str) {
        self.expect_one_of(path, &[blame]);
    }

    #[track_caller]
    pub fn expect_one_of(&self, path: &str, blames: &[&str]) {
        let blame = self.blame(path);
        assert!(blames.contains(&blame.as_str()), "{path} is [{blame}], and not one of {blames:?}");
        assert_eq!(self.conflicts(), [], "no conflict should be open");
    }

    #[track_caller]
    pub fn expect_conflict(&self, ops: &[OpId]) {
        let open = self.conflicts();
        assert!(open.iter().any(|named| ops.iter().all(|op| named.contains(op))), "{ops:?} not in {open:?}");
    }

    /// What a contender wanted its stretches to be.
    pub fn side(&self, path: &str, op: OpId) -> Vec<u8> {
        let view = read(&self.all, path);
        let mut all = view.conflicts.iter().flat_map(|conflict| &conflict.contenders);
        match &all.find(|each| view.source(each.source).edit.op == op).unwrap().proposal {
            Proposal::Hunks(sides) => sides.iter().flat_map(|side| side.lines.text.to_vec()).collect(),
            other => panic!("{other:?} has no lines"),
        }
    }

    /// Every order, with duplicates and a restart from a checkpoint at any point, equals a full replay.
    fn deliver_in_every_order(&self) {
        let expected = Replay::sums(&self.ops).finish();
        assert_eq!(self.all.sums().unwrap().finish(), expected);
        crate::export::export(&self.ops, self.all.sums().unwrap());
        self.assert_nothing_is_dropped();
        let mut rng = StdRng::seed_from_u64(7);
        for (round, order) in self.orders(&mut rng).into_iter().enumerate() {
            let restarts = if order.len() < 12 { 0..order.len() + 1 } else { 0..1 };
            for restart in restarts.map(|at| (at + round * 31) % (order.len() + 1)) {
                let mut replica = Repository::default();
                for (step, &next) in order.iter().enumerate() {
                    if step == restart {
                        replica.restart(0).unwrap();
                    }
                    replica.add(&self.ops[next]).unwrap();
                    replica.add(&self.ops[order[rng.gen_range(0..=step)]]).unwrap();
                }
                assert_eq!(
                    replica.sums().unwrap().finish(),
                    expected,
                    "order {order:?}, restart at {restart}"
                );
            }
        }
    }

    fn assert_nothing_is_dropped(&self) {
        let mut edits: BTreeMap<FileId, BTreeSet<EditId>> = BTreeMap::new();
        for signed in &self.ops {
            for (index, edit) in (0..).zip(signed.op.edits()) {
                let id = EditId { op: signed.id, index };
                edits.entry(edit.file(id)).or_default().insert(id);
            }
        }
        for (file, edits) in edits {
            let fates = Vec::from_iter(BTreeSet::from_iter(edits.iter().map(|edit| edit.op)));
            let view = self.all.read(&Target::File(file), &Wanted { fates, ..everything() }).unwrap();
            assert_eq!(BTreeSet::from_iter(view.fates.iter().map(|(edit, _)| *edit)), edits);
            for (edit, fate) in &view.fates {
                let Fate::Open(id) = fate else { continue };
                let conflict = view.conflicts.iter().find(|conflict| conflict.id == *id).unwrap();
                assert!(conflict.contenders.iter().any(|each| view.source(each.source).edit == *edit));
            }
        }
    }

    /// Orders in which parents come first, as admission holds back an operation that comes early.
    fn orders(&self, rng: &mut StdRng) -> Vec<Vec<usize>> {
        let index: BTreeMap<OpId, usize> = self.ops.iter().map(|signed| signed.id).zip(0..).collect();
        let parents = |at: usize| self.ops[at].op.parents.iter().map(|parent| index[parent]);
        let mut orders = vec![Vec::new()];
        while orders.len() <= MOST_ORDERS && self.ops.len() < 12 {
            if orders[0].len() == self.ops.len() {
                return orders;
            }
            let extend = |order: &Vec<usize>| -> Vec<_> {
                let ready = |at: &usize| !order.contains(at) && parents(*at).all(|it| order.contains(&it));
                (0..self.ops.len()).filter(ready).map(|at| [&order[..], &[at]].concat()).collect()
            };
            orders = orders.iter().flat_map(extend).collect();
        }
        let mut sample = || {
            let mut due: Vec<u64> = Vec::new();
            for at in 0..self.ops.len() {
                due.push(parents(at).map(|parent| due[parent]).max().unwrap_or(0) + rng.gen_range(1..1000));
            }
            let mut order = Vec::from_iter(0..self.ops.len());
            order.sort_by_key(|&at| due[at]);
            order
        };
        (0..(MOST_DELIVERIES / self.ops.len()).clamp(1, MOST_ORDERS / 4)).map(|_| sample()).collect()
    }
}
