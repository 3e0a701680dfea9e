//! What an imported operation says of its commit. These labels are the only record of an import, so it
//! can be taken up again from any machine.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, future, stream};
use gix::ObjectId;
use ogv_client::{Client, Stream};
use ogv_core::api::{COMMIT_DIGITS, COMMIT_LABEL as COMMIT, Filter, LogFilter, LogPage, OpKind, Summary};
use ogv_core::{Position, Result, Token, fail, limits};
use ogv_edit::About;

use crate::remote;
use crate::source::{Commit, Person};

/// On every operation of an import. Its value is the version of these labels.
const IMPORT: &str = "git.import";
const VERSION: &str = "1";
const EMAIL: &str = "git.email";
/// The commit's place in the order of import, from 1.
const NUMBER: &str = "git.number";
/// Present if the operation leaves the tree as its commit has it.
const EXACT: &str = "git.exact";
/// The last commit of earlier runs, if there is one. It is on each operation that a run may end with.
const SINCE: &str = "git.since";

/// On the operations by which the tree visits a tagged commit, and returns. It is `there` on the one that leaves the
/// tree as that commit has it.
const VISIT: &str = "git.visit";
/// On that one: the commits before it that the tagged one does not descend from, as ranges of their numbers. A long
/// list goes on in further labels, whose keys start with this one's.
const LACKS: &str = "git.lacks";
/// The author's date in seconds, if it is not the commit's.
const AUTHORED: &str = "git.authored";

/// On a held edit of a file's lines: the two blobs that it is the difference of.
const HELD: &str = "git.held";
/// On a held edit that replaces another: the number and the id of the first commit whose change it has.
const FIRST_HELD: &str = "git.first";

pub(crate) type Labels = BTreeMap<String, String>;

/// An operation of an import.
#[derive(Clone, Debug)]
pub struct Record {
    pub commit: ObjectId,
    pub number: u64,
    pub exact: bool,
    pub summary: Summary,
}

/// How far imports had come at some cut.
#[derive(Default)]
pub(crate) struct Progress {
    /// The newest commit that was brought in whole.
    pub last: Option<Record>,
    /// The operations of a merge that was cut short.
    pub unfinished: Vec<Record>,
}

pub(crate) fn about(commit: &Commit, number: u64, exact: bool) -> About {
    let Commit { author, committer, .. } = commit;
    let mut labels = BTreeMap::new();
    let mut label = |key: &str, value: &str| labels.insert(key.to_owned(), clip(value, limits::NAME_BYTES));
    label(IMPORT, VERSION);
    label(COMMIT, &commit.id.to_string());
    label(NUMBER, &number.to_string());
    label(EMAIL, &author.email);
    if exact {
        label(EXACT, "true");
    }
    if (&committer.name, &committer.email) != (&author.name, &author.email) {
        label("git.committer", &format!("{} <{}>", committer.name, committer.email));
    }
    if author.seconds != committer.seconds {
        label(AUTHORED, &author.seconds.to_string());
    }
    if commit.parents.len() > 1 {
        label("git.parents", &Vec::from_iter(commit.parents.iter().map(ObjectId::to_string)).join(" "));
    }
    About {
        stamp: u64::try_from(committer.seconds).unwrap_or(0).saturating_mul(1000),
        message: clip(commit.message.trim_end_matches('\n'), limits::MESSAGE_BYTES),
        labels,
        vouched: Some(name(author)),
        ..About::default()
    }
}

pub(crate) fn label_import() -> (String, String) {
    (IMPORT.into(), VERSION.into())
}

pub(crate) fn label_since(commit: ObjectId) -> (String, String) {
    (SINCE.into(), commit.to_string())
}

pub(crate) fn label_held([from, to]: [ObjectId; 2]) -> (String, String) {
    (HELD.into(), format!("{from} {to}"))
}

pub(crate) fn held_blobs(labels: &Labels) -> Option<[ObjectId; 2]> {
    let (from, to) = labels.get(HELD)?.split_once(' ')?;
    Some([from.parse().ok()?, to.parse().ok()?])
}

pub(crate) fn label_first_held((number, commit): (u64, ObjectId)) -> (String, String) {
    (FIRST_HELD.into(), format!("{number} {commit}"))
}

