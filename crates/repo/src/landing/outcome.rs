//! Reads what became of a change.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::TryStreamExt;
use ogv_core::api::{ConflictFilter, Hindrance, Notice, Response, Subject, Target};
use ogv_core::{
    ConflictId, ConflictKind, Edit, EditId, Fate, FileId, FileView, Level, Manner, OpId, Result, Shard,
    Signed, Token, Wanted,
};
use ogv_core::{WantedConflicts, split_lines};
use ogv_edit::{Account, Left, Loss, Sealed};
use ogv_transport::FileReads;
use tokio::time::timeout;

use crate::deciding::conflicts::Purpose;
use crate::deciding::settled_how::deleted_by;
use crate::files::files_of;
use crate::landing::attempt::Attempts;
use crate::landing::landed::lacks_its_path;
use crate::landing::plan::Notes;
use crate::report::Credit;
use crate::{Landed, Lost, Outcome, Snapshot, Standing};

/// The files of a change that are each read back. Of a larger one, only those that have or had a conflict are.
const READ_BACK_FILES: usize = 64;
const SECOND_LOOK: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(120);

/// What to read, to learn what became of a change.
#[derive(Clone)]
pub(crate) struct ReadBack<'a> {
    op: OpId,
    author: OpId,
    /// The operations that edit each of its files.
    files: BTreeMap<FileId, BTreeSet<OpId>>,
    /// The edits that an undo means to wait.
    reopened: BTreeSet<EditId>,
    /// Also the conflicts that it has won, which costs as much as all their contenders.
    has_won: bool,
    /// It was signed by the call that sends it.
    pub is_new: bool,
    /// The call that has signed it has also seen it published, so none of it has waited for a decision.
    pub has_landed_whole: bool,
    /// No edit of it can be decided before this operation is saved.
    first_to_count: OpId,
    pub notes: &'a Notes,
    pub obstacles: BTreeMap<FileId, Hindrance>,
    /// The files that wait for their paths.
    pathless: BTreeSet<FileId>,
    left: Vec<Left>,
}

impl<'a> ReadBack<'a> {
    fn new<'s>(op: OpId, operations: impl IntoIterator<Item = &'s Signed>, notes: &'a Notes) -> Self {
        let (files, reopened, obstacles, pathless, left) = Default::default();
        let mut read_back = Self {
            op,
            author: OpId::default(),
            files,
            reopened,
            has_won: false,
            is_new: false,
            has_landed_whole: false,
            first_to_count: op,
            notes,
            obstacles,
            pathless,
            left,
        };
        let (mut claim, mut is_staged) = (None, false);
        for signed in operations {
            claim = claim.or(signed.op.claim().map(|_| signed.id));
            is_staged |= signed.id == op && matches!(signed.op.body, ogv_core::Body::Publish(_));
            let files = files_of(signed).zip(signed.op.edits()).filter(|(_, edit)| edit.leads_to().is_none());
            files.for_each(|(file, _)| _ = read_back.files.entry(file).or_default().insert(signed.id));
            // Without holds, a stale edit may well displace another.
            read_back.has_won |= signed.op.level() == Level::FORMAT_1;
            read_back.author = if signed.id == op { signed.op.author } else { read_back.author };
        }
        read_back.first_to_count = claim.filter(|_| is_staged).unwrap_or(op);
        for part in &notes.staged {
            part.files.iter().for_each(|&file| _ = read_back.files.entry(file).or_default().insert(part.op));
        }
        read_back
    }

    pub fn of(sealed: &Sealed, notes: &'a Notes) -> Self {
        let mut read_back = Self::new(sealed.op, sealed.operations(), notes);
        if notes.is_undo {
            let listed =
                sealed.claim().and_then(|it| it.op.claim()).into_iter().flat_map(|claim| &claim.lists);
            let own = BTreeSet::from_iter(listed.map(|it| it.op).chain(sealed.claim().map(|it| it.id)));
            let claimed =
                BTreeSet::from_iter(sealed.operations().filter(|it| it.op.is_claimed()).map(|it| it.id));
            let waits = |(id, edit): &(EditId, &Edit)| {
                let changes = !edit.hunks().is_empty() || matches!(edit, Edit::Name { change: Some(_), .. });
                matches!(edit, Edit::Create { .. })
                    || edit.terms().manner == Manner::Waits
                    || changes && !edit.keeps().is_empty()
                    || claimed.contains(&id.op) && !own.contains(&id.op)
            };
            read_back.reopened = sealed.edits().filter(waits).map(|(id, _)| id).collect();
        }
        read_back
    }

    pub fn add(&mut self, attempts: &Attempts) {
        attempts.added.iter().for_each(|&(op, file)| _ = self.files.entry(file).or_default().insert(op));
        self.left.clone_from(&attempts.left);
    }

    fn is_wide(&self) -> bool {
        self.files.len() > READ_BACK_FILES && !self.notes.reads_lines
    }

    fn reads(&self) -> Vec<(Target, Wanted)> {
        let swept = BTreeSet::from_iter(self.notes.sweeps.iter().map(|(file, _)| file));
        let read = |(file, ops): (&FileId, &BTreeSet<OpId>)| {
            let fates = Vec::from_iter(ops.iter().copied());
            let conflicts = match self.has_won {
                _ if self.pathless.contains(file) => WantedConflicts::Outline,
                true => WantedConflicts::Naming(fates.clone()),
                false => WantedConflicts::Own(fates.clone()),
            };
            let has_lines = self.notes.reads_lines || swept.contains(file);
            let lines = if has_lines { self.notes.windows.get(file).cloned() } else { Some(0..0) };
            (Target::File(*file), Wanted { lines, conflicts, fates })
        };
        self.files.iter().map(read).collect()
    }

    /// The read to send along with the write, unless the change has no files or too many.
    pub fn prepare(&self, client: &Snapshot) -> Option<FileReads> {
        (!self.files.is_empty() && !self.is_wide()).then(|| client.prepare_reads(self.reads()))
    }
}

