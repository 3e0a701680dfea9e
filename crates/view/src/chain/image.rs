//! Bringing a file's image along the chain of its content.

use ogv_core::{Patch, Result, codec};
use ogv_reduce::{Frame, Image};

use super::checkpoint::Head;
use super::{Chain, Chains, Changes, Link, Prepared, Progress, Reduced, TrackId, with_edits};
use crate::storage::{decode, uncompressed};
use crate::timeline::Snapshot;

/// An image, and how far along its chain that is.
pub struct Imaged {
    pub image: Image,
    pub progress: Progress,
}

/// The links that an image has not taken, with the patch of the first if that was looked at.
pub struct Refused<'a>(pub &'a [Link], pub Option<Patch>);

impl Chains {
    /// An image from the newest checkpoint, or else from the first link. If that took a track, it comes too.
    pub fn load_image(&self, id: TrackId, chain: &Chain) -> Result<(Imaged, Vec<Link>, Option<Reduced>)> {
        let head = self.head_by(id, chain, chain.tail, false)?;
        self.begin_image(id, &head, self.links_between(id, head.through, chain.tail, None)?)
    }

    /// Also gives the links that are still to be added.
    fn begin_image(
        &self,
        id: TrackId,
        head: &Head,
        mut links: Vec<Link>,
    ) -> Result<(Imaged, Vec<Link>, Option<Reduced>)> {
        if !head.is_track {
            let (state, progress) = self.saved(id, head)?;
            return Ok((Imaged { image: decode(&state)?, progress }, links, None));
        }
        let first = Vec::from_iter(links.drain(..links.len().min(usize::from(head.offset == 0))));
        if let Some(imaged) = first.first().map(|link| self.created(id, head, link)).transpose()?.flatten() {
            return Ok((imaged, links, None));
        }
        let mut reduced = self.restore(id, head)?;
        self.add(&mut reduced, &first, None, None, &mut None)?;
        let image = Image::of(&reduced.track, &self.archive(&reduced))?;
        Ok((Imaged { image, progress: reduced.progress }, links, Some(reduced)))
    }

    /// The image after a chain's first link, unless that takes a track. The text of a large new file is logged
    /// compressed, which is how its image wants it.
    fn created(&self, id: TrackId, empty: &Head, link: &Link) -> Result<Option<Imaged>> {
        let (compressor, (head, logged)) = (&self.storage.compressor, self.decoder(id).head(link)?);
        let plain = compressor.expand(&logged)?;
        let frame = compressor.standard_frame(&logged).map(|packed| Frame { packed, plain: &plain });
        let (patch, mut progress) = (with_edits(head, &plain)?, Progress::from(id, empty, 0));
        progress.pass(link);
        Ok(Image::created(&patch, self.receipt(&patch, link), frame).map(|image| Imaged { image, progress }))
    }

    /// Adds links for as long as the image can take them by itself.
    pub fn add_to_image<'a>(&self, imaged: &mut Imaged, links: &'a [Link]) -> Result<Option<Refused<'a>>> {
        let (id, mut decoder) = (imaged.progress.id, self.decoder(imaged.progress.id));
        for (at, link) in links.iter().enumerate() {
            let patch = self.patch(id, link, &mut decoder)?;
            // Its changes are only those of pending claims, which no index has.
            if imaged.image.add(&patch, self.receipt(&patch, link)).is_none() {
                return Ok(Some(Refused(&links[at..], Some(patch))));
            }
            imaged.progress.pass(link);
        }
        Ok(None)
    }

    /// Adds links to a track that is as far as the image, and so to the image.
    pub fn add_to_both(
        &self,
        imaged: &mut Imaged,
        reduced: &mut Reduced,
        Refused(links, first): Refused,
        changes: &mut Changes,
    ) -> Result<()> {
        self.add(reduced, links, first, Some(&mut imaged.image), changes)?;
        links.iter().for_each(|link| imaged.progress.pass(link));
        Ok(())
    }

    /// The image as it was at `snapshot`, unless that takes a track or a track is quicker.
    pub fn image_at(&self, id: TrackId, chain: &Chain, snapshot: &Snapshot) -> Result<Option<Image>> {
        let (head, tail) = self.head_at(id, chain, snapshot)?;
        if head.is_track && head.offset != 0 {
            return Ok(None);
        }
        let (mut imaged, links, _) =
            self.begin_image(id, &head, self.links_between(id, head.through, tail, Some(snapshot))?)?;
        Ok(self.add_to_image(&mut imaged, &links)?.is_none().then_some(imaged.image))
    }

    pub fn prepare_image(&self, imaged: &Imaged, chain: &Chain) -> Result<Option<Prepared>> {
        self.prepare(&imaged.progress, chain, false, || {
            (uncompressed(codec::encode(&imaged.image)), Vec::new())
        })
    }
}
