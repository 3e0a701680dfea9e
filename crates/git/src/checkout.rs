//! What Git knows of a directory in a working tree, for an import of its files.

use std::path::{Path, PathBuf};

use ogv_core::{RepoPath, Result};

use crate::source::{Explain, Git};

pub struct Checkout {
    /// Its files in `HEAD`, by their paths from the directory.
    pub committed: Vec<RepoPath>,
    /// The ignore files outside it, which need not exist, strongest first. Each has the directory's path from where
    /// that file's patterns start.
    pub rule_files: Vec<(PathBuf, PathBuf)>,
}

impl Checkout {
    /// `None` if `directory` lies in no working tree.
    pub fn of(directory: &Path) -> Result<Option<Self>> {
        let directory = directory.canonicalize()?;
        let Some(top) = directory.ancestors().find(|above| is_working_tree(above)) else { return Ok(None) };
        let from = |above: &Path| directory.strip_prefix(above).expect("it is an ancestor").to_owned();
        let git = Git::open(top)?;

        let above = directory.ancestors().skip(1).take_while(|above| above.starts_with(top));
        let nearer = above.map(|above| (above.join(".gitignore"), from(above)));
        let general = rule_files(top)?.into_iter().rev();
        let rule_files = nearer.chain(general.map(|file| (file, from(top)))).collect();

        let is_unborn = git.repo.head().explain(|| "cannot read Git's HEAD".into())?.is_unborn();
        let head = (!is_unborn).then(|| git.resolve("HEAD")).transpose()?;
        let all = git.changes_with_keys(git.tree(None)?, git.tree(head)?)?;
        let files = all.files.into_iter().filter_map(|change| Some(change.after?.entry.path));
        let paths = files.chain(all.submodules.into_iter().map(|(path, _)| path));
        let prefix = from(top).join("").into_os_string().into_encoded_bytes();
        let committed =
            paths.filter_map(|path| path.0.strip_prefix(&prefix[..]).map(RepoPath::new)).collect();
        Ok(Some(Self { committed, rule_files }))
    }
}

/// Whether `directory` is the top of a working tree of Git's.
pub fn is_working_tree(directory: &Path) -> bool {
    gix::discover::is_git(&directory.join(".git")).is_ok()
}

/// The ignore files besides `.gitignore` that Git obeys in the working tree `top`, or would if it were one, weakest
/// first. They need not exist.
pub fn rule_files(top: &Path) -> Result<Vec<PathBuf>> {
    let (users, git_directory) = match is_working_tree(top).then(|| gix::open(top).ok()).flatten() {
        Some(repo) => (ignore_file_in(&repo.config_snapshot())?, repo.common_dir().to_owned()),
        None => {
            let config = gix::config(Some(&top.join(".git")), &Default::default());
            let config =
                config.explain(|| "cannot read your Git settings, to find what they ignore".into())?;
            (ignore_file_in(&config)?, top.join(".git"))
        }
    };
    // Git runs in the top directory, so a relative path counts from there.
    Ok(users.into_iter().chain([git_directory.join("info/exclude")]).map(|file| top.join(file)).collect())
}

fn ignore_file_in(config: &gix::config::File) -> Result<Option<PathBuf>> {
    let Some(named) = config.path("core.excludesFile") else {
        return Ok(gix::path::env::xdg_config("ignore", &mut gix::path::env::var));
    };
    let home = gix::path::env::home_dir();
    let context = gix::config::path::interpolate::Context { home_dir: home.as_deref(), ..Default::default() };
    let file = (!named.is_empty()).then(|| named.interpolate(context)).transpose();
    file.explain(|| "cannot read Git's setting core.excludesFile".into())
}
