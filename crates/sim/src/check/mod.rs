//! Holds what the clients were told against the packs that the healed cluster has, and their replay.

mod kept;
#[cfg(test)]
mod planted;
mod reviewed;
mod unchanged;
mod whole;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use ogv_core::api::{Content, Target};
use ogv_core::{
    Body, Cut, Digests, Edit, EditId, Fate, Features, FileId, FileView, Format, Level, Manner, OpId, Pack,
    Position, Receipt, Rename, RepoPath, Signed, Source, Token, Wanted, split_lines,
};
use ogv_reduce::Repository;
use ogv_reduce::plain::{Replay, comparable};

use crate::history::{Answer, Counts, History, Landing, Read};
use crate::process::Time;
use crate::user::LIST;
use crate::world::World;

struct Truth<'a> {
    genesis: &'a Signed,
    /// Parents first.
    packs: Vec<(Position, Vec<&'a Signed>)>,
    /// Each pack with all that it rests on.
    closures: BTreeMap<Position, Cut>,
    /// Where each operation is stored, perhaps more than once.
    places: BTreeMap<OpId, Vec<Position>>,
    /// When a delete of each file was first sent.
    deleted: BTreeMap<FileId, Time>,
    /// Reduced cuts, which later reads extend.
    reduced: Vec<(Cut, Repository)>,
    digests: Option<(Cut, Digests)>,
}

/// Gives how often each case came up.
pub fn promises(world: &World, packs: &[Pack]) -> Result<Counts> {
    let history = &*world.history.lock();
    let (mut truth, mut counts) = (Truth::new(&world.genesis, packs, history)?, history.counts.clone());
    let level = Features::of(&world.genesis).level();
    let sendings = kept::by_first_sending(&truth, &world.network.from_clients);
    for (&sent, ops) in &sendings {
        for edit in ops.iter().flat_map(|it| it.op.edits()) {
            if let Edit::Name { file, change: Some(Rename { entry: None, .. }), .. } = edit {
                truth.deleted.entry(FileId(*file)).or_insert(sent);
            }
        }
    }
    for (ack, token) in &history.acks {
        let is_stored =
            truth.places.get(&ack.op).is_some_and(|places| places.contains(&ack.receipt.position));
        ensure!(
            is_stored,
            "Saved: {:?} was acknowledged at {:?}, and is not there",
            ack.op,
            ack.receipt.position
        );
        ensure!(
            truth.holds(&truth.cut_of(token)?, ack.op),
            "Causal: {:?} is not in its own client's token",
            ack.op
        );
    }
    for read in &history.reads {
        truth.check(read).with_context(|| format!("a read at {:?}", read.at.packs))?;
    }
    for landing in &history.landings {
        let Landing { op, token, applied, is_whole, .. } = landing;
        ensure!(
            truth.holds(&truth.cut_of(token)?, *op),
            "Saved: {op:?} landed, and is not in its result's token"
        );
        let is_claimed = applied.iter().all(|(_, edit)| history.sent[&edit.op].op.is_claimed());
        // An undo may also open another file's edit again, which waits, or mark its place there. Neither changes that file.
        let edits = history.sent[op].op.edits().iter().zip(0..);
        let is_mark = |edit: &ogv_core::Edit| matches!(edit, ogv_core::Edit::Content { hunks, settles, .. } if hunks.is_empty() && settles.is_empty());
        let edits = edits.filter(|(edit, _)| edit.terms().manner != Manner::Waits && !is_mark(edit));
        let files = BTreeSet::from_iter(edits.map(|(edit, index)| edit.file(EditId { op: *op, index })));
        let is_one_file = matches!(history.sent[op].op.body, Body::Edits(_)) && files.len() <= 1;
        ensure!(
            is_claimed || is_one_file || !is_whole || level < Level::CLAIMS,
            "Whole: several files are changed with no claim, by {:?}",
            history.sent[op].op
        );
    }
    counts.add("landings", history.landings.len());
    whole::check(&mut truth, history, &mut counts)?;
    unchanged::check(&mut truth, &mut counts)?;
    reviewed::check(&mut truth, &mut counts)?;
    if level >= Level::FORMAT_2 {
        kept::check(&truth, sendings, history, world, &mut counts)?;
    }
    Ok(counts)
}

