//! Checks the signatures of requests that arrive together in one batch, which costs half as much.

use ogv_core::{PublicKey, Purpose, Signature, verify_all};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A larger batch saves no more, and would hold up its thread.
const LARGEST: usize = 32;

type Signed = (PublicKey, [u8; 32], Signature);

#[derive(Default)]
pub struct Batcher(Mutex<Vec<(Signed, oneshot::Sender<bool>)>>);

impl Batcher {
    /// It waits for no timer: only for the requests that are ready to run, after which the first to go on checks all.
    pub async fn verifies(&self, signed: Signed) -> bool {
        let (tell, verdict) = oneshot::channel();
        let waiting = {
            let mut queue = self.0.lock();
            queue.push((signed, tell));
            queue.len()
        };
        if waiting < LARGEST {
            tokio::task::yield_now().await;
        }
        let (all, tells): (Vec<_>, Vec<_>) = std::mem::take(&mut *self.0.lock()).into_iter().unzip();
        for (tell, is_good) in tells.into_iter().zip(verify_all(Purpose::Request, &all, rand::thread_rng())) {
            tell.send(is_good).ok();
        }
        verdict.await == Ok(true)
    }
}

#[tokio::test]
async fn a_bad_signature_fails_alone() {
    let (batcher, key) = (Batcher::default(), ogv_core::SecretKey::from_seed([1; 32]));
    let signed = |number: u8| (key.public(), [number; 32], key.sign(Purpose::Request, &[number.max(1); 32]));
    let verdicts = futures::future::join_all((0..40).map(|number| batcher.verifies(signed(number)))).await;
    assert_eq!(verdicts, Vec::from_iter((0..40).map(|number| number > 0)));
}
