//! The calls. Their comments are the docstrings of `Repository`'s methods.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::{StreamExt, TryStreamExt};
use ogv_client::{
    Bookmark, Choice, Difference, Grain, Home, Listing, Options, Plan, Search, Undo, WatchedBranches,
    Watching, read_key,
};
use ogv_core::api::{BranchFilter, Content, Searching};
use ogv_core::{Code, Entry, Grant, Kind, Limits, Result, Wanted, fail};
use pyo3::exceptions::{PyTimeoutError, PyValueError};
use pyo3::prelude::*;

use crate::branches::{self, Meant};
use crate::conflicts::{self, parse_seen};
use crate::file::{Edit, File};
use crate::job::{Job, Runtime, plain};
use crate::records::{self, each, record};
use crate::text::{Place, Text};
use crate::writes::{self, Change};

type Labels = BTreeMap<String, String>;

/// A merged file, or one for each contested path.
#[derive(FromPyObject)]
enum Merged {
    One(Text),
    Several(BTreeMap<Place, Text>),
}

/// The bookmark of a watch's last update, which may have work under way that its text lacks.
#[pyclass(frozen, module = "ogv._native")]
#[derive(Default)]
pub struct LastBookmark(Arc<parking_lot::Mutex<Bookmark>>);

#[pymethods]
impl LastBookmark {
    #[new]
    fn new() -> Self {
        Self::default()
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
pub fn connect(url: String, key: Option<PathBuf>, labels: Labels, timeout: Option<f64>) -> PyResult<Job> {
    let (runtime, mut options) = (Runtime::current()?, Options::default());
    if let Some(timeout) = timeout {
        (options.timeout, options.wait_for_node) = (seconds(timeout)?, true);
    }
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
        records::warn(py, ogv_client::INCOMPLETE)?;
    }
    Ok(())
}

impl Client {
    fn job<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: impl FnOnce(ogv_client::Client) -> F,
        finish: impl FnOnce(Python<'_>, T) -> PyResult<Py<PyAny>> + Send + 'static,
    ) -> Job {
        let (client, work) = (self.client.clone(), work(self.client.clone()));
        self.runtime.job(work.or_else(async move |error| Err(client.doubting_anew(error).await)), finish)
    }

    /// For records that fetch more later.
    fn held(&self, py: Python<'_>) -> PyResult<Py<Self>> {
        Py::new(py, Self { runtime: self.runtime.clone(), client: self.client.clone() })
    }

    fn review(&self, (name, state): (String, Option<String>), approves: bool, message: String) -> Job {
        let work = async move |client: ogv_client::Client| {
            Ok(client.review(&name, approves, state.as_deref(), &message).await?.op.to_string())
        };
        self.job(work, plain)
    }

    fn planning(
        &self,
        edits: &[Py<Edit>],
        each_file: bool,
        blame: bool,
    ) -> impl Future<Output = Result<Plan>> + use<> {
        let (client, changes) =
            (self.client.clone(), edits.iter().map(|edit| edit.get().change.clone()).collect());
        let oldest = edits.iter().filter_map(|edit| edit.get().read.clone()).min_by_key(|(when, _)| *when);
        let anew = edits.iter().any(|edit| edit.get().anew);
        let read_at =
            edits.iter().filter(|_| client.branch_name().is_some()).filter_map(|edit| match edit.get() {
                Edit { change: ogv_client::Change::To(view, _), read: Some((_, token)), .. } => {
                    Some((view.file, token.clone()))
                }
                _ => None,
            });
        let read_at = read_at.collect();
        async move {
            let seen = [
                client.first_token(),
                oldest.map(|(_, token)| token),
                client.is_exact().then(|| client.token()),
            ];
            let seen = Vec::from_iter(seen.into_iter().flatten().filter(|_| !anew));
            let mut plan = client.plan_since(&seen, changes).await?;
            (plan.each_file, plan.reads_lines, plan.on_branch.read_at) = (each_file, blame, read_at);
            Ok(plan)
        }
    }
}

async fn filled(client: &ogv_client::Client, (entry, content): (Entry, Content)) -> Result<(Entry, Bytes)> {
    Ok(match content {
        Content::Text(text) => (entry, text),
        Content::Blob(blob) => (entry, client.blob(&blob).try_collect::<Vec<_>>().await?.concat().into()),
    })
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

    fn on(&self, py: Python<'_>, branch: &str) -> PyResult<Self> {
        let client = self.client.on_branch(branch).map_err(|error| records::error(py, error, None))?;
        Ok(Self { runtime: self.runtime.clone(), client })
    }

    fn with_key(&self, key: PathBuf, labels: Labels) -> Job {
        let runtime = self.runtime.clone();
        let work = async move |own: ogv_client::Client| {
            let client = own.cluster().client(read_key(&key)?).await?.with_labels(labels);
            client.observe(&own.live().token())?;
            Ok(Client { runtime, client: client.on_tree_of(&own) })
        };
        self.job(work, plain)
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
            File::of(&client, Arc::new(view), token).await
        };
        self.job(work, plain)
    }

