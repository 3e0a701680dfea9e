//! The key that a cluster's nodes sign with, and its grant.

use std::sync::Arc;

use bytes::Bytes;
use ogv_core::{Body, Cut, Format, Grant, Kind, OpId, Operation, Position, Result, SecretKey, Signed, error};
use tokio::sync::Mutex;
use tokio::time::{Duration, timeout};

use crate::clock::Clock;
use crate::feed::Entrant;
use crate::ingest::packer::Packer;
use crate::views::LiveView;
use crate::vitals::Vitals;

/// An upgrade grants the nodes their key just after it has raised the level.
const GRANT_TAKES: Duration = Duration::from_secs(2);

/// The key of the nodes that share `secret`.
pub fn node_key(secret: &[u8; 32]) -> SecretKey {
    SecretKey::from_seed(blake3::derive_key("ogv 2 node key", secret))
}

/// What an admin must grant before that key can sign anything.
pub fn node_grant(secret: &[u8; 32]) -> Grant {
    Grant {
        key: node_key(secret).public(),
        name: "cluster".into(),
        kind: Kind::Node,
        admin: false,
        vouch: false,
    }
}

pub struct Signer {
    pub key: SecretKey,
    pub repository: OpId,
    /// A grant that an admin signed ahead. It is saved when it is first needed, so starting a cluster changes no digest.
    pub spare_grant: Mutex<Option<Bytes>>,
    pub packer: Arc<Packer>,
    pub clock: Arc<Clock>,
    pub vitals: Arc<Vitals>,
}

impl Signer {
    /// The grant in force, if the repository has one yet.
    pub fn granted(&self, live: &LiveView) -> Option<OpId> {
        let catalog = live.view.catalog();
        let is_in_force =
            |id: &&OpId| catalog.author(**id).is_some_and(|it| it.grant.kind == Kind::Node && !it.revoked);
        catalog.of_key(self.key.public()).iter().filter(is_in_force).min().copied()
    }

    /// The grant to sign under, which `live` then has.
    pub async fn grant(&self, live: &LiveView) -> Result<OpId> {
        if self.granted(live).is_none() {
            Box::pin(self.save_spare_grant(live)).await?;
            Box::pin(timeout(GRANT_TAKES, live.until(|_| self.granted(live).is_some()))).await.ok();
        }
        self.granted(live).ok_or_else(|| {
            let message = "the nodes' key has no grant, so they cannot hold a stale edit or end a claim";
            self.vitals.raise(format!("{message}; an admin must run `ogv cluster upgrade`"));
            error!(Unavailable, "{message}"; "ask an admin to upgrade the cluster, which grants it")
        })
    }

    async fn save_spare_grant(&self, live: &LiveView) -> Result<()> {
        let spare = self.spare_grant.lock().await;
        let Some(bytes) = spare.clone().filter(|_| live.view.catalog().of_key(self.key.public()).is_empty())
        else {
            return Ok(());
        };
        let signed = Signed::decode(bytes)?;
        if live.view.catalog().authorise(&signed).is_ok() {
            self.save(live, signed, Cut::default()).await?;
        }
        Ok(())
    }

    /// Signs `body`, and says where its grant is stored.
    pub async fn sign(&self, live: &LiveView, body: Body, others: &[OpId]) -> Result<(Signed, Position)> {
        let op = Operation::new(self.repository, self.grant(live).await?, self.clock.now(), body, others);
        let signed = Operation { format: Format::Two, ..op }.sign(&self.key)?;
        let (_, granted_at) = live.view.catalog().authorise(&signed)?;
        Ok((signed, granted_at))
    }

    /// Saves an operation that the node vouches for, whose parents are within `needs`, and waits until `live` has it.
    pub async fn save(&self, live: &LiveView, signed: Signed, mut needs: Cut) -> Result<()> {
        let (key, granted_at) = live.view.catalog().authorise(&signed)?;
        needs.add(granted_at);
        let (Signed { id: op, bytes, signature, .. }, seen) = (signed, live.reach(&needs).await?);
        let (is_staged, is_chunk, ends_pack, riders, earlier) = Default::default();
        let entrant = Entrant {
            op,
            bytes,
            signature,
            key,
            is_staged,
            is_chunk,
            ends_pack,
            riders,
            needs,
            seen,
            earlier,
            is_imported: false,
        };
        let position = self.packer.enter(entrant).await?;
        live.reach(&Cut::from_iter([position])).await.map(drop)
    }
}
