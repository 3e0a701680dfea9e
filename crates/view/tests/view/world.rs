//! Writers that edit, rename, delete, claim and repeat themselves on stale cuts, and the packs that this makes.

use std::collections::BTreeMap;
use std::sync::Arc;

use ogv_core::api::Target;
use ogv_core::*;
use ogv_edit::Signer;
use ogv_reduce::{ClaimState, Repository};
use rand::prelude::*;

pub const AUTHORS: [OpId; 3] = [OpId([1; 32]), OpId([2; 32]), OpId([3; 32])];
pub const LABELS: [&str; 2] = ["task", "model"];
pub const PATHS: [&str; 8] = ["a", "a.txt", "a/b", "a/b/c", "a/d", "a0", "e", "f/g"];

pub struct Written {
    pub position: Position,
    pub rests_on: Cut,
    pub ops: Vec<Signed>,
    /// The pack and all that it rests on.
    pub closure: Cut,
}

pub struct World {
    pub genesis: Arc<Signed>,
    /// In an order in which they can be applied.
    pub packs: Vec<Written>,
}

const KEY: [u8; 32] = [1; 32];

pub fn signer(genesis: &Signed) -> Signer {
    Signer::new(genesis.id, genesis.id, SecretKey::from_seed(KEY))
}

impl World {
    pub fn new(random: &mut StdRng, packs: usize) -> World {
        let key = SecretKey::from_seed(KEY);
        let genesis = Arc::new(Operation::genesis(key.public(), "admin", 0, 0).sign(&key).unwrap());
        let mut world = World { genesis, packs: Vec::new() };
        let mut known: BTreeMap<StreamId, Cut> = BTreeMap::new();
        for stamp in 1..=packs as u64 {
            let stream = StreamId(random.gen_range(1..4) + stamp / 50);
            let cut = known.entry(stream).or_default();
            let before = cut.clone();
            if let Some(heard) =
                world.packs.iter().rev().take(6).choose(random).filter(|_| random.gen_bool(0.6))
            {
                cut.join(&heard.closure);
            }
            let rests_on = cut.beyond(&before);
            let ops = match world.packs.iter().filter(|pack| before.covers(&pack.rests_on)).choose(random) {
                Some(old)
                    if random.gen_bool(0.15)
                        && old.closure.beyond(cut).iter().all(|at| at == old.position)
                        && (old.position.number == 1
                            || cut
                                .contains(Position { number: old.position.number - 1, ..old.position })) =>
                {
                    old.ops.clone()
                }
                _ => {
                    let known = world.operations(cut).map(|(_, signed)| signed).collect();
                    // The level rises early, and some writers never hear of it.
                    let level =
                        if stamp > 12 && random.gen_bool(0.85) { Level::FORMAT_3 } else { Level::FORMAT_1 };
                    let claims = level == Level::FORMAT_3 && random.gen_bool(0.45);
                    let mut writer = Writer {
                        random,
                        repository: world.repository(cut),
                        known,
                        genesis: world.genesis.id,
                        stamp,
                        level,
                    };
                    if claims { writer.claimed() } else { writer.unclaimed() }
                }
            };
            let position = Position { stream, number: cut.get(stream) + 1 };
            cut.add(position);
            world.packs.push(Written { position, rests_on, ops, closure: cut.clone() });
        }
        world
    }

    /// Every copy in a cut, parents first.
    pub fn operations<'a>(&'a self, cut: &'a Cut) -> impl Iterator<Item = (&'a Written, &'a Signed)> {
        let inside = self.packs.iter().filter(|pack| cut.contains(pack.position));
        inside.flat_map(|pack| pack.ops.iter().map(move |signed| (pack, signed)))
    }

    pub fn repository(&self, cut: &Cut) -> Repository {
        let mut repository = Repository::default();
        repository.add(&self.genesis).unwrap();
        self.operations(cut).for_each(|(_, signed)| repository.add(signed).unwrap());
        repository
    }
}

/// Makes operations by hand, so that it can also make what no careful client would.
struct Writer<'a> {
    random: &'a mut StdRng,
    repository: Repository,
    /// The operations in its cut.
    known: Vec<&'a Signed>,
    genesis: OpId,
    stamp: u64,
    level: Level,
}

