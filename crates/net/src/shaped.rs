//! Delays and cuts for trying faults on one machine.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use ogv_core::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep_until};

use crate::{Connection, Network, Receiver, Sender};

/// Messages on their way in one direction.
const IN_FLIGHT: usize = 4096;

/// What happens to the traffic with one address, both ways.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    pub round_trip: Duration,
    /// Nothing passes and nobody is told, as in a real partition.
    pub cut: bool,
}

/// A network whose outgoing connections obey conditions that can change at any time.
#[derive(Clone)]
pub struct Shaped(Arc<Shared>);

struct Shared {
    network: Arc<dyn Network>,
    conditions: Mutex<BTreeMap<String, Condition>>,
    changed: Notify,
}

impl Shaped {
    pub fn new(network: Arc<dyn Network>) -> Self {
        Self(Arc::new(Shared { network, conditions: Mutex::default(), changed: Notify::new() }))
    }

    /// Applies to connections that are open, too.
    pub fn set(&self, address: &str, condition: Condition) {
        self.0.conditions.lock().insert(address.into(), condition);
        self.0.changed.notify_waiters();
    }

    fn condition(&self, address: &str) -> Condition {
        self.0.conditions.lock().get(address).copied().unwrap_or_default()
    }

    async fn healed(&self, address: &str) {
        loop {
            let changed = self.0.changed.notified();
            if !self.condition(address).cut {
                return;
            }
            changed.await;
        }
    }

    /// Ends once `from` has ended and what it sent is delivered, or dropped by a cut.
    async fn carry(&self, address: &str, mut from: Receiver, mut to: Sender) {
        let (queue, mut queued) = mpsc::channel(IN_FLIGHT);
        let take = async move {
            while let Some(message) = from.recv().await {
                let delay = self.condition(address).round_trip / 2;
                if queue.send((Instant::now() + delay, message)).await.is_err() {
                    break;
                }
            }
            drop(queue);
            if !self.condition(address).cut {
                std::future::pending::<()>().await;
            }
        };
        let deliver = async {
            while let Some((due, message)) = queued.recv().await {
                if due > Instant::now() {
                    to.flush().await?;
                    sleep_until(due).await;
                }
                self.healed(address).await;
                to.feed(&[], message).await?;
                if queued.is_empty() {
                    to.flush().await?;
                }
            }
            Result::<()>::Ok(())
        };
        tokio::select! {
            biased;
            () = take => {}
            _ = deliver => {}
        }
    }
}

impl Network for Shaped {
    fn connect(&self, address: &str) -> BoxFuture<'static, Result<Connection>> {
        let (shaped, address) = (self.clone(), address.to_owned());
        Box::pin(async move {
            shaped.healed(&address).await;
            let far = shaped.0.network.connect(&address).await?;
            let (given, near) = Connection::pair(far.binding);
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = shaped.carry(&address, near.receiver, far.sender) => {}
                    () = shaped.carry(&address, far.receiver, near.sender) => {}
                }
            });
            Ok(given)
        })
    }
}