impl Snapshot {
    /// What has become of a saved change by now.
    #[ogv_core::boxed]
    pub async fn outcome(&self, op: OpId) -> Result<Landed> {
        self.live().outcome_then(op).await
    }

    /// The same at this client's cut, if it reads exactly at one.
    #[ogv_core::boxed]
    pub async fn outcome_then(&self, op: OpId) -> Result<Landed> {
        let (change, notes) = (self.change_of(op).await?, Notes::default());
        if let Some((name, work)) = change.work() {
            return Box::pin(self.outcome_of_work(name, work)).await;
        }
        let main = self.on_main();
        let mut read_back = ReadBack::new(change.id, &change.operations, &notes);
        read_back.obstacles = Box::pin(main.missed_moves(&change.operations)).await?;
        let mut landed = main.outcome_now(read_back).await?;
        if landed.met.iter().any(|it| it.kind == ConflictKind::HeldChange) && !self.is_exact() {
            landed.left.extend(Box::pin(main.left_behind(&change.operations)).await?);
        }
        Ok(landed)
    }

    /// Waits until no open conflict names a saved change, and gives its outcome then.
    #[ogv_core::boxed]
    pub async fn wait_for(&self, op: OpId) -> Result<Landed> {
        let (client, notes) = (self.live().on_main(), &Notes::default());
        let change = client.change_of(op).await?;
        if let Some((name, work)) = change.work() {
            return Box::pin(client.wait_for_work(name, work)).await;
        }
        let read_back = ReadBack::new(change.id, &change.operations, notes);
        let (mut news, mut pause) = (None, SECOND_LOOK);
        loop {
            let since = client.token();
            let landed = client.outcome_now(read_back.clone()).await?;
            if landed.conflicts.is_empty() {
                return Ok(landed);
            }
            // One that is in the tree, or still landing, may be done with no word to its author.
            let waits = landed.held
                && landed
                    .met
                    .iter()
                    .all(|it| !matches!(it.kind, ConflictKind::PendingChange | ConflictKind::PathTaken));
            let stream = news.get_or_insert_with(|| client.notices(Subject::Author(read_back.author), since));
            let hear = async {
                while let Some(heard) = stream.try_next().await? {
                    if !heard.is_complete
                        || heard.notices.iter().any(|it| read_back.files.contains_key(&it.file))
                    {
                        break;
                    }
                }
                Result::<_>::Ok(())
            };
            // So may one that was displaced and came back at once, which is rare.
            pause = if waits { LONGEST_PAUSE.min(4 * pause) } else { SECOND_LOOK };
            timeout(pause, hear).await.unwrap_or(Ok(()))?;
        }
    }

    /// As [`Snapshot::wait_for`].
    #[ogv_core::boxed]
    pub async fn decided(&self, sealed: &Sealed) -> Result<Landed> {
        self.wait_for(sealed.op).await
    }

    /// As [`Snapshot::outcome`], for a caller that has the change's last operation in hand.
    #[ogv_core::boxed]
    pub async fn outcome_of(&self, last: &Signed) -> Result<Landed> {
        match last.op.body {
            ogv_core::Body::Edits(_) => {
                self.live().outcome_now(ReadBack::new(last.id, [last], &Notes::default())).await
            }
            _ => Box::pin(self.outcome(last.id)).await,
        }
    }