/// The number and the id of the first commit whose change a held edit with these labels has.
pub(crate) fn first_held(labels: &Labels) -> Option<(u64, ObjectId)> {
    let Some((number, commit)) = labels.get(FIRST_HELD).and_then(|it| it.split_once(' ')) else {
        return commit_of(labels);
    };
    Some((number.parse().ok()?, commit.parse().ok()?))
}

/// For an operation of a visit to `commit`, or of the return to it. `is_return` is given for the last of them.
pub(crate) fn about_visit(
    commit: &Commit,
    number: u64,
    is_return: Option<bool>,
    signer: &str,
    stamp: u64,
) -> About {
    let mut labels = about(commit, number, is_return == Some(true)).labels;
    labels.retain(|key, _| [IMPORT, COMMIT, NUMBER, EXACT].contains(&&**key));
    labels.insert(VISIT.into(), is_return.map_or("part", |it| if it { "back" } else { "there" }).into());
    let message = match is_return {
        Some(true) => format!("Return to the tree of {}", commit.id),
        _ => format!("Show the tree of {}, for a tag", commit.id),
    };
    About { stamp, message, labels, vouched: Some(signer.into()), ..About::default() }
}

/// `numbers` are ascending.
pub(crate) fn labels_of_lacked(numbers: &[u64]) -> Labels {
    const RANGES: usize = 48;
    let ranges = numbers.chunk_by(|a, b| a + 1 == *b).map(|run| format!("{}-{}", run[0], run[run.len() - 1]));
    let key = |at| if at == 0 { LACKS.into() } else { format!("{LACKS}.{at}") };
    let ranges = Vec::from_iter(ranges);
    (0..limits::LABELS - 8).map(key).zip(ranges.chunks(RANGES).map(|some| some.join(" "))).collect()
}

/// Git allows an empty name, and control characters in one. An operation does not.
fn name(person: &Person) -> String {
    let names = [&person.name, &person.email].map(|name| name.replace(char::is_control, " "));
    let name = names.iter().map(|name| name.trim()).find(|name| !name.is_empty());
    clip(name.unwrap_or("unknown"), limits::NAME_BYTES)
}

fn clip(text: &str, bytes: usize) -> String {
    text[..text.floor_char_boundary(bytes)].to_owned()
}

/// The number and the id of the commit that a vouched operation with these labels is part of.
pub(crate) fn commit_of(labels: &BTreeMap<String, String>) -> Option<(u64, ObjectId)> {
    Some((labels.get(NUMBER)?.parse().ok()?, labels.get(COMMIT)?.parse().ok()?))
}

/// Whether an operation with these labels is part of a visit to a tagged commit.
pub(crate) fn is_visit(labels: &BTreeMap<String, String>) -> bool {
    labels.contains_key(VISIT)
}

pub(crate) fn email_of(op: &Summary) -> Option<&str> {
    op.labels.get(EMAIL).filter(|_| op.vouched.is_some()).map(String::as_str)
}

/// When its author wrote it, in milliseconds.
pub(crate) fn date_of(op: &Summary) -> u64 {
    let seconds =
        op.labels.get(AUTHORED).filter(|_| op.vouched.is_some()).and_then(|it| it.parse::<u64>().ok());
    seconds.map_or(op.stamp, |it| it.saturating_mul(1000))
}

impl Record {
    /// Any key may write any label, so only those that may vouch for authors are believed.
    pub(crate) fn of(summary: Summary) -> Option<Self> {
        if summary.vouched.is_none() || summary.kind == OpKind::Staged {
            return None;
        }
        let (number, commit) = commit_of(&summary.labels)?;
        Some(Self { commit, number, exact: summary.labels.contains_key(EXACT), summary })
    }

    /// For another operation that belongs to its commit, and does not complete it.
    pub(crate) fn labels_of_a_part(&self) -> BTreeMap<String, String> {
        let labels = self.summary.labels.clone().into_iter();
        labels.filter(|(key, _)| [IMPORT, COMMIT, NUMBER].contains(&&**key)).collect()
    }

    /// The commit that its run went on from.
    pub(crate) fn since(&self) -> Option<ObjectId> {
        self.summary.labels.get(SINCE)?.parse().ok()
    }

    pub(crate) fn is_visit(&self) -> bool {
        is_visit(&self.summary.labels)
    }

    /// Whether it leaves the tree as its commit has it, but for what people have done.
    pub fn has_tree(&self) -> bool {
        self.exact || self.summary.labels.get(VISIT).is_some_and(|step| step == "there")
    }

