//! The calls. Their comments are the docstrings of `Repository`'s methods.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, TryStreamExt, future};
use ogv_client::{Home, Options, Undone, read_key};
use ogv_core::api::{Filter, OpKind};
use ogv_core::{Code, Error, Result, Wanted, fail};
use ogv_edit::{Decision, Draft, Grain, Sealed};
use pyo3::exceptions::{PyTimeoutError, PyValueError};
use pyo3::prelude::*;

use crate::file::{Edit, File};
use crate::job::{Job, Runtime, plain};
use crate::records::{self, each};
use crate::seen::Seen;
use crate::text::{Place, Text};

/// Files whose conflicts are fetched at once.
const PARALLEL: usize = 16;

type Labels = BTreeMap<String, String>;

/// A signed change. However often it is sent, it applies once.
#[pyclass(frozen, module = "ogv")]
#[derive(Clone)]
pub struct Change(Arc<Sealed>);

#[pymethods]
impl Change {
    #[getter]
    fn op(&self) -> String {
        self.0.op.to_string()
    }

    fn __repr__(&self) -> String {
        format!("<ogv.Change {}>", self.0.op.short())
    }
}

#[pyclass(frozen, module = "ogv._native")]
pub struct Client {
    runtime: Runtime,
    client: ogv_client::Client,
}

fn seconds(timeout: f64) -> PyResult<Duration> {
    match timeout {
        f64::INFINITY => Ok(Duration::MAX),
        _ => Duration::try_from_secs_f64(timeout)
            .map_err(|cause| PyValueError::new_err(format!("timeout: {cause}"))),
    }
}

fn lines(start: u32, end: Option<u32>) -> Option<std::ops::Range<u32>> {
    (start > 0 || end.is_some()).then(|| start..end.unwrap_or(u32::MAX).max(start))
}

#[pyfunction]
pub fn connect(url: String, key: Option<PathBuf>, labels: Labels, timeout: f64) -> PyResult<Job> {
    let (runtime, options) =
        (Runtime::current()?, Options { timeout: seconds(timeout)?, ..Options::default() });
    let own = runtime.clone();
    let work = async move {
        let home = Home::locate()?;
        let key = key.map_or_else(|| home.key(), |file| read_key(&file))?;
        let client = home.connect(&url, key, options).await?.with_labels(labels);
        client.latest().await?;
        Ok(Client { runtime: own, client })
    };
    Ok(runtime.job(work, |py, made| warn_if_incomplete(py, &made.client).and_then(|()| plain(py, made))))
}

fn warn_if_incomplete(py: Python<'_>, client: &ogv_client::Client) -> PyResult<()> {
    if !client.is_complete() {
        let category = py.import("ogv")?.getattr("IncompleteWarning")?;
        py.import("warnings")?.call_method1("warn", (ogv_client::INCOMPLETE, category))?;
    }
    Ok(())
}

impl Client {
    fn job<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: impl FnOnce(ogv_client::Client) -> F,
        finish: impl FnOnce(Python<'_>, T) -> PyResult<Py<PyAny>> + Send + 'static,
    ) -> Job {
        self.runtime.job(work(self.client.clone()), finish)
    }

    fn signing(&self, edits: &[Py<Edit>], message: String) -> impl Future<Output = Result<Change>> + use<> {
        let (client, changes) =
            (self.client.clone(), edits.iter().map(|edit| edit.get().0.clone()).collect());
        async move { seal(&client, client.draft(changes).await?, &message) }
    }

    /// Every write ends here, so that each unconfirmed one comes back with its signed bytes.
    fn landing(&self, signed: impl Future<Output = Result<Change>> + Send + 'static) -> Job {
        self.job(
            |client| {
                signed.and_then(async move |change| Ok((client.live().land_sealed(&change.0).await, change)))
            },
            |py, (landed, change)| match landed {
                Ok(landed) => records::landed(py, landed, change),
                Err(error) => Err(records::error(py, error, Some(change))),
            },
        )
    }
}

fn seal(client: &ogv_client::Client, draft: Draft, message: &str) -> Result<Change> {
    Ok(Change(Arc::new(client.seal(draft, message)?)))
}

#[pymethods]
impl Client {
    #[getter]
    fn token(&self) -> String {
        self.client.token().to_string()
    }

