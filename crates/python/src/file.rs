//! A file as it was read, and the edits that can be made against that.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use ogv_client::{Change, Client, Wish};
use ogv_core::{Entry, FileView, Mode, Token, codec};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::records::word;
use crate::text::{Place, Text};

/// One step of a change. Nothing happens until it is given to `land`.
#[pyclass(frozen, module = "ogv")]
pub struct Edit {
    pub change: Change,
    /// When its file was read, and at which cut.
    pub read: Option<(Instant, Token)>,
    /// Its change takes new paths as they are, even in a directory that has moved.
    pub anew: bool,
}

impl From<Change> for Edit {
    fn from(change: Change) -> Self {
        Self { change, read: None, anew: false }
    }
}

/// A new file, at a path that is free.
#[pyfunction]
#[pyo3(signature = (path, content, *, mode = "file", anew = false))]
pub fn create(path: Place, content: Text, mode: &str, anew: bool) -> PyResult<Edit> {
    Ok(Edit { anew, ..Change::Create(Entry { path: path.0, mode: mode_named(mode)? }, content.0).into() })
}

/// Moves every file that is under `path` when the change is made.
#[pyfunction]
#[pyo3(signature = (path, to, *, anew = false))]
pub fn move_directory(path: Place, to: Place, anew: bool) -> Edit {
    Edit {
        anew,
        ..Change::MoveDirectory {
            from: Place::scope(Some(path)),
            to: ogv_core::RepoPath::as_typed_anew(to.0.0),
        }
        .into()
    }
}

fn mode_named(name: &str) -> PyResult<Mode> {
    serde_json::from_value(name.into()).map_err(|cause| PyValueError::new_err(format!("mode: {cause}")))
}

/// A file, or some of its lines, as read. It never changes: its methods make edits against it.
#[pyclass(frozen, module = "ogv")]
pub struct File {
    pub view: Arc<FileView>,
    pub bytes: Bytes,
    pub token: Token,
    pub read: Instant,
}

impl File {
    pub async fn of(client: &Client, view: Arc<FileView>, token: Token) -> ogv_core::Result<Self> {
        Ok(Self { bytes: client.bytes(&view.lines).await?, view, token, read: Instant::now() })
    }

    fn edit(&self, wish: Wish) -> Edit {
        Edit {
            change: Change::To(self.view.clone(), wish),
            anew: false,
            read: Some((self.read, self.token.clone())),
        }
    }
}

#[pymethods]
impl File {
    /// For `pickle` and `copy`.
    #[new]
    fn new(state: &[u8]) -> PyResult<Self> {
        let (view, bytes, token) =
            codec::decode(state).map_err(|cause| PyValueError::new_err(cause.message))?;
        Ok(Self { view, bytes, token, read: Instant::now() })
    }

    fn __getnewargs__<'py>(&self, py: Python<'py>) -> (Bound<'py, PyBytes>,) {
        (PyBytes::new(py, &codec::encode(&(&self.view, &self.bytes, &self.token))),)
    }

    #[getter]
    fn path(&self) -> Text {
        Text::from(&self.view.last_entry.path)
    }

    #[getter]
    fn mode(&self) -> String {
        word(serde_json::json!(self.view.last_entry.mode))
    }

    #[getter]
    fn text(&self) -> Text {
        Text(self.bytes.clone())
    }

    #[getter]
    fn data<'py>(&self, py: Python<'py>) -> Bound<'py, PyBytes> {
        PyBytes::new(py, &self.bytes)
    }

    #[getter]
    fn first_line(&self) -> u32 {
        self.view.first_line
    }

    #[getter]
    fn total_lines(&self) -> u32 {
        self.view.total_lines
    }

    #[getter]
    fn open_conflicts(&self) -> u32 {
        self.view.open_conflicts
    }

    #[getter]
    fn token(&self) -> String {
        self.token.to_string()
    }

    /// Replaces `old`, which must stand in `text` exactly once, or with `every`, at least once.
    #[pyo3(signature = (old, new, *, every = false))]
    fn replace(&self, old: Text, new: Text, every: bool) -> Edit {
        self.edit(Wish::Replace { old: old.0, new: new.0, every })
    }

    /// Replaces the lines from `start` up to `end`, counted from 0 in the whole file.
    fn splice(&self, start: u32, end: u32, text: Text) -> Edit {
        self.edit(Wish::Splice(start..end, text.0))
    }

    /// Adds lines at the end. A last line that lacks its newline gets one.
    fn append(&self, text: Text) -> Edit {
        self.splice(self.view.total_lines, self.view.total_lines, text)
    }

    /// Gives the whole file new content. Lines that stay keep their authors.
    fn write(&self, content: Text) -> Edit {
        self.edit(Wish::Write(content.0))
    }

    /// Moves it to a path that is free. Others' edits follow it.
    #[pyo3(name = "move", signature = (path, *, anew = false))]
    fn move_to(&self, path: Place, anew: bool) -> Edit {
        Edit { anew, ..self.edit(Wish::Move(path.0)) }
    }

    fn chmod(&self, mode: &str) -> PyResult<Edit> {
        Ok(self.edit(Wish::Chmod(mode_named(mode)?)))
    }

    fn delete(&self) -> Edit {
        self.edit(Wish::Delete)
    }

    fn __repr__(&self) -> String {
        format!("<ogv.File {:?}, {} lines>", self.view.last_entry.path, self.view.total_lines)
    }
}
