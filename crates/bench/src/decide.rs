//! One decision, perhaps with a rival.

use std::sync::Arc;

use bytes::Bytes;
use ogv_client::report::Conflict;
use ogv_client::{Choice, Landed, Seen};
use ogv_core::api::Target;
use ogv_core::{Code, EditId, Result, Wanted, split_lines};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::agent::Agent;
use crate::load::Shape;
use crate::record::{Count, Timing};
use crate::run::Run;
use crate::text::Writer;
use crate::tree::Shared;

/// The share of decisions that another agent makes the other way at the same time.
const RIVALLED: f64 = 0.1;

#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    /// Keeps what is in the tree.
    Tree,
    Keep(EditId),
    All,
    /// Writes new lines in place of the contested ones.
    Merge,
}

/// Reads a conflict's sides and decides it. Gives `None` if it had been closed, or has lost the contender to keep.
pub async fn decide(
    run: &Arc<Run>,
    agent: &Agent,
    outline: &Conflict,
    way: Way,
    rng: &mut SmallRng,
) -> Result<Option<Landed>> {
    let conflict = match run.timed(Timing::Sides, agent.client.sides(&outline.seen)).await {
        Err(error) if error.code == Code::NotFound => return Ok(None),
        conflict => conflict?,
    };
    let has_rivals = run.load.shape == Shape::Fleet || conflict.file == run.files.id(Shared::Hot);
    if has_rivals && run.is_loaded() && rng.gen_bool(RIVALLED) {
        rival(run, &conflict, way, rng);
    }
    let choice = match way {
        Way::Tree => keeping_the_tree(&conflict),
        Way::Keep(edit) if conflict.contenders.iter().all(|each| each.edit != edit) => return Ok(None),
        Way::Keep(edit) => Choice::Keep(edit.to_string()),
        Way::All => Choice::All,
        Way::Merge => merged(agent, &conflict, rng).await?,
    };
    let landed = match choose(run, agent, &conflict.seen, choice).await {
        // A conflict over a name cannot be merged, for example, nor a side kept whose lines have been rewritten since.
        Err(error) if matches!(error.code, Code::Invalid | Code::Ambiguous) => {
            run.count(Count::NotTaken);
            choose(run, agent, &conflict.seen, Choice::Drop).await?
        }
        landed => landed?,
    };
    run.count(if landed.saved { Count::Decisions } else { Count::DecidedTooLate });
    Ok(Some(landed))
}

fn keeping_the_tree(conflict: &Conflict) -> Choice {
    let in_tree = conflict.contenders.iter().find(|each| each.in_tree);
    in_tree.map_or(Choice::Drop, |each| Choice::Keep(each.edit.to_string()))
}

async fn choose(run: &Run, agent: &Agent, seen: &Seen, choice: Choice) -> Result<Landed> {
    let landed = run.timed(Timing::Decision, agent.client.choose(seen, choice, "")).await?;
    run.note_if_saved(&landed);
    Ok(landed)
}

/// Has another agent decide the other way, from the same cut. If that loses, its author gives it up.
fn rival(run: &Arc<Run>, conflict: &Conflict, way: Way, rng: &mut SmallRng) {
    let hot_agents = run.agents.partition_point(|agent| agent.number < run.load.hot_agents);
    let among = if run.load.shape == Shape::Fleet || hot_agents == 0 { run.agents.len() } else { hot_agents };
    let (who, seen) = (rng.gen_range(0..among), Seen::at(conflict.id, conflict.seen.token.clone()));
    let choice = match conflict.contenders.last() {
        Some(held) if way == Way::Tree => Choice::Keep(held.edit.to_string()),
        _ => keeping_the_tree(conflict),
    };
    run.spawn(|run| async move {
        match choose(&run, &run.agents[who], &seen, choice).await {
            Err(error) if matches!(error.code, Code::Invalid | Code::Ambiguous) => run.count(Count::NotTaken),
            outcome => {
                if let Some(landed) = run.note("a rival decision", outcome).filter(|landed| landed.saved) {
                    run.count(Count::RivalDecisions);
                    crate::held::after_landing(&run, who, &landed);
                }
            }
        }
    });
}

/// Each contested file, with new lines in place of as many in the first stretch that is contested there.
async fn merged(agent: &Agent, conflict: &Conflict, rng: &mut SmallRng) -> Result<Choice> {
    let (then, mut files) = (agent.client.at(conflict.seen.token.clone()), std::collections::BTreeMap::new());
    let sides = conflict.contenders.iter().filter(|each| !each.in_tree).flat_map(|each| &each.sides);
    for path in &conflict.paths {
        let Some(side) = sides.clone().find(|side| side.path == *path) else { continue };
        let text = match conflict.text.clone().filter(|_| *path == conflict.path) {
            Some(text) => text,
            None => then.read(Target::Path(path.clone()), Wanted::default()).await?.lines.text,
        };
        let offset = |line: u32| split_lines(&text).take(line as usize).map(<[u8]>::len).sum::<usize>();
        let new = Writer::new(rng.r#gen()).lines((side.end - side.start).max(1));
        files.insert(
            path.clone(),
            Bytes::from([&text[..offset(side.start)], &new, &text[offset(side.end)..]].concat()),
        );
    }
    Ok(if files.is_empty() { keeping_the_tree(conflict) } else { Choice::Files(files) })
}
