//! Grants many short-lived keys, to see what they cost a node.
//!
//! Usage: many_keys URL COUNT

use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::{Home, Options};
use ogv_core::{Grant, Kind, Limits, Result, SecretKey};

const BATCH: u64 = 250;

#[tokio::main]
async fn main() -> Result<()> {
    let [_, url, count] = &Vec::from_iter(std::env::args())[..] else { panic!("give a URL and a count") };
    let home = Home::locate()?;
    let client = home.connect(url, home.key()?, Options::default()).await?;
    let batch = |first: u64| {
        let client = client.clone();
        tokio::spawn(async move {
            let limits = Limits { expires: Some(client.cluster().now() + 10_000), ..Limits::default() };
            let mut grants = Vec::new();
            for number in first..first + BATCH {
                let (key, name) = (SecretKey::from_seed(rand::random()).public(), format!("task-{number}"));
                let grant = Grant { key, name, kind: Kind::Agent, admin: false, vouch: false };
                let body = ogv_core::Body::LimitedGrant(grant, limits.clone());
                let about = ogv_edit::About {
                    stamp: client.cluster().now(),
                    level: client.level(),
                    ..Default::default()
                };
                grants.push(client.signer().sign(body, &about)?.submission());
            }
            client.submit(grants).await.map(drop)
        })
    };
    let firsts = (0..count.parse().expect("a count is a number")).step_by(BATCH as usize);
    stream::iter(firsts)
        .map(batch)
        .buffer_unordered(8)
        .map(|done| done.expect("no task panics"))
        .try_collect()
        .await
}
