//! Makes the dataclasses and exceptions of `ogv._records`. Arguments are in the order of their fields there.

use std::collections::BTreeMap;

use bytes::Bytes;
use ogv_client::report::Credit;
use ogv_client::{Blame, Found, Landed, Logged, Lost, Notice, Update};
use ogv_core::api::Listed;
use ogv_core::{Code, Entry, Error, OpId};
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use serde_json::{Value, json};

use crate::client::Client;
use crate::conflicts;
use crate::text::{Text, string};
use crate::writes::Change;

pub type Made = PyResult<Py<PyAny>>;

/// An instance of a class, from the fields that it inherits, if any, and its own.
macro_rules! record {
    ($py:expr, $class:ident $(: $inherited:expr)?, $($field:expr),+ $(,)?) => {{
        static CLASS: pyo3::sync::PyOnceLock<Py<pyo3::types::PyType>> = pyo3::sync::PyOnceLock::new();
        let fields = [$(pyo3::IntoPyObjectExt::into_bound_py_any($field, $py)?),+].into_iter();
        $(let fields = Vec::from_iter($inherited.iter().chain(fields));)?
        CLASS.import($py, "ogv._records", stringify!($class))?.call1(pyo3::types::PyTuple::new($py, fields)?).map(Bound::unbind)
    }};
}
pub(crate) use record;

pub fn each<T>(py: Python<'_>, items: impl IntoIterator<Item = T>, make: impl FnMut(T) -> Made) -> Made {
    items.into_iter().map(make).collect::<PyResult<Vec<_>>>()?.into_py_any(py)
}

/// The name of a variant that has no fields, from its JSON.
pub fn word(variant: Value) -> String {
    serde_json::from_value(variant).expect("the variant has no fields")
}

/// With `sent`, an error that leaves the change's fate open carries it.
pub fn error(py: Python<'_>, error: Error, sent: Option<Change>) -> PyErr {
    let (message, hint) = (error.to_string(), &error.hint);
    let make = || match sent.filter(|_| error.retryable()) {
        Some(change) => {
            let hint = "give this error's `change` to `send`, and do not make the change again";
            let message = format!("{}; {hint}", error.message);
            record!(py, NotConfirmed, message, word(json!(Code::NotConfirmed)), true, change, hint)
        }
        None => record!(py, Error, message, word(json!(error.code)), error.retryable(), hint),
    };
    make().map_or_else(|failed| failed, |made| PyErr::from_value(made.into_bound(py)))
}

/// The fields of `Credit`.
pub fn credit<'py>(py: Python<'py>, credit: &Credit) -> PyResult<Bound<'py, PyTuple>> {
    let Credit { op, author, kind, sponsor, vouched_by, stamp, .. } = credit;
    (op.to_string(), author, word(json!(kind)), sponsor, vouched_by, stamp).into_pyobject(py)
}

fn one_credit(py: Python<'_>, it: &Credit) -> Made {
    record!(
        py,
        Credit,
        it.op.to_string(),
        &it.author,
        word(json!(it.kind)),
        &it.sponsor,
        &it.vouched_by,
        it.stamp
    )
}

pub fn credits(py: Python<'_>, all: &[Credit]) -> Made {
    each(py, all, |it| one_credit(py, it))
}

pub fn listed(py: Python<'_>, Listed { path, file }: Listed) -> Made {
    record!(py, Entry, Text::from(&path), file.map_or("directory".into(), |(_, mode)| word(json!(mode))))
}

pub fn entry(py: Python<'_>, entry: Option<&Entry>) -> PyResult<Option<Py<PyAny>>> {
    entry.map(|entry| record!(py, Entry, Text::from(&entry.path), word(json!(entry.mode)))).transpose()
}

pub fn content(py: Python<'_>, (entry, data): (Entry, Bytes)) -> Made {
    record!(py, Content, Text::from(&entry.path), word(json!(entry.mode)), &data[..])
}

pub fn blame(py: Python<'_>, blame: Blame) -> Made {
    let mut credits = BTreeMap::new();
    for source in &blame.view.sources {
        credits.insert(source.edit, credit(py, &Credit::of(source, &blame.authors))?);
    }
    each(
        py,
        blame.lines(),
        |line| record!(py, Line: credits[&line.source.edit], line.number, string(py, line.text)?),
    )
}

