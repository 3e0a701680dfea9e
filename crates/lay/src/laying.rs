//! The reads of its base that laying a branch takes.

use futures::TryStreamExt;
use ogv_core::api::{Listed, Target};
use ogv_core::{Code, FileId, Result, Wanted};
use ogv_edit::branch::{Base, Branch, Laid, Needs};
use ogv_transport::Client;
use tokio::runtime::{Handle, RuntimeFlavor};

/// In a node, work on more bytes than this leaves the threads that answer requests.
const INLINE_BYTES: usize = 128 << 10;

/// Lays a branch over `under`, which is exact. `base` has what was read of it so far, and gains the rest.
pub async fn lay(under: &Client, branch: &Branch, base: &mut Base) -> Result<Laid> {
    lay_some(under, branch, base, &|_| true).await
}

/// The same, with the lines of only some files.
#[ogv_core::boxed]
pub async fn lay_some(
    under: &Client,
    branch: &Branch,
    base: &mut Base,
    is_wanted: &(dyn Fn(FileId) -> bool + Sync),
) -> Result<Laid> {
    let mut bytes: usize = branch.works().iter().map(|work| work.bytes.len()).sum();
    loop {
        let needs = match sized(under, bytes, || branch.lay_some(base, is_wanted)) {
            Ok(laid) => return Ok(laid),
            Err(needs) => needs,
        };
        let files = needs.files.clone();
        supply(under, needs, base).await?;
        bytes += files.into_iter().filter_map(|it| Some(base.file(it)?.lines.text.len())).sum::<usize>();
    }
}

/// Runs work that is about so many `bytes`. If it may be long, a node first gives this thread's tasks to another.
pub fn sized<T>(client: &Client, bytes: usize, work: impl FnOnce() -> T) -> T {
    let has_threads = || Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread;
    match bytes > INLINE_BYTES && client.is_embedded() && has_threads() {
        true => tokio::task::block_in_place(work),
        false => work(),
    }
}

/// Reads what `base` needs of `under`, which is exact.
#[ogv_core::boxed]
pub async fn supply(under: &Client, needs: Needs, base: &mut Base) -> Result<()> {
    let wanted = |file| Wanted { lines: (!base.needs_lines(file)).then_some(0..0), ..Wanted::default() };
    let reads = Vec::from_iter(needs.files.iter().map(|&file| (Target::File(file), wanted(file))));
    let (views, sites) = futures::try_join!(under.read_files(reads), under.sites(needs.paths, 1))?;
    for (file, view) in needs.files.into_iter().zip(views) {
        base.add_file(file, if_found(view)?);
    }
    base.add_sites(sites);
    for directory in needs.directories {
        let listed: Vec<Listed> = under.list(directory.clone(), true).try_collect().await?;
        base.add_directory(
            directory,
            listed.into_iter().filter_map(|it| Some((it.file?.0, it.path))).collect(),
        );
    }
    Ok(())
}

/// `None` for what is not there.
pub fn if_found<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.code == Code::NotFound => Ok(None),
        read => read.map(Some),
    }
}
