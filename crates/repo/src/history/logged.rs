//! History as users see it: each change once, with its author.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, future, stream};
use ogv_core::api::{By, LogFilter, OpKind, Phrases, SetFacts, Summary, Target};
use ogv_core::{Body, FileId, Level, OpId, Operation, Position, RepoPath, Result, Step, Token, error};
use regex_automata::meta::Regex;
use regex_syntax::ParserBuilder;
use regex_syntax::hir::literal::Extractor;
use regex_syntax::hir::{Hir, HirKind};

use crate::files::files_of;
use crate::history::log::no_lines;
use crate::landing::operations::parts_of;
use crate::report::Credit;
use crate::{Snapshot, Stream};

/// The entry of a change has all its files if it has at most so many parts, with so many edits.
const LISTED_PARTS: usize = 16;
const LISTED_EDITS: u64 = 10_000;
/// The entries that are looked up at once.
const AHEAD: usize = 32;

/// Which operations to list. One is listed if it meets every condition given.
#[derive(Clone, Debug, Default)]
pub struct Search {
    /// It changes a file that is or was within this. A file is followed across its renames.
    pub scope: RepoPath,
    /// In place of a scope: it changes this file.
    pub file: Option<FileId>,
    /// A name, `SPONSOR/NAME` or a public key.
    pub author: Option<String>,
    /// It has all of these labels.
    pub labels: BTreeMap<String, String>,
    /// Its stamp is in this range, in milliseconds since 1970.
    pub stamps: Option<Range<u64>>,
    /// Its message matches this regular expression, in which `^` and `$` match at each line.
    pub grep: Option<String>,
    /// That ignores case.
    pub ignore_case: bool,
    /// It is not in this cut.
    pub since: Option<Token>,
    /// That is a cut of another tree, so it has none of this branch's own work.
    pub since_is_elsewhere: bool,
    /// Goes on after this operation, which an earlier page ended with.
    pub after: Option<OpId>,
    /// Also lists the operations that only carry a change, such as the parts of a large one.
    pub with_carriers: bool,
}

/// An operation without its text.
#[derive(Clone, Debug)]
pub struct Logged {
    /// Its id, author and time.
    pub credit: Credit,
    /// What sort of operation it is.
    pub kind: OpKind,
    /// Its author's message.
    pub message: String,
    /// Such as the model and the run.
    pub labels: BTreeMap<String, String>,
    /// The operations that it builds on.
    pub parents: Vec<OpId>,
    /// Each with its path, or the last that it had. A very large change has the kind `Publish`, and only some or none.
    pub files: Vec<(FileId, RepoPath)>,
    /// It came too late or its condition failed, so it has changed nothing and is in no conflict.
    pub withdrawn: bool,
}

impl Search {
    /// From a time on, and before another, either of which may be open.
    pub fn between(from: Option<u64>, until: Option<u64>) -> Option<Range<u64>> {
        from.or(until).map(|_| from.unwrap_or(0)..until.unwrap_or(u64::MAX))
    }
}

impl Snapshot {
    /// A search for what the tree lacks that a token, a tag, an operation or a time names, if one is given.
    #[ogv_core::boxed]
    pub async fn search_since(&self, name: Option<&str>) -> Result<Search> {
        let Some(name) = name else { return Ok(Search::default()) };
        self.search_beyond(&Box::pin(self.at_named(name)).await?).await
    }

    /// A search for what `then` lacks. That is exact, and may be on another branch.
    #[ogv_core::boxed]
    pub async fn search_beyond(&self, then: &Snapshot) -> Result<Search> {
        let is_elsewhere = then.branch_name() != self.branch_name();
        let since = match then.branch_name() {
            Some(_) if is_elsewhere => Box::pin(then.branch_at()).await?.base.token(),
            _ => then.token(),
        };
        Ok(Search { since: Some(since), since_is_elsewhere: is_elsewhere, ..Search::default() })
    }

    /// Operations, newest first, all at one cut.
    pub fn search_log(&self, search: Search) -> Stream<Logged> {
        let client = self.clone();
        stream::once(async move { client.snapshot().await?.start_search(search).await }).try_flatten().boxed()
    }