    /// Reads several whole files, all at one cut. With `missing_ok`, those that are known not to be there are left out.
    #[pyo3(signature = (paths, *, missing_ok = false))]
    fn read_many(&self, paths: Vec<Place>, missing_ok: bool) -> Job {
        let reads = paths.into_iter().map(|path| (path.target(), Wanted::default())).collect();
        let work = async move |client: ogv_client::Client| {
            let is_missing = |error: &ogv_core::Error| client.doubting(error.clone()).code == Code::NotFound;
            let (exact, mut files) = (client.snapshot().await?, Vec::new());
            for view in exact.read_each(reads).await? {
                if !(missing_ok && view.as_ref().is_err_and(is_missing)) {
                    files.push(File::of(&exact, Arc::new(view?), exact.token()).await?);
                }
            }
            Ok(files)
        };
        self.job(work, plain)
    }

    /// The bytes of every file within `path`, all at one cut, in byte order of path.
    #[pyo3(signature = (path = None))]
    fn checkout(&self, path: Option<Place>) -> Job {
        let work = async move |client: ogv_client::Client| {
            client.require_whole_tree().await?;
            let (mut batches, mut files) = (client.checkout(Place::scope(path)), Vec::new());
            while let Some(batch) = batches.try_next().await? {
                for file in batch {
                    files.push(filled(&client, (file.entry, file.content)).await?);
                }
            }
            files.sort_unstable_by(|a, b| a.0.path.cmp(&b.0.path));
            Ok(files)
        };
        self.job(work, |py, files| each(py, files, |file| records::content(py, file)))
    }

    /// The files within `path` that differ between two tokens or tags. The second is the present unless given.
    /// With neither, on a branch, those that it changes.
    #[pyo3(signature = (since = None, until = None, *, path = None))]
    fn diff(&self, since: Option<String>, until: Option<String>, path: Option<Place>) -> Job {
        let work = async move |client: ogv_client::Client| {
            let new = if let Some(until) = &until { client.at_named(until).await? } else { client.clone() };
            let differences = match since {
                Some(since) => {
                    let old = match until {
                        Some(_) => client.at_named(&since).await?,
                        None => client.at_own_tree_of(&since).await?,
                    };
                    new.differences_from(&old, Place::scope(path)).await?
                }
                None => new.branch_differences(Place::scope(path)).await?,
            };
            let mut sides = Vec::new();
            for Difference { before, after } in differences {
                for side in [before, after] {
                    sides.push(if let Some(side) = side { Some(filled(&client, side).await?) } else { None });
                }
            }
            Ok(sides)
        };
        self.job(work, |py, sides| {
            let side = |side: &Option<_>| side.clone().map(|it| records::content(py, it)).transpose();
            each(py, sides.chunks(2), |pair| record!(py, Difference, side(&pair[0])?, side(&pair[1])?))
        })
    }

