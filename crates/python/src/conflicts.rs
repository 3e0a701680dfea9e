//! Makes the records of conflicts. A listing's have no sides until a program looks at them.

use ogv_client::report::{Conflict, Contender, Proposes, Side};
use ogv_client::{Seen, Sight};
use ogv_core::{Result, error};
use pyo3::prelude::*;
use serde_json::json;

use crate::client::Client;
use crate::records::{Made, credit, credits, each, entry, record, word};
use crate::text::Text;

/// A [`Seen`] as text, which a record can hold.
pub fn parse_seen(text: &str) -> Result<Seen> {
    serde_json::from_str(text).map_err(|_| error!(Malformed, "that is not the `seen` of a conflict"))
}

/// With its sides.
pub fn whole(py: Python<'_>, conflict: Conflict) -> Made {
    let side = |side: &Side| {
        let [base, text, now] = [&side.base, &side.text, &side.now].map(|text| text.clone().map(Text));
        record!(
            py,
            Side,
            side.start,
            side.end,
            base,
            text,
            Text::from(&side.path),
            now,
            credits(py, &side.rewritten_by)?
        )
    };
    let contender = |it: &Contender| {
        let (message, sides) = (it.message.as_deref().unwrap_or_default(), each(py, &it.sides, side)?);
        record!(py, Contender: credit(py, &it.credit)?, it.in_tree, message, &it.labels, it.proposes.name(), entry(py, it.entry.as_ref())?, sides, it.edit.to_string())
    };
    fields(py, &conflict, each(py, &conflict.contenders, contender)?)
}

/// An outline, which fetches the rest through `client`.
pub fn lazy(py: Python<'_>, client: &Py<Client>, conflict: &Conflict) -> Made {
    let contender = |it: &Contender| {
        // An outline has no lines, so it says of all that they were left out.
        let proposes = if it.proposes == Proposes::Omitted { Proposes::Lines } else { it.proposes };
        let later = || py.None();
        record!(py, Contender: credit(py, &it.credit)?, it.in_tree, later(), later(), proposes.name(), entry(py, it.entry.as_ref())?, later(), it.edit.to_string())
    };
    let outline = fields(py, conflict, each(py, &conflict.contenders, contender)?)?;
    outline.call_method1(py, "_defer", (client, conflict.contenders.len() < conflict.total as usize))?;
    Ok(outline)
}

fn fields(py: Python<'_>, conflict: &Conflict, contenders: Py<PyAny>) -> Made {
    let (id, path, kind) = (conflict.id.to_string(), Text::from(&conflict.path), conflict.kind.name());
    let paths = Vec::from_iter(conflict.paths.iter().map(Text::from));
    // A program has all of a conflict at hand, whether or not it looks.
    let (seen, suggested) = (json!(conflict.seen.with_sight(Sight::File)), word(json!(conflict.suggested)));
    record!(
        py,
        Conflict,
        id,
        path,
        kind,
        contenders,
        conflict.text.clone().map(Text),
        paths,
        suggested,
        seen.to_string()
    )
}
