//! Keeps a branch small enough to send, however often it has been reviewed and tested.

use std::collections::BTreeSet;

use ogv_core::api::{OpenBranch, Protection, Said};
use ogv_core::codec;
use serde::Serialize;

/// The newest reviews are sent whole up to so many bytes, and the newest tests too.
const WHOLE_BYTES: usize = 256 << 10;

/// Of the older ones, it keeps those that could decide a merge: each key's last of a kind, without its message.
pub(super) fn abridge(open: &mut OpenBranch, rules: impl FnOnce() -> Vec<Protection>) {
    let (state, rules) = (open.state, std::cell::LazyCell::new(rules));
    keep_last(&mut open.reviews, |it| Some((it.what.approves, it.what.state == state)));
    keep_last(&mut open.tests, |it| {
        let counts = rules
            .iter()
            .any(|Protection { rule, .. }| rule.tests.contains(&it.what.name) && rule.takes_test(it));
        counts.then(|| (it.what.name.clone(), it.what.passed, it.what.states.len() == 1))
    });
}

fn keep_last<T: Serialize, K: Ord>(all: &mut Vec<Said<T>>, kind_of: impl Fn(&Said<T>) -> Option<K>) {
    if codec::size(all) <= WHOLE_BYTES {
        return;
    }
    let (mut bytes, mut kinds) = (0, BTreeSet::new());
    all.reverse();
    all.retain_mut(|said| {
        bytes += codec::size(said);
        if bytes > WHOLE_BYTES {
            said.message.clear();
        }
        kind_of(said).is_some_and(|kind| kinds.insert((said.by.key, kind))) || bytes <= WHOLE_BYTES
    });
    all.reverse();
}