    async fn outcome_now(&self, read_back: ReadBack<'_>) -> Result<Landed> {
        let landed = self.outcome_in(ReadBack { has_won: false, ..read_back.clone() }, None).await?;
        if landed.held {
            Ok(landed)
        } else {
            self.outcome_in(ReadBack { has_won: true, ..read_back }, None).await
        }
    }

    /// The change is saved whatever happens here, so this cannot fail. `sent` is from [`ReadBack::prepare`], with its reply.
    pub(crate) async fn read_back(
        &self,
        read_back: ReadBack<'_>,
        sent: Option<(FileReads, Result<Response>)>,
    ) -> Landed {
        self.known.met.note_landing();
        let (op, held) = (read_back.op, !read_back.files.is_empty());
        let unread = |_| Landed { op, saved: true, held, token: self.token(), ..Landed::default() };
        self.outcome_in(read_back, sent).await.unwrap_or_else(unread)
    }

    async fn outcome_in(
        &self,
        mut read_back: ReadBack<'_>,
        sent: Option<(FileReads, Result<Response>)>,
    ) -> Result<Landed> {
        let own = BTreeSet::from_iter(read_back.files.values().flatten().copied());
        let is_all = !read_back.is_wide();
        if !is_all {
            let filter = ConflictFilter {
                author: Some(read_back.author),
                pending_before: u64::MAX,
                ..Default::default()
            };
            let mine: Vec<_> = self.open_conflicts(filter).try_collect().await?;
            let mut kept =
                BTreeSet::from_iter(mine.iter().flat_map(|open| &open.files).map(|view| view.file));
            kept.extend(
                read_back.notes.sweeps.iter().map(|(file, _)| file).chain(read_back.obstacles.keys()),
            );
            if !read_back.has_landed_whole {
                kept.extend(Box::pin(self.settled_files(&read_back, &own)).await?);
            }
            read_back.files.retain(|file, _| kept.contains(file));
        }
        let (mut views, mut cut) = match sent {
            None => Box::pin(self.read_at_one_cut(read_back.reads())).await?,
            Some((reads, response)) => self.finish_at_one_cut(reads, Some(response?)).await?,
        };
        // The conflict over a file's path does not name those who have only edited it.
        read_back.pathless = views.iter().filter(|view| lacks_its_path(view)).map(|view| view.file).collect();
        if !read_back.pathless.is_empty() {
            (views, cut) = Box::pin(self.read_at_one_cut(read_back.reads())).await?;
        }
        let mut landed = match &read_back.notes.account {
            none if *none == Account::default() => self.unaccounted(),
            account => Box::pin(self.accounted(account)).await?,
        };
        landed.files.reserve_exact(views.len());
        (landed.op, landed.saved) = (read_back.op, true);
        landed.left.append(&mut read_back.left);
        let mut met: BTreeMap<ConflictId, Vec<&FileView>> = BTreeMap::new();
        for view in &views {
            let names_it = |conflict: &&ogv_core::Conflict| {
                conflict.kind == ConflictKind::PathTaken && view.fates.iter().any(|it| it.1 == Fate::Applied)
                    || conflict.contenders.iter().any(|each| own.contains(&view.source(each.source).edit.op))
            };
            view.conflicts.iter().filter(names_it).for_each(|it| met.entry(it.id).or_default().push(view));
        }
        for (id, mut files) in met {
            files.sort_by_key(|view| !read_back.obstacles.contains_key(&view.file));
            landed.conflicts.push(id);
            let count = read_back.files.len().max(files.len());
            let outline = Box::pin(self.outline_for(Purpose::Deciding, id, &files, count, &cut)).await?;
            if is_all {
                self.known.met.note_held(&outline, &files, self.cluster().now());
            }
            landed.met.push(outline);
        }
        for view in views.into_iter().filter(|view| !view.last_entry.is_note()) {
            let is_counted = |edit: EditId, fate: Fate| {
                !read_back.reopened.contains(&edit)
                    && !matches!(fate, Fate::Settled(by) if own.contains(&by.op))
            };
            let outcome = Outcome::of(read_back.obstacles.get(&view.file), view, is_counted);
            let sweeps = read_back
                .notes
                .sweeps
                .iter()
                .filter(|(file, _)| *file == outcome.view.file && !outcome.is_held());
            sweeps.for_each(|(_, old)| landed.left.extend(missed(&outcome.view, old, &own)));
            landed.held |= outcome.is_held();
            landed.files.push(outcome);
        }
        if landed.files.iter().any(|file| file.fate == Standing::Settled) {
            Box::pin(self.note_settled(&mut landed, &own)).await?;
        }
        if landed.files.iter().any(|file| deleted_by(file, &own).is_some()) {
            Box::pin(self.note_ousted(&mut landed.files, &own)).await?;
        }
        landed.held |= landed.files.iter().any(|file| file.why.is_some());
        if read_back.notes.is_decision {
            let waits =
                |file: &&Outcome| file.is_held() && file.view.fates.iter().all(|it| it.1 != Fate::Applied);
            let unchanged = BTreeSet::from_iter(landed.files.iter().filter(waits).map(|file| &file.path));
            landed.removed.retain(|lost| !unchanged.contains(&lost.path));
        }
        self.check_rules(&mut landed).await;
        Ok(landed)
    }

