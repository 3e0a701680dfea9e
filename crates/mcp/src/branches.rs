//! Going to a branch, reading what it changes, and reviewing, submitting and closing it.

use futures::TryStreamExt;
use ogv_client::{BranchReport, Client, Difference, MAIN};
use ogv_core::api::{BranchFilter, Content};
use ogv_core::{Result, fail, split_lines};
use tokio::sync::MappedMutexGuard;

use crate::args::{self, Why};
use crate::calls::{Call, News, unless_cancelled, unless_cancelled_unsent};
use crate::page::{self, LIST_BYTES, Page, TEXT_BYTES, one_line, subject, word};
use crate::{Agent, Memory};

impl Agent {
    /// Nothing is done to a branch while a change is unconfirmed, since that may belong to it.
    async fn settled(&self, call: &Call) -> Result<(MappedMutexGuard<'_, Memory>, Client)> {
        let (memory, client) = self.begin(call).await?;
        if memory.sent.find(|it| it.news == News::Unconfirmed).is_some() {
            fail!(Invalid, "this call did nothing, as a change of yours is unconfirmed"; "call `land` with `changes: []` first");
        }
        Ok((memory, client))
    }

    pub async fn switch_to(&self, call: &Call, asked: args::Switch) -> Result<String> {
        let args::Switch { name, create, from, message } = asked;
        let (mut memory, client) = self.settled(call).await?;
        unless_cancelled(call, client.latest()).await?;
        if create {
            let client = self.signing(&client, &mut memory, None).apart_for(&("start", &name, &from));
            let start = client.start_branch(&name, from.as_deref(), message.as_deref().unwrap_or_default());
            unless_cancelled_unsent(call, &client, start).await??;
        } else if from.is_some() {
            fail!(Invalid, "`from` goes with `create`");
        }
        let there = client.on_branch(&name)?;
        if name != MAIN {
            let hint = "give create=true to start it, or list the open ones with `branch`";
            unless_cancelled(call, there.branch_at())
                .await
                .map_err(|it| if it.retryable() { it } else { it.with_hint(hint) })?;
        }
        self.go_to(there, &mut memory);
        memory.switched = Some((call.id.clone(), false));
        Ok(match &name[..] {
            MAIN => "You are on main. Read files again before you change them.".into(),
            _ => format!(
                "You are on the branch {name}, and your changes stay there until `submit`. Read files again before you change them."
            ),
        })
    }

    pub async fn show_branch(&self, asked: args::Branch) -> Result<String> {
        let client = self.latest().await?.snapshot().await?;
        let Some(name) = &asked.name else {
            let (mut all, mut page) =
                (client.branches(BranchFilter::default(), asked.after), Page::new(LIST_BYTES));
            let (here, mut last) =
                (format!("You are on {}.", client.branch_name().unwrap_or(MAIN)), String::new());
            while let Some(each) = all.try_next().await? {
                let lists = [
                    ("by", each.authors),
                    ("approved by", each.approved_by),
                    ("rejected by", each.rejected_by),
                ];
                let lists = lists.into_iter().filter(|(_, names)| !names.is_empty());
                let lists = lists
                    .map(|(title, names)| format!("{title} {}", page::some(names.into_iter().map(one_line))));
                if !page.add(&format!(
                    "{} {} {}",
                    each.name,
                    subject(&each.title),
                    Vec::from_iter(lists).join("; ")
                )) {
                    return Ok(format!("{here}\n{}[more: after={last:?}]", page.text));
                }
                last = each.name;
            }
            return Ok(format!(
                "{here}\n{}",
                if page.text.is_empty() { "No open branches." } else { &page.text }
            ));
        };
        let report = client.branch(name).await?;
        let Some(state) = report.state else {
            return Ok(format!("The branch {name} has been {}.", report.status.in_words(report.merged_as)));
        };
        let mut rows = standing(&report);
        for moved in report.files.iter().filter(|it| it.path.0.ends_with(b"/")) {
            let (from, to) = (one_line(moved.from().unwrap_or(&moved.path)), one_line(&moved.path));
            rows.push(format!("it also moves whatever main has in {from} by its merge to {to}"));
        }
        let differences = client.on_branch(name)?.branch_differences(args::path(&asked.path)).await?;
        rows.extend(differences.iter().flat_map(changed_lines));
        let (number, base) = (asked.page.unwrap_or(1).max(1), one_line(&report.base));
        let (text, shown) = page::nth_of(&rows, number, TEXT_BYTES);
        let more =
            if shown.end < rows.len() { format!("[more: page={}]", number + 1) } else { String::new() };
        Ok(format!("branch {name} from {base}, state {}\n{text}{more}", state.short()))
    }

