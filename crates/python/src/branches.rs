//! The records of branches and rules, and how a call names a branch.

use ogv_client::{BranchReport, BranchSummary, ProtectionRule};
use pyo3::prelude::*;
use serde_json::json;

use crate::records::{Made, each, record, word};
use crate::text::Text;

/// A name, or a `Branch`, which also stands for the state and the cut that it shows.
#[derive(FromPyObject)]
pub enum Meant {
    Named(String),
    Seen { name: String, state: Option<String>, token: String },
}

impl Meant {
    /// Its name, and the state that it must have.
    pub fn or_in(self, given: Option<String>) -> (String, Option<String>) {
        match self {
            Self::Named(name) => (name, given),
            // One that was not open when it was seen has another state than any that is.
            Self::Seen { name, state, .. } => (name, given.or(state).or(Some("0".repeat(64)))),
        }
    }
}

pub fn summary(py: Python<'_>, summary: BranchSummary) -> Made {
    let BranchSummary { name, title, state, release_line, authors, approved_by, rejected_by, stamp } =
        summary;
    record!(
        py,
        BranchSummary,
        name,
        title,
        state.to_string(),
        release_line,
        authors,
        approved_by,
        rejected_by,
        stamp
    )
}

pub fn report(py: Python<'_>, report: BranchReport) -> Made {
    let files = each(py, report.files, |it| {
        let conflict = it.conflict.map(|id| id.to_string());
        record!(py, BranchFile, Text::from(&it.path), it.change(), it.from().map(Text::from), conflict)
    })?;
    let reviews = each(py, report.reviews, |it| {
        record!(py, Review, it.op.to_string(), it.author, it.stamp, it.message, it.approves, it.current)
    })?;
    let tests = each(py, report.tests, |it| {
        record!(py, TestRun, it.op.to_string(), it.author, it.stamp, it.message, it.name, it.passed)
    })?;
    let needs = each(py, report.needs, |it| record!(py, Need, it.kind, it.message, it.hint))?;
    let BranchReport { name, status, merged_as, title, base, state, authors, token, .. } = report;
    let (merge, state) = (merged_as.map(|op| op.to_string()), state.map(|it| it.to_string()));
    let (status, token) = (word(json!(status)), token.to_string());
    record!(py, Branch, name, status, merge, title, base, state, authors, files, reviews, tests, needs, token)
}

pub fn rule(py: Python<'_>, rule: ProtectionRule) -> Made {
    let ProtectionRule { op, paths, approvals, reviewers, tests, testers } = rule;
    let paths = Vec::from_iter(paths.iter().map(Text::from));
    record!(py, Rule, op.to_string(), paths, approvals, reviewers, tests, testers)
}