impl<'a> Truth<'a> {
    fn new(genesis: &'a Signed, packs: &[Pack], history: &'a History) -> Result<Self> {
        let sent: BTreeMap<&[u8], &Signed> = history.sent.values().map(|it| (&it.bytes[..], it)).collect();
        let (closures, deleted, reduced, digests) = Default::default();
        let places = [(genesis.id, vec![Position::default()])].into();
        let mut truth = Self { genesis, packs: Vec::new(), closures, places, deleted, reduced, digests };
        for Pack { position, rests_on, ops, .. } in packs {
            let before = Position { number: position.number - 1, ..*position };
            let mut stated = truth.closures.get(&before).cloned().unwrap_or_default();
            stated.extend(rests_on.iter().chain([*position]));
            truth.closures.insert(*position, stated.clone());
            ensure!(truth.close(&stated)? == stated, "Causal: what {position:?} rests on is not closed");
            let mut held = Vec::new();
            for op in ops {
                let signed =
                    *sent.get(&op[..]).context("Same: a pack holds an operation that nobody sent")?;
                for parent in signed.op.parents.iter().chain([&signed.op.author]) {
                    ensure!(
                        truth.holds(&stated, *parent),
                        "Causal: {position:?} does not rest on the parent {parent:?}"
                    );
                }
                truth.places.entry(signed.id).or_default().push(*position);
                held.push(signed);
            }
            truth.packs.push((*position, held));
        }
        Ok(truth)
    }

    fn close(&self, packs: &Cut) -> Result<Cut> {
        let mut cut = Cut::default();
        for last in packs.iter() {
            cut.join(
                self.closures
                    .get(&last)
                    .with_context(|| format!("Saved: {last:?} was named, and is lost"))?,
            );
        }
        Ok(cut)
    }

    fn cut_of(&self, token: &Token) -> Result<Cut> {
        self.close(&token.packs)
    }

    fn holds(&self, cut: &Cut, op: OpId) -> bool {
        self.places.get(&op).is_some_and(|places| places.iter().any(|place| cut.contains(*place)))
    }

    /// Reduced with no checkpoints, and in another order than the nodes had.
    fn repository(&mut self, cut: &Cut) -> Result<&Repository> {
        let extendable = self.reduced.iter().position(|(have, _)| cut.covers(have));
        let (have, mut repository) = extendable.map(|at| self.reduced.remove(at)).unwrap_or_default();
        for (_, ops) in self.packs.iter().filter(|(at, _)| cut.contains(*at) && !have.contains(*at)) {
            ops.iter().try_for_each(|signed| repository.add(signed))?;
        }
        self.reduced.insert(0, (cut.clone(), repository));
        Ok(&self.reduced[0].1)
    }

    fn plain_digests(&mut self, cut: &Cut) -> Digests {
        if let Some((_, digests)) = self.digests.as_ref().filter(|(of, _)| of == cut) {
            return *digests;
        }
        let ops =
            self.packs.iter().filter(|(at, _)| cut.contains(*at)).flat_map(|(_, ops)| ops.iter().copied());
        self.digests.insert((cut.clone(), Replay::sums(ops.chain([self.genesis])).finish())).1
    }

    fn tree(&mut self, cut: &Cut) -> Result<Vec<(RepoPath, FileId, ogv_core::Mode, Content)>> {
        let repository = self.repository(cut)?;
        let files = repository.list(&RepoPath::default()).into_iter();
        files
            .map(|(file, entry)| Ok((entry.path, file, entry.mode, repository.content(&Target::File(file))?)))
            .collect()
    }

