//! Keeps a claim from being idle, and knows whether that has worked.
//!
//! A node may void a claim that has been silent for two seconds, and its `Void` may be saved long after it was signed.
//! So a claim is safe to publish only if each sign of life was saved within that time of the one before being sent.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use ogv_core::api::Ack;
use ogv_core::{Signed, Step};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Client;

const IDLE: Duration = Duration::from_secs(2);
const RENEWAL: Duration = Duration::from_millis(700);
/// Left for the `Publish` to be saved in.
const MARGIN: Duration = Duration::from_millis(250);

/// Of a change's latest attempt.
pub struct Lease(Mutex<State>);

struct State {
    claim: Ack,
    stamp: u64,
    /// No node can have found it idle before this. `None` once it is no longer renewed.
    safe_until: Option<Instant>,
}

impl Lease {
    /// For a claim that is about to be sent.
    pub fn new(signed: &Signed) -> Self {
        let (claim, stamp) = (Ack { op: signed.id, receipt: Default::default() }, signed.op.stamp);
        Self(Mutex::new(State { claim, stamp, safe_until: Some(Instant::now() + IDLE) }))
    }

    pub fn start_again(&self, claim: &Signed) {
        *self.0.lock() = Self::new(claim).0.into_inner();
    }

    pub fn claim(&self) -> Ack {
        self.0.lock().claim
    }

    /// A node takes a new receipt to show that the claim cannot have been idle. But one that was signed a while ago may
    /// have an older copy, so it goes without.
    pub fn claim_to_end(&self, client: &Client) -> Ack {
        let State { claim, stamp, .. } = *self.0.lock();
        let is_new = Duration::from_millis(client.cluster().now().saturating_sub(stamp)) < IDLE / 2;
        if is_new { claim } else { Ack { receipt: Default::default(), ..claim } }
    }

    pub fn acknowledged(&self, claim: Ack) {
        self.0.lock().claim = claim;
    }

    /// Lets the claim become idle.
    pub fn give_up(&self) {
        self.0.lock().safe_until = None;
    }

    pub fn has_lapsed(&self) -> bool {
        self.0.lock().safe_until.is_none_or(|until| until < Instant::now() + MARGIN)
    }

    /// Renews the claim for as long as `work` takes.
    pub async fn keep<T>(&self, client: &Client, work: impl Future<Output = T>) -> T {
        let renewals = async {
            let mut sent = Instant::now();
            loop {
                sleep_until(sent + RENEWAL).await;
                sent = Instant::now();
                self.renew(client, sent).await;
            }
        };
        match select(pin!(work), pin!(renewals)).await {
            Either::Left((done, _)) | Either::Right((done, _)) => done,
        }
    }

    async fn renew(&self, client: &Client, sent: Instant) -> Option<()> {
        self.0.lock().safe_until?;
        let claim = self.claim();
        let renewal = client.sign_step(claim, Step::Renew, None).ok()?;
        client.with_timeout(IDLE - RENEWAL).submit(vec![renewal.submission()]).await.ok()?;
        let mut state = self.0.lock();
        if state.claim.op == claim.op && state.safe_until >= Some(Instant::now()) {
            state.safe_until = Some(sent + IDLE);
        }
        Some(())
    }
}