impl Writer<'_> {
    fn sign(&mut self, body: Body, after: &[OpId]) -> Signed {
        let author = *AUTHORS.choose(self.random).unwrap();
        let stamp = (400 * self.stamp).saturating_sub(*[0, 0, 0, 5000].choose(self.random).unwrap());
        let mut op = Operation::new(self.genesis, author, stamp, body, after).at_level(self.level);
        op.labels.extend(
            LABELS.iter().filter(|_| self.random.gen_bool(0.4)).map(|&key| (key.into(), "yes".into())),
        );
        op.message = self.stamp.to_string();
        op.sign(&SecretKey::from_seed(KEY)).unwrap()
    }

    fn entry(&mut self) -> Entry {
        Entry { path: RepoPath::from(*PATHS.choose(self.random).unwrap()), mode: Mode::File }
    }

    fn edits_of(&mut self, view: &FileView, is_claimed: bool) -> Vec<Edit> {
        let (file, id) = (view.file.0, |source| view.source(source).edit);
        let terms = |deepest| Terms { after: vec![id(deepest)], ..Terms::default() };
        let content = |hunks, settles| Edit::Content {
            file,
            hunks,
            settles,
            keeps: vec![],
            terms: terms(view.deepest_content),
        };
        let name = |change, settles, keeps| Edit::Name {
            file,
            change,
            settles,
            keeps,
            terms: terms(view.deepest_name),
        };
        let mut contenders = view.conflicts.iter().flat_map(|it| &it.contenders);
        if let Some(held) =
            contenders.find(|it| !it.in_tree && (is_claimed || !it.claimed) && self.random.gen_bool(0.3))
        {
            let settles = vec![id(held.source)];
            return vec![if held.track == TrackKind::Name {
                name(None, settles, vec![])
            } else {
                content(vec![], settles)
            }];
        }
        let gaps = view.gaps.iter().flat_map(|run| {
            (0..run.count).map(move |at| Span { edit: id(run.edit), start: run.start + at, count: 1 })
        });
        let rename = |entry| {
            let seen = Vec::from_iter(view.gaps.iter().map(|run| id(run.edit)));
            name(Some(Rename { spends: id(view.named_by), entry, seen, seen_short: vec![] }), vec![], vec![])
        };
        match self.random.gen_range(0..30) {
            0 => vec![rename(None)],
            1 if self.level == Level::FORMAT_3 => {
                let mut edit = rename(Some(self.entry()));
                edit.terms_mut().manner = Manner::Defers;
                vec![edit]
            }
            1 | 2 => vec![rename(Some(self.entry()))],
            _ => {
                let first = self.random.gen_range(0..=view.total_lines as usize);
                let spends = gaps.skip(first).take(self.random.gen_range(1..3)).collect();
                let hunk = Hunk { spends, lines: vec![Piece::Text(format!("line {}\n", self.stamp).into())] };
                let keep = (is_claimed && !view.firm).then(|| name(None, vec![], vec![id(view.named_by)]));
                [content(vec![hunk], vec![])].into_iter().chain(keep).collect()
            }
        }
    }

    fn edits(&mut self, is_claimed: bool) -> (Vec<Edit>, Vec<OpId>) {
        let (files, mut edits) = (self.repository.list(&RepoPath::default()), Vec::new());
        if files.len() < 2 || self.random.gen_bool(0.08) {
            let content = Some(Piece::Text(format!("one\ntwo\nthree\n{}\n", self.stamp).into()));
            edits.push(Edit::Create { entry: self.entry(), content, terms: Terms::default() });
        }
        let (count, wanted) = (
            self.random.gen_range(1..3),
            Wanted { conflicts: WantedConflicts::Outline, ..Wanted::default() },
        );
        for (file, _) in Vec::from_iter(files.choose_multiple(self.random, count)) {
            edits.extend(
                self.edits_of(&self.repository.read(&Target::File(*file), &wanted).unwrap(), is_claimed),
            );
        }
        self.add_notes(&mut edits, is_claimed);
        let after = edits.iter().flat_map(|edit| &edit.terms().after).map(|edit| edit.op).collect();
        (edits, after)
    }

    /// Passes some notes. A claim may also leave one, delete one or bring one back.
    fn add_notes(&mut self, edits: &mut Vec<Edit>, is_claimed: bool) {
        let all = self
            .known
            .iter()
            .flat_map(|it| (0..).map(|index| EditId { op: it.id, index }).zip(it.op.edits()));
        let notes =
            BTreeMap::from_iter(all.filter(|it| it.1.leads_to().is_some()).map(|it| (it.0.short_id(), it.0)));
        for edit in edits.iter_mut().filter(|edit| edit.entry().is_some()) {
            edit.terms_mut().passes = notes.keys().copied().filter(|_| self.random.gen_bool(0.7)).collect();
        }
        match (self.random.gen_range(0..10), notes.values().choose(self.random)) {
            (0 | 1, _) if is_claimed => {
                edits.push(Edit::note((*["a", "a/b", "f"].choose(self.random).unwrap()).into(), "z".into()))
            }
            (2 | 3, Some(&file)) if is_claimed => {
                let view = self.repository.read(&Target::File(FileId(file)), &Wanted::default()).unwrap();
                let (spends, entry) =
                    (view.source(view.named_by).edit, view.entry.xor(Some(view.last_entry)));
                let change = Some(Rename { spends, entry, seen: vec![], seen_short: vec![] });
                edits.push(Edit::Name {
                    file,
                    change,
                    settles: vec![],
                    keeps: vec![],
                    terms: Terms::default(),
                });
            }
            _ => {}
        }
    }

    fn unclaimed(&mut self) -> Vec<Signed> {
        let (edits, after) = self.edits(false);
        if self.random.gen_bool(0.9) {
            let signed = self.sign(Body::Edits(edits), &after);
            let first = EditId { op: signed.id, index: 0 };
            let track = if signed.op.edits()[0].is_on(TrackKind::Content) {
                TrackKind::Content
            } else {
                TrackKind::Name
            };
            let hold = Body::Hold(vec![Held { file: signed.op.edits()[0].file(first), track, edit: first }]);
            let hold =
                (self.level > Level::FORMAT_1 && self.random.gen_bool(0.1)).then(|| self.sign(hold, &[]));
            return [signed].into_iter().chain(hold).collect();
        }
        let part = self.sign(Body::Staged(edits), &after);
        // One staged change in five is never published.
        let publish = self.random.gen_bool(0.8).then(|| self.sign(Body::Publish(vec![part.id]), &[]));
        [part].into_iter().chain(publish).collect()
    }

    fn claimed(&mut self) -> Vec<Signed> {
        let claims = Vec::from_iter(self.known.iter().copied().filter(|it| it.op.claim().is_some()));
        let is_pending = |it: &&Signed| self.repository.claim_state(it.id) == Some(ClaimState::Pending);
        let (pending, any) =
            (claims.iter().copied().filter(is_pending).choose(self.random), claims.choose(self.random));
        let all =
            |signed: &Signed| Listing { op: signed.id, start: 0, count: signed.op.edits().len() as u32 };
        match (self.random.gen_range(0..12), pending, any) {
            (0..5, Some(claim), _) | (5, _, Some(&claim)) => {
                let step =
                    *[Step::Publish, Step::Publish, Step::Publish, Step::Void, Step::Withdraw, Step::Renew]
                        .choose(self.random)
                        .unwrap();
                vec![self.sign(Body::Step { claim: claim.id, step }, &[])]
            }
            (6, _, Some(earlier)) if !earlier.op.edits().is_empty() => {
                vec![self.sign(
                    Body::Claim(Box::new(Claim {
                        first: earlier.age(),
                        lists: vec![all(earlier)],
                        ..Claim::new(vec![])
                    })),
                    &[],
                )]
            }
            // This must change nothing.
            (8, _, Some(claim)) if self.random.gen_bool(0.3) => {
                let named = claim.op.claim().and_then(|it| it.lists.first()).map_or(claim.id, |it| it.op);
                vec![self.sign(Body::Publish(vec![named]), &[])]
            }
            (7, ..) => {
                let (edits, after) = self.edits(true);
                let part = self.sign(Body::Part(edits), &after);
                let claim = self.sign(
                    Body::Claim(Box::new(Claim { lists: vec![all(&part)], ..Claim::new(vec![]) })),
                    &[],
                );
                vec![part, claim]
            }
            (9 | 10, ..) => {
                let is_change = |it: &&&Signed| it.op.claim_kind() == Some(ClaimKind::Change);
                // It may have been sent to two nodes.
                let change = match claims.iter().rfind(is_change).filter(|_| self.random.gen_bool(0.2)) {
                    Some(&again) => again.clone(),
                    None => {
                        let ((edits, after), driver) =
                            (self.edits(true), Driver::Change(Allowance::default()));
                        self.sign(Body::Claim(Box::new(Claim { driver, ..Claim::new(edits) })), &after)
                    }
                };
                let (withdraws, cluster, driver, witnesses, nonce) = Default::default();
                let attempt = Attempt {
                    change: change.id,
                    author: change.op.author,
                    withdraws,
                    cluster,
                    driver,
                    witnesses,
                    nonce,
                };
                let attempt = self.sign(Body::Claim(Box::new(attempt.claim(&change))), &[]);
                vec![change, attempt]
            }
            _ => {
                let (edits, after) = self.edits(true);
                vec![self.sign(Body::Claim(Box::new(Claim::new(edits))), &after)]
            }
        }
    }
}
