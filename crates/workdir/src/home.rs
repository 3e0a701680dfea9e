//! The `.ogv` directory: finding it, and the little that every command reads from it without the lock.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, Instant};

use ogv_core::{RepoPath, Result, Token, fail};
use serde::{Deserialize, Serialize};

use crate::tree::{GITIGNORE, failed, split};

/// The version of everything in `.ogv`.
const FORMAT: u64 = 2;
const SETTINGS: &str = "settings.json";
/// The cut of the last clone, sync or land, for the user's scripts.
const TOKEN: &str = "token";
/// An empty file, which says that the copy is to have no empty `.git`.
const UNMARKED: &str = "unmarked";
pub(crate) const SEEN: &str = "seen";

/// Where a working copy is.
#[derive(Clone)]
pub struct Home {
    pub root: PathBuf,
    pub settings: Settings,
}

/// What a working copy remembers in place of `--url` and `--key`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Settings {
    pub url: String,
    /// `None` is the user's own. In the file, a relative path counts from the working copy's top.
    pub key: Option<PathBuf>,
}

impl Home {
    /// The working copy that `directory`, which is absolute, lies in.
    pub fn find(directory: &Path) -> Result<Option<Self>> {
        let is_root = |root: &&Path| root.join(".ogv").join(SETTINGS).is_file();
        let Some(root) = directory.ancestors().find(is_root) else { return Ok(None) };
        let file = root.join(".ogv").join(SETTINGS);
        let bytes = fs::read(&file).map_err(failed("read", file.display()))?;
        let unreadable = |cause| {
            ogv_core::Error::new(
                ogv_core::Code::Malformed,
                format!("cannot read {}: {cause}; correct it", file.display()),
            )
        };
        let text = encoding_rs::UTF_8.decode(&bytes).0;
        let value: serde_json::Value = serde_json::from_str(&text).map_err(unreadable)?;
        if !value["format"].as_u64().is_some_and(|found| (1..=FORMAT).contains(&found)) {
            let found = &value["format"];
            fail!(
                UnsupportedVersion,
                "working copy format {found} is not supported: this release has {FORMAT}; upgrade ogv"
            );
        }
        let Settings { url, key } = serde_json::from_value(value).map_err(unreadable)?;
        Ok(Some(Self { root: root.into(), settings: Settings { url, key: key.map(|key| root.join(key)) } }))
    }

    /// When the copy was made, or last given another address or key, as a stamp.
    pub(crate) fn set_up_at(&self) -> Result<u64> {
        let settings = fs::metadata(self.file(SETTINGS)).map_err(failed("read", SETTINGS))?;
        Ok((settings.mtime() * 1000 + settings.mtime_nsec() / 1_000_000).max(0) as u64)
    }

    pub(crate) fn save(&self) -> Result<()> {
        // A key within the working copy moves with it.
        let key = self.settings.key.as_deref().map(|key| key.strip_prefix(&self.root).unwrap_or(key).into());
        let Ok(mut value) = serde_json::to_value(Settings { key, ..self.settings.clone() }) else {
            fail!(Invalid, "the key file's path is not UTF-8; move the key to one that is");
        };
        value["format"] = FORMAT.into();
        // For a Git repository around this directory.
        fs::write(self.file(".gitignore"), "*\n").map_err(failed("write", ".ogv/.gitignore"))?;
        self.write(SETTINGS, format!("{value:#}\n").as_bytes())
    }