    pub async fn review_branch(&self, call: &Call, asked: args::Review) -> Result<String> {
        let (Why { message, model }, args::Review { name, state, approve, .. }) = (asked.why(), asked);
        let (mut memory, client) = self.begin(call).await?;
        let client = self.signing(&client, &mut memory, model);
        unless_cancelled_unsent(call, &client, client.review(&name, approve, Some(&state), &message))
            .await??;
        Ok(format!("{} the branch {name}.", if approve { "Approved" } else { "Rejected" }))
    }

    pub async fn submit_branch(&self, call: &Call, asked: args::Ending) -> Result<String> {
        let (Why { message, model }, name) = (asked.why(), asked.name);
        let (mut memory, client) = self.settled(call).await?;
        let client = self.signing(&client, &mut memory, model);
        let landed =
            unless_cancelled_unsent(call, &client, client.submit_branch(&name, None, &message)).await??;
        let op = landed.op.short();
        if let Some(left) = landed.left.first() {
            return Ok(format!("Merged as {op}, but {}.", one_line(&left.reason)));
        }
        Ok(format!("Merged the branch {name} as {op}.{}", self.leave(&name, &mut memory).await?))
    }

    pub async fn close_branch(&self, call: &Call, asked: args::Ending) -> Result<String> {
        let (Why { message, model }, name) = (asked.why(), asked.name);
        let (mut memory, client) = self.settled(call).await?;
        let client = self.signing(&client, &mut memory, model).apart_for(&("close", &name));
        unless_cancelled_unsent(call, &client, client.close_branch(&name, None, &message)).await??;
        Ok(format!("Closed the branch {name}.{}", self.leave(&name, &mut memory).await?))
    }

    /// It stays on a branch that has ended, so that its next change cannot reach main unless it means that.
    async fn leave(&self, name: &str, memory: &mut Memory) -> Result<&'static str> {
        let client = self.client().await?;
        if client.branch_name() != Some(name) {
            return Ok("");
        }
        self.go_to(client, memory);
        Ok(" Now `switch` to main, or to a new branch.")
    }
}

fn standing(report: &BranchReport) -> Vec<String> {
    let mut rows =
        vec![format!("{} by {}", subject(&report.title), page::some(report.authors.iter().map(one_line)))];
    rows.extend(report.reviews.iter().map(|it| {
        let (verb, age) =
            (if it.approves { "approved" } else { "rejected" }, if it.current { "" } else { " (outdated)" });
        format!("{verb} by {}{age} {:?}", one_line(&it.author), it.message)
    }));
    rows.extend(report.tests.iter().map(|it| {
        let verb = if it.passed { "passed" } else { "failed" };
        format!("test {:?} {verb}, says {} {:?}", it.name, one_line(&it.author), it.message)
    }));
    rows.extend(report.needs.iter().map(|it| format!("cannot be submitted: {}", one_line(&it.message))));
    rows
}

fn changed_lines(Difference { before, after }: &Difference) -> Vec<String> {
    let name = |side: &Option<(ogv_core::Entry, _)>| {
        side.as_ref().map_or("nothing".into(), |(entry, _)| {
            format!("{} ({})", one_line(&entry.path), word(entry.mode))
        })
    };
    let [from, to] = [before, after].map(name);
    let mut rows = vec![if from == to { format!("# {to}") } else { format!("# {from} becomes {to}") }];
    let [Some(old), Some(new)] = [before, after].map(|side| match side {
        Some((_, Content::Text(text))) => Some(&text[..]).filter(|text| !ogv_client::edit::is_binary(text)),
        Some((_, Content::Blob(_))) => None,
        None => Some(&b""[..]),
    }) else {
        return [rows, vec!["[large or binary]".into()]].concat();
    };
    let lines = [old, new].map(|text| Vec::from_iter(split_lines(text)));
    for (sign, [was, is]) in ogv_client::in_context(old, new) {
        rows.push(match sign {
            '@' => format!("@ line {}", is + 1),
            '-' => format!("-{}", page::line(lines[0][was], TEXT_BYTES)),
            _ => format!("{sign}{}", page::line(lines[1][is], TEXT_BYTES)),
        });
    }
    rows
}
