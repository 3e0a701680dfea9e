//! Names for exact sets of operations.

use futures::TryStreamExt;
use ogv_core::api::{Ack, Call, Tagged};
use ogv_core::{Body, Position, Result, Tag, Token, fail};

use crate::{Client, reply};

impl Client {
    /// Names the operations in this client's cut. Gives the tag's operation, and the token that it names.
    pub async fn tag(&self, name: &str) -> Result<(Ack, Token)> {
        if !self.live().tags_named(Some(name.into())).await?.is_empty() {
            fail!(Invalid, "the tag {name:?} exists, and a tag never moves; choose another name");
        }
        let (cut, token) = self.cut().await?;
        let frontier = self.at(token.clone()).digest().await?.0.frontier;
        Ok((self.write(Body::Tag(Tag { name: name.into(), cut, frontier })).await?, token))
    }

    /// Oldest first.
    pub async fn tags(&self) -> Result<Vec<Tagged>> {
        self.tags_named(None).await
    }

    async fn tags_named(&self, name: Option<String>) -> Result<Vec<Tagged>> {
        let call = move |last: Option<&Tagged>, _| Call::Tags {
            name: name.clone(),
            after: last.map(|it| (it.stamp, it.op)),
        };
        self.pages(call, |reply| Ok(reply!(reply, Tags))).try_concat().await
    }

    /// Reads exactly at a token, given as text, or at the tag of that name.
    pub async fn at_named(&self, token_or_tag: &str) -> Result<Client> {
        if let Ok(token) = token_or_tag.parse() {
            return Ok(self.at(token));
        }
        let named = self.live().tags_named(Some(token_or_tag.into())).await?;
        let Some(first) = named.first() else {
            fail!(NotFound, "{token_or_tag:?} is neither a whole token nor a tag; check its spelling")
        };
        // Two regions can each take a name before hearing of the other. Choosing one would move the tag.
        if named.iter().any(|other| other.tag.frontier != first.tag.frontier) {
            fail!(
                Ambiguous,
                "tags named {token_or_tag:?} were made at once, of different operations; \
                 give the token of the one you mean, from `ogv tag --json`"
            );
        }
        self.live().at_tag(first).await
    }

    async fn at_tag(&self, tagged: &Tagged) -> Result<Client> {
        if tagged.is_here {
            return Ok(self.at(tagged.token.clone()));
        }
        // An import sends a tag just after its operations, which have other positions here.
        let (present, token) = self.cut().await?;
        for &copy in &tagged.copies {
            let mut packs = present.meet(&tagged.tag.cut);
            packs.add(Position { number: copy.number - 1, ..copy });
            let exact = self.at(Token { packs, ..token.clone() });
            if exact.digest().await?.0.frontier == tagged.tag.frontier {
                return Ok(exact);
            }
        }
        // Or the tag came sooner than its packs.
        self.everything().await?;
        if self.cut().await?.0.covers(&tagged.tag.cut) {
            return Ok(self.at(tagged.token.clone()));
        }
        fail!(
            NotFound,
            "the tag {:?} was made in another cluster, and no cut of this one has just its operations; \
             read at it there, or in a copy made with `ogv serve --restore`",
            tagged.tag.name
        )
    }
}