    #[getter]
    fn complete(&self) -> bool {
        self.client.is_complete()
    }

    fn observe(&self, py: Python<'_>, token: &str) -> PyResult<()> {
        token
            .parse()
            .and_then(|token| self.client.observe(&token))
            .map_err(|error| records::error(py, error, None))
    }

    fn at(&self, token_or_tag: String) -> Job {
        let runtime = self.runtime.clone();
        self.job(
            async move |client| Ok(Client { runtime, client: client.at_named(&token_or_tag).await? }),
            plain,
        )
    }

    /// Makes later reads see all that anyone has landed so far, and gives that token. If a replica group is
    /// out of reach, it warns with `IncompleteWarning`, and `complete` is false.
    fn latest(&self) -> Job {
        self.job(
            async move |client| Ok((client.live().latest().await?.to_string(), client)),
            |py, (token, client)| warn_if_incomplete(py, &client).and_then(|()| plain(py, token)),
        )
    }

    /// Reads a file, or its lines from `start` up to `end`, counted from 0.
    #[pyo3(signature = (path, start = 0, end = None))]
    fn read(&self, path: Place, start: u32, end: Option<u32>) -> Job {
        let wanted = Wanted { lines: lines(start, end), ..Wanted::default() };
        let work = async move |client: ogv_client::Client| {
            let (view, token) = client.read_with_token(path.target(), wanted).await?;
            Ok(File { bytes: client.bytes(&view.lines).await?, view: Arc::new(view), token })
        };
        self.job(work, plain)
    }

    /// The files within `path`, in byte order. Unless `recursive`, a subdirectory is one entry.
    #[pyo3(signature = (path = None, *, recursive = true))]
    fn ls(&self, path: Option<Place>, recursive: bool) -> Job {
        self.job(
            |client| client.list(Place::scope(path), recursive).try_collect::<Vec<_>>(),
            |py, found| each(py, found, |listed| records::listed(py, listed)),
        )
    }

    /// Who wrote each line, from `start` up to `end`.
    #[pyo3(signature = (path, start = 0, end = None))]
    fn blame(&self, path: Place, start: u32, end: Option<u32>) -> Job {
        self.job(async move |client| client.blame(path.target(), lines(start, end)).await, records::blame)
    }

    /// The operations that pass every filter given, newest first. A file's follow it across renames.
    #[pyo3(signature = (path = None, *, author = None, labels = None, limit = None))]
    fn log(
        &self,
        path: Option<Place>,
        author: Option<String>,
        labels: Option<Labels>,
        limit: Option<usize>,
    ) -> Job {
        let scope = Some(Place::scope(path)).filter(|scope| !scope.0.is_empty());
        let whole = scope.is_none();
        let filter = Filter { author, labels: labels.unwrap_or_default(), stamps: None, scope };
        let work = async move |client: ogv_client::Client| {
            let log =
                client.log(filter).try_filter(move |op| future::ready(!whole || op.kind != OpKind::Staged));
            let found: Vec<_> = log.take(limit.unwrap_or(usize::MAX)).boxed().try_collect().await?;
            let grants = Vec::from_iter(found.iter().map(|op| op.author));
            Ok((found, client.authors(grants).await?))
        };
        self.job(work, records::log)
    }

    /// The open conflicts within `path`, with their sides. With `mine`, those that name this key's edits.
    #[pyo3(signature = (path = None, *, mine = false))]
    fn conflicts(&self, path: Option<Place>, mine: bool) -> Job {
        let author = mine.then_some(self.client.signer().author);
        let work = |client: ogv_client::Client| {
            let files = client.conflicted(Place::scope(path), author);
            let files = files.map_ok(move |file| Seen::in_file(client.clone(), file.view.file, author));
            files.try_buffered(PARALLEL).boxed().try_concat()
        };
        self.job(work, |py, mut all| {
            all.sort_by(|a, b| a.found.view.last_entry.path.cmp(&b.found.view.last_entry.path));
            each(py, all, |seen| records::conflict(py, seen))
        })
    }

    /// Signs edits to any number of files as one change, saves it, and reads back its outcome.
    #[pyo3(signature = (*edits, message))]
    fn land(&self, edits: Vec<Py<Edit>>, message: String) -> Job {
        self.landing(self.signing(&edits, message))
    }

