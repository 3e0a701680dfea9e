//! Landing, for a caller that may have to make stale edits again on the way.

use std::sync::Arc;

use futures::channel::{mpsc, oneshot};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use ogv_client::{Blame, Client, Landed, Parcel, Plan, Wish};
use ogv_core::{Error, FileView, Result};
use parking_lot::Mutex;
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::file::{Edit, File};
use crate::job::{Job, Runtime, plain};
use crate::records;

/// A signed change. However often it is sent, and from whichever process, it applies once.
#[pyclass(frozen, module = "ogv")]
#[derive(Clone)]
pub struct Change(pub Arc<Parcel>);

#[pymethods]
impl Change {
    /// From `bytes(change)`.
    #[new]
    fn new(py: Python<'_>, data: &[u8]) -> PyResult<Self> {
        Ok(Self(Arc::new(Parcel::from_bytes(data).map_err(|error| records::error(py, error, None))?)))
    }

    #[getter]
    fn op(&self) -> String {
        self.0.op().to_string()
    }

    /// `file`, read whole, as this change leaves it. Edits to that can be signed before this is sent, and are sent after it.
    fn applied_to(&self, py: Python<'_>, file: &File) -> PyResult<File> {
        let view = self.0.applied_to(&file.view).map_err(|error| records::error(py, error, None))?;
        let bytes = match &view.lines.blob {
            None => view.lines.text.clone(),
            same if *same == file.view.lines.blob => file.bytes.clone(),
            Some(blob) => self.0.bytes_of(blob).map_err(|error| records::error(py, error, None))?,
        };
        Ok(File { bytes, view: Arc::new(view), token: file.token.clone(), read: file.read })
    }

    fn __bytes__<'py>(&self, py: Python<'py>) -> Bound<'py, PyBytes> {
        PyBytes::new(py, &self.0.to_bytes())
    }

    fn __getnewargs__<'py>(&self, py: Python<'py>) -> (Bound<'py, PyBytes>,) {
        (self.__bytes__(py),)
    }

    fn __repr__(&self) -> String {
        format!("<ogv.Change {}>", self.0.op().short())
    }
}

/// How a write ends. An error that leaves its fate open comes with its signed bytes.
pub type Ending = Result<(Landed, Vec<Blame>), (Error, Option<Change>)>;
type Stale = (File, oneshot::Sender<Option<Vec<Wish>>>);

/// What to do with a plan.
#[derive(Default)]
pub struct Options {
    pub message: String,
    pub dry_run: bool,
    pub remake: Option<Py<PyAny>>,
}

/// Lands what `plan` gives. No Rust thread may call Python, so the job ends in a [`Question`] for each stale file.
pub fn land(
    runtime: &Runtime,
    client: &Client,
    plan: impl Future<Output = Result<Plan>> + Send + 'static,
    Options { message, dry_run, remake }: Options,
) -> Job {
    let (client, (ask, stale), asks) = (client.live().apart(), mpsc::unbounded(), remake.is_some());
    let work = async move {
        let mut plan = plan.await.map_err(|error| (error, None))?;
        let (reader, reads_lines, before) = (client.clone(), plan.reads_lines, client.token());
        let asking = move |view: Arc<FileView>| {
            let (reader, ask, (answer, answered)) = (reader.clone(), ask.clone(), oneshot::channel());
            // Other calls move the client's token meanwhile, and a file's must have nothing that its text lacks.
            let mut token = before.clone();
            token.packs.extend(view.sources.iter().map(|source| source.receipt.position));
            async move {
                ask.unbounded_send((File::of(&reader, view, token).await?, answer)).ok();
                Ok(answered.await.unwrap_or_default())
            }
            .boxed()
        };
        if asks {
            plan.remake = Some(Arc::new(asking));
        }
        let landed = if dry_run { client.dry_run(plan).await } else { client.land(plan, &message).await };
        let unconfirmed = || client.unconfirmed().ok()?.pop().map(|it| Change(it.parcel));
        let landed = landed.map_err(|error| (error, unconfirmed()))?;
        let mut blames = Vec::new();
        for view in landed.files.iter().map(|file| &file.view).filter(|_| reads_lines) {
            let Ok(authors) = client.authors_of(view).await else { break };
            blames.push(Blame { view: view.clone(), authors, token: landed.token.clone() });
        }
        Ok((landed, blames))
    };
    Landing { runtime: runtime.clone(), work: work.boxed(), stale, remake }.job()
}

pub fn finish(py: Python<'_>, ending: Ending) -> PyResult<Py<PyAny>> {
    match ending {
        Ok((landed, blames)) => records::landed(py, landed, blames),
        Err((error, change)) => Err(records::error(py, error, change)),
    }
}

struct Landing {
    runtime: Runtime,
    work: BoxFuture<'static, Ending>,
    stale: mpsc::UnboundedReceiver<Stale>,
    remake: Option<Py<PyAny>>,
}

impl Landing {
    fn job(mut self) -> Job {
        let runtime = self.runtime.clone();
        let step = async move {
            tokio::select! {
                ending = &mut self.work => Ok(Ok(ending)),
                Some(stale) = self.stale.next() => Ok(Err((self, stale))),
            }
        };
        runtime.job(step, |py, step| match step {
            Ok(ending) => finish(py, ending),
            Err((landing, (file, answer))) => {
                let remake = landing.remake.as_ref().map(|function| function.clone_ref(py));
                let waiting = Mutex::new(Some((landing, answer)));
                plain(py, Question { file: Py::new(py, file)?, remake, waiting })
            }
        })
    }
}

/// A landing that waits for what its caller's function makes of a stale file.
#[pyclass(frozen, module = "ogv._native")]
pub struct Question {
    #[pyo3(get)]
    file: Py<File>,
    #[pyo3(get)]
    remake: Option<Py<PyAny>>,
    #[expect(clippy::type_complexity)]
    waiting: Mutex<Option<(Landing, oneshot::Sender<Option<Vec<Wish>>>)>>,
}

#[pymethods]
impl Question {
    /// The rest of the landing.
    fn answer(&self, edits: Option<Vec<Py<Edit>>>) -> PyResult<Job> {
        let wish = |edit: &Py<Edit>| match &edit.get().change {
            ogv_client::Change::To(view, wish) if Arc::ptr_eq(view, &self.file.get().view) => {
                Ok(wish.clone())
            }
            _ => Err(PyValueError::new_err("remake must give edits of the file that it was given")),
        };
        let wishes = edits.map(|edits| edits.iter().map(wish).collect()).transpose()?;
        let (landing, answer) =
            self.waiting.lock().take().ok_or(PyRuntimeError::new_err("it has its answer"))?;
        answer.send(wishes).ok();
        Ok(landing.job())
    }
}