    /// The files in which a decision has settled edits of a change since it was saved.
    async fn settled_files(&self, read_back: &ReadBack<'_>, own: &BTreeSet<OpId>) -> Result<Vec<FileId>> {
        let saved = self.positions(&[read_back.first_to_count]).await?[0];
        let since = Token { cluster: self.token().cluster, packs: [saved].into_iter().collect() };
        let notices = self
            .happened(Subject::Author(read_back.author), since, Shard::all().collect())
            .await?
            .into_iter();
        let is_settled = |it: &Notice| {
            own.contains(&it.edit.edit.op) && matches!(it.fate, Fate::Settled(by) if !own.contains(&by.op))
        };
        Ok(notices.filter(is_settled).map(|notice| notice.file).collect())
    }

    fn unaccounted(&self) -> Landed {
        Landed { token: self.token(), read_back: true, ..Landed::default() }
    }

    /// A result that has only what a draft does to others' work.
    pub(crate) async fn accounted(&self, account: &Account) -> Result<Landed> {
        let mut landed = self.unaccounted();
        if *account == Account::default() {
            return Ok(landed);
        }
        let losses = account.removed.iter().chain(&account.dropped).map(|loss| &loss.source);
        let sources = losses.chain(account.left.iter().flat_map(|(_, by)| by));
        let authors = self.authors(Vec::from_iter(sources.map(|source| source.author))).await?;
        let lost = |loss: &Loss| Lost {
            path: loss.path.clone(),
            credit: Credit::of(&loss.source, &authors),
            lines: loss.lines,
        };
        landed.removed = account.removed.iter().map(lost).collect();
        landed.dropped = account.dropped.iter().map(lost).collect();
        // A held `Create` is dropped on each of its two tracks.
        landed.dropped.dedup_by(|one, other| one.lines == 0 && one == other);
        for (left, by) in &account.left {
            let by = by.as_ref().map(|by| format!(" by {}, in {}", authors.name(by), by.edit.op.short()));
            landed.left.push(Left { reason: left.reason.clone() + &by.unwrap_or_default(), ..left.clone() });
        }
        Ok(landed)
    }
}

/// The places where others have written `old`, which was to be replaced everywhere.
pub(crate) fn missed(view: &FileView, old: &[u8], own: &BTreeSet<OpId>) -> Vec<Left> {
    let writers = Vec::from_iter(view.authors(&view.lines));
    let (mut lines, mut end, mut number) = (split_lines(&view.lines.text), 0, 0);
    let mut line_of = |at: usize| {
        while end <= at {
            (end, number) = (end + lines.next().map_or(usize::MAX / 2, <[u8]>::len), number + 1);
        }
        number - 1
    };
    let found =
        memchr::memmem::find_iter(&view.lines.text, old).map(|at| line_of(at)..=line_of(at + old.len() - 1));
    // Where the new text keeps the old lines, the change shows only in the gaps around them.
    let makers =
        view.gaps.iter().flat_map(|run| std::iter::repeat_n(view.source(run.edit), run.count as usize));
    let makers = Vec::from_iter(makers);
    let theirs = found.filter(|lines| {
        let around = &makers[*lines.start()..=lines.end() + 1];
        writers[lines.clone()].iter().chain(around).all(|by| !own.contains(&by.edit.op))
    });
    let left = theirs.map(|lines| Left {
        path: view.last_entry.path.clone(),
        line: Some(view.first_line + *lines.start() as u32),
        reason: format!(
            "line {} has the text too, and landed after the file was read",
            view.first_line as usize + lines.start() + 1
        ),
    });
    left.collect()
}