    async fn start_search(self, search: Search) -> Result<Stream<Logged>> {
        let Search {
            scope,
            file,
            mut author,
            labels,
            stamps,
            grep,
            ignore_case,
            since,
            since_is_elsewhere,
            after,
            with_carriers,
        } = search;
        let (pattern, phrases) = grep.map(|it| message_pattern(&it, ignore_case)).transpose()?.unzip();
        let mut grants = BTreeSet::new();
        // A plain name needs no look-up, and may be one that an import vouched for.
        let is_plain = |who: &str| !who.contains('/') && !who.bytes().all(|byte| byte.is_ascii_hexdigit());
        if let Some(who) = author.clone().filter(|who| !is_plain(who)) {
            let called = self.all_called(&who).await?;
            if called.iter().any(|each| each.grant.name != who) {
                let names = BTreeSet::from_iter(called.iter().map(|each| each.grant.name.clone()));
                author = names.first().filter(|_| names.len() == 1).cloned();
                grants.extend(called.iter().map(|each| each.id));
            }
        }
        let scope = (!scope.0.is_empty()).then_some(scope);
        let by = match author {
            Some(name) if grants.is_empty() => Some(self.by_name(name).await?),
            _ => (!grants.is_empty()).then(|| By { grants: grants.into_iter().collect(), vouched: None }),
        };
        let file = if since.is_none() && file.is_none() { self.file_at(scope.as_ref()).await? } else { file };
        let up_to =
            OptionFuture::from(after.map(|op| self.entry_of(op))).await.transpose()?.unwrap_or_default();
        // A large change is found by what publishes it or, within a path, by its parts.
        let is_within = scope.is_some() || file.is_some();
        let folds = is_within && !with_carriers;
        let carrier = if is_within { OpKind::Publish } else { OpKind::Staged };
        let filter = LogFilter {
            on_branches: false,
            by,
            labels,
            stamps,
            scope: scope.unwrap_or_default(),
            file,
            since,
            up_to,
            by_date: false,
            phrases: phrases.flatten(),
            commit: None,
        };
        let log = match self.branch_name() {
            Some(_) => Box::pin(self.branch_log(filter, since_is_elsewhere, after)).await?,
            None => self.log_after(filter, after).await?,
        };
        let is_wanted = move |op: &Summary| with_carriers || op.kind != carrier && !is_scaffold(op);
        let log = log.try_filter(move |op| future::ready(is_wanted(op))).boxed();
        let log = if folds { self.folded(log, after).await? } else { log };
        let matches =
            move |op: &Summary| future::ready(pattern.as_ref().is_none_or(|it| it.is_match(&op.message)));
        let credited = log.try_filter(matches).map_ok(move |op| {
            // Within a path, a claim may stand for its own edits, though it has parts too.
            let (client, has_parts) = (
                self.clone(),
                op.kind == OpKind::Publish || folds && op.is_claimed && op.kind == OpKind::Edits,
            );
            async move {
                let op = if has_parts && !with_carriers { client.with_files_of_parts(op).await? } else { op };
                let may_be_claimed = op.is_claimed || op.kind == OpKind::Staged;
                let withdrawn = may_be_claimed && client.is_withdrawn(op.id).await?;
                Ok(Logged { withdrawn, ..client.credited(op).await? })
            }
        });
        Ok(credited.try_buffered(AHEAD).boxed())
    }

    /// The pack at which the log has `op`. A part or an attempt need not be where its change is.
    async fn entry_of(&self, op: OpId) -> Result<Vec<Position>> {
        let stamp = self.operation(op).await?.op.stamp;
        let filter = LogFilter { stamps: Some(stamp..stamp.saturating_add(1)), ..LogFilter::default() };
        match self.on_main().indexed(filter).try_filter(|it| future::ready(it.id == op)).try_next().await? {
            Some(entry) => Ok(vec![entry.listed.position]),
            None => self.listed_at(op).await,
        }
    }

