//! Makes the dataclasses and exceptions of `ogv._records`. Arguments are in the order of their fields there.

use ogv_client::{Authors, Blame, Landed, Update};
use ogv_core::api::{Author, Listed, Summary};
use ogv_core::{Code, Contender, Entry, Error, Fate, Lines, OpId, Proposal, Side};
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyTuple, PyType};
use serde_json::{Value, json};

use crate::client::Change;
use crate::seen::Seen;
use crate::text::{Text, string};

type Made = PyResult<Py<PyAny>>;

/// An instance of a class, from the fields that it inherits, if any, and its own.
macro_rules! record {
    ($py:expr, $class:ident $(: $inherited:expr)?, $($field:expr),+ $(,)?) => {{
        static CLASS: PyOnceLock<Py<PyType>> = PyOnceLock::new();
        let fields = [$($field.into_bound_py_any($py)?),+].into_iter();
        $(let fields = Vec::from_iter($inherited.iter().chain(fields));)?
        CLASS.import($py, "ogv._records", stringify!($class))?.call1(PyTuple::new($py, fields)?).map(Bound::unbind)
    }};
}

pub fn each<T>(py: Python<'_>, items: impl IntoIterator<Item = T>, make: impl FnMut(T) -> Made) -> Made {
    items.into_iter().map(make).collect::<PyResult<Vec<_>>>()?.into_py_any(py)
}

/// The name of a variant that has no fields, from its JSON.
pub fn word(variant: Value) -> String {
    serde_json::from_value(variant).expect("the variant has no fields")
}

/// With `sent`, an error that leaves the change's fate open carries it.
pub fn error(py: Python<'_>, error: Error, sent: Option<Change>) -> PyErr {
    let make = || match sent.filter(|_| error.retryable()) {
        Some(change) => {
            record!(py, NotConfirmed, &error.message, word(json!(Code::NotConfirmed)), true, change)
        }
        None => record!(py, Error, &error.message, word(json!(error.code)), error.retryable()),
    };
    make().map_or_else(|failed| failed, |made| PyErr::from_value(made.into_bound(py)))
}

/// The fields of `Credit`.
fn credit<'py>(
    py: Python<'py>,
    op: OpId,
    signer: &Author,
    vouched: Option<&str>,
    stamp: u64,
) -> PyResult<Bound<'py, PyTuple>> {
    let (name, kind) = (&*signer.grant.name, word(json!(signer.grant.kind)));
    (op.to_string(), vouched.unwrap_or(name), kind, &signer.sponsor, vouched.map(|_| name), stamp)
        .into_pyobject(py)
}

pub fn listed(py: Python<'_>, Listed { path, file }: Listed) -> Made {
    record!(py, Entry, Text::from(&path), file.map_or("directory".into(), |(_, mode)| word(json!(mode))))
}

fn entry(py: Python<'_>, entry: Option<&Entry>) -> PyResult<Option<Py<PyAny>>> {
    entry.map(|entry| record!(py, Entry, Text::from(&entry.path), word(json!(entry.mode)))).transpose()
}

pub fn blame(py: Python<'_>, blame: Blame) -> Made {
    let mut credits = std::collections::BTreeMap::new();
    for source in &blame.view.sources {
        let signer = blame.authors.get(source.author);
        credits.insert(
            source.edit,
            credit(py, source.edit.op, signer, source.vouched.as_deref(), source.stamp)?,
        );
    }
    each(
        py,
        blame.lines(),
        |line| record!(py, Line: credits[&line.source.edit], line.number, string(py, line.text)?),
    )
}

pub fn log(py: Python<'_>, (operations, authors): (Vec<Summary>, Authors)) -> Made {
    each(py, operations, |op| {
        let credit = credit(py, op.id, authors.get(op.author), op.vouched.as_deref(), op.stamp)?;
        let paths = Vec::from_iter(op.files.iter().map(|(_, path)| Text::from(path)));
        let parents = Vec::from_iter(op.parents.iter().map(OpId::to_string));
        record!(py, Operation: credit, word(json!(op.kind)), op.message, op.labels, paths, parents)
    })
}

pub fn landed(py: Python<'_>, landed: Landed, change: Change) -> Made {
    let mut outcomes = Vec::new();
    for file in &landed.files {
        let any = |is: fn(&Fate) -> bool| file.view.fates.iter().any(|(_, fate)| is(fate));
        let fate = match () {
            () if file.is_held() => "held",
            () if any(|fate| matches!(fate, Fate::Settled(_))) => "settled",
            () if any(|fate| *fate == Fate::Applied) => "applied",
            () => "quiet",
        };
        outcomes.push(record!(py, Outcome, Text::from(&file.view.last_entry.path), fate)?);
    }
    let conflicts = Vec::from_iter(landed.conflicts.iter().map(ToString::to_string));
    record!(
        py,
        Landed,
        landed.op.to_string(),
        landed.token.to_string(),
        conflicts,
        outcomes,
        landed.read_back,
        change
    )
}

pub fn conflict(py: Python<'_>, seen: Seen) -> Made {
    let (found, conflict) = (&seen.found, seen.conflict());
    let text = |lines: &Lines| lines.blob.is_none().then(|| Text(lines.text.clone()));
    let side =
        |side: &Side| record!(py, Side, side.at.start, side.at.end, text(&side.base), text(&side.lines));
    let contender = |contender: &Contender| {
        let source = found.view.source(contender.source);
        let (id, signer) = (source.edit.op, found.authors.get(source.author));
        let (proposes, place, sides) = match &contender.proposal {
            Proposal::Hunks(sides) => ("lines", None, &sides[..]),
            Proposal::Name(Some(entry)) => ("name", Some(entry), &[][..]),
            Proposal::Name(None) => ("delete", None, &[][..]),
            Proposal::Drop => ("drop", None, &[][..]),
            Proposal::Malformed => ("malformed", None, &[][..]),
            Proposal::Omitted => ("omitted", None, &[][..]),
        };
        let (credit, op) =
            (credit(py, id, signer, source.vouched.as_deref(), source.stamp)?, &found.operations[&id].op);
        let (place, sides) = (entry(py, place)?, each(py, sides, side)?);
        record!(py, Contender: credit, contender.in_tree, &op.message, &op.labels, proposes, place, sides)
    };
    let (path, contenders) =
        (Text::from(&found.view.last_entry.path), each(py, &conflict.contenders, contender)?);
    record!(py, Conflict, conflict.id.to_string(), path, conflict.kind.name(), contenders, seen.clone())
}

pub fn update(py: Python<'_>, update: Option<Update>) -> Made {
    let Some(update) = update else { return Ok(py.None()) };
    let changed = update.changed.iter().filter(|it| it.before.is_some() || it.after.is_some());
    let changed = each(py, changed, |it| {
        record!(py, Changed, entry(py, it.before.as_ref())?, entry(py, it.after.as_ref())?)
    })?;
    let conflicted = Vec::from_iter(update.conflicts.iter().map(|file| Text::from(&file.path)));
    record!(py, Update, update.token.to_string(), changed, conflicted)
}
