//! Keeps `git clean -x` from deleting `.ogv`, in a working copy that has a Git repository of its own.
//!
//! Git cleans all that it ignores, except for another repository. So `.ogv` gets the least that Git takes for one. Git then
//! no longer reads the `.gitignore` in there, and needs a rule of its own for it.

use std::fs::{self, File};
use std::io::{self, Write};

use crate::home::Home;

const RULE: &[u8] = b"/.ogv/";

impl Home {
    pub(crate) fn hide_from_git_clean(&self) -> io::Result<()> {
        let (git, mark) = (self.root.join(".git"), self.file(".git"));
        if !git.join("HEAD").exists() {
            // A repository around this directory would try to add it.
            return if mark.exists() { fs::remove_dir_all(mark) } else { Ok(()) };
        }
        let rules = git.join("info/exclude");
        if !fs::read(&rules).is_ok_and(|text| text.split(|&byte| byte == b'\n').any(|line| line == RULE)) {
            fs::create_dir_all(git.join("info"))?;
            File::options()
                .create(true)
                .append(true)
                .open(rules)?
                .write_all(&[b"\n", RULE, b"\n"].concat())?;
        }
        if !mark.join("HEAD").exists() {
            ["objects", "refs"].iter().try_for_each(|name| fs::create_dir_all(mark.join(name)))?;
            fs::write(mark.join("HEAD"), "ref: refs/heads/none\n")?;
        }
        Ok(())
    }
}