    /// Has each change once, in place of its newest part. `log` goes on from the operation `after`.
    async fn folded(&self, log: Stream<Summary>, after: Option<OpId>) -> Result<Stream<Summary>> {
        let client = self.clone();
        let mut log = log.map_ok(move |op| client.clone().entry_of_whole(op)).try_buffered(AHEAD).boxed();
        // Others may have come between staged parts and what published them.
        if let Some(last) = after
            && let Body::Publish(_) = self.operation(last).await?.op.body
        {
            log = log.try_skip_while(move |op| future::ok(op.id != last)).boxed();
        }
        let mut told = BTreeSet::from_iter(after);
        Ok(log.try_filter(move |op| future::ready(told.insert(op.id))).boxed())
    }

    /// The entry of a part's change. A merge's part stands for its branch.
    async fn entry_of_whole(self, part: Summary) -> Result<Summary> {
        if part.kind != OpKind::Staged {
            return Ok(part);
        }
        let id = self.whole_of_edits(part.id).await?;
        if id == part.id {
            return Ok(part);
        }
        let head = self.operation(id).await?.op;
        if head.merging().is_some() {
            return Ok(part);
        }
        let (is_claimed, kind) = (head.is_claimed(), OpKind::Publish);
        let Operation { author, vouched, parents, stamp, message, labels, .. } = head;
        Ok(Summary { id, is_claimed, kind, author, vouched, parents, stamp, message, labels, ..part })
    }

    pub(crate) async fn log_after(&self, filter: LogFilter, after: Option<OpId>) -> Result<Stream<Summary>> {
        let log = self.with_merged_work(self.indexed_by_ancestry(filter.clone()).await?, &filter);
        match after {
            Some(op) => going_on(log, op, &filter.up_to).await,
            None => Ok(log),
        }
    }

    /// Whether `op` is a claim or a part of a change, and every attempt at that change has been withdrawn.
    #[ogv_core::boxed]
    pub async fn is_withdrawn(&self, op: OpId) -> Result<bool> {
        if self.level() < Level::CLAIMS {
            return Ok(false);
        }
        let Some(own) = self.set(op).await? else { return Ok(false) };
        let is_withdrawn = |claim: &SetFacts| {
            let has = |step| claim.steps.iter().any(|(each, _)| *each == step);
            has(Step::Withdraw) && !has(Step::Publish)
        };
        // A part has no age, and ends as the claims do that list it.
        let may_be = if own.age.is_some() { is_withdrawn(&own) } else { !own.claims.is_empty() };
        if !may_be {
            return Ok(false);
        }
        let others = own.claims.iter().filter(|claim| **claim != op).map(|&claim| self.set(claim));
        Ok(future::try_join_all(others).await?.iter().flatten().all(is_withdrawn))
    }

    /// A change whose parts are few is told as if it were one operation.
    async fn with_files_of_parts(&self, mut summary: Summary) -> Result<Summary> {
        let head = self.operation(summary.id).await?;
        let listed =
            head.op.claim().iter().flat_map(|claim| &claim.lists).map(|it| u64::from(it.count)).sum::<u64>();
        if !(1..=LISTED_EDITS).contains(&listed) || parts_of(&head).len() > LISTED_PARTS {
            return Ok(summary);
        }
        let all = self.with_parts([head]).await?;
        let files = BTreeSet::from_iter(all.values().flat_map(files_of));
        let reads = files.into_iter().map(|file| (Target::File(file), no_lines())).collect();
        summary.files = self
            .read_all(reads)
            .await?
            .into_iter()
            .filter(|it| !it.last_entry.is_note())
            .map(|it| (it.file, it.last_entry.path))
            .collect();
        let decides = all
            .values()
            .flat_map(|it| it.op.edits())
            .any(|edit| !edit.settles().is_empty() || edit.adopts().is_some());
        Ok(Summary { kind: if decides { OpKind::Decision } else { OpKind::Edits }, ..summary })
    }

    /// Looks up the author of one entry of [`Snapshot::log`], but not whether it was withdrawn.
    #[ogv_core::boxed]
    pub async fn credited(&self, summary: Summary) -> Result<Logged> {
        let Summary { id, author, vouched, parents, stamp, message, labels, kind, files, .. } = summary;
        let credit = Credit::new(id, self.authors([author]).await?.get(author), vouched.as_deref(), stamp);
        Ok(Logged { credit, kind, message, labels, parents, files, withdrawn: false })
    }
}

