//! One operation from start to finish: read, edit, sign, submit, read back.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use ogv_core::api::Ack;
use ogv_core::{
    Edit, EditId, Entry, Fate, FileId, FileView, Mode, RepoPath, Result, Wanted, WantedConflicts,
};
use ogv_edit::{Draft, Outgoing, Sealed};
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::time::{Instant, sleep};

use crate::agent::Agent;
use crate::load::Shape;
use crate::record::{Count, Timing};
use crate::run::Run;
use crate::schedule::{RETRY_SHARE, Wish, replaced};
use crate::text::Writer;
use crate::{check, decide, probe, tree};

/// How long before its parent an early operation is sent.
const HEAD_START: Duration = Duration::from_millis(5);

/// A draft, with the views that it was made from.
pub struct Change {
    pub draft: Draft,
    pub views: Vec<FileView>,
    /// What to read back.
    pub window: Option<Range<u32>>,
}

/// Reads the files of a wish, each with one other of its project as context, and changes them.
pub async fn prepare(run: &Run, agent: &Agent, wish: &Wish, rng: &mut SmallRng) -> Result<Change> {
    let mut draft = Draft::new();
    let deleted = if wish.delete { run.created.lock().pop_front() } else { None };
    let deleted = deleted.map(|(file, token)| agent.client.observe(&token).map(|()| file)).transpose()?;
    let numbers = wish.edits.iter().map(|(file, _)| *file).chain(wish.rename);
    let files: Vec<FileId> = numbers.map(|file| run.files.numbered[file as usize]).chain(deleted).collect();
    let others = if run.load.shape == Shape::Simple { 0 } else { files.len() };
    let others =
        Vec::from_iter((0..others).map(|_| run.files.numbered[run.skew.file(wish.project, rng) as usize]));
    let reads = files.iter().chain(&others).map(|&file| agent.read(run, file, Wanted::default()));
    let mut views = Vec::from_iter(try_join_all(reads).await?.into_iter().map(|(view, _)| view));
    views.truncate(files.len());

    let mut writer = Writer::new(rng.r#gen());
    for (view, &(file, added)) in views.iter().zip(&wish.edits) {
        draft.splice(view, replaced(view.total_lines, added, tree::lines(file), rng), writer.lines(added))?;
    }
    if let Some(file) = wish.rename {
        draft.rename(
            &views[wish.edits.len()],
            tree::path_in(&format!("r{:02}", rng.gen_range(0..50)), file),
        )?;
    }
    if deleted.is_some() {
        draft.delete(&views[files.len() - 1])?;
    }
    if let Some(lines) = wish.create {
        // Beside the project, so that a checkout of it stays at 500 files however long the run.
        let name = run.nonce ^ rng.r#gen::<u64>();
        let path = RepoPath::new(format!("{}-new/n{name:016x}.rs", tree::project_path(wish.project)));
        draft.create(Entry { path, mode: Mode::File }, writer.lines(lines))?;
    }
    Ok(Change { draft, views, window: None })
}

/// Lands a change that was prepared after `previous` was acknowledged. Returns when it was submitted.
pub async fn land(
    run: &Arc<Run>,
    who: usize,
    change: Change,
    previous: Option<Ack>,
    twice: bool,
) -> Result<Instant> {
    let Change { draft, views, window } = change;
    let sealed = run.agents[who].seal(draft, previous)?;
    deliver(run, who, &sealed, &views, window, twice).await
}

pub fn is_sent_twice(run: &Run, rng: &mut SmallRng) -> bool {
    run.load.shape != Shape::Simple && rng.gen_bool(RETRY_SHARE)
}

pub async fn ordinary(run: &Arc<Run>, who: usize, rng: &mut SmallRng) -> Result<Instant> {
    let agent = &run.agents[who];
    let draw = if run.load.shape == Shape::Simple { Wish::single } else { Wish::draw };
    let (wish, previous) = (draw(&run.skew, rng), agent.previous());
    let change = prepare(run, agent, &wish, rng).await?;
    land(run, who, change, previous, is_sent_twice(run, rng)).await
}

/// Two operations, of which the second names the first as its parent, and is sent before it.
pub async fn pair(run: &Arc<Run>, who: usize, rng: &mut SmallRng) -> Result<Instant> {
    let (agent, first) = (&run.agents[who], Wish::single(&run.skew, rng));
    let mut others = std::iter::repeat_with(|| Wish::single(&run.skew, rng));
    let second = others.find(|wish| wish.edits[0].0 != first.edits[0].0).expect("the draws never end");
    let (previous, mut other_rng) = (agent.previous(), rand::SeedableRng::seed_from_u64(rng.r#gen()));
    let (first, second) =
        try_join(prepare(run, agent, &first, rng), prepare(run, agent, &second, &mut other_rng)).await?;
    let parent = agent.seal(first.draft, previous)?;
    let child = agent.seal(second.draft, Some(Ack { op: parent.op, receipt: Default::default() }))?;
    run.count(Count::SentEarly);
    let late = async {
        sleep(HEAD_START).await;
        deliver(run, who, &parent, &first.views, None, false).await
    };
    Ok(try_join(deliver(run, who, &child, &second.views, None, false), late).await?.0)
}

/// Submits, reads every changed file back and checks it. Held edits go to their author's desk.
async fn deliver(
    run: &Arc<Run>,
    who: usize,
    sealed: &Sealed,
    before: &[FileView],
    window: Option<Range<u32>>,
    twice: bool,
) -> Result<Instant> {
    let (agent, submitted) = (&run.agents[who], Instant::now());
    agent.submit(run, sealed, twice).await?;
    let acknowledged = Instant::now();
    let mut edits: Vec<(FileId, EditId, &Edit)> =
        sealed.edits().map(|(id, edit)| (edit.file(id), id, edit)).collect();
    edits.sort_by_key(|(file, ..)| *file);
    probe::sample(run, who, edits[0].0, edits[0].1.op);

    let by_file = edits.chunk_by(|a, b| a.0 == b.0);
    let reads = Vec::from_iter(by_file.map(|edits| read_back(run, who, edits, before, window.clone())));
    let files = try_join_all(reads).await?.len();

    let texts = edits.iter().flat_map(|(.., edit)| edit.pieces()).filter_map(|piece| match piece {
        ogv_core::Piece::Text(text) => Some((u64::from(ogv_core::count_lines(text)), text.len() as u64)),
        _ => None,
    });
    let (lines, bytes) = texts.fold((0, 0), |sum, text| (sum.0 + text.0, sum.1 + text.1));
    let size = |outgoing: &Outgoing| outgoing.signed.bytes.len() as u64;
    let mut slice = run.slice();
    slice.time(Timing::Acknowledge).record(acknowledged - submitted);
    slice.time(Timing::ReadBack).record(acknowledged.elapsed());
    slice.add(Count::FilesChanged, files as u64);
    slice.add(Count::NewLines, lines);
    slice.add(Count::NewBytes, bytes);
    slice.add(Count::OperationBytes, sealed.stages.iter().flatten().map(size).sum());
    Ok(submitted)
}

/// Reads one file with its authors, and checks the operation's edits to it.
async fn read_back(
    run: &Arc<Run>,
    who: usize,
    edits: &[(FileId, EditId, &Edit)],
    before: &[FileView],
    lines: Option<Range<u32>>,
) -> Result<()> {
    let (agent, (file, EditId { op, .. }, first)) = (&run.agents[who], edits[0]);
    // A crowded file's conflicts cost more to read than its lines. The id of one is enough until it is decided.
    let appended = file == run.files.log;
    let is_crowded = appended || file == run.files.hot;
    let conflicts = if is_crowded { WantedConflicts::None } else { WantedConflicts::Holding(vec![op]) };
    let (view, token) = agent.read(run, file, Wanted { lines, conflicts, fates: vec![op] }).await?;
    let mut held = false;
    for &(_, id, edit) in edits {
        held |= matches!(
            run.check(check::read_back(&view, id, edit, agent.grant(), !is_crowded)),
            Some(Fate::Open(_))
        );
    }
    if let Some(before) = before.iter().find(|before| before.file == file) {
        run.check(check::same_old_lines(before, &view));
    }
    if matches!(first, Edit::Create { .. }) {
        run.created.lock().push_back((file, token.clone()));
    }
    run.cuts.offer(&view, token);
    if held {
        run.count(Count::Held);
    }
    if appended {
        run.desk.note_appended(who, held.then_some(op), view.total_lines);
    } else if held {
        decide::assign(run, who, file, op, Some(view).filter(|_| !is_crowded));
    }
    Ok(())
}
