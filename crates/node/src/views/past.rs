//! What the view had at recent moments, which tells whether a pack was saved late. `duties/late.rs` acts on that.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ogv_core::periods::{LATELY, PACK_STALLED, STOOD};
use ogv_core::{Cut, Layout, Position, Result, Token};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::views::live::LiveView;

#[derive(Default)]
pub struct Past {
    /// Oldest first.
    pub moments: Mutex<VecDeque<Moment>>,
    /// What the late packs among these had displaced in this node's files is back.
    pub mended: Mutex<Arc<Cut>>,
    /// When a late pack was last dealt with.
    pub last_late: Mutex<Option<Instant>>,
}

/// What the view had when that was all that an edit would be checked against.
pub struct Moment {
    pub at: Instant,
    pub cut: Arc<Cut>,
    pub token: Arc<Token>,
    /// The groups that may have been writing on the other side of a partition. What they have landed is not late.
    pub apart: Vec<usize>,
}

/// Packs of one stream that were saved late.
pub struct Late {
    pub first: Position,
    /// The last cut without them, and what had been in the tree for long by then.
    pub without: Arc<Token>,
    pub stood: Arc<Cut>,
    /// This node has been out of touch since that cut, so they may have come long ago.
    pub is_old: bool,
    /// Or it was until just before that cut. Either way, more may have stood than it has noted.
    pub was_away: bool,
    /// Their group's seats say that they are saved only now.
    pub is_just_saved: bool,
    /// They were sealed without some of what had stood.
    pub has_missed: bool,
    /// Their group may since have been writing on the other side of a partition.
    pub was_apart: bool,
    /// What the view had until then, oldest first.
    pub earlier: Vec<(Instant, Arc<Cut>)>,
}

impl Past {
    /// What this node's own past says of `first`, a pack of `group`. `None` if that cannot be late.
    pub fn late(
        &self,
        live: &LiveView,
        (first, group): (Position, Option<usize>),
        follows_late: bool,
    ) -> Result<Option<Late>> {
        let past = self.moments.lock();
        let together = || past.iter().rev().filter(|it| group.is_none_or(|group| !it.apart.contains(&group)));
        let found = together().find(|it| !it.cut.contains(first));
        let Some(Moment { at: then, token: without, .. }) = found else { return Ok(None) };
        let Some(Moment { at: stood_at, cut: stood, .. }) = together().find(|it| it.at + STOOD <= *then)
        else {
            return Ok(None);
        };
        let sealed_on = || live.view.at(&Token { cluster: without.cluster, packs: Cut::from_iter([first]) });
        // A stream that has not been silent has not stalled.
        let was_silent = follows_late || stood.get(first.stream) + 1 >= first.number;
        let has_missed = was_silent && !sealed_on()?.cut.covers(stood);
        let is_old = then.elapsed() >= LATELY;
        let was_away = is_old || *stood_at + LATELY <= *then;
        Ok((has_missed || was_away).then(|| Late {
            first,
            without: without.clone(),
            stood: stood.clone(),
            is_old,
            was_away,
            is_just_saved: false,
            has_missed,
            was_apart: past
                .iter()
                .any(|it| it.at > *then && group.is_some_and(|group| it.apart.contains(&group))),
            earlier: past.iter().map(|it| (it.at, it.cut.clone())).collect(),
        }))
    }

    /// Whether the view may have a late edit that some node is about to hold.
    pub fn may_be_mending(&self, live: &LiveView, layout: &Layout) -> bool {
        let mended = self.mended.lock().clone();
        let may_be_late = |Position { stream, number: last }| {
            let first = Position { stream, number: mended.get(stream) + 1 };
            let late = || self.late(live, (first, layout.group_of(stream)), false).ok().flatten();
            first.number <= last && late().is_some_and(|it| it.has_missed || !it.was_apart)
        };
        self.last_late.lock().is_some_and(|at| at.elapsed() < LATELY)
            || live.view.cut().iter().any(may_be_late)
    }
}

impl Late {
    pub fn without_but(&self, packs: impl IntoIterator<Item = Position>) -> Token {
        let mut token = Token::clone(&self.without);
        token.packs.extend(packs);
        token
    }

    /// A cut without `winner` at which the work in `loser` had stood, if it did. A node that was out of touch has noted no
    /// such cut. But a pack that is saved only now had stalled by the time that one was sealed long after it.
    pub fn standing_of(&self, live: &LiveView, loser: Position, winner: Position) -> Result<Option<Token>> {
        if self.stood.contains(loser) {
            return Ok(Some(Token::clone(&self.without)));
        }
        let (token, view) = (self.without_but([loser]), &live.view);
        let between = Duration::from_millis(view.time_of(loser)?.saturating_sub(view.time_of(winner)?));
        let had_stalled = self.is_just_saved && between >= PACK_STALLED;
        Ok((had_stalled && !view.at(&token)?.cut.contains(winner)).then_some(token))
    }

    pub fn has(&self, pack: Position) -> bool {
        pack.stream == self.first.stream && pack.number >= self.first.number
    }
}
