//! Tags, and the cuts that they name.

use futures::TryStreamExt;
use ogv_core::api::{Call, Tagged};
use ogv_core::{Body, OpId, Position, Result, Token, fail};

use crate::{Client, reply, wrong_reply};

impl Client {
    /// Those of one name, or all. Oldest first.
    #[ogv_core::boxed]
    pub async fn tags_named(&self, name: Option<String>) -> Result<Vec<Tagged>> {
        let call = move |last: Option<&Tagged>, _| Call::Tags {
            name: name.clone(),
            after: last.map(|it| (it.stamp, it.op)),
        };
        self.pages(call, |reply| Ok(reply!(reply, Tags))).try_concat().await
    }

    /// The cut that the tag with this operation names. This client must have that operation.
    #[ogv_core::boxed]
    pub async fn cut_of_tag(&self, op: OpId) -> Result<Token> {
        let Body::Tag(tag) = self.operation(op).await?.op.body else {
            fail!(Invalid, "the branch starts from {}, which is no tag", op.short(); "use another name");
        };
        let named = self.tags_named(Some(tag.name)).await?;
        self.live().token_of_tag(named.iter().find(|it| it.op == op).ok_or_else(wrong_reply)?).await
    }

    /// The cut of this cluster that has just the operations that a tag names.
    #[ogv_core::boxed]
    pub async fn token_of_tag(&self, tagged: &Tagged) -> Result<Token> {
        if tagged.is_here {
            return Ok(tagged.token.clone());
        }
        // An import sends a tag just after its operations, which have other positions here.
        let (present, token) = self.cut().await?;
        for &copy in &tagged.copies {
            let mut packs = present.meet(&tagged.tag.cut);
            packs.add(Position { number: copy.number - 1, ..copy });
            let exact = self.at(Token { packs, ..token.clone() });
            if exact.digest_from_anywhere().await?.0.frontier == tagged.tag.frontier {
                return Ok(exact.token());
            }
        }
        // Or the tag came sooner than its packs.
        self.acknowledged().await?;
        if self.cut().await?.0.covers(&tagged.tag.cut) {
            return Ok(tagged.token.clone());
        }
        fail!(
            NotFound,
            "the tag {:?} was made in another cluster or before a loss, and no cut of this one has just its operations", tagged.tag.name; "read at it in a cluster that is restored from a backup which has it"
        )
    }
}