    fn check(&mut self, read: &Read) -> Result<()> {
        let (asked, cut) = (self.cut_of(&read.asked)?, self.cut_of(&read.at)?);
        ensure!(cut.covers(&asked), "Causal: it is older than its token, {asked:?}");
        ensure!(!read.exact || cut == asked, "Causal: it was to be exactly at {asked:?}");
        match &read.answer {
            Answer::File(target, wanted, view) => {
                for source in view.sources.iter().filter(|source| source.receipt != Receipt::default()) {
                    let is_true = self.is_vouched_for(source.edit.op, source.receipt.position);
                    ensure!(is_true, "Causal: {source:?} has a false receipt");
                }
                same(&comparable(view), &comparable(&self.repository(&cut)?.read(target, wanted)?))?;
                if view.last_entry.is_note() {
                    ensure!(view.open_conflicts == 0, "Same: a conflict names the note {:?}", view.file);
                    return Ok(());
                }
                self.check_nothing_dropped(view, wanted, &cut)
            }
            // Without an exact token the file may have gone from its path since, but an id is for good.
            Answer::NoFile(target) if read.exact || matches!(target, Target::File(_)) => {
                let is_there = self.repository(&cut)?.read(target, &Wanted::default()).is_ok();
                ensure!(!is_there, "Causal: {target:?} was not found");
                Ok(())
            }
            Answer::NoFile(_) => Ok(()),
            Answer::Tree(files) => same(files, &self.tree(&cut)?),
            Answer::Conflicted(files) => {
                same(files, &self.repository(&cut)?.conflicts()?.iter().map(|it| it.view.file).collect())
            }
            Answer::Changed(since, files) => {
                let (then, now) = (self.tree(&self.cut_of(since)?)?, self.tree(&cut)?);
                let mut changed =
                    then.iter().chain(&now).filter(|file| !then.contains(file) || !now.contains(file));
                changed.find(|(_, file, ..)| !files.contains(file)).map_or(Ok(()), |missed| {
                    bail!("Same: {missed:?} changed since {:?}, and is not listed", since.packs)
                })
            }
            Answer::Branches(open) => same(open, &self.branches(&cut)),
            Answer::Digests(digests) => same(digests, &self.plain_digests(&cut)),
        }
    }

    /// A receipt names a pack that holds the operation or, for a staged part, the one that publishes it.
    fn is_vouched_for(&self, op: OpId, position: Position) -> bool {
        let publishes =
            |signed: &Signed| matches!(&signed.op.body, Body::Publish(parts) if parts.contains(&op));
        let ops = self.packs.iter().filter(|(at, _)| *at == position).flat_map(|(_, ops)| ops);
        ops.into_iter().any(|signed| signed.id == op || publishes(signed))
    }

    /// Keeping all of a clash over a path writes one file's lines anew in the other, in format 1. Nothing else that agents
    /// do has both a name and new text.
    fn joins_files(&self, op: OpId) -> bool {
        let is_name = |edit: &Edit| matches!(edit, Edit::Name { .. });
        self.signed(op).is_some_and(|it| it.op.format == Format::One && it.op.edits().iter().any(is_name))
    }

