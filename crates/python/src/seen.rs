//! A conflict as it was listed, which is all that a decision on it covers.

use std::sync::Arc;

use ogv_client::{Client, Conflicts};
use ogv_core::api::Target;
use ogv_core::{Conflict, FileId, FileView, OpId, Result};
use pyo3::prelude::*;

use crate::text::Text;

#[pyclass(frozen, module = "ogv._native")]
#[derive(Clone)]
pub struct Seen {
    pub found: Arc<Conflicts>,
    index: usize,
    /// Where two files claim a path, the one that has it.
    pub others: Vec<FileView>,
}

impl Seen {
    /// A file's conflicts, or those that name an edit by `author`.
    pub async fn in_file(client: Client, file: FileId, author: Option<OpId>) -> Result<Vec<Self>> {
        let (found, mut all) = (Arc::new(client.conflicts(Target::File(file), None).await?), Vec::new());
        for (index, conflict) in found.view.conflicts.iter().enumerate() {
            let names =
                |author| conflict.contenders.iter().any(|it| found.view.source(it.source).author == author);
            if author.is_none_or(names) {
                let others = client.other_files(&found.view, conflict.id).await?;
                all.push(Self { found: found.clone(), index, others });
            }
        }
        Ok(all)
    }

    pub fn conflict(&self) -> &Conflict {
        &self.found.view.conflicts[self.index]
    }
}

#[pymethods]
impl Seen {
    #[getter]
    fn text(&self) -> Option<Text> {
        let lines = &self.others.last().unwrap_or(&self.found.view).lines;
        lines.blob.is_none().then(|| Text(lines.text.clone()))
    }
}
