//! An overload, as a fault. Work takes no time here, so a node is given only a part of its time, and a crowd of calls.
//!
//! The calls are made with the agents' keys, so that the agents' own stand behind them. None changes anything.

use std::time::Duration;

use ogv_core::api::{Call, Request, Target};
use ogv_core::{NodeId, PublicKey, Token, Wanted};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;

use crate::process::Time;
use crate::world::World;

/// One run in so many has an overload.
const RUNS: u32 = 5;
/// The node runs for one step, and then stands for this long.
const STAND: Time = 60;

impl World {
    /// So many callers at node `id` that never pause, until the result is dropped. The `others` make calls that never wait
    /// at the door. Those fill the window as a flood of writes does, so that writes have to wait too.
    pub fn crowd(&mut self, id: NodeId, keys: &[PublicKey], readers: usize, others: usize) -> JoinSet<()> {
        let (process, mut crowd) = (self.process(id).expect("it runs"), JoinSet::new());
        let node = process.node.clone().expect("a node's process has it");
        for (caller, &key) in (0..readers + others).zip(keys.iter().cycle()) {
            let read = Call::read(Target::Path("nowhere".into()), Wanted::default());
            let (node, call) = (node.clone(), if caller < readers { read } else { Call::Latest });
            let calling = async move {
                loop {
                    let request = Request { token: Token::default(), exact: false, call: call.clone() };
                    node.answer(key, request).await.ok();
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            };
            crowd.spawn_on(calling, process.runtime.handle());
        }
        crowd
    }

    /// For some `time`, these nodes run for one step, and then `stand`.
    pub fn stutter(&mut self, nodes: &[NodeId], stand: Time, time: Time) {
        let end = self.now + time;
        while self.now < end {
            for (is_paused, time) in [(true, stand), (false, self.step)] {
                for &id in nodes {
                    self.process(id).into_iter().for_each(|process| process.is_paused = is_paused);
                }
                self.run_for(time);
            }
        }
    }

    /// Whatever other faults are in force stay so.
    pub fn perhaps_overload(&mut self, keys: &[PublicKey]) {
        let mut rng = StdRng::seed_from_u64(!self.layout().cluster.0);
        let id = NodeId(rng.gen_range(0..self.machines.len() as u16));
        if self.process(id).is_none_or(|it| it.is_paused || !rng.gen_ratio(1, RUNS)) {
            return;
        }
        let (readers, others) = (rng.gen_range(40..200), [0, 40][rng.gen_range(0..2)]);
        let _crowd = self.crowd(id, keys, readers, others);
        self.tell(format!("node {} is overloaded by {readers} readers and {others} others", id.0));
        self.stutter(&[id], STAND, rng.gen_range(2000..5000));
        let metric = |name: &str| self.status(id).map_or(0.0, |status| status.metrics[name]);
        let (has_window, put_off) = (metric("admission_window") > 0.0, metric("overloads_total"));
        let counts = &mut self.history.lock().counts;
        counts.add("overloads", has_window.into());
        counts.add("calls put off", put_off as usize);
    }
}