    fn signed(&self, op: OpId) -> Option<&'a Signed> {
        self.packs.iter().flat_map(|(_, ops)| ops).copied().find(|signed| signed.id == op)
    }

    /// Whether the cut has a `Hold` of the edit, whose node may have had a delete of its file by then.
    fn was_held_for_a_delete(&self, edit: EditId, cut: &Cut) -> bool {
        self.within(cut).values().any(|hold| {
            let Body::Hold(held) = &hold.op.body else { return false };
            let files = held.iter().filter(|it| it.edit == edit);
            files.filter_map(|it| self.deleted.get(&it.file)).any(|&sent| sent <= hold.op.stamp)
        })
    }

    /// A line begins with its writer's name. Only format 1 cannot always keep that credit.
    fn check_writer(&self, text: &[u8], writer: &Source) -> Result<()> {
        let name = self.signed(writer.author).unwrap_or(self.genesis).op.grant().map(|grant| &grant.name);
        let is_named =
            name.is_some_and(|name| text.starts_with(name.as_bytes()) || text.starts_with(LIST.as_bytes()));
        let is_excused = self.signed(writer.edit.op).is_some_and(|signed| signed.op.format == Format::One);
        ensure!(
            is_named || is_excused,
            "Authors: {:?} is credited to {name:?}, in {:?}",
            text.escape_ascii().to_string(),
            self.signed(writer.edit.op).map(|signed| &signed.op)
        );
        Ok(())
    }

    /// Every line that agents write is different, so a repeated one was applied twice.
    fn check_nothing_dropped(&self, view: &FileView, wanted: &Wanted, cut: &Cut) -> Result<()> {
        let origins = view.lines.origins.iter();
        let origins = origins.flat_map(|run| {
            (run.start..run.start + run.count).map(|line| (view.source(run.edit).edit, line))
        });
        let (mut written, mut texts) = (BTreeSet::new(), BTreeSet::new());
        for (text, (writer, line)) in view.lines.text.split_inclusive(|byte| *byte == b'\n').zip(origins) {
            ensure!(
                written.insert((writer, line)) && (self.joins_files(writer.op) || texts.insert(text)),
                "Nothing dropped: line {line} of {writer:?} is applied twice"
            );
        }
        for (text, writer) in split_lines(&view.lines.text).zip(view.authors(&view.lines)) {
            self.check_writer(text, writer)?;
        }
        for &op in wanted.fates.iter().filter(|op| self.holds(cut, **op)) {
            ensure!(view.fates.iter().any(|(edit, _)| edit.op == op), "Nothing dropped: {op:?} has no fate");
        }
        for (edit, fate) in &view.fates {
            let is_accounted_for = match fate {
                Fate::Applied => true,
                Fate::Open(id) | Fate::Pending(id) => {
                    view.conflicts.iter().filter(|conflict| conflict.id == *id).any(|conflict| {
                        conflict
                            .contenders
                            .iter()
                            .any(|contender| view.source(contender.source).edit == *edit)
                    })
                }
                Fate::Settled(by) | Fate::Quiet(by) => self.holds(cut, by.op),
                // `whole` checks that its author withdrew it.
                Fate::Withdrawn => self.signed(edit.op).is_some_and(|signed| signed.op.is_claimed()),
            };
            let own = self.signed(edit.op).map(|signed| &signed.op).filter(|op| !op.is_claimed());
            let is_entry = own.is_some_and(|op| op.edits()[edit.index as usize].is_entry());
            // The delete has not seen it, or else a node that had the delete has held it.
            let is_unseen =
                |id| view.conflict(id).is_some_and(|it| it.kind == ogv_core::ConflictKind::DeletedAndEdited);
            let has_met_delete = || {
                view.entry.is_none()
                    && matches!(fate, Fate::Open(id) if is_unseen(*id) || self.was_held_for_a_delete(*edit, cut))
            };
            ensure!(
                !is_entry || *fate == Fate::Applied || has_met_delete(),
                "Lists: the entry {edit:?} is {fate:?}, in {view:?}\n  {own:?}"
            );
            ensure!(is_accounted_for, "Nothing dropped: nothing bears out that {edit:?} is {fate:?}");
        }
        Ok(())
    }
}

/// Users give their own changes no message, and the layer gives one to each decision and undo.
fn is_decision_or_undo(claim: &Signed) -> bool {
    !claim.op.message.is_empty() && claim.op.merging().is_none()
}

fn same<T: PartialEq + std::fmt::Debug>(told: &T, replayed: &T) -> Result<()> {
    ensure!(told == replayed, "Same: a node said\n  {told:?}\nand the replay gives\n  {replayed:?}");
    Ok(())
}
