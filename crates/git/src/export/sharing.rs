//! Makes files and directories in a Git repository with the permissions that its `core.sharedRepository` asks for.

use std::fs::File;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use gix_fs::{SharedPermissions, set_shared_repository_permissions};
use tempfile::NamedTempFile;

/// How the names of our unfinished files begin. `git gc` removes those too, once they are old.
pub const UNFINISHED: &str = "tmp_ogv_";

#[derive(Clone, Copy)]
pub struct Sharing(pub SharedPermissions);

impl Sharing {
    pub fn of(repo: &gix::Repository) -> Self {
        Self(repo.refs.shared_repository_permissions)
    }

    pub fn apply(self, path: &Path) -> io::Result<()> {
        set_shared_repository_permissions(path, self.0)
    }

    pub fn scratch_in(self, directory: &Path) -> io::Result<NamedTempFile> {
        let all = PermissionsExt::from_mode(0o666);
        let file = tempfile::Builder::new().prefix(UNFINISHED).permissions(all).tempfile_in(directory)?;
        self.apply(file.path()).map(|()| file)
    }

    pub fn directory(self, path: &Path) -> io::Result<()> {
        gix_fs::dir::create::all(path, Default::default(), self.0).map(drop)
    }

    /// To read and to append. It is made if it is not there, and so are its directories.
    pub fn open(self, path: &Path) -> io::Result<File> {
        path.parent().map_or(Ok(()), |above| self.directory(above))?;
        let is_new = !path.try_exists()?;
        let file = File::options().read(true).append(true).create(true).open(path)?;
        if is_new { self.apply(path).map(|()| file) } else { Ok(file) }
    }
}