    /// Names all that has been acknowledged, or the cut that this client reads exactly at. Gives its token.
    fn tag(&self, name: String) -> Job {
        let work = async move |client: ogv_client::Client| {
            if !client.is_exact() {
                client.everything().await?;
            }
            Ok(client
                .apart_for(&("tag", &name, client.branch_name(), client.is_exact().then(|| client.token())))
                .tag(&name)
                .await?
                .1
                .text_on(client.branch_name()))
        };
        self.job(work, plain)
    }

    /// Makes a key file for an agent, grants it, and gives its public key. It may change only the paths in `write`, so
    /// with an empty list nothing, and works for `expires` seconds. The limits that are not given are this key's own.
    /// With `branches_only`, it can land only on branches.
    #[pyo3(signature = (file, *, name, write = None, expires = None, can_grant = false, branches_only = false))]
    fn new_key(
        &self,
        file: PathBuf,
        name: String,
        write: Option<Vec<Place>>,
        expires: Option<f64>,
        can_grant: bool,
        branches_only: bool,
    ) -> PyResult<Job> {
        let end = |life: Duration| {
            self.client.cluster().now().saturating_add(life.as_millis().try_into().unwrap_or(u64::MAX))
        };
        let limits = Limits {
            write: write.map(Place::scopes),
            expires: expires.map(seconds).transpose()?.map(end),
            can_grant,
            branches_only,
        };
        let grant = |key| Grant { key, name, kind: Kind::Agent, admin: false, vouch: false };
        Ok(self.job(
            async move |client| Ok(client.live().new_key(&file, grant, limits).await?.0.to_string()),
            plain,
        ))
    }

    /// Stops a key, given by its name or its public half, and the agents that it has granted. That is for good.
    fn revoke(&self, who: String) -> Job {
        let work = async move |client: ogv_client::Client| {
            client.live().latest().await?;
            Ok(client.live().revoke_named(&who).await?.0.grant.key.to_string())
        };
        self.job(work, plain)
    }

    /// The names of all tags, oldest first.
    fn tags(&self) -> Job {
        self.job(
            async |client| Ok(Vec::from_iter(client.tags().await?.into_iter().map(|it| it.tag.name))),
            plain,
        )
    }

    /// The files within `path`, in byte order. Unless `recursive`, a subdirectory is one entry.
    #[pyo3(signature = (path = None, *, recursive = true))]
    fn ls(&self, path: Option<Place>, recursive: bool) -> Job {
        let work = async move |client: ogv_client::Client| {
            client.require_whole_tree().await?;
            client.list(Place::scope(path), recursive).try_collect::<Vec<_>>().await
        };
        self.job(work, |py, found| each(py, found, |listed| records::listed(py, listed)))
    }

    /// The lines within `paths` that match a regular expression, by path, each with its author. With `fixed` the pattern
    /// is plain text, and with `word` it must match whole words. It warns of files that it could not search.
    #[pyo3(signature = (pattern, *paths, fixed = false, word = false, ignore_case = false, globs = None, context = 0, limit = None))]
    #[expect(clippy::too_many_arguments)]
    fn grep(
        &self,
        pattern: String,
        paths: Vec<Place>,
        fixed: bool,
        word: bool,
        ignore_case: bool,
        globs: Option<Vec<String>>,
        context: u32,
        limit: Option<usize>,
    ) -> Job {
        let (pattern, paths, globs) = (Some(pattern), Place::scopes(paths), globs.unwrap_or_default());
        let searching =
            Searching { pattern, fixed, word, ignore_case, paths, globs, files_only: false, context };
        self.job(async move |client| client.search_all(&searching, limit).await, records::matches)
    }

    /// The paths of the files whose name has this text, in any case, or fits this glob.
    #[pyo3(signature = (name, *paths, limit = None))]
    fn find(&self, name: &str, paths: Vec<Place>, limit: Option<usize>) -> Job {
        let searching = ogv_client::by_name(name, Place::scopes(paths));
        self.job(
            async move |client| client.search_all(&searching, limit).await,
            |py, found| plain(py, Vec::from_iter(found.files.iter().map(|file| Text::from(&file.path)))),
        )
    }

