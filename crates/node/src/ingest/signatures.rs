//! Checks the signatures of one pack. One task seals all of a node's packs, so it shares out those of a large one.

use std::sync::Arc;

use ogv_core::{Purpose, Signing, Verifier};
use rand::SeedableRng;
use rand::rngs::StdRng;

/// So many take about a millisecond. More leave the threads that answer requests.
const MOST_IN_PLACE: usize = 64;
/// From this size on, the curve's library uses a method that takes a quarter less time for each.
const LEAST_SHARE: usize = 96;

pub struct Signatures {
    verifier: Arc<Verifier>,
    random: StdRng,
}

impl Signatures {
    pub fn new(random: StdRng) -> Self {
        Self { verifier: Arc::default(), random }
    }

    /// A verdict for each.
    pub async fn check(&mut self, all: Vec<Signing>) -> Vec<bool> {
        if all.len() <= MOST_IN_PLACE {
            return self.verifier.verdicts(Purpose::Operation, &all, &mut self.random);
        }
        let share = all.len().div_ceil((all.len() / LEAST_SHARE).max(1));
        let checks = Vec::from_iter(all.chunks(share).map(|some| {
            let (verifier, some) = (self.verifier.clone(), some.to_vec());
            let random = StdRng::from_rng(&mut self.random).expect("a seeded generator cannot fail");
            ogv_disk::blocking(move || verifier.verdicts(Purpose::Operation, &some, random))
        }));
        futures::future::join_all(checks).await.concat()
    }
}

#[tokio::test]
async fn verdicts_keep_their_order_when_they_are_shared_out() {
    let key = ogv_core::SecretKey::from_seed([1; 32]);
    let signature = key.sign(Purpose::Operation, &[0; 32]);
    let are_good = Vec::from_iter((0..2 * LEAST_SHARE + 1).map(|at| at % 100 != 70));
    let all = are_good.iter().map(|&is_good| (key.public(), [u8::from(!is_good); 32], signature));
    assert_eq!(Signatures::new(StdRng::seed_from_u64(1)).check(all.collect()).await, are_good);
}