pub fn warn(py: Python<'_>, text: &str) -> PyResult<()> {
    let category = py.import("ogv")?.getattr("IncompleteWarning")?;
    py.import("warnings")?.call_method1("warn", (text, category)).map(drop)
}

pub fn matches(py: Python<'_>, found: Found) -> Made {
    for (path, why) in &found.skipped {
        warn(py, &format!("{path:?} was not searched: {}", why.words()))?;
    }
    each(py, found.matches(), |(path, hit, by)| {
        let [text, above, below] = [&hit.text, &hit.above, &hit.below].map(|bytes| string(py, bytes));
        record!(py, Match: credit(py, &by)?, hit.line, text?, Text::from(path), above?, below?)
    })
}

pub fn operation(py: Python<'_>, op: Logged) -> Made {
    let paths = Vec::from_iter(op.files.iter().map(|(_, path)| Text::from(path)));
    let parents = Vec::from_iter(op.parents.iter().map(OpId::to_string));
    record!(py, Operation: credit(py, &op.credit)?, word(json!(op.kind)), op.message, op.labels, paths, parents, op.withdrawn)
}

/// `blames` are those of the first files, if they were asked for.
pub fn landed(py: Python<'_>, landed: Landed, blames: Vec<Blame>) -> Made {
    let mut blames = blames.into_iter();
    let files = each(py, &landed.files, |file| {
        let lines = blames.next().map(|it| blame(py, it)).transpose()?;
        let merged_in = file.merged_in.map(|op| op.to_string());
        record!(py, Outcome, Text::from(&file.path), file.fate.name(), file.reason(), lines, merged_in)
    })?;
    let left = each(py, &landed.left, |it| record!(py, Left, Text::from(&it.path), it.line, &it.reason))?;
    let lost = |it: &Lost| record!(py, Lost: credit(py, &it.credit)?, Text::from(&it.path), it.lines);
    let (removed, dropped) = (each(py, &landed.removed, lost)?, each(py, &landed.dropped, lost)?);
    let op = if landed.saved { landed.op.to_string() } else { String::new() };
    let conflicts = Vec::from_iter(landed.conflicts.iter().map(ToString::to_string));
    let (held, Landed { token, read_back, saved, .. }) = (landed.is_held(), landed);
    record!(
        py,
        Landed,
        op,
        token.to_string(),
        conflicts,
        files,
        read_back,
        held,
        saved,
        left,
        removed,
        dropped
    )
}

pub fn update(py: Python<'_>, client: &Py<Client>, update: Update) -> Made {
    let changed = update.changed.iter().filter(|it| it.before.is_some() || it.after.is_some());
    let changed = each(py, changed, |it| {
        let ops = credits(py, update.ops.get(&it.file).map_or(&[], |ops| ops))?;
        record!(py, Changed, entry(py, it.before.as_ref())?, entry(py, it.after.as_ref())?, ops)
    })?;
    let conflicted = std::collections::BTreeSet::from_iter(update.opened.iter().flat_map(|it| &it.paths));
    let conflicted = Vec::from_iter(conflicted.into_iter().map(Text::from));
    let opened = each(py, &update.opened, |it| conflicts::lazy(py, client, it))?;
    let notices = each(py, &update.notices, |Notice { op, path, happened, conflict, by, .. }| {
        let (conflict, by) =
            (conflict.map(|id| id.to_string()), by.as_ref().map(|it| one_credit(py, it)).transpose()?);
        record!(py, Notice, op.to_string(), Text::from(path), word(json!(happened)), conflict, by)
    })?;
    let branches = each(py, update.branches, |it| {
        let (state, op) = (it.state.map(|state| state.to_string()), it.op.map(|op| op.to_string()));
        record!(py, BranchEvent, it.name, word(json!(it.event)), state, it.author, op, it.test)
    })?;
    record!(py, Update, update.bookmark.to_string(), changed, conflicted, opened, notices, branches)
}