    /// Who wrote each line, from `start` up to `end`.
    #[pyo3(signature = (path, start = 0, end = None))]
    fn blame(&self, path: Place, start: u32, end: Option<u32>) -> Job {
        self.job(async move |client| client.blame(path.target(), lines(start, end)).await, records::blame)
    }

    /// The operations that pass every filter given, newest first. A file's follow it across renames.
    /// `since` is a token, a tag or a time: only what that cut lacks is listed.
    #[pyo3(signature = (path = None, *, author = None, labels = None, since = None, limit = None))]
    fn log(
        &self,
        path: Option<Place>,
        author: Option<String>,
        labels: Option<Labels>,
        since: Option<String>,
        limit: Option<usize>,
    ) -> Job {
        let (scope, labels) = (Place::scope(path), labels.unwrap_or_default());
        let work = async move |client: ogv_client::Client| {
            let search = Search { scope, author, labels, ..client.search_since(since.as_deref()).await? };
            client.search_log(search).take(limit.unwrap_or(usize::MAX)).try_collect::<Vec<_>>().await
        };
        self.job(work, |py, found| each(py, found, |op| records::operation(py, op)))
    }

    /// The open conflicts within `path`. With `mine`, those that name this key's edits. Each fetches its sides,
    /// as they were when it was listed, when they are first used.
    ///
    /// With `sample`, only so many, picked by chance, which costs the same however many are open. With `older_than`, only
    /// those in which an edit has waited for so many seconds.
    #[pyo3(signature = (path = None, *, mine = false, sample = None, older_than = 0.0))]
    fn conflicts(
        &self,
        py: Python<'_>,
        path: Option<Place>,
        mine: bool,
        sample: Option<usize>,
        older_than: f64,
    ) -> PyResult<Job> {
        let age = std::time::Duration::try_from_secs_f64(older_than)
            .map_err(|_| pyo3::exceptions::PyValueError::new_err("older_than must be 0 or more seconds"))?;
        let listing =
            Listing { scope: Place::scope(path), author: mine.then_some(self.client.signer().author) };
        let held = self.held(py)?;
        Ok(self.job(
            async move |client: ogv_client::Client| match sample {
                None if age.is_zero() => client.list_conflicts(listing).try_collect::<Vec<_>>().await,
                most => client.sample_conflicts(&listing, most.unwrap_or(usize::MAX), age).await,
            },
            move |py, mut all| {
                all.sort_by(|a, b| a.path.cmp(&b.path));
                each(py, &all, |outline| conflicts::lazy(py, &held, outline))
            },
        ))
    }

    /// The open conflict with this id, or this start of one, with its sides.
    fn conflict(&self, id: String) -> Job {
        self.job(
            async move |client| client.conflict(&id).await.inspect(|it| client.keep_reading(&it.seen)),
            conflicts::whole,
        )
    }

    /// A listing may have thousands of conflicts in one file, so its text comes only if it is wanted.
    fn sides(&self, seen: String, with_text: bool) -> Job {
        let work = async move |client: ogv_client::Client| {
            let seen = parse_seen(&seen)?;
            let mut conflict = client.sides_as_seen(&seen).await?;
            client.keep_reading(&conflict.seen);
            // The outline of a wide change may show a file that is not contested, and so has nothing to merge.
            conflict.text.take_if(|_| !with_text || seen.file.is_some_and(|shown| shown != conflict.file));
            Ok(conflict)
        };
        self.job(work, conflicts::whole)
    }

