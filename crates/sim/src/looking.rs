//! A client that keeps asking random nodes for the latest, as claims do, and the check of its answers.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use ogv_client::Client;
use ogv_core::{Cut, NodeId, Pack, Token};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;

use crate::history::History;

/// A complete answer, with the number of acknowledgements that any client had been given before it was asked for.
pub type Look = (usize, Token);

pub async fn keep_looking(admin: Client, history: Arc<Mutex<History>>, mut rng: StdRng) -> Result<Vec<Look>> {
    let mut looks = Vec::new();
    while !history.lock().is_closing {
        // A new session, so that only the cluster says what there is.
        let client = admin.cluster().client_for(admin.signer().key.clone(), admin.signer().author);
        let node = NodeId(rng.gen_range(0..admin.cluster().layout().layout.nodes.len() as u16));
        let client = client.on_node(node).without_retries().with_timeout(Duration::from_millis(700));
        let before = history.lock().acks.len();
        looks.extend(client.everything().await.map(|token| (before, token)));
        tokio::time::sleep(Duration::from_millis(rng.gen_range(1..100))).await;
    }
    Ok(looks)
}

pub fn check(looks: &[Look], packs: &[Pack], history: &History) -> Result<()> {
    for (before, token) in looks {
        let bases = packs
            .iter()
            .filter(|pack| token.packs.contains(pack.position))
            .flat_map(|pack| pack.rests_on.iter());
        let cut: Cut = bases.chain(token.packs.iter()).collect();
        let missed = history.acks[..*before].iter().find(|(ack, _)| !cut.contains(ack.receipt.position));
        ensure!(
            missed.is_none(),
            "Saved: the latest, {cut:?}, lacks what was acknowledged before: {missed:?}"
        );
    }
    Ok(())
}
