//! What a node needs of the process that it has to itself.

mod log;
mod report;

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
pub(crate) use report::Report;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::{Config, Server, node_named};

/// Raises the limit on open files, and makes a panic in the node end the process.
fn prepare_process() {
    raise_file_limit();

    // A panic is a broken invariant, and the tasks that outlived it could serve a wrong tree.
    std::panic::set_hook(Box::new(|panic| {
        let backtrace = std::backtrace::Backtrace::force_capture();
        if crate::http::is_contained() {
            return tracing::error!(%panic, %backtrace, "an HTTP request failed");
        }
        tracing::error!(%panic, %backtrace, "stopping");
        log::end();
        std::process::abort();
    }));
}

pub(crate) fn raise_file_limit() {
    let files = getrlimit(Resource::Nofile);
    if let Err(cause) = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }) {
        tracing::warn!(%cause, "cannot raise the limit on open files");
    }
}

/// Runs a node, calls `ready` once it answers requests, and ends the process on SIGTERM or SIGINT.
/// There is no orderly shutdown to get wrong: every start is a recovery.
pub async fn run_until_stopped(
    config: Config,
    ready: impl AsyncFnOnce(&Server) -> Result<()>,
) -> Result<Infallible> {
    let _log = log::Log::start();
    prepare_process();
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::spawn(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("stopped");
        log::end();
        std::process::exit(0);
    });
    let reporter = if config.local { Some(report::Reporter::new(&config.folder).await?) } else { None };
    let server = Server::start(config).await?;
    let announce = async {
        server.serving().await;
        tracing::info!("serving");
        // Its output may go to a full disk.
        if let Err(cause) = ready(&server).await {
            tracing::warn!(%cause, "cannot announce the node's address");
        }
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            // It fails once this node is removed.
            node_named(&server.node.layout().layout, &server.config.name)?;
        }
    };
    match reporter {
        Some(reporter) => tokio::select! {
            failed = reporter.run(&server) => failed,
            failed = announce => failed,
        },
        None => announce.await,
    }
}
