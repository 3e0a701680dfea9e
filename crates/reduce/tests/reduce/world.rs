//! Makes random histories: authors on replicas that rarely meet, some of whom lie.

mod aimed;

use bytes::Bytes;
use ogv_core::api::Target;
use ogv_core::*;
use ogv_reduce::Repository;
use rand::prelude::*;

pub struct World {
    rng: StdRng,
    /// Parents first.
    pub log: Vec<Signed>,
    replicas: Vec<Repository>,
    files: Vec<FileId>,
    liars: f64,
    renames: f64,
    pub level: Level,
    /// The share of operations that are in format 2, and of those the share that are claims.
    new: f64,
    claims: f64,
    /// The share of edits of format 3 that are entries.
    entries: f64,
    is_calm: bool,
    wide: Option<Wide>,
}

/// Seeds from here on give one short file, mostly a list, whose authors are always a few operations behind.
pub const WIDE: u64 = 1 << 32;

/// Seeds from here on give the worlds of [`aimed`].
pub const AIMED: u64 = 2 << 32;

#[derive(Clone, Copy)]
struct Wide {
    /// Milliseconds between operations, and by how many a clock may be off.
    pace: u64,
    skew: u64,
    /// The shares of edits of older formats, and of hunks with a broken run, with no newline, and with a blob.
    older: f64,
    seams: f64,
    unfinished: f64,
    blobs: f64,
}

pub fn everything(log: &[Signed]) -> Wanted {
    Wanted {
        lines: None,
        conflicts: WantedConflicts::All,
        fates: log.iter().map(|signed| signed.id).collect(),
    }
}

pub fn sign(stamp: u64, body: Body, others: &[OpId]) -> Signed {
    sign_at(Level::FORMAT_1, stamp, body, others)
}

pub fn sign_at(level: Level, stamp: u64, body: Body, others: &[OpId]) -> Signed {
    static KEY: std::sync::LazyLock<SecretKey> = std::sync::LazyLock::new(|| SecretKey::from_seed([7; 32]));
    Operation::new(OpId([1; 32]), OpId([2; 32]), stamp, body, others).at_level(level).sign(&KEY).unwrap()
}

/// What an operation of `log` does to one file.
pub fn patches_of(log: &[Signed], signed: &Signed, file: FileId) -> Vec<Patch> {
    let find = |op| log.iter().find(|signed| signed.id == op);
    let mut patches = Vec::from_iter(signed.patches().remove(&file));
    if let Some(mut others) = signed.listed(find).remove(&file) {
        others.retain(|(_, edit)| edit.op != signed.id);
        patches
            .extend((!others.is_empty()).then(|| Patch::listing(signed.id, signed.age().unwrap(), others)));
    }
    if let Body::Step { claim, step } = signed.op.body {
        patches.extend(
            find(claim).unwrap().listed(find).remove(&file).map(|edits| Patch::step(claim, step, edits)),
        );
    }
    patches
}

/// The same for the operation at this place in some order. At two places in three, a change has its attempt with it.
pub fn patches_at(place: usize, log: &[Signed], signed: &Signed, file: FileId) -> Vec<Patch> {
    let role = log.iter().find_map(|it| signed.attempted_by(it)).filter(|_| !place.is_multiple_of(3));
    let patches = patches_of(log, signed, file).into_iter();
    patches.map(|patch| Patch { role: role.clone().unwrap_or(patch.role), ..patch }).collect()
}

