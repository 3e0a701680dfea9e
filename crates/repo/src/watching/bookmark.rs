//! Where a watch has got to.

use std::fmt;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ogv_core::api::{Gist, NoticeCursor};
use ogv_core::{Cut, Result, Token, codec, fail};
use parking_lot::Mutex;

use crate::watching::hearing::CatchUp;

/// Whatever wants only a token passes over what follows this.
const SEPARATOR: &str = "~~~";

/// Watching from this goes on with no gap and no repeat, at any node. Its text is also a token, of its [`cut`](Self::cut).
#[derive(Clone, Default)]
pub struct Bookmark {
    /// It has all that has been told.
    pub cut: Token,
    /// An author is told at once, and so before all of that cut's notices are in.
    pub(super) cursor: Option<NoticeCursor>,
    /// The work on a gap that was under way. It is taken by the first who goes on from here.
    pub(super) catch_up: Option<Arc<Mutex<Option<CatchUp>>>>,
}

impl Bookmark {
    /// `text` is what a user gave to go on after, and `cut` is what that names.
    pub fn named(text: &str, cut: Token) -> Result<Self> {
        let Some((_, rest)) = text.split_once(SEPARATOR).filter(|_| text.parse::<Token>().is_ok()) else {
            return Ok(cut.into());
        };
        let decoded = URL_SAFE_NO_PAD.decode(rest).ok().and_then(|bytes| codec::decode(&bytes).ok());
        let Some::<(Option<Cut>, Vec<Gist>)>((packs, heard)) = decoded else {
            fail!(Malformed, "{text:?} is not a watch's token"; "copy one whole");
        };
        let since = Token { cluster: cut.cluster, packs: packs.unwrap_or_else(|| cut.packs.clone()) };
        Ok(Self { cut, cursor: Some(NoticeCursor { since, heard, place: None }), catch_up: None })
    }
}

impl From<Token> for Bookmark {
    fn from(cut: Token) -> Self {
        Self { cut, ..Self::default() }
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(NoticeCursor { since, heard, .. }) = &self.cursor else { return self.cut.fmt(out) };
        let rest = codec::encode(&(Some(&since.packs).filter(|&packs| *packs != self.cut.packs), heard));
        write!(out, "{}{SEPARATOR}{}", self.cut, URL_SAFE_NO_PAD.encode(rest))
    }
}

impl fmt::Debug for Bookmark {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}

impl PartialEq for Bookmark {
    fn eq(&self, other: &Self) -> bool {
        self.to_string() == other.to_string()
    }
}
