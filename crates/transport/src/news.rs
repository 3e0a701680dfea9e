//! What a client has learned from the news that rides on answers: the time, the feature level, and
//! whether the tree has rules.

use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use ogv_core::api::News;

use crate::tuning::CLOCK_SLACK;

#[derive(Default)]
pub(crate) struct Heard {
    /// The cluster's clock less the client's own, in milliseconds.
    offset: AtomicI64,
    level: AtomicU32,
    has_rules: AtomicBool,
}

impl Heard {
    /// Takes in an answer that came at `own` by the client's clock, after a call that `took` so long.
    pub(crate) fn note(&self, news: News, own: u64, took: Duration) {
        if news.level > self.level() {
            self.level.fetch_max(news.level, Relaxed);
        }
        if news.has_rules && !self.has_rules() {
            self.has_rules.store(true, Relaxed);
        }
        // The node read its clock at some time during the call. The offset moves only as far as that demands.
        let least = (news.clock as i64).saturating_sub(own as i64);
        let most = least.saturating_add(took.as_millis() as i64);
        let offset = self.offset.load(Relaxed);
        let nearest = offset.clamp(least, most);
        if news.clock > 0 && nearest.abs_diff(offset) > CLOCK_SLACK {
            self.offset.store(nearest, Relaxed);
        }
    }

    pub(crate) fn correct(&self, own: u64) -> u64 {
        own.saturating_add_signed(self.offset.load(Relaxed))
    }

    pub(crate) fn has_rules(&self) -> bool {
        self.has_rules.load(Relaxed)
    }

    pub(crate) fn level(&self) -> u32 {
        self.level.load(Relaxed)
    }
}

#[test]
fn a_wrong_clock_is_corrected_and_a_slow_answer_moves_no_right_one() {
    let corrected = |clock, took| {
        let heard = Heard::default();
        heard.note(News { clock, ..News::default() }, 500_000, Duration::from_millis(took));
        heard.correct(500_000)
    };
    assert_eq!([corrected(800_000, 2), corrected(200_000, 2)], [800_000, 200_002]);
    assert_eq!([corrected(499_700, 400), corrected(500_005, 1), corrected(0, 1)], [500_000; 3]);
}