    /// Lands edits to any number of files as one change, whole or not at all, and reads back its outcome.
    ///
    /// With `each_file`, each file applies or is held alone. `remake` is given each file that has changed under
    /// its edit, and returns a new edit of it, a list of them, or `None`. With `blame`, each outcome has the
    /// file's lines. With `dry_run`, nothing is saved.
    ///
    /// `if_unchanged` is a token or tag. The change then lands only if nothing has changed after that cut, or nothing
    /// `within` some paths. Otherwise the result is not `saved`, and its `files` are those that have changed.
    #[pyo3(signature = (*edits, message, each_file = false, remake = None, blame = false, dry_run = false, if_unchanged = None, within = None))]
    #[expect(clippy::too_many_arguments)]
    fn land(
        &self,
        edits: Vec<Py<Edit>>,
        message: String,
        each_file: bool,
        remake: Option<Py<PyAny>>,
        blame: bool,
        dry_run: bool,
        if_unchanged: Option<String>,
        within: Option<Vec<Place>>,
    ) -> Job {
        let (client, plan) = (self.client.live(), self.planning(&edits, each_file, blame));
        let plan = async move {
            if within.as_ref().is_some_and(|paths| paths.is_empty() || if_unchanged.is_none()) {
                fail!(Invalid, "`within` needs some paths, and `if_unchanged`");
            }
            let mut plan = plan.await?;
            if let Some(since) = if_unchanged {
                let since = client.at_own_tree_of(&since).await?.token();
                let paths = client
                    .without_patterns(&since, within.into_iter().flatten().map(|it| it.0).collect())
                    .await?;
                client.require_unchanged(&mut plan, &since, paths)?;
            }
            Ok(plan)
        };
        writes::land(&self.runtime, &self.client, plan, writes::Options { message, dry_run, remake })
    }

    /// The first half of `land`. It saves nothing.
    #[pyo3(signature = (*edits, message, each_file = false))]
    fn sign(&self, edits: Vec<Py<Edit>>, message: String, each_file: bool) -> Job {
        let plan = self.planning(&edits, each_file, false);
        self.job(
            async move |client| Ok(Change(Arc::new(client.sign_under_rules(plan.await?, &message).await?))),
            plain,
        )
    }

    /// The second half of `land`. Repeat it after `NotConfirmed` or a cancellation.
    fn send(&self, change: &Change) -> Job {
        let change = change.clone();
        let work = async move |client: ogv_client::Client| {
            let landed = client.live().deliver(&change.0).await;
            Ok(landed.map(|landed| (landed, Vec::new())).map_err(|error| (error, Some(change))))
        };
        self.job(work, writes::finish)
    }

    /// Waits until no open conflict names this change, and gives its outcome then. Raises `TimeoutError`.
    #[pyo3(signature = (landed, *, timeout = None))]
    fn wait(&self, landed: Bound<'_, PyAny>, timeout: Option<f64>) -> PyResult<Job> {
        let timeout = seconds(timeout.unwrap_or(f64::INFINITY))?;
        if !landed.getattr("saved")?.is_truthy()? {
            let unsaved = landed.unbind();
            return Ok(self.job(async |_| Ok(unsaved), plain));
        }
        let (op, token): (String, String) =
            (landed.getattr("op")?.extract()?, landed.getattr("token")?.extract()?);
        let work = async move |client: ogv_client::Client| {
            client.observe(&token.parse()?)?;
            client.decided_within(op.parse()?, timeout).await
        };
        Ok(self.job(work, |py, landed| match landed {
            Some(landed) => records::landed(py, landed, Vec::new()),
            None => Err(PyTimeoutError::new_err("the change is not known to be decided yet")),
        }))
    }

