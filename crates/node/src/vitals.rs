//! The counters and alarms that every part of a node adds to.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::census::Census;

/// An alarm stays up until the view serves again, and for at least this long, so that someone sees it.
const ALARM_TIME: Duration = Duration::from_secs(600);
const ALARMS: usize = 8;

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Relaxed);
    }

    pub fn get(&self) -> f64 {
        self.0.load(Relaxed) as f64
    }

    /// Counts one until the result is dropped.
    pub fn open(&self) -> Open<'_> {
        self.add(1);
        Open(self)
    }
}

pub struct Open<'a>(&'a Counter);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

macro_rules! vitals {
    ($($counter:ident),*) => {
        #[derive(Default)]
        pub struct Vitals {
            $(pub $counter: Counter,)*
            /// Those that this node has accepted.
            pub peer_connections: Counter,
            pub client_connections: Counter,
            pub calls: Census,
            alarms: Mutex<VecDeque<(Instant, String)>>,
        }

        impl Vitals {
            pub fn counters(&self) -> Vec<(&'static str, f64)> {
                vec![$((concat!(stringify!($counter), "_total"), self.$counter.get())),*]
            }
        }
    };
}

vitals!(
    requests,
    client_calls,
    holds,
    voided_claims,
    client_bytes_received,
    client_bytes_sent,
    overloads,
    forwards,
    reads,
    acknowledged,
    refused,
    look_ups,
    packs,
    audits,
    sampled_files,
    relayed_slices,
    feed_messages,
    watch_gaps,
    watch_gaps_left,
    recalls_before_start,
    rebuilds
);

impl Vitals {
    pub fn raise(&self, alarm: String) {
        tracing::error!(alarm);
        let mut alarms = self.alarms.lock();
        alarms.retain(|(_, other)| *other != alarm);
        alarms.push_front((Instant::now(), alarm));
        alarms.truncate(ALARMS);
    }

    /// Takes down the alarms that begin like this, as their cause is over.
    pub fn lower(&self, start: &str) {
        self.alarms.lock().retain(|(_, alarm)| !alarm.starts_with(start));
    }

    /// The alarms that are up.
    pub fn alarms(&self, is_serving: bool) -> Vec<String> {
        let raised = self.alarms.lock();
        let up = raised.iter().filter(|(since, _)| since.elapsed() < ALARM_TIME || !is_serving);
        up.map(|(_, alarm)| alarm.clone()).collect()
    }
}
