//! Keeps `git clean -x` from deleting `.ogv`, in a working copy that has a Git repository of its own.
//!
//! Git cleans all that it ignores, except for another repository. So `.ogv` gets a file that points to `.git`, and a rule that
//! ignores it. A `.gitignore` may overrule that, and `git add` would then add it. There it gets a link instead, which only
//! `git clean` takes for another repository.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::symlink;
use std::path::Path;

use ogv_client::secrets::Rules;

use crate::home::Home;
use crate::own_git::OwnGit;

const RULE: &[u8] = b"/.ogv/";

impl Home {
    pub(crate) fn hide_from_git_clean(&self) -> io::Result<()> {
        let mark = self.file(".git");
        let Some(git) = OwnGit::at(&self.root) else {
            // A repository around this directory would try to add it.
            return fs::remove_file(&mark)
                .or_else(|_| if mark.exists() { fs::remove_dir_all(&mark) } else { Ok(()) });
        };
        let info = git.common_directory().join("info");
        let rules = info.join("exclude");
        if !fs::read(&rules).is_ok_and(|text| text.split(|&byte| byte == b'\n').any(|line| line == RULE)) {
            fs::create_dir_all(info)?;
            File::options()
                .create(true)
                .append(true)
                .open(rules)?
                .write_all(&[b"\n", RULE, b"\n"].concat())?;
        }
        // Earlier releases made a repository of its own there.
        if mark.symlink_metadata().is_ok_and(|it| it.is_dir()) {
            fs::remove_dir_all(&mark)?;
        }
        let is_overruled = Rules::read(&self.root.join(".gitignore"))
            .is_ok_and(|rules| rules.verdict(b".ogv", true, false) == Some(false));
        let target = Path::new("..").join(git.directory.strip_prefix(&self.root).unwrap_or(&git.directory));
        let pointer = [b"gitdir: ", target.as_os_str().as_encoded_bytes(), b"\n"].concat();
        let is_marked = match is_overruled {
            true => mark.read_link().is_ok_and(|it| it == target),
            false => fs::read(&mark).is_ok_and(|it| it == pointer),
        };
        if !is_marked {
            let new = self.file(".git.new");
            fs::remove_file(&new).ok();
            if !is_overruled || symlink(&target, &new).is_err() {
                fs::write(&new, pointer)?;
            }
            fs::rename(new, mark)?;
        }
        Ok(())
    }
}
