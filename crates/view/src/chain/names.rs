//! A file's names along their chain, in the smallest form that can take them.

use std::sync::Arc;

use ogv_core::Result;
use ogv_reduce::{FirstName, Names};

use super::{Chain, Chains, Link, Reduced, TrackId};

pub enum Naming {
    /// With the offset of the last link that it has.
    First(FirstName, u64),
    /// A reader takes a share and lets go of the file's lock. Whoever then moves it on copies it first.
    Track(Arc<Reduced>),
}

impl Naming {
    pub fn through(&self) -> u64 {
        match self {
            Naming::First(_, through) => *through,
            Naming::Track(reduced) => reduced.progress.through,
        }
    }

    pub fn track(&self) -> Option<&Arc<Reduced>> {
        if let Naming::Track(reduced) = self { Some(reduced) } else { None }
    }

    /// Roughly the bytes that it has on the heap.
    pub fn weight(&self) -> usize {
        match self {
            Naming::First(name, _) => name.weight(),
            Naming::Track(reduced) => size_of::<Reduced>() + reduced.track.weight(),
        }
    }
}

impl Chains {
    /// With every link of `chain`. `created` is what the first comes to, if that is known.
    pub fn load_names(&self, id: TrackId, chain: &Chain, created: Option<FirstName>) -> Result<Naming> {
        if chain.head != 0 {
            return Ok(Naming::Track(Arc::new(self.reduce(id, chain, chain.tail)?)));
        }
        let links = self.links_between(id, 0, chain.tail, None)?;
        let (created, patch) = match links.first() {
            Some(first) if created.is_none() => {
                let patch = self.patch(id, first, &mut self.decoder(id))?;
                (FirstName::of(&patch, self.receipt(&patch, first)), Some(patch))
            }
            first => (first.and(created), None),
        };
        if let Some(mut name) = created
            && self.add_to_name(id, &mut name, &links[1..])?.is_empty()
        {
            return Ok(Naming::First(name, chain.tail));
        }
        let mut reduced = self.reduce(id, chain, 0)?;
        self.add(&mut reduced, &links, patch, None, &mut None)?;
        Ok(Naming::Track(Arc::new(reduced)))
    }

    /// Adds links for as long as it can take them, and gives the rest.
    pub fn add_to_name<'a>(
        &self,
        id: TrackId,
        name: &mut FirstName,
        links: &'a [Link],
    ) -> Result<&'a [Link]> {
        let mut decoder = self.decoder(id);
        for (at, link) in links.iter().enumerate() {
            let patch = self.patch(id, link, &mut decoder)?;
            if !name.add(&patch, self.receipt(&patch, link)) {
                return Ok(&links[at..]);
            }
        }
        Ok(&[])
    }

    /// The track of `names`, which stay in that form.
    pub fn name_track<'a>(
        &self,
        id: TrackId,
        chain: &Chain,
        names: &'a mut Naming,
    ) -> Result<&'a mut Arc<Reduced>> {
        if let Naming::First(_, through) = *names {
            *names = Naming::Track(Arc::new(self.reduce(id, chain, through)?));
        }
        let Naming::Track(reduced) = names else { unreachable!("it has just become one") };
        Ok(reduced)
    }

    pub fn with_names<T>(&self, names: &Naming, ask: impl FnOnce(Names) -> T) -> T {
        match names {
            Naming::First(name, _) => ask(Names::First(name)),
            Naming::Track(reduced) => ask(Names::Track(&reduced.track, &self.archive(reduced))),
        }
    }
}
