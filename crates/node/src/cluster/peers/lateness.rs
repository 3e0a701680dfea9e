//! Which nodes answer, but so late that one in another region is quicker.
//!
//! A node's [pressure](ogv_core::api::News::pressure) moves only its clients. If it is still too slow without them, other nodes
//! leave it too. They only change the order in which they ask, so nothing is sent twice. See `journal/slow-nodes.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use ogv_core::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A node is slow while its answers are this late, on average over about so many. None counts for more than the last.
const SLOW: Duration = Duration::from_millis(100);
const ANSWERS: u32 = 8;
const LATEST: Duration = Duration::from_millis(200);
/// It still gets a call this often.
const PROBE: Duration = Duration::from_millis(200);

/// Of each node, the average and when it was last called.
#[derive(Default)]
pub struct Lateness(Mutex<BTreeMap<NodeId, (Duration, Instant)>>);

/// One call, which is counted when this is dropped, as it is when another node has answered first.
pub struct Timed<'a> {
    all: &'a Lateness,
    node: NodeId,
    due: Instant,
}

impl Lateness {
    pub fn begin(&self, node: NodeId, expected: Duration) -> Timed<'_> {
        let now = Instant::now();
        self.0.lock().entry(node).or_insert((Duration::ZERO, now)).1 = now;
        Timed { all: self, node, due: now + expected }
    }

    /// Whether the next call should try others first.
    pub fn is_avoided(&self, node: NodeId) -> bool {
        self.0.lock().get(&node).is_some_and(|&(late, called)| late > SLOW && called.elapsed() < PROBE)
    }
}

impl Drop for Timed<'_> {
    fn drop(&mut self) {
        if let Some((late, _)) = self.all.0.lock().get_mut(&self.node) {
            *late = (*late * (ANSWERS - 1) + self.due.elapsed().min(LATEST)) / ANSWERS;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_late_answer_is_forgiven_and_a_slow_node_is_probed_until_it_is_quick() {
    let (lateness, node) = (Lateness::default(), NodeId(1));
    let is_avoided_after = async |calls, ms| {
        for _ in 0..calls {
            let _timed = lateness.begin(node, Duration::ZERO);
            tokio::time::sleep(Duration::from_millis(ms)).await;
        }
        let _timed = lateness.begin(node, Duration::ZERO);
        lateness.is_avoided(node)
    };
    assert!(!is_avoided_after(1, 5000).await && is_avoided_after(10, 300).await);
    tokio::time::sleep(PROBE).await;
    assert!(!lateness.is_avoided(node));
    assert!(!is_avoided_after(5, 1).await);
}
