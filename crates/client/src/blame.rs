//! Who wrote each line, by name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use ogv_core::api::{Author, Call, Target};
use ogv_core::{FileView, OpId, Result, Source, Token, Wanted, fail, split_lines};
use rustc_hash::FxHashSet;

use crate::{Client, reply};

/// Some grants, by id. They come from a cache, so `revoked` may be out of date.
#[derive(Clone, Debug, Default)]
pub struct Authors(pub BTreeMap<OpId, Arc<Author>>);

impl Authors {
    /// Panics unless `grant` was asked for.
    pub fn get(&self, grant: OpId) -> &Author {
        &self.0[&grant]
    }

    /// The vouched name if there is one, or else the name in the grant.
    pub fn name<'a>(&'a self, source: &'a Source) -> &'a str {
        source.vouched.as_deref().unwrap_or(&self.get(source.author).grant.name)
    }
}

#[derive(Clone, Debug)]
pub struct Blame {
    pub view: FileView,
    pub authors: Authors,
    pub token: Token,
}

#[derive(Clone, Copy, Debug)]
pub struct BlameLine<'a> {
    /// Counted from 0.
    pub number: u32,
    /// With its line ending. Empty for a blob, which counts as one line.
    pub text: &'a [u8],
    /// The vouched name if there is one, or else the signer's.
    pub name: &'a str,
    pub source: &'a Source,
    pub signer: &'a Author,
}

impl Blame {
    pub fn lines(&self) -> impl Iterator<Item = BlameLine<'_>> {
        let texts = split_lines(&self.view.lines.text).chain([&[][..]]);
        let lines = self.view.authors(&self.view.lines).zip(texts).zip(self.view.first_line..);
        lines.map(|((source, text), number)| {
            let (name, signer) = (self.authors.name(source), self.authors.get(source.author));
            BlameLine { number, text, name, source, signer }
        })
    }
}

impl Client {
    /// `lines` is counted from 0, and `None` is the whole file.
    pub async fn blame(&self, target: Target, lines: Option<Range<u32>>) -> Result<Blame> {
        let (view, token) = self.read_with_token(target, Wanted { lines, ..Wanted::default() }).await?;
        Ok(Blame { token, authors: self.authors_of(&view).await?, view })
    }

    /// The grants of all the edits that `view` refers to.
    pub async fn authors_of(&self, view: &FileView) -> Result<Authors> {
        self.authors(FxHashSet::from_iter(view.sources.iter().map(|source| source.author))).await
    }

    /// These grants. Each is fetched once for the whole [`Cluster`](crate::Cluster).
    pub async fn authors(&self, grants: impl IntoIterator<Item = OpId>) -> Result<Authors> {
        let (grants, cache) = (BTreeSet::from_iter(grants), &self.cluster.0.authors);
        let unknown =
            Vec::from_iter(grants.iter().copied().filter(|grant| !cache.read().contains_key(grant)));
        if !unknown.is_empty() {
            let fetched = reply!(self.call(Call::Authors { grants: unknown }).await?.reply, Authors);
            cache.write().extend(fetched.into_iter().map(|author| (author.id, Arc::new(author))));
        }
        let cache = cache.read();
        let cached = |grant| match cache.get(&grant) {
            Some(author) => Ok((grant, author.clone())),
            None => fail!(NotFound, "{grant} is not a grant in this repository"),
        };
        grants.into_iter().map(cached).collect::<Result<_>>().map(Authors)
    }
}