    /// Tools such as `rg` and `ruff` obey `.gitignore` only beneath a `.git`. An empty one will do, and Git itself
    /// looks past that. But Go then builds nothing, so a copy with a Go module has none. `written` are files that have
    /// just become tracked.
    pub(crate) fn mark_for_tools<'p>(&self, written: impl Iterator<Item = &'p RepoPath>) {
        let (mut has_ignores, mut has_go) = (false, false);
        for name in written.map(|path| split(path).1) {
            has_ignores |= name == GITIGNORE;
            has_go |= name == b"go.mod";
        }
        if has_go {
            fs::write(self.file(UNMARKED), "").ok();
            // This fails on a real one.
            fs::remove_dir(self.root.join(".git")).ok();
        } else if has_ignores && !self.file(UNMARKED).exists() {
            fs::create_dir(self.root.join(".git")).ok();
        }
    }

    /// Waits up to `patience` until no other command holds the lock of this name. Network disks lock only
    /// files, and only those that are open for writing.
    pub(crate) fn lock(&self, name: &str, patience: Duration) -> Result<File> {
        self.lock_with(File::options().create(true).append(true), name, patience)
    }

    /// As [`Home::lock`], with the file opened as `options` say.
    pub(crate) fn lock_with(&self, options: &OpenOptions, name: &str, patience: Duration) -> Result<File> {
        let (path, began) = (self.file(name), Instant::now());
        let open = || options.open(&path).map_err(failed("open", path.display()));
        let (mut file, mut has_parted) = (open()?, false);
        loop {
            match file.try_lock() {
                Ok(()) => {
                    // A copy made with `cp -al` would wait for the other's commands, so its first one makes a new file.
                    let own = file.metadata()?;
                    let is_named = path.metadata().is_ok_and(|named| named.ino() == own.ino());
                    if is_named && (own.nlink() == 1 || has_parted || fs::remove_file(&path).is_err()) {
                        return Ok(file);
                    }
                    (file, has_parted) = (open()?, is_named);
                }
                Err(TryLockError::Error(cause)) => {
                    let hint = "a working copy needs a disk with file locks; on NFS, mount it with `local_lock=flock`";
                    return Err(failed("lock", path.display())(cause).with_hint(hint));
                }
                Err(TryLockError::WouldBlock) if began.elapsed() >= patience => {
                    fail!(Unavailable, "another command is using this working copy"; "try again when it ends")
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(2)),
            }
        }
    }

    /// As many as a scan of this tree repays, since starting one costs as much as looking at many files.
    pub fn useful_threads(&self) -> usize {
        const INDEX_BYTES_A_THREAD: u64 = 1 << 20;
        let wanted = self.file("index").metadata().map_or(0, |index| index.len() / INDEX_BYTES_A_THREAD);
        (3 + wanted as usize).min(std::thread::available_parallelism().map_or(1, usize::from))
    }

    pub(crate) fn file(&self, name: impl AsRef<Path>) -> PathBuf {
        self.root.join(".ogv").join(name)
    }

    /// Replaces a file in `.ogv`, all at once and durably.
    pub(crate) fn write(&self, name: impl AsRef<Path>, bytes: &[u8]) -> Result<()> {
        ogv_client::write_private(&self.file(name), bytes)
    }

    /// `None` if there is no such file in `.ogv`.
    pub(crate) fn read(&self, name: impl AsRef<Path>) -> Result<Option<Vec<u8>>> {
        let file = self.file(name);
        match fs::read(&file) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
            read => read.map(Some).map_err(failed("read", file.display())),
        }
    }

    /// The frontier token: all that commands run here have been shown or had acknowledged.
    /// The index keeps what `land` and `sync` depend on, so this is not synced to the disk.
    pub fn token(&self) -> Token {
        self.read_token(SEEN).or_else(|| self.read_token(TOKEN)).unwrap_or_default()
    }

    fn read_token(&self, name: &str) -> Option<Token> {
        fs::read_to_string(self.file(name)).ok()?.trim().parse().ok()
    }

    /// Its caller holds a lock that every writer of this file takes.
    fn write_token(&self, name: &str, token: &Token) -> Result<()> {
        let file = self.file(name);
        replace_unflushed(&file, format!("{token}\n").as_bytes()).map_err(failed("write", file.display()))
    }

    /// Keeps `.ogv/token` at `cut`.
    pub(crate) fn show_cut(&self, cut: &Token) -> Result<()> {
        if self.read_token(TOKEN).as_ref() == Some(cut) { Ok(()) } else { self.write_token(TOKEN, cut) }
    }

    /// When that last changed, in milliseconds.
    pub(crate) fn cut_shown_at(&self) -> u64 {
        rustix::fs::stat(self.file(TOKEN)).map_or(0, |it| crate::stamp::Stamp::of(&it).written_ms())
    }

    /// Takes in the token of a client that started from `began`, beside whatever others have added.
    pub fn remember(&self, began: &Token, now: &Token) -> Result<()> {
        if began == now {
            return Ok(());
        }
        let _turn = self.lock("token.lock", Duration::MAX)?;
        let mut token = self.token();
        token.advance(began, now);
        self.write_token(SEEN, &token)
    }

    /// The path in the tree that `path` names, for someone in `directory`. No link in the tree is followed.
    pub fn locate(&self, directory: &Path, path: &Path) -> Result<RepoPath> {
        let whole = directory.join(path);
        // An absolute path may reach the root through a link, as the shell's own idea of it does.
        let is_root = |above: &&Path| above.canonicalize().is_ok_and(|real| real == self.root);
        let root = if whole.starts_with(&self.root) {
            Some(&*self.root)
        } else {
            whole.ancestors().filter(is_root).last()
        };
        match root.and_then(|root| from_root(whole.strip_prefix(root).ok()?).ok()) {
            Some(inside) => Ok(inside),
            None => fail!(Invalid, "{path:?} is outside the working copy; give a path inside it"),
        }
    }
}

/// Replaces a file all at once. Its caller holds a lock that every writer of the file takes.
pub(crate) fn replace_unflushed(file: &Path, bytes: &[u8]) -> io::Result<()> {
    let new = file.with_added_extension("new");
    create_own(&new)?.write_all(bytes)?;
    fs::rename(new, file)
}

/// Makes a file in place of any that a killed command has left, which `cp -al` may have linked to another copy's.
pub(crate) fn create_own(file: &Path) -> io::Result<File> {
    fs::remove_file(file).ok();
    File::create_new(file)
}

/// A path as people type it, with `.`, `..` or a slash at either end, counted from the tree's root.
pub fn from_root(path: &Path) -> Result<RepoPath> {
    let mut inside = PathBuf::new();
    for part in path.components() {
        match part {
            Component::Normal(name) => inside.push(name),
            Component::ParentDir if !inside.pop() => {
                fail!(Invalid, "{path:?} is outside the tree; give a path inside it")
            }
            _ => {}
        }
    }
    Ok(RepoPath::new(inside.as_os_str().as_bytes()))
}
