//! The checks on an operation that need no other operation.

use std::collections::BTreeSet;

use crate::branch::Act;
use crate::{
    Body, Claim, Edit, EditId, Format, Kind, Level, Limits, Manner, OpId, Operation, POLICY, Piece, Raise,
    RepoPath, Result, Span, fail, limits,
};

pub(crate) fn ascends<T: Ord>(items: &[T]) -> bool {
    items.is_sorted_by(|a, b| a < b)
}

fn copies(edit: &Edit) -> impl Iterator<Item = &Span> {
    edit.pieces().filter_map(|piece| if let Piece::Copy(span) = piece { Some(span) } else { None })
}

fn spends(edit: &Edit) -> impl Iterator<Item = &Span> {
    edit.hunks().iter().flat_map(|hunk| &hunk.spends)
}

impl Operation {
    /// Refuses what is not part of the format: every decoded operation has passed this.
    pub(crate) fn check_form(&self) -> Result<()> {
        if !ascends(&self.parents) || self.has_parent(&self.author) {
            fail!(NotCanonical, "parents must be ascending, without repeats and without the author's grant");
        }
        if !self.body.named().iter().all(|op| self.has_parent(op)) {
            fail!(
                NotCanonical,
                "the parts, claims and held edits that an operation names must be its parents"
            );
        }
        self.check_body()?;
        self.body.written().iter().try_for_each(|edit| self.check_edit(edit))
    }

    fn has_parent(&self, op: &OpId) -> bool {
        self.parents.binary_search(op).is_ok()
    }

    fn check_body(&self) -> Result<()> {
        if let Some(grant) = self.grant()
            && (grant.kind == Kind::Node || self.limits().is_some())
            && (grant.admin || grant.kind == Kind::Node && (grant.vouch || self.limits().is_some()))
        {
            fail!(
                Malformed,
                "an admin's key has no limits, and a node's has neither limits nor other rights"
            );
        }
        match &self.body {
            Body::Genesis { policy, .. } if *policy != POLICY => fail!(
                UnsupportedVersion,
                "policy version {policy} is not supported: this release has {POLICY}";
                "upgrade ogv"
            ),
            Body::Genesis { level, .. } | Body::Level(Raise { level, .. }) if *level > Level::KNOWN => fail!(
                UnsupportedVersion,
                "feature level {level} is not supported: this release knows {}", Level::KNOWN;
                "upgrade ogv"
            ),
            Body::Genesis { level, .. } | Body::Level(Raise { level, .. })
                if *level < self.format.level() =>
            {
                fail!(
                    NotCanonical,
                    "format {} starts at feature level {}",
                    self.format as u8,
                    self.format.level()
                )
            }
            body if self.format == Format::Two && body.level() >= Level::FORMAT_3 => {
                fail!(NotCanonical, "the operation needs format 3")
            }
            Body::Publish(parts) if !ascends(parts) => {
                fail!(NotCanonical, "published parts must be parents, ascending and without repeats")
            }
            Body::Hold(held) if held.is_empty() || !ascends(held) => {
                fail!(NotCanonical, "a hold names one edit or more, ascending and without repeats")
            }
            Body::Claim(claim) if self.format >= Format::Three && !claim.moves.is_empty() => {
                fail!(NotCanonical, "a claim of format 3 has no `moves`"; "create a note at the directory's old path")
            }
            Body::Claim(claim) => check_claim(claim),
            Body::Branch(branch) => branch.check(),
            Body::Protect(rule) => rule.check(),
            Body::LimitedGrant(_, limits) if *limits == Limits::default() => {
                fail!(NotCanonical, "a limited grant must have a limit")
            }
            Body::Genesis { .. }
            | Body::Grant(_)
            | Body::Revoke(_)
            | Body::Tag(_)
            | Body::Chunk(_)
            | Body::Edits(_)
            | Body::Staged(_)
            | Body::Publish(_)
            | Body::Level(_)
            | Body::Hold(_)
            | Body::Part(_)
            | Body::Step { .. }
            | Body::Refuse { .. }
            | Body::LimitedGrant(..) => Ok(()),
        }
    }

