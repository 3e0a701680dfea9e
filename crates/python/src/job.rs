//! Rust futures, waited for by a Python thread or an event loop.
//!
//! No Rust thread ever takes the interpreter's lock. So none competes for it, and none can be inside the
//! interpreter when that shuts down.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::{PyGenericAlias, PyType};
use tokio::runtime::{Builder, Handle};

use crate::records;

/// More than one interpreter can keep busy.
const THREADS: usize = 4;
/// How often a blocked thread looks for Ctrl-C.
const SIGNALS: Duration = Duration::from_millis(100);

/// The last step of a job, which makes its Python value or exception.
type Finish = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

/// The threads of one process. A forked child has none of them, and starts its own.
#[derive(Clone)]
pub struct Runtime {
    process: u32,
    handle: Handle,
}

impl Runtime {
    pub fn current() -> PyResult<Self> {
        static LATEST: Mutex<Option<Runtime>> = Mutex::new(None);
        let (process, mut latest) = (std::process::id(), LATEST.lock());
        if let Some(runtime) = latest.as_ref().filter(|runtime| runtime.process == process) {
            return Ok(runtime.clone());
        }
        let runtime = Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
        Ok(latest.insert(Self { process, handle: Box::leak(Box::new(runtime)).handle().clone() }).clone())
    }

    /// `finish` runs in the caller's thread, with the interpreter.
    pub fn job<T: Send + 'static>(
        &self,
        work: impl Future<Output = ogv_core::Result<T>> + Send + 'static,
        finish: impl FnOnce(Python<'_>, T) -> PyResult<Py<PyAny>> + Send + 'static,
    ) -> Job {
        let work = work.map(|outcome| -> Finish {
            Box::new(|py| finish(py, outcome.map_err(|error| records::error(py, error, None))?))
        });
        Job { runtime: self.clone(), work: Mutex::new(Some(work.boxed())) }
    }
}

/// For a result that is a Python value as it is.
pub fn plain<T: for<'py> IntoPyObject<'py>>(py: Python<'_>, value: T) -> PyResult<Py<PyAny>> {
    value.into_py_any(py)
}

/// A call that does nothing until it is waited for or started.
#[pyclass(frozen, module = "ogv._native")]
pub struct Job {
    runtime: Runtime,
    work: Mutex<Option<BoxFuture<'static, Finish>>>,
}

impl Job {
    fn take(&self) -> PyResult<BoxFuture<'static, Finish>> {
        if self.runtime.process != std::process::id() {
            return Err(PyRuntimeError::new_err("a connection does not survive a fork; connect again here"));
        }
        self.work.lock().take().ok_or_else(|| PyRuntimeError::new_err("the job is over"))
    }
}

#[pymethods]
impl Job {
    /// Runs it in this thread, without the interpreter's lock.
    fn wait(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let mut work = self.take()?;
        loop {
            let turn = async { tokio::time::timeout(SIGNALS, &mut work).await };
            match py.detach(|| self.runtime.handle.block_on(turn)) {
                Ok(finish) => return finish(py),
                Err(_) => py.check_signals()?,
            }
        }
    }

    /// Runs it in the background, and rings `bell` with `key` when `result` has its value.
    fn start(&self, bell: &Bell, key: u64) -> PyResult<()> {
        let ((task, handle), rope) = (self.take()?.remote_handle(), bell.rope.clone());
        *self.work.lock() = Some(handle.boxed());
        self.runtime.handle.spawn(task.map(move |()| rope.ring(key)));
        Ok(())
    }

    fn result(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        self.take()?.now_or_never().ok_or_else(|| PyRuntimeError::new_err("the job is not finished"))?(py)
    }

    fn cancel(&self) {
        self.work.lock().take();
    }

    #[classmethod]
    fn __class_getitem__<'py>(
        class: &Bound<'py, PyType>,
        item: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyGenericAlias>> {
        PyGenericAlias::new(class.py(), class, item)
    }
}

/// A descriptor that is readable while any job has finished, for an event loop to watch.
#[pyclass(frozen, module = "ogv._native")]
pub struct Bell {
    rope: Arc<Rope>,
}

/// The socket holds one byte whenever `rung` is not empty, so neither end ever blocks.
struct Rope {
    rung: Mutex<Vec<u64>>,
    writer: UnixStream,
    reader: UnixStream,
}

impl Rope {
    fn ring(&self, key: u64) {
        let mut rung = self.rung.lock();
        if rung.is_empty() {
            (&self.writer).write_all(&[0]).expect("both ends are open");
        }
        rung.push(key);
    }
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> PyResult<Self> {
        let (writer, reader) = UnixStream::pair()?;
        Ok(Self { rope: Arc::new(Rope { rung: Mutex::default(), writer, reader }) })
    }

    fn fileno(&self) -> RawFd {
        self.rope.reader.as_raw_fd()
    }

    /// The keys of the jobs that have finished since the last call.
    fn drain(&self) -> PyResult<Vec<u64>> {
        let mut rung = self.rope.rung.lock();
        if !rung.is_empty() {
            (&self.rope.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut rung))
    }
}