    /// Closes a conflict as it was listed. Give one of: `keep`, a contender's operation or author;
    /// `keep_all`, for every block whole; `drop`, to drop all that is held;
    /// `merge`, to combine changes to different words; `content`, the whole
    /// merged file, made from `conflict.text`, or a dictionary of them by path; or `replace`, the text in the
    /// tree and what it becomes.
    #[pyo3(signature = (conflict, *, keep = None, keep_all = false, drop = false, merge = false, content = None, replace = None, message = None))]
    #[expect(clippy::too_many_arguments)]
    fn decide(
        &self,
        conflict: &Bound<'_, PyAny>,
        keep: Option<String>,
        keep_all: bool,
        drop: bool,
        merge: bool,
        content: Option<Merged>,
        replace: Option<(Text, Text)>,
        message: Option<String>,
    ) -> PyResult<Job> {
        let (seen, client): (String, _) = (conflict.getattr("seen")?.extract()?, self.client.live());
        let plan = async move {
            let choice = match (keep, [keep_all, drop, merge], content, replace) {
                (Some(name), [false, false, false], None, None) => Choice::Keep(name),
                (None, [true, false, false], None, None) => Choice::All,
                (None, [false, true, false], None, None) => Choice::Drop,
                (None, [false, false, true], None, None) => Choice::Merge(Grain::Words),
                (None, [false, false, false], Some(Merged::One(file)), None) => Choice::File(file.0),
                (None, [false, false, false], Some(Merged::Several(files)), None) => {
                    Choice::Files(files.into_iter().map(|(path, file)| (path.0, file.0)).collect())
                }
                (None, [false, false, false], None, Some((old, new))) => {
                    Choice::Replace { old: old.0, new: new.0 }
                }
                _ => fail!(Invalid, "give exactly one of keep, keep_all, drop, merge, content and replace"),
            };
            client.plan_decision(&parse_seen(&seen)?, choice).await
        };
        let options = writes::Options { message: message.unwrap_or_default(), ..Default::default() };
        Ok(writes::land(&self.runtime, &self.client, plan, options))
    }

    /// Takes back what is left of one operation, or of all those by `author` and with `labels`; with `paths`,
    /// only there. `since` is an age such as "10m", or a time with its zone.
    /// The result's `left` has what it had to leave. With `dry_run`, nothing is saved.
    #[pyo3(signature = (op = None, *, author = None, labels = None, since = None, paths = None, dry_run = false, message = None))]
    #[allow(clippy::too_many_arguments)]
    fn undo(
        &self,
        op: Option<String>,
        author: Option<String>,
        labels: Option<Labels>,
        since: Option<String>,
        paths: Option<Vec<Place>>,
        dry_run: bool,
        message: Option<String>,
    ) -> Job {
        let (client, paths) = (self.client.live(), Undo::only(paths.map(Place::scopes)));
        let plan = async move {
            let undo = Undo { op, author, labels: labels.unwrap_or_default(), since, paths: paths? };
            client.latest().await?;
            client.plan_undo(&undo).await
        };
        let options = writes::Options { message: message.unwrap_or_default(), dry_run, remake: None };
        writes::land(&self.runtime, &self.client, plan, options)
    }

    /// Opens a branch with no edits, and gives it. With `from_tag` it is a release line. Land on it through `on`.
    #[pyo3(signature = (name, *, from_tag = None, message = ""))]
    fn start_branch(&self, name: String, from_tag: Option<String>, message: &str) -> Job {
        let message = message.to_owned();
        let work = async move |client: ogv_client::Client| {
            client
                .apart_for(&("start", &name, &from_tag))
                .start_branch(&name, from_tag.as_deref(), &message)
                .await?;
            client.live().branch(&name).await
        };
        self.job(work, branches::report)
    }

    /// The open branches whose names start with `prefix`, by name.
    #[pyo3(signature = (prefix = "", *, author = None))]
    fn branches(&self, prefix: &str, author: Option<String>) -> Job {
        let filter = BranchFilter { prefix: prefix.into(), author, ..BranchFilter::default() };
        self.job(
            |client| client.branches(filter, None).try_collect::<Vec<_>>(),
            |py, all| each(py, all, |it| branches::summary(py, it)),
        )
    }

    /// One branch: its files, reviews and tests, and what it needs in order to be submitted.
    fn branch(&self, name: String) -> Job {
        self.job(async move |client| client.branch(&name).await, branches::report)
    }

    /// Approves a branch, and gives the review's operation. Given a `Branch` or a `state`, it refuses any other state.
    #[pyo3(signature = (branch, *, message = "", state = None))]
    fn approve(&self, branch: Meant, message: &str, state: Option<String>) -> Job {
        self.review(branch.or_in(state), true, message.into())
    }

    /// Rejects a branch, likewise.
    #[pyo3(signature = (branch, *, message, state = None))]
    fn reject(&self, branch: Meant, message: String, state: Option<String>) -> Job {
        self.review(branch.or_in(state), false, message)
    }

