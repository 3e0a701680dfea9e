//! A connection to one address that makes and mends itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use ogv_core::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::tuning::{BACK_OFF, CONNECT_WAIT, DIALS, REDIAL};
use crate::{Network, Rpc, unavailable};

/// Connects at the first call. When the connection goes silent, new calls fail at once and a second
/// connection is tried beside it: whichever shows life first is kept. So a slow peer keeps its calls,
/// and one that was cut off is back as soon as it can be reached.
#[derive(Clone)]
pub struct Link {
    shared: Arc<Shared>,
    /// Dropping the last clone stops the task that keeps the connection.
    keeper: Arc<Mutex<JoinSet<()>>>,
}

struct Shared {
    network: Arc<dyn Network>,
    address: String,
    state: Mutex<State>,
    changed: Notify,
    /// A call has failed on its silence since the last round of dialling ended.
    is_wanted: AtomicBool,
    /// Until the address next answers or refuses.
    silent_since: Mutex<Option<Instant>>,
}

enum State {
    Idle,
    Connecting,
    Up(Rpc),
    /// It neither answers nor refuses.
    Silent,
    Down(Error),
}

impl Link {
    pub fn new(network: Arc<dyn Network>, address: impl Into<String>) -> Self {
        let (address, state, changed) = (address.into(), Mutex::new(State::Idle), Notify::new());
        Self {
            shared: Arc::new(Shared {
                network,
                address,
                state,
                changed,
                is_wanted: false.into(),
                silent_since: Mutex::default(),
            }),
            keeper: Arc::default(),
        }
    }

    /// Another link to the same address, with a connection of its own.
    pub fn twin(&self) -> Self {
        Self::new(self.shared.network.clone(), self.address())
    }

    pub fn address(&self) -> &str {
        &self.shared.address
    }

    /// Whether calls fail because nothing is heard, rather than because the address refused.
    pub fn is_silent(&self) -> bool {
        matches!(*self.shared.state.lock(), State::Silent)
    }

    /// How long ago it was first found silent, if nothing has been heard since.
    pub fn silence(&self) -> Option<Duration> {
        self.shared.silent_since.lock().map(|since| since.elapsed())
    }

    /// The connection, if it is up.
    pub fn current(&self) -> Option<Rpc> {
        if let State::Up(rpc) = &*self.shared.state.lock() { Some(rpc.clone()) } else { None }
    }

    /// The connection, if it is up. Otherwise it is made in the background.
    pub fn ready(&self) -> Option<Rpc> {
        self.rpc().now_or_never()?.ok()
    }

    pub async fn call(&self, request: Bytes) -> Result<Bytes> {
        self.rpc().await?.call(request).await
    }

    /// The current connection, for callers that keep something for each connection.
    pub async fn rpc(&self) -> Result<Rpc> {
        loop {
            let changed = {
                let mut state = self.shared.state.lock();
                match &*state {
                    State::Up(rpc) => return Ok(rpc.clone()),
                    State::Down(error) => return Err(error.clone()),
                    State::Silent => {
                        self.shared.is_wanted.store(true, Relaxed);
                        return Err(self.shared.silent());
                    }
                    State::Connecting => {}
                    State::Idle => {
                        *state = State::Connecting;
                        let mut keeper = JoinSet::new();
                        keeper.spawn(self.shared.clone().keep());
                        *self.keeper.lock() = keeper;
                    }
                }
                self.shared.changed.notified()
            };
            changed.await;
        }
    }
}

impl Shared {
    async fn keep(self: Arc<Self>) {
        while let Err(error) = self.stay_up().await {
            let is_silent = error == self.silent();
            self.set(if is_silent { State::Silent } else { State::Down(error) });
            sleep(BACK_OFF).await;
            // To start afresh would have calls wait again, on an address that is known to be silent.
            if !is_silent || !self.is_wanted.swap(false, Relaxed) {
                break;
            }
        }
        self.set(State::Idle);
    }

    /// Runs until the other end closes the connection, or cannot be reached.
    async fn stay_up(&self) -> Result<()> {
        let mut dial = std::pin::pin!(self.dial());
        let mut rpc = match tokio::time::timeout(CONNECT_WAIT, &mut dial).await {
            Ok(dialled) => dialled?,
            Err(_) => {
                self.set(State::Silent);
                dial.await?
            }
        };
        loop {
            self.set(State::Up(rpc.clone()));
            tokio::select! {
                biased;
                () = rpc.closed() => return Ok(()),
                () = rpc.gone_silent() => self.set(State::Silent),
            }
            let fresh = tokio::select! {
                biased;
                () = rpc.closed() => return Ok(()),
                () = rpc.heard() => continue,
                fresh = self.dial() => fresh,
            };
            rpc.close();
            rpc = fresh?;
        }
    }

    async fn dial(&self) -> Result<Rpc> {
        let mut attempts = FuturesUnordered::new();
        for _ in 0..DIALS {
            attempts.push(self.network.connect(&self.address));
            if let Ok(Some(outcome)) = tokio::time::timeout(REDIAL, attempts.next()).await {
                return outcome.map(Rpc::new);
            }
        }
        Err(self.silent())
    }

    fn set(&self, state: State) {
        match state {
            State::Silent => _ = self.silent_since.lock().get_or_insert_with(Instant::now),
            State::Up(_) | State::Down(_) => *self.silent_since.lock() = None,
            State::Idle | State::Connecting => {}
        }
        *self.state.lock() = state;
        self.changed.notify_waiters();
    }

    fn silent(&self) -> Error {
        unavailable(format!("{} does not answer", self.address))
            .with_hint("check that it is running and can be reached")
    }
}