    /// The first half of `land`. It saves nothing.
    #[pyo3(signature = (*edits, message))]
    fn sign(&self, edits: Vec<Py<Edit>>, message: String) -> Job {
        self.runtime.job(self.signing(&edits, message), plain)
    }

    /// The second half of `land`. Repeat it after `NotConfirmed` or a cancellation.
    fn send(&self, change: &Change) -> Job {
        self.landing(future::ok(change.clone()))
    }

    /// Waits until no open conflict names this change, and gives its outcome then. Raises `TimeoutError`.
    #[pyo3(signature = (landed, *, timeout = None))]
    fn wait(&self, landed: &Bound<'_, PyAny>, timeout: Option<f64>) -> PyResult<Job> {
        let change = landed.getattr("change")?.cast_into::<Change>()?.get().clone();
        let timeout = seconds(timeout.unwrap_or(f64::INFINITY))?;
        let token: String = landed.getattr("token")?.extract()?;
        let work = async move |client: ogv_client::Client| {
            client.observe(&token.parse()?)?;
            let patient = client.with_timeout(Duration::MAX);
            let landed = tokio::time::timeout(timeout, patient.decided(&change.0)).await;
            Ok((landed.ok().transpose()?, change))
        };
        Ok(self.job(work, |py, (landed, change)| match landed {
            Some(landed) => records::landed(py, landed, change),
            None => Err(PyTimeoutError::new_err("the change is not known to be decided yet")),
        }))
    }

    /// Closes a conflict as it was listed. Give one of: `keep`, a contender's operation or author;
    /// `keep_all`, for every block whole; `merge`, to combine changes to different words; or `content`,
    /// the whole merged file, made from `conflict.text`.
    #[pyo3(signature = (conflict, *, keep = None, keep_all = false, merge = false, content = None, message = None))]
    fn decide(
        &self,
        conflict: &Bound<'_, PyAny>,
        keep: Option<String>,
        keep_all: bool,
        merge: bool,
        content: Option<Text>,
        message: Option<String>,
    ) -> PyResult<Job> {
        let seen = conflict.getattr("_seen")?.cast_into::<Seen>()?.get().clone();
        let client = self.client.live();
        Ok(self.landing(async move {
            let view = &seen.found.view;
            let decision = match (keep, keep_all, merge, content) {
                (Some(name), false, false, None) => {
                    Decision::Keep(client.contender(view, seen.conflict(), &name).await?)
                }
                (None, true, false, None) => Decision::All,
                (None, false, true, None) => Decision::Merge(Grain::Words),
                (None, false, false, Some(content)) => Decision::File(content.0),
                _ => fail!(Invalid, "give exactly one of keep, keep_all, merge and content"),
            };
            let message = message.unwrap_or_else(|| format!("Decide a conflict in {}", view.last_entry.path));
            let mut draft = Draft::new();
            draft.decide(view, &seen.others, seen.conflict().id, &decision)?;
            seal(&client, draft, &message)
        }))
    }

    /// Takes back what is left of one operation, or of all those by `author` and with `labels`.
    #[pyo3(signature = (op = None, *, author = None, labels = None, message = "Undo"))]
    fn undo(&self, op: Option<String>, author: Option<String>, labels: Option<Labels>, message: &str) -> Job {
        let (client, labels, message) = (self.client.live(), labels.unwrap_or_default(), message.to_owned());
        self.landing(async move {
            client.latest().await?;
            let undone = match (op, author.is_some() || !labels.is_empty()) {
                (Some(prefix), false) => Undone::Operation(client.find(&prefix).await?),
                (None, true) => Undone::Passing(Filter { author, labels, ..Filter::default() }),
                _ => return Err(Error::new(Code::Invalid, "give either an operation, or author or labels")),
            };
            seal(&client, client.undoing(undone).await?, &message)
        })
    }

    /// It keeps no state, so a cancelled call loses no update.
    fn next_update(&self, path: Option<Place>, since: String, timeout: f64) -> PyResult<Job> {
        let timeout = seconds(timeout)?;
        let work = async move |client: ogv_client::Client| {
            let next = async {
                let since = client.at_named(&since).await?.token();
                client.live().watch(since, Place::scope(path)).try_next().await
            };
            tokio::time::timeout(timeout, next).await.unwrap_or(Ok(None))
        };
        Ok(self.job(work, records::update))
    }
}