    /// Records the outcome of the test `name`, which was run on `on(branch.name).at(branch.token)`. Gives its operation.
    #[pyo3(signature = (branch, name, *, passed, message = ""))]
    fn record_test(&self, branch: Meant, name: String, passed: bool, message: &str) -> Job {
        let message = message.to_owned();
        let work = async move |client: ogv_client::Client| {
            let Meant::Seen { name: branch, token, .. } = branch else {
                fail!(Invalid, "a name does not say what was tested"; "give the `Branch` at whose token you read the files");
            };
            Ok(client.record_test(&branch, token.parse()?, &name, passed, &message).await?.op.to_string())
        };
        self.job(work, plain)
    }

    /// Merges a branch into main, or raises an error that says what it lacks. After a retryable error, call it again.
    #[pyo3(signature = (branch, *, message = "", state = None))]
    fn submit(&self, branch: Meant, message: &str, state: Option<String>) -> Job {
        let ((name, state), message) = (branch.or_in(state), message.to_owned());
        self.job(
            async move |client| client.apart().submit_branch(&name, state.as_deref(), &message).await,
            |py, landed| records::landed(py, landed, Vec::new()),
        )
    }

    /// Gives up a branch's work, which stays in history. Gives the operation.
    #[pyo3(signature = (branch, *, message = "", state = None))]
    fn close_branch(&self, branch: Meant, message: &str, state: Option<String>) -> Job {
        let ((name, state), message) = (branch.or_in(state), message.to_owned());
        self.job(
            async move |client| {
                Ok(client
                    .apart_for(&("close", &name, &state))
                    .close_branch(&name, state.as_deref(), &message)
                    .await?
                    .op
                    .to_string())
            },
            plain,
        )
    }

    /// Makes a change again on this client's branch, where its lines keep their authors. A clash is refused.
    #[pyo3(signature = (op, *, dry_run = false, message = ""))]
    fn pick(&self, op: String, dry_run: bool, message: &str) -> Job {
        let client = self.client.live();
        let plan = async move {
            client.latest().await?;
            client.plan_pick(&op, None).await
        };
        let options = writes::Options { message: message.into(), dry_run, remake: None };
        writes::land(&self.runtime, &self.client, plan, options)
    }

    /// The rules by which paths change only through a branch.
    fn rules(&self) -> Job {
        self.job(
            async |client| client.protection_rules().await,
            |py, all| each(py, all, |it| branches::rule(py, it)),
        )
    }

    /// It goes by `since`, so a cancelled call loses no update.
    fn next_update(
        &self,
        py: Python<'_>,
        path: Option<Place>,
        mine: bool,
        branches: (Option<String>, bool, Option<String>),
        since: (String, PyRef<'_, LastBookmark>),
        timeout: f64,
    ) -> PyResult<Job> {
        let (since, last) = (since.0, since.1.0.clone());
        let watching =
            Watching { scope: Place::scope(path), author: mine.then_some(self.client.signer().author) };
        let ((branch, branches, prefix), timeout, held) = (branches, seconds(timeout)?, self.held(py)?);
        let work = async move |client: ogv_client::Client| {
            let since = Bookmark::named(&since, client.at_own_tree_of(&since).await?.token())?;
            let since =
                Some(std::mem::take(&mut *last.lock())).filter(|last| *last == since).unwrap_or(since);
            match WatchedBranches::asked(branch.as_deref(), branches, prefix.as_deref(), watching.author)? {
                None => {
                    let update = client.update_within(since, &watching, timeout).await?;
                    Ok(update.inspect(|it| last.lock().clone_from(&it.bookmark)))
                }
                Some(_) if !watching.scope.0.is_empty() => {
                    ogv_core::fail!(Invalid, "a watch of branches takes no path"; "leave it out")
                }
                Some(watched) => {
                    let update = client.branch_news_within(since.cut, &watched, timeout).await?;
                    Ok(Some(update).filter(|update| !update.is_empty()))
                }
            }
        };
        Ok(self
            .job(work, move |py, update| update.map_or(Ok(py.None()), |it| records::update(py, &held, it))))
    }
}
