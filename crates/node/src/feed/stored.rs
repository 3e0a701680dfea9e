//! Gives the machine the packs that this node's store saves, each decoded once for every view in the region.

use std::sync::Arc;

use futures::future::join_all;
use ogv_core::{Cut, Pack, Position, Result};
use tokio::time::{Instant, timeout};

use crate::feed::machine::{Input, Stored};
use crate::feed::message::Batch;
use crate::feed::parcel::{Offers, Parcel};
use crate::feed::tuning::{FAR_BEHIND, FETCH_BYTES, MESSAGE_BYTES, REVIEW};
use crate::feed::{Feeds, bytes_of};
use crate::work::sized;

impl Feeds {
    pub(super) fn hurry_store(&self) {
        let topology = self.peers.topology();
        for (index, group) in (0..).zip(&topology.layout().groups) {
            if group.seats == [self.peers.me] {
                self.store_hurried.notify_one();
            } else if group.holders().any(|id| id == self.peers.me) {
                self.store.hurry(index, self.pace.get());
            }
        }
    }

    pub(super) async fn keep_reading_store(self: Arc<Self>) {
        let (mut passed_on, mut started, mut offers) = (Cut::default(), Vec::new(), Offers::default());
        loop {
            offers.expire(Instant::now());
            let changed = self.store.changed().notified();
            let ((frontier, groups), topology) = (self.store.news(), self.peers.topology());
            let (new, mut has_more) = (frontier.beyond(&passed_on), false);
            for ogv_store::Currency { group, is_started, as_of } in groups {
                let mut batch = Batch::default();
                let lasts =
                    new.iter().filter(|last| topology.layout().group_of(last.stream) == Some(group.into()));
                let cut = async |last: Position| {
                    // History is no news. Views that lack it fetch it, each at its own pace.
                    let first = passed_on.get(last.stream) + 1;
                    let is_news = is_started && started.contains(&group) && last.number < first + FAR_BEHIND;
                    (last, if is_news { self.cut_new(first, last).await } else { Vec::new() })
                };
                let streams = Vec::from_iter(lasts.map(cut));
                for (last, parcels) in join_all(streams).await {
                    let reached = parcels.last().map_or(last, |parcel| parcel.position);
                    batch.skipped.extend(parcels.is_empty().then_some(last));
                    batch.coming.extend((reached != last).then_some(last));
                    batch.parcels.extend(parcels);
                    passed_on.add(reached);
                }
                offers.add(&batch.parcels, Instant::now());
                has_more |= !batch.coming.is_empty();
                started.extend((!started.contains(&group)).then_some(group));
                self.tell(Input::Stored(Stored { group, batch, is_started, as_of, is_polled: false }));
            }
            if has_more {
                tokio::task::yield_now().await;
                continue;
            }
            let woken = async {
                tokio::select! {
                    biased;
                    () = changed => {}
                    () = self.store_hurried.notified() => {}
                }
            };
            timeout(REVIEW, woken).await.ok();
        }
    }

    /// Some of the packs from `first` to `last`. None, if the disk would hold up the other streams.
    async fn cut_new(&self, first: u64, last: Position) -> Vec<Parcel> {
        let read =
            timeout(REVIEW, self.store.read(last.stream, first..last.number + 1, FETCH_BYTES / 4)).await;
        let packs = read.ok().and_then(Result::ok).unwrap_or_default();
        let bytes = packs.iter().map(|pack| bytes_of(pack)).sum();
        let (places, store) = (self.places.clone(), self.store.clone());
        let own = self.views.newest().map(|live| live.shards).unwrap_or_default();
        let topology = self.peers.topology();
        let has_neighbours =
            topology.layout().in_region(&topology.layout().node(self.peers.me).region).count() > 1;
        let cut = move || {
            let cut = |pack: Arc<Pack>| {
                let label = store.label(pack.position);
                let ops = places.decode(&pack, &label)?;
                // To encode a large one later would hold up the feed.
                let is_wanted = has_neighbours || bytes_of(&pack) > MESSAGE_BYTES;
                Ok(Parcel::of_news(pack, label, ops, own, is_wanted))
            };
            packs.into_iter().map(cut).collect::<Result<_>>()
        };
        sized(bytes, cut).await.unwrap_or_default()
    }
}