/// Each gap or line of some runs, alone, by the edit of this file that has it.
pub fn singly(view: &FileView, runs: &[Span<SourceIx>]) -> Vec<Span> {
    let each = |run: &Span<SourceIx>| {
        let run = view.copyable(*run);
        let edit = view.source(run.edit).edit;
        (run.start..run.start + run.count).map(move |start| Span { edit, start, count: 1 })
    };
    runs.iter().flat_map(each).collect()
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self::with_meetings(seed, false)
    }

    /// Mostly one in which replicas meet often and few edits are contested.
    pub fn calm(seed: u64) -> Self {
        Self::with_meetings(seed, !seed.is_multiple_of(5))
    }

    fn with_meetings(seed: u64, is_calm: bool) -> Self {
        if seed >= AIMED {
            return Self::aimed(seed);
        } else if seed >= WIDE {
            return Self::wide(seed);
        }
        let mut rng = StdRng::seed_from_u64(seed);
        let replicas = vec![Repository::default(); rng.gen_range(2..5)];
        let (liars, renames) =
            (*[0.0, 0.0, 0.1, 0.4].choose(&mut rng).unwrap(), *[0.0, 0.1, 0.6].choose(&mut rng).unwrap());
        let longest = if rng.gen_bool(0.03) { 250 } else { 70 };
        let (steps, meeting) = (rng.gen_range(5..longest), *[0.05, 0.3, 0.7].choose(&mut rng).unwrap());
        let (liars, renames, meeting) =
            if is_calm { (liars / 4.0, renames / 8.0, 0.95) } else { (liars, renames, meeting) };
        let level = Level([0, 1, 2, 2, 5, 5, 5][seed as usize % 7]);
        let new = if level == Level::FORMAT_1 { 0.0 } else { *[0.5, 1.0].choose(&mut rng).unwrap() };
        let claims = if level >= Level::CLAIMS { *[0.2, 0.6].choose(&mut rng).unwrap() } else { 0.0 };
        let entries = if level == Level::FORMAT_3 { *[0.0, 0.2, 0.7].choose(&mut rng).unwrap() } else { 0.0 };
        let mut world = Self {
            rng,
            log: Vec::new(),
            replicas,
            files: Vec::new(),
            liars,
            renames,
            level,
            new,
            claims,
            entries,
            is_calm,
            wide: None,
        };
        let create = world.create();
        world.land(0, vec![create], Vec::new());
        (1..world.replicas.len()).for_each(|replica| world.learn(replica, 0));
        for _ in 0..steps {
            let [here, there] = [(); 2].map(|_| world.rng.gen_range(0..world.replicas.len()));
            if world.rng.gen_bool(meeting) {
                world.learn(here, there);
            }
            if is_calm && world.rng.gen_bool(0.8) {
                (0..world.replicas.len()).for_each(|there| world.learn(here, there));
            }
            world.act(here);
            if world.trouble(new / if level == Level::FORMAT_3 { 4.0 } else { 20.0 }) {
                world.hold(here);
            }
            while world.trouble(claims) {
                world.follow_up(here);
            }
        }
        world
    }

    fn wide(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let [pace, skew] =
            [[0, 1, 20, 400, 1_500], [1, 4, 100, 1_000, 7_000]].map(|it| it[rng.gen_range(0..5)]);
        let mut one_of = |shares: &[f64]| *shares.choose(&mut rng).unwrap();
        let [older, seams, unfinished, blobs] = [(); 4].map(|_| one_of(&[0.0, 0.0, 0.05, 0.3]));
        let mut world = Self {
            log: Vec::new(),
            replicas: vec![Repository::default(); 4],
            files: Vec::new(),
            liars: one_of(&[0.0, 0.0, 0.0, 0.15]),
            renames: one_of(&[0.0, 0.0, 0.0, 0.1]),
            level: Level::FORMAT_3,
            new: 1.0 - older / 2.0,
            claims: one_of(&[0.0, 0.0, 0.2, 0.7]),
            entries: one_of(&[0.0, 0.3, 0.6, 0.85]),
            is_calm: rng.gen_bool(0.7),
            wide: Some(Wide { pace, skew, older, seams, unfinished, blobs }),
            rng,
        };
        let mut create = world.create();
        if let (Edit::Create { entry, content, .. }, true) = (&mut create, world.rng.gen_bool(0.02)) {
            (entry.mode, *content) = (Mode::Note, Some(Piece::Text("elsewhere".into())));
            let claim = world.add_new(0, Body::Claim(Box::new(Claim::new(vec![create]))));
            world.add_new(0, Body::Step { claim, step: Step::Publish });
        } else {
            world.add_new(0, Body::Edits(vec![create]));
        }
        let (lag, is_by_turns) = (world.rng.gen_range(0..6), world.rng.gen_bool(0.7));
        (1..4).for_each(|replica| world.learn(replica, 0));
        let longest = *[6, 12, 40].choose(&mut world.rng).unwrap();
        for _ in 0..world.rng.gen_range(2..longest) {
            let [here, there] = [(); 2].map(|_| world.rng.gen_range(0..4));
            let heard = world.log.len().saturating_sub(world.rng.gen_range(0..=lag));
            let is_staged = |at: usize| matches!(world.log[at].op.body, Body::Staged(_));
            let heard = heard + usize::from(heard > 0 && is_staged(heard - 1));
            if is_by_turns {
                world.log[..heard].iter().for_each(|signed| world.replicas[here].add(signed).unwrap());
            } else {
                world.learn(here, there);
            }
            world.act(here);
            if world.trouble(0.1) {
                world.hold(here);
            }
            while world.rng.gen_bool(world.claims / 2.0) {
                world.follow_up(here);
            }
        }
        world
    }

    /// Never, unless the world is wide.
    fn widely(&mut self, share: impl Fn(Wide) -> f64) -> bool {
        self.wide.is_some_and(|wide| self.rng.gen_bool(share(wide)))
    }

    /// Gives hunks broken runs, last lines with no newline, and blobs, also from edits that are held or long gone.
    fn widen(&mut self, here: usize, view: &FileView, edit: &mut Edit) {
        let is_entry = edit.is_entry();
        let Edit::Content { hunks, .. } = edit else { return };
        let (live, mut made, mut blobs) = (singly(view, &view.gaps), Vec::new(), Vec::new());
        for signed in self.known(here) {
            for (index, other) in (0..).zip(signed.op.edits()) {
                let (edit, mut line) = (EditId { op: signed.id, index }, 0);
                for (number, hunk) in (0..).zip(other.hunks()) {
                    let first = line;
                    for piece in &hunk.lines {
                        blobs.extend(matches!(piece, Piece::Blob(_)).then_some(Span {
                            edit,
                            start: line,
                            count: 1,
                        }));
                        line += piece.line_count();
                    }
                    made.push(Span { edit, start: first + number, count: line - first + 1 });
                }
            }
        }
        for hunk in hunks.iter_mut() {
            if self.widely(|it| it.seams) {
                let old = made.choose(&mut self.rng).copied().filter(|_| is_entry || self.rng.gen_bool(0.2));
                let old =
                    old.map(|it| Span { start: it.start + self.rng.gen_range(0..it.count), count: 1, ..it });
                let at = if is_entry { 0 } else { self.rng.gen_range(0..=hunk.spends.len()) };
                let end = hunk.spends.len().min(at + usize::from(is_entry || self.rng.r#gen()));
                hunk.spends.splice(at..end, old.or(live.choose(&mut self.rng).copied()));
            }
            let last = hunk.spends.last().map(|it| Span { start: it.start + it.count - 1, count: 1, ..*it });
            if !is_entry && last.as_ref() == live.last() && self.widely(|it| 2.0 * it.unfinished) {
                hunk.lines.push(Piece::Text((*["end", "end\r"].choose(&mut self.rng).unwrap()).into()));
            }
        }
        if !is_entry && !live.is_empty() && self.widely(|it| it.blobs) {
            let second = made.choose(&mut self.rng).filter(|_| self.rng.gen_bool(0.3)).map(|it| vec![*it]);
            *hunks = Vec::from_iter([live].into_iter().chain(second).map(|spends| {
                let blob = Blob { size: 9, hash: Hash([self.rng.gen_range(0..3); 32]), chunks: Vec::new() };
                let copy = blobs.choose(&mut self.rng).filter(|_| self.rng.r#gen());
                Hunk { spends, lines: vec![copy.map_or(Piece::Blob(blob), |it| Piece::Copy(*it))] }
            }));
        }
    }

    pub fn files(&self) -> &[FileId] {
        &self.files
    }

    fn learn(&mut self, here: usize, there: usize) {
        for signed in &self.log {
            if self.replicas[there].contains(signed.id) {
                self.replicas[here].add(signed).unwrap();
            }
        }
    }

    /// Whether something happens that makes for conflicts or odd edits.
    fn trouble(&mut self, chance: f64) -> bool {
        self.rng.gen_bool(if self.is_calm { chance / 4.0 } else { chance })
    }

    /// One of eight moments in three seconds. In a calm world, those move on.
    fn stamp(&mut self) -> u64 {
        if let Some(Wide { pace, skew, .. }) = self.wide {
            return pace * self.log.len() as u64 + self.rng.gen_range(0..skew) * self.log.len().min(1) as u64;
        }
        (self.rng.gen_range(0..8) + if self.is_calm { self.log.len() as u64 } else { 0 }) * 300
    }

    fn add(&mut self, here: usize, signed: Signed) -> OpId {
        let (id, edits) = (signed.id, (0..).zip(signed.op.edits()));
        let created = edits.filter(|(_, edit)| matches!(edit, Edit::Create { .. }));
        self.replicas[here].add(&signed).unwrap();
        if self.log.iter().all(|other| other.id != id) {
            self.files.extend(created.map(|(index, _)| FileId(EditId { op: id, index })));
            self.log.push(signed);
        }
        id
    }

    fn add_new(&mut self, here: usize, body: Body) -> OpId {
        self.add_at(self.level, here, body)
    }

    fn add_at(&mut self, level: Level, here: usize, body: Body) -> OpId {
        let signed = sign_at(level, self.stamp(), body, &[]);
        self.add(here, signed)
    }

    /// Where there is format 3, some authors still sign format 2.
    fn new_level(&mut self) -> Level {
        let older = self.wide.map_or(0.15, |wide| wide.older);
        if self.level == Level::FORMAT_3 && self.rng.gen_bool(older) { Level::CLAIMS } else { self.level }
    }

    fn land(&mut self, here: usize, mut edits: Vec<Edit>, others: Vec<OpId>) {
        let level = if self.rng.gen_bool(self.new) { self.new_level() } else { Level::FORMAT_1 };
        let is_claimed = level >= Level::CLAIMS && self.rng.gen_bool(self.claims);
        edits.iter_mut().for_each(|edit| self.set_terms(edit, level, is_claimed));
        let may_name_a_note = is_claimed && level == Level::FORMAT_3;
        if !may_name_a_note && edits.iter().any(|edit| edit.entry().is_some_and(Entry::is_note)) {
            return;
        }
        if is_claimed {
            return self.claim(level, here, edits);
        }
        let staged = self.rng.gen_bool(0.05);
        let body = if staged { Body::Staged(edits) } else { Body::Edits(edits) };
        let signed = sign_at(level, self.stamp(), body, &others);
        let op = self.add(here, signed);
        if staged {
            self.add(here, sign(0, Body::Publish(vec![op]), &[]));
        }
    }

    fn set_terms(&mut self, edit: &mut Edit, level: Level, is_claimed: bool) {
        let inserts = |hunk: &Hunk| matches!(hunk.spends[..], [Span { count: 1, .. }]);
        let may_yield = !edit.hunks().is_empty() && edit.settles().is_empty();
        edit.terms_mut().manner = match is_claimed {
            _ if level == Level::FORMAT_3 && edit.is_entry() && edit.can_be_entry() => Manner::Entry,
            true if level < Level::FORMAT_3
                && !edit.hunks().is_empty()
                && edit.hunks().iter().all(inserts)
                && self.rng.gen_bool(0.4) =>
            {
                Manner::Loose
            }
            false if level == Level::FORMAT_3 && may_yield && self.trouble(0.05) => Manner::Yields,
            false if self.trouble(0.1) => Manner::Waits,
            _ => Manner::Plain,
        };
        // Reduction believes a credit, so these need not be true.
        let written =
            edit.pieces().next().filter(|it| !matches!(it, Piece::Copy(_))).map_or(0, Piece::line_count);
        edit.terms_mut().credits.clear();
        let mut first = self.rng.gen_range(0..if self.is_calm { 30 } else { 6 });
        while first < written
            && let Some(&writer) = edit.terms().after.first()
        {
            let count = self.rng.gen_range(1..=written - first);
            let lines = Span { edit: writer, start: self.rng.gen_range(0..3), count };
            edit.terms_mut().credits.push(Credit {
                first,
                lines,
                author: OpId([3; 32]),
                vouched: None,
                stamp: 5,
            });
            first += count + self.rng.gen_range(0..2);
        }
        if let Edit::Name { change: Some(change), terms, .. } = edit {
            let defers = level == Level::FORMAT_3 && change.entry.is_some() && self.rng.gen_bool(0.15);
            terms.manner = if defers { Manner::Defers } else { terms.manner };
            let is_short = level != Level::FORMAT_1 && self.rng.gen_bool(0.5);
            let seen = change.seen.extract_if(.., |_| is_short).map(|edit| edit.short_id());
            change.seen_short = Vec::from_iter(std::collections::BTreeSet::from_iter(seen));
        }
    }

    fn claim(&mut self, level: Level, here: usize, mut edits: Vec<Edit>) {
        let changed = Vec::from_iter(
            edits.iter().filter(|edit| !edit.hunks().is_empty()).map(|edit| edit.file(EditId::default())),
        );
        for file in changed {
            let view = self.replicas[here].read(&Target::File(file), &Wanted::default()).ok();
            if let Some(view) = view.filter(|view| !view.firm && self.rng.gen_bool(0.8)) {
                let (keeps, settles, terms) =
                    (vec![view.source(view.named_by).edit], Vec::new(), Terms::default());
                edits.push(Edit::Name { file: file.0, change: None, settles, keeps, terms });
            }
        }
        let mut claim = Claim::new(edits);
        if self.rng.gen_bool(0.2) {
            let part = claim.edits.split_off(self.rng.gen_range(0..claim.edits.len()));
            let (count, op) = (part.len() as u32, self.add_at(level, here, Body::Part(part)));
            claim.lists.push(Listing { op, start: 0, count });
        }
        if self.files.is_empty() || self.rng.gen_bool(0.95) {
            let is_change = level == Level::FORMAT_3 && self.rng.gen_bool(0.7);
            claim.driver = if is_change { Driver::Change(Allowance::default()) } else { Driver::Author };
            let mut claim = self.add_at(level, here, Body::Claim(Box::new(claim)));
            if is_change && !self.trouble(0.1) {
                let (author, withdraws, cluster, driver, witnesses, nonce) = Default::default();
                let attempt = Attempt { change: claim, author, withdraws, cluster, driver, witnesses, nonce };
                let attempt = attempt.claim(self.log.iter().rfind(|it| it.id == claim).unwrap());
                claim = self.add_new(here, Body::Claim(Box::new(attempt)));
            }
            if !self.trouble(0.5) {
                self.add_new(here, Body::Step { claim, step: Step::Publish });
            }
        }
    }

    fn known(&self, here: usize) -> impl Iterator<Item = &Signed> {
        self.log.iter().filter(move |signed| self.replicas[here].contains(signed.id))
    }

    /// One of the last few.
    fn recent(&mut self, here: usize, wanted: impl Fn(&Signed) -> bool) -> Option<Signed> {
        let known = Vec::from_iter(self.known(here).filter(|signed| wanted(signed)).cloned());
        known[known.len().saturating_sub(4)..].choose(&mut self.rng).cloned()
    }

    /// Takes any step of a claim, or lists some claimed edits again, whether or not the protocol allows it.
    fn follow_up(&mut self, here: usize) {
        let Some(earlier) = self.recent(here, |signed| signed.op.is_claimed()) else { return };
        let first = earlier.age().filter(|_| self.rng.gen_bool(0.9));
        let steps = [Step::Publish, Step::Publish, Step::Void, Step::Void, Step::Withdraw, Step::Renew];
        let body = match first {
            Some(_) if self.rng.gen_bool(0.7) => {
                Body::Step { claim: earlier.id, step: *steps.choose(&mut self.rng).unwrap() }
            }
            _ => {
                let lists = vec![Listing {
                    op: earlier.id,
                    start: self.rng.gen_range(0..2),
                    count: self.rng.gen_range(1..5),
                }];
                Body::Claim(Box::new(Claim { first, lists, ..Claim::new(Vec::new()) }))
            }
        };
        self.add_new(here, body);
    }

    fn hold(&mut self, here: usize) {
        let Some(signed) = self.recent(here, |signed| !signed.op.edits().is_empty()) else { return };
        let (id, edit) = (EditId { op: signed.id, index: 0 }, &signed.op.edits()[0]);
        let track = if edit.is_on(TrackKind::Name) { TrackKind::Name } else { TrackKind::Content };
        let hold = Body::Hold(vec![Held { file: edit.file(id), track, edit: id }]);
        let hold = sign_at(self.new_level(), self.stamp(), hold, &[]);
        self.add(here, hold);
    }

    /// An edit that another author has made, of which this one knows all the parents.
    fn same_as_another(&mut self, here: usize) -> Option<Edit> {
        let is_known = |op: &OpId| self.replicas[here].contains(*op);
        let latest = self.log.iter().rev().take(6).filter(|signed| signed.op.parents.iter().all(is_known));
        latest.flat_map(|signed| signed.op.edits()).choose(&mut self.rng).cloned()
    }

    fn act(&mut self, here: usize) {
        let known: Vec<EditId> = (self.known(here))
            .flat_map(|signed| {
                (0..signed.op.edits().len() as u32).map(|index| EditId { op: signed.id, index })
            })
            .collect();
        let (mut edits, mut others) = (Vec::new(), Vec::new());
        let count = if self.is_calm && self.rng.gen_bool(0.8) {
            1
        } else {
            *[1, 1, 1, 2, 3].choose(&mut self.rng).unwrap()
        };
        for _ in 0..count {
            let file = *self.files.choose(&mut self.rng).unwrap();
            let wanted = Wanted { conflicts: WantedConflicts::All, ..Wanted::default() };
            let view = self.replicas[here].read(&Target::File(file), &wanted).ok();
            let Some(view) = view.filter(|_| !self.rng.gen_bool(self.renames / 6.0)) else {
                edits.push(self.create());
                continue;
            };
            let mut edit = match view.conflicts.choose(&mut self.rng) {
                Some(conflict) if self.trouble(0.5) => self.decide(&view, conflict),
                _ if self.rng.gen_bool(self.renames) => self.rename(&view, Vec::new()),
                _ if self.entries > 0.0 && self.rng.gen_bool(self.entries) => self.add_to_list(&view),
                _ => self.write(&view, Vec::new()),
            };
            if self.wide.is_some() {
                self.widen(here, &view, &mut edit);
            }
            if self.trouble(0.1) {
                edit = self.same_as_another(here).unwrap_or(edit);
            }
            if self.rng.gen_bool(self.liars) {
                self.spoil(&mut edit, &known);
            }
            if self.rng.gen_bool(0.8) {
                let deepest =
                    if edit.is_on(TrackKind::Name) { view.deepest_name } else { view.deepest_content };
                edit.terms_mut().after = vec![view.source(deepest).edit];
            }
            edits.push(edit);
        }
        others.extend(known.choose(&mut self.rng).map(|edit| edit.op).filter(|_| !self.is_calm || count > 1));
        self.land(here, edits, others);
    }

    fn entry(&mut self) -> Entry {
        let path = *["a", "a", "b", "a/b", "a/b/c", "a.b", "c"].choose(&mut self.rng).unwrap();
        Entry {
            path: path.into(),
            mode: *[Mode::File, Mode::File, Mode::Executable, Mode::Symlink].choose(&mut self.rng).unwrap(),
        }
    }

    /// From few words, so that authors often write the same.
    fn text(&mut self, most: usize) -> Piece {
        let lines = (0..self.rng.gen_range(1..=most))
            .map(|_| *["oak\n", "elm\n", "\n"].choose(&mut self.rng).unwrap());
        Piece::Text(lines.collect::<String>().into())
    }

    fn ending(&mut self) -> Piece {
        match self.rng.gen_range(0..3) {
            0 => {
                Piece::Blob(Blob { size: 9, hash: Hash([self.rng.gen_range(0..2); 32]), chunks: Vec::new() })
            }
            _ => Piece::Text(Bytes::from_static(b"end")),
        }
    }

    fn create(&mut self) -> Edit {
        let content = match self.rng.gen_range(0..12) {
            0 => None,
            1 => Some(self.ending()),
            2 if self.entries > 0.0 => Some(Piece::Text("oak\r\nelm\r\nend".into())),
            3 if self.entries > 0.0 => Some(Piece::Text("oak\r\nelm\nend\r".into())),
            _ => Some(self.text(12)),
        };
        Edit::Create { entry: self.entry(), content, terms: Default::default() }
    }

    fn write(&mut self, view: &FileView, settles: Vec<EditId>) -> Edit {
        let (gaps, lines) = (singly(view, &view.gaps), singly(view, &view.lines.origins));
        let (mut hunks, mut from) = (Vec::new(), 0);
        while from < gaps.len() && (hunks.is_empty() || self.rng.gen_bool(0.3)) {
            let whole = hunks.is_empty() && (view.lines.blob.is_some() || self.trouble(0.03));
            let start = if whole { 0 } else { self.rng.gen_range(from..gaps.len()) };
            from = if whole { gaps.len() } else { gaps.len().min(start + self.rng.gen_range(1..4)) };
            let mut spends: Vec<Span> = Vec::new();
            for gap in &gaps[start..from] {
                match spends.last_mut() {
                    Some(last)
                        if (last.edit, last.start + last.count) == (gap.edit, gap.start)
                            && self.rng.gen_bool(0.8) =>
                    {
                        last.count += 1
                    }
                    _ => spends.push(*gap),
                }
            }
            let mut pieces = Vec::new();
            for _ in 0..*[0, 1, 1, 1, 2].choose(&mut self.rng).unwrap() {
                let copy = lines.choose(&mut self.rng).filter(|_| self.trouble(0.2));
                pieces.push(copy.map_or_else(|| self.text(2), |&line| Piece::Copy(line)));
            }
            if from == gaps.len() && self.rng.gen_bool(if whole { 0.5 } else { 0.05 }) {
                pieces = vec![self.ending()];
            }
            hunks.push(Hunk { spends, lines: pieces });
        }
        if self.rng.gen_bool(0.1) {
            hunks.reverse();
        }
        Edit::Content { file: view.file.0, hunks, settles, keeps: Vec::new(), terms: Default::default() }
    }

    /// Mostly at the top or at the end, where others add too.
    fn add_to_list(&mut self, view: &FileView) -> Edit {
        let (gaps, mut edit) = (singly(view, &view.gaps), self.write(view, Vec::new()));
        let Edit::Content { hunks, terms, .. } = &mut edit else { unreachable!() };
        for hunk in hunks {
            let places = [gaps[0], gaps[gaps.len() - 1], Span { count: 1, ..hunk.spends[0] }];
            hunk.spends = vec![*places.choose(&mut self.rng).unwrap()];
            hunk.lines.extend(hunk.lines.is_empty().then(|| self.text(3)));
        }
        terms.manner = Manner::Entry;
        edit
    }

    fn rename(&mut self, view: &FileView, settles: Vec<EditId>) -> Edit {
        let entry = self.rng.gen_bool(0.7).then(|| self.entry());
        let seen =
            view.gaps.iter().filter(|_| entry.is_none()).map(|run| view.source(run.edit).edit).collect();
        let change =
            Some(Rename { spends: view.source(view.named_by).edit, entry, seen, seen_short: Vec::new() });
        Edit::Name { file: view.file.0, change, settles, keeps: Vec::new(), terms: Default::default() }
    }

    fn decide(&mut self, view: &FileView, conflict: &Conflict) -> Edit {
        if matches!(conflict.kind, ConflictKind::DeletedAndEdited | ConflictKind::PathTaken) {
            return self.rename(view, Vec::new());
        }
        let track = conflict.contenders.choose(&mut self.rng).unwrap().track;
        let side =
            |in_tree| conflict.contenders.iter().filter(move |it| (it.in_tree, it.track) == (in_tree, track));
        let [mut keeps, mut settles] =
            [true, false].map(|it| side(it).map(|it| view.source(it.source).edit).collect::<Vec<_>>());
        if self.rng.gen_bool(0.2) {
            std::mem::swap(&mut keeps, &mut settles);
        }
        for list in [&mut keeps, &mut settles] {
            list.shuffle(&mut self.rng);
            list.truncate(self.rng.gen_range(1..3));
        }
        let file = view.file.0;
        match (track, self.rng.gen_bool(0.5)) {
            (TrackKind::Name, true) => {
                Edit::Name { file, change: None, settles, keeps, terms: Default::default() }
            }
            (TrackKind::Name, false) => self.rename(view, settles),
            (TrackKind::Content, true) => {
                Edit::Content { file, hunks: Vec::new(), settles, keeps, terms: Default::default() }
            }
            (TrackKind::Content, false) => {
                let taken = side(false).choose(&mut self.rng).map(|it| &it.proposal);
                let Some(Proposal::Hunks(sides)) = taken.filter(|_| !view.gaps.is_empty()) else {
                    return self.write(view, settles);
                };
                let gaps = singly(view, &view.gaps);
                let hunks = sides.iter().map(|side| Hunk {
                    spends: gaps[side.at.start as usize..=side.at.end as usize].to_vec(),
                    lines: singly(view, &side.lines.origins).into_iter().map(Piece::Copy).collect(),
                });
                Edit::Content {
                    file,
                    hunks: hunks.collect(),
                    settles,
                    keeps: Vec::new(),
                    terms: Default::default(),
                }
            }
        }
    }

    /// Points some part of an edit at anything at all that its author knows.
    fn spoil(&mut self, edit: &mut Edit, known: &[EditId]) {
        let mut any = *known.choose(&mut self.rng).unwrap();
        any.index += u32::from(self.rng.gen_bool(0.05));
        let start = if self.rng.gen_bool(0.02) { u32::MAX - 4 } else { self.rng.gen_range(0..3) };
        let span = Span { edit: any, start, count: self.rng.gen_range(1..4) };
        let (pieces, choice) = (vec![self.text(2)], self.rng.gen_range(0..12));
        match (edit, choice) {
            (Edit::Content { file, .. } | Edit::Name { file, .. }, 0) => *file = any,
            (Edit::Content { settles, .. } | Edit::Name { settles, .. }, 1 | 2) => settles.push(any),
            (Edit::Content { keeps, .. } | Edit::Name { keeps, .. }, 3 | 4) => keeps.push(any),
            (Edit::Name { change: Some(change), .. }, _) => change.spends = any,
            (Edit::Content { hunks, .. }, 5) => hunks.push(Hunk { spends: vec![span], lines: pieces }),
            (Edit::Content { hunks, .. }, 6 | 7) => *hunks = vec![Hunk { spends: vec![span], lines: pieces }],
            (Edit::Content { hunks, .. }, _) if !hunks.is_empty() => match choice {
                8 => hunks[0].spends.push(span),
                9 => hunks[0].lines.insert(0, Piece::Copy(span)),
                10 => hunks[0].lines.insert(0, self.ending()),
                _ => hunks[0].spends.clear(),
            },
            _ => {}
        }
    }
}

/// The operations in a random order in which parents come first, and parts just before what publishes them.
pub fn shuffled<'a>(log: &'a [Signed], rng: &mut StdRng) -> Vec<&'a Signed> {
    let (mut rest, mut order) = (Vec::from_iter(log), Vec::<&Signed>::new());
    while !rest.is_empty() {
        let ready =
            |at: &usize| rest[*at].op.parents.iter().all(|parent| rest.iter().all(|it| it.id != *parent));
        let mut ready = (0..rest.len()).filter(ready);
        let at = if rng.gen_bool(0.5) { ready.choose(rng) } else { ready.next_back() }.unwrap();
        let next = rest.remove(at);
        order.push(next);
        if let Body::Staged(_) = next.op.body {
            order.push(
                rest.remove(rest.iter().position(|it| it.op.body == Body::Publish(vec![next.id])).unwrap()),
            );
        }
    }
    order
}