/// With it come texts of which each match has one, if there are such, by which the nodes pass over most operations.
fn message_pattern(pattern: &str, ignore_case: bool) -> Result<(Regex, Option<Phrases>)> {
    let invalid = |cause: &dyn std::fmt::Display| error!(Invalid, "the pattern cannot be used: {cause}");
    let parsed = ParserBuilder::new().case_insensitive(ignore_case).multi_line(true).build().parse(pattern);
    let parsed = parsed.map_err(|cause| invalid(&cause))?;
    let phrases = needed_texts(&parsed).map(Phrases);
    Ok((Regex::builder().build_from_hir(&parsed).map_err(|cause| invalid(&cause))?, phrases))
}

/// Texts of which each match has one, anywhere in it. Of several such sets, that with the longest texts.
fn needed_texts(pattern: &Hir) -> Option<Vec<Bytes>> {
    /// So many of a pattern's parts are looked at together.
    const PARTS: usize = 16;
    let starts = |part: &Hir| {
        let all = Extractor::new().limit_total(Phrases::MOST).extract(part);
        Some(all.literals()?.iter().map(|it| Bytes::copy_from_slice(it.as_bytes())).collect())
    };
    let mut sets: Vec<Option<Vec<Bytes>>> = vec![starts(pattern)];
    match pattern.kind() {
        HirKind::Concat(parts) => {
            let from = |at: usize| Hir::concat(parts[at..].iter().take(PARTS).cloned().collect());
            sets.extend((1..parts.len().min(PARTS)).map(|at| starts(&from(at))));
            sets.extend(parts.iter().take(PARTS).map(needed_texts));
        }
        HirKind::Alternation(all) => {
            sets.push(all.iter().map(needed_texts).collect::<Option<Vec<_>>>().map(|it| it.concat()))
        }
        HirKind::Capture(group) => sets.push(needed_texts(&group.sub)),
        HirKind::Repetition(repeated) if repeated.min > 0 => sets.push(needed_texts(&repeated.sub)),
        _ => {}
    }
    let shortest = |texts: &Vec<Bytes>| texts.iter().map(Bytes::len).min().unwrap_or(usize::MAX);
    sets.into_iter().flatten().filter(|it| it.len() <= Phrases::MOST && shortest(it) > 0).max_by_key(shortest)
}

/// It only gives a held edit its base, and is never in the tree.
pub(crate) fn is_scaffold(op: &Summary) -> bool {
    op.kind == OpKind::Staged && op.vouched.is_some() && op.labels.contains_key(ogv_edit::SCAFFOLD_LABEL)
}

/// What comes after `op` in a log that starts with the pack at which it is listed. It need not be in that log.
async fn going_on(mut log: Stream<Summary>, op: OpId, packs: &[Position]) -> Result<Stream<Summary>> {
    while let Some(next) = log.try_next().await? {
        if next.id == op {
            return Ok(log);
        } else if !packs.contains(&next.listed.position) {
            return Ok(stream::iter([Ok(next)]).chain(log).boxed());
        }
    }
    Ok(stream::empty().boxed())
}

#[test]
fn nodes_pass_over_no_message_that_matches() {
    let messages = ["", "Fix the Parser", "net: speed\n\nFixes #12", "\u{212a}elvin ÉTÉ", "revert"];
    let fixed = ["", "fix", "^Fixes #[0-9]+$", "parser|revert", "x*", r"\bkelvin été", "(re)?vert"];
    let open =
        [".*speed", r"\w+ the \w+", r"\w+(zz)?ert", r"(\w+: sp)+", r"\w+ert|\w+ #|\w+zz", r"\w+zz|\w+"];
    for pattern in fixed.into_iter().chain(open) {
        for (message, ignore_case) in messages.iter().flat_map(|it| [(it, false), (it, true)]) {
            let (regex, phrases) = message_pattern(pattern, ignore_case).unwrap();
            assert!(!regex.is_match(message) || phrases.is_none_or(|it| it.any_in(message)), "{pattern}");
        }
    }
    for pattern in ["fix the parser", r"\w+ the \w+", r"(.*speed|\w+ert)\w*"] {
        assert!(!message_pattern(pattern, true).unwrap().1.unwrap().any_in("Fixes #12"), "{pattern}");
    }
}
