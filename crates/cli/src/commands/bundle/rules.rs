//! Which of a cluster's rules bind an import: all but those that it brings itself, which were kept where it was made.
//!
//! A cluster cannot tell an interrupted import's rules from a finished one's. So an import notes its own until it ends.

use std::path::PathBuf;

use anyhow::Result;
use ogv_client::{Client, Home};
use ogv_core::api::Protection;
use ogv_core::branch::{Protect, scope_in_words};
use ogv_core::{Cut, Hash, OpId, Token, fail};

use crate::output;

pub struct Rules {
    pub own: Vec<OpId>,
    pub binding: Vec<Protection>,
    note: Option<PathBuf>,
}

impl Rules {
    /// For bundles with these packs and these rules.
    pub async fn of(client: &Client, packs: &Cut, brought: &[(OpId, Protect)]) -> Result<Self> {
        let name = Hash::of(Token { packs: packs.clone(), ..client.token() }.to_string().as_bytes());
        let note = Home::locate().ok().map(|home| home.0.join("imports").join(format!("{name}.rules")));
        let noted = note.as_ref().and_then(|note| std::fs::read_to_string(note).ok()).unwrap_or_default();
        let mut binding = client.protections().await?;
        binding.retain(|rule| !noted.contains(&rule.op.to_string()));
        let own = brought.iter().map(|(op, _)| *op).filter(|op| binding.iter().all(|rule| rule.op != *op));
        Ok(Self { own: own.collect(), binding, note })
    }

    pub fn check_endings(&self, brought: &[(OpId, Protect)], overrides_rules: bool) -> Result<()> {
        for old in &self.binding {
            let Some((op, _)) = brought.iter().find(|(_, new)| new.replaces.contains(&old.op)) else {
                continue;
            };
            let paths = Vec::from_iter(old.rule.paths.iter().map(scope_in_words)).join(", ");
            if !overrides_rules {
                fail!(
                    Forbidden,
                    "nothing is imported, as operation {} ends or replaces the rule that protects {paths}", op.short();
                    "to take that too, give --override-rules"
                );
            }
            output::warn(&format!("the bundle ends or replaces the rule that protects {paths}"));
        }
        Ok(())
    }

    /// Without its note, a later run is only bound by more rules.
    pub fn begin(&self) {
        if let Some(note) = self.note.as_ref().filter(|note| !self.own.is_empty() && !note.exists()) {
            note.parent().map(std::fs::create_dir_all);
            std::fs::write(note, String::from_iter(self.own.iter().map(|op| format!("{op}\n")))).ok();
        }
    }

    pub fn end(self) {
        self.note.map(std::fs::remove_file);
    }
}
