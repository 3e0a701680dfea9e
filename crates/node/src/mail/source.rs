//! A view hands its notices to a collector.

use std::time::Duration;

use ogv_core::api::Notice;
use ogv_core::{Cut, Result, ShardSet, Token, fail};
use ogv_view::{From, Heard, Making};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::cluster::Collecting;
use crate::views::Views;

/// The longest that a collector is kept waiting.
pub const BEAT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub struct Batch {
    /// The view's shards. The rest is about those of them that were asked for.
    pub serves: ShardSet,
    /// Oldest first, by their [`Making`].
    pub notices: Vec<((Token, Cut), Vec<Notice>)>,
    /// If some are left out before these, a cut that has all their causes.
    pub missed: Option<Token>,
    pub place: (u64, u64),
    pub has_passed_mark: bool,
}

/// Answers once there is a notice, or after a [`BEAT`]. A collector that has no place here is answered at once.
pub async fn hand_over(
    views: &Views,
    Collecting { shards, homes, place, since, mark }: Collecting,
) -> Result<Batch> {
    let (live, deadline) = (views.any()?, Instant::now() + BEAT);
    // A view that has lost shards and gained them again has no notices of the time between.
    let id = live.listeners.id.wrapping_add(live.view.losses());
    let mut next = place.filter(|(view, _)| *view == id).map(|(_, next)| next);
    let start = match since.as_ref().filter(|_| next.is_none()) {
        Some(since) => Some(live.snapshot(since, true).await?),
        None => None,
    };
    let is_new = next.is_none();
    if is_new {
        // Only then is it known whether notices are missing.
        live.make_notices_by(&live.watch(live.view.now())?).await?;
    }
    let is_served = shards != ShardSet::default() && live.shards.covers(&shards);
    let shards =
        if is_served { shards } else { shards.iter().filter(|&it| live.shards.contains(it)).collect() };
    let (mut listener, mut is_told) = (live.listeners.listen(), false);
    loop {
        if !live.is_ready() {
            fail!(Unavailable, "this node's view has closed"; "ask another node");
        }
        let from = next.map(From::Number).or(start.as_ref().map(From::Beyond)).unwrap_or(From::Lately);
        // This is asked first, as a file's notices are made before it leaves the queue.
        is_told = is_told
            || mark
                .as_ref()
                .is_some_and(|it| live.view.at(it).is_ok_and(|it| live.view.files_behind(&it) == 0));
        let Heard { notices, next: number, is_all, missed } = live.view.notices(from, shards, homes);
        if !notices.is_empty() || missed.is_some() || is_new || !is_served || Instant::now() >= deadline {
            let mut by_cut = Vec::<(Making, Vec<Notice>)>::new();
            for (notice, making) in notices {
                match by_cut.last_mut().filter(|(last, _)| *last == making) {
                    Some((_, same)) => same.push(notice),
                    None => by_cut.push((making, vec![notice])),
                }
            }
            return live.watch(Ok(Batch {
                serves: live.shards,
                notices: by_cut
                    .into_iter()
                    .map(|(it, notices)| ((Token::clone(&it.cut), Cut::clone(&it.firsts)), notices))
                    .collect(),
                missed: missed.as_deref().cloned(),
                place: (id, number),
                has_passed_mark: is_told && is_all,
            }));
        }
        next = Some(number);
        if is_all {
            timeout_at(deadline, listener.rung()).await.ok();
        }
    }
}