    fn check_edit(&self, edit: &Edit) -> Result<()> {
        // An empty file that is held again has no lines by which to name its author.
        let is_empty_copy = self.format >= Format::Three
            && matches!(edit, Edit::Create { content: None, .. })
            && edit.held_again().is_some();
        let credited = edit.terms().credits.iter().map(|credit| &credit.lines).filter(|_| !is_empty_copy);
        if (spends(edit).chain(copies(edit)).chain(credited))
            .any(|span| span.count == 0 || span.start.checked_add(span.count).is_none())
            || edit.pieces().any(|piece| matches!(piece, Piece::Text(text) if text.is_empty()))
        {
            fail!(NotCanonical, "an edit holds an empty or overflowing span, or an empty text");
        }
        if matches!(edit, Edit::Create { content: Some(Piece::Copy(_)), .. }) {
            fail!(Malformed, "a new file has no lines to copy");
        }
        if !edit.blobs().flat_map(|blob| &blob.chunks).all(|chunk| self.has_parent(chunk)) {
            fail!(Malformed, "each chunk of a blob must be a parent");
        }
        if !edit.has_sound_credits() {
            fail!(Malformed, "an edit's credits must ascend, and cover only lines whose text it holds");
        }
        if matches!(edit, Edit::Name { change: Some(change), .. } if !ascends(&change.seen_short)) {
            fail!(NotCanonical, "the short ids that a delete has seen must ascend, without repeats");
        }
        self.check_notes(edit)?;
        let inserts = crate::Hunk::has_one_gap;
        match edit.terms().manner {
            Manner::Waits if self.is_claimed() => fail!(Malformed, "an edit in a claim cannot wait"),
            Manner::Loose if self.format >= Format::Three => {
                fail!(NotCanonical, "format 3 has no loose edits"; "make it an entry")
            }
            Manner::Loose
                if !self.is_claimed() || edit.hunks().is_empty() || !edit.hunks().iter().all(inserts) =>
            {
                fail!(Malformed, "only an edit in a claim that does nothing but insert lines can be loose")
            }
            Manner::Entry | Manner::Yields if self.format < Format::Three => {
                fail!(NotCanonical, "an entry, or an edit that yields, needs format 3")
            }
            Manner::Yields if self.is_claimed() || edit.hunks().is_empty() || !edit.settles().is_empty() => {
                fail!(Malformed, "only an edit of lines that is in no claim and settles nothing can yield")
            }
            Manner::Entry if !edit.can_be_entry() && self.work().is_none() => {
                fail!(Malformed, "only an edit that does nothing but insert whole lines can be an entry")
            }
            Manner::Defers
                if self.format < Format::Three
                    || edit.entry().is_none()
                    || matches!(edit, Edit::Create { .. }) =>
            {
                fail!(Malformed, "only a name edit of format 3 that gives a path can defer")
            }
            _ => Ok(()),
        }
    }

    fn check_notes(&self, edit: &Edit) -> Result<()> {
        if !edit.has_notes() {
            return Ok(());
        }
        if self.format < Format::Three {
            fail!(NotCanonical, "notes need format 3");
        }
        let Some(entry) = edit.entry().filter(|_| ascends(&edit.terms().passes)) else {
            fail!(
                NotCanonical,
                "only an edit that gives a path passes notes, and those ascend without repeats"
            );
        };
        if entry.is_note() && !self.is_claimed() && self.work().is_none() {
            fail!(Malformed, "only a claim can leave a note");
        }
        if entry.is_note()
            && matches!(edit, Edit::Create { .. })
            && edit.leads_to().is_none_or(|to| to.is_within(&entry.path))
        {
            fail!(Malformed, "the text of a note must be a path outside its own");
        }
        Ok(())
    }

    /// Refuses unsafe paths and keys, and anything past the [`limits`].
    pub fn check_limits(&self) -> Result<()> {
        if let Some((what, size, limit)) = self.sizes().iter().find(|(_, size, limit)| size > limit) {
            fail!(TooLarge, "the operation has {size} {what}, and the limit is {limit}"; "make it smaller");
        }
        if let Some(name) = self.names().find(|name| name.is_empty() || name.contains(char::is_control)) {
            fail!(Malformed, "the name {name:?} is empty or holds a control character"; "choose another");
        }
        if let Some(key) = self.grant().map(|grant| grant.key).filter(|key| key.is_weak()) {
            fail!(Malformed, "anyone can sign as the key {key}"; "grant one that `ogv key new` made");
        }
        let moves = self.claim().into_iter().flat_map(|claim| &claim.moves).flat_map(|it| [&it.from, &it.to]);
        self.body.written().iter().filter_map(Edit::leads_to).try_for_each(|to| to.check())?;
        let entries = self.body.written().iter().filter_map(Edit::entry).map(|entry| &entry.path);
        let protected = self.rule().into_iter().flat_map(|rule| &rule.paths);
        let scopes = self
            .key_paths()
            .iter()
            .chain(self.paths_read())
            .chain(protected)
            .filter(|path| !path.0.is_empty());
        entries.chain(moves).chain(scopes).try_for_each(RepoPath::check)
    }

    fn rule(&self) -> Option<&crate::branch::Protect> {
        if let Body::Protect(rule) = &self.body { Some(rule) } else { None }
    }

    fn test(&self) -> Option<&crate::branch::Test> {
        if let Act::Test(test) = &self.branch()?.act { Some(test) } else { None }
    }

    fn key_paths(&self) -> &[RepoPath] {
        self.limits().and_then(|limits| limits.write.as_deref()).unwrap_or_default()
    }

