//! What a fleet's agents do between landings: look at authors, history and directories, and take changes back.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use ogv_client::{Landed, Undo};
use ogv_core::api::{Filter, Listed, Summary, Target};
use ogv_core::{Code, OpId, RepoPath, Result};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::load::Shape;
use crate::record::Timing;
use crate::run::Run;
use crate::{check, held, tree};

/// The shares of landings that are followed by a look, and by an undo.
const LOOKS: f64 = 1.0 / 50.0;
const UNDOES: f64 = 1.0 / 5000.0;
/// The operations asked for in a file's log. The hot file has millions.
const LOGGED: usize = 100;

pub fn sometimes(run: &Arc<Run>, who: usize, landed: &Landed, rng: &mut SmallRng) {
    if run.load.shape != Shape::Fleet {
        return;
    }
    if let Some(file) = landed.files.iter().find(|file| file.view.in_tree).filter(|_| rng.gen_bool(LOOKS)) {
        let (path, kind) = (file.path.clone(), rng.gen_range(0..3));
        run.spawn(|run| async move {
            match look(&run, who, path, kind).await {
                // It has been moved or deleted since.
                Err(error) if error.code == Code::NotFound => {}
                outcome => _ = run.note("looking around", outcome),
            }
        });
    }
    if rng.gen_bool(UNDOES) {
        let op = landed.op;
        run.spawn(|run| async move { _ = run.note("an undo", undo(&run, who, op).await) });
    }
}

async fn look(run: &Run, who: usize, path: RepoPath, kind: u8) -> Result<()> {
    let client = &run.agents[who].client;
    match kind {
        0 => {
            let blame = run.timed(Timing::Blame, client.blame(Target::Path(path), None)).await?;
            run.check(check::well_formed(&blame.view, blame.view.file));
        }
        1 => {
            let log = client.log(Filter { scope: Some(path.clone()), ..Filter::default() });
            let logged: Vec<Summary> = run.timed(Timing::FileLog, log.take(LOGGED).try_collect()).await?;
            client.authors(Vec::from_iter(logged.iter().map(|op| op.author))).await?;
        }
        _ => {
            let project = tree::number(&path).map(|file| file / tree::PROJECT_FILES);
            let scope =
                project.map_or_else(|| path.directories().last().unwrap_or_default(), tree::project_path);
            let listed: Vec<Listed> =
                run.timed(Timing::Listing, client.list(scope, true).try_collect()).await?;
            if project.is_some_and(|project| listed.len() < tree::files_of(project, run.load.files).len()) {
                run.slice().note_wrong(format!("a listing of the project of {path} lacks files"));
            }
        }
    }
    Ok(())
}

async fn undo(run: &Arc<Run>, who: usize, op: OpId) -> Result<()> {
    let (agent, undo) = (&run.agents[who], Undo { op: Some(op.to_string()), ..Undo::default() });
    let undoing = async { agent.client.land(agent.client.plan_undo(&undo).await?, "").await };
    match run.timed(Timing::Undo, undoing).await {
        // Others have replaced all of it.
        Err(error) if error.code == Code::Invalid => {}
        landed => {
            let landed = landed?;
            agent.note(run, &landed);
            held::after_landing(run, who, &landed);
        }
    }
    Ok(())
}
