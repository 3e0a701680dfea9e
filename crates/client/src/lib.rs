//! The Rust client of ogv, version control for fleets of coding agents.
//!
//! A [`Client`] acts for one key. It signs locally, retries, moves to another node when one is down, and
//! always sees its own writes. Get one from [`Home::connect`].
//!
//! # Landing a change
//!
//! Read each file, say what should become of it, and land the [`Plan`]. A change to several files lands
//! whole or is held whole. Being held is no error: [`Landed`] says what happened.
//!
//! ```no_run
//! use std::sync::Arc;
//!
//! use ogv_client::types::{Entry, Mode};
//! use ogv_client::{Change, Home, Options, Wish};
//!
//! # async fn example(url: &str) -> ogv_client::types::Result<()> {
//! let home = Home::locate()?;
//! let client = home.connect(url, home.key()?, Options::default()).await?;
//!
//! let limits = Arc::new(client.read_path("limits.toml").await?);
//! let raise = Wish::Replace { old: "retries = 3".into(), new: "retries = 5".into(), every: false };
//! let news = Entry { path: "NEWS.md".into(), mode: Mode::File };
//! let changes = vec![Change::To(limits, raise), Change::Create(news, "- Five retries\n".into())];
//!
//! let landed = client.land(client.plan(changes).await?, "Retry more").await?;
//! if landed.held {
//!     println!("saved, but held in {:?}", landed.conflicts);
//! }
//! # Ok(())
//! # }
//! ```
//!
//! # Deciding conflicts
//!
//! A listing has no text. [`Snapshot::sides`] fetches it, and a decision then covers only what that showed.
//!
//! ```no_run
//! use futures::TryStreamExt;
//! use ogv_client::report::Suggested;
//! use ogv_client::{Choice, Client, Listing};
//!
//! # async fn example(client: Client) -> ogv_client::types::Result<()> {
//! let mut open = client.list_conflicts(Listing { scope: "docs".into(), author: None });
//! while let Some(outline) = open.try_next().await? {
//!     let conflict = client.sides(&outline.seen).await?;
//!     if conflict.suggested == Suggested::All {
//!         let decided = client.choose(&conflict.seen, Choice::All, "Keep every entry").await?;
//!         if !decided.saved {
//!             println!("{} has changed since it was listed", conflict.path);
//!         }
//!     }
//! }
//! # Ok(())
//! # }
//! ```
//!
//! # Surviving a crash
//!
//! A write that gets no answer may still land, so never make the change a second time. Sign it, store the
//! [`Parcel`], and deliver that until it is confirmed. It applies once.
//!
//! ```no_run
//! use ogv_client::{Client, Parcel, Plan};
//!
//! # async fn example(client: Client, plan: Plan) -> Result<(), Box<dyn std::error::Error>> {
//! std::fs::write("change", client.sign(plan, "Retry more")?.to_bytes())?;
//!
//! // Now, or in a later process:
//! let landed = client.deliver(&Parcel::from_bytes(&std::fs::read("change")?)?).await?;
//! # Ok(())
//! # }
//! ```
//!
//! # Taking work back
//!
//! ```no_run
//! use ogv_client::{Client, Undo};
//!
//! # async fn example(client: Client) -> ogv_client::types::Result<()> {
//! let run = Undo { labels: [("run".into(), "42".into())].into(), ..Undo::default() };
//! let landed = client.land(client.plan_undo(&run).await?, "Take back run 42").await?;
//! for left in &landed.left {
//!     println!("{}: {}", left.path, left.reason);
//! }
//! # Ok(())
//! # }
//! ```

/// Ids, paths, tokens, errors, and the other plain types that calls take and give.
pub use ogv_core as types;
/// Drafts, for a caller that makes its own hunks.
pub use ogv_edit as edit;
#[doc(inline)]
pub use ogv_repo::*;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/rust-client.md")]
struct Manual;