    /// The cut that ends with this operation's pack.
    pub fn token(&self, client: &Client) -> Token {
        remote::token_at(client, self.summary.position)
    }
}

/// Shows `visit` each stream's records, newest first, until it says that it has seen enough of that stream.
async fn search(client: &Client, mut visit: impl FnMut(&Record) -> bool) -> Result<()> {
    let filter = Filter { labels: [label_import()].into(), ..Filter::default() };
    remote::scan(client, filter, async |summary| match Record::of(summary) {
        Some(record) if visit(&record) => Ok(!is_late_copy(client, &record.summary).await?),
        _ => Ok(false),
    })
    .await
}

/// An operation that was sent twice may be saved again at any later time, after commits that follow it.
async fn is_late_copy(client: &Client, summary: &Summary) -> Result<bool> {
    let before = Position { number: summary.position.number - 1, ..summary.position };
    if before.number == 0 {
        return Ok(false);
    }
    remote::has(&client.at(remote::token_at(client, before)), summary.id).await
}

/// Every operation of every import, in the order of their commits.
#[ogv_core::boxed(?Send)]
pub async fn records(client: &Client) -> Result<Vec<Record>> {
    let mut found = Vec::new();
    search(client, |record| {
        found.push(record.clone());
        false
    })
    .await?;
    found.sort_by_key(|record| (record.number, record.exact));
    Ok(found)
}

pub(crate) async fn progress(client: &Client) -> Result<Progress> {
    let mut found = Vec::new();
    search(client, |record| found.push_mut(record.clone()).exact).await?;
    let last = found.iter().filter(|record| record.exact).max_by_key(|record| record.number).cloned();
    found.retain(|record| last.as_ref().is_none_or(|last| record.number > last.number));
    Ok(Progress { last, unfinished: found })
}

/// Some records, newest first and without late copies. Unlike a [`search`], it passes over no other work.
fn listed(client: &Client, filter: LogFilter) -> Stream<Record> {
    let records = |page: LogPage| stream::iter(page.items.into_iter().filter_map(Record::of).map(Ok));
    client.log_pages(filter, None).map_ok(records).try_flatten().boxed()
}

fn labelled(key: &str, value: &str) -> LogFilter {
    LogFilter { labels: [(key.into(), value.into())].into(), ..LogFilter::default() }
}

/// The last exact commit before the one with this number.
pub(crate) async fn last_before(client: &Client, number: u64) -> Result<Option<Record>> {
    listed(client, labelled(EXACT, "true"))
        .try_filter(|record| future::ready(record.number < number))
        .try_next()
        .await
}

/// The token at which the tree is that of an imported commit, given by its id or the start of it.
#[ogv_core::boxed(?Send)]
pub async fn token_of(client: &Client, prefix: &str) -> Result<(ObjectId, Token)> {
    let prefix = prefix.to_ascii_lowercase();
    let filter = match prefix.len() {
        ..COMMIT_DIGITS => labelled(IMPORT, VERSION),
        _ => LogFilter { commit: Some(prefix.as_str().into()), ..LogFilter::default() },
    };
    let is_meant = |record: &Record| future::ready(record.commit.to_string().starts_with(&prefix));
    let mut matches: Vec<Record> = listed(client, filter).try_filter(is_meant).try_collect().await?;
    let Some(&Record { commit, number, .. }) = matches.iter().max_by_key(|record| record.exact) else {
        fail!(NotFound, "no imported commit's id starts with {prefix:?}; see `ogv log`");
    };
    if matches.iter().any(|record| record.commit != commit) {
        fail!(Ambiguous, "the ids of several imported commits start with {prefix:?}; give more digits");
    }
    matches.retain(Record::has_tree);
    matches.sort_by_key(|record| record.number);
    for record in matches {
        // Its pack may have later commits too.
        let newest = listed(&client.at(record.token(client)), labelled(IMPORT, VERSION)).try_next().await?;
        if newest.is_none_or(|newest| newest.number <= record.number) {
            return Ok((commit, record.token(client)));
        }
    }
    let later =
        listed(client, labelled(EXACT, "true")).try_take_while(|record| future::ok(record.number > number));
    match later.try_fold(None, |_, record| future::ok(Some(record.commit))).await? {
        Some(merge) => fail!(
            Invalid,
            "{commit} came in together with other commits, so no token has its tree; the next commit that \
             has one is {merge}"
        ),
        None => fail!(Invalid, "the import of {commit} was cut short; run `ogv git import` again"),
    }
}