    fn paths_read(&self) -> &[RepoPath] {
        self.claim().and_then(|claim| claim.read.as_ref()).map_or(&[], |read| &read.paths)
    }

    fn names(&self) -> impl Iterator<Item = &String> {
        let tag = if let Body::Tag(tag) = &self.body { Some(&tag.name) } else { None };
        let credited =
            self.body.written().iter().flat_map(|edit| &edit.terms().credits).flat_map(|it| &it.vouched);
        let tests =
            self.rule().into_iter().flat_map(|rule| &rule.tests).chain(self.test().map(|it| &it.name));
        self.vouched
            .iter()
            .chain(tag)
            .chain(self.grant().map(|grant| &grant.name))
            .chain(credited)
            .chain(tests)
    }

    /// What is limited, how much of it there is, and the limit.
    fn sizes(&self) -> [(&'static str, u64, u64); 13] {
        let edits = self.body.written();
        let (parents, told) = match self.format {
            Format::One => {
                let changed = edits.iter().filter_map(|edit| match edit {
                    Edit::Content { file, .. } | Edit::Name { file, .. } => Some(file),
                    Edit::Create { .. } => None,
                });
                (limits::PARENTS, changed.collect::<BTreeSet<&EditId>>().len() * self.parents.len())
            }
            Format::Two | Format::Three => (limits::PARENTS_2, 0),
        };
        let rows = self.work().into_iter().flat_map(|work| &work.anchors).flat_map(|anchor| &anchor.rows);
        let spanned = edits
            .iter()
            .flat_map(|edit| spends(edit).chain(copies(edit)))
            .chain(rows.flat_map(|row| &row.removes));
        let branches = self.merging().map(|it| it.merges.len()).or(self.test().map(|it| it.states.len()));
        let ruled =
            self.rule().map(|it| it.paths.len() + it.reviewers.len() + it.tests.len() + it.testers.len());
        let ruled = ruled.or(self.merging().map(|it| it.tests.len()));
        let labels = self.labels.iter().flat_map(<[_; 2]>::from).chain(&self.nonce);
        let longest = self.names().chain(labels).map(String::len).max();
        let labels = self.labels.len() + usize::from(self.nonce.is_some());
        let largest = edits.iter().flat_map(Edit::blobs).map(|blob| blob.size).max();
        let listed = self.claim().into_iter().flat_map(|claim| &claim.lists).map(|it| u64::from(it.count));
        let paths = self.paths_read().len().max(self.claim().map_or(0, |claim| claim.moves.len()));
        let held = if let Body::Hold(held) = &self.body { held.len() } else { 0 };
        [
            ("parents", self.parents.len() as u64, parents as u64),
            ("edits", edits.len().max(held) as u64, limits::EDITS as u64),
            ("files times parents", told as u64, limits::FILES_TIMES_PARENTS as u64),
            ("gaps spent and lines copied", spanned.map(|span| u64::from(span.count)).sum(), limits::SPANNED),
            ("bytes of message", self.message.len() as u64, limits::MESSAGE_BYTES as u64),
            ("labels", labels as u64, limits::LABELS as u64),
            ("bytes in a name or label", longest.unwrap_or(0) as u64, limits::NAME_BYTES as u64),
            ("bytes in one file", largest.unwrap_or(0), limits::FILE_BYTES),
            ("listed edits", listed.sum(), limits::LISTED),
            ("directories moved or paths read", paths as u64, limits::CLAIM_PATHS as u64),
            ("paths that the key may change", self.key_paths().len() as u64, limits::KEY_PATHS as u64),
            ("branches", branches.unwrap_or(0) as u64, limits::MERGED_BRANCHES as u64),
            ("paths, keys and tests", ruled.unwrap_or(0) as u64, limits::RULE_ITEMS as u64),
        ]
    }
}

fn check_claim(claim: &Claim) -> Result<()> {
    if claim.lists.iter().any(|it| it.count == 0 || it.start.checked_add(it.count).is_none())
        || !claim.lists.is_sorted_by(|a, b| (a.op, a.start + a.count) < (b.op, b.start))
    {
        fail!(
            NotCanonical,
            "the stretches of edits that a claim lists must ascend, and not be empty or touch"
        );
    }
    if matches!(claim.driver, crate::Driver::Attempt(_)) && (claim.first.is_none() || !claim.edits.is_empty())
    {
        fail!(Malformed, "an attempt has the age of its change, and no edits of its own");
    }
    if claim.edits.is_empty() && claim.lists.is_empty() {
        fail!(Malformed, "a claim must list an edit");
    }
    if let crate::Driver::Change(allowance) = &claim.driver {
        allowance.merging.iter().try_for_each(|merging| merging.check(claim, allowance))?;
    }
    Ok(())
}
