//! Calls that a host sends together take effect in the order in which they came. Those that only read run side by side.

use std::collections::BTreeMap;

use tokio::sync::watch;

/// The calls that are in hand, by their place, each with whether it may write. That is assumed until it says.
#[derive(Clone, Default)]
pub struct Line(watch::Sender<BTreeMap<u64, bool>>);

/// A call's place in the line, until it is dropped.
pub struct Turn {
    line: Line,
    place: u64,
}

impl Line {
    pub fn join(&self) -> Turn {
        let mut place = 0;
        self.0.send_modify(|calls| {
            place = calls.last_key_value().map_or(0, |(last, _)| last + 1);
            calls.insert(place, true);
        });
        Turn { line: self.clone(), place }
    }
}

impl Turn {
    pub async fn come(&self, writes: bool) {
        self.line.0.send_modify(|calls| _ = calls.insert(self.place, writes));
        let is_free =
            |calls: &BTreeMap<u64, bool>| calls.range(..self.place).all(|(_, other)| !writes && !other);
        self.line.0.subscribe().wait_for(is_free).await.ok();
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.line.0.send_modify(|calls| _ = calls.remove(&self.place));
    }
}
